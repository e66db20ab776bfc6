//! Leaders and survivors that are slow, but not dead. Any other design of the election must pass
//! these first: see `journal/keeping-the-election.md`.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_ordering::{LONGEST_LEAVING, Message};
use tidewater_protocol::Uptime;
use tidewater_testkit::expect_failure;

use crate::network::{Network, ms};

/// Its leader was handed the lead, and is well placed.
fn settled(size: usize) -> Network {
    let mut network = Network::worldwide(size);
    network.load(&network.everyone(), ms(6_000));
    network
}

fn changes_of_leader(network: &Network, from_height: usize) -> usize {
    let proposers =
        Vec::from_iter(network.log[from_height..].iter().map(|it| it.header().proposer));
    proposers.chunk_by(|one, other| one == other).count() - 1
}

fn median_wait(network: &mut Network, authors: &[u16], duration: Duration) -> Duration {
    network.worst_wait_under_load(authors, duration);
    let mut waits = Vec::from_iter(network.waits.iter().map(|&(_, wait)| wait));
    waits.sort_unstable();
    waits[waits.len() / 2]
}

#[test]
fn l3_it_does_so_without_an_election_under_a_full_load_of_bundles() {
    let mut network = settled(16);
    let (slow, failed_rounds) = (network.leader(), network.failed_rounds());
    network.node_mut(slow).signer_distance = ms(500);
    network.load(&network.everyone(), ms(5_000));
    assert_ne!(network.leader(), slow, "it still leads");
    expect_failure("wild-10", "it was deposed", || {
        assert_eq!(network.failed_rounds(), failed_rounds, "it was deposed");
    });
}

/// Across the world, such a leader is too late for a bundle. If there are any, L4 deposes it first.
#[test]
fn l3_a_leader_whose_signer_is_far_away_passes_the_lead_on() {
    for (mut network, has_bundles, failures) in
        [(Network::local(4), true, 0), (settled(16), false, 0), (settled(16), true, 1)]
    {
        let (slow, failed_rounds) = (network.leader(), network.failed_rounds());
        let load = |network: &mut Network, seconds: usize| {
            for author in network.everyone().into_iter().cycle().take(20 * seconds) {
                _ = if has_bundles { network.offer(author) } else { network.state(author) };
                network.run(ms(50));
            }
        };
        network.node_mut(slow).signer_distance = ms(500);
        load(&mut network, 5);
        assert_ne!(network.leader(), slow, "it still leads");
        let height = network.log.len() + 20;
        load(&mut network, 70);
        assert!(network.log[height..].iter().all(|it| it.header().proposer.0 != slow));
        assert!(network.failed_rounds() <= failed_rounds + failures);
    }
}

#[test]
fn l3_signers_that_are_all_far_away_or_jitter_do_not_move_the_lead() {
    let changes = |size, is_busy, distances_ms: std::ops::RangeInclusive<u64>| {
        let (mut network, mut random) = (settled(size), ChaCha8Rng::seed_from_u64(0));
        let mut run_for = |network: &mut Network, seconds: u16| {
            for step in 0..seconds * 100 {
                for node in &mut network.nodes {
                    node.signer_distance = ms(random.random_range(distances_ms.clone()));
                }
                if is_busy && step % 10 == 0 {
                    network.offer(step / 10 % size as u16);
                }
                network.run(ms(10));
            }
        };
        run_for(&mut network, 10);
        let height = network.log.len();
        run_for(&mut network, 60);
        changes_of_leader(&network, height)
    };
    for (size, is_busy) in [(4, true), (10, true), (4, false), (10, false)] {
        let usual = changes(size, is_busy, 0..=0);
        for distances_ms in [500..=500, 0..=50] {
            let count = changes(size, is_busy, distances_ms.clone());
            assert!(count <= usual, "{count} against {usual}: {size}, {is_busy}, {distances_ms:?}");
        }
    }
}

