//! E20: each currency has room for only so many new accounts, until an amendment gives it more.

use super::*;

const USD: Currency = Currency::USD;
const RESERVE: u64 = TestNetwork::RESERVE;

fn room_for(max_new_accounts: u32) -> Parameters {
    Parameters { max_new_accounts, ..Parameters::for_committee_of(4) }
}

impl Council {
    fn with_room_for(accounts: u32) -> Self {
        let network = TestNetwork::with(4, 16, room_for(accounts));
        Self { books: Books::on(network.clone()), network, now_ms: 0 }
    }

    /// How many of ten new wallets, from `first` on, the payer can open an account for.
    fn fill(&mut self, payer: u64, currency: Currency, first: u64) -> usize {
        let results = (first..first + 10).map(|to| self.pay((payer, payer), to, currency, RESERVE));
        results.filter(|it| it.inspect_err(|it| assert_eq!(*it, TooManyAccounts)).is_ok()).count()
    }
}

#[test]
fn e20_a_hostile_issuer_fills_only_its_own_currency_and_every_account_goes_on_working() {
    let mut it = Council::with_room_for(3);
    assert_eq!(it.fill(TestNetwork::PESO_ISSUER, Currency::MXN, 100), 3);
    assert_eq!(it.fill(0, USD, 100), 3);
    assert_eq!(it.fill(ISSUER, USD, 200), 0);
    assert_eq!(it.pay((0, 0), 200, USD, RESERVE - 1), Err(BelowReserve));
    assert_eq!([it.pay((0, 0), 100, USD, 5), it.pay((100, 100), ISSUER, USD, 5)], [Ok(()); 2]);
}

#[test]
fn e20_an_amendment_makes_more_room_and_a_new_currency_has_its_own() {
    let mut it = Council::with_room_for(2);
    assert_eq!(it.fill(0, USD, 100), 2);
    let add_euro = it.network.add_currency(it.euro(EURO_ISSUER), EURO_ISSUER);
    it.amend(&[Change::SetParameters(room_for(5)), add_euro]).unwrap();
    assert_eq!(it.fill(0, USD, 200), 0);
    it.all_ready();
    assert_eq!([it.fill(0, USD, 200), it.fill(EURO_ISSUER, euro(), 200)], [3, 5]);
}

#[test]
fn e20_an_account_that_is_undone_gives_its_room_back() {
    let mut it = Council::with_room_for(2);
    let legs = (100..103).map(|to| it.network.leg(0, to, USD, RESERVE)).collect();
    assert_eq!(it.order(&[(0, 0)], Action::Pay { legs }), Err(TooManyAccounts));
    let opening = it.books.transfer((0, 100, RESERVE), 0, 30_000);
    let tip = it.books.tip;
    it.books.execute_tentatively(it.now_ms + 1, &[&[opening]]);
    it.books.ledger.roll_back();
    it.books.tip = tip;
    assert_eq!(it.fill(0, USD, 200), 2);
}

#[test]
fn e20_a_checkpoint_restores_the_room_that_is_left() {
    let mut it = Council::with_room_for(3);
    it.pay((0, 0), 100, USD, RESERVE).unwrap();
    it.books.snapshot(|_| {});
    it.amend(&[it.network.add_currency(it.euro(EURO_ISSUER), EURO_ISSUER)]).unwrap();
    it.all_ready();
    it.pay((0, 0), 101, USD, RESERVE).unwrap();
    it.pay((EURO_ISSUER, EURO_ISSUER), 101, euro(), RESERVE).unwrap();
    let checkpoint = it.books.snapshot(|_| {});
    it.books.ledger = crate::books::restore(&checkpoint);
    assert_eq!([it.fill(0, USD, 200), it.fill(EURO_ISSUER, euro(), 200)], [1, 2]);
}

#[test]
fn e20_a_handover_that_is_undone_leaves_the_counts_as_they_were() {
    let mut it = Council::with_room_for(2);
    let add_euro = it.network.add_currency(it.euro(EURO_ISSUER), EURO_ISSUER);
    it.amend(&[Change::SetParameters(room_for(4)), add_euro]).unwrap();
    // The third account is one too many: the last block runs under the old limit.
    let openings = [100, 101, 102].map(|to| it.books.transfer((0, to, RESERVE), 0, 30_000));
    let declarations = it.network.declarations(it.state(), it.deadline());
    let tip = it.books.tip;
    let lines = it.books.execute_tentatively(it.now_ms + 1, &[&declarations, &openings]).1;
    assert_eq!(lines.last().unwrap().outcome(), Some(Outcome::rejected(TooManyAccounts)));
    assert!(it.books.ledger.tip_handover().is_some());
    it.books.ledger.roll_back();
    it.books.tip = tip;

    assert_eq!(it.fill(0, USD, 200), 2);
    it.all_ready();
    assert_eq!([it.fill(0, USD, 300), it.fill(EURO_ISSUER, euro(), 300)], [2, 4]);
}

