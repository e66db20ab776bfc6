//! Balances at any height (E11, E19).
//!
//! Memory can wind an account back a few seconds. For an older height, the account's next movement
//! after that height has stored how the account stood before it. The client names that movement,
//! since it has just read the statement and a validator has no index by which to find it.

use tidewater_ledger::Opening;
use tidewater_protocol::{Balance, Currency, Height, Position, Timestamp, WalletId};

use super::{ReadError, Reader};

/// A balance, and the position of the account's latest movement by then.
type Dated = (Balance, Option<Position>);

impl Reader {
    /// The account at `height`, or at the head. An old height is answered only if the account had
    /// not moved again until a few seconds ago.
    pub fn balance(
        &self,
        wallet: WalletId,
        currency: Currency,
        height: Option<Height>,
    ) -> Result<Dated, ReadError> {
        let ledger = self.shared.ledger.read();
        let height = height.unwrap_or(ledger.head().height);
        let nearest = ledger.balance(wallet, currency, height.max(ledger.horizon()));
        drop(ledger);
        let (balance, latest) = nearest.ok_or(ReadError::Behind)?;
        if balance.height == height {
            return Ok((balance, latest));
        }
        let (end, timestamp, date) = self.end_of(height)?;
        let is_unchanged = latest.is_none_or(|latest| latest < end);
        is_unchanged
            .then_some((Balance { height, timestamp, date, ..balance }, latest))
            .ok_or_else(|| self.why_unreadable(height))
    }

    /// A height from just before its checkpoint is not too old for the others (E11).
    pub(super) fn why_unreadable(&self, height: Height) -> ReadError {
        let since = self.shared.ledger.read().unreadable_since();
        let is_recent = since.is_some_and(|since| self.end_of(height).is_ok_and(|it| it.1 > since));
        if is_recent { ReadError::Behind } else { ReadError::TooOld }
    }

    /// The account at a `height` of any age, given its first movement after that height.
    pub fn balance_before(
        &self,
        wallet: WalletId,
        currency: Currency,
        height: Height,
        next: Position,
    ) -> Result<Dated, ReadError> {
        let (end, timestamp, date) = self.end_of(height)?;
        let (_, link) = self.movement(next, (wallet, currency))?;
        let latest = link.previous(next);
        let is_next = end <= next && latest.is_none_or(|latest| latest < end);
        let Opening { amount, count } =
            link.opening.filter(|_| is_next).ok_or(ReadError::BadCursor)?;
        Ok((Balance { wallet, currency, amount, count, height, timestamp, date }, latest))
    }

    /// The length of the log after the block at `height`, and that block's timestamp and date.
    pub(super) fn end_of(
        &self,
        height: Height,
    ) -> Result<(Position, Timestamp, Option<Timestamp>), ReadError> {
        if height == Height(0) {
            return Ok((Position(0), Timestamp(0), None));
        }
        if height > self.head().height {
            return Err(ReadError::Behind);
        }
        self.shared
            .results(height)
            .map(|results| (results.next_position(), results.timestamp, results.date))
    }
}
