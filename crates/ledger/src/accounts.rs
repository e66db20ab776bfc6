//! Who holds what: one account for each wallet and currency.
//!
//! An issuer's account in its own currency holds the money that has *not* been issued. Minting
//! and redeeming are then ordinary movements, each currency's accounts always add up to exactly
//! `u64::MAX`, and so no sum can overflow (E6).

use std::collections::BTreeMap;
use std::hash::Hash;
use std::hint::black_box;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    Currency, CurrencyRules, OpeningBalance, OpeningBalances, Position, WalletId,
};

use crate::controls::Control;
use crate::table::{Key, Row, RowNumber, Table};

/// Accounts are numbered in the order in which they were opened.
pub(crate) type AccountNumber = RowNumber;

/// The part of an account that changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Standing {
    pub balance: u64,
    /// One past the position of the account's latest movement, or zero if there was none.
    pub statement_end: Position,
    /// How many positions have moved it (E19).
    pub count: u64,
}

#[derive(Clone)]
pub(crate) struct Account {
    pub wallet: WalletId,
    pub currency: Currency,
    pub standing: Standing,
}

impl Account {
    fn new(wallet: WalletId, currency: Currency, balance: u64) -> Self {
        Self { wallet, currency, standing: Standing { balance, ..Standing::default() } }
    }
}

impl Key for WalletId {
    fn numbers(&self) -> impl Hash {
        let half = |at: usize| u128::from_le_bytes(self.0.as_chunks().0[at]);
        (half(0), half(1))
    }
}

impl Row for Account {
    type Key = WalletId;

    fn key(&self) -> &WalletId {
        &self.wallet
    }
}

#[derive(Clone)]
pub(crate) struct Accounts {
    pub table: Table<Account, 256>,
    /// How many accounts genesis opened.
    pub opening_count: AccountNumber,
    pub currencies: Vec<CurrencyRules>,
    /// How many accounts have been opened since, apart from the issuer's (E20).
    new_counts: BTreeMap<Currency, u32>,
}

impl Accounts {
    pub fn new(currencies: &[CurrencyRules], opening: &OpeningBalances) -> Self {
        let mut unissued = vec![u64::MAX; currencies.len()];
        let issuers = currencies.iter().map(|rules| Account::new(rules.issuer, rules.currency, 0));
        let holders = opening.iter().filter_map(|OpeningBalance { wallet, currency, amount }| {
            let issuer = currencies.iter().position(|rules| rules.currency == currency)?;
            (wallet != currencies[issuer].issuer).then(|| {
                unissued[issuer] -= amount;
                Account::new(wallet, currency, amount)
            })
        });
        let mut table = Table::of(issuers.chain(holders));
        for (issuer, balance) in (0..).zip(unissued) {
            table[issuer].standing.balance = balance;
        }
        let (opening_count, currencies) = (table.len(), currencies.to_vec());
        Self { table, opening_count, currencies, new_counts: BTreeMap::new() }
    }

    pub fn open(&mut self, wallet: WalletId, currency: Currency) -> AccountNumber {
        let is_issuer = self.issues(wallet, currency);
        *self.new_counts.entry(currency).or_default() += u32::from(!is_issuer);
        self.table.push(Account::new(wallet, currency, if is_issuer { u64::MAX } else { 0 }))
    }

    /// Takes back the opening of all but the first `count` accounts.
    pub fn truncate(&mut self, count: AccountNumber) {
        for account in count..self.table.len() {
            let (currency, is_issuer) = (self.table[account].currency, self.is_issuer(account));
            *self.new_counts.entry(currency).or_default() -= u32::from(!is_issuer);
        }
        self.table.pop_while(|number, _| number >= count);
    }

    /// How many accounts credits have opened in this currency.
    pub fn new_count(&self, currency: Currency) -> u32 {
        self.new_counts.get(&currency).copied().unwrap_or(0)
    }

    pub fn find(&self, wallet: &WalletId, currency: Currency) -> Option<AccountNumber> {
        self.table.find(wallet, |account| account.currency == currency)
    }

    /// Whether one of the first `count` accounts is the wallet's.
    pub fn has_wallet(&self, wallet: &WalletId, count: AccountNumber) -> bool {
        self.table.find_among_first(count, wallet, |_| true).is_some()
    }

    pub fn is_issuer(&self, account: AccountNumber) -> bool {
        self.issues(self.table[account].wallet, self.table[account].currency)
    }

    fn issues(&self, wallet: WalletId, currency: Currency) -> bool {
        self.currencies.iter().any(|rules| rules.currency == currency && rules.issuer == wallet)
    }

    /// What an account in this currency must keep, if the network carries it.
    pub fn reserve(&self, currency: Currency) -> Option<u64> {
        self.currencies.iter().find(|rules| rules.currency == currency).map(|rules| rules.reserve)
    }

    /// The part of the account's balance that cannot be spent (E7).
    pub fn locked(&self, account: AccountNumber, control: Option<&Control>) -> u64 {
        let currency = self.table[account].currency;
        let for_itself = account >= self.opening_count && !self.is_issuer(account);
        let for_settings = control.is_some_and(|it| it.reserve_currency == Some(currency));
        match u64::from(for_itself) + u64::from(for_settings) {
            0 => 0,
            reserves => reserves * self.reserve(currency).expect("it has accounts"),
        }
    }

    /// The balance as clients see it: an issuer's reads 0.
    pub fn shown(&self, account: AccountNumber, balance: u64) -> u64 {
        if self.is_issuer(account) { 0 } else { balance }
    }

    /// Brings the accounts of these wallets into the cache.
    pub fn warm<'a>(&self, wallets: impl Iterator<Item = &'a WalletId>) {
        self.table.warm(wallets, |account| _ = black_box(account.clone()));
    }
}