/// The leader and nine others of 31 die. Four survivors stall for 0.5 to 1.5 s about every 4 s.
fn longest_pause_among_stalling_survivors(seed: u64) -> Duration {
    let (mut network, mut random) = (Network::worldwide(31), ChaCha8Rng::seed_from_u64(seed));
    network.run(ms(3_000));
    let mut others = network.followers();
    let mut draw = || others.swap_remove(random.random_range(0..others.len()));
    let dead = Vec::from_iter([network.leader()].into_iter().chain((0..9).map(|_| draw())));
    let stalling = [(); 4].map(|()| draw());
    let mut stalls_at = stalling.map(|_| network.now + ms(random.random_range(0..4_000)));
    dead.into_iter().for_each(|index| network.crash(index));

    let (end, mut committed_at, mut longest) = (network.now + ms(10_000), network.now, ms(0));
    while committed_at < end && longest < ms(10_000) {
        let now = network.now;
        for (&index, at) in stalling.iter().zip(&mut stalls_at).filter(|it| *it.1 <= now) {
            network.node_mut(index).stalled_until = *at + ms(random.random_range(500..=1_500));
            *at = *at + ms(random.random_range(3_000..=5_000));
        }
        let height = network.log.len();
        network.offer(others[0]);
        network.run(ms(250));
        longest = longest.max(network.now.since(committed_at));
        committed_at = if network.log.len() > height { network.now } else { committed_at };
    }
    longest
}

/// A design with a fixed time for each election paused for up to 20 s here.
#[test]
fn l5_a_bare_quorum_elects_a_leader_although_four_of_it_keep_stalling() {
    std::thread::scope(|threads| {
        for first in (0..50).step_by(10) {
            threads.spawn(move || {
                for seed in first..first + 10 {
                    let pause = longest_pause_among_stalling_survivors(seed);
                    assert!(pause < ms(10_000), "{pause:?} in seed {seed}");
                }
            });
        }
    });
}

#[test]
fn l3_a_liar_that_claims_the_best_place_and_drags_costs_little() {
    let mut network = settled(16);
    let (liar, honest) = (network.leaders()[15], network.leaders()[..15].to_vec());
    let before = median_wait(&mut network, &honest, ms(3_000));
    network.meddle(move |letter| match &mut letter.message {
        Message::Pong(pong) if letter.from == liar => pong.quorum_round_trip_us = Some(1),
        Message::Proposal(_) if letter.from == liar => letter.delay += ms(300),
        // It takes the others for unfit, and so names no successor.
        Message::Pong(pong) if letter.to == liar => pong.quorum_round_trip_us = None,
        _ => {}
    });
    network.load(&honest, ms(10_000));
    let after = median_wait(&mut network, &honest, ms(30_000));
    assert!(after < before + ms(1_500), "{before:?}, then {after:?}");
    expect_failure("ordering-28", "the median rose", || {
        assert!(after < before + ms(200), "the median rose from {before:?} to {after:?}");
    });
}

/// Each false election would give liars a try.
#[test]
fn l4_a_leader_that_freezes_for_half_a_second_is_not_deposed() {
    for mut network in [Network::local(4), settled(31)] {
        let failed_rounds = network.failed_rounds();
        for _ in 0..6 {
            let (leader, followers) = (network.leader(), network.followers());
            network.node_mut(leader).stalled_until = network.now + ms(500);
            network.load(&followers, ms(2_730));
        }
        assert_eq!(network.failed_rounds(), failed_rounds);
    }
}

fn set_leaving(network: &mut Network, index: u16, is_leaving: bool) {
    let now = Uptime(network.now.0);
    network.node_mut(index).machine.as_mut().unwrap().set_leaving(now, is_leaving);
}

fn may_leave(network: &Network, index: u16) -> bool {
    network.machine(index).may_leave(Uptime(network.now.0))
}

/// The leader may name one of them, which must then pass the lead on too.
#[test]
fn l3_the_next_three_leaders_leave_together_and_no_round_fails() {
    for wait_ms in [0, 300, 600, 900] {
        let mut network = settled(31);
        network.run(ms(wait_ms));
        let (leaders, failed_rounds) = (network.leaders(), network.failed_rounds());
        let (mut leaving, staying) = (leaders[..3].to_vec(), &leaders[3..]);
        leaving.iter().for_each(|&index| set_leaving(&mut network, index, true));
        let end = network.now + LONGEST_LEAVING;
        while !leaving.is_empty() {
            assert!(network.now < end, "{leaving:?} wait for the limit");
            network.load(&staying[..1], ms(100));
            let gone = Vec::from_iter(leaving.extract_if(.., |it| may_leave(&network, *it)));
            gone.into_iter().for_each(|index| network.crash(index));
        }
        network.load(&staying[..1], ms(35_000));
        assert_eq!(network.failed_rounds(), failed_rounds);
    }
}

