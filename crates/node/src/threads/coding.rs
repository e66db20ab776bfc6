//! The threads of coded history.

use std::time::{Duration, Instant};

use tidewater_replica::{Coder, CodingWork};
use tidewater_validator::{Input, Missing};

use super::Stop;
use crate::parts::Parts;

const INTERVAL: Duration = Duration::from_millis(100);
/// How long a read waits for its next page: enough to ask everyone else if the first are silent.
const PATIENCE: Duration = Duration::from_secs(4);

pub(crate) fn code(parts: &Parts, mut coder: Coder) -> Result<(), Stop> {
    let (Parts { mailboxes, metrics, .. }, started) = (parts, Instant::now());
    loop {
        match coder.step(started.elapsed()) {
            Ok(work) => {
                metrics.dropped_chunks.inc_by((work == CodingWork::Dropped).into());
                mailboxes.rest(INTERVAL * u32::from(work == CodingWork::None))?;
            }
            Err(error) if error.is_fatal() => return Err(error.into()),
            Err(error) => {
                // Stopping cuts a request short, and that is no failure of the archive.
                mailboxes.rest(Duration::ZERO)?;
                metrics.coding_failures.inc();
                tracing::warn!(%error, "cannot store pieces or drop a copy; the copies stay");
            }
        }
    }
}

/// Tells the core whom to ask for the pieces that readers and repair wait for.
pub(crate) fn gather(parts: &Parts) -> Result<(), Stop> {
    let (gatherer, started) = (parts.queries.reader.history().gatherer(), Instant::now());
    gatherer.set_patience(PATIENCE);
    loop {
        gatherer.wait_for_news(INTERVAL);
        for (member, request) in gatherer.take_requests(started.elapsed()) {
            parts.mailboxes.tell_core(Input::Missing(Missing::Slices(member, request)));
        }
        parts.mailboxes.rest(Duration::ZERO)?;
    }
}
