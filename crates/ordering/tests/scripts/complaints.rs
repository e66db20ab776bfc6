//! Nobody gives up a round alone, and no trick earns a leader time for what does not become final.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidewater_ordering::{Message, SyncInfo, Timeout};
use tidewater_protocol::{
    BatchHeader, Block, BlockHeader, BundleCertificate, Parameters, Rank, Timestamp,
    ValidatorIndex, Vote,
};
use tidewater_testkit::TestNetwork;

use crate::network::{Letter, Network, block_of, ms};

/// The one of seven validators whose clock is behind. It does not win the first election.
const SLOW: u16 = 5;

/// Whether any message since this call has been of the kind that `is_wanted` looks for.
fn watch_for(
    network: &mut Network,
    is_wanted: impl Fn(&Letter) -> bool + 'static,
) -> Rc<Cell<bool>> {
    let seen = Rc::new(Cell::new(false));
    let noted = seen.clone();
    network.meddle(move |letter| noted.set(noted.get() || is_wanted(letter)));
    seen
}

fn highest_qc(network: &Network) -> Vote {
    network.sync_info(network.running()[0]).certified.as_ref().unwrap().statement
}

/// The next block of whoever leads after `parent`. If it closes the round, the leader stays.
fn child(
    parent: Vote,
    timestamp: Timestamp,
    closes: bool,
    contents: Vec<BundleCertificate>,
) -> Arc<Block> {
    let header = BlockHeader {
        round: parent.next_round(),
        height: parent.block.height.next(),
        parent: parent.block.digest,
        timestamp,
        date: None,
        proposer: parent.next_proposer,
        successor: closes.then_some(parent.next_proposer),
        draw: parent.draw,
    };
    Arc::new(block_of(header, contents))
}

fn propose(network: &mut Network, block: &Arc<Block>, to: &[u16]) {
    let proposal = network.proposal(block.clone(), network.sync_info(network.running()[0]));
    for &voter in to {
        network.inject(block.header().proposer.0, voter, Message::Proposal(proposal.clone()));
    }
}

/// Has the stopped leader close a round every 50 ms until it is deposed, which must be within `limit`.
fn close_rounds_until_deposed(
    network: &mut Network,
    limit: Duration,
    date: fn(&Network) -> Timestamp,
) {
    let (failed_rounds, began) = (network.failed_rounds(), network.now);
    while network.failed_rounds() == failed_rounds {
        assert!(network.now.since(began) < limit, "it is still the leader");
        let block = child(highest_qc(network), date(network), true, Vec::new());
        propose(network, &block, &network.running());
        network.run(ms(50));
    }
}

fn bare_timeout(network: &Network, liar: u16) -> Message {
    let round = network.machine(network.running()[0]).status().round;
    let timeout = Timeout { round, highest: Rank::default() };
    let timeout = network.keys.signer(ValidatorIndex(liar)).sign(&network.keys.committee, timeout);
    Message::Timeout { timeout, sync_info: Arc::default() }
}

#[test]
fn l4_nothing_that_is_shown_to_one_validator_makes_it_time_out_alone() {
    let mut network = Network::local(7);
    let (leader, followers) = (network.leader(), network.followers());
    let (victim, round) = (followers[0], network.machine(0).status().round);
    let has_timed_out = watch_for(&mut network, |it| matches!(it.message, Message::Timeout { .. }));
    network.inject(leader, victim, bare_timeout(&network, leader));
    for liar in [leader, followers[1]] {
        network.inject(liar, victim, Message::Complaint(round));
    }
    network.load(&followers, ms(3_000));
    assert!(!has_timed_out.get());
}

#[test]
fn l4_a_leader_gets_no_time_for_a_block_that_it_drops() {
    let (mut network, leader) = Network::with_leader_taken_over();
    let (victim, parent) = (network.running()[2], highest_qc(&network));
    let certificate = network.certificate(victim);
    network.offer_to(victim, certificate.clone());
    network.run(ms(600));
    let decoy = child(parent, network.now, false, vec![certificate.into_inner()]);
    let closing = child(parent, network.now, true, Vec::new());
    propose(&mut network, &decoy, &[victim]);
    network.run(ms(20));

    let has_complained = watch_for(&mut network, move |it| {
        it.from == victim && matches!(it.message, Message::Complaint(_))
    });
    let certified = Some(network.keys.certify(closing.vote()).into_inner());
    let proof = Arc::new(SyncInfo { certified, ..SyncInfo::default() });
    network.inject(leader, victim, Message::SyncInfo(proof));
    network.run(ms(5));
    network.inject(leader, victim, Message::Blocks(vec![closing]));
    network.within(ms(130), |_| has_complained.get());
}

