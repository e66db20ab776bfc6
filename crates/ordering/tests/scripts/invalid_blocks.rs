//! A leader proposes what no honest validator may vote for.

use std::sync::Arc;

use tidewater_ordering::Message;
use tidewater_protocol::{
    BatchHeader, Block, BlockBody, BlockHeader, BundleCertificate, Excused, Row, SheetRow,
    Statements, ValidatorIndex,
};
use tidewater_testkit::TestNetwork;

use crate::lotteries::handover;
use crate::network::{Network, Node, block_of, body_of, ms};

/// A block that the leader could have proposed, and a certificate that is already committed.
struct Draft {
    header: BlockHeader,
    certificates: Vec<BundleCertificate>,
    committed: BundleCertificate,
    parent: Arc<Block>,
}

/// Whether anyone votes at once for the leader's next block, after `spoil` has changed it.
fn gets_a_vote(spoil: impl FnOnce(&mut Draft, &mut Network)) -> bool {
    votes_for(spoil) > 0
}

fn votes_for(spoil: impl FnOnce(&mut Draft, &mut Network)) -> usize {
    let (mut network, _) = Network::with_leader_taken_over();
    let parent = network.log.last().unwrap().clone();
    let (height, timestamp) = (parent.height().next(), network.now);
    let header = BlockHeader { height, timestamp, parent: parent.digest(), ..*parent.header() };
    let certificates = vec![network.certificate(network.running()[0]).into_inner()];
    let mut draft = Draft {
        header,
        certificates,
        committed: parent.body().bundles[0].certificate.clone(),
        parent,
    };
    spoil(&mut draft, &mut network);

    count_votes(&mut network, block_of(draft.header, draft.certificates))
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
        let mut header = draft.certificates[0].statement.batches[0];
        (header.not_before, header.expiry) = (network.now - ms(9), network.now - ms(1));
        draft.certificates = vec![network.bundle(header).into_inner()];
    }));
}

#[test]
fn v4_every_certificate_is_a_quorums() {
    for index in 0..4 {
        assert!(!gets_a_vote(|draft, network| {
            draft.certificates = (0..4).map(|it| network.certificate(it).into_inner()).collect();
            draft.certificates[index].statement.batches[0].size_bytes += 1;
        }));
    }
    assert!(!gets_a_vote(|draft, network| {
        let bundle = draft.certificates[0].statement.clone();
        draft.certificates = vec![network.keys.signed_by(bundle, [0, 1].map(ValidatorIndex))];
    }));
}

#[test]
fn v4_knowing_a_batch_does_not_excuse_a_bad_certificate_for_it() {
    assert!(!gets_a_vote(|draft, network| {
        let known = network.certificate(2);
        network.running().into_iter().for_each(|index| network.offer_to(index, known.clone()));
        let signature = draft.committed.signature;
        draft.certificates = vec![BundleCertificate { signature, ..known.into_inner() }];
    }));
}

/// Whether anyone votes for the leader's next block with this body. It is given two new batches.
fn body_gets_a_vote(make: impl FnOnce([BatchHeader; 2], &Network) -> BlockBody) -> bool {
    let (mut network, _) = Network::with_leader_taken_over();
    let parent = network.log.last().unwrap().clone();
    let (height, timestamp) = (parent.height().next(), network.now);
    let header = BlockHeader { height, timestamp, parent: parent.digest(), ..*parent.header() };
    let body = make([1, 1].map(|author| network.header(author)), &network);
    count_votes(&mut network, Block::with_body(header, body)) > 0
}

/// The same for the statements of validators 0 to 2 on the first batch, after `spoil`.
fn statements_get_a_vote(spoil: impl FnOnce(&mut Statements, BatchHeader, &Network)) -> bool {
    body_gets_a_vote(|[stated, other], network| {
        let mut statements = network.keys.statements(&[stated], [0, 1, 2].map(ValidatorIndex));
        spoil(&mut statements, other, network);
        BlockBody { statements, ..BlockBody::default() }
    })
}

#[test]
fn v3_a_block_holds_one_bundle_of_each_author_and_orders_all_that_it_can_of_it() {
    let bundles = |headers: &[BatchHeader], network: &Network| {
        body_of(headers.iter().map(|&header| network.bundle(header).into_inner()).collect())
    };
    assert!(body_gets_a_vote(|headers, network| bundles(&headers[..1], network)));
    assert!(!body_gets_a_vote(|headers, network| bundles(&headers, network)));
    assert!(!body_gets_a_vote(|headers, network| {
        let mut body = bundles(&headers[..1], network);
        body.bundles[0].ordered = 0;
        body
    }));
    assert!(!body_gets_a_vote(|[header, _], network| {
        let mut body =
            bundles(&[BatchHeader { not_before: network.now + ms(1), ..header }], network);
        body.bundles[0].ordered = 0;
        body
    }));
}

