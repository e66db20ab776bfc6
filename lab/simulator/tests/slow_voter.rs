//! A quorum needs a member whose syncs are slow (P6, L13, C5).

use std::time::Duration;

use tidewater_scenario::{FaultPlan, Workload};
use tidewater_simulator::{Scenario, simulate};

const LOAD_S: u64 = 40;
const SLOW_DISK: &str = "[[fault]]\nkind = 'slow-disk'\nwho = [1]\nat_s = 2\namount = 2000\n";
const CRASH: &str = "[[fault]]\nkind = 'crash'\nwho = [3]\nat_s = 10\n";

/// The longest time without a receipt. The run's own figure excuses a slow disk.
fn gap(faults: &[&str]) -> Duration {
    let faults = FaultPlan::parse_for(&faults.concat(), 4).unwrap();
    let mut scenario = Scenario::calm(4, 0).with_faults_as_they_fall(faults);
    scenario.workload = Workload::new(5.0, LOAD_S as f64, 64, 0);
    let run = simulate(&scenario, None);
    assert_eq!(run.violations, []);
    let acks = run.submissions.iter().filter(|it| it.position().is_some());
    let mut times = Vec::from_iter(acks.map(|it| it.ended_at));
    times.extend([run.origin, run.origin + Duration::from_secs(LOAD_S)]);
    times.sort();
    times.windows(2).map(|it| it[1].since(it[0])).max().unwrap()
}

#[test]
fn p6_receipts_go_on_with_one_slow_disk_and_one_crash() {
    let limit = Duration::from_secs(10);
    assert!(gap(&[SLOW_DISK]) < limit && gap(&[CRASH]) < limit, "each alone is borne");
    let gap = gap(&[SLOW_DISK, CRASH]);
    assert!(gap < limit, "no receipt for {gap:?}");
}

/// The member that restarts gives up two rounds, and the slow one must not wait those out at its own pace.
#[test]
fn p6_they_do_so_if_another_needed_member_restarts() {
    let restart = "[[fault]]\nkind = 'crash'\nwho = [0]\nat_s = 20\nfor_s = 1\n";
    let gap = gap(&[&SLOW_DISK.replace("2000", "1000"), CRASH, restart]);
    assert!(gap < Duration::from_secs(10), "no receipt for {gap:?}");
}

#[test]
fn p6_they_do_so_if_the_leader_crashes_or_a_liar_only_answers_pings() {
    let leader = CRASH.replace("[3]", "'next-leaders:1'");
    for other in [leader, CRASH.replace("crash", "only-ping")] {
        let gap = gap(&[SLOW_DISK, &other]);
        assert!(gap < Duration::from_secs(10), "no receipt for {gap:?} with {other}");
    }
}
