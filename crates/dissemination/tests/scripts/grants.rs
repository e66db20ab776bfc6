//! What validators find that they can carry, and what that lets authors send.

use std::collections::VecDeque;

use tidewater_dissemination::{Grant, Message, Parcel};
use tidewater_protocol::{Height, SignerSet, ValidatorIndex};

use crate::admission::accepted;
use crate::cluster::{Cluster, Disk, ms};
use crate::quotas::flood;

const CAP_BYTES_PER_S: u64 = 1_000_000;

pub fn four() -> Cluster {
    Cluster::with(4, |it| {
        (it.author_rate_bytes_per_s, it.batch_interval_ms) = (CAP_BYTES_PER_S, 20)
    })
}

/// Offers each of these authors half of its cap for so many tenths of a second. Returns how many
/// transfers were accepted.
pub fn offer(cluster: &mut Cluster, authors: &[u16], tenths: usize) -> usize {
    let mut count = 0;
    for _ in 0..tenths {
        for &at in authors {
            let transfers = cluster.transfers(100, 500);
            count += accepted(&cluster.submit(at, 1, &transfers));
        }
        cluster.run(ms(100));
    }
    count
}

fn window(cluster: &Cluster, at: u16) -> u64 {
    cluster.status(at).window_bytes
}

fn is_waiting(cluster: &Cluster, at: u16) -> bool {
    cluster.status(at).wait > ms(0)
}

fn grant(cluster: &mut Cluster, from: u16, window_bytes: u64) {
    cluster.deliver(
        from,
        0,
        Message::Grant(Grant {
            height: Height(u64::MAX),
            window_bytes,
            is_strained: false,
            declines_pushes: false,
        }),
    );
}

#[test]
fn d2_the_window_grows_with_what_is_carried_and_falls_only_while_work_waits() {
    let mut cluster = four();
    let first = window(&cluster, 3);
    offer(&mut cluster, &[0, 1, 2, 3], 100);
    let loaded = window(&cluster, 3);
    assert!((first * 5 / 2..first * 9 / 2).contains(&loaded), "{loaded} after {first}");
    cluster.run(ms(10_000));
    assert!(window(&cluster, 3) >= loaded * 3 / 4, "an idle time says nothing");

    cluster.set_disk(3, Disk::Stuck);
    offer(&mut cluster, &[0, 1, 2], 30);
    assert!(window(&cluster, 3) < loaded / 3);
    assert!(cluster.status(0).granted_bytes > loaded / 2, "a quorum can do without it");
}

#[test]
fn d2_batches_are_spaced_out_while_the_quorum_is_slow_and_no_longer() {
    let mut cluster = four();
    let batches_in_a_second = |cluster: &mut Cluster| {
        let before = cluster.batches_by(3).len();
        for _ in 0..50 {
            cluster.submit_one(3);
            cluster.wait(ms(20));
            cluster.commit();
        }
        cluster.batches_by(3).len() - before
    };
    assert!(batches_in_a_second(&mut cluster) > 40);
    cluster.input(3, |machine, _, _| machine.set_quorum_delay(ms(250)));
    assert!((4..8).contains(&batches_in_a_second(&mut cluster)));
    cluster.input(3, |machine, _, _| machine.set_quorum_delay(ms(50)));
    assert!(batches_in_a_second(&mut cluster) > 40);
}

#[test]
fn d2_the_pace_adds_to_a_long_interval_too_and_to_the_time_that_a_deadline_must_leave() {
    let mut cluster = Cluster::with(4, |it| it.batch_interval_ms = 400);
    let batches_and_horizon = |cluster: &mut Cluster| {
        let before = cluster.batches_by(3).len();
        for _ in 0..200 {
            cluster.submit_one(3);
            cluster.wait(ms(20));
            cluster.commit();
        }
        cluster.submit_one(3);
        let horizon = cluster.input(3, |machine, now, _| machine.room(now.uptime).horizon);
        (cluster.batches_by(3).len() - before, horizon)
    };
    let calm = batches_and_horizon(&mut cluster);
    cluster.input(3, |machine, _, _| machine.set_quorum_delay(ms(400)));
    let paced = batches_and_horizon(&mut cluster);
    assert!(calm.0 >= 9 && paced.0 <= 7 && paced.1 > calm.1 * 4 / 3, "{calm:?}, {paced:?}");
}

