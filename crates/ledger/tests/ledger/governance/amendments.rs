//! Which amendments are accepted, and what they change.

use super::*;

#[test]
fn only_a_quorum_of_the_present_members_can_amend() {
    let mut it = Council::of(4);
    it.amend(&[it.remove(0), it.network.admit(4)]).unwrap();
    it.all_ready();
    for (signers, result) in [
        (&[][..], Err(ShortOfSignatures)),
        (&[1, 2], Err(ShortOfSignatures)),
        (&[1, 2, 9], Err(ShortOfSignatures)),
        (&[0, 1, 2], Err(ShortOfSignatures)),
        (&[0, 1, 2, 4], Ok(())),
    ] {
        let amendment = it.state().draft(RAISE.into(), Timestamp::NEVER);
        let approved = it.network.approved_by(amendment, signers.iter().map(|it| KEYS + it));
        assert_eq!(it.submit(GovernanceEntry::Amend(approved)), result, "{signers:?}");
    }
}

#[test]
fn an_amendment_cannot_be_replayed_whether_pending_withdrawn_or_in_force() {
    let mut it = Council::of(4);
    let first = it.network.amend(it.state(), RAISE.into());
    it.submit(first.clone()).unwrap();
    assert_eq!(it.submit(first.clone()), Err(WrongSequence));
    it.amend(&[]).unwrap();
    assert_eq!(it.state().pending_amendment(), None);
    assert_eq!(it.submit(first), Err(WrongSequence));

    let third = it.network.amend(it.state(), RAISE.into());
    it.submit(third.clone()).unwrap();
    it.all_ready();
    assert_eq!((it.epoch(), it.submit(third)), (1, Err(WrongSequence)));
}

#[test]
fn an_amendment_applies_only_to_the_network_that_its_signers_had_in_mind() {
    let mut it = Council::of(7);
    it.amend(&[it.network.admit(7)]).unwrap();
    let instead = it.state().draft(vec![it.remove(0)], Timestamp::NEVER);
    let after =
        Amendment { previous: it.state().pending_amendment().unwrap().hash, ..instead.clone() };
    let (instead, after) = (it.signed(instead), it.network.approved_by(after, KEYS..KEYS + 7));

    assert_eq!(it.submit(GovernanceEntry::Amend(after.clone())), Err(WrongSequence));
    it.all_ready();
    assert_eq!(it.submit(instead), Err(WrongSequence));
    assert_eq!(it.submit(GovernanceEntry::Amend(after)), Ok(()));
}

#[test]
fn an_amendment_lapses_and_its_declarations_count_for_no_other() {
    let mut it = Council::of(4);
    let expiring = |it: &Council| it.state().draft(RAISE.into(), START + Duration::from_secs(1));
    it.submit(it.signed(expiring(&it))).unwrap();
    let ready =
        Ready { subject: it.state().pending_amendment().unwrap().hash, is_history_whole: true };
    it.ready(&[0, 1, 2], true);
    it.wait(1_000);
    assert_eq!(it.declare(&it.member(3, 0), ready), Err(NotAwaited));
    assert_eq!(it.submit(it.signed(expiring(&it))), Err(Lapsed));

    it.amend(&RAISE).unwrap();
    assert_eq!(it.declare(&it.member(0, 0), ready), Err(NotAwaited));
    assert_eq!((it.epoch(), it.state().awaited().len()), (0, 4));
}