#[test]
fn l3_a_leader_whose_turn_lapses_claims_again() {
    let mut network = Network::local(4);
    let leader = network.leader();
    set_leaving(&mut network, leader, true);
    network.within(LONGEST_LEAVING, |it| may_leave(it, leader));
    let height = network.log.len();
    let has_led =
        |it: &Network| it.log[height + 1..].iter().any(|it| it.header().proposer.0 == leader);
    network.run(ms(130_000));
    assert!(!has_led(&network));
    set_leaving(&mut network, leader, false);
    assert!(!may_leave(&network, leader));
    network.run(ms(130_000));
    assert!(has_led(&network));
}

/// Its first leader was deposed, and still answers.
fn after_an_election(mut network: Network) -> Network {
    let (deposed, failed_rounds) = (network.leader(), network.failed_rounds());
    network.meddle(move |letter| {
        letter.is_lost = letter.from == deposed && matches!(letter.message, Message::Proposal(_));
    });
    network.within(ms(5_000), |it| it.failed_rounds() > failed_rounds);
    network.run(ms(3_000));
    network
}

#[test]
fn l3_a_planned_stop_soon_after_an_election_costs_no_round() {
    let mut network = after_an_election(Network::local(4));
    network.heal();
    let (winner, failed_rounds) = (network.leader(), network.failed_rounds());
    set_leaving(&mut network, winner, true);
    network.within(LONGEST_LEAVING + ms(100), |it| may_leave(it, winner));
    network.crash(winner);
    network.run(ms(5_000));
    assert_eq!(network.failed_rounds(), failed_rounds, "a round failed");
}

/// Otherwise liars would get the lead, and so a try, more often than by the election that a stop would bring.
#[test]
fn l3_a_leaving_winner_draws_its_heir_by_lot_and_that_serves_the_rest_of_its_stay() {
    let has_liar_led = |&wait_ms: &u64| {
        let mut network = after_an_election(Network::local(7));
        let (winner, liar) = (network.leader(), network.followers()[0]);
        network.meddle(move |letter| {
            if let Message::Pong(pong) = &mut letter.message {
                pong.quorum_round_trip_us = Some(if letter.from == liar { 1 } else { 100_000 });
            }
        });
        network.run(ms(2_000 + wait_ms));
        set_leaving(&mut network, winner, true);
        network.within(LONGEST_LEAVING - ms(1), |it| may_leave(it, winner));
        let heir = network.leader();
        network.run(ms(20_000));
        assert!(heir != winner && network.leader() == heir);
        heir == liar
    };
    let count = (0..30).map(|it| it * 100).filter(has_liar_led).count();
    assert!(count <= 12, "one liar of seven got the lead {count} times of 30");
}

#[test]
fn l3_when_all_leave_together_nobody_waits_for_an_heir() {
    let mut network = Network::local(4);
    network.everyone().into_iter().for_each(|index| set_leaving(&mut network, index, true));
    network.within(ms(1_500), |it| it.everyone().into_iter().all(|index| may_leave(it, index)));
}

#[test]
fn l3_a_leader_that_cannot_pass_the_lead_on_may_still_leave() {
    let mut network = after_an_election(Network::local(4));
    let winner = network.leader();
    network.meddle(|letter| {
        letter.is_lost = matches!(letter.message, Message::Proposal(_) | Message::Complaint(_));
    });
    set_leaving(&mut network, winner, true);
    network.run(LONGEST_LEAVING - ms(1));
    assert!(!may_leave(&network, winner));
    network.run(ms(1));
    assert!(may_leave(&network, winner));
    assert_eq!(network.machine(winner).status().leader.map(|it| it.0), Some(winner));
}