#[test]
fn l4_closing_a_round_earns_no_time_for_a_bundle_that_the_closing_block_could_have_held() {
    for (held_ms, deposed_ms) in [(400, 400 + 750), (600, 750)] {
        let (mut network, _) = Network::with_leader_taken_over();
        let (failed_rounds, everyone) = (network.failed_rounds(), network.running());
        network.offer(everyone[0]);
        network.run(ms(held_ms));
        let closing = child(highest_qc(&network), network.now, true, Vec::new());
        propose(&mut network, &closing, &everyone);
        let took = network.within(ms(2_000), |network| network.failed_rounds() > failed_rounds);
        assert!((ms(held_ms) + took).abs_diff(ms(deposed_ms)) < ms(50), "{took:?}");
    }
}

#[test]
fn l4_closing_rounds_does_not_excuse_blocks_that_are_not_final() {
    let (mut network, _) = Network::with_leader_taken_over();
    network.meddle(|letter| letter.is_lost = matches!(letter.message, Message::CommitVote(_)));
    close_rounds_until_deposed(&mut network, ms(2_500), |network| network.now);
}

#[test]
fn l4_closing_rounds_does_not_excuse_block_time_that_stands_still() {
    let (mut network, _) = Network::with_leader_taken_over();
    let just_after_parent =
        |network: &Network| highest_qc(network).timestamp + Duration::from_micros(1);
    close_rounds_until_deposed(&mut network, ms(4_000), just_after_parent);
}

#[test]
fn l4_a_leader_cannot_outrun_complaints_by_closing_rounds() {
    let (mut network, _) = Network::with_leader_taken_over();
    network.meddle(|letter| {
        if matches!(letter.message, Message::Complaint(_)) {
            letter.delay = ms(150);
        }
    });
    network.running().into_iter().for_each(|author| _ = network.offer(author));
    close_rounds_until_deposed(&mut network, ms(2_000), |network| network.now);
}

#[test]
fn l4_a_liars_timeout_does_not_depose_a_leader_that_waits_for_a_slow_voter() {
    let mut network = Network::local(4);
    let (liar, slow) = (network.followers()[0], network.followers()[1]);
    network.node_mut(slow).slowness = ms(300);
    network.load(&network.everyone(), ms(5_000));
    let failed_rounds = network.failed_rounds();
    network.meddle(move |letter| {
        let is_vote = matches!(letter.message, Message::Vote(_) | Message::CommitVote(_));
        letter.is_lost = [letter.from, letter.to].contains(&liar) && is_vote;
    });
    for _ in 0..100 {
        network.inject_everywhere(liar, bare_timeout(&network, liar));
        network.load(&network.everyone(), ms(100));
    }
    assert_eq!(network.failed_rounds(), failed_rounds);
}

/// Seven validators, of which the leader and one more are down.
fn bare_quorum_with_a_slow_clock() -> (Network, u16) {
    let mut network = Network::unstarted(TestNetwork::new(7));
    network.node_mut(SLOW).clock_lag = ms(950);
    let mut network = network.started();
    network.run(ms(2_000));
    let leader = network.leader();
    assert_ne!(leader, SLOW);
    network.order_within(ms(100), leader);
    network.run(ms(50));
    network.crash(leader);
    network.crash(network.running()[0]);
    (network, leader)
}

/// Has the leader resign, and requires that the first election succeeds without waiting for a clock.
fn assert_elects_at_once(network: &mut Network, leader: u16) {
    let round = network.machine(SLOW).status().round;
    network.inject_everywhere(leader, bare_timeout(network, leader));
    network.within(ms(450), |network| network.log.last().unwrap().header().round > round);
    assert_eq!(network.log.last().unwrap().header().round, round.next());
}

#[test]
fn l5_a_batch_that_is_dated_ahead_does_not_hide_candidates_from_a_slow_clock() {
    let (mut network, leader) = bare_quorum_with_a_slow_clock();
    let mut header = network.header(leader);
    header.not_before = header.not_before + ms(500);
    let post_dated = network.bundle(header);
    network.running().into_iter().for_each(|it| network.offer_to(it, post_dated.clone()));
    assert_elects_at_once(&mut network, leader);
}