#[test]
fn an_amendment_that_could_not_work_is_rejected() {
    let mut it = Council::of(4);
    let network = it.network.clone();
    let parameters = |change: fn(&mut Parameters)| {
        let mut parameters = network.genesis.parameters.clone();
        change(&mut parameters);
        vec![Change::SetParameters(parameters)]
    };
    let admit = |change: fn(&mut Member)| {
        let mut applicant = network.applicant(4, 0);
        change(&mut applicant.member);
        vec![Change::Admit(applicant.into())]
    };
    let replace = |member, new_key| vec![Change::ReplaceGovernanceKey { member, new_key }];
    let (key, wallet) = (|it| network.governance_key(it), |it| network.wallet(it));
    let dollar = CurrencyRules { currency: Currency::USD, ..it.euro(EURO_ISSUER) };
    let reset =
        |issuer, signing_key| Change::ResetIssuer { issuer, signing_key, recovery_key: wallet(9) };
    for (changes, reason) in [
        (vec![it.remove(0), it.remove(1)], Unworkable),
        ((0..4).map(|member| it.remove(member)).collect(), Unworkable),
        (vec![it.remove(9)], NotAMember),
        (vec![it.remove(0), it.remove(0)], NotAMember),
        (vec![network.admit(0)], KeyReused),
        (vec![network.admit(4), network.admit(4)], KeyReused),
        (replace(key(0), key(1)), KeyReused),
        (replace(key(0), it.member(1, 0).link_key.into()), KeyReused),
        (replace(key(0), tidewater_protocol::WalletId([0; 32])), Unworkable),
        (admit(|it| it.name = "bank-0".into()), Unworkable),
        (admit(|it| it.name = "bank\nRemove nobody".into()), Unworkable),
        (admit(|it| it.peer_address = "no port".into()), Unworkable),
        (parameters(|it| it.block_interval_ms = 0), Unworkable),
        (parameters(|it| it.block_interval_ms = 201), Unworkable),
        (parameters(|it| it.batch_interval_ms = 401), Unworkable),
        (parameters(|it| it.max_deadline_ahead_ms = 1), Unworkable),
        (parameters(|it| it.max_deadline_ahead_ms = 9_999), Unworkable),
        (parameters(|it| it.max_clock_skew_ms = 0), Unworkable),
        (
            parameters(|it| (it.max_clock_skew_ms, it.max_batch_lifetime_ms) = (5_000, 29_999)),
            Unworkable,
        ),
        (
            parameters(|it| (it.max_clock_skew_ms, it.max_deadline_ahead_ms) = (5_000, 24_000)),
            Unworkable,
        ),
        (parameters(|it| it.max_batch_bytes = 8_000), Unworkable),
        (parameters(|it| it.author_rate_bytes_per_s = 1), Unworkable),
        (parameters(|it| it.max_new_accounts -= 1), Unworkable),
        (parameters(|it| it.max_new_accounts = 1_000_000_001), Unworkable),
        (parameters(|it| it.key_change_interval_ms = 9_999), Unworkable),
        (parameters(|it| it.author_window_bytes = it.max_batch_bytes.into()), Unworkable),
        (vec![Change::RaiseVersion(2)], Unworkable),
        (vec![network.add_currency(dollar, EURO_ISSUER)], Unworkable),
        (vec![Change::AddCurrency { rules: it.euro(0), consent: None }], Unworkable),
        (vec![reset(wallet(0), wallet(8))], Unworkable),
        (vec![reset(wallet(ISSUER), wallet(9))], Unworkable),
        (vec![reset(wallet(ISSUER), tidewater_protocol::WalletId([0; 32]))], Unworkable),
        (vec![it.remove(0), it.remove(1), network.admit(4), network.admit(5)], Unworkable),
    ] {
        assert_eq!(it.amend(&changes), Err(reason), "{changes:?}");
    }
}

fn council_with(size: usize, parameters: Parameters) -> Council {
    let network = TestNetwork::with(size, 16, parameters);
    Council { books: Books::on(network.clone()), network, now_ms: 0 }
}

#[test]
fn g5_a_test_network_may_keep_intervals_that_are_too_long_but_not_lengthen_them() {
    let usual = Parameters::for_committee_of(4);
    let slow = Parameters { batch_interval_ms: 1_000, block_interval_ms: 500, ..usual };
    let mut it = council_with(4, slow.clone());
    let mut set = |parameters| it.amend(&[Change::SetParameters(parameters)]);
    assert_eq!(set(Parameters { block_interval_ms: 501, ..slow.clone() }), Err(Unworkable));
    assert_eq!(set(Parameters { max_clock_skew_ms: 1, ..slow.clone() }), Err(Unworkable));
    set(Parameters { max_clock_skew_ms: 500, batch_interval_ms: 900, ..slow.clone() }).unwrap();
}

#[test]
fn g5_long_intervals_that_are_kept_count_in_full_in_the_limit_on_deadlines() {
    for (max_clock_skew_ms, interval_ms, least_ms) in [(1_000, 300, 10_400), (250, 2_000, 21_000)] {
        let slow = Parameters {
            max_clock_skew_ms,
            batch_interval_ms: interval_ms,
            block_interval_ms: interval_ms,
            ..Parameters::for_committee_of(4)
        };
        let mut it = council_with(4, slow.clone());
        let mut set = |max_deadline_ahead_ms| {
            it.amend(&[Change::SetParameters(Parameters { max_deadline_ahead_ms, ..slow.clone() })])
        };
        assert_eq!(set(least_ms - 1), Err(Unworkable), "{least_ms}");
        set(least_ms).unwrap();
    }
}

#[test]
fn g5_long_intervals_that_are_kept_count_in_full_in_the_room_that_blocks_must_have() {
    let slow = Parameters { block_interval_ms: 2_000, ..Parameters::for_committee_of(32) };
    let mut it = council_with(32, slow.clone());
    let narrow = Change::SetParameters(Parameters { max_block_certificates: 64, ..slow.clone() });
    assert_eq!(it.amend(&[narrow.clone(), it.network.admit(32)]), Err(Unworkable));
    it.amend(&[narrow]).unwrap();
    it.all_ready();
    assert_eq!((it.epoch(), it.amend(&[it.network.admit(32)])), (1, Err(Unworkable)));
}

#[test]
fn g5_blocks_must_be_able_to_carry_the_batches_of_the_next_committee() {
    let mut it = Council::of(320);
    let usual = it.state().configuration().parameters.clone();
    let slow = Parameters { block_interval_ms: 200, max_block_certificates: 64, ..usual };
    let slow = Change::SetParameters(slow);
    assert_eq!(it.amend(&[slow.clone(), it.network.admit(320)]), Err(Unworkable));
    it.amend(&[slow]).unwrap();
    it.all_ready();
    assert_eq!((it.epoch(), it.amend(&[it.network.admit(320)])), (1, Err(Unworkable)));
}

