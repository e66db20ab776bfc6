//! Starting from whatever the disk holds.
//!
//! The newest intact snapshot is loaded here. The blocks after it are handed to the validator,
//! which has them executed like any others, and fetches from its peers whatever is missing or lies
//! beyond the first damage. Only blocks that have left the write log are [replayed](crate::replay)
//! before that.

use std::sync::Arc;

use tidewater_history::History;
use tidewater_ledger::Ledger;
use tidewater_protocol::{Commit, Committee, CutNumber, Epochs, OpeningBalances, Verified};
use tidewater_storage::{Error, Store, Uncommitted};
use tidewater_validator::Restored;

use crate::doubts::Doubts;
use crate::restoring::{restore, take_votes};
use crate::shared::{Shared, unless_fatal};
use crate::snapshot::State;
use crate::uncut::Uncut;
use crate::upcoming::{PARTS_OF_CACHE, Upcoming};
use crate::{Cutter, Executor, Keeper, LogWriter, Reader, VoteWriter, replay, snapshot};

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
    /// Writes chunks and snapshots. Execution stops unless it runs.
    pub cutter: Cutter,
    /// Repairs history and tends the store.
    pub keeper: Keeper,
}

impl Replica {
    /// Recovers from `store` and `history`, which may be empty, old or damaged. `founders` is the
    /// committee of genesis; [`Reader::epochs`] gives the one to run with.
    pub fn open(
        store: Store,
        history: Arc<History>,
        founders: Arc<Committee>,
        opening: &OpeningBalances,
    ) -> Result<Self, Error> {
        let (voting_log, voting_history) = store.open_voting_log()?;
        let mut votes = voting_history.entries;
        let voting_records = take_votes(&mut votes, store.epoch());
        let epochs = Epochs::assume(founders.clone(), store.handovers());
        let known_cuts = history.table().count();
        let load = || -> Result<_, Error> {
            let State { ledger, tail, recent, anchor, own_past, size_bytes } =
                newest_state(&store, epochs.newest(), || Ledger::new(&founders, opening))?;
            unless_fatal(history.table().adopt(&tail))?;
            let shared =
                share(&store, &history, &founders, &epochs, ledger, CutNumber(tail.count()));
            *shared.own_past.lock() = own_past;
            let executor = Executor::new(shared.clone(), votes.clone());
            let cutter = Cutter::new(shared.clone(), tail, recent, size_bytes);
            Ok((shared, executor, cutter, anchor))
        };
        let (mut shared, mut executor, mut cutter, mut anchor) = load()?;
        if let Some(anchor) = &anchor {
            unless_fatal(store_if_lacking(&store, anchor))?;
        }
        let mut unreplayed = None;
        if let Some((goal, its_anchor)) = replay::goal(&shared) {
            if replay::run(&shared, &mut executor, &mut cutter, goal)? {
                anchor = its_anchor;
            } else {
                // Ordering could not start from the middle, where no block has a proof.
                unreplayed = Some(goal);
                drop((shared, executor, cutter));
                (shared, executor, cutter, anchor) = load()?;
            }
        }

        let (head, recent) = (shared.head(), cutter.recent());
        let Uncommitted { headers: unexecuted_batches, is_complete } =
            unless_fatal(store.uncommitted_batches(recent, head.timestamp))?.unwrap_or_default();
        let commit = anchor.map(|Commit { blocks, proof }| {
            let later = blocks.into_iter().filter(|block| block.height() > head.height);
            Verified::assume(Commit {
                blocks: recent.iter().cloned().chain(later).collect(),
                proof,
            })
        });
        let restored = restore(&shared, commit)?;
        Ok(Self {
            restored: Restored {
                voting_records,
                unexecuted_batches,
                is_partial: restored.is_partial || !is_complete,
                // Our own snapshots are never ahead of our table.
                has_just_joined: history.table().count() > known_cuts,
                ..restored
            },
            votes: VoteWriter::new(shared.clone(), voting_log),
            writer: LogWriter::new(shared.clone()),
            executor,
            reader: Reader::new(shared.clone()),
            cutter,
            keeper: Keeper::new(shared, unreplayed),
        })
    }
}

fn share(
    store: &Store,
    history: &Arc<History>,
    founders: &Committee,
    epochs: &Epochs,
    ledger: Ledger,
    next_cut: CutNumber,
) -> Arc<Shared> {
    Arc::new(Shared {
        store: store.clone(),
        history: history.clone(),
        first_lifetime: founders.parameters().max_batch_lifetime(),
        epochs: epochs.clone().into(),
        durable_height: Default::default(),
        upcoming: Upcoming::new(store.options().cache_bytes / PARTS_OF_CACHE),
        installing: Default::default(),
        uncut: Uncut::after(next_cut, *ledger.head()).into(),
        ledger: ledger.into(),
        turn: Default::default(),
        fresh: Default::default(),
        doubts: Doubts::load(store, history),
        mended_damage: Default::default(),
        own_past: Default::default(),
        loans: Default::default(),
        trouble: Default::default(),
    })
}

/// The validator takes a snapshot's anchor for stored, but a peer's is not in the write log yet.
fn store_if_lacking(store: &Store, anchor: &Commit) -> Result<(), Error> {
    let is_stored = anchor.blocks.iter().all(|it| matches!(store.block(it.height()), Ok(Some(_))))
        && matches!(store.commit_proof(anchor.tip().height), Ok(Some(_)));
    if is_stored { Ok(()) } else { store.put_commit(anchor) }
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
