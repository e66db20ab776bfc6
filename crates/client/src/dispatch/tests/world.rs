//! A dispatcher among imaginary validators, in virtual time.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidewater_protocol::{Parameters, TransferId};
use tidewater_rpc::{Reason, Refusal};

use crate::Failure;
use crate::dispatch::{CheckResult, Dispatcher, Order, Outgoing, Slot, Start, TICK, rearrange};

pub const LIFETIME_MS: u64 = 30_000;
const ROUND_TRIP_MS: u64 = 20;
const CALL_TIMEOUT_MS: u64 = 10_000;
const QUEUE_MS: u64 = 400;

#[derive(Clone, Copy, Debug)]
pub enum Conduct {
    Honest,
    /// Refuses connections.
    Dead,
    /// Takes everything and says nothing.
    Silent,
    /// Drops this percentage, but passes on the receipts that others earn.
    Censors(u64),
    /// Holds everything back for this long.
    DragsMs(u64),
    Refuses(Refusal),
    /// Works off so many a second, and refuses what does not fit in its queue.
    Carries(u64),
    Forges,
    /// Refuses only after this long.
    RefusesAfterMs(u64, Refusal),
    /// Takes everything, and closes the connection this long after the first.
    HangsUpAfterMs(u64),
    /// Says after this long that it no longer waits for the transfer.
    GivesUpAfterMs(u64),
    /// Takes everything, and lets one through this often.
    TricklesEveryMs(u64),
    /// Serves all but one transfer in fifty, the same for every liar, which it refuses or drops.
    Targets(Option<Refusal>),
    /// Calls itself busy for those transfers, and [carries](Self::Carries) the others.
    CarriesAllButTargets(u64),
}

enum Event {
    Commit(TransferId),
    Receipt(Slot, TransferId),
    Refusal(Slot, TransferId, Refusal),
    Dropped(Slot, TransferId),
    Disconnect(Slot),
    Forgery(Slot),
    Checked(Slot, CheckResult),
}

#[derive(Default)]
struct Fate {
    is_committed: bool,
    watchers: Vec<Slot>,
}

pub struct World {
    pub conduct: Vec<Conduct>,
    /// From a validator taking a transfer to its commit.
    pub latency_ms: Range<u64>,
    /// Nothing commits before this.
    pub stalled_until_ms: u64,
    /// Commits come only at multiples of this.
    pub block_interval_ms: u64,
    pub now_ms: u64,
    /// From handing a transfer in to its deadline.
    pub lifetime_ms: u64,
    /// Where first attempts are to go.
    pub home: Slot,
    /// Whether they must go there.
    pub is_via_home: bool,
    /// Whether the caller hands in again, as an outbox does, what is called "busy" in time.
    pub insists: bool,
    /// Every sending: when, and to whom.
    pub sendings: Vec<(u64, Slot)>,
    pub health_check_count: usize,
    /// Each slot adds this much to the round trip of a health check.
    pub ms_per_slot: u64,
    /// For each transfer, when it was handed in.
    pub submitted_at_ms: Vec<u64>,
    /// For each transfer that has ended, its latency or its failure.
    pub endings: BTreeMap<usize, Result<u64, Failure>>,
    pub failed_at_ms: BTreeMap<usize, u64>,
    pub dispatcher: Dispatcher<usize>,
    start: Instant,
    events: BTreeMap<u64, Vec<Event>>,
    fates: HashMap<TransferId, Fate>,
    /// For each validator, when it will have worked off its queue. Several clients may share it.
    pub idle_at_us: Rc<RefCell<Vec<u64>>>,
    /// For each validator, when it will next close the connection.
    hangs_up_at_ms: Vec<u64>,
    /// For each validator, when it will let the last of its transfers through.
    trickled_at_ms: Vec<u64>,
    rng: SmallRng,
}

impl World {
    pub fn new(size: usize, seed: u64) -> Self {
        Self::with_parameters(size, seed, &Parameters::for_committee_of(size))
    }

