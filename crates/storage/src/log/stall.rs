//! A rebuild of the index that meets archived segments which keep giving errors (W10).
//!
//! It passes over them, and comes back to them in rounds. The errors may pass, and such a segment may
//! be the only copy. So it counts as lost only once all history has been checked without it. Until
//! then its records are out of reach and not absent, so W16 limits what that check fetches.

use tidewater_protocol::{BlockResults, Height, Timestamp};

use super::Log;
use super::noting::LONGEST_LIFETIME;
use crate::Error;
use crate::damage::ALL_HEIGHTS;
use crate::index::Index;
use crate::record::{Key, Kind};

/// The rebuild has stalled once so many rounds have failed. Sooner, every error that passes would
/// cost a check of all history.
const MOST_ROUNDS: u32 = 100;
/// About a minute, which a rebuild waits after a failure once a check is due. A read that times out
/// holds up the other readers of the archive, and with them the check.
const RESTING_STEPS: u32 = 600;

/// How the rebuild has fared since the index last lost a run.
#[derive(Default)]
pub(super) struct Stall {
    /// The last segment that this round has passed over.
    passed: Option<u64>,
    rounds: u32,
    resting_steps: u32,
    stage: Stage,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Trying,
    /// The segments may hold blocks that are not executed yet, and batches that no block names yet.
    /// By this block time there are none. An error that passes until then costs no check either.
    Outliving(Timestamp),
    /// A check covers only executed blocks, so it waits for this one, which was the newest.
    Executing(Height),
    Checking,
    /// History needs none of the segments that the index lacks.
    Checked,
}

impl Stall {
    /// The segment to read now, if any.
    pub fn next(&mut self, index: &Index) -> Option<u64> {
        if self.resting_steps > 0 {
            self.resting_steps -= 1;
            return None;
        }
        self.passed.and_then(|passed| index.newest_unindexed_below(passed)).or_else(|| {
            self.rounds = self.rounds.saturating_add(self.passed.take().is_some().into());
            index.newest_unindexed()
        })
    }

    fn pass_over(&mut self, segment: u64) {
        self.passed = Some(segment);
        if !matches!(self.stage, Stage::Trying | Stage::Outliving(_)) {
            self.resting_steps = RESTING_STEPS;
        }
    }
}

impl Log {
    /// A whole segment, unchecked. `None` if it counts as lost.
    pub(super) fn read_unless_lost(
        &self,
        segment: u64,
        stall: &mut Stall,
    ) -> Result<Option<Vec<u8>>, Error> {
        // This is asked first, because the archive's client rests after a read that timed out.
        let is_local = self.segments.is_local(self.volume.key(), segment);
        let checked = if is_local { Ok(()) } else { self.stamp.check() };
        let counts = !is_local && checked.is_ok();
        let read = || self.segments.read_all(segment, self.stamp.witness().filter(|_| counts));
        match read() {
            // An empty run would hide for good what is only out of reach (W11).
            Ok(None) => checked.and_then(|()| self.stamp.confirm(None, read)),
            Err(Error::Unavailable(_)) if counts && stall.stage == Stage::Checked => Ok(None),
            Err(error) if counts => {
                stall.pass_over(segment);
                Err(error)
            }
            outcome => outcome,
        }
    }

    /// Takes a stalled rebuild one stage further, if it can.
    pub fn watch_rebuild(
        &self,
        head: &BlockResults,
        durable: Height,
        now: Timestamp,
    ) -> Result<(), Error> {
        let executed = head.height.min(durable);
        // Like `maintain`, it never waits for a reader's scan.
        let Some(mut upkeep) = self.upkeep.try_lock() else { return Ok(()) };
        let stall = &mut upkeep.stall;
        if stall.rounds < MOST_ROUNDS || self.newest_unindexed().is_none() {
            return Ok(());
        }
        match stall.stage {
            // A batch's lifetime may begin after it was stored, but by less than another.
            Stage::Trying => stall.stage = Stage::Outliving(now + 2 * LONGEST_LIFETIME),
            Stage::Outliving(time) if time <= head.timestamp => {
                if let Some(newest) = self.newest_indexed_block()? {
                    stall.stage = Stage::Executing(newest.max(head.height));
                }
            }
            Stage::Executing(newest) if newest <= executed => {
                tracing::error!("archived segments stay unreadable; checking all history");
                self.damage.add_between(ALL_HEIGHTS);
                stall.stage = Stage::Checking;
            }
            Stage::Checking if self.damage.is_empty() => {
                (stall.stage, stall.resting_steps) = (Stage::Checked, 0);
            }
            _ => {}
        }
        Ok(())
    }

    /// This is for a clock that is behind. The part that the index lacks may hold newer ones.
    fn newest_indexed_block(&self) -> Result<Option<Height>, Error> {
        let blocks = Key::numbered(Kind::Block, 0)..=Key::last_of(Kind::Block);
        let search = self.state.read().index.search_last_own(&blocks);
        let (entries, _) = search.run(&self.archived_runs)?.all();
        Ok(entries.last().map(|entry| Height(entry.key.number())))
    }
}
