//! Stories in which validators have no room for all that the client has.

use std::time::Duration;

use tidewater_rpc::{Reason, Refusal};

use super::world::{Conduct, LIFETIME_MS, World};
use crate::Failure;

/// The preferred validator carries this client's share of the network. The others are full.
fn crowded(size: usize, seed: u64, capacity_per_s: u64) -> World {
    let mut world = World::new(size, seed);
    world.conduct.fill(Conduct::Refuses(Refusal::busy(Duration::from_millis(200))));
    world.conduct[0] = Conduct::Carries(capacity_per_s);
    world
}

#[test]
fn a_backlog_leaves_oldest_first_and_as_fast_as_there_is_room() {
    for (size, seed) in [(1, 0), (4, 1), (100, 2), (100, 3)] {
        let mut world = crowded(size, seed, 1400);
        world.offer(1, 5000);
        world.stalled_until_ms = 9000;
        world.offer(1, 30_000);
        world.drain();
        let (worst_ms, later_ms) = (world.latency_ms(1.0, 0), world.latency_ms(0.99, 25_000));
        println!(
            "{size}: worst {worst_ms} ms, later {later_ms} ms, {:.2} repeats",
            world.repeats()
        );
        // At best the stall and one commit, and a backlog that is gone 10 s after the stall.
        assert!(worst_ms < 7000 && later_ms < 1000);
        assert!(world.repeats() < 0.5);
    }
}

#[test]
fn a_lasting_overload_fills_the_capacity_with_transfers_that_are_in_time() {
    let mut world = crowded(100, 0, 300);
    world.insists = true;
    world.offer(1, 90_000);
    world.drain();
    let acked_ms = || world.endings.values().flatten();
    println!("overload: {} acked, {:.2} repeats", acked_ms().count(), world.repeats());
    assert!(acked_ms().count() > 300 * 110);
    assert!(acked_ms().all(|latency_ms| *latency_ms < LIFETIME_MS + 500));
    let is_busy = |failure| matches!(failure, Failure::Refused(it) if it.reason == Reason::Busy);
    assert!(world.endings.values().filter_map(|ending| ending.err()).all(is_busy));
    assert!(world.sendings.len() < 2 * acked_ms().count());
}

#[test]
fn f16_in_a_lasting_overload_every_caller_soon_has_a_receipt_or_hears_busy() {
    let mut world = crowded(4, 0, 300);
    for _ in 0..40 {
        world.offer(1, 1000);
        let due = world.submitted_at_ms.partition_point(|at_ms| at_ms + 18_000 <= world.now_ms);
        assert!((0..due).all(|it| world.endings.contains_key(&it)), "one waits unseen");
    }
    let failures = Vec::from_iter(world.endings.values().filter_map(|ending| ending.err()));
    assert!(world.endings.len() - failures.len() > 300 * 38);
    assert!(
        failures.iter().all(|it| matches!(it, Failure::Refused(it) if it.reason == Reason::Busy))
    );
}

#[test]
fn f16_the_time_of_a_stall_is_held_against_no_transfer() {
    let mut world = crowded(4, 0, 1400);
    world.offer(2, 5000);
    world.stalled_until_ms = 23_000;
    world.offer(2, 25_000);
    world.drain();
    assert!(world.latency_ms(1.0, 0) > 18_000);
}

#[test]
fn f16_a_stall_that_ends_within_the_time_of_p6_is_held_against_no_transfer() {
    let mut world = crowded(4, 0, 1000);
    world.offer(2, 5000);
    world.stalled_until_ms = 13_000;
    world.pour(12, 1000);
    world.drain();
    assert!(world.latency_ms(1.0, 0) > 17_000);
}

#[test]
fn a_backlog_moves_on_when_the_validator_that_was_taking_it_dies() {
    let mut world = crowded(4, 0, 800);
    world.offer(1, 10_000);
    world.conduct = vec![Conduct::Dead, Conduct::Honest, Conduct::Honest, Conduct::Honest];
    world.offer(1, 10_000);
    world.drain();
    println!("after the death: p99 {} ms", world.latency_ms(0.99, 14_000));
    assert!(world.latency_ms(0.99, 14_000) < 1000);
}

