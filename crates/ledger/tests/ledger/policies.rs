//! E28 to E31: wallets with several keys, each rule as a short script.

use tidewater_protocol::Rejection::*;
use tidewater_protocol::{
    Action, AddedParameter, DailyLimit, Order, Parameters, Policy, Setting, Signatory,
};
use tidewater_testkit::{OPENING_BALANCE as OPEN, TestNetwork};

use crate::books::{Books, restore};
use crate::holds::{release, settle};
use crate::orders::*;

const KEYS: [u64; 3] = [200, 201, 202];
const A: (u64, u64) = (ALICE, KEYS[0]);
const B: (u64, u64) = (ALICE, KEYS[1]);
const C: (u64, u64) = (ALICE, KEYS[2]);
/// The tests begin at 08:00 UTC.
const MIDNIGHT_MS: u64 = 16 * 3_600_000;

impl Books {
    /// Two of these keys, or one for 1,000 cents a day.
    fn two_of(&self, keys: &[u64]) -> Setting {
        let keys = keys.iter().map(|&key| self.network.wallet(key)).collect();
        let daily_limits = vec![DailyLimit { currency: USD, amount: 1_000 }];
        Setting::Policy(Some(Policy { keys, threshold: 2, daily_limits }))
    }

    fn guard(&mut self, wallet: u64, by: u64, sequence: u64) -> Verdict {
        self.change(&[by, KEYS[0], KEYS[1]].map(|key| (wallet, key)), sequence, self.two_of(&KEYS))
    }

    fn guarded() -> Self {
        let mut books = Self::new();
        books.guard(ALICE, ALICE, 0).unwrap();
        books
    }

    fn to_bob(&self, amount: u64) -> Action {
        Action::Pay { legs: vec![self.network.leg(ALICE, BOB, USD, amount)] }
    }
}

#[test]
fn e28_neither_the_signing_key_nor_the_recovery_key_is_a_back_door() {
    let mut books = Books::new();
    books.set_recovery_key(ALICE, ALICE, 0, RESCUE).unwrap();
    assert_eq!(
        books.guard(ALICE, ALICE, 1),
        Err((0, WrongKey)),
        "a thief cannot shut the owner out"
    );
    books.guard(ALICE, RESCUE, 0).unwrap();
    for (key, reason) in [(ALICE, WrongKey), (RESCUE, WrongKey), (A.1, ApprovalRequired)] {
        let thieves = [key, THIEF, SECOND].map(|key| (ALICE, key));
        assert_eq!(books.change(&thieves, 2, books.two_of(&[THIEF, SECOND])), Err((0, reason)));
        assert_eq!(books.change(&thieves[..1], 2, Setting::Policy(None)), Err((0, reason)));
        assert_eq!(books.set_signing_key(ALICE, key, 2, THIEF), Err((0, reason)));
        assert_eq!(books.set_recovery_key(ALICE, key, 2, B.1), Err((0, reason)));
        assert_eq!(books.order(&thieves[..1], books.to_bob(1_001)), Err((0, reason)));
        let [wallet, key] = [ALICE, key].map(|it| books.network.wallet(it));
        assert_eq!(books.ledger.is_present_key(Signatory { wallet, key }), reason != WrongKey);
    }
    assert_eq!(books.plain(ALICE, BOB, 1), Err((0, WrongKey)));
    let powerless = Setting::SigningKey(books.network.wallet(SECOND));
    assert_eq!(books.change(&[A, B, (ALICE, SECOND)], 2, powerless), Err((0, WrongKey)));
    books.change(&[B, C], 2, Setting::Policy(None)).unwrap();
    for sequence in [2, 3] {
        assert_eq!(books.set_signing_key(ALICE, RESCUE, sequence, THIEF), Err((0, WrongKey)));
    }
    assert_eq!(books.set_signing_key(ALICE, B.1, 2, THIEF), Err((0, WrongSequence)));
    assert_eq!(books.plain(ALICE, BOB, 5_000), Err((0, WrongKey)));
    assert_eq!(books.order(&[B], books.to_bob(5_000)), Ok(()));
}

