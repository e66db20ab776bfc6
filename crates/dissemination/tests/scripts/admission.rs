//! From admission into a batch.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_dissemination::Admission;
use tidewater_protocol::{TransferOrder, ValidatorIndex};

use crate::cluster::{Cluster, Disk, ms};

fn accepted(answers: &[Admission]) -> usize {
    answers.iter().filter(|&&answer| answer == Admission::Accepted).count()
}

#[test]
fn d1_a_transfer_in_flight_is_accepted_again_but_batched_once() {
    let mut cluster = Cluster::new(4);
    let transfers = cluster.transfers(1, 500);
    for client in 0..3 {
        assert_eq!(cluster.submit(0, client, &transfers), [Admission::Accepted]);
        cluster.wait(ms(10));
    }
    cluster.run(ms(100));
    assert_eq!(cluster.nodes[3].log, [transfers[0].id()]);
}

#[test]
fn d2_a_greedy_client_is_refused_while_a_modest_one_goes_first() {
    let mut cluster = Cluster::with(4, |limits| limits.author_rate_bytes_per_s = 100_000);
    cluster.lose(|sent| sent.from != 0 && sent.message.kind() != "fetch");
    let flood = cluster.transfers(4_000, 4_000);
    let answers = cluster.submit(0, 1, &flood);
    assert!(matches!(answers.last(), Some(Admission::Busy { .. })));
    assert!(cluster.status(0).queued_bytes <= (4 << 20) + 4_000, "half of the queue at most");

    let modest = cluster.submit_one(0);
    cluster.wait(ms(100));
    let second_batch = &cluster.batches_by(0)[1];
    assert!(second_batch.transfers().any(|transfer| transfer.id() == modest));
}

/// A large bank's receipts come block by block, so it sends in clumps.
#[test]
fn d2_the_busiest_client_is_not_refused_what_the_next_batch_has_room_for() {
    let mut cluster = Cluster::with(100, |limits| limits.batch_interval_ms = 160);
    cluster.lose(|_| true);
    for (client, count) in (1..=30).map(|light| (light, 1)).chain([(0, 200)]) {
        let transfers = cluster.transfers(count, 500);
        cluster.submit(0, client, &transfers);
    }
    cluster.wait(ms(200));
    let clump = cluster.transfers(1_000, 500);
    assert_eq!(accepted(&cluster.submit(0, 0, &clump)), 1_000);
    cluster.wait(ms(200));
    assert_eq!(cluster.status(0).queued_bytes, 0);
}

#[test]
fn d2_when_nothing_executes_clients_are_soon_refused_and_nothing_accepted_is_lost() {
    let mut cluster = Cluster::with(1, |limits| limits.author_rate_bytes_per_s = 1_000_000);
    let mut taken = Vec::new();
    cluster.is_executing = false;
    for _ in 0..36 {
        let transfers = cluster.transfers(100, 500);
        taken.push(accepted(&cluster.submit(0, 1, &transfers)));
        cluster.run(ms(100));
    }
    assert_eq!(taken[21..], [0; 15], "750 ms of the cap in flight, and 250 ms queued");

    cluster.is_executing = true;
    cluster.run(ms(1_000));
    assert_eq!(cluster.nodes[0].log.len(), taken.iter().sum::<usize>());
    cluster.submit_one(0);
}

#[test]
fn d3_a_lone_transfer_is_sealed_at_once_and_the_next_ones_share_a_batch() {
    for interval_ms in [10, 30] {
        let mut cluster = Cluster::with(10, |limits| limits.batch_interval_ms = interval_ms as u32);
        cluster.submit_one(0);
        assert_eq!(cluster.batches_by(0).len(), 1);

        cluster.submit_one(0);
        cluster.wait(ms(interval_ms - 1));
        cluster.submit_one(0);
        assert_eq!(cluster.batches_by(0).len(), 1);
        cluster.wait(ms(1));
        assert_eq!(cluster.batches_by(0)[1].header().transfer_count, 2);
    }
}

#[test]
fn d3_the_interval_follows_a_slow_quorum_up_to_twice_its_length_and_comes_back() {
    let mut cluster = Cluster::with(4, |limits| limits.batch_interval_ms = 100);
    cluster.input(0, |machine, _, _| machine.set_quorum_round_trip(ms(200)));
    for (certified_after_ms, interval_ms) in [(250, 100), (350, 150), (700, 200), (250, 100)] {
        cluster.run(ms(1_000));
        (1..4).for_each(|at| cluster.set_disk(at, Disk::Stuck));
        cluster.submit_one(0);
        cluster.wait(ms(certified_after_ms));
        cluster.submit_one(0);
        cluster.lose(|sent| sent.message.kind() == "shares");
        let first = cluster.batches_by(0).iter().rev().nth(1).unwrap().digest();
        let header = *cluster.nodes[0].stored[&first].header();
        cluster.certified = vec![(0, cluster.network.certify(header).into_inner())];
        cluster.commit();

        cluster.sent.clear();
        cluster.submit_one(0);
        cluster.wait(ms(interval_ms - 1));
        assert_eq!(cluster.batches_by(0).len(), 0);
        cluster.wait(ms(1));
        assert_eq!(cluster.batches_by(0).len(), 1);
        cluster.heal();
        (1..4).for_each(|at| cluster.set_disk(at, Disk::Prompt));
    }
}

