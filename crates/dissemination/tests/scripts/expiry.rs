//! What is kept, and until when.

use tidewater_dissemination::{Message, Usage};
use tidewater_protocol::{Block, BlockHeader, TransferOrder};

use crate::cluster::{Cluster, Disk, ms};

#[test]
fn d11_an_expired_batch_is_released_and_what_is_still_in_time_is_batched_again() {
    let mut cluster = Cluster::new(4);
    let order =
        TransferOrder { deadline: cluster.now + ms(10_000), ..cluster.network.order(1, 999) };
    let transfers = [cluster.network.sign(0, &order), cluster.transfers(1, 500).remove(0)];
    cluster.lose(|sent| sent.message.kind() == "bundle");
    cluster.submit(0, 0, &transfers);
    let first = cluster.batches_by(0)[0].digest();
    cluster.certified.clear();

    cluster.run(ms(30_000));
    assert!(cluster.nodes.iter().all(|node| node.stored.contains_key(&first)), "still in force");
    cluster.run(ms(100));
    for node in &cluster.nodes {
        assert!(!node.stored.contains_key(&first));
        assert_eq!(node.log, [transfers[1].id()]);
    }
    assert_eq!(cluster.status(1).windows[0], Usage::default());
}

#[test]
fn d11_the_local_clock_releases_nothing() {
    let mut cluster = Cluster::new(4);
    let id = cluster.submit_one(0);
    let block = cluster.propose();
    cluster.wait(ms(120_000));
    cluster.finalize(block);
    cluster.run(ms(100));
    assert!(cluster.nodes.iter().all(|node| node.log == [id] && node.stored.len() == 1));
}

/// The loss in narwhal#182, by another road: a late copy must not look uncommitted.
#[test]
fn d11_a_committed_batch_survives_a_late_copy_and_a_restart() {
    let mut cluster = Cluster::new(4);
    cluster.submit_one(0);
    cluster.run(ms(1_000));
    cluster.restart(2);
    let batch = cluster.batches_by(0).remove(0);
    for _ in 0..4 {
        (1..4).for_each(|to| cluster.deliver(0, to, Message::Push(batch.clone())));
        cluster.run(ms(10_000));
    }
    assert!(cluster.nodes.iter().all(|node| node.stored.contains_key(&batch.digest())));
}

#[test]
fn d11_a_batch_that_expires_on_its_way_to_the_disk_is_released_afterwards() {
    let mut cluster = Cluster::new(4);
    cluster.set_disk(0, Disk::Stuck);
    let batch = cluster.batch(1, 1);
    cluster.deliver(1, 0, Message::Push(batch));
    cluster.run(ms(31_000));
    cluster.set_disk(0, Disk::Prompt);
    assert_eq!(cluster.nodes[0].stored.len(), 1);
    cluster.run(ms(50));
    assert!(cluster.nodes[0].stored.is_empty());
}

/// This validator's clock is behind the blocks, so only their time can tell it that the batch is old.
#[test]
fn d11_a_committed_batch_is_not_taken_for_a_new_one_once_block_time_has_passed_its_expiry() {
    for past_expiry in [ms(0), ms(1)] {
        let mut cluster = Cluster::new(4);
        cluster.submit_one(0);
        cluster.run(ms(100));
        let batch = cluster.batches_by(0).remove(0);
        let expiry = batch.header().expiry;
        for timestamp in [expiry + past_expiry, expiry + ms(2)] {
            let header = BlockHeader { timestamp, ..*cluster.propose().header() };
            cluster.finalize(Block::new(header, Vec::new()).into());
            cluster.deliver(0, 1, Message::Push(batch.clone()));
        }
        cluster.run(ms(100));
        assert!(cluster.nodes[1].stored.contains_key(&batch.digest()));
    }
}

#[test]
fn d6_a_batch_that_is_committed_gives_its_room_in_the_quota_back_once() {
    let mut cluster = Cluster::new(4);
    cluster.submit_one(0);
    let block = cluster.propose();
    cluster.input(1, |machine, now, out| machine.on_proposed(now, &block, out));
    assert_eq!(cluster.status(1).windows[0].batches, 1);
    cluster.is_executing = false;
    cluster.finalize(block);
    assert_eq!(cluster.status(1).windows[0], Usage::default());
}

#[test]
fn d11_a_late_proposal_of_a_committed_batch_does_not_have_it_released() {
    let mut cluster = Cluster::new(4);
    cluster.submit_one(0);
    let block = cluster.propose();
    cluster.finalize(block.clone());
    cluster.run(ms(31_000));
    cluster.input(1, |machine, now, out| machine.on_proposed(now, &block, out));
    assert_eq!(cluster.status(1).windows[0], Usage::default());
    cluster.run(ms(1_000));
    assert_eq!(cluster.nodes[1].stored.len(), 1);
}

#[test]
fn d5_a_batch_that_fails_its_check_is_not_kept() {
    let mut cluster = Cluster::new(4);
    let batch = cluster.network.batch(0, cluster.now, &[cluster.network.transfer(0, 1, 0)]);
    cluster.deliver(0, 1, Message::Push(batch));
    assert_eq!(
        (cluster.status(1).windows[0], cluster.nodes[1].stored.len()),
        (Usage::default(), 0)
    );
}
