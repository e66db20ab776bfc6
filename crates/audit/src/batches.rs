//! Fetching and checking batches ahead of their execution, on every core.

use std::collections::VecDeque;

use rayon::prelude::*;
use tidewater_ledger::Instruction;
use tidewater_protocol::{Batch, BatchDigest, Certificate, Committee};

use crate::{Finding, Source};

/// How much is fetched before it is checked together. This bounds an audit's memory.
const WINDOW_BYTES: usize = 32 << 20;
const WINDOW_BATCHES: usize = 1024;
/// Certificates are checked this many at once, which is much cheaper than one by one.
const CERTIFICATES_PER_CHECK: usize = 16;

/// The instructions of some certified batches, in order. A flaw comes out at its own batch's
/// turn, however early it was found, so that it is blamed on the right block.
pub struct CheckedBatches<'a> {
    committee: &'a Committee,
    unfetched: &'a [&'a Certificate],
    checked: VecDeque<Result<Vec<Instruction>, Finding>>,
}

impl<'a> CheckedBatches<'a> {
    pub fn new(committee: &'a Committee, certificates: &'a [&'a Certificate]) -> Self {
        Self { committee, unfetched: certificates, checked: VecDeque::new() }
    }

    /// The next batch. There must be one, and no earlier call may have failed.
    pub fn next(&mut self, source: &mut dyn Source) -> Result<Vec<Instruction>, Finding> {
        if self.checked.is_empty() {
            let mut batches = Vec::new();
            let shortfall = self.fetch_window(source, &mut batches).err();
            let certificates =
                self.unfetched.split_off(..batches.len()).expect("no more were fetched");
            self.checked.extend(self.check(certificates, &batches));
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
        let digests: Vec<BatchDigest> =
            window.map(|certificate| certificate.statement.digest()).collect();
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

    fn check(
        &self,
        certificates: &[&Certificate],
        batches: &[Batch],
    ) -> Vec<Result<Vec<Instruction>, Finding>> {
        let committee = self.committee;
        let groups = certificates
            .par_chunks(CERTIFICATES_PER_CHECK)
            .zip(batches.par_chunks(CERTIFICATES_PER_CHECK));
        let check_group = |(certificates, batches): (&[&Certificate], &[Batch])| {
            let are_all_good =
                Certificate::check_all(certificates.iter().copied(), committee).is_ok();
            let check_one = |(certificate, batch): (&&Certificate, &Batch)| {
                if !are_all_good {
                    certificate
                        .check(committee)
                        .map_err(|error| Finding::Certificate(batch.digest(), error))?;
                }
                check_batch(committee, batch)
            };
            certificates.par_iter().zip(batches).map(check_one).collect::<Vec<_>>()
        };
        groups.flat_map(check_group).collect()
    }
}

fn check_batch(committee: &Committee, batch: &Batch) -> Result<Vec<Instruction>, Finding> {
    let checked = batch.check_fields(committee).and_then(|()| batch.check_signatures(committee));
    checked.map_err(|error| Finding::Batch(batch.digest(), error))?;
    Ok(Instruction::all_of(batch))
}
