//! Small machines that are offered more than they carry. Receipts take seconds, and transfers have eight.

use std::time::Duration;

use tidewater_protocol::Parameters;

use super::world::{Conduct, World};
use crate::Failure;
use tidewater_rpc::Refusal;

const LIFETIME_MS: u64 = 8_000;

/// The client offers 1,000 a second for 40 s, and only its preferred validator has any room.
fn crowd(parameters: &Parameters, capacity_per_s: u64, arrange: impl FnOnce(&mut World)) -> World {
    let mut world = World::with_parameters(4, 0, parameters);
    world.conduct.fill(Conduct::Refuses(Refusal::busy(Duration::from_millis(200))));
    (world.conduct[0], world.lifetime_ms) = (Conduct::Carries(capacity_per_s), LIFETIME_MS);
    arrange(&mut world);
    world.offer(1, 40_000);
    world.drain();
    world
}

/// The excess is too small to count as an overload (F16).
#[test]
fn f6_a_lasting_backlog_does_not_send_each_transfer_at_its_last_moment() {
    let world = crowd(&Parameters::for_committee_of(4), 830, |it| it.latency_ms = 1_000..3_500);
    let is_late = |ending: &&Result<u64, Failure>| match ending {
        Ok(latency_ms) => *latency_ms > LIFETIME_MS,
        Err(failure) => matches!(failure, Failure::Unanswered),
    };
    let late = world.endings.values().filter(is_late).count();
    assert!(late < 40, "{late} of 40,000 were sent too late");
    assert!(world.endings.values().flatten().count() > 38 * 830);
}

#[test]
fn f16_an_overload_is_noticed_although_receipts_come_only_every_two_seconds() {
    let (batch_interval_ms, block_interval_ms) = (2_000, 2_000);
    let parameters =
        Parameters { batch_interval_ms, block_interval_ms, ..Parameters::for_committee_of(4) };
    let world = crowd(&parameters, 600, |it| {
        it.block_interval_ms = 2_000;
        it.offer(2, 10_000);
    });
    let settled =
        world.failed_at_ms.iter().filter(|(number, _)| (15_000..35_000).contains(*number));
    let longest_ms = settled.map(|(number, at_ms)| at_ms - world.submitted_at_ms[*number]).max();
    assert!(longest_ms.is_some_and(|it| it < 1_000), "a refusal took {longest_ms:?} ms");
}
