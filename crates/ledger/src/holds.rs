//! The open holds, and what a block has overwritten of them.
//!
//! Held money is in no account, so a payment never looks here. A hold that ends leaves its row
//! vacant, and the next takes the lowest vacant row. Rows are therefore alike on every validator.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Currency, Digest, HoldTerms, Position, TransferId};

use crate::accounts::AccountNumber;
use crate::policy::Approvals;
use crate::table::{Key, Row, RowNumber, Table};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Hold {
    pub id: TransferId,
    terms: Digest,
    /// What each leg has taken, and from where. A vacant row has none.
    legs: Box<[HeldLeg]>,
    pub makers: Makers,
    /// One past the position of the latest order that changed this row.
    pub changes_end: Position,
}

pub(crate) type HeldLeg = (AccountNumber, Currency, u64);

/// Who has signed a hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Makers {
    /// The resolver's keys that placed it (E30).
    approvals: Approvals,
    /// The resolver's `sequence` then. Rows of version 5 have its eighth byte, a zero, as the next field.
    sequence: [u8; 7],
    /// A bit for each leg whose payee has not signed it (E26).
    pub unsigned_legs: u8,
}

impl Makers {
    pub fn approve(&mut self, approvals: Approvals, sequence: u64) {
        let [sequence @ .., _] = sequence.to_le_bytes();
        (self.approvals, self.sequence) = (approvals, sequence);
    }

    /// Those that still count, now that the resolver has this `sequence`.
    pub fn approvals_at(self, sequence: u64) -> Approvals {
        if sequence.to_le_bytes().starts_with(&self.sequence) { self.approvals } else { 0 }
    }
}

impl Hold {
    pub fn new(
        id: TransferId,
        terms: &HoldTerms,
        memo: Digest,
        legs: &[HeldLeg],
        makers: Makers,
    ) -> Self {
        Self { terms: digest(terms, memo), legs: legs.into(), makers, ..Self::vacant(id) }
    }

    pub fn vacant(id: TransferId) -> Self {
        let (terms, legs, makers, changes_end) = Default::default();
        Self { id, terms, legs, makers, changes_end }
    }

    fn is_open(&self) -> bool {
        !self.legs.is_empty()
    }

    pub fn has_terms(&self, terms: &HoldTerms, memo: Digest) -> bool {
        self.terms == digest(terms, memo)
    }
}

/// The memo counts as a term, since it may tell the payee which of its customers the money is for.
fn digest(terms: &HoldTerms, memo: Digest) -> Digest {
    Digest::of("hold", &(terms, memo))
}

impl Key for TransferId {
    fn numbers(&self) -> impl std::hash::Hash {
        u128::from_le_bytes(self.0.as_chunks().0[1])
    }
}

impl Row for Hold {
    type Key = TransferId;

    fn key(&self) -> &TransferId {
        &self.id
    }
}

/// All but the table follows from its rows.
#[derive(Clone, Default)]
pub(crate) struct Holds {
    pub table: Table<Hold, 64>,
    vacant: BTreeSet<RowNumber>,
    held: BTreeMap<AccountNumber, i128>,
    leg_counts: BTreeMap<Currency, i128>,
}

/// How one block found what it has changed.
#[derive(Clone, Default)]
pub(crate) struct HoldsBefore {
    pub rows: BTreeMap<RowNumber, Hold>,
    pub held: BTreeMap<AccountNumber, u64>,
    pub was_open: BTreeMap<TransferId, bool>,
}

impl Holds {
    pub fn from_rows(rows: Vec<Hold>) -> Self {
        let mut holds = Self { table: Table::of(rows), ..Self::default() };
        (0..holds.table.len()).for_each(|row| holds.count(row, 1));
        holds
    }

    /// The hold, if it is open.
    pub fn get(&self, id: &TransferId) -> Option<&Hold> {
        self.table.find(id, Hold::is_open).map(|row| &self.table[row])
    }

    pub fn held(&self, account: AccountNumber) -> u64 {
        self.held.get(&account).map_or(0, |&amount| amount as u64)
    }

    pub fn leg_count(&self, currency: Currency) -> u64 {
        self.leg_counts.get(&currency).map_or(0, |&count| count as u64)
    }

    /// Opens a hold, or ends it with a vacant one, just before the position `changes_end`.
    pub fn put(&mut self, hold: Hold, changes_end: Position, before: &mut HoldsBefore) {
        let row = self.table.find(&hold.id, Hold::is_open).or_else(|| self.vacant.first().copied());
        let row = row.unwrap_or_else(|| self.table.push(Hold::vacant(hold.id)));
        for &(account, ..) in hold.legs.iter().chain(&self.table[row].legs) {
            before.held.entry(account).or_insert_with(|| self.held(account));
        }
        before.was_open.entry(hold.id).or_insert(!hold.is_open());
        let former = self.replace(row, Hold { changes_end, ..hold });
        before.rows.entry(row).or_insert(former);
    }

    /// Takes back a block that found `len` rows.
    pub fn undo(&mut self, before: HoldsBefore, len: RowNumber) {
        before.rows.into_iter().for_each(|(row, hold)| _ = self.replace(row, hold));
        self.table.pop_while(|row, _| row >= len);
        self.vacant.split_off(&len);
    }

    fn replace(&mut self, row: RowNumber, hold: Hold) -> Hold {
        self.count(row, -1);
        let former = self.table.replace(row, hold);
        self.count(row, 1);
        former
    }

    /// Adds a row to the totals, or with a negative `sign` takes it out.
    fn count(&mut self, row: RowNumber, sign: i128) {
        for &(account, currency, amount) in &self.table[row].legs {
            add(&mut self.held, account, sign * i128::from(amount));
            add(&mut self.leg_counts, currency, sign);
        }
        if sign > 0 && !self.table[row].is_open() {
            self.vacant.insert(row);
        } else {
            self.vacant.remove(&row);
        }
    }
}

/// A total of zero takes no memory. Halfway through an undo, one may exceed any amount.
fn add<K: Copy + Ord>(totals: &mut BTreeMap<K, i128>, key: K, change: i128) {
    let total = totals.entry(key).or_default();
    *total += change;
    if *total == 0 {
        totals.remove(&key);
    }
}
