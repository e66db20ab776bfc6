//! Starting from whatever the disk holds.
//!
//! The newest intact checkpoint is loaded here, or left for a [`Loader`]. The blocks after it are handed to the validator,
//! which has them executed like any others, and fetches from its peers whatever is missing or lies
//! beyond the first damage. Only blocks that have left the write log are [replayed](crate::replay)
//! before that.

use std::sync::Arc;

use tidewater_history::{Checkpoint, History};
use tidewater_protocol::{Commit, Committee, CutNumber, Epochs, Height, Verified};
use tidewater_storage::{Error, Store, Uncommitted, VotingEntry, VotingLog};
use tidewater_validator::Restored;

use crate::checkpoint::{self, Checkpoints, LoadError, State};
use crate::doubts::Doubts;
use crate::repair::{Findings, cut_to_remake, reads_back, way_to_remake};
use crate::restoring::{newest_blocks, restore, take_votes};
use crate::shared::{Shared, unless_fatal};
use crate::uncut::Uncut;
use crate::upcoming::{PARTS_OF_CACHE, Upcoming};
use crate::writer::Durable;
use crate::{
    Cutter, Executor, Keeper, Loader, LogWriter, Opening, OpeningCheck, Reader, VoteWriter, replay,
};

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
    /// Writes chunks and checkpoints. Execution stops unless it runs.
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
        opening: &dyn Opening,
    ) -> Result<Self, Error> {
        Recovery { will_run: false, ..Recovery::new(store, history, founders, opening, None) }.run()
    }

    /// The same for a validator that is about to run. If it would have to replay more than
    /// `longest_replay_bytes` of chunks, it first tries for a checkpoint from its peers.
    pub fn open_among_peers(
        store: Store,
        history: Arc<History>,
        founders: Arc<Committee>,
        opening: &dyn Opening,
        longest_replay_bytes: Option<u64>,
    ) -> Result<Self, Error> {
        Recovery::new(store, history, founders, opening, longest_replay_bytes).run()
    }

    /// The same, but if the newest checkpoint and the write log seem to be all that it needs, the ledger
    /// is left to load later. The validator can vote meanwhile.
    pub fn open_to_vote(
        store: Store,
        history: Arc<History>,
        founders: Arc<Committee>,
        opening: &dyn Opening,
        longest_replay_bytes: Option<u64>,
    ) -> Result<(Self, Option<Loader>), Error> {
        let recovery = Recovery::new(store, history, founders, opening, longest_replay_bytes);
        match recovery.without_the_ledger() {
            Ok(Some((replica, loader))) => Ok((replica, Some(loader))),
            Ok(None) | Err(Error::Forked(_)) => Ok((recovery.run()?, None)),
            Err(error) => Err(error),
        }
    }

    /// Whether there are peers, and the last run has not waited for them in vain.
    pub fn may_turn_to_peers(store: &Store, founders: &Arc<Committee>) -> bool {
        Epochs::assume(founders.clone(), store.handovers()).newest().size() > 1
            && !Doubts::must_replay(store)
    }
}

/// What a start leaves to repair.
pub(crate) struct Start {
    /// Says whether another start could read the opening balances.
    pub can_read_opening: Arc<OpeningCheck>,
    /// It has not replayed up to this height, since peers should be quicker.
    pub left_to_peers: Height,
    /// The block up to which it had to replay chunks, if it could not.
    pub unreplayed: Option<Height>,
}

struct Recovery<'a> {
    store: Store,
    history: Arc<History>,
    founders: Arc<Committee>,
    opening: &'a dyn Opening,
    will_run: bool,
    longest_replay_bytes: Option<u64>,
    /// How many the table had, before any checkpoint added its own.
    known_cuts: u64,
}

impl<'a> Recovery<'a> {
    fn new(
        store: Store,
        history: Arc<History>,
        founders: Arc<Committee>,
        opening: &'a dyn Opening,
        longest_replay_bytes: Option<u64>,
    ) -> Self {
        let known_cuts = history.table().count();
        Self { store, history, founders, opening, will_run: true, longest_replay_bytes, known_cuts }
    }

