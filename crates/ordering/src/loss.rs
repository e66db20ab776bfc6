//! The loss block: the only block that the members make in an epoch in which they accept a loss (S14).
//!
//! It is empty, and its timestamp is beyond the deadline of every order that the lost blocks can have
//! executed. So none of those runs again, and nothing that was called expired can be paid. It is the
//! last block of its epoch (G15), which voids all that was signed for the lost blocks.
//!
//! It is always a candidate. No leader's block gets a vote meanwhile, so an election comes.

use std::collections::BTreeMap;

use tidewater_protocol::{
    Block, BlockBody, BlockHeader, Now, SignerSet, Timestamp, ValidatorIndex, Vote,
};

use crate::dating::{Dating, earliest_child_of};
use crate::view::View;

/// By how many tolerances a proposer dates the block beyond the last deadline.
const MARGIN: u32 = 4;
/// The least and the most that a voter takes. It has heard the claims at other moments.
const MARGINS: [u32; 2] = [1, 8];
/// By how many tolerances its date may differ from a voter's. It pays nothing, so this is generous.
const DATE_ERROR: u32 = 5;

/// Who has accepted a loss, by each member's latest pong.
#[derive(Debug, Default)]
pub(crate) struct Acceptances {
    /// If this validator has: the timestamp of the latest block that its signer had voted for.
    own: Option<Timestamp>,
    /// The peers that have, and how far each says that the ledger's time may have come.
    claims: BTreeMap<ValidatorIndex, Timestamp>,
    /// The peers that have not. Only one that has forgotten nothing sends a pong.
    deniers: SignerSet,
}

impl Acceptances {
    pub fn new(own: Option<Timestamp>) -> Self {
        Self { own, ..Self::default() }
    }

    pub fn on_pong(&mut self, from: ValidatorIndex, claim: Option<Timestamp>) {
        if let Some(claim) = claim {
            self.claims.insert(from, claim);
            self.deniers.remove(from);
        } else {
            self.claims.remove(&from);
            self.deniers.insert(from);
        }
    }
}

impl View {
    /// How far the ledger's time may have come in the lost blocks, if this validator has accepted a
    /// loss. That time may still be ahead after an outage, so its lead is added to the date.
    pub fn claim_of_lost_time(&self) -> Option<Timestamp> {
        let (voted_until, kept) = (self.acceptances.own?, self.safety.certified());
        let by_lead = self.clocks.date + kept.timestamp.since(kept.date());
        Some(voted_until.max(by_lead).max(self.clocks.ledger))
    }

    /// Whether a quorum has neither forgotten nor accepted anything, so that no final block is lost.
    pub fn is_loss_refuted(&self) -> bool {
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

    /// The draw of such a child.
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
        let timestamp = self.last_deadline(parent)? + MARGIN * dating.tolerance;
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
                && self.last_deadline(parent).is_some_and(|deadline| {
                    let [least, most] = MARGINS.map(|it| deadline + it * tolerance);
                    (least..=most).contains(&header.timestamp)
                })
        };
        has_right_times
            && header.draw == self.draw_after_loss(parent)
            && *block.body() == BlockBody::default()
    }

    /// The latest deadline that an order in a lost block can have. Of the claims it takes the highest
    /// that f+1 have reached: so many have voted for any final block, and no liar can raise that.
    fn last_deadline(&self, parent: &Vote) -> Option<Timestamp> {
        let peers = self.acceptances.claims.values().copied();
        let mut claims = Vec::from_iter(peers.chain(self.claim_of_lost_time()));
        claims.sort_unstable();
        let reached = *claims.iter().rev().nth(self.committee.one_honest() - 1)?;
        let deadline = self.committee.latest_deadline(reached.max(parent.timestamp));
        Some(deadline.max(self.clocks.ledger))
    }
}
