//! One connection between two machines of the same firm, with the TLS and the defences of peers' links.

use std::io;
use std::sync::Arc;

use tidewater_protocol::{Lane, LinkKey};
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsStream;

use crate::listener::{ACCEPT_RETRY_DELAY, HANDSHAKE_TIMEOUT, Handshakes, SPARE_HANDSHAKES};
use crate::socket;
use crate::tls::Identity;

/// A connection on which each end has proven its key.
pub type Line = TlsStream<BufReader<TcpStream>>;

/// One end of such connections.
pub struct LineEnd(Identity);

impl LineEnd {
    /// Both ends must name the same `purpose`.
    pub fn new(purpose: [u8; 32], secret_key: &[u8; 32]) -> io::Result<Self> {
        Identity::new(purpose, secret_key).map(Self).map_err(io::Error::other)
    }

    /// Calls the holder of `callee`. If that does not admit us, the first read fails.
    pub async fn call(&self, address: &str, callee: LinkKey) -> io::Result<Line> {
        let connector = self.0.connector(callee.0, Lane::Control).map_err(io::Error::other)?;
        let call = async {
            connector.connect(socket::transport(TcpStream::connect(address).await?)?).await
        };
        timeout(HANDSHAKE_TIMEOUT, call).await?
    }

    /// Passes each connection from one of `callers` to `serve`, for ever.
    pub async fn answer(
        self,
        port: TcpListener,
        callers: impl Fn() -> Vec<LinkKey>,
        serve: impl Fn(LinkKey, Line) + Send + Sync + 'static,
    ) {
        let (mut handshakes, serve) = (Handshakes::new(SPARE_HANDSHAKES), Arc::new(serve));
        loop {
            let Ok((socket, address)) = port.accept().await else {
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            let (acceptor, serve) =
                (self.0.acceptor(callers().iter().map(|key| key.0)), serve.clone());
            let handshake = async {
                let acceptor = acceptor.map_err(io::Error::other)?;
                timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket::transport(socket)?)).await?
            };
            let task = tokio::spawn(async move {
                match handshake.await {
                    Ok((caller, _, line)) => serve(LinkKey(caller), line),
                    Err(error) => tracing::debug!(%address, %error, "refused a connection"),
                }
            });
            handshakes.insert(address.ip(), task.abort_handle());
            tokio::task::yield_now().await;
        }
    }

    /// Moves a connection to the runtime of this thread.
    pub fn adopt(line: &mut Line) -> io::Result<()> {
        socket::adopt(line)
    }
}