#[test]
fn e29_lone_keys_share_a_limit_that_counts_only_applied_orders_until_midnight() {
    let mut books = Books::guarded();
    assert_eq!(books.pay(&[A], &[(ALICE, BOB, USD, 600); 2]), Err((1, ApprovalRequired)));
    assert_eq!(
        books.pay(&[A], &[(ALICE, BOB, USD, 600), (ALICE, NEW, USD, 1)]),
        Err((1, BelowReserve))
    );
    assert_eq!(books.pay(&[A], &[(ALICE, BOB, MXN, 1)]), Err((0, ApprovalRequired)));
    books.order(&[A, B], books.to_bob(9_000)).unwrap();
    books.order(&[A], books.to_bob(600)).unwrap();
    books.hold(&[B], BOB, &[(ALICE, BOB, USD, 400)]).unwrap();
    books.ledger = restore(&books.snapshot(|_| {}));
    assert_eq!(books.order_at(MIDNIGHT_MS - 1, &[C], books.to_bob(1)), Err((0, ApprovalRequired)));
    assert_eq!(books.settings(ALICE).spent_today, 1_000);
    assert_eq!(books.order_at(MIDNIGHT_MS, &[C], books.to_bob(700)), Ok(()));
    assert_eq!(books.settings(ALICE).spent_today, 700);
}

#[test]
fn e29_a_plain_transfer_is_a_lone_keys() {
    let mut books = Books::new();
    books.change(&[(ALICE, ALICE), A], 0, books.two_of(&[ALICE, A.1])).unwrap();
    assert_eq!(
        [1_000, 1].map(|it| books.plain(ALICE, BOB, it)),
        [Ok(()), Err((0, ApprovalRequired))]
    );
}

#[test]
fn e29_a_lone_key_cannot_give_up_a_large_credit() {
    let mut books = Books::guarded();
    let hold = books.hold(&[(BOB, BOB)], ALICE, &[(BOB, ALICE, USD, 5_000)]).unwrap();
    assert_eq!(books.order(&[A], release(&hold)), Err((0, ApprovalRequired)));
    assert_eq!(books.order(&[A], settle(&hold, &[1])), Err((0, ApprovalRequired)));
    assert_eq!(books.order(&[A, C], settle(&hold, &[1])), Ok(()));
}

#[test]
fn e30_a_maker_needs_a_checker_and_counts_only_until_the_settings_change() {
    let mut books = Books::guarded();
    let [first, second] =
        [(); 2].map(|()| books.hold(&[A], ALICE, &[(ALICE, BOB, USD, 5_000)]).unwrap());
    assert_eq!(books.order(&[A], settle(&first, &[5_000])), Err((0, ApprovalRequired)));
    assert_eq!(books.order(&[B], settle(&first, &[5_000])), Ok(()));
    books.change(&[B, C], 1, books.two_of(&[C.1, B.1])).unwrap();
    assert_eq!(books.order(&[B], settle(&second, &[5_000])), Err((0, ApprovalRequired)));
    assert_eq!(books.order(&[B], release(&second)), Ok(()));
    assert_eq!((books.account(ALICE, USD).0, books.settings(ALICE).spent_today), (OPEN - 5_000, 0));
}

/// The memo tells a bank which of its customers gets the money.
#[test]
fn e30_a_checker_cannot_pay_another_customer_than_the_maker_named() {
    let mut books = Books::guarded();
    let order = |books: &Books, key, action, memo: &str| {
        let order = Order { memo: memo.into(), ..books.network.draft(&[key], action) };
        books.network.cosign(&[key], &order)
    };
    let terms = books.terms(ALICE, &[(ALICE, BOB, USD, 5_000)]);
    let hold = order(&books, A, Action::Hold { terms: terms.clone() }, "customer:1");
    let placed = (hold.id(), terms);
    books.send_at(10, hold).unwrap();
    let (whole, no_hold) = (settle(&placed, &[5_000]), Err((0, NoHold)));
    assert_eq!(books.send_at(11, order(&books, B, whole.clone(), "customer:2")), no_hold);
    assert_eq!(books.send_at(12, order(&books, B, release(&placed), "customer:2")), no_hold);
    assert_eq!(books.send_at(13, order(&books, B, whole, "customer:1")), Ok(()));
}

#[test]
fn e31_two_sets_of_signers_make_one_payment() {
    let mut books = Books::guarded();
    let hold = Action::Hold { terms: books.terms(BOB, &[(ALICE, BOB, USD, 500)]) };
    for (at_ms, action) in [(10, hold), (20, books.to_bob(OPEN - 1_000))] {
        let send = |(at_ms, signers)| {
            books.send_at(at_ms, books.signed_at(at_ms, 7, signers, action.clone()))
        };
        let verdicts =
            Vec::from_iter((at_ms..).zip([&[A, B][..], &[A, C], &[B, A], &[C]]).map(send));
        assert_eq!(verdicts[0], Ok(()));
        assert_eq!(verdicts[1..], [Err((0, DuplicateReference)); 3]);
    }
}

