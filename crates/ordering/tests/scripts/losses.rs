//! The block that ends an epoch in which members have accepted a loss (S14).

use std::sync::Arc;
use std::time::Duration;

use tidewater_ordering::Message;
use tidewater_protocol::{Block, Timestamp};

use crate::network::{Network, ms};

const HOUR: Duration = Duration::from_secs(3_600);

/// Restarts these members with an acceptance, each with how far its signer had voted.
fn accept(network: &mut Network, acceptors: &[(u16, Timestamp)]) {
    acceptors.iter().for_each(|&(index, _)| network.crash(index));
    network.run(ms(100));
    for &(index, voted_until) in acceptors {
        network.node_mut(index).acceptance = Some(voted_until);
        network.start(index);
    }
}

fn loss_block(network: &Network) -> Option<Arc<Block>> {
    network.log.iter().find(|it| it.header().marks_loss()).cloned()
}

fn wait_for_loss_block(network: &mut Network) -> Arc<Block> {
    network.within(ms(10_000), |network| loss_block(network).is_some());
    loss_block(network).unwrap()
}

#[test]
fn s14_the_first_block_is_empty_and_beyond_every_deadline_and_no_batch_follows() {
    for (size, count) in [(1, 1), (4, 2), (4, 4), (7, 3), (7, 7)] {
        let mut network = Network::local(size);
        network.load(&network.everyone(), ms(1_000));
        accept(&mut network, &Vec::from_iter((0..count).map(|it| (it, Timestamp(0)))));
        let (kept, deadline) =
            (network.log.len(), network.keys.committee.latest_deadline(network.now));
        let batches = network.load(&network.everyone(), ms(2_000));
        let block = wait_for_loss_block(&mut network);
        assert!(block.timestamp() > deadline && block.date() <= network.now, "{block:?}");
        network.run(ms(20_000));
        assert!(!batches.iter().any(|it| network.is_ordered(it)), "{count} of {size}");
        let new = network.log[kept..].iter().skip_while(|it| !it.header().marks_loss());
        assert!(new.clone().count() > 1, "a later commit must follow for whoever has missed it");
        assert!(new.clone().all(|it| it.header().marks_loss() && it.batches().is_empty()));
    }
}

#[test]
fn s14_it_is_beyond_what_f_plus_one_signers_have_voted_for_and_no_further() {
    let mut network = Network::local(4);
    let times = [0, 0, 1, 900].map(|hours| network.now + hours * HOUR);
    accept(&mut network, &Vec::from_iter((0..).zip(times)));
    let timestamp = wait_for_loss_block(&mut network).timestamp();
    let deadline = network.keys.committee.latest_deadline(times[2]);
    assert!((deadline..deadline + ms(20_000)).contains(&timestamp));
}

#[test]
fn s14_liars_that_claim_a_loss_bring_no_loss_block_about() {
    let mut network = Network::local(7);
    let claim = network.now + HOUR;
    network.meddle(move |letter| {
        if let (0..2, Message::Pong(pong)) = (letter.from, &letter.message) {
            letter.message = Message::PongAfterLoss(pong.clone(), claim);
        }
    });
    for _ in 0..2 {
        network.run(ms(3_000));
        let leader = network.leader();
        network.crash(leader);
        network.order_within(ms(10_000), network.running()[3]);
        network.start(leader);
    }
    assert_eq!(loss_block(&network), None);
}

#[test]
fn s14_a_member_whose_acceptance_a_quorum_does_not_need_votes_as_usual() {
    let mut network = Network::local(4);
    accept(&mut network, &[(0, Timestamp(0))]);
    network.within(ms(10_000), Network::have_all_rejoined);
    network.crash(3);
    network.order_within(ms(10_000), 0);
    assert_eq!(loss_block(&network), None);
}

#[test]
fn s14_an_acceptor_votes_for_no_ordinary_block_while_liars_deny_the_loss() {
    let mut network = Network::local(4);
    // Member 3 hears no acceptance, and so proposes and votes as usual.
    network.meddle(|letter| {
        if let (3, Message::PongAfterLoss(pong, _)) = (letter.to, &letter.message) {
            letter.message = Message::Pong(pong.clone());
        }
    });
    accept(&mut network, &[0, 1, 2].map(|it| (it, Timestamp(0))));
    let batches = network.load(&[3], ms(2_000));
    wait_for_loss_block(&mut network);
    assert!(!batches.iter().any(|it| network.is_ordered(it)));
}
