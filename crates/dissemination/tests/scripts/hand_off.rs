//! One validator with more than its share of the clients.

use std::collections::{BTreeSet, VecDeque};

use tidewater_dissemination::{Message, Parcel};
use tidewater_protocol::{Parameters, TransferId, ValidatorIndex};

use crate::certifying::forged;
use crate::cluster::{Admission, Cluster, Disk, ms};

/// Offers each of `validators` 2,000 transfers a second, and returns those that were accepted.
fn offer_load(cluster: &mut Cluster, validators: &[u16], seconds: u64) -> BTreeSet<TransferId> {
    let mut accepted = BTreeSet::new();
    for _ in 0..seconds * 20 {
        for &at in validators {
            let transfers = cluster.transfers(100, 500);
            let answers = cluster.submit(at, 0, &transfers).into_iter().zip(&transfers);
            accepted.extend(answers.filter(|it| it.0 == Admission::Accepted).map(|it| it.1.id()));
        }
        cluster.run(ms(50));
    }
    accepted
}

fn last_window_granted(cluster: &Cluster) -> u64 {
    let mut grants = cluster.sent.iter().filter_map(|sent| match sent.message {
        Message::Grant(grant) if sent.from == 0 => Some(grant.window_bytes),
        _ => None,
    });
    grants.next_back().unwrap()
}

#[test]
fn d16_with_every_client_at_one_validator_nobody_sends_three_times_the_mean() {
    for size in [4, 7, 16, 31] {
        let mut cluster = Cluster::new(size);
        cluster.connect_all();
        let accepted = offer_load(&mut cluster, &[0], 5);
        cluster.run(ms(200));
        assert_eq!((accepted.len(), cluster.nodes[1].log.len()), (10_000, 10_000), "no repeats");
        assert_eq!(cluster.status(0).handed_off_bytes, 0);

        let bytes = cluster.bytes_sent(|_| true);
        let mean = bytes.iter().sum::<usize>() / size;
        assert!(bytes.iter().all(|&sent| sent < 3 * mean), "{bytes:?}");
    }
}

#[test]
fn d16_an_even_load_takes_no_extra_hop_even_with_a_third_down() {
    let mut cluster = Cluster::new(7);
    cluster.lose(|sent| sent.from >= 5 || sent.to >= 5);
    offer_load(&mut cluster, &[0, 1, 2, 3, 4], 1);
    cluster.sent.clear();
    offer_load(&mut cluster, &[0, 1, 2, 3, 4], 3);
    assert_eq!(cluster.sent_of("hand-off").count(), 0);
}

#[test]
fn d4_a_bare_quorum_shares_the_whole_capacity() {
    let [whole_window, bare_window] = [7, 5].map(|live| {
        let mut cluster = Cluster::new(7);
        cluster.lose(move |sent| sent.from >= live || sent.to >= live);
        for _ in 0..40 {
            cluster.input(0, |machine, now, _| {
                (1..live).for_each(|peer| machine.on_heard(now.uptime, ValidatorIndex(peer)));
            });
            cluster.run(ms(200));
        }
        last_window_granted(&cluster)
    });
    assert!((7 * whole_window).abs_diff(5 * bare_window) < 7);
}

#[test]
fn d4_peers_that_ordering_has_banned_get_no_share_of_the_capacity_however_much_they_talk() {
    let [whole_window, bare_window] = [7, 5].map(|unbanned| {
        let mut cluster = Cluster::new(7);
        for _ in 0..40 {
            cluster.input(0, |machine, now, _| {
                machine.set_banned(&(unbanned..7).map(ValidatorIndex).collect());
                (1..7).for_each(|peer| machine.on_heard(now.uptime, ValidatorIndex(peer)));
            });
            cluster.run(ms(100));
        }
        last_window_granted(&cluster)
    });
    assert!((7 * whole_window).abs_diff(5 * bare_window) < 7);
}

#[test]
fn d21_the_others_share_a_slow_members_part_of_the_window() {
    let [whole_window, shared_window] = [&[][..], &[5, 6]].map(|slow| {
        let mut cluster = Cluster::new(7);
        cluster.set_slow(0, slow);
        for _ in 0..40 {
            cluster.input(0, |machine, now, _| {
                (1..7).for_each(|peer| machine.on_heard(now.uptime, ValidatorIndex(peer)));
            });
            cluster.run(ms(100));
        }
        last_window_granted(&cluster)
    });
    assert!((7 * whole_window).abs_diff(5 * shared_window) < 7, "{whole_window}, {shared_window}");
}

