//! How a process goes from one epoch to the next, as the node and its links do it.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use tidewater_adversary::{Adversary, Half, Kit, Plot};
use tidewater_protocol::{
    Digest, Duty, Epochs, KeptPieces, Now, TransferOrder, Uptime, ValidatorIndex,
};
use tidewater_replica::Reader;
use tidewater_testkit::stand_in;
use tidewater_validator::{
    Action, Event, HandoverMessage, Input, Message, Restored, Validator, Write,
};

use super::signer::HostSigner;
use crate::event::HostId;
use crate::roster::{Roster, number_of};
use crate::scenario::Step;
use crate::surroundings::Surroundings;

const DECLARATION_INTERVAL: Duration = Duration::from_secs(1);
const DECLARATION_LIFETIME: Duration = Duration::from_secs(8);

/// A process's place in its epoch.
pub struct Seat {
    id: HostId,
    pub roster: Roster,
    pub kit: Kit,
    epochs: Epochs,
    declared_at: Uptime,
}

impl Seat {
    pub fn new(id: HostId, half: Option<Half>, epochs: &Epochs, world: &Surroundings<'_>) -> Self {
        let roster = Roster::new(epochs.newest().clone());
        let wallet = stand_in::wallet(1 << 40 | u64::from(id.validator.0));
        let kit = Kit {
            // The checks that an adversary makes are not counted.
            committee: world.watch.roster(roster.epoch()).committee.clone(),
            signer: world.meter.signer(world.signer(id.validator, &roster)),
            sign_transfer: Arc::new(move |order: &TransferOrder| {
                stand_in::sign_transfer(wallet, order)
            }),
            seed: world.scenario.seed,
            half,
        };
        Self { id, roster, kit, epochs: epochs.clone(), declared_at: Uptime(0) }
    }

    /// Tells a validator of its operator's acceptance, if that still awaits its loss block.
    pub fn with_acceptance(&self, restored: Restored, signer: &HostSigner) -> Restored {
        let (committee, me) = (&self.roster.committee, self.kit.signer.index());
        let Some(acceptance) = signer.acceptance(&self.epochs) else { return restored };
        let roll_call = committee.members().filter(|&it| it != me).collect();
        Restored { roll_call, has_accepted_loss: true, acceptance: Some(acceptance), ..restored }
    }

    pub fn validator(
        &self,
        restored: Restored,
        plot: Plot,
        now: Now,
        world: &mut Surroundings<'_>,
    ) -> Adversary {
        let newest = restored.blocks().last().map(|block| block.timestamp());
        if let Some(timestamp) =
            newest.or((self.roster.epoch().0 > 0).then(|| self.roster.committee.root_timestamp()))
        {
            world.watch.on_lag(self.id.validator, self.roster.epoch(), now.ledger.since(timestamp));
        }
        let (committee, config) = (self.roster.committee.clone(), world.scenario.settings());
        let restored = Restored { handover_hashes: self.epochs.hashes().collect(), ..restored };
        let me = self.kit.signer.index();
        let link_key = stand_in::link_signer(&committee, me);
        let honest = Validator::new(committee, me, link_key, config, restored, now);
        Adversary::new(Box::new(honest), self.kit.clone(), plot)
    }

    /// Links carry the messages of members, and of the guests that this validator knows (H6).
    pub fn hears(&self, peer: ValidatorIndex, reader: &Reader) -> bool {
        self.roster.has_member(peer)
            || reader.guests(&self.epochs).iter().any(|it| number_of(it) == peer)
    }

    /// What the validator is told when its link to a peer in `theirs` has come up.
    pub fn on_link(&self, peer: ValidatorIndex, theirs: Epochs) -> Option<Input> {
        match theirs.newest().epoch().cmp(&self.roster.epoch()) {
            std::cmp::Ordering::Less => None,
            std::cmp::Ordering::Equal => Some(Input::Connected(self.roster.index(peer))),
            std::cmp::Ordering::Greater => Some(Input::Epochs(theirs)),
        }
    }

