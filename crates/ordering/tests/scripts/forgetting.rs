//! Validators that know of having lost their disks (S7, S8).

use tidewater_ordering::{Message, Past, Reach};

use crate::network::{Disk, Network, ms};

/// Wipes a follower, and returns it with the reach of its last signature.
fn wipe(network: &mut Network) -> (u16, Reach) {
    network.load(&network.everyone(), ms(3_000));
    let wiped = network.followers()[0];
    network.crash(wiped);
    let reach = network.sync_info(wiped).reach();
    network.node_mut(wiped).disk = Disk::default();
    (wiped, reach)
}

/// Runs for a while, in which `index` must neither sign nor answer a ping.
fn assert_silent(network: &mut Network, index: u16) {
    network.meddle(move |letter| {
        assert!(letter.from != index || !matches!(letter.message, Message::Pong(_)));
    });
    network.start(index);
    network.run(ms(10_000));
    assert_eq!(network.node(index).disk.records, []);
    assert!(network.machine(index).status().has_forgotten);
    network.heal();
}

#[test]
fn s7_a_wiped_validator_is_silent_until_it_holds_a_qc_as_high_as_its_mark() {
    let mut network = Network::local(4);
    let (wiped, mut reach) = wipe(&mut network);
    let down = network.followers().into_iter().find(|&it| it != wiped).unwrap();
    network.crash(down);
    // It alone had seen this QC, and the others cannot make another without it.
    reach.certified.height = reach.certified.height + 5;
    network.node_mut(wiped).past = Past::Within(reach);
    assert_silent(&mut network, wiped);
    network.start(down);
    network.within(ms(10_000), Network::have_all_rejoined);
}

#[test]
fn s7_once_it_has_reached_its_mark_it_makes_a_quorum_as_after_a_restart() {
    let mut network = Network::local(4);
    let (wiped, reach) = wipe(&mut network);
    network.run(ms(100));
    network.crash(network.followers().into_iter().find(|&it| it != wiped).unwrap());
    network.node_mut(wiped).past = Past::Within(reach);
    network.start(wiped);
    network.order_within(ms(6_000), wiped);
}

#[test]
fn s7_a_validator_that_has_signed_in_a_later_epoch_is_silent_for_good() {
    let mut network = Network::local(4);
    let (wiped, _) = wipe(&mut network);
    network.node_mut(wiped).past = Past::Ended;
    assert_silent(&mut network, wiped);
}

/// The peer that is unheard may be the only honest one that knows how far the wiped one had come.
#[test]
fn s8_without_a_mark_it_needs_answers_from_a_quorum_of_the_others() {
    let mut network = Network::local(4);
    let (wiped, _) = wipe(&mut network);
    let unheard = network.leader();
    network.meddle(move |letter| {
        let is_pong = matches!(letter.message, Message::Pong(_));
        letter.is_lost = is_pong && (letter.from, letter.to) == (unheard, wiped);
    });
    network.node_mut(wiped).past = Past::Unknown;
    network.start(wiped);
    network.load(&network.everyone(), ms(40_000));
    assert_eq!(network.node(wiped).disk.records, []);
    network.heal();
    network.within(ms(5_000), Network::have_all_rejoined);
}

#[test]
fn s8_without_a_mark_it_signs_no_timeout_and_the_leader_lets_it_back_in() {
    let mut network = Network::local(4);
    let (wiped, reach) = wipe(&mut network);
    let failed_rounds = network.failed_rounds();
    network.node_mut(wiped).past = Past::Unknown;
    network.start(wiped);
    network.within(ms(5_000), Network::have_all_rejoined);
    let first = network.node(wiped).disk.records[0].sync_info.reach();
    assert!(first.certified.round > reach.round.next(), "{first:?}");
    assert_eq!(network.failed_rounds(), failed_rounds);
    network.crash(network.followers().into_iter().find(|&it| it != wiped).unwrap());
    network.order_within(ms(3_000), wiped);
}
