//! A port for plain HTTP/1.1 without quotas: the validator's admin port, and the connector's.
//!
//! Its connections are bounded and time out, so silent callers cannot take the process's open files.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tower::ServiceExt;

use crate::server::{ACCEPT_RETRY_DELAY, impatient, uncached};

/// The limits of such a port.
#[derive(Clone, Copy)]
pub struct PlainServer {
    /// Beyond this many, the one that has been idle longest is closed, or else the one with the oldest
    /// call. Refusing the newest would let idle ones lock everybody out.
    pub max_connections: usize,
    /// How long a connection may take to send its next request.
    pub idle_timeout: Duration,
    /// The most that is read at once, and so the size of a request's head.
    pub buffer_bytes: usize,
}

/// The least gives way first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Activity {
    IdleSince(Instant),
    CallingSince(Instant),
}

impl PlainServer {
    /// Dropping the future closes every connection.
    pub async fn serve(self, port: TcpListener, routes: Router) -> Infallible {
        let (mut tasks, mut open) = (JoinSet::new(), Vec::<(AbortHandle, Arc<Mutex<_>>)>::new());
        loop {
            let socket = match port.accept().await {
                Ok((socket, _)) => socket,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            while tasks.try_join_next().is_some() {}
            if open.len() >= self.max_connections.min(2 * tasks.len()) {
                open.retain(|it| !it.0.is_finished());
            }
            if open.len() >= self.max_connections
                && let Some(place) = (0..open.len()).min_by_key(|&it| *open[it].1.lock())
            {
                open.swap_remove(place).0.abort();
            }
            let activity = Arc::new(Mutex::new(Activity::IdleSince(Instant::now())));
            let attending = self.attend(socket, routes.clone(), activity.clone());
            open.push((tasks.spawn(attending), activity));
            // One that has given way holds its file until it is really closed.
            while tasks.len() > self.max_connections {
                tasks.join_next().await;
            }
            // Lets the others answer before the next is accepted.
            tokio::task::yield_now().await;
        }
    }

    async fn attend(self, socket: TcpStream, routes: Router, activity: Arc<Mutex<Activity>>) {
        _ = socket.set_nodelay(true);
        let answer = |request: hyper::Request<Incoming>| async {
            *activity.lock() = Activity::CallingSince(Instant::now());
            let response = routes.clone().oneshot(request.map(impatient)).await.map(uncached);
            *activity.lock() = Activity::IdleSince(Instant::now());
            response
        };
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(self.idle_timeout);
        builder.max_buf_size(self.buffer_bytes);
        let ended = builder.serve_connection(TokioIo::new(socket), service_fn(answer)).await;
        tracing::debug!(?ended, "connection ended");
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::sync::Barrier;

    use super::*;

    /// Its one call waits twice at the barrier.
    async fn serve(idle_timeout: Duration, barrier: Arc<Barrier>) -> std::net::SocketAddr {
        let port = crate::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let address = port.local_addr().unwrap();
        let slow = async move || _ = (barrier.wait().await, barrier.wait().await);
        let server = PlainServer { max_connections: 2, idle_timeout, buffer_bytes: 8192 };
        tokio::spawn(server.serve(port, Router::new().route("/", get(slow))));
        address
    }

    #[tokio::test]
    async fn an_idle_connection_gives_way_before_an_older_one_with_a_call() {
        let barrier = Arc::new(Barrier::new(2));
        let address = serve(Duration::from_secs(3600), barrier.clone()).await;
        let mut calling = TcpStream::connect(address).await.unwrap();
        calling.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        barrier.wait().await;
        let mut idle = TcpStream::connect(address).await.unwrap();
        let _newest = TcpStream::connect(address).await.unwrap();
        assert!(idle.read_u8().await.is_err());
        barrier.wait().await;
        assert_eq!(calling.read_u8().await.unwrap(), b'H');
    }

    #[tokio::test]
    async fn a_caller_that_falls_silent_after_a_call_is_closed() {
        let address = serve(Duration::from_secs(2), Arc::new(Barrier::new(1))).await;
        let (mut caller, mut answer) = (TcpStream::connect(address).await.unwrap(), String::new());
        caller.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        caller.read_to_string(&mut answer).await.unwrap();
        assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
    }
}
