//! Noticing that repair or a reader of the scrub hangs, as on a read that never ends (W15).

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;

/// A step that takes longer waits for something that hangs. The archive's timeouts are far shorter.
const LONGEST_STEP: Duration = Duration::from_secs(300);

/// When one worker was first seen in its present step.
#[derive(Default)]
pub(crate) struct Pulse(Mutex<Option<Duration>>);

impl Pulse {
    pub fn on_step(&self) {
        *self.0.lock() = None;
    }
}

#[derive(Default)]
pub(crate) struct Pulses(Mutex<Vec<Weak<Pulse>>>);

impl Pulses {
    /// A worker is watched for as long as it keeps this.
    pub fn add(&self) -> Arc<Pulse> {
        let pulse = Arc::default();
        self.0.lock().push(Arc::downgrade(&pulse));
        pulse
    }

    pub fn is_any_hung(&self, now: Duration) -> bool {
        let since = |pulse: Arc<Pulse>| *pulse.0.lock().get_or_insert(now);
        let oldest = self.0.lock().iter().filter_map(Weak::upgrade).map(since).min();
        oldest.is_some_and(|since| since + LONGEST_STEP <= now)
    }
}
