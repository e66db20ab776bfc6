//! After an accepted loss, nothing is kept or signed that a single peer has yet to supply (S11).
//!
//! At other times a quorum has the batches of every certified block. Now one member may have them. If
//! it fails, the others must still be able to go on without it.

use tidewater_ordering::Past;

use super::Validator;
use crate::Action;

impl Validator {
    /// Tells the chain and ordering how far blocks are here with all their batches.
    pub(super) fn review_recovery(&mut self) {
        let Some(ordering) = &mut self.ordering else { return };
        let branch = ordering.recovered_branch().map(|it| Vec::from_iter(it.cloned()));
        let Some(branch) = branch else { return self.chain.release() };
        let mut held = self.chain.hold_incomplete(|digest| self.dissemination.holds(digest));
        for block in branch {
            if !block.batches().iter().all(|it| self.dissemination.holds(&it.digest())) {
                self.dissemination.on_proposed(self.now, &block, &mut self.from_dissemination);
            } else if block.height() == held.next() {
                held = block.height();
            }
        }
        ordering.set_held(held);
    }

    /// S12.
    pub(super) fn prove_prefix(&mut self, actions: &mut Vec<Action>) {
        let last = self.chain.last_complete().map(|it| it.reference());
        let may_vote = matches!(self.signer.past_in(self.committee.epoch()), Past::Accepted(_))
            && self.ordering.is_some();
        self.prefix.advance(self.now.uptime, last, may_vote, actions);
    }
}
