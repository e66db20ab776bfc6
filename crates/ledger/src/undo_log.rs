//! What one block has overwritten, so that it can be read again or put back.
//!
//! An account names the position of its latest movement, and the undo log says for that position
//! how the account stood before. Of a control it keeps how the block found it. This one record serves
//! reads at earlier heights (E11), snapshots (E13), rolling back (E15) and failed payments (E16).
//!
//! Readers hold the ledger's lock, so winding a row back takes one step for each block, however
//! often the block changed it.

use std::collections::BTreeMap;

use tidewater_protocol::Position;

use crate::accounts::{AccountNumber, Accounts, Standing};
use crate::controls::{Control, Controls};
use crate::table::RowNumber;

/// How one account stood before one position. Its count was one less.
#[derive(Clone, Copy)]
pub(crate) struct Movement {
    pub account: AccountNumber,
    pub balance: u64,
    pub statement_end: Position,
    /// In the account's first movement in the block, the low bits of its count before. In any
    /// later one, the index of that first movement.
    shortcut: u32,
}

impl Movement {
    fn undo(&self, after: Standing) -> Standing {
        Standing {
            balance: self.balance,
            statement_end: self.statement_end,
            count: after.count - 1,
        }
    }
}

/// How many rows the tables have. Rows are only ever added at the end.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Lengths {
    pub accounts: AccountNumber,
    pub controls: RowNumber,
}

#[derive(Clone)]
pub(crate) struct UndoLog {
    pub first_position: Position,
    pub lengths_before: Lengths,
    /// For each position, where its movements begin.
    starts: Vec<u32>,
    movements: Vec<Movement>,
    /// Each that the block has changed, as it was before the block.
    controls: BTreeMap<RowNumber, Box<Control>>,
}

impl UndoLog {
    /// With room for `transfers` plain ones.
    pub fn new(first_position: Position, lengths_before: Lengths, transfers: usize) -> Self {
        let (starts, movements) =
            (Vec::with_capacity(transfers), Vec::with_capacity(2 * transfers));
        Self { first_position, lengths_before, starts, movements, controls: BTreeMap::new() }
    }

    pub fn next_position(&self) -> Position {
        self.first_position + self.starts.len() as u64
    }

    /// Takes the next position. What is recorded from now on belongs to it.
    pub fn begin_entry(&mut self) {
        self.starts.push(self.movements.len().try_into().expect("genesis caps blocks and batches"));
    }

    /// The accounts that the latest position has moved, in the order in which it came to them.
    pub fn latest_movements(&self) -> &[Movement] {
        &self.movements[self.latest_start()..]
    }

    fn latest_start(&self) -> usize {
        *self.starts.last().expect("an entry has begun") as usize
    }

    /// The account's balance, for the latest position to change. However often it does, that
    /// counts as one movement.
    pub fn balance_mut<'a>(
        &mut self,
        accounts: &'a mut Accounts,
        account: AccountNumber,
    ) -> &'a mut u64 {
        let standing = &mut accounts.table[account].standing;
        if standing.statement_end != self.next_position() {
            let Standing { balance, statement_end, count } = *standing;
            let shortcut = self.first_movement(account, statement_end).unwrap_or(count as u32);
            self.movements.push(Movement { account, balance, statement_end, shortcut });
            standing.statement_end = self.next_position();
            standing.count += 1;
        }
        &mut standing.balance
    }

    /// Replaces a wallet's control, as of the latest position.
    pub fn put_control(&mut self, controls: &mut Controls, control: Control) {
        let (row, changes_end) = (controls.find_or_add(control.wallet), self.next_position());
        let before =
            std::mem::replace(&mut controls.table[row], Control { changes_end, ..control });
        self.controls.entry(row).or_insert_with(|| Box::new(before));
    }

    /// Takes back what the latest position has moved. The position stays taken.
    pub fn undo_latest_movements(&mut self, accounts: &mut Accounts, account_count: AccountNumber) {
        self.undo_movements(self.latest_start(), accounts, account_count);
    }

    /// Takes back the whole block.
    pub fn undo(mut self, accounts: &mut Accounts, controls: &mut Controls) {
        self.undo_movements(0, accounts, self.lengths_before.accounts);
        self.controls.into_iter().for_each(|(row, before)| controls.table[row] = *before);
        controls.table.pop_while(|row, _| row >= self.lengths_before.controls);
    }

    fn undo_movements(&mut self, start: usize, accounts: &mut Accounts, count: AccountNumber) {
        for movement in self.movements.drain(start..).rev() {
            let standing = &mut accounts.table[movement.account].standing;
            *standing = movement.undo(*standing);
        }
        accounts.truncate(count);
    }

    /// The index of the account's first movement in this block, given where its latest is.
    fn first_movement(&self, account: AccountNumber, statement_end: Position) -> Option<u32> {
        let offset = statement_end.0.checked_sub(self.first_position.0 + 1)?;
        let start = self.starts[offset as usize];
        let mut movements = (start..).zip(&self.movements[start as usize..]);
        let (index, latest) =
            movements.find(|it| it.1.account == account).expect("it was recorded");
        Some(if latest.statement_end > self.first_position { latest.shortcut } else { index })
    }

    /// How `account` stood before this block, given how it stood after it.
    pub fn standing_before(&self, account: AccountNumber, after: Standing) -> Standing {
        let Some(first) = self.first_movement(account, after.statement_end) else { return after };
        let Movement { balance, statement_end, shortcut, .. } = self.movements[first as usize];
        let moves = (after.count as u32).wrapping_sub(shortcut);
        Standing { balance, statement_end, count: after.count - u64::from(moves) }
    }

    /// How a control stood before this block, if the block changed it.
    pub fn control_before(&self, row: RowNumber) -> Option<&Control> {
        self.controls.get(&row).map(|before| &**before)
    }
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
        let (busy, lengths) = (3, Lengths { accounts: accounts.table.len(), controls: 0 });
        let count = u64::from(u32::MAX) - 5;
        let before = Standing { balance: 7, statement_end: Position(40), count };
        accounts.table[busy].standing = before;
        let mut log = UndoLog::new(Position(40), lengths, 0);
        for _ in 0..1_000 {
            log.begin_entry();
            *log.balance_mut(&mut accounts, busy) += 1;
        }
        log.movements[1..999].iter_mut().for_each(|movement| movement.account = 0);
        log.starts[1..999].fill(u32::MAX);
        assert_eq!(log.standing_before(busy, accounts.table[busy].standing), before);
        assert_eq!(size_of::<Movement>(), 24, "the memory plan counts on this");
    }
}
