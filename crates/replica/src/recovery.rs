//! Starting from whatever the disk holds.
//!
//! Only the newest intact snapshot is loaded here. The blocks after it are handed to the
//! validator, which has them executed like any others, and fetches from its peers whatever is
//! missing or lies beyond the first damage.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, RwLock};
use tidewater_ledger::Ledger;
use tidewater_protocol::{
    Block, Commit, Committee, Epoch, Epochs, Height, OpeningBalances, Timestamp, Verified, codec,
};
use tidewater_storage::{Error, Store, Uncommitted, VotingEntry};
use tidewater_validator::Restored;

use crate::patrol::{Rounds, SpotCheck};
use crate::record::Record;
use crate::shared::{Shared, unless_fatal};
use crate::snapshot::{Progress, Schedule, State};
use crate::upcoming::{PARTS_OF_CACHE, Upcoming};
use crate::{Executor, Keeper, LogWriter, Reader, VoteWriter, snapshot};

/// The most blocks and certificates to load. There are far fewer after a snapshot, unless the
/// snapshots are lost; the rest is then read as execution makes room for it.
const MAX_RESTORED_WEIGHT: usize = 200_000;
/// The most blocks that a join stores under one proof: a quarter of what a reply may hold.
const MAX_UNPROVEN_BYTES: usize = 4 << 20;

/// How a replica works.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The most execution between two snapshots, where a transfer counts as its size plus
    /// 500 bytes. Validators that differ in this have fewer snapshots in common.
    pub snapshot_interval_bytes: u64,
}

impl Default for Config {
    /// About two million transfers, which take two or three seconds to replay.
    fn default() -> Self {
        Self { snapshot_interval_bytes: 2_000_000_000 }
    }
}

/// A recovered replica, to be taken apart.
pub struct Replica {
    /// For the validator to start from.
    pub restored: Restored,
    /// Carries out `Action::Persist`.
    pub votes: VoteWriter,
    /// Carries out `Action::Write`.
    pub writer: LogWriter,
    /// Carries out `Action::Execute`.
    pub executor: Executor,
    /// Carries out `Action::Read`, and answers clients.
    pub reader: Reader,
    /// Takes snapshots and tends the store.
    pub keeper: Keeper,
}

impl Replica {
    /// Recovers from `store`, which may be empty, old or damaged. `founders` is the committee of
    /// genesis; [`Reader::epochs`] gives the one to run with.
    pub fn open(
        store: Store,
        founders: Arc<Committee>,
        opening: &OpeningBalances,
        config: Config,
    ) -> Result<Self, Error> {
        let (voting_log, voting_history) = store.open_voting_log()?;
        let epochs = Epochs::assume(founders.clone(), store.handovers());
        let at_genesis = || Ledger::new(&founders, opening);
        let State { ledger, record, blocks, proof, unfilled, progress } =
            newest_state(&store, epochs.newest(), at_genesis)?;
        let head = *ledger.head();
        let commit = proof.map(|proof| Verified::assume(Commit { blocks: blocks.clone(), proof }));
        let is_from_a_peer = unfilled.contains(&head.height);
        // At a later start, the lag is that of the stop, which another join would not repeat.
        let has_just_joined =
            is_from_a_peer && !matches!(store.has_executed(head.height.next()), Ok(true));
        if is_from_a_peer {
            unless_fatal(store_blocks_of_a_peer(&store, &blocks, commit.as_deref()))?;
        } else if head.height > Height(0) && !store.has_executed(head.height)? {
            // All below a snapshot was synced before it (E13). So the log has lost its end, and
            // that may have held repairs and refills of any age.
            tracing::error!(snapshot = head.height.0, "the log ends below its snapshot");
            store.damage().add_everywhere();
        }

        let recent = &blocks[..blocks.partition_point(|block| block.height() <= head.height)];
        // Without a snapshot, all history is unexecuted. Only its end is listed, to bound memory.
        let listed_from = if recent.is_empty() { end_of_the_log(&store) } else { head.timestamp };
        let unexecuted = unless_fatal(store.uncommitted_batches(recent, listed_from))?;
        let Uncommitted { headers: unexecuted_batches, is_complete } =
            unexecuted.unwrap_or_default();
        let lacks_batches = !is_complete || listed_from > head.timestamp;
        let progress = progress.unwrap_or(Progress::since(head.timestamp));
        let schedule = Schedule::new(config.snapshot_interval_bytes, progress);
        let filled = if unfilled.is_empty() { head.height } else { unfilled.start - 1 };
        let shared = Arc::new(Shared {
            epochs: RwLock::new(epochs),
            doubts: Default::default(),
            upcoming: Upcoming::new(store.options().cache_bytes / PARTS_OF_CACHE),
            rounds: Mutex::new(Rounds::load(&store, &head, &unfilled)?),
            spot_check: SpotCheck::up_to(filled),
            store,
            ledger: RwLock::new(ledger),
            last_record: Mutex::new((head.height, record)),
            fresh: RwLock::default(),
            durable_height: AtomicU64::default(),
            turn: Mutex::default(),
            progress: Mutex::new(progress),
            pinned: Mutex::default(),
            is_taking: false.into(),
            unfilled: Mutex::new(unfilled),
            unswept_blocks: Mutex::default(),
            installing: Mutex::default(),
            loans: Mutex::default(),
            late_runs: Default::default(),
            trouble: Mutex::default(),
        });
        let mut votes = voting_history.entries;
        let voting_records = take_votes(&mut votes, shared.store.epoch());
        let restored = restore(&shared, commit)?;
        let is_partial = restored.is_partial || lacks_batches;
        Ok(Self {
            restored: Restored {
                voting_records,
                unexecuted_batches,
                is_partial,
                has_just_joined,
                ..restored
            },
            votes: VoteWriter::new(shared.clone(), voting_log),
            writer: LogWriter::new(shared.clone()),
            executor: Executor::new(shared.clone(), schedule, votes),
            reader: Reader::new(shared.clone()),
            keeper: Keeper::new(shared),
        })
    }
}

