//! The faults that widenings add to a plan.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use tidewater_scenario::FaultKind::{self, *};
use tidewater_scenario::{Fault, Who};

use super::super::drawn::{Draw, LIES, is_grave, pick};
use super::super::twins::Twins;
use super::super::{Scenario, Step};

/// The attacks that came after the drawn seeds were fixed.
const LATER_LIES: [FaultKind; 9] = [
    Abstain,
    HurryOne,
    PostDate,
    Decoy,
    FullDecoy,
    CostlyParcels,
    SteerFetches,
    FeignBacklog,
    TinyBatches,
];
const LOSSES: [FaultKind; 5] = [Wipe, Wipe, Rollback, Rollback, CorruptDisk];
const AGE_S: f64 = 100.0;
const HOUR_MS: f64 = 3.6e6;
const DAY_MS: f64 = 24.0 * HOUR_MS;

impl Draw {
    /// From one to `most` of the founders.
    pub(super) fn some(&mut self, most: usize) -> Vec<u16> {
        let count = self.random.random_range(1..=most.max(1));
        (0..self.validators as u16).sample(&mut self.random, count)
    }

    fn any_f(&mut self) -> Who {
        let count = self.max_faulty();
        Who::Listed((0..self.validators as u16).sample(&mut self.random, count))
    }

    fn anyone(&mut self) -> Who {
        Who::Listed(self.some(self.validators))
    }
}

impl Scenario {
    /// Returns its place in the plan.
    fn add(&mut self, fault: Fault) -> usize {
        self.last_until(fault.at_s + fault.for_s.unwrap_or(0.0));
        self.faults.faults.push(fault);
        self.faults.faults.len() - 1
    }

    /// A drawn seed's wipes in turn wait a fixed time, which other faults could make too short.
    pub(super) fn drop_rolling_plan(&mut self) {
        if self.faults.faults.iter().any(|it| is_grave(it) && matches!(it.who, Who::Listed(_))) {
            self.faults.faults.truncate(1);
            self.faults.faults[0].who = Who::Random((self.validators - 1) / 3);
            self.workload.seconds = 0.0;
            self.last_until(self.faults.faults[0].at_s);
        }
    }

    pub(super) fn drop_grave_faults(&mut self) {
        self.twins = Twins::default();
        self.faults.faults.retain(|it| !is_grave(it));
    }

    /// Who the f are, and when a fault must begin to be sure of them.
    fn the_faulty(&self, draw: &Draw) -> (Who, Option<f64>) {
        let leaders = |it: &&Fault| is_grave(it) && matches!(it.who, Who::NextLeaders(_));
        match self.faults.faults.iter().find(leaders) {
            Some(ambush) => (Who::NextLeaders(draw.max_faulty()), Some(ambush.at_s)),
            None if self.twins.validators.is_empty() => (Who::Random(draw.max_faulty()), None),
            None => (Who::Listed(self.twins.validators.iter().map(|it| it.0).collect()), None),
        }
    }

    pub(super) fn add_lie(&mut self, kinds: &[FaultKind], draw: &mut Draw) {
        let (who, at_s) = self.the_faulty(draw);
        let lie = draw.fault(kinds, who);
        let for_s = draw.random.random::<bool>().then_some(12.0);
        self.add(Fault { at_s: at_s.unwrap_or(lie.at_s), for_s, ..lie });
        self.last_until(lie.at_s + 8.0);
    }

    pub(super) fn add_lies(&mut self, draw: &mut Draw) {
        for _ in 0..draw.random.random_range(1..=2) {
            self.add_lie(&LATER_LIES, draw);
        }
    }

    /// Cuts give those that have forgotten a chance to hear only liars, or only each other.
    pub(super) fn add_amnesia(&mut self, draw: &mut Draw) {
        if self.twins.validators.is_empty() {
            self.add_lie(&[Equivocate, Equivocate, SplitVotes], draw);
        }
        for _ in 0..draw.random.random_range(1..=5) {
            let (who, at_s) = (draw.some(draw.validators / 2), 2.0 * draw.moment());
            let loss = draw.fault(&LOSSES, Who::Listed(who.clone()));
            self.add(Fault { at_s, for_s: Some(*pick(&[0.001, 0.3], &mut draw.random)), ..loss });
            if draw.random.random() {
                let inside = [who, draw.some(draw.max_faulty())].concat();
                let inside = inside.into_iter().collect::<std::collections::BTreeSet<_>>();
                let cut = draw.fault(&[Partition], Who::Listed(inside.into_iter().collect()));
                self.add(Fault { at_s, ..cut });
            }
        }
    }

