//! The time that the validator is told.

use std::sync::Arc;
use std::time::{Instant, SystemTime};

use parking_lot::Mutex;
use tidewater_protocol::Timestamp;

/// A source of calendar time, which may jump either way.
pub type WallClock = Arc<dyn Fn() -> SystemTime + Send + Sync>;

/// Follows the wall clock, but never goes back and never stands still.
///
/// After the wall clock is set back, this one runs at half speed until they meet again. Simply
/// waiting for it would freeze every timeout meanwhile.
pub(crate) struct Clock {
    wall: WallClock,
    /// The last reading at which the two agreed.
    anchor: Mutex<(Timestamp, Instant)>,
}

impl Clock {
    pub(crate) fn new(wall: WallClock) -> Self {
        Self { anchor: Mutex::new((wall().into(), Instant::now())), wall }
    }

    pub(crate) fn now(&self) -> Timestamp {
        let mut anchor = self.anchor.lock();
        let (wall, instant) = (Timestamp::from((self.wall)()), Instant::now());
        let slowest = anchor.0 + (instant - anchor.1) / 2;
        if wall >= slowest {
            *anchor = (wall, instant);
        }
        wall.max(slowest)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn it_keeps_running_when_the_wall_clock_is_set_back_and_follows_it_forward() {
        let hour = Duration::from_secs(3600);
        let start = SystemTime::now();
        let wall = Arc::new(Mutex::new(start));
        let source = wall.clone();
        let clock = Clock::new(Arc::new(move || *source.lock()));

        let before = clock.now();
        *wall.lock() = start - hour;
        std::thread::sleep(Duration::from_millis(10));
        assert!(clock.now().since(before) >= Duration::from_millis(4));

        *wall.lock() = start + hour;
        assert_eq!(clock.now(), Timestamp::from(start + hour));
    }
}
