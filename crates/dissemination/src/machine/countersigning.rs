//! Signing an author's bundle, once we can vouch for each of its batches (D7, D10).

use tidewater_protocol::{BatchDigest, Bundle, Now, Signature, Timestamp, ValidatorIndex};

use super::Dissemination;
use crate::action::Step;
use crate::holdings::{Signatures, Stage};
use crate::requests::OwnShare;
use crate::{Action, BundleShare, Message};

impl Dissemination {
    pub(super) fn on_bundle(&mut self, step: &mut Step, from: ValidatorIndex, bundle: Bundle) {
        if bundle.author == from
            && !self.intake.is_banned(step.now, from)
            && self.requests.has_room(step.now, from)
            && bundle.check_limits(&self.committee).is_ok()
            && self.is_dated_in_time(step.clocks.ledger, bundle.sealed_at)
        {
            self.ask_for_copies(step, &bundle);
            self.consider_bundle(step, bundle);
        }
    }

    /// A bundle does not overtake its batches, so those that we lack were lost or refused.
    fn ask_for_copies(&mut self, step: &mut Step, bundle: &Bundle) {
        let (mut lacking, mut used) = (Vec::new(), self.holdings.usage(bundle.author));
        for header in &bundle.batches {
            let digest = header.digest();
            if self.holdings.get(&digest).is_none()
                && self.is_acceptable(step.clocks.ledger, header)
                && self.intake.has_room(step, header, used)
            {
                used.add(header);
                lacking.push(digest);
            }
        }
        if !lacking.is_empty() {
            self.fetcher.pushed(step.now, bundle.author, Timestamp(0));
            step.send(bundle.author, Message::Resend(lacking));
        }
    }

    /// Signs a bundle as soon as we may, or sends our share again.
    pub(super) fn consider_bundle(&mut self, step: &mut Step, bundle: Bundle) {
        let author = bundle.author;
        self.requests.insert(bundle);
        self.send_share(step, author);
        self.sign_if_ready(step, author);
    }

    /// Looks again at the batches that an author's bundle waits for.
    pub(super) fn sign_if_ready(&mut self, step: &mut Step, author: ValidatorIndex) {
        let Some(request) = self.requests.of(author).filter(|it| it.share == OwnShare::Unsigned)
        else {
            return;
        };
        let mut unchecked = None;
        request.awaited.retain(|(digest, header)| {
            let holding = self.holdings.get(digest);
            // No block that is made from now on can order it, so nothing rests on our word.
            if self.holdings.has_expired(header)
                || holding.is_some_and(|held| held.stage() >= Stage::Committed)
            {
                return false;
            }
            let Some(holding) = holding.filter(|held| held.is_stored()) else { return true };
            let signatures = holding.signatures(step.limits.me);
            let must_check = request.bundle.is_checker(step.limits.me, header);
            if must_check && signatures == Signatures::Unchecked {
                unchecked.get_or_insert(*header);
            }
            signatures == Signatures::Doubted || (must_check && signatures != Signatures::Good)
        });
        if request.awaited.is_empty() {
            request.share = OwnShare::Signing;
            step.out.push(Action::Sign(request.bundle.clone()));
        }
        unchecked.into_iter().for_each(|header| self.requests.check_later(header));
    }

    pub(super) fn start_late_checks(&mut self, step: &mut Step) {
        while let Some(digest) = self.requests.start_check(step.limits.config.checking_bytes) {
            step.out.push(Action::Load(digest));
        }
    }

    /// Takes the verdict on the client signatures of a stored batch. There is none if it could not
    /// be read. A forged one stays until it expires, as we have promised.
    pub(super) fn on_checked_late(
        &mut self,
        step: &mut Step,
        digest: &BatchDigest,
        is_well_signed: Option<bool>,
    ) {
        let Some(header) = self.requests.check_finished(digest) else { return };
        if let Some(holding) = self.holdings.get_mut(digest) {
            holding.note_signatures(is_well_signed == Some(true));
        }
        if is_well_signed == Some(false) {
            self.ban(step.now, header.author);
        }
        self.sign_if_ready(step, header.author);
    }

    /// Takes the answer to an [`Action::Sign`], which has no signature if the signer is away.
    pub fn on_signed(
        &mut self,
        now: Now,
        bundle: &Bundle,
        signature: Option<Signature>,
        out: &mut Vec<Action>,
    ) {
        self.step(now, out, |this, step| {
            if let Some(request) = this.requests.of(bundle.author).filter(|it| it.bundle == *bundle)
            {
                request.share = signature.map_or(OwnShare::Refused, OwnShare::Signed);
                this.send_share(step, bundle.author);
            }
        });
    }

    fn send_share(&mut self, step: &mut Step, author: ValidatorIndex) {
        let Some(request) = self.requests.of(author) else { return };
        let OwnShare::Signed(signature) = request.share else { return };
        let share = BundleShare { digest: request.digest, signature };
        if author == self.limits.me {
            self.on_share(step, author, share);
        } else {
            step.send(author, Message::Share(share));
        }
    }
}
