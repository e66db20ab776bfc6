//! Coded seeds: wide seeds whose networks code their history within seconds.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_protocol::AddedParameter::{CodeAfterMs, CutIntervalMs};
use tidewater_scenario::FaultKind::{AmendRules, SwapData, Withhold};
use tidewater_scenario::{Fault, Who};

use super::super::Scenario;
use super::super::drawn::{Draw, pick};
use super::Widening::{self, *};

/// The faults wait so long, so that the first of them already meets history of which no copy is left.
const HEAD_START_S: f64 = 10.0;

/// How an archive treats what it is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ArchiveFlaw {
    Refuses,
    Spoils,
    Forgets,
}

impl Scenario {
    /// The wide seed of the same number, with coded history.
    pub fn coded(validators: usize, seed: u64) -> Self {
        Self::coded_with(validators, seed, Widening::drawn(validators, seed))
    }

    /// The same with these widenings. All have archives, and never do more than f forget.
    pub fn coded_with(validators: usize, seed: u64, mut wanted: BTreeSet<Widening>) -> Self {
        wanted.insert(Archive);
        wanted.remove(&Amnesia);
        let mut scenario = Self::widened(validators, seed, wanted);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(3 << 32 | validators as u64);
        let draw = &mut Draw::new(validators, random);

        scenario.parameters = (scenario.parameters)
            .with(CodeAfterMs, *pick(&[1, 2_000, 6_000], &mut draw.random))
            .with(CutIntervalMs, *pick(&[2_000, 4_000], &mut draw.random));
        // Hundreds of chunks would take minutes to code and to rebuild.
        if !scenario.has(Checkpoints) {
            scenario.cut_at(3_000);
        }
        scenario.storage.history_per_checkpoint = 0;
        let has_fixed_faulty =
            ![Turns, Shrink, Checkpoints, Rot].iter().any(|&it| scenario.has(it));
        if draw.max_faulty() > 0 && has_fixed_faulty && draw.random.random_ratio(3, 4) {
            scenario.add_lie(&[SwapData, SwapData, Withhold], draw);
        }
        if draw.random.random_ratio(3, 4) {
            scenario.delay_faults();
        }
        scenario.add_archive_flaws(draw);
        if seed % 7 == 6 {
            scenario.leave_coding_to_a_vote(draw);
        }
        scenario
    }

    pub(crate) fn is_coded(&self) -> bool {
        self.parameters.added.contains_key(&CodeAfterMs) || self.votes_on_coding()
    }

    pub(crate) fn votes_on_coding(&self) -> bool {
        self.wide.as_ref().is_some_and(|it| it.votes_on_coding)
    }

    /// Until that has passed, which it may never do, the check allows no deletion at all.
    fn leave_coding_to_a_vote(&mut self, draw: &mut Draw) {
        self.parameters.added.remove(&CodeAfterMs);
        self.wide_mut().votes_on_coding = true;
        let at_s = draw.random.random_range(0.0..self.workload.seconds / 2.0);
        self.faults.faults.push(Fault::new(AmendRules, Who::Listed(vec![0]), at_s, None));
    }

    fn delay_faults(&mut self) {
        let timed = self.faults.faults.iter_mut().filter(|it| it.at_s > 0.0);
        timed.for_each(|fault| fault.at_s += HEAD_START_S);
        self.workload.seconds += HEAD_START_S;
        let wide = self.wide_mut();
        let outages = wide.archive_outages.iter_mut().chain(&mut wide.signer_outages);
        for seconds in outages.map(|(_, seconds)| seconds).chain([&mut wide.trouble_s]) {
            *seconds = seconds.start + HEAD_START_S..seconds.end + HEAD_START_S;
        }
    }

    /// These make honest members lag in coding, though they vote and are whole.
    fn add_archive_flaws(&mut self, draw: &mut Draw) {
        use ArchiveFlaw::*;
        let end_s = self.workload.seconds;
        for validator in 0..self.hosts() as u16 {
            if draw.random.random_ratio(1, 3) {
                let at_s = draw.random.random_range(0.0..end_s);
                let seconds = at_s..end_s.min(at_s + pick(&[1.0, 5.0, 12.0], &mut draw.random));
                let flaw = *pick(&[Refuses, Spoils, Forgets], &mut draw.random);
                self.wide_mut().archive_flaws.insert(validator, (flaw, seconds));
            }
        }
        // Others lag together, from a step or two before the first change until after it.
        let change = self.faults.faults.iter().find(|it| it.kind.is_change());
        let middle_s = change.map_or(end_s / 2.0, |it| it.at_s);
        for validator in (0..self.hosts() as u16).filter(|_| draw.random.random()) {
            let lag = (Refuses, middle_s - 6.0..end_s.min(middle_s + 6.0));
            self.wide_mut().archive_flaws.entry(validator).or_insert(lag);
        }
    }
}