/// Or its queue would drain in a few large lumps, and nobody would find room between them.
#[test]
fn d3_an_author_at_its_rate_cap_seals_small_batches_often() {
    let mut cluster = Cluster::with(4, |it| {
        (it.author_rate_bytes_per_s, it.batch_interval_ms) = (100_000, 50);
    });
    offer(&mut cluster, &[0, 1, 2, 3], 50);
    let sizes = Vec::from_iter(cluster.batches_by(0).iter().map(|it| it.header().size_bytes));
    assert!(sizes.iter().sum::<u32>() > 450_000, "{sizes:?}");
    assert!(sizes[3..].iter().all(|&bytes| bytes <= 11_000), "{sizes:?}");
}

/// Or the end of an overload, when all that waits is near its deadline, would bring no receipts.
#[test]
fn d1_an_author_expects_a_wait_only_while_it_has_transfers_under_way() {
    let mut cluster = four();
    let horizon = |cluster: &mut Cluster| {
        cluster.input(0, |machine, now, _| machine.room(now.uptime).horizon)
    };
    cluster.submit_one(0);
    assert!(horizon(&mut cluster) > ms(300));
    cluster.input(0, |machine, _, _| machine.set_quorum_delay(ms(800)));
    assert!(horizon(&mut cluster) > ms(1_250));
    cluster.run(ms(1_000));
    assert_eq!(horizon(&mut cluster), ms(0));
}

#[test]
fn d2_a_wait_for_batches_that_are_withheld_and_the_catch_up_after_it_say_nothing() {
    let mut cluster = four();
    let first = window(&cluster, 3);
    cluster.lose(|sent| sent.to == 3);
    offer(&mut cluster, &[0, 1, 2], 50);
    cluster.run(ms(5_000));
    assert!(cluster.nodes[3].log.is_empty() && !is_waiting(&cluster, 3));
    assert!(window(&cluster, 3) >= first);
    cluster.heal();
    cluster.run(ms(5_000));
    assert_eq!(cluster.nodes[3].log.len(), 15_000);
    let shared_by_all_or_a_quorum = window(&cluster, 0)..=window(&cluster, 0) * 4 / 3;
    assert!(shared_by_all_or_a_quorum.contains(&window(&cluster, 3)));
}

/// Or f liars and one honest clock that is slow would have all work queue everywhere, for good.
#[test]
fn d2_a_push_is_late_only_if_its_author_has_been_quicker() {
    for (first_age_ms, is_late) in [(0, true), (800, false)] {
        let mut cluster = four();
        cluster.lose(|_| true);
        for (tenth, author) in (0..30).flat_map(|tenth| [(tenth, 1), (tenth, 2)]) {
            let date = cluster.now - ms(if tenth == 0 { first_age_ms } else { 800 });
            let transfers = cluster.transfers(1, 500);
            let batch = cluster.network.batch(author, date, &transfers);
            cluster.deliver(author, 0, Message::Push(batch));
            cluster.wait(ms(50));
        }
        assert_eq!(is_waiting(&cluster, 0), is_late, "first after {first_age_ms} ms");
    }
}