#[test]
fn e20_two_legs_to_one_new_wallet_take_one_place() {
    let mut it = Council::with_room_for(2);
    let legs = [100, 100, 101].map(|to| it.network.leg(0, to, USD, RESERVE)).into();
    assert_eq!(it.order(&[(0, 0)], Action::Pay { legs }), Ok(()));
    assert_eq!(it.fill(0, USD, 200), 0);
}

/// A payer who was refused may pay anew, so the refused transfer must never take effect.
#[test]
fn e20_a_refusal_stands_when_there_is_room_again_even_after_a_snapshot() {
    let mut it = Council::with_room_for(1);
    let refused = it.books.transfer((0, 200, RESERVE), 0, 50_000);
    assert_eq!(it.fill(0, USD, 100), 1);
    assert_eq!(it.execute(refused.clone()), Err(TooManyAccounts));
    it.amend(&[Change::SetParameters(room_for(5))]).unwrap();
    it.all_ready();
    let checkpoint = it.books.snapshot(|_| {});
    let restored = crate::books::restore(&checkpoint);
    for ledger in [it.books.ledger.clone(), restored] {
        let mut it = Council { books: Books { ledger, ..it.books.clone() }, ..it.clone() };
        it.now_ms += 1;
        let lines = it.books.execute(it.now_ms, &[std::slice::from_ref(&refused)]).1;
        assert_eq!((lines[0].outcome(), it.fill(0, USD, 200)), (None, 4));
    }
}

fn settings_for(count: u64) -> Parameters {
    Parameters::for_committee_of(4).with(tidewater_protocol::AddedParameter::MaxSettings, count)
}

#[test]
fn e20_settings_and_freezes_each_have_a_room_which_undoing_gives_back_and_an_amendment_raises() {
    let network = TestNetwork::with(4, 16, settings_for(2)).founded_with_version(5);
    let mut it = Council { books: Books::on(network.clone()), network, now_ms: 0 };
    let change = |it: &mut Council, owner, sequence| {
        let (wallet, setting) = (it.network.wallet(owner), Setting::Consent(true));
        it.order(&[(owner, owner)], Action::Change { wallet, currency: USD, sequence, setting })
    };
    let freeze = |it: &Council, owner, sequence| Action::Freeze {
        wallet: it.network.wallet(owner),
        currency: USD,
        sequence,
        frozen: true,
    };
    let used = |it: &Council| {
        Vec::from_iter(
            it.books.ledger.rooms().iter().filter(|it| it.currency == USD).map(|it| it.used),
        )
    };
    let expected = [Ok(()), Ok(()), Err(TooManyAccounts), Ok(())];
    let orders = [(0, 0), (1, 0), (2, 0), (1, 1)];
    assert_eq!(orders.map(|(owner, sequence)| change(&mut it, owner, sequence)), expected);

    let (tip, transfer) = (it.books.tip, it.network.signed(&[(ISSUER, ISSUER)], freeze(&it, 5, 0)));
    it.books.execute_tentatively(it.now_ms + 1, &[&[transfer]]);
    assert_eq!(used(&it), [0, 2, 1, 0]);
    it.books.ledger.roll_back();
    it.books.tip = tip;
    let frozen =
        orders.map(|(owner, number)| it.order(&[(ISSUER, ISSUER)], freeze(&it, owner, number)));
    assert_eq!((frozen, used(&it)), (expected, vec![0, 2, 2, 0]));

    assert_eq!(it.amend(&[Change::SetParameters(settings_for(1))]), Err(Unworkable));
    it.amend(&[Change::SetParameters(settings_for(3))]).unwrap();
    it.all_ready();
    assert_eq!([2, 3].map(|owner| change(&mut it, owner, 0)), [Ok(()), Err(TooManyAccounts)]);
}

