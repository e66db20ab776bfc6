//! A slice of the campaign's wide seeds.

use tidewater_protocol::{AddedParameter, Parameters};
use tidewater_scenario::FaultPlan;
use tidewater_simulator::{Scenario, Summary, Trace, Widening, run_seeds, simulate};
use tidewater_testkit::TestNetwork;

fn passing(count: u64, scenario: impl Fn(u64) -> Scenario + Sync) -> Summary {
    let summary = run_seeds(0..count, |seed| simulate(&scenario(seed), None), |_| {});
    assert_eq!(summary.failed_runs, 0, "{:#?}", summary.violations);
    summary
}

#[test]
fn wide_seeds_keep_every_promise() {
    let summary = passing(12, |seed| Scenario::wide(4, seed));
    for deed in
        ["handovers", "moves to the archive", "parts of history wanted", "rebuilds from an archive"]
    {
        assert!(summary.reached.contains_key(deed), "{:?}", summary.reached);
    }
}

#[test]
fn e14_checkpoints_and_joins_outlast_power_losses_full_disks_and_liars() {
    let summary = passing(8, |seed| Scenario::widened(7, seed, [Widening::Checkpoints].into()));
    for deed in
        ["struck while writing a checkpoint", "struck while joining", "joins from a checkpoint"]
    {
        assert!(summary.reached.contains_key(deed), "{:?}", summary.reached);
    }
}

#[test]
fn no_chunk_of_coded_history_is_ever_lost() {
    use Widening::*;
    let mixes = [
        [Turns, SuddenPowerLoss, FullDisks],
        [Handovers, ManyChanges, Shrink],
        [Handovers, Moves, LateLosses],
    ];
    let summary = passing(7, |seed| {
        let mut scenario = Scenario::coded_with(4, seed, mixes[seed as usize % 3].into());
        // Every chunk is dear to code, and every block to read back.
        scenario.parameters = scenario.parameters.with(AddedParameter::CutWeight, 500_000);
        scenario.workload.rate_per_s = 2.0;
        scenario
    });
    for deed in [
        "copies dropped",
        "pieces wanted",
        "pieces feigned",
        "handovers of coded history",
        "losses of power between objects",
    ] {
        assert!(summary.reached.contains_key(deed), "{deed}: {:?}", summary.reached);
    }
}

#[test]
fn a3_after_clean_stops_the_network_goes_on_from_any_folders_and_late_archives() {
    let summary = passing(16, |seed| Scenario::recovering_with(4, seed, Widening::drawn(4, seed)));
    for deed in ["folders emptied or restored", "late mounts", "handovers"] {
        assert!(summary.reached.contains_key(deed), "{deed}: {:?}", summary.reached);
    }
}

#[test]
fn every_widening_is_drawn() {
    let pages: Vec<_> = (0..200).map(|seed| Scenario::wide(4, seed).to_string()).collect();
    for widening in Widening::ALL {
        assert!(
            pages.iter().any(|page| page.contains(&format!("{widening:?},"))
                || page.contains(&format!("{widening:?}}}"))),
            "{widening:?}"
        );
        assert_eq!(Widening::named(widening.name()), Some(*widening));
    }
}

#[test]
fn a_wide_seed_always_takes_the_same_course_even_when_traced() {
    use Widening::*;
    let widenings = [Archive, ArchiveOutages, Scrub, SuddenPowerLoss, LeakyCuts, LateThreads];
    let scenario = Scenario::widened(4, 0, widenings.into());
    let trace = Trace { from: std::time::Duration::from_secs(25), ..Trace::default() };
    let run = simulate(&scenario, None);
    assert!(run == simulate(&scenario, Some(&trace)));
    assert!(run.reached.contains_key("sudden losses of power"));
}

/// A deadline is chosen at half of the limit. The skew and the intervals must leave it time.
#[test]
fn p6_a_limit_on_deadlines_that_the_skew_can_use_up_is_refused() {
    for (max_clock_skew_ms, interval_ms, least_ms) in
        [(5_000, 10, 24_080), (1_500, 200, 11_600), (1_250, 150, 10_200)]
    {
        let is_accepted = |max_deadline_ahead_ms| {
            let parameters = Parameters {
                max_deadline_ahead_ms,
                max_clock_skew_ms,
                batch_interval_ms: interval_ms,
                block_interval_ms: interval_ms,
                ..Parameters::for_committee_of(4)
            };
            TestNetwork::with(4, 1, parameters).committee.configuration().check_workable().is_ok()
        };
        let verdicts = [10_000, least_ms - 1, least_ms, 60_000].map(is_accepted);
        assert_eq!(verdicts, [false, false, true, true], "with a skew of {max_clock_skew_ms} ms");
    }
}

#[test]
fn p6_late_threads_stop_no_receipts_however_often_the_log_is_cut() {
    let with_cuts_of = |weight, seed| {
        let mut scenario = Scenario::widened(4, 0, [Widening::LateThreads].into());
        scenario.parameters = scenario.parameters.with(AddedParameter::CutWeight, weight);
        (scenario.seed, scenario.workload.rate_per_s) = (seed, 20.0);
        scenario.with_faults(FaultPlan::default())
    };
    passing(1, |seed| with_cuts_of(30_000, seed));
    // A pool that other tests keep busy would run these long seeds one after another.
    std::thread::scope(|threads| {
        for seed in 0..16 {
            threads.spawn(move || {
                assert_eq!(simulate(&with_cuts_of(1, seed), None).violations, [], "seed {seed}");
            });
        }
    });
}

