//! Survivors that have fallen far behind when the quorum comes to need them (D22, D23).

use tidewater_scenario::FaultPlan;
use tidewater_simulator::{Run, Scenario, Situation, simulate};
use tidewater_testkit::expect_failure;

fn among_thirteen(name: &str) -> Scenario {
    let mut scenario = Situation::named(name).unwrap().weighted_scenario(13, 0, 256);
    scenario.workload.rate_per_s = 130_000.0;
    scenario
}

/// The host loses the first of these percentages for good, and the second of the rest until the crash
/// at 14 s. Among 100 the votes take more of its time, so a milder fault does the same there.
fn starved_further(mut scenario: Scenario, [lasting, early]: [u32; 2], seconds: f64) -> Scenario {
    let faults = format!(
        "[[fault]]\nat_s = 0\nkind = 'slow-cpu'\nwho = 'others:1'\namount = {lasting}
        [[fault]]\nat_s = 0.1\nfor_s = 14\nkind = 'slow-cpu'\nwho = 'others:1'\namount = {early}
        [[fault]]\nat_s = 14\nkind = 'crash'\nwho = 'random:f'"
    );
    scenario.faults = FaultPlan::parse_for(&faults, scenario.validators).unwrap();
    (scenario.workload.warm_up_s, scenario.workload.seconds) = (14.0, seconds);
    scenario
}

fn assert_no_collapse(scenario: &Scenario) {
    let run: Run = simulate(scenario, None);
    assert_eq!(run.violations, []);
    let seconds = scenario.workload.warm_up_s + 5.0..scenario.workload.seconds;
    let per_s = run.acked_per_s(seconds.clone()) * 256.0;
    let p99_s = run.wait_s(0.99, run.sent_in(seconds));
    assert!(per_s > 120_000.0 && p99_s < 3.0, "{per_s} a second, with a p99 of {p99_s} s");
}

#[test]
fn d23_a_survivor_that_could_not_take_the_pushes_in_soon_vouches_for_fresh_ones() {
    assert_no_collapse(&among_thirteen("needed-swamped"));
}

#[test]
fn d22_survivors_that_are_over_twenty_seconds_behind_do_not_throttle_the_load() {
    assert_no_collapse(&among_thirteen("needed-lagged"));
}

#[test]
fn d22_a_third_that_only_seems_to_take_part_is_no_worse_than_dead() {
    let mut scenario = among_thirteen("needed-swamped");
    let hidden = "[[fault]]\nat_s = 25\nkind = 'never-vouch'\nwho = 'random:f'";
    scenario.faults.faults.pop();
    scenario.faults.faults.extend(FaultPlan::parse_for(hidden, 13).unwrap().faults);
    assert_no_collapse(&scenario);
}

#[test]
fn d13_a_survivor_whose_fetches_time_out_in_its_own_queue_does_not_fetch_its_past_many_times() {
    let scenario = starved_further(among_thirteen("needed-swamped"), [72, 55], 30.0);
    let run = simulate(&scenario, None);
    assert_eq!(run.violations, []);
    let (copies, p99_s) = (run.fetched_over_missing(), run.wait_s(0.99, run.sent_in(19.0..30.0)));
    assert!(copies < Some(2.0) && p99_s < 8.0, "{copies:?} copies, with a p99 of {p99_s} s");
}

/// The p99 from the crash on, if the survivor was too starved to read even the votes until then.
fn p99_after_swamping_s(seed: u64) -> f64 {
    let scenario = Situation::named("needed-swamped").unwrap().weighted_scenario(22, seed, 256);
    let run = simulate(&starved_further(scenario, [55, 85], 17.0), None);
    run.wait_s(0.99, run.sent_in(14.0..17.0))
}

#[test]
fn d25_a_swamped_survivor_has_no_long_queue_of_pushes_when_it_is_needed() {
    let p99_s = p99_after_swamping_s(0);
    assert!(p99_s < 5.0, "payments waited for {p99_s} s");
}

#[test]
fn what_has_queued_for_a_swamped_survivor_holds_no_payment_up_for_long() {
    let long_s = (0..6).map(p99_after_swamping_s).find(|&it| it >= 3.0);
    expect_failure("swamped-1", "payments waited", || {
        assert_eq!(long_s, None, "payments waited for so long");
    });
}
