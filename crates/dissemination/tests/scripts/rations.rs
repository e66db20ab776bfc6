//! What liars can take of a committee that is very short of CPU, and what the honest still get.

use std::ops::Range;

use tidewater_dissemination::{Message, Parcel};

use crate::cluster::{Cluster, ms};
use crate::pooling::{cluster_at, offer_load};

const LIARS: Range<u16> = 21..31;

/// Each of `authors` pushes a batch of `transfers` to validator 0 every `gap_ms`, for eight seconds.
fn push(cluster: &mut Cluster, authors: Range<u16>, transfers: usize, gap_ms: u64) {
    let transfers = cluster.transfers(transfers, 500);
    for _ in 0..8_000 / gap_ms {
        for author in authors.clone() {
            let batch = cluster.network.batch(author, cluster.now, &transfers);
            cluster.deliver(author, 0, Message::Push(batch));
        }
        cluster.wait(ms(gap_ms));
    }
}

fn held_batches(cluster: &Cluster, authors: Range<u16>) -> u64 {
    authors.map(|author| cluster.status(0).windows[usize::from(author)].batches).sum()
}

#[test]
fn d22_tiny_batches_within_the_cap_are_cut_off_only_when_cpu_is_very_short() {
    for (pace, taken) in [(3.0, 800..801), (16.0, 40..80)] {
        let mut cluster = cluster_at(|_| pace);
        push(&mut cluster, LIARS, 1, 100);
        let held = held_batches(&cluster, LIARS);
        assert!(taken.contains(&held), "{held} at a pace of {pace}");
    }
}

#[test]
fn d22_few_and_large_batches_are_cut_off_too() {
    for (transfers, taken) in [(1, 160..=160), (2_000, 40..=80)] {
        let mut cluster = cluster_at(|_| 16.0);
        push(&mut cluster, LIARS, transfers, 500);
        let held = held_batches(&cluster, LIARS);
        assert!(taken.contains(&held), "{held} of {transfers} transfers each");
    }
}

#[test]
fn d22_an_author_that_keeps_its_interval_is_spared_whatever_liars_send() {
    let mut cluster = cluster_at(|_| 16.0);
    for tick in 0..100 {
        for author in LIARS.chain((tick % 5 == 0).then_some(1)) {
            let batch = cluster.batch(author, 1);
            cluster.deliver(author, 0, Message::Push(batch));
        }
        cluster.wait(ms(110));
    }
    assert_eq!(held_batches(&cluster, 1..2), 20);
    assert!(LIARS.clone().all(|liar| cluster.nodes[0].muted.contains(&liar)));
    assert!(!cluster.nodes[0].muted.contains(&1));
}

#[test]
fn d22_one_author_may_use_what_the_others_leave() {
    let mut cluster = cluster_at(|_| 16.0);
    push(&mut cluster, 1..2, 1, 100);
    assert_eq!((held_batches(&cluster, 1..2), cluster.nodes[0].muted.len()), (80, 0));
}

#[test]
fn d22_late_batches_are_taken_at_once_but_not_from_one_that_has_just_been_held_off() {
    for was_held_off in [false, true] {
        let mut cluster = cluster_at(|_| 16.0);
        if was_held_off {
            push(&mut cluster, LIARS, 1, 100);
        }
        let transfers = cluster.transfers(1, 500);
        cluster.wait(ms(5_000));
        let before = held_batches(&cluster, LIARS);
        for (age, author) in (0..30).rev().flat_map(|age| LIARS.map(move |author| (age, author))) {
            let batch =
                cluster.network.batch(author, cluster.now - ms(1_000 + age * 100), &transfers);
            cluster.deliver(author, 0, Message::Push(batch));
        }
        let taken = held_batches(&cluster, LIARS) - before;
        assert!(if was_held_off { taken < 150 } else { taken == 300 }, "{taken}");
    }
}

