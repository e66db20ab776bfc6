//! What an author does when its batches are late: it has a bundle certified (D8 to D10).

use tidewater_protocol::{Bundle, Excused, Now, Recipients, Share, Uptime, ValidatorIndex};

use super::Dissemination;
use crate::action::Step;
use crate::author::Unordered;
use crate::collector::Need;
use crate::job::Assembled;
use crate::{Action, BundleShare, Message};

impl Dissemination {
    /// Notes a peer that has sent a false signature elsewhere. Votes come far more often than
    /// shares for our bundles, so ordering finds a forger first (D9).
    pub fn on_liar(&mut self, now: Now, liar: ValidatorIndex, out: &mut Vec<Action>) {
        self.step(now, out, |this, step| this.ban_signer(step, liar));
    }

    fn ban_signer(&mut self, step: &Step, liar: ValidatorIndex) {
        if self.collector.ban(step.now, liar) {
            self.presence.forget(liar);
            // It may be a checker of batches that are on their way.
            self.author.checkers.failed(step);
        }
    }

    pub(super) fn chase_at(&self) -> Uptime {
        self.author
            .batches
            .late_at(&self.limits)
            .max(self.collector.review_at(&self.limits, &self.committee))
    }

    pub(super) fn chase_late_batches(&mut self, step: &mut Step) {
        if step.now < self.chase_at() {
            return;
        }
        self.spare_nobody(step);
        let oldest = self.author.batches.for_bundle(step);
        let silent = self.presence.silent();
        for batch in &oldest {
            self.author.checkers.review(step, &self.committee, &silent, &batch.header);
        }
        match self.collector.review(step, &self.committee, &oldest) {
            Need::Nothing => return,
            Need::Shares if !self.bundle_relies_on_few(step) => {}
            Need::Shares | Need::Bundle => self.seal_bundle(step, &oldest),
            Need::Checkers => {
                self.author.checkers.failed(step);
                self.seal_bundle(step, &oldest);
            }
        }
        self.server.yield_to_live_traffic(step);
        self.ask_for_shares(step, self.committee.members().collect());
    }

    /// Whether our bundle still rests on a few checkers, although we have ceased to trust them.
    /// False shares, one after another, could make it seem to have enough at every review.
    fn bundle_relies_on_few(&self, step: &Step) -> bool {
        self.collector.uncertified().is_some_and(|(bundle, _)| {
            bundle.excused == Excused::ALL
                && self.author.checkers.are_too_few(step.now, &self.committee, &bundle.batches)
        })
    }

    fn seal_bundle(&mut self, step: &Step, oldest: &[Unordered]) {
        let batches: Vec<_> = oldest.iter().map(|it| it.header).collect();
        let newest_date = batches.iter().map(|header| header.not_before).max();
        let sealed_at = step.clocks.ledger.max(newest_date.unwrap_or_default());
        let checkers = &self.author.checkers;
        let excused = if checkers.are_too_few(step.now, &self.committee, &batches) {
            checkers.choose_for_any_quorum(step, &self.committee, &self.presence)
        } else {
            Excused::ALL
        };
        let (epoch, author) = (self.limits.epoch, self.limits.me);
        self.collector.begin(step.now, Bundle { epoch, author, sealed_at, excused, batches });
    }

    /// Sends our bundle to those of `signers` whose share it lacks (D10).
    pub(super) fn ask_for_shares(&mut self, step: &mut Step, mut signers: Vec<ValidatorIndex>) {
        let Some((bundle, heard)) = self.collector.uncertified() else { return };
        let (bundle, me) = (bundle.clone(), self.limits.me);
        signers.retain(|&signer| !heard.contains(signer));
        if signers.extract_if(.., |signer| *signer == me).count() > 0 {
            self.consider_bundle(step, bundle.clone());
        }
        if !signers.is_empty() {
            self.author.batches.offer(&bundle, &signers);
            let (to, message) = (Recipients::Some(signers), Message::Bundle(bundle));
            step.out.push(Action::Send { to, message });
        }
    }

    pub(super) fn on_share(&mut self, step: &Step, signer: ValidatorIndex, share: BundleShare) {
        let BundleShare { digest, signature } = share;
        self.collector.add(step.now, &self.committee, digest, Share { signer, signature });
    }

    pub(super) fn on_assembled(&mut self, step: &mut Step, assembled: Assembled) {
        assembled.liars.iter().for_each(|liar| self.ban_signer(step, liar));
        self.collector.job_finished(assembled.digest, assembled.certificate.is_some());
        step.out.extend(assembled.certificate.map(Action::Certified));
    }
}
