//! What the node's threads and servers share.

use std::sync::Arc;

use tidewater_links::Links;
use tidewater_storage::Store;
use tidewater_validator::HistoryStatus;

use crate::MemoryPlan;
use crate::admission::AdmissionDriver;
use crate::clock::Clock;
use crate::evidence::EvidenceLocker;
use crate::mailboxes::Mailboxes;
use crate::metrics::Metrics;
use crate::queries::Queries;
use crate::setup::Identity;

/// None of the protocol's state is here: the core thread alone owns that.
pub(crate) struct Parts {
    pub(crate) identity: Identity,
    pub(crate) memory: MemoryPlan,
    pub(crate) clock: Arc<Clock>,
    pub(crate) mailboxes: Arc<Mailboxes>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) links: Links,
    pub(crate) admission: Arc<AdmissionDriver>,
    pub(crate) evidence: EvidenceLocker,
    pub(crate) queries: Queries,
    pub(crate) store: Store,
}

impl Parts {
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
