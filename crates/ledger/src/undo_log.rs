//! What one block has overwritten, so that it can be read again or put back.
//!
//! An account names the position of its latest movement, and the undo log says for that position
//! how the account stood before. Of a control it keeps how the block found it. This one record serves
//! reads at earlier heights (E11), checkpoints (E13), rolling back (E15) and failed payments (E16).
//!
//! Readers hold the ledger's lock, so winding a row back takes one step for each block, however
//! often the block changed it.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use tidewater_protocol::{Position, Rejection, WalletId};

use crate::accounts::{AccountNumber, Accounts, Standing};
use crate::books::{Addition, Books};
use crate::controls::{Control, Controls};
use crate::holds::{Holds, HoldsBefore};
use crate::prefetch::prefetch;
use crate::rows::{Busy, Packed};
use crate::table::RowNumber;
use crate::{Debit, Line, Link, Opening};

/// How one account stood before one position.
#[derive(Clone, Copy)]
pub(crate) struct Movement {
    pub account: AccountNumber,
    /// The index of the account's first movement in the block.
    first: u32,
    pub before: Packed,
    is_debit: bool,
}

/// How many rows the tables have. Rows are only ever added at the end.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Lengths {
    pub accounts: AccountNumber,
    pub controls: RowNumber,
    pub holds: RowNumber,
    pub books: RowNumber,
}

#[derive(Clone)]
pub(crate) struct UndoLog {
    pub first_position: Position,
    pub lengths_before: Lengths,
    /// For each position, where its movements begin.
    starts: Vec<u32>,
    movements: Vec<Movement>,
    /// For the movements of busy accounts, by ascending index, the rest of how they stood.
    busy: Vec<(u32, Busy)>,
    /// Each that the block has changed, as it was before the block.
    controls: BTreeMap<RowNumber, Box<Control>>,
    pub holds: HoldsBefore,
    /// One for each book that the block has opened or added to.
    pub books: Vec<Addition>,
}

impl UndoLog {
    /// With room for `transfers` plain ones.
    pub fn new(first_position: Position, lengths_before: Lengths, transfers: usize) -> Self {
        let (starts, movements) =
            (Vec::with_capacity(transfers), Vec::with_capacity(2 * transfers));
        Self {
            first_position,
            lengths_before,
            starts,
            movements,
            busy: Vec::new(),
            controls: BTreeMap::new(),
            holds: HoldsBefore::default(),
            books: Vec::new(),
        }
    }

    pub fn next_position(&self) -> Position {
        self.first_position + self.starts.len() as u64
    }

    /// Takes the next position. What is recorded from now on belongs to it.
    pub fn begin_entry(&mut self) {
        self.starts.push(self.movements.len().try_into().expect("genesis caps blocks and batches"));
    }

    /// The accounts that this block is the first to change since the log had this length.
    pub fn first_changed_since(&self, since: Position) -> impl Iterator<Item = AccountNumber> {
        let firsts = (0..).zip(&self.movements).filter(move |&(index, it)| {
            // The row alone rules out most, which spares a search for the rest of a busy one.
            it.before.statement_end() <= since && self.before(index).changes_end() <= since
        });
        firsts.map(|(_, movement)| movement.account)
    }

    fn latest_start(&self) -> usize {
        *self.starts.last().expect("an entry has begun") as usize
    }

    /// Moves money for the latest position. However often that does, it is one movement of each
    /// account. Only the balances change until [`Self::settle`]. Each side says whether it is a debit.
    #[inline]
    pub fn move_money<const SIDES: usize>(
        &mut self,
        accounts: &mut Accounts,
        sides: [(AccountNumber, bool); SIDES],
        amount: u64,
    ) {
        for (account, is_debit) in sides {
            let (before, start) = (*accounts.rows.packed(account), self.latest_start());
            match self.movements[start..].iter_mut().find(|it| it.account == account) {
                Some(movement) => movement.is_debit |= is_debit,
                None => self.add_movement(accounts, account, is_debit),
            }
            let after =
                if is_debit { before.balance() - amount } else { before.balance() + amount };
            accounts.rows.set_balance(account, after);
        }
    }

    /// Notes that the latest position, which is rejected, is to be kept among this account's debits (E33).
    pub fn keep_rejection(&mut self, accounts: &Accounts, account: AccountNumber) {
        self.add_movement(accounts, account, true);
    }

    #[inline]
    fn add_movement(&mut self, accounts: &Accounts, account: AccountNumber, is_debit: bool) {
        let before = *accounts.rows.packed(account);
        let first = self.first_movement(account, accounts.rows.standing(account).changes_end());
        let first = first.unwrap_or(self.movements.len() as u32);
        self.movements.push(Movement { account, first, before, is_debit });
    }

    /// Takes back what the latest position has moved, in place of settling it. The position stays taken.
    pub fn undo_latest_movements(&mut self, accounts: &mut Accounts, account_count: AccountNumber) {
        for Movement { account, before, .. } in self.movements.drain(self.latest_start()..) {
            accounts.rows.set_balance(account, before.balance());
        }
        accounts.truncate(account_count);
    }

    /// Counts the latest position's movements, and gives the line that chains them (E12, E19, E23).
    #[inline]
    pub fn settle(&mut self, accounts: &mut Accounts) -> Line {
        let (end, start) = (self.next_position(), self.latest_start());
        let mut links = SmallVec::new();
        for (index, movement) in (start as u32..).zip(&self.movements[start..]) {
            let &Movement { account, before, is_debit, .. } = movement;
            let before =
                before.unpack(|| self.busy.push_mut((index, accounts.rows.busy(account))).1);
            let balance = accounts.rows.packed(account).balance();
            accounts.rows.set_standing(account, before.moved(end, balance, is_debit));
            let opening =
                || Opening { amount: accounts.shown(account, before.balance), count: before.count };
            links.push(Link {
                gap: end.0 - 1 - before.statement_end.0,
                opening: (before.statement_end <= self.first_position).then(opening),
                debit: is_debit.then(|| debit_after(before, end)),
            });
        }
        Line::Applied(links)
    }