    /// `None` if anything would have to be executed before the validator starts.
    fn without_the_ledger(&self) -> Result<Option<(Replica, Loader)>, Error> {
        let Self { store, history, founders, .. } = self;
        let epochs = Epochs::assume(founders.clone(), store.handovers());
        let checkpoints = Checkpoints::read(store)?;
        let newest = checkpoints.up_to(Height(u64::MAX)).into_iter().next();
        let state = newest
            .filter(|_| Doubts::load(store, history).lost().is_empty())
            .and_then(|it| checkpoint::outline(history, &it, Some(epochs.newest())).ok());
        if state.is_none() {
            return Ok(None);
        }
        let (votes, later_votes) = Votes::read(store)?;
        let begun = self.begin((checkpoints, state), &epochs, &later_votes, false)?;
        let (shared, .., anchor) = &begun;
        if early_blocks_in_the_log(shared, &epochs).is_some() || replay::goal(shared).is_some() {
            return Ok(None);
        }
        if let Some(anchor) = anchor {
            unless_fatal(store_if_lacking(store, anchor))?;
        }
        let loader = Loader(shared.clone());
        Ok(Some((self.finish(begun, votes, Height(0), None)?, loader)))
    }

    fn run(&self) -> Result<Replica, Error> {
        match self.attempt(false) {
            // Only its checkpoints tell which release has upgraded an early network.
            Err(Error::Forked(_)) if self.founders.configuration().is_early() => self.attempt(true),
            recovered => recovered,
        }
    }

    fn attempt(&self, voids_early_declarations: bool) -> Result<Replica, Error> {
        let &Self { ref store, ref history, ref founders, opening, will_run, .. } = self;
        let (votes, later_votes) = Votes::read(store)?;
        let epochs = Epochs::assume(founders.clone(), store.handovers());
        let longest =
            self.longest_replay_bytes.filter(|_| Replica::may_turn_to_peers(store, founders));
        let prefers_peers = |from| longest.is_some_and(|it| replay::is_long(history, from, it));
        let begin = |loaded| self.begin(loaded, &epochs, &later_votes, voids_early_declarations);
        // A conversion carries on from checkpoints that have no proof of commit.
        let newest = epochs.newest().as_ref();
        let ordering = Some(newest).filter(|it| will_run || !it.configuration().is_former());
        let load = || begin(newest_state(store, history, newest, ordering, &prefers_peers)?);
        remake_lost_state(store, history, opening, (newest, ordering), begin)?;
        let (mut shared, mut executor, mut cutter, mut anchor) = load()?;
        if let Some(end) = early_blocks_in_the_log(&shared, &epochs).filter(|_| will_run) {
            replay::run(&shared, &mut executor, &mut cutter, end)?;
            drop((shared, executor, cutter));
            (shared, executor, cutter, anchor) = load()?;
        }
        if let Some(anchor) = &anchor {
            unless_fatal(store_if_lacking(store, anchor))?;
        }
        let (mut left_to_peers, mut unreplayed) = Default::default();
        let (goal, target) = (replay::goal(&shared), shared.checkpoints.target());
        if target.is_some() || (goal.is_some() && prefers_peers(shared.executed_height())) {
            let heights = [goal.map(|(goal, _)| goal), target.map(|it| it.height())];
            left_to_peers = heights.into_iter().flatten().max().unwrap_or_default();
            tracing::info!("asking peers for a checkpoint, in place of a long replay");
        } else if let Some((goal, its_anchor)) = goal {
            if replay::run(&shared, &mut executor, &mut cutter, goal)? {
                anchor = its_anchor;
            } else {
                // Ordering could not start from the middle, where no block has a proof.
                unreplayed = Some(goal);
                drop((shared, executor, cutter));
                (shared, executor, cutter, anchor) = load()?;
            }
        }
        self.finish((shared, executor, cutter, anchor), votes, left_to_peers, unreplayed)
    }

