//! Restarts, handovers and slow leaders under load.

use std::time::Duration;

use tidewater_scenario::{FaultKind, FaultPlan};
use tidewater_simulator::{Run, Scenario, simulate};

fn sound(scenario: &Scenario) -> Run {
    let run = simulate(scenario, None);
    assert_eq!(run.violations, []);
    run
}

fn with_faults(scenario: Scenario, faults: &str) -> Scenario {
    let faults = FaultPlan::parse_for(faults, scenario.validators).unwrap();
    scenario.with_faults(faults)
}

/// Each raises the draw.
fn elections(run: &Run) -> usize {
    run.chain.chunk_by(|one, next| one.header().draw == next.header().draw).count() - 1
}

#[test]
fn l3_no_round_fails_while_all_validators_are_restarted() {
    let waves =
        "[[fault]]\nat_s = 4\nfor_s = 3\nkind = 'restart'\nwho = 'all'\nwaves = 8\nevery_s = 8";
    for (validators, seed) in [(4, 0), (7, 1), (16, 2), (16, 3)] {
        let run = sound(&with_faults(Scenario::calm(validators, seed), waves));
        assert_eq!(run.effects[&FaultKind::Restart]["processes told to stop"], validators as u64);
        assert_eq!(elections(&run), 0, "elections among {validators}, in seed {seed}");
    }
}

/// All are equally far apart, so only the host can be the reason.
#[test]
fn l3_the_lead_leaves_a_host_that_is_a_fifth_slower_than_the_usual_one() {
    let scenario = |seed, seconds| {
        let mut scenario = Scenario::at_target(13, seed, 128).starved();
        scenario.wan =
            "regions = ['a']\nvalidators = [1]\nround_trip_ms = [[140]]".parse().unwrap();
        scenario.workload.seconds = seconds;
        scenario
    };
    let winner = |seed| sound(&scenario(seed, 0.01)).chain[0].header().proposer;
    for seed in (0..).filter(|&it| scenario(it, 0.0).slowness(winner(it)) >= 1.2).take(2) {
        let (slow, run) = (winner(seed), sound(&scenario(seed, 5.0)));
        let next = run.chain.iter().find(|it| it.header().proposer != slow).unwrap();
        assert!(next.timestamp().since(run.origin) < Duration::from_secs(5), "in seed {seed}");
        assert_eq!(elections(&run), 0);
    }
}

#[test]
fn s13_a_handover_needs_no_election_and_gives_up_no_round() {
    for (validators, kind) in [(4, "rotate-keys"), (7, "amend-rules"), (16, "rotate-keys")] {
        let change = format!("[[fault]]\nat_s = 3\nkind = '{kind}'\nwho = 'all'");
        let run = sound(&with_faults(Scenario::calm(validators, 0), &change));
        // An epoch's draws begin anew, from its day.
        let first = run.chain.iter().position(|it| it.header().draw >> u32::BITS > 0).unwrap();
        let (last, next) = (&run.chain[first - 1], run.chain[first].header());
        assert_eq!((next.round.0, next.proposer), (1, last.vote().next_proposer), "{kind}");
        assert!(run.chain[first..].iter().all(|it| it.header().draw as u32 == 0), "{kind}");
    }
}

/// A checker that vanishes makes every author name more of them for a batch lifetime (D8).
#[test]
fn l12_restarts_add_hardly_any_checks_of_signatures() {
    let checks = |faults: &str| {
        let mut scenario = Scenario::calm(7, 0);
        (scenario.workload.rate_per_s, scenario.workload.seconds) = (100.0, 45.0);
        let faults = FaultPlan::parse_for(faults, 7).unwrap();
        sound(&scenario.with_faults_as_they_fall(faults)).signature_work["transfers_checked"]
    };
    let waves =
        "[[fault]]\nat_s = 4\nfor_s = 3\nkind = 'restart'\nwho = 'all'\nwaves = 7\nevery_s = 6";
    let (calm, restarting) = (checks(""), checks(waves));
    assert!(restarting < calm * 6 / 5, "{restarting} checks, and {calm} without restarts");
}
