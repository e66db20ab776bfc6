//! Who holds what: one account for each wallet and currency.
//!
//! An issuer's account in its own currency holds the money that has *not* been issued. Minting
//! and redeeming are then ordinary movements, each currency's accounts always add up to exactly
//! `u64::MAX`, and so no sum can overflow (E6).

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tidewater_protocol::{BookEntry, Currency, CurrencyRules, OpeningBalances};

use crate::controls::Control;
use crate::rows::{AccountKey, Index, Rows};
pub(crate) use crate::rows::{AccountNumber, Standing};
use crate::wallet_hash::WalletHash;

/// Indexes and counts the accounts from a number on, given their keys, unless a currency is unknown.
pub(crate) type List<'a> = &'a (dyn Fn(AccountNumber, &[AccountKey]) -> Option<()> + Sync);

/// A currency, and how much of its room is taken.
#[derive(Clone)]
struct Carried {
    currency: Currency,
    reserve: u64,
    issuer: WalletHash,
    /// How many accounts have been opened since genesis, apart from the issuer's (E20).
    new_count: u32,
}

#[derive(Clone)]
pub(crate) struct Accounts {
    /// Only this module adds or removes any.
    pub rows: Rows,
    index: Index,
    /// How many accounts genesis opened.
    pub opening_count: AccountNumber,
    /// In the order of the configuration's currencies.
    carried: Vec<Carried>,
}

impl Accounts {
    pub fn new(currencies: &[CurrencyRules], opening: &OpeningBalances) -> Self {
        let (mut rows, mut unissued) = (Rows::zeroed(0), vec![u64::MAX; currencies.len()]);
        for (currency, rules) in currencies.iter().enumerate() {
            rows.push(AccountKey::new(WalletHash::of(&rules.issuer), currency), 0);
        }
        let holders = opening.iter().filter_map(|balance| {
            let currency = currencies.iter().position(|it| it.currency == balance.currency)?;
            (balance.wallet != currencies[currency].issuer).then_some((balance, currency))
        });
        for (wallet, (balance, currency)) in WalletHash::beside(holders, |(it, _)| it.wallet) {
            unissued[currency] -= balance.amount;
            rows.push(AccountKey::new(wallet, currency), balance.amount);
        }
        (0..).zip(unissued).for_each(|(issuer, balance)| rows.set_balance(issuer, balance));
        let opening_count = rows.len();
        Self::from_rows(rows, opening_count, currencies, 1)
    }

    /// Indexes the rows on so many threads.
    pub fn from_rows(
        rows: Rows,
        opening_count: AccountNumber,
        currencies: &[CurrencyRules],
        threads: usize,
    ) -> Self {
        let list_all = |rows: &mut Rows, list: List| {
            rows.visit_keys(threads, |first, keys| list(first, keys).expect("each has a currency"));
        };
        Self::build(rows, opening_count, currencies, list_all).0
    }

    /// Lets `work` fill the rows. It must list each once, so that none needs a second pass.
    pub fn build<T>(
        mut rows: Rows,
        opening_count: AccountNumber,
        currencies: &[CurrencyRules],
        work: impl FnOnce(&mut Rows, List) -> T,
    ) -> (Self, T) {
        let mut carried = Vec::from_iter(currencies.iter().map(Carried::new));
        let totals = Vec::from_iter(carried.iter().map(|_| AtomicU32::new(0)));
        let (index, outcome) = Index::build(rows.len(), |index| {
            work(&mut rows, &|first, keys| {
                let mut counts = vec![0; carried.len()];
                for (key, account) in keys.iter().zip(first..) {
                    let is_issuer = key.wallet == carried.get(key.currency())?.issuer;
                    counts[key.currency()] += u32::from(account >= opening_count && !is_issuer);
                }
                totals.iter().zip(counts).for_each(|(it, count)| _ = it.fetch_add(count, Relaxed));
                index.list(first, keys);
                Some(())
            })
        });
        carried.iter_mut().zip(totals).for_each(|(it, total)| it.new_count = total.into_inner());
        (Self { carried, rows, index, opening_count }, outcome)
    }

    /// Follows the configuration, whose list gains or loses currencies only at its end.
    pub fn set_currencies(&mut self, currencies: &[CurrencyRules]) {
        self.carried.truncate(currencies.len());
        self.carried.iter_mut().zip(currencies).for_each(|(entry, it)| entry.reserve = it.reserve);
        self.carried.extend(currencies[self.carried.len()..].iter().map(Carried::new));
    }

    pub fn len(&self) -> AccountNumber {
        self.rows.len()
    }

    /// The bytes of the account's key.
    pub fn key(&self, account: AccountNumber) -> [u8; size_of::<AccountKey>()] {
        bytemuck::cast(*self.rows.key(account))
    }

