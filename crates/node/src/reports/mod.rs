//! What a validator can truly tell its operator. The crate `admin` serves it.

pub(crate) mod attendance;
pub(crate) mod members;
mod overview;
mod readiness;
pub(crate) mod turn_file;
mod turns;
pub(crate) mod wholeness;

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use prometheus_client::registry::Registry;
use tidewater_admin::{Reports, run_blocking};
use tidewater_api::{Backend, Caller, NodeStatus, Unavailable};
use tidewater_history::History;
use tidewater_protocol::{BlockResults, Height};
use tidewater_validator::Evidence;
use tokio::runtime::Runtime;
use tokio::sync::Mutex;

use self::overview::Overview;
use self::wholeness::Wholeness;
use crate::clients::backend::NodeBackend;
use crate::metrics::Readings;
use crate::parts::Parts;
use crate::{NodeConfig, NodeError};

/// Serves the admin port until the returned runtime is dropped.
pub(crate) fn serve(
    port: TcpListener,
    config: &NodeConfig,
    parts: &Arc<Parts>,
) -> Result<Runtime, NodeError> {
    let registry = parts.metrics.registry(Readings(parts.clone())).into();
    let (backend, turn_to_wait) = (NodeBackend(parts.clone()), Arc::default());
    let reports = Arc::new(NodeReports { backend, registry, turn_to_wait });
    tidewater_admin::start(port, config, reports).map_err(NodeError::System)
}

/// Runs `recover`, and tells at the admin port how far its replay has come.
pub(crate) fn telling_of_a_replay<T>(
    port: &TcpListener,
    history: &Arc<History>,
    recover: impl FnOnce() -> Result<T, tidewater_storage::Error>,
) -> Result<T, NodeError> {
    let history = history.clone();
    let replay = move || history.replay().map(readiness::replaying);
    Ok(tidewater_admin::telling_of_a_replay(port, replay, recover).map_err(NodeError::System)??)
}

struct NodeReports {
    backend: NodeBackend,
    registry: Arc<Registry>,
    /// One request at a time may wait for a lock or the disk.
    turn_to_wait: Arc<Mutex<()>>,
}

impl NodeReports {
    /// Reads what a starved thread or a slow disk may hold up. `/health` and `/ready` go on meanwhile.
    async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(Arc<Parts>) -> T + Send + 'static,
    ) -> T {
        let (turn, parts) = (self.turn_to_wait.clone().lock_owned().await, self.backend.0.clone());
        run_blocking(move || (read(parts), turn).0).await
    }
}

#[async_trait::async_trait]
impl Reports for NodeReports {
    fn backend(&self) -> &dyn Backend {
        &self.backend
    }

    fn is_stuck(&self) -> bool {
        self.backend.0.queries.progress.borrow().is_stuck()
    }

    fn obstacle(&self) -> Option<String> {
        readiness::obstacle(&self.backend.0)
    }

    fn evidence(&self) -> Vec<Evidence> {
        self.backend.0.evidence.all()
    }

    fn overview(&self) -> Vec<u8> {
        let parts = &self.backend.0;
        serde_json::to_vec(&Overview::of(parts, &parts.seat())).expect("it is plain data")
    }

    async fn metrics(&self) -> String {
        let (mut text, registry) = (String::new(), self.registry.clone());
        let encode =
            move |_| prometheus_client::encoding::text::encode(&mut text, &registry).map(|()| text);
        self.read(encode).await.expect("writing to memory cannot fail")
    }

    async fn status(&self) -> NodeStatus {
        self.read(|parts| NodeBackend(parts).status()).await
    }

    async fn whole(&self, within: Duration) -> Result<String, String> {
        // The network may have handed over already, and the operator be about to drop the old keys (A5).
        let asked_at = self.backend.0.clock.now().uptime;
        let is_current = !self.read(|parts| parts.awaits_new_keys()).await
            || self.backend.confirm_current(asked_at).await.is_ok();
        match self.read(move |parts| Wholeness::of(&parts, within)).await {
            whole @ Wholeness::Whole(_) if is_current => Ok(whole.to_string()),
            Wholeness::Whole(_) => Err(Wholeness::CatchingUp.to_string()),
            obstacle => Err(obstacle.to_string()),
        }
    }

    async fn take_turn(&self) -> Result<String, String> {
        turns::take_turn(self).await
    }

    async fn block(
        &self,
        caller: &Caller,
        at: Height,
    ) -> Result<Option<BlockResults>, Unavailable> {
        // The head takes the ledger's lock, for which the admin port's one thread must not wait.
        let is_unknown =
            || self.backend.read(caller, move |reader, _| Ok(at > reader.head().height));
        if is_unknown().await? {
            self.backend.confirm_current(self.backend.now()).await?;
        }
        if at == Height(0) || is_unknown().await? {
            return Ok(None);
        }
        self.backend.read(caller, move |reader, _| reader.results_at(at)).await.map(Some)
    }
}
