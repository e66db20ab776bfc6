//! Cuts a stopped validator's log back to what it can supply (S11).
//!
//! Certificates travel ahead of blocks, and blocks ahead of batches. So a member that was catching up
//! may know of blocks that nobody has any more. No network can go on from those.

use std::collections::BTreeSet;

use tidewater_history::{Checkpoint, Table};
use tidewater_ordering::VotingRecord;
use tidewater_protocol::{Block, BlockDigest, BlockRef, Height, codec};
use tidewater_storage::{Error, Store, VotingEntry};

use crate::NodeError;

/// Drops every commit from the first that is not all here, and the votes that prove any such block.
/// `root` is the last block of the epoch before. Returns the last that is left.
///
/// A commit's first blocks stay if the members have proven them anew (S12). If not, their payments go
/// only `even_held`.
pub(crate) fn drop_incomplete(
    store: &Store,
    table: &Table,
    root: BlockRef,
    even_held: bool,
) -> Result<Height, NodeError> {
    let cut = table.newest().map(|it| (it.last_height, it.last_block));
    let first = cut.filter(|it| it.0 > root.height).unwrap_or((root.height, root.digest));
    let is_proven = |height| {
        Ok::<_, Error>(height == root.height || sound(store.commit_proof(height))?.is_some())
    };
    let (mut reached, mut last) = (first, None);
    loop {
        last = is_proven(reached.0)?.then_some(reached).or(last);
        match sound(store.block(reached.0.next()))? {
            Some(block) if is_complete(store, &block) => reached = (block.height(), block.digest()),
            _ => break,
        }
    }
    let unproven = NodeError::WouldUndoHeld(reached.0);
    let Some(last) = last else {
        return Err(if even_held { NodeError::CutWithoutCommit(first.0) } else { unproven });
    };
    let has_batches =
        |height| matches!(store.block(Height(height)), Ok(Some(it)) if !it.batches().is_empty());
    if !even_held && (last.0.next().0..=reached.0.0).any(has_batches) {
        return Err(unproven);
    }
    end_anchors_at(store, last.0)?;
    if store.first_block_from(last.0.next()).is_some() || store.last_commit_height()? > Some(last.0)
    {
        store.drop_blocks_after(last.0)?;
    }
    drop_votes(store, last)?;
    Ok(last.0)
}

/// A start stores the blocks of its checkpoint's anchor again.
fn end_anchors_at(store: &Store, last: Height) -> Result<(), Error> {
    let Some(proof) = sound(store.commit_proof(last))? else { return Ok(()) };
    for height in store.checkpoints()? {
        if let Some(mut checkpoint) = sound(store.checkpoint::<Checkpoint>(height))?
            && checkpoint.description.end_anchor_at(&proof)
        {
            store.save_checkpoint(height, &checkpoint)?;
        }
    }
    Ok(())
}

/// Keeps the votes up to the newest whose certificates prove only blocks that are here. Those after
/// `last` may have receipts, although only the voting logs hold them.
fn drop_votes(store: &Store, last: (Height, BlockDigest)) -> Result<(), Error> {
    let ((mut log, history), epoch) = (store.open_voting_log()?, store.epoch());
    let mut entries = Vec::from_iter(history.entries.into_iter().filter(|it| it.epoch == epoch));
    let (mut held, mut count) = (BTreeSet::from([last.1]), 0);
    for (number, entry) in (1..).zip(&entries) {
        let VotingRecord { block, sync_info, .. } = voting_record(entry);
        let block = block.filter(|it| held.contains(&it.header().parent) && is_complete(store, it));
        held.extend(block.map(|it| it.digest()));
        let certified = sync_info.certified.iter().map(|it| it.statement.block);
        let mut proven = certified.chain(sync_info.committed.iter().map(|it| it.statement.0));
        if proven.all(|it| it.height <= last.0 || held.contains(&it.digest)) {
            count = number;
        }
    }
    entries.truncate(count);
    if entries.is_empty() {
        // A folder without any vote would take up the archive's.
        let (rules, sync_info) = Default::default();
        let body = codec::encode(&VotingRecord { sequence: 0, rules, sync_info, block: None });
        entries.push(VotingEntry { epoch, keep_until: last.0, body });
    }
    log.replace(entries)
}

pub(crate) fn voting_record(entry: &VotingEntry) -> VotingRecord {
    codec::decode(&entry.body).expect("a record with a good checksum is one that we wrote")
}

pub(super) fn is_complete(store: &Store, block: &Block) -> bool {
    block.batches().iter().all(|it| store.holds_batch(it.digest()))
}

fn sound<T>(read: Result<Option<T>, Error>) -> Result<Option<T>, Error> {
    if let Err(Error::Damaged { .. }) = read { Ok(None) } else { read }
}
