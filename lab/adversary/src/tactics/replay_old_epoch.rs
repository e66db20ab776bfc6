//! Says again, in a new epoch, what was said in the one before.
//!
//! Links drop the frames of an ended epoch, so the liar wraps them anew. It also pushes its old
//! batches, which were committed: a validator that took one would erase it when it expired. And
//! as leader it proposes certificates of the old committee.

use std::time::Duration;

use rand::seq::IndexedRandom;
use tidewater_dissemination::Message::Push;
use tidewater_ordering::Message::{Certificates, CommitVote, Proposal, SyncInfo, Vote};
use tidewater_protocol::{Block, ValidatorIndex};
use tidewater_scenario::FaultKind::ReplayOldEpoch as KIND;
use tidewater_validator::{Machine, Message};

use super::{Heed, Outgoing, Tactic};
use crate::attacker::Attacker;

const INTERVAL: Duration = Duration::from_millis(100);
const MESSAGES_AT_ONCE: usize = 4;

#[derive(Default)]
pub struct ReplayOldEpoch {
    /// The last that was heard and said before this epoch.
    old: Option<Vec<Message>>,
}

impl Tactic for ReplayOldEpoch {
    fn hear(&mut self, attacker: &mut Attacker, _: ValidatorIndex, message: &mut Message) -> Heed {
        keep_proofs(attacker, message);
        Heed::Pass
    }

    fn say(&mut self, attacker: &mut Attacker, outgoing: &mut Outgoing) {
        keep_proofs(attacker, &outgoing.message);
        if let Message::Dissemination(Push(_))
        | Message::Results(_)
        | Message::Handover(_)
        | Message::Ordering(Vote(_) | CommitVote(_)) = &outgoing.message
        {
            attacker.plot.keep(attacker.committee().epoch(), outgoing.message.clone());
        }
        let stale = self.old.iter().flatten().find_map(|old| match old {
            Message::Ordering(Certificates(certificates)) => certificates.first(),
            _ => None,
        });
        if let (Message::Ordering(Proposal(proposal)), Some(stale)) = (&mut outgoing.message, stale)
        {
            let block = Block::new(*proposal.block.header(), vec![stale.clone()]);
            *proposal = attacker.swap_block(proposal, block);
            attacker.count(KIND, "old certificates proposed");
        }
    }

    fn strike(&mut self, attacker: &mut Attacker, _: &dyn Machine) -> Option<Duration> {
        let epoch = attacker.committee().epoch();
        let old = self.old.get_or_insert_with(|| attacker.plot.kept_before(epoch));
        for message in old.sample(&mut attacker.random, MESSAGES_AT_ONCE) {
            attacker.send(attacker.everyone(), message.clone());
            attacker.count(KIND, "messages of an ended epoch");
        }
        (!old.is_empty()).then_some(INTERVAL)
    }
}

/// Of what others say, it keeps only what anyone may pass on. A vote under another's name would get
/// it banned before its old proofs were looked at.
fn keep_proofs(attacker: &Attacker, message: &Message) {
    let Message::Ordering(Proposal(proposal)) = message else { return };
    let keep = |proofs| attacker.plot.keep(attacker.committee().epoch(), Message::Ordering(proofs));
    keep(SyncInfo(proposal.sync_info.clone()));
    if !proposal.block.certificates().is_empty() {
        keep(Certificates(proposal.block.certificates().to_vec()));
    }
}
