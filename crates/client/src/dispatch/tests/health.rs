//! Validators that fall silent just when nobody else answers promptly either.

use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand::rngs::SmallRng;
use tidewater_rpc::Refusal;

use super::SEEDS;
use super::world::{Conduct, World};
use crate::dispatch::TICK;
use crate::dispatch::health::HealthChecks;

fn sent_to_first_33_from(world: &World, from_ms: u64) -> usize {
    world.sendings.iter().filter(|(at_ms, slot)| *at_ms >= from_ms && *slot < 33).count()
}

#[test]
fn a_region_that_loses_power_is_left_within_a_second_although_the_network_stalls() {
    for seed in SEEDS {
        let mut world = World::new(100, seed);
        world.offer(1, 5000);
        world.conduct[..33].fill(Conduct::Silent);
        world.stalled_until_ms = 7000;
        world.offer(1, 10_000);
        world.drain();
        println!("power loss: {:.3} repeats a transfer", world.repeats());
        assert_eq!(sent_to_first_33_from(&world, 6000), 0);
        assert!(world.repeats() < 0.15, "only what was at the dead validator goes again");
    }
}

#[test]
fn f3_transfers_that_must_try_a_dead_validator_first_do_not_wait_for_it() {
    let mut world = World::new(100, 0);
    world.is_via_home = true;
    world.offer(1, 3000);
    world.conduct[..33].fill(Conduct::Silent);
    world.offer(1, 10_000);
    world.drain();
    assert!(world.sendings.iter().filter(|(_, slot)| *slot == 0).count() >= 13_000);
    assert!(world.latency_ms(1.0, 5000) < 1000, "{}", world.latency_ms(1.0, 5000));
}

#[test]
fn those_who_left_a_dead_validator_spread_over_many() {
    let mut world = World::new(100, 0);
    world.offer(1, 5000);
    world.conduct[0] = Conduct::Silent;
    world.offer(1, 20_000);
    let last = &world.sendings[world.sendings.len() - 1000..];
    let most = (0..100).map(|slot| last.iter().filter(|(_, to)| *to == slot).count()).max();
    assert!(most < Some(200), "{most:?}");
}

#[test]
fn refused_transfers_wait_for_busy_validators_and_do_not_flee_to_the_dead() {
    let mut world = World::new(100, 0);
    world.offer(1, 3000);
    world.conduct[..33].fill(Conduct::Silent);
    world.offer(1, 3000);
    world.conduct[33..].fill(Conduct::Refuses(Refusal::busy(Duration::from_secs(1))));
    world.offer(1, 5000);
    world.conduct[33..].fill(Conduct::Honest);
    world.drain();
    assert_eq!(sent_to_first_33_from(&world, 6000), 0);
}

#[test]
fn a_busy_client_of_a_healthy_network_needs_hardly_any_health_check() {
    let mut world = World::new(100, 0);
    world.offer(1, 20_000);
    assert!(world.health_check_count <= 1);
}

#[test]
fn a_client_that_is_itself_cut_off_blames_nobody() {
    let mut world = World::new(100, 0);
    world.offer(1, 3000);
    world.conduct.fill(Conduct::Silent);
    world.offer(1, 8000);
    assert!(world.repeats() < 0.01, "{}", world.repeats());
}

#[test]
fn f7_validators_that_return_get_no_transfer_until_they_have_caught_up() {
    let mut world = World::new(100, 0);
    world.offer(1, 3000);
    world.conduct[..33].fill(Conduct::Dead);
    world.offer(1, 7000);
    world.conduct[..33].fill(Conduct::RefusesAfterMs(1000, Refusal::behind(Duration::ZERO)));
    world.offer(1, 10_000);
    assert_eq!(sent_to_first_33_from(&world, 10_000), 0);
    world.conduct[..33].fill(Conduct::Honest);
    world.offer(1, 1200);
    assert!(sent_to_first_33_from(&world, 20_000) > 0, "and are then in use within a second");
}

#[test]
fn f7_slow_transfers_do_not_multiply_the_wait_for_a_dead_validator_that_was_never_heard() {
    let (start, usual_latency) = (Instant::now(), Duration::from_millis(1500));
    let mut checks = HealthChecks::new(2, &mut SmallRng::seed_from_u64(0), start);
    assert_eq!(checks.start_health_checks(&[1], start), [1]);
    let is_found = |now: &Instant| {
        checks.heard(0, *now);
        checks.find_down(usual_latency, *now) == [1]
    };
    let found_at = (1..200).map(|ticks| start + TICK * ticks).find(is_found).unwrap();
    assert_eq!((found_at - start).as_millis(), 1900);
}
