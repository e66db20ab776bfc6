//! The admin port's connections. They are few, they time out, and they have a thread of their own,
//! so whoever reaches this port can take neither files, nor memory, nor time from clients.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tidewater_api::PlainServer;
use tidewater_history::History;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};

use super::Login;
use crate::parts::Parts;
use crate::{NodeConfig, NodeError};

const SERVER: PlainServer = PlainServer {
    max_connections: 64,
    idle_timeout: Duration::from_secs(15),
    buffer_bytes: 16 << 10,
};
/// A replay that ends sooner is hardly worth a word.
const REPLAY_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Serves the admin port until the returned runtime is dropped.
pub(crate) fn start(
    port: std::net::TcpListener,
    config: &NodeConfig,
    parts: &Arc<Parts>,
) -> io::Result<Runtime> {
    let (runtime, port) = runtime_for(port)?;
    let login = Arc::new(Login::issue(config, parts.clone()));
    runtime.spawn(SERVER.serve(port, super::routes(parts.clone(), login)));
    Ok(runtime)
}

/// Runs `recover`, and serves the admin port from the moment that it begins a replay. In any other
/// start, callers wait for the real answers.
pub(crate) fn telling_of_a_replay<T>(
    port: &std::net::TcpListener,
    history: &Arc<History>,
    recover: impl FnOnce() -> Result<T, tidewater_storage::Error>,
) -> Result<T, NodeError> {
    let (runtime, port) = port.try_clone().and_then(runtime_for).map_err(NodeError::System)?;
    let history = history.clone();
    runtime.spawn(async move {
        while history.replay().is_none() {
            tokio::time::sleep(REPLAY_POLL_INTERVAL).await;
        }
        SERVER.serve(port, super::routes_of_a_replay(history)).await;
    });
    Ok(recover()?)
}

fn runtime_for(port: std::net::TcpListener) -> io::Result<(Runtime, TcpListener)> {
    let mut builder = Builder::new_multi_thread();
    let runtime = builder.worker_threads(1).thread_name("admin").enable_all().build()?;
    let port = runtime.block_on(async { TcpListener::from_std(port) })?;
    Ok((runtime, port))
}
