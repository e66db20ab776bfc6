//! A batch's way from a push to our share: check, store, sync, sign (D5 to D7).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Batch, BatchDigest, BatchError, BatchHeader, Now, Signature, Timestamp, Uptime, ValidatorIndex,
};

use super::Dissemination;
use crate::action::Step;
use crate::holdings::{OwnShare, Payload, Stage};
use crate::intake::BAN_TIME;
use crate::job::Work;
use crate::{Action, BatchShare, Message};

impl Dissemination {
    /// Notes that these batches are synced to the disk. Only now may our shares leave (D7).
    pub fn on_stored(&mut self, now: Now, digests: &[BatchDigest], out: &mut Vec<Action>) {
        self.step(now, out, |this, step| {
            for digest in digests {
                if let Some(holding) = this.holdings.get_mut(digest)
                    && let Payload::Storing(batch) = &holding.payload
                {
                    this.writes.succeeded(batch);
                    holding.payload = Payload::Stored;
                    this.holdings.retire(digest);
                }
            }
            this.send_shares(step, digests);
        });
    }

    /// Notes that the disk had no room for these batches. They will be stored again.
    pub fn on_store_failed(&mut self, now: Now, digests: &[BatchDigest], out: &mut Vec<Action>) {
        self.step(now, out, |this, _| {
            for holding in digests.iter().filter_map(|digest| this.holdings.get(digest)) {
                if let Payload::Storing(batch) = &holding.payload {
                    this.writes.failed(now.uptime, batch.clone());
                }
            }
        });
    }

    /// Takes back a batch of ours from before a restart, to have it certified anew (D10).
    pub fn on_loaded(&mut self, now: Now, batch: Batch, out: &mut Vec<Action>) {
        self.step(now, out, |this, step| {
            let digest = batch.digest();
            if this.holdings.get(&digest).is_some_and(|held| held.stage() == Stage::Uncertified) {
                let ids = batch.transfers().map(|transfer| transfer.id()).collect();
                this.author.adopt(now, batch, ids);
                this.start_signing(step, &digest);
            }
        });
    }

    /// Looks at the header of a push whose payload is still on its way, so that a flood is stopped
    /// before it has crossed the network (D6). Nothing else depends on this being called.
    pub fn on_arriving(
        &mut self,
        now: Now,
        from: ValidatorIndex,
        header: &BatchHeader,
        out: &mut Vec<Action>,
    ) {
        if self.limits.author_of(header) == Some(from) {
            self.step(now, out, |this, step| this.stop_flood(step, header));
        }
    }

    pub(super) fn on_push(&mut self, step: &mut Step, from: ValidatorIndex, batch: Batch) {
        let (digest, header) = (batch.digest(), *batch.header());
        if self.limits.author_of(&header) != Some(from) {
            return;
        }
        self.fetcher.pushed(step.now, from, header.not_before);
        self.restrain(step, &header);
        if self.holdings.get(&digest).is_some() {
            self.take_if_wanted(step, batch);
        } else if self.is_acceptable(step.clocks.ledger, &header)
            && self.intake.has_room(step, &header, self.holdings.usage(from))
        {
            let live_validators = self.presence.live_validators(step.now);
            self.author.allowance.saw_batch(&self.limits, &header, live_validators);
            self.intake.admit(step, digest, &header);
            self.look_for_parcels(step, &batch);
            self.holdings.raise(digest, &header, Stage::Uncertified).payload =
                Payload::Unchecked(Arc::new(batch));
            for share in self.early_shares.take(&digest) {
                self.collector.add(&self.committee, false, digest, &header, share);
            }
        }
    }

    /// Has the links stop reading a flooder (D6), or an author that is far beyond its grant (D20).
    fn restrain(&mut self, step: &mut Step, header: &BatchHeader) {
        self.stop_flood(step, header);
        // One date far ahead would make all the author's next batches look out of order.
        if self.is_dated_in_time(step.clocks.ledger, header) {
            self.intake.note_date(&step.limits, header);
        }
        let round_trip = self.presence.round_trip(header.author).unwrap_or_default();
        self.intake.note_arrival(step, header, round_trip);
        if step.now < self.waits.calm_from {
            self.pause_if_far_ahead(step, header.author);
        }
    }

