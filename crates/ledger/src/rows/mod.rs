//! The accounts' rows: 42 bytes each, numbered in the order in which they were opened.
//!
//! That order follows from the log, so rows and numbers are the same on every validator. With its
//! share of the [`Index`], an account takes at most 50 bytes. Room that is not used takes none.

mod index;
mod pages;
mod standing;

use std::hash::Hash;

use bytemuck::{Pod, Zeroable};
use foldhash::HashMap;

pub(crate) use self::index::Index;
use self::pages::Pages;
pub(crate) use self::standing::{Busy, Packed, Standing};
use crate::prefetch::prefetch;
use crate::wallet_hash::WalletHash;

pub(crate) type AccountNumber = u32;

/// Rows are stored and loaded in slices of this many.
pub(crate) const SLICE_ROWS: usize = 1 << 18;

/// The part of an account that never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct AccountKey {
    pub wallet: WalletHash,
    currency: [u8; 2],
}

impl AccountKey {
    /// `currency` is a place in the configuration's list, which only ever grows.
    #[inline]
    pub fn new(wallet: WalletHash, currency: usize) -> Self {
        let currency = u16::try_from(currency).expect("a currency is three letters");
        Self { wallet, currency: currency.to_le_bytes() }
    }

    #[inline]
    pub fn currency(&self) -> usize {
        u16::from_le_bytes(self.currency).into()
    }

    #[inline]
    fn numbers(&self) -> impl Hash + use<> {
        (self.wallet.number(), self.currency())
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Row {
    key: AccountKey,
    standing: Packed,
}

/// Each slice has its own, so that growing one never takes long.
type BusyAccounts = HashMap<u32, Busy>;

#[derive(Clone)]
pub(crate) struct Rows {
    rows: Pages<Row>,
    busy: Vec<BusyAccounts>,
}

/// One slice of the rows, which a thread can fill by itself.
pub(crate) struct SliceMut<'a> {
    rows: &'a mut [Row],
    busy: &'a mut BusyAccounts,
}

impl Rows {
    pub fn zeroed(len: AccountNumber) -> Self {
        let busy = vec![BusyAccounts::default(); (len as usize).div_ceil(SLICE_ROWS)];
        Self { rows: Pages::zeroed(len as usize), busy }
    }

    pub fn len(&self) -> AccountNumber {
        self.rows.len() as AccountNumber
    }

    pub fn slices_mut(&mut self) -> impl Iterator<Item = SliceMut<'_>> {
        let slices = self.rows.runs_mut(SLICE_ROWS).zip(&mut self.busy);
        slices.map(|(rows, busy)| SliceMut { rows, busy })
    }

    pub fn push(&mut self, key: AccountKey, balance: u64) -> AccountNumber {
        let number = self.len();
        assert!(number < AccountNumber::MAX, "the configuration limits the accounts");
        self.rows.push(Row { key, standing: Standing { balance, ..Standing::default() }.pack().0 });
        self.busy.resize_with(self.rows.len().div_ceil(SLICE_ROWS), BusyAccounts::default);
        number
    }

    /// Forgets the later rows, whose movements must have been undone.
    pub fn truncate(&mut self, len: AccountNumber) {
        self.rows.truncate(len as usize);
    }

    #[inline]
    pub fn key(&self, account: AccountNumber) -> &AccountKey {
        &self.rows[account as usize].key
    }

    /// Gives `visit` the first number and the keys of each slice, on so many threads.
    pub fn visit_keys(&self, threads: usize, visit: impl Fn(AccountNumber, &[AccountKey]) + Sync) {
        let share = |thread| {
            for first in (0..self.len()).step_by(SLICE_ROWS).skip(thread).step_by(threads.max(1)) {
                let keys = (first..self.len()).take(SLICE_ROWS).map(|row| *self.key(row));
                visit(first, &Vec::from_iter(keys));
            }
        };
        std::thread::scope(|scope| {
            (1..threads).for_each(|thread| _ = scope.spawn(move || share(thread)));
            share(0);
        });
    }

    #[inline]
    pub fn packed(&self, account: AccountNumber) -> &Packed {
        &self.rows[account as usize].standing
    }

    #[inline]
    pub fn set_balance(&mut self, account: AccountNumber, balance: u64) {
        self.rows[account as usize].standing.set_balance(balance);
    }

    /// The rest of a busy account's standing.
    #[inline]
    pub fn busy(&self, account: AccountNumber) -> Busy {
        self.busy[account as usize / SLICE_ROWS][&(account % SLICE_ROWS as u32)]
    }

    #[inline]
    pub fn standing(&self, account: AccountNumber) -> Standing {
        self.packed(account).unpack(|| self.busy(account))
    }

