//! The listening socket: TLS, then HTTP/1.1 or HTTP/2, then the routes.

use std::convert::Infallible;
use std::io::{self, Cursor};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use futures_util::future::OptionFuture;
use futures_util::{TryStreamExt, stream};
use hyper::Response;
use hyper::body::Incoming;
use hyper::header::{CACHE_CONTROL, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tidewater_scheduler::Readers;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tower::BoxError;

use crate::access::{Door, Gate, is_submission, wait};
use crate::connections::{Connection, Connections};
use crate::metered::Metered;
use crate::oversized::{Explained, MAX_READ_BYTES};
use crate::permission::Openness;
use crate::{ApiConfig, Backend, Certificate, TlsError, http2};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// For the next piece of a request. HTTP/1 has no ping that would show a client to be gone.
const BODY_TIMEOUT: Duration = Duration::from_secs(20);
/// For how long, and up to what size, the rest of a request is read after its answer.
const LINGER_TIME: Duration = Duration::from_secs(20);
const MAX_LINGER_BYTES: u64 = 32 << 20;
/// Connections that wait to be accepted. The kernel drops more, and their clients try again only after seconds.
const BACKLOG: u32 = 4_096;
pub(crate) const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Why the API could not start.
#[derive(Debug, thiserror::Error)]
pub enum BindError {
    /// The address is taken, or not this machine's.
    #[error("the client API cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// Tokens and payments would cross the network in the clear.
    #[error(
        "the client API would listen on {0} without TLS: set api.tls, or api.allow_plaintext \
         if a proxy or a private network protects it"
    )]
    Plaintext(SocketAddr),
    /// A TLS file is missing or unusable.
    #[error(transparent)]
    Tls(#[from] TlsError),
}

/// The client API, listening but not yet answering.
pub struct Server {
    gate: Gate,
    openness: Openness,
    max_connections: watch::Sender<usize>,
    listener: TcpListener,
    address: SocketAddr,
    tls: Option<Arc<Certificate>>,
}

impl Server {
    /// Checks the configuration and takes the port. Reads will wait for turns from `readers`.
    pub async fn bind(config: ApiConfig, readers: Readers) -> Result<Self, BindError> {
        let tls = config.tls.as_ref().map(Certificate::read).transpose()?;
        if tls.is_none() && !config.listen.ip().is_loopback() && !config.allow_plaintext {
            return Err(BindError::Plaintext(config.listen));
        }
        let failed = |error| BindError::Listen(config.listen, error);
        let listener = listen(config.listen).map_err(failed)?;
        let address = listener.local_addr().map_err(failed)?;
        let (gate, max_connections) =
            (Gate::new(&config, readers), watch::Sender::new(config.max_connections));
        Ok(Self { gate, openness: Openness::of(&config), max_connections, listener, address, tls })
    }

    /// The address in use, which tells the port if port 0 was asked for.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Its certificate, if it does TLS.
    pub fn certificate(&self) -> Option<Arc<Certificate>> {
        self.tls.clone()
    }

    /// The way to change [`ApiConfig::max_connections`] while it serves.
    pub fn max_connections(&self) -> watch::Sender<usize> {
        self.max_connections.clone()
    }

    /// Answers clients until `shutdown` resolves, then closes every connection.
    pub async fn serve(self, backend: Arc<dyn Backend>, shutdown: impl Future<Output = ()>) {
        let renewals = OptionFuture::from(self.certificate().map(Certificate::follow_files));
        let readers = self.gate.readers.clone();
        tokio::select! {
            Some(()) = renewals => {}
            never = readers.keep_time() => match never {},
            () = self.accept_forever(backend) => {}
            () = shutdown => {}
        }
    }

