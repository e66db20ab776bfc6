//! The blocks just ahead of a sweep, for which all that is lacking is already on its way.
//!
//! Records, blocks and batches can only be asked for one after the other, and each takes a round
//! trip or two. The window is long enough to keep all of them in flight at once. The validator
//! keeps trying, but forgets all reports at a handover, so they are repeated now and then.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewater_protocol::{Block, Certificate, Height};
use tidewater_validator::Missing;

use crate::record::Record;
use crate::shared::Shared;

const MAX_BLOCKS: usize = 1_024;
/// About 25 MB of records.
const MAX_ENTRIES: u64 = 4_000_000;
/// How many blocks the window grows by in a step. The validator must sign each block whose
/// signatures are missing, so that work is spread out.
const BLOCKS_PER_STEP: usize = 128;
/// How much payload is asked for at once. Kept small, because live traffic shares the links.
const WANTED_BYTES: u64 = 48 << 20;
const WANTED_BATCHES: usize = 8_192;
/// After this many steps at one block, reports are taken to have been lost.
const STUCK_AFTER_STEPS: u32 = 20;
/// Blocks and batches are reported again after this many steps, whatever the progress.
const REPEAT_AFTER_STEPS: u32 = 20;

pub(super) struct Window {
    /// Newest first.
    records: VecDeque<Record>,
    /// The height above the next record to take.
    end: Height,
    /// The payload's size for each of the first records, whose batches have been asked for.
    wanted_bytes: VecDeque<u64>,
    steps_at_first: u32,
    steps_since_repeat: u32,
    /// The lowest block whose batches have been read ahead, after damage.
    probed: Height,
}

pub(super) fn payload_bytes(block: &Block) -> u64 {
    block.certificates().iter().map(|it| u64::from(it.statement.size_bytes)).sum()
}

fn is_stored(shared: &Shared, certificate: &Certificate) -> bool {
    shared.store.has_batch(certificate.statement.digest()).unwrap_or(false)
}

impl Window {
    pub fn below(end: Height) -> Self {
        Self {
            records: VecDeque::new(),
            end,
            wanted_bytes: VecDeque::new(),
            steps_at_first: 0,
            steps_since_repeat: 0,
            probed: end,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// Looks further ahead, down to `lowest` at most, and reports what is lacking there.
    pub fn advance(&mut self, shared: &Shared, lowest: Height) {
        self.steps_at_first += 1;
        if self.steps_at_first > STUCK_AFTER_STEPS {
            *self = Self::below(self.end + self.records.len() as u64);
        }
        self.steps_since_repeat += 1;
        if self.steps_since_repeat > REPEAT_AFTER_STEPS {
            self.steps_since_repeat = 0;
            for record in self.records.range(self.wanted_bytes.len()..) {
                shared.block(record.results.height); // Reports it if it is not here.
            }
            self.wanted_bytes.clear();
        }
        self.want_blocks(shared, lowest.max(Height(1)));
        self.want_batches(shared);
    }

    fn want_blocks(&mut self, shared: &Shared, lowest: Height) {
        let entries = |record: &Record| u64::from(record.results.entry_count);
        let mut weight: u64 = self.records.iter().map(entries).sum();
        let room = BLOCKS_PER_STEP.min(MAX_BLOCKS - self.records.len());
        for height in (lowest.0..self.end.0).rev().take(room).map(Height) {
            if weight >= MAX_ENTRIES {
                break;
            }
            let Some(record) = shared.stored_record(height) else {
                let unfilled = shared.unfilled.lock().clone();
                let lowest = if unfilled.contains(&height) { unfilled.start } else { lowest };
                // Two in a row are probably a stretch, and one reply can bring a thousand.
                let is_alone = height == lowest || shared.stored_record(height - 1).is_some();
                return shared.report_lost_records(if is_alone { height } else { lowest }..=height);
            };
            if !shared.has_signatures(&record.results) {
                shared.report(Missing::Signatures(record.results));
            }
            shared.block(height); // Reports it if it is not here.
            (weight, self.end) = (weight + entries(&record), height);
            self.records.push_back(record);
        }
    }

    fn want_batches(&mut self, shared: &Shared) {
        let asked = self.records.range(..self.wanted_bytes.len());
        let mut batches: usize = asked.map(|record| record.batches.len()).sum();
        let mut bytes: u64 = self.wanted_bytes.iter().sum();
        while bytes < WANTED_BYTES
            && batches < WANTED_BATCHES
            && shared.has_room_to_report()
            && let Some(record) = self.records.get(self.wanted_bytes.len())
            && let Some(block) = shared.block(record.results.height)
        {
            let lacking = block.certificates().iter().filter(|it| !is_stored(shared, it));
            lacking.for_each(|certificate| shared.report(Missing::Batch(certificate.clone())));
            self.wanted_bytes.push_back(payload_bytes(&block));
            (bytes, batches) = (bytes + payload_bytes(&block), batches + record.batches.len());
        }
    }

    /// The index lists a batch that has been lost since. Where one is, more may be, and finding
    /// each in its turn would cost a round trip. So this reads all that have been asked for.
    pub fn report_unreadable(&mut self, shared: &Shared) {
        let asked = self.records.range(..self.wanted_bytes.len()).map(|it| it.results.height);
        for height in asked.take_while(|_| shared.has_room_to_report()) {
            if height < self.probed
                && let Some(block) = shared.block(height)
            {
                block.certificates().iter().for_each(|it| drop(shared.batch(it)));
                self.probed = height;
            }
        }
    }

    /// The next block to pass, once nothing of it is lacking.
    pub fn first_if_stored(&self, shared: &Shared) -> Option<(&Record, Arc<Block>)> {
        let record =
            self.records.front().filter(|record| shared.has_signatures(&record.results))?;
        let block = shared.block(record.results.height)?;
        block.certificates().iter().all(|it| is_stored(shared, it)).then_some((record, block))
    }

    pub fn pass(&mut self) {
        self.records.pop_front();
        self.wanted_bytes.pop_front();
        self.steps_at_first = 0;
    }
}