#[test]
fn l5_a_parent_that_is_dated_ahead_does_not_hide_candidates_from_a_slow_clock() {
    let (mut network, leader) = bare_quorum_with_a_slow_clock();
    let parent = child(highest_qc(&network), network.now + ms(1_000), false, Vec::new());
    let everyone = network.running();
    propose(&mut network, &parent, &everyone);
    network.run(ms(20));
    let certified = Some(network.keys.certify(parent.vote()).into_inner());
    let proof = Arc::new(SyncInfo { certified, ..SyncInfo::default() });
    network.inject_everywhere(leader, Message::SyncInfo(proof));
    network.run(ms(20));
    assert_elects_at_once(&mut network, leader);
}

/// The liars' candidates close its window early, and with their complaints its own would be enough.
#[test]
fn l5_a_validator_that_votes_early_waits_for_the_others() {
    let mut network = Network::local(7);
    let (followers, round) = (network.followers(), network.machine(0).status().round);
    let (liar, victim) = (followers[0], followers[1]);
    let has_complained = Rc::new(Cell::new(false));
    let noted = has_complained.clone();
    network.meddle(move |letter| match &letter.message {
        Message::Proposal(it) if it.ticket.is_some() => {
            letter.is_lost = letter.from == liar && letter.to != victim;
        }
        Message::Timeout { .. } => {}
        _ if letter.to == victim => letter.delay = ms(175),
        Message::Complaint(of) if letter.from == victim => noted.set(noted.get() || *of > round),
        _ => {}
    });
    for &from in &followers {
        network.inject_everywhere(from, Message::Complaint(round));
    }
    network.within(ms(1_000), |network| network.machine(victim).status().round > round);
    network.inject(liar, victim, bare_timeout(&network, liar));
    network.run(ms(750));
    assert!(!has_complained.get());
}

#[test]
fn l5_an_early_voter_holds_no_certificate_against_the_winner_while_it_waits() {
    let parameters = Parameters { batch_interval_ms: 1_000, ..Parameters::for_committee_of(7) };
    let mut network = Network::unstarted(TestNetwork::with(7, 1, parameters));
    network.config.election_window = ms(1_000);
    let mut network = network.started();
    let (followers, round) = (network.followers(), network.machine(0).status().round);
    let (deposed, liar, victim) = (network.leader(), followers[0], followers[2]);
    let has_complained = Rc::new(Cell::new(false));
    let noted = has_complained.clone();
    let mut has_anyone_stood = false;
    network.meddle(move |letter| match &letter.message {
        Message::Proposal(it) => {
            letter.is_lost = letter.from == liar && letter.to != victim;
            has_anyone_stood |= it.ticket.is_some();
        }
        Message::Bundles(_) => letter.is_lost = letter.to == deposed || !has_anyone_stood,
        Message::Complaint(of) if letter.from == victim => noted.set(noted.get() || *of > round),
        _ => {}
    });
    // No candidate has this, and the next leader has less time for it.
    let batch = network.offer(victim);
    for &from in &followers {
        network.inject_everywhere(from, Message::Complaint(round));
    }
    network.run(ms(50));
    network.inject(liar, victim, bare_timeout(&network, liar));
    network.within(ms(1_300), |network| network.is_ordered(&batch));
    assert_ne!(network.leader(), victim);
    assert!(!has_complained.get());
}

/// The deposed leader's last proposal claims a far round, so that no later block seems to be new.
/// The window is as long as a patient one, and the winner's next block is slower than the commit.
#[test]
fn l5_an_early_voter_holds_no_statement_against_the_winner_whatever_was_claimed() {
    let mut network = Network::unstarted(TestNetwork::new(7));
    network.config.election_window = ms(1_000);
    let mut network = network.started();
    let (followers, round) = (network.followers(), network.machine(0).status().round);
    let (deposed, liar, victim) = (network.leader(), followers[0], followers[2]);
    let mut forged = network.sync_info(victim).certified.clone().unwrap();
    forged.statement.block.round = round + 1_000;
    let block = child(forged.statement, network.now, false, Vec::new());
    let sync_info = Arc::new(SyncInfo { certified: Some(forged), ..SyncInfo::default() });
    network.inject(deposed, victim, Message::Proposal(network.proposal(block, sync_info)));
    network.meddle(move |letter| match &letter.message {
        Message::Proposal(it) if it.ticket.is_none() => letter.delay = ms(175),
        Message::Proposal(_) => letter.is_lost = letter.from == liar && letter.to != victim,
        Message::Complaint(of) => assert!(*of == round, "{} complains", letter.from),
        _ => {}
    });
    for &from in &followers {
        network.inject_everywhere(from, Message::Complaint(round));
    }
    network.run(ms(50));
    let batch = network.state(victim);
    network.within(ms(1_500), |network| network.is_ordered(&batch));
    assert_ne!(network.leader(), victim);
}