#[test]
fn d21_a_slow_member_is_given_no_parcel_and_takes_none() {
    let mut cluster = Cluster::new(7);
    cluster.connect_all();
    [0, 4].into_iter().for_each(|at| cluster.set_slow(at, &[4]));
    offer_load(&mut cluster, &[0], 1);
    let helpers: BTreeSet<_> = cluster.sent_of("hand-off").map(|sent| sent.to).collect();
    assert_eq!(helpers, [1, 2, 3, 5, 6].into());

    let transfers = cluster.transfers(1, 500);
    cluster.deliver(1, 4, Message::HandOff(Parcel { number: 0, transfers }));
    cluster.run(ms(200));
    assert!(cluster.sent_of("decline").any(|sent| sent.from == 4));
    assert!(cluster.batches_by(4).is_empty());
}

#[test]
fn d16_an_author_whose_batches_are_ordered_late_is_given_no_parcel_unless_most_are() {
    for (late, expected) in [(&[4][..], &[1, 2, 3, 5, 6][..]), (&[1, 2, 3, 4], &[1, 2, 3, 4, 5, 6])]
    {
        let mut cluster = Cluster::new(7);
        let batches = Vec::from_iter(late.iter().map(|&author| cluster.batch(author, 1)));
        cluster.wait(ms(1_000));
        cluster.connect_all();
        let block = cluster.network.block(cluster.network.committee.root(), cluster.now, &batches);
        cluster.input(0, |machine, now, out| machine.on_proposed(now, &block, out));
        offer_load(&mut cluster, &[0], 1);
        let helpers: BTreeSet<_> = cluster.sent_of("hand-off").map(|sent| sent.to).collect();
        assert_eq!(Vec::from_iter(helpers), expected);
    }
}

#[test]
fn d16_a_batch_from_before_its_authors_outage_does_not_count_as_late() {
    let mut cluster = Cluster::new(7);
    let batches = [cluster.batch(4, 1)];
    cluster.wait(ms(15_000));
    cluster.connect_all();
    let block = cluster.network.block(cluster.network.committee.root(), cluster.now, &batches);
    cluster.input(0, |machine, now, out| machine.on_proposed(now, &block, out));
    offer_load(&mut cluster, &[0], 1);
    assert!(cluster.sent_of("hand-off").any(|sent| sent.to == 4));
}

#[test]
fn d17_a_peer_that_has_just_fallen_silent_is_given_no_parcel() {
    let mut cluster = Cluster::new(7);
    cluster.connect_all();
    cluster.lose(|sent| sent.from >= 5 || sent.to >= 5);
    for turn in 0..20 {
        cluster.input(0, |machine, now, _| {
            (1..5).for_each(|peer| machine.on_heard(now.uptime, ValidatorIndex(peer)));
        });
        let transfers = cluster.transfers(if turn < 10 { 1 } else { 100 }, 500);
        cluster.submit(0, 0, &transfers);
        cluster.run(ms(50));
    }
    let helpers: BTreeSet<_> = cluster.sent_of("hand-off").map(|sent| sent.to).collect();
    assert_eq!(helpers, (1..5).collect());
}

#[test]
fn d17_what_a_helper_swallows_is_handed_to_another() {
    let mut cluster = Cluster::new(7);
    cluster.connect_all();
    cluster.lose(|sent| sent.to >= 5 && sent.message.kind() == "hand-off");
    let mut accepted = offer_load(&mut cluster, &[0], 2);
    assert!(cluster.sent_of("hand-off").any(|sent| sent.to >= 5));
    cluster.sent.clear();
    accepted.extend(offer_load(&mut cluster, &[0], 3));
    assert!(cluster.sent_of("hand-off").all(|sent| sent.to < 5), "and is not asked again soon");
    cluster.run(ms(200));
    assert_eq!(BTreeSet::from_iter(cluster.nodes[1].log.iter().copied()), accepted);
}

