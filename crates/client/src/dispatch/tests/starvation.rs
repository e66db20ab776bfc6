//! Stories in which a client was once kept from validators that had room for it.

use std::time::Duration;

use tidewater_protocol::Parameters;
use tidewater_rpc::Refusal;

use super::SEEDS;
use super::world::{Conduct, World};

fn behind() -> Conduct {
    Conduct::Refuses(Refusal::behind(Duration::from_secs(1)))
}

/// Twins never catch up, and a leader among them holds up honest validators' batches.
#[test]
fn liars_that_are_ever_behind_do_not_keep_a_client_from_the_honest_that_once_were_slow() {
    for seed in SEEDS {
        let mut world = World::new(16, seed);
        world.conduct.fill(Conduct::Censors(100));
        world.conduct[..5].fill(behind());
        world.offer(3, 3000);
        world.conduct[5..].fill(Conduct::Honest);
        world.offer(3, 10_000);
        world.drain();
        assert!(world.latency_ms(1.0, 0) < 9000, "{}", world.latency_ms(1.0, 0));
        assert!(world.latency_ms(1.0, 10_000) < 1000);
    }
}

#[test]
fn a_third_that_catch_up_after_an_outage_hold_up_nobody() {
    for (seed, every_ms) in SEEDS.flat_map(|seed| [(seed, 2), (seed, 300)]) {
        let mut world = World::new(100, seed);
        world.conduct[..33].fill(Conduct::Silent);
        world.offer(every_ms, 12_000);
        world.conduct[..33].fill(behind());
        world.stalled_until_ms = 14_000;
        world.offer(every_ms, 3000);
        world.drain();
        assert!(world.latency_ms(1.0, 12_000) < 6000, "{}", world.latency_ms(1.0, 12_000));
    }
}

#[test]
fn a_burst_at_a_validator_that_trickles_receipts_is_rescued_as_a_whole() {
    for every_ms in [50, 300, 1000] {
        let mut world = World::new(4, 0);
        world.conduct[0] = Conduct::TricklesEveryMs(every_ms);
        (0..1000).for_each(|number| world.submit(number));
        world.drain();
        assert!(world.latency_ms(1.0, 0) < 8000, "{}", world.latency_ms(1.0, 0));
    }
}

/// The honest have all failed once, so every liar would be tried before them, for two seconds each.
#[test]
fn f11_liars_that_serve_all_but_one_transfer_cannot_keep_it_among_themselves() {
    for seed in SEEDS {
        let mut world = World::new(100, seed);
        world.conduct.fill(Conduct::Dead);
        world.conduct[1..33].fill(Conduct::Targets(None));
        let mut spared = (0..).filter(|number| !World::is_targeted(*number));
        for elapsed_ms in 0..25_000 {
            if elapsed_ms == 3000 {
                world.conduct[33..].fill(Conduct::Honest);
                world.submit(0);
            }
            world.submit(spared.next().unwrap());
            world.step();
        }
        world.drain();
        assert!(world.latency_ms(1.0, 0) < 12_000, "{}", world.latency_ms(1.0, 0));
    }
}

/// A refusal then causes no hedging. These liars hold the fewest, so they are the first to be asked.
#[test]
fn f11_liars_cannot_keep_a_transfer_by_refusing_it_in_a_lasting_overload() {
    for seed in 0..4 {
        let mut world = World::new(100, seed);
        world.conduct.fill(Conduct::Carries(15));
        world.conduct[..33].fill(Conduct::CarriesAllButTargets(10));
        for _ in 0..40_000 {
            world.pour(3_000 + world.endings.len() - world.submitted_at_ms.len(), 1);
        }
        assert!(world.dispatcher.backlog.age() > Duration::from_secs(30));
        world.drain();
        assert!(world.latency_ms(1.0, 0) < 12_000, "{}", world.latency_ms(1.0, 0));
    }
}

