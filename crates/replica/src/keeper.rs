//! Work that nobody waits for: snapshots, repairing history, and the store's own upkeep.

use std::sync::Arc;

use tidewater_protocol::Height;
use tidewater_storage::{Checkpoint, Error};
use tidewater_validator::Missing;

use crate::shared::{Shared, unless_fatal};
use crate::snapshot::{Step, Taking};
use crate::sweep::Sweep;

/// The newest, and one to fall back on.
const SNAPSHOTS_KEPT: usize = 2;
/// The refill waits while execution is this many blocks behind the present.
const MAX_LAG_WHILE_REFILLING: u64 = 40;
/// Damage seldom comes alone, so this many blocks on either side of it are read: about an hour's.
const SCRUBBED_BLOCKS: u64 = 72_000;

/// Does background work in short steps.
pub struct Keeper {
    shared: Arc<Shared>,
    taking: Option<Taking>,
    /// Over the blocks below the snapshot that this validator joined from.
    refill: Option<Sweep>,
    /// From a block whose id run a reader is waiting for.
    rebuild: Option<Sweep>,
    /// Over blocks that nobody has asked for yet.
    scrub: Option<Sweep>,
    /// What [`Self::take_refill`] last said.
    reported_refill: Option<u64>,
}

impl Keeper {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        let refill = Some(Sweep::over(shared.unfilled.lock().clone())).filter(|it| !it.is_done());
        Self { shared, taking: None, refill, rebuild: None, scrub: None, reported_refill: None }
    }

    /// Does one step. Call it about ten times a second, and again at once while it returns `true`.
    pub fn step(&mut self) -> Result<bool, Error> {
        self.start_sweeps();
        let now = self.shared.ledger.read().head().timestamp;
        self.shared.loans.lock().expire(&self.shared.store, now);
        unless_fatal(self.take_up_archive())?;
        let is_busy = unless_fatal(self.step_snapshot())? == Some(true)
            || advance(&mut self.rebuild, &self.shared)?
            || self.step_refill()?;
        if !is_busy {
            // Never a reason to be called again at once, which is what keeps it slow.
            self.step_scrub()?;
        }
        Ok(unless_fatal(self.shared.store.maintain())? == Some(true) || is_busy)
    }

    /// What any worker has found damaged or missing since the last call. The validator must be
    /// told of each, after every [`Self::step`].
    pub fn take_missing(&mut self) -> Vec<Missing> {
        std::mem::take(&mut self.shared.trouble.lock().missing)
    }

    /// How many old blocks must still be fetched after a join, or checked after damage, if that has
    /// changed since the last call. The validator must be told, after every [`Self::step`].
    pub fn take_refill(&mut self) -> Option<u64> {
        let blocks = self.blocks_to_refill();
        (self.reported_refill.replace(blocks) != Some(blocks)).then_some(blocks)
    }

    fn blocks_to_refill(&self) -> u64 {
        let left = [&self.refill, &self.scrub].into_iter().flatten().map(Sweep::remaining);
        let blocks: u64 = left.map(|heights| heights.end.0.saturating_sub(heights.start.0)).sum();
        // Damage that no scrub has begun to look for counts too.
        let is_damaged = self.shared.trouble.lock().is_damaged;
        blocks.max((is_damaged || !self.shared.store.damage().is_empty()).into())
    }

    /// After a wipe, the refill stops where this validator's earlier archive ends (E20).
    ///
    /// The archive is believed only once the refill has come down to it, and the chain of execution
    /// records from the peers' snapshot leads to the very record that the archive ends with.
    fn take_up_archive(&mut self) -> Result<(), Error> {
        let Some(refill) = &mut self.refill else { return Ok(()) };
        let store = &self.shared.store;
        if let Some(Checkpoint { height, .. }) = store.earlier_archive()
            && let Some(above) = self.shared.stored_record(height.next())
        {
            if store.take_up_archive(Checkpoint { height, record: above.previous })? {
                tracing::info!(up_to_height = height.0, "took up this validator's earlier archive");
            } else {
                tracing::error!("the archive holds another history than the network; ignoring it");
            }
        }
        if let Some(inherited) = store.inherited() {
            refill.skip_up_to(inherited.height);
        }
        Ok(())
    }

    fn start_sweeps(&mut self) {
        let shared = &self.shared;
        let (lost_run, is_damaged) = {
            let mut trouble = shared.trouble.lock();
            (trouble.lost_run.take(), std::mem::take(&mut trouble.is_damaged))
        };
        let unfilled = shared.unfilled.lock().clone();
        if let Some(sealer) = lost_run.filter(|sealer| !unfilled.contains(sealer)) {
            self.rebuild.get_or_insert_with(|| Sweep::over(sealer..sealer.next()));
        }
        let newest = shared.executed_height().min(shared.durable_height());
        if is_damaged {
            shared.store.damage().add(newest);
        }
        // The damage may lie below the blocks that a join jumped over, so those come first.
        if self.scrub.is_none()
            && self.refill.is_none()
            && let Some(noted) = shared.store.damage().begin_check()
        {
            let first = (noted.start.min(newest) - SCRUBBED_BLOCKS).max(Height(1));
            let last = (noted.end.min(newest) + SCRUBBED_BLOCKS).min(newest);
            self.scrub = Some(Sweep::over(first..last.next()));
        }
    }

    /// The note of the damage stays on the disk until the repairs are there too (W10).
    fn step_scrub(&mut self) -> Result<(), Error> {
        let Some(scrub) = &mut self.scrub else { return Ok(()) };
        let Shared { store, trouble, .. } = &*self.shared;
        unless_fatal(scrub.step(&self.shared))?;
        if scrub.is_done() && !trouble.lock().is_damaged && unless_fatal(store.sync())?.is_some() {
            unless_fatal(store.damage().end_check())?;
            self.scrub = None;
        }
        Ok(())
    }

    fn step_refill(&mut self) -> Result<bool, Error> {
        let shared = &self.shared;
        if self.refill.is_none()
            || shared.executed_height() + MAX_LAG_WHILE_REFILLING < shared.durable_height()
        {
            return Ok(false);
        }
        let has_advanced = advance(&mut self.refill, shared)?;
        *shared.unfilled.lock() = self.refill.as_ref().map(Sweep::remaining).unwrap_or_default();
        if self.refill.is_none() {
            tracing::info!("the history behind the snapshot is filled in");
        }
        Ok(has_advanced)
    }

    fn step_snapshot(&mut self) -> Result<bool, Error> {
        let pinned = self.shared.pinned.lock().take();
        if let Some(pinned) = pinned {
            // The ledger could be pinned anew, so any earlier snapshot has only been waiting.
            self.taking = Some(Taking::begin(&self.shared, pinned)?);
        }
        let Some(mut taking) = self.taking.take() else { return Ok(false) };
        let step = taking.step(&self.shared)?;
        if step == Step::Complete {
            let checkpoint = taking.publish()?;
            tracing::info!(height = checkpoint.height.0, "took a snapshot");
            let store = &self.shared.store;
            // A later one did not load at the start, and must not push out those that would.
            let mut old = store.snapshots()?;
            old.retain(|&height| height <= checkpoint.height);
            let mut old = old.into_iter().rev().skip(SNAPSHOTS_KEPT);
            old.try_for_each(|height| store.remove_snapshot(height))?;
            if self.blocks_to_refill() == 0 {
                store.put_checkpoint(checkpoint)?;
            }
        } else if step != Step::Abandoned {
            self.taking = Some(taking);
        }
        Ok(step != Step::Waiting)
    }
}

/// Steps a sweep if there is one, ends it when it is done, and says whether it moved.
fn advance(slot: &mut Option<Sweep>, shared: &Shared) -> Result<bool, Error> {
    let Some(sweep) = slot else { return Ok(false) };
    let has_advanced = unless_fatal(sweep.step(shared))? == Some(true);
    slot.take_if(|sweep| sweep.is_done());
    Ok(has_advanced)
}
