//! Scenarios drawn from a seed.
//!
//! Each seed also draws its own network, machines and limits, since one fixed setting would hide
//! the same bugs in every run. The faults stay within what Tidewater promises to survive: lies,
//! lost disks and anything that never ends strike only within one set of f validators. Accidents
//! that pass may strike anyone, even everyone.

use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_scenario::FaultKind::{self, *};
use tidewater_scenario::{Fault, FaultPlan, HotSpot, Wan, Who};
use tidewater_storage::Options;

use super::twins::Twins;
use super::{AFTERMATH_S, Scenario};

const ACCIDENTS: [FaultKind; 11] = [
    Crash, Crash, PowerLoss, PowerLoss, Pause, Partition, Partition, Loss, SlowDisk, FullDisk,
    ClockSkew,
];
const LOST_MEMORY: [FaultKind; 3] = [Wipe, Rollback, CorruptDisk];
pub(super) const LIES: [FaultKind; 26] = [
    Withhold,
    SwapData,
    SwapData,
    Flood,
    FloodWithinCap,
    JunkParcels,
    ReadHistory,
    Replay,
    Forge,
    Censor,
    SilentLeader,
    SlowLeader,
    StretchPatience,
    Stall,
    StallClosely,
    MisleadOne,
    SpoilElections,
    StrandOne,
    CancelKeys,
    ForgeTimeouts,
    FreezeTime,
    SplitVotes,
    SplitVotes,
    Equivocate,
    Equivocate,
    LieToClients,
];

/// Above this size a run is dear, so it is kept short and its network stays the reference.
const SMALL: usize = 16;
/// The time that a validator gets to have all of its history again.
const RECOVERY_S: f64 = 15.0;

impl Scenario {
    /// A scenario in which everything but the size of the committee comes from the seed.
    pub fn drawn(validators: usize, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(validators as u64);
        let mut scenario = Self::calm(validators, seed);
        (scenario.has_odd_clients, scenario.uses_sdk) = (true, seed % 2 == 1);
        scenario.parameters.max_deadline_ahead_ms = *pick(&[16_000, 30_000, 60_000], &mut random);
        scenario.parameters.max_batch_lifetime_ms = *pick(&[8_000, 30_000], &mut random);
        if validators <= SMALL {
            scenario = scenario.varied(&mut random);
        } else {
            scenario = scenario.shrunk(128);
            scenario.workload.rate_per_s = 8.0;
        }
        let mut draw = Draw::new(validators, random);
        if draw.max_faulty() > 0 && draw.random.random_ratio(1, 6) {
            scenario.twins = Twins::draw(validators, draw.horizon_s, &mut draw.random);
            scenario.workload.seconds = scenario.twins.length().as_secs_f64() + AFTERMATH_S;
            return scenario;
        }
        let is_rolling =
            validators <= SMALL && draw.max_faulty() > 0 && draw.random.random_ratio(1, 20);
        scenario.with_faults(if is_rolling { draw.rolling_plan() } else { draw.plan() })
    }

    fn varied(self, random: &mut ChaCha8Rng) -> Self {
        let mut scenario = self.shrunk(*pick(&[128, 1024], random));
        // Flooders are held to this, and the simulator has to execute all that they get through.
        let parameters = &mut scenario.parameters;
        parameters.author_rate_bytes_per_s = parameters.author_rate_bytes_per_s.min(60_000);
        parameters.author_window_bytes = parameters.author_window_bytes.min(200_000);
        parameters.author_window_batches =
            *pick(&[8, 32, parameters.author_window_batches], random);
        parameters.max_block_certificates = *pick(&[8, 1024, 1024], random);

        if random.random_ratio(1, 4) {
            scenario.wan = Wan::local();
        }
        scenario.hardware.jitter_us = *pick(&[200, 2_000, 30_000], random);
        scenario.hardware.most_stalled_frames = *pick(&[0, 200, 20_000], random);
        scenario.hardware.sync_us = *pick(&[100, 1_500, 10_000], random);
        scenario.hardware.work_us = *pick(&[100, 1_500, 10_000], random);
        if random.random_ratio(2, 3) {
            scenario.storage = Options::tiny();
        }
        scenario.cut_at(*pick(&[500, 1_500, 500_000], random));
        scenario.validator.join_lead = Duration::from_secs(*pick(&[2, 5, 60], random));
        if !scenario.seed.is_multiple_of(3) {
            scenario = scenario.with_blocks_in_memory(30);
        }
        let ordering = &mut scenario.validator.ordering;
        ordering.tenure = *pick(
            &[Duration::ZERO, Duration::from_secs(1), ordering.tenure, ordering.tenure],
            random,
        );

        scenario.workload.rate_per_s =
            *pick(&[4.0, 4.0, 10.0, 10.0, 10.0, 25.0, 25.0, 100.0], random);
        scenario.parameters =
            scenario.parameters.slowed_by(*pick(&[1.0, 1.0, 1.0, 2.0, 5.0], random));
        scenario.workload.wallets = *pick(&[3, 64], random);
        if random.random_ratio(1, 6) {
            scenario.workload.hot_spot = Some(HotSpot { validator: 0, neighbours: 0, share: 1.0 });
        }
        scenario
    }
}

/// Whether it counts among the f.
pub(super) fn is_grave(fault: &Fault) -> bool {
    fault.kind.is_malicious()
        || LOST_MEMORY.contains(&fault.kind)
        || fault.for_s.is_none() && !fault.kind.is_change()
}

pub(super) fn pick<'a, T>(choices: &'a [T], random: &mut ChaCha8Rng) -> &'a T {
    choices.choose(random).expect("there is a choice")
}

pub(super) struct Draw {
    pub validators: usize,
    /// Faults begin before this, and last about as long at most.
    horizon_s: f64,
    pub random: ChaCha8Rng,
}

