//! Stands in for dissemination: it makes batches, has validators vouch for them, and bundles them.

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    BatchDigest, BatchHeader, Block, BlockBody, BlockHeader, Bundle, BundleCertificate, Bundled,
    Digest, Timestamp, ValidatorIndex, Verified,
};

use super::Network;
use super::events::Event;

/// What an author has not seen committed, oldest first, and its last bundle.
#[derive(Default)]
pub struct Author {
    pending: Vec<BatchHeader>,
    last_bundle: Option<Bundle>,
}

/// The first batch of a bundle.
pub fn batch_of(certificate: &BundleCertificate) -> BatchDigest {
    certificate.statement.batches[0].digest()
}

/// A body that orders all the batches of these bundles.
pub fn body_of(mut certificates: Vec<BundleCertificate>) -> BlockBody {
    certificates.sort_by_key(|it| it.statement.author);
    let bundled = |certificate: BundleCertificate| {
        let ordered = (0..certificate.statement.batches.len()).fold(0, |bits, _| bits << 1 | 1);
        Bundled { certificate, ordered }
    };
    BlockBody { bundles: certificates.into_iter().map(bundled).collect(), ..BlockBody::default() }
}

pub fn block_of(header: BlockHeader, certificates: Vec<BundleCertificate>) -> Block {
    Block::with_body(header, body_of(certificates))
}

impl Network {
    /// A new batch, of which nobody knows yet.
    pub fn header(&mut self, author: u16) -> BatchHeader {
        self.counter += 1;
        BatchHeader {
            epoch: self.keys.committee.epoch(),
            author: ValidatorIndex(author),
            not_before: self.now,
            expiry: self.now + self.keys.committee.parameters().max_batch_lifetime(),
            transfer_count: 1,
            weight: 1,
            size_bytes: 200,
            payload_digest: Digest::of("payload", &self.counter),
            excused: Default::default(),
        }
    }

    /// The certificate for a bundle of one batch, with the batch's date.
    pub fn bundle(&self, header: BatchHeader) -> Verified<BundleCertificate> {
        self.keys.certify(bundle(vec![header], header.not_before))
    }

    /// The same for a new batch.
    pub fn certificate(&mut self, author: u16) -> Verified<BundleCertificate> {
        let header = self.header(author);
        self.bundle(header)
    }

    pub fn offer_to(&mut self, index: u16, certificate: Verified<BundleCertificate>) {
        self.drive(index, |machine, now, actions| machine.offer(now.into(), certificate, actions));
    }

    /// Has `author` make a batch, and bundle it at once. What does not fit its bundle is pushed.
    pub fn offer(&mut self, author: u16) -> BatchDigest {
        let header = self.header(author);
        let pending = &mut self.node_mut(author).author.pending;
        pending.push(header);
        if pending.len() > Bundle::MAX_BATCHES {
            self.push(header, &self.everyone());
        }
        self.bundle_oldest(author);
        header.digest()
    }

    /// Has `author` make a batch that only statements can order.
    pub fn state(&mut self, author: u16) -> BatchDigest {
        let header = self.header(author);
        self.push(header, &self.everyone());
        header.digest()
    }

    /// Has `signers` vouch for a batch, each once it could have come from its author.
    pub fn push(&mut self, header: BatchHeader, signers: &[u16]) {
        self.push_late(header, signers, Duration::ZERO);
    }

    pub fn push_late(&mut self, header: BatchHeader, signers: &[u16], lateness: Duration) {
        for &signer in signers {
            let delay = lateness + self.delays[header.author.as_usize()][usize::from(signer)];
            self.schedule(delay, signer, Event::Vouched(header));
        }
    }

    pub(super) fn on_own_commit(&mut self, author: u16, block: &Arc<Block>) {
        let is_over =
            |it: &BatchHeader| it.expiry < block.timestamp() || block.batches().contains(it);
        self.node_mut(author).author.pending.retain(|it| !is_over(it));
    }

    /// Bundles the author's oldest batches, unless its last bundle holds them all.
    pub(super) fn bundle_oldest(&mut self, index: u16) {
        let now = self.now;
        let Author { pending, last_bundle } = &mut self.node_mut(index).author;
        let oldest = &pending[..pending.len().min(Bundle::MAX_BATCHES)];
        let last = last_bundle.as_ref();
        if oldest.iter().all(|header| last.is_some_and(|it| it.batches.contains(header))) {
            return;
        }
        let sealed_at = last.map_or(now, |it| now.max(Timestamp(it.sealed_at.0 + 1)));
        let next = last_bundle.insert(bundle(oldest.to_vec(), sealed_at)).clone();
        self.offer_to(index, self.keys.certify(next));
    }
}

fn bundle(batches: Vec<BatchHeader>, sealed_at: Timestamp) -> Bundle {
    let BatchHeader { epoch, author, excused, .. } = batches[0];
    Bundle { epoch, author, sealed_at, excused, batches }
}
