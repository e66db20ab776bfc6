//! What the write log adds to the chunks: the items of a seal, and of an ending.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_protocol::{
    BatchDigest, Block, CertifiedSeal, CommitCertificate, Cut, CutNumber, Epoch, Height, Timestamp,
    codec,
};
use tidewater_storage::{Error, Store, Uncommitted, VotingHistory};

use super::{Archive, GROUP_CUTS, Item};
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
    /// The batches of its blocks that the write log holds.
    pub committed: BTreeSet<BatchDigest>,
    /// Why a rebuild from it would have less than the data folder.
    pub flaw: Option<Error>,
    entries: Vec<UnsentItem>,
}

/// The blocks and batches in a stored ending.
#[derive(Default)]
pub(super) struct Contents {
    blocks: BTreeMap<Height, Arc<Block>>,
    pub batches: BTreeSet<BatchDigest>,
}

impl Contents {
    /// Whether it has every block after `start` up to `last`, with its batches.
    pub fn spans(&self, start: Height, last: Height) -> bool {
        let is_complete = |block: &Arc<Block>| {
            block.batches().iter().all(|it| self.batches.contains(&it.digest()))
        };
        (start.0..last.0).all(|it| self.blocks.get(&Height(it + 1)).is_some_and(is_complete))
    }
}

impl Archive {
    /// Empties the endings of `epoch` that go beyond block `last`, so that no rebuild takes up what
    /// has been dropped. An archive need not let them be deleted.
    pub fn empty_endings_after(&self, epoch: Epoch, last: Height) -> Result<(), Error> {
        let is_void = |(height, name): &(_, String)| {
            *height > last && Self::epoch_of_ending(name) == Some(epoch)
        };
        self.endings()?
            .into_iter()
            .filter(is_void)
            .try_for_each(|(_, name)| self.put_items(&name, []))
    }

    /// Takes the blocks after that of `proof` out of the checkpoints' anchors, for the same reason.
    pub fn end_anchors_at(&self, proof: &CommitCertificate) -> Result<(), Error> {
        for listed in self.checkpoints()? {
            let (number, name) = listed?;
            let mut description = match self.checkpoint(number) {
                Err(Error::Damaged { .. }) => continue,
                read => read?,
            };
            if description.end_anchor_at(proof) {
                self.put_items(&name, [Ok(Item::Record(codec::encode(&description)))])?;
            } else if description.anchor.is_none_or(|it| it.tip().height < proof.statement.0.height)
            {
                break;
            }
        }
        Ok(())
    }

    pub(super) fn contents_of(&self, ending: &str) -> Result<Contents, Error> {
        let mut contents = Contents::default();
        for item in self.items(ending) {
            match item? {
                Item::Blocks(blocks, _) => {
                    contents.blocks.extend(blocks.into_iter().map(|it| (it.height(), it)));
                }
                Item::Batch(batch) => _ = contents.batches.insert(batch.digest()),
                _ => {}
            }
        }
        Ok(contents)
    }
}

/// Batches are read only as they are sent.
enum UnsentItem {
    Item(Box<Item>),
    Batch(BatchDigest),
}