impl Draw {
    pub fn new(validators: usize, random: ChaCha8Rng) -> Self {
        Self { validators, horizon_s: if validators <= SMALL { 10.0 } else { 5.0 }, random }
    }

    pub fn max_faulty(&self) -> usize {
        (self.validators - 1) / 3
    }

    fn plan(&mut self) -> FaultPlan {
        let grave_count = if self.max_faulty() > 0 { self.random.random_range(0..=3) } else { 0 };
        // Leaders change, so faults can be sure of the same leaders only if they begin together.
        let ambush_at_s = self.random.random_ratio(1, 2).then(|| self.moment());
        let mut faults: Vec<Fault> = (0..grave_count).map(|_| self.grave(ambush_at_s)).collect();
        for _ in 0..self.random.random_range(u32::from(faults.is_empty())..=3) {
            let mut accident = self.accident();
            // Bugs live where one fault strikes during the recovery from another.
            if let Some(earlier) = faults.last().filter(|_| self.random.random_ratio(1, 3)) {
                let recovery_s = earlier.at_s + earlier.for_s.unwrap_or(0.0);
                accident.at_s =
                    (recovery_s + self.random.random_range(0.0..1.5)).min(2.0 * self.horizon_s);
            }
            faults.push(accident);
        }
        if self.random.random_ratio(1, 5) {
            faults.extend(self.storm());
        }
        // Lies about the past are heard only by a validator that has to catch up.
        let lie = faults.iter().find(|fault| matches!(fault.kind, Withhold | SwapData | Forge));
        if let Some(at_s) = lie.map(|lie| lie.at_s) {
            let straggler = Who::Listed(vec![self.random.random_range(0..self.validators as u16)]);
            let for_s = self.random.random_range(0.4..0.8) * self.horizon_s;
            faults.push(Fault::new(Crash, straggler, at_s, Some(for_s)));
        }
        FaultPlan { faults }
    }

    /// Many short accidents, hard on each other's heels.
    fn storm(&mut self) -> Vec<Fault> {
        let mut at_s = self.moment();
        let count = self.random.random_range(4..12);
        let gust = |_| {
            let for_s = self.random.random_range(0.001..0.6);
            at_s += self.random.random_range(0.0..1.0);
            Fault { at_s, for_s: Some(for_s), ..self.accident() }
        };
        (0..count).map(gust).collect()
    }

    /// One set of f after another loses its disks, each after the last has had time to recover.
    /// In the end the log survives only as copies of copies.
    fn rolling_plan(&mut self) -> FaultPlan {
        let (size, most) = (self.validators, self.max_faulty());
        let loss = |turn: usize| {
            let victims = (turn * most..(turn + 1) * most).map(|index| (index % size) as u16);
            let fault = self.fault(&[Wipe, Wipe, Rollback], Who::Listed(victims.collect()));
            Fault { at_s: 6.0 + turn as f64 * RECOVERY_S, for_s: Some(0.5), ..fault }
        };
        FaultPlan { faults: (0..4).map(loss).collect() }
    }

    /// A fault that counts among the f.
    fn grave(&mut self, ambush_at_s: Option<f64>) -> Fault {
        let (kinds, endless_share): (&[FaultKind], f64) = match self.random.random_range(0..10) {
            0..6 => (&LIES, 0.6),
            6..9 => (&LOST_MEMORY, 0.0),
            _ => (&[Crash, Pause, Partition], 1.0),
        };
        let most = self.max_faulty();
        let count =
            if self.random.random_ratio(3, 4) { most } else { self.random.random_range(1..=most) };
        let who = if ambush_at_s.is_some() { Who::NextLeaders(count) } else { Who::Random(count) };
        let mut fault = self.fault(kinds, who);
        // Keys are chosen at genesis, when the next leaders are not known.
        if fault.kind == CancelKeys && ambush_at_s.is_some() {
            fault.kind = ForgeTimeouts;
        }
        fault.at_s = ambush_at_s.unwrap_or(fault.at_s);
        fault.for_s = fault.for_s.filter(|_| !self.random.random_bool(endless_share));
        fault
    }

    pub fn accident(&mut self) -> Fault {
        let count = self.random.random_range(1..=self.validators);
        let who = match self.random.random_range(0..6) {
            0 => Who::All,
            1 | 2 => Who::NextLeaders(count.min(self.max_faulty() + 1)),
            _ => Who::Listed((0..self.validators as u16).sample(&mut self.random, count)),
        };
        self.fault(&ACCIDENTS, who)
    }

    pub fn fault(&mut self, kinds: &[FaultKind], who: Who) -> Fault {
        let kind = *pick(kinds, &mut self.random);
        let longest_s = *pick(&[0.05, 0.4, 0.4, 1.2], &mut self.random) * self.horizon_s;
        let for_s = self.random.random_range(longest_s / 8.0..longest_s);
        let amounts: &[f64] = match kind {
            Loss => &[1.0, 10.0, 40.0, 70.0],
            SlowDisk => &[20.0, 100.0, 500.0, 3000.0],
            SlowCpu => &[30.0, 50.0, 80.0],
            FullDisk => &[0.0, 1.0, 140.0, 200.0, 280.0],
            CorruptDisk => &[1.0, 5.0, 40.0],
            ClockSkew => &[-5000.0, -1200.0, -400.0, 400.0, 1200.0, 5000.0],
            _ => &[],
        };
        Fault {
            amount: amounts.choose(&mut self.random).copied(),
            one_way: kind == Partition && self.random.random_ratio(1, 4),
            ..Fault::new(kind, who, self.moment(), Some(for_s))
        }
    }

    pub fn moment(&mut self) -> f64 {
        self.random.random_range(0.5..self.horizon_s)
    }
}