    /// The step of a handover that an action shows, if any.
    pub fn step_of(&self, action: &Action) -> Option<Step> {
        let is_later_epoch = self.roster.epoch().0 > 0;
        let first_height = self.roster.committee.root().height.next();
        match action {
            Action::Send { message: Message::Handover(HandoverMessage::Share(_)), .. } => {
                Some(Step::SignedHandover)
            }
            Action::Write(Write::Handovers(_)) => Some(Step::WritingHandover),
            Action::Send {
                message: Message::Ordering(tidewater_ordering::Message::Vote(_)),
                ..
            } if is_later_epoch => Some(Step::FirstVote),
            Action::Report(Event::Committed(block))
                if is_later_epoch && block.height() == first_height =>
            {
                Some(Step::FirstCommit)
            }
            _ => None,
        }
    }

    /// A simulated validator has every key that bears its number.
    pub fn tell_link_keys(&self, reader: &Reader) {
        let governance = reader.governance();
        let entries = governance.configuration().validators.iter().chain(governance.invited());
        let own = entries.filter(|it| number_of(it) == self.id.validator);
        reader.set_link_keys(own.map(|it| it.link_key).collect());
    }

    /// What a validator that has caught up declares by itself (H7).
    pub fn declarations(
        &mut self,
        now: Now,
        reader: &Reader,
        is_history_whole: impl Fn() -> bool,
        world: &mut Surroundings<'_>,
    ) -> Vec<Input> {
        let governance = reader.governance();
        let kept = governance.coding().and_then(|_| reader.kept_pieces());
        if !(governance.awaits_declarations() || governance.coding().is_some())
            || now.uptime < self.declared_at + DECLARATION_INTERVAL
        {
            return Vec::new();
        }
        self.declared_at = now.uptime;
        let entries = governance.configuration().validators.iter().chain(governance.invited());
        let own: Vec<_> = entries.filter(|it| number_of(it) == self.id.validator).collect();
        let kept = if world.watch.is_honest(self.id.validator) {
            let latest = [world.declared_pieces, kept].into_iter().flatten();
            world.declared_pieces = latest.max_by_key(|it| it.cut_count);
            kept
        } else {
            let link_keys: Vec<_> = own.iter().map(|it| it.link_key).collect();
            governance
                .coding()
                .and_then(|_| feign_pieces(governance.duty(&link_keys, now.ledger), world))
        };
        let deadline = now.ledger + DECLARATION_LIFETIME;
        let (is_whole, executed_at) = (is_history_whole(), reader.head().timestamp);
        let mut due = world.keys.declarations_of(&own, &governance, is_whole, deadline);
        due.extend(own.iter().filter_map(|member| {
            let ready = governance.renewal_due(member.link_key, is_whole, executed_at)?;
            Some(world.keys.declaration(member, ready, deadline))
        }));
        let pieces = own.iter().filter_map(|member| {
            let kept = kept.filter(|&it| governance.is_news(member.link_key, it))?;
            Some(world.keys.keeps(member, kept, deadline))
        });
        due.into_iter().chain(pieces).map(Input::Declare).collect()
    }
}

/// What a liar declares, whatever it has. In half of the seeds it seconds the first honest member,
/// so that the log goes on with the fewest true pieces. In the others it is silent, or talks nonsense.
fn feign_pieces(
    Duty { pieces, coded, .. }: Duty,
    world: &mut Surroundings<'_>,
) -> Option<KeptPieces> {
    let kept = match world.scenario.seed / 4 % 4 {
        0 => return None,
        1 => KeptPieces::new(
            pieces,
            (coded + world.random.random_range(0..4)).wrapping_sub(1),
            &[Digest::default()],
        ),
        _ => KeptPieces { pieces, ..world.declared_pieces? },
    };
    world.meter.count("pieces feigned", 1);
    Some(kept)
}
