//! E34 and E35: vetted accounts, and seizure.

use tidewater_protocol::AddedParameter::{IssuerOpens, IssuerSeizes};
use tidewater_protocol::Rejection::*;
use tidewater_protocol::{Action, Parameters, TransferError};
use tidewater_testkit::{OPENING_BALANCE as OPEN, TestNetwork};

use crate::books::Books;
use crate::orders::{ALICE, BANK, BOB, MXN, NEW, PROVIDER, THIEF, USD};

/// The issuer of dollars has both powers, and that of pesos neither.
pub fn with_powers() -> Books {
    let parameters =
        Parameters::for_committee_of(4).with(IssuerOpens(USD), 1).with(IssuerSeizes(USD), 1);
    Books::on(TestNetwork::with(4, 16, parameters))
}

#[test]
fn e34_only_the_issuers_credit_opens_an_account() {
    let mut books = with_powers();
    assert_eq!(books.plain(ALICE, NEW, 500), Err((0, NotOpened)));
    let by_way_of_bob = [(BANK, BOB, USD, 500), (BOB, NEW, USD, 500)];
    assert_eq!(books.pay(&[(BANK, BANK), (BOB, BOB)], &by_way_of_bob), Err((1, NotOpened)));
    assert_eq!(books.pay(&[(PROVIDER, PROVIDER)], &[(PROVIDER, NEW, MXN, 5_000)]), Ok(()));
    assert_eq!(books.plain(ALICE, BOB, 500), Ok(()));
    assert_eq!(books.plain(BANK, NEW, 100), Ok(()));
    assert_eq!(books.plain(ALICE, NEW, 500), Ok(()));
    assert_eq!(books.account(NEW, USD), (600, 2));
}

#[test]
fn e35_the_issuer_seizes_what_is_frozen_but_for_the_reserve() {
    let mut books = with_powers();
    let seize = |books: &mut Books, key, from, amount| {
        let leg = books.network.leg(from, BANK, USD, amount);
        books.order(&[(BANK, key)], Action::Seize { leg })
    };
    assert_eq!(seize(&mut books, BANK, BOB, 7), Err((0, NotFrozen)));
    assert_eq!(books.freeze(BANK, BOB, 0, true), Ok(()));
    assert_eq!(seize(&mut books, THIEF, BOB, 7), Err((0, WrongKey)));
    assert_eq!(seize(&mut books, BANK, BOB, OPEN + 1), Err((0, InsufficientFunds)));
    assert_eq!(seize(&mut books, BANK, BOB, 7), Ok(()));
    assert_eq!(books.account(BOB, USD), (OPEN - 7, 1));
    assert_eq!(books.freeze(BANK, BOB, 1, false), Ok(()));
    assert_eq!(seize(&mut books, BANK, BOB, 7), Err((0, NotFrozen)));

    assert_eq!(books.plain(BANK, NEW, 500), Ok(()));
    assert_eq!(books.freeze(BANK, NEW, 0, true), Ok(()));
    assert_eq!(seize(&mut books, BANK, NEW, 401), Err((0, InsufficientFunds)));
    assert_eq!(seize(&mut books, BANK, NEW, 400), Ok(()));
}

#[test]
fn b4_from_version_8_a_seizure_without_claims_opens_its_issuers_book_and_enters_it() {
    for (version, expected) in [(7, 0), (8, 1)] {
        let parameters = Parameters::for_committee_of(4).with(IssuerSeizes(USD), 1);
        let mut books =
            Books::on(TestNetwork::with(4, 16, parameters).founded_with_version(version));
        let seize = Action::Seize { leg: books.network.leg(BOB, BANK, USD, 7) };
        assert_eq!(books.order(&[(BANK, BANK)], seize.clone()), Err((0, NotFrozen)));
        assert_eq!(books.freeze(BANK, BOB, 0, true), Ok(()));
        assert_eq!(books.order(&[(BANK, BANK)], seize), Ok(()));
        let book = books.ledger.book(books.network.wallet(BANK), books.tip.height).unwrap();
        assert_eq!(book.status.count, expected);
    }
}

#[test]
fn e35_no_validator_vouches_for_any_other_seizure() {
    let check = |books: Books, signer, (from, to, currency)| {
        let (network, signers) = (books.network, &[(signer, signer)]);
        let action = Action::Seize { leg: network.leg(from, to, currency, 7) };
        network.cosign(signers, &network.draft(signers, action)).check_fields(&network.committee)
    };
    assert_eq!(check(with_powers(), BANK, (BOB, BANK, USD)), Ok(()));
    assert_eq!(check(with_powers(), ALICE, (BOB, BANK, USD)), Err(TransferError::MissingSignature));
    let peso_bank = TestNetwork::PESO_ISSUER;
    for (books, signer, leg) in [
        (Books::new(), BANK, (BOB, BANK, USD)),
        (with_powers(), peso_bank, (PROVIDER, peso_bank, MXN)),
        (with_powers(), BANK, (BOB, ALICE, USD)),
        (with_powers(), ALICE, (BOB, ALICE, USD)),
        (with_powers(), BANK, (BANK, BANK, USD)),
    ] {
        assert!(matches!(check(books, signer, leg), Err(TransferError::Malformed(_))), "{leg:?}");
    }
}
