//! The blocks that a liar has seen, so that it can make valid ones without its honest machine.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_ordering::Message::{Blocks, Proposal};
use tidewater_protocol::{
    BatchHeader, Block, BlockBody, BlockDigest, BlockHeader, BundleCertificate, Bundled,
};
use tidewater_validator::Message;

use crate::liar::Liar;

#[derive(Default)]
pub(crate) struct Branches(BTreeMap<BlockDigest, Arc<Block>>);

impl Branches {
    pub fn note(&mut self, liar: &Liar, message: &Message) {
        let blocks = match message {
            Message::Ordering(Proposal(proposal)) => std::slice::from_ref(&proposal.block),
            Message::Ordering(Blocks(blocks)) => blocks,
            _ => return,
        };
        let oldest = liar.now - liar.committee().parameters().max_batch_lifetime();
        self.0.retain(|_, block| block.timestamp() >= oldest);
        self.0.extend(blocks.iter().map(|block| (block.digest(), block.clone())));
    }

    /// A valid block that holds each author's last among `bundles`, if that is due.
    pub fn block(
        &mut self,
        header: BlockHeader,
        bundles: impl IntoIterator<Item = BundleCertificate>,
    ) -> Arc<Block> {
        let is_left = |batch: &BatchHeader| {
            let parent = |block: &&Arc<Block>| self.0.get(&block.header().parent);
            let mut ancestors = std::iter::successors(self.0.get(&header.parent), parent)
                .take_while(|block| block.timestamp() >= batch.not_before);
            batch.is_in_force_at(header.timestamp)
                && !ancestors.any(|block| block.batches().contains(batch))
        };
        let bundled = |certificate: BundleCertificate| {
            let left = (0..).zip(&certificate.statement.batches).filter(|(_, it)| is_left(it));
            Bundled { ordered: left.fold(0, |bits, (place, _)| bits | 1 << place), certificate }
        };
        let due = bundles.into_iter().filter(|it| it.statement.sealed_at <= header.timestamp);
        let by_author: BTreeMap<_, _> = due.map(|it| (it.statement.author, it)).collect();
        let bundles = by_author.into_values().map(bundled).collect();
        let block = Arc::new(Block::with_body(header, BlockBody { bundles, ..Default::default() }));
        self.0.insert(block.digest(), block.clone());
        block
    }
}
