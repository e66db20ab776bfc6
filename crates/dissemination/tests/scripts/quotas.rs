//! What one author may take of another validator.

use std::collections::VecDeque;

use tidewater_dissemination::{Message, Parcel};
use tidewater_protocol::{Action, Currency, ValidatorIndex};

use crate::cluster::{Cluster, ms};

pub fn flood(cluster: &mut Cluster, author: u16, batches: usize, transfers: usize) {
    for _ in 0..batches {
        let batch = cluster.batch(author, transfers);
        cluster.deliver(author, 0, Message::Push(batch));
    }
}

#[test]
fn d6_an_author_gets_no_more_than_its_window_in_count_or_in_bytes() {
    let mut cluster = Cluster::with(4, |limits| {
        limits.author_window_batches = 8;
        limits.author_window_bytes = 2_000_000;
    });
    flood(&mut cluster, 1, 20, 1);
    flood(&mut cluster, 2, 6, 1_000);
    let windows = cluster.status(0).windows;
    assert_eq!((windows[1].batches, windows[2].bytes), (8, 2_000_000));
    assert_eq!(cluster.nodes[0].stored.len(), 8 + 4);

    cluster.submit_one(3);
    assert!(cluster.vouches.iter().any(|(signer, header)| (*signer, header.author.0) == (0, 3)));
}

#[test]
fn d6_credit_is_given_only_as_commits_make_room() {
    let mut cluster = Cluster::with(4, |limits| limits.author_window_batches = 2);
    cluster.has_statements = false;
    let batches: Vec<_> = (0..4).map(|_| cluster.batch(1, 1)).collect();
    let offer = Message::Bundle(
        cluster.network.bundle(&Vec::from_iter(batches.iter().map(|it| *it.header()))),
    );
    for to in [0, 2, 3] {
        batches.iter().for_each(|batch| cluster.deliver(1, to, Message::Push(batch.clone())));
    }
    cluster.deliver(1, 0, offer.clone());
    assert_eq!(cluster.sent_of("resend").count(), 0);

    cluster.certified.push((1, cluster.network.certify(*batches[0].header()).into_inner()));
    cluster.commit();
    cluster.deliver(1, 0, offer);
    let credits: Vec<_> = cluster.sent_of("resend").map(|sent| &sent.message).collect();
    assert_eq!(credits, [&Message::Resend(vec![batches[2].digest()])]);
}

#[test]
fn d6_the_rate_cap_holds_for_large_batches_and_for_tiny_ones() {
    // Four seconds of burst and two of flood, at 2 large batches or 250 transfers a second.
    for (transfers, each_100_ms, allowed) in [(100, 5, 12), (1, 200, 1_500)] {
        let mut cluster = Cluster::with(4, |limits| {
            limits.author_rate_bytes_per_s = 100_000;
            limits.author_window_batches = 10_000;
        });
        // One date for all of them, so that no flood can be proven by dates (D6).
        let batches: Vec<_> = (0..21 * each_100_ms).map(|_| cluster.batch(1, transfers)).collect();
        for batches in batches.chunks(each_100_ms) {
            batches.iter().for_each(|batch| cluster.deliver(1, 0, Message::Push(batch.clone())));
            cluster.wait(ms(100));
        }
        let stored = cluster.nodes[0].stored.len();
        assert!((allowed * 3 / 4..=allowed + 1).contains(&stored), "{stored} of {transfers} each");
    }
}

/// A new connection clears the count by dates, and nothing else.
#[test]
fn d6_a_flooder_that_reconnects_lifts_neither_its_cap_nor_its_ban() {
    let mut cluster = Cluster::with(4, |limits| limits.author_rate_bytes_per_s = 100_000);
    for _ in 0..200 {
        cluster.connect_all();
        flood(&mut cluster, 1, 1, 100);
        cluster.wait(ms(10));
    }
    // Four seconds of burst and two of flood, at 2 batches a second.
    let stored = cluster.nodes[0].stored.len();
    assert!((9..=13).contains(&stored) && cluster.nodes[0].muted.is_empty(), "{stored}");

    for _ in 0..2 {
        flood(&mut cluster, 2, 1, 100);
        cluster.wait(ms(10));
    }
    assert!(!cluster.nodes[0].muted.is_empty());
    cluster.wait(ms(5_000));
    cluster.connect_all();
    let stored = cluster.nodes[0].stored.len();
    flood(&mut cluster, 2, 1, 1);
    assert_eq!(cluster.nodes[0].stored.len(), stored);
}

