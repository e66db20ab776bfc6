//! Starts the threads of the links, and is the handle for sending.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_protocol::{Lane, ValidatorIndex};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;

use crate::dialer::Dialer;
use crate::link::PeerLinks;
use crate::listener::{self, Listener};
use crate::tls::Identity;
use crate::{Config, Frame, PeerStatistics, Receiver};

/// In the order of `Lane::ALL`.
const LANE_THREADS: [&str; 3] = ["link-control", "link-batches", "link-repair"];

/// Why the links could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The secret key is not this validator's.
    #[error("the link key is not the one that genesis names for this validator")]
    WrongKey,
    /// The TLS library refused its configuration.
    #[error("cannot set up TLS: {0}")]
    Tls(#[from] rustls::Error),
    /// The system refused a thread or a socket.
    #[error("cannot start the peer links: {0}")]
    Io(#[from] io::Error),
}

/// The links to all peers. Dropping it closes them and waits for their threads, so it must not be
/// dropped inside an asynchronous task.
pub struct Links {
    me: ValidatorIndex,
    peers: Vec<Arc<PeerLinks>>,
    runtimes: Vec<Runtime>,
}

impl Links {
    /// Starts listening and dialling. What arrives goes to `receiver`.
    pub fn start(config: Config, receiver: Arc<dyn Receiver>) -> Result<Self, StartError> {
        let identity = Identity::new(config.network, &config.secret_key)?;
        let own_entry = config.peers.get(config.me.as_usize());
        if !own_entry.is_some_and(|entry| identity.has_public_key(&entry.public_key)) {
            return Err(StartError::WrongKey);
        }
        let peers = (0..config.peers.len())
            .map(|index| {
                PeerLinks::new(ValidatorIndex(index as u16), config.limits, receiver.clone())
            })
            .map(Arc::new)
            .collect();
        let mut links = Self { me: config.me, peers, runtimes: Vec::new() };
        for lane in Lane::ALL {
            let rest = rest_between_polls(lane, config.poll_gap, receiver.clone());
            links.runtimes.push(thread(LANE_THREADS[lane as usize]).on_thread_park(rest).build()?);
        }
        links.runtimes.push(thread("link-accept").build()?);
        links.dial_higher_peers(&config, &identity)?;
        links.listen_for_lower_peers(config, &identity)?;
        Ok(links)
    }

    /// Queues `frame` for `peer` without blocking. Returns false if it was dropped instead.
    pub fn send(&self, peer: ValidatorIndex, lane: Lane, frame: &Frame) -> bool {
        self.peers.get(peer.as_usize()).is_some_and(|peer| peer.lane(lane).send(frame))
    }

    /// Queues `frame` for every peer, and returns for how many it was not dropped.
    pub fn broadcast(&self, lane: Lane, frame: &Frame) -> usize {
        self.multicast(lane, frame, |_| true)
    }

    /// The same, for only some peers.
    pub fn multicast(
        &self,
        lane: Lane,
        frame: &Frame,
        is_recipient: impl Fn(ValidatorIndex) -> bool,
    ) -> usize {
        let mut peers: Vec<_> = self.others().filter(|peer| is_recipient(peer.id)).collect();
        if lane == Lane::Batches {
            most_urgent_first(&mut peers, self.peers.len(), |peer| peer.live_round_trip());
        }
        peers.into_iter().filter(|peer| peer.lane(lane).send(frame)).count()
    }

    /// Stops reading one lane of `peer` for a time, after the frame that is under way. If the time
    /// is long, that frame is lost too, as is what the kernel has taken, and it takes no more.
    pub fn mute(&self, peer: ValidatorIndex, lane: Lane, time: Duration) {
        if let Some(peer) = self.peers.get(peer.as_usize()) {
            peer.lane(lane).mute(time);
        }
    }

    /// Lets `peer` send this much more on `lane` than its rate allows, because we asked for it.
    pub fn invite(&self, peer: ValidatorIndex, lane: Lane, size_bytes: usize) {
        if let Some(peer) = self.peers.get(peer.as_usize()) {
            peer.lane(lane).allowance.invite(size_bytes);
        }
    }

    /// A reading for every peer.
    pub fn statistics(&self) -> impl Iterator<Item = (ValidatorIndex, PeerStatistics)> {
        self.others().map(|peer| (peer.id, peer.statistics()))
    }

    /// Every validator starts with the one after itself, so that none is always served last.
    fn others(&self) -> impl Iterator<Item = &Arc<PeerLinks>> {
        self.peers[self.me.as_usize() + 1..].iter().chain(&self.peers[..self.me.as_usize()])
    }

    fn dial_higher_peers(&self, config: &Config, identity: &Identity) -> Result<(), StartError> {
        let process = rand::random();
        for (peer, entry) in self.peers.iter().zip(&config.peers).skip(self.me.as_usize() + 1) {
            for lane in Lane::ALL {
                let dialer = Dialer {
                    peer: peer.clone(),
                    lane,
                    address: entry.address.clone(),
                    connector: identity.connector((peer.id, entry.public_key), lane)?,
                    process,
                    congestion_control: config.congestion_control.clone(),
                };
                self.runtimes[lane as usize].spawn(dialer.run());
            }
        }
        Ok(())
    }

    fn listen_for_lower_peers(
        &self,
        config: Config,
        identity: &Identity,
    ) -> Result<(), StartError> {
        let callers = &self.peers[..self.me.as_usize()];
        let mut lanes = HashMap::new();
        for peer in callers {
            for lane in Lane::ALL {
                let (handover, streams) = mpsc::channel(1);
                lanes.insert((peer.id, lane), handover);
                self.runtimes[lane as usize].spawn(listener::serve(peer.clone(), lane, streams));
            }
        }
        let keys =
            callers.iter().map(|peer| (peer.id, config.peers[peer.id.as_usize()].public_key));
        let acceptor = identity.acceptor(keys)?;
        let listener = Listener {
            acceptor,
            lanes,
            peers: callers.to_vec(),
            congestion_control: config.congestion_control,
        };

        let _inside = self.runtimes[Lane::ALL.len()].enter();
        config.listener.set_nonblocking(true)?;
        tokio::spawn(listener.run(tokio::net::TcpListener::from_std(config.listener)?));
        Ok(())
    }
}

/// The copies of a batch take tens of milliseconds to leave. Its certificate waits for the farthest
/// of the nearer peers, so those go first. Peers beyond the nearest four fifths of the committee sign
/// too late anyway, and go last.
fn most_urgent_first<Peer>(
    peers: &mut [Peer],
    committee_size: usize,
    round_trip: impl Fn(&Peer) -> Option<Duration>,
) {
    peers.sort_by_cached_key(|peer| round_trip(peer).unwrap_or(Duration::MAX));
    let needed = peers.len().min(committee_size * 4 / 5);
    peers[..needed].reverse();
}

/// A runtime of one thread. Any others that it starts for a while only look up peers' names.
fn thread(name: &'static str) -> Builder {
    let name = Mutex::new(Some(name));
    let mut builder = Builder::new_multi_thread();
    builder.thread_name_fn(move || name.lock().take().unwrap_or("link-resolve").into());
    builder.worker_threads(1).enable_all();
    builder
}

/// What a lane's thread does whenever it has run out of work. After a quiet spell it goes straight
/// back to its sockets; while it is busy, it first lets frames gather.
fn rest_between_polls(lane: Lane, gap: Duration, receiver: Arc<dyn Receiver>) -> impl Fn() {
    let next_poll = Mutex::new(Instant::now());
    move || {
        receiver.on_lull(lane);
        let mut next_poll = next_poll.lock();
        std::thread::sleep(next_poll.saturating_duration_since(Instant::now()));
        *next_poll = Instant::now() + gap;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_farthest_that_a_quorum_needs_are_sent_to_first() {
        let mut round_trips_ms = [2, 300, 80, 0, 160, 120, 40, 200, 20, 100];
        let round_trip = |&ms: &u64| (ms > 0).then(|| Duration::from_millis(ms));
        most_urgent_first(&mut round_trips_ms, 11, round_trip);
        assert_eq!(round_trips_ms, [200, 160, 120, 100, 80, 40, 20, 2, 300, 0]);

        let mut bare_quorum_ms = [2, 300, 80, 160, 120, 40, 200];
        most_urgent_first(&mut bare_quorum_ms, 11, round_trip);
        assert_eq!(bare_quorum_ms, [300, 200, 160, 120, 80, 40, 2]);
    }
}