/// The time of the last block that was executed before the start, if that is known.
fn end_of_the_log(store: &Store) -> Timestamp {
    let results = || {
        let height = store.last_execution_height(Height(u64::MAX)).ok()??;
        Record::results_in(&store.execution(height).ok()??)
    };
    results().map_or(Timestamp(0), |results| results.timestamp)
}

/// The blocks in a peer's snapshot are nowhere else on the disk yet. They share one proof, and no
/// reply could end between two proofs. So only the newest are stored, and the refill brings the
/// rest with proofs among them. Blocks of an ended epoch need none.
fn store_blocks_of_a_peer(
    store: &Store,
    blocks: &[Arc<Block>],
    commit: Option<&Commit>,
) -> Result<(), Error> {
    let Some(commit) = commit else { return store.put_blocks(blocks) };
    let mut size_bytes = 0;
    let fitting = blocks.iter().rev().take_while(|block| {
        let had_room = size_bytes < MAX_UNPROVEN_BYTES;
        size_bytes += codec::encoded_size(block);
        had_room
    });
    let blocks = blocks[blocks.len() - fitting.count()..].to_vec();
    store.put_commit(&Commit { blocks, proof: commit.proof.clone() })
}

/// What a validator of the newest epoch starts from, but for its votes and batches. `snapshots_commit`
/// is needed if the ledger's block is of that epoch.
pub(crate) fn restore(
    shared: &Shared,
    snapshots_commit: Option<Verified<Commit>>,
) -> Result<Restored, Error> {
    let (store, epochs) = (&shared.store, shared.epochs.read().clone());
    let (head, handover) = {
        let ledger = shared.ledger.read();
        (*ledger.head(), ledger.head_handover())
    };
    compare_with_next_handover(shared)?;
    let lasts = epochs.handovers_after(Epoch(0)).iter().map(|it| it.statement.last);
    let mut restored = Restored {
        executed_height: head.height,
        executed_timestamp: head.timestamp,
        handover: handover.map(Box::new),
        last_blocks: lasts.map(|last| (last.height, last.block)).collect(),
        commits: Vec::from_iter(snapshots_commit),
        ..Restored::default()
    };
    let newest = add_stored_blocks(store, &mut restored)?;
    shared.durable_height.store(newest.0, Ordering::Release);
    Ok(restored)
}

/// H10: the ledger must not have run past the end of its epoch, nor the disk hold another last block.
/// A fork that ends below that block is found when the true blocks do not extend it.
fn compare_with_next_handover(shared: &Shared) -> Result<(), Error> {
    let (head, epoch) = {
        let ledger = shared.ledger.read();
        (*ledger.head(), ledger.governance().epoch())
    };
    let next = shared.epochs.read().handovers_after(epoch).first().map(|it| it.statement.last);
    let Some(last) = next else { return Ok(()) };
    let stored = unless_fatal(shared.store.block(last.height))?.flatten();
    let is_forked =
        head.height >= last.height || stored.is_some_and(|it| it.digest() != last.block);
    if is_forked { Err(Error::Forked(last.height)) } else { Ok(()) }
}

/// The newest snapshot that loads, or else genesis.
///
/// One that does not load stays, because the error may pass. Newer ones replace it in time.
fn newest_state(
    store: &Store,
    newest: &Committee,
    at_genesis: impl Fn() -> Ledger,
) -> Result<State, Error> {
    for height in store.snapshots()?.into_iter().rev() {
        match snapshot::load(store, height, at_genesis(), newest) {
            Ok(state) => return Ok(state),
            Err(error) => tracing::warn!(height = height.0, %error, "passing over a snapshot"),
        }
    }
    Ok(State::at_genesis(at_genesis()))
}

/// Adds the stored blocks that follow those in `restored`, up to the first gap, and returns the
/// height of the newest.
fn add_stored_blocks(store: &Store, restored: &mut Restored) -> Result<Height, Error> {
    let mut newest = restored.commits.last().map_or(restored.executed_height, |it| it.tip().height);
    let mut weight = 0;
    while weight < MAX_RESTORED_WEIGHT {
        let Some((blocks, proof)) = unless_fatal(store.final_blocks_from(newest.next(), 0))? else {
            break;
        };
        if blocks.is_empty() {
            return Ok(newest);
        }
        weight += blocks.iter().map(|block| 1 + block.certificates().len()).sum::<usize>();
        newest = newest + blocks.len() as u64;
        match proof {
            Some(proof) => restored.commits.push(Verified::assume(Commit { blocks, proof })),
            None => restored.ended.extend(blocks),
        }
    }
    restored.is_partial = true;
    Ok(newest)
}

/// Gives the bodies of the records of `epoch`, and leaves only those of later epochs.
pub(crate) fn take_votes(votes: &mut Vec<VotingEntry>, epoch: Epoch) -> Vec<Vec<u8>> {
    let due = votes.extract_if(.., |entry| entry.epoch <= epoch);
    due.filter(|entry| entry.epoch == epoch).map(|entry| entry.body).collect()
}
