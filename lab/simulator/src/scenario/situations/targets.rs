//! The runs for which `docs/performance.md` has targets, and those targets.
//!
//! Each starts from the even load at the target rate on hosts of 4 cores. Rates are real ones.

use std::ops::Range;

use tidewater_scenario::FaultKind::{self, *};
use tidewater_scenario::{Banks, Burst, Fault, Who};

use super::arrangements::third;
use super::figures::{Figure, all_acked};
use crate::{Run, Scenario};

const FAULT_AT_S: f64 = 5.0;
const OUTAGE_S: Range<f64> = 8.0..23.0;
/// The part of the offered rate that counts as all of it. The rest is on its way at the end.
const FULL_RATE: f64 = 0.97;
const HEALED_RATE_PER_S: f64 = 250_000.0;

pub fn from_idle(mut scenario: Scenario) -> Scenario {
    (scenario.workload.warm_up_s, scenario.workload.seconds) = (0.0, 12.0);
    scenario
}

pub fn bursts(mut scenario: Scenario) -> Scenario {
    let burst = |(at_s, factor)| Burst { at_s, for_s: 1.0, factor };
    scenario.workload.bursts = [(8.0, 2.0), (14.0, 3.0), (20.0, 2.5)].map(burst).into();
    scenario
}

pub fn unequal_banks(mut scenario: Scenario) -> Scenario {
    let banks: Banks = "0.2".parse().expect("it is a share");
    (scenario.workload.banks, scenario.workload.is_via_home) = (Some(banks), true);
    scenario
}

/// The third that is nearest to a quorum.
fn best_placed(scenario: &Scenario) -> Who {
    let placement = scenario.wan.place(scenario.validators);
    let last_of_quorum = scenario.validators - third(scenario) - 1;
    let mut all: Vec<u16> = (0..scenario.validators as u16).collect();
    all.sort_by_cached_key(|&it| {
        placement.one_way(it, placement.nearest_first(it)[last_of_quorum])
    });
    Who::Listed(all[..third(scenario)].into())
}

fn outage(mut scenario: Scenario, kind: FaultKind, who: Who, then_s: f64) -> Scenario {
    let for_s = Some(OUTAGE_S.end - OUTAGE_S.start);
    scenario.faults.faults.push(Fault::new(kind, who, OUTAGE_S.start, for_s));
    scenario.workload.seconds = OUTAGE_S.end + then_s;
    scenario
}

pub fn best_third_returns(scenario: Scenario) -> Scenario {
    let who = best_placed(&scenario);
    outage(scenario, PowerLoss, who, 15.0)
}

pub fn no_quorum(scenario: Scenario) -> Scenario {
    let who = Who::Random((scenario.validators * 4 / 10).max(third(&scenario) + 1));
    outage(scenario, Partition, who, 25.0)
}

fn by_a_third(mut scenario: Scenario, kinds: &[FaultKind], at_s: f64) -> Scenario {
    let who = Who::Random(third(&scenario));
    scenario.faults.faults.extend(kinds.iter().map(|&it| Fault::new(it, who.clone(), at_s, None)));
    scenario
}

pub fn forgers(scenario: Scenario) -> Scenario {
    by_a_third(scenario, &[Forge, LieToClients], FAULT_AT_S)
}

pub fn liars(scenario: Scenario) -> Scenario {
    by_a_third(scenario, &[Withhold, Flood, SlowLeader, LieToClients], FAULT_AT_S)
}

pub fn loss(mut scenario: Scenario) -> Scenario {
    scenario
        .faults
        .faults
        .push(Fault { amount: Some(1.0), ..Fault::new(Loss, Who::All, 0.0, None) });
    scenario
}

pub fn capacity(mut scenario: Scenario) -> Scenario {
    scenario.workload.rate_per_s = 250_000.0;
    scenario
}

/// Four fifths of the peak enter at four banks, whose clients send everything to them first.
pub fn peak_at_few_banks(mut scenario: Scenario) -> Scenario {
    scenario.workload.rate_per_s = 300_000.0;
    scenario.workload.hot_spot = Some("0-3:0.8".parse().expect("it is a hot spot"));
    scenario.workload.is_via_home = true;
    scenario
}

