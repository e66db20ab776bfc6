//! Signatures and proofs that are not what they claim to be.

use std::sync::Arc;

use tidewater_ordering::{
    DoubleVote, DoubleVoteError, Message, Proposal, SyncInfo, Ticket, Timeout, TimeoutCertificate,
};
use tidewater_protocol::{
    BlockDigest, Certified, CommitVote, Height, Rank, Round, Signature, Signed, SignerSet,
    ValidatorIndex, Vote,
};
use tidewater_testkit::TestNetwork;

use crate::network::{Network, ms};

/// A vote for a block far beyond any that exists.
fn far_ahead(network: &Network) -> Vote {
    let mut vote = network.log.last().unwrap().vote();
    (vote.block.round, vote.block.height) = (Round(1_000), Height(1_000_000));
    vote
}

#[track_caller]
fn assert_ignored(forge: impl FnOnce(&Network, ValidatorIndex) -> SyncInfo) {
    let mut network = Network::local(4);
    let (liar, victim) = (network.followers()[0], network.followers()[1]);
    let before = network.machine(victim).status();
    let sync_info = forge(&network, ValidatorIndex(liar));
    network.inject(liar, victim, Message::SyncInfo(Arc::new(sync_info)));
    network.order_within(ms(100), victim);
    let after = network.machine(victim).status();
    assert_eq!((after.round, after.leader), (before.round, before.leader));
    assert!(after.certified <= before.certified + 2 && after.proven <= before.proven + 2);
}

/// Aptos took a QC without signatures if it claimed to be for genesis (aptos-core#20002).
#[test]
fn a_certificate_for_round_zero_needs_signatures_like_any_other() {
    assert_ignored(|network, _| {
        let mut statement = Vote::root(&network.keys.committee);
        statement.next_proposer = ValidatorIndex(3);
        let (signers, signature) = (SignerSet::default(), Signature([0; 96]));
        let forged = SyncInfo {
            certified: Some(Certified { statement, signers, signature }),
            ..SyncInfo::default()
        };
        assert!(forged.clone().verify(&network.keys.committee).is_err());
        forged
    });
}

/// CometBFT's sync believed the height that a peer claimed (ASA-2025-001).
#[test]
fn a_height_that_no_quorum_proves_is_not_believed() {
    assert_ignored(|network, liar| {
        let mut proof = network.keys.signed_by(CommitVote(far_ahead(network).block), [liar]);
        proof.signers = network.keys.committee.members().collect();
        SyncInfo { committed: Some(proof), ..SyncInfo::default() }
    });
    assert_ignored(|network, liar| SyncInfo {
        certified: Some(network.keys.signed_by(far_ahead(network), [liar])),
        ..SyncInfo::default()
    });
}

#[test]
fn s3_a_timeout_certificate_that_no_quorum_signed_ends_no_round() {
    assert_ignored(|network, liar| {
        let timeout = Timeout { round: Round(1_000), highest: Rank::default() };
        let mut group = network.keys.signed_by(timeout, [liar]);
        group.signers = network.keys.committee.members().collect();
        let timed_out = Some(TimeoutCertificate { round: timeout.round, groups: vec![group] });
        SyncInfo { timed_out, ..SyncInfo::default() }
    });
}

#[test]
fn s4_votes_do_not_pass_for_commit_votes() {
    assert_ignored(|network, _| {
        let Certified { statement, signers, signature } =
            network.keys.certify(far_ahead(network)).into_inner();
        let committed = Certified { statement: CommitVote(statement.block), signers, signature };
        SyncInfo { committed: Some(committed), ..SyncInfo::default() }
    });
}

/// Aptos counted a signer twice (aptos-core#20210).
#[test]
fn s3_a_timeout_certificate_needs_a_quorum_of_distinct_signers_for_its_own_round() {
    let keys = TestNetwork::new(4);
    let group = |round, height, signers: &[u16]| {
        let highest = Rank { round: Round(1), height: Height(height) };
        keys.signed_by(
            Timeout { round: Round(round), highest },
            signers.iter().map(|&it| ValidatorIndex(it)),
        )
    };
    let is_sound =
        |groups| TimeoutCertificate { round: Round(5), groups }.verify(&keys.committee).is_ok();
    assert!(is_sound(vec![group(5, 1, &[0, 1]), group(5, 2, &[2])]));
    assert!(!is_sound(vec![group(5, 1, &[0, 1]), group(5, 2, &[1])]));
    assert!(!is_sound(vec![group(5, 1, &[0, 1]), group(4, 2, &[2])]));
    assert!(!is_sound(vec![group(5, 1, &[0, 1])]));
    let mut understated = group(5, 2, &[2]);
    understated.statement.highest.height = Height(0);
    assert!(!is_sound(vec![group(5, 1, &[0, 1]), understated]));
}

