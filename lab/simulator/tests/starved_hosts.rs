//! A few hosts that have lost much of their CPU, and the figures that show what callers meet with.

use std::collections::BTreeSet;

use tidewater_scenario::{FaultKind, FaultPlan};
use tidewater_simulator::{Run, Scenario, Situation, Summary, simulate};

fn third_down() -> (Situation, Scenario) {
    let situation = Situation::named("starved-third-down").unwrap();
    let mut scenario = situation.weighted_scenario(13, 0, 128);
    (scenario.workload.rate_per_s, scenario.workload.seconds) = (120_000.0, 20.0);
    (situation, scenario)
}

fn four_hosts(rate_per_s: f64, seconds: f64, faults: &str) -> Scenario {
    let faults = FaultPlan::parse_for(faults, 4).unwrap();
    let mut scenario = Scenario::at_target(4, 1, 128).with_faults_as_they_fall(faults);
    let workload = &mut scenario.workload;
    (workload.rate_per_s, workload.seconds, workload.warm_up_s) = (rate_per_s, seconds, 2.0);
    scenario
}

fn sound(scenario: &Scenario) -> Run {
    let run = simulate(scenario, None);
    assert_eq!(run.violations, []);
    run
}

#[test]
fn the_load_is_carried_in_time_with_a_third_down_and_three_starved_survivors() {
    let (situation, scenario) = third_down();
    assert_eq!(situation.simulate(&scenario, None).violations, []);
}

/// So the test above shows the cost of a bare quorum, and not of too much load.
#[test]
fn the_same_hosts_carry_that_load_in_time_while_no_quorum_needs_them() {
    let (situation, mut scenario) = third_down();
    scenario.faults.faults.retain(|it| it.kind == FaultKind::SlowCpu);
    assert_eq!(situation.simulate(&scenario, None).violations, []);
}

#[test]
fn liars_that_look_alive_and_vouch_for_nothing_break_no_promise() {
    use FaultKind::{FeignQuick, FeignSlow, NeverVouch, OnlyPing};
    for kind in [OnlyPing, NeverVouch, FeignSlow, FeignQuick] {
        let faults = format!("[[fault]]\nat_s = 1\nkind = '{kind}'\nwho = 'random:f'");
        let run = sound(&four_hosts(20_000.0, 6.0, &faults));
        assert!(run.effects.contains_key(&kind));
        assert!(run.submissions.iter().all(|it| it.position().is_some()), "{kind}");
    }
}

#[test]
fn each_seed_starves_three_other_hosts_and_none_of_the_third() {
    for situation in Situation::ALL.into_iter().filter(|it| it.name.starts_with("starved-")) {
        let draw = |seed| {
            let scenario = situation.scenario(31, seed);
            let starved = scenario.starved_hosts();
            let mut struck =
                scenario.faults.faults[1..].iter().flat_map(|it| it.who.resolve(31, seed, &[]));
            assert!(starved.len() == 3 && struck.all(|it| !starved.contains(&it)));
            starved
        };
        assert_eq!((0..5).map(draw).collect::<BTreeSet<_>>().len(), 5, "{}", situation.name);
    }
}

#[test]
fn only_starved_scenarios_pay_for_chunks() {
    let more_cores = |seed| {
        let mut usual = four_hosts(40_000.0, 6.0, "");
        usual.seed = seed;
        let [usual, starved] = [sound(&usual), sound(&usual.starved())];
        assert_eq!(usual.cores_of("chunker"), 0.0);
        // 1.1 µs for each of 40,000 transfers a second.
        assert!((0.042..0.046).contains(&starved.cores_of("chunker")), "seed {seed}");
        starved.cores() - usual.cores()
    };
    // Two runs differ by up to two blocks a second, which cost 0.025 cores. So this needs a mean.
    let mean = (1..=4).map(more_cores).sum::<f64>() / 4.0;
    assert!((0.03..0.06).contains(&mean), "{mean}");
}

