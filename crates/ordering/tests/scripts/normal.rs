//! Nobody is faulty.

use std::collections::BTreeSet;

use tidewater_protocol::{ValidatorIndex, Verified};
use tidewater_testkit::TestNetwork;

use crate::network::{Network, batch_of, ms};

#[test]
fn committees_of_every_small_size_order_every_batch() {
    for size in 1..=10 {
        let mut network = Network::local(size);
        let failed_rounds = network.failed_rounds();
        let worst = network.worst_wait_under_load(&network.everyone(), ms(5_000));
        assert!(worst < ms(100), "{worst:?} with {size} validators");
        assert_eq!(network.failed_rounds(), failed_rounds);
    }
}

#[test]
fn real_signatures_work_like_the_stand_ins() {
    let mut network = Network::unstarted(TestNetwork::with_real_keys(4)).started();
    network.order_within(ms(100), 2);
}

#[test]
fn l2_an_idle_network_makes_a_trickle_of_blocks() {
    let mut network = Network::local(4);
    network.run(ms(3_000));
    let (height, failed_rounds) = (network.log.len(), network.failed_rounds());
    network.run(ms(10_000));
    assert!((9..=12).contains(&(network.log.len() - height)), "{}", network.log.len() - height);
    assert!(network.log.is_sorted_by(|earlier, later| earlier.timestamp() < later.timestamp()));
    assert_eq!(network.failed_rounds(), failed_rounds);
}

#[test]
fn l2_a_large_idle_committee_makes_half_as_many_and_still_orders_at_once() {
    let mut network = Network::local(100);
    network.run(ms(6_000));
    let (height, failed_rounds) = (network.log.len(), network.failed_rounds());
    network.run(ms(10_000));
    assert!((4..=6).contains(&(network.log.len() - height)), "{}", network.log.len() - height);
    assert_eq!(network.failed_rounds(), failed_rounds);
    network.order_within(ms(200), 7);
}

#[test]
fn a_hundred_validators_around_the_world_keep_their_leaders() {
    let mut network = Network::worldwide(100);
    network.run(ms(6_000));
    let failed_rounds = network.failed_rounds();
    let worst = network.worst_wait_under_load(&network.everyone(), ms(3_000));
    assert!(worst < ms(800), "{worst:?}");
    assert_eq!(network.failed_rounds(), failed_rounds);
}

#[test]
fn l2_blocks_do_not_wait_for_each_other() {
    let mut network = Network::worldwide(16);
    network.load(&network.everyone(), ms(6_000));
    let height = network.log.len();
    network.load(&network.everyone(), ms(1_000));
    // No quorum answers within 119 ms, so blocks that waited would number 8 at most.
    assert!(network.log.len() - height > 20, "{}", network.log.len() - height);
}

#[test]
fn l2_a_near_quorum_that_is_short_of_cpu_gets_fewer_blocks() {
    let mut network = Network::local(4);
    network.run(ms(3_000));
    network.followers().into_iter().for_each(|at| network.nodes[at as usize].slowness = ms(30));
    let (height, leader) = (network.log.len(), network.leader());
    for _ in 0..400 {
        network.offer(leader);
        network.run(ms(5));
    }
    let blocks = network.log.len() - height;
    assert!((15..70).contains(&blocks), "{blocks}");
}

#[test]
fn l2_a_leaders_pace_adds_to_a_long_block_interval_and_does_not_cost_it_the_lead() {
    let parameters = tidewater_protocol::Parameters::for_machines(16, 0.125);
    let keys = TestNetwork::with(16, 1, parameters);
    let mut network = Network::unstarted(keys).started();
    network.run(ms(6_000));
    for index in network.everyone() {
        network.node_mut(index).machine.as_mut().unwrap().set_pace(ms(300));
    }
    let (height, failed_rounds) = (network.log.len(), network.failed_rounds());
    network.load(&network.everyone(), ms(10_000));
    let blocks = network.log.len() - height;
    assert!((20..30).contains(&blocks), "{blocks}");
    assert_eq!(network.failed_rounds(), failed_rounds);
}

