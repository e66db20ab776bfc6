//! A committee that is short of CPU, with a few clients at every validator.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidewater_dissemination::{Admission, Message, Parcel};
use tidewater_protocol::{Pace, TransferId, ValidatorIndex};

use crate::cluster::{Cluster, ms};

const SIZE: u16 = 31;

fn cluster_at(pace: impl Fn(u16) -> f64) -> Cluster {
    let mut cluster = Cluster::new(SIZE.into());
    for at in 0..SIZE {
        cluster.input(at, |machine, _, _| machine.set_pace(Pace::stretched_by(pace(at))));
    }
    cluster
}

/// Gives every validator `count` transfers in each 50 ms, and waits until they could be executed.
fn offer_load(cluster: &mut Cluster, count: usize, seconds: u64) -> BTreeSet<TransferId> {
    let mut accepted = BTreeSet::new();
    for tick in 0..seconds * 20 {
        if tick % 20 == 0 {
            cluster.connect_all();
        }
        for at in 0..SIZE {
            let transfers = cluster.transfers(count, 500);
            assert!(cluster.submit(at, 0, &transfers).iter().all(|&it| it == Admission::Accepted));
            accepted.extend(transfers.iter().map(|transfer| transfer.id()));
        }
        cluster.run(ms(50));
    }
    cluster.run(ms(400));
    accepted
}

fn batch_counts(cluster: &Cluster) -> Vec<usize> {
    (0..SIZE).map(|author| cluster.batches_by(author).len()).collect()
}

#[test]
fn d21_there_is_one_batch_for_each_turn_and_authors_take_equal_turns() {
    let mut cluster = cluster_at(|_| 8.0);
    let accepted = offer_load(&mut cluster, 1, 4);
    assert_eq!(cluster.nodes[1].log.len(), accepted.len(), "all, and no repeats");
    // Four seconds are 61 turns of 66 ms. Each on its own, they would have made 500 batches.
    let counts = batch_counts(&cluster);
    assert!((55..=63).contains(&counts.iter().sum::<usize>()), "{counts:?}");
    assert!(counts.iter().all(|count| (1..=3).contains(count)), "{counts:?}");
}

#[test]
fn d21_validators_whose_turns_differ_still_share_their_authors() {
    let mut cluster = cluster_at(|at| [4.0, 8.0, 16.0][usize::from(at % 3)]);
    let accepted = offer_load(&mut cluster, 1, 2);
    assert_eq!(cluster.nodes[1].log.len(), accepted.len());
    assert!(batch_counts(&cluster).iter().sum::<usize>() <= 63, "one for each shortest turn");
}

#[test]
fn d21_a_validator_that_has_every_client_keeps_to_its_allowance() {
    for (size, pace, count) in [(7, 5.0, 50), (16, 5.0, 50), (16, 8.0, 100), (31, 8.0, 50)] {
        let mut cluster = Cluster::new(size);
        for at in 0..size as u16 {
            cluster.input(at, |machine, _, _| machine.set_pace(Pace::stretched_by(pace)));
        }
        for _ in 0..300 {
            cluster.connect_all();
            let transfers = cluster.transfers(count, 500);
            cluster.submit(0, 0, &transfers);
            cluster.wait(ms(10));
            cluster.commit();
        }
        assert!(cluster.nodes[1].log.len() > 200 * count, "refusals end once its windows are open");
        let bytes = cluster.bytes_sent(|_| true);
        let mean = bytes.iter().sum::<usize>() / size;
        assert!(bytes.iter().all(|&sent| 2 * sent < 5 * mean), "{size}: {bytes:?}");
    }
}

#[test]
fn d21_a_sudden_load_ends_pooling_within_a_batch_interval() {
    let mut cluster = cluster_at(|_| 8.0);
    offer_load(&mut cluster, 1, 1);
    // Too little for a batch in any one turn, and plenty in a batch interval.
    let parcels_in_next_50_ms = |_| {
        cluster.sent.clear();
        for at in 0..SIZE {
            let transfers = cluster.transfers(150, 500);
            cluster.submit(at, 0, &transfers);
        }
        cluster.run(ms(50));
        cluster.sent_of("hand-off").count()
    };
    let parcels: Vec<_> = (0..8).map(parcels_in_next_50_ms).collect();
    // A turn brings a parcel from everyone. The few that remain are D16's.
    assert!(parcels[3..].iter().sum::<usize>() < SIZE.into(), "{parcels:?}");
}

#[test]
fn d21_nobody_pools_with_cpu_to_spare() {
    let mut cluster = cluster_at(|_| 3.0);
    offer_load(&mut cluster, 1, 1);
    assert_eq!(cluster.sent_of("hand-off").count(), 0);
}

#[test]
fn d21_what_an_author_swallows_goes_in_a_batch_of_our_own() {
    let mut cluster = cluster_at(|_| 8.0);
    cluster.connect_all();
    cluster.lose(|sent| sent.message.kind() == "hand-off");
    let id = cluster.submit_one(0);
    cluster.run(ms(1_900));
    assert_eq!((cluster.sent_of("hand-off").count(), cluster.nodes[1].log.len()), (1, 0));
    cluster.run(ms(400));
    assert_eq!((cluster.batches_by(0).len(), &cluster.nodes[1].log[..]), (1, &[id][..]));
}

