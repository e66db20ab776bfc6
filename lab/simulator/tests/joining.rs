//! A validator that is far behind joins while the load goes on (E14).

use std::time::Duration;

use tidewater_protocol::AddedParameter;
use tidewater_scenario::{FaultPlan, Workload};
use tidewater_simulator::{Scenario, simulate};

/// Its link carries one and a half times the log. It is killed for good before the load ends.
#[test]
fn e14_a_member_whose_link_has_little_to_spare_joins_at_the_full_load() {
    let faults = "[[fault]]\nkind = 'crash'\nwho = [3]\nat_s = 1\nfor_s = 20
        [[fault]]\nkind = 'crash'\nwho = [3]\nat_s = 49";
    let mut scenario = Scenario::calm(4, 0).with_thin_link(3, 3_000_000);
    scenario.workload = Workload::new(4_000.0, 50.0, 50_000, 0);
    scenario.parameters = scenario.parameters.with(AddedParameter::CutWeight, 14_000);
    scenario.validator.join_lead = Duration::from_secs(10);
    let faults = FaultPlan::parse_for(faults, 4).unwrap();
    let run = simulate(&scenario.with_faults_as_they_fall(faults), None);
    assert_eq!(run.violations, []);
    assert!(run.reached["joins from a checkpoint"] > 0, "the join has not ended");
}
