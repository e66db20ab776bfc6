//! A leader shows one voter another block than the rest, while every honest vote is needed.

use std::sync::Arc;

use tidewater_ordering::{DoubleProposal, Message, Proposal};
use tidewater_protocol::{Block, BlockHeader, Signature};

use crate::network::{Network, ms};

/// Four validators whose leader has been stopped, and that leader's next block.
fn taken_over() -> (Network, u16, Proposal) {
    let (mut network, leader) = Network::with_leader_taken_over();
    let parent = network.log.last().unwrap().clone();
    let (height, timestamp) = (parent.height().next(), network.now);
    let header = BlockHeader { height, timestamp, parent: parent.digest(), ..*parent.header() };
    let block = Arc::new(Block::new(header, vec![network.certificate(leader).into_inner()]));
    let proposal = network.proposal(block, network.sync_info(network.running()[0]));
    (network, leader, proposal)
}

/// An empty block of the same rank, well signed, after `spoil` has changed its header.
fn rival(network: &Network, proposal: &Proposal, spoil: fn(&mut BlockHeader)) -> Proposal {
    let mut header = *proposal.block.header();
    spoil(&mut header);
    network.proposal(Arc::new(Block::new(header, Vec::new())), proposal.sync_info.clone())
}

fn mislead_one(network: &mut Network, leader: u16, proposal: &Proposal, rival: &Proposal) {
    for (place, voter) in network.running().into_iter().enumerate() {
        let shown = if place == 0 { rival } else { proposal };
        network.inject(leader, voter, Message::Proposal(shown.clone()));
    }
}

#[test]
fn l4_a_leader_that_splits_the_vote_is_deposed_at_once() {
    let (mut network, leader, proposal) = taken_over();
    let (failed_rounds, rival) = (network.failed_rounds(), rival(&network, &proposal, |_| {}));
    mislead_one(&mut network, leader, &proposal, &rival);
    network.within(ms(50), |network| network.failed_rounds() > failed_rounds);
}

#[test]
fn l7_a_voter_that_is_shown_rubbish_votes_for_the_block_that_the_others_have() {
    let rubbish: [fn(&Network, &Proposal) -> Proposal; 5] = [
        |network, true_one| rival(network, true_one, |header| header.draw += 1),
        |network, true_one| rival(network, true_one, |header| header.parent.0[0] ^= 1),
        |network, true_one| {
            rival(network, true_one, |header| header.timestamp = header.timestamp + ms(60_000))
        },
        |network, true_one| Proposal {
            signature: true_one.signature,
            ..rival(network, true_one, |_| {})
        },
        |_, true_one| Proposal { signature: Signature([0; 96]), ..true_one.clone() },
    ];
    for make in rubbish {
        let (mut network, leader, proposal) = taken_over();
        let (failed_rounds, rival) = (network.failed_rounds(), make(&network, &proposal));
        mislead_one(&mut network, leader, &proposal, &rival);
        // If the rubbish was signed, it may depose the leader first.
        network.within(ms(100), |network| {
            network.log.last() == Some(&proposal.block) || network.failed_rounds() > failed_rounds
        });
    }
}

/// One voter is excused from the forged certificate, and with the leader's vote that makes f+1.
#[test]
fn l4_a_block_that_others_have_voted_for_earns_no_long_timeout_if_it_is_invalid() {
    for forged in 0..4 {
        let (mut network, leader, proposal) = taken_over();
        let mut certificates: Vec<_> =
            (0..4).map(|it| network.certificate(it).into_inner()).collect();
        certificates[forged].signature.0[0] ^= 1;
        let block = Arc::new(Block::new(*proposal.block.header(), certificates));
        let failed_rounds = network.failed_rounds();
        let signer = network.keys.signer(block.header().proposer);
        let vote = signer.sign(&network.keys.committee, block.vote());
        network.inject_everywhere(leader, Message::Vote(vote));
        network.inject_everywhere(
            leader,
            Message::Proposal(network.proposal(block, proposal.sync_info)),
        );
        network.running().into_iter().for_each(|author| _ = network.offer(author));
        network.within(ms(850), |network| network.failed_rounds() > failed_rounds);
    }
}

#[test]
fn l4_a_false_accusation_deposes_nobody() {
    let (network, _, proposal) = taken_over();
    let first = proposal.signed();
    let second = rival(&network, &proposal, |_| {}).signed();
    let higher = rival(&network, &proposal, |header| header.height = header.height.next()).signed();
    let by_another =
        rival(&network, &proposal, |header| header.proposer.0 = (header.proposer.0 + 1) % 4);
    let mut forged = second;
    forged.share.signature = first.share.signature;
    let deposes = |first, second| {
        let (mut network, ..) = taken_over();
        let (failed_rounds, voters) = (network.failed_rounds(), network.running());
        let proof = Box::new(DoubleProposal { first, second });
        // Only one validator is shown it, and must pass it on.
        network.inject(voters[0], voters[1], Message::DoubleProposal(proof));
        network.run(ms(100));
        network.failed_rounds() > failed_rounds
    };
    assert!(deposes(first, second));
    for other in [first, higher, by_another.signed(), forged] {
        assert!(!deposes(first, other) && !deposes(other, first));
    }
}
