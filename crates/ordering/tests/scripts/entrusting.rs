//! Validators that are short of CPU send their votes to the leader alone.

use std::cell::Cell;
use std::rc::Rc;

use tidewater_ordering::Message;
use tidewater_protocol::Pace;

use crate::network::{Network, ms};

/// Runs until everyone has heard of everyone's pace.
fn slowed(mut network: Network, pace: impl Fn(u16) -> f64) -> Network {
    for index in network.everyone() {
        let machine = network.node_mut(index).machine.as_mut().expect("it runs");
        machine.set_pace(Pace::stretched_by(pace(index)));
    }
    network.run(ms(8_000));
    network
}

/// How many votes, of either kind, followers send each other while one batch is ordered.
fn votes_among_followers(network: &mut Network) -> usize {
    let (leader, count) = (network.leader(), Rc::new(Cell::new(0)));
    let counter = count.clone();
    network.meddle(move |letter| {
        let is_vote = matches!(letter.message, Message::Vote(_) | Message::CommitVote(_));
        counter.set(counter.get() + usize::from(is_vote && letter.to != leader));
    });
    network.order_within(ms(1_000), 0);
    count.get()
}

#[test]
fn l8_votes_go_to_the_leader_alone_only_if_cpu_is_short_and_hops_are_cheap() {
    assert_eq!(votes_among_followers(&mut slowed(Network::local(16), |_| 8.0)), 0);
    assert_ne!(votes_among_followers(&mut slowed(Network::local(16), |_| 3.0)), 0);
    assert_ne!(votes_among_followers(&mut slowed(Network::worldwide(16), |_| 8.0)), 0);
}

#[test]
fn l8_a_leader_with_cpu_to_spare_serves_followers_that_have_none() {
    let mut network = slowed(Network::local(16), |_| 8.0);
    let leader = network.leader();
    network.node_mut(leader).machine.as_mut().expect("it runs").set_pace(Pace::FULL);
    network.order_within(ms(150), 0);
}

#[test]
fn l8_votes_that_the_leader_sits_on_go_to_everyone_before_anyone_gives_up() {
    let mut network = slowed(Network::local(16), |_| 8.0);
    let (leader, failed_rounds) = (network.leader(), network.failed_rounds());
    network.meddle(move |letter| {
        let is_vote = matches!(letter.message, Message::Vote(_) | Message::CommitVote(_));
        letter.is_lost = is_vote && letter.to == leader;
    });
    assert!(network.order_within(ms(750), 0) > ms(300));
    network.run(ms(5_000));
    assert_eq!(network.failed_rounds(), failed_rounds);
}
