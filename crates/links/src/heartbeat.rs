//! Tells a dead peer from a quiet one, and measures the round trip on the way.
//!
//! Only the control lane has a heartbeat, and the other lanes share its fate: that costs an idle
//! validator a third as much. TCP's own keepalive would not do, because the kernel of a frozen
//! process, or a proxy in between, goes on answering.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::time::MissedTickBehavior;

use crate::Frame;
use crate::outbox::Outbox;

const BEAT: Duration = Duration::from_secs(1);
const BEATS_PER_PING: usize = 2;
/// Beats are counted, not seconds, so that a pause of our own is not held against the peer.
const SILENT_BEATS_UNTIL_DEAD: u32 = 5;

/// The heartbeat of one connection.
#[derive(Default)]
pub(crate) struct Heartbeat {
    has_heard: AtomicBool,
    is_throttled: AtomicBool,
    unanswered_ping: Mutex<Option<Instant>>,
}

impl Heartbeat {
    pub(crate) fn on_heard(&self) {
        self.has_heard.store(true, Relaxed);
    }

    /// While we do not read, the silence is ours.
    pub(crate) fn set_throttled(&self, is_throttled: bool) {
        self.is_throttled.store(is_throttled, Relaxed);
    }

    /// Returns the round trip, if a ping was waiting for its answer.
    pub(crate) fn on_pong(&self) -> Option<Duration> {
        Some(self.unanswered_ping.lock().take()?.elapsed())
    }

    /// Pings the peer, and returns once it has been silent for too long.
    pub(crate) async fn until_dead(&self, outbox: &Outbox) {
        let mut beats = tokio::time::interval(BEAT);
        beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut silent_beats = 0;
        for phase in (0..BEATS_PER_PING).cycle() {
            beats.tick().await;
            let is_alive = self.has_heard.swap(false, Relaxed) || self.is_throttled.load(Relaxed);
            silent_beats = if is_alive { 0 } else { silent_beats + 1 };
            if silent_beats >= SILENT_BEATS_UNTIL_DEAD {
                return;
            }
            if phase == 0 && outbox.push(&Frame::PING) {
                self.unanswered_ping.lock().get_or_insert_with(Instant::now);
            }
        }
    }
}
