//! A member that the quorum needs lags in execution by minutes, and the network goes on (C2, C13, E14).

use std::time::Duration;

use tidewater_protocol::AddedParameter;
use tidewater_scenario::{FaultKind, FaultPlan, Workload};
use tidewater_simulator::{Run, Scenario, simulate};
use tidewater_testkit::expect_failure;

const LAGGARD: u16 = 0;

/// Two of seven are down for good. Until `slow_until_s`, another executes two blocks a second, and from
/// then on a hundred. Memory holds a few seconds of blocks, and a cut comes every few seconds.
fn lagging(slow_until_s: f64, seconds: f64, more_faults: &str) -> Scenario {
    let faults = format!("[[fault]]\nkind = 'crash'\nwho = [5, 6]\nat_s = 1\n{more_faults}");
    let mut scenario = Scenario::calm(7, 0)
        .with_blocks_in_memory(200)
        .with_slow_executor(LAGGARD, 2.0..slow_until_s, Duration::from_millis(500))
        .with_slow_executor(LAGGARD, slow_until_s..f64::MAX, Duration::from_millis(10))
        .with_faults_as_they_fall(FaultPlan::parse_for(&faults, 7).unwrap());
    scenario.workload = Workload::new(10.0, seconds, 64, 0);
    scenario.validator.join_lead = Duration::from_secs(10);
    scenario.parameters = scenario.parameters.with(AddedParameter::CutWeight, 2_000);
    scenario
}

fn sound(scenario: &Scenario) -> Run {
    let run = simulate(scenario, None);
    assert_eq!(run.violations, []);
    assert!(run.submissions.iter().all(|it| it.position().is_some()));
    run
}

#[test]
fn c2_payments_reads_and_seals_go_on_while_a_needed_member_lags_by_over_five_minutes() {
    let run = sound(&lagging(420.0, 480.0, ""));
    assert!(run.reached["longest lag in s"] > 300, "{:?}", run.reached);
    assert!(run.longest_gap < Duration::from_secs(2), "{:?}", run.longest_gap);
    assert_eq!(run.reached["joins from a checkpoint"], 0);
    assert!(run.reached["laggard's reads back"] > 0 && run.reached["polls covered"] > 300);
    assert!(run.reached["longest time between seals in s"] < 90, "{:?}", run.reached);
}

#[test]
fn c2_a_needed_member_that_restarts_votes_before_it_has_executed_its_log() {
    let restart = "[[fault]]\nkind = 'crash'\nwho = [0]\nat_s = 100\nfor_s = 1";
    let run = sound(&lagging(130.0, 160.0, restart));
    assert!(run.reached["longest lag in s"] > 90, "{:?}", run.reached);
    assert!(run.longest_gap < Duration::from_secs(4), "{:?}", run.longest_gap);
}

#[test]
fn h1_a_change_of_keys_stops_no_payments_although_a_needed_member_lags() {
    let change = "[[fault]]\nkind = 'rotate-keys'\nwho = [1]\nat_s = 119";
    let run = sound(&lagging(120.0, 170.0, change));
    assert!(run.reached["longest lag in s"] > 90 && run.epochs == 2, "{:?}", run.reached);
    assert!(run.longest_gap < Duration::from_secs(3), "{:?}", run.longest_gap);
}

#[test]
fn c13_an_amendment_waits_for_a_needed_member_and_payments_do_not() {
    let change = "[[fault]]\nkind = 'amend-rules'\nwho = [1]\nat_s = 119";
    let run = sound(&lagging(120.0, 170.0, change));
    assert!(run.reached["longest lag in s"] > 90 && run.epochs == 2, "{:?}", run.reached);
    assert!(run.longest_gap < Duration::from_secs(3), "{:?}", run.longest_gap);
}

/// It is still slow 40 s after the change, and lags by less than the lead that a join takes otherwise.
#[test]
fn c13_a_change_of_keys_takes_effect_although_the_laggard_never_gains() {
    let change = "[[fault]]\nkind = 'rotate-keys'\nwho = [1]\nat_s = 15";
    let mut scenario = lagging(55.0, 55.0, change);
    scenario.validator.join_lead = Duration::from_secs(60);
    let run = sound(&scenario);
    assert_eq!((run.epochs, run.reached["joins from a checkpoint"]), (2, 0), "{:?}", run.reached);
    assert!(run.longest_gap < Duration::from_secs(3), "{:?}", run.longest_gap);
}

/// Its past is too long for memory, so it enters each epoch with most of that on its disk.
#[test]
fn h1_a_needed_member_signs_one_handover_after_another_far_ahead_of_its_executor() {
    let changes = "[[fault]]\nkind = 'rotate-keys'\nwho = [1]\nat_s = 60
        [[fault]]\nkind = 'rotate-keys'\nwho = [2]\nat_s = 90";
    let run = sound(&lagging(130.0, 150.0, changes));
    assert!(run.reached["longest lag in s"] > 40 && run.epochs == 3, "{:?}", run.reached);
    assert!(run.longest_gap < Duration::from_secs(4), "{:?}", run.longest_gap);
}

