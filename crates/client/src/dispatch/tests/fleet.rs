//! One client beside each validator, and all of them after the same room.

use super::world::{Conduct, World};

const SIZE: usize = 16;
const FAULTY: usize = 5;

struct Fleet(Vec<World>);

impl Fleet {
    fn new() -> Self {
        let mut clients: Vec<_> = (0..SIZE).map(|seed| World::new(SIZE, seed as u64)).collect();
        let queues = clients[0].idle_at_us.clone();
        for (home, client) in clients.iter_mut().enumerate() {
            (client.home, client.idle_at_us) = (home, queues.clone());
        }
        Self(clients)
    }

    /// Every millisecond, with the clients taking turns at going first.
    fn run(&mut self, for_ms: usize, step: impl Fn(&mut World)) {
        for elapsed_ms in 0..for_ms {
            let (before, after) = self.0.split_at_mut(elapsed_ms % SIZE);
            after.iter_mut().chain(before).for_each(&step);
        }
    }
}

/// A third of the validators fail, nothing commits for 1.8 s, and the rest can carry 1.3 times the
/// load. Gives the worst of the clients' p99.
fn worst_p99_ms(conduct: Conduct) -> u64 {
    let mut fleet = Fleet::new();
    fleet.run(3000, |client| client.offer(1, 1));
    for client in &mut fleet.0 {
        client.conduct.fill(Conduct::Carries(1900));
        client.conduct[..FAULTY].fill(conduct);
        client.stalled_until_ms = 4800;
    }
    fleet.run(15_000, |client| client.offer(1, 1));
    fleet.run(15_000, World::step);
    let p99s_ms: Vec<_> = fleet.0.iter().map(|client| client.latency_ms(0.99, 3000)).collect();
    let repeats: Vec<_> = fleet.0.iter().map(|client| (client.repeats() * 100.0) as u32).collect();
    println!("p99 {p99s_ms:?} ms, repeats {repeats:?}%");
    assert!(fleet.0.iter().all(|client| client.endings.len() == 18_000));
    p99s_ms.into_iter().max().unwrap()
}

#[test]
fn those_whose_validator_died_get_their_share_of_the_room_that_is_left() {
    assert!(worst_p99_ms(Conduct::Silent) < 4000);
}

#[test]
fn those_whose_validator_forges_get_their_share_of_the_room_that_is_left() {
    assert!(worst_p99_ms(Conduct::Forges) < 4000);
}

#[test]
fn those_whose_validator_swallows_transfers_get_their_share_of_the_room_that_is_left() {
    assert!(worst_p99_ms(Conduct::Censors(100)) < 6000);
}
