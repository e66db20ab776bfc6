//! From shares to a certificate, and what an author does when they do not come (D8 to D10).

use tidewater_protocol::{BatchDigest, Now, Share, ValidatorIndex};

use super::Dissemination;
use crate::action::Step;
use crate::holdings::Stage;
use crate::job::Assembled;
use crate::{Action, BatchShare};

impl Dissemination {
    /// Notes a peer that has sent a false signature elsewhere. Votes come far more often than
    /// shares for our own batches, so ordering finds a forger first (D9).
    pub fn on_liar(&mut self, now: Now, liar: ValidatorIndex, out: &mut Vec<Action>) {
        self.step(now, out, |this, step| this.ban_signer(step, liar));
    }

    /// Takes word that the sum in an [`Action::Summed`] did not verify.
    pub fn on_false_sum(&mut self, now: Now, digest: BatchDigest, out: &mut Vec<Action>) {
        self.step(now, out, |this, _| this.collector.submit_again(&this.committee, digest));
    }

    fn ban_signer(&mut self, step: &Step, liar: ValidatorIndex) {
        if self.collector.ban(step.now, liar) {
            self.presence.forget(liar);
            // It may be a checker of batches that are on their way.
            self.author.checkers.failed(step);
        }
    }

    pub(super) fn on_shares(&mut self, step: &Step, signer: ValidatorIndex, shares: &[BatchShare]) {
        let is_leading = self.leader_shares.leader == Some(self.limits.me);
        for &BatchShare { digest, signature } in shares {
            let share = Share { signer, signature };
            let Some(held) = self.holdings.get(&digest) else {
                if is_leading {
                    self.early_shares.keep(step.now, digest, share);
                }
                continue;
            };
            let is_ours = self.limits.is_ours(&held.header);
            if is_ours {
                let lateness = self
                    .presence
                    .lateness(signer, step.clocks.ledger.since(held.header.not_before));
                self.author.checkers.signed(step.now, signer, lateness);
            }
            if held.stage() == Stage::Uncertified && (is_ours || is_leading) {
                let makes_quorum =
                    self.collector.add(&self.committee, is_ours, digest, &held.header, share);
                if makes_quorum && is_ours {
                    self.on_quorum(step, digest);
                }
            }
        }
    }

    fn on_quorum(&mut self, step: &Step, digest: BatchDigest) {
        let signers = self.collector.signers(&digest).expect("a share has just been added");
        self.author.checkers.answered(step, signers);
        if self.author.checkers.is_cautious(step.now) {
            self.replace_if_stuck(step, &digest);
        }
    }

    /// Offers our overdue batches again. If one of them waits only for its checkers, they are
    /// taken to be gone, and no other batch waits for them any longer.
    pub(super) fn chase_overdue(&mut self, step: &mut Step) {
        let Some(mut overdue) = self.author.batches.overdue(step) else { return };
        let is_stuck = |digest: &mut _| {
            self.collector.lacks_checkers(&self.committee, digest)
                && !self.waits_for_slow_checkers(step, digest)
        };
        if overdue.extract_if(.., is_stuck).count() > 0 {
            self.author.checkers.failed(step);
            for digest in self.author.batches.uncertified() {
                self.replace_if_stuck(step, &digest);
            }
            overdue.retain(|digest| self.author.batches.is_uncertified(digest));
        }
        self.author.batches.offer(step, &self.collector, step.limits.peers(), &overdue);
    }

    /// Gives a batch more time if enough of its checkers are still signing others. To send its
    /// transfers again would only slow them further.
    fn waits_for_slow_checkers(&mut self, step: &Step, digest: &BatchDigest) -> bool {
        let (Some(held), Some(signers)) =
            (self.holdings.get(digest), self.collector.signers(digest))
        else {
            return false;
        };
        let since = self.author.batches.working_since(step);
        let working = self.author.checkers.count_working(held.header.excused, signers, since);
        working >= self.committee.one_honest() && self.author.batches.wait_longer(step, digest)
    }

    fn replace_if_stuck(&mut self, step: &Step, digest: &BatchDigest) {
        if self.collector.lacks_checkers(&self.committee, digest) {
            self.author.batch_again(step.clocks, digest);
        }
    }

    pub(super) fn on_assembled(&mut self, step: &mut Step, assembled: Assembled) {
        assembled.liars.iter().for_each(|liar| self.ban_signer(step, liar));
        self.collector.job_finished(&self.committee, &assembled.spoiled);
        for certificate in assembled.certificates {
            let digest = certificate.statement.digest();
            if self.holdings.get(&digest).is_some_and(|held| held.stage() < Stage::Committed) {
                self.certified(step, digest, &certificate.statement, Stage::Certified);
                step.out.push(Action::Certified(certificate));
            }
        }
    }
}