    #[inline]
    pub fn set_standing(&mut self, account: AccountNumber, standing: Standing) {
        let (slice, offset) = (account as usize / SLICE_ROWS, account as usize % SLICE_ROWS);
        put(&mut self.rows[account as usize], &mut self.busy[slice], offset, standing);
    }

    /// Brings a row into the cache. Most lie across two lines.
    #[inline]
    pub fn warm(&self, account: AccountNumber) {
        let bytes = bytemuck::bytes_of(&self.rows[account as usize]);
        prefetch(&bytes[0]);
        prefetch(&bytes[size_of::<Row>() - 1]);
    }
}

#[inline]
fn put(row: &mut Row, busy: &mut BusyAccounts, offset: usize, standing: Standing) {
    let (packed, rest) = standing.pack();
    if let Some(rest) = rest {
        busy.insert(offset as u32, rest);
    } else if row.standing.is_busy() {
        busy.remove(&(offset as u32));
    }
    row.standing = packed;
}

impl SliceMut<'_> {
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    pub fn set_key(&mut self, offset: usize, key: AccountKey) {
        self.rows[offset].key = key;
    }

    #[inline]
    pub fn set_standing(&mut self, offset: usize, standing: Standing) {
        put(&mut self.rows[offset], self.busy, offset, standing);
    }

    #[inline]
    pub fn changes_end(&self, offset: usize) -> tidewater_protocol::Position {
        self.rows[offset].standing.unpack(|| self.busy[&(offset as u32)]).changes_end()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(number: AccountNumber) -> AccountKey {
        let mut wallet = [0; 20];
        wallet[..4].copy_from_slice(&(number / 3).to_le_bytes());
        AccountKey::new(WalletHash(wallet), number as usize % 3)
    }

    fn index_of(rows: &Rows, threads: usize) -> Index {
        Index::build(rows.len(), |it| rows.visit_keys(threads, |first, keys| it.list(first, keys)))
            .0
    }

    fn find(rows: &Rows, index: &Index, number: AccountNumber) -> Option<AccountNumber> {
        index.find(index.hash(&key(number)), |row| *rows.key(row) == key(number))
    }

    /// The table has a byte beside each place, and keeps an eighth of them free.
    #[test]
    fn a_busy_account_takes_at_most_48_bytes_more() {
        let mut busy = BusyAccounts::default();
        for offset in 0..SLICE_ROWS as u32 {
            busy.insert(offset, Busy::zeroed());
            let size_bytes = busy.capacity() * 8 / 7 * (size_of::<(u32, Busy)>() + 1);
            assert!(size_bytes <= 48 * busy.len() + 100, "at {offset}");
        }
    }

    #[test]
    fn an_account_takes_at_most_50_bytes_and_is_found_all_through_growth_and_undoing() {
        let mut rows = Rows::zeroed(0);
        let mut index = index_of(&rows, 1);
        for number in 0..1_200_000 {
            assert_eq!(rows.push(key(number), 0), number);
            index.push(&rows);
            if number % 1_001 == 1_000 {
                (number - 49..=number).for_each(|row| index.remove(&key(row), row));
                rows.truncate(number - 49);
                assert!((number - 49..=number).all(|row| find(&rows, &index, row).is_none()));
                for row in number - 49..=number {
                    rows.push(key(row), 0);
                    index.push(&rows);
                }
            }
            let earlier = number.wrapping_mul(0x9e37_79b9) % (number + 1);
            assert_eq!(find(&rows, &index, earlier), Some(earlier));
            let size_bytes = rows.len() as usize * size_of::<Row>() + index.size_bytes();
            assert!(size_bytes <= 50 * rows.len() as usize + 8192, "at {number}");
        }
        let (rows, index) = (rows.clone(), index.clone());
        assert!((0..rows.len()).all(|row| find(&rows, &index, row) == Some(row)));
    }

    #[test]
    fn any_number_of_threads_list_every_loaded_row() {
        let mut rows = Rows::zeroed(1_100_000);
        for (mut slice, first) in rows.slices_mut().zip((0..).step_by(SLICE_ROWS)) {
            for offset in 0..slice.len() {
                slice.set_key(offset, key(first + offset as u32));
                assert_eq!(slice.changes_end(offset).0, 0);
                slice.set_standing(offset, Standing { balance: 7, ..Standing::default() });
            }
        }
        for threads in [1, 3, 64] {
            let index = index_of(&rows, threads);
            assert!((0..rows.len()).all(|row| find(&rows, &index, row) == Some(row)));
            assert_eq!(find(&rows, &index, rows.len()), None);
        }
        assert_eq!(rows.standing(rows.len() - 1).balance, 7);
    }
}
