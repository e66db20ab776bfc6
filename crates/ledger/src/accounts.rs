//! Who holds what: one account for each wallet and currency.
//!
//! An issuer's account in its own currency holds the money that has *not* been issued. Minting
//! and redeeming are then ordinary movements, each currency's accounts always add up to exactly
//! `u64::MAX`, and so no sum can overflow (E6).

use std::hash::Hash;
use std::hint::black_box;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    Currency, CurrencyRules, OpeningBalance, OpeningBalances, Position, Rejection, WalletId,
};

use crate::Instruction;
use crate::table::{Key, Row, RowNumber, Table};

/// Accounts are numbered in the order in which they were opened, the issuers' first.
pub(crate) type AccountNumber = RowNumber;

/// The part of an account that changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Standing {
    pub balance: u64,
    /// One past the position of the account's latest movement, or zero if there was none.
    pub statement_end: Position,
}

#[derive(Clone)]
pub(crate) struct Account {
    pub wallet: WalletId,
    pub currency: Currency,
    pub standing: Standing,
}

impl Account {
    fn new(wallet: WalletId, currency: Currency, balance: u64) -> Self {
        Self { wallet, currency, standing: Standing { balance, statement_end: Position(0) } }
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

/// How the two accounts of an applied transfer stood before it.
#[derive(Clone, Copy)]
pub(crate) struct Movement {
    pub sender: AccountNumber,
    pub payee: AccountNumber,
    pub sender_before: Standing,
    pub payee_before: Standing,
}

#[derive(Clone)]
pub(crate) struct Accounts {
    pub table: Table<Account, 256>,
    /// How many accounts genesis opened.
    pub opening_count: AccountNumber,
    currencies: Vec<CurrencyRules>,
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
        Self { opening_count: table.len(), table, currencies: currencies.to_vec() }
    }

    pub fn open(&mut self, wallet: WalletId, currency: Currency) -> AccountNumber {
        self.table.push(Account::new(wallet, currency, 0))
    }

    pub fn find(&self, wallet: &WalletId, currency: Currency) -> Option<AccountNumber> {
        self.table.find(wallet, |account| account.currency == currency)
    }

    /// Whether one of the first `count` accounts is the wallet's.
    pub fn has_wallet(&self, wallet: &WalletId, count: AccountNumber) -> bool {
        self.table.find_among_first(count, wallet, |_| true).is_some()
    }

    pub fn is_issuer(&self, account: AccountNumber) -> bool {
        (account as usize) < self.currencies.len()
    }

    /// Brings the accounts that `instructions` name into the cache.
    pub fn warm(&self, instructions: &[Instruction]) {
        let wallets = instructions.iter().flat_map(|it| [&it.sender, &it.payee]);
        self.table.warm(wallets, |account| _ = black_box(account.clone()));
    }

    /// Moves the money, or changes nothing (E5 to E7).
    pub fn transfer(
        &mut self,
        instruction: &Instruction,
        position: Position,
    ) -> Result<Movement, Rejection> {
        let Instruction { currency, amount, .. } = *instruction;
        let sender = self.check_funds(self.find(&instruction.sender, currency), amount)?;
        let payee = self.find(&instruction.payee, currency);
        let payee = payee.map_or_else(|| self.open_by_first_credit(instruction), Ok)?;
        let (sender_before, payee_before) =
            (self.table[sender].standing, self.table[payee].standing);
        self.table[sender].standing.balance -= amount;
        self.table[payee].standing.balance += amount;
        for account in [sender, payee] {
            self.table[account].standing.statement_end = position.next();
        }
        Ok(Movement { sender, payee, sender_before, payee_before })
    }

    /// Takes back the latest movement.
    pub fn undo(&mut self, movement: &Movement) {
        self.table[movement.sender].standing = movement.sender_before;
        self.table[movement.payee].standing = movement.payee_before;
    }

    fn check_funds(
        &self,
        sender: Option<AccountNumber>,
        amount: u64,
    ) -> Result<AccountNumber, Rejection> {
        match sender {
            Some(sender) if self.table[sender].standing.balance >= amount => Ok(sender),
            Some(sender) if self.is_issuer(sender) => Err(Rejection::Overflow),
            _ => Err(Rejection::InsufficientFunds),
        }
    }

    fn open_by_first_credit(&mut self, credit: &Instruction) -> Result<AccountNumber, Rejection> {
        let rules = self.currencies.iter().find(|rules| rules.currency == credit.currency);
        if credit.amount < rules.expect("the sender holds this currency").minimum_first_credit {
            return Err(Rejection::BelowMinimumFirstCredit);
        }
        Ok(self.open(credit.payee, credit.currency))
    }
}