#[test]
fn f4_a_liar_that_is_ever_busy_does_not_cap_what_a_large_client_sends_to_the_honest() {
    let mut world = World::new(4, 0);
    world.conduct[0] = Conduct::Refuses(Refusal::busy(Duration::from_millis(200)));
    for _ in 0..8000 {
        (0..15).for_each(|_| world.submit(world.submitted_at_ms.len()));
        world.step();
    }
    world.drain();
    assert!(world.latency_ms(1.0, 4000) < 1000, "{}", world.latency_ms(1.0, 4000));
}

#[test]
fn f4_honest_validators_whose_receipts_are_slow_and_uneven_keep_their_windows() {
    for (seed, size) in (0..3).flat_map(|seed| [(seed, 4), (seed, 7)]) {
        let mut world = World::new(size, seed);
        world.latency_ms = 700..15_000;
        world.offer(1, 20_000);
        world.drain();
        assert!(world.latency_ms(1.0, 0) < 19_000, "{}", world.latency_ms(1.0, 0));
    }
}

#[test]
fn f4_after_an_outage_of_everyone_the_backlog_leaves_with_the_first_receipt() {
    for size in [1, 4] {
        let mut world = World::new(size, 0);
        for (conduct, for_ms) in
            [(Conduct::Honest, 2000), (Conduct::Dead, 1000), (Conduct::Honest, 5000)]
        {
            world.conduct.fill(conduct);
            world.offer(1, for_ms);
        }
        world.drain();
        assert!(world.latency_ms(1.0, 0) < 3000, "{}", world.latency_ms(1.0, 0));
    }
}

#[test]
fn f4_in_a_crowd_an_old_client_stakes_no_more_on_its_validator_than_a_young_one() {
    let staked_after = |age_ms| {
        let mut world = World::new(4, 0);
        world.conduct[0] = Conduct::Refuses(Refusal::busy(Duration::from_millis(200)));
        world.offer(2, age_ms);
        let sent_before = world.sendings.len();
        (0..30_000).for_each(|_| world.submit(world.submitted_at_ms.len()));
        world.step();
        world.sendings.len() - sent_before
    };
    let (young, old) = (staked_after(3000), staked_after(60_000));
    assert!(old < young * 11 / 10, "{old} against {young}");
}

/// A client of small machines, whose transfers have 15 s.
fn hurried(seed: u64) -> World {
    let mut world = World::with_parameters(100, seed, &Parameters::for_machines(100, 0.32));
    (world.lifetime_ms, world.latency_ms) = (15_000, 1_200..3_000);
    world
}

/// The outage makes long waits look usual, so F8 needs over 6 s to find a lost attempt.
#[test]
fn f14_censors_do_not_run_out_the_deadlines_of_what_has_waited_through_an_outage() {
    let (mut missed, mut all) = (0, 0);
    for seed in SEEDS {
        let mut world = hurried(seed);
        world.offer(12, 12_000);
        world.crash();
        world.stalled_until_ms = 20_000;
        world.offer(12, 2_000);
        world.conduct.fill(behind());
        world.offer(12, 3_000);
        for slot in (0..100).rev() {
            world.conduct[slot] =
                if slot % 3 == 1 { Conduct::Censors(100) } else { Conduct::Honest };
            world.offer(12, 24);
        }
        world.offer(12, 16_000);
        world.drain();
        missed += world.endings.values().filter(|it| !it.is_ok_and(|ms| ms <= 15_000)).count();
        all += world.endings.len();
    }
    assert!(missed <= all / 1000, "{missed} of {all} missed their deadlines");
}

#[test]
fn f14_near_deadlines_cause_no_storm_in_a_network_that_is_slow_for_all() {
    for seed in SEEDS {
        let mut world = hurried(seed);
        world.offer(12, 5_000);
        world.latency_ms = 11_000..13_000;
        world.offer(12, 30_000);
        world.drain();
        println!("slow: {:.4} repeats a transfer", world.repeats());
        assert!(world.repeats() < 0.02);
    }
}
