//! The backoff is long enough for any slow network, and does not outlast an outage.

use tidewater_ordering::Message;
use tidewater_testkit::expect_failure;

use crate::network::{Network, ms};

/// Each validator sees only its own candidate, so every vote is split.
fn spoil_elections(network: &mut Network) {
    network.meddle(|letter| letter.is_lost = matches!(letter.message, Message::Proposal(_)));
}

#[test]
fn p6_however_many_elections_have_failed_five_more_take_under_10_s() {
    let mut network = Network::worldwide(7);
    spoil_elections(&mut network);
    network.run(ms(60_000));
    for _ in 0..8 {
        let round = network.machine(0).status().round;
        network.within(ms(10_000), |network| network.machine(0).status().round == round + 5);
    }
}

/// The leader proposes nothing and votes for rubbish, and the other three need their slow one.
/// Returns how many rounds failed before a batch was ordered.
fn rounds_lost_to_feigned_dissent() -> u64 {
    let mut network = Network::local(4);
    let (liar, slow) = (network.leader(), network.followers()[0]);
    let keys = network.keys.clone();
    network.meddle(move |letter| match &mut letter.message {
        Message::Vote(vote) if letter.from == liar => {
            vote.statement.block.digest.0[0] ^= 1;
            *vote = keys.signer(vote.share.signer).sign(&keys.committee, vote.statement);
        }
        Message::Proposal(_) | Message::CommitVote(_) if letter.from == liar => {
            letter.is_lost = true
        }
        Message::Vote(_) if letter.to == liar => letter.is_lost = true,
        _ => {}
    });
    network.node_mut(slow).slowness = ms(400);
    let failed_rounds = network.failed_rounds();
    network.order_within(ms(11_000), slow);
    network.failed_rounds() - failed_rounds
}

#[test]
fn l5_a_liar_that_feigns_dissent_cannot_keep_a_slow_voter_out_of_every_election() {
    assert!(rounds_lost_to_feigned_dissent() <= 3);
}

#[test]
fn l5_a_liar_cannot_keep_a_slow_voter_out_of_the_first_election() {
    let lost = rounds_lost_to_feigned_dissent();
    expect_failure("limits-19", "rounds failed", || assert!(lost == 1, "{lost} rounds failed"));
}

fn starved() -> Network {
    let mut network = Network::local(4);
    network.nodes.iter_mut().for_each(|node| node.slowness = ms(6_000));
    for _ in 0..300 {
        network.offer(0);
        network.run(ms(1_000));
    }
    network
}

#[test]
fn l4_machines_on_which_every_check_and_sync_takes_6_s_do_not_stop() {
    let mut network = starved();
    network.crash(network.leader());
    let height = network.log.len();
    network.within(ms(300_000), |network| network.log.len() > height + 5);
}

#[test]
fn p6_their_waits_shrink_once_they_are_well() {
    let mut network = starved();
    let leader = network.leader();
    network.meddle(move |letter| {
        letter.is_lost = letter.from == leader && matches!(letter.message, Message::Proposal(_));
    });
    network.run(ms(30_000));
    network.nodes.iter_mut().for_each(|node| node.slowness = ms(0));
    // What was under way ends first.
    network.order_within(ms(6_000 + 4_000), network.followers()[0]);
}

#[test]
fn p6_the_waits_of_slow_disks_shrink_even_if_there_is_nothing_to_sign() {
    let mut network = Network::local(7);
    network.nodes.iter_mut().for_each(|node| node.disk_slowness = ms(30_000));
    network.run(ms(900_000));
    network.crash(network.leader());
    let witness = network.running()[0];
    network.crash(network.running()[1]);
    network.within(ms(300_000), |network| network.machine(witness).status().leader.is_none());
    network.nodes.iter_mut().for_each(|node| node.disk_slowness = ms(0));
    network.order_within(ms(10_000), witness);
}

#[test]
fn l5_links_too_slow_to_be_measured_do_not_stop_the_network_or_slow_it_afterwards() {
    let mut network = Network::local(4);
    network.meddle(|letter| letter.delay = ms(4_000));
    network.crash(network.leader());
    network.run(ms(20_000));
    let height = network.log.len();
    network.within(ms(600_000), |network| network.log.len() > height);

    spoil_elections(&mut network);
    network.run(ms(30_000));
    network.heal();
    network.order_within(ms(5_000), network.running()[0]);
}

#[test]
fn v2_blocks_that_all_arrive_or_are_checked_long_after_the_greatest_age_still_commit() {
    for (delay_ms, slowness_ms) in [(6_000, 0), (12_000, 0), (0, 12_000), (1_400, 5_000)] {
        let mut network = Network::local(4);
        network.crash(network.leader());
        network.meddle(move |letter| letter.delay = ms(delay_ms));
        network.nodes.iter_mut().for_each(|node| node.slowness = ms(slowness_ms));
        network.run(ms(30_000));
        let height = network.log.len();
        network.within(ms(3_600_000), |network| network.log.len() > height);
    }
}
