//! More work than the machines can carry, brought by impatient clients or by liars within their caps.

use std::time::Duration;

use tidewater_protocol::Parameters;
use tidewater_scenario::FaultPlan;
use tidewater_simulator::{Run, Scenario, Situation, simulate};
use tidewater_testkit::expect_failure;

const SHRINKAGE: u32 = 1_024;

fn assert_sound(run: &Run) {
    assert!(run.violations.is_empty(), "{:?}", run.violations);
}

/// Refusing must not take the cores from the threads that check batches.
#[test]
fn p6_receipts_go_on_while_clients_offer_several_times_what_the_cores_can_carry() {
    let mut scenario = Scenario::calm(4, 0).shrunk(SHRINKAGE).on_hosts(2);
    (scenario.workload.rate_per_s, scenario.workload.seconds) = (300.0, 30.0);
    assert_sound(&simulate(&scenario, None));
}

/// Votes wait for a worker that is checking clients' signatures, so no such check may take long.
#[test]
fn p6_receipts_do_not_pause_for_long_in_other_seeds_of_an_overload() {
    for seed in [28, 33, 52] {
        let mut scenario = Scenario::calm(4, seed).shrunk(SHRINKAGE).on_hosts(2);
        (scenario.workload.rate_per_s, scenario.workload.seconds) = (300.0, 30.0);
        let gap = simulate(&scenario, None).longest_gap;
        assert!(gap < Duration::from_secs(10), "{gap:?} in seed {seed}");
    }
}

/// The burst leaves a backlog in the SDKs. Their guesses must not take the validators' cores.
#[test]
fn p6_no_transfer_waits_long_without_a_refusal_after_a_burst() {
    let mut scenario = Scenario::at_target(7, 1, 256).on_hosts(1);
    (scenario.workload.rate_per_s, scenario.workload.seconds) = (20_000.0, 35.0);
    scenario.workload.bursts = vec!["8:10:9".parse().unwrap()];
    assert_sound(&simulate(&scenario, None));
}

/// The same backlog without a burst: small windows and slow disks carry less than is offered.
#[test]
fn p6_no_transfer_waits_long_unrefused_while_slow_disks_and_small_windows_fall_short() {
    let slow = "[[fault]]\nat_s = 0.0\nkind = 'slow-disk'\nwho = 'all'\namount = 100.0";
    let mut scenario = Scenario::calm(4, 0).with_faults(FaultPlan::parse_for(slow, 4).unwrap());
    let limits = &mut scenario.parameters;
    (limits.author_window_batches, limits.batch_interval_ms) = (8, 4);
    (limits.max_batch_bytes, limits.author_rate_bytes_per_s) = (8_192, 8_000);
    (scenario.workload.rate_per_s, scenario.workload.seconds) = (400.0, 20.0);
    scenario.uses_sdk = true;
    assert_sound(&simulate(&scenario, None));
}

/// The same on idle machines, with the least rate cap and a batch interval for very slow ones.
#[test]
fn p6_no_transfer_waits_long_unrefused_while_a_long_interval_leaves_little_of_a_low_cap() {
    let with_interval = |batch_interval_ms| {
        let mut scenario = Scenario::calm(4, 0);
        scenario.parameters.batch_interval_ms = batch_interval_ms;
        scenario.parameters.author_rate_bytes_per_s = 100_000;
        (scenario.workload.rate_per_s, scenario.workload.seconds) = (400.0, 25.0);
        scenario.uses_sdk = true;
        simulate(&scenario, None)
    };
    assert_sound(&with_interval(50));
    assert_sound(&with_interval(300));
}

/// Every transfer names one validator, which cannot clear the backlog that outages and liars leave.
#[test]
fn p6_no_transfer_waits_long_unrefused_behind_a_backlog_at_one_validator() {
    for luck in 0..4 {
        let mut scenario = Scenario::wide(7, 22_001_171);
        scenario.seed += 2 * luck;
        assert_sound(&simulate(&scenario, None));
    }
}

/// Seven validators with the caps of a hundred, each offered twelve times its cap as in `glut`.
#[test]
fn p5_clients_that_repeat_themselves_early_do_not_waste_the_caps_in_a_glut() {
    let glut = Situation::named("glut").unwrap();
    let mut scenario = glut.scenario(7, 0);
    scenario.parameters.author_rate_bytes_per_s = 1_664_000 / u64::from(SHRINKAGE);
    scenario.workload.seconds = 60.0;
    scenario.client_patience = Duration::from_secs(10);
    let assert_flat_and_sound = |run: &mut Run| {
        // In so short a run, a peak is a few large transfers, and the ratio of two peaks is chance.
        run.violations.retain(|it| !format!("{it:?}").contains("late_over_early_held_bytes"));
        assert_sound(run);
        assert!(run.held_bytes.iter().all(|&bytes| bytes < 6_600), "{:?}", run.held_bytes);
        let [early, late] = [0..30, 30..60].map(|half| run.held_bytes[half].iter().sum::<u64>());
        assert!(2 * late < 3 * early, "{:?}", run.held_bytes);
    };
    assert_flat_and_sound(&mut glut.simulate(&scenario, None));

    scenario.client_patience = Duration::from_millis(1_500);
    let logged = [0, 1, 2, 3, 4, 5, 6, 7].map(|seed| {
        scenario.seed = seed;
        let mut run = glut.simulate(&scenario, None);
        run.violations.retain(|it| !format!("{it:?}").contains("logged_over_capacity"));
        assert_flat_and_sound(&mut run);
        let mut late = run.held_bytes[30..60].to_vec();
        late.sort_unstable();
        let early_peak = run.held_bytes[..30].iter().max().unwrap();
        assert!(2 * late[28] < 3 * early_peak, "more than one sample is high: {late:?}");
        run.figures["logged_over_capacity"]
    });
    assert!(logged.iter().all(|&it| it > 0.83), "{logged:?} is worse than the known issue");
    // Some seeds hold already. The bug is gone when all do.
    expect_failure("limits-17", "logged_over_capacity", || {
        assert!(logged.iter().all(|&it| it >= 0.9), "logged_over_capacity is {logged:?}");
    });
}

