//! Blocks that wait on the disk alone while execution lags (C2).

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_dissemination::Message;
use tidewater_protocol::{Batch, Block};

use crate::cluster::{Cluster, ms};

/// Validator 3 commits the next block, and sets it aside. Nobody executes it.
fn set_aside(cluster: &mut Cluster, batches: &[Batch]) -> Arc<Block> {
    let block = cluster.network.block(cluster.network.committee.root(), cluster.now, batches);
    cluster.input(3, |machine, now, out| {
        machine.on_committed(now, &block, out);
        machine.set_aside(&block);
    });
    block
}

#[test]
fn c2_memory_does_not_grow_with_the_lag_and_nothing_that_is_set_aside_is_released() {
    let mut cluster = Cluster::new(4);
    let mut blocks = Vec::new();
    for _ in 0..300 {
        let batches = [cluster.batch(0, 1), cluster.batch(1, 1)];
        cluster.deliver(0, 3, Message::Push(batches[0].clone()));
        blocks.push(set_aside(&mut cluster, &batches));
        cluster.wait(ms(1_000));
        assert!(cluster.input(3, |machine, _, _| machine.known_batches()) <= 2 * 32);
        assert_eq!(cluster.status(3).wanted_batches, 0);
    }
    let stored = BTreeSet::from_iter(cluster.nodes[3].stored.keys().copied());
    assert_eq!(stored.len(), 300);
    for block in [&blocks[0], &blocks[299]] {
        let held = cluster.input(3, |machine, now, out| {
            machine.take_up(now, block, &stored, out);
            [0, 1].map(|index| machine.holds(&block.batches()[index].digest()))
        });
        assert_eq!(held, [true, false]);
    }
    assert_eq!(cluster.status(3).wanted_batches, 2);
}

/// A review of the write log reports it like a batch of old history, which is forgotten once it is back.
#[test]
fn c2_a_batch_that_was_found_lost_while_it_was_set_aside_is_held_until_its_execution() {
    let mut cluster = Cluster::new(4);
    let batch = cluster.batch(0, 1);
    let block = set_aside(&mut cluster, std::slice::from_ref(&batch));
    cluster.wait(ms(60_000));
    set_aside(&mut cluster, &[]);
    cluster.input(3, |machine, now, out| {
        machine.on_lost(now, batch.header(), out);
        machine.take_up(now, &block, &BTreeSet::new(), out);
    });
    cluster.deliver(0, 3, Message::Served { batches: vec![batch.clone()], lacking: Vec::new() });
    assert!(cluster.input(3, |machine, _, _| machine.holds(&batch.digest())));
}