    fn finish(
        &self,
        (shared, executor, cutter, anchor): Begun,
        Votes { voting_log, voting_records }: Votes,
        left_to_peers: Height,
        unreplayed: Option<Height>,
    ) -> Result<Replica, Error> {
        let restored = restored_at(&shared, &cutter, anchor)?;
        shared.follow_duty();
        let can_read_opening = self.opening.check().into();
        let start = Start { can_read_opening, left_to_peers, unreplayed };
        Ok(Replica {
            restored: Restored {
                voting_records,
                // Our own checkpoints are never ahead of our table.
                has_just_joined: self.history.table().count() > self.known_cuts,
                ..restored
            },
            votes: VoteWriter::new(shared.clone(), voting_log),
            writer: LogWriter::new(shared.clone()),
            executor,
            reader: Reader::new(shared.clone()),
            cutter,
            keeper: Keeper::new(shared, start),
        })
    }

    /// From a checkpoint's state, or else from genesis.
    fn begin(
        &self,
        (checkpoints, state): (Checkpoints, Option<State>),
        epochs: &Epochs,
        later_votes: &[VotingEntry],
        voids_early_declarations: bool,
    ) -> Result<Begun, Error> {
        let Self { store, history, founders, opening, .. } = self;
        let State { ledger, tail, recent, anchor, own_past, files } =
            state.map_or_else(|| opening.ledger(founders).map(State::at_genesis), Ok)?;
        if voids_early_declarations {
            ledger.write().void_early_movers_declarations();
        }
        unless_fatal(history.table().adopt(&tail))?;
        let shared = Arc::new(Shared {
            store: store.clone(),
            history: history.clone(),
            durable: Durable::new(epochs.clone()),
            outlook: Default::default(),
            findings: Findings::new(own_past),
            uncut: Uncut::after(CutNumber(tail.count()), ledger.head()).into(),
            ledger,
            turn: Default::default(),
            upcoming: Upcoming::new(store.options().cache_bytes / PARTS_OF_CACHE),
            fresh: Default::default(),
            checkpoints,
            doubts: Doubts::load(store, history),
            coding: Default::default(),
        });
        let executor = Executor::new(shared.clone(), later_votes.to_vec());
        Ok((shared.clone(), executor, Cutter::new(shared, tail, recent, files), anchor))
    }
}

type Begun = (Arc<Shared>, Executor, Cutter, Option<Commit>);

/// The voting log, with what it holds of the newest epoch.
struct Votes {
    voting_log: VotingLog,
    voting_records: Vec<Vec<u8>>,
}

impl Votes {
    /// Also gives the entries of later epochs.
    fn read(store: &Store) -> Result<(Self, Vec<VotingEntry>), Error> {
        let (voting_log, mut history) = store.open_voting_log()?;
        let voting_records = take_votes(&mut history.entries, store.epoch());
        Ok((Self { voting_log, voting_records }, history.entries))
    }
}

/// Replays up to each cut whose files of state nobody could supply (W17).
fn remake_lost_state(
    store: &Store,
    history: &History,
    opening: &dyn Opening,
    (newest, ordering): (&Committee, Option<&Committee>),
    begin: impl Fn((Checkpoints, Option<State>)) -> Result<Begun, Error>,
) -> Result<(), Error> {
    for id in Doubts::load(store, history).lost() {
        let cut = cut_to_remake(store, history, id).filter(|_| !reads_back(history, id));
        let Some(cut) = cut else { continue };
        let own = way_to_remake(store, history, &Checkpoints::read(store)?, id);
        // That replay may be long, so repair must have asked for it.
        let start = match (own, history.archive().filter(|_| Doubts::must_replay(store))) {
            (Some((_, start)), _) => start,
            (None, Some(archive)) => {
                let table = history.table();
                let base = checkpoint::take_from_archive(store, table, archive, newest, cut.number);
                let Some(base) = unless_fatal(base)? else { continue };
                base.map_or(Height(0), |it| it.height())
            }
            (None, None) => continue,
        };
        let checkpoints = Checkpoints::read(store)?;
        let load = |it: Arc<_>| checkpoint::load(history, store.options(), &it, ordering);
        if let Ok(state) = checkpoints.at(start).map(load).transpose()
            && (state.is_some() || opening.check()())
        {
            let (shared, mut executor, mut cutter, _) = begin((checkpoints, state))?;
            replay::run(&shared, &mut executor, &mut cutter, cut.last_height)?;
        }
    }
    Ok(())
}

