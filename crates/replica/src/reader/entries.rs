//! Reading the log by position: receipts, pages and statements.

use tidewater_history::Run;
use tidewater_ledger::Link;
use tidewater_protocol::{Currency, Height, Inclusion, Position, Receipt, TransferId, WalletId};

use super::{ProvenTransfer, ReadError, Reader, UnprovenEntry};
use crate::shared::Shared;

/// A page of the log ends once its batches add up to this. An author can fill a batch with repeats,
/// so the number of entries does not bound the work.
const PAGE_READ_BYTES: usize = 4 << 20;
/// A longer page reads ahead in the archive. For a shorter one that would be many times its own bytes.
const SHORT_PAGE_ENTRIES: usize = 32;

/// How entries are given: [`Reader::proven`] or [`Reader::unproven`]. The flag says that the blocks
/// after the run will be wanted next.
pub trait Present<E>: Fn(&Reader, &Run, bool) -> Result<Vec<E>, ReadError> {}

impl<E, F: Fn(&Reader, &Run, bool) -> Result<Vec<E>, ReadError>> Present<E> for F {}

/// One page of the transfers that moved a wallet's money in one currency.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement<E = ProvenTransfer> {
    /// Newest first.
    pub entries: Vec<E>,
    /// The cursor for the next page, unless this one reaches the wallet's first transfer.
    pub next: Option<Position>,
}

impl Reader {
    /// Proves those entries of an executed block that are `wanted`. A block of the last few
    /// seconds needs neither the disk nor any hashing.
    pub fn inclusions(
        &self,
        height: Height,
        mut wanted: impl FnMut(&TransferId) -> bool,
    ) -> Result<Vec<Inclusion>, ReadError> {
        let fresh = self.shared.fresh.read().at_height(height).map(|it| it.executed.clone());
        if let Some(executed) = fresh {
            let entries = executed.entries().filter(|entry| wanted(&entry.id));
            return Ok(entries.filter_map(|entry| executed.inclusion(entry.position)).collect());
        }
        if height > self.head().height {
            return Err(ReadError::Behind);
        }
        let (results, mut inclusions) = (self.shared.results(height)?, Vec::new());
        let mut position = results.first_position;
        while position < results.next_position() {
            let run = self.shared.run(position, usize::MAX)?;
            let indexes = (0..run.count()).filter(|&index| wanted(&run.entry(index).id));
            inclusions.extend(indexes.map(|index| run.inclusion(index)));
            position = position + run.count() as u64;
        }
        Ok(inclusions)
    }

    /// The receipt for the entry at `position`, from memory if its block is fresh.
    pub fn receipt(&self, position: Position) -> Result<Receipt, ReadError> {
        let fresh = self.shared.fresh.read().holding(position).cloned();
        let Some(fresh) = fresh else { return Ok(self.entry(position)?.receipt) };
        let results = self.proof(fresh.executed.results(), false)?;
        let inclusion = fresh.executed.inclusion(position).ok_or(ReadError::Behind)?;
        Ok(Receipt { inclusion, results })
    }

    /// The entry at `position`.
    pub fn entry(&self, position: Position) -> Result<ProvenTransfer, ReadError> {
        let run = self.shared.run(position, 1)?;
        self.proven(&run, false)?.pop().ok_or(ReadError::Behind)
    }

    /// Up to `limit` consecutive entries. The page ends early where the log or its signatures end,
    /// or once it has cost enough. But it is empty only at the end of the log: others may have
    /// acked what we cannot prove.
    pub fn log<E>(
        &self,
        from: Position,
        limit: usize,
        present: impl Present<E>,
    ) -> Result<Vec<E>, ReadError> {
        let (end, mut page, mut read_bytes) = (self.head().next_position(), Vec::new(), 0);
        let read = if limit > SHORT_PAGE_ENTRIES { Shared::run_on } else { Shared::run };
        while page.len() < limit && from + (page.len() as u64) < end && read_bytes < PAGE_READ_BYTES
        {
            let run = read(&self.shared, from + page.len() as u64, limit - page.len());
            read_bytes += run.as_ref().map_or(0, Run::read_bytes);
            match run.and_then(|run| present(self, &run, true)) {
                Ok(entries) => page.extend(entries),
                Err(error) if page.is_empty() => return Err(error),
                Err(_) => break,
            }
        }
        Ok(page)
    }

    /// A run's entries, with their receipts.
    pub fn proven(&self, run: &Run, reads_on: bool) -> Result<Vec<ProvenTransfer>, ReadError> {
        let results = self.proof(run.results(), reads_on)?;
        let entry = |index| ProvenTransfer {
            transfer: run.transfer(index),
            receipt: Receipt { inclusion: run.inclusion(index), results: results.clone() },
        };
        Ok((0..run.count()).map(entry).collect())
    }

    /// The same without receipts.
    pub fn unproven(&self, run: &Run, reads_on: bool) -> Result<Vec<UnprovenEntry>, ReadError> {
        let results = *run.results();
        self.check_provable(&results, reads_on)?;
        let entry = |index| UnprovenEntry {
            transfer: run.transfer(index),
            entry: run.entry(index),
            results,
        };
        Ok((0..run.count()).map(entry).collect())
    }

    /// Up to `limit` transfers that moved the wallet's money, going back in time from `cursor`,
    /// or from the latest (E12). None is skipped: others may have acked what we cannot prove yet.
    /// `goes_on` hears of each transfer before it is read, and may end the page after the first.
    pub fn statement<E>(
        &self,
        (wallet, currency): (WalletId, Currency),
        cursor: Option<Position>,
        limit: usize,
        mut goes_on: impl FnMut(Position) -> bool,
        present: impl Present<E>,
    ) -> Result<Statement<E>, ReadError> {
        let next = cursor.or_else(|| self.shared.ledger.read().latest_movement(&wallet, currency));
        let mut page = Statement { entries: Vec::new(), next };
        while page.entries.len() < limit
            && let Some(position) = page.next
            && (goes_on(position) || page.entries.is_empty())
        {
            let read = |(run, link)| Ok((present(self, &run, false)?, link));
            match self.movement(position, (wallet, currency)).and_then(read) {
                Ok((entry, link)) => {
                    page.entries.extend(entry);
                    page.next = link.previous(position);
                }
                Err(error) => {
                    if error == ReadError::Uncertified {
                        self.seek_signatures(position, (wallet, currency), limit, &present);
                    }
                    return if page.entries.is_empty() { Err(error) } else { Ok(page) };
                }
            }
        }
        Ok(page)
    }

    /// Asks for the signatures that an account's next `count` movements lack. A client would
    /// otherwise wait a round trip for each.
    fn seek_signatures<E>(
        &self,
        from: Position,
        (wallet, currency): (WalletId, Currency),
        count: usize,
        present: impl Present<E>,
    ) {
        let read = |position| Some((position, self.movement(position, (wallet, currency)).ok()?));
        let previous = |(at, (_, link)): &(Position, (Run, Link))| read(link.previous(*at)?);
        for (_, (run, _)) in std::iter::successors(read(from), previous).take(count) {
            _ = present(self, &run, false);
        }
    }

    /// The entry at `position`, and its link in the account's chain of movements.
    pub(super) fn movement(
        &self,
        position: Position,
        (wallet, currency): (WalletId, Currency),
    ) -> Result<(Run, Link), ReadError> {
        let run = self.shared.run(position, 1)?;
        let link = run.line(0).link(&run.transfer(0), wallet, currency);
        Ok((run, link.ok_or(ReadError::BadCursor)?))
    }
}
