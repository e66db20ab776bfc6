//! E16 to E19: payments of several legs, keys, consent and freezes, each as a short script.

use tidewater_protocol::Rejection::*;
use tidewater_protocol::{
    Action, Currency, Order, Outcome, Reference, Rejection, Setting, Settings,
};
use tidewater_testkit::{OPENING_BALANCE as OPEN, TestNetwork};

use crate::books::Books;

pub const USD: Currency = Currency::USD;
pub const MXN: Currency = Currency::MXN;
pub const BANK: u64 = TestNetwork::ISSUER;
pub const PROVIDER: u64 = 0;
pub const ALICE: u64 = 8;
pub const BOB: u64 = 9;
/// A wallet that genesis does not fund.
pub const NEW: u64 = 99;
/// Keys that are no wallet's first.
pub const SECOND: u64 = 100;
pub const RESCUE: u64 = 101;
pub const THIEF: u64 = 102;

/// The leg that failed, and why.
pub type Verdict = Result<(), (u8, Rejection)>;

/// Each step is a block of its own.
impl Books {
    pub fn order(&mut self, signers: &[(u64, u64)], action: Action) -> Verdict {
        let serial = self.tip.height.0;
        let reference = Reference(u128::from(serial).to_le_bytes());
        let order = Order { reference, ..self.network.draft(signers, action) };
        let transfer = self.network.cosign(signers, &order);
        transfer.check_fields(&self.network.committee).unwrap();
        let is_authorized = self.ledger.is_authorized(&transfer);
        let verdict = verdict(self.execute(serial, &[&[transfer]]).1[0].outcome());
        assert_eq!(is_authorized, !matches!(verdict, Err((_, WrongKey))), "admission agrees");
        verdict
    }

    pub fn plain(&mut self, from: u64, to: u64, amount: u64) -> Verdict {
        let serial = self.tip.height.0;
        let transfer = self.transfer((from, to, amount), serial.into(), 30_000);
        verdict(self.execute(serial, &[&[transfer]]).1[0].outcome())
    }

    pub fn pay(&mut self, signers: &[(u64, u64)], legs: &[(u64, u64, Currency, u64)]) -> Verdict {
        let legs = legs
            .iter()
            .map(|&(from, to, currency, amount)| self.network.leg(from, to, currency, amount));
        self.order(signers, Action::Pay { legs: legs.collect() })
    }

    pub fn change(&mut self, signers: &[(u64, u64)], sequence: u64, setting: Setting) -> Verdict {
        let wallet = self.network.wallet(signers[0].0);
        self.order(signers, Action::Change { wallet, currency: USD, sequence, setting })
    }

    pub fn set_signing_key(&mut self, wallet: u64, by: u64, sequence: u64, key: u64) -> Verdict {
        self.change(
            &[(wallet, by), (wallet, key)],
            sequence,
            Setting::SigningKey(self.network.wallet(key)),
        )
    }

    pub fn set_recovery_key(&mut self, wallet: u64, by: u64, sequence: u64, key: u64) -> Verdict {
        self.change(
            &[(wallet, by), (wallet, key)],
            sequence,
            Setting::RecoveryKey(self.network.wallet(key)),
        )
    }

    pub fn freeze(&mut self, by: u64, wallet: u64, sequence: u64, frozen: bool) -> Verdict {
        let wallet = self.network.wallet(wallet);
        self.order(&[(BANK, by)], Action::Freeze { wallet, currency: USD, sequence, frozen })
    }

    /// Its balance and its count.
    pub fn account(&self, wallet: u64, currency: Currency) -> (u64, u64) {
        let (it, _) =
            self.ledger.balance(self.network.wallet(wallet), currency, self.tip.height).unwrap();
        (it.amount, it.count)
    }

    pub fn settings(&self, wallet: u64) -> Settings {
        self.ledger.settings(self.network.wallet(wallet), USD, self.tip.height).unwrap()
    }
}

pub fn verdict(outcome: Option<Outcome>) -> Verdict {
    match outcome.expect("it has a position") {
        Outcome::Applied => Ok(()),
        Outcome::Rejected { reason, leg } => Err((leg, reason)),
    }
}

