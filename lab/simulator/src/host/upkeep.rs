//! What the node's threads for repair, the scrub and the archive do. Only wide seeds have an archive,
//! or scrub.

use std::sync::Arc;

use tidewater_history::pieces::Gatherer;
use tidewater_history::{Archive, Archiver, Work};
use tidewater_protocol::Timestamp;
use tidewater_replica::{Coder, CodingWork, Error, Repairer, Replica, Scrubber, Tally};
use tidewater_storage::Store;
use tidewater_validator::{Input, Missing};

use crate::event::HostId;
use crate::surroundings::Surroundings;

/// These threads run beside the keeper, and do not wait for its pauses.
const STEPS_AT_ONCE: usize = 16;

pub struct Upkeep {
    pub tally: Tally,
    repairer: Repairer,
    scrubber: Scrubber,
    coder: Coder,
    gatherer: Arc<Gatherer>,
    archiver: Option<Archiver>,
    started_at: Timestamp,
}

impl Upkeep {
    pub fn new(
        store: &Store,
        Replica { keeper, reader, .. }: &Replica,
        archive: Option<Arc<Archive>>,
        started_at: Timestamp,
    ) -> Self {
        let local_bytes = store.options().kept_segments as u64 * store.options().segment_bytes;
        let history = reader.history().clone();
        Self {
            tally: keeper.tally(),
            repairer: keeper.repairer(),
            scrubber: keeper.scrubber(1),
            coder: keeper.coder(),
            gatherer: history.gatherer().clone(),
            archiver: archive.map(|it| Archiver::new(it, history, store.clone(), local_bytes)),
            started_at,
        }
    }

    /// Whom the validator must ask for pieces.
    pub fn take_requests(&self, now: Timestamp) -> Vec<Input> {
        let requests = self.gatherer.take_requests(now.since(self.started_at)).into_iter();
        requests.map(|(member, request)| Input::Missing(Missing::Slices(member, request))).collect()
    }

    pub fn step(&mut self, host: HostId, world: &mut Surroundings<'_>) -> Result<(), Error> {
        let now = world.now().since(self.started_at);
        for _ in 0..STEPS_AT_ONCE {
            let work = match self.archiver.as_ref().map_or(Ok(Work::None), |it| it.step(now)) {
                Err(error) if !error.is_fatal() => {
                    world.detail(host, format_args!("cannot archive: {error}"));
                    Work::None
                }
                work => work?,
            };
            world.meter.count("moves to the archive", (work == Work::Deleted).into());
            let coding = match self.coder.step(now) {
                Err(error) if !error.is_fatal() => {
                    world.detail(host, format_args!("cannot code: {error}"));
                    CodingWork::None
                }
                work => work?,
            };
            world.meter.count("copies dropped", (coding == CodingWork::Dropped).into());
            let has_scrubbed = world.is_scrubbing && self.scrubber.step(now)?;
            if !self.repairer.step(now)?
                && !has_scrubbed
                && work == Work::None
                && coding == CodingWork::None
            {
                break;
            }
        }
        Ok(())
    }
}
