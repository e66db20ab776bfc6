//! The state of one lane to one peer, which outlives its connections.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_protocol::{Epoch, Lane, ValidatorIndex};
use tokio::sync::{Notify, Semaphore, watch};

use crate::incumbent::{Incumbent, Verdict};
use crate::intake::Allowance;
use crate::outbox::Outbox;
use crate::tls::Identity;
use crate::{Frame, LaneLimits, LaneStatistics, PeerStatistics, Receiver};

/// A mute of at least this length also shuts the lane, which costs a new connection afterwards.
const MIN_MUTE_TO_SHUT: Duration = Duration::from_secs(20);

/// The three lanes to one peer.
pub(crate) struct PeerLinks {
    place: Mutex<Place>,
    /// Replaced under the lock of `place`.
    pub(crate) terms: watch::Sender<Terms>,
    pub(crate) receiver: Arc<dyn Receiver>,
    /// Shared by all peers.
    pub(crate) outsize_places: Arc<Semaphore>,
    pub(crate) round_trip: Mutex<Option<Duration>>,
    /// Ends the connections of all lanes.
    pub(crate) reset: Notify,
    /// Whether the roster has it beyond the committee.
    pub(crate) is_guest: watch::Sender<bool>,
    incumbent: Mutex<Incumbent>,
    duplicate_connections: AtomicU64,
    lanes: [Link; 3],
}

/// What the roster says of us and one peer.
#[derive(Clone)]
pub(crate) struct Terms {
    pub(crate) epoch: Epoch,
    pub(crate) own: Arc<Identity>,
    pub(crate) peers_key: [u8; 32],
    /// Whether it is the peer that dials.
    pub(crate) is_caller: bool,
}

struct Place {
    /// The peer's, in our epoch.
    index: ValidatorIndex,
    /// The epoch of the peer's last frame.
    heard: Option<Epoch>,
    /// Whether a frame of our epoch has come since we entered it, or since the peer last connected.
    is_in_step: bool,
}

pub(crate) struct Link {
    pub(crate) outbox: Outbox,
    pub(crate) allowance: Allowance,
    /// Until when not even the kernel is to take the peer's bytes.
    pub(crate) shut_until: watch::Sender<Instant>,
    pub(crate) frame_limit_bytes: usize,
    pub(crate) counters: Counters,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub(crate) sent_bytes: AtomicU64,
    pub(crate) received_bytes: AtomicU64,
    pub(crate) throttled_us: AtomicU64,
    connections: AtomicU64,
    dropped_frames: AtomicU64,
}

/// Marks a lane as up for as long as it lives.
pub(crate) struct Up<'a>(&'a Link);

impl PeerLinks {
    pub(crate) fn new(
        terms: Terms,
        index: ValidatorIndex,
        limits: [LaneLimits; 3],
        to: Arc<dyn Receiver>,
        outsize_places: Arc<Semaphore>,
    ) -> Self {
        let lanes = limits.map(Link::new);
        Self {
            place: Mutex::new(Place { index, heard: None, is_in_step: terms.epoch == Epoch(0) }),
            terms: watch::Sender::new(terms),
            receiver: to,
            outsize_places,
            round_trip: Mutex::new(None),
            reset: Notify::new(),
            is_guest: watch::Sender::new(false),
            incumbent: Mutex::default(),
            duplicate_connections: AtomicU64::new(0),
            lanes,
        }
    }

    pub(crate) fn id(&self) -> ValidatorIndex {
        self.place.lock().index
    }

    /// Gives the peer its terms and its index under a new roster.
    pub(crate) fn reseat(&self, terms: Terms, index: ValidatorIndex, limits: [LaneLimits; 3]) {
        let mut place = self.place.lock();
        let old = self.terms.send_replace(terms.clone());
        place.is_in_step &= old.epoch == terms.epoch;
        place.index = index;
        drop(place);
        for (link, limits) in self.lanes.iter().zip(limits) {
            // The proof of a new key goes ahead of the next frame, and the peer waits for it.
            if old.own.public_key() != terms.own.public_key() {
                link.outbox.push(&Frame::PING);
            }
            link.outbox.set_limit(limits.outbox_bytes);
            link.allowance.set_limits(&limits);
        }
    }