#[test]
fn e31_holds_if_only_one_of_the_two_comes_from_an_outbox() {
    for outbox in [0, 1] {
        let mut books = Books::guarded();
        let verdicts = [(0, [A, B]), (1, [A, C])].map(|(turn, signers)| {
            let mut order = books.network.draft(&signers, books.to_bob(5_000));
            order.deadline =
                if turn == outbox { order.deadline.claiming(1) } else { order.deadline };
            books.send_at(10 + turn, books.network.cosign(&signers, &order))
        });
        assert_eq!(verdicts, [Ok(()), Err((0, DuplicateReference))]);
    }
}

#[test]
fn e31_outlasts_the_removal_of_the_policy() {
    for (version, is_from_outbox, changes) in
        [(6, false, 0), (6, true, 0), (6, false, 2), (5, false, 0)]
    {
        let mut books = Books::on(TestNetwork::new(4).founded_with_version(version));
        books.guard(ALICE, ALICE, 0).unwrap();
        let mut order = books.network.draft(&[B, C], books.to_bob(500));
        let mut twin = books.network.draft(&[A], books.to_bob(500));
        twin.reference = order.reference;
        if is_from_outbox {
            order.deadline = order.deadline.claiming(1);
        }
        assert_eq!(books.send_at(1, books.network.cosign(&[B, C], &order)), Ok(()));
        books.change(&[A, B], 1, Setting::Policy(None)).unwrap();
        for sequence in 2..2 + changes {
            books.change(&[A], sequence, Setting::Consent(true)).unwrap();
        }
        books.ledger = restore(&books.snapshot(|_| {}));
        assert_eq!(books.order(&[A], books.to_bob(600)), Ok(()));
        let verdict = books.send_at(900, books.network.cosign(&[A], &twin));
        // Version 5 must replay as it ran. This build takes no such order in it (G18).
        let is_admitted =
            books.ledger.governance().admits(None, tidewater_protocol::NEWEST_VERSION);
        assert_eq!(verdict, if is_admitted { Err((0, DuplicateReference)) } else { Ok(()) });
        assert_eq!(is_admitted, version == 6);

        for at_ms in [1_000_000, 1_000_001] {
            let plain = books.signed_at(at_ms, 7, &[A], books.to_bob(500));
            assert_eq!(books.send_at(at_ms, plain), Ok(()), "it is a plain wallet again");
        }
    }
}

#[test]
fn e31_outlasts_it_for_a_plain_transfer_by_the_wallets_first_key_too() {
    let (mut books, first) = (Books::new(), (ALICE, ALICE));
    books.change(&[first, B], 0, books.two_of(&[ALICE, B.1, C.1])).unwrap();
    let plain = books.network.transfer(ALICE, BOB, 500);
    let order = books.network.draft(&[B, C], books.to_bob(500));
    let order = books.network.cosign(&[B, C], &Order { reference: plain.reference(), ..order });
    assert_eq!(books.send_at(1, order), Ok(()));
    books.change(&[first, B], 1, Setting::Policy(None)).unwrap();
    assert_eq!(books.send_at(900, plain), Err((0, DuplicateReference)));
}

#[test]
fn e28_an_issuers_lone_key_neither_mints_much_nor_freezes() {
    let (mut books, [a, b, _]) = (Books::new(), KEYS.map(|key| (BANK, key)));
    let (supply, mint) = (books.supply(), [(BANK, BOB, USD, 5_000)]);
    books.guard(BANK, TestNetwork::ISSUERS_RECOVERY_KEY, 0).unwrap();
    assert_eq!(books.pay(&[a], &mint), Err((0, ApprovalRequired)));
    assert_eq!(books.freeze(a.1, ALICE, 0, true), Err((0, ApprovalRequired)));
    let hold = books.hold(&[a], BANK, &mint).unwrap();
    assert_eq!(books.supply(), supply);
    books.order(&[b], settle(&hold, &[4_000])).unwrap();
    assert_eq!(books.supply(), supply + 4_000);
    let wallet = books.network.wallet(ALICE);
    assert_eq!(
        books.order(&[a, b], Action::Freeze { wallet, currency: USD, sequence: 0, frozen: true }),
        Ok(())
    );
}

#[test]
fn e20_settings_with_a_policy_take_four_places() {
    let parameters = Parameters::for_committee_of(4).with(AddedParameter::MaxSettings, 7);
    let mut books = Books::on(TestNetwork::with(4, 16, parameters));
    books.guard(ALICE, ALICE, 0).unwrap();
    assert_eq!(books.guard(BOB, BOB, 0), Err((0, TooManyAccounts)));
    books.change(&[A, B], 1, Setting::Policy(None)).unwrap();
    assert_eq!(books.guard(BOB, BOB, 0), Ok(()));
}
