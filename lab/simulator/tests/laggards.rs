//! Survivors that have fallen far behind when the quorum comes to need them (D22, D23).

use tidewater_scenario::FaultPlan;
use tidewater_simulator::{Run, Scenario, Situation, simulate};

fn among_thirteen(name: &str) -> Scenario {
    let mut scenario = Situation::named(name).unwrap().weighted_scenario(13, 0, 256);
    scenario.workload.rate_per_s = 130_000.0;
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
