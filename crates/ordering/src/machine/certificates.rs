//! Getting certificates to whoever proposes next.

use tidewater_protocol::{Certificate, Recipients, Verified};

use super::Ordering;
use crate::Message;
use crate::chain::BatchKey;
use crate::job::Task;

/// Keeps a message far below the limit of its lane, in any committee.
const MAX_MESSAGE_CERTIFICATES: usize = 256;

impl Ordering {
    pub(super) fn add_to_pool(&mut self, certificate: Verified<Certificate>) {
        let batch = BatchKey::of(&certificate.statement);
        if !self.chain.is_settled(&batch) {
            self.pool.insert(certificate, self.chain.names(&batch));
        }
    }

    pub(super) fn check_certificates(&mut self) {
        let is_proposer = self.collector == Some(self.me);
        loop {
            let is_new = |batch: &BatchKey, certificate: &Certificate| {
                !self.chain.is_settled(batch) && self.pool.get(certificate).is_none()
            };
            let Some(offers) = self.intake.start_job(is_proposer, is_new) else { return };
            self.run(Task::Certificates(offers));
        }
    }

    pub(super) fn on_certificates_checked(
        &mut self,
        sound: Vec<Verified<Certificate>>,
        forged: &[BatchKey],
    ) {
        self.intake.finish_job(sound.iter().map(|it| BatchKey::of(&it.statement)), forged);
        sound.into_iter().for_each(|certificate| self.add_to_pool(certificate));
    }

    pub(super) fn pass_certificates(&mut self) {
        let tip = self.tip();
        let is_open = self.turn.leader.is_none() && tip.block.round < self.turn.round;
        let collector = (!is_open).then_some(tip.next_proposer);
        if std::mem::replace(&mut self.collector, collector) != collector {
            self.pool.hand_over();
        }
        let Some(collector) = collector.filter(|&collector| collector != self.me) else { return };
        let mut unpassed = self.pool.pass(self.now, self.timing.block_interval());
        // The leader takes only so many from one peer, and others' are mostly repeats.
        unpassed.sort_by_key(|certificate| certificate.statement.author != self.me);
        for certificates in unpassed.chunks(MAX_MESSAGE_CERTIFICATES) {
            self.send(Recipients::One(collector), Message::Certificates(certificates.to_vec()));
        }
    }
}
