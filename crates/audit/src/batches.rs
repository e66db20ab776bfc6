//! Fetching and checking batches ahead of their execution, on every core.

use std::collections::VecDeque;

use rayon::prelude::*;
use tidewater_ledger::Instruction;
use tidewater_protocol::{Batch, BatchDigest, BatchHeader, Committee};

use crate::{Finding, Source};

/// How much is fetched before it is checked together. This bounds an audit's memory.
const WINDOW_BYTES: usize = 32 << 20;
const WINDOW_BATCHES: usize = 1024;
/// About so many transfers have their signatures checked together. Fewer would cost more each.
const GROUP_TRANSFERS: usize = 1024;

/// The instructions of some ordered batches, in order. A flaw comes out at its own batch's
/// turn, however early it was found, so that it is blamed on the right block.
pub struct CheckedBatches<'a> {
    committee: &'a Committee,
    unfetched: &'a [&'a BatchHeader],
    checked: VecDeque<Result<Vec<Instruction>, Finding>>,
}

impl<'a> CheckedBatches<'a> {
    pub fn new(committee: &'a Committee, headers: &'a [&'a BatchHeader]) -> Self {
        Self { committee, unfetched: headers, checked: VecDeque::new() }
    }

    /// The next batch. There must be one, and no earlier call may have failed.
    pub fn next(&mut self, source: &mut dyn Source) -> Result<Vec<Instruction>, Finding> {
        if self.checked.is_empty() {
            let mut batches = Vec::new();
            let shortfall = self.fetch_window(source, &mut batches).err();
            self.unfetched = &self.unfetched[batches.len()..];
            let transfers: usize =
                batches.iter().map(|it| it.header().transfer_count as usize).sum();
            let groups =
                batches.par_chunks((batches.len() * GROUP_TRANSFERS / transfers.max(1)).max(1));
            let checked = groups.flat_map_iter(|group| check_group(self.committee, group));
            self.checked.extend(checked.collect::<Vec<_>>());
            self.checked.extend(shortfall.map(Err));
        }
        self.checked.pop_front().expect("a batch is left")
    }

    fn fetch_window(
        &self,
        source: &mut dyn Source,
        batches: &mut Vec<Batch>,
    ) -> Result<(), Finding> {
        let window = self.unfetched.iter().take(WINDOW_BATCHES);
        let digests: Vec<BatchDigest> = window.map(|header| header.digest()).collect();
        let mut size_bytes = 0;
        while size_bytes < WINDOW_BYTES && batches.len() < digests.len() {
            let wanted = &digests[batches.len()..];
            let count_before = batches.len();
            let given =
                source.batches(wanted).map_err(Finding::Unreadable)?.into_iter().zip(wanted);
            for (batch, _) in given.take_while(|(batch, digest)| batch.digest() == **digest) {
                size_bytes += batch.payload().len();
                batches.push(batch);
            }
            if batches.len() == count_before {
                return Err(Finding::MissingBatch(wanted[0]));
            }
        }
        Ok(())
    }
}

fn check_group(committee: &Committee, group: &[Batch]) -> Vec<Result<Vec<Instruction>, Finding>> {
    let are_sound = group.iter().all(|batch| batch.check_fields(committee).is_ok())
        && committee.verifier().verify_batches(&Vec::from_iter(group));
    let check = |batch| {
        if are_sound { Ok(Instruction::all_of(batch)) } else { check_batch(committee, batch) }
    };
    group.iter().map(check).collect()
}

fn check_batch(committee: &Committee, batch: &Batch) -> Result<Vec<Instruction>, Finding> {
    let checked = batch.check_fields(committee).and_then(|()| batch.check_signatures(committee));
    checked.map_err(|error| Finding::Batch(batch.digest(), error))?;
    Ok(Instruction::all_of(batch))
}
