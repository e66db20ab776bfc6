//! What the node's threads and servers share.

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tidewater_links::Links;
use tidewater_protocol::{Epoch, Member, Timestamp};
use tidewater_replica::Executor;
use tidewater_storage::Store;
use tidewater_validator::HistoryStatus;
use tokio::sync::watch;

use crate::admission::AdmissionDriver;
use crate::clock::Clock;
use crate::evidence::EvidenceLocker;
use crate::mailboxes::Mailboxes;
use crate::metrics::Metrics;
use crate::queries::Queries;
use crate::roster::Rosters;
use crate::setup::{Identity, MarkFile, Seat};
use crate::{MemoryPlan, NodeError};

/// None of the protocol's state is here: the core thread alone owns that.
pub(crate) struct Parts {
    pub(crate) identity: Identity,
    pub(crate) newest_version: u32,
    /// Replaced by the core thread, at each handover.
    pub(crate) seat: RwLock<Arc<Seat>>,
    pub(crate) rosters: Rosters,
    /// The epoch and the guests that the links were last given.
    pub(crate) roster: Mutex<(Epoch, Vec<Member>)>,
    /// Held by its thread for each block, and by the core between two epochs.
    pub(crate) executor: Mutex<Executor>,
    /// Replaced with the seat.
    pub(crate) memory: RwLock<MemoryPlan>,
    /// All that had been acked by this time has been executed here (C9).
    pub(crate) current_as_of: watch::Sender<Timestamp>,
    pub(crate) clock: Arc<Clock>,
    pub(crate) mailboxes: Arc<Mailboxes>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) links: Links,
    pub(crate) admission: Arc<AdmissionDriver>,
    pub(crate) evidence: EvidenceLocker,
    pub(crate) mark: Arc<MarkFile>,
    pub(crate) queries: Queries,
    pub(crate) store: Store,
}

impl Parts {
    /// This validator's place in the current epoch.
    pub(crate) fn seat(&self) -> Arc<Seat> {
        self.seat.read().clone()
    }

    /// Moves every part but the machine and the executor on to the newest synced handover.
    pub(crate) fn enter_epoch(&self) -> Result<Arc<Seat>, NodeError> {
        let seat = Arc::new(self.identity.seat_in(self.queries.reader.epochs()));
        *self.seat.write() = seat.clone();
        let memory = self.memory.read().for_epoch(&seat.committee, self.clock.now());
        *self.memory.write() = memory;
        self.admission.enter_epoch(&seat);
        self.evidence.enter_epoch(seat.committee.epoch());
        self.update_roster().map(|()| seat)
    }

    /// Tells the links if the epoch or the guests have changed. Only a member has guests.
    pub(crate) fn update_roster(&self) -> Result<(), NodeError> {
        let (mut told, seat) = (self.roster.lock(), self.seat());
        let guests =
            if seat.is_member() { self.queries.reader.guests(&seat.epochs) } else { Vec::new() };
        let current = (seat.committee.epoch(), guests);
        if *told != current {
            self.links.set_roster(self.rosters.make(&seat, &current.1))?;
            *told = current;
        }
        Ok(())
    }

    /// Who holds the whole history. A peer that is out of reach does not count, whatever it said.
    pub(crate) fn history(&self) -> HistoryStatus {
        let progress = self.queries.progress.borrow();
        let (said, is_stuck) = (progress.status.history.clone(), progress.is_stuck());
        drop(progress);
        let connected = self.links.statistics().filter(|(_, link)| link.is_connected());
        let whole = connected.map(|(peer, _)| peer).filter(|&peer| said.whole_peers.contains(peer));
        HistoryStatus {
            is_whole: said.is_whole && !is_stuck,
            whole_peers: whole.filter(|_| !is_stuck).collect(),
            ..said
        }
    }
}