#[test]
fn d17_a_batch_shown_only_to_us_does_not_count() {
    let mut cluster = Cluster::new(7);
    cluster.connect_all();
    cluster.lose(|sent| sent.from == 6 && sent.to != 0);
    let accepted = offer_load(&mut cluster, &[0], 1);
    cluster.run(ms(2_000));
    assert!(cluster.nodes[1].log.len() < accepted.len());
    cluster.run(ms(3_000));
    assert_eq!(BTreeSet::from_iter(cluster.nodes[1].log.iter().copied()), accepted);
}

#[test]
fn d17_our_own_backlog_of_checks_brings_no_parcel_back() {
    let mut cluster = Cluster::new(7);
    cluster.connect_all();
    cluster.lose(|sent| sent.message.kind() == "hand-off");
    // Each helper gets one parcel, and none is overdue yet.
    for _ in 0..8 {
        let transfers = cluster.transfers(100, 500);
        cluster.submit(0, 0, &transfers);
        cluster.run(ms(50));
    }
    let handed_off_bytes = cluster.status(0).handed_off_bytes;
    cluster.waiting_jobs = Some(VecDeque::new());
    for sent in std::mem::take(&mut cluster.sent) {
        if let Message::HandOff(parcel) = sent.message {
            let batch = cluster.network.batch(sent.to, cluster.now, &parcel.transfers);
            cluster.deliver(sent.to, 0, Message::Push(batch));
        }
    }
    cluster.waiting_jobs.as_mut().unwrap().retain(|(_, job)| job.origin().is_none());
    while cluster.waiting_jobs.as_ref().is_some_and(|jobs| !jobs.is_empty()) {
        cluster.run_one_job();
    }
    cluster.wait(ms(1_500));
    assert!(handed_off_bytes > 0 && cluster.status(0).handed_off_bytes == handed_off_bytes);
    assert_eq!(cluster.sent_of("hand-off").count(), 0, "nothing was handed to another");
}

#[test]
fn d18_a_parcel_is_checked_and_never_handed_on() {
    let mut cluster = Cluster::new(16);
    cluster.connect_all();
    let mut transfers = cluster.transfers(1_000, 500);
    cluster.deliver(1, 0, Message::HandOff(Parcel { number: 0, transfers: transfers.clone() }));
    cluster.run(ms(200));
    assert_eq!((cluster.nodes[3].log.len(), cluster.sent_of("hand-off").count()), (1_000, 0));

    transfers = cluster.transfers(2, 500);
    transfers[1] = forged(&transfers[1]);
    cluster.deliver(2, 0, Message::HandOff(Parcel { number: 0, transfers: transfers.clone() }));
    cluster.deliver(
        2,
        0,
        Message::HandOff(Parcel { number: 1, transfers: transfers[..1].to_vec() }),
    );
    cluster.run(ms(200));
    assert_eq!(cluster.nodes[3].log.len(), 1_000);
    assert_eq!(cluster.sent_of("decline").count(), 1, "a forger is not listened to");
}

#[test]
fn d18_a_helper_without_room_declines_and_the_parcel_goes_elsewhere_at_once() {
    let mut cluster = Cluster::new(7);
    cluster.connect_all();
    cluster.set_disk(6, Disk::Full);
    let accepted = offer_load(&mut cluster, &[0], 1);
    cluster.run(ms(100));
    assert!(cluster.sent_of("decline").any(|sent| sent.from == 6));
    assert_eq!(cluster.nodes[1].log.len(), accepted.len());
}

#[test]
fn d18_a_liars_repeats_leave_room_for_other_forwarders_parcels() {
    let mut cluster = Cluster::new(100);
    cluster.waiting_jobs = Some(VecDeque::new());
    let (repeated, honest) = (cluster.transfers(130, 500), cluster.transfers(130, 500));
    for (number, liar) in (0..100).flat_map(|number| (1..=33).map(move |liar| (number, liar))) {
        cluster.deliver(liar, 0, Message::HandOff(Parcel { number, transfers: repeated.clone() }));
    }
    cluster.deliver(34, 0, Message::HandOff(Parcel { number: 0, transfers: honest }));
    assert!(cluster.sent_of("decline").all(|sent| sent.to != 34));
    assert!(cluster.waiting_jobs.unwrap().len() <= 33 + 11);
}

