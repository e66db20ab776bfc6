//! All clocks are wrong together, and are then set right (T2, T3).

use std::time::Duration;

use tidewater_scenario::{FaultKind, FaultPlan};
use tidewater_simulator::{Run, Scenario, run_seeds, simulate};

const RECOVERY: Duration = Duration::from_secs(10);
const MOST_ERROR: Duration = Duration::from_secs(5);
const CORRECTED_AT_S: u64 = 12;

fn fault(kind: &str, who: &str, at_s: u64, rest: &str) -> String {
    format!("[[fault]]\nkind = '{kind}'\nwho = '{who}'\nat_s = {at_s}\n{rest}\n")
}

/// The seed chooses how far ahead the clocks are, and what else goes wrong.
fn after_clocks_were_ahead(seed: u64) -> Run {
    let error_s = [7, 12, 95, 3_600, 20 * 3_600][seed as usize % 5];
    let validators = [4, 7, 10][seed as usize % 3];
    let error = format!("for_s = {}\namount = {error_s}000", CORRECTED_AT_S - 2);
    let a_third = format!("next-leaders:{}", validators / 3);
    let other = match seed % 4 {
        0 => String::new(),
        1 => fault("crash", &a_third, 0, ""),
        2 => fault("power-loss", "all", CORRECTED_AT_S - 1, "for_s = 1.1"),
        _ => fault("equivocate", &a_third, 0, ""),
    };
    let faults = fault("clock-skew", "all", 2, &error) + &other;
    let mut scenario = Scenario::calm(validators, seed)
        .with_faults(FaultPlan::parse_for(&faults, validators).unwrap());
    scenario.workload.seconds = 50.0;
    simulate(&scenario, None)
}

#[test]
fn t2_payments_resume_with_the_true_date_once_the_clocks_are_right() {
    let check = |seed| {
        let run = after_clocks_were_ahead(seed);
        let corrected_at = run.origin + Duration::from_secs(CORRECTED_AT_S);
        let later = || run.submissions.iter().filter(|it| it.sent_at > corrected_at);
        let first_ack = later().filter(|it| it.position().is_some()).map(|it| it.ended_at).min();
        assert!(first_ack.is_some_and(|at| at < corrected_at + RECOVERY), "seed {seed}");
        let mut unpaid = later().filter(|it| it.position().is_none());
        assert!(unpaid.all(|it| it.sent_at < corrected_at + RECOVERY), "seed {seed}");

        let steps_back = run.chain.windows(2).filter(|pair| pair[1].date() <= pair[0].date());
        let returns = Vec::from_iter(steps_back.map(|pair| pair[1].date()));
        assert!(returns.len() <= 1, "seed {seed}: {returns:?}");
        assert!(returns.iter().all(|date| date.gap(corrected_at) < RECOVERY), "seed {seed}");
        assert!(run.chain.iter().any(|block| block.header().date.is_some()), "seed {seed}");
        let (last, end) = (run.chain.last().unwrap().date(), run.origin + run.duration);
        assert!(last.gap(end) < Duration::from_secs(3), "seed {seed}: {last} at {end}");
        run
    };
    let summary = run_seeds(0..20, check, |_| {});
    assert_eq!(summary.failed_runs, 0, "{:#?}", summary.violations);
}

/// In two runs of three, the liars find the ledger ahead of the clocks.
#[test]
fn t2_liars_move_neither_the_date_nor_the_ledgers_time() {
    let check = |seed| {
        let (validators, error_s) = ([4, 7][seed as usize % 2], [0, 15, 3_600][seed as usize % 3]);
        let error = format!("for_s = {}\namount = {}", CORRECTED_AT_S - 2, error_s * 1_000);
        let liars = format!("next-leaders:{}", validators / 3);
        let skew = (error_s > 0).then(|| fault("clock-skew", "all", 2, &error));
        let faults = skew.unwrap_or_default() + &fault("misdate", &liars, 8, "");
        let mut scenario = Scenario::calm(validators, seed)
            .with_faults(FaultPlan::parse_for(&faults, validators).unwrap());
        scenario.workload.seconds = 60.0;
        let run = simulate(&scenario, None);

        let corrected_at = run.origin + Duration::from_secs(CORRECTED_AT_S);
        let steps_back = run.chain.windows(2).filter(|pair| pair[1].date() <= pair[0].date());
        let returns = Vec::from_iter(steps_back.map(|pair| pair[1].date()));
        assert_eq!(returns.len(), usize::from(error_s > 0), "seed {seed}");
        assert!(returns.iter().all(|date| *date > corrected_at - MOST_ERROR), "seed {seed}");
        assert_eq!(run.chain.iter().any(|it| it.header().date.is_some()), error_s > 0);
        let (last, end) = (run.chain.last().unwrap(), run.origin + run.duration);
        let lead = Duration::from_secs(error_s).saturating_sub(end.since(corrected_at) / 2);
        assert!(last.date().gap(end) < MOST_ERROR, "seed {seed}");
        assert!(last.timestamp().gap(end + lead) < MOST_ERROR, "seed {seed}");
        run
    };
    let summary = run_seeds(0..18, check, |_| {});
    let deeds = &summary.faults[&FaultKind::Misdate];
    assert!(deeds["blocks misdated"] > 100 && deeds["false clocks reported"] > 0, "{deeds:?}");
    assert_eq!(summary.failed_runs, 0, "{:#?}", summary.violations);
}

