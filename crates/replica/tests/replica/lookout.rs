//! A validator that stands still takes whatever its archive holds beyond its folder, and nothing else (A3).

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{Block, BlockHeader, Epoch, Height, Round, codec};
use tidewater_replica::{Undone, take_up};
use tidewater_validator::{VotingRecord, Write};

use crate::archives::{HEIGHT, harm, open, persist, stops, voter, with_bare_commits};
use crate::history::History;
use crate::rig::Rig;

fn seconds_to_restart(rig: &mut Rig) -> Option<usize> {
    (0..400).position(|_| {
        rig.tend();
        rig.supply_parts(&[]);
        rig.is_restartable
    })
}

/// A start on the folder of `rig`, with the archive of `archived`.
fn start<'a>(rig: Rig<'a>, archived: &Rig, undone: Option<Undone>) -> Rig<'a> {
    rig.store.sync().unwrap();
    let ((store, history), founders) = (open(&rig, &rig.disk), &rig.history.network.committee);
    _ = take_up(&store, history.table(), &archived.archive(), founders.clone(), undone);
    let options = rig.store.options().clone();
    let rig = Rig::open_archiving(rig.history, rig.disk, options, archived.objects.clone());
    undone.into_iter().for_each(|it| rig.replica.keeper.keep_out(it));
    rig
}

/// The second start has all that was lacking, so there is no third.
fn takes_up<'a>(rig: Rig<'a>, archived: &Rig, undone: Option<Undone>) -> Rig<'a> {
    let mut rig = start(rig, archived, undone);
    assert_eq!(seconds_to_restart(&mut rig), Some(20), "it waits for ever");
    let mut rig = start(rig, archived, undone);
    assert_eq!(seconds_to_restart(&mut rig), None);
    rig
}

fn records(rig: &Rig) -> Vec<tidewater_ordering::VotingRecord> {
    rig.store.votes().unwrap().iter().map(|it| codec::decode(&it.body).unwrap()).collect()
}

fn has_batches_of(rig: &Rig, height: u64) -> bool {
    rig.history.block(Height(height)).batches().iter().all(|it| rig.store.holds_batch(it.digest()))
}

/// It has stopped between a certificate and its commit.
fn stopped_after_a_vote(history: &History) -> Rig<'_> {
    let mut rig = voter(history, HEIGHT);
    persist(&mut rig, 100, Some(history.block(Height(HEIGHT + 1))));
    persist(&mut rig, 101, None);
    assert!(stops(&rig));
    rig
}

#[test]
fn a3_a_folder_that_is_current_is_never_started_again() {
    let history = History::new();
    let mut rig = stopped_after_a_vote(&history).after_power_loss(0);
    assert_eq!(seconds_to_restart(&mut rig), None);
    rig.run_sealed_to(HEIGHT + 2);
    assert_eq!(seconds_to_restart(&mut rig), None);
}

#[test]
fn a3_a_restored_folder_takes_up_an_archive_that_is_ahead_only_in_its_votes() {
    let history = History::new();
    let stopped = stopped_after_a_vote(&history);
    let rig = takes_up(voter(&history, HEIGHT), &stopped, None);
    assert!(records(&rig).ends_with(&records(&stopped)[1..]));
}

/// Seed 2023 of the simulator's recovering seeds.
#[test]
fn a3_a_cut_that_peers_have_led_to_hides_no_vote_of_an_ending_below_it() {
    let history = History::new();
    let stopped = stopped_after_a_vote(&history);
    let mut restored = voter(&history, HEIGHT);
    restored.run_sealed_to(HEIGHT + 4);
    assert!(restored.cuts().len() > stopped.cuts().len());
    let rig = takes_up(restored, &stopped, None);
    assert_eq!(records(&rig).last(), records(&stopped).last());
}

#[test]
fn a6_the_stop_of_a_restored_folder_hides_no_vote_in_the_archive() {
    let history = History::new();
    let stopped = stopped_after_a_vote(&history);
    for height in [HEIGHT, HEIGHT + 2] {
        let mut restored = start(voter(&history, HEIGHT), &stopped, None);
        restored.run_to(height);
        assert!(stops(&restored));
        let rebuilt = start(Rig::archiving(&history, Arc::default()), &stopped, None);
        assert_eq!(records(&rebuilt).last(), records(&stopped).last());
    }
}