    /// What a leaver has yet to be pushed is dropped. It fetches what it lacks.
    pub(crate) fn set_guest(&self, is_guest: bool) {
        if !self.is_guest.send_replace(is_guest) && is_guest {
            self.lane(Lane::Batches).outbox.clear();
        }
    }

    /// Notes the epoch of a frame, and gives the peer's index if that is our epoch too.
    pub(crate) fn on_heard_in(&self, epoch: Epoch) -> Option<ValidatorIndex> {
        let mut place = self.place.lock();
        place.heard = Some(epoch);
        if epoch != self.terms.borrow().epoch {
            return None;
        }
        let (index, was_in_step) = (place.index, std::mem::replace(&mut place.is_in_step, true));
        drop(place);
        if !was_in_step {
            self.receiver.on_connected(index);
        }
        Some(index)
    }

    /// The epoch that the peer says it is in, if it is connected and has sent anything.
    pub(crate) fn epoch(&self) -> Option<Epoch> {
        let heard = self.place.lock().heard;
        heard.filter(|_| self.is_connected())
    }

    /// Whether the process with this id may connect in the peer's name.
    pub(crate) fn admits(&self, process: u64) -> bool {
        let is_up = self.lane(Lane::Control).outbox.is_open();
        let verdict = self.incumbent.lock().judge(Instant::now(), process, is_up);
        if verdict != Verdict::Accept && self.duplicate_connections.fetch_add(1, Relaxed) == 0 {
            tracing::error!(peer = %self.id(), "two processes are using this peer's key");
        }
        verdict != Verdict::Refuse
    }

    pub(crate) fn lane(&self, lane: Lane) -> &Link {
        &self.lanes[lane as usize]
    }

    pub(crate) fn mark_up(&self, lane: Lane) -> Up<'_> {
        let link = self.lane(lane);
        link.outbox.open();
        // It may have restarted in an older epoch, and would then drop what we send now.
        // The receiver must also hear of a new process before it gets that one's first batch (D6).
        self.place.lock().is_in_step = false;
        link.counters.connections.fetch_add(1, Relaxed);
        if self.is_connected() {
            tracing::debug!(peer = %self.id(), "connected");
            self.receiver.on_connected(self.id());
        }
        Up(link)
    }

    pub(crate) fn is_connected(&self) -> bool {
        self.lanes.iter().all(|link| link.outbox.is_open())
    }

    pub(crate) fn live_round_trip(&self) -> Option<Duration> {
        self.round_trip.lock().filter(|_| self.is_connected())
    }

    pub(crate) fn statistics(&self) -> PeerStatistics {
        PeerStatistics {
            round_trip: self.live_round_trip(),
            duplicate_connections: self.duplicate_connections.load(Relaxed),
            lanes: self.lanes.each_ref().map(Link::statistics),
        }
    }
}

impl Link {
    fn new(limits: LaneLimits) -> Self {
        Self {
            outbox: Outbox::new(limits.outbox_bytes),
            allowance: Allowance::new(&limits),
            shut_until: watch::Sender::new(Instant::now()),
            frame_limit_bytes: limits.frame_bytes,
            counters: Counters::default(),
        }
    }

    pub(crate) fn send(&self, frame: &Frame) -> bool {
        let is_queued = frame.message_bytes() <= self.frame_limit_bytes && self.outbox.push(frame);
        if !is_queued {
            self.counters.dropped_frames.fetch_add(1, Relaxed);
        }
        is_queued
    }

    pub(crate) fn mute(&self, time: Duration) {
        self.allowance.suspend(time);
        if time >= MIN_MUTE_TO_SHUT {
            self.shut_until.send_replace(Instant::now() + time);
        }
    }

    fn statistics(&self) -> LaneStatistics {
        LaneStatistics {
            is_up: self.outbox.is_open(),
            connections: self.counters.connections.load(Relaxed),
            sent_bytes: self.counters.sent_bytes.load(Relaxed),
            received_bytes: self.counters.received_bytes.load(Relaxed),
            dropped_frames: self.counters.dropped_frames.load(Relaxed),
            outbox_bytes: self.outbox.size_bytes() as u64,
            intake_bytes: self.allowance.taken_bytes() as u64,
            throttled: Duration::from_micros(self.counters.throttled_us.load(Relaxed)),
        }
    }
}

impl Drop for Up<'_> {
    fn drop(&mut self) {
        self.0.outbox.close();
    }
}