/// Aptos matched votes on part of their message (aptos-core#20335).
#[test]
fn votes_that_differ_in_any_field_are_counted_apart() {
    let mut network = Network::local(4);
    let vote = far_ahead(&network);
    let variants = [vote, vote, Vote { closes_round: true, ..vote }];
    for (voter, vote) in (1..4).zip(variants) {
        let signed = network.keys.signer(ValidatorIndex(voter)).sign(&network.keys.committee, vote);
        network.inject(voter, 0, Message::Vote(signed));
    }
    network.order_within(ms(100), 0);
    assert!(network.machine(0).status().certified < vote.block.height);
}

#[test]
fn a_vote_in_another_validators_name_is_not_counted() {
    let mut network = Network::local(4);
    let vote = far_ahead(&network);
    for voter in (1..4).map(ValidatorIndex) {
        let signed = network.keys.signer(voter).sign(&network.keys.committee, vote);
        network.inject(1, 0, Message::Vote(signed));
    }
    network.order_within(ms(100), 2);
    assert!(network.machine(0).status().certified < vote.block.height);
}

#[test]
fn bad_signatures_neither_stop_nor_slow_the_rest() {
    let mut network = Network::local(7);
    let (failed_rounds, leaders) = (network.failed_rounds(), network.leaders());
    let (liars, honest) = (leaders[5..].to_vec(), &leaders[..5]);
    network.meddle(move |letter| {
        let signature = match &mut letter.message {
            _ if !liars.contains(&letter.from) => return,
            Message::Vote(Signed { share, .. }) | Message::CommitVote(Signed { share, .. }) => {
                &mut share.signature
            }
            _ => return,
        };
        signature.0[0] ^= 1;
        letter.delay = ms(0);
    });
    let worst = network.worst_wait_under_load(honest, ms(10_000));
    assert!(worst < ms(100), "{worst:?}");
    assert_eq!(network.failed_rounds(), failed_rounds);
}

#[test]
fn a_flood_of_forged_certificates_costs_a_bounded_number_of_checks() {
    let mut network = Network::local(4);
    let (liar, leader) = (network.followers()[0], network.leader());
    let checks = network.node(leader).signature_checks;
    for _ in 0..1_000 {
        let mut forged = network.certificate(liar).into_inner();
        forged.signature.0[0] ^= 1;
        network.inject(liar, leader, Message::Bundles(vec![forged; 4]));
        network.run(ms(1));
    }
    assert!(network.node(leader).signature_checks - checks < 100);
}

#[test]
fn l5_a_forged_ticket_wins_nothing() {
    let mut network = Network::local(7);
    // A liar that is out of turn would lose with any ticket.
    let ticket = Ticket(network.log.last().unwrap().header().draw + 1);
    let is_in_turn = |&it: &u16| ticket.favours(ValidatorIndex(it), &network.keys.committee);
    let liar = network.followers().into_iter().find(is_in_turn).unwrap();
    let failed_rounds = network.failed_rounds();
    let signature = |number: u16| Signature(std::array::from_fn(|at| number.to_le_bytes()[at % 2]));
    let best = (0..u16::MAX).map(signature).min_by_key(Ticket::lot).unwrap();
    network.meddle(move |letter| match &mut letter.message {
        Message::Proposal(Proposal { ticket: Some(ticket), .. }) if letter.from == liar => {
            *ticket = best
        }
        _ => {}
    });
    network.crash(network.leader());
    network.order_within(ms(2_000), liar);
    assert_ne!(network.leader(), liar);
    assert_eq!(network.failed_rounds(), failed_rounds + 1);
}

#[test]
fn s3_a_timeout_that_reports_a_rank_without_proof_is_not_counted() {
    let mut network = Network::local(7);
    let (keys, liar) = (network.keys.clone(), network.followers()[0]);
    network.meddle(move |letter| match &mut letter.message {
        Message::Timeout { timeout, .. } if letter.from == liar => {
            timeout.statement.highest.height = Height(u64::MAX);
            *timeout = keys.signer(ValidatorIndex(liar)).sign(&keys.committee, timeout.statement);
            letter.delay = ms(0);
        }
        _ => {}
    });
    network.crash(network.leader());
    network.order_within(ms(3_000), network.running()[0]);
}