#[test]
fn a_slow_cpu_costs_goodput_while_it_lasts_and_also_after_a_restart() {
    let faults = "
        [[fault]]
        at_s = 1
        for_s = 9
        kind = 'slow-cpu'
        who = 'all'
        amount = 90

        [[fault]]
        at_s = 2
        for_s = 1
        kind = 'crash'
        who = 'all'";
    let mut scenario = four_hosts(40_000.0, 30.0, faults);
    let run = sound(&scenario);
    let [during, after] = [5.0..10.0, 25.0..30.0].map(|it| run.acked_per_s(it) * 128.0);
    assert!(during < 20_000.0 && after > 36_000.0, "{during}, then {after}");
    assert!(run.effects.contains_key(&FaultKind::SlowCpu));
    scenario.faults.faults.remove(0);
    assert!(sound(&scenario).acked_per_s(5.0..10.0) * 128.0 > 36_000.0, "the restart costs less");
}

#[test]
fn the_report_shows_a_stop_that_the_mean_rate_hides() {
    let pause = "[[fault]]\nat_s = 4\nfor_s = 2\nkind = 'pause'\nwho = 'all'";
    let [calm, stopped] = ["", pause].map(|faults| sound(&four_hosts(20_000.0, 12.0, faults)));
    assert!(stopped.acked_per_s(2.0..12.0) > 0.95 * calm.acked_per_s(2.0..12.0));
    let mut summary = Summary::default();
    summary.add(&calm);
    assert!((15_000..20_000).contains(&summary.worst_second_acked.unwrap()), "{summary}");
    summary.add(&stopped);
    assert_eq!((summary.worst_second_acked, summary.expired), (Some(0), 0));
    assert!(summary.accepted_latency_ms.quantile(1.0) > 2_000.0, "{summary}");
    assert_eq!(summary.refusal_latency_ms.if_any(), None);
}

#[test]
fn the_report_counts_what_expires_in_a_long_outage() {
    let pause = "[[fault]]\nat_s = 3\nfor_s = 70\nkind = 'pause'\nwho = 'all'";
    let run = sound(&four_hosts(5_000.0, 6.0, pause));
    let unacked = run.submissions.iter().filter(|it| it.position().is_none()).count() as u64;
    assert!(unacked > 50);
    assert_eq!(run.service.expired, unacked);
    assert!(run.service.accepted_ms.if_any().is_some());
}

#[test]
fn the_report_tells_the_refused_from_the_accepted_under_overload() {
    let service = sound(&Situation::named("overload").unwrap().scenario(4, 1)).service;
    let [refusal_ms, accepted_ms] = [&service.refusal_ms, &service.accepted_ms]
        .map(|waits| waits.if_any().expect("there are some of each").quantile(0.5));
    assert!(refusal_ms < accepted_ms, "{refusal_ms} and {accepted_ms}");
}

/// Until the crash, no quorum needs the starved hosts, and they lose more than they can spare.
#[test]
fn survivors_that_could_not_keep_up_before_the_crash_soon_carry_the_load() {
    let worse = "[[fault]]\nat_s = 2\nfor_s = 5\nkind = 'slow-cpu'\nwho = 'others:3'\namount = 55";
    for seed in 0..2 {
        let mut scenario = third_down().1;
        scenario.seed = seed;
        scenario.faults.faults.extend(FaultPlan::parse_for(worse, 13).unwrap().faults);
        let run = sound(&scenario);
        let p99_s = run.wait_s(0.99, run.sent_in(12.0..20.0));
        assert!(p99_s < 3.0, "{p99_s} s in seed {seed}");
        assert!(run.longest_stall.as_secs() < 3, "{:?} in seed {seed}", run.longest_stall);
        let later_p99_s = run.wait_s(0.99, run.sent_in(13.0..20.0));
        assert!(later_p99_s < 2.5, "{later_p99_s} s in seed {seed}");
    }
}

/// With chunks, cuts and the archive, such a disk has room for 70,000 transfers a second.
#[test]
fn d22_survivors_with_thin_disks_put_execution_off_and_not_the_load() {
    let run = sound(&third_down().1.with_thin_disks(230e6));
    let per_s = run.acked_per_s(11.0..20.0) * 128.0;
    assert!(per_s > 90_000.0, "{per_s}");
    let p99_s = run.wait_s(0.99, run.sent_in(13.0..20.0));
    assert!(p99_s < 2.5, "the p99 is {p99_s} s");
}
