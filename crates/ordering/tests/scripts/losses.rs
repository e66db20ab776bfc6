//! The block that ends an epoch in which members have accepted a loss (S14).

use std::sync::Arc;
use std::time::Duration;

use tidewater_ordering::{Acceptance, Claim, Ending, LONGEST_LEASE, Message};
use tidewater_protocol::{Block, Epoch, Height, Parameters, Timestamp, ValidatorIndex};

use crate::network::{Network, ms};

const HOUR: Duration = Duration::from_secs(3_600);

fn voted_until(voted_until: Timestamp) -> Acceptance {
    Acceptance { voted_until, ..Acceptance::default() }
}

/// Restarts these members with an acceptance, each with how far its signer had voted.
fn accept(network: &mut Network, acceptors: &[(u16, Timestamp)]) {
    acceptors.iter().for_each(|&(index, _)| network.crash(index));
    network.run(ms(100));
    for &(index, time) in acceptors {
        network.node_mut(index).acceptance = Some(voted_until(time));
        network.start(index);
    }
}

fn loss_block(network: &Network) -> Option<Arc<Block>> {
    network.log.iter().find(|it| it.header().marks_loss()).cloned()
}

pub fn wait_for_loss_block(network: &mut Network) -> Arc<Block> {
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
fn s14_it_is_beyond_what_f_plus_one_signers_have_voted_for_and_no_lone_claim_moves_it_by_over_a_day()
 {
    let mut network = Network::local(4);
    let times = [0, 0, 1, 900].map(|hours| network.now + hours * HOUR);
    accept(&mut network, &Vec::from_iter((0..).zip(times)));
    let timestamp = wait_for_loss_block(&mut network).timestamp();
    let deadline = times[2] + ms(Parameters::LONGEST_DEADLINE_AHEAD_MS);
    assert!((deadline..deadline + ms(20_000)).contains(&timestamp));
}

#[test]
fn s14_liars_that_claim_a_loss_bring_no_loss_block_about() {
    let mut network = Network::local(7);
    let claim = Claim { voted_until: network.now + HOUR, ..Claim::default() };
    network.meddle(move |letter| {
        if let (0..2, Message::Pong(pong)) = (letter.from, &letter.message) {
            letter.message = Message::PongAfterLoss(pong.clone(), claim.clone());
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

#[test]
fn s14_one_signer_that_has_kept_its_time_is_enough() {
    let mut network = Network::local(4);
    let ahead = network.now + HOUR;
    accept(
        &mut network,
        &Vec::from_iter((0..).zip([ahead, Timestamp(0), Timestamp(0), Timestamp(0)])),
    );
    assert!(wait_for_loss_block(&mut network).timestamp() > ahead);
}

/// Restarts all but `absent` with these acceptances, and with a roll call.
pub fn accept_with(network: &mut Network, absent: &[u16], of: impl Fn(u16) -> Acceptance) {
    network.running().into_iter().for_each(|index| network.crash(index));
    network.heal();
    network.run(ms(100));
    let present = Vec::from_iter(network.everyone().into_iter().filter(|it| !absent.contains(it)));
    for &index in &present {
        let node = network.node_mut(index);
        node.acceptance = Some(of(index));
        node.roll_call =
            present.iter().filter(|&&it| it != index).map(|&it| ValidatorIndex(it)).collect();
        network.start(index);
        network.node_mut(index).machine.as_mut().unwrap().set_held(Height(u64::MAX));
    }
}

#[test]
fn s11_nothing_is_signed_while_a_member_that_is_left_out_may_give_receipts() {
    for (absent, waits) in [(&[][..], false), (&[0], true)] {
        let mut network = Network::local(4);
        accept_with(&mut network, absent, |_| Acceptance::default());
        let lease = LONGEST_LEASE + 3 * network.keys.committee.parameters().max_clock_skew();
        let wait = network.within(ms(20_000), |network| loss_block(network).is_some());
        assert_eq!(wait > lease, waits);
    }
}

#[test]
fn s16_a_loss_block_that_was_kept_ends_no_later_acceptance_whatever_the_clocks_and_signers_say() {
    let mut network = Network::local(4);
    for ending in [Some(Ending::LossBlockOf(Epoch(0))), None] {
        accept_with(&mut network, &[], |_| Acceptance::default());
        network.within(ms(10_000), Network::have_all_rejoined);
        assert!(loss_block(&network).is_some());
        assert!((0..4).all(|index| network.machine(index).status().ending == ending));
    }
}

#[test]
fn s14_one_fast_clock_does_not_move_the_loss_block() {
    let mut network = Network::local(4);
    network.run(ms(2_000));
    network.everyone().into_iter().for_each(|index| network.crash(index));
    network.run(8 * HOUR);
    (0..3).for_each(|index| network.node_mut(index).clock_lag = 8 * HOUR);
    accept_with(&mut network, &[], |_| Acceptance::default());
    let block = wait_for_loss_block(&mut network);
    assert!(block.timestamp() < network.now - 7 * HOUR, "{block:?}");
}

#[test]
fn s14_a_lone_claim_counts_up_to_a_day_and_no_further() {
    for (lead, counts) in [(24 * HOUR - ms(60_000), true), (24 * HOUR + ms(60_000), false)] {
        let mut network = Network::local(4);
        let (now, claim) = (network.now, network.now + lead);
        accept_with(&mut network, &[], |it| voted_until(if it == 0 { claim } else { now }));
        let timestamp = wait_for_loss_block(&mut network).timestamp();
        assert_eq!((timestamp > claim, timestamp > now + HOUR), (counts, counts));
    }
}