/// Our clock steps ahead within the allowed skew, so every push and ping looks older from then on.
#[test]
fn d2_a_step_of_the_clock_is_soon_no_wait() {
    let mut cluster = four();
    cluster.lose(|_| true);
    for (tenth, author) in (0..300).flat_map(|tenth| [(tenth, 1), (tenth, 2)]) {
        let date = cluster.now - ms(if tenth == 0 { 0 } else { 800 });
        if tenth == 30 {
            cluster.input(0, |machine, _, _| machine.set_ping_ages(|_| ms(800)));
        }
        let transfers = cluster.transfers(1, 500);
        let batch = cluster.network.batch(author, date, &transfers);
        cluster.deliver(author, 0, Message::Push(batch));
        cluster.wait(ms(50));
    }
    let wait = cluster.status(0).wait;
    assert!(wait < ms(50), "{wait:?} still counts");
}

/// Each sync takes 200 ms, however little it writes, so a smaller window cannot shorten that.
#[test]
fn d2_the_latency_of_a_disk_is_soon_no_wait() {
    let mut cluster = four();
    for _ in 0..100 {
        cluster.set_disk(0, Disk::Stuck);
        for _ in 0..4 {
            cluster.submit_one(1);
            cluster.run(ms(50));
        }
        cluster.set_disk(0, Disk::Prompt);
    }
    let wait = cluster.status(0).wait;
    assert!(wait < ms(20), "{wait:?} still counts");
}

#[test]
fn d2_liars_and_one_slow_author_do_not_make_work_seem_to_wait() {
    for (late_authors, is_late) in [(4, false), (6, true)] {
        let mut cluster = Cluster::new(10);
        cluster.lose(|_| true);
        for age_ms in [0].into_iter().chain([400; 6]) {
            for author in 1..=late_authors {
                let transfers = cluster.transfers(1, 500);
                let batch = cluster.network.batch(author, cluster.now - ms(age_ms), &transfers);
                cluster.deliver(author, 0, Message::Push(batch));
            }
            cluster.wait(ms(500));
        }
        assert_eq!(is_waiting(&cluster, 0), is_late, "{late_authors} are late");
    }
}

#[test]
fn d20_batches_that_a_wiped_author_has_forgotten_do_not_hold_its_new_ones_back_for_good() {
    let mut cluster = four();
    cluster.set_disk(0, Disk::Stuck);
    for _ in 0..5 {
        flood(&mut cluster, 1, 1, 190);
        cluster.wait(ms(100));
    }
    cluster.wait(ms(2_000));
    flood(&mut cluster, 1, 1, 10);
    assert_eq!(cluster.status(0).intake_bytes, 5_000);
    cluster.wait(ms(2_500));
    assert_eq!(cluster.status(0).intake_bytes, 0);
}

#[test]
fn d4_little_waits_for_checks_that_stand_still_however_much_was_executed_before() {
    let mut cluster = four();
    offer(&mut cluster, &[0, 1, 2, 3], 30);
    cluster.waiting_jobs = Some(VecDeque::new());
    offer(&mut cluster, &[0, 1, 2, 3], 20);
    assert_eq!(offer(&mut cluster, &[0, 1, 2, 3], 10), 0);
    assert!(cluster.status(0).in_flight_bytes <= CAP_BYTES_PER_S);
}

#[test]
fn d4_while_nothing_commits_an_author_fills_its_window_and_then_refuses() {
    let (mut cluster, mut taken) = (four(), Vec::new());
    cluster.lose(|sent| sent.message.kind() == "hand-off");
    for _ in 0..50 {
        let transfers = cluster.transfers(100, 500);
        taken.push(accepted(&cluster.submit(0, 1, &transfers)));
        cluster.wait(ms(100));
    }
    assert_eq!((&taken[..12], &taken[20..]), (&[100; 12][..], &[0; 30][..]));
    assert!(cluster.status(0).in_flight_bytes <= cluster.status(0).granted_bytes + 500);

    cluster.run(ms(1_000));
    assert_eq!(cluster.nodes[0].log.len(), taken.iter().sum::<usize>());
}