#[test]
fn two_votes_for_one_rank_become_evidence_that_anyone_can_check() {
    let mut network = Network::local(4);
    let (committee, signer) =
        (network.keys.committee.clone(), network.keys.signer(ValidatorIndex(3)));
    for digest in 0..5 {
        let mut vote = far_ahead(&network);
        vote.block.digest = BlockDigest([digest; 32]);
        network.inject(3, 0, Message::Vote(signer.sign(&committee, vote)));
    }
    network.run(ms(10));
    let [evidence] = network.node(0).evidence[..] else { panic!("one report is enough") };
    assert_eq!(evidence.verify(&committee).unwrap().culprit(), ValidatorIndex(3));

    let repeat = DoubleVote { second: evidence.first, ..*evidence };
    assert_eq!(repeat.verify(&committee), Err(DoubleVoteError::NoConflict));
    let mut framed = *evidence;
    (framed.first.share.signer, framed.second.share.signer) =
        (ValidatorIndex(1), ValidatorIndex(1));
    assert!(matches!(framed.verify(&committee), Err(DoubleVoteError::Signature(_))));
    let invented = Signed { share: evidence.first.share, ..evidence.second };
    for (first, second) in [(evidence.first, invented), (invented, evidence.first)] {
        assert!(DoubleVote { first, second }.verify(&committee).is_err());
    }
}

fn timeout_of(keys: &TestNetwork, signer: u16, round: Round, highest: Rank) -> Signed<Timeout> {
    keys.signer(ValidatorIndex(signer)).sign(&keys.committee, Timeout { round, highest })
}

/// A liar that shows a TC decides the order of its groups. Heights are the reverse of rounds here.
#[test]
fn s1_a_timeout_certificate_reports_its_highest_rank_wherever_that_stands() {
    let keys = TestNetwork::new(4);
    let rank = |round, height| Rank { round: Round(round), height: Height(height) };
    for ranks in [[rank(1, 9), rank(2, 5), rank(3, 1)], [rank(2, 1), rank(2, 2), rank(2, 3)]] {
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            // The lowest rank has the most signers.
            let group = |index: usize| {
                let signers = [&[0, 3][..], &[1], &[2]][index].iter().map(|&it| ValidatorIndex(it));
                keys.signed_by(Timeout { round: Round(5), highest: ranks[index] }, signers)
            };
            let tc = TimeoutCertificate { round: Round(5), groups: order.map(group).into() };
            assert_eq!(tc.verify(&keys.committee).unwrap().highest(), ranks[2]);
        }
    }
}

/// Both liars report a rank that nobody else does, so their timeouts are summed apart.
#[test]
fn p6_two_liars_whose_keys_cancel_do_not_stop_the_timeout_certificate() {
    for keys in [TestNetwork::new(7), TestNetwork::with_real_keys(7)] {
        let liars = [5, 6];
        let mut network = Network::unstarted(keys.with_cancelling_keys(&liars)).started();
        let round = network.machine(0).status().round;
        for liar in liars {
            let timeout = timeout_of(&network.keys, liar, round, Rank::default());
            assert_eq!(timeout.check(&network.keys.committee), Ok(()));
            network.crash(liar);
            let sync_info = network.sync_info(liar);
            network.inject_everywhere(liar, Message::Timeout { timeout, sync_info });
        }
        for from in 0..3 {
            network.inject_everywhere(from, Message::Complaint(round));
        }
        network.within(ms(100), |network| network.machine(0).status().round > round);
        network.order_within(ms(2_000), 0);
    }
}

/// A check takes 200 ms, and each one finds a forgery that came while the last was running.
#[test]
fn p6_forged_timeouts_one_after_another_do_not_put_off_the_timeout_certificate() {
    let mut network = Network::local(31);
    let (round, leaders) = (network.machine(0).status().round, network.leaders());
    let (liars, honest) = (&leaders[21..], &leaders[..21]);
    liars.iter().for_each(|&liar| network.crash(liar));
    network.nodes.iter_mut().for_each(|node| node.slowness = ms(200));
    for &from in honest {
        network.inject_everywhere(from, Message::Complaint(round));
    }
    for &liar in &liars[..3] {
        let mut timeout = timeout_of(&network.keys, liar, round, Rank::default());
        timeout.share.signature.0[0] ^= 1;
        network
            .inject_everywhere(liar, Message::Timeout { timeout, sync_info: Default::default() });
        network.run(ms(225));
    }
    assert!(honest.iter().all(|&index| network.machine(index).status().round > round));
}