/// The stall puts the honest in doubt, and the liars never take a transfer that they could lose.
#[test]
fn liars_that_are_ever_busy_do_not_keep_a_client_from_the_honest_after_a_stall() {
    for (seed, rest_ms) in (0..4).flat_map(|seed| [1, 30, 200, 5000].map(|ms| (seed, ms))) {
        let mut world = World::new(16, seed);
        world.conduct[..5].fill(Conduct::Refuses(Refusal::busy(Duration::from_millis(rest_ms))));
        world.stalled_until_ms = 3000;
        world.offer(1, 2000);
        world.drain();
        assert!(world.latency_ms(1.0, 0) < 13_000);
    }
}

#[test]
fn f2_a_caller_that_waits_for_room_loses_no_transfer_to_a_lasting_overload() {
    let mut world = crowded(100, 0, 1000);
    for _ in 0..40_000 {
        let per_ms = if world.dispatcher.is_backed_up() { 0 } else { 10 };
        world.pour(per_ms, 1);
    }
    world.drain();
    println!("paced: worst {} ms, {:.2} repeats", world.latency_ms(1.0, 0), world.repeats());
    assert!(world.endings.len() > 40 * 900 && world.latency_ms(1.0, 0) < 10_000);
}

#[test]
fn f2_a_caller_that_waits_for_room_loses_no_transfer_on_a_slow_network() {
    let mut world = crowded(4, 0, 50);
    for _ in 0..60_000 {
        let is_due = !world.dispatcher.is_backed_up() && world.now_ms.is_multiple_of(4);
        world.pour(usize::from(is_due), 1);
    }
    world.drain();
    println!("paced: {} acked, worst {} ms", world.endings.len(), world.latency_ms(1.0, 0));
    assert!(world.endings.len() > 60 * 45 && world.latency_ms(1.0, 0) < 10_000);
}

/// Gives the share of the capacity that was used, and the longest waits for a receipt and for "busy".
fn overloaded(size: usize, per_ms: usize) -> (f64, u64, u64) {
    let mut world = crowded(size, 0, 1000);
    world.offer(2, 5000);
    world.pour(per_ms, 25_000);
    world.drain();
    let settled = world.endings.iter().filter(|(it, _)| world.submitted_at_ms[**it] >= 10_000);
    let (mut acked, mut longest_ms) = (0, [0; 2]);
    for (number, ending) in settled {
        let wait_ms = ending.unwrap_or_else(|failure| {
            assert_eq!(failure, Failure::Refused(Refusal::busy(Duration::from_secs(1))));
            world.failed_at_ms[number] - world.submitted_at_ms[*number]
        });
        acked += u32::from(ending.is_ok());
        let longest_ms = &mut longest_ms[usize::from(ending.is_err())];
        *longest_ms = wait_ms.max(*longest_ms);
    }
    (f64::from(acked) / 20_000.0, longest_ms[0], longest_ms[1])
}

#[test]
fn f16_at_two_to_five_times_the_capacity_the_excess_is_refused_within_a_second() {
    for (size, per_ms) in [(1, 2), (4, 2), (4, 5), (100, 2), (100, 5)] {
        let (used, accepted_ms, refused_ms) = overloaded(size, per_ms);
        println!("{per_ms} times: {used:.2} used, in {accepted_ms} ms, refused in {refused_ms} ms");
        assert!(used >= 0.9 && accepted_ms < 2000 && refused_ms < 1000);
    }
}

#[test]
fn f16_neither_one_burst_nor_a_spell_of_low_capacity_is_an_overload() {
    let mut world = crowded(4, 0, 2000);
    world.offer(1, 4500);
    world.pour(10, 1000);
    world.offer(1, 15_000);
    world.conduct[0] = Conduct::Carries(200);
    world.offer(1, 8000);
    world.conduct[0] = Conduct::Carries(2000);
    world.offer(1, 10_000);
    world.drain();
    assert!(world.latency_ms(1.0, 0) > 5000);
}

#[test]
fn f16_pauses_in_receipts_do_not_start_the_wait_again() {
    let mut world = crowded(4, 0, 100);
    world.lifetime_ms = 60_000;
    world.pour(10, 1000);
    for from_ms in [10_000, 25_000] {
        world.pour(0, from_ms - world.now_ms);
        world.stalled_until_ms = from_ms + 7000;
    }
    world.pour(0, 10_000);
    assert!(world.dispatcher.is_idle());
}

#[test]
fn f11_refusals_cause_no_copies() {
    let mut world = World::new(16, 0);
    world.conduct.fill(Conduct::Carries(100));
    world.pour(3, 10_000);
    world.drain();
    assert!(world.dispatcher.counters.refusals > 1000);
    assert!(world.dispatcher.counters.failovers < 30, "{:?}", world.dispatcher.counters);
}
