//! How much may be in flight: a little, plus what has lately come through (D4).
//!
//! By Little's law this holds the delay near its target at whatever rate the
//! network can carry, and while the delay is shorter the window grows.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_protocol::Uptime;

/// Completions this close together are remembered as one.
const GRAIN: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Window {
    in_flight_bytes: u64,
    completed: VecDeque<(Uptime, u64)>,
    completed_bytes: u64,
}

impl Window {
    pub fn in_flight_bytes(&self) -> u64 {
        self.in_flight_bytes
    }

    pub fn completed_bytes(&self) -> u64 {
        self.completed_bytes
    }

    /// What may be in flight, in a window that starts at `initial_bytes`.
    pub fn size_bytes(&self, initial_bytes: u64) -> u64 {
        initial_bytes.max(self.completed_bytes + initial_bytes / 3)
    }

    pub fn sent(&mut self, bytes: u64) {
        self.in_flight_bytes += bytes;
    }

    pub fn lost(&mut self, bytes: u64) {
        self.in_flight_bytes -= bytes;
    }

    pub fn completed(&mut self, now: Uptime, bytes: u64) {
        self.in_flight_bytes -= bytes;
        self.completed_bytes += bytes;
        match self.completed.back_mut() {
            Some((at, sum)) if now.since(*at) < GRAIN => *sum += bytes,
            _ => self.completed.push_back((now, bytes)),
        }
    }

    pub fn forget_before(&mut self, time: Uptime) {
        while let Some((_, bytes)) = self.completed.pop_front_if(|(at, _)| *at < time) {
            self.completed_bytes -= bytes;
        }
    }
}
