//! The threads that fill the archive. One connection to an object store is too slow.

use std::time::{Duration, Instant};

use tidewater_history::Work;

use super::Stop;
use crate::parts::Parts;

const IDLE_REST: Duration = Duration::from_millis(500);
/// How soon a new archive gets the record of a loss that was accepted in this epoch.
const LOSS_INTERVAL: Duration = Duration::from_secs(2);
/// How often the archive must show its marker. The alert needs a failure in every ten minutes.
const MARKER_INTERVAL: Duration = Duration::from_secs(10);

/// All of them count their time from `began`.
pub(crate) fn archive(parts: &Parts, began: Instant) -> Result<(), Stop> {
    let Parts { mailboxes, metrics, archiving, .. } = parts;
    loop {
        let marked = archiving.require_marker_every(MARKER_INTERVAL, began.elapsed());
        match marked.and_then(|()| archiving.archiver.step(began.elapsed())) {
            Ok(Work::None) => mailboxes.rest(IDLE_REST)?,
            Ok(work) => {
                metrics.archived_segments.inc_by((work == Work::Copied).into());
                mailboxes.rest(Duration::ZERO)?;
            }
            Err(error) if error.is_fatal() => return Err(error.into()),
            Err(error) => {
                // Stopping cuts a request short, and that is no failure of the archive.
                mailboxes.rest(Duration::ZERO)?;
                metrics.archive_failures.inc();
                tracing::warn!(%error, "cannot archive; the chunks that are local stay there");
            }
        }
    }
}

/// A chunk that is still being fetched fails it too, and the archiver tells of an archive that is down.
pub(crate) fn put_up_signposts(parts: &Parts) -> Result<(), Stop> {
    let mut loss_due_at = Instant::now();
    loop {
        if let Some(loss) = parts.seat().loss.as_ref().filter(|_| loss_due_at <= Instant::now()) {
            loss.keep_archived(&parts.identity, &*parts.archiving.objects);
            loss_due_at = Instant::now() + LOSS_INTERVAL;
        }
        let step = parts.archiving.signposts.step();
        let step = step.inspect_err(|error| tracing::debug!(%error, "cannot make signposts yet"));
        parts.mailboxes.rest(if matches!(step, Ok(true)) { Duration::ZERO } else { IDLE_REST })?;
    }
}
