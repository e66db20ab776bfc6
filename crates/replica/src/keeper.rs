//! Work that nobody waits for: snapshots, repairing history, and the store's own upkeep.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tidewater_protocol::{BatchDigest, BlockResults, Certificate, Height};
use tidewater_storage::{Error, Store};
use tidewater_validator::Missing;

use crate::late_runs::Writing;
use crate::shared::{Shared, unless_fatal};
use crate::snapshot::{self, Step, Taking};
use crate::sweep::Sweep;
use crate::{Patrol, Tally};

/// The newest, and one to fall back on.
const SNAPSHOTS_KEPT: usize = 2;
/// Execution lags if it is more blocks than this behind the present. Sweeps over old history then wait.
const MAX_LAG_BLOCKS: u64 = 40;

/// Does background work in short steps.
pub struct Keeper {
    shared: Arc<Shared>,
    taking: Option<Taking>,
    late_run: Option<Writing>,
    /// Over the blocks below the snapshot that this validator joined from.
    refill: Option<Sweep>,
    /// From a block whose id run a reader is waiting for.
    rebuild: Option<Sweep>,
    /// Over blocks that are noted as damaged.
    scrub: Option<Sweep>,
    /// Those of them that were stored and not yet executed when it began. Execution may take them
    /// from memory, so they are read too.
    unexecuted: Range<Height>,
    /// The batches that were in memory then, and that a later block could name. So are these.
    in_memory: BTreeSet<BatchDigest>,
    /// What the slow scrub must read before history counts as whole again (W15).
    overdue_blocks: u64,
    tally: Tally,
}