    /// The pause is short, and renewed every period, so that it ends soon after its cause (D20).
    pub(super) fn pause_if_far_ahead(&mut self, step: &mut Step, author: ValidatorIndex) {
        let window_bytes = self.grant().window_bytes;
        if self.intake.waiting_bytes_of(author) > window_bytes
            && self.holdings.unexecuted_bytes(author) > 2 * window_bytes
        {
            self.mute(step, author, step.limits.horizon);
        }
    }

    fn stop_flood(&mut self, step: &mut Step, header: &BatchHeader) {
        if self.intake.is_flood(&step.limits, header) {
            self.ban_flooder(step, header.author);
        }
    }

    fn ban_flooder(&mut self, step: &mut Step, peer: ValidatorIndex) {
        if !self.intake.is_banned(step.now, peer) {
            self.ban(step.now, peer);
            self.mute(step, peer, BAN_TIME);
        }
    }

    fn mute(&mut self, step: &mut Step, peer: ValidatorIndex, time: Duration) {
        step.out.push(Action::Mute { peer, time });
        // Its backlog will not be arriving, so what is certified of it is fetched at once.
        self.fetcher.pushed(Uptime(0), peer, Timestamp(0));
    }

    /// Signs again what we hold, and gives credit for what we lack and have room for.
    pub(super) fn on_offer(
        &mut self,
        step: &mut Step,
        from: ValidatorIndex,
        headers: &[BatchHeader],
    ) {
        let (mut held, mut credit) = (Vec::new(), Vec::new());
        let mut used = self.holdings.usage(from);
        let count = self.intake.take_offered(step, from, headers.len());
        let (headers, limits) = (headers.iter().take(count), self.limits);
        for header in headers.filter(|header| limits.author_of(header) == Some(from)) {
            let digest = header.digest();
            if self.holdings.get(&digest).is_some() {
                self.start_signing(step, &digest);
                held.push(digest);
            } else if self.is_acceptable(step.clocks.ledger, header)
                && self.intake.has_room(step, header, used)
            {
                used.add(header);
                credit.push(digest);
            }
        }
        // To the author alone, or its offers could fill every link that leads to the leader.
        let shares: Vec<_> = held.iter().filter_map(|it| Some(self.share_for(it)?.1)).collect();
        if !shares.is_empty() {
            step.send(from, Message::Shares(shares));
        }
        if !credit.is_empty() {
            self.fetcher.pushed(step.now, from, Timestamp(0));
            step.send(from, Message::Credit(credit));
        }
    }

    /// What can be told from a header alone (D5).
    fn is_acceptable(&self, now: Timestamp, header: &BatchHeader) -> bool {
        header.check_limits(&self.committee).is_ok()
            && self.is_dated_in_time(now, header)
            && now <= header.expiry
            && !self.holdings.has_expired(header)
            && !self.writes.is_disk_full()
    }

    fn is_dated_in_time(&self, now: Timestamp, header: &BatchHeader) -> bool {
        header.not_before <= now + self.committee.parameters().max_clock_skew()
    }

    pub(super) fn start_checks(&mut self, step: &mut Step) {
        let load = (self.grant().window_bytes, step.now < self.waits.calm_from);
        while self.writes.has_room()
            && let Some(digest) =
                self.intake.next(step, load, |author| self.holdings.unexecuted_bytes(author))
        {
            let Some(holding) = self.holdings.get(&digest) else { continue };
            let Payload::Unchecked(batch) = &holding.payload else { continue };
            if self.intake.is_banned(step.now, holding.header.author) {
                self.reject(&digest);
            } else {
                let (header, batch) = (holding.header, Arc::downgrade(batch));
                self.intake.check_started(step.now, &header);
                let me = self.limits.me;
                step.run(Work::Check { header, batch, me, is_well_signed: false });
            }
        }
    }