#[test]
fn e16_a_provider_that_is_short_of_pesos_does_not_keep_the_dollars() {
    let mut books = Books::new();
    let signers = [(ALICE, ALICE), (PROVIDER, PROVIDER)];
    let exchange = |pesos| [(ALICE, PROVIDER, USD, 25), (PROVIDER, BOB, MXN, pesos)];
    let accounts = |books: &Books| {
        [(ALICE, USD), (PROVIDER, USD), (BOB, MXN)]
            .map(|(wallet, currency)| books.account(wallet, currency))
    };
    assert_eq!(books.pay(&signers, &exchange(OPEN + 1)), Err((1, InsufficientFunds)));
    assert_eq!(accounts(&books), [(OPEN, 0), (OPEN, 0), (0, 0)]);
    assert_eq!(books.pay(&signers, &exchange(400)), Ok(()));
    assert_eq!(accounts(&books), [(OPEN - 25, 1), (OPEN + 25, 1), (400, 1)]);
}

#[test]
fn e16_a_leg_may_spend_what_an_earlier_one_brought_but_not_its_reserve() {
    let mut books = Books::new();
    let signers = [(ALICE, ALICE), (NEW, NEW)];
    let (there, on) = ((ALICE, NEW, USD, 150), |amount| (NEW, BOB, USD, amount));
    assert_eq!(books.pay(&signers, &[on(50), there]), Err((0, InsufficientFunds)));
    assert_eq!(books.pay(&signers, &[there, on(51)]), Err((1, InsufficientFunds)));
    assert!(!books.ledger.has_wallet(&books.network.wallet(NEW)), "a failed payment opens nothing");
    assert_eq!(books.pay(&signers, &[there, on(20), on(30)]), Ok(()));
    assert_eq!([NEW, BOB].map(|it| books.account(it, USD)), [(100, 1), (OPEN + 50, 1)]);
}

#[test]
fn e16_legs_that_overflow_only_together_move_nothing() {
    let mut books = Books::new();
    let half = (BANK, ALICE, USD, u64::MAX / 2);
    assert_eq!(books.pay(&[(BANK, BANK)], &[half, half]), Err((1, Overflow)));
    let all = (ALICE, BOB, USD, u64::MAX);
    assert_eq!(
        books.pay(&[(ALICE, ALICE)], &[(ALICE, BOB, USD, 2), all]),
        Err((1, InsufficientFunds))
    );
    assert_eq!([ALICE, BOB, BANK].map(|it| books.account(it, USD)), [(OPEN, 0), (OPEN, 0), (0, 0)]);
}

#[test]
fn e17_only_the_present_key_pays() {
    let mut books = Books::new();
    let leg = [(ALICE, BOB, USD, 5)];
    assert_eq!(books.pay(&[(ALICE, SECOND)], &leg), Err((0, WrongKey)));
    assert_eq!(books.set_signing_key(ALICE, THIEF, 0, THIEF), Err((0, WrongKey)));
    assert_eq!(books.set_signing_key(ALICE, ALICE, 1, SECOND), Err((0, WrongSequence)));
    assert_eq!(books.set_signing_key(ALICE, ALICE, 0, SECOND), Ok(()));
    assert_eq!(books.plain(ALICE, BOB, 5), Err((0, WrongKey)));
    assert_eq!(books.pay(&[(ALICE, ALICE)], &leg), Err((0, WrongKey)));
    assert_eq!(books.set_signing_key(ALICE, ALICE, 1, THIEF), Err((0, WrongKey)));
    assert_eq!(books.pay(&[(ALICE, SECOND)], &leg), Ok(()));
    assert_eq!(books.account(ALICE, USD), (OPEN - 5, 1));
}

#[test]
fn e17_the_recovery_key_takes_a_wallet_back_whatever_the_thief_does() {
    let mut books = Books::new();
    assert_eq!(books.set_recovery_key(ALICE, ALICE, 0, RESCUE), Ok(()));
    assert_eq!(books.pay(&[(ALICE, RESCUE)], &[(ALICE, BOB, USD, 5)]), Err((0, WrongKey)));
    assert_eq!(books.set_signing_key(ALICE, ALICE, 1, THIEF), Ok(()));
    assert_eq!(books.set_recovery_key(ALICE, THIEF, 2, THIEF), Err((0, WrongKey)));
    assert_eq!(books.pay(&[(ALICE, THIEF)], &[(ALICE, BOB, USD, OPEN - 100)]), Ok(()));
    assert_eq!(books.freeze(BANK, ALICE, 0, true), Ok(()));
    assert_eq!(books.set_signing_key(ALICE, RESCUE, 0, SECOND), Ok(()));
    assert_eq!(books.set_signing_key(ALICE, THIEF, 2, THIEF), Err((0, WrongKey)));
    assert_eq!(books.settings(ALICE).signing_key, books.network.wallet(SECOND));
}