/// The starvation in sui#9188.
#[test]
fn d6_a_slow_author_goes_ahead_of_a_flood() {
    let mut cluster = Cluster::new(4);
    cluster.waiting_jobs = Some(VecDeque::new());
    flood(&mut cluster, 1, 40, 2_000);
    flood(&mut cluster, 2, 1, 1);
    let turn = (0..41).position(|_| cluster.run_one_job() == Some(ValidatorIndex(2)));
    assert!(turn.is_some_and(|turn| turn <= 10), "only what was already running goes first");
}

#[test]
fn d6_memory_is_bounded_when_checks_cannot_keep_up() {
    let mut cluster = Cluster::new(4);
    cluster.waiting_jobs = Some(VecDeque::new());
    let transfers = cluster.transfers(2_000, 500);
    for (age, author) in (0..100).flat_map(|age| [(age, 1), (age, 2)]) {
        let batch = cluster.network.batch(author, cluster.now - ms(age), &transfers);
        cluster.deliver(author, 0, Message::Push(batch));
    }
    assert!(cluster.status(0).intake_bytes < 128 << 20);
    flood(&mut cluster, 3, 1, 1);
    assert_eq!(cluster.status(0).windows[3].batches, 1, "a newcomer still finds room");
}

#[test]
fn d6_a_validator_that_is_catching_up_keeps_taking_new_batches() {
    let mut cluster = Cluster::with(4, |limits| limits.author_window_batches = 8);
    let old_block = cluster.propose();
    cluster.wait(ms(20_000));
    cluster.finalize(old_block);
    flood(&mut cluster, 1, 40, 1);
    assert_eq!(cluster.nodes[0].stored.len(), 40);
}

#[test]
fn d6_an_honest_author_under_overload_stays_within_every_quota() {
    let mut cluster = Cluster::with(4, |limits| limits.author_rate_bytes_per_s = 500_000);
    for _ in 0..100 {
        for author in 0..4 {
            let transfers = cluster.transfers(300, 500);
            cluster.submit(author, 0, &transfers);
        }
        cluster.run(ms(100));
    }
    assert_eq!(cluster.sent_of("bundle").count() + cluster.sent_of("fetch").count(), 0);
    assert!(cluster.nodes.iter().all(|node| node.muted.is_empty()));
    let at_the_cap = 4 * 10 * 1_000;
    assert!(cluster.nodes[0].log.len() > at_the_cap * 9 / 10, "{}", cluster.nodes[0].log.len());
}

/// Were each answer copied to the leader, one liar could fill every honest link that leads there.
#[test]
fn d10_bundles_cannot_turn_a_signer_against_the_leader() {
    let mut cluster = Cluster::new(4);
    cluster.input(0, |machine, _, _| machine.set_leader(Some(ValidatorIndex(2))));
    let batch = cluster.batch(1, 1);
    let offer = Message::Bundle(cluster.network.bundle(&[*batch.header()]));
    cluster.deliver(1, 0, Message::Push(batch));
    for _ in 0..20 {
        cluster.deliver(1, 0, offer.clone());
        cluster.wait(ms(10));
    }
    let shares_to = |peer| cluster.sent_of("share").filter(|sent| sent.to == peer).count();
    assert_eq!(shares_to(2), 0);
    assert!(shares_to(1) > 1, "the author is still answered");
}

#[test]
fn d6_a_flooder_is_muted_and_an_honest_backlog_is_not() {
    // Each batch is half a second of the cap, and all twenty of an author's arrive at once.
    let mut cluster = Cluster::with(4, |limits| limits.author_rate_bytes_per_s = 100_000);
    let transfers = cluster.transfers(100, 500);
    cluster.wait(ms(10_000));
    for (author, apart_ms) in [(1, 500), (2, 50)] {
        for age in (0..20).rev() {
            let batch = cluster.network.batch(author, cluster.now - ms(age * apart_ms), &transfers);
            cluster.deliver(author, 0, Message::Push(batch));
        }
    }
    assert_eq!(cluster.nodes[0].muted, [2]);

    cluster.wait(ms(10_000));
    let before = cluster.status(0).windows;
    (1..=2).for_each(|author| flood(&mut cluster, author, 1, 1));
    let after = cluster.status(0).windows;
    assert_eq!([1, 2].map(|author| after[author].batches - before[author].batches), [1, 0]);
}

