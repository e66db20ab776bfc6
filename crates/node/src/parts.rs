//! What the node's threads and servers share.

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tidewater_links::Links;
use tidewater_protocol::{Epoch, Member, Uptime};
use tidewater_replica::{Executor, Reader};
use tidewater_storage::Store;
use tidewater_validator::{Cover, HistoryStatus, Release};
use tokio::sync::watch;

use crate::archiving::Archiving;
use crate::clients::admission::AdmissionDriver;
use crate::clients::queries::Queries;
use crate::clock::Clock;
use crate::identity::{Identity, Seat};
use crate::mailboxes::Mailboxes;
use crate::metrics::Metrics;
use crate::peers::chain_tag::ChainTag;
use crate::peers::evidence::EvidenceLocker;
use crate::peers::roster::Rosters;
use crate::ports::max_client_connections;
use crate::reports::turn_file::TurnFile;
use crate::signer::Signer;
use crate::{MemoryPlan, NodeError};

/// None of the protocol's state is here: the core thread alone owns that.
pub(crate) struct Parts {
    pub(crate) identity: Identity,
    pub(crate) newest_version: u32,
    /// Replaced by the core thread, at each handover.
    pub(crate) seat: RwLock<Arc<Seat>>,
    pub(crate) rosters: Rosters,
    /// The epoch and the guests for which the links and the sizes were last set.
    pub(crate) roster: Mutex<Option<(Epoch, Vec<Member>)>>,
    /// Held by its thread for each block, and by the core between two epochs.
    pub(crate) executor: Mutex<Executor>,
    /// Replaced with the seat, and when the guests change. Both happen under the lock of `roster`.
    pub(crate) memory: RwLock<MemoryPlan>,
    pub(crate) max_client_connections: watch::Sender<usize>,
    pub(crate) api_certificate: Option<Arc<tidewater_api::Certificate>>,
    /// All that had been acked by this time has been executed here (C9).
    pub(crate) current_as_of: watch::Sender<Uptime>,
    /// The same for a block that only others have executed.
    pub(crate) covered_as_of: watch::Sender<Option<Cover>>,
    pub(crate) patience: Mutex<crate::clients::present::Patience>,
    pub(crate) clock: Arc<Clock>,
    pub(crate) mailboxes: Arc<Mailboxes>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) links: Links,
    pub(crate) admission: Arc<AdmissionDriver>,
    pub(crate) evidence: EvidenceLocker,
    pub(crate) signer: Arc<Signer>,
    pub(crate) turn: TurnFile,
    pub(crate) queries: Queries,
    pub(crate) store: Store,
    pub archiving: Arc<Archiving>,
}

