//! Stories of a bank that sends ten times what one validator can take.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_rpc::Refusal;

use super::world::{Conduct, World};

const PER_MS: usize = 30;

fn network(size: usize, seed: u64) -> World {
    let mut world = World::new(size, seed);
    world.conduct.fill(Conduct::Carries(3300));
    world
}

#[test]
fn f1_a_bank_that_is_too_large_for_its_validator_draws_few_refusals() {
    let mut world = network(100, 0);
    world.pour(PER_MS, 4000);
    world.drain();
    println!("large: worst {} ms, {:.4} repeats", world.latency_ms(1.0, 0), world.repeats());
    assert!(world.latency_ms(1.0, 0) < 1200 && world.repeats() < 0.01);
    let messages = world.sendings.chunk_by(|one, next| one == next).count();
    assert!(messages < world.sendings.len() / 10, "{messages} messages");
}

#[test]
fn f1_a_bank_whose_validator_is_dead_spreads_over_the_nearer_half_and_no_liar_there_holds_it() {
    let mut world = World::new(100, 0);
    (world.conduct[0], world.ms_per_slot) = (Conduct::Dead, 2);
    world.pour(1, 4000);
    let lately = world.sendings.iter().filter(|(at_ms, slot)| *at_ms > 3000 && *slot > 0);
    let used: BTreeSet<_> = lately.map(|(_, slot)| *slot).collect();
    assert!(used.len() >= 50 && used.last() < Some(&67), "{used:?}");
    world.conduct[1..33].fill(Conduct::Censors(100));
    world.pour(1, 6000);
    world.drain();
    assert!(world.latency_ms(1.0, 0) < 8000);
}

#[test]
fn f3_a_large_bank_that_must_try_its_own_validator_first_loses_one_round_trip() {
    let mut world = network(100, 0);
    world.is_via_home = true;
    world.pour(PER_MS, 4000);
    world.drain();
    println!("large, via: worst {} ms, {:.4} repeats", world.latency_ms(1.0, 0), world.repeats());
    assert!(world.sendings.iter().filter(|(_, slot)| *slot == 0).count() >= PER_MS * 4000);
    assert!(world.latency_ms(1.0, 0) < 1250 && world.repeats() < 1.01);
}

#[test]
fn a_large_bank_stops_spreading_to_a_third_that_turn_bad() {
    for (name, conduct) in super::misconduct() {
        let mut world = network(100, 0);
        world.pour(PER_MS / 3, 2000);
        world.conduct[..33].fill(conduct);
        world.pour(PER_MS / 3, 15_000);
        world.drain();
        let (worst_ms, later_ms) = (world.latency_ms(1.0, 0), world.latency_ms(0.99, 6000));
        println!("large, {name}: worst {worst_ms} ms, later p99 {later_ms} ms");
        assert!(worst_ms < 8000 && later_ms < 1000, "{name}");
    }
}

/// Each validator refuses while it holds nothing of this bank's, so all windows fall to one.
#[test]
fn f4_a_large_bank_is_soon_back_at_its_rate_after_everybody_has_refused_it() {
    let mut world = network(100, 0);
    world.pour(PER_MS, 2000);
    world.conduct.fill(Conduct::Refuses(Refusal::busy(Duration::from_millis(100))));
    world.pour(PER_MS, 1500);
    world.conduct.fill(Conduct::Carries(3300));
    world.pour(PER_MS, 8000);
    world.drain();
    let (worst_ms, later_ms) = (world.latency_ms(1.0, 0), world.latency_ms(0.99, 7500));
    println!("refused: worst {worst_ms} ms, later p99 {later_ms} ms");
    assert!(worst_ms < 3500 && later_ms < 1500 && world.repeats() < 0.25);
}

/// The more validators say that they are busy, the longer each is left alone.
#[test]
fn f4_liars_that_stay_busy_do_not_keep_a_bank_from_those_that_have_room_again() {
    for (seed, pause_ms) in (0..).zip([0, 190, 3_600_000]) {
        let busy = |ms| Conduct::Refuses(Refusal::busy(Duration::from_millis(ms)));
        let mut world = World::new(100, seed);
        world.conduct.fill(busy(190));
        world.conduct[..33].fill(busy(pause_ms));
        world.offer(5, 3000);
        world.conduct[33..].fill(Conduct::Honest);
        world.offer(5, 8000);
        world.drain();
        let (worst_ms, later_ms) = (world.latency_ms(1.0, 0), world.latency_ms(0.99, 6000));
        println!("busy for {pause_ms} ms: worst {worst_ms} ms, later p99 {later_ms} ms");
        assert!(worst_ms < 8000 && later_ms < 1000, "{pause_ms}");
    }
}

#[test]
fn f4_validators_that_are_all_busy_share_their_turns() {
    let mut world = World::new(100, 0);
    world.conduct.fill(Conduct::Refuses(Refusal::busy(Duration::from_millis(750))));
    world.offer(5, 10_000);
    world.sendings.clear();
    world.offer(5, 10_000);
    let asked = BTreeSet::from_iter(&world.sendings).len();
    println!("all busy: asked {asked} times");
    assert!(asked < 500, "asking each once a second would make 1,000");
}