#[test]
fn d6_a_sudden_large_batch_is_neither_stored_nor_signed() {
    // The cap lets a batch of 1 MB follow another after 202 ms.
    let mut cluster = Cluster::with(100, |it| it.author_rate_bytes_per_s = 1_664_000);
    (1..=2).for_each(|author| flood(&mut cluster, author, 1, 150));
    for author in 1..=2 {
        cluster.wait(ms(150));
        flood(&mut cluster, author, 1, 2_000);
    }
    assert_eq!(cluster.nodes[0].muted, [1]);
    let windows = cluster.status(0).windows;
    assert_eq!((windows[1].bytes, windows[2].bytes), (75_000, 1_075_000));
    assert_eq!(cluster.vouches.iter().filter(|(_, header)| header.author.0 == 1).count(), 1);
}

#[test]
fn d6_a_header_convicts_its_own_author_before_the_payload_has_come() {
    let mut cluster = Cluster::with(100, |it| it.author_rate_bytes_per_s = 1_664_000);
    (1..=3).for_each(|author| flood(&mut cluster, author, 1, 150));
    cluster.wait(ms(150));
    let batches = [(1, 2_000), (2, 1_500), (3, 2_000)].map(|(by, count)| cluster.batch(by, count));
    for (from, batch) in [1, 2, 4].map(ValidatorIndex).into_iter().zip(&batches) {
        cluster.input(0, |machine, now, out| machine.on_arriving(now, from, batch.header(), out));
    }
    cluster.deliver(2, 0, Message::Push(batches[1].clone()));
    assert_eq!(cluster.nodes[0].muted, [1]);
    assert!(cluster.nodes[0].stored.contains_key(&batches[1].digest()));
}

#[test]
fn d6_an_honest_burst_right_after_a_batch_or_a_restart_fills_the_largest_batch_unmuted() {
    for is_restarted in [false, true] {
        let mut cluster = Cluster::with(4, |limits| {
            (limits.author_rate_bytes_per_s, limits.batch_interval_ms) = (20_000_000, 28);
        });
        cluster.run(ms(1_000));
        cluster.submit_one(1);
        cluster.commit();
        cluster.wait(ms(1));
        if is_restarted {
            cluster.restart(1);
        }
        let transfers = cluster.transfers(2_048, 512);
        cluster.deliver(2, 1, Message::HandOff(Parcel { number: 0, transfers }));
        cluster.run(ms(100));
        let largest = cluster.batches_by(1).iter().map(|batch| batch.header().size_bytes).max();
        assert_eq!(largest, Some(1 << 20));
        assert!(cluster.nodes.iter().all(|node| node.muted.is_empty()));
    }
}

#[test]
fn d6_a_restarted_author_keeps_to_what_its_last_batch_owes_even_if_its_clock_went_back() {
    for (before, back_ms, after) in [(1, 100, 3_900), (3_900, 0, 1)] {
        let mut cluster = Cluster::with(100, |limits| limits.batch_interval_ms = 400);
        let author = |cluster: &mut Cluster, count| {
            let transfers = cluster.transfers(count, 200);
            cluster.submit(1, 0, &transfers);
        };
        // It hears from nobody, and so hands nothing off.
        cluster.lose(|sent| sent.message.kind() == "grant");
        cluster.run(ms(2_000));
        author(&mut cluster, before);
        while cluster.nodes[1].log.is_empty() {
            cluster.wait(ms(10));
            cluster.commit();
        }
        cluster.now = cluster.now - ms(back_ms);
        cluster.restart(1);
        author(&mut cluster, after);
        cluster.wait(ms(1_500));
        let counts =
            cluster.batches_by(1).into_iter().map(|it| it.header().transfer_count as usize);
        assert_eq!(Vec::from_iter(counts), [before, after]);
        assert!(cluster.nodes.iter().all(|node| node.muted.is_empty()));
    }
}

#[test]
fn d5_an_author_whose_clock_is_set_back_seals_no_deadline_that_is_too_far_ahead() {
    for (back_ms, is_kept) in [(1, true), (5_000, true), (100_000, false)] {
        let mut cluster = Cluster::new(4);
        let limit = cluster.network.committee.parameters().max_deadline_ahead();
        // Admission has judged it by the clock as it was.
        let accepted = cluster.transfers_due_in(limit + ms(back_ms), 1, 500);
        cluster.submit(1, 0, &accepted);
        let mut expected = vec![cluster.submit_one(1)];
        cluster.run(ms(200));
        assert!(cluster.nodes.iter().all(|node| node.log.contains(&expected[0])), "{back_ms}");
        cluster.run(ms(back_ms));
        expected.extend(is_kept.then(|| accepted[0].id()));
        assert!(cluster.nodes.iter().all(|node| node.log == expected), "{back_ms}");
    }
}