#[test]
fn d3_a_transfer_whose_deadline_passes_in_the_queue_is_left_out() {
    let mut cluster = Cluster::new(10);
    cluster.submit_one(0);
    let order = TransferOrder { deadline: cluster.now + ms(5), ..cluster.network.order(1, 999) };
    cluster.submit(0, 0, &[cluster.network.sign(0, &order)]);
    cluster.run(ms(100));
    assert_eq!(cluster.nodes[0].log.len(), 1);
    assert_eq!(cluster.status(0).queued_bytes, 0);
}

#[test]
fn d4_the_window_grows_to_carry_a_steady_load_over_a_slow_network() {
    let mut cluster = Cluster::with(1, |limits| limits.author_rate_bytes_per_s = 1_000_000);
    let mut taken = Vec::new();
    for _execution in 0..8 {
        cluster.is_executing = false;
        for _ in 0..20 {
            let transfers = cluster.transfers(160, 500);
            taken.push(accepted(&cluster.submit(0, 1, &transfers)));
            cluster.run(ms(100));
        }
        cluster.is_executing = true;
        cluster.commit();
    }
    assert!(taken[..20].contains(&0), "one delay's load is twice the first window");
    assert_eq!(taken[120..], [160; 40]);
}

#[test]
fn d4_while_nothing_commits_an_author_goes_on_to_half_of_its_window_and_then_refuses() {
    let mut cluster = Cluster::with(1, |limits| {
        (limits.author_rate_bytes_per_s, limits.author_window_bytes) = (1_000_000, 6_000_000);
    });
    let mut taken = Vec::new();
    for _ in 0..90 {
        let transfers = cluster.transfers(100, 500);
        taken.push(accepted(&cluster.submit(0, 1, &transfers)));
        cluster.wait(ms(100));
    }
    assert_eq!(taken[..60], [100; 60], "three megabytes");
    assert_eq!(taken[66..], [0; 24]);
    assert!(cluster.status(0).windows[0].bytes <= 3_000_500);

    cluster.run(ms(1_000));
    assert_eq!(cluster.nodes[0].log.len(), taken.iter().sum::<usize>());
}

#[test]
fn d4_on_slow_machines_little_waits_for_checks_however_much_was_executed_before() {
    let mut cluster = Cluster::with(4, |limits| {
        (limits.author_rate_bytes_per_s, limits.batch_interval_ms) = (1_000_000, 22);
    });
    let offer = |cluster: &mut Cluster, steps| {
        for _ in 0..steps {
            for at in 0..4 {
                let transfers = cluster.transfers(100, 500);
                cluster.submit(at, 1, &transfers);
            }
            cluster.run(ms(100));
        }
    };
    offer(&mut cluster, 30);
    cluster.waiting_jobs = Some(Default::default());
    offer(&mut cluster, 15);
    let waiting_bytes = cluster.status(0).in_flight_bytes;
    assert!((210_000..300_000).contains(&waiting_bytes), "{waiting_bytes}");
}

#[test]
fn d15_a_full_disk_stops_admitting_and_signing_until_there_is_room_again() {
    let mut cluster = Cluster::new(4);
    cluster.set_disk(3, Disk::Full);
    let first = cluster.submit_one(0);
    let transfers = cluster.transfers(1, 500);
    assert_eq!(cluster.submit(3, 0, &transfers), [Admission::DiskFull]);
    let second = cluster.submit_one(1);
    cluster.run(ms(3_000));
    assert_eq!(cluster.sent_of("shares").filter(|sent| sent.from == 3).count(), 0);
    assert_eq!((cluster.nodes[0].log.len(), cluster.nodes[3].log.len()), (2, 0));

    cluster.set_disk(3, Disk::Prompt);
    cluster.run(ms(1_500));
    assert!([first, second].iter().all(|id| cluster.nodes[3].log.contains(id)));
    cluster.submit_one(3);
}

#[test]
fn d2_under_overload_clients_get_equal_shares_however_much_they_offer() {
    let mut cluster = Cluster::with(1, |limits| limits.author_rate_bytes_per_s = 1_000_000);
    let mut taken = [0; 3];
    for round in 0..2_000 {
        // They offer ten times, twice and a tenth of the 2,000 a second that there is room for.
        for (client, count) in [200, 40, 2].into_iter().enumerate() {
            let transfers = cluster.transfers(count, 500);
            let answers = cluster.submit(0, client as u64, &transfers);
            taken[client] += if round < 500 { 0 } else { accepted(&answers) };
        }
        cluster.wait(ms(10));
        cluster.commit();
    }
    let [greediest, greedy, modest] = taken;
    assert_eq!(modest, 3_000);
    assert!(greediest + greedy > 26_000, "{taken:?}");
    assert!(greediest.max(greedy) < greediest.min(greedy) * 3 / 2, "{taken:?}");
}

