//! E25 to E27: holds, each rule as a short script.

use std::time::Duration;

use tidewater_protocol::Rejection::*;
use tidewater_protocol::{
    Action, AddedParameter, Currency, HoldTerms, Order, Parameters, Reference, Setting, Transfer,
    TransferId,
};
use tidewater_testkit::{OPENING_BALANCE as OPEN, START, TestNetwork};

use crate::books::{Books, restore};
use crate::orders::*;

pub const EXPIRY_MS: u64 = 20_000;
pub type Placed = (TransferId, Box<HoldTerms>);

impl Books {
    pub fn terms(&self, resolver: u64, legs: &[(u64, u64, Currency, u64)]) -> Box<HoldTerms> {
        let legs = legs.iter().map(|it| self.network.leg(it.0, it.1, it.2, it.3)).collect();
        let expiry = START + Duration::from_millis(EXPIRY_MS);
        HoldTerms { legs, resolver: self.network.wallet(resolver), expiry, lock: None }.into()
    }

    pub fn signed_at(
        &self,
        at_ms: u64,
        reference: u64,
        signers: &[(u64, u64)],
        action: Action,
    ) -> Transfer {
        let reference = Reference(u128::from(reference).to_be_bytes());
        let deadline = START + Duration::from_millis(at_ms + 1_000);
        let order = Order { reference, deadline, ..self.network.draft(signers, action) };
        let transfer = self.network.cosign(signers, &order);
        transfer.check_fields(&self.network.committee).unwrap();
        transfer
    }

    pub fn send_at(&mut self, at_ms: u64, transfer: Transfer) -> Verdict {
        verdict(self.execute(at_ms, &[&[transfer]]).1[0].outcome())
    }

    pub fn order_at(&mut self, at_ms: u64, signers: &[(u64, u64)], action: Action) -> Verdict {
        self.send_at(at_ms, self.signed_at(at_ms, at_ms, signers, action))
    }

    pub fn hold(
        &mut self,
        signers: &[(u64, u64)],
        resolver: u64,
        legs: &[(u64, u64, Currency, u64)],
    ) -> Result<Placed, (u8, tidewater_protocol::Rejection)> {
        let (at_ms, terms) = (self.tip.height.0, self.terms(resolver, legs));
        let transfer = self.signed_at(at_ms, at_ms, signers, Action::Hold { terms: terms.clone() });
        self.send_at(at_ms, transfer.clone()).map(|()| (transfer.id(), terms))
    }

    pub fn supply(&self) -> u64 {
        self.ledger.supply(self.network.wallet(BANK), USD, self.tip.height).unwrap().0.amount
    }
}

pub fn settle((hold, terms): &Placed, amounts: &[u64]) -> Action {
    Action::Settle { terms: terms.clone(), hold: *hold, amounts: amounts.into(), secret: None }
}

pub fn release((hold, terms): &Placed) -> Action {
    Action::Release { terms: terms.clone(), hold: *hold }
}

#[test]
fn e26_held_money_cannot_be_spent_and_is_settled_once_on_its_own_terms() {
    let mut books = Books::new();
    let supply = books.supply();
    let hold = books.hold(&[(ALICE, ALICE)], BOB, &[(ALICE, BOB, USD, 500)]).unwrap();
    assert_eq!((books.account(ALICE, USD), books.settings(ALICE).held), ((OPEN - 500, 1), 500));
    assert_eq!(
        (books.plain(ALICE, BOB, OPEN - 499), books.supply()),
        (Err((0, InsufficientFunds)), supply)
    );
    let greedy = (hold.0, books.terms(BOB, &[(ALICE, BOB, USD, 501)]));
    assert_eq!(books.order(&[(BOB, BOB)], settle(&greedy, &[501])), Err((0, NoHold)));
    assert_eq!(books.order(&[(BOB, THIEF)], settle(&hold, &[500])), Err((0, WrongKey)));
    assert_eq!(books.order(&[(BOB, BOB)], settle(&hold, &[300])), Ok(()));
    for again in [settle(&hold, &[200]), release(&hold)] {
        assert_eq!(books.order(&[(BOB, BOB)], again), Err((0, NoHold)));
    }
    assert_eq!([ALICE, BOB].map(|it| books.account(it, USD)), [(OPEN - 300, 2), (OPEN + 300, 1)]);
    assert_eq!((books.settings(ALICE).held, books.supply()), (0, supply));
}