#[test]
fn l3_the_lead_goes_round_the_best_placed() {
    let mut network = Network::worldwide(16);
    network.run(ms(6_000));
    let height = network.log.len();
    network.run(ms(60_000));
    let reach = |index: u16| network.machine(index).status().quorum_round_trip.unwrap();
    let best = network.everyone().into_iter().map(reach).min().unwrap();
    let leaders: BTreeSet<_> =
        network.log[height..].iter().map(|it| it.header().proposer.0).collect();
    assert!(leaders.len() >= 3, "{leaders:?}");
    assert!(leaders.into_iter().all(|leader| reach(leader) < best + ms(30)));
}

/// Sui once starved its slow authors (sui#9188).
#[test]
fn l2_an_author_with_a_backlog_delays_no_other() {
    let mut network = Network::local(4);
    let (leader, modest) = (network.leader(), network.followers()[0]);
    let quota = network.keys.committee.parameters().author_window_batches;
    let backlog: Vec<_> = (0..quota).map(|_| network.offer(leader)).collect();
    network.order_within(ms(100), modest);
    assert!(!backlog.iter().all(|batch| network.is_ordered(batch)), "the backlog was too small");
    network.within(ms(2_000), |network| backlog.iter().all(|batch| network.is_ordered(batch)));
}

#[test]
fn v3_a_batch_that_everyone_offers_is_ordered_once() {
    let mut network = Network::local(4);
    let certificate = network.certificate(0);
    let other_signers =
        network.keys.signed_by(certificate.statement.clone(), [1, 2, 3].map(ValidatorIndex));
    for _ in 0..3 {
        network.offer_to(0, certificate.clone());
        (1..4).for_each(|index| network.offer_to(index, Verified::assume(other_signers.clone())));
        network.run(ms(1_500));
    }
    assert_eq!(network.log.iter().flat_map(|block| block.batches()).count(), 1);
}

#[test]
fn v3_an_expired_certificate_is_dropped_and_nobody_is_blamed() {
    let mut network = Network::local(4);
    let (certificate, failed_rounds) = (network.certificate(0), network.failed_rounds());
    network.run(network.keys.committee.parameters().max_batch_lifetime() + ms(1));
    network.everyone().into_iter().for_each(|index| network.offer_to(index, certificate.clone()));
    network.run(ms(3_000));
    assert!(!network.is_ordered(&batch_of(&certificate)));
    assert_eq!(network.machine(0).status().waiting_certificates, 0);
    assert_eq!(network.failed_rounds(), failed_rounds);
}

#[test]
fn l2_an_author_whose_clock_is_a_little_ahead_waits_no_longer() {
    let mut network = Network::local(4);
    let mut header = network.header(0);
    header.not_before = network.now + ms(400);
    network.offer_to(0, network.bundle(header));
    network.within(ms(100), |network| network.is_ordered(&header.digest()));
}

#[test]
fn l3_a_leader_under_strain_hands_over() {
    let mut network = Network::local(4);
    let (strained, failed_rounds) = (network.leader(), network.failed_rounds());
    for _ in 0..50 {
        network.node_mut(strained).machine.as_mut().unwrap().set_execution_lag(ms(200));
        network.load(&network.everyone(), ms(100));
    }
    assert_eq!(network.leaders().last(), Some(&strained));
    assert_eq!(network.failed_rounds(), failed_rounds);
}

#[test]
fn l3_a_leader_on_a_slow_machine_hands_over_to_a_quick_one() {
    let mut network = Network::worldwide(16);
    network.run(ms(6_000));
    let (slow, failed_rounds) = ([network.leader(), network.leaders()[1]], network.failed_rounds());
    slow.iter().for_each(|&index| network.node_mut(index).slowness = ms(12));
    let height = network.log.len();
    network.load(&network.everyone().repeat(5), ms(5_000));
    assert!(network.log[height..].iter().all(|it| it.header().proposer.0 != slow[1]));
    assert!(!slow.contains(&network.leader()));
    assert_eq!(network.failed_rounds(), failed_rounds);
}

#[test]
fn v4_a_slow_validator_skips_the_blocks_that_are_certified_without_it() {
    let mut network = Network::local(7);
    let (slow, quick) = (network.followers()[0], network.followers()[1]);
    network.node_mut(slow).slowness = ms(200);
    network.load(&[network.leader()].repeat(300), ms(1_000));
    let checks = [slow, quick].map(|index| network.node(index).signature_checks);
    assert!(checks[0] * 2 < checks[1], "{checks:?}");
}
