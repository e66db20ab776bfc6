//! Starting from whatever the disk holds.
//!
//! Only the newest intact snapshot is loaded here. The blocks after it are handed to the
//! validator, which has them executed like any others, and fetches from its peers whatever is
//! missing or lies beyond the first damage.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::{Mutex, RwLock};
use tidewater_ledger::Ledger;
use tidewater_protocol::{Commit, Committee, Height, OpeningBalances, Verified};
use tidewater_storage::{Error, Store};
use tidewater_validator::Restored;

use crate::shared::{Shared, unless_fatal};
use crate::snapshot::{Schedule, State};
use crate::upcoming::Upcoming;
use crate::{Executor, Keeper, LogWriter, Reader, VoteWriter, snapshot};

/// The most blocks and certificates to load. There are far fewer after a snapshot, unless the
/// snapshots are lost; the rest then comes by catch-up, as execution makes room for it.
const MAX_RESTORED_WEIGHT: usize = 200_000;

/// How a replica works.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The most execution between two snapshots, where a transfer counts as its size plus
    /// 500 bytes. Validators that differ in this cannot vouch for each other's snapshots.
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
    /// Recovers from `store`, which may be empty, old or damaged.
    pub fn open(
        store: Store,
        committee: Arc<Committee>,
        opening: &OpeningBalances,
        config: Config,
    ) -> Result<Self, Error> {
        let (voting_log, voting_history) = store.open_voting_log()?;
        let State { ledger, record, commit, unfilled } = newest_state(&store, &committee, opening)?;
        // The blocks in a peer's snapshot are nowhere else on the disk yet.
        if let Some(commit) = commit.as_ref().filter(|_| unfilled.contains(&ledger.head().height)) {
            unless_fatal(store.put_commit(commit))?;
        }
        let mut commits = Vec::from_iter(commit);
        extend_commits(&store, &mut commits)?;

        let (head, lifetime) = (*ledger.head(), committee.parameters().max_batch_lifetime());
        let unexecuted = unless_fatal(store.uncommitted_batches(head.height, lifetime))?;
        let schedule = Schedule::new(config.snapshot_interval_bytes, head.timestamp);
        let shared = Arc::new(Shared {
            committee,
            upcoming: Upcoming::new(store.options().cache_bytes / 4),
            store,
            ledger: RwLock::new(ledger),
            last_record: Mutex::new((head.height, record)),
            fresh: RwLock::default(),
            durable_height: AtomicU64::new(tip(&commits).0),
            pinned: Mutex::default(),
            unfilled: Mutex::new(unfilled),
            installing: Mutex::default(),
            loans: Mutex::default(),
            trouble: Mutex::default(),
        });
        Ok(Self {
            restored: Restored {
                voting_records: voting_history.entries.into_iter().map(|it| it.body).collect(),
                executed_height: head.height,
                executed_timestamp: head.timestamp,
                commits,
                unexecuted_batches: unexecuted.unwrap_or_default(),
            },
            votes: VoteWriter::new(shared.clone(), voting_log),
            writer: LogWriter::new(shared.clone()),
            executor: Executor::new(shared.clone(), schedule),
            reader: Reader::new(shared.clone()),
            keeper: Keeper::new(shared),
        })
    }
}

/// The newest snapshot that loads, or else genesis.
///
/// One that does not load stays, because the error may pass. Newer ones replace it in time.
fn newest_state(
    store: &Store,
    committee: &Committee,
    opening: &OpeningBalances,
) -> Result<State, Error> {
    for height in store.snapshots()?.into_iter().rev() {
        match snapshot::load(store, height, Ledger::new(committee, opening)) {
            Ok(state) => return Ok(state),
            Err(error) => tracing::warn!(height = height.0, %error, "passing over a snapshot"),
        }
    }
    Ok(State::at_genesis(Ledger::new(committee, opening)))
}

/// Adds the stored commits that follow `commits`, up to the first gap.
fn extend_commits(store: &Store, commits: &mut Vec<Verified<Commit>>) -> Result<(), Error> {
    let mut weight = 0;
    while weight < MAX_RESTORED_WEIGHT
        && let Some(commit) = unless_fatal(store.commit_from(tip(commits).next(), 0))?.flatten()
    {
        weight += commit.blocks.iter().map(|block| 1 + block.certificates().len()).sum::<usize>();
        commits.push(Verified::assume(commit));
    }
    Ok(())
}

fn tip(commits: &[Verified<Commit>]) -> Height {
    commits.last().map_or(Height(0), |commit| commit.tip().height)
}