/// This liar is muted, so what it takes is never ordered.
#[test]
fn p6_the_sdk_gets_past_a_liar_within_10_s_at_the_longest_intervals() {
    let lie = FaultPlan::parse_for("[[fault]]\nkind = 'post-date'\nwho = [2]\nat_s = 0", 4);
    let mut scenario = Scenario::calm(4, 0).with_faults(lie.unwrap());
    (scenario.parameters.batch_interval_ms, scenario.parameters.block_interval_ms) = (2_000, 2_000);
    scenario.uses_sdk = true;
    let run = simulate(&scenario, None);
    let [median_s, longest_s] = [0.5, 1.0].map(|quantile| run.wait_s(quantile, |_| true));
    assert_eq!(run.violations, []);
    assert!(median_s < 10.0 && longest_s < 10.0, "{median_s} and {longest_s} s");
}

fn with_a_leader_that_splits_votes(seed: u64) -> Scenario {
    let lie = "[[fault]]\nkind = 'split-votes'\nwho = 'next-leaders:1'\nat_s = 1";
    let mut scenario = Scenario::widened(4, seed, [Widening::Tail].into());
    scenario.workload.seconds = 30.0;
    scenario.with_faults_as_they_fall(FaultPlan::parse_for(lie, 4).unwrap())
}

/// Without feeds (L7), about one seed in 150 fails.
#[test]
fn a_leader_that_hides_its_proposals_cannot_keep_a_member_from_serving_its_clients() {
    passing(256, with_a_leader_that_splits_votes);
}

/// In this seed, and in seed 86 above, a member counts as slow under a light load (D21).
#[test]
fn a_member_that_steps_back_still_serves_a_fifth_of_its_clients() {
    passing(1, |_| Scenario::wide(4, 31_000_010));
}

/// This seed draws a twin beside the liar. Its load ends before the honest two have certified the
/// results of the last receipt.
#[test]
fn the_last_receipt_is_read_back_even_without_a_sound_quorum() {
    passing(1, |_| with_a_leader_that_splits_votes(1671));
}

/// This seed cuts off v2 for good, with its clients, and replaces it. They then ask v4 first.
#[test]
fn a_member_is_not_blamed_for_requests_that_a_partition_dropped() {
    passing(1, |_| Scenario::wide(4, 5_000_021));
}

/// Partitions leave a backlog in the SDK. This seed's quota of 8 batches, half of the least that a
/// real network may set, then carries no more than is offered, so the backlog stays.
#[test]
fn p6_no_transfer_waits_long_behind_a_backlog_that_a_small_quota_cannot_clear() {
    let drawn = Scenario::wide(4, 6_000_827);
    let mut roomier = drawn.clone();
    roomier.parameters.author_window_batches = 16;
    passing(1, |_| roomier.clone());

    for luck in 0..8 {
        let mut scenario = drawn.clone();
        scenario.seed += 2 * luck;
        assert_eq!(simulate(&scenario, None).violations, [], "with luck {luck}");
    }
}

/// In these, all lost a slice of a table that never changed, or one lost a file that its peers had dropped.
#[test]
fn w10_a_file_of_state_that_nobody_has_keeps_nobody_from_being_whole() {
    let seeds = [20_001_419, 20_002_190, 20_002_502];
    passing(3, |index| Scenario::wide(4, seeds[index as usize]));
}

/// In these, an archive lost a chunk whose pages were still in memory.
#[test]
fn w10_memory_hides_no_loss_of_an_archived_chunk() {
    let seeds = [21_000_439, 21_005_724, 21_005_966];
    passing(3, |index| Scenario::wide(4, seeds[index as usize]));
}

/// This short chain makes small replies, so the link is very thin.
#[test]
fn c4_liars_that_ask_for_old_blocks_do_not_fill_a_thin_link() {
    let lie = "[[fault]]\nkind = 'read-history'\nwho = [1, 3]\nat_s = 25\nfor_s = 6";
    let mut scenario = Scenario::calm(7, 0).with_faults(FaultPlan::parse_for(lie, 7).unwrap());
    scenario.parameters = scenario.parameters.with(AddedParameter::CutWeight, 500_000);
    let run = simulate(&scenario.with_link_rate(300_000), None);
    assert_eq!(run.violations, []);
    assert!(run.latencies(0.0..20.0).all(|it| it.as_secs() < 1), "the link is too thin anyway");
    assert!(run.wait_s(1.0, |_| true) < 3.0, "the link is full");
}

#[test]
fn d22_a_member_whose_syncs_are_late_still_gets_whole_under_load() {
    let widenings = [Widening::Turns, Widening::SlowSyncs];
    passing(1, |_| Scenario::widened(5, 41_000_036, widenings.into()));
}

#[test]
fn a6_a_member_whose_archive_was_mounted_late_is_whole_only_once_that_rebuilds_it() {
    passing(1, |_| Scenario::recovering_with(4, 5447, Widening::drawn(4, 5447)));
}

/// The simulator once let a loss of power that was due outlive a planned stop, and blamed the validator.
#[test]
fn a_planned_stop_may_come_just_before_a_sudden_loss_of_power() {
    passing(1, |_| Scenario::wide(2, 52_000_023));
}
