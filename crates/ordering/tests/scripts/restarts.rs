//! Validators come back, with whatever their disks hold.

use std::cell::Cell;
use std::rc::Rc;

use tidewater_ordering::{Message, Timeout};
use tidewater_protocol::{Signed, ValidatorIndex};

use crate::network::{Disk, Network, ms};

#[test]
fn s6_everyone_loses_power_at_once() {
    for moment in 0..40 {
        let mut network = Network::local(4);
        network.load(&network.everyone(), ms(300));
        network.offer(1);
        network.run(ms(moment));
        network.everyone().into_iter().for_each(|index| network.crash(index));
        network.everyone().into_iter().for_each(|index| network.start(index));
        network.order_within(ms(2_000), 0);
        network.within(ms(100), Network::have_all_rejoined);
    }
}

#[test]
fn s6_f_are_down_and_one_more_restarts() {
    for restarted in 0..5 {
        let mut network = Network::worldwide(7);
        network.crash(5);
        network.crash(6);
        network.load(&network.running(), ms(4_000));
        network.crash(restarted);
        network.run(ms(500));
        network.start(restarted);
        network.order_within(ms(6_000), restarted);
    }
}

#[test]
fn s6_a_wiped_validator_catches_up_and_is_needed_again() {
    let mut network = Network::local(4);
    network.load(&network.everyone(), ms(5_000));
    network.crash(3);
    network.node_mut(3).disk = Disk::default();
    network.start(3);
    network.within(ms(3_000), Network::have_all_rejoined);
    network.crash(0);
    network.order_within(ms(3_000), 3);
}

/// Sui validators equivocated after a wiped or restored disk (sui#18009, sui#19774).
#[test]
fn s6_a_validator_with_an_old_disk_votes_in_no_round_that_it_may_have_voted_in() {
    let mut network = Network::local(4);
    let forgetful = network.followers()[0];
    let backup = network.node(forgetful).disk.clone();
    network.load(&network.everyone(), ms(20_000));
    let round = network.machine(forgetful).status().round;
    network.crash(forgetful);
    network.node_mut(forgetful).disk = backup;
    network.meddle(move |letter| match &letter.message {
        _ if letter.from != forgetful => {}
        Message::Vote(vote) => assert!(vote.statement.block.round > round.next()),
        Message::CommitVote(vote) => assert!(vote.statement.0.round > round.next()),
        _ => {}
    });
    network.start(forgetful);
    network.load(&network.everyone(), ms(2_000));
    assert!(network.have_all_rejoined());
}

/// The peers' answers name the same QC as the old disk does, and their TC takes a while to verify.
#[test]
fn s6_rounds_that_only_timed_out_are_sat_out_too() {
    let mut network = Network::local(4);
    let forgetful = network.followers()[0];
    network.meddle(|letter| letter.is_lost = matches!(letter.message, Message::Vote(_)));
    network.run(ms(100));
    let (backup, first) = (network.node(forgetful).disk.clone(), network.machine(0).status().round);
    network.within(ms(60_000), |network| network.machine(forgetful).status().round == first + 3);
    network.crash(forgetful);
    let node = network.node_mut(forgetful);
    (node.disk, node.slowness) = (backup, ms(20));
    network.meddle(move |letter| match &letter.message {
        Message::Vote(vote) if letter.from == forgetful => {
            assert!(vote.statement.block.round > first + 4);
        }
        _ => {}
    });
    network.start(forgetful);
    network.within(ms(20_000), Network::have_all_rejoined);
    let rejoined_at = network.machine(forgetful).rejoined_at().unwrap();
    assert!(network.log[rejoined_at.0 as usize - 1].header().round > first + 4);
}

#[test]
fn s6_nothing_is_signed_until_a_quorum_has_answered() {
    let mut network = Network::local(4);
    let (leader, restarted) = (network.leader(), network.followers()[0]);
    network.crash(restarted);
    let records = network.node(restarted).disk.records.len();
    network.meddle(move |letter| {
        letter.is_lost = matches!(letter.message, Message::Pong(_)) && letter.from != leader;
    });
    network.start(restarted);
    network.load(&network.everyone(), ms(3_000));
    assert_eq!(network.node(restarted).disk.records.len(), records);
    assert_eq!(network.machine(restarted).rejoined_at(), None);
    network.heal();
    network.within(ms(2_000), Network::have_all_rejoined);
}

/// What peers told an earlier process may predate what that process went on to sign.
#[test]
fn s6_an_answer_to_a_ping_from_before_the_start_does_not_count() {
    let mut network = Network::local(4);
    let (restarted, earlier) = (network.followers()[0], network.now - ms(1));
    network.crash(restarted);
    let records = network.node(restarted).disk.records.len();
    network.meddle(move |letter| match &mut letter.message {
        Message::Pong(pong) if letter.to == restarted => pong.pinged_at = earlier,
        _ => {}
    });
    network.start(restarted);
    network.run(ms(2_000));
    assert_eq!(network.node(restarted).disk.records.len(), records);
}

