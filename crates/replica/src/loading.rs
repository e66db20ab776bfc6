//! Loading the ledger while the validator already stores, vouches and votes (W5).
//!
//! None of that needs a balance. Where the ledger stands, and under which rules, is in its checkpoint's
//! root file. Whoever wants more waits until all of it is there, so nobody sees a part of it.

use std::sync::{Arc, OnceLock};

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use tidewater_history::{Caching, FileId};
use tidewater_ledger::{Layout, Ledger};
use tidewater_protocol::{BlockResults, Governance, Handover};

use crate::checkpoint::load_ledger;
use crate::shared::Shared;

/// The ledger, from before it has been loaded.
pub(crate) struct LedgerCell {
    /// Set once the load has ended, and `None` if that has failed.
    loaded: OnceLock<Option<RwLock<Ledger>>>,
    /// What is to be loaded, unless the ledger was there from the first.
    layout: Option<Layout<FileId>>,
}

impl From<Ledger> for LedgerCell {
    fn from(ledger: Ledger) -> Self {
        Self { loaded: Some(ledger.into()).into(), layout: None }
    }
}

impl From<Layout<FileId>> for LedgerCell {
    fn from(layout: Layout<FileId>) -> Self {
        Self { loaded: OnceLock::new(), layout: Some(layout) }
    }
}

impl LedgerCell {
    /// Waits for the load.
    pub fn read(&self) -> RwLockReadGuard<'_, Ledger> {
        self.lock().read()
    }

    /// Waits for the load.
    pub fn write(&self) -> RwLockWriteGuard<'_, Ledger> {
        self.lock().write()
    }

    /// Waits for the load, and says whether it has succeeded.
    pub fn wait(&self) -> bool {
        self.loaded.wait().is_some()
    }

    /// Does not wait for the load, nor do the next two.
    pub fn head(&self) -> BlockResults {
        self.ask(|ledger| *ledger.head(), |layout| *layout.head())
    }

    /// Both at one moment.
    pub fn head_and_governance(&self) -> (BlockResults, Arc<Governance>) {
        self.ask(
            |ledger| (*ledger.head(), ledger.governance().clone()),
            |layout| (*layout.head(), layout.governance().clone()),
        )
    }

    pub fn head_handover(&self) -> Option<Handover> {
        self.ask(Ledger::head_handover, Layout::handover)
    }

    fn lock(&self) -> &RwLock<Ledger> {
        self.loaded.wait().as_ref().expect("nothing uses a ledger that could not be loaded")
    }

    fn ask<T>(&self, ledger: fn(&Ledger) -> T, layout: fn(&Layout<FileId>) -> T) -> T {
        match self.loaded.get() {
            Some(Some(loaded)) => ledger(&loaded.read()),
            _ => layout(self.layout.as_ref().expect("a ledger is given, or is to be loaded")),
        }
    }
}

/// What is left of a start that has put the load off. Until that has succeeded, only these may run: the
/// writers of votes and of the log, and the validator's own reads. Above all nothing may be trimmed,
/// since the next start may have to fall back on an older checkpoint.
pub struct Loader(pub(crate) Arc<Shared>);

impl Loader {
    /// Says whether it could. If not, the replica must be dropped, and opened with its ledger.
    pub fn load(self) -> bool {
        let Shared { store, history, ledger: cell, .. } = &*self.0;
        let layout = cell.layout.as_ref().expect("the start has left it");
        let read = |file| history.shelf().pages(file, Caching::Bypassed).contents();
        load_ledger(store.options(), layout, read)
            .inspect_err(|error| tracing::warn!(%error, "cannot load the newest checkpoint"))
            .is_ok_and(|ledger| cell.loaded.set(Some(ledger.into())).is_ok())
    }
}

impl Drop for Loader {
    /// Nobody may go on waiting.
    fn drop(&mut self) {
        _ = self.0.ledger.loaded.set(None);
    }
}
