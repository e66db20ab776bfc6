//! A leader tells one voter something else than the rest, while every honest vote is needed.

use std::sync::{Arc, mpsc};

use tidewater_ordering::{DoubleProposal, Message, Proposal, SyncInfo, Timeout};
use tidewater_protocol::{Block, BlockHeader, Rank, Signature, ValidatorIndex};

use crate::network::{Network, block_of, ms};

/// Four validators whose leader has been stopped, and that leader's next block.
fn taken_over() -> (Network, u16, Proposal) {
    let (mut network, leader) = Network::with_leader_taken_over();
    let parent = network.log.last().unwrap().clone();
    let (height, timestamp) = (parent.height().next(), network.now);
    let header = BlockHeader { height, timestamp, parent: parent.digest(), ..*parent.header() };
    let block = Arc::new(block_of(header, vec![network.certificate(leader).into_inner()]));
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

/// A second liar, one more than four validators tolerate, votes for it too, which makes f+1.
#[test]
fn l4_a_block_that_others_have_voted_for_earns_no_long_timeout_if_it_is_invalid() {
    for forged in 0..4 {
        let (mut network, leader, proposal) = taken_over();
        let mut certificates: Vec<_> =
            (0..4).map(|it| network.certificate(it).into_inner()).collect();
        certificates[forged].signature.0[0] ^= 1;
        let block = Arc::new(block_of(*proposal.block.header(), certificates));
        let failed_rounds = network.failed_rounds();
        for liar in [leader, network.running()[0]] {
            let signer = network.keys.signer(ValidatorIndex(liar));
            let vote = signer.sign(&network.keys.committee, block.vote());
            network.inject_everywhere(liar, Message::Vote(vote));
        }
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

/// The leader shows its timeout to one voter alone, and its block to all.
fn resign_to_one(network: &mut Network, proposal: &Proposal) {
    let (BlockHeader { round, proposer, .. }, voter) =
        (*proposal.block.header(), network.running()[0]);
    let timeout = Timeout { round, highest: Rank::default() };
    let timeout = network.keys.signer(proposer).sign(&network.keys.committee, timeout);
    network.inject(proposer.0, voter, Message::Timeout { timeout, sync_info: Arc::default() });
    network.inject_everywhere(proposer.0, Message::Proposal(proposal.clone()));
}

/// One voter gives the round up alone, and all get the leader's block. Returns that voter.
/// A leader cannot bring that about: it takes another voter's complaint, which the third never hears.
fn strand_one(network: &mut Network, proposal: &Proposal) -> u16 {
    let (BlockHeader { round, proposer, .. }, voters) =
        (*proposal.block.header(), network.running());
    for from in [proposer.0, voters[1]] {
        network.inject(from, voters[0], Message::Complaint(round));
    }
    network.inject_everywhere(proposer.0, Message::Proposal(proposal.clone()));
    voters[0]
}

#[test]
fn l4_a_leader_that_shows_its_timeout_to_one_voter_costs_its_block_no_vote() {
    let (mut network, _, proposal) = taken_over();
    resign_to_one(&mut network, &proposal);
    network.within(ms(50), |network| network.log.last() == Some(&proposal.block));
}

/// The leader casts no vote and answers no ping, and one voter has given up.
#[test]
fn l4_a_leader_whose_block_can_get_no_quorum_earns_no_long_timeout() {
    let mut network = Network::local(4);
    let (leader, followers) = (network.leader(), network.followers());
    network.meddle(move |letter| {
        letter.is_lost = match letter.message {
            Message::Vote(_) => letter.to == leader || letter.from == leader,
            Message::Pong(_) => letter.from == leader,
            _ => false,
        };
    });
    network.load(&followers, ms(4_000));
    let (failed_rounds, round) = (network.failed_rounds(), network.machine(leader).status().round);
    for from in [leader, followers[1]] {
        network.inject(from, followers[0], Message::Complaint(round));
    }
    network.run(ms(1));
    network.offer(leader);
    network.within(ms(850), |network| network.failed_rounds() > failed_rounds);
}

/// Otherwise the next winner would owe nothing, and could play the same again.
#[test]
fn l4_a_certificate_in_a_block_that_is_not_final_is_announced_with_the_timeout() {
    let (mut network, leader, proposal) = taken_over();
    let (author, failed_rounds) = (network.running()[1], network.failed_rounds());
    let certificate = network.certificate(author);
    network.offer_to(author, certificate.clone());
    let block = block_of(*proposal.block.header(), vec![certificate.clone().into_inner()]);
    let proposal = network.proposal(Arc::new(block), proposal.sync_info);
    let (announced, heard) = mpsc::sync_channel(1);
    network.meddle(move |letter| {
        if let Message::Bundles(certificates) = &letter.message
            && letter.from == author
            && letter.to != leader
        {
            _ = announced.try_send(certificates[0].clone());
        }
    });
    strand_one(&mut network, &proposal);
    network.within(ms(3_000), |network| network.failed_rounds() > failed_rounds);
    assert_eq!(heard.try_recv().ok(), Some(certificate.into_inner()));
}

/// A round that is both closed and timed out gives the next one two leaders, one after the other.
#[test]
fn l4_nobody_is_blamed_for_showing_the_signature_of_a_rounds_earlier_leader() {
    let (mut network, liar, proposal) = taken_over();
    let closing = rival(&network, &proposal, |header| header.successor = Some(header.proposer));
    let framed = strand_one(&mut network, &closing);
    network.run(ms(700));

    // The liar adds its vote to the other two, and leads the next round in one validator's eyes.
    network.meddle(move |letter| {
        if letter.from == framed || letter.to == framed {
            letter.delay += ms(100);
        }
    });
    let certified = Some(network.keys.certify(closing.block.vote()).into_inner());
    let sync_info = Arc::new(SyncInfo { certified, ..SyncInfo::default() });
    let header = BlockHeader { successor: None, ..*closing.block.header() };
    for ahead in 2..6 {
        let (round, height) = (header.round.next(), header.height + ahead);
        let block = Arc::new(Block::new(BlockHeader { round, height, ..header }, Vec::new()));
        network.inject(liar, framed, Message::Proposal(network.proposal(block, sync_info.clone())));
    }
    network.run(ms(200));
    network.heal();

    network.load(&network.running(), ms(3_000));
    for honest in network.running() {
        assert_eq!(network.node(honest).liars, [0; 0], "says validator {honest}");
    }
}