#[test]
fn e20_a_full_room_keeps_nobody_from_stopping_a_thief() {
    let network = TestNetwork::with(4, 16, settings_for(1));
    let mut it = Council { books: Books::on(network.clone()), network, now_ms: 0 };
    let (key, currency, sequence) = (it.network.wallet(9), USD, 0);
    let settings = [Setting::SigningKey(key), Setting::SigningKey(key), Setting::RecoveryKey(key)];
    for (owner, setting) in (0..).zip(settings) {
        let wallet = it.network.wallet(owner);
        let change = Action::Change { wallet, currency, sequence, setting };
        assert_eq!(it.order(&[(owner, owner), (owner, 9)], change), Ok(()));
        let freeze = Action::Freeze { wallet, currency, sequence, frozen: true };
        assert_eq!(it.order(&[(ISSUER, ISSUER)], freeze), Ok(()));
    }
}

#[test]
fn e20_a_network_that_never_stated_its_room_for_settings_has_the_usual_one_from_version_6() {
    let mut unstated = Parameters::for_committee_of(4);
    unstated.added.remove(&tidewater_protocol::AddedParameter::MaxSettings);
    let network = TestNetwork::with(4, 16, unstated.clone()).founded_with_version(5);
    let mut it = Council { books: Books::on(network.clone()), network, now_ms: 0 };
    let limit = |it: &Council| it.books.ledger.rooms()[1].limit;
    assert_eq!(limit(&it), 1 << 32);
    it.amend(&[Change::RaiseVersion(6)]).unwrap();
    it.all_ready();
    assert_eq!(limit(&it), 1_000_000);

    assert_eq!(it.amend(&[Change::SetParameters(settings_for(999_999))]), Err(Unworkable));
    it.amend(&[Change::SetParameters(settings_for(2_000_000))]).unwrap();
    it.all_ready();
    assert_eq!(it.amend(&[Change::SetParameters(unstated)]), Err(Unworkable));
}

/// Only amendments are held to 256.
#[test]
fn e8_a_genesis_with_more_currencies_than_a_byte_can_number_keeps_them_apart() {
    let mut network = TestNetwork::with(4, 16, room_for(2));
    let letter = |number: u16| b'A' + (number % 26) as u8;
    let codes = (0..300).map(|it| Currency::new([b'Q', letter(it / 26), letter(it)]).unwrap());
    let rules = *network.genesis.currencies.iter().find(|it| it.currency == USD).unwrap();
    network.genesis.currencies.extend(codes.map(|currency| CurrencyRules { currency, ..rules }));
    network.genesis.configuration().check().unwrap();
    let network = network.founded_with_version(3);
    let mut it = Council { books: Books::on(network.clone()), network, now_ms: 0 };
    let [early, late] = [5, 256 + 5].map(|place| it.network.genesis.currencies[place].currency);
    assert_eq!(it.fill(ISSUER, late, 100), 2);
    it.books.ledger = crate::books::restore(&it.books.snapshot(|_| {}));
    assert_eq!([late, early].map(|currency| it.fill(ISSUER, currency, 200)), [0, 2]);
    let (wallet, height) = (it.network.wallet(100), it.books.tip.height);
    let amount = |currency| it.books.ledger.balance(wallet, currency, height).unwrap().0.amount;
    assert_eq!([late, early].map(amount), [RESERVE, 0]);
}

/// The builds of version 3 could not decode such an amendment, so they would refuse its batch.
#[test]
fn e25_only_version_4_takes_a_limit_on_holds_and_it_can_only_rise() {
    let limit = |count| {
        [Change::SetParameters(
            Parameters::for_committee_of(4)
                .with(tidewater_protocol::AddedParameter::MaxHolds, count),
        )]
    };
    for version in [3, 4] {
        let network = TestNetwork::new(4).founded_with_version(version);
        let amendment = tidewater_protocol::Governance::new(&network.committee)
            .draft(limit(200_000).into(), tidewater_testkit::START);
        let entry = tidewater_protocol::GovernanceEntry::Amend(tidewater_protocol::Approved::new(
            amendment,
        ));
        let verdict =
            network.submission(entry, tidewater_testkit::START).check_fields(&network.committee);
        let is_unknown = verdict.is_err_and(|it| it.to_string().contains("unknown or malformed"));
        assert_eq!(is_unknown, version == 3);
    }
    let mut it = Council::of(4);
    assert_eq!([99_999, 200_000].map(|count| it.amend(&limit(count))), [Err(Unworkable), Ok(())]);
}