pub fn capacity_third_down(mut scenario: Scenario) -> Scenario {
    scenario.workload.rate_per_s = 200_000.0;
    by_a_third(scenario, &[Crash], 0.0)
}

pub fn measured(scenario: &Scenario) -> Range<f64> {
    scenario.workload.warm_s()..scenario.workload.seconds
}

pub fn carried(run: &Run, seconds: Range<f64>) -> Figure {
    let offered = run.submissions.iter().filter(|it| run.sent_in(seconds.clone())(it)).count();
    let share = run.acked_per_s(seconds.clone()) * (seconds.end - seconds.start) / offered as f64;
    Figure("carried_over_offered", share, FULL_RATE..f64::INFINITY)
}

pub fn full_rate(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let mut figures = all_acked(scenario, run);
    figures.push(carried(run, measured(scenario)));
    figures
}

pub fn p99(scenario: &Scenario, run: &Run, limit_s: f64) -> Vec<Figure> {
    let mut figures =
        vec![at_most("p99_s", run.wait_s(0.99, run.sent_in(measured(scenario))), limit_s)];
    figures.extend(full_rate(scenario, run));
    figures
}

pub fn even(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let mut figures = p99(scenario, run, 0.9);
    figures.push(at_most("p50_s", run.wait_s(0.5, run.sent_in(measured(scenario))), 0.65));
    figures.push(at_most("cores_per_validator", run.cores(), 1.3));
    figures
}

pub fn every_second(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let mut figures = all_acked(scenario, run);
    figures.push(at_most("worst_second_p99_s", worst_second(run, measured(scenario)), 1.5));
    figures
}

pub fn every_bank(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let mut figures = p99(scenario, run, 1.5);
    figures.push(at_most("worst_client_p99_s", run.worst_client_p99_s(scenario).1, 1.5));
    figures
}

pub fn around_outage(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let while_down = run.wait_s(0.99, run.sent_in(OUTAGE_S.start + 5.0..OUTAGE_S.end));
    let on_return = worst_second(run, OUTAGE_S.end..scenario.workload.seconds);
    let mut figures = all_acked(scenario, run);
    figures.extend([
        at_most("gap_s", run.longest_gap.as_secs_f64(), 3.0),
        at_most("p99_s_while_down", while_down, 1.6),
        at_most("worst_second_p99_s_on_return", on_return, 2.0),
    ]);
    figures
}

/// At the rate that is asked for, the backlog lasts for over 20 s. The first two go on an election.
pub fn backlog_cleared(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let offered =
        |until_s| run.submissions.iter().filter(|it| run.sent_in(0.0..until_s)(it)).count();
    let backlog = |at_s| offered(at_s) as f64 - run.acked_per_s(0.0..at_s) * at_s;
    let is_gone =
        |&at_s: &f64| backlog(at_s) * scenario.weight() < 2.0 * scenario.workload.rate_per_s;
    let from_s = OUTAGE_S.end + 2.0;
    let mut seconds = (from_s as u32 + 1..scenario.workload.seconds as u32).map(f64::from);
    let until_s = seconds.find(is_gone).unwrap_or(scenario.workload.seconds);
    let rate_per_s = run.acked_per_s(from_s..until_s) * scenario.weight();
    let mut figures = all_acked(scenario, run);
    figures.push(Figure("acked_per_s_after_heal", rate_per_s, HEALED_RATE_PER_S..f64::INFINITY));
    figures
}

pub fn worst_second(run: &Run, seconds: Range<f64>) -> f64 {
    let starts_s = (seconds.start as u32..seconds.end as u32).map(f64::from);
    starts_s.map(|from_s| run.wait_s(0.99, run.sent_in(from_s..from_s + 1.0))).fold(0.0, f64::max)
}

pub fn at_most(name: &'static str, value: f64, limit: f64) -> Figure {
    Figure(name, value, 0.0..limit)
}
