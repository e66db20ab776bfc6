//! A quorum needs a member whose votes are slow (L13).

use tidewater_ordering::Message;

use crate::network::{Network, ms};

/// A third are dead, but not the leader. Returns a follower that every quorum needs.
fn bare_quorum(mut network: Network) -> (Network, u16) {
    network.load(&network.everyone(), ms(6_000));
    let followers = network.followers();
    followers.iter().rev().take(followers.len() / 3).for_each(|&it| network.crash(it));
    (network, followers[0])
}

#[test]
fn l13_a_needed_members_disk_that_stalls_costs_no_round() {
    for network in [Network::local(4), Network::worldwide(16)] {
        let (mut network, slow) = bare_quorum(network);
        let (failed_rounds, authors) = (network.failed_rounds(), network.running());
        for stall_ms in (1_000..=6_000).step_by(500) {
            for passed_ms in (0..stall_ms).step_by(100) {
                network.node_mut(slow).disk_slowness = ms(stall_ms - passed_ms);
                network.load(&authors[..1], ms(100));
            }
            network.node_mut(slow).disk_slowness = ms(0);
            network.load(&authors, ms(2_000));
            assert_eq!(network.failed_rounds(), failed_rounds, "after {stall_ms} ms");
        }
    }
}

/// The signer is slow for the member's own candidate too, which so comes after the others have voted.
#[test]
fn l13_a_bare_quorum_elects_at_its_first_try_whoever_of_it_is_slow() {
    for (size, slow) in [4, 7].into_iter().flat_map(|size| (0..3).map(move |slow| (size, slow))) {
        let mut network = Network::local(size);
        let (leaders, failed_rounds) = (network.leaders(), network.failed_rounds());
        let (dead, living) = leaders.split_at(size / 3);
        let node = network.node_mut(living[slow]);
        (node.disk_slowness, node.signer_distance) = (ms(1_500), ms(1_000));
        dead.iter().for_each(|&it| network.crash(it));
        // Its timeout, its votes for the winner, and then those for the batch: 2.5 s each.
        network.order_within(ms(5 * 2_500 + 1_000), living[2 - slow]);
        network.load(living, ms(20_000));
        assert_eq!(network.failed_rounds(), failed_rounds + 1, "{size}, {slow}");
    }
}

#[test]
fn l13_members_do_not_wait_for_each_others_lost_votes() {
    let (mut network, needed) = bare_quorum(Network::local(7));
    let other = network.leader();
    network.meddle(move |letter| {
        let is_vote = matches!(letter.message, Message::Vote(_));
        letter.is_lost = is_vote && [needed, other].contains(&letter.from);
    });
    let batch = network.offer(needed);
    network.run(ms(2_000));
    assert!(!network.is_ordered(&batch));
    network.heal();
    network.within(ms(400), |network| network.is_ordered(&batch));
}

/// Such a member never gets the block, or finds it invalid.
#[test]
fn l13_a_member_that_will_not_vote_is_waited_for_no_longer_than_the_long_timeout() {
    let (mut network, needed) = bare_quorum(Network::local(7));
    let failed_rounds = network.failed_rounds();
    network.meddle(move |letter| {
        let is_block = matches!(letter.message, Message::Proposal(_) | Message::Blocks(_));
        letter.is_lost = is_block && letter.to == needed;
    });
    network.offer(network.leader());
    network.within(ms(2_400), |network| network.failed_rounds() > failed_rounds);
}
