//! What the workers share. Any may read any part. A part that one worker writes is defined in that
//! worker's module, so that no other can.

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tidewater_history::History;
use tidewater_protocol::{BlockResults, CertifiedResults, Height};
use tidewater_storage::{Error, Store};

use crate::checkpoint::Checkpoints;
use crate::coding::Coding;
use crate::doubts::Doubts;
use crate::fresh::FreshBlocks;
use crate::keeper::Outlook;
use crate::loading::LedgerCell;
use crate::repair::Findings;
use crate::uncut::Uncut;
use crate::upcoming::Upcoming;
use crate::writer::Durable;

pub(crate) struct Shared {
    pub store: Store,
    pub history: Arc<History>,

    /// The log writer's.
    pub durable: Durable,
    /// The keeper's.
    pub outlook: Outlook,
    /// The repairer's.
    pub findings: Findings,

    /// The executor's, which writes it one batch at a time. The cutter only unpins it.
    pub ledger: LedgerCell,
    /// Held by the executor for a whole block, and by the cutter for one piece of a checkpoint.
    /// The ledger's own lock is released after each batch, for readers. Without this one, the
    /// cutter would take it each time, and execution would advance one batch for each piece.
    pub turn: Mutex<()>,

    /// From the log writer to the executor.
    pub upcoming: Upcoming,
    /// From the executor to readers. Signatures are added as they come.
    pub fresh: RwLock<FreshBlocks>,
    /// From the executor to the cutter.
    pub uncut: RwLock<Uncut>,
    /// From the cutter, or in a join from the repairer, to trimming and to peers.
    pub checkpoints: Checkpoints,
    /// From whoever finds anything lacking to the repairer, or through the keeper to peers.
    pub doubts: Doubts,
    /// From the ledger to the coder and the repairer.
    pub coding: Coding,
}

impl Shared {
    pub fn head(&self) -> BlockResults {
        self.ledger.head()
    }

    pub fn executed_height(&self) -> Height {
        self.head().height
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
