//! Crowded hosts restart in waves, and each start costs what a real one does (W5, L12).

use tidewater_simulator::{Situation, simulate};

#[test]
fn w5_restarts_in_waves_on_crowded_hosts_leave_no_wait_of_five_seconds() {
    let mut scenario = Situation::named("needed-rolling").unwrap().weighted_scenario(13, 0, 256);
    scenario.workload.rate_per_s = 130_000.0;
    let run = simulate(&scenario, None);
    assert_eq!(run.violations, []);
    let seconds = scenario.workload.warm_up_s..scenario.workload.seconds;
    let per_s = run.acked_per_s(seconds.clone()) * 256.0;
    let longest_s = run.wait_s(1.0, run.sent_in(seconds));
    assert!(per_s > 125_000.0 && longest_s < 5.0, "{per_s} a second, and a wait of {longest_s} s");
}
