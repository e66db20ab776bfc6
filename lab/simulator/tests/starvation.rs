//! The steps of old runs that broke P6, on hosts that have a part of a core.

use std::ops::Range;
use std::time::Duration;

use tidewater_checker::Promise;
use tidewater_protocol::Parameters;
use tidewater_scenario::FaultPlan;
use tidewater_simulator::{Run, Scenario, run_seeds, simulate};

const FREEZE_AND_THEN_CRASH: &str = "
    [[fault]]
    at_s = 8
    for_s = 1.5
    kind = 'pause'
    who = 'all'

    [[fault]]
    at_s = 11
    kind = 'crash'
    who = 'next-leaders:f'
";
const TWINS: &str = include_str!("../../../faults/leaders-equivocate.toml");
const LIARS: &str = include_str!("../../../faults/liars.toml");

/// Runs on hosts that have so many cores, with the intervals for those that were planned.
fn starved(scenario: Scenario, faults: &str, cores: f64, planned_cores: f64) -> Scenario {
    let faults = FaultPlan::parse_for(faults, scenario.validators).unwrap();
    let mut scenario = scenario.on_hosts(1).slower_by(1.0 / cores).with_faults_as_they_fall(faults);
    let suited = Parameters::for_machines(scenario.validators, planned_cores);
    scenario.parameters.batch_interval_ms = suited.batch_interval_ms;
    scenario.parameters.block_interval_ms = suited.block_interval_ms;
    scenario
}

fn lightly_loaded(validators: usize, seed: u64) -> Scenario {
    let mut scenario = Scenario::at_target(validators, seed, 4);
    scenario.workload.rate_per_s = 400.0;
    scenario
}

/// A mark must not hide that another promise was broken too.
fn breaking_only_p6(scenario: &Scenario) -> Run {
    let run = simulate(scenario, None);
    let other = run.violations.iter().find(|it| it.promise != Promise::Recovery);
    assert!(other.is_none(), "another promise is broken in seed {}", run.seed);
    run
}

#[test]
fn p6_a_third_of_a_core_is_enough_for_leaders_that_die_after_a_freeze_and_for_twins() {
    for (validators, faults) in [(10, FREEZE_AND_THEN_CRASH), (7, TWINS)] {
        let scenario = starved(lightly_loaded(validators, 0), faults, 1.0 / 3.0, 1.0 / 3.0);
        assert_eq!(simulate(&scenario, None).violations, [], "{faults}");
    }
}

/// The longest time between two receipts, the first of which came in these seconds of the load.
fn longest_gap_from(run: &Run, seconds: Range<f64>) -> Duration {
    let acked = run.submissions.iter().filter(|it| it.position().is_some());
    let mut times: Vec<_> = acked.map(|it| it.ended_at.since(run.origin)).collect();
    times.sort();
    let have_resumed = times.last().is_some_and(|last| last.as_secs_f64() >= seconds.end);
    assert!(have_resumed, "receipts stop for good in seed {}", run.seed);
    let meant = times.windows(2).filter(|pair| seconds.contains(&pair[0].as_secs_f64()));
    meant.map(|pair| pair[1] - pair[0]).max().unwrap_or_default()
}

/// Such hosts have long gaps without any fault too, so only one that begins with the crash counts.
#[test]
fn p6_leaders_that_die_after_a_freeze_are_replaced_in_time_on_a_sixth_of_a_core() {
    for seed in 0..100 {
        let scenario = starved(lightly_loaded(10, seed), FREEZE_AND_THEN_CRASH, 1.0 / 6.0, 1.0);
        let gap = longest_gap_from(&breaking_only_p6(&scenario), 11.0..14.0);
        assert!(gap < Duration::from_secs(10), "{gap:?} without a receipt in seed {seed}");
    }
}

/// `starved-liars-100` with ten validators.
#[test]
fn p6_no_transfer_waits_long_while_a_third_lies_on_a_third_of_a_core() {
    let check = |seed| {
        let mut scenario = Scenario::at_target(10, seed, 128);
        (scenario.workload.rate_per_s, scenario.workload.seconds) = (4_000.0, 35.0);
        let run = breaking_only_p6(&starved(scenario, LIARS, 1.0 / 3.0, 1.0 / 3.0));
        assert!(run.longest_gap < Duration::from_secs(10), "receipts stop in seed {seed}");
        run
    };
    let summary = run_seeds(0..20, check, |_| {});
    assert_eq!(summary.failed_runs, 0, "{:#?}", summary.violations);
}