    pub(super) fn add_turns(&mut self, draw: &mut Draw) {
        self.drop_grave_faults();
        let mut at_s = draw.moment();
        for _ in 0..draw.random.random_range(2..=7) {
            let (who, for_s) = (draw.any_f(), *pick(&[0.01, 0.5, 3.0], &mut draw.random));
            let number = self.add(Fault { at_s, for_s: Some(for_s), ..draw.fault(&LOSSES, who) });
            self.wide_mut().turns.insert(number);
            at_s += draw.random.random_range(0.5..5.0);
        }
    }

    pub(super) fn add_traitors(&mut self, draw: &mut Draw) {
        let kinds = LIES.iter().chain(&LATER_LIES).copied().filter(|&it| it != CancelKeys);
        let (kinds, who) = (kinds.collect::<Vec<_>>(), draw.any_f());
        let at_s = self.faults.faults.last().expect("there are turns").at_s;
        let number = self.add(Fault { at_s, for_s: Some(12.0), ..draw.fault(&kinds, who) });
        self.wide_mut().turns.insert(number);
    }

    pub(super) fn add_accidents(&mut self, draw: &mut Draw) {
        let end_s = self.workload.seconds;
        for _ in 0..draw.random.random_range(1..=4) {
            let accident = draw.accident();
            self.add(Fault { at_s: draw.random.random_range(0.5..end_s), ..accident });
        }
    }

    /// Accidents of a kind that drawn seeds lack.
    pub(super) fn add_mishaps(&mut self, kind: FaultKind, draw: &mut Draw) {
        let end_s = self.workload.seconds;
        for _ in 0..draw.random.random_range(1..=4) {
            let (who, at_s) = (draw.accident().who, draw.random.random_range(0.5..end_s));
            self.add(Fault { at_s, ..draw.fault(&[kind], who) });
        }
    }

    pub(super) fn add_cuts(&mut self, draw: &mut Draw) {
        for _ in 0..draw.random.random_range(1..=3) {
            let who = Who::Listed(draw.some(draw.validators / 2));
            let cut = draw.fault(&[Partition], who);
            self.add(Fault { for_s: cut.for_s.map(|it| 3.0 * it), ..cut });
        }
    }

    pub(super) fn stretch_faults(&mut self, draw: &mut Draw) {
        let factor = *pick(&[4.0, 8.0, 12.0], &mut draw.random);
        for fault in std::mem::take(&mut self.faults.faults) {
            let for_s = fault.for_s.map(|it| (it * factor).min(120.0));
            self.add(Fault { at_s: 3.0 * fault.at_s, for_s, ..fault });
        }
        self.limit_rate(4.0);
    }

    /// Half of the time, its victims start once with the wrong time, and perhaps again afterwards.
    pub(super) fn add_clock_jump(&mut self, draw: &mut Draw) {
        let sizes_ms = [2e4, 1e5, HOUR_MS, 2.0 * DAY_MS, 365.0 * DAY_MS];
        let amount = pick(&sizes_ms, &mut draw.random) * pick(&[-1.0, 1.0], &mut draw.random);
        // A quorum that is less than a day ahead is followed, and the ledger then stays ahead for
        // longer than a run lasts. `tests/clocks.rs` has those cases.
        let who = if (0.0..DAY_MS).contains(&amount) || draw.random.random() {
            draw.any_f()
        } else {
            draw.anyone()
        };
        let jump = Fault { amount: Some(amount), ..draw.fault(&[ClockSkew], who.clone()) };
        let for_s = jump.for_s.expect("a drawn fault ends");
        for after_s in [draw.random.random_range(0.0..for_s), for_s] {
            if draw.random.random() {
                self.add(Fault::new(Crash, who.clone(), jump.at_s + after_s, Some(0.02)));
            }
        }
        self.add(jump);
    }

    pub(super) fn add_full_disks(&mut self, draw: &mut Draw) {
        let who = if draw.random.random() { Who::All } else { draw.anyone() };
        let for_s = draw.random.random_range(2.0..20.0);
        let full = Fault { for_s: Some(for_s), ..draw.fault(&[FullDisk], who.clone()) };
        let at_s = full.at_s + draw.random.random_range(0.0..for_s);
        self.add(full);
        self.add(Fault { at_s, for_s: Some(0.1), ..draw.fault(&[Crash, PowerLoss], who) });
    }