#[test]
fn e27_at_its_expiry_a_hold_is_still_the_resolvers_and_then_anyone_may_release_it() {
    let mut books = Books::new();
    let [first, second] =
        [(); 2].map(|()| books.hold(&[(ALICE, ALICE)], BOB, &[(ALICE, BOB, USD, 500)]).unwrap());
    assert_eq!(
        books.clone().order_at(EXPIRY_MS, &[(ALICE, ALICE)], release(&first)),
        Err((0, WrongKey))
    );
    assert_eq!(books.order_at(EXPIRY_MS, &[(BOB, BOB)], settle(&first, &[500])), Ok(()));
    assert_eq!(
        books.order_at(EXPIRY_MS + 1, &[(BOB, BOB)], settle(&second, &[500])),
        Err((0, HoldExpired))
    );
    assert_eq!(books.order_at(EXPIRY_MS + 2, &[(PROVIDER, PROVIDER)], release(&second)), Ok(()));
    assert_eq!(
        books.order_at(EXPIRY_MS + 3, &[(ALICE, ALICE)], Action::Hold { terms: first.1 }),
        Err((0, HoldExpired))
    );
    assert_eq!(books.account(ALICE, USD), (OPEN - 500, 4));
}

#[test]
fn e26_a_hold_expires_by_its_date_while_the_ledgers_time_is_ahead() {
    const AHEAD_MS: u64 = 10 * 24 * 3_600_000;
    for (version, in_time) in [(7, Err((0, HoldExpired))), (8, Ok(()))] {
        let mut books = Books::on(TestNetwork::new(4).founded_with_version(version));
        let [first, second] = [(); 2]
            .map(|()| books.hold(&[(ALICE, ALICE)], BOB, &[(ALICE, BOB, USD, 500)]).unwrap());
        books.date = Some(START + Duration::from_millis(EXPIRY_MS));
        assert_eq!(books.order_at(AHEAD_MS, &[(BOB, BOB)], settle(&first, &[500])), in_time);
        let early = books.clone().order_at(AHEAD_MS + 1, &[(ALICE, ALICE)], release(&second));
        assert_eq!(early.is_ok(), in_time.is_err());
        books.date = Some(START + Duration::from_millis(EXPIRY_MS + 1));
        let late = books.order_at(AHEAD_MS + 1, &[(BOB, BOB)], settle(&second, &[500]));
        assert_eq!(late, Err((0, HoldExpired)));
    }
}

#[test]
fn e26_a_freeze_stops_all_of_an_exchange_but_not_its_release() {
    let (mut books, both) = (Books::new(), [(ALICE, ALICE), (PROVIDER, PROVIDER)]);
    let hold = books
        .hold(&both, BOB, &[(PROVIDER, NEW, MXN, 8_500), (ALICE, PROVIDER, USD, 500)])
        .unwrap();
    books.freeze(BANK, ALICE, 0, true).unwrap();
    assert_eq!(books.order(&[(BOB, BOB)], settle(&hold, &[1_700, 100])), Err((1, Frozen)));
    assert_eq!((books.account(NEW, MXN), books.settings(ALICE).held), ((0, 0), 500));
    assert_eq!(books.order(&[(BOB, BOB)], release(&hold)), Ok(()));
    assert_eq!(books.account(ALICE, USD), (OPEN, 2));
    assert_eq!(books.hold(&both[..1], BOB, &[(ALICE, BOB, USD, 500)]), Err((0, Frozen)));
}

#[test]
fn e25_a_payee_consents_at_once_unless_it_resolves() {
    let (mut books, legs) = (Books::new(), [(ALICE, BOB, USD, 500)]);
    books.change(&[(BOB, BOB)], 0, Setting::Consent(true)).unwrap();
    assert_eq!(books.hold(&[(ALICE, ALICE)], ALICE, &legs), Err((0, ConsentRequired)));
    books.hold(&[(ALICE, ALICE)], BOB, &legs).unwrap();
    let hold = books.hold(&[(ALICE, ALICE), (BOB, BOB)], ALICE, &legs).unwrap();
    assert_eq!(books.order(&[(ALICE, ALICE)], settle(&hold, &[500])), Ok(()));
}

