//! B1 to B8: books, each rule as a short script.

use tidewater_ledger::BookEntries;
use tidewater_protocol::{BookClaim, BookEntry, Head, HoldTerms, Policy, Position, Reference};
use tidewater_testkit::OPENING_BALANCE;

use super::*;
use crate::books::restore;

const ALICE: u64 = 0;
const PROVIDER: u64 = 1;
const BOB: u64 = 5;
const GROUP: u64 = 6;
/// It has no account.
const STRANGER: u64 = 99;
const USD: Currency = Currency::USD;
const WINDOW_MS: u64 = 90_000;

/// A signer's place, a head, and the byte of which the key is made.
type Claim = (u8, Head, u8);

fn key(byte: u8) -> Reference {
    Reference([byte; 16])
}

impl Council {
    fn status(&self, wallet: u64) -> (Head, u64, bool) {
        let ledger = &self.books.ledger;
        let view = ledger.book(self.network.wallet(wallet), ledger.head().height).unwrap();
        (view.status.head, view.status.count, matches!(view.entries, BookEntries::Open { .. }))
    }

    fn head(&self, wallet: u64) -> Head {
        self.status(wallet).0.in_epoch(self.state().root_timestamp())
    }

    /// The keys that the latest block has entered in any book, and whether each is paid.
    fn entered(&self) -> Vec<(u8, bool)> {
        let entries = self.books.pages.iter().flat_map(|page| &page.entries);
        entries.filter_map(|it| Some((it.key()?.0[0], it.is_paid()))).collect()
    }

    fn to_bob(&self, payers: &[u64], amount: u64) -> Action {
        Action::Pay {
            legs: payers.iter().map(|&it| self.network.leg(it, BOB, USD, amount)).collect(),
        }
    }

    /// Its reference is its first key.
    fn with_claims(&self, signers: &[(u64, u64)], action: Action, claims: &[Claim]) -> Transfer {
        let claim = |&(signer, head, byte): &Claim| BookClaim { signer, head, key: key(byte) };
        let order = Order {
            reference: key(claims[0].2),
            deadline: self.deadline(),
            claims: claims.iter().map(claim).collect(),
            ..self.network.draft(signers, action)
        };
        let transfer = self.network.cosign_shortest(signers, &order);
        transfer.check_fields(&self.network.committee).unwrap();
        transfer
    }

    fn claim_by(
        &mut self,
        signers: &[(u64, u64)],
        action: Action,
        claims: &[Claim],
    ) -> Result<(), Rejection> {
        self.execute(self.with_claims(signers, action, claims))
    }

    fn alices(&self, head: Head, byte: u8, amount: u64) -> Transfer {
        self.with_claims(&[(ALICE, ALICE)], self.to_bob(&[ALICE], amount), &[(0, head, byte)])
    }

    fn alice_pays(&mut self, head: Head, byte: u8) -> Result<(), Rejection> {
        self.execute(self.alices(head, byte, 1))
    }

    fn note(&mut self, wallet: u64, head: Head, byte: u8) -> Result<(), Rejection> {
        self.claim_by(&[(wallet, wallet)], Action::Note, &[(0, head, byte)])
    }

    fn open(&mut self, wallet: u64) -> Head {
        self.note(wallet, self.head(wallet), u8::MAX).unwrap();
        self.head(wallet)
    }

    /// From a client of version 6. With `payers`, it is an old outbox.
    fn unclaimed(
        &self,
        wallets: &[u64],
        action: Action,
        byte: u8,
        payers: Option<usize>,
    ) -> Transfer {
        let signers = Vec::from_iter(wallets.iter().map(|&it| (it, it)));
        let deadline = payers.map_or(self.deadline(), |count| self.deadline().claiming(count));
        let (reference, memo) = (key(byte), self.now_ms.to_le_bytes().into());
        let order = Order { reference, deadline, memo, ..self.network.draft(&signers, action) };
        match payers {
            Some(_) => self.network.cosign(&signers, &order),
            None => self.network.cosign_shortest(&signers, &order),
        }
    }

    fn plainly(&self, byte: u8, amount: u64) -> Transfer {
        self.unclaimed(&[ALICE], self.to_bob(&[ALICE], amount), byte, None)
    }