impl Parts {
    pub(crate) fn release(&self) -> Release {
        let number = [
            env!("CARGO_PKG_VERSION_MAJOR"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_PATCH"),
        ];
        let number = number.map(|it| it.parse().expect("Cargo has checked it"));
        Release { number, protocol: self.newest_version }
    }

    /// This validator's place in the current epoch.
    pub(crate) fn seat(&self) -> Arc<Seat> {
        self.seat.read().clone()
    }

    /// Moves every part but the machine and the executor on to the newest synced handover.
    pub(crate) fn enter_epoch(&self) -> Result<Arc<Seat>, NodeError> {
        let seat = Arc::new(self.identity.seat_in(self.queries.reader.epochs()));
        self.signer.enter_epoch(&seat);
        *self.mailboxes.chain_tag.write() = ChainTag::of(&seat.epochs);
        let told = self.roster.lock();
        *self.seat.write() = seat.clone();
        let guests = guests_of(&seat, &self.queries.reader).len();
        let head = self.queries.reader.head();
        let memory = self.memory.read().for_epoch(&seat.epochs, guests, head.timestamp);
        *self.memory.write() = memory;
        drop(told);
        self.admission.enter_epoch(&seat);
        self.evidence.enter_epoch(seat.committee.epoch());
        self.update_roster().map(|()| seat)
    }

    /// If the epoch or the guests have changed, tells the links, and gives every part its new size.
    pub(crate) fn update_roster(&self) -> Result<(), NodeError> {
        let (mut told, seat) = (self.roster.lock(), self.seat());
        let (epoch, guests) = (seat.committee.epoch(), guests_of(&seat, &self.queries.reader));
        if told.as_ref().is_some_and(|it| it.0 == epoch && it.1 == guests) {
            return Ok(());
        }
        let memory = self.memory.read().for_guests(guests.len());
        let (sizes, let_in) = (&memory.sizes, &guests[..guests.len().min(memory.guests)]);
        self.queries.reader.resize_caches(sizes.cache_bytes);
        self.admission.resize(sizes.admission);
        self.max_client_connections.send_replace(max_client_connections(sizes));
        self.links.set_roster(self.rosters.make(&seat, let_in, sizes))?;
        *self.memory.write() = memory;
        *told = Some((epoch, guests));
        Ok(())
    }

    /// Erases the voting keys that handovers have retired.
    pub(crate) fn erase_retired_keys(&self, seat: &Seat) {
        let archived = self.archiving.archiver.archived_epoch();
        self.signer.erase_retired(seat, &self.identity.genesis, archived);
    }

    /// Why its operator should not count on a rebuild from the archive, as far as that is known (A6).
    pub(crate) fn archive_obstacle(&self) -> Option<&'static str> {
        let governance = self.queries.reader.governance();
        let (seat, first_keys) = (self.seat(), self.identity.keyring.first().link_key());
        // The ledger hands over before the seat does.
        let is_retiring = governance.epoch() > seat.committee.epoch()
            && seat.keys.place_in(governance.configuration()).is_none();
        let standing = self.archiving.history.standing();
        match standing.reached_epoch() {
            None if standing.holds_undone_blocks() => {
                Some("the archive holds undone blocks, so move it away, and begin a new one")
            }
            None => Some("the archive lacks something that a rebuild needs"),
            Some(epoch) => {
                let is_unarchived = epoch < seat.committee.epoch() && seat.has_retired(first_keys);
                (seat.is_member() && (is_retiring || is_unarchived))
                    .then_some("the handover is not archived yet, so keep the old key file")
            }
        }
    }

    /// Whether a pending change gives this member's seat to other keys of this validator.
    pub(crate) fn awaits_new_keys(&self) -> bool {
        let (governance, own) =
            (self.queries.reader.governance(), self.identity.keyring.link_keys());
        let mut keys = governance.pending_key_changes().map(|it| it.member.link_key);
        let seat = self.seat();
        seat.is_member() && keys.any(|key| key != seat.keys.link_key() && own.contains(&key))
    }

    /// Who holds the whole history. A peer that is out of reach does not count, whatever it said.
    pub(crate) fn history(&self) -> HistoryStatus {
        let progress = self.queries.progress.borrow();
        let (said, is_stuck) = (progress.status.history.clone(), progress.is_stuck());
        drop(progress);
        let connected = self.links.statistics().filter(|(_, link)| link.is_connected());
        let whole = connected.map(|(peer, _)| peer).filter(|&peer| said.whole_peers.contains(peer));
        // After a start the core has no count until the disk thread has given one.
        let is_uncounted =
            !said.is_whole && said.refill_blocks == 0 && self.queries.reader.is_refilling();
        HistoryStatus {
            refill_blocks: if is_uncounted { 1 } else { said.refill_blocks },
            is_whole: said.is_whole && !is_stuck,
            whole_peers: whole.filter(|_| !is_stuck).collect(),
            ..said
        }
    }
}

/// Only a member has guests.
pub(crate) fn guests_of(seat: &Seat, reader: &Reader) -> Vec<Member> {
    if seat.is_member() { reader.guests(&seat.epochs) } else { Vec::new() }
}
