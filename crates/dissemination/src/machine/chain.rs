//! What follows from blocks being proposed, committed and executed (D11, D12).

use tidewater_protocol::{
    Batch, BatchDigest, BatchHeader, Block, Certificate, Now, Timestamp, TransferId, Uptime,
};

use super::Dissemination;
use crate::Action;
use crate::action::Step;
use crate::fetch::{Ordered, Urgency};
use crate::holdings::{Payload, Stage};

impl Dissemination {
    /// Makes sure of batches that have been proposed, and whose certificates are sound.
    pub fn on_seen(&mut self, now: Now, certificates: &[Certificate], out: &mut Vec<Action>) {
        self.step(now, out, |this, step| {
            for certificate in certificates {
                let header = &certificate.statement;
                let digest = header.digest();
                // Our own batch stays uncertified here until ordering has had its
                // certificate from us, since this proposal may come to nothing.
                let is_ours = this.limits.is_ours(header) && this.holdings.get(&digest).is_some();
                if !is_ours && !this.holdings.has_expired(header) {
                    this.certified(step, digest, header, Stage::Certified);
                    let batch = Ordered { header: *header, holders: certificate.signers.clone() };
                    this.want(step, digest, &batch, Urgency::Seen);
                }
            }
        });
    }

    /// Keeps a block's batches permanently, fetches those that we lack, and drops those that have
    /// expired. Every block must come through here, in order.
    pub fn on_committed(&mut self, now: Now, block: &Block, out: &mut Vec<Action>) {
        self.step(now, out, |this, step| {
            for (index, header) in block.batches().iter().enumerate() {
                let digest = header.digest();
                this.certified(step, digest, header, Stage::Committed);
                let holding = this.holdings.get_mut(&digest).expect("it has just been noted");
                holding.committed_at = block.timestamp();
                let batch = Ordered { header: *header, holders: block.holders(index) };
                this.want(step, digest, &batch, Urgency::Committed);
                this.fetcher.committed(now.ledger, &digest, block.timestamp());
                if this.limits.is_ours(header) {
                    this.author.recall(&step.limits, header);
                    if this.fetcher.has_been_away() {
                        this.author.batch_committed_while_catching_up(now.uptime, &digest);
                    }
                }
            }
            this.author.stall.block_committed(now.uptime, block);
            this.intake.set_lag(now.ledger.since(block.timestamp()));
            this.expire(step, block.timestamp());
        });
    }

    /// Frees the room that a block's transfers took. Every block must come through here.
    pub fn on_executed(&mut self, now: Now, block: &Block, out: &mut Vec<Action>) {
        self.step(now, out, |this, _| {
            for header in block.batches() {
                let digest = header.digest();
                this.holdings.raise(digest, header, Stage::Executed);
                this.holdings.retire(&digest);
                this.author.batch_executed(now.uptime, &digest);
            }
            this.author.stall.block_executed(block);
            this.author.hand_off.block_executed(block.timestamp());
        });
    }

    /// Notes that a batch has a certificate, and so needs neither shares nor a check.
    pub(super) fn certified(
        &mut self,
        step: &mut Step,
        digest: BatchDigest,
        header: &BatchHeader,
        stage: Stage,
    ) {
        self.collector.forget(&digest);
        if self.author.batches.is_uncertified(&digest) {
            let delay = step.clocks.ledger.since(header.not_before + step.limits.quorum_round_trip);
            self.author.batches.queueing_delay = delay;
            self.author.batches.signed_by_quorum(step.now, &digest);
            self.server.own_batch_certified(step, delay);
        }
        self.author.batches.certified(&digest);
        if let Payload::Unchecked(batch) = &self.holdings.raise(digest, header, stage).payload {
            let batch = Batch::clone(batch);
            self.store(step, batch);
        }
    }

    pub(super) fn on_listed(&mut self, now: Uptime, digest: BatchDigest, ids: Vec<TransferId>) {
        let Some(holding) = self.holdings.get(&digest) else { return };
        self.author.hand_off.saw(digest, ids);
        if holding.stage() == Stage::Executed {
            self.author.hand_off.batch_executed(now, &digest);
        }
    }

    fn expire(&mut self, step: &mut Step, committed_at: Timestamp) {
        let mut released = Vec::new();
        for (digest, holding) in self.holdings.expire(committed_at) {
            self.collector.forget(&digest);
            self.fetcher.forget(&digest);
            self.author.batch_expired(step.clocks, &digest);
            if holding.is_stored() {
                released.push(digest);
            }
        }
        if !released.is_empty() {
            step.out.push(Action::Release(released));
        }
    }
}
