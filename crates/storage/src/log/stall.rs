//! A rebuild of the index that meets archived segments which keep giving errors (W10).
//!
//! It passes over them, and comes back to them in rounds. The errors may pass, and such a segment may
//! be the only copy. So it counts as lost only once all history has been checked without it. Until
//! then its records are out of reach and not absent, so W16 limits what that check fetches.

use tidewater_protocol::Height;

use super::Log;
use crate::Error;
use crate::damage::ALL_HEIGHTS;
use crate::index::Index;
use crate::record::{Key, Kind};

/// The rebuild has stalled once so many rounds have failed. Sooner, every error that passes would
/// cost a check of all history.
const MOST_ROUNDS: u32 = 100;
/// About a minute, which a stalled rebuild waits after a failure. A read that times out holds up the
/// other readers of the archive, and with them the check.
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
        if self.stage != Stage::Trying {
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
        let counts =
            !self.segments.is_local(self.volume.key(), segment) && self.does_archive_answer();
        match self.segments.read_all(segment) {
            // An empty run would hide for good what is only out of reach (W11).
            Ok(None) => self.stamp.check().map(|()| None),
            Err(Error::Unavailable(_)) if counts && stall.stage == Stage::Checked => Ok(None),
            Err(error) if counts => {
                stall.pass_over(segment);
                Err(error)
            }
            read => read,
        }
    }

    /// Takes a stalled rebuild one stage further, if it can.
    pub fn watch_rebuild(&self, executed: Height) -> Result<(), Error> {
        let stall = &mut self.upkeep.lock().stall;
        if stall.rounds < MOST_ROUNDS || self.newest_unindexed().is_none() {
            return Ok(());
        }
        match stall.stage {
            Stage::Trying => {
                stall.stage = self.newest_indexed_block()?.map_or(Stage::Trying, Stage::Executing);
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

    /// The last segment never leaves, so the part that the index lacks is older.
    fn newest_indexed_block(&self) -> Result<Option<Height>, Error> {
        let blocks = Key::numbered(Kind::Block, 0)..=Key::last_of(Kind::Block);
        let search = self.state.read().index.search_last_own(&blocks);
        let (entries, _) = search.run(&self.archived_runs)?.all();
        Ok(entries.last().map(|entry| Height(entry.key.number())))
    }
}