/// The end of the early epochs, if they have been cut and the validator would execute them again. A
/// start does that instead, since only it can make a second attempt.
fn early_blocks_in_the_log(shared: &Shared, epochs: &Epochs) -> Option<Height> {
    let end = epochs.early_end()?;
    let executed = shared.executed_height();
    let is_due = (executed.next()..=shared.history.table().newest()?.last_height).contains(&end)
        && shared.store.holds_block(executed.next());
    is_due.then_some(end)
}

fn restored_at(
    shared: &Shared,
    cutter: &Cutter,
    anchor: Option<Commit>,
) -> Result<Restored, Error> {
    let (head, recent) = (shared.head(), cutter.recent());
    let commit = anchor.map(|Commit { blocks, proof }| {
        let later = blocks.into_iter().filter(|block| block.height() > head.height);
        Verified::assume(Commit { blocks: recent.iter().cloned().chain(later).collect(), proof })
    });
    let restored = restore(shared, commit)?;
    let later = restored.blocks().filter(|block| block.height() > head.height);
    let (store, newest) = (&shared.store, newest_blocks(shared, &restored));
    let found = match newest.as_deref() {
        // A block in between is not seen to be committed, so its batches would be released.
        Some(Commit { blocks, .. }) => {
            let named =
                later.flat_map(|it| it.batches()).filter(|it| store.holds_batch(it.digest()));
            let found = store.uncommitted_batches(blocks, blocks[blocks.len() - 1].timestamp());
            shared.durable.begin_epoch_at(blocks[blocks.len() - 1].height());
            found
                .map(|it| Uncommitted { headers: named.copied().chain(it.headers).collect(), ..it })
        }
        None => store.unexecuted_batches(recent, later, head.timestamp),
    };
    let Uncommitted { headers: unexecuted_batches, is_complete } =
        unless_fatal(found)?.unwrap_or_default();
    let is_partial = restored.is_partial || !is_complete;
    Ok(Restored { unexecuted_batches, is_partial, newest, ..restored })
}

/// The validator takes a checkpoint's anchor for stored, but a peer's is not in the write log yet.
fn store_if_lacking(store: &Store, anchor: &Commit) -> Result<(), Error> {
    let is_stored = anchor.blocks.iter().all(|it| matches!(store.block(it.height()), Ok(Some(_))))
        && matches!(store.commit_proof(anchor.tip().height), Ok(Some(_)));
    if is_stored { Ok(()) } else { store.put_commit(anchor) }
}

/// The newest checkpoint that loads. One that does not stays, because the error may pass.
///
/// If none does, and the write log no longer begins at genesis, peers get one chance to mend the
/// newest. That is far quicker than to replay from the archive's.
fn newest_state(
    store: &Store,
    history: &History,
    committee: &Committee,
    ordering: Option<&Committee>,
    prefers_peers: &dyn Fn(Height) -> bool,
) -> Result<(Checkpoints, Option<State>), Error> {
    let load = |checkpoint: &Checkpoint| {
        let loaded = checkpoint::load(history, store.options(), checkpoint, ordering);
        let height = checkpoint.height().0;
        loaded.inspect_err(|error| tracing::warn!(height, %error, "passing over a checkpoint"))
    };
    let (checkpoints, mut damaged) = (Checkpoints::read(store)?, None);
    for checkpoint in checkpoints.up_to(Height(u64::MAX)) {
        match load(&checkpoint) {
            Ok(state) => return Ok((checkpoints, Some(state))),
            Err(LoadError::Storage(_)) => damaged = damaged.or(Some(checkpoint)),
            Err(_) => {}
        }
    }
    if store.holds_block(Height(1)) || history.table().count() == 0 {
        return Ok((checkpoints, None));
    }
    if damaged.is_some() && prefers_peers(Height(0)) {
        checkpoints.set_target(damaged);
        return Ok((checkpoints, None));
    }
    let Some(archive) = history.archive() else { return Ok((checkpoints, None)) };
    let (table, end) = (history.table(), CutNumber(history.table().count()));
    let taken = checkpoint::take_from_archive(store, table, archive, committee, end);
    let state = unless_fatal(taken)?.flatten().and_then(|checkpoint| load(&checkpoint).ok());
    Ok((Checkpoints::read(store)?, state))
}