#[test]
fn v3_no_batch_is_ordered_by_statements_and_by_a_bundle() {
    assert!(!body_gets_a_vote(|[header, _], network| {
        let statements = network.keys.statements(&[header], [0, 1, 2].map(ValidatorIndex));
        BlockBody { statements, ..body_of(vec![network.bundle(header).into_inner()]) }
    }));
    assert!(!statements_get_a_vote(|statements, _, network| {
        let committed = network.log.last().unwrap().batches();
        *statements = network.keys.statements(committed, [0, 1, 2].map(ValidatorIndex));
    }));
}

#[test]
fn v4_statements_certify_only_what_a_quorum_has_signed() {
    assert!(statements_get_a_vote(|_, _, _| {}));
    assert!(!statements_get_a_vote(|it, _, _| it.signatures[2].0[0] ^= 1));
    assert!(!statements_get_a_vote(|it, _, _| _ = it.signatures.pop()));
    assert!(!statements_get_a_vote(|it, other, _| it.sheets[0].ordered[0] = other));
    assert!(!statements_get_a_vote(|it, other, _| it.sheets[0].ordered.push(other)));
    // A folded row is signed, and vouches for nothing.
    assert!(!statements_get_a_vote(|it, _, _| {
        let sheet = &mut it.sheets[0];
        let row = Row::new(ValidatorIndex(1), [sheet.ordered[0].digest().hash()]);
        sheet.rows[0].1 = SheetRow::Folded(row.digest());
    }));
}

#[test]
fn v4_a_leader_cannot_count_a_signer_twice_or_one_that_has_not_signed() {
    let two_signers = |it: &mut Statements, network: &Network| {
        *it = network.keys.statements(&it.sheets[0].ordered, [0, 1].map(ValidatorIndex));
    };
    assert!(!statements_get_a_vote(|it, _, network| {
        two_signers(it, network);
        it.sheets[0].rows.extend_from_within(..);
    }));
    for stranger in [2, 4].map(ValidatorIndex) {
        assert!(!statements_get_a_vote(|it, _, network| {
            two_signers(it, network);
            it.sheets[0].rows[0].0.insert(stranger);
        }));
        assert!(!statements_get_a_vote(|it, _, network| {
            two_signers(it, network);
            it.sheets[0].rows[0].0.insert(stranger);
            it.signers.insert(stranger);
            it.signatures.extend_from_within(1..);
        }));
    }
}

#[test]
fn v4_statements_need_f_plus_one_checkers() {
    for (excused, is_valid) in [(1, true), (2, false)] {
        let gets_a_vote = statements_get_a_vote(|it, other, network| {
            let excused = Excused::only((0..excused).map(ValidatorIndex));
            *it = network.keys.statements(&[BatchHeader { excused, ..other }], it.signers.iter());
        });
        assert_eq!(gets_a_vote, is_valid);
    }
}

#[test]
fn v4_statements_of_another_epoch_or_network_count_for_nothing() {
    assert!(!statements_get_a_vote(|it, other, network| {
        let later = network.keys.after(&handover(&network.keys.committee, 0, 0));
        *it = later.statements(&[other], it.signers.iter());
    }));
    assert!(!statements_get_a_vote(|it, other, _| {
        *it = TestNetwork::with_cuts(4, 7).statements(&[other], it.signers.iter());
    }));
}

#[test]
fn v3_blocks_are_capped() {
    assert!(statements_get_a_vote(|it, _, _| it.sheets[0].others = vec![Default::default(); 63]));
    assert!(!statements_get_a_vote(|it, _, _| it.sheets[0].others = vec![Default::default(); 64]));
    assert!(statements_get_a_vote(|it, _, _| it.sheets.resize(4, Default::default())));
    assert!(!statements_get_a_vote(|it, _, _| it.sheets.resize(5, Default::default())));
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

/// The signature is checked alone, or with the certificates.
#[test]
fn v1_a_block_needs_its_proposers_signature_whatever_it_holds() {
    for count in [0, 1, 4] {
        let (mut network, leader) = Network::with_leader_taken_over();
        let parent = network.log.last().unwrap().clone();
        let (height, timestamp) = (parent.height().next(), network.now);
        let header = BlockHeader { height, timestamp, parent: parent.digest(), ..*parent.header() };
        let certificates = (0..count).map(|it| network.certificate(it).into_inner()).collect();
        let sync_info = network.sync_info(network.running()[0]);
        let block = Arc::new(block_of(header, certificates));
        let mut proposal = network.proposal(block.clone(), sync_info.clone());
        proposal.signature = network.proposal(parent, sync_info).signature;
        network.inject_everywhere(leader, Message::Proposal(proposal));
        network.run(ms(300));
        let mut records = network.nodes.iter().flat_map(|node| &node.disk.records);
        assert!(records.all(|record| record.block.as_ref() != Some(&block)));
    }
}