    fn in_one_block(&mut self, transfers: &[Transfer]) -> Vec<Result<(), Rejection>> {
        self.now_ms += 1;
        let verdict = |line: &tidewater_ledger::Line| match line.outcome().unwrap() {
            Outcome::Applied => Ok(()),
            Outcome::Rejected { reason, .. } => Err(reason),
        };
        self.books.execute(self.now_ms, &[transfers]).1.iter().map(verdict).collect()
    }

    /// Two of the keys 200 to 202 must sign.
    fn give_alice_a_policy(&mut self) {
        let keys = [200, 201, 202].map(|it| self.network.wallet(it)).into();
        let setting = Setting::Policy(Some(Policy { keys, threshold: 2, daily_limits: vec![] }));
        self.change_alice(&[ALICE, 200, 201], 0, setting);
    }

    fn change_alice(&mut self, keys: &[u64], sequence: u64, setting: Setting) {
        let (wallet, signers) = (self.network.wallet(ALICE), keys.iter().map(|&it| (ALICE, it)));
        let change = Action::Change { wallet, currency: USD, sequence, setting };
        self.order(&Vec::from_iter(signers), change).unwrap();
    }

    fn terms(&self, resolver: u64) -> Box<HoldTerms> {
        let (legs, expiry) = (self.to_bob(&[ALICE], 500).legs(), START + HoldTerms::MAX_LIFE);
        HoldTerms { legs, resolver: self.network.wallet(resolver), expiry, lock: None }.into()
    }
}

#[test]
fn b1_a_book_spans_its_wallets_keys_and_currencies_and_no_other_wallet() {
    let mut it = Council::of(4);
    let (head, bobs) = (it.head(ALICE), it.head(BOB));
    it.alice_pays(head, 1).unwrap();
    assert_eq!(it.head(ALICE), head.next(&BookEntry::new(key(1), Position(0), true)));
    it.change_alice(&[ALICE, 200], 0, Setting::SigningKey(it.network.wallet(200)));
    let pesos = Action::Pay { legs: vec![it.network.leg(ALICE, PROVIDER, Currency::MXN, 7)] };
    assert_eq!(it.claim_by(&[(ALICE, 200)], pesos, &[(0, head, 1)]), Err(DuplicateReference));
    assert_eq!(it.note(BOB, head, 1), Err(StaleBook));
    assert_eq!(it.note(BOB, bobs, 1), Ok(()));
}

#[test]
fn b1_only_the_heads_between_blocks_can_be_claimed() {
    let mut it = Council::of(4);
    let head = it.open(ALICE);
    let inner = head.next(&BookEntry::new(key(1), Position(1), true));
    let block = [(head, 1), (inner, 2), (head, 3), (head, 1)];
    let block = Vec::from_iter(
        (1..).zip(block).map(|(amount, (head, byte))| it.alices(head, byte, amount)),
    );
    assert_eq!(it.in_one_block(&block), [Ok(()), Err(StaleBook), Ok(()), Err(DuplicateReference)]);
    assert_eq!(it.alice_pays(inner, 2), Err(StaleBook));
}

#[test]
fn b1_every_byte_of_a_head_counts() {
    let mut it = Council::of(4);
    let replaced = it.head(ALICE);
    for (head, byte) in [replaced, it.open(ALICE)].into_iter().flat_map(|it| [(it, 0), (it, 19)]) {
        let mut spoilt = head;
        spoilt.0[byte] ^= 1;
        assert_eq!(it.alice_pays(spoilt, 1), Err(StaleBook));
    }
}

#[test]
fn b2_a_group_wallet_that_only_claims_lets_two_wallets_pay_a_key_once() {
    let mut it = Council::of(4);
    let heads = [ALICE, PROVIDER, GROUP].map(|wallet| it.head(wallet));
    let mut pay = |payer: u64| {
        let claims = [(0, heads[payer as usize], 1), (1, heads[2], 1)];
        let verdict =
            it.claim_by(&[(payer, payer), (GROUP, GROUP)], it.to_bob(&[payer], 1), &claims);
        (verdict, it.entered())
    };
    assert_eq!(pay(ALICE), (Ok(()), vec![(1, true); 2]));
    assert_eq!(pay(PROVIDER), (Err(DuplicateReference), vec![]), "no book gains it");
}