    /// The same for a rejection, which counts only among the debits of the accounts that keep it.
    pub fn settle_rejection(
        &mut self,
        accounts: &mut Accounts,
        reason: Rejection,
        leg: u8,
    ) -> Line {
        let (end, start, mut debits) = (self.next_position(), self.latest_start(), SmallVec::new());
        for (index, &Movement { account, before, .. }) in
            (start as u32..).zip(&self.movements[start..])
        {
            let before =
                before.unpack(|| self.busy.push_mut((index, accounts.rows.busy(account))).1);
            accounts.rows.set_standing(account, before.keeping(end));
            debits.push(debit_after(before, end));
        }
        if debits.is_empty() {
            Line::Rejected { reason, leg }
        } else {
            Line::Kept { reason, leg, debits }
        }
    }

    /// Changes a wallet's control, as of the latest position.
    pub fn put_control(&mut self, controls: &mut Controls, wallet: WalletId, control: Control) {
        let (row, changes_end) =
            (controls.find_or_add(&Control::new(wallet)), self.next_position());
        let before = controls.replace(row, Control { changes_end, ..control });
        self.controls.entry(row).or_insert_with(|| Box::new(before));
    }

    /// Takes back the whole block.
    pub fn undo(
        self,
        accounts: &mut Accounts,
        controls: &mut Controls,
        holds: &mut Holds,
        books: &mut Books,
    ) {
        for (index, movement) in (0..).zip(&self.movements).filter(|(index, it)| it.first == *index)
        {
            accounts.rows.set_standing(movement.account, self.before(index));
        }
        accounts.truncate(self.lengths_before.accounts);
        self.controls.into_iter().for_each(|(row, before)| _ = controls.replace(row, *before));
        controls.table.pop_while(|row, _| row >= self.lengths_before.controls);
        holds.undo(self.holds, self.lengths_before.holds);
        books.undo(self.books, self.lengths_before.books);
    }

    /// How its account stood before the movement with this index.
    fn before(&self, index: u32) -> Standing {
        let rest = || self.busy[self.busy.partition_point(|&(it, _)| it < index)].1;
        self.movements[index as usize].before.unpack(rest)
    }

    /// The index of the account's first movement in this block, given where its latest is.
    #[inline]
    fn first_movement(&self, account: AccountNumber, changes_end: Position) -> Option<u32> {
        let offset = changes_end.0.checked_sub(self.first_position.0 + 1)?;
        let mut movements = self.movements[self.starts[offset as usize] as usize..].iter();
        Some(movements.find(|it| it.account == account).expect("it was recorded").first)
    }

    /// How `account` stood before this block, given how it stood after it.
    pub fn standing_before(&self, account: AccountNumber, after: Standing) -> Standing {
        self.first_movement(account, after.changes_end()).map_or(after, |first| self.before(first))
    }

    pub fn changed_controls(&self) -> impl Iterator<Item = RowNumber> {
        self.controls.keys().copied()
    }

    /// Asks for what [`Self::standing_before`] reads first, given the position of a movement in this block.
    pub fn warm_start(&self, position: Position) {
        prefetch(&self.starts[(position.0 - self.first_position.0) as usize]);
    }

    /// And for what it reads next, which is all unless the account moved more than once.
    pub fn warm_movements(&self, position: Position) {
        let start = self.starts[(position.0 - self.first_position.0) as usize];
        self.movements[start as usize..].iter().take(2).for_each(|it| prefetch(&it.is_debit));
        prefetch(&self.movements[start as usize].account);
    }

    /// How a control stood before this block, if the block changed it.
    pub fn control_before(&self, row: RowNumber) -> Option<&Control> {
        self.controls.get(&row).map(|before| &**before)
    }
}

/// What chains a debit that ends at `end` to those of an account that stood so before it.
#[inline]
fn debit_after(before: Standing, end: Position) -> Debit {
    Debit { count: before.debits, gap: end.0 - 1 - before.debits_end().0 }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::TestNetwork;

    use super::*;

    /// The movements in between are spoilt, so a walk through them would go wrong.
    #[test]
    fn e11_an_account_is_wound_back_through_a_block_in_one_step() {
        let network = TestNetwork::new(1);
        let mut accounts = Accounts::new(network.committee.currencies(), &network.opening_balances);
        let (busy, lengths) =
            (3, Lengths { accounts: accounts.len(), controls: 0, holds: 0, books: 0 });
        let credit = |standing: Standing, end| standing.moved(Position(end), 7, false);
        let before = (1..=100).fold(Standing::default(), credit);
        let before = Standing { count: u64::from(u32::MAX) - 5, ..before };
        accounts.rows.set_standing(busy, before);
        let mut log = UndoLog::new(Position(100), lengths, 0);
        for _ in 0..1_000 {
            log.begin_entry();
            log.move_money(&mut accounts, [(busy, true), (busy, false)], 1);
            log.settle(&mut accounts);
        }
        log.movements[1..999].iter_mut().for_each(|movement| movement.account = 0);
        log.starts[1..999].fill(u32::MAX);
        assert_eq!(log.standing_before(busy, accounts.rows.standing(busy)), before);
        assert_eq!(size_of::<Movement>(), 32, "the memory plan counts on this");
    }
}