#[test]
fn d6_a_muted_flooder_that_reconnects_is_given_no_parcel() {
    let mut cluster = Cluster::new(31);
    let transfers = cluster.transfers(2_000, 500);
    cluster.wait(ms(100));
    for age_ms in (0..10).rev() {
        let batch = cluster.network.batch(3, cluster.now - ms(age_ms), &transfers);
        cluster.deliver(3, 0, Message::Push(batch));
    }
    assert_eq!(cluster.nodes[0].muted, [3]);
    for _ in 0..4 {
        cluster.connect_all();
        offer_load(&mut cluster, &[0], 1);
    }
    let helpers: BTreeSet<_> = cluster.sent_of("hand-off").map(|sent| sent.to).collect();
    assert_eq!(helpers, (1..31).filter(|&peer| peer != 3).collect());
}

/// Repeats are dropped after their check, so no quota on what we author holds them back.
#[test]
fn d18_a_liars_parcels_do_not_queue_ahead_of_votes() {
    let mut cluster = Cluster::new(31);
    cluster.waiting_jobs = Some(VecDeque::new());
    let transfers = cluster.transfers(1, 200);
    for number in 0..1_000 {
        cluster.deliver(1, 0, Message::HandOff(Parcel { number, transfers: transfers.clone() }));
    }
    let jobs = cluster.waiting_jobs.unwrap();
    assert!(jobs.len() == 1_000 && jobs.iter().all(|(_, job)| job.origin().is_some()));
}

/// Four validators with the rate cap and the intervals of a hundred on one machine.
fn small_machines() -> Cluster {
    let mut cluster =
        Cluster::with(4, |it| *it = Parameters::for_committee_of(100).slowed_by(10.0));
    cluster.connect_all();
    cluster
}

#[test]
fn d4_small_machines_accept_a_steady_load_while_commits_take_seconds() {
    let mut cluster = small_machines();
    for _ in 0..30 {
        for at in 0..4 {
            let transfers = cluster.transfers(12, 500);
            assert!(cluster.submit(at, 0, &transfers).iter().all(|it| *it == Admission::Accepted));
        }
        cluster.wait(ms(100));
    }
}

/// The cluster checks after every input that nothing is left due.
#[test]
fn d3_a_batch_that_becomes_due_by_a_hand_off_is_sealed_in_the_same_step() {
    let mut cluster = Cluster::with(7, |it| *it = Parameters::for_committee_of(100));
    cluster.connect_all();
    for _ in 0..20 {
        let transfers = cluster.transfers(200, 500);
        cluster.submit(0, 0, &transfers);
        cluster.run(ms(50));
    }
    assert!(cluster.sent_of("hand-off").count() > 0 && !cluster.batches_by(0).is_empty());
}

/// Every batch of validator 0 is proposed late, while validators 5 and 6 ask it for a backlog.
#[test]
fn d16_a_congested_author_hands_off_to_returners_until_one_of_them_loses_a_parcel() {
    let mut cluster = Cluster::new(7);
    let old = *cluster.batch(1, 1).header();
    cluster.run(ms(3_000));
    let helpers_within = |cluster: &mut Cluster, turns| {
        cluster.sent.clear();
        for _ in 0..turns {
            cluster.connect_all();
            (5..7).for_each(|peer| cluster.deliver(peer, 0, Message::Fetch(vec![old])));
            for _ in 0..2 {
                (0..5).for_each(|at| _ = cluster.submit_one(at));
                cluster.wait(ms(150));
            }
            let block = cluster.propose();
            cluster.input(0, |machine, now, out| machine.on_proposed(now, &block, out));
            cluster.finalize(block);
        }
        BTreeSet::from_iter(cluster.sent_of("hand-off").map(|sent| sent.to))
    };
    assert_eq!(helpers_within(&mut cluster, 20).first(), Some(&5), "only returners help");
    assert!(cluster.batches_by(0).len() < 30);

    cluster.lose(|sent| sent.to == 5 && sent.message.kind() == "hand-off");
    helpers_within(&mut cluster, 20);
    assert_eq!(helpers_within(&mut cluster, 40), [].into());
    assert_eq!(BTreeSet::from_iter(&cluster.nodes[0].log).len(), 800);
}
