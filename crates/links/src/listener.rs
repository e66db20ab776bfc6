//! The side that is dialled: authenticates whoever connects, and passes peers on to their lane.
//!
//! Anyone can reach this port, so a handshake has a time limit and their number is bounded. When
//! all places are taken, the address that holds the most gives up its oldest: a stranger who opens
//! connections without end displaces only his own.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::Lane;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::connection;
use crate::dialer::Dialer;
use crate::greeting::{self, Greeter};
use crate::socket::{self, Stream};
use crate::stray::{self, StrayCheck};
use crate::table::SharedTable;

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
/// Places for handshakes beyond one for each lane of each peer.
pub(crate) const SPARE_HANDSHAKES: usize = 128;
/// Every new connection makes the validator resend, so a peer may not have them at will.
const MIN_CONNECTION_GAP: Duration = Duration::from_millis(250);
/// The pause after a failed accept, which most likely means that no file descriptor is free.
pub(crate) const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct Listener {
    pub(crate) table: SharedTable,
    pub(crate) greeter: Arc<Greeter>,
    pub(crate) stray_check: Arc<StrayCheck>,
    pub(crate) congestion_control: Option<String>,
}

impl Listener {
    pub(crate) async fn run(self, port: TcpListener) {
        let mut handshakes = Handshakes::new(SPARE_HANDSHAKES);
        let listener = Arc::new(self);
        loop {
            match port.accept().await {
                Ok((socket, address)) => {
                    let task = tokio::spawn(listener.clone().admit(socket, address));
                    let callers = listener.table.read().callers().count();
                    handshakes.limit = callers * Lane::ALL.len() + SPARE_HANDSHAKES;
                    handshakes.insert(address.ip(), task.abort_handle());
                    // Handshakes under way advance before the next caller can displace them.
                    tokio::task::yield_now().await;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer's connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn admit(self: Arc<Self>, socket: TcpStream, address: SocketAddr) {
        let answer = async {
            let mut first = [0];
            socket.peek(&mut first).await?;
            match first {
                [greeting::FIRST_BYTE] => self.greeter.answer(socket, source(address.ip())).await,
                [stray::FIRST_BYTE] => self.stray_check.answer(socket).await,
                _ => self.authenticate(socket).await,
            }
        };
        if let Err(error) =
            timeout(HANDSHAKE_TIMEOUT, answer).await.unwrap_or_else(|it| Err(it.into()))
        {
            // No higher log level than this, or a stranger could fill the disk with log lines.
            tracing::debug!(%address, %error, "refused a connection");
        }
    }

    async fn authenticate(&self, socket: TcpStream) -> io::Result<()> {
        let acceptor = self.table.read().acceptor.clone();
        let (key, lane, mut stream) = acceptor.accept(socket::transport(socket)?).await?;
        let process = stream.read_u64().await?;
        // The roster may have changed meanwhile.
        let table = self.table.read();
        let caller = table.callers().find(|caller| caller.peer.read().public_key == key);
        let caller = caller.ok_or_else(|| io::Error::other("the peer has just left"))?;
        if !caller.links.admits(process) {
            return Err(io::Error::other("another process is connected with this key"));
        }
        socket::tune(&mut stream, self.congestion_control.as_deref());
        let passed = caller.inlets[lane as usize].try_send(stream);
        passed.map_err(|_| io::Error::other("the peer connects too often"))
    }
}

/// Runs one lane. A new connection from the peer replaces the old one, which may be the remains of a
/// power loss. While there is none, `dialer` makes one if that is up to us.
pub(crate) async fn serve(dialer: Dialer, mut streams: mpsc::Receiver<Stream>) {
    let (peer, lane) = (&dialer.peer, dialer.lane);
    let mut next = tokio::select! { never = dialer.run() => match never {}, stream = streams.recv() => stream };
    while let Some(mut stream) = next {
        let carry = async {
            match socket::adopt(&mut stream) {
                Ok(()) => connection::carry(peer, lane, stream).await,
                Err(error) => tracing::warn!(peer = %peer.id(), %error, "cannot keep a connection"),
            }
            dialer.run().await
        };
        let replacement = async {
            sleep(MIN_CONNECTION_GAP).await;
            streams.recv().await
        };
        next = tokio::select! { never = carry => match never {}, stream = replacement => stream };
    }
}

/// The handshakes under way, oldest first.
pub(crate) struct Handshakes {
    tasks: VecDeque<(IpAddr, AbortHandle)>,
    limit: usize,
}

impl Handshakes {
    pub(crate) fn new(limit: usize) -> Self {
        Self { tasks: VecDeque::new(), limit }
    }

    pub(crate) fn insert(&mut self, address: IpAddr, task: AbortHandle) {
        self.tasks.retain(|(_, task)| !task.is_finished());
        self.tasks.push_back((source(address), task));
        if self.tasks.len() > self.limit {
            self.evict();
        }
    }

    fn evict(&mut self) {
        let mut counts = HashMap::<IpAddr, usize>::new();
        for (source, _) in &self.tasks {
            *counts.entry(*source).or_default() += 1;
        }
        let most = counts.values().copied().max();
        let oldest = self.tasks.iter().position(|(source, _)| Some(counts[source]) == most);
        if let Some((_, task)) = oldest.and_then(|index| self.tasks.remove(index)) {
            task.abort();
        }
    }
}

/// Whoever has one IPv6 address has its whole /64.
fn source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_flood_from_one_source_displaces_only_its_own_handshakes() {
        let handshake = || tokio::spawn(std::future::pending::<()>()).abort_handle();
        let mut handshakes = Handshakes::new(8);
        let honest = handshake();
        handshakes.insert("192.0.2.1".parse().unwrap(), honest.clone());
        let flood: Vec<_> = (0..100).map(|_| handshake()).collect();
        for (host, task) in flood.iter().enumerate() {
            handshakes.insert(format!("2001:db8::{host}").parse().unwrap(), task.clone());
        }
        while flood.iter().filter(|task| !task.is_finished()).count() > 7 {
            tokio::task::yield_now().await;
        }
        assert!(!honest.is_finished());
    }
}
