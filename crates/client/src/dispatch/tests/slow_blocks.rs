//! The run `replay` with 100 validators, as its clients see it: an attempt is late only after 4 s,
//! transfers have 15 s, and a third of the validators order nothing.

use tidewater_protocol::Parameters;
use tidewater_rpc::Reason;

use super::world::{Conduct, World};

fn censors_or_not(slot: usize, seed: u64) -> Conduct {
    let is_liar = slot < 99 && slot as u64 % 3 == seed % 3;
    if is_liar { Conduct::Censors(100) } else { Conduct::Honest }
}

/// Every third seed's client prefers a liar.
fn replay(seed: u64, every_ms: u64) -> World {
    let mut world = World::with_parameters(100, seed, &Parameters::for_machines(100, 0.32));
    (world.lifetime_ms, world.latency_ms) = (15_000, 900..2_200);
    world.offer(every_ms, 3_000);
    (0..100).for_each(|slot| world.conduct[slot] = censors_or_not(slot, seed));
    world.offer(every_ms, 9_000);
    world.crash();
    world.stalled_until_ms = 18_000;
    world.offer(every_ms, 2_000);
    world.conduct.fill(Conduct::Refuses(Reason::Behind.into()));
    world.offer(every_ms, 2_000);
    for tenth in 0..10 {
        (tenth..100).step_by(10).for_each(|it| world.conduct[it] = censors_or_not(it, seed));
        world.offer(every_ms, 200);
    }
    world.offer(every_ms, 17_000);
    world.drain();
    world
}

#[test]
fn f1_once_the_censors_are_known_no_transfer_goes_from_one_to_the_next() {
    for (seed, every_ms) in (0..30).flat_map(|seed| [12, 50, 200].map(|it| (seed, it))) {
        let worst_ms = replay(seed, every_ms).latency_ms(1.0, 28_000);
        assert!(worst_ms < 10_000, "{worst_ms} ms in seed {seed}, with one in {every_ms} ms");
    }
}

/// A copy leaves after 5 s at these intervals, and every receipt takes twice that.
#[test]
fn f15_what_is_only_slow_is_not_copied() {
    let parameters = Parameters {
        batch_interval_ms: 2000,
        block_interval_ms: 1000,
        ..Parameters::for_committee_of(100)
    };
    let mut world = World::with_parameters(100, 0, &parameters);
    world.latency_ms = 2_000..4_000;
    world.offer(10, 10_000);
    for latency_ms in (4_000..10_000).step_by(500) {
        world.latency_ms = latency_ms..latency_ms + 2_000;
        world.offer(10, 1_000);
    }
    world.offer(10, 20_000);
    world.drain();
    assert!(world.repeats() < 0.02, "{}", world.repeats());
}
