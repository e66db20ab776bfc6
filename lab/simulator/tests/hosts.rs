//! Hosts with cores: that work takes time there, and that the figures of a run add up.

use tidewater_scenario::FaultPlan;
use tidewater_simulator::{Run, Scenario, simulate};

const SECONDS: f64 = 6.0;

fn scenario(cores: usize, rate_per_s: f64, weight: u32) -> Scenario {
    let mut scenario = Scenario::at_target(7, 1, weight).on_hosts(cores);
    let workload = &mut scenario.workload;
    (workload.rate_per_s, workload.seconds, workload.warm_up_s) = (rate_per_s, SECONDS, 2.0);
    scenario
}

fn sound(scenario: &Scenario) -> Run {
    let run = simulate(scenario, None);
    assert_eq!(run.violations, []);
    run
}

fn median_s(run: &Run) -> f64 {
    run.wait_s(0.5, run.sent_in(2.0..SECONDS))
}

#[test]
fn a_load_that_four_cores_carry_is_too_much_for_one() {
    let [four, one] = [4, 1].map(|cores| median_s(&sound(&scenario(cores, 80_000.0, 128))));
    assert!(four < 0.7 && one > 2.0 * four, "{four} s with four cores, and {one} s with one");
}

#[test]
fn the_weight_of_a_transfer_hardly_changes_a_run() {
    let [fine, coarse] = [16, 64].map(|weight| sound(&scenario(4, 80_000.0, weight)));
    for ratio in [median_s(&fine) / median_s(&coarse), fine.cores() / coarse.cores()] {
        assert!((0.9..1.1).contains(&ratio), "{ratio}");
    }
}

#[test]
fn the_sdk_leaves_a_host_without_power_and_always_in_the_same_way() {
    let mut scenario = scenario(4, 20_000.0, 128);
    let faults = "[[fault]]\nat_s = 2\nkind = 'power-loss'\nwho = [3]";
    scenario.faults = FaultPlan::parse_for(faults, 7).unwrap();
    let run = sound(&scenario);
    assert!(run.wait_s(1.0, |sent| sent.home == 3) < 6.0);
    assert!(run == sound(&scenario));
}