#[test]
fn d4_a_liars_grant_neither_stops_an_author_nor_opens_it_up() {
    for lie_bytes in [0, u64::MAX] {
        let mut cluster = four();
        cluster.lose(|sent| sent.message.kind() == "grant");
        for (from, window_bytes) in [(1, 50_000), (2, 50_000), (3, lie_bytes)] {
            grant(&mut cluster, from, window_bytes);
        }
        cluster.is_executing = false;
        offer(&mut cluster, &[0], 10);
        assert_eq!(cluster.status(0).in_flight_bytes, 50_000);
    }
}

#[test]
fn d4_a_window_counts_from_the_height_that_its_granter_has_executed() {
    let mut cluster = four();
    cluster.lose(|sent| matches!(sent.message.kind(), "grant" | "hand-off"));
    let behind = Message::Grant(Grant {
        height: Height(0),
        window_bytes: 50_000,
        is_strained: false,
        declines_pushes: false,
    });
    (1..4).for_each(|from| cluster.deliver(from, 0, behind.clone()));
    offer(&mut cluster, &[0], 10);
    assert_eq!(cluster.nodes[0].log.len(), 100);
    (1..3).for_each(|from| grant(&mut cluster, from, 50_000));
    cluster.run(ms(100));
    assert!(cluster.nodes[0].log.len() > 100);
}

#[test]
fn d4_grants_that_are_lost_come_again() {
    let mut cluster = four();
    cluster.lose(|sent| sent.message.kind() == "grant");
    let count = offer(&mut cluster, &[0], 40);
    assert!(cluster.nodes[0].log.len() < count);
    cluster.heal();
    cluster.run(ms(1_500));
    assert_eq!(cluster.nodes[0].log.len(), count);
}

#[test]
fn d18_a_helper_whose_window_is_full_declines() {
    let mut cluster = four();
    cluster.lose(|sent| sent.from == 0);
    offer(&mut cluster, &[0], 20);
    let transfers = cluster.transfers(1, 500);
    cluster.deliver(1, 0, Message::HandOff(Parcel { number: 0, transfers }));
    assert_eq!(cluster.sent_of("decline").count(), 1);
}

/// How many of its client's transfers an author carries in 10 s, if a batch takes 400 ms and its
/// window is 200 transfers. A liar hands it parcels of `junk_count` transfers without a pause.
fn carried_beside_parcels_of(junk_count: usize) -> usize {
    let mut cluster = four();
    cluster.lose(|sent| matches!(sent.message.kind(), "grant" | "hand-off"));
    (1..4).for_each(|from| grant(&mut cluster, from, 100_000));
    let (mut on_the_way, mut carried) = (VecDeque::from(vec![Vec::new(); 20]), 0);
    let (mut junk, mut waiting) = (cluster.transfers(0, 500), cluster.transfers(0, 500));
    for number in 0..500 {
        junk.extend(cluster.transfers(junk_count - junk.len(), 500));
        let declined = cluster.sent_of("decline").count();
        cluster.deliver(3, 0, Message::HandOff(Parcel { number, transfers: junk.clone() }));
        if cluster.sent_of("decline").count() == declined {
            junk.clear();
        }
        // A client that is refused stays away for a while.
        if number % 8 == 0 {
            waiting.extend(cluster.transfers(200 - waiting.len(), 500));
            let count = accepted(&cluster.submit(0, 1, &waiting));
            carried += waiting.drain(..count).count();
        }
        cluster.wait(ms(20));
        on_the_way.push_back(std::mem::take(&mut cluster.certified));
        cluster.certified = on_the_way.pop_front().unwrap();
        cluster.commit();
    }
    carried
}

#[test]
fn d18_a_liars_parcels_leave_a_helpers_window_to_its_own_clients() {
    let alone = carried_beside_parcels_of(0);
    let carried = [10, 50, 2_000].map(carried_beside_parcels_of);
    assert!(carried.iter().all(|it| 10 * it >= 9 * alone), "{carried:?} of {alone}");
}