/// Clients hold a saved receipt's deadline to its epoch's end and limit.
#[test]
fn g14_an_epoch_that_lowers_the_limit_on_deadlines_lasts_until_all_are_within_it() {
    let mut it = Council::of(4);
    let usual = it.state().configuration().parameters.clone();
    it.amend(&[Change::SetParameters(Parameters { max_deadline_ahead_ms: 40_000, ..usual })])
        .unwrap();
    it.all_ready();
    it.change_keys(0, 1).unwrap();
    it.ready_with_new_keys(0, 1);
    it.wait(79_000);
    let declared_at = it.now_ms;
    it.declare_again();
    it.wait(declared_at + 990 - it.now_ms);
    assert_eq!((it.amend(&RAISE), it.epoch()), (Err(Unworkable), 1));
    it.wait(10);
    assert_eq!((it.amend(&RAISE), it.epoch()), (Ok(()), 2));
}

#[test]
fn an_amendment_can_take_effect_up_to_the_moment_of_its_expiry() {
    let mut it = Council::of(4);
    let expiring = |it: &Council, at_ms| {
        it.signed(it.state().draft(RAISE.into(), START + Duration::from_millis(at_ms)))
    };
    assert_eq!(it.submit(expiring(&it, 1)), Ok(()));
    it.submit(expiring(&it, 3)).unwrap();
    it.all_ready();
    assert_eq!(it.epoch(), 1);
}

#[test]
fn the_committee_and_the_list_of_currencies_stay_within_their_limits() {
    let it = Council::of(4);
    let fits = |changes| it.state().check_changes(&it.state().draft(changes, START)).is_ok();
    let members = |size| (4..size).map(|member| it.network.admit(member)).collect();
    assert_eq!([499, 500].map(|size| fits(members(size))), [true, false]);

    let currency = |number: u8| {
        let currency = Currency::new([b'A', b'A' + number / 26, b'A' + number % 26]).unwrap();
        it.network.add_currency(CurrencyRules { currency, ..it.euro(EURO_ISSUER) }, EURO_ISSUER)
    };
    assert_eq!([254, 255].map(|count| fits((0..count).map(currency).collect())), [true, false]);
}

#[test]
fn a_parameter_can_change_while_the_others_stay() {
    let mut it = Council::of(4);
    let parameters = Parameters { block_interval_ms: 77, ..it.network.genesis.parameters.clone() };
    it.amend(&[Change::SetParameters(parameters.clone())]).unwrap();
    it.all_ready();
    assert_eq!(it.state().configuration().parameters, parameters);
}

#[test]
fn a_new_currency_and_an_issuers_new_keys_begin_with_the_epoch() {
    let mut it = Council::of(4);
    it.amend(&[it.network.add_currency(it.euro(EURO_ISSUER), EURO_ISSUER), it.reset()]).unwrap();
    assert_eq!(it.pay((ISSUER, 600), 0, Currency::USD, 1), Err(WrongKey));
    let before = it.books.tip.height;
    it.all_ready();

    assert_eq!(it.pay((ISSUER, ISSUER), 0, Currency::USD, 1), Err(WrongKey));
    assert_eq!(it.pay((ISSUER, 600), 0, Currency::USD, 1), Ok(()));
    assert_eq!(it.pay((EURO_ISSUER, EURO_ISSUER), 0, euro(), 49), Err(BelowReserve));
    assert_eq!(it.pay((EURO_ISSUER, EURO_ISSUER), 0, euro(), u64::MAX), Ok(()));
    assert_eq!(it.pay((EURO_ISSUER, EURO_ISSUER), 0, euro(), 1), Err(Overflow));
    let recovery_key = |wallet, height| {
        it.books
            .ledger
            .settings(it.network.wallet(wallet), Currency::USD, height)
            .unwrap()
            .recovery_key
    };
    let key = |number| Some(it.network.wallet(number));
    assert_eq!([before, before.next()].map(|it| recovery_key(EURO_ISSUER, it)), [None, key(501)]);
    let old_key = key(TestNetwork::ISSUERS_RECOVERY_KEY);
    let currencies = it.state().configuration().currencies.iter();
    assert!(currencies.map(|rules| Some(rules.recovery_key)).eq([key(601), old_key, key(501)]));
    assert_eq!([before, before.next()].map(|it| recovery_key(ISSUER, it)), [old_key, key(601)]);
}

#[test]
fn a_wallet_whose_first_key_was_replaced_cannot_be_made_an_issuer_with_that_key() {
    let mut it = Council::of(4);
    let (wallet, setting) = (it.network.wallet(0), Setting::SigningKey(it.network.wallet(70)));
    let change = Action::Change { wallet, currency: Currency::USD, sequence: 0, setting };
    it.order(&[(0, 0), (0, 70)], change).unwrap();
    assert_eq!(it.amend(&[it.network.add_currency(it.euro(0), 0)]), Err(Unworkable));
}