/// Validator 3 has the best lot of the first election in some of these seeds.
#[test]
fn t2_one_slow_clock_dates_no_block_back_into_an_outage() {
    assert_none_is_dated_back_by("[3]", 4, "power-loss");
}

#[test]
fn t2_two_slow_clocks_of_four_date_no_block_back_into_an_outage() {
    assert_none_is_dated_back_by("[2, 3]", 4, "power-loss");
}

#[test]
fn t2_four_slow_clocks_of_seven_date_no_block_back_into_an_outage() {
    assert_none_is_dated_back_by("[3, 4, 5, 6]", 7, "power-loss");
}

#[test]
fn t2_two_slow_clocks_of_four_date_no_block_back_into_a_pause_of_all() {
    assert_none_is_dated_back_by("[2, 3]", 4, "pause");
}

fn assert_none_is_dated_back_by(slow: &str, validators: usize, outage: &str) {
    let faults = fault(outage, "all", 3, "for_s = 26")
        + &format!(
            "[[fault]]\nkind = 'clock-skew'\nwho = {slow}\nat_s = 28\nfor_s = 8\namount = -20000"
        );
    let check = |seed| {
        let scenario = Scenario::calm(validators, seed)
            .with_faults(FaultPlan::parse_for(&faults, validators).unwrap());
        let run = simulate(&scenario, None);
        let mut dates_s = run.chain.iter().map(|it| it.date().since(run.origin).as_secs());
        assert_eq!(dates_s.find(|it| (4..25).contains(it)), None, "a block is dated back");
        run
    };
    let summary = run_seeds(0..24, check, |_| {});
    assert_eq!(summary.failed_runs, 0, "{:#?}", summary.violations);
}

/// To the validators this is an outage of 40 days, after which the clock of the fourth has stopped.
/// No start believes such a jump, so all four keep the ledger's old time.
#[test]
fn t2_nothing_is_paid_by_a_ledgers_time_that_a_quorums_clocks_have_left_behind() {
    let faults = fault("power-loss", "all", 3, "for_s = 2")
        + "[[fault]]\nkind = 'clock-skew'\nwho = [0, 1, 2]\nat_s = 4\nfor_s = 26\namount = 3456e6";
    let check = |seed| {
        let mut scenario =
            Scenario::calm(4, seed).with_faults(FaultPlan::parse_for(&faults, 4).unwrap());
        scenario.workload.seconds = 40.0;
        let run = simulate(&scenario, None);
        let meanwhile = run.origin + Duration::from_secs(5)..run.origin + Duration::from_secs(26);
        let blocks = || run.chain.iter().filter(|it| meanwhile.contains(&it.date()));
        assert!(blocks().count() > 0, "seed {seed}: empty blocks go on");
        assert!(blocks().all(|it| it.batches().is_empty()), "seed {seed}: paid by the old time");
        run
    };
    let summary = run_seeds(0..12, check, |_| {});
    assert_eq!(summary.failed_runs, 0, "{:#?}", summary.violations);
}

/// Validator 3 starts with a clock that is ahead until the 28th second, and believes it (T3).
fn with_a_fast_clock(error_ms: u32, other_faults: &str) -> Run {
    let faults = format!(
        "{other_faults}
        [[fault]]\nkind = 'power-loss'\nwho = [3]\nat_s = 2\nfor_s = 2
        [[fault]]\nkind = 'clock-skew'\nwho = [3]\nat_s = 3\nfor_s = 25\namount = {error_ms}"
    );
    let mut scenario = Scenario::calm(4, 0).with_faults(FaultPlan::parse_for(&faults, 4).unwrap());
    scenario.workload.seconds = 40.0;
    let run = simulate(&scenario, None);
    assert_eq!(run.violations, []);
    run
}

const ONE_CRASH: &str = "[[fault]]\nkind = 'crash'\nwho = [0]\nat_s = 1";

#[test]
fn p6_a_fast_clock_delays_nothing_if_it_is_among_the_f_or_within_the_greatest_age() {
    for (error_ms, other_faults) in [(10_000, ""), (2_500, ONE_CRASH)] {
        let run = with_a_fast_clock(error_ms, other_faults);
        assert!(run.latencies(12.0..18.0).max().unwrap() < MOST_ERROR, "{error_ms} ms");
    }
}

