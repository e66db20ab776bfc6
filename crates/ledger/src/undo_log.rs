//! What one block has overwritten, so that it can be read again or put back.
//!
//! An account names the position of its latest movement, and the undo log says for that position
//! how the account stood before. Controls are chained in the same way. This one record serves reads
//! at earlier heights (E11), snapshots (E13), rolling back (E15) and failed payments (E16).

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
    /// Each as it was before a change, with one past that change's position. Ascending.
    controls: Vec<(Position, RowNumber, Control)>,
}

impl UndoLog {
    /// With room for `transfers` plain ones.
    pub fn new(first_position: Position, lengths_before: Lengths, transfers: usize) -> Self {
        let (starts, movements) =
            (Vec::with_capacity(transfers), Vec::with_capacity(2 * transfers));
        Self { first_position, lengths_before, starts, movements, controls: Vec::new() }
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
            let Standing { balance, statement_end, .. } = *standing;
            self.movements.push(Movement { account, balance, statement_end });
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
        self.controls.push((changes_end, row, before));
    }

    /// Takes back what the latest position has moved. The position stays taken.
    pub fn undo_latest_movements(&mut self, accounts: &mut Accounts, account_count: AccountNumber) {
        self.undo_movements(self.latest_start(), accounts, account_count);
    }

    /// Takes back the whole block.
    pub fn undo(mut self, accounts: &mut Accounts, controls: &mut Controls) {
        self.undo_movements(0, accounts, self.lengths_before.accounts);
        self.controls.into_iter().rev().for_each(|(_, row, before)| controls.table[row] = before);
        controls.table.pop_while(|row, _| row >= self.lengths_before.controls);
    }

    fn undo_movements(&mut self, start: usize, accounts: &mut Accounts, count: AccountNumber) {
        for movement in self.movements.drain(start..).rev() {
            let standing = &mut accounts.table[movement.account].standing;
            *standing = movement.undo(*standing);
        }
        accounts.table.pop_while(|number, _| number >= count);
    }

    /// How `account` stood before this block, given how it stood after it.
    pub fn standing_before(&self, account: AccountNumber, mut standing: Standing) -> Standing {
        while standing.statement_end > self.first_position {
            let offset = standing.statement_end.0 - 1 - self.first_position.0;
            let mut movements = self.movements[self.starts[offset as usize] as usize..].iter();
            let movement = movements.find(|it| it.account == account).expect("it was recorded");
            standing = movement.undo(standing);
        }
        standing
    }

    /// How a control stood before this block, given how it stood after it.
    pub fn control_before<'a>(&'a self, mut control: &'a Control) -> &'a Control {
        while control.changes_end > self.first_position {
            let index = self.controls.partition_point(|(end, ..)| *end < control.changes_end);
            // A handover can change several controls as of one position.
            let mut earlier = self.controls[index..].iter().map(|(.., it)| it);
            control = earlier.find(|it| it.wallet == control.wallet).expect("it was recorded");
        }
        control
    }
}
