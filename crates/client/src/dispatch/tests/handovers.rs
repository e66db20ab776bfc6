//! A new committee, while transfers are in flight (F13).

use super::SEEDS;
use super::world::{Conduct, World};
use crate::dispatch::Slot;

/// Offers 1,000 transfers a second around a handover, from which on the validators in `former`
/// remain. Those that leave answer nothing more.
fn through_a_handover(former: &[Option<Slot>], seed: u64) -> World {
    let mut world = World::new(100, seed);
    world.offer(1, 5000);
    for slot in (0..100).filter(|slot| !former.contains(&Some(*slot))) {
        world.conduct[slot] = Conduct::Silent;
    }
    world.offer(1, 300);
    world.regroup(former);
    world.offer(1, 5000);
    world.drain();
    world
}

#[test]
fn transfers_at_a_validator_that_stays_are_not_sent_again_whatever_its_new_slot() {
    let former: Vec<_> = [Some(0), None].into_iter().chain((40..100).rev().map(Some)).collect();
    let world = through_a_handover(&former, 0);
    assert_eq!(world.repeats(), 0.0);

    let mut world = World::new(4, 0);
    world.offer(1, 5000);
    world.regroup(&[None, Some(3), Some(2), Some(0), Some(1)]);
    world.drain();
    assert_eq!(world.repeats(), 0.0);
    assert!(world.latency_ms(1.0, 4000) < 900);
}

#[test]
fn transfers_at_a_validator_that_leaves_move_at_once() {
    for seed in SEEDS {
        let former: Vec<_> = (33..100).map(Some).chain([None; 20]).collect();
        let world = through_a_handover(&former, seed);
        assert!(world.latency_ms(1.0, 4000) < 3000, "{}", world.latency_ms(1.0, 4000));
    }
}
