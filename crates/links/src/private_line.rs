//! One connection between two machines of the same firm, with the TLS and the defences of peers' links.

use std::io;
use std::sync::Arc;

use tidewater_protocol::{Lane, LinkKey};
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream, ToSocketAddrs, lookup_host};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsStream;

use crate::listener::{ACCEPT_RETRY_DELAY, HANDSHAKE_TIMEOUT, Handshakes, SPARE_HANDSHAKES};
use crate::tls::Identity;
use crate::{dialer, socket};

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
    pub async fn call(&self, address: impl ToSocketAddrs, callee: LinkKey) -> io::Result<Line> {
        let connector = self.0.connector(callee.0, Lane::Control).map_err(io::Error::other)?;
        let found = timeout(HANDSHAKE_TIMEOUT, lookup_host(address)).await??.collect();
        let transport = socket::transport(dialer::connect(found).await?)?;
        timeout(HANDSHAKE_TIMEOUT, connector.connect(transport)).await?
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewater_protocol::WalletKey;
    use tokio::net::TcpSocket;

    use super::*;

    #[tokio::test]
    async fn an_address_that_drops_packets_does_not_hide_the_next() {
        // The kernel ignores calls to a port whose queue is full.
        let silent = TcpSocket::new_v4().unwrap();
        silent.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (silent, mut queued) = (silent.listen(1).unwrap(), Vec::new());
        let first = silent.local_addr().unwrap();
        while let Ok(call) = timeout(Duration::from_millis(500), TcpStream::connect(first)).await {
            queued.push(call.unwrap());
        }
        let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [first, port.local_addr().unwrap()];
        let end = |seed| LineEnd::new([0; 32], &[seed; 32]).unwrap();
        let key = |seed| LinkKey::from(WalletKey::from_seed(&[seed; 32]).id());
        tokio::spawn(end(2).answer(port, move || vec![key(1)], |_, _| ()));
        end(1).call(&addresses[..], key(2)).await.unwrap();
    }
}