#[test]
fn b3_a_stranger_a_former_key_and_too_few_approvers_enter_and_open_nothing() {
    let mut it = Council::of(4);
    let (head, groups) = (it.head(ALICE), it.head(GROUP));
    it.give_alice_a_policy();
    let enough = [(ALICE, 200), (ALICE, 201)];
    let cases: [(&[_], _); 5] = [
        (&[(ALICE, STRANGER), (GROUP, GROUP)], WrongKey),
        (&[(ALICE, ALICE), (GROUP, GROUP)], WrongKey),
        (&[(ALICE, 200), (GROUP, GROUP)], ApprovalRequired),
        (&[enough[0], enough[1], (GROUP, STRANGER)], WrongKey),
        (&[enough[0], enough[1], (STRANGER, STRANGER)], NoAccount),
    ];
    for (signers, reason) in cases {
        let claims = [(0, head, 1), (signers.len() as u8 - 1, groups, 1)];
        assert_eq!(it.claim_by(signers, it.to_bob(&[ALICE], 1), &claims), Err(reason));
        assert_eq!([it.status(ALICE), it.status(GROUP)], [(head, 0, false), (groups, 0, false)]);
    }
    assert_eq!(it.alice_pays(head, 1), Err(WrongKey));
    assert_eq!(it.note(ALICE, head, 1), Err(WrongKey));
    assert_eq!(it.status(ALICE), (head, 0, false));
    assert_eq!(
        it.claim_by(&[(ALICE, 202)], Action::Note, &[(0, head, 1)]),
        Ok(()),
        "one key claims"
    );
}

#[test]
fn b3_an_issuer_claims_without_having_been_paid() {
    let mut it = Council::of(4);
    let mint =
        it.with_claims(&[(ISSUER, ISSUER)], it.to_bob(&[ISSUER], 1), &[(0, it.head(ISSUER), 1)]);
    assert_eq!((it.execute(mint), it.entered()), (Ok(()), vec![(1, true)]));
}

#[test]
fn b3_claims_ignore_who_approves_and_outlast_the_policy() {
    let mut it = Council::of(4);
    it.give_alice_a_policy();
    let head = it.head(ALICE);
    let pay = |it: &mut Council, keys: &[u64], amount| {
        let signers = Vec::from_iter(keys.iter().map(|&key| (ALICE, key)));
        it.claim_by(&signers, it.to_bob(&[ALICE], amount), &[(0, head, 1)])
    };
    assert_eq!(pay(&mut it, &[200, 201], 1), Ok(()));
    assert_eq!(pay(&mut it, &[202, 201], 2), Err(DuplicateReference));
    it.change_alice(&[200, 201], 1, Setting::Policy(None));
    assert_eq!(pay(&mut it, &[200], 3), Err(DuplicateReference));
    it.wait(WINDOW_MS);
    assert_eq!(pay(&mut it, &[200], 1), Err(StaleBook));
}

#[test]
fn b4_a_rejection_uses_up_its_key_so_that_funding_does_not_pay_it() {
    let mut it = Council::of(4);
    let (head, amount) = (it.head(ALICE), OPENING_BALANCE + 1);
    assert_eq!(it.execute(it.alices(head, 1, amount)), Err(InsufficientFunds));
    assert_eq!(it.entered(), [(1, false)]);
    it.pay((ISSUER, ISSUER), ALICE, USD, 1).unwrap();
    assert_eq!(it.execute(it.alices(head, 1, amount)), Err(DuplicateReference));
}

#[test]
fn b4_an_order_that_expires_uses_up_nothing() {
    let mut it = Council::of(4);
    let head = it.head(ALICE);
    let late = it.alices(head, 1, 1);
    it.wait(31_000);
    it.now_ms += 1;
    assert_eq!(it.books.execute(it.now_ms, &[&[late]]).1[0].outcome(), None);
    assert_eq!([it.alice_pays(head, 1), it.alice_pays(head, 1)], [Ok(()), Err(DuplicateReference)]);
}

