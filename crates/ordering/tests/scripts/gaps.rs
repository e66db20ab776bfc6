//! Messages that never arrive.

use std::cell::Cell;
use std::rc::Rc;

use tidewater_ordering::Message;

use crate::network::{Network, ms};

#[test]
fn a_validator_that_the_leader_shuns_fetches_its_blocks_from_others() {
    let mut network = Network::local(4);
    let (leader, shunned) = (network.leader(), network.followers()[0]);
    network.meddle(move |letter| letter.is_lost = (letter.from, letter.to) == (leader, shunned));
    let worst = network.worst_wait_under_load(&[shunned], ms(3_000));
    assert!(worst < ms(500), "{worst:?}");
}

/// The first validator that it asks for a feed lies too: it answers fetches, and feeds nothing.
#[test]
fn l7_a_validator_that_the_leader_shuns_finds_an_honest_feeder_and_needs_no_fetch() {
    let mut network = Network::local(7);
    let (leader, shunned) = (network.leader(), network.followers()[0]);
    let fetches = Rc::new(Cell::new(0));
    let (count, mut liar) = (fetches.clone(), None);
    network.meddle(move |letter| match letter.message {
        Message::Proposal(_) => letter.is_lost = (letter.from, letter.to) == (leader, shunned),
        Message::Fetch(fetch) if fetch.above == fetch.height => {
            letter.is_lost = *liar.get_or_insert(letter.to) == letter.to;
        }
        Message::Fetch(_) => count.set(count.get() + 1),
        _ => {}
    });
    network.load(&network.everyone(), ms(5_000));
    assert!(fetches.take() > 0);
    network.load(&network.everyone(), ms(10_000));
    assert_eq!((fetches.get(), network.leader()), (0, leader));
    assert!(network.machine(shunned).status().committed.0 + 3 > network.log.len() as u64);

    network.heal();
    network.load(&network.everyone(), ms(3_000));
    network.meddle(|letter| assert!(!matches!(letter.message, Message::Blocks(_)), "still fed"));
    network.load(&network.everyone(), ms(1_000));
}

#[test]
fn a_lost_proposal_is_fetched_in_time_even_if_every_vote_is_needed() {
    let mut network = Network::local(4);
    let (failed_rounds, followers) = (network.failed_rounds(), network.followers());
    network.crash(followers[0]);
    let (unlucky, mut is_first) = (followers[1], true);
    network.meddle(move |letter| {
        let is_meant = letter.to == unlucky && matches!(letter.message, Message::Proposal(_));
        letter.is_lost = is_meant && std::mem::take(&mut is_first);
    });
    let worst = network.worst_wait_under_load(&network.running(), ms(1_000));
    assert!(worst < ms(300), "{worst:?}");
    assert_eq!(network.failed_rounds(), failed_rounds);
}

#[test]
fn a_validator_far_behind_catches_up_with_a_busy_network() {
    let mut network = Network::local(4);
    let laggard = network.followers()[0];
    network.meddle(move |letter| letter.is_lost = letter.to == laggard);
    network.load(&network.everyone().repeat(4), ms(5_000));
    assert!(network.machine(laggard).status().committed.0 + 500 < network.log.len() as u64);
    network.heal();
    network.load(&network.everyone().repeat(4), ms(1_000));
    assert!(network.machine(laggard).status().committed.0 + 10 > network.log.len() as u64);
}

#[test]
fn l7_a_certificate_made_for_one_validator_only_still_reaches_everyone() {
    let mut network = Network::local(4);
    let (failed_rounds, leader, followers) =
        (network.failed_rounds(), network.leader(), network.followers());
    let (liar, slow) = (followers[0], followers[1]);
    // The slow validator sees each QC before its block, so never votes. The others lack a quorum.
    network.meddle(move |letter| match letter.message {
        Message::Proposal(_) if letter.to == slow => letter.delay += ms(20),
        Message::Vote(_) | Message::CommitVote(_) => {
            letter.is_lost = letter.from == liar && letter.to != slow;
        }
        _ => {}
    });
    let worst = network.worst_wait_under_load(&[leader], ms(100));
    assert!(worst < ms(100), "{worst:?}");
    assert_eq!(network.failed_rounds(), failed_rounds);
}

#[test]
fn a_network_that_loses_one_message_in_five_orders_every_batch() {
    let mut network = Network::local(7);
    let mut state = 1_u64;
    network.meddle(move |letter| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        letter.is_lost = (state >> 33).is_multiple_of(5);
    });
    network.worst_wait_under_load(&network.everyone(), ms(10_000));
}
