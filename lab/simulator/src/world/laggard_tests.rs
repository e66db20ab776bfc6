//! What a member that lags says of itself, and what its peers make of that, second by second.

use tidewater_scenario::{FaultPlan, Workload};

use super::*;

/// An operator wipes or stops a member once enough others are whole (C7).
#[test]
fn c7_a_member_that_votes_and_lags_is_no_whole_copy() {
    let crash = FaultPlan::parse_for("[[fault]]\nkind = 'crash'\nwho = [3]\nat_s = 1", 4).unwrap();
    let mut scenario = Scenario::calm(4, 0)
        .with_slow_executor(0, 5.0..30.0, Duration::from_millis(500))
        .with_faults_as_they_fall(crash);
    scenario.workload = Workload::new(10.0, 45.0, 64, 0);
    let mut world = World::new(Surroundings::new(&scenario, None));
    let mut load = world.start_up();
    for second in 1..=40 {
        world.advance(Duration::from_secs(1), Some(&mut load));
        let is_whole = match second {
            3..=4 | 40 => true,
            15..=29 => false,
            _ => continue,
        };
        let hosts = [0, 1].map(|it| &world.hosts[HostId::first(ValidatorIndex(it)).index()]);
        let [own, peer] = hosts.map(|it| it.awake().unwrap().status());
        let laggard = ValidatorIndex(0);
        assert!(peer.voting_peers.contains(laggard) && peer.history.is_whole, "at {second} s");
        assert_eq!(own.history.is_whole, is_whole, "at {second} s");
        assert_eq!(peer.history.whole_peers.contains(laggard), is_whole, "at {second} s");
    }
}