#[test]
fn b4_a_released_hold_is_not_placed_again_and_an_ending_is_entered_only_if_applied() {
    let mut it = Council::of(4);
    let (head, bobs, terms) = (it.head(ALICE), it.head(BOB), it.terms(BOB));
    let place = |it: &Council| {
        it.with_claims(&[(ALICE, ALICE)], Action::Hold { terms: terms.clone() }, &[(0, head, 1)])
    };
    let hold = place(&it).id();
    it.execute(place(&it)).unwrap();
    let freeze =
        Action::Freeze { wallet: it.network.wallet(BOB), currency: USD, sequence: 0, frozen: true };
    it.order(&[(ISSUER, ISSUER)], freeze).unwrap();
    let settle = Action::Settle { terms: terms.clone(), hold, amounts: vec![500], secret: None };
    assert_eq!(
        (it.claim_by(&[(BOB, BOB)], settle, &[(0, bobs, 2)]), it.entered()),
        (Err(Frozen), vec![])
    );
    let release = Action::Release { terms: terms.clone(), hold };
    assert_eq!(it.claim_by(&[(BOB, BOB)], release, &[(0, bobs, 2)]), Ok(()));
    assert_eq!(it.entered(), [(2, true)]);
    assert_eq!(it.execute(place(&it)), Err(DuplicateReference));
}

#[test]
fn b4_a_hold_is_approved_days_later_under_a_key_of_its_own() {
    let mut it = Council::of(4);
    it.give_alice_a_policy();
    let (head, terms) = (it.head(ALICE), it.terms(ALICE));
    let placing =
        it.with_claims(&[(ALICE, 200)], Action::Hold { terms: terms.clone() }, &[(0, head, 1)]);
    let settle = Action::Settle { terms, hold: placing.id(), amounts: vec![500], secret: None };
    it.execute(placing).unwrap();
    it.wait(3 * 86_400_000);
    assert_eq!(it.claim_by(&[(ALICE, 201)], settle.clone(), &[(0, head, 2)]), Err(StaleBook));
    assert_eq!(it.claim_by(&[(ALICE, 201)], settle, &[(0, it.head(ALICE), 2)]), Ok(()));
}

#[test]
fn b4_a_providers_customers_share_a_reference_which_stays_out_of_its_book() {
    let mut it = Council::of(4);
    let providers = it.open(PROVIDER);
    for customer in [ALICE, GROUP] {
        let (signers, legs) = ([(customer, customer), (PROVIDER, PROVIDER)], [customer, PROVIDER]);
        it.claim_by(&signers, it.to_bob(&legs, 1), &[(0, it.head(customer), 1)]).unwrap();
    }
    it.execute(it.unclaimed(&[7, PROVIDER], it.to_bob(&[7, PROVIDER], 1), 1, Some(1))).unwrap();
    assert_eq!(it.head(PROVIDER), providers);
}

#[test]
fn b4_a_payment_without_claims_is_not_checked_and_is_entered_if_applied() {
    let mut it = Council::of(4);
    let head = it.open(ALICE);
    it.open(PROVIDER);
    let twice = it.unclaimed(&[ALICE, PROVIDER], it.to_bob(&[ALICE, PROVIDER, ALICE], 1), 1, None);
    assert_eq!((it.execute(twice), it.entered()), (Ok(()), vec![(1, true); 2]));
    assert_eq!((it.execute(it.plainly(1, 1)), it.entered()), (Ok(()), vec![(1, true)]));
    assert_eq!(
        (it.execute(it.plainly(2, u64::MAX)), it.entered()),
        (Err(InsufficientFunds), vec![])
    );
    assert_eq!([it.alice_pays(head, 1), it.alice_pays(head, 2)], [Err(DuplicateReference), Ok(())]);
}

#[test]
fn b5_a_head_and_the_keys_after_it_leave_the_window_together() {
    let mut it = Council::of(4);
    let head = it.head(ALICE);
    it.alice_pays(head, 1).unwrap();
    it.wait(WINDOW_MS - 1);
    assert_eq!(it.alice_pays(head, 1), Err(DuplicateReference));
    assert_eq!(it.alice_pays(head, 1), Err(StaleBook));
    it.wait(365 * 86_400_000);
    assert_eq!(it.alice_pays(it.head(ALICE), 2), Ok(()), "the present head never goes stale");
}