/// Gives validator 0 a steady load, and says how long the transfers of its first four seconds took.
fn waits(cluster: &mut Cluster) -> Vec<Duration> {
    let (mut waiting, mut waits) = (BTreeMap::new(), Vec::new());
    for tick in 0..200 {
        if tick % 20 == 0 {
            cluster.connect_all();
        }
        let transfers = cluster.transfers(1, 500);
        if cluster.submit(0, 0, &transfers) == [Admission::Accepted] && tick < 80 {
            waiting.insert(transfers[0].id(), cluster.now);
        }
        cluster.run(ms(50));
        let executed = cluster.nodes[1].log.iter().filter_map(|id| waiting.remove(id));
        waits.extend(executed.map(|since| cluster.now.since(since)));
    }
    assert!(waiting.is_empty() && waits.len() > 60);
    waits
}

#[test]
fn d21_a_parcel_that_later_ones_have_overtaken_comes_back_early() {
    // At this pace the time limits alone are 3 s for a swallowed parcel and 6 s for a stuck one.
    for (lost, within_ms) in [("hand-off", 2_000), ("shares", 3_000)] {
        let mut cluster = cluster_at(|_| 16.0);
        cluster.lose(move |sent| sent.message.kind() == lost && sent.to % 5 == 2);
        let longest = waits(&mut cluster).into_iter().max().unwrap();
        assert!((ms(1_000)..ms(within_ms)).contains(&longest), "{lost}: {longest:?}");
    }
}

#[test]
fn d21_nobody_is_blamed_when_all_are_slow() {
    let mut cluster = cluster_at(|_| 16.0);
    cluster.connect_all();
    cluster.lose(|sent| sent.message.kind() == "hand-off");
    for _ in 0..50 {
        cluster.submit_one(0);
        cluster.run(ms(50));
    }
    let own: usize = cluster.batches_by(0).iter().map(|batch| batch.transfers().count()).sum();
    assert!(own <= 6, "only those of the two turns that its own batch spans, and not {own}");
}

#[test]
fn d21_the_turns_of_a_region_that_is_down_are_spread_over_the_rest() {
    let mut cluster = cluster_at(|_| 8.0);
    let is_up = |at: &u16| !(10..20).contains(at);
    cluster.lose(move |sent| !is_up(&sent.from) || !is_up(&sent.to));
    for _ in 0..400 {
        cluster.input(0, |machine, now, _| {
            (1..SIZE).filter(is_up).for_each(|peer| machine.on_heard(now, ValidatorIndex(peer)));
        });
        cluster.submit_one(0);
        cluster.run(ms(50));
    }
    let parcels = |to| cluster.sent_of("hand-off").filter(|sent| sent.to == to).count();
    let counts: Vec<_> = (1..SIZE).filter(is_up).map(parcels).collect();
    assert!(counts.iter().all(|count| *count < 25), "{counts:?}");
}

#[test]
fn d19_a_muted_flooder_that_reconnects_is_given_no_parcel() {
    let mut cluster = cluster_at(|_| 8.0);
    let transfers = cluster.transfers(2_000, 500);
    cluster.wait(ms(100));
    for age_ms in (0..10).rev() {
        let batch = cluster.network.batch(3, cluster.now - ms(age_ms), &transfers);
        cluster.deliver(3, 0, Message::Push(batch));
    }
    assert_eq!(cluster.nodes[0].muted, [3]);
    waits(&mut cluster);
    assert_eq!(cluster.sent_of("hand-off").filter(|sent| sent.to == 3).count(), 0);
}

#[test]
fn d21_parcels_out_of_turn_buy_at_most_two_batches_in_an_interval() {
    let mut cluster = cluster_at(|_| 16.0);
    for number in 0..20 {
        let transfers = cluster.transfers(1, 500);
        cluster.deliver(1, 0, Message::HandOff(Parcel { number, transfers }));
        cluster.run(ms(150));
    }
    cluster.run(ms(1_000));
    assert_eq!(cluster.nodes[1].log.len(), 20);
    assert!(cluster.batches_by(0).len() <= 2 * 3_000 / 496 + 2);
}

/// Repeats are dropped after their check, so no quota on what we author holds them back.
#[test]
fn d21_a_liars_parcels_do_not_queue_ahead_of_votes() {
    let mut cluster = cluster_at(|_| 8.0);
    cluster.waiting_jobs = Some(VecDeque::new());
    let (small, large) = (cluster.transfers(1, 200), cluster.transfers(1_000, 200));
    let mut hand = |from, number, transfers: &Vec<_>| {
        cluster.deliver(from, 0, Message::HandOff(Parcel { number, transfers: transfers.clone() }));
    };
    (0..1_000).for_each(|number| hand(1, number, &small));
    hand(2, 0, &large);
    hand(3, 0, &small);
    cluster.wait(ms(1));
    let jobs = cluster.waiting_jobs.as_ref().unwrap();
    assert_eq!(jobs.len(), 1_002);
    assert_eq!(jobs.iter().filter(|(_, job)| job.origin().is_none()).count(), 2);
}
