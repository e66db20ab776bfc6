//! Parameters at the ends of their ranges, which must not choke each other.

use tidewater_dissemination::{Message, Parcel};

use crate::cluster::{Cluster, ms};

/// Otherwise certificates would queue for longer than any declaration lives.
#[test]
fn d3_authors_seal_no_more_than_the_slowest_and_smallest_blocks_can_carry() {
    for transfers_at_once in [1, 200] {
        let mut cluster = Cluster::with(4, |it| {
            (it.block_interval_ms, it.max_block_certificates) = (2_000, 64);
            it.max_batch_bytes = 1 << 16;
        });
        for _ in 0..100 {
            let transfers = cluster.transfers(transfers_at_once, 500);
            cluster.submit(0, 0, &transfers);
            cluster.wait(ms(20));
        }
        let sealed: usize = (0..4).map(|author| cluster.batches_by(author).len()).sum();
        assert!((8..=36).contains(&sealed), "{sealed} batches between two blocks");
    }
}

#[test]
fn d4_the_longest_interval_does_not_cut_the_lowest_rate_cap_to_a_trickle() {
    let mut cluster = Cluster::with(4, |it| {
        (it.batch_interval_ms, it.author_rate_bytes_per_s) = (2_000, 100_000);
    });
    let mut submitted = Vec::new();
    for _ in 0..100 {
        submitted.extend((0..4).map(|at| cluster.submit_one(at)));
        cluster.run(ms(100));
    }
    cluster.run(ms(2_500));
    assert!(submitted.iter().all(|id| cluster.nodes[0].log.contains(id)));
}

#[test]
fn d18_junk_parcels_cannot_keep_out_a_transfer_that_is_over_half_of_a_batch() {
    let mut cluster = Cluster::with(4, |it| {
        (it.batch_interval_ms, it.author_rate_bytes_per_s) = (1, 100_000);
        // A smaller quota would lengthen the interval, and so the batches.
        it.author_window_batches = 4_096;
    });
    // Every validator has a backlog, and so declines to help.
    for to in 0..4 {
        let parcel = Parcel { number: 0, transfers: cluster.transfers(100, 183) };
        cluster.deliver((to + 1) % 4, to, Message::HandOff(parcel));
    }
    let own = cluster.transfers(1, 183);
    cluster.submit(0, 0, &own);
    cluster.wait(ms(100));
    let batches = cluster.batches_by(0);
    let place = batches.iter().position(|batch| batch.transfers().any(|it| it == own[0]));
    assert!(batches.len() > 3 && place.is_some_and(|it| it < 2), "{place:?} of {}", batches.len());
}