impl Ending {
    /// What cannot be read is left out, and is a flaw. Only a stop vouches for all of the data folder.
    pub fn of(store: &Store, table: &Table, is_stopping: bool) -> Result<Self, Error> {
        let sealed = store.newest_seal().map_or(Height(0), |it| it.statement.seal.height);
        let (committed, flaw, entries) = Default::default();
        let mut ending = Self { height: sealed, committed, flaw, entries };
        if let Some(newest) = table.newest() {
            ending.add(Item::Cuts(cuts_up_to(table, newest.number)?));
            // Cuts of protocol version 1 are trimmed without a seal.
            if matches!(store.block(sealed.next()), Ok(None)) {
                ending.height = ending.height.max(newest.last_height);
            }
        }
        let (start, root) = (ending.height, store.root_height());
        let last = store.last_commit_height()?.max(table.newest().map(|cut| cut.last_height));
        let mut time = Timestamp::default();
        let added = ending.add_blocks(store, &mut time);
        ending.excuse(added)?;
        ending.require(Some(ending.height) >= last, "a block");

        let VotingHistory { entries: mut votes, damaged } = store.voting_history()?;
        let newest = votes.pop();
        votes.retain(|entry| entry.keep_until > ending.height);
        votes.extend(newest);

        // We may have signed for these, and a block that we voted for may name them.
        let Uncommitted { headers: in_force, is_complete } =
            store.uncommitted_batches(&[], time)?;
        let oldest = in_force.iter().map(|header| header.not_before).min().unwrap_or(time);
        let mut open: BTreeSet<_> = in_force.iter().map(|header| header.digest()).collect();
        let back = (1..=ending.height.0).rev().map_while(|it| store.block(Height(it)).ok()?);
        let recent: Vec<_> = back.take_while(|block| block.timestamp() >= oldest).collect();
        named_in(&recent).for_each(|digest| _ = open.remove(&digest));
        ending.entries.extend(open.into_iter().map(UnsentItem::Batch));
        let votes = votes.into_iter().map(|it| (it.epoch, it.keep_until, it.body));
        ending.add(Item::Votes(votes.collect()));
        if is_stopping {
            ending.require(damaged == 0, "a vote");
            ending.require(is_complete, "a batch");
            // A rebuild takes chunks only up to a seal or a handover, and blocks of an ended epoch
            // only if they reach its handover.
            ending.require(start <= sealed.max(root), "a seal");
            ending.require(ending.height >= root || ending.height == Height(0), "a block");
        }
        Ok(ending)
    }

    /// Adds blocks up to the first that is absent, and sets `time` to that of the last.
    fn add_blocks(&mut self, store: &Store, time: &mut Timestamp) -> Result<(), Error> {
        let (chunked, mut lacks_a_batch) = (self.height, false);
        let mut next = if chunked > store.root_height() { chunked } else { chunked.next() };
        loop {
            let (blocks, proof) = store.final_blocks_from(next, STRETCH_BYTES)?;
            let Some(last) = blocks.last() else { return Ok(()) };
            (self.height, next, *time) = (last.height(), last.height().next(), last.timestamp());
            self.add(Item::Blocks(blocks.clone(), proof));
            let new = &blocks[blocks.partition_point(|it| it.height() <= chunked)..];
            self.entries.extend(named_in(new).map(UnsentItem::Batch));
            let results = store.results_of(new)?;
            for block in new {
                for digest in block.batches().iter().map(|it| it.digest()) {
                    let is_held = store.holds_batch(digest);
                    self.committed.extend(is_held.then_some(digest));
                    self.require(is_held || !store.has_batch(digest)?, "a batch");
                    lacks_a_batch |= !is_held;
                }
                // Batches are fetched after their commit, so only an executed block must have them.
                let is_executed = results.iter().any(|it| it.statement.height == block.height());
                self.require(!(is_executed && lacks_a_batch), "a batch");
            }
            results.into_iter().for_each(|results| self.add(Item::Results(results)));
        }
    }

    fn add(&mut self, item: Item) {
        self.entries.push(UnsentItem::Item(item.into()));
    }

    fn require(&mut self, is_there: bool, what: &str) {
        if !is_there {
            self.flaw.get_or_insert_with(|| lacks(what));
        }
    }

    /// Makes a flaw of a read that has failed.
    fn excuse<T>(&mut self, read: Result<T, Error>) -> Result<Option<T>, Error> {
        match read {
            Err(error) if !error.is_fatal() => {
                self.flaw.get_or_insert(error);
                Ok(None)
            }
            read => read.map(Some),
        }
    }

    /// Takes its items. That may find a flaw too.
    pub fn items(&mut self, store: &Store) -> impl Iterator<Item = Result<Item, Error>> {
        std::mem::take(&mut self.entries).into_iter().filter_map(|entry| match entry {
            UnsentItem::Item(item) => Some(Ok(*item)),
            UnsentItem::Batch(digest) => {
                self.excuse(store.batch(digest)).map(|it| it?.map(Item::Batch)).transpose()
            }
        })
    }
}

fn named_in(blocks: &[Arc<Block>]) -> impl Iterator<Item = BatchDigest> {
    blocks.iter().flat_map(|block| block.batches()).map(|it| it.digest())
}

fn lacks(what: &str) -> Error {
    Error::Unavailable(format!("the data folder still lacks {what} that the archive needs"))
}