#[test]
fn e17_settings_lock_one_reserve_once() {
    let mut books = Books::new();
    let consent = |books: &mut Books, wallet, sequence| {
        books.change(&[(wallet, wallet)], sequence, Setting::Consent(false))
    };
    assert_eq!(consent(&mut books, NEW, 0), Err((0, InsufficientFunds)));
    assert_eq!(books.plain(ALICE, NEW, 199), Ok(()));
    assert_eq!(consent(&mut books, NEW, 0), Err((0, InsufficientFunds)));
    assert_eq!(books.plain(ALICE, NEW, 1), Ok(()));
    for (wallet, sequence) in [(NEW, 0), (NEW, 1), (BOB, 0), (BANK, 0)] {
        assert_eq!(consent(&mut books, wallet, sequence), Ok(()));
    }
    assert_eq!([NEW, BOB, ALICE, BANK].map(|it| books.settings(it).locked), [200, 100, 0, 0]);
    assert_eq!(books.plain(NEW, BOB, 1), Err((0, InsufficientFunds)));
    assert_eq!(books.plain(BOB, NEW, OPEN - 99), Err((0, InsufficientFunds)));
}

#[test]
fn e17_a_wallet_that_demands_consent_takes_only_what_it_signs() {
    let mut books = Books::new();
    let leg = [(ALICE, BOB, USD, 5)];
    assert_eq!(books.change(&[(BOB, BOB)], 0, Setting::Consent(true)), Ok(()));
    assert_eq!(books.plain(ALICE, BOB, 5), Err((0, ConsentRequired)));
    assert_eq!(books.pay(&[(ALICE, ALICE), (BOB, ALICE)], &leg), Err((0, WrongKey)));
    assert_eq!(books.pay(&[(ALICE, ALICE), (BOB, BOB)], &leg), Ok(()));
    assert_eq!(books.plain(BOB, BOB, 5), Ok(()));
    assert_eq!(books.account(BOB, USD), (OPEN + 5, 2));
}

#[test]
fn e18_a_frozen_account_neither_pays_nor_is_paid_and_the_others_go_on() {
    let mut books = Books::new();
    assert_eq!(books.freeze(BANK, NEW, 0, true), Err((0, NoAccount)));
    assert_eq!(books.freeze(THIEF, PROVIDER, 0, true), Err((0, WrongKey)));
    assert_eq!(books.freeze(BANK, PROVIDER, 0, true), Ok(()));
    assert_eq!(books.plain(PROVIDER, BOB, 5), Err((0, Frozen)));
    assert_eq!(books.plain(BOB, PROVIDER, 5), Err((0, Frozen)));
    assert_eq!(books.pay(&[(PROVIDER, PROVIDER)], &[(PROVIDER, BOB, MXN, 100)]), Ok(()));
    assert_eq!(books.freeze(BANK, PROVIDER, 0, false), Err((0, WrongSequence)));
    assert_eq!(books.freeze(BANK, PROVIDER, 1, false), Ok(()));
    assert_eq!(books.plain(PROVIDER, BOB, OPEN), Ok(()));
}

#[test]
fn e18_genesis_lets_an_issuer_recover_from_a_theft() {
    let mut books = Books::new();
    assert_eq!(books.set_recovery_key(BANK, BANK, 0, THIEF), Err((0, WrongKey)));
    assert_eq!(books.set_signing_key(BANK, TestNetwork::ISSUERS_RECOVERY_KEY, 0, SECOND), Ok(()));
    assert_eq!(books.plain(BANK, BOB, 5), Err((0, WrongKey)));
    assert_eq!(books.freeze(BANK, BOB, 0, true), Err((0, WrongKey)));
    assert_eq!(books.pay(&[(BANK, SECOND)], &[(BANK, BOB, USD, 5)]), Ok(()));
}