/// Half a core carries the honest load with ease, but not what the caps let two liars add.
#[test]
fn p6_liars_within_their_caps_do_not_overload_small_machines() {
    let p99_s = |faults: &str, seed| {
        let faults = FaultPlan::parse_for(faults, 7).unwrap();
        let mut scenario =
            Scenario::at_target(7, seed, 128).on_hosts(1).slower_by(2.0).with_faults(faults);
        let suited = Parameters::for_machines(7, 1.0);
        scenario.parameters.batch_interval_ms = suited.batch_interval_ms;
        scenario.parameters.block_interval_ms = suited.block_interval_ms;
        (scenario.workload.rate_per_s, scenario.workload.seconds) = (2_000.0, 30.0);
        let run = simulate(&scenario, None);
        assert_sound(&run);
        run.wait_s(0.99, run.sent_in(5.0..30.0))
    };
    assert!(p99_s("", 0) < 3.0);
    let flood = include_str!("../../../faults/flood-within-cap.toml");
    let flooded_s = (0..6).map(|seed| p99_s(flood, seed)).fold(0.0, f64::max);
    assert!(flooded_s < 5.0, "p99 is {flooded_s} s, which is worse than the known issue");
    expect_failure("limits-18", "under the flood", || {
        assert!(flooded_s < 3.0, "p99 is {flooded_s} s under the flood");
    });
}

/// The honest authors alone are offered more than the hosts can carry.
#[test]
fn d20_liars_that_flood_leave_honest_authors_two_thirds_of_the_capacity() {
    let flood = "[[fault]]\nat_s = 1\nfor_s = 19\nkind = 'flood-within-cap'\nwho = [5, 6]";
    let faults = FaultPlan::parse_for(flood, 7).unwrap();
    let mut scenario = Scenario::at_target(7, 0, 128).on_hosts(1).with_faults(faults);
    (scenario.workload.rate_per_s, scenario.workload.seconds) = (35_000.0, 20.0);
    let run = simulate(&scenario, None);
    assert_sound(&run);
    let flooded = run
        .chain
        .iter()
        .filter(|it| (5.0..20.0).contains(&it.timestamp().since(run.origin).as_secs_f64()));
    let mut bytes = [0; 2];
    for header in flooded.flat_map(|block| block.batches()) {
        bytes[usize::from(header.author.0 >= 5)] += header.size_bytes;
    }
    let [honest_bytes, liars_bytes] = bytes;
    assert!(liars_bytes > 0 && honest_bytes >= 2 * liars_bytes, "{bytes:?}");
}

/// Seven validators on one core each, of which the last two have these faults from second 5.
fn with_two_faulty(kinds: &[&str], rate_per_s: f64, seed: u64) -> Run {
    let fault = |kind| format!("[[fault]]\nat_s = 5\nkind = '{kind}'\nwho = [5, 6]\n");
    let faults = FaultPlan::parse_for(&String::from_iter(kinds.iter().map(fault)), 7).unwrap();
    let mut scenario =
        Scenario::at_target(7, seed, 128).on_hosts(1).with_faults_as_they_fall(faults);
    (scenario.workload.rate_per_s, scenario.workload.seconds) = (rate_per_s, 25.0);
    let run = simulate(&scenario, None);
    assert_sound(&run);
    run
}

/// Authors then seal what the quickest three grant, and the two slowest must still vouch for it.
#[test]
fn d4_under_overload_liars_that_grant_all_and_never_vouch_cost_little_more_than_the_dead() {
    for seed in 0..2 {
        let [dead, lying] = ["crash", "overgrant"]
            .map(|kind| with_two_faulty(&[kind], 35_000.0, seed).acked_per_s(10.0..25.0));
        assert!(lying > 0.8 * dead, "{lying} against {dead} in seed {seed}");
    }
}

#[test]
fn d20_liars_that_grant_all_cannot_flood_a_bare_quorum_within_their_caps() {
    for seed in 0..3 {
        let run = with_two_faulty(&["flood-within-cap", "overgrant"], 10_000.0, seed);
        let p99_s = run.wait_s(0.99, run.sent_in(5.0..25.0));
        assert!(p99_s < 5.0, "p99 is {p99_s} s in seed {seed}");
    }
}
