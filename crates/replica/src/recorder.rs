//! Hashing a batch's results, which needs no ledger. In a large block, another
//! thread does that while the executor applies the next batches.
//!
//! The executor never waits for that thread, which may be short of a core. At the end of the block
//! it does whatever is not done, even if the other has begun it.

use std::cell::OnceCell;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewater_history::{BatchRecord, EncodedLines};
use tidewater_ledger::ExecutedBatch;
use tidewater_protocol::LogEntry;

/// Fewer transfers take under half a millisecond, which is not worth waking a thread.
const GROUP_TRANSFERS: usize = 2_000;
/// A thread that is further behind gets no more.
const QUEUED_GROUPS: usize = 16;

type Recorded = (ExecutedBatch, BatchRecord);
type Group = Vec<Weak<Mutex<Stage>>>;

/// A batch that the ledger has applied.
pub(crate) struct Applied {
    pub entries: Vec<LogEntry>,
    pub lines: EncodedLines,
}

impl Applied {
    fn record(&self) -> Recorded {
        let batch = ExecutedBatch::of(self.entries.clone());
        let record = BatchRecord::of(&batch, &self.lines);
        (batch, record)
    }
}

#[derive(Default)]
enum Stage {
    Applied(Arc<Applied>),
    Recorded(Recorded),
    #[default]
    Taken,
}

#[derive(Default)]
pub(crate) struct Recorder {
    /// To the other thread, from the first large block on.
    groups: OnceCell<SyncSender<Group>>,
}

impl Recorder {
    /// Draws a block's batches on this thread, and gives what came of them, in order.
    pub fn record(
        &self,
        batches: impl Iterator<Item = Applied>,
    ) -> (Vec<ExecutedBatch>, Vec<BatchRecord>) {
        let (mut stages, mut offered, mut transfers) = (Vec::new(), 0, 0);
        for batch in batches {
            if transfers >= GROUP_TRANSFERS {
                let group = stages[offered..].iter().map(Arc::downgrade).collect();
                _ = self.groups.get_or_init(start_thread).try_send(group);
                (offered, transfers) = (stages.len(), 0);
            }
            transfers += batch.entries.len();
            stages.push(Arc::new(Mutex::new(Stage::Applied(batch.into()))));
        }
        // From the far end, so that the two threads meet only once.
        let recorded = Vec::from_iter(stages.into_iter().rev().map(|stage| take(&stage)));
        recorded.into_iter().rev().unzip()
    }
}

fn take(stage: &Mutex<Stage>) -> Recorded {
    let stage = std::mem::take(&mut *stage.lock());
    match stage {
        Stage::Applied(batch) => batch.record(),
        Stage::Recorded(recorded) => recorded,
        Stage::Taken => unreachable!("each is taken once"),
    }
}

fn record_ahead(stage: &Mutex<Stage>) {
    let batch = match &*stage.lock() {
        Stage::Applied(batch) => batch.clone(),
        _ => return,
    };
    let recorded = batch.record();
    *stage.lock() = Stage::Recorded(recorded);
}

/// It ends with its sender. If the system will not start it, the executor does without.
fn start_thread() -> SyncSender<Group> {
    let (sender, groups) = sync_channel::<Group>(QUEUED_GROUPS);
    let wanted = groups.into_iter().flatten().filter_map(|stage| stage.upgrade());
    let work = || wanted.for_each(|stage| record_ahead(&stage));
    _ = std::thread::Builder::new().name("results".into()).spawn(work);
    sender
}

#[cfg(test)]
mod tests {
    use tidewater_ledger::Line;
    use tidewater_protocol::{Position, TransferId};

    use super::*;

    #[test]
    fn the_results_are_the_same_whether_or_not_the_other_thread_ever_runs() {
        let lines = vec![Line::Applied(Default::default()); 500];
        let batch = |number: u8| {
            let (first, ids) = (Position(500 * u64::from(number)), [TransferId([number; 32]); 500]);
            let entries = ExecutedBatch::entries_of(first, ids, &lines);
            Applied { entries, lines: EncodedLines::new(&lines) }
        };
        let (sender, _never_read) = sync_channel(QUEUED_GROUPS);
        for recorder in [Recorder::default(), Recorder { groups: sender.into() }] {
            let (executed, records) = recorder.record((0..100).map(batch));
            let expected = (0..100).map(|number| batch(number).record().0.root());
            assert!(executed.iter().map(ExecutedBatch::root).eq(expected));
            assert_eq!(records.len(), 100);
        }
    }
}