#[test]
fn d6_an_author_whose_clock_was_far_ahead_seals_again_once_it_is_mended() {
    let mut cluster = Cluster::new(4);
    let right_time = cluster.now;
    cluster.now = right_time + ms(3_600_000);
    cluster.lose(|_| true);
    for _ in 0..100 {
        let transfers = cluster.transfers(1_000, 500);
        cluster.submit(1, 0, &transfers);
        cluster.wait(ms(10));
    }
    assert!(cluster.batches_by(1).len() > 10, "it has filled its window");

    cluster.now = right_time;
    cluster.heal();
    (0..4).for_each(|at| cluster.restart(at));
    let id = cluster.submit_one(1);
    cluster.run(ms(200));
    assert!(cluster.nodes.iter().all(|node| node.log == [id] && node.muted.is_empty()));
}

#[test]
fn d6_batches_that_a_wrong_clock_dated_far_ahead_never_fill_their_authors_window() {
    let mut cluster = Cluster::new(4);
    let right_time = cluster.now;
    cluster.lose(|_| true);
    for days in (1..=4).rev() {
        cluster.now = right_time + ms(days * 86_400_000);
        cluster.restart(1);
        for _ in 0..1_000 {
            let transfers = cluster.transfers(1, 500);
            cluster.submit(1, 0, &transfers);
            cluster.wait(ms(25));
        }
    }

    cluster.now = right_time;
    cluster.heal();
    (0..4).for_each(|at| cluster.restart(at));
    let id = cluster.submit_one(1);
    cluster.run(ms(200));
    assert!(cluster.nodes.iter().all(|node| node.log == [id]));
}

#[test]
fn d6_an_author_whose_clock_was_less_than_a_lifetime_ahead_seals_again_at_once() {
    for (lifetime_ms, error_ms) in [(30_000, 20_000), (300_000, 100_000)] {
        let mut cluster = Cluster::with(4, |limits| limits.max_batch_lifetime_ms = lifetime_ms);
        let right_time = cluster.now;
        cluster.now = right_time + ms(error_ms);
        cluster.lose(|_| true);
        cluster.submit_one(1);
        assert_eq!(cluster.batches_by(1).len(), 1);

        cluster.now = right_time;
        cluster.heal();
        (0..4).for_each(|at| cluster.restart(at));
        let id = cluster.submit_one(1);
        cluster.run(ms(200));
        assert!(cluster.nodes.iter().all(|node| node.log == [id] && node.muted.is_empty()));
    }
}

#[test]
fn d10_a_clock_that_is_seconds_behind_at_a_restart_loses_no_batch() {
    let mut cluster = Cluster::new(4);
    cluster.wait(ms(5_000));
    cluster.lose(|sent| sent.message.kind() == "share");
    let id = cluster.submit_one(1);
    cluster.heal();
    cluster.now = cluster.now - ms(2_500);
    cluster.restart(1);
    cluster.run(ms(4_000));
    assert_eq!(cluster.nodes[0].log, [id]);
}

#[test]
fn d6_a_date_far_ahead_does_not_hide_a_flood() {
    let mut cluster = Cluster::new(100);
    let transfers = cluster.transfers(1, 500);
    let far_ahead = cluster.network.batch(1, cluster.now + ms(1_000_000), &transfers);
    cluster.deliver(1, 0, Message::Push(far_ahead));
    for _ in 0..2 {
        flood(&mut cluster, 1, 1, 2_000);
        cluster.wait(ms(50));
    }
    assert_eq!(cluster.nodes[0].muted, [1]);
}

#[test]
fn d6_the_rate_cap_counts_a_payment_by_its_legs() {
    // The cap is 250 transfers a second, of which four seconds' worth may arrive at once.
    let mut cluster = Cluster::with(4, |limits| limits.author_rate_bytes_per_s = 100_000);
    let legs = vec![cluster.network.leg(0, 1, Currency::USD, 1); 8];
    let payments = vec![cluster.network.signed(&[(0, 0)], Action::Pay { legs }); 25];
    for size in (6..=25).rev() {
        let batch = cluster.network.batch(1, cluster.now, &payments[..size]);
        cluster.deliver(1, 0, Message::Push(batch));
    }
    assert_eq!(cluster.nodes[0].stored.len(), 6, "the first six weigh 1,080");
}
