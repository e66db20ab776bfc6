//! Seeded plots: f validators do as they please, for ever, and every transfer still gets through.
//!
//! `PLOTS=0..100000 cargo test --release -p tidewater-client --lib plots -- --nocapture` runs more.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tidewater_rpc::{Reason, Refusal};

use super::world::{Conduct, World};

const USUAL_SEEDS: Range<u64> = 0..400;
const LOAD_MS: u64 = 12_000;
/// F12, for up to 100 validators whose transfers take under a timeout.
const LONGEST_WAIT_MS: u64 = 20_000;

struct Plot {
    world: World,
    liars: Vec<usize>,
    /// Whether the liars all do the same.
    is_concerted: bool,
    /// How often they change their minds.
    turn_ms: u64,
    /// When the honest validators have troubles of their own.
    trouble_ms: Range<u64>,
    rng: SmallRng,
}

impl Plot {
    fn draw(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let size = *[4, 7, 16, 31, 100].choose(&mut rng).unwrap();
        let mut liars: Vec<usize> = (0..size).collect();
        // Otherwise they are those that the client likes best.
        if rng.random_ratio(1, 4) {
            liars.shuffle(&mut rng);
        }
        liars.truncate((size - 1) / 3);
        let trouble_at_ms = rng.random_range(0..5000);
        let trouble_for_ms = if rng.random() { rng.random_range(1..5000) } else { 0 };
        Self {
            world: World::new(size, seed),
            liars,
            is_concerted: rng.random(),
            turn_ms: *[100, 700, 2500, 6000, u64::MAX].choose(&mut rng).unwrap(),
            trouble_ms: trouble_at_ms..trouble_at_ms + trouble_for_ms,
            rng,
        }
    }

    /// Gives the longest that a transfer waited while the honest validators were willing.
    fn run(&mut self) -> u64 {
        let (every_ms, at_once) =
            *[(2, 1), (25, 1), (3000, 1), (LOAD_MS, 1), (5000, 500)].choose(&mut self.rng).unwrap();
        while self.world.now_ms < LOAD_MS || self.world.endings.len() < self.submitted() {
            self.direct();
            if self.world.now_ms < LOAD_MS && self.world.now_ms.is_multiple_of(every_ms) {
                (0..at_once).for_each(|_| self.world.submit(self.submitted()));
            }
            self.world.step();
        }
        let willing_from_ms = if self.trouble_ms.is_empty() { 0 } else { self.trouble_ms.end };
        let waits_ms = self.world.endings.iter().map(|(number, ending)| {
            let excused_ms = willing_from_ms.saturating_sub(self.world.submitted_at_ms[*number]);
            ending.map_or(u64::MAX, |latency_ms| latency_ms.saturating_sub(excused_ms))
        });
        waits_ms.max().unwrap()
    }

    fn submitted(&self) -> usize {
        self.world.submitted_at_ms.len()
    }

    fn direct(&mut self) {
        let now_ms = self.world.now_ms;
        if now_ms.is_multiple_of(self.turn_ms) {
            let agreed = self.is_concerted.then(|| misdeed(&mut self.rng));
            for &liar in &self.liars {
                self.world.conduct[liar] = agreed.unwrap_or_else(|| misdeed(&mut self.rng));
            }
        }
        if now_ms == self.trouble_ms.end {
            self.set_honest(Conduct::Honest);
        } else if now_ms == self.trouble_ms.start {
            match trouble(&mut self.rng) {
                Some(conduct) => self.set_honest(conduct),
                None => self.world.stalled_until_ms = self.trouble_ms.end,
            }
        }
    }

    fn set_honest(&mut self, conduct: Conduct) {
        let honest = (0..self.world.conduct.len()).filter(|slot| !self.liars.contains(slot));
        honest.for_each(|slot| self.world.conduct[slot] = conduct);
    }
}

fn misdeed(rng: &mut SmallRng) -> Conduct {
    let reasons = [Reason::Busy, Reason::Behind, Reason::DeadlinePassed, Reason::BadSignature];
    let rest = Duration::from_millis(*[0, 1, 200, 1000, 3_600_000].choose(rng).unwrap());
    let refusal = Refusal { reason: *reasons.choose(rng).unwrap(), retry_after: rest };
    let delay_ms = *[1, 300, 1100, 2500, 9000].choose(rng).unwrap();
    let misdeeds = [
        Conduct::Honest,
        Conduct::Dead,
        Conduct::Silent,
        Conduct::Forges,
        Conduct::Censors(100),
        Conduct::Censors(rng.random_range(1..100)),
        Conduct::DragsMs(delay_ms),
        Conduct::Carries(rng.random_range(3..100)),
        Conduct::Refuses(refusal),
        Conduct::RefusesAfterMs(delay_ms, refusal),
        Conduct::HangsUpAfterMs(delay_ms),
        Conduct::GivesUpAfterMs(delay_ms),
        Conduct::TricklesEveryMs(delay_ms / 4 + 5),
        Conduct::Targets(Some(refusal)),
        Conduct::Targets(None),
    ];
    *misdeeds.choose(rng).unwrap()
}

/// What may befall all honest validators for a while. `None` is a stall.
fn trouble(rng: &mut SmallRng) -> Option<Conduct> {
    let troubles = [
        None,
        Some(Conduct::Dead),
        Some(Conduct::Censors(100)),
        Some(Conduct::DragsMs(3000)),
        Some(Conduct::Refuses(Refusal::busy(Duration::from_millis(250)))),
        Some(Conduct::Refuses(Refusal::behind(Duration::from_secs(1)))),
    ];
    *troubles.choose(rng).unwrap()
}

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("PLOTS") else { return USUAL_SEEDS };
    let (from, to) = text.split_once("..").unwrap();
    from.parse().unwrap()..to.parse().unwrap()
}

#[test]
fn f12_whatever_f_validators_do_every_transfer_gets_its_receipt_in_time() {
    let mut waits_ms: Vec<(u64, u64)> =
        seeds().map(|seed| (Plot::draw(seed).run(), seed)).collect();
    waits_ms.sort_unstable();
    let at_percent = |percent: usize| waits_ms[(waits_ms.len() - 1) * percent / 100];
    println!("longest wait in ms, and its seed: {:?}", [50, 90, 99, 100].map(at_percent));
    let late = &waits_ms[waits_ms.partition_point(|(ms, _)| *ms <= LONGEST_WAIT_MS)..];
    assert!(late.is_empty(), "{} plots: {late:?}", late.len());
}

/// In these the whole backlog has had setbacks. They took 17 and 20 s while that earned no room.
#[test]
fn f4_windows_widen_also_for_transfers_that_went_to_several_endpoints() {
    assert!([3834, 21061].into_iter().all(|seed| Plot::draw(seed).run() < 10_000));
}

/// The liars of most plots are then two thirds of the nearer half, which F1 prefers.
#[test]
fn f12_liars_hold_no_transfer_back_by_being_the_nearest() {
    let wait_ms = |seed| {
        let mut plot = Plot::draw(seed);
        plot.world.ms_per_slot = 200 / plot.world.conduct.len() as u64;
        (plot.run(), seed)
    };
    let (longest_ms, seed) = seeds().map(wait_ms).max().unwrap();
    println!("longest wait: {longest_ms} ms, in seed {seed}");
    assert!(longest_ms <= LONGEST_WAIT_MS);
}
