//! A leader proposes what no honest validator may vote for.

use std::sync::Arc;

use tidewater_ordering::Message;
use tidewater_protocol::{Block, BlockHeader, Certificate, ValidatorIndex};

use crate::network::{Network, Node, ms};

/// A block that the leader could have proposed, and a certificate that is already committed.
struct Draft {
    header: BlockHeader,
    certificates: Vec<Certificate>,
    committed: Certificate,
    parent: Arc<Block>,
}

/// Whether anyone votes at once for the leader's next block, after `spoil` has changed it.
fn gets_a_vote(spoil: impl FnOnce(&mut Draft, &mut Network)) -> bool {
    votes_for(spoil) > 0
}

/// Whether the three followers' votes and the lying leader's own would make a QC.
fn could_be_certified(spoil: impl FnOnce(&mut Draft, &mut Network)) -> bool {
    votes_for(spoil) + 1 >= 3
}

fn votes_for(spoil: impl FnOnce(&mut Draft, &mut Network)) -> usize {
    let (mut network, _) = Network::with_leader_taken_over();
    let parent = network.log.last().unwrap().clone();
    let (height, timestamp) = (parent.height().next(), network.now);
    let header = BlockHeader { height, timestamp, parent: parent.digest(), ..*parent.header() };
    let certificates = vec![network.certificate(0).into_inner()];
    let mut draft =
        Draft { header, certificates, committed: parent.certificates()[0].clone(), parent };
    spoil(&mut draft, &mut network);

    count_votes(&mut network, Block::new(draft.header, draft.certificates))
}

fn count_votes(network: &mut Network, block: Block) -> usize {
    let (block, sync_info) = (Arc::new(block), network.sync_info(network.running()[0]));
    let proposal = network.proposal(block.clone(), sync_info);
    network.inject_everywhere(block.header().proposer.0, Message::Proposal(proposal));
    network.run(ms(300));
    let has_voted =
        |node: &&Node| node.disk.records.iter().any(|it| it.block.as_ref() == Some(&block));
    network.nodes.iter().filter(has_voted).count()
}

#[test]
fn a_valid_block_gets_every_vote() {
    assert_eq!(votes_for(|_, _| {}), 3);
}

#[test]
fn l2_a_leader_cannot_draw_votes_without_end_while_nothing_commits() {
    let (mut network, leader) = Network::with_leader_taken_over();
    network.meddle(|letter| letter.is_lost = matches!(letter.message, Message::CommitVote(_)));
    let (follower, mut parent) = (network.running()[0], network.log.last().unwrap().clone());
    let records_before = network.node(follower).disk.records.len();
    for _ in 0..100 {
        let (height, timestamp) = (parent.height().next(), network.now);
        let header = BlockHeader { height, timestamp, parent: parent.digest(), ..*parent.header() };
        parent = Arc::new(Block::new(header, Vec::new()));
        let (block, sync_info) = (parent.clone(), network.sync_info(follower));
        let proposal = network.proposal(block, sync_info);
        network.inject_everywhere(leader, Message::Proposal(proposal));
        network.run(ms(2));
    }
    let records = &network.node(follower).disk.records[records_before..];
    assert_eq!(records.iter().filter(|record| record.block.is_some()).count(), 48);
}

#[test]
fn v1_only_the_leader_may_propose() {
    assert!(!gets_a_vote(|draft, network| {
        draft.header.proposer = ValidatorIndex(*network.running().last().unwrap());
    }));
}

#[test]
fn v1_a_followers_block_that_comes_first_does_not_keep_the_leaders_out() {
    let votes = votes_for(|draft, network| {
        let follower = *network.running().last().unwrap();
        let header = BlockHeader { proposer: ValidatorIndex(follower), ..draft.header };
        let block = Arc::new(Block::new(header, Vec::new()));
        let proposal = network.proposal(block, network.sync_info(follower));
        network.inject_everywhere(follower, Message::Proposal(proposal));
    });
    assert_eq!(votes, 3);
}

#[test]
fn v1_a_leader_cannot_change_the_number_of_the_draw() {
    assert!(!gets_a_vote(|draft, _| draft.header.draw += 1));
    assert!(!gets_a_vote(|draft, _| draft.header.draw -= 1));
}

#[test]
fn v1_a_block_extends_the_tip() {
    assert!(!gets_a_vote(|draft, _| draft.header.parent = draft.parent.header().parent));
    assert!(!gets_a_vote(|draft, _| draft.header.height = draft.header.height.next()));
}

#[test]
fn v1_a_successor_is_a_validator() {
    assert!(gets_a_vote(|draft, _| draft.header.successor = Some(ValidatorIndex(3))));
    assert!(!gets_a_vote(|draft, _| draft.header.successor = Some(ValidatorIndex(4))));
}

#[test]
fn v2_timestamps_rise_and_stay_near_the_clock() {
    assert!(!gets_a_vote(|draft, _| {
        draft.certificates.clear();
        draft.header.timestamp = draft.parent.timestamp();
    }));
    assert!(gets_a_vote(|draft, network| draft.header.timestamp = network.now + ms(1_200)));
    assert!(!gets_a_vote(|draft, network| draft.header.timestamp = network.now + ms(1_400)));
}

