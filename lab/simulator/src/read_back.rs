//! Reading everything back from one honest validator, once the load has ended.

use std::collections::VecDeque;

use tidewater_checker::{self as checker, Ending, Entry, Log, Promise};
use tidewater_protocol::{Position, Transfer, TransferId, ValidatorIndex, WalletId};
use tidewater_replica::Reader;

use crate::clients::{believe, lookup};
use crate::host::Process;
use crate::read_books::{self, Flaw};
use crate::surroundings::Surroundings;

const PAGE: usize = 1024;
/// How many acked transfers are also looked up by id, at each validator.
const LOOKUPS: usize = 24;

/// How far one validator has been read. Reading finds damage and sets off its repair, so it goes
/// on from where it stopped until all is there.
pub struct ReadBack {
    validator: ValidatorIndex,
    entries: Vec<Entry>,
    /// Pages that come after the entries, and have not been looked at.
    read_ahead: VecDeque<Vec<tidewater_replica::ProvenTransfer>>,
    /// How many of the entries belong to blocks that were read to their end.
    whole_length: usize,
    /// The blocks whose batches were all found.
    blocks_checked: usize,
    unasked: Vec<TransferId>,
    /// The wallets whose books are left to read, once the log has been.
    unread_books: Option<Vec<WalletId>>,
    pub lookups: Vec<checker::Lookup>,
}

impl ReadBack {
    /// Each list of `acked` transfers is sampled by itself, so that a short one is not passed over.
    pub fn new(validator: ValidatorIndex, acked: &[Vec<TransferId>]) -> Self {
        let sample = acked.iter().flat_map(|list| {
            let stride = list.len().div_ceil(LOOKUPS).max(1);
            list.iter().skip(validator.as_usize() % stride).step_by(stride)
        });
        let (entries, lookups) = (Vec::new(), Vec::new());
        Self {
            validator,
            entries,
            read_ahead: VecDeque::new(),
            whole_length: 0,
            blocks_checked: 0,
            unasked: sample.copied().collect(),
            unread_books: None,
            lookups,
        }
    }

    /// Rises whenever anything more could be read. Entries beyond the `wanted_length` do not count:
    /// a network that codes adds declarations for ever.
    pub fn progress(&self, wanted_length: u64) -> usize {
        self.entries.len().min(wanted_length as usize) + self.blocks_checked + self.lookups.len()
    }

    /// Does the slow part of [`Self::advance`], which needs nothing but this validator, and so may
    /// be done for several at once.
    pub fn read_ahead(&mut self, reader: &Reader) {
        let mut length = self.entries.len();
        self.read_ahead.clear();
        while let Some(page) = page_at(length, reader) {
            length += page.len();
            self.read_ahead.push_back(page);
        }
    }

    /// Reads on, and says what is still lacking of the first `height` blocks. `transfers` are
    /// the first that anyone gave for each position: equal logs share them, to save memory.
    pub fn advance(
        &mut self,
        process: &Process,
        height: usize,
        transfers: &mut Vec<Transfer>,
        world: &mut Surroundings<'_>,
    ) -> Option<String> {
        let head = process.reader.head();
        self.read_log(process, transfers, world);
        if !process.readiness.is_caught_up() || head.height.0 < height as u64 {
            return Some(format!(
                "is {:?}, at height {} of {height}",
                process.readiness, head.height
            ));
        }
        let wanted_length = world.watch.log_length_at(height);
        if (self.entries.len() as u64) < wanted_length {
            return Some(format!("serves {} of {wanted_length} entries", self.entries.len()));
        }
        for block in &world.watch.chain[self.blocks_checked..height] {
            let mut digests = block.batches().iter().map(|it| it.digest());
            // Damage to a batch that added nothing to the log is found only by the slow scrub.
            let is_kept = process.keeps(block);
            let is_held =
                |it| is_kept && (!world.is_scrubbing || process.reader.batch(it).is_some());
            if let Some(digest) = digests.find(|&it| !is_held(it)) {
                return Some(format!("lacks batch {digest:?} of block {}", block.height()));
            }
            self.blocks_checked += 1;
        }
        while let Some(&id) = self.unasked.last() {
            let Some(answer) = lookup(id, self.validator, process, world) else {
                return Some(format!("cannot find {id:?} by its id"));
            };
            self.lookups.push(checker::Lookup { validator: self.validator.0, id, answer });
            self.unasked.pop();
        }
        let unread = self.unread_books.get_or_insert_with(|| read_books::sample(&self.entries));
        while let Some(&wallet) = unread.last() {
            match read_books::check(&process.reader, wallet, &self.entries) {
                Ok(()) => world.meter.count("books read back", 1),
                Err(Flaw::Unreadable(error)) => {
                    return Some(format!("cannot give a book: {error}"));
                }
                Err(Flaw::False(flaw)) => {
                    let detail = format!("gave a book of {wallet} that {flaw}");
                    world.watch.accuse(self.validator, Promise::AckedIsSaved, &detail);
                }
            }
            unread.pop();
        }
        // What it has served may have come from its peers.
        (!process.status().history.is_whole).then(|| "is not whole".into())
    }

    fn read_log(
        &mut self,
        process: &Process,
        transfers: &mut Vec<Transfer>,
        world: &mut Surroundings<'_>,
    ) {
        let mut read_ahead = std::mem::take(&mut self.read_ahead);
        while let Some(page) =
            read_ahead.pop_front().or_else(|| page_at(self.entries.len(), &process.reader))
        {
            for tidewater_replica::ProvenTransfer { transfer, receipt } in page {
                let results = receipt.results.statement;
                let ending = believe(receipt, transfer.id(), self.validator, world);
                let Some(Ending::Settled { position, outcome }) = ending else { return };
                let (height, timestamp, date) = (results.height, results.timestamp, results.date);
                if transfers.len() == self.entries.len() {
                    transfers.push(transfer.clone());
                }
                let known = &transfers[self.entries.len()];
                let transfer = if *known == transfer { known.clone() } else { transfer };
                self.entries.push(Entry { position, height, timestamp, date, transfer, outcome });
                if position.next() == results.next_position() {
                    self.whole_length = self.entries.len();
                }
            }
        }
    }

    /// The checker compares whole blocks, and reading may have stopped in the middle of one.
    pub fn into_log(mut self, must_be_complete: bool) -> Log {
        self.entries.truncate(self.whole_length);
        Log { validator: self.validator.0, entries: self.entries, must_be_complete }
    }
}

fn page_at(position: usize, reader: &Reader) -> Option<Vec<tidewater_replica::ProvenTransfer>> {
    reader.log(Position(position as u64), PAGE, Reader::proven).ok().filter(|page| !page.is_empty())
}
