//! The transfers that wait for another turn.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidewater_protocol::TransferId;

/// How often the dispatcher looks at the clock while transfers are out.
pub(crate) const TICK: Duration = Duration::from_millis(20);

pub(super) struct Schedule {
    /// By the number of the tick at which their turn comes.
    waiting: BTreeMap<u128, Vec<TransferId>>,
    started_at: Instant,
    rng: SmallRng,
}

impl Schedule {
    pub fn new(seed: u64, now: Instant) -> Self {
        Self { waiting: BTreeMap::new(), started_at: now, rng: SmallRng::seed_from_u64(seed) }
    }

    /// The wait is stretched at random, so that those refused together do not return together.
    pub fn add(&mut self, id: TransferId, wait: Duration, now: Instant) {
        let due = now + wait.mul_f32(self.rng.random_range(1.0..1.5));
        self.waiting.entry(self.tick_after(due)).or_default().push(id);
    }

    pub fn take_due(&mut self, now: Instant) -> impl Iterator<Item = TransferId> + use<> {
        let later = self.waiting.split_off(&self.tick_after(now));
        std::mem::replace(&mut self.waiting, later).into_values().flatten()
    }

    fn tick_after(&self, at: Instant) -> u128 {
        (at - self.started_at).as_millis() / TICK.as_millis() + 1
    }
}
