//! What the workers share.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tidewater_history::History;
use tidewater_ledger::Ledger;
use tidewater_protocol::{BlockResults, CertifiedResults, CutNumber, Epochs, Height};
use tidewater_storage::{Error, Store};
use tidewater_validator::Missing;

use crate::checkpoint::Checkpoints;
use crate::coding::Coding;
use crate::doubts::Doubts;
use crate::fresh::FreshBlocks;
use crate::opening::OpeningCheck;
use crate::pulses::Pulses;
use crate::take_up::Undone;
use crate::uncut::Uncut;
use crate::upcoming::Upcoming;

/// The most missing things to remember. Others are reported by the next reader that meets them.
const MAX_MISSING: usize = 4_096;

/// The parts are listed by the worker that owns them. Any worker may read any part.
pub(crate) struct Shared {
    pub store: Store,
    pub history: Arc<History>,
    /// The longest life of a batch under genesis.
    pub first_lifetime: Duration,
    /// Says whether a start could read the opening balances. Without one, it could.
    pub opening_check: OnceLock<OpeningCheck>,

    // The log writer's.
    /// The handovers that are synced.
    pub epochs: RwLock<Epochs>,
    /// The height of the newest synced commit.
    pub durable_height: AtomicU64,
    /// Emptied as blocks are prepared.
    pub upcoming: Upcoming,

    // The executor's.
    /// Written one batch at a time. The cutter only unpins it.
    pub ledger: RwLock<Ledger>,
    /// Held by the executor for a whole block, and by the cutter for one piece of a checkpoint.
    /// The ledger's own lock is released after each batch, for readers. Without this one, the
    /// cutter would take it each time, and execution would advance one batch for each piece.
    pub turn: Mutex<()>,
    /// Signatures are added as they come.
    pub fresh: RwLock<FreshBlocks>,
    /// Emptied by the cutter.
    pub uncut: RwLock<Uncut>,

    // The keeper's and the repairer's.
    pub doubts: Doubts,
    pub coding: Coding,
    /// The store's count of damage when the write log was last seen to lack nothing, unless it does.
    pub mended_damage: Mutex<Option<u64>>,
    /// The last block that was executed here before a join, until it is known to be the network's.
    pub own_past: Mutex<Option<BlockResults>>,
    /// The cutter adds and removes them, and repair fetches them.
    pub checkpoints: Checkpoints,
    /// The start has not replayed up to this height, since peers should be quicker.
    pub left_to_peers: Mutex<Height>,
    /// The start has not waited for the archive, and the validator has not caught up since.
    pub has_passed_over_archive: AtomicBool,
    /// The loss that its operator has accepted.
    pub undone: OnceLock<Undone>,
    /// The members that vote make no quorum without this one.
    pub is_needed_for_quorum: AtomicBool,
    /// Every other member is connected.
    pub hears_all_members: AtomicBool,
    /// The cuts whose chunks none of them supplies, ascending.
    pub lost_cuts: Mutex<Vec<CutNumber>>,
    /// A join has long come no closer to its end.
    pub is_join_outpaced: AtomicBool,
    /// Those of repair and the scrub.
    pub pulses: Pulses,
    /// Another start would get up to this height.
    pub restart_below: Mutex<Height>,
    /// Any worker adds to it.
    pub trouble: Mutex<Trouble>,
}

/// What has been found wrong since the keeper last looked.
#[derive(Default)]
pub(crate) struct Trouble {
    /// What peers can supply.
    pub missing: Vec<Missing>,
}

impl Shared {
    pub fn head(&self) -> BlockResults {
        *self.ledger.read().head()
    }

    pub fn executed_height(&self) -> Height {
        self.ledger.read().head().height
    }

    pub fn durable_height(&self) -> Height {
        Height(self.durable_height.load(Ordering::Acquire))
    }

    /// Whether the write log holds a block and all its batches.
    pub fn is_in_log(&self, height: Height) -> Result<bool, Error> {
        let Some(block) = self.store.block(height)? else { return Ok(false) };
        let mut digests = block.batches().iter().map(|it| it.digest());
        digests.try_fold(true, |has_all, digest| Ok(has_all && self.store.has_batch(digest)?))
    }

    pub fn report(&self, lost: Missing) {
        let missing = &mut self.trouble.lock().missing;
        if missing.len() < MAX_MISSING && !missing.contains(&lost) {
            missing.push(lost);
        }
    }

    /// What a read found.
    pub fn found<T>(&self, read: Result<Option<T>, Error>) -> Option<T> {
        read.inspect_err(|error| tracing::debug!(%error, "a read failed")).ok().flatten()
    }

    /// Whether the newest committee made these signatures. Clients believe no others (H8).
    pub fn is_current(&self, certified: &CertifiedResults) -> bool {
        certified.statement.epoch == self.store.epoch()
    }

    /// The newest committee's signatures on a block's results, if they are stored.
    pub fn signatures(&self, height: Height) -> Option<CertifiedResults> {
        self.found(self.stored_signatures(height)).filter(|certified| self.is_current(certified))
    }

    /// Any committee's. They can be made again, so damaged ones count as absent.
    pub fn stored_signatures(&self, height: Height) -> Result<Option<CertifiedResults>, Error> {
        match self.store.results(height) {
            Err(Error::Damaged { .. }) => Ok(None),
            read => Ok(read?.map(|certified| certified.into_inner())),
        }
    }
}

/// Separates what must stop the validator from what may work at the next try, which is `None`.
pub(crate) fn unless_fatal<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(error) if !error.is_fatal() => {
            tracing::debug!(%error, "storage put some work off");
            Ok(None)
        }
        result => result.map(Some),
    }
}