#[test]
fn b5_an_amendment_that_shortens_the_window_ends_no_key_before_an_earlier_head() {
    let mut it = Council::of(4);
    let head = it.open(ALICE);
    it.alice_pays(head, 1).unwrap();
    let (replaced_ms, parameters) = (it.now_ms, it.state().configuration().parameters.clone());
    it.amend(&[Change::SetParameters(Parameters { max_deadline_ahead_ms: 20_000, ..parameters })])
        .unwrap();
    it.all_ready();
    assert_eq!(it.epoch(), 1);
    it.books.ledger = restore(&it.books.snapshot(|_| {}));
    let head = head.in_epoch(it.state().root_timestamp());
    [2, 11, 12, 13].into_iter().for_each(|byte| it.alice_pays(head, byte).unwrap());
    it.wait(replaced_ms + WINDOW_MS - 1 - it.now_ms);
    assert_eq!(
        [it.alice_pays(head, 2), it.alice_pays(head, 2)],
        [Err(DuplicateReference), Err(StaleBook)]
    );

    let head = it.head(ALICE);
    it.alice_pays(head, 3).unwrap();
    it.wait(50_000);
    assert_eq!(it.alice_pays(head, 3), Err(StaleBook), "later rows have the shorter life");
}

#[test]
fn b5_one_reference_that_is_used_a_million_times_takes_one_row() {
    let mut it = Council::of(4);
    let head = it.open(ALICE);
    for _ in 0..50 {
        let block = Vec::from_iter((1..=20_000).map(|amount| it.plainly(1, amount)));
        it.in_one_block(&block);
        it.pay((ISSUER, ISSUER), ALICE, USD, 20_001 * 10_000).unwrap();
    }
    assert_eq!(it.status(ALICE).1, 1 + 1_000_000);
    assert_eq!([it.alice_pays(head, 1), it.alice_pays(head, 2)], [Err(DuplicateReference), Ok(())]);
    // Once their ids have expired, the window is nearly all of a checkpoint.
    it.wait(60_000);
    assert!(it.books.snapshot(|_| {}).files().map(|it| it.len()).sum::<usize>() < 10_000);
}

/// The memory plan counts on this. Junk that fails its claims adds nothing to an open book.
#[test]
fn b5_junk_adds_at_most_two_rows_for_each_of_its_weight() {
    const ROW_BYTES: usize = 25;
    let mut it = Council::of(4);
    let signers = Vec::from_iter((0..8).map(|it| (it, it)));
    let heads = Vec::from_iter((0..8).map(|wallet| it.open(wallet)));
    let junk = |it: &Council, head: &dyn Fn(u8) -> Head, byte| {
        let claims = Vec::from_iter((0..8).map(|signer| (signer, head(signer), byte)));
        it.with_claims(&signers, it.to_bob(&[ALICE], u64::MAX), &claims)
    };
    let window_bytes = |it: &mut Council| it.books.snapshot(|_| {}).files().last().unwrap().len();
    let before = window_bytes(&mut it);
    assert_eq!(it.execute(junk(&it, &|_| Head([7; 20]), 1)), Err(StaleBook));
    assert_eq!(
        it.execute(junk(&it, &|it| heads[usize::from(it)], u8::MAX)),
        Err(DuplicateReference)
    );
    assert_eq!(window_bytes(&mut it), before);
    let worst = junk(&it, &|it| heads[usize::from(it)], 1);
    assert_eq!((worst.weight(), it.execute(worst)), (8, Err(InsufficientFunds)));
    assert_eq!((window_bytes(&mut it) - before) / ROW_BYTES, 2 * 8);
}

#[test]
fn b6_a_book_opens_beside_a_busy_plain_client_whose_references_are_not_paid_again() {
    let mut it = Council::of(4);
    it.execute(it.plainly(1, 1)).unwrap();
    let (unopened, first) =
        (it.head(ALICE), Head::first(it.network.committee.network(), it.network.wallet(ALICE)));
    assert_eq!(unopened, first.next(&BookEntry::opening(USD, 1, Position(0))));

    let block = [it.plainly(2, 1), it.alices(unopened, 2, 1), it.plainly(3, 1)];
    assert_eq!(it.in_one_block(&block), [Ok(()), Err(StaleBook), Ok(())]);
    let entries =
        [BookEntry::opening(USD, 2, Position(1)), BookEntry::new(key(3), Position(3), true)];
    assert_eq!(it.books.pages[0].entries[..], entries);
    assert_eq!([it.alice_pays(first, 1), it.alice_pays(unopened, 2)], [Err(StaleBook); 2]);

    let head = it.head(ALICE);
    let block = [it.plainly(4, 1), it.alices(head, 4, 1), it.alices(head, 5, 1)];
    assert_eq!(it.in_one_block(&block), [Ok(()), Err(DuplicateReference), Ok(())]);
}

