//! Telling the validator how history stands, without waiting for any other worker (W15).
//!
//! A step of repair can take minutes, as when the archive hangs. Any thread may find damage
//! meanwhile, and nobody must count on this copy from then on.

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::Height;
use tidewater_validator::{Input, Missing};

use crate::pulses::Pulses;
use crate::repair::is_overdue;
use crate::shared::Shared;
use crate::uncut::LONGEST_CUT;

/// Says how much history is lacking, and which parts peers should be asked for.
pub struct Tally {
    shared: Arc<Shared>,
    pulses: Arc<Pulses>,
    /// What the validator was last told.
    told_blocks: Option<u64>,
    told_turn: u64,
    told_headroom: f64,
    /// The block up to which the start had to replay chunks, if it could not.
    unreplayed: Option<Height>,
    /// Whether repair or the scrub hangs.
    is_hung: bool,
}

impl Tally {
    pub(crate) fn new(
        shared: Arc<Shared>,
        pulses: Arc<Pulses>,
        unreplayed: Option<Height>,
    ) -> Self {
        let (told_blocks, told_turn, told_headroom) = (None, 0, 1.0);
        Self { shared, pulses, told_blocks, told_turn, told_headroom, unreplayed, is_hung: false }
    }

    /// History is not whole while repair or the scrub hangs, as on a read that never ends. Call it every few seconds.
    /// `now` is by any clock that never goes back.
    pub fn watch_repair(&mut self, now: Duration) {
        let was_hung = std::mem::replace(&mut self.is_hung, self.pulses.is_any_hung(now));
        if self.is_hung && !was_hung {
            tracing::error!("the check of history hangs, so it is not whole");
            self.shared.doubts.on_stuck();
        }
    }

    /// What the validator must be told, in this order. Call it about ten times a second. It waits
    /// for up to `patience`, but no longer once a part is wanted.
    pub fn take_news(&mut self, patience: Duration) -> Vec<Input> {
        let wanted = self.shared.history.peers().take_wanted(patience).into_iter();
        let mut news = Vec::from_iter(wanted.map(Missing::Part).map(Input::Missing));
        // Before the count, which then holds all that this review has found.
        let (_, met) = self.shared.doubts.demands();
        let blocks = self.lacking_blocks();
        if self.told_blocks.replace(blocks) != Some(blocks) {
            news.push(Input::Refill(blocks));
        }
        if std::mem::replace(&mut self.told_turn, met.turn) != met.turn {
            news.push(Input::Reviewed(met.turn));
        }
        // After a start that was impatient, the next would be so too.
        let is_freed = self.unreplayed > Some(self.shared.executed_height())
            && !self.shared.outlook.now().has_passed_over_archive
            && self.has_all_blocks()
            && !self.shared.store.is_full();
        let has_fetched = self.shared.findings.read().restart_below > self.shared.executed_height();
        if self.unreplayed.take_if(|_| is_freed).is_some() || has_fetched {
            news.push(Input::Restartable);
        }
        let headroom = self.headroom();
        if std::mem::replace(&mut self.told_headroom, headroom).min(headroom) < 1.0 {
            news.push(Input::Headroom(headroom));
        }
        news
    }

    /// C13: all, until the write log has taken half of the room that it could, and none when it has all.
    fn headroom(&self) -> f64 {
        let store = &self.shared.store;
        let log_bytes = store.segments().len().max(1) as u64 * store.options().segment_bytes;
        let free_bytes = store.available_bytes().unwrap_or(u64::MAX);
        let room_bytes = free_bytes.saturating_sub(store.reserved_bytes());
        (room_bytes as f64 / log_bytes as f64).min(1.0).powi(2)
    }

    /// A replay needs no more. It makes the state again that the archive or a join may lack.
    fn has_all_blocks(&self) -> bool {
        !self.is_log_lacking() && self.shared.doubts.first_unsound_cut() == u64::MAX
    }

    fn is_log_lacking(&self) -> bool {
        self.shared.outlook.now().mended_damage != Some(self.shared.store.damage_count())
    }

    /// About how many blocks must be fetched or checked before history is whole.
    pub fn lacking_blocks(&self) -> u64 {
        let Shared { history, doubts, findings, .. } = &*self.shared;
        let is_archive_lacking = history.standing().lacks_more_than_copies();
        let is_cut_overdue = self.shared.uncut.read().cutters_lag() >= LONGEST_CUT;
        let has_own_past = findings.read().own_past.is_some();
        let is_unsure = self.is_log_lacking()
            || is_archive_lacking
            || is_cut_overdue
            || self.is_hung
            || has_own_past
            || is_overdue(&self.shared);
        doubts.collect(history);
        let uncoded_cuts = self.shared.uncoded_cuts();
        doubts.lacking_blocks().max(is_unsure.into()).max(uncoded_cuts)
    }
}