#[test]
fn v3_no_batch_is_named_twice() {
    assert!(!gets_a_vote(|draft, _| draft.certificates.push(draft.committed.clone())));
    assert!(!gets_a_vote(|draft, _| draft.certificates.extend_from_within(..)));
}

#[test]
fn v3_certificates_are_in_force() {
    assert!(!gets_a_vote(|draft, network| draft.header.timestamp = network.now - ms(1)));
    assert!(!gets_a_vote(|draft, network| {
        let mut header = draft.certificates[0].statement;
        (header.not_before, header.expiry) = (network.now - ms(9), network.now - ms(1));
        draft.certificates = vec![network.keys.certify(header).into_inner()];
    }));
}

#[test]
fn v4_every_certificate_is_a_quorums() {
    for index in 0..=40 {
        assert!(!could_be_certified(|draft, network| {
            draft.certificates.extend((0..40).map(|_| network.certificate(1).into_inner()));
            draft.certificates[index].statement.size_bytes += 1;
        }));
    }
    assert!(!could_be_certified(|draft, network| {
        let header = draft.certificates[0].statement;
        draft.certificates = vec![network.keys.signed_by(header, [0, 1].map(ValidatorIndex))];
    }));
}

#[test]
fn v4_knowing_a_batch_does_not_excuse_a_bad_certificate_for_it() {
    assert!(!could_be_certified(|draft, network| {
        let known = network.certificate(2);
        network.running().into_iter().for_each(|index| network.offer_to(index, known.clone()));
        let signature = draft.committed.signature;
        draft.certificates = vec![Certificate { signature, ..known.into_inner() }];
    }));
}

#[test]
fn v3_blocks_are_capped() {
    let fill = |count| {
        move |draft: &mut Draft, network: &mut Network| {
            draft.certificates = (0..count).map(|_| network.certificate(1).into_inner()).collect();
        }
    };
    assert!(gets_a_vote(fill(256)));
    assert!(!gets_a_vote(fill(257)));
}

#[test]
fn l6_a_recovery_round_cannot_be_closed_before_a_commit() {
    let gets_a_vote_after_the_lottery = |successor| {
        let mut network = Network::local(4);
        let deposed = network.leader();
        network.crash(deposed);
        network.meddle(|letter| letter.is_lost = matches!(letter.message, Message::CommitVote(_)));
        network.within(ms(5_000), |network| network.leader() != deposed && has_a_leader(network));
        let winner = network.leader();
        network.crash(winner);
        network.run(ms(20));

        let voter = network.running()[0];
        let parent = network.node(voter).disk.records.last().unwrap().rules.last_vote().unwrap();
        let header = BlockHeader {
            round: parent.block.round,
            height: parent.block.height.next(),
            parent: parent.block.digest,
            timestamp: network.now,
            date: None,
            proposer: ValidatorIndex(winner),
            successor,
            draw: parent.draw,
        };
        count_votes(&mut network, Block::new(header, Vec::new())) > 0
    };
    assert!(gets_a_vote_after_the_lottery(None));
    assert!(!gets_a_vote_after_the_lottery(Some(ValidatorIndex(0))));
}

fn has_a_leader(network: &Network) -> bool {
    network.running().into_iter().all(|index| network.machine(index).status().leader.is_some())
}

/// The voters always wait for a commit, and each commit comes in time.
#[test]
fn l4_a_leader_that_stops_block_time_is_deposed_however_many_blocks_it_makes() {
    let (mut network, leader) = Network::with_leader_taken_over();
    let (follower, mut parent) = (network.running()[0], network.log.last().unwrap().clone());
    for _ in 0..2_000 {
        let timestamp = parent.timestamp() + std::time::Duration::from_micros(1);
        let height = parent.height().next();
        let header = BlockHeader { height, timestamp, parent: parent.digest(), ..*parent.header() };
        parent = Arc::new(Block::new(header, Vec::new()));
        let (block, sync_info) = (parent.clone(), network.sync_info(follower));
        if sync_info.round() == header.round {
            let proposal = network.proposal(block, sync_info);
            network.inject_everywhere(leader, Message::Proposal(proposal));
        }
        network.run(ms(5));
        let lag = network.now.since(network.log.last().unwrap().timestamp());
        assert!(lag < ms(5_000), "block time is {lag:?} behind");
    }
}

/// The signature is checked alone, or with the certificates of the first of several parts.
#[test]
fn v1_a_block_needs_its_proposers_signature_whatever_it_holds() {
    for count in [0, 1, 100] {
        let (mut network, leader) = Network::with_leader_taken_over();
        let parent = network.log.last().unwrap().clone();
        let (height, timestamp) = (parent.height().next(), network.now);
        let header = BlockHeader { height, timestamp, parent: parent.digest(), ..*parent.header() };
        let certificates = (0..count).map(|_| network.certificate(0).into_inner()).collect();
        let sync_info = network.sync_info(network.running()[0]);
        let block = Arc::new(Block::new(header, certificates));
        let mut proposal = network.proposal(block.clone(), sync_info.clone());
        proposal.signature = network.proposal(parent, sync_info).signature;
        network.inject_everywhere(leader, Message::Proposal(proposal));
        network.run(ms(300));
        let mut records = network.nodes.iter().flat_map(|node| &node.disk.records);
        assert!(records.all(|record| record.block.as_ref() != Some(&block)));
    }
}