#[test]
fn d2_clients_are_refused_while_over_a_batch_is_late_for_its_certificate() {
    let mut cluster = Cluster::with(4, |it| it.max_batch_bytes = 16 << 10);
    cluster.lose(|_| true);
    let transfers = cluster.transfers(100, 500);
    assert!(cluster.submit(0, 0, &transfers).iter().all(|it| *it == Admission::Accepted));
    cluster.wait(ms(1_200));
    assert_eq!(cluster.status(0).queued_bytes, 0);
    let another = cluster.transfers(1, 500);
    assert!(matches!(cluster.submit(0, 1, &another)[..], [Admission::Busy { .. }]));

    cluster.heal();
    cluster.run(ms(2_000));
    assert_eq!(cluster.submit(0, 1, &another), [Admission::Accepted]);
}

/// Machines so slow that no other rule refuses a client for seconds. The author knows its checkers.
fn small_machines() -> Cluster {
    let mut cluster = Cluster::with(4, |limits| {
        (limits.author_rate_bytes_per_s, limits.batch_interval_ms) = (12_000_000, 100);
    });
    cluster.submit_one(0);
    cluster.run(ms(200));
    cluster
}

/// How many of 400 transfers that have `time_left` are accepted.
fn offer(cluster: &mut Cluster, time_left: Duration) -> usize {
    let transfers = cluster.transfers_due_in(time_left, 400, 500);
    accepted(&cluster.submit(0, 1, &transfers))
}

#[test]
fn d2_small_machines_that_are_behind_with_checks_refuse_what_would_expire() {
    let mut cluster = small_machines();
    cluster.waiting_jobs = Some(Default::default());
    assert_eq!([(); 5].map(|()| offer(&mut cluster, ms(8_000))), [400; 5], "nothing is late yet");
    cluster.run(ms(2_500));
    assert_eq!(offer(&mut cluster, ms(8_000)), 0);
    assert_eq!(offer(&mut cluster, ms(50_000)), 400, "these have time");

    while cluster.waiting_jobs.as_ref().is_some_and(|jobs| !jobs.is_empty()) {
        cluster.run_one_job();
    }
    cluster.waiting_jobs = None;
    cluster.run(ms(500));
    assert_eq!(BTreeSet::from_iter(&cluster.nodes[0].log).len(), 2_401);
    let taken = [(); 5].map(|()| offer(&mut cluster, ms(8_000)));
    assert_eq!(taken, [400; 5], "it has shown that it can carry these in time");

    cluster.run(ms(6_000));
    cluster.submit_one(0);
    assert_eq!([(); 5].map(|()| offer(&mut cluster, ms(8_000))), [400; 5], "it is forgotten");
}

#[test]
fn d2_a_checker_that_keeps_its_share_back_has_nobody_refused() {
    let mut cluster = small_machines();
    cluster.lose(|sent| sent.message.kind() == "shares");
    cluster.submit_one(0);
    let excused = cluster.batches_by(0).last().unwrap().header().excused;
    let liar = (1..4).find(|&peer| !excused.contains(ValidatorIndex(peer))).unwrap();
    cluster.lose(move |sent| sent.from == liar && sent.message.kind() == "shares");
    cluster.connect_all();
    cluster.run(ms(3_000));
    assert_eq!(cluster.nodes[0].log.len(), 1, "the second batch waits for its checker");
    let clump = cluster.transfers_due_in(ms(8_000), 2_000, 500);
    assert_eq!(accepted(&cluster.submit(0, 1, &clump)), 2_000);
}

#[test]
fn d2_the_long_wait_of_a_partition_does_not_keep_clients_out_after_it() {
    let mut cluster = small_machines();
    cluster.lose(|_| true);
    let backlog = cluster.transfers(2_000, 500);
    assert_eq!(accepted(&cluster.submit(0, 1, &backlog)), 2_000);
    cluster.run(ms(15_000));
    assert_eq!(offer(&mut cluster, ms(8_000)), 0);
    assert_eq!(accepted(&cluster.submit(0, 1, &backlog)), 2_000, "a repeat is not refused");

    cluster.lose(|_| false);
    cluster.connect_all();
    cluster.run(ms(20_000));
    assert_eq!(BTreeSet::from_iter(&cluster.nodes[0].log).len(), 2_001);
    let clump = cluster.transfers_due_in(ms(8_000), 2_000, 500);
    assert_eq!(accepted(&cluster.submit(0, 1, &clump)), 2_000, "it has been idle since");
    cluster.run(ms(300));
    assert_eq!(accepted(&cluster.submit(0, 1, &clump)), 2_000);
}
