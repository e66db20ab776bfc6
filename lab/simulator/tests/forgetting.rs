//! Validators that come back with old or empty disks, across handovers (S7, S8).

use tidewater_scenario::{Fault, FaultKind, FaultPlan, MarkFate, Who};
use tidewater_simulator::{Run, Scenario, Widening, run_seeds, simulate};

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
fn s8_nor_does_one_that_has_lost_its_marks() {
    assert_holds(old_quorum(restore(Some(MarkFate::Lost))));
    assert_holds(old_quorum(wipe(Some(MarkFate::Lost))));
    assert_holds(old_quorum(|_| {}));
}

/// The first founder has its disk, and rightly believes that the first epoch goes on.
#[test]
fn s8_nor_do_two_of_them_with_one_that_slept_through_the_handovers() {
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
