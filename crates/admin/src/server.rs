//! The admin port's connections. They are few, they time out, and they have a thread of their own,
//! so whoever reaches this port can take neither files, nor memory, nor time from clients.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tidewater_api::PlainServer;
use tidewater_setup::NodeConfig;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};

use crate::{Login, Reports};

const SERVER: PlainServer = PlainServer {
    max_connections: 64,
    idle_timeout: Duration::from_secs(15),
    buffer_bytes: 16 << 10,
};
/// A replay that ends sooner is hardly worth a word.
const REPLAY_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Serves the admin port until the returned runtime is dropped.
pub fn start(
    port: std::net::TcpListener,
    config: &NodeConfig,
    reports: Arc<dyn Reports>,
) -> io::Result<Runtime> {
    let (runtime, port) = runtime_for(port)?;
    let login = Arc::new(Login::issue(config, reports.clone()));
    runtime.spawn(SERVER.serve(port, super::routes(reports, login)));
    Ok(runtime)
}

/// Runs `recover`, and serves the admin port from the moment that `replay` has words for. In any other
/// start, callers wait for the real answers.
pub fn telling_of_a_replay<T>(
    port: &std::net::TcpListener,
    replay: impl Fn() -> Option<String> + Clone + Send + Sync + 'static,
    recover: impl FnOnce() -> T,
) -> io::Result<T> {
    let (runtime, port) = port.try_clone().and_then(runtime_for)?;
    runtime.spawn(async move {
        while replay().is_none() {
            tokio::time::sleep(REPLAY_POLL_INTERVAL).await;
        }
        SERVER.serve(port, super::routes_of_a_replay(replay)).await;
    });
    Ok(recover())
}

fn runtime_for(port: std::net::TcpListener) -> io::Result<(Runtime, TcpListener)> {
    let mut builder = Builder::new_multi_thread();
    let runtime = builder.worker_threads(1).thread_name("admin").enable_all().build()?;
    let port = runtime.block_on(async { TcpListener::from_std(port) })?;
    Ok((runtime, port))
}