    /// The key that such an account has or would have, if the network carries the currency.
    #[inline]
    pub fn key_of(&self, wallet: WalletHash, currency: Currency) -> Option<AccountKey> {
        let place = self.carried.iter().position(|it| it.currency == currency)?;
        Some(AccountKey::new(wallet, place))
    }

    pub fn open(&mut self, key: AccountKey) -> AccountNumber {
        let entry = &mut self.carried[key.currency()];
        let is_issuer = key.wallet == entry.issuer;
        entry.new_count += u32::from(!is_issuer);
        let account = self.rows.push(key, if is_issuer { u64::MAX } else { 0 });
        self.index.push(&self.rows);
        account
    }

    /// Takes back the opening of all but the first `count` accounts.
    pub fn truncate(&mut self, count: AccountNumber) {
        for account in count..self.len() {
            let key = self.rows.key(account);
            let entry = &mut self.carried[key.currency()];
            entry.new_count -= u32::from(key.wallet != entry.issuer);
            self.index.remove(key, account);
        }
        self.rows.truncate(count);
    }

    /// How many accounts credits have opened in this currency.
    pub fn new_count(&self, currency: Currency) -> u32 {
        self.carried.iter().find(|it| it.currency == currency).map_or(0, |it| it.new_count)
    }

    pub fn find(&self, wallet: WalletHash, currency: Currency) -> Option<AccountNumber> {
        self.find_key(&self.key_of(wallet, currency)?)
    }

    fn find_key(&self, key: &AccountKey) -> Option<AccountNumber> {
        self.index.find(self.index.hash(key), |account| self.rows.key(account) == key)
    }

    /// The same, with no search if the guess is right.
    #[inline]
    pub fn find_by(&self, key: &AccountKey, guess: Guess) -> Option<AccountNumber> {
        guess.filter(|&account| self.rows.key(account) == key).or_else(|| self.find_key(key))
    }

    /// A guess for each key, whose row is then on its way into the cache.
    pub fn guess_all(&self, keys: &[AccountKey]) -> Vec<Guess> {
        let hashes = Vec::from_iter(keys.iter().map(|key| self.index.hash(key)));
        hashes.iter().for_each(|&hash| self.index.warm(hash));
        let guesses = Vec::from_iter(hashes.into_iter().map(|it| self.index.find(it, |_| true)));
        guesses.iter().flatten().for_each(|&account| self.rows.warm(account));
        guesses
    }

    /// Whether one of the first `count` accounts is the wallet's.
    pub fn has_wallet(&self, wallet: WalletHash, count: AccountNumber) -> bool {
        let mut keys = (0..self.carried.len()).map(|it| AccountKey::new(wallet, it));
        keys.any(|key| self.find_key(&key).is_some_and(|account| account < count))
    }

    /// The entries that stand for the wallet's debits, if its accounts stand so (B6).
    pub fn opening_entries(
        &self,
        wallet: WalletHash,
        standing: impl Fn(AccountNumber) -> Standing,
    ) -> Vec<BookEntry> {
        let entry = |&Carried { currency, .. }: &Carried| {
            let standing =
                Some(standing(self.find(wallet, currency)?)).filter(|it| it.debits > 0)?;
            Some(BookEntry::opening(currency, standing.debits, standing.debits_end() - 1))
        };
        self.carried.iter().filter_map(entry).collect()
    }

    #[inline]
    fn currency_of(&self, account: AccountNumber) -> &Carried {
        &self.carried[self.rows.key(account).currency()]
    }

    #[inline]
    pub fn is_issuer(&self, account: AccountNumber) -> bool {
        self.rows.key(account).wallet == self.currency_of(account).issuer
    }

    /// What an account in this currency must keep, if the network carries it.
    pub fn reserve(&self, currency: Currency) -> Option<u64> {
        self.carried.iter().find(|it| it.currency == currency).map(|it| it.reserve)
    }

    /// The part of the account's balance that cannot be spent (E7).
    #[inline]
    pub fn locked(&self, account: AccountNumber, control: Option<&Control>) -> u64 {
        let entry = self.currency_of(account);
        let for_itself = account >= self.opening_count && !self.is_issuer(account);
        let others = control.map_or(0, |it| it.reserves_in(entry.currency));
        (u64::from(for_itself) + others) * entry.reserve
    }

    /// The balance as clients see it: an issuer's reads 0.
    #[inline]
    pub fn shown(&self, account: AccountNumber, balance: u64) -> u64 {
        if self.is_issuer(account) { 0 } else { balance }
    }
}

impl Carried {
    fn new(rules: &CurrencyRules) -> Self {
        let issuer = WalletHash::of(&rules.issuer);
        Self { currency: rules.currency, reserve: rules.reserve, issuer, new_count: 0 }
    }
}

/// An account that probably has a certain key.
pub(crate) type Guess = Option<AccountNumber>;