/// It does not stand, so no candidate of its own would show them the TC.
#[test]
fn l5_a_deposed_leader_does_not_begin_the_election_alone() {
    let mut network = Network::local(4);
    let (leader, round) = (network.leader(), network.machine(0).status().round);
    network.meddle(move |letter| {
        letter.is_lost = letter.to != leader && matches!(letter.message, Message::Timeout { .. });
    });
    let followers = network.followers();
    for &from in &followers {
        network.inject_everywhere(from, Message::Complaint(round));
    }
    network.within(ms(30), |network| network.machine(followers[0]).status().round > round);
}

/// Liars could complete its QC in private, and make it the parent of the next candidates.
#[test]
fn l7_a_candidate_that_f_plus_one_have_voted_for_is_fetched_before_the_next_election() {
    let mut network = Network::local(7);
    network.crash(network.leader());
    network.crash(network.running()[0]);
    let failed_rounds = network.failed_rounds();
    let misled = network.running()[..2].to_vec();
    let has_fetched = Rc::new(Cell::new(false));
    let noted = has_fetched.clone();
    network.meddle(move |letter| match &letter.message {
        Message::Proposal(_) => {
            letter.is_lost = misled.contains(&letter.from) || misled.contains(&letter.to)
        }
        Message::Blocks(_) => noted.set(noted.get() || misled.contains(&letter.to)),
        _ => {}
    });
    network.within(ms(5_000), |network| network.failed_rounds() == failed_rounds + 2);
    assert!(has_fetched.get());
}

/// With the liars' complaints, its own would depose the leader.
#[test]
fn l4_a_slow_clock_does_not_blame_the_leader_for_dating_blocks_ahead() {
    let parameters = Parameters { block_interval_ms: 200, ..Parameters::for_committee_of(7) };
    let mut network = Network::unstarted(TestNetwork::with(7, 1, parameters));
    network.node_mut(SLOW).clock_lag = ms(950);
    let mut network = network.started();
    let leader = network.leader();
    assert_ne!(leader, SLOW);
    let silent: Vec<_> = (0..SLOW).filter(|&it| it != leader).take(2).collect();
    let has_complained = Rc::new(Cell::new(false));
    let noted = has_complained.clone();
    network.meddle(move |letter| {
        let is_complaint = matches!(letter.message, Message::Complaint(_));
        noted.set(noted.get() || (letter.from == SLOW && is_complaint));
        letter.is_lost = matches!(letter.message, Message::Vote(_))
            && [letter.from, letter.to].iter().any(|it| silent.contains(it));
        if (letter.from, letter.to) == (SLOW, leader) {
            letter.delay = ms(175);
        }
    });
    for turn in 0..1_000 {
        let now = network.now;
        let mut dated = |author, not_before| {
            let header = network.header(author);
            let header = BatchHeader { not_before, expiry: not_before + ms(20_000), ..header };
            network.offer_to(author, network.bundle(header));
        };
        dated(leader, now + ms(500));
        if turn % 51 == 0 {
            dated(SLOW, now - ms(950));
        }
        network.run(ms(20));
    }
    assert!(!has_complained.get());
}

/// A leader that is short of CPU takes so long to check certificates that they miss a block.
#[test]
fn l4_the_leader_of_a_large_committee_may_be_late_by_a_whole_long_block_interval() {
    let usual = Parameters::for_committee_of(100);
    let parameters = Parameters { batch_interval_ms: 2_000, block_interval_ms: 1_000, ..usual };
    let mut network = Network::unstarted(TestNetwork::with(100, 1, parameters)).started();
    let (leader, authors) = (network.leader(), network.followers());
    network.load(&[leader], ms(2_000));
    let failed_rounds = network.failed_rounds();
    network.meddle(|letter| {
        if matches!(letter.message, Message::Bundles(_)) {
            letter.delay = ms(850);
        }
    });
    // Each turn meets the block interval at another point.
    for _ in 0..5 {
        for &author in &authors[..40] {
            network.offer(author);
        }
        network.load(&[leader], ms(2_200));
    }
    assert_eq!(network.failed_rounds(), failed_rounds);
}
