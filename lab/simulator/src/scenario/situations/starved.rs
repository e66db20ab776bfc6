//! The targets for a network in which three hosts have lost half of their CPU.
//!
//! The faults are the files in `faults/targets`, so real processes can be given the same. The seed
//! chooses the slow hosts and the third. Rates are real ones.

use tidewater_scenario::FaultPlan;

use super::figures::{Figure, all_acked};
use super::targets::{at_most, carried, measured, worst_second};
use crate::{Run, Scenario};

/// The intervals of a committee of 100, so that a smaller one has as little time for each step.
const INTERVAL_MS: u32 = 80;
/// The third fails in second 7. The time until this goes on replacing its leaders.
const SETTLED_AT_S: f64 = 11.0;
const RETURN_AT_S: f64 = 22.0;
const P99_S: f64 = 1.5;
/// The most that 31 such hosts carry when nothing else fails. See `journal/starved-hosts.md`.
const CAPACITY_PER_S: f64 = 290_000.0;

pub fn with_file(scenario: Scenario, file: &str) -> Scenario {
    let faults = FaultPlan::parse_for(file, scenario.validators);
    as_among_100(scenario, faults.expect("it suits four or more"))
}

pub fn as_among_100(scenario: Scenario, faults: FaultPlan) -> Scenario {
    let mut scenario = scenario.starved().with_faults_as_they_fall(faults);
    scenario.parameters.batch_interval_ms = INTERVAL_MS;
    scenario.parameters.block_interval_ms = INTERVAL_MS;
    scenario
}

macro_rules! target {
    ($name:literal) => {
        include_str!(concat!("../../../../../faults/targets/", $name, ".toml"))
    };
}
pub(super) use target;

pub fn third_down(scenario: Scenario) -> Scenario {
    with_file(scenario, target!("third-down"))
}

pub fn third_returns(mut scenario: Scenario) -> Scenario {
    scenario.workload.seconds = RETURN_AT_S + 15.0;
    with_file(scenario, target!("third-returns"))
}

pub fn third_slow(scenario: Scenario) -> Scenario {
    with_file(scenario, target!("third-slow"))
}

pub fn third_flaps(scenario: Scenario) -> Scenario {
    with_file(scenario, target!("third-flaps"))
}

pub fn third_withholds(scenario: Scenario) -> Scenario {
    with_file(scenario, target!("third-withholds"))
}

pub fn third_overgrants(scenario: Scenario) -> Scenario {
    with_file(scenario, target!("third-overgrants"))
}

pub fn third_only_ping(scenario: Scenario) -> Scenario {
    with_file(scenario, target!("third-only-ping"))
}

pub fn third_never_vouch(scenario: Scenario) -> Scenario {
    with_file(scenario, target!("third-never-vouch"))
}

pub fn third_feign_slow(scenario: Scenario) -> Scenario {
    with_file(scenario, target!("third-feign-slow"))
}

pub fn third_feign_quick(scenario: Scenario) -> Scenario {
    with_file(scenario, target!("third-feign-quick"))
}

pub fn overload(mut scenario: Scenario) -> Scenario {
    scenario.workload.rate_per_s = 2.0 * CAPACITY_PER_S;
    with_file(scenario, target!("overload"))
}

pub fn carried_in_time(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let settled = SETTLED_AT_S..scenario.workload.seconds;
    let p99_s = run.wait_s(0.99, run.sent_in(settled.clone()));
    let mut figures = vec![at_most("settled_p99_s", p99_s, P99_S), carried(run, settled)];
    figures.extend(all_acked(scenario, run));
    figures
}

pub fn normal_again(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let p99_s = worst_second(run, RETURN_AT_S + 5.0..scenario.workload.seconds);
    let mut figures = vec![at_most("worst_second_p99_s_after_return", p99_s, P99_S)];
    figures.extend(all_acked(scenario, run));
    figures
}

pub fn refused_in_time(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let goodput = run.acked_per_s(measured(scenario)) * scenario.weight() / CAPACITY_PER_S;
    let service = &run.service;
    vec![
        at_most("accepted_p99_s", service.accepted_ms.quantile(0.99) / 1e3, 2.0),
        at_most("refusal_p99_s", service.refusal_ms.quantile(0.99) / 1e3, 1.0),
        Figure("goodput_over_capacity", goodput, 0.9..f64::INFINITY),
    ]
}