impl Keeper {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        let refill = Some(Sweep::over(shared.unfilled.lock().clone())).filter(|it| !it.is_done());
        let (taking, late_run, rebuild, scrub) = Default::default();
        let overdue_blocks = 0;
        Self {
            tally: Tally::new(shared.clone()),
            shared,
            taking,
            late_run,
            refill,
            rebuild,
            scrub,
            unexecuted: Range::default(),
            in_memory: BTreeSet::new(),
            overdue_blocks,
        }
    }

    /// Does one step. Call it about ten times a second, and again at once while it returns `true`.
    pub fn step(&mut self) -> Result<bool, Error> {
        self.start_sweeps();
        unless_fatal(self.check_batches_in_memory())?;
        let head = self.shared.head();
        self.shared.loans.lock().expire(&self.shared.store, head.timestamp);
        unless_fatal(self.watch_slow_scrub(&head))?;
        let written =
            unless_fatal(self.shared.late_runs.step(&self.shared.store, &mut self.late_run))?;
        let is_busy = unless_fatal(self.step_snapshot())? == Some(true)
            || written == Some(true)
            || advance(&mut self.rebuild, &self.shared)?
            || (!self.is_lagging() && self.step_sweeps()?);
        self.count_unswept();
        self.shared.is_taking.store(self.taking.is_some(), Ordering::Release);
        unless_fatal(self.shared.store.maintain())?;
        Ok(is_busy)
    }

    /// A worker that searches all history for damage, which this one then has repaired.
    pub fn patrol(&self) -> Patrol {
        Patrol::new(self.shared.clone())
    }

    /// What any worker has found damaged or missing since the last call. The validator must be
    /// told of each, after every [`Self::step`].
    pub fn take_missing(&mut self) -> Vec<Missing> {
        let mut trouble = self.shared.trouble.lock();
        let unsigned = std::mem::take(&mut trouble.unsigned).into_requests();
        let unsigned = unsigned.map(|(asker, results)| Missing::OldSignatures(asker, results));
        trouble.missing.drain(..).chain(unsigned).collect()
    }

    /// A worker that says whether history is whole, even in the middle of a step. It needs a thread
    /// of its own.
    pub fn tally(&self) -> Tally {
        Tally::new(self.shared.clone())
    }

    /// [`Tally::take_refill`], for a caller in whose time a step takes none.
    pub fn take_refill(&mut self) -> Option<u64> {
        self.count_unswept();
        self.tally.take_refill()
    }

    fn count_unswept(&self) {
        let blocks = self.blocks_to_refill().max(self.overdue_blocks);
        *self.shared.unswept_blocks.lock() = Some(blocks);
    }

    fn blocks_to_refill(&self) -> u64 {
        let Shared { store, .. } = &*self.shared;
        let left = |sweep: &Option<Sweep>| sweep.as_ref().map(Sweep::blocks_left);
        // The part that is being checked stays noted until the check ends.
        let noted = store.damage().blocks_below(self.shared.executed_height().next());
        let passed = self.scrub.as_ref().map_or(0, Sweep::blocks_passed);
        let unchecked = noted.saturating_sub(passed).max((!store.damage().is_empty()).into());
        left(&self.refill).unwrap_or(0) + unchecked
    }

    fn watch_slow_scrub(&mut self, head: &BlockResults) -> Result<(), Error> {
        let mut rounds = self.shared.rounds.lock();
        rounds.settle(head);
        let before = std::mem::replace(&mut self.overdue_blocks, rounds.overdue_blocks(head));
        if before == 0 && self.overdue_blocks > 0 {
            tracing::warn!("history is not whole until the slow scrub has read all of it again");
        }
        rounds.save(&self.shared.store)
    }

    fn start_sweeps(&mut self) {
        let shared = &self.shared;
        let lost_run = shared.trouble.lock().lost_run.take();
        let unfilled = shared.unfilled.lock().clone();
        if let Some(sealer) = lost_run.filter(|sealer| !unfilled.contains(sealer)) {
            self.rebuild.get_or_insert_with(|| Sweep::over(sealer..sealer.next()));
        }
        // The damage may lie below the blocks that a join jumped over, so those come first.
        if self.scrub.is_none()
            && self.refill.is_none()
            && !self.is_lagging()
            && !shared.store.damage().is_empty()
            // So each block is either executed by now, or will meet the new doubt.
            && let _turn = shared.turn.lock()
            && let Some(noted) = shared.store.damage().begin_check(stored_or_executed(shared))
        {
            // The sweep waits for any of them that is not stored yet.
            let first_unexecuted = shared.executed_height().next();
            shared.store.forget_reads();
            self.scrub = Some(Sweep::over(noted.start..noted.end.min(first_unexecuted)));
            self.unexecuted = noted.start.max(first_unexecuted)..noted.end;
            let now = shared.head().timestamp;
            let digests = [shared.store.cached_batches(), shared.upcoming.digests()].concat();
            self.in_memory = digests.into_iter().filter(|it| now <= it.expiry()).collect();
            shared.doubts.fetch_add(1, Ordering::AcqRel);
        }
    }

    /// One that the disk has lost is written again, or else forgotten, so that execution misses it.
    /// This cannot wait for the scrub's steps, since the cache soon lets them go.
    fn check_batches_in_memory(&mut self) -> Result<(), Error> {
        while let Some(&digest) = self.in_memory.first() {
            match self.shared.store.durable_batch(digest) {
                Ok(None) | Err(Error::Damaged { .. }) => {
                    self.shared.upcoming.take(&digest);
                    // Execution may have taken it since the scrub began.
                    self.shared.doubts.fetch_add(1, Ordering::AcqRel);
                    let _turn = self.shared.turn.lock();
                    self.unexecuted.end = stored_or_executed(&self.shared).next();
                }
                // What is only out of reach is no damage.
                Ok(Some(_)) | Err(Error::Unavailable(_)) => {}
                Err(error) => return Err(error),
            }
            self.in_memory.remove(&digest);
        }
        Ok(())
    }

    fn is_lagging(&self) -> bool {
        self.lag_blocks() > MAX_LAG_BLOCKS
    }

    fn lag_blocks(&self) -> u64 {
        self.shared.durable_height().0.saturating_sub(self.shared.executed_height().0)
    }

    fn step_sweeps(&mut self) -> Result<bool, Error> {
        if self.refill.is_some() {
            return self.step_refill();
        }
        self.step_scrub()
    }

    /// The note of the damage stays on the disk until the repairs are below the watermark (W10, W14).
    fn step_scrub(&mut self) -> Result<bool, Error> {
        let Some(scrub) = &mut self.scrub else { return Ok(false) };
        let has_advanced = unless_fatal(scrub.step(&self.shared))? == Some(true);
        while !self.unexecuted.is_empty() && is_held(&self.shared, self.unexecuted.start) {
            self.unexecuted.start = self.unexecuted.start.next();
        }
        let is_done = scrub.is_done() && self.unexecuted.is_empty() && self.in_memory.is_empty();
        if is_done && unless_fatal(self.shared.store.end_check())?.is_some() {
            self.scrub = None;
        }
        Ok(has_advanced)
    }

    fn step_refill(&mut self) -> Result<bool, Error> {
        let shared = &self.shared;
        let has_advanced = advance(&mut self.refill, shared)?;
        *shared.unfilled.lock() = self.refill.as_ref().map(Sweep::remaining).unwrap_or_default();
        if self.refill.is_none() {
            tracing::info!("the history behind the snapshot is filled in");
        }
        Ok(has_advanced)
    }

    fn step_snapshot(&mut self) -> Result<bool, Error> {
        // A start from this snapshot would not seal the buckets below it again.
        let Shared { pinned, late_runs, .. } = &*self.shared;
        let pinned =
            pinned.lock().take_if(|it| late_runs.are_staged_until(it.capture.head().timestamp));
        if let Some(pinned) = pinned {
            // The ledger could be pinned anew, so any earlier snapshot has only been waiting.
            self.taking = Some(Taking::begin(&self.shared, pinned)?);
        }
        let Some(mut taking) = self.taking.take() else { return Ok(false) };
        let step = taking.step(&self.shared)?;
        if step == Step::Complete {
            let height = taking.publish()?;
            tracing::info!(height = height.0, "took a snapshot");
            remove_old_snapshots(&self.shared.store, height)?;
        } else if step != Step::Abandoned {
            self.taking = Some(taking);
        }
        Ok(step != Step::Waiting)
    }
}

