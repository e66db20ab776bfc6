//! Looking into the archive whenever execution stands still (A3).
//!
//! It does not matter why the folder lacks something: the archive was away or slow at the start, the
//! folder was restored, or objects were copied in later. A [`trial`] finds any block, batch, vote,
//! seal or handover that the archive would add.

use std::time::Duration;

use tidewater_history::Archive;
use tidewater_protocol::{CutNumber, Height};
use tidewater_storage::Error;

use crate::doubts::Doubts;
use crate::shared::Shared;
use crate::take_up::{Finding, trial};

const INTERVAL: Duration = Duration::from_secs(10);
/// If a start has failed on an archive that has seemed well ever since, the next may fail alike.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(300);

/// A trial reads whole endings, so it is repeated only if any of this has changed.
#[derive(PartialEq)]
struct Outline {
    seal: Option<CutNumber>,
    endings: Vec<(Height, String)>,
    has_next_handover: bool,
    durable_height: Height,
    damage_count: u64,
}

pub(super) struct Lookout {
    look_at: Duration,
    /// From when another start may follow. After one that has taken up the archive, the first look decides.
    retry_at: Option<Duration>,
    /// Whether the last call has read the archive.
    has_just_read: bool,
    /// How things stood at the last trial that found nothing.
    exhausted: Option<Outline>,
}

impl Lookout {
    pub fn new(shared: &Shared) -> Self {
        let retry_at = (!Doubts::must_replay(&shared.store)).then_some(Duration::ZERO);
        Self { look_at: Duration::ZERO, retry_at, has_just_read: false, exhausted: None }
    }

    /// Whether a new start would get further than this validator has.
    pub fn is_worth_a_start(&mut self, shared: &Shared, stands_still: bool, now: Duration) -> bool {
        // A read that took so long has hung, and may have outlasted the outage.
        if std::mem::take(&mut self.has_just_read) && self.look_at <= now + INTERVAL / 2 {
            self.retry_at = Some(now);
        }
        let is_due = (stands_still || self.retry_at.is_none()) && self.look_at <= now;
        let Some(archive) = shared.history.archive().filter(|_| is_due) else { return false };
        (self.look_at, self.has_just_read) = (now + INTERVAL, true);
        let has_more = self.has_more(shared, archive).unwrap_or(false);
        let retry_at = self.retry_at.get_or_insert(now + REST_AFTER_FAILURE);
        if !has_more {
            *retry_at = now;
        }
        has_more && stands_still && *retry_at <= now
    }

    fn has_more(&mut self, shared: &Shared, archive: &Archive) -> Result<bool, Error> {
        let Shared { store, history, .. } = shared;
        let outline = Outline {
            seal: archive.seals()?.next().transpose()?.map(|(cut, _)| cut),
            endings: archive.endings()?,
            has_next_handover: matches!(archive.handover(store.epoch().next()), Ok(Some(_))),
            durable_height: shared.durable.height(),
            damage_count: store.damage_count(),
        };
        // That start may also have left out a checkpoint or a replay. A bare mount point answers too.
        if shared.outlook.now().has_passed_over_archive {
            return Ok(outline.seal.is_some()
                || !outline.endings.is_empty()
                || archive.is_marked());
        }
        if self.exhausted.as_ref() == Some(&outline) {
            return Ok(false);
        }
        let (founders, undone) =
            (shared.durable.epochs().first().clone(), shared.outlook.now().undone);
        let finding = trial(store, history.table(), archive, founders, undone)?;
        self.exhausted = (finding == Finding::Nothing).then_some(outline);
        Ok(finding == Finding::More)
    }
}