    pub(super) fn on_checked(
        &mut self,
        step: &mut Step,
        header: &BatchHeader,
        verdict: Option<Result<(), BatchError>>,
    ) {
        let digest = header.digest();
        self.intake.check_finished(header);
        let Some(holding) = self.holdings.get_mut(&digest) else { return };
        let Payload::Unchecked(batch) = &holding.payload else { return };
        let Some(verdict) = verdict else { return };
        if verdict.is_ok() {
            let batch = Batch::clone(batch);
            self.store(step, batch);
            self.start_signing(step, &digest);
        } else {
            self.reject(&digest);
            self.ban(step.now, header.author);
        }
    }

    fn reject(&mut self, digest: &BatchDigest) {
        self.holdings.remove(digest);
        self.author.hand_off.batch_dropped(digest);
        self.collector.forget(digest);
    }

    /// Writes a batch that is ours, or checked, or certified.
    pub(super) fn store(&mut self, step: &mut Step, batch: Batch) {
        let holding = self.holdings.get_mut(&batch.digest()).expect("the caller has noted it");
        holding.payload = Payload::Storing(batch.clone());
        self.fetcher.forget(&batch.digest());
        self.writes.start(step, batch);
    }

    /// Done as a batch arrives: a helper is not to blame for our own backlog of checks (D17).
    pub(super) fn look_for_parcels(&self, step: &mut Step, batch: &Batch) {
        let author = self.limits.author_of(batch.header());
        if author.is_some_and(|author| self.author.hand_off.is_waiting_for(author)) {
            step.run(Work::List(batch.clone()));
        }
    }

    /// Signs without a check, which is sound because only [`Self::store`] writes batches.
    pub(super) fn start_signing(&mut self, step: &mut Step, digest: &BatchDigest) {
        if let Some(holding) = self.holdings.get_mut(digest)
            && holding.stage() < Stage::Committed
            && matches!(holding.payload, Payload::Storing(_) | Payload::Stored)
            && matches!(holding.share, OwnShare::Unsigned)
        {
            holding.share = OwnShare::Signing;
            step.out.push(Action::Sign(holding.header));
        }
    }

    /// Takes the answer to an [`Action::Sign`], which has no signature if the signer is away.
    pub fn on_signed(
        &mut self,
        now: Now,
        digest: BatchDigest,
        signature: Option<Signature>,
        out: &mut Vec<Action>,
    ) {
        self.step(now, out, |this, step| {
            if let Some(holding) = this.holdings.get_mut(&digest) {
                holding.share = signature.map_or(OwnShare::Unsigned, OwnShare::Signed);
                this.send_shares(step, &[digest]);
            }
        });
    }

    /// Has our own batches signed that the signer missed. Other authors offer theirs again (D10).
    pub fn on_signer_back(&mut self, now: Now, out: &mut Vec<Action>) {
        self.step(now, out, |this, step| {
            for digest in this.holdings.uncertified_of(step.limits.me) {
                this.start_signing(step, &digest);
            }
        });
    }

    /// A batch's author and our share, if that may leave: it must be both signed and synced.
    fn share_for(&self, &digest: &BatchDigest) -> Option<(ValidatorIndex, BatchShare)> {
        if let Some(holding) = self.holdings.get(&digest)
            && holding.is_stored()
            && holding.stage() < Stage::Committed
            && let OwnShare::Signed(signature) = holding.share
        {
            return Some((holding.header.author, BatchShare { digest, signature }));
        }
        None
    }

    /// Sends the shares that have just become ready to their authors, and to the leader.
    fn send_shares(&mut self, step: &mut Step, digests: &[BatchDigest]) {
        let mut by_author: BTreeMap<ValidatorIndex, Vec<BatchShare>> = BTreeMap::new();
        for (author, share) in digests.iter().filter_map(|digest| self.share_for(digest)) {
            by_author.entry(author).or_default().push(share);
        }
        for (author, shares) in by_author {
            self.leader_shares.share(&shares);
            self.on_shares(step, self.limits.me, &shares);
            if author != self.limits.me {
                step.send(author, Message::Shares(shares));
            }
        }
    }
}
