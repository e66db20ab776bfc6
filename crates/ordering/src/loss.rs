//! The loss block: the only block that the members make in an epoch in which they accept a loss (S14).
//!
//! It is empty, and its timestamp is beyond the deadline of every order that the lost blocks can have
//! executed. So none of those runs again, and nothing that was called expired can be paid. It is the
//! last block of its epoch (G15), which voids all that was signed for the lost blocks.
//!
//! It is always a candidate. No leader's block gets a vote meanwhile, so an election comes.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{
    Block, BlockBody, BlockHeader, Committee, Epoch, Now, Parameters, SignerSet, Timestamp,
    ValidatorIndex, Vote,
};

use crate::blocks::{Chain, parent_of};
use crate::dating::{Dating, earliest_child_of};
use crate::view::View;
use crate::{Restored, Trail};

/// By how many tolerances a proposer dates the block beyond the last deadline.
const MARGIN: u32 = 4;
/// The least and the most that a voter takes. It has heard the claims at other moments.
const MARGINS: [u32; 2] = [1, 8];
/// By how many tolerances its date may differ from a voter's. It pays nothing, so this is generous.
const DATE_ERROR: u32 = 5;
/// By so much one member's claim can move the block beyond that of f+1. The others' signers may have
/// forgotten. But it may lie, and the ledger's time takes twice as long to come back (T3).
const LONE_CLAIM: Duration = Duration::from_secs(86_400);

/// A loss that this validator's operator has accepted, and that has not ended.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Acceptance {
    /// Its signer's, when it did so.
    pub trail: Trail,
    /// Whether a handover since that epoch counts a loss, be that this one or an earlier one.
    pub is_counted: bool,
}

/// What ends an acceptance (S16). The driver keeps it, and tells of no acceptance that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize)]
pub enum Ending {
    /// Any loss block of this epoch. No member had one when all had shown what they hold.
    LossBlockOf(Epoch),
    /// A quorum has forgotten nothing, so it ends once this validator has caught up.
    Refutation,
}

/// Who has accepted a loss, by each member's latest pong.
#[derive(Debug, Default)]
pub(crate) struct Acceptances {
    own: Option<Acceptance>,
    /// Whether it had one at its start.
    was_open: bool,
    /// Whether any loss block of this epoch is newer than that.
    is_block_new: bool,
    /// The peers that it does not leave out.
    called: SignerSet,
    /// The peers that have accepted one, and where each says that the lost blocks may have led.
    claims: BTreeMap<ValidatorIndex, Trail>,
    /// The peers that have not. Only one that has forgotten nothing sends a pong.
    deniers: SignerSet,
}

impl Acceptances {
    pub fn new(restored: &Restored) -> Self {
        let (own, called) = (restored.acceptance.clone(), restored.roll_call.clone());
        Self { was_open: own.is_some(), own, called, ..Self::default() }
    }

    pub fn on_pong(&mut self, from: ValidatorIndex, claim: Option<Trail>) {
        if let Some(claim) = claim {
            self.claims.insert(from, claim);
            self.deniers.remove(from);
        } else {
            self.claims.remove(&from);
            self.deniers.insert(from);
        }
    }

    /// S16: says whether it now knows that it has only missed its loss block. It has never voted in this
    /// epoch, so it has forgotten nothing. Its signer may be restored, so every quorum must have a denier too.
    pub fn withdraw_if_answered(&mut self, committee: &Committee) -> bool {
        let is_denied = self.deniers.len() > committee.size() - committee.quorum();
        self.own
            .take_if(|it| is_denied && it.is_counted && it.trail.ends_before(committee))
            .is_some()
    }

    fn has_heard_all(&self) -> bool {
        self.called.iter().all(|it| self.claims.contains_key(&it) || self.deniers.contains(it))
    }
}

impl View {
    /// Where the lost blocks may have led, if this validator has accepted a loss. Its clock has no
    /// part in that, since one claim can move the ledger's time.
    pub fn claim_after_loss(&self) -> Option<&Trail> {
        self.acceptances.own.as_ref().map(|it| &it.trail)
    }

    /// S16: call it when the handshake ends. The kept blocks may end with the loss block of an earlier loss.
    pub fn note_shown_blocks(&mut self, chain: &Chain) {
        let is_final_ordinary = match &self.sync_info().committed {
            Some(proof) if self.sync_info().uncertified_final().is_some() => {
                let last = proof.statement.0;
                chain.get((last.height, last.digest)).is_some_and(|it| !it.header().marks_loss())
            }
            _ => true,
        };
        self.acceptances.is_block_new |= is_final_ordinary
            && !self.safety.certified().marks_loss()
            && !self.safety.has_forgotten();
    }

    pub fn ending_of_acceptance(&self) -> Option<Ending> {
        let Acceptances { was_open, is_block_new, .. } = self.acceptances;
        let by_block = is_block_new.then_some(Ending::LossBlockOf(self.committee.epoch()));
        self.is_loss_refuted().then_some(Ending::Refutation).or(by_block).filter(|_| was_open)
    }

    /// Whether a quorum has neither forgotten nor accepted anything, so that no final block is lost.
    fn is_loss_refuted(&self) -> bool {
        let Acceptances { own, deniers, .. } = &self.acceptances;
        deniers.len() + usize::from(own.is_none()) >= self.committee.quorum()
    }

