//! Tells a dead peer from a quiet one, and measures the round trip on the way.
//!
//! Only the control lane's silence counts, and the other lanes are closed with it: a peer may rightly
//! stop reading those. They are only kept from being idle. TCP's own keepalive would not do, because
//! the kernel of a frozen process, or a proxy in between, goes on answering.

use std::convert::Infallible;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::time::{Interval, MissedTickBehavior};

use crate::Frame;
use crate::outbox::Outbox;

const BEAT: Duration = Duration::from_secs(1);
/// A peer that we hear from anyway is pinged only this often, for the round trip's sake.
const BEATS_PER_MEASUREMENT: usize = 10;
const SILENT_BEATS_UNTIL_PING: u32 = 2;
/// Beats are counted, not seconds, so that a pause of our own is not held against the peer.
const SILENT_BEATS_UNTIL_DEAD: u32 = 5;
/// Far less than a firewall takes to forget a flow.
const BEATS_PER_KEEPALIVE: u32 = 4;

/// All connections beat in step, and so share one wake-up.
static FIRST_BEAT: LazyLock<Instant> = LazyLock::new(Instant::now);

/// The heartbeat of one connection.
pub(crate) struct Heartbeat {
    has_heard: AtomicBool,
    is_throttled: AtomicBool,
    unanswered_ping: Mutex<Option<Instant>>,
}

impl Heartbeat {
    /// The handshake counts as having heard from the peer.
    pub(crate) fn new() -> Self {
        Self { has_heard: true.into(), is_throttled: false.into(), unanswered_ping: None.into() }
    }

    pub(crate) fn on_heard(&self) {
        self.has_heard.store(true, Relaxed);
    }

    /// While we do not read from a peer, its silence does not count.
    pub(crate) fn set_throttled(&self, is_throttled: bool) {
        self.is_throttled.store(is_throttled, Relaxed);
    }

    /// Notes that a ping is being sent, and says so, unless one is still unanswered.
    pub(crate) fn begin_ping(&self, now: Instant) -> bool {
        let mut unanswered = self.unanswered_ping.lock();
        let is_first = unanswered.is_none();
        unanswered.get_or_insert(now);
        is_first
    }

    /// Returns the round trip, if a ping was waiting for its answer.
    pub(crate) fn on_pong(&self) -> Option<Duration> {
        Some(self.unanswered_ping.lock().take()?.elapsed())
    }

    /// Pings a peer that is quiet. If the path is dead, the kernel then ends the connection.
    pub(crate) async fn keep_alive(&self, outbox: &Outbox) -> Infallible {
        let mut beats = beats(BEATS_PER_KEEPALIVE * BEAT);
        loop {
            beats.tick().await;
            if !self.has_heard.swap(false, Relaxed) && outbox.push(&Frame::PING) {
                self.begin_ping(Instant::now());
            }
        }
    }

    /// Pings the peer, and returns once it has been silent for too long.
    pub(crate) async fn until_dead(&self, outbox: &Outbox) {
        let (mut beats, mut silent_beats) = (beats(BEAT), 0);
        for phase in (0..BEATS_PER_MEASUREMENT).cycle() {
            beats.tick().await;
            let is_alive = self.has_heard.swap(false, Relaxed) || self.is_throttled.load(Relaxed);
            silent_beats = if is_alive { 0 } else { silent_beats + 1 };
            if silent_beats >= SILENT_BEATS_UNTIL_DEAD {
                return;
            }
            let is_due = phase == 0 || silent_beats >= SILENT_BEATS_UNTIL_PING;
            if is_due && outbox.push(&Frame::PING) {
                self.begin_ping(Instant::now());
            }
        }
    }
}

fn beats(period: Duration) -> Interval {
    let mut beats = tokio::time::interval_at((*FIRST_BEAT).into(), period);
    beats.set_missed_tick_behavior(MissedTickBehavior::Skip);
    beats
}
