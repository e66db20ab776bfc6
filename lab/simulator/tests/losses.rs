//! Members that accept a loss under load, while one still has the whole log (S11, S14, G15).

use tidewater_scenario::FaultPlan;
use tidewater_simulator::{Run, Scenario, simulate};

/// These members go back by 6 s, and accept the loss.
fn loss(who: &str, at_s: u32) -> String {
    format!(
        "[[fault]]\nkind = 'rollback'\nwho = {who}\nat_s = {at_s}\nfor_s = 1\nage_s = 6\nmark = 'accepted'\n"
    )
}

fn assert_holds(size: usize, plan: &str, losses: usize) -> Vec<Run> {
    let run = |seed| {
        let plan = FaultPlan::parse_for(plan, size).unwrap();
        let run = simulate(&Scenario::calm(size, seed).with_faults(plan), None);
        assert_eq!(run.violations, [], "seed {seed}");
        let marked = Vec::from_iter(run.chain.iter().filter(|it| it.header().marks_loss()));
        assert_eq!(marked.len(), losses, "seed {seed}");
        assert!(marked.iter().all(|it| it.batches().is_empty()), "seed {seed}");
        run
    };
    (0..3).map(run).collect()
}

#[test]
fn s14_one_loss_block_ends_the_epoch_and_nothing_is_lost_that_a_member_holds() {
    for (size, who) in [(4, "[1, 2, 3]"), (4, "[0, 1]"), (7, "[1, 3, 5]")] {
        assert!(assert_holds(size, &loss(who, 10), 1).iter().all(|run| run.epochs == 2));
    }
}

#[test]
fn s14_an_acceptance_from_before_a_handover_holds_after_it() {
    let amendment = "[[fault]]\nkind = 'add-members'\nwho = [0]\nat_s = 8\n";
    let runs = assert_holds(4, &(loss("[1, 2, 3]", 13) + amendment), 1);
    assert!(runs.iter().all(|run| run.epochs == 3));
}

#[test]
fn s14_a_power_cut_during_the_recovery_costs_only_time() {
    for at_s in [11.2, 11.6, 12.0, 12.4] {
        let cut =
            format!("[[fault]]\nkind = 'power-loss'\nwho = 'all'\nat_s = {at_s}\nfor_s = 0.5\n");
        assert_holds(4, &(loss("[1, 2, 3]", 10) + &cut), 1);
    }
}

#[test]
fn s16_a_member_that_misses_the_loss_block_waits_for_no_member_that_is_down() {
    // It has answered the roll call by then, and the loss block comes after 13 s.
    for at_s in [11.7, 12.0] {
        let crash = |who, at_s: f64, for_s| {
            format!("[[fault]]\nkind = 'crash'\nwho = [{who}]\nat_s = {at_s}\nfor_s = {for_s}\n")
        };
        let plan = loss("[1, 2, 3]", 10) + &crash(3, at_s, 6) + &crash(0, at_s + 5.5, 25);
        assert_holds(4, &plan, 1);
    }
}

#[test]
fn s16_a_second_loss_gets_a_block_of_its_own() {
    assert_holds(4, &(loss("[1, 2, 3]", 10) + &loss("[1, 2, 3]", 22)), 2);
}

#[test]
fn s14_one_members_acceptance_brings_no_loss_block_about() {
    assert_holds(4, &loss("[2]", 10), 0);
}