    async fn accept_forever(self, backend: Arc<dyn Backend>) {
        let tls = self.certificate().map(Certificate::acceptor);
        let door = Arc::new(Door::new(self.gate, self.openness, backend));
        let (mut limit, mut max_connections) =
            (self.max_connections.subscribe(), *self.max_connections.borrow());
        let mut connections = Connections::new(max_connections);
        let mut tasks = JoinSet::new();
        loop {
            // A connection that has been evicted counts until it is really closed.
            while tasks.try_join_next().is_some() {}
            while tasks.len() > max_connections {
                tasks.join_next().await;
            }
            let accepted = tokio::select! {
                accepted = self.listener.accept() => accepted,
                _ = limit.changed() => {
                    max_connections = *limit.borrow_and_update();
                    connections.resize(max_connections);
                    continue;
                }
            };
            match accepted {
                Ok((socket, address)) => {
                    let connection = connections.open(door.gate.stranger(address));
                    tasks.spawn(attend(socket, tls.clone(), door.clone(), connection));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }
}

/// Takes a port, with room for many connections that come at once.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

async fn attend(
    socket: TcpStream,
    tls: Option<TlsAcceptor>,
    door: Arc<Door>,
    connection: Arc<Connection>,
) {
    let conversation = async {
        match (connection.stranger.pay_for_connection(), &tls) {
            (Some(turn), Some(_)) => wait(turn).await,
            (None, Some(_)) => return Err("its address opens too many".into()),
            (Some(_), None) => {}
            // Without a handshake, a look at its first request costs little more than closing it.
            (None, None) => connection.require_credential(),
        }
        socket.set_nodelay(true)?;
        let socket = Metered::new(socket, connection.clone());
        let Some(tls) = tls else { return converse(socket, door, connection.clone()).await };
        let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, tls.accept(socket)).await??;
        converse(stream, door, connection.clone()).await
    };
    tokio::select! {
        result = conversation => tracing::debug!(?result, "client connection ended"),
        () = connection.evicted() => {}
    }
}

/// Reads just enough to tell the two versions of HTTP apart.
async fn converse(
    mut stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    door: Arc<Door>,
    connection: Arc<Connection>,
) -> Result<(), BoxError> {
    let mut first = Vec::with_capacity(http2::PREFACE.len());
    while first.len() < http2::PREFACE.len() && http2::PREFACE.starts_with(&first) {
        if stream.read_buf(&mut first).await? == 0 {
            return Ok(());
        }
    }
    let is_http2 = first.starts_with(http2::PREFACE);
    let (reader, writer) = tokio::io::split(stream);
    let stream = tokio::io::join(Cursor::new(first).chain(reader), writer);
    if is_http2 {
        http2::serve(stream, door, connection).await
    } else {
        serve_http1(stream, door, connection).await
    }
}

async fn serve_http1(
    mut stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    door: Arc<Door>,
    connection: Arc<Connection>,
) -> Result<(), BoxError> {
    // Calls come one at a time, so a pause can hold back the next of the same kind, and not the socket.
    // A payment then never waits for look-ups, and a client that gives up is noticed.
    let pauses = [(); 2].map(|()| Mutex::new(None));
    let answer = |request: hyper::Request<Incoming>| async {
        let (head, body) = request.into_parts();
        let pause = &pauses[usize::from(is_submission(&head))];
        let earned = pause.lock().take();
        OptionFuture::from(earned).await;
        let response = match door.admit(&connection, &head) {
            Ok(call) => door.answer(&connection, call, head, impatient(body)).await,
            Err(refusal) => *refusal,
        };
        *pause.lock() = connection.take_pause();
        Ok::<_, Infallible>(response)
    };
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
    builder.max_buf_size(MAX_READ_BYTES);
    let explained = TokioIo::new(Explained::new(&mut stream));
    let ended = builder.serve_connection(explained, service_fn(answer)).await;
    if ended.as_ref().err().is_none_or(hyper::Error::is_parse) {
        _ = tokio::time::timeout(LINGER_TIME, linger(stream)).await;
    }
    Ok(ended?)
}

/// A web cache does not know that a pass is a credential, and would give the answer to anybody.
/// Nor does it know when an answer has become stale.
pub(crate) fn uncached<B>(mut response: Response<B>) -> Response<B> {
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

/// Closing a socket with unread bytes resets it, so a client that is still sending would never see
/// its refusal. These bytes are paid for like any others, and the connection can be evicted meanwhile.
async fn linger(mut stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<u64> {
    stream.shutdown().await?;
    tokio::io::copy(&mut stream.take(MAX_LINGER_BYTES), &mut tokio::io::sink()).await
}

/// Only the time for which a piece is waited for counts, and not the server's own pacing.
pub(crate) fn impatient(body: Incoming) -> Body {
    Body::from_stream(stream::try_unfold(Body::new(body).into_data_stream(), async |mut pieces| {
        let piece = tokio::time::timeout(BODY_TIMEOUT, pieces.try_next()).await;
        let piece = piece.or(Err("the request's body has stood still"))??;
        Ok::<_, BoxError>(piece.map(|piece| (piece, pieces)))
    }))
}