/// Repeats leave the room free, so liars could have them checked without end.
#[test]
fn d18_no_parcel_is_checked_while_work_queues() {
    let mut cluster = four();
    cluster.waiting_jobs = Some(VecDeque::new());
    flood(&mut cluster, 1, 1, 1);
    cluster.wait(ms(500));
    let transfers = cluster.transfers(1, 500);
    cluster.deliver(3, 0, Message::HandOff(Parcel { number: 0, transfers }));
    assert_eq!(cluster.sent_of("decline").count(), 1);
}

/// Or it would have to fetch them, which costs more and makes it later still.
#[test]
fn d20_a_validator_that_lags_goes_on_reading_authors_whose_batches_are_committed() {
    let mut cluster = four();
    cluster.set_disk(3, Disk::Stuck);
    let count = offer(&mut cluster, &[0, 1, 2], 50);
    assert_eq!((cluster.nodes[0].log.len(), cluster.nodes[3].log.len()), (count, 0));
    assert!(cluster.nodes[3].muted.is_empty());
}

/// A slow host's own window is small. If it held back what a quorum has granted, it would have to
/// fetch that too, and its pushes would look later still.
#[test]
fn d20_nothing_is_held_back_of_what_more_than_f_authors_send() {
    for (authors, is_held_back) in [(1..3, false), (1..2, true)] {
        let mut cluster = four();
        cluster.lose(|_| true);
        cluster.set_disk(0, Disk::Stuck);
        for _ in 0..30 {
            authors.clone().for_each(|author| flood(&mut cluster, author, 1, 190));
            cluster.wait(ms(100));
        }
        cluster.wait(ms(1_000));
        assert!(window(&cluster, 0) < 200_000);
        assert_eq!(cluster.status(0).intake_bytes > 0, is_held_back);
        assert_eq!(cluster.nodes[0].muted.is_empty(), !is_held_back);
    }
}

#[test]
fn d20_a_batch_that_is_certified_meanwhile_takes_no_more_room() {
    let mut cluster = four();
    cluster.set_disk(0, Disk::Stuck);
    for _ in 0..100 {
        let transfers = cluster.transfers(190, 500);
        cluster.submit(1, 1, &transfers);
        cluster.wait(ms(100));
        if cluster.status(0).intake_bytes > 0 {
            break;
        }
    }
    assert!(cluster.status(0).intake_bytes > 0);
    cluster.commit();
    assert_eq!(cluster.status(0).intake_bytes, 0);
}

#[test]
fn d2_a_copy_that_comes_after_newer_pushes_is_not_late() {
    let mut cluster = four();
    cluster.lose(|_| true);
    for _ in 0..20 {
        for (author, age_ms) in [(1, 0), (2, 0), (1, 5_000), (2, 5_000)] {
            let transfers = cluster.transfers(1, 500);
            let batch = cluster.network.batch(author, cluster.now - ms(age_ms), &transfers);
            cluster.deliver(author, 0, Message::Push(batch));
        }
        cluster.wait(ms(100));
    }
    assert!(!is_waiting(&cluster, 0));
}

#[test]
fn d20_an_author_beyond_its_grant_is_held_back_only_while_work_queues() {
    for (disk, is_held_back) in [(Disk::Prompt, false), (Disk::Stuck, true)] {
        let mut cluster = four();
        cluster.set_disk(0, disk);
        for _ in 0..30 {
            for (author, transfers) in [(1, 190), (2, 1)] {
                flood(&mut cluster, author, 1, transfers);
            }
            cluster.wait(ms(100));
        }
        let waiting_bytes = cluster.status(0).intake_bytes;
        assert!(waiting_bytes.is_multiple_of(95_000), "the light author's have all been checked");
        assert_eq!(waiting_bytes > 2_000_000, is_held_back);
        cluster.nodes[0].muted.dedup();
        assert_eq!(cluster.nodes[0].muted, Vec::from_iter(is_held_back.then_some(1)));

        cluster.set_disk(0, Disk::Prompt);
        cluster.wait(ms(2_000));
        assert_eq!(cluster.nodes[0].stored.len(), 60, "nothing is dropped, and nobody is banned");
    }
}