#[test]
fn e26_a_payee_that_demands_consent_only_later_is_paid_only_by_holds_that_it_signs() {
    for (version, verdict) in [(5, Ok(())), (6, Err((1, ConsentRequired)))] {
        let mut books = Books::on(Books::new().network.founded_with_version(version));
        let legs = [(ALICE, PROVIDER, USD, 200), (ALICE, BOB, USD, 300)];
        let (alice, bob) = ((ALICE, ALICE), (BOB, BOB));
        let [unsigned, signed, his] =
            [(&[alice][..], ALICE), (&[alice, bob], ALICE), (&[alice], BOB)]
                .map(|(signers, resolver)| books.hold(signers, resolver, &legs).unwrap());
        books.change(&[bob], 0, Setting::Consent(true)).unwrap();
        books.ledger = restore(&books.snapshot(|_| {}));
        assert_eq!(books.clone().order(&[alice], settle(&unsigned, &[200, 300])), verdict);
        assert_eq!(books.order(&[alice], settle(&unsigned, &[200, 0])), Ok(()));
        assert_eq!(books.order(&[alice], settle(&signed, &[200, 300])), Ok(()));
        assert_eq!(books.order(&[bob], settle(&his, &[200, 300])), Ok(()));
    }
}

#[test]
fn a_resolver_without_an_account_is_admitted_only_for_its_open_hold() {
    let (mut books, legs) = (Books::new(), [(ALICE, BOB, USD, 500)]);
    let hold = books.hold(&[(ALICE, ALICE)], NEW, &legs).unwrap();
    let own = books.signed_at(5, 5, &[(NEW, NEW)], settle(&hold, &[1]));
    let strangers =
        books.signed_at(5, 5, &[(THIEF, THIEF)], release(&(hold.0, books.terms(THIEF, &legs))));
    assert_eq!([&own, &strangers].map(|it| books.ledger.knows_sender(it)), [true, false]);
    assert!(!own.is_paid_by(books.network.wallet(ALICE)), "its reference is not the payer's");
    assert!(!books.ledger.comes_after_its_hold(&own));
    books.send_at(5, own.clone()).unwrap();
    assert!(!books.ledger.knows_sender(&own) && books.ledger.comes_after_its_hold(&own));
    let unplaced = books.signed_at(6, 6, &[(ALICE, ALICE)], Action::Hold { terms: hold.1.clone() });
    let early = books.signed_at(6, 7, &[(NEW, NEW)], release(&(unplaced.id(), hold.1)));
    assert!(!books.ledger.comes_after_its_hold(&early));
}

#[test]
fn e25_each_place_costs_a_reserve_and_is_free_again_when_its_hold_ends() {
    let parameters = Parameters::for_committee_of(4).with(AddedParameter::MaxHolds, 2);
    let mut books = Books::on(TestNetwork::with(4, 16, parameters));
    let (signers, leg) = ([(PROVIDER, PROVIDER)], |amount| (PROVIDER, BOB, USD, amount));
    assert_eq!(books.hold(&signers, BOB, &[leg(198), leg(1)]), Err((0, BelowReserve)));
    assert_eq!(books.hold(&signers, BOB, &[leg(100); 3]), Err((2, TooManyHolds)));
    let hold = books.hold(&signers, BOB, &[leg(199), leg(1)]).unwrap();
    books.ledger = restore(&books.snapshot(|_| {}));
    assert_eq!(books.hold(&signers, BOB, &[leg(100)]), Err((0, TooManyHolds)));
    books.hold(&signers, BOB, &[(PROVIDER, BOB, MXN, 100)]).unwrap();
    books.order(&[(BOB, BOB)], release(&hold)).unwrap();
    books.hold(&signers, BOB, &[leg(100); 2]).unwrap();
    let has_id = |file: &std::sync::Arc<[u8]>| file.windows(32).any(|it| it == hold.0.0);
    assert!(!books.snapshot(|_| {}).files().any(has_id), "its row has been used again");
}

#[test]
fn e25_small_holds_to_oneself_do_not_keep_out_a_remittance() {
    let parameters = Parameters::for_committee_of(4).with(AddedParameter::MaxHolds, 8);
    let mut books = Books::on(TestNetwork::with(4, 16, parameters));
    books.hold(&[(BOB, BOB)], BOB, &[(BOB, BOB, USD, 100); 8]).unwrap();
    books.hold(&[(ALICE, ALICE)], PROVIDER, &[(ALICE, PROVIDER, USD, 5_000)]).unwrap();

    let mut hold = |amount, count| {
        books
            .hold(&[(PROVIDER, PROVIDER)], BOB, &vec![(PROVIDER, BOB, USD, amount); count])
            .map(drop)
    };
    assert_eq!([hold(4_999, 1), hold(5_000, 8)], [Err((0, TooManyHolds)), Err((7, TooManyHolds))]);
}
