//! Starts the threads of the links, and is the handle for sending.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tidewater_protocol::{Committee, Lane, ValidatorIndex};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

use crate::greeting::Greeter;
use crate::intake::MAX_OUTSIZE_REPAIRS;
use crate::listener::Listener;
use crate::rest::Rest;
use crate::stray::StrayCheck;
use crate::table::{SharedTable, TableMaker};
use crate::{Config, Frame, PeerStatistics, Receiver, Roster};

/// In the order of `Lane::ALL`.
const LANE_THREADS: [&str; 3] = ["link-control", "link-batches", "link-repair"];

/// Four for each member: its own and its guest's, at the published address and at a former one.
const MAX_LOOKUPS: usize = 4 * Committee::MAX_SIZE;

/// Why the links could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The secret key is not this validator's.
    #[error("the link key is not the one that the committee names for this validator")]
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
    table: SharedTable,
    maker: TableMaker,
    greeter: Arc<Greeter>,
    rests: [Arc<Rest>; 3],
    _runtimes: Vec<Runtime>,
}

impl Links {
    /// Starts listening and dialling. What arrives goes to `receiver`.
    pub fn start(config: Config, receiver: Arc<dyn Receiver>) -> Result<Self, StartError> {
        let count = |lane| if lane == Lane::Batches { config.batch_threads.get() } else { 1 };
        let threads = Lane::ALL.into_iter().flat_map(|it| (0..count(it)).map(move |n| (it, n)));
        let Config {
            network, roster, seeds, listener: port, congestion_control, poll_gaps, ..
        } = config;
        let rests = Lane::ALL.map(|it| Arc::new(Rest::new(poll_gaps[it as usize], count(it))));
        let (mut runtimes, mut lanes) = <(Vec<_>, [Vec<_>; 3])>::default();
        for (lane, number) in threads {
            let mut builder = thread(LANE_THREADS[lane as usize]);
            let (starter, idler) = (receiver.clone(), receiver.clone());
            let [rest, woken] = [(); 2].map(|()| rests[lane as usize].clone());
            builder.on_thread_start(move || starter.on_thread_start(lane));
            builder.on_thread_park(move || rest.take(number, || idler.on_idle(lane)));
            builder.on_thread_unpark(move || woken.on_woken(number));
            let runtime = builder.build()?;
            lanes[lane as usize].push(runtime.handle().clone());
            runtimes.push(runtime);
        }
        let maker = TableMaker {
            network,
            receiver: receiver.clone(),
            outsize_places: Arc::new(Semaphore::new(MAX_OUTSIZE_REPAIRS)),
            congestion_control: congestion_control.clone(),
            process: rand::random(),
            is_yielding: Default::default(),
            lanes,
            lookups: Default::default(),
        };
        let table = Arc::new(RwLock::new(maker.make(&roster, None)?));
        let greeter = Arc::new(Greeter::new(network, table.clone(), receiver, roster.epochs));
        let (process, is_yielding) = (maker.process, maker.is_yielding.clone());
        let stray_check = Arc::new(StrayCheck { table: table.clone(), process, is_yielding });
        let listener = Listener {
            table: table.clone(),
            greeter: greeter.clone(),
            stray_check: stray_check.clone(),
            congestion_control,
        };

        let accepting = thread("link-accept").build()?;
        port.set_nonblocking(true)?;
        let port = accepting.block_on(async { tokio::net::TcpListener::from_std(port) })?;
        accepting.spawn(listener.run(port));
        accepting.spawn(greeter.clone().run(seeds));
        accepting.spawn(stray_check.run());
        runtimes.push(accepting);
        Ok(Self { table, maker, greeter, rests, _runtimes: runtimes })
    }

    /// Changes the epoch, the guests or our own key. Peers that stay keep their connections.
    pub fn set_roster(&self, roster: Roster) -> Result<(), StartError> {
        let mut table = self.table.write();
        *table = self.maker.make(&roster, Some(&table))?;
        drop(table);
        self.greeter.learn(roster.epochs);
        Ok(())
    }

    /// Whether this validator is no member, and has seen that an accepted loss has undone its handovers.
    pub fn has_undone_handovers(&self) -> bool {
        self.greeter.is_undone.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Whether it has lately started, or met a member that lacks one, and none has confirmed them since.
    pub fn doubts_handovers(&self) -> bool {
        std::time::Instant::now() < *self.greeter.doubted_until.lock()
    }

    /// From now on, takes only a chain of handovers that leads through the one with this hash.
    pub fn pin(&self, handover: tidewater_protocol::Digest) {
        self.greeter.pin(handover);
    }

    /// Queues `frame` for `peer` without blocking. Returns false if it was dropped instead.
    pub fn send(&self, peer: ValidatorIndex, lane: Lane, frame: &Frame) -> bool {
        self.rests[lane as usize].on_queued();
        self.table.read().get(peer).is_some_and(|peer| peer.links.lane(lane).send(frame))
    }

    /// Queues `frame` for every member, and returns for how many it was not dropped.
    pub fn broadcast(&self, lane: Lane, frame: &Frame) -> usize {
        self.multicast(lane, |_| Some(frame))
    }

    /// The same, with a frame or none for each member.
    pub fn multicast<'a>(
        &self,
        lane: Lane,
        frame_for: impl Fn(ValidatorIndex) -> Option<&'a Frame>,
    ) -> usize {
        self.rests[lane as usize].on_queued();
        let table = self.table.read();
        let with_frame = |(index, peer)| Some((frame_for(index)?, peer));
        let mut peers: Vec<_> = table.members().filter_map(with_frame).collect();
        if lane == Lane::Batches {
            most_urgent_first(&mut peers, table.member_count, |(_, peer)| peer.live_round_trip());
        }
        peers.into_iter().filter(|(frame, peer)| peer.lane(lane).send(frame)).count()
    }

    /// Drops the messages that `is_stale` picks by their first bytes, for each member that they have
    /// not left for.
    pub fn withdraw(&self, lane: Lane, is_stale: impl Fn(&[u8]) -> bool) {
        self.table
            .read()
            .members()
            .for_each(|(_, peer)| peer.lane(lane).outbox.withdraw(&is_stale));
    }

    /// Has what is queued sent now. Otherwise it may wait for its lane's [gap](Config::poll_gaps).
    pub fn flush(&self) {
        self.rests.iter().for_each(|rest| rest.flush());
    }

    /// Stops reading one lane of `peer` for a time, after the frame that is under way. If the time
    /// is long, that frame is lost too, as is what the kernel has taken, and it takes no more.
    pub fn mute(&self, peer: ValidatorIndex, lane: Lane, time: Duration) {
        if let Some(peer) = self.table.read().get(peer) {
            peer.links.lane(lane).mute(time);
        }
    }

    /// Lets `peer` send this much more on `lane` than its rate allows, because we asked for it.
    pub fn invite(&self, peer: ValidatorIndex, lane: Lane, size_bytes: usize) {
        if let Some(peer) = self.table.read().get(peer) {
            peer.links.lane(lane).allowance.invite(size_bytes);
        }
    }

    /// A reading for every other member.
    pub fn statistics(&self) -> impl Iterator<Item = (ValidatorIndex, PeerStatistics)> + use<> {
        let table = self.table.read();
        let readings = table.members().map(|(index, peer)| (index, peer.statistics()));
        readings.collect::<Vec<_>>().into_iter()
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
    builder.worker_threads(1).max_blocking_threads(MAX_LOOKUPS).enable_all();
    builder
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
