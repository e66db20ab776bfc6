//! What the node's archive threads and its slow scrub do. Only wide seeds have an archive, or
//! scrub more than a whole history needs (W15).

use std::time::Duration;

use tidewater_protocol::Timestamp;
use tidewater_replica::{Error, Keeper, Patrol};

use crate::surroundings::Surroundings;

const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// The node rests for a minute, which few runs last.
const ROUND_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Upkeep {
    scrub: Option<Patrol>,
    scrub_at: Timestamp,
}

impl Upkeep {
    pub fn step(&mut self, keeper: &Keeper, world: &mut Surroundings<'_>) -> Result<(), Error> {
        let scrub = self.scrub.get_or_insert_with(|| keeper.patrol());
        while scrub.spot_check()? {}
        if scrub.is_late() || (world.is_scrubbing && world.now() >= self.scrub_at) {
            let has_ended = scrub.step()?;
            self.scrub_at = world.now() + if has_ended { ROUND_INTERVAL } else { STEP_INTERVAL };
        }
        Ok(())
    }
}
