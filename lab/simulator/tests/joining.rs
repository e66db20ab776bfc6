//! A validator that is far behind joins while the load goes on (E14).

use std::time::Duration;

use tidewater_protocol::AddedParameter;
use tidewater_scenario::{FaultPlan, Workload};
use tidewater_simulator::{Scenario, simulate};

/// Its link carries one and a half times the log. It is killed for good before the load ends.
fn joins_under_load(size: usize, rate_per_s: u32) -> bool {
    let faults = "[[fault]]\nkind = 'crash'\nwho = [3]\nat_s = 1\nfor_s = 20
        [[fault]]\nkind = 'crash'\nwho = [3]\nat_s = 49";
    let mut scenario = Scenario::calm(size, 0).with_thin_link(3, (750 * rate_per_s).into());
    scenario.workload = Workload::new(rate_per_s.into(), 50.0, 50_000, 0);
    scenario.parameters =
        scenario.parameters.with(AddedParameter::CutWeight, (rate_per_s * 7 / 2).into());
    scenario.validator.join_lead = Duration::from_secs(10);
    let faults = FaultPlan::parse_for(faults, size).unwrap();
    let run = simulate(&scenario.with_faults_as_they_fall(faults), None);
    assert_eq!(run.violations, []);
    run.reached["joins from a checkpoint"] > 0
}

#[test]
fn e14_a_member_whose_link_has_little_to_spare_joins_at_the_full_load() {
    assert!(joins_under_load(4, 4_000), "the join has not ended");
}

#[test]
fn e14_so_does_one_whose_link_carries_6_mbit_s() {
    assert!(joins_under_load(4, 1_000), "the join has not ended");
}

#[test]
fn e14_so_does_one_of_ten() {
    let has_joined = joins_under_load(10, 1_000);
    tidewater_testkit::expect_failure("known-25", "has not ended", || {
        assert!(has_joined, "the join has not ended");
    });
}