/// The three that run see just what they would if the fast clock were right and the two others slow.
#[test]
fn t2_a_bare_quorum_with_a_fast_clock_pays_nothing_until_that_is_set_right() {
    let run = with_a_fast_clock(10_000, ONE_CRASH);
    let [lost_at, corrected_at] = [2, 28].map(|it| run.origin + Duration::from_secs(it));
    // What was paid before the power loss may have its receipt later, from another validator.
    let paying = run.chain.iter().filter(|it| !it.batches().is_empty());
    let meanwhile = lost_at..corrected_at - Duration::from_secs(1);
    assert_eq!(paying.map(|it| it.date()).find(|at| meanwhile.contains(at)), None);
    let acks = run.submissions.iter().filter(|it| it.position().is_some() && it.sent_at > lost_at);
    let first = acks.map(|it| it.ended_at).min().unwrap();
    assert!((corrected_at..corrected_at + RECOVERY).contains(&first), "{first}");
    let mut later = run.submissions.iter().filter(|it| it.sent_at > corrected_at + RECOVERY);
    assert!(later.all(|it| it.position().is_some()));
    assert!(run.latencies(38.0..40.0).max().unwrap() < MOST_ERROR);
    tidewater_testkit::expect_failure("listed-14", "no receipt", || {
        let wait = run.latencies(12.0..18.0).max();
        let is_in_time = first < lost_at + RECOVERY && wait.is_some_and(|it| it < MOST_ERROR);
        assert!(is_in_time, "no receipt until {first}");
    });
}

/// A running validator ignores the jump, so its date stays right. V5 goes by the system clock all the same.
#[test]
fn p6_a_bare_quorum_pays_although_a_system_clock_has_jumped_ahead() {
    let jump = "[[fault]]\nkind = 'clock-skew'\nwho = [3]\nat_s = 3\nfor_s = 15\namount = 3e10";
    let faults = FaultPlan::parse_for(&format!("{ONE_CRASH}\n{jump}"), 4).unwrap();
    let found = simulate(&Scenario::calm(4, 0).with_faults(faults), None).violations;
    assert!(found.iter().all(|it| it.detail.starts_with("with a system clock ahead")), "{found:?}");
    tidewater_testkit::expect_failure("listed-14", "no new receipt", || assert_eq!(found, []));
}

#[test]
fn p6_payments_resume_within_ten_seconds_of_setting_slow_clocks_right() {
    let check = |seed| {
        let validators = [4, 7, 10][seed as usize % 3];
        let error_ms = [3_000, 7_000, 95_000, 3_600_000][seed as usize % 4];
        let mut faults =
            fault("clock-skew", "all", 0, &format!("for_s = 12\namount = -{error_ms}"));
        if seed % 5 < 2 {
            faults += &fault("crash", &format!("next-leaders:{}", validators / 3), 0, "");
        }
        let mut scenario = Scenario::calm(validators, seed)
            .with_faults(FaultPlan::parse_for(&faults, validators).unwrap());
        scenario.workload.seconds = 25.0;
        let run = simulate(&scenario, None);
        let corrected_at = run.origin + Duration::from_secs(CORRECTED_AT_S);
        let later = run.submissions.iter().filter(|it| it.sent_at > corrected_at);
        let first_ack = later.filter(|it| it.position().is_some()).map(|it| it.ended_at).min();
        assert!(first_ack.is_some_and(|at| at < corrected_at + RECOVERY), "seed {seed}");
        run
    };
    let summary = run_seeds(0..20, check, |_| {});
    assert_eq!(summary.failed_runs, 0, "{:#?}", summary.violations);
}

#[test]
fn a_clock_that_is_ahead_within_the_skew_delays_no_transfer() {
    let longest_wait = |offset_ms: i32| {
        let offset = |who, ms| {
            format!("[[fault]]\nkind = 'clock-skew'\nwho = {who}\nat_s = 0\namount = {ms}\n")
        };
        let faults = offset("[0, 1, 2]", -offset_ms) + &offset("[3]", offset_ms);
        let mut scenario =
            Scenario::calm(4, 0).with_faults(FaultPlan::parse_for(&faults, 4).unwrap());
        scenario.parameters.max_clock_skew_ms = 5_000;
        scenario.client_patience = RECOVERY;
        let run = simulate(&scenario, None);
        assert_eq!(run.violations, []);
        run.latencies(0.0..10.0).max().unwrap().as_millis()
    };
    let [usual_ms, delayed_ms] = [5, 2_495].map(longest_wait);
    assert!(usual_ms < 2_000 && delayed_ms < 2_000, "{usual_ms} and {delayed_ms} ms");
}
