//! From admission into a batch.

use std::collections::BTreeSet;

use tidewater_protocol::{TransferOrder, ValidatorIndex};

use crate::cluster::{Admission, Cluster, Disk, ms};

pub fn accepted(answers: &[Admission]) -> usize {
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
fn d1_a_greedy_client_is_refused_while_a_modest_one_goes_first() {
    let mut cluster = Cluster::with(4, |limits| limits.author_rate_bytes_per_s = 100_000);
    cluster.lose(|sent| sent.from != 0 && sent.message.kind() != "fetch");
    let flood = cluster.transfers(4_000, 4_000);
    let answers = cluster.submit(0, 1, &flood);
    assert!(matches!(answers.last(), Some(Admission::Busy)));
    assert!(cluster.status(0).queued_bytes <= (4 << 20) + 4_000, "half of the queue at most");

    let modest = cluster.submit_one(0);
    cluster.wait(ms(100));
    let second_batch = &cluster.batches_by(0)[1];
    assert!(second_batch.transfers().any(|transfer| transfer.id() == modest));
}

/// A large bank's receipts come block by block, so it sends in clumps.
#[test]
fn d1_the_busiest_client_is_not_refused_what_the_next_batch_has_room_for() {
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
fn d1_when_nothing_executes_clients_are_soon_refused_and_nothing_accepted_is_lost() {
    let mut cluster = Cluster::with(1, |limits| limits.author_rate_bytes_per_s = 1_000_000);
    let mut taken = Vec::new();
    cluster.is_executing = false;
    for tenth in 0..36 {
        cluster.lag(0, ms(100 * tenth), false);
        let transfers = cluster.transfers(100, 500);
        taken.push(accepted(&cluster.submit(0, 1, &transfers)));
        cluster.run(ms(100));
    }
    assert_eq!(taken[21..], [0; 15], "a window in flight, and a quarter queued");

    cluster.is_executing = true;
    cluster.lag(0, ms(0), false);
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
    for _commit in 0..8 {
        for _ in 0..20 {
            let transfers = cluster.transfers(160, 500);
            taken.push(accepted(&cluster.submit(0, 1, &transfers)));
            cluster.wait(ms(100));
        }
        cluster.commit();
    }
    assert!(taken[..20].contains(&0), "one delay's load is twice the first window");
    assert_eq!(taken[120..], [160; 40]);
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
    assert_eq!(
        cluster.vouches_by(3) + cluster.sent_of("share").filter(|sent| sent.from == 3).count(),
        0
    );
    assert_eq!((cluster.nodes[0].log.len(), cluster.nodes[3].log.len()), (2, 0));

    cluster.set_disk(3, Disk::Prompt);
    cluster.run(ms(1_500));
    assert!([first, second].iter().all(|id| cluster.nodes[3].log.contains(id)));
    cluster.submit_one(3);
}

/// Machines with a long batch interval. The author knows its checkers.
fn small_machines() -> Cluster {
    let mut cluster = Cluster::with(4, |limits| {
        (limits.author_rate_bytes_per_s, limits.batch_interval_ms) = (12_000_000, 100);
    });
    cluster.submit_one(0);
    cluster.run(ms(200));
    cluster
}

#[test]
fn d1_a_checker_that_keeps_its_share_back_has_nobody_refused() {
    let mut cluster = small_machines();
    cluster.lose(|sent| sent.message.kind() == "share");
    cluster.submit_one(0);
    let excused = cluster.batches_by(0).last().unwrap().header().excused;
    let liar = (1..4).find(|&peer| !excused.contains(ValidatorIndex(peer))).unwrap();
    cluster.lose(move |sent| sent.from == liar && sent.message.kind() == "share");
    cluster.connect_all();
    cluster.run(ms(3_000));
    let clump = cluster.transfers_due_in(ms(8_000), 2_000, 500);
    assert_eq!(accepted(&cluster.submit(0, 1, &clump)), 2_000);
}

#[test]
fn d1_the_long_wait_of_a_partition_does_not_keep_clients_out_after_it() {
    let mut cluster = small_machines();
    cluster.lose(|_| true);
    let backlog = cluster.transfers(2_000, 500);
    assert_eq!(accepted(&cluster.submit(0, 1, &backlog)), 2_000);
    cluster.run(ms(15_000));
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