/// Keeps the last few shared snapshots, and the last few of either kind. One beyond `newest` did not
/// load at the start, and must not push out those that would.
fn remove_old_snapshots(store: &Store, newest: Height) -> Result<(), Error> {
    let mut shared_count = 0;
    let heights = store.snapshots()?.into_iter().rev().filter(|&height| height <= newest);
    for (age, height) in heights.enumerate() {
        let is_kept_for_peers = shared_count < SNAPSHOTS_KEPT && snapshot::is_shared(store, height);
        shared_count += usize::from(is_kept_for_peers);
        if age >= SNAPSHOTS_KEPT && !is_kept_for_peers {
            store.remove_snapshot(height)?;
        }
    }
    Ok(())
}

/// Execution does not wait for a commit's sync, so either can be ahead.
fn stored_or_executed(shared: &Shared) -> Height {
    shared.durable_height().max(shared.executed_height())
}

/// Whether the disk gives back a block and its batches, unless a handover has taken that block away.
fn is_held(shared: &Shared, height: Height) -> bool {
    // Until the block is executed, its batches are being fetched anyway.
    let has_batch = |certificate: &Certificate| {
        if height <= shared.executed_height() {
            return shared.durable_batch(height, certificate).is_some();
        }
        shared.found(shared.store.durable_batch(certificate.statement.digest())).is_some()
    };
    if height > shared.durable_height() {
        return height > shared.executed_height();
    }
    shared.block(height).is_some_and(|block| block.certificates().iter().all(has_batch))
}

/// Steps a sweep if there is one, ends it when it is done, and says whether it moved.
fn advance(slot: &mut Option<Sweep>, shared: &Shared) -> Result<bool, Error> {
    let Some(sweep) = slot else { return Ok(false) };
    let has_advanced = unless_fatal(sweep.step(shared))? == Some(true);
    slot.take_if(|sweep| sweep.is_done());
    Ok(has_advanced)
}
