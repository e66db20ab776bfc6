//! The admin port's connections. They are few, they time out, and they have a thread of their own,
//! so whoever reaches this port can take neither files, nor memory, nor time from clients.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use tidewater_history::History;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::task::AbortHandle;

use super::Login;
use crate::parts::Parts;
use crate::{NodeConfig, NodeError};

/// Beyond this many connections, the oldest is closed. Refusing the newest would let idle ones lock
/// monitoring out.
const MAX_CONNECTIONS: usize = 64;
/// How long a connection may take to send its next request.
const HEADER_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_REQUEST_BYTES: usize = 16 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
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
    runtime.spawn(accept_forever(port, super::routes(parts.clone(), login)));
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
        accept_forever(port, super::routes_of_a_replay(history)).await;
    });
    Ok(recover()?)
}

fn runtime_for(port: std::net::TcpListener) -> io::Result<(Runtime, TcpListener)> {
    let mut builder = Builder::new_multi_thread();
    let runtime = builder.worker_threads(1).thread_name("admin").enable_all().build()?;
    let port = runtime.block_on(async { TcpListener::from_std(port) })?;
    Ok((runtime, port))
}

async fn accept_forever(port: TcpListener, routes: Router) {
    let mut open = VecDeque::<AbortHandle>::new();
    loop {
        let Ok((socket, _)) = port.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        open.retain(|connection| !connection.is_finished());
        if open.len() >= MAX_CONNECTIONS {
            open.pop_front().inspect(|oldest| oldest.abort());
        }
        open.push_back(tokio::spawn(attend(socket, routes.clone())).abort_handle());
        // Lets the oldest close, and the others answer, before the next is accepted.
        tokio::task::yield_now().await;
    }
}

async fn attend(socket: TcpStream, routes: Router) {
    let mut builder = auto::Builder::new(TokioExecutor::new()).http1_only();
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_REQUEST_BYTES);
    let ended =
        builder.serve_connection(TokioIo::new(socket), TowerToHyperService::new(routes)).await;
    tracing::debug!(?ended, "admin connection ended");
}