#[test]
fn b6_the_head_that_a_book_would_open_with_serves_all_claims_of_the_opening_block() {
    let mut it = Council::of(4);
    it.execute(it.plainly(1, 1)).unwrap();
    let block = [2, 3, 4].map(|byte| it.alices(it.head(ALICE), byte, 1));
    assert_eq!(it.in_one_block(&block), [Ok(()); 3]);
}

#[test]
fn b6_an_old_outbox_that_races_the_opening_never_pays_beside_the_new_one() {
    let old =
        |it: &Council, amount| it.unclaimed(&[ALICE], it.to_bob(&[ALICE], amount), 1, Some(1));
    for (amount, verdict) in [(1, Ok(())), (u64::MAX, Err(InsufficientFunds))] {
        let mut it = Council::of(4);
        let block = [old(&it, amount), it.alices(it.head(ALICE), 1, 1)];
        assert_eq!(it.in_one_block(&block), [verdict, Err(StaleBook)]);
    }
    let mut it = Council::of(4);
    it.open(ALICE);
    let before = it.books.ledger.debit_count(it.network.wallet(ALICE), USD, it.books.tip.height);
    for amount in [1, u64::MAX] {
        assert_eq!(
            it.execute(old(&it, amount)),
            Err(StaleBook),
            "books-5: it cannot take that for an answer"
        );
    }
    let after = it.books.ledger.debit_count(it.network.wallet(ALICE), USD, it.books.tip.height);
    assert_eq!(after.unwrap().0.count, before.unwrap().0.count);
}

/// The old connector pays from another wallet, so no book of the new one's order has its debit.
#[test]
fn b6_an_old_and_a_new_connector_with_one_group_key_pay_a_reference_once() {
    let old =
        |it: &Council| it.unclaimed(&[PROVIDER, GROUP], it.to_bob(&[PROVIDER], 1), 1, Some(1));
    let new = |it: &Council| {
        let claims = [(0, it.head(ALICE), 1), (1, it.head(GROUP), 1)];
        it.with_claims(&[(ALICE, ALICE), (GROUP, GROUP)], it.to_bob(&[ALICE], 1), &claims)
    };
    for is_old_first in [true, false] {
        for is_restarted in [true, false] {
            let mut it = Council::of(4);
            let [first, second] =
                if is_old_first { [old(&it), new(&it)] } else { [new(&it), old(&it)] };
            it.execute(first).unwrap();
            if is_restarted {
                it.books.ledger = restore(&it.books.snapshot(|_| {}));
            }
            assert_eq!(
                it.execute(second),
                Err(if is_old_first { DuplicateReference } else { StaleBook })
            );
        }
    }
}

/// books-3: without a book it could cancel the key of a settlement that was applied.
#[test]
fn b6_a_resolver_without_an_account_gets_a_book_once_its_settlement_is_applied() {
    let mut it = Council::of(4);
    let (head, terms, signers) = (it.head(STRANGER), it.terms(STRANGER), [(STRANGER, STRANGER)]);
    let place = |it: &mut Council, byte| {
        let hold = it.unclaimed(&[ALICE], Action::Hold { terms: terms.clone() }, byte, None);
        it.execute(hold.clone()).unwrap();
        (hold.id(), hold.memo().to_vec())
    };
    let end = |it: &mut Council, (hold, memo): &(_, Vec<u8>), amount, head| {
        let action = match amount {
            0 => Action::Release { terms: terms.clone(), hold: *hold },
            _ => Action::Settle {
                terms: terms.clone(),
                hold: *hold,
                amounts: vec![amount],
                secret: None,
            },
        };
        let (claims, memo) = (vec![BookClaim { signer: 0, head, key: key(1) }], memo.clone());
        let order =
            Order { claims, memo, deadline: it.deadline(), ..it.network.draft(&signers, action) };
        it.execute(it.network.cosign(&signers, &order))
    };
    let holds = [place(&mut it, 8), place(&mut it, 9)];
    let bob = it.network.wallet(BOB);
    let freeze = |sequence, frozen| Action::Freeze { wallet: bob, currency: USD, sequence, frozen };
    it.order(&[(ISSUER, ISSUER)], freeze(0, true)).unwrap();
    assert_eq!(end(&mut it, &holds[0], 500, head), Err(Frozen));
    it.order(&[(ISSUER, ISSUER)], freeze(1, false)).unwrap();
    assert_eq!(end(&mut it, &holds[0], 500, Head([7; 20])), Err(StaleBook));
    assert_eq!(it.note(STRANGER, head, 1), Err(NoAccount));
    assert_eq!(it.status(STRANGER), (head, 0, false));

    assert_eq!((end(&mut it, &holds[0], 500, head), it.entered()), (Ok(()), vec![(1, true)]));
    it.books.ledger = restore(&it.books.snapshot(|_| {}));
    assert_eq!(end(&mut it, &holds[1], 0, head), Err(DuplicateReference));
    it.pay((ALICE, ALICE), STRANGER, USD, 500).unwrap();
    assert_eq!(it.note(STRANGER, head, 1), Err(DuplicateReference));
}