#[test]
fn d4_a_backlog_closes_no_window_and_holds_no_live_push_back() {
    let mut cluster = four();
    let first = window(&cluster, 0);
    cluster.is_executing = false;
    for _ in 0..15 {
        let transfers = cluster.transfers(100, 500);
        cluster.submit(1, 1, &transfers);
        cluster.wait(ms(100));
    }
    let block = cluster.propose();
    cluster.wait(ms(3_000));
    cluster.finalize(block.clone());
    cluster.lag(0, ms(3_000), true);
    cluster.wait(ms(2_000));

    let vouched = cluster.vouches_by(0);
    flood(&mut cluster, 1, 1, 10);
    assert!(cluster.vouches_by(0) > vouched);
    let last = cluster.sent_of("grant").filter(|it| it.from == 0).last().unwrap();
    let Message::Grant(Grant { height, window_bytes, .. }) = last.message else { unreachable!() };
    assert!(height == block.height() && window_bytes >= first);
}

#[test]
fn d2_an_executors_lag_closes_windows_only_if_most_are_no_quicker() {
    for is_outrun in [false, true] {
        let mut cluster = four();
        cluster.wait(ms(3_000));
        let first = window(&cluster, 0);
        cluster.lag(0, ms(3_000), is_outrun);
        (0..30).for_each(|_| cluster.run(ms(100)));
        assert_eq!(window(&cluster, 0) > first / 4, is_outrun);
    }
}

/// Any stall makes an old block, and so can a lying leader.
#[test]
fn d4_windows_close_on_an_outrun_executor_only_once_it_is_awaited() {
    let (mut cluster, mut waiting) = (four(), VecDeque::new());
    cluster.is_executing = false;
    // Each second's block has a second of the rate cap.
    let mut waits_after = |seconds, executed_in_each| {
        for _ in 0..seconds {
            let header = *cluster.batch(1, 2_000).header();
            cluster.certified.push((1, cluster.network.certify(header).into_inner()));
            waiting.push_back(cluster.propose());
            cluster.finalize(waiting.back().unwrap().clone());
            for block in waiting.drain(..executed_in_each) {
                cluster.input(0, |machine, now, out| machine.on_executed(now, &block, out));
            }
            cluster.lag(0, ms(1_000) * waiting.len() as u32, true);
            cluster.wait(ms(1_000));
        }
        cluster.status(0).wait > ms(500)
    };
    assert!(!waits_after(60, 0), "the others sign its receipts");
    assert!(!waits_after(4, 2));
    cluster.input(0, |machine, _, _| machine.set_execution_awaited(true));
    (0..10).for_each(|_| cluster.run(ms(100)));
    assert!(cluster.status(0).wait > ms(500), "an amendment needs it to catch up");
}

/// It refuses clients, so its uplink is idle while the others carry those and serve its backlog.
#[test]
fn d18_a_helper_that_catches_up_need_not_execute_parcels_before_it_takes_more() {
    for is_outrun in [true, false] {
        let mut cluster = four();
        cluster.is_executing = false;
        cluster.lag(0, ms(3_000), is_outrun);
        for number in 0..100 {
            let transfers = cluster.transfers(40, 500);
            cluster.deliver(1, 0, Message::HandOff(Parcel { number, transfers }));
            cluster.run(ms(100));
        }
        assert_eq!(cluster.sent_of("decline").count() == 0, is_outrun);
    }
}

