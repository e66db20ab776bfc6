//! What becomes of batches and transfers at a handover.

use tidewater_dissemination::{Message, Parcel};
use tidewater_protocol::{Bundle, Digest, Ready, TransferOrder, Verified};

use crate::cluster::{Cluster, ms};

/// The new epoch has forgotten that the batch is committed. If it took the copy, it would expire.
#[test]
fn h3_a_committed_batch_that_is_pushed_again_in_the_next_epoch_is_not_erased() {
    let mut cluster = Cluster::new(4);
    cluster.submit_one(0);
    cluster.run(ms(500));
    cluster.hand_over();
    let batch = cluster.batches_by(0).remove(0);
    (1..4).for_each(|to| cluster.deliver(0, to, Message::Push(batch.clone())));
    cluster.run(ms(31_000));
    assert!(cluster.nodes.iter().all(|node| node.stored.contains_key(&batch.digest())));
}

/// A stored batch is signed without a check, but other validators may be excused from it now.
#[test]
fn h3_a_batch_that_was_cut_off_is_never_signed_again_and_is_released_when_it_expires() {
    let mut cluster = Cluster::new(4);
    let batch = cluster.batch(3, 1);
    cluster.deliver(3, 0, Message::Push(batch.clone()));
    cluster.hand_over();
    cluster.vouches.clear();
    let bundle = Bundle {
        epoch: cluster.network.committee.epoch(),
        ..cluster.network.bundle(&[*batch.header()])
    };
    for bundle in [bundle, cluster.network.bundle(&[*batch.header()])] {
        cluster.deliver(3, 0, Message::Bundle(bundle));
        cluster.run(ms(100));
    }
    assert_eq!(
        (cluster.sent_of("share").count() + cluster.vouches.len(), cluster.nodes[0].stored.len()),
        (0, 1)
    );
    assert_eq!(cluster.status(0).windows[3].batches, 0, "it counts against nobody");
    cluster.run(ms(31_000));
    assert!(cluster.nodes[0].stored.is_empty());
}

#[test]
fn h4_what_was_cut_off_or_still_queued_is_batched_again() {
    let mut cluster = Cluster::new(4);
    let executed = cluster.submit_one(0);
    cluster.run(ms(100));
    let [cut_off, queued] = [(); 2].map(|()| cluster.submit_one(0));
    assert_eq!(cluster.batches_by(0).len(), 2);
    cluster.hand_over();
    cluster.run(ms(200));
    assert!(cluster.nodes.iter().all(|node| node.log == [executed, cut_off, queued]));
}

#[test]
fn h7_a_guests_transfer_whose_deadline_is_too_far_does_not_spoil_the_batch() {
    let mut cluster = Cluster::new(4);
    let order =
        TransferOrder { deadline: cluster.now + ms(61_000), ..cluster.network.order(1, 999) };
    let transfers = [cluster.network.sign(0, &order), cluster.transfers(1, 500).remove(0)];
    let verified = transfers.clone().map(Verified::assume).into();
    cluster.input(0, |machine, now, out| machine.enqueue(now, verified, out));
    cluster.run(ms(200));
    assert!(cluster.nodes.iter().all(|node| node.log == [transfers[1].id()]));
}

#[test]
fn h7_a_declaration_does_not_wait_behind_what_was_carried_over() {
    let mut cluster = Cluster::with(4, |it| it.author_rate_bytes_per_s = 100_000);
    let (network, deadline) = (cluster.network.clone(), cluster.now + ms(10_000));
    let ready = Ready { subject: Digest::default(), is_history_whole: true };
    let declaration = network.declaration(&network.genesis.validators[0], ready, deadline);
    for transfers in [cluster.transfers(4_000, 500), vec![declaration.clone()]] {
        let verified = transfers.into_iter().map(Verified::assume).collect();
        cluster.input(0, |machine, now, out| machine.enqueue(now, verified, out));
    }
    cluster.run(ms(1_000));
    let log = &cluster.nodes[0].log;
    assert!(log.len() < 2_000 && log.contains(&declaration.id()), "{} are in the log", log.len());
}

#[test]
fn h4_a_parcel_is_carried_over_by_its_sender_alone() {
    let mut cluster = Cluster::new(4);
    for number in 0..2 {
        let transfers = cluster.transfers(1, 500);
        cluster.deliver(1, 0, Message::HandOff(Parcel { number, transfers }));
    }
    assert_eq!(cluster.batches_by(0).len(), 1, "the other is still queued");
    assert_eq!(cluster.input(0, |machine, _, _| machine.unfinished().len()), 0);
}

#[test]
fn h4_the_most_urgent_transfers_are_carried_over_first() {
    let (mut cluster, mut submitted) = (Cluster::new(4), Vec::new());
    for _ in 0..10 {
        submitted.push(cluster.submit_one(0));
        cluster.wait(ms(10));
    }
    let carried = cluster.input(0, |machine, _, _| machine.unfinished());
    assert_eq!(Vec::from_iter(carried.iter().map(|it| it.id())), submitted);
}