#[test]
fn a3_a_folder_that_has_voted_since_takes_the_batches_that_only_its_archive_has() {
    let history = History::new();
    let (stopped, mut rig) = (stopped_after_a_vote(&history), voter(&history, HEIGHT - 2));
    with_bare_commits(&mut rig);
    persist(&mut rig, 100, Some(history.block(Height(HEIGHT + 1))));
    persist(&mut rig, 200, None);
    let own = records(&rig);
    let rig = takes_up(rig, &stopped, None);
    assert!(has_batches_of(&rig, HEIGHT));
    assert_eq!(records(&rig), own);
}

#[test]
fn a3_a_folder_that_has_voted_since_takes_a_certified_block_that_only_its_archive_has() {
    let history = History::new();
    let (stopped, mut rig) = (stopped_after_a_vote(&history), voter(&history, HEIGHT));
    persist(&mut rig, 200, None);
    let newest = records(&rig).pop();
    let mut records = records(&takes_up(rig, &stopped, None));
    assert_eq!(records.pop(), newest);
    let voted = records.pop().unwrap();
    assert!(voted.block == Some(history.block(Height(HEIGHT + 1))) && voted.sequence < 200);
}

#[test]
fn s5_votes_from_the_archive_take_back_nothing_that_the_folder_has_promised() {
    let history = History::new();
    let (stopped, mut rig) = (stopped_after_a_vote(&history), voter(&history, HEIGHT));
    let mut own = records(&rig).pop().unwrap();
    own.rules.time_out(Round(300));
    let body = codec::encode(&own);
    rig.replica.votes.persist(vec![VotingRecord { body, ..Default::default() }]).unwrap();
    let newest = records(&takes_up(rig, &stopped, None)).pop().unwrap();
    assert_eq!(newest.rules, own.rules);
    assert_eq!(newest.sync_info, records(&stopped).pop().unwrap().sync_info);
}

#[test]
fn a3_a_batch_that_was_open_at_the_stop_is_taken_once_a_peer_shows_its_block() {
    let history = History::new();
    let (mut stopped, rig) = (voter(&history, HEIGHT - 1), voter(&history, HEIGHT - 1));
    stopped.write(history.batches_of(&history.block(Height(HEIGHT))).into_iter().map(Write::Batch));
    assert!(stops(&stopped));
    let mut rig = start(rig, &stopped, None);
    assert_eq!(seconds_to_restart(&mut rig), None);
    rig.run_to(HEIGHT - 1);
    assert_eq!(seconds_to_restart(&mut rig), None);
    with_bare_commits(&mut rig);
    assert!(seconds_to_restart(&mut rig).is_some_and(|it| it <= 10));
    assert!(has_batches_of(&start(rig, &stopped, None), HEIGHT));
}

#[test]
fn a3_a_rebuild_stores_nothing_twice_and_a_trial_ends_at_its_first_find() {
    let history = History::new();
    let stopped = stopped_after_a_vote(&history);
    let costs = || {
        let rebuilt = start(Rig::archiving(&history, Arc::default()), &stopped, None);
        let mut restored = start(voter(&history, HEIGHT), &stopped, None);
        let gets = || stopped.objects().requests.lock().gets;
        (0..20).for_each(|_| restored.tend());
        let before = gets();
        assert_eq!(seconds_to_restart(&mut restored), Some(0));
        (rebuilt.disk.used_bytes(), gets() - before)
    };
    let after_one_stop = costs();
    assert!((0..20).all(|_| stops(&stopped)));
    assert_eq!(costs(), after_one_stop);
}

#[test]
fn a3_a_seal_from_a_peer_does_not_pass_for_the_archive_having_been_taken_up() {
    let history = History::new();
    let (stopped, mut rig) = (stopped_after_a_vote(&history), voter(&history, 3));
    rig.store.put_seal(&stopped.store.newest_seal().unwrap()).unwrap();
    persist(&mut rig, 200, None);
    let rig = takes_up(rig, &stopped, None);
    assert!(rig.cuts() == stopped.cuts() && has_batches_of(&rig, HEIGHT));
}

