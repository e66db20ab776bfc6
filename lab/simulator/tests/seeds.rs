//! A slice of the campaign in `lab/simulator/README.md`, and proof that the simulator itself works.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Mutex;

use tidewater_checker::{Promise, Violation};
use tidewater_protocol::Parameters;
use tidewater_scenario::{FaultKind, FaultPlan, Who};
use tidewater_simulator::{Failure, Run, Scenario, Situation, Summary, Trace, run_seeds, simulate};
use tidewater_testkit::expect_failure;

fn passing(seeds: Range<u64>, run: impl Fn(u64) -> Run + Sync) -> Summary {
    let summary = run_seeds(seeds, run, |_| {});
    assert_eq!(summary.failed_runs, 0, "{:#?}", summary.violations);
    summary
}

/// Runs seeds in groups until one fails, and gives what those have found. `check` sees every run,
/// so that a mark hides nothing else.
fn first_findings(
    seeds: Range<u64>,
    run: impl Fn(u64) -> Run + Sync,
    check: impl Fn(&Run) + Sync,
) -> Vec<Failure> {
    let groups = seeds.step_by(4).map(|first| run_seeds(first..first + 4, &run, &check).violations);
    groups.into_iter().find(|it| !it.is_empty()).unwrap_or_default()
}

#[track_caller]
fn assert_finds_at_most(run: &Run, finding: &str) {
    let is_known =
        |it: &Violation| it.promise == Promise::Recovery && it.detail.starts_with(finding);
    assert!(run.violations.iter().all(is_known), "seed {}: {:?}", run.seed, run.violations);
}

fn drawn(validators: usize, seeds: Range<u64>) -> Summary {
    passing(seeds, |seed| simulate(&Scenario::drawn(validators, seed), None))
}

fn all_acked(run: Run) -> Run {
    assert!(run.submissions.iter().all(|sent| sent.position().is_some()));
    run
}

fn with_faults(validators: usize, faults: &str) -> Scenario {
    Scenario::calm(validators, 0).with_faults(FaultPlan::parse_for(faults, validators).unwrap())
}

#[test]
fn four_validators_keep_every_promise_under_every_kind_of_fault() {
    let summary = drawn(4, 0..200);
    // Only real processes can be wiped in turn. Drawn seeds do that with several faults.
    assert!(!summary.faults.contains_key(&FaultKind::WipeInTurn));
    // Drawn hosts have no cores to take away. Wide seeds draw this fault and planned stops.
    assert!(!summary.faults.contains_key(&FaultKind::SlowCpu));
    assert!(!summary.faults.contains_key(&FaultKind::Restart));
    // Changes, and the lies about them, are drawn in `handovers.rs`.
    assert_eq!(summary.faults.len(), FaultKind::LieToClients as usize - 7);
    assert_eq!(summary.idle_faults(), []);
    for lie in ["badly signed batches", "false proofs", "bad shares", "garbled messages"] {
        assert!(summary.faults[&FaultKind::Forge].contains_key(lie), "no forger got to {lie}");
    }
    assert!(summary.reached.values().all(|&count| count > 0), "{:?}", summary.reached);
    assert!(summary.transfers["expired"] > 0 && summary.transfers["acked"] > 10_000);
}

#[test]
fn a_key_is_paid_once_under_every_kind_of_fault() {
    let summary = passing(0..60, |seed| {
        let mut scenario = Scenario::drawn(4, seed);
        (scenario.workload.books_share, scenario.workload.multi_leg_share) = (0.6, 0.1);
        simulate(&scenario, None)
    });
    for kind in ["claims applied", "claims of a used key", "claims with a stale head"] {
        assert!(summary.reached[kind] > 100, "{:?}", summary.reached);
    }
    assert!(summary.reached["books read back"] > 100, "{:?}", summary.reached);
}

#[test]
fn committees_of_other_sizes_keep_every_promise() {
    for (validators, seeds) in [(1, 10), (2, 10), (3, 10), (5, 20), (6, 10), (7, 20), (10, 10)] {
        drawn(validators, 0..seeds);
    }
}

#[test]
fn a_hundred_validators_outlast_their_next_33_leaders() {
    let situation = Situation::named("leaders-crash").unwrap();
    passing(0..1, |seed| situation.simulate(&situation.scenario(100, seed), None));
}

#[test]
fn receipts_resume_after_all_clocks_were_ahead_and_all_validators_restarted() {
    let scenario = with_faults(4, include_str!("../cases/clocks-were-ahead.toml"));
    passing(0..1, |_| all_acked(simulate(&scenario, None)));
}

