//! An account's debits without its credits, which anyone can send (E23).
//!
//! Each debit links to the one before, or to a credit shortly after that. So a read of one debit
//! passes at most 63 credits, however many there are.

use std::ops::ControlFlow;

use tidewater_history::Run;
use tidewater_ledger::Debit;
use tidewater_protocol::{Balance, Currency, DebitCount, Height, Position, WalletId};

use super::entries::Present;
use super::{ReadError, Reader, Statement};

/// A page ends once it has passed this many credits for each debit that was asked for.
const CREDITS_PER_DEBIT: usize = 4;

/// No more lie between the ledger's cursor of an account's debits and the latest of them.
const MOST_CREDITS_PASSED: usize = 63;

type Account = (WalletId, Currency);

impl Reader {
    /// How many debits the account had at `height`, or at the head. An old height needs `next`, its
    /// first debit after that height, unless it had none until a few seconds ago.
    pub fn debit_count(
        &self,
        account @ (wallet, currency): Account,
        height: Option<Height>,
        next: Option<Position>,
    ) -> Result<DebitCount, ReadError> {
        let ledger = self.shared.ledger.read();
        let height = height.unwrap_or(ledger.head().height);
        let nearest = ledger.debit_count(wallet, currency, height.max(ledger.horizon()));
        drop(ledger);
        let (nearest, near) = nearest.ok_or(ReadError::Behind)?;
        if nearest.height == height {
            return Ok(DebitCount(nearest));
        }
        let (end, timestamp, date) = self.end_of(height)?;
        let (count, near, error) = match next {
            None => (nearest.count, near, self.why_unreadable(height)),
            Some(next) if next < end => return Err(ReadError::BadCursor),
            Some(next) => {
                let (_, debit) = self.debit(next, account)?;
                (debit.count, debit.towards_previous(next), ReadError::BadCursor)
            }
        };
        match self.walk_to_debit(near, end, account, &mut 0)? {
            Some(_) => Err(error),
            None => Ok(DebitCount(Balance { count, height, timestamp, date, ..nearest })),
        }
    }

    /// The position of the account's latest debit.
    pub fn latest_debit(&self, account: Account) -> Result<Option<Position>, ReadError> {
        let ledger = self.shared.ledger.read();
        let latest = ledger.debit_count(account.0, account.1, ledger.head().height);
        drop(ledger);
        self.walk_to_debit(latest.and_then(|(_, near)| near), Position(0), account, &mut 0)
    }

    /// Up to `limit` of the account's debits, going back in time from `cursor`. That is a debit, or
    /// the cursor in an opening entry of a book. The page ends early once the time is up.
    /// It goes on past a debit that lacks signatures, so that the whole page's are asked for at once.
    pub fn debits<E>(
        &self,
        account: Account,
        cursor: Option<Position>,
        limit: usize,
        has_time: impl Fn() -> bool,
        present: impl Present<E>,
    ) -> Result<Statement<E>, ReadError> {
        let mut cursor = cursor.map(|near| self.debit_near(near, account)).transpose()?;
        let (mut page, mut credits) = (Statement { entries: Vec::new(), next: cursor }, 0);
        let mut failure = None;
        for count in 0..limit {
            let goes_on = credits <= CREDITS_PER_DEBIT * limit && (count == 0 || has_time());
            let Some(position) = cursor.filter(|_| goes_on) else { break };
            let read = self.debit(position, account).and_then(|(run, debit)| {
                let near = debit.towards_previous(position);
                cursor = self.walk_to_debit(near, Position(0), account, &mut credits)?;
                present(self, &run, false)
            });
            match read {
                Ok(entry) if failure.is_none() => {
                    page.entries.extend(entry);
                    page.next = cursor;
                }
                Ok(_) => {}
                Err(error) => {
                    failure.get_or_insert(error);
                    if error != ReadError::Uncertified {
                        break;
                    }
                }
            }
        }
        failure.filter(|_| page.entries.is_empty()).map_or(Ok(page), Err)
    }

    fn debit(&self, position: Position, account: Account) -> Result<(Run, Debit), ReadError> {
        let run = self.shared.run(position, 1)?;
        let debit = run.line(0).debit(&run.transfer(0), account.0, account.1);
        Ok((run, debit.ok_or(ReadError::BadCursor)?))
    }

    /// The debit at a client's cursor, or shortly before it.
    fn debit_near(&self, mut position: Position, account: Account) -> Result<Position, ReadError> {
        for _ in 0..=MOST_CREDITS_PASSED {
            match self.step_back(position, account)? {
                ControlFlow::Break(()) => return Ok(position),
                ControlFlow::Continue(previous) => {
                    position = previous.ok_or(ReadError::BadCursor)?
                }
            }
        }
        Err(ReadError::BadCursor)
    }

    /// Stops at a debit, and goes on from a credit to the movement before it.
    fn step_back(
        &self,
        position: Position,
        account: Account,
    ) -> Result<ControlFlow<(), Option<Position>>, ReadError> {
        let run = self.shared.run(position, 1)?;
        let transfer = run.transfer(0);
        if transfer.debits(account.0, account.1) {
            return Ok(ControlFlow::Break(()));
        }
        let link = run.line(0).link(&transfer, account.0, account.1).ok_or(ReadError::BadCursor)?;
        Ok(ControlFlow::Continue(link.previous(position)))
    }

    /// The first debit on the way back from `near`, unless it is before `start`. No client chooses
    /// `near`, so the way is short.
    fn walk_to_debit(
        &self,
        mut near: Option<Position>,
        start: Position,
        account: Account,
        credits: &mut usize,
    ) -> Result<Option<Position>, ReadError> {
        while let Some(position) = near.filter(|&it| it >= start) {
            let ControlFlow::Continue(previous) = self.step_back(position, account)? else {
                return Ok(Some(position));
            };
            (near, *credits) = (previous, *credits + 1);
        }
        Ok(None)
    }
}
