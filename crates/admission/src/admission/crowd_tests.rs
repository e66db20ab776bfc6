//! D1 among many clients, of which each gets only a few transfers through.

use tidewater_testkit::{START, TestNetwork};

use super::*;

/// What share of the light clients' transfers is taken, if as many clients ask for twenty times as
/// much. The light ones want a quarter of the room.
fn light_share(clients: u64) -> f64 {
    let mut admission = Admission::new(Limits::default());
    let transfer = TestNetwork::new(1).transfer(0, 1, 5);
    let (size_bytes, mut queued, mut taken) = (Room::bytes_for(&transfer) as i64, 0, 0);
    let (rounds, (retry_after, horizon)) = (2_000, Default::default());
    for round in 0..rounds {
        let heavy = (0..20).map(|index| clients + (round * 20 + index) % clients);
        for client in heavy.chain([round % clients]) {
            let (free_bytes, reserve_bytes) = ((15 - queued) * size_bytes, 15 * size_bytes as u64);
            admission.on_room(
                Room { free_bytes, reserve_bytes, retry_after, horizon, needed_at: Uptime(0) },
                None,
            );
            admission.submit(
                START.into(),
                ClientId(client),
                (),
                vec![(transfer.id(), transfer.clone())],
            );
            if admission.queue.used_bytes() > 0 {
                (queued, taken) = (queued + 1, taken + u64::from(client < clients));
            }
            (admission.queue, admission.actions) = (Queue::new(GROUP_TRANSFERS), Vec::new());
        }
        if round % 6 == 0 {
            queued = (queued - 24).max(0);
        }
        if round % 14 == 0 {
            admission.shares.sweep();
        }
    }
    taken as f64 / rounds as f64
}

#[test]
fn d1_light_clients_get_through_however_many_heavy_ones_there_are() {
    assert!(light_share(1) >= 0.95, "{}", light_share(1));
    let share = light_share(100);
    assert!(share >= 0.95, "light clients get only {share}");
}
