//! Watching for the return of an archive that the start had to do without.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewater_history::{Archive, Remote};
use tidewater_storage::Error;

use crate::shared::Shared;

const INTERVAL: Duration = Duration::from_secs(10);
/// If a start has failed on an archive that has seemed well ever since, the next may fail alike.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct Lookout {
    look_at: Duration,
    /// From when another start may follow one that has waited for the archive in vain.
    retry_at: Option<Duration>,
    /// Whether the last call has read the archive.
    has_just_read: bool,
}

impl Lookout {
    /// Whether a new start might get further than this validator has.
    pub fn is_worth_a_start(&mut self, shared: &Shared, stands_still: bool, now: Duration) -> bool {
        // A read that took so long has hung, and may have outlasted the outage.
        if std::mem::take(&mut self.has_just_read) && self.look_at <= now + INTERVAL / 2 {
            self.retry_at = Some(now);
        }
        let has_missed = shared.has_missed_archive.load(Relaxed);
        let has_passed_over = shared.has_passed_over_archive.load(Relaxed);
        let is_due = match has_missed {
            true => stands_still || self.retry_at.is_none(),
            false => stands_still && (has_passed_over || shared.may_be_restored.load(Relaxed)),
        };
        let Some(archive) = shared.archive().filter(|_| is_due && self.look_at <= now) else {
            return false;
        };
        self.look_at = now + INTERVAL;
        if !has_missed {
            return is_in_reach(archive)
                && (has_passed_over || leads_further(archive, shared).unwrap_or(false));
        }
        self.has_just_read = true;
        let is_well = is_in_reach(archive) && read_newest_objects(archive).is_ok();
        let retry_at = self.retry_at.get_or_insert(now + REST_AFTER_FAILURE);
        if !is_well {
            *retry_at = now;
        }
        is_well && stands_still && *retry_at <= now
    }
}

/// A bare mount point answers too, but has neither a seal nor the marker.
fn is_in_reach(archive: &Archive) -> bool {
    archive.seals().is_ok_and(|mut seals| seals.next().is_some() || archive.is_marked())
}

fn leads_further(archive: &Archive, shared: &Shared) -> Result<bool, Error> {
    let sealed = archive.seals()?.next().transpose()?.map(|(cut, _)| cut);
    Ok(sealed > shared.store.newest_seal().map(|it| it.statement.seal.cut)
        || archive.endings()?.iter().any(|(height, _)| *height > shared.executed_height()))
}

/// Reads may fail while listings work.
fn read_newest_objects(archive: &Archive) -> Result<(), Error> {
    let seal = archive.seals()?.next().transpose()?.map(|(_, name)| name);
    let ending = archive.endings()?.into_iter().next().map(|(_, name)| name);
    seal.iter().chain(&ending).flat_map(|name| archive.items(name)).try_for_each(|it| it.map(drop))
}
