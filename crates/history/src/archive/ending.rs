//! What the write log adds to the chunks: the items of a seal, and of an ending.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_protocol::{BatchDigest, Block, CertifiedSeal, Cut, CutNumber, Height};
use tidewater_storage::{Error, Store};

use super::{GROUP_CUTS, Item};
use crate::Table;

/// Blocks share a proof up to this size, so that a rebuild has few signatures to check.
const STRETCH_BYTES: usize = 64 << 10;

/// The cuts from the start of the group of `last` up to it.
pub(super) fn cuts_up_to(table: &Table, last: CutNumber) -> Result<Vec<Cut>, Error> {
    let get = |number| table.get(CutNumber(number))?.ok_or_else(|| lacks("a cut"));
    (last.0 / GROUP_CUTS * GROUP_CUTS..=last.0).map(get).collect()
}

/// A seal, the cuts that lead to its root, and the commit that ordering goes on from.
pub(super) fn seal_items(
    store: &Store,
    table: &Table,
    seal: CertifiedSeal,
) -> Result<Vec<Item>, Error> {
    let sealed = seal.statement.seal;
    let mut items = vec![Item::Seal(seal), Item::Cuts(cuts_up_to(table, sealed.cut)?)];
    if sealed.height > store.root_height() {
        let commit = store.commit_from(sealed.height, 0)?.ok_or_else(|| lacks("a commit"))?;
        let beyond: Vec<_> = named_in(&commit.blocks[1..]).collect();
        items.push(Item::Blocks(commit.blocks, Some(commit.proof)));
        for digest in beyond {
            items.push(Item::Batch(store.batch(digest)?.ok_or_else(|| lacks("a batch"))?));
        }
    }
    Ok(items)
}

/// All that the write log holds beyond the newest seal.
pub(super) struct Ending {
    /// Of its last block.
    pub height: Height,
    entries: Vec<Entry>,
}

/// Batches are read only as they are sent.
enum Entry {
    Item(Box<Item>),
    Batch(BatchDigest),
}

impl Ending {
    /// What is damaged is left out, just as a start would find it absent.
    pub fn of(store: &Store, table: &Table) -> Result<Self, Error> {
        let sealed = store.newest_seal().map_or(Height(0), |it| it.statement.seal.height);
        let mut ending = Self { height: sealed, entries: Vec::new() };
        if let Some(newest) = table.newest() {
            ending.add(Item::Cuts(cuts_up_to(table, newest.number)?));
            // Cuts of protocol version 1 are trimmed without a seal.
            if !matches!(store.block(sealed.next()), Ok(Some(_))) {
                ending.height = ending.height.max(newest.last_height);
            }
        }
        let (chunked, mut time) = (ending.height, Default::default());
        let mut next = if chunked > store.root_height() { chunked } else { chunked.next() };
        while let Ok((blocks, proof)) = store.final_blocks_from(next, STRETCH_BYTES)
            && let Some(last) = blocks.last()
        {
            (ending.height, next, time) = (last.height(), last.height().next(), last.timestamp());
            let new = &blocks[blocks.partition_point(|it| it.height() <= chunked)..];
            let (batches, results) = (Vec::from_iter(named_in(new)), store.results_of(new)?);
            ending.add(Item::Blocks(blocks, proof));
            ending.entries.extend(batches.into_iter().map(Entry::Batch));
            results.into_iter().for_each(|results| ending.add(Item::Results(results)));
        }

        let mut votes = store.votes()?;
        let newest = votes.pop();
        votes.retain(|entry| entry.keep_until > ending.height);
        votes.extend(newest);

        // We may have signed for these, and a block that we voted for may name them.
        let in_force = store.uncommitted_batches(&[], time)?.headers;
        let oldest = in_force.iter().map(|header| header.not_before).min().unwrap_or(time);
        let mut open: BTreeSet<_> = in_force.iter().map(|header| header.digest()).collect();
        let back = (1..=ending.height.0).rev().map_while(|it| store.block(Height(it)).ok()?);
        let recent: Vec<_> = back.take_while(|block| block.timestamp() >= oldest).collect();
        named_in(&recent).for_each(|digest| _ = open.remove(&digest));
        ending.entries.extend(open.into_iter().map(Entry::Batch));
        let votes = votes.into_iter().map(|it| (it.epoch, it.keep_until, it.body));
        ending.add(Item::Votes(votes.collect()));
        Ok(ending)
    }

    fn add(&mut self, item: Item) {
        self.entries.push(Entry::Item(item.into()));
    }

    pub fn items(self, store: &Store) -> impl Iterator<Item = Result<Item, Error>> {
        self.entries.into_iter().filter_map(|entry| match entry {
            Entry::Item(item) => Some(Ok(*item)),
            Entry::Batch(digest) => match store.batch(digest) {
                Err(Error::Damaged { .. }) => None,
                read => read.map(|batch| batch.map(Item::Batch)).transpose(),
            },
        })
    }
}

fn named_in(blocks: &[Arc<Block>]) -> impl Iterator<Item = BatchDigest> {
    blocks.iter().flat_map(|block| block.batches()).map(|it| it.digest())
}

fn lacks(what: &str) -> Error {
    Error::Unavailable(format!("the data folder still lacks {what} that the archive needs"))
}