/// A process that goes on from an old block (T3) passes through the times of earlier processes.
#[test]
fn s6_an_answer_to_an_earlier_process_whose_time_was_later_does_not_count() {
    let mut network = Network::local(4);
    let (restarted, later) = (network.followers()[0], network.now + ms(123));
    network.crash(restarted);
    let records = network.node(restarted).disk.records.len();
    network.meddle(move |letter| match &mut letter.message {
        Message::Pong(pong) if letter.to == restarted => pong.pinged_at = later,
        _ => {}
    });
    network.start(restarted);
    network.load(&network.everyone(), ms(3_000));
    assert_eq!(network.node(restarted).disk.records.len(), records);
}

/// The first ping of a start is lost, since no link is up yet.
#[test]
fn s6_the_answer_to_the_ping_on_a_new_link_counts() {
    let mut network = Network::local(4);
    let (restarted, started_at) = (network.followers()[0], network.now);
    network.crash(restarted);
    network.meddle(move |letter| {
        letter.is_lost = matches!(letter.message, Message::Ping(at) if at == started_at);
    });
    network.start(restarted);
    network.within(ms(100), |it| it.machine(restarted).quorum_round_trip().is_some());
}

#[test]
fn l3_the_leader_closes_rounds_so_that_a_restart_costs_no_timeout() {
    let mut network = Network::worldwide(10);
    let (failed_rounds, followers) = (network.failed_rounds(), network.followers());
    followers[..3].iter().for_each(|&index| network.crash(index));
    network.load(&network.running(), ms(2_000));
    followers[..3].iter().for_each(|&index| network.start(index));
    network.load(&followers[3..], ms(5_000));
    assert!(network.have_all_rejoined());
    assert_eq!(network.failed_rounds(), failed_rounds);
}

#[test]
fn l4_f_restarts_and_one_complaint_depose_nobody() {
    let mut network = Network::worldwide(10);
    let (failed_rounds, followers) = (network.failed_rounds(), network.followers());
    followers[..3].iter().for_each(|&index| network.crash(index));
    network.load(&network.running(), ms(2_000));
    followers[..3].iter().for_each(|&index| network.start(index));
    for _ in 0..50 {
        let round = network.machine(followers[3]).status().round;
        network.inject_everywhere(followers[3], Message::Complaint(round));
        network.load(&followers[3..], ms(100));
    }
    assert!(network.have_all_rejoined());
    assert_eq!(network.failed_rounds(), failed_rounds);
}

#[test]
fn v3_a_restart_forgets_no_committed_batch() {
    let mut network = Network::local(4);
    let certificate = network.certificate(0);
    network.offer_to(0, certificate.clone());
    network.run(ms(100));
    network.everyone().into_iter().for_each(|index| network.crash(index));
    network.everyone().into_iter().for_each(|index| network.start(index));
    network.everyone().into_iter().for_each(|index| network.offer_to(index, certificate.clone()));
    network.order_within(ms(2_000), 0);
    assert_eq!(network.log.iter().flat_map(|block| block.batches()).count(), 2);
}

#[test]
fn l8_a_leader_that_closes_no_round_cannot_keep_a_restarted_validator_out() {
    let mut network = Network::worldwide(10);
    network.load(&network.everyone(), ms(5_000));
    let (leader, restarted) = (network.leader(), network.followers()[0]);
    let failed_rounds = network.failed_rounds();
    network.crash(restarted);
    network.meddle(move |letter| match &mut letter.message {
        _ if letter.to != leader => {}
        Message::Timeout { .. } => letter.is_lost = true,
        Message::Pong(pong) => pong.asks_for_closing = false,
        _ => {}
    });
    network.start(restarted);
    network.load(&network.everyone(), ms(20_000));
    assert!(network.have_all_rejoined());
    assert!(network.failed_rounds() > failed_rounds, "the leader was deposed");
}

#[test]
fn l8_a_timeout_that_is_hidden_from_the_leader_does_not_depose_it() {
    let mut network = Network::worldwide(10);
    network.load(&network.everyone(), ms(5_000));
    let (leader, restarted) = (network.leader(), network.followers()[0]);
    let failed_rounds = network.failed_rounds();
    network.crash(restarted);
    network.meddle(move |letter| {
        letter.is_lost = (letter.from, letter.to) == (restarted, leader);
    });
    network.start(restarted);
    network.load(&network.everyone(), ms(20_000));
    assert!(network.have_all_rejoined());
    assert_eq!(network.failed_rounds(), failed_rounds);
}

