//! The targets for restarts, handovers and a lost leader, at the full load.
//!
//! The hosts pay for chunks, and none is starved. Rates are real ones.

use tidewater_scenario::{Fault, FaultKind, FaultPlan, Who};

use super::figures::{Figure, all_acked};
use super::starved::{as_among_100, target, with_file};
use super::targets::{at_most, measured, worst_second};
use crate::{Run, Scenario};

const FAULT_AT_S: f64 = 7.0;
/// The load goes on for this long after the last fault has begun. A change takes up to half of it.
const AFTERMATH_S: f64 = 10.0;

fn with_aftermath(mut scenario: Scenario) -> Scenario {
    let last_s = scenario.faults.faults.iter().map(|it| it.at_s).fold(0.0, f64::max);
    scenario.workload.seconds = last_s + AFTERMATH_S;
    scenario
}

fn with_one(scenario: Scenario, kind: FaultKind, who: Who, for_s: Option<f64>) -> Scenario {
    let faults = vec![Fault::new(kind, who, FAULT_AT_S, for_s)];
    with_aftermath(as_among_100(scenario, FaultPlan { faults }))
}

pub fn everything(scenario: Scenario) -> Scenario {
    with_aftermath(with_file(scenario, target!("maintenance")))
}

pub fn leader_stops(scenario: Scenario) -> Scenario {
    with_one(scenario, FaultKind::Restart, Who::NextLeaders(1), None)
}

pub fn new_keys(scenario: Scenario) -> Scenario {
    with_one(scenario, FaultKind::RotateKeys, Who::All, None)
}

pub fn new_rules(scenario: Scenario) -> Scenario {
    with_one(scenario, FaultKind::AmendRules, Who::All, None)
}

pub fn leader_dies(scenario: Scenario) -> Scenario {
    with_one(scenario, FaultKind::PowerLoss, Who::NextLeaders(1), None)
}

/// The best placed validators share a region.
pub fn region_dies(scenario: Scenario) -> Scenario {
    let third = (scenario.validators - 1) / 3;
    with_one(scenario, FaultKind::PowerLoss, Who::NextLeaders(third), None)
}

fn within(scenario: &Scenario, run: &Run, stall_s: f64, p99_s: f64) -> Vec<Figure> {
    let mut figures = vec![
        at_most("stall_s", run.longest_stall.as_secs_f64(), stall_s),
        at_most("worst_second_p99_s", worst_second(run, measured(scenario)), p99_s),
        at_most("worst_wait_s", run.wait_s(1.0, run.sent_in(measured(scenario))), 5.0),
    ];
    figures.extend(all_acked(scenario, run));
    figures
}

pub fn in_time(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    within(scenario, run, 2.0, 5.0)
}

pub fn hardly_felt(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    within(scenario, run, 1.0, 2.0)
}
