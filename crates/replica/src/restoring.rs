//! What a validator starts an epoch from.

use tidewater_protocol::{Commit, Epoch, Height, Verified};
use tidewater_storage::{Error, Store, VotingEntry};
use tidewater_validator::Restored;

use crate::shared::{Shared, unless_fatal};

/// What a validator of the newest epoch starts from, but for its votes and batches. `checkpoints_commit`
/// is needed if the ledger's block is of that epoch.
pub(crate) fn restore(
    shared: &Shared,
    checkpoints_commit: Option<Verified<Commit>>,
) -> Result<Restored, Error> {
    let (store, epochs) = (&shared.store, shared.durable.epochs().clone());
    let (head, handover) = (shared.head(), shared.ledger.head_handover());
    compare_with_next_handover(shared)?;
    let lasts = epochs.handovers_after(Epoch(0)).iter().map(|it| it.statement.last);
    let mut restored = Restored {
        executed_height: head.height,
        executed_timestamp: head.timestamp,
        handover: handover.map(Box::new),
        last_blocks: lasts.map(|last| (last.height, last.block)).collect(),
        early_end: epochs.early_end().unwrap_or_default(),
        newest_cut: shared.newest_seal(),
        sealed: store.newest_seal().map(Verified::assume),
        commits: Vec::from_iter(checkpoints_commit),
        ..Restored::default()
    };
    shared.durable.begin_epoch_at(add_stored_blocks(store, &mut restored)?);
    Ok(restored)
}

/// H10: the ledger must not have run past the end of its epoch, nor the disk hold another last block.
/// A fork that ends below that block is found when the true blocks do not extend it.
fn compare_with_next_handover(shared: &Shared) -> Result<(), Error> {
    let (head, governance) = shared.ledger.head_and_governance();
    let epoch = governance.epoch();
    let next = shared.durable.epochs().handovers_after(epoch).first().map(|it| it.statement.last);
    let Some(last) = next else { return Ok(()) };
    let stored = unless_fatal(shared.store.block(last.height))?.flatten();
    let is_forked =
        head.height >= last.height || stored.is_some_and(|it| it.digest() != last.block);
    if is_forked { Err(Error::Forked(last.height)) } else { Ok(()) }
}

/// Adds the stored blocks that follow those in `restored`, up to the first gap, and returns the
/// height of the newest.
fn add_stored_blocks(store: &Store, restored: &mut Restored) -> Result<Height, Error> {
    let mut newest = restored.commits.last().map_or(restored.executed_height, |it| it.tip().height);
    let mut weight = 0;
    while weight < store.options().restored_weight {
        let Some((blocks, proof)) = unless_fatal(store.final_blocks_from(newest.next(), 0))? else {
            break;
        };
        if blocks.is_empty() {
            return Ok(newest);
        }
        weight += blocks.iter().map(|block| block.weight()).sum::<usize>();
        newest = newest + blocks.len() as u64;
        match proof {
            Some(proof) => restored.commits.push(Verified::assume(Commit { blocks, proof })),
            None => restored.ended.extend(blocks),
        }
    }
    restored.is_partial = true;
    Ok(newest)
}

/// C2: the last batch lifetime of a log that goes far beyond the blocks in `restored`, if it has no gap.
pub(crate) fn newest_blocks(shared: &Shared, restored: &Restored) -> Option<Verified<Commit>> {
    let loaded = restored.commits.last().filter(|_| restored.is_partial)?.tip().height;
    let Commit { mut blocks, proof } = shared.found(shared.store.last_commit())?.into_inner();
    let lifetime = shared.durable.epochs().newest().parameters().max_batch_lifetime();
    let (mut oldest, from) = (blocks[0].clone(), blocks[0].timestamp() - lifetime);
    while oldest.timestamp() >= from && oldest.height() > loaded {
        let parent = shared.found(shared.store.block(oldest.height() - 1));
        oldest = parent.filter(|it| it.digest() == oldest.header().parent)?;
        blocks.push(oldest.clone());
    }
    blocks.reverse();
    let mut between = (loaded.next().0..oldest.height().0).map(Height);
    let is_whole = oldest.height() > loaded && between.all(|it| shared.store.holds_block(it));
    is_whole.then(|| Verified::assume(Commit { blocks, proof }))
}

/// Gives the bodies of the records of `epoch`, and leaves only those of later epochs.
pub(crate) fn take_votes(votes: &mut Vec<VotingEntry>, epoch: Epoch) -> Vec<Vec<u8>> {
    let due = votes.extract_if(.., |entry| entry.epoch <= epoch);
    due.filter(|entry| entry.epoch == epoch).map(|entry| entry.body).collect()
}