#[test]
fn k7_clients_are_paid_through_faults_while_the_ledger_is_ahead() {
    let faults = FaultPlan::parse_for(include_str!("../cases/ledger-is-ahead.toml"), 4).unwrap();
    passing(0..4, |seed| {
        let mut scenario = Scenario::calm(4, seed).with_faults(faults.clone());
        (scenario.uses_sdk, scenario.workload.seconds) = (seed % 2 == 1, 240.0);
        let run = simulate(&scenario, None);
        let once_ahead = run.origin + std::time::Duration::from_secs(35);
        let later = || run.submissions.iter().filter(|sent| sent.sent_at > once_ahead);
        assert!(later().count() > 0 && later().all(|sent| sent.position().is_some()));
        assert_eq!(run.chain.last().unwrap().header().date, None, "the ledger is still ahead");
        run
    });
}

/// The links carry a leader's blocks with room to spare, but a candidate needs most of a second.
#[test]
fn a_network_with_long_intervals_and_slow_links_replaces_a_dead_leader() {
    let crash = "[[fault]]\nat_s = 10\nkind = 'crash'\nwho = 'next-leaders:1'";
    let mut scenario = with_faults(37, crash).with_link_rate(250_000);
    (scenario.parameters.batch_interval_ms, scenario.parameters.block_interval_ms) = (2_000, 1_000);
    (scenario.workload.rate_per_s, scenario.workload.seconds) = (40.0, 25.0);
    passing(0..1, |_| all_acked(simulate(&scenario, None)));
}

/// Timeouts grow with the batch interval, and an amendment may set that as long as this.
#[test]
fn a_small_committee_with_the_longest_batch_interval_keeps_up_with_a_withholder() {
    let mut scenario = with_faults(4, include_str!("../../../faults/withhold.toml"));
    scenario.parameters.batch_interval_ms = 2_000;
    passing(0..1, |_| all_acked(simulate(&scenario, None)));
}

/// When a third is cut off, batches lack checkers (D8), and their authors must find that out in time.
#[test]
fn the_longest_intervals_and_the_lowest_limits_leave_time_to_recover_from_a_partition() {
    let faults = FaultPlan::parse_for(include_str!("../../../faults/partition.toml"), 7).unwrap();
    passing(30..40, |seed| {
        let mut scenario = Scenario::calm(7, seed).with_faults(faults.clone());
        scenario.parameters = Parameters {
            batch_interval_ms: 2_000,
            block_interval_ms: 2_000,
            max_clock_skew_ms: 250,
            max_batch_lifetime_ms: 10_000,
            max_batch_bytes: 1 << 16,
            max_block_certificates: 64,
            author_rate_bytes_per_s: 100_000,
            author_window_bytes: 1 << 20,
            author_window_batches: 16,
            ..scenario.parameters
        };
        scenario.workload.seconds += 10.0;
        simulate(&scenario, None)
    });
}

#[test]
fn seven_validators_come_through_the_short_situations() {
    let long = ["glut", "flood", "overload", "hot-spot", "hot-quarter", "third-returns"];
    let is_short = |it: &Situation| !it.is_on_hosts && !long.contains(&it.name);
    for situation in Situation::ALL.into_iter().filter(is_short) {
        let summary = passing(0..2, |seed| situation.simulate(&situation.scenario(7, seed), None));
        assert_eq!(summary.idle_faults(), [], "{}", situation.name);
    }
}

#[test]
fn a_seed_always_takes_the_same_course_even_when_traced() {
    let trace = Trace { from: std::time::Duration::from_secs(12), ..Trace::default() };
    let mut fingerprints = Vec::new();
    for seed in 0..24 {
        let run = simulate(&Scenario::drawn(4, seed), None);
        assert!(run == simulate(&Scenario::drawn(4, seed), Some(&trace)), "seed {seed}");
        assert!(!fingerprints.contains(&run.fingerprint));
        fingerprints.push(run.fingerprint);
    }
}

#[test]
fn more_than_f_equivocators_fork_the_log_and_are_found_out() {
    let faults = "[[fault]]\nat_s = 1\nkind = 'equivocate'\nwho = 'next-leaders:2'";
    // They manage a fork in about three seeds of four.
    let faults = FaultPlan::parse_for(faults, 4).unwrap();
    let run = |seed| simulate(&Scenario::calm(4, seed).with_faults(faults.clone()), None);
    let firsts: Vec<_> =
        (0..20).filter_map(|seed| run(seed).violations.into_iter().next()).collect();
    let forks = firsts.iter().filter(|first| first.promise == Promise::OneLog);
    assert!(forks.count() >= 10, "{firsts:#?}");
}

