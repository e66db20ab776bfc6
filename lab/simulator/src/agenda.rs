//! What happens next, in virtual time.
//!
//! Events come out in order of time, rounded up to a tick, and within a tick in the order in which
//! they were scheduled. A hundred validators exchange a million messages a second, so the near
//! future is a ring of queues and not a heap.

use std::collections::{BTreeMap, VecDeque};

use tidewater_protocol::Timestamp;

const TICK_US: u64 = 100;
const RING_TICKS: u64 = 4096;
/// Room for more than this in a tick is given back, or every slot would grow to the largest burst.
const USUAL_EVENTS: usize = 256;

/// The events still to come, and the one true clock.
pub struct Agenda<E> {
    tick: u64,
    ring: Vec<VecDeque<E>>,
    beyond_ring: BTreeMap<u64, VecDeque<E>>,
}

impl<E> Agenda<E> {
    pub fn new(now: Timestamp) -> Self {
        let ring = (0..RING_TICKS).map(|_| VecDeque::new()).collect();
        Self { tick: now.0 / TICK_US, ring, beyond_ring: BTreeMap::new() }
    }

    pub fn now(&self) -> Timestamp {
        Timestamp(self.tick * TICK_US)
    }

    /// A time in the past means now.
    pub fn schedule(&mut self, at: Timestamp, event: E) {
        let tick = at.0.div_ceil(TICK_US).max(self.tick);
        if tick - self.tick < RING_TICKS {
            self.slot(tick).push_back(event);
        } else {
            self.beyond_ring.entry(tick).or_default().push_back(event);
        }
    }

    /// Advances the clock to the next event, or to `limit` if there is none until then.
    pub fn next_until(&mut self, limit: Timestamp) -> Option<E> {
        loop {
            if let Some(event) = self.slot(self.tick).pop_front() {
                return Some(event);
            }
            if self.now() >= limit {
                return None;
            }
            // The slot just emptied stands for the tick that now comes within reach.
            self.slot(self.tick).shrink_to(USUAL_EVENTS);
            let reached = self.tick + RING_TICKS;
            if let Some(entry) = self.beyond_ring.first_entry().filter(|far| *far.key() == reached)
            {
                self.ring[(reached % RING_TICKS) as usize] = entry.remove();
            }
            self.tick += 1;
        }
    }

    fn slot(&mut self, tick: u64) -> &mut VecDeque<E> {
        &mut self.ring[(tick % RING_TICKS) as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn events_keep_their_order_inside_and_beyond_the_ring() {
        let far = Timestamp(RING_TICKS * TICK_US + 500);
        let mut agenda = Agenda::new(Timestamp(0));
        agenda.schedule(far, "far, first");
        agenda.schedule(Timestamp(950), "near");
        assert_eq!(agenda.next_until(far), Some("near"));
        assert_eq!(agenda.now(), Timestamp(1000));
        agenda.schedule(far, "far, second");
        agenda.schedule(Timestamp(0), "overdue");
        let rest: Vec<_> = std::iter::from_fn(|| agenda.next_until(far)).collect();
        assert_eq!(rest, ["overdue", "far, first", "far, second"]);
        assert_eq!(agenda.now(), far);
    }
}