/// So a bank that can reach no other validator still gets through, and no liar can drop its transfers.
#[test]
fn d21_a_slow_member_turns_clients_away_only_under_load_and_while_it_has_a_batch_under_way() {
    for is_busy in [false, true] {
        let mut cluster = four();
        cluster.has_late_signers = true;
        offer(&mut cluster, &[1, 2, 3], if is_busy { 30 } else { 0 });
        cluster.run(ms(200));
        cluster.lose(|sent| sent.message.kind() == "hand-off");
        for slow in [&[1][..], &[0], &[0]] {
            cluster.set_slow(0, slow);
            assert!(!cluster.turns_clients_away(0));
            let log_length = cluster.nodes[0].log.len();
            cluster.submit_one(0);
            assert_eq!(cluster.turns_clients_away(0), is_busy && slow == [0]);
            cluster.run(ms(200));
            assert_eq!(cluster.nodes[0].log.len(), log_length + 1);
        }
    }
}

#[test]
fn d22_a_slow_member_puts_execution_off_while_batches_wait_under_a_heavy_load() {
    let mut cluster = four();
    let delay_after = |cluster: &mut Cluster, lag_ms, tenths| {
        cluster.lag(0, ms(lag_ms), true);
        (0..tenths).for_each(|_| cluster.run(ms(100)));
        cluster.input(0, |machine, now, _| Some(now.ledger.since(machine.executes_until()?)))
    };
    let set_slow = |cluster: &mut Cluster, slow: &[u16]| {
        let slow = SignerSet::from_iter(slow.iter().copied().map(ValidatorIndex));
        cluster.input(0, |machine, now, _| machine.set_slow_members(now.uptime, slow));
    };
    cluster.set_disk(0, Disk::Stuck);
    flood(&mut cluster, 1, 1, 1);
    set_slow(&mut cluster, &[0]);
    assert_eq!(delay_after(&mut cluster, 1_000, 10), None, "a light load is not worth it");
    assert!(!cluster.input(0, |machine, _, _| machine.turns_clients_away()));

    set_slow(&mut cluster, &[]);
    offer(&mut cluster, &[1, 2, 3], 30);
    assert_eq!(delay_after(&mut cluster, 1_000, 10), None, "when all are slow, none is");
    set_slow(&mut cluster, &[0, 1]);
    assert_eq!(delay_after(&mut cluster, 1_000, 2), None, "with a liar, too few would execute");
    set_slow(&mut cluster, &[0]);
    cluster.input(0, |machine, _, _| machine.set_execution_awaited(true));
    assert_eq!(delay_after(&mut cluster, 1_000, 2), None, "it must catch up to declare");
    cluster.input(0, |machine, _, _| machine.set_execution_awaited(false));
    // The executor stands still for a second, so only the date's own speed moves it.
    let delays = (1_000..2_000).step_by(100).map(|lag_ms| delay_after(&mut cluster, lag_ms, 1));
    assert!(delays.last().flatten() > Some(ms(1_800)));
    assert!(cluster.input(0, |machine, _, _| machine.turns_clients_away()));
    assert!(delay_after(&mut cluster, 1_000, 10) < Some(ms(2_000)), "it follows the executor");
    assert!(delay_after(&mut cluster, 20_000, 2) > Some(ms(18_000)));
    assert!(delay_after(&mut cluster, 3_000, 2) > Some(ms(3_000)));

    cluster.set_disk(0, Disk::Prompt);
    assert!(delay_after(&mut cluster, 3_000, 10) > Some(ms(2_000)), "it gains slowly");
    assert_eq!(delay_after(&mut cluster, 0, 50), None);
}

/// Each liar first shows a quick push, and then dates every further one earlier.
#[test]
fn d2_backdated_pushes_shrink_no_window_even_if_only_liars_push() {
    let window_after = |older_by_ms: u64| {
        let mut cluster = Cluster::new(10);
        for turn in 0..40 {
            for liar in 1..=3 {
                let transfers = cluster.transfers(1, 500);
                let batch =
                    cluster.network.batch(liar, cluster.now - ms(turn * older_by_ms), &transfers);
                cluster.deliver(liar, 0, Message::Push(batch));
            }
            cluster.wait(ms(200));
        }
        window(&cluster, 0)
    };
    assert!(window_after(150) >= window_after(0));
}