    /// One of the f is wiped, and the others spoil what it fetches.
    pub(super) fn add_checkpoint_faults(&mut self, draw: &mut Draw) {
        self.drop_grave_faults();
        self.cut_at(500);
        self.validator.join_lead = Duration::ZERO;
        let Who::Listed(mut liars) = draw.any_f() else { unreachable!("they are listed") };
        let (joiner, at_s) = (Who::Listed(liars.split_off(liars.len() - 1)), 10.0 + draw.moment());
        self.add(Fault::new(Wipe, joiner.clone(), at_s, Some(0.5)));
        if !liars.is_empty() {
            self.add(Fault::new(SwapData, Who::Listed(liars), at_s, Some(12.0)));
        }
        for _ in 0..draw.random.random_range(1..=3) {
            let writing = (Step::WritingCheckpoint, draw.anyone(), draw.moment());
            for (step, who, at_s) in [writing, (Step::Joining, joiner.clone(), at_s)] {
                let for_s = Some(*pick(&[0.02, 0.5, 3.0], &mut draw.random));
                let number =
                    self.add(Fault { at_s, for_s, ..draw.fault(&[PowerLoss, FullDisk], who) });
                self.ambushes.insert(number, step);
            }
        }
    }

    pub(super) fn add_late_losses(&mut self, draw: &mut Draw) {
        let (who @ Who::Random(_), _) = self.the_faulty(draw) else { return };
        for _ in 0..draw.random.random_range(1..=2) {
            let loss = draw.fault(&[Wipe, Rollback, Rollback], who.clone());
            self.add(Fault { at_s: 10.0 + 2.0 * loss.at_s, ..loss });
        }
    }

    /// A batch has only 2f+1 signers, and f of them may be faulty. One honest copy must be left.
    pub(super) fn add_rot(&mut self, draw: &mut Draw) {
        let has_faulty =
            self.faults.faults.iter().any(is_grave) || !self.twins.validators.is_empty();
        let count = draw.max_faulty() * if has_faulty { 1 } else { 2 };
        let victims = (0..draw.validators as u16).sample(&mut draw.random, count);
        self.wide_mut().rotting_segments = victims;
        for _ in 0..draw.random.random_range(1..=2) {
            let (who, amount) = (draw.anyone(), Some(*pick(&[1.0, 2.0, 10.0], &mut draw.random)));
            let damage = draw.fault(&[CorruptDisk], who);
            let number = self.add(Fault { amount, at_s: damage.at_s + 3.0, ..damage });
            self.wide_mut().rot.insert(number);
        }
    }

    pub(super) fn age(&mut self) {
        self.faults.faults.iter_mut().for_each(|it| it.at_s += AGE_S);
        self.workload.seconds += AGE_S;
        self.limit_rate(10.0);
    }

    pub(super) fn add_signer_outages(&mut self, draw: &mut Draw) {
        for _ in 0..draw.random.random_range(1..=5) {
            let everyone = (0..self.hosts() as u16).collect();
            let who = if draw.random.random() { everyone } else { draw.some(draw.validators) };
            let moments = self.faults.faults.iter().map(|it| it.at_s);
            let at_s = moments.choose(&mut draw.random).unwrap_or(1.0)
                + draw.random.random_range(0.0..3.0);
            let end_s = at_s + pick(&[0.01, 0.2, 1.0, 6.0], &mut draw.random);
            self.wide_mut().signer_outages.push((who, at_s..end_s));
            self.last_until(end_s);
        }
    }

    pub(super) fn add_archive_outages(&mut self, draw: &mut Draw) {
        for _ in 0..draw.random.random_range(1..=3) {
            let everyone = (0..self.hosts() as u16).collect();
            let who = if draw.random.random() { everyone } else { draw.some(draw.validators) };
            // It begins just before another fault, so that validators start during it.
            let moments = self.faults.faults.iter().map(|it| it.at_s);
            let at_s = moments.choose(&mut draw.random).unwrap_or(1.0) - 0.1;
            let end_s = at_s + pick(&[1.0, 5.0, 20.0], &mut draw.random);
            self.wide_mut().archive_outages.push((who, at_s..end_s));
            self.last_until(end_s);
        }
    }
}