#[test]
fn wiping_every_disk_loses_acked_transfers_and_is_found_out() {
    let faults = "[[fault]]\nat_s = 3\nfor_s = 1\nkind = 'wipe'\nwho = 'all'";
    assert_ne!(simulate(&with_faults(4, faults), None).violations, []);
}

#[test]
fn a_stall_is_found_out_unless_there_is_no_quorum() {
    let cut = "[[fault]]\nat_s = 1\nfor_s = 15\nkind = 'partition'\nwho = 'random:2'";
    assert_eq!(simulate(&with_faults(4, cut), None).violations, []);

    let mut sluggish =
        with_faults(4, "[[fault]]\nat_s = 1\nkind = 'crash'\nwho = 'next-leaders:1'");
    sluggish.validator.ordering.leader_timeout = std::time::Duration::from_secs(12);
    let violations = simulate(&sluggish, None).violations;
    assert_eq!(violations.first().map(|first| first.promise), Some(Promise::Recovery));
}

#[test]
fn a_flooder_that_keeps_within_its_cap_fills_it_and_is_never_muted() {
    let flood = |kind| {
        let faults = format!("[[fault]]\nat_s = 0\nkind = '{kind}'\nwho = [3]");
        let scenario = with_faults(7, &faults).shrunk(1024);
        let run = simulate(&scenario, None);
        assert_eq!(run.violations, []);
        let cap_bytes = scenario.parameters.author_rate_bytes_per_s as f64;
        let batches = run.chain.iter().flat_map(|block| block.batches());
        let junk = batches.filter(|header| header.author.0 == 3);
        let junk_bytes: f64 = junk.map(|header| f64::from(header.size_bytes)).sum();
        (run.reached["authors muted"], junk_bytes / cap_bytes / scenario.workload.seconds)
    };
    assert!(flood("flood").0 > 0);
    let (mutes, share_of_cap) = flood("flood-within-cap");
    assert!(mutes == 0 && share_of_cap > 0.9, "{mutes} mutes, {share_of_cap} of the cap");
}

/// Whether liars win an election depends on the seed and on the version, so seeds run until they have.
#[test]
fn leaders_that_stretch_the_patience_drag_only_for_a_while() {
    let situation = Situation::named("leaders-stretch-patience").unwrap();
    let misses = Mutex::new(Vec::new());
    let run = |seed| {
        let mut scenario = situation.scenario(31, seed);
        (scenario.workload.rate_per_s, scenario.workload.seconds) = (50.0, 45.0);
        let run = all_acked(simulate(&scenario, None));
        let [first, last] = [0, run.chain.len() - 1].map(|it| run.chain[it].header().draw);
        let is_liars = |&draw: &u64| run.liars.contains(&scenario.winner_of(draw));
        let wins = (first + 1..=last).take_while(is_liars).count();
        let holds_with = |added_s: f64| {
            run.latencies(0.0..45.0).all(|it| it.as_secs_f64() < 3.0 + added_s)
                && run.latencies(9.0 + added_s..45.0).all(|it| it.as_millis() < 1_500)
        };
        // Each win of a liar may add only so much (ordering-12).
        assert!(holds_with(2.5 * wins as f64), "too slow for {wins} wins");
        misses.lock().unwrap().extend((!holds_with(0.0)).then_some(seed));
        let has_dragged = run.latencies(5.0..9.0).any(|latency| latency.as_millis() > 1_500);
        assert!(has_dragged, "nobody dragged");
        run
    };
    let mut seeds = (0..60).step_by(5).map(|first| first..first + 5);
    while let Some(seeds) = seeds.next().filter(|_| misses.lock().unwrap().is_empty()) {
        passing(seeds, run);
    }
    let misses = misses.into_inner().unwrap();
    expect_failure("ordering-12", "they drag", || {
        assert!(misses.is_empty(), "they drag for too long in seeds {misses:?}");
    });
}