#[test]
fn d22_a_third_that_was_cut_off_at_a_faster_pace_is_not_held_off_after_the_heal() {
    let third = LIARS;
    let mut cluster = cluster_at(|at| if third.contains(&at) { 2.5 } else { 8.0 });
    cluster.lose(|sent| (sent.from >= LIARS.start) != (sent.to >= LIARS.start));
    for _ in 0..60 {
        third.clone().for_each(|at| _ = cluster.submit_one(at));
        cluster.wait(ms(100));
    }
    cluster.wait(ms(500));
    cluster.heal();
    cluster.connect_all();
    cluster.run(ms(1_000));
    assert_eq!(cluster.nodes[0].log.len(), 60 * third.len());
    assert!(cluster.nodes.iter().all(|node| node.muted.is_empty()));
}

#[test]
fn d22_whoever_is_cut_off_gets_no_credit_and_no_parcel() {
    let mut cluster = cluster_at(|_| 16.0);
    push(&mut cluster, LIARS, 1, 100);
    let offer = Message::Offer(vec![*cluster.batch(LIARS.start, 1).header()]);
    cluster.deliver(LIARS.start, 0, offer);
    assert_eq!(cluster.sent_of("credit").count(), 0);
    for _ in 0..100 {
        cluster.connect_all();
        cluster.submit_one(0);
        cluster.run(ms(50));
    }
    let helpers: Vec<_> = cluster.sent_of("hand-off").map(|sent| sent.to).collect();
    assert!(helpers.len() > 20 && helpers.iter().all(|helper| !LIARS.contains(helper)));
}

#[test]
fn d22_d23_an_honest_load_is_never_held_off() {
    for (pace, count) in [(4.0, 1), (8.0, 10), (16.0, 20)] {
        let mut cluster = cluster_at(|_| pace);
        offer_load(&mut cluster, count, 3);
        assert_eq!(cluster.sent_of("decline").count(), 0, "at a pace of {pace}");
        assert!(cluster.nodes.iter().all(|node| node.muted.is_empty()), "at a pace of {pace}");
    }
}

/// Each of `forwarders` hands validator 0 a parcel of `count` transfers every `gap_ms`, for
/// eight seconds. Says how many transfers were ordered.
fn hand(cluster: &mut Cluster, forwarders: Range<u16>, count: usize, gap_ms: u64) -> usize {
    for number in 0..8_000 / gap_ms {
        cluster.connect_all();
        for from in forwarders.clone() {
            let transfers = cluster.transfers(count, 4_000);
            cluster.deliver(from, 0, Message::HandOff(Parcel { number, transfers }));
        }
        cluster.run(ms(gap_ms));
    }
    cluster.run(ms(1_000));
    cluster.nodes[1].log.len()
}

#[test]
fn d23_small_parcels_buy_few_batches_beyond_our_turns() {
    let mut cluster = cluster_at(|_| 16.0);
    assert!(hand(&mut cluster, 1..2, 1, 150) > 0);
    // Eight seconds are two turns of ours and two extra ones. D21 alone would allow 32 batches.
    let batches = cluster.batches_by(0).len();
    assert!(batches <= 10, "{batches}");
}

#[test]
fn d23_ten_forwarders_together_get_about_as_much_as_one_busy_bank() {
    let ordered = |forwarders, gap_ms| hand(&mut cluster_at(|_| 16.0), forwarders, 33, gap_ms);
    assert_eq!(ordered(1..2, 800), 10 * 33, "within the budget, all");
    let (one, ten) = (ordered(1..2, 200), ordered(LIARS, 200));
    assert!(one < 30 * 33 && ten < 2 * one, "{one} of {} and {ten}", 40 * 33);
}

#[test]
fn d23_a_transfer_that_every_author_declines_goes_in_a_batch_of_our_own() {
    let mut cluster = cluster_at(|_| 16.0);
    cluster.lose(|sent| sent.message.kind() == "hand-off");
    let mut declined = 0;
    cluster.submit_one(0);
    for _ in 0..40 {
        cluster.connect_all();
        cluster.wait(ms(50));
        let newest = cluster.sent_of("hand-off").nth(declined).map(|sent| sent.to);
        if let Some(helper) = newest {
            cluster.deliver(helper, 0, Message::Decline(declined as u64));
            declined += 1;
        }
    }
    assert_eq!(cluster.batches_by(0).len(), 1);
    assert!((2..=12).contains(&declined), "{declined}");
}
