//! Scenarios after "Twins: BFT Systems Made Robust" (Bano et al., 2021).
//!
//! f validators each run twice from genesis, as honest code with one key, while the network is
//! split one way after another. The copies equivocate, forget and withhold without anyone having
//! thought of how. The paper fixes the leader and the split for each round. Here leaders are chosen
//! by the protocol, so splits go by time and cut through rounds.

use std::time::Duration;

use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use tidewater_protocol::ValidatorIndex;

use crate::event::HostId;

#[derive(Clone, Debug, Default)]
pub(crate) struct Twins {
    pub validators: Vec<ValidatorIndex>,
    /// One after another, from the start of the load.
    pub splits: Vec<Split>,
}

#[derive(Clone, Debug)]
pub(crate) struct Split {
    pub inside: Vec<HostId>,
    pub lasts: Duration,
}

impl Twins {
    pub fn draw(size: usize, length_s: f64, random: &mut ChaCha8Rng) -> Self {
        let everyone = (0..size as u16).map(ValidatorIndex);
        let validators = everyone.clone().sample(random, (size - 1) / 3);
        let mut honest: Vec<_> = everyone.filter(|it| !validators.contains(it)).collect();
        let mut twins = Self { validators, splits: Vec::new() };
        while twins.length().as_secs_f64() < 1.5 * length_s {
            honest.shuffle(random);
            // Mostly as even as can be, which leaves one side just a quorum and the other just short.
            let is_even = random.random_ratio(3, 4);
            let count =
                if is_even { honest.len() / 2 } else { random.random_range(0..=honest.len()) };
            let copies = twins
                .validators
                .iter()
                .map(|&it| HostId { validator: it, is_twin: random.random() });
            let inside =
                honest[..count].iter().map(|&it| HostId::first(it)).chain(copies).collect();
            let lasts = Duration::from_millis(50 << random.random_range(0..7));
            twins.splits.push(Split { inside, lasts });
        }
        twins
    }

    pub fn length(&self) -> Duration {
        self.splits.iter().map(|split| split.lasts).sum()
    }
}
