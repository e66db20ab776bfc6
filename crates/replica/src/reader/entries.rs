//! Reading the log by position: receipts, pages and statements.

use tidewater_ledger::Link;
use tidewater_protocol::{Currency, Height, Inclusion, Position, Receipt, TransferId, WalletId};

use super::{Entry, ReadError, Reader, UnprovenEntry};

/// A page of the log ends once its batches add up to this. An author can fill a batch with repeats,
/// so the number of entries does not bound the work.
const PAGE_READ_BYTES: usize = 4 << 20;

/// Reads so many entries from a position on, or fewer if their batch ends. Also gives its size.
type OfOneBatch<E> = fn(&Reader, Position, usize) -> Result<(Vec<E>, usize), ReadError>;

/// One page of the transfers that moved a wallet's money in one currency.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement<E = Entry> {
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
        let (block, mut inclusions) = (self.history.block(height)?, Vec::new());
        for place in block.record.places() {
            let batch = self.history.batch(&block, place)?;
            let entries = batch.executed.entries().iter().enumerate();
            let entries = entries.filter(|(_, entry)| wanted(&entry.id));
            inclusions.extend(entries.map(|(offset, _)| batch.inclusion(offset)));
        }
        Ok(inclusions)
    }

    /// The receipt for the entry at `position`, from memory if its block is fresh.
    pub fn receipt(&self, position: Position) -> Result<Receipt, ReadError> {
        let fresh = self.shared.fresh.read().holding(position).cloned();
        let Some(fresh) = fresh else { return Ok(self.entry(position)?.receipt) };
        let results = self.history.certified(fresh.executed.results(), false, self.asker)?;
        let inclusion = fresh.executed.inclusion(position).ok_or(ReadError::Behind)?;
        Ok(Receipt { inclusion, results: results.into() })
    }

    /// The entry at `position`.
    pub fn entry(&self, position: Position) -> Result<Entry, ReadError> {
        self.entries_of_one_batch(position, 1)?.0.pop().ok_or(ReadError::Behind)
    }

    /// Up to `limit` consecutive entries. The page ends early where the log or its signatures end,
    /// or once it has cost enough. But it is empty only at the end of the log: others may have
    /// acked what we cannot prove.
    pub fn log(&self, from: Position, limit: usize) -> Result<Vec<Entry>, ReadError> {
        self.page(from, limit, Self::entries_of_one_batch)
    }

    /// The same without receipts, so that no block of an ended epoch must be signed again (H8).
    pub fn unproven_log(
        &self,
        from: Position,
        limit: usize,
    ) -> Result<Vec<UnprovenEntry>, ReadError> {
        self.page(from, limit, Self::unproven_of_one_batch)
    }

    fn page<E>(
        &self,
        from: Position,
        limit: usize,
        read: OfOneBatch<E>,
    ) -> Result<Vec<E>, ReadError> {
        let (end, mut page, mut read_bytes) = (self.head().next_position(), Vec::new(), 0);
        while page.len() < limit && from + (page.len() as u64) < end && read_bytes < PAGE_READ_BYTES
        {
            match read(self, from + page.len() as u64, limit - page.len()) {
                Ok((entries, batch_bytes)) => {
                    page.extend(entries);
                    read_bytes += batch_bytes;
                }
                Err(error) if page.is_empty() => return Err(error),
                Err(_) => break,
            }
        }
        Ok(page)
    }

    fn entries_of_one_batch(
        &self,
        from: Position,
        limit: usize,
    ) -> Result<(Vec<Entry>, usize), ReadError> {
        let batch = self.history.batch_holding(from)?;
        let results = self.history.certified(&batch.block.record.results, limit > 1, self.asker)?;
        let entry = |offset: usize| Entry {
            transfer: batch.transfer(offset),
            receipt: Receipt {
                inclusion: batch.inclusion(offset),
                results: results.clone().into(),
            },
        };
        Ok((batch.offsets(from, limit).map(entry).collect(), batch.size_bytes))
    }

    fn unproven_of_one_batch(
        &self,
        from: Position,
        limit: usize,
    ) -> Result<(Vec<UnprovenEntry>, usize), ReadError> {
        let batch = self.history.batch_holding(from)?;
        let results = batch.block.record.results;
        // A handover has made all blocks before it final. A later one is told only once it is signed.
        if results.height > self.shared.store.root_height() {
            self.history.certified(&results, limit > 1, self.asker)?;
        }
        let entry = |offset: usize| UnprovenEntry {
            transfer: batch.transfer(offset),
            entry: batch.executed.entries()[offset],
            results,
        };
        Ok((batch.offsets(from, limit).map(entry).collect(), batch.size_bytes))
    }

    /// Up to `limit` transfers that moved the wallet's money, going back in time from `cursor`,
    /// or from the latest (E12). None is skipped: others may have acked what we cannot prove yet.
    pub fn statement(
        &self,
        wallet: WalletId,
        currency: Currency,
        cursor: Option<Position>,
        limit: usize,
    ) -> Result<Statement, ReadError> {
        self.movements((wallet, currency), cursor, limit, Self::entries_of_one_batch)
    }

    /// The same without receipts, as in [`Self::unproven_log`].
    pub fn unproven_statement(
        &self,
        wallet: WalletId,
        currency: Currency,
        cursor: Option<Position>,
        limit: usize,
    ) -> Result<Statement<UnprovenEntry>, ReadError> {
        self.movements((wallet, currency), cursor, limit, Self::unproven_of_one_batch)
    }

    fn movements<E>(
        &self,
        (wallet, currency): (WalletId, Currency),
        cursor: Option<Position>,
        limit: usize,
        read: OfOneBatch<E>,
    ) -> Result<Statement<E>, ReadError> {
        let next = cursor.or_else(|| self.shared.ledger.read().latest_movement(&wallet, currency));
        let mut page = Statement { entries: Vec::new(), next };
        while page.entries.len() < limit
            && let Some(position) = page.next
        {
            let previous =
                self.link(position, wallet, currency).map(|link| link.previous(position));
            match previous.map(|previous| (previous, read(self, position, 1))) {
                Ok((previous, Ok((entry, _)))) => {
                    page.entries.extend(entry);
                    page.next = previous;
                }
                Err(error) | Ok((_, Err(error))) => {
                    if error == ReadError::Uncertified {
                        self.seek_signatures(position, (wallet, currency), limit, read);
                    }
                    return if page.entries.is_empty() { Err(error) } else { Ok(page) };
                }
            }
        }
        Ok(page)
    }

    /// Asks for the signatures that an account's next `count` movements lack. After a handover all
    /// older blocks lack them, and a client would otherwise wait a round trip for each.
    fn seek_signatures<E>(
        &self,
        from: Position,
        (wallet, currency): (WalletId, Currency),
        count: usize,
        read: OfOneBatch<E>,
    ) {
        let previous = |&at: &Position| self.link(at, wallet, currency).ok()?.previous(at);
        for position in std::iter::successors(Some(from), previous).take(count) {
            _ = read(self, position, 1);
        }
    }

    /// The link in the account's chain of movements that the entry at `position` holds.
    pub(super) fn link(
        &self,
        position: Position,
        wallet: WalletId,
        currency: Currency,
    ) -> Result<Link, ReadError> {
        let batch = self.history.batch_holding(position)?;
        let offset = batch.offset_of(position);
        batch.lines[offset]
            .link(&batch.transfers[offset], wallet, currency)
            .ok_or(ReadError::BadCursor)
    }
}
