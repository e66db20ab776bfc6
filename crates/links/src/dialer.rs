//! Keeps one lane to one peer connected, while we are the side that dials. A change of keys can turn that round.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use tidewater_protocol::Lane;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, sleep_until, timeout};

use crate::link::{PeerLinks, Terms};
use crate::lookups::{Lookups, Owner};
use crate::socket::{self, Stream};
use crate::{Peer, connection, listener};

const FIRST_BACKOFF: Duration = Duration::from_millis(25);
/// Low, because the time to notice a healed network counts toward the recovery promise (P6).
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);
/// Short for the same reason: the kernel doubles its wait after each unanswered SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause before each attempt at a former address, which lets the published one answer first.
const FORMER_ADDRESS_PAUSE: Duration = Duration::from_millis(500);
/// Of a host name's addresses, for each version of IP. A liar's name can have thousands, all of which
/// refuse at once, and calling them would keep the lane's thread busy.
const MOST_ADDRESSES: usize = 8;

pub(crate) struct Dialer {
    pub(crate) peer: Arc<PeerLinks>,
    pub(crate) lane: Lane,
    pub(crate) listing: Arc<RwLock<Peer>>,
    pub(crate) lookups: Lookups,
    /// The first eight bytes of every connection: see [`crate::incumbent`].
    pub(crate) process: u64,
    /// See [`crate::stray`].
    pub(crate) is_yielding: watch::Sender<bool>,
    pub(crate) congestion_control: Option<String>,
}

impl Dialer {
    pub(crate) async fn run(&self) -> Infallible {
        let mut is_yielding = self.is_yielding.subscribe();
        loop {
            _ = is_yielding.wait_for(|it| !it).await;
            tokio::select! { () = self.keep_connected() => {}, _ = is_yielding.wait_for(|&it| it) => {} }
        }
    }

    async fn keep_connected(&self) {
        let mut backoff = FIRST_BACKOFF;
        loop {
            self.await_turn().await;
            let (stream, attempted) = tokio::select! {
                reached = self.reach_published(&mut backoff) => reached,
                stream = self.reach_former() => (stream, Instant::now()),
            };
            if self.carry(stream).await > LONGEST_BACKOFF {
                backoff = FIRST_BACKOFF;
            }
            back_off(attempted, &mut backoff).await;
        }
    }

    async fn await_turn(&self) -> Terms {
        let mut terms = self.peer.terms.subscribe();
        let ours = terms.wait_for(|it| !it.is_caller).await;
        ours.expect("the link outlives its dialler").clone()
    }

    /// Returns a connection, and when the attempt that made it began.
    async fn reach_published(&self, backoff: &mut Duration) -> (Stream, Instant) {
        loop {
            let (attempted, peer) = (Instant::now(), self.listing.read().clone());
            match self.dial(Owner::of(&peer, false), &peer.address).await {
                Ok(stream) => return (stream, attempted),
                Err(error) => self.report(&peer.address, &error, *backoff),
            }
            back_off(attempted, backoff).await;
        }
    }

    /// Runs beside [`Self::reach_published`], so that an address that hangs cannot delay that.
    async fn reach_former(&self) -> Stream {
        loop {
            sleep(FORMER_ADDRESS_PAUSE).await;
            let peer = self.listing.read().clone();
            for address in &peer.former_addresses {
                if let Ok(stream) = self.dial(Owner::of(&peer, true), address).await {
                    return stream;
                }
            }
        }
    }

    /// Returns how long the connection lasted.
    async fn carry(&self, stream: Stream) -> Duration {
        let connected = Instant::now();
        connection::carry(&self.peer, self.lane, stream).await;
        if self.lane == Lane::Control {
            // The peer may have lost power, and a lane that has nothing to send would not notice.
            self.peer.reset.notify_waiters();
        }
        connected.elapsed()
    }

    async fn dial(&self, owner: Owner, address: &str) -> io::Result<Stream> {
        let Terms { own, peers_key, .. } = self.await_turn().await;
        let found = self.lookups.find(owner, address).await?;
        let transport = socket::transport(connect(found).await?)?;
        let connector = own.connector(peers_key, self.lane).map_err(io::Error::other)?;
        let handshake = connector.connect(transport);
        let mut stream = timeout(listener::HANDSHAKE_TIMEOUT, handshake).await??;
        socket::tune(&mut stream, self.congestion_control.as_deref());
        stream.write_u64(self.process).await?;
        stream.flush().await?;
        Ok(stream)
    }

    /// Warns once for each outage, when it has outlasted a peer's ordinary start.
    fn report(&self, address: &str, error: &io::Error, backoff: Duration) {
        let is_last_doubling = backoff < LONGEST_BACKOFF && backoff * 2 >= LONGEST_BACKOFF;
        if self.lane == Lane::Control && is_last_doubling {
            tracing::warn!(peer = %self.peer.id(), address, %error, "cannot connect");
        }
    }
}

async fn back_off(attempted: Instant, backoff: &mut Duration) {
    sleep_until((attempted + *backoff).into()).await;
    *backoff = LONGEST_BACKOFF.min(*backoff * 2);
}

pub(crate) async fn connect(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let mut outcome = Err(io::ErrorKind::AddrNotAvailable.into());
    let mut counts = [0; 2];
    let is_among_first = |address: &SocketAddr| {
        let count = &mut counts[usize::from(address.is_ipv4())];
        *count += 1;
        *count <= MOST_ADDRESSES
    };
    for address in addresses.into_iter().filter(is_among_first) {
        outcome = connect_to(address).await;
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

async fn connect_to(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // The port that the kernel lends us may be one that a validator on this machine is about to
    // listen on. With this option on both sockets, it still can.
    socket.set_reuseaddr(true)?;
    timeout(CONNECT_TIMEOUT, socket.connect(address)).await?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_first_few_addresses_of_each_version_are_called() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        for (dead, count, is_reached) in
            [("127.0.0.1:0", 7, true), ("127.0.0.1:0", 4000, false), ("[::1]:0", 4000, true)]
        {
            let mut addresses = vec![dead.parse().unwrap(); count];
            addresses.push(listener.local_addr().unwrap());
            assert_eq!(connect(addresses).await.is_ok(), is_reached);
        }
    }
}