/// A few seeds in a hundred miss the limit, and any change of timing picks others.
#[test]
fn leaders_that_stretch_the_patience_keep_nobody_waiting_for_3_s_in_any_seed() {
    let situation = Situation::named("leaders-stretch-patience").unwrap();
    let run = |seed| situation.simulate(&situation.scenario(7, seed), None);
    let found = first_findings(0..800, run, |run| {
        assert_finds_at_most(run, "p99_s_after_warm_up");
        assert!(run.figures["p99_s_after_warm_up"] < 4.5, "worse than ordering-12");
    });
    expect_failure("ordering-12", "p99_s_after_warm_up", || assert!(found.is_empty(), "{found:?}"));
}

#[test]
fn under_a_light_load_not_even_the_leader_sends_three_times_the_mean() {
    let situation = Situation::named("hot-spot").unwrap();
    let mut scenario = situation.scenario(31, 0);
    (scenario.workload.rate_per_s, scenario.workload.seconds) = (1_000.0, 2.0);
    let unevenness = simulate(&scenario, None).max_over_mean(|it| it.sent_bytes).unwrap();
    assert!(unevenness < 9.0, "worse than ordering-25: {unevenness}");
    expect_failure("ordering-25", "egress_max_over_mean", || {
        passing(0..1, |_| situation.simulate(&scenario, None));
    });
}

/// Each of these once broke P6 in some of these seeds.
#[test]
fn no_attack_on_elections_and_no_outage_makes_recovery_slow() {
    let cases =
        [("leaders-hurry-one", 7), ("leaders-post-date", 16), ("backoff", 7), ("restart-loop", 7)];
    for (name, validators) in cases {
        let situation = Situation::named(name).unwrap();
        passing(0..6, |seed| situation.simulate(&situation.scenario(validators, seed), None));
    }
}

/// An outage whose liars are the winners of seven draws, from that with which a rehearsal ends.
fn outage_with_lucky_liars(seed: u64) -> Run {
    let situation = Situation::named("backoff").unwrap();
    let mut scenario = situation.scenario(31, seed);
    let mut harmless = scenario.clone();
    harmless.faults.faults.retain(|it| it.kind != FaultKind::SplitVotes);
    let rehearsal = situation.simulate(&harmless, None);
    assert!(rehearsal.violations.is_empty(), "the outage alone breaks a promise");

    let first = rehearsal.chain.last().unwrap().header().draw;
    let mut liars = BTreeSet::from_iter((first..first + 7).map(|draw| scenario.winner_of(draw)));
    let mut others = (0..).filter(|&it| it != scenario.winner_of(first + 7));
    while liars.len() < 10 {
        liars.extend(others.next());
    }
    let cut_off = (0..31).rfind(|it| !liars.contains(it));
    for fault in &mut scenario.faults.faults {
        fault.who = Who::Listed(match fault.kind {
            FaultKind::Partition => Vec::from_iter(cut_off),
            _ => Vec::from_iter(liars.clone()),
        });
    }
    situation.simulate(&scenario, None)
}

/// How many were patient, of the liars' `wins` and the election that was under way before them.
fn patient_rounds(run: &Run, wins: u64) -> u64 {
    let pairs = run.chain.windows(2);
    let outage =
        pairs.max_by_key(|it| it[1].header().timestamp.since(it[0].header().timestamp)).unwrap();
    let rounds = run.chain.last().unwrap().header().round.0 - outage[0].header().round.0;
    (rounds.saturating_sub(wins + 1)..rounds).filter(|it| *it > 0 && it % 8 == 0).count() as u64
}

/// One of the seven is patient. The outage ends with the rehearsal's draw in about one seed of four.
#[test]
fn p6_holds_after_an_outage_even_if_liars_win_seven_elections_in_a_row() {
    let check = |run: &Run| {
        assert_finds_at_most(run, "no new receipt");
        // One of the seven may win the next draws too, and each of those takes about a second.
        let wins = run.reached.get("draws won by liars in a row").copied().unwrap_or_default();
        // But a patient one takes over three, and the first of those is in the 12 s.
        let most_s = 12 + wins.saturating_sub(7) + 2 * patient_rounds(run, wins).saturating_sub(1);
        assert!(run.longest_gap.as_secs() < most_s, "worse than ordering-6: {:?}", run.longest_gap);
    };
    let found = first_findings(0..64, outage_with_lucky_liars, check);
    // The search may end at a seed with more wins. This one has exactly seven.
    check(&outage_with_lucky_liars(5));
    assert!(found.iter().all(|it| it.reached["draws won by liars in a row"] >= 5), "{found:?}");
    expect_failure("ordering-6", "no new receipt", || assert!(found.is_empty(), "{found:?}"));
}
