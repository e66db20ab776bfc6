//! What the node's threads and servers share.

use std::sync::Arc;

use tidewater_links::Links;
use tidewater_storage::Store;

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