/// Member 2 is killed a little later in each run, and so in some between its last block and the handover.
#[test]
fn h1_a_laggard_signs_although_another_member_restarts_at_the_epochs_end() {
    for at_s in [30.6, 30.8, 31.0, 31.2, 31.4] {
        let faults = format!(
            "[[fault]]\nkind = 'rotate-keys'\nwho = [1]\nat_s = 30
            [[fault]]\nkind = 'crash'\nwho = [2]\nat_s = {at_s}\nfor_s = 1"
        );
        let run = sound(&lagging(60.0, 60.0, &faults));
        assert_eq!(run.epochs, 2);
        assert!(run.longest_gap < Duration::from_secs(8), "{:?} at {at_s}", run.longest_gap);
    }
}

/// It makes its declaration only once it has caught up (H7).
#[test]
fn c13_so_does_the_laggards_own() {
    let change = "[[fault]]\nkind = 'rotate-keys'\nwho = [0]\nat_s = 15";
    let run = simulate(&lagging(90.0, 100.0, change), None);
    expect_failure("laggard-3", "a change is stuck", || assert_eq!(run.violations, []));
}

/// The checkpoint is large for the laggard's link.
#[test]
fn p6_holds_when_an_epoch_ends_while_a_needed_member_with_a_thin_link_lags() {
    let change = "[[fault]]\nkind = 'rotate-keys'\nwho = [1]\nat_s = 15";
    let mut scenario = lagging(70.0, 70.0, change).with_thin_link(LAGGARD, 100_000);
    scenario.workload = Workload::new(30.0, 70.0, 100_000, 0);
    let run = sound(&scenario);
    assert!(run.epochs == 2 && run.longest_gap < Duration::from_secs(10), "{:?}", run.longest_gap);
}

#[test]
fn e14_a_laggard_joins_once_the_quorum_can_spare_it() {
    let mut scenario = lagging(80.0, 80.0, "");
    scenario.faults.faults[0].for_s = Some(50.0);
    let run = sound(&scenario);
    assert!(run.reached["longest lag in s"] > 30, "{:?}", run.reached);
    assert!(run.longest_gap < Duration::from_secs(2), "{:?}", run.longest_gap);
}

/// Those who keep up are just a quorum as the change is declared, and then one of them fails. To execute
/// its way there would stop payments for 19 s, and break P6.
#[test]
fn h1_an_epoch_that_ends_as_a_laggard_becomes_needed_stops_payments_only_briefly() {
    let faults = "
        [[fault]]\nkind = 'crash'\nwho = [10, 11, 12]\nat_s = 1
        [[fault]]\nkind = 'rotate-keys'\nwho = [1]\nat_s = 60
        [[fault]]\nkind = 'crash'\nwho = [9]\nat_s = 62";
    let mut scenario = Scenario::calm(13, 0)
        .with_slow_executor(LAGGARD, 2.0..60.0, Duration::from_millis(500))
        .with_slow_executor(LAGGARD, 60.0..f64::MAX, Duration::from_millis(40))
        .with_slow_executor(9, 60.5..62.0, Duration::from_secs(2))
        .with_faults_as_they_fall(FaultPlan::parse_for(faults, 13).unwrap());
    scenario.workload = Workload::new(10.0, 75.0, 64, 0);
    scenario.validator.join_lead = Duration::from_secs(10);
    let run = sound(&scenario);
    assert!(run.reached["longest lag in s"] > 40 && run.epochs == 2, "{:?}", run.reached);
    assert!(run.longest_gap < Duration::from_secs(4), "{:?}", run.longest_gap);
}

/// Its log cannot be trimmed, since seals wait for the laggard.
#[test]
fn c13_the_load_gives_way_before_the_disk_of_a_laggards_peer_is_full() {
    let faults = "
        [[fault]]\nkind = 'crash'\nwho = [5, 6]\nat_s = 1
        [[fault]]\nkind = 'full-disk'\nwho = [1]\nat_s = 2\nfor_s = 58\namount = 20_000";
    let mut scenario = Scenario::at_target(7, 0, 512)
        .with_slow_executor(LAGGARD, 2.0..60.0, Duration::from_secs(1))
        .with_faults_as_they_fall(FaultPlan::parse_for(faults, 7).unwrap());
    (scenario.parameters.block_interval_ms, scenario.parameters.batch_interval_ms) = (80, 80);
    scenario.workload.seconds = 58.0;
    let run = simulate(&scenario, None);
    assert_eq!(run.violations, []);
    let [before, after] = [10.0..30.0, 52.0..58.0].map(|it| run.acked_per_s(it) * 512.0);
    assert!(before > 140_000.0 && after < 50_000.0, "{before}, then {after}");
    assert_eq!(run.effects.get(&FaultKind::FullDisk), None);
}