#[test]
fn l8_a_timeout_that_is_shown_withdrawn_and_shown_again_does_not_depose_the_leader() {
    let mut network = Network::worldwide(10);
    network.load(&network.everyone(), ms(5_000));
    let (followers, failed_rounds) = (network.followers(), network.failed_rounds());
    let (liar, round) = (followers[0], network.machine(followers[0]).status().round);
    let show = |network: &mut Network, round| {
        let (keys, sync_info) = (&network.keys, network.sync_info(liar));
        let statement = Timeout { round, highest: sync_info.certified_rank() };
        let timeout = keys.signer(ValidatorIndex(liar)).sign(&keys.committee, statement);
        for &to in &followers[1..] {
            network.inject(liar, to, Message::Timeout { timeout, sync_info: sync_info.clone() });
        }
    };
    show(&mut network, round);
    show(&mut network, round.next().next());
    network.load(&network.everyone(), ms(10_000));
    show(&mut network, round);
    network.load(&network.everyone(), ms(3_000));
    assert_eq!(network.failed_rounds(), failed_rounds);
}

/// It does not know that the others blame it. If they still barred it when it drew the lowest lot,
/// a bare quorum would be split.
#[test]
fn l5_a_leader_that_has_restarted_does_not_split_the_next_election() {
    let mut network = Network::local(4);
    network.crash(network.followers()[0]);
    for _ in 0..12 {
        network.load(&network.running(), ms(11_000));
        let leader = network.leader();
        let witness = network.running().into_iter().find(|&it| it != leader).unwrap();
        let round = network.machine(witness).status().round;
        network.crash(leader);
        network.start(leader);
        network.order_within(ms(10_000), witness);
        assert_eq!(network.machine(witness).status().round, round.next().next(), "one election");
    }
}

/// Liars who show a QC to only some can make each honest validator think that it failed last.
#[test]
fn l5_a_failed_leader_sits_out_one_election_and_no_more() {
    let mut network = Network::local(4);
    network.load(&network.everyone(), ms(1_000));
    let leader = network.leader();
    let led = network.machine(leader).status().round;
    let stood_in = Rc::new(Cell::new(None));
    let noted = stood_in.clone();
    network.meddle(move |letter| match &letter.message {
        Message::Vote(_) => letter.is_lost = true,
        Message::Proposal(it) if letter.from == leader && it.ticket.is_some() => {
            noted.set(noted.get().or(Some(it.block.header().round)));
        }
        _ => {}
    });
    network.load(&network.everyone(), ms(20_000));
    assert_eq!(stood_in.get(), Some(led.next().next()));
}

/// A disk that is nearly full refuses commits, and still takes votes.
#[test]
fn p6_blocks_that_are_only_in_the_voting_logs_are_committed_after_a_restart_of_all() {
    for blocks in [100, 1_000] {
        let mut network = Network::local(4);
        while network.log.len() < blocks {
            network.load(&network.everyone(), ms(500));
        }
        for index in network.everyone() {
            network.crash(index);
            let disk = &mut network.node_mut(index).disk;
            disk.commits.truncate(2);
            // Each has missed every fortieth block, and no two the same.
            disk.records.retain(|it| it.keep_until().0 % 40 != 10 + 7 * u64::from(index));
        }
        network.everyone().into_iter().for_each(|index| network.start(index));
        network.within(ms(10_000), Network::have_all_rejoined);
        network.order_within(ms(2_000), 0);
        let commits = network.nodes.iter().flat_map(|node| &node.disk.commits);
        assert!(commits.into_iter().all(|it| it.blocks.len() < 64), "a reply can hold any of them");
    }
}

/// Has the followers with these places banned by everyone, for a vote in another's name.
fn ban_followers(network: &mut Network, places: std::ops::Range<usize>) {
    let vote = network.log.last().unwrap().vote();
    let signer = network.keys.signer(ValidatorIndex(network.leader()));
    let share = signer.share(&network.keys.committee, &vote);
    for liar in network.followers().drain(places) {
        network.crash(liar);
        network.inject_everywhere(liar, Message::Vote(Signed { statement: vote, share }));
    }
}

/// So it is after a handover, where each validator starts afresh, and some later than the others.
#[test]
fn l4_the_rounds_that_a_latecomer_sits_out_are_not_waited_out_while_f_are_banned() {
    let mut network = Network::local(10);
    let latecomer = network.followers()[3];
    ban_followers(&mut network, 0..3);
    network.crash(latecomer);
    network.start(latecomer);
    let took = network.order_within(ms(5_000), latecomer);
    assert!(took < network.config.election_window * 3 / 2, "{took:?}");
}

#[test]
fn l4_a_restart_deposes_nobody_while_the_banned_leave_a_quorum_without_it() {
    let mut network = Network::local(10);
    network.run(ms(2_000));
    let (failed_rounds, restarted) = (network.failed_rounds(), network.followers()[3]);
    ban_followers(&mut network, 0..2);
    network.crash(restarted);
    network.start(restarted);
    network.load(&network.running(), ms(5_000));
    assert!(network.have_all_rejoined());
    assert_eq!(network.failed_rounds(), failed_rounds);
}