    /// Whether a child of `parent` must mark a loss. Liars are too few to make it so by themselves.
    pub fn is_loss_block_due(&self, parent: &Vote) -> bool {
        let Acceptances { own, claims, .. } = &self.acceptances;
        let is_accepted = own.is_some() || claims.len() >= self.committee.one_honest();
        self.committee.configuration().rules().losses_end_epochs
            && (parent.marks_loss() || (is_accepted && !self.is_loss_refuted()))
    }

    /// What a candidate must extend, if its highest block is `certified`. That is this very block, unless a quorum
    /// has passed over it in one round (S15). It was then never final, and its orders may have been called expired.
    pub fn parent_of_candidate(&self, certified: Vote, chain: &Chain) -> Option<Vote> {
        if certified.marks_loss() || !self.is_loss_block_due(&certified) {
            return Some(certified);
        }
        let (Acceptances { own, claims, .. }, committee) = (&self.acceptances, &self.committee);
        let mut kept = certified;
        while kept.block.height > self.proven_height() {
            let (rank, began_at) = (kept.block.rank(), committee.root_timestamp());
            let rounds_of = |it: &Trail| it.rounds_passing_over(rank, committee.epoch(), began_at);
            let own = own.as_ref().map(|it| rounds_of(&it.trail)).unwrap_or_default();
            let mut counts = BTreeMap::<_, usize>::new();
            for round in claims.values().flat_map(rounds_of).chain(own.iter().copied()) {
                *counts.entry(round).or_default() += 1;
            }
            if counts.values().all(|&it| it < committee.quorum()) {
                // A restart skips the roll call, and the others who have passed over it may be yet to answer.
                return (own.is_empty() || self.acceptances.has_heard_all()).then_some(kept);
            }
            let parent = parent_of(chain.get((kept.block.height, kept.block.digest))?);
            let is_root = parent.0 == committee.root().height;
            kept = if is_root { Vote::root(committee) } else { chain.get(parent)?.vote() };
        }
        Some(kept)
    }

    /// The draw of a child that marks a loss.
    pub fn draw_after_loss(&self, parent: &Vote) -> u64 {
        parent.draw_in(self.round) | BlockHeader::LOSS_BIT
    }

    /// Its timestamp and its date, once f+1 have accepted the loss.
    pub fn times_after_loss(&self, parent: &Vote) -> Option<(Timestamp, Option<Timestamp>)> {
        // It is never executed, and only helps its parent to a commit (H1).
        if parent.marks_loss() {
            return Some((earliest_child_of(parent), parent.date));
        }
        let dating = self.dating(parent);
        let (shared, claims) = self.claimed_times()?;
        let reached = claims.into_iter().rfind(|&it| it <= shared + LONE_CLAIM)?.max(shared);
        let timestamp = self.last_deadline(reached, parent) + MARGIN * dating.tolerance;
        let ahead = Dating { now: Now { ledger: timestamp, ..self.clocks }, ..dating };
        Some((timestamp, ahead.choose(timestamp)))
    }

    /// Whether a candidate is such a child. This stands in for V2.
    pub fn admits_after_loss(&self, block: &Block, parent: &Vote) -> bool {
        let (header, tolerance) = (block.header(), self.committee.parameters().clock_tolerance());
        let has_right_times = if parent.marks_loss() {
            self.times_after_loss(parent) == Some((header.timestamp, header.date))
        } else {
            let most_error = DATE_ERROR * tolerance + self.timing.election_window();
            header.date().gap(self.clocks.date) <= most_error
                && self.claimed_times().is_some_and(|(shared, _)| {
                    let deadline = self.last_deadline(shared, parent);
                    let [least, most] = MARGINS.map(|it| deadline + it * tolerance);
                    (least..=most + LONE_CLAIM).contains(&header.timestamp)
                })
        };
        has_right_times
            && header.draw == self.draw_after_loss(parent)
            && *block.body() == BlockBody::default()
    }

    /// The highest time that f+1 claims or this validator's clocks have reached, which no liar can
    /// raise, and all the claims in their order.
    fn claimed_times(&self) -> Option<(Timestamp, Vec<Timestamp>)> {
        let all = self.acceptances.claims.values().chain(self.claim_after_loss());
        let mut times = Vec::from_iter(all.map(|it| it.voted_until));
        times.sort_unstable();
        let shared = *times.iter().rev().nth(self.committee.one_honest() - 1)?;
        // The ledger's time may still be ahead after an outage, so its lead is added to the date.
        let kept = self.safety.certified();
        let by_lead = self.clocks.date + kept.timestamp.since(kept.date());
        Some((shared.max(by_lead), times))
    }

    /// The latest deadline of an order in a lost block, if those have `reached` this time. A lost
    /// amendment may have raised the limit as far as any can.
    fn last_deadline(&self, reached: Timestamp, parent: &Vote) -> Timestamp {
        let reached = reached.max(parent.timestamp);
        let longest = Duration::from_millis(Parameters::LONGEST_DEADLINE_AHEAD_MS);
        self.committee.latest_deadline(reached).max(reached + longest).max(self.clocks.ledger)
    }
}