    pub fn with_parameters(size: usize, seed: u64, parameters: &Parameters) -> Self {
        let start = Instant::now();
        Self {
            conduct: vec![Conduct::Honest; size],
            latency_ms: 500..800,
            stalled_until_ms: 0,
            block_interval_ms: 1,
            now_ms: 0,
            lifetime_ms: LIFETIME_MS,
            home: 0,
            is_via_home: false,
            insists: false,
            sendings: Vec::new(),
            health_check_count: 0,
            ms_per_slot: 0,
            submitted_at_ms: Vec::new(),
            endings: BTreeMap::new(),
            failed_at_ms: BTreeMap::new(),
            dispatcher: Dispatcher::new(size, (size - 1) / 3, parameters, seed, start),
            start,
            events: BTreeMap::new(),
            fates: HashMap::new(),
            idle_at_us: Rc::new(RefCell::new(vec![0; size])),
            hangs_up_at_ms: vec![0; size],
            trickled_at_ms: vec![0; size],
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Hands in a transfer every `every_ms`, for `for_ms`.
    pub fn offer(&mut self, every_ms: u64, for_ms: u64) {
        for elapsed_ms in 0..for_ms {
            if elapsed_ms % every_ms == 0 {
                self.submit(self.submitted_at_ms.len());
            }
            self.step();
        }
    }

    /// Hands in `per_ms` transfers every millisecond, for `for_ms`.
    pub fn pour(&mut self, per_ms: usize, for_ms: u64) {
        for _ in 0..for_ms {
            (0..per_ms).for_each(|_| self.submit(self.submitted_at_ms.len()));
            self.step();
        }
    }

    /// Hands in the transfer that has this number.
    pub fn submit(&mut self, number: usize) {
        self.submit_signed(number, 0);
    }

    /// The same with one of several signatures.
    pub fn submit_signed(&mut self, number: usize, signature: u8) {
        self.submitted_at_ms.push(self.now_ms);
        self.hand_in(number, signature, self.submitted_at_ms.len() - 1);
    }

    fn hand_in(&mut self, number: usize, signature: u8, waiter: usize) {
        let mut id = TransferId([0; 32]);
        id.0[..8].copy_from_slice(&(number as u64).to_le_bytes());
        let order = Order {
            id,
            bytes: Bytes::from([&id.0[..], &[signature]].concat()),
            deadline: self.deadline(waiter),
            start: match self.is_via_home {
                true => Start::AllOf(vec![self.home]),
                false => Start::Prefer(Some(self.home)),
            },
            waiter,
        };
        self.dispatcher.submit(order, self.now());
    }

    fn deadline(&self, waiter: usize) -> Instant {
        self.start + Duration::from_millis(self.submitted_at_ms[waiter] + self.lifetime_ms)
    }

    /// Begins an epoch. What the validators that leave have not yet answered is lost.
    pub fn regroup(&mut self, former: &[Option<Slot>]) {
        let size = former.len();
        let renumber = |slot: &mut Slot| {
            former.iter().position(|it| *it == Some(*slot)).map(|new| *slot = new).is_some()
        };
        self.fates.values_mut().for_each(|fate| fate.watchers.retain_mut(renumber));
        for events in self.events.values_mut() {
            events.retain_mut(|event| match event {
                Event::Commit(_) => true,
                Event::Receipt(slot, _)
                | Event::Refusal(slot, ..)
                | Event::Dropped(slot, _)
                | Event::Disconnect(slot)
                | Event::Forgery(slot)
                | Event::Checked(slot, _) => renumber(slot),
            });
        }
        rearrange(&mut self.conduct, former, || Conduct::Honest);
        let (parameters, now) = (Parameters::for_committee_of(size), self.now());
        self.dispatcher.regroup(former, (size - 1) / 3, &parameters, now);
    }

    /// Every validator dies, and forgets what it has not committed.
    pub fn crash(&mut self) {
        self.conduct.fill(Conduct::Dead);
        self.events.values_mut().for_each(|due| due.retain(|it| matches!(it, Event::Checked(..))));
        self.fates.values_mut().for_each(|fate| fate.watchers.clear());
        (0..self.conduct.len()).for_each(|slot| self.after(1, Event::Disconnect(slot)));
    }

    /// Whether [`Conduct::Targets`] picks on the transfer that has this number.
    pub fn is_targeted(number: usize) -> bool {
        (number % 256).is_multiple_of(50)
    }

    /// Runs until every transfer has ended.
    pub fn drain(&mut self) {
        let limit_ms = self.now_ms + LIFETIME_MS + 7000;
        while !self.dispatcher.is_idle() {
            assert!(self.now_ms < limit_ms, "a transfer outlived its deadline");
            self.step();
        }
        assert_eq!(self.endings.len(), self.submitted_at_ms.len());
    }

    /// Among the transfers handed in from `from_ms` on, all of which must have a receipt.
    pub fn latency_ms(&self, quantile: f64, from_ms: u64) -> u64 {
        let counted = self.endings.iter().filter(|(n, _)| self.submitted_at_ms[**n] >= from_ms);
        let mut latencies: Vec<u64> = counted.map(|(_, ending)| ending.unwrap()).collect();
        latencies.sort_unstable();
        latencies[((latencies.len() - 1) as f64 * quantile) as usize]
    }

    /// Sendings beyond the first of each transfer, as a share of the transfers.
    pub fn repeats(&self) -> f64 {
        self.sendings.len() as f64 / self.submitted_at_ms.len() as f64 - 1.0
    }

    fn now(&self) -> Instant {
        self.start + Duration::from_millis(self.now_ms)
    }

    pub fn step(&mut self) {
        for event in self.events.remove(&self.now_ms).unwrap_or_default() {
            self.happen(event);
        }
        if self.now_ms.is_multiple_of(TICK.as_millis() as u64) {
            self.dispatcher.tick(self.now());
        }
        for Outgoing { slot, id, .. } in std::mem::take(&mut self.dispatcher.sends) {
            self.sendings.push((self.now_ms, slot));
            self.receive(slot, id);
        }
        for slot in std::mem::take(&mut self.dispatcher.health_checks) {
            self.health_check_count += 1;
            match self.conduct[slot] {
                Conduct::Silent => {
                    self.after(CALL_TIMEOUT_MS, Event::Checked(slot, CheckResult::Silent))
                }
                Conduct::Dead => {
                    self.after(ROUND_TRIP_MS, Event::Checked(slot, CheckResult::Silent))
                }
                Conduct::Refuses(refusal) | Conduct::RefusesAfterMs(_, refusal)
                    if refusal.reason == Reason::Behind =>
                {
                    self.after(ROUND_TRIP_MS, Event::Checked(slot, CheckResult::Behind));
                }
                _ => self.after(
                    ROUND_TRIP_MS + self.ms_per_slot * slot as u64,
                    Event::Checked(slot, CheckResult::Up),
                ),
            }
        }
        for (_, number, failure) in std::mem::take(&mut self.dispatcher.failures) {
            let is_busy = matches!(failure, Failure::Refused(it) if it.reason == Reason::Busy);
            if self.insists && is_busy && self.now() < self.deadline(number) {
                self.hand_in(number, 0, number);
            } else {
                self.failed_at_ms.insert(number, self.now_ms);
                self.end(number, Err(failure));
            }
        }
        self.now_ms += 1;
    }

    fn receive(&mut self, slot: Slot, id: TransferId) {
        let held_ms = match self.conduct[slot] {
            Conduct::Silent => return,
            Conduct::Dead => return self.after(ROUND_TRIP_MS, Event::Disconnect(slot)),
            Conduct::Forges => return self.after(ROUND_TRIP_MS, Event::Forgery(slot)),
            Conduct::Refuses(why) => {
                return self.after(ROUND_TRIP_MS, Event::Refusal(slot, id, why));
            }
            Conduct::RefusesAfterMs(delay_ms, why) => {
                return self.after(delay_ms, Event::Refusal(slot, id, why));
            }
            Conduct::HangsUpAfterMs(delay_ms) => return self.hang_up(slot, delay_ms),
            Conduct::GivesUpAfterMs(delay_ms) => {
                return self.after(delay_ms, Event::Dropped(slot, id));
            }
            Conduct::TricklesEveryMs(every_ms) => Some(self.join_trickle(slot, every_ms)),
            Conduct::Targets(_) if !Self::is_targeted(id.0[0].into()) => Some(0),
            Conduct::Targets(None) => None,
            Conduct::Targets(Some(why)) => {
                return self.after(ROUND_TRIP_MS, Event::Refusal(slot, id, why));
            }
            Conduct::CarriesAllButTargets(_) if Self::is_targeted(id.0[0].into()) => {
                let why = Refusal::busy(Duration::ZERO);
                return self.after(ROUND_TRIP_MS, Event::Refusal(slot, id, why));
            }
            Conduct::Carries(per_s) | Conduct::CarriesAllButTargets(per_s) => {
                match self.join_queue(slot, per_s) {
                    Ok(held_ms) => Some(held_ms),
                    Err(why) => return self.after(ROUND_TRIP_MS, Event::Refusal(slot, id, why)),
                }
            }
            Conduct::Censors(percent) if self.rng.random_range(0..100) < percent => None,
            Conduct::Honest | Conduct::Censors(_) => Some(0),
            Conduct::DragsMs(held_ms) => Some(held_ms),
        };
        let fate = self.fates.entry(id).or_default();
        if fate.is_committed {
            return self.after(ROUND_TRIP_MS, Event::Receipt(slot, id));
        }
        fate.watchers.push(slot);
        if let Some(held_ms) = held_ms {
            let latency_ms = self.rng.random_range(self.latency_ms.clone());
            let at_ms =
                (self.now_ms + held_ms + latency_ms).next_multiple_of(self.block_interval_ms);
            self.after(at_ms - self.now_ms, Event::Commit(id));
        }
    }

    /// How long the transfer waits there. The queue stands still while the network does.
    fn join_queue(&mut self, slot: Slot, per_s: u64) -> Result<u64, Refusal> {
        let moves_at_us = self.now_ms.max(self.stalled_until_ms) * 1000;
        let idle_at_us = &mut self.idle_at_us.borrow_mut()[slot];
        let served_at_us = (*idle_at_us).max(moves_at_us) + 1_000_000 / per_s;
        if served_at_us - moves_at_us > QUEUE_MS * 1000 {
            return Err(Refusal::busy(Duration::from_millis(QUEUE_MS / 2)));
        }
        *idle_at_us = served_at_us;
        Ok(served_at_us / 1000 - self.now_ms)
    }

    fn join_trickle(&mut self, slot: Slot, every_ms: u64) -> u64 {
        let served_at_ms = &mut self.trickled_at_ms[slot];
        *served_at_ms = self.now_ms.max(*served_at_ms + every_ms);
        *served_at_ms - self.now_ms
    }

    fn hang_up(&mut self, slot: Slot, delay_ms: u64) {
        if self.hangs_up_at_ms[slot] <= self.now_ms {
            self.hangs_up_at_ms[slot] = self.now_ms + delay_ms;
            self.after(delay_ms, Event::Disconnect(slot));
        }
    }

    fn happen(&mut self, event: Event) {
        let now = self.now();
        match event {
            Event::Commit(id) if self.now_ms < self.stalled_until_ms => {
                // The backlog takes two seconds to clear, in no particular order.
                let wait_ms = self.stalled_until_ms - self.now_ms + self.rng.random_range(0..2000);
                self.after(wait_ms, Event::Commit(id));
            }
            Event::Commit(id) => {
                let fate = self.fates.entry(id).or_default();
                fate.is_committed = true;
                for slot in std::mem::take(&mut fate.watchers) {
                    self.after(1, Event::Receipt(slot, id));
                }
            }
            Event::Receipt(slot, _) if matches!(self.conduct[slot], Conduct::Silent) => {}
            Event::Receipt(slot, id) => {
                let Some((waiter, other_callers)) = self.dispatcher.settled(slot, id, now) else {
                    return;
                };
                for number in std::iter::once(waiter).chain(other_callers) {
                    self.end(number, Ok(self.now_ms - self.submitted_at_ms[number]));
                }
            }
            Event::Refusal(slot, id, why) => {
                self.dispatcher.refused(slot, id, why, now);
            }
            Event::Dropped(slot, id) => {
                self.dispatcher.dropped(slot, id, now);
            }
            Event::Checked(slot, checked) => self.dispatcher.checked(slot, checked, now),
            Event::Disconnect(slot) => self.dispatcher.disconnected(slot, now),
            Event::Forgery(slot) => self.dispatcher.lied(slot, now),
        }
    }

    fn after(&mut self, delay_ms: u64, event: Event) {
        self.events.entry(self.now_ms + delay_ms).or_default().push(event);
    }

    fn end(&mut self, number: usize, ending: Result<u64, Failure>) {
        assert!(self.endings.insert(number, ending).is_none(), "a transfer ended twice");
    }
}