#[test]
fn b6_the_debits_of_version_6_are_the_opening_entries_after_the_raise() {
    let mut it = Council::of_version(6);
    it.execute(it.unclaimed(&[ALICE], it.to_bob(&[ALICE], 1), 1, Some(1))).unwrap();
    it.pay((ALICE, ALICE), PROVIDER, Currency::MXN, 1).unwrap();
    it.amend(&[Change::RaiseVersion(7)]).unwrap();
    it.all_ready();
    it.network = it.network.clone().founded_with_version(7);
    let order = Order {
        claims: vec![BookClaim { signer: 0, head: it.head(ALICE), key: key(2) }],
        ..it.network.draft(&[(ALICE, ALICE)], Action::Note)
    };
    it.execute(it.network.cosign(&[(ALICE, ALICE)], &order)).unwrap();
    let opening =
        [(USD, 0), (Currency::MXN, 1)].map(|(it, at)| BookEntry::opening(it, 1, Position(at)));
    assert_eq!(it.books.pages[0].entries[..2], opening);
}

#[test]
fn b6_a_book_that_a_dropped_block_opened_is_not_open() {
    let mut it = Council::of(4);
    let (head, tip) = (it.head(ALICE), it.books.tip);
    it.books.execute_tentatively(1, &[&[it.alices(head, 1, 1)]]);
    assert_eq!(it.status(ALICE), (head, 0, false));
    it.books.ledger.roll_back();
    it.books.tip = tip;
    it.execute(it.unclaimed(&[ALICE], it.to_bob(&[ALICE], 1), 1, Some(1))).unwrap();
    it.open(BOB);
    assert_eq!(
        it.note(BOB, it.head(BOB), 1),
        Ok(()),
        "it has Alice's number, and none of her rows"
    );
    assert_eq!(it.alice_pays(head, 1), Err(StaleBook));
}

#[test]
fn b7_a_note_and_a_payment_race_and_the_first_decides() {
    for is_note_first in [true, false] {
        let mut it = Council::of(4);
        let head = it.head(ALICE);
        let mut block = [
            it.alices(head, 1, 1),
            it.with_claims(&[(ALICE, ALICE)], Action::Note, &[(0, head, 1)]),
        ];
        block.rotate_left(is_note_first.into());
        assert_eq!(it.in_one_block(&block), [Ok(()), Err(DuplicateReference)]);
        assert_eq!(it.entered(), [(1, !is_note_first)]);
        assert_eq!(it.books.balance(ALICE), OPENING_BALANCE - u64::from(!is_note_first));
    }
}

#[test]
fn b8_a_head_can_be_claimed_only_in_the_epoch_in_which_it_was_read() {
    let mut it = Council::of(4);
    let former = it.head(ALICE);
    it.alice_pays(former, 1).unwrap();
    let (present, unopened) = (it.head(ALICE), it.head(GROUP));
    it.amend(&RAISE).unwrap();
    it.all_ready();
    assert_eq!([former, present].map(|head| it.alice_pays(head, 2)), [Err(StaleBook); 2]);
    assert_eq!(it.note(GROUP, unopened, 2), Err(StaleBook));
    let head = it.head(ALICE);
    assert_eq!([1, 2].map(|key| it.alice_pays(head, key)), [Err(DuplicateReference), Ok(())]);
}
