//! Validators that come back with old or empty disks, across handovers (S7, S8).

use tidewater_scenario::{Fault, FaultKind, FaultPlan, MarkFate, Who};
use tidewater_simulator::{Run, Scenario, Widening, run_seeds, simulate};
use tidewater_testkit::expect_failure;

const OLD_QUORUM: &str = include_str!("../plans/old-quorum-forks.toml");

/// The plan, with `edit` applied to each of its wipes and rollbacks.
fn old_quorum(edit: impl Fn(&mut Fault)) -> FaultPlan {
    let mut plan = FaultPlan::parse_for(OLD_QUORUM, 4).unwrap();
    plan.faults.iter_mut().filter(|fault| fault.kind.kills()).for_each(edit);
    plan
}

fn restore(mark: Option<MarkFate>) -> impl Fn(&mut Fault) {
    move |fault| (fault.kind, fault.age_s, fault.mark) = (FaultKind::Rollback, Some(24.0), mark)
}

fn wipe(mark: Option<MarkFate>) -> impl Fn(&mut Fault) {
    move |fault| (fault.kind, fault.age_s, fault.mark) = (FaultKind::Wipe, None, mark)
}

fn run(plan: FaultPlan) -> Run {
    simulate(&Scenario::calm(4, 0).with_faults(plan), None)
}

#[track_caller]
fn assert_holds(plan: FaultPlan) {
    let run = run(plan);
    assert_eq!(run.violations, []);
    assert!(run.epochs >= 3, "{} epochs", run.epochs);
}

#[test]
fn s7_a_quorum_of_founders_with_empty_disks_does_not_revive_its_epoch() {
    assert_holds(old_quorum(wipe(None)));
}

#[test]
fn s8_a_quorum_of_founders_that_has_lost_its_marks_does_not_revive_its_epoch() {
    assert_holds(old_quorum(restore(Some(MarkFate::Lost))));
    assert_holds(old_quorum(wipe(Some(MarkFate::Lost))));
    assert_holds(old_quorum(|_| {}));
}

/// The first founder has its disk, and rightly believes that the first epoch goes on.
#[test]
fn s8_two_wiped_founders_and_one_that_slept_through_the_handovers_revive_no_epoch() {
    for mark in [None, Some(MarkFate::Lost)] {
        let mut plan = old_quorum(wipe(mark));
        let sleeper = Who::Listed(vec![0]);
        let first = plan.faults.iter_mut().find(|fault| fault.who == sleeper).unwrap();
        *first = Fault::new(FaultKind::Crash, sleeper, 1.0, Some(25.0));
        assert_holds(plan);
    }
}

#[test]
fn s9_a_newcomer_that_has_voted_and_is_a_guest_again_makes_no_mark_that_hides_it() {
    let plan = FaultPlan::parse_for(include_str!("../plans/newcomer-forgets.toml"), 4).unwrap();
    let run = run(plan);
    assert_eq!((run.violations, run.epochs), (Vec::new(), 2));
}

/// With signers, no image of theirs holds a mark. Without, the marks are rolled back too.
#[test]
fn a_quorum_of_founders_whose_whole_machines_are_rolled_back_does_not_revive_its_epoch() {
    assert_holds(old_quorum(restore(None)));
    assert_holds(old_quorum(restore(Some(MarkFate::RolledBack))));
}

#[test]
fn disks_of_any_age_and_lost_marks_break_no_promise() {
    let has_losses = |scenario: &Scenario| {
        let mut kinds = scenario.faults.faults.iter().map(|fault| fault.kind);
        kinds.any(|kind| matches!(kind, FaultKind::Wipe | FaultKind::Rollback))
    };
    let drawn = (0..).map(|seed| Scenario::drawn(4, seed).with_handovers().with_deeper_losses());
    let scenarios: Vec<_> = drawn.filter(has_losses).take(24).collect();
    let summary = run_seeds(0..24, |index| simulate(&scenarios[index as usize], None), |_| {});
    assert_eq!(summary.failed_runs, 0, "{:#?}", summary.violations);
}

#[test]
fn signers_that_come_and_go_break_no_promise_even_without_their_marks() {
    use Widening::{Amnesia, DeeperLosses, Handovers, SignerOutages};
    for widenings in [&[SignerOutages][..], &[SignerOutages, Amnesia, DeeperLosses, Handovers]] {
        let scenario = |seed| Scenario::widened(4, seed, widenings.iter().copied().collect());
        let summary = run_seeds(0..12, |seed| simulate(&scenario(seed), None), |_| {});
        assert_eq!(summary.failed_runs, 0, "{:#?}", summary.violations);
    }
}

/// The longest gap between receipts, in whole seconds. Nothing but waits may go wrong.
fn gap_s(mut scenario: Scenario, (rate_per_s, seconds): (f64, f64), faults: &str) -> u64 {
    (scenario.workload.rate_per_s, scenario.workload.seconds) = (rate_per_s, seconds);
    let faults = FaultPlan::parse_for(faults, scenario.validators).unwrap();
    let run = simulate(&scenario.with_faults_as_they_fall(faults), None);
    let is_wait = |it: &str| it.starts_with("no new receipt") || it.contains("on a stable network");
    assert!(run.violations.iter().all(|it| is_wait(&it.detail)), "{:?}", run.violations);
    run.longest_gap.as_secs()
}

#[test]
fn p6_holds_when_five_of_seven_return_with_disks_that_are_26_s_old() {
    let faults =
        "[[fault]]\nkind = 'rollback'\nwho = [0, 1, 2, 3, 4]\nat_s = 30\nfor_s = 1\nage_s = 26";
    let gap_s = gap_s(Scenario::at_target(7, 0, 128), (40_000.0, 35.0), faults);
    assert!(gap_s < 10, "no receipt for {gap_s} s");
}

#[test]
fn p6_holds_when_they_return_with_disks_that_are_56_s_old() {
    let faults =
        "[[fault]]\nkind = 'rollback'\nwho = [0, 1, 2, 3, 4]\nat_s = 60\nfor_s = 1\nage_s = 56";
    let gap_s = gap_s(Scenario::at_target(7, 0, 128), (40_000.0, 65.0), faults);
    assert!(gap_s < 20, "worse than known-22: {gap_s} s");
    expect_failure("known-22", "no receipt", || assert!(gap_s < 10, "no receipt for {gap_s} s"));
}

/// The two that are left are too few to vouch for a checkpoint, but a seal names one of theirs.
#[test]
fn e14_they_join_from_a_sealed_checkpoint_if_they_have_missed_much() {
    let faults =
        "[[fault]]\nkind = 'rollback'\nwho = [0, 1, 2, 3, 4]\nat_s = 120\nfor_s = 1\nage_s = 116";
    let gap_s = gap_s(Scenario::at_target(7, 0, 512), (40_000.0, 125.0), faults);
    assert!(gap_s < 10, "no receipt for {gap_s} s");
}

#[test]
fn p6_holds_when_a_bare_quorum_restarts_on_a_tenth_of_a_core() {
    let faults = "[[fault]]\nkind = 'crash'\nwho = [5, 6]\nat_s = 10
        [[fault]]\nkind = 'power-loss'\nwho = [0, 1, 2, 3, 4]\nat_s = 10\nfor_s = 1";
    let starved = |seed| Scenario::at_target(7, seed, 32).on_hosts(1).slower_by(10.0);
    let long =
        (0..3).map(|seed| gap_s(starved(seed), (8_000.0, 30.0), faults)).find(|&it| it >= 10);
    assert_eq!(long, None, "no receipt for so long");
}