#[test]
fn h12_in_the_epoch_of_a_loss_only_what_has_gone_on_since_is_taken_up() {
    let history = History::new();
    let stopped = stopped_after_a_vote(&history);
    let loss_after = |height| {
        let until = history.block(Height(height)).timestamp();
        Some(Undone { handover: history.network.committee.genesis_hash(), until, kept: None })
    };
    for (height, kept) in [(3, 3), (3, HEIGHT - 1), (HEIGHT, HEIGHT)] {
        let rig = takes_up(voter(&history, height), &stopped, loss_after(kept));
        assert!(has_batches_of(&rig, HEIGHT) && records(&rig).last() == records(&stopped).last());

        let mut rig = start(voter(&history, height), &stopped, loss_after(HEIGHT + 1));
        assert_eq!(seconds_to_restart(&mut rig), None);
        rig.replica.keeper.on_archive_passed_over();
        assert!(seconds_to_restart(&mut rig).is_some());
        let rig = start(rig, &stopped, loss_after(HEIGHT + 1));
        assert_eq!(rig.store.last_commit_height().unwrap(), Some(Height(height)));
        assert_eq!(records(&rig), records(&voter(&history, height)));
    }
}

#[test]
fn h12_a_ledger_that_is_ahead_lets_no_undone_block_pass_for_a_later_one() {
    let mut history = History::new();
    let mut parent = history.network.committee.root().digest;
    for block in &mut history.blocks {
        let date = Some(block.timestamp() - Duration::from_secs(3_600));
        let header = BlockHeader { parent, date, ..*block.header() };
        *block = Block::new(header, block.certificates().to_vec()).into();
        parent = block.digest();
    }
    let stopped = stopped_after_a_vote(&history);
    let until = history.block(Height(HEIGHT + 1)).date();
    let undone = Undone { handover: history.network.committee.genesis_hash(), until, kept: None };
    for height in [3, HEIGHT - 1, HEIGHT] {
        let mut rig = start(voter(&history, height), &stopped, Some(undone));
        assert_eq!(seconds_to_restart(&mut rig), None);
    }
    let until = history.block(Height(3)).date();
    takes_up(voter(&history, 3), &stopped, Some(Undone { until, ..undone }));
}

#[test]
fn a3_a_further_seal_of_another_log_is_no_reason_to_start_again() {
    let (history, other) = (History::new(), History::heavy());
    let mut undone = voter(&other, 40);
    undone.tend();
    assert!(undone.store.newest_seal().is_some_and(|it| it.statement.epoch == Epoch(0)));
    let mut rig = start(voter(&history, undone.cuts()[0].last_height.0), &undone, None);
    assert!(rig.cuts().len() < undone.cuts().len());
    rig.archiver = None;
    assert_eq!(seconds_to_restart(&mut rig), None);
}

#[test]
fn a3_a_start_that_has_waited_in_vain_is_repeated_once_the_archive_reads_and_else_rarely() {
    let history = History::new();
    for (fails_reads, hangs) in [(true, false), (false, true), (false, false)] {
        let mut rig = Rig::archiving(&history, Rig::aged(&history).objects());
        rig.tend();
        assert_eq!(seconds_to_restart(&mut rig), Some(19));
        // This start takes nothing up.
        rig.disk.power_loss(0);
        let mut rig =
            Rig::open_archiving(&history, rig.disk, rig.store.options().clone(), rig.objects);
        rig.archiver = None;
        if fails_reads {
            harm(&rig, "/seals/", false);
            assert_eq!(seconds_to_restart(&mut rig), None);
            harm(&rig, "/seals/", false);
        }
        if hangs {
            rig.repairer.step(rig.now).unwrap();
            rig.now += Duration::from_secs(15);
        }
        let seconds = seconds_to_restart(&mut rig).expect("it never looks again");
        assert!(if fails_reads || hangs { seconds <= 10 } else { seconds >= 299 }, "{seconds}");
    }
}

/// The release of protocol version 5 wrote no date into its record of a loss.
#[test]
fn h12_a_record_without_a_date_lets_a_folder_take_up_what_has_gone_on_since() {
    let history = History::new();
    let (handover, until) =
        (history.network.committee.genesis_hash(), tidewater_protocol::Timestamp::NEVER);
    let undone = Undone { handover, until, kept: None };
    let mut rig = start(voter(&history, 3), &stopped_after_a_vote(&history), Some(undone));
    let restart = seconds_to_restart(&mut rig);
    tidewater_testkit::expect_failure("tally-1", "it passes its archive over", || {
        assert!(restart.is_some(), "it passes its archive over");
    });
}
