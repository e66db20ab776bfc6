//! Making a stretch of executed history whole: after a join, or after damage.
//!
//! A sweep walks down from a height. A little ahead of itself it looks for what the disk lacks,
//! and reports it so that peers supply it. It passes a block only once it has read the block's
//! record, signatures and every batch. Id runs are never fetched: a run that is not whole is made
//! again from the batches below the block that sealed it, and checked against that block's record.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use tidewater_ledger::{Bucket, IdRun, fingerprint};
use tidewater_protocol::{Batch, Block, Height};
use tidewater_storage::Error;
use tidewater_validator::Missing;

use crate::record::{BatchPlace, Record, SealedRun};
use crate::shared::{Shared, unless_fatal};

/// How far ahead a sweep looks for blocks and signatures, and how much that may weigh.
const WINDOW_BLOCKS: usize = 128;
const WINDOW_ENTRIES: u64 = 2_000_000;
/// How much payload it wants at once. Kept small, because live traffic shares the links.
const WANTED_BYTES: u64 = 24 << 20;
/// How much it reads in one step, unless a single block is larger.
const STEP_BYTES: u64 = 8 << 20;

pub(crate) struct Sweep {
    /// Still to be passed. The sweep goes on below these while any run is open.
    heights: Range<Height>,
    /// The records of the next blocks to pass, newest first.
    window: VecDeque<Record>,
    open_runs: BTreeMap<Bucket, OpenRun>,
}

/// An id run that is being made again.
struct OpenRun {
    sealer: Height,
    expected: SealedRun,
    run: IdRun,
}

fn payload_bytes(block: &Block) -> u64 {
    block.certificates().iter().map(|it| u64::from(it.statement.size_bytes)).sum()
}

impl Sweep {
    pub fn over(heights: Range<Height>) -> Self {
        Self { heights, window: VecDeque::new(), open_runs: BTreeMap::new() }
    }

    /// What a sweep would have to cover, in order to finish this one's work.
    pub fn remaining(&self) -> Range<Height> {
        let sealers = self.open_runs.values().map(|open| open.sealer.next());
        self.heights.start..sealers.fold(self.heights.end, Height::max)
    }

    pub fn is_done(&self) -> bool {
        self.remaining().is_empty()
    }

    /// Passes a few blocks, and says whether there were any that it could pass.
    pub fn step(&mut self, shared: &Shared) -> Result<bool, Error> {
        self.extend_window(shared);
        let (start, mut read_bytes) = (self.heights.end, 0);
        while read_bytes < STEP_BYTES && !self.is_done() {
            let Some(size_bytes) = self.pass_block(shared)? else {
                self.report_missing(shared);
                return Ok(false);
            };
            read_bytes += size_bytes;
            if self.window.is_empty() {
                break;
            }
        }
        Ok(self.heights.end < start)
    }

    fn extend_window(&mut self, shared: &Shared) {
        let lowest = if self.open_runs.is_empty() { self.heights.start.0.max(1) } else { 1 };
        let entries = |record: &Record| u64::from(record.results.entry_count);
        let mut weight: u64 = self.window.iter().map(entries).sum();
        let below_window = self.heights.end.0 - self.window.len() as u64;
        for height in (lowest..below_window).rev().take(WINDOW_BLOCKS - self.window.len()) {
            if weight >= WINDOW_ENTRIES {
                break;
            }
            let Some(record) = shared.record(Height(height)) else { break };
            weight += entries(&record);
            self.window.push_back(record);
        }
    }

    /// Passes the next block if all of it is here, and says how much payload that was.
    fn pass_block(&mut self, shared: &Shared) -> Result<Option<u64>, Error> {
        let Some(record) = self.window.front() else { return Ok(None) };
        let Some(block) = shared.block(record.results.height) else { return Ok(None) };
        let is_stored = |digest| shared.store.has_batch(digest).unwrap_or(false);
        let mut digests = block.certificates().iter().map(|it| it.statement.digest());
        if !shared.has_signatures(&record.results) || !digests.all(is_stored) {
            return Ok(None);
        }
        let record = self.window.pop_front().expect("it was just looked at");
        let passed = self.read_block(shared, &record, &block);
        if !matches!(passed, Ok(true)) {
            self.forget_entries_of(&record);
            self.window.push_front(record);
            return passed.map(|_| None);
        }
        self.heights.end = block.height();
        Ok(Some(payload_bytes(&block)))
    }

    /// Reads every batch, and stores the runs that this block's ids complete.
    fn read_block(
        &mut self,
        shared: &Shared,
        record: &Record,
        block: &Arc<Block>,
    ) -> Result<bool, Error> {
        let sealer = record.results.height;
        for &expected in record.sealed.iter().filter(|_| sealer >= self.heights.start) {
            if !shared.store.has_ids(expected.bucket.0)? {
                let run = IdRun { bucket: expected.bucket, entries: Vec::new() };
                self.open_runs.insert(expected.bucket, OpenRun { sealer, expected, run });
            }
        }
        let mut places = record.places().peekable();
        for (index, certificate) in block.certificates().iter().enumerate() {
            let Some(batch) = shared.batch(certificate) else { return Ok(false) };
            if let Some(place) = places.next_if(|place| place.index == index) {
                self.gather_ids(record, place, &batch);
            }
        }
        self.store_complete_runs(shared)
    }

    fn gather_ids(&mut self, record: &Record, place: BatchPlace, batch: &Batch) {
        if self.open_runs.is_empty() {
            return;
        }
        let logged = record.batches[place.index].logged(batch);
        for (offset, (transfer, _)) in (0..).zip(logged) {
            if let Some(open) = self.open_runs.get_mut(&Bucket::at(transfer.deadline())) {
                open.run.entries.push((fingerprint(&transfer.id()), place.first_position + offset));
            }
        }
    }

    /// Undoes a pass that did not finish.
    fn forget_entries_of(&mut self, record: &Record) {
        let end = record.results.next_position();
        for open in self.open_runs.values_mut() {
            open.run.entries.retain(|&(_, position)| position >= end);
        }
    }

    fn store_complete_runs(&mut self, shared: &Shared) -> Result<bool, Error> {
        let is_complete = |open: &OpenRun| open.run.entries.len() == open.expected.length as usize;
        while let Some(open) = self.open_runs.values_mut().find(|open| is_complete(open)) {
            open.run.entries.sort_unstable();
            assert_eq!(SealedRun::of(&open.run), open.expected, "a run follows from the log");
            let bucket = open.run.bucket;
            if unless_fatal(shared.store.put_ids(bucket.0, &open.run.entries))?.is_none() {
                return Ok(false);
            }
            self.open_runs.remove(&bucket);
        }
        Ok(true)
    }

    fn report_missing(&self, shared: &Shared) {
        let mut wanted_bytes = 0;
        for record in &self.window {
            if !shared.has_signatures(&record.results) {
                shared.report(Missing::Signatures(record.results));
            }
            let Some(block) = shared.block(record.results.height) else { continue };
            for certificate in block.certificates() {
                let header = &certificate.statement;
                if wanted_bytes < WANTED_BYTES
                    && shared.store.has_batch(header.digest()).is_ok_and(|is_stored| !is_stored)
                {
                    wanted_bytes += u64::from(header.size_bytes);
                    shared.report(Missing::Batch(certificate.clone()));
                }
            }
        }
    }
}
