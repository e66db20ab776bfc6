//! Waits that stretch for slow machines, and must not stay long without a reason.

use tidewater_ordering::Message;

use crate::network::{Network, ms};

fn just_starved() -> Network {
    let mut network = Network::local(10);
    network.nodes.iter_mut().for_each(|node| node.slowness = ms(1_450));
    network.load(&network.everyone(), ms(90_000));
    network.nodes.iter_mut().for_each(|node| node.slowness = ms(0));
    network
}

#[test]
fn p6_a_leader_that_dies_as_a_starvation_ends_is_not_waited_for_as_if_it_went_on() {
    let mut network = just_starved();
    network.leaders()[..3].iter().for_each(|&leader| network.crash(leader));
    network.order_within(ms(4_500), network.running()[0]);
}

#[test]
fn p6_a_leader_that_answers_only_pings_after_a_starvation_is_not_waited_for() {
    let mut network = just_starved();
    let leader = network.leader();
    network.meddle(move |letter| {
        letter.is_lost = letter.from == leader && matches!(letter.message, Message::Proposal(_));
    });
    network.order_within(ms(4_500), network.followers()[0]);
}

#[test]
fn p6_a_freeze_of_busy_machines_does_not_stretch_the_recovery_that_follows() {
    let mut network = Network::local(10);
    network.nodes.iter_mut().for_each(|node| node.slowness = ms(100));
    network.load(&network.everyone().repeat(4), ms(10_000));
    network.freeze(ms(1_500));
    network.leaders()[..3].iter().for_each(|&leader| network.crash(leader));
    network.order_within(ms(1_900), network.running()[0]);
}

#[test]
fn l4_a_slow_leader_whose_pongs_are_lost_is_not_taken_for_gone() {
    let mut network = Network::worldwide(10);
    network.nodes.iter_mut().for_each(|node| node.slowness = ms(1_200));
    network.load(&network.everyone(), ms(60_000));
    let (leader, failed_rounds) = (network.leader(), network.failed_rounds());
    network.meddle(move |letter| {
        letter.is_lost = letter.from == leader && matches!(letter.message, Message::Pong(_));
    });
    network.load(&network.everyone(), ms(15_000));
    assert_eq!(network.failed_rounds(), failed_rounds);
}

#[test]
fn l4_machines_that_stay_slow_replace_a_dead_leader_however_little_there_is_to_check() {
    let mut network = Network::local(7);
    network.nodes.iter_mut().for_each(|node| node.slowness = ms(1_200));
    for _ in 0..90 {
        network.offer(0);
        network.run(ms(1_000));
    }
    let failed_rounds = network.failed_rounds();
    network.crash(network.leader());
    network.order_within(ms(20_000), network.running()[0]);
    assert_eq!(network.failed_rounds(), failed_rounds + 1);
}

#[test]
fn l4_a_slow_voter_in_a_bare_quorum_costs_no_leader_its_lead() {
    let mut network = Network::local(31);
    network.followers().split_off(20).into_iter().for_each(|index| network.crash(index));
    let authors = network.running().split_off(9);
    network.load(&authors, ms(6_000));
    let (failed_rounds, slow) = (network.failed_rounds(), network.followers()[15]);
    network.node_mut(slow).slowness = ms(400);
    network.load(&authors, ms(5_000));
    assert_eq!(network.failed_rounds(), failed_rounds);
    network.load(&authors, ms(20_000));
    assert_eq!(network.failed_rounds(), failed_rounds);
}

/// The drag is over the timeout, and under twice that.
#[test]
fn l4_a_leader_that_drags_under_a_light_load_is_deposed() {
    let mut network = Network::local(31);
    let (leader, failed_rounds) = (network.leader(), network.failed_rounds());
    network.meddle(move |letter| {
        if letter.to == leader && matches!(letter.message, Message::Bundles(_)) {
            letter.delay += ms(1_100);
        }
        letter.is_lost = letter.to == leader && matches!(letter.message, Message::Complaint(_));
    });
    for author in network.followers().into_iter().take(8) {
        network.offer(author);
        network.run(ms(400));
    }
    assert_eq!(network.failed_rounds(), failed_rounds + 1);
}

#[test]
fn l5_a_bare_quorum_waits_for_its_slowest_voter_while_nobody_dissents() {
    for slowness in [ms(200), ms(400)] {
        let mut network = Network::worldwide(31);
        let slow = network.followers()[20];
        network.node_mut(slow).slowness = slowness;
        network.load(&network.everyone(), ms(5_000));
        let failed_rounds = network.failed_rounds();
        let victims = network.followers().into_iter().take(9).chain([network.leader()]);
        victims.for_each(|index| network.crash(index));
        network.order_within(ms(8_000), network.running()[0]);
        assert_eq!(network.failed_rounds(), failed_rounds + 1);
    }
}

/// Each author has more batches than there are blocks, so its queue is never empty.
#[test]
fn l4_a_leader_that_dies_under_a_heavy_load_has_saved_up_no_time() {
    let mut network = Network::worldwide(10);
    network.load(&network.everyone().repeat(10), ms(8_000));
    let round = network.machine(0).status().round;
    network.crash(network.leader());
    let survivor = network.running()[0];
    network.within(ms(1_400), |network| network.machine(survivor).status().round > round);
}
