//! E22: claims on references, whose lifetime and existence the configuration decides.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_checker::{Entry, Log, Record, judge};
use tidewater_protocol::{HoldTerms, Reference};

use super::*;

const LIFETIME_MS: u64 = 90_000;

impl Council {
    /// Each of `payers` pays wallet 9.
    pub(super) fn claiming(&self, payers: &[u64], amount: u64, reference: u8) -> Transfer {
        self.payment(payers, amount, reference, self.deadline().claiming(payers.len()))
    }

    fn payment(&self, payers: &[u64], amount: u64, reference: u8, deadline: Timestamp) -> Transfer {
        let legs = payers.iter().map(|&from| self.network.leg(from, 9, Currency::USD, amount));
        let signers = Vec::from_iter(payers.iter().map(|&it| (it, it)));
        let draft = self.network.draft(&signers, Action::Pay { legs: legs.collect() });
        let (reference, memo) = (Reference([reference; 16]), self.now_ms.to_le_bytes().into());
        self.network.cosign(&signers, &Order { reference, deadline, memo, ..draft })
    }

    fn claim(&mut self, payers: &[u64], reference: u8) -> Result<(), Rejection> {
        self.execute(self.claiming(payers, 1, reference))
    }
}

#[test]
fn e22_a_claim_holds_for_each_debited_wallet_until_its_end() {
    let mut it = Council::of(4);
    it.claim(&[0, 1], 7).unwrap();
    let end_ms = it.now_ms + LIFETIME_MS;
    assert_eq!(it.claim(&[0], 7), Err(DuplicateReference));
    assert_eq!(it.claim(&[2, 1], 7), Err(DuplicateReference));
    assert_eq!([it.claim(&[2], 7), it.claim(&[9], 7), it.claim(&[0], 8)], [Ok(()); 3]);
    it.wait(end_ms - 1 - it.now_ms);
    assert_eq!([it.claim(&[0], 7), it.claim(&[0], 7)], [Err(DuplicateReference), Ok(())]);
}

#[test]
fn e32_a_group_key_claims_a_reference_for_all_wallets_that_sign_with_it() {
    let payment = |it: &Council, from, group, deadline| {
        let (signers, legs) =
            ([(from, from), group], vec![it.network.leg(from, 9, Currency::USD, 1)]);
        let draft = it.network.draft(&signers, Action::Pay { legs });
        it.network.cosign(&signers, &Order { reference: Reference([7; 16]), deadline, ..draft })
    };
    let (mut it, old) = (Council::of(4), Council::of_version(4));
    let deadline = it.deadline().claiming(1);
    for (council, group, deadline, is_valid) in [
        (&it, (500, 500), deadline, true),
        (&old, (500, 500), deadline, false),
        (&it, (500, 500), deadline.not_claiming(), false),
        (&it, (1, 500), deadline, false),
    ] {
        let transfer = payment(council, 0, group, deadline);
        assert_eq!(transfer.check_fields(&council.network.committee).is_ok(), is_valid);
    }
    let outcomes = [(0, 500), (1, 500), (1, 2)]
        .map(|(from, key)| it.execute(payment(&it, from, (key, key), deadline)));
    assert_eq!(outcomes, [Ok(()), Err(DuplicateReference), Ok(())]);
    assert_eq!(it.claim(&[2], 7), Ok(()), "a first key that was replaced has no say in its wallet");
}

/// A wallet that its outbox names as the payer, if any, and legs of the form `(from, to)`.
type Shape<'a> = (Option<u64>, &'a [(u64, u64)]);

impl Council {
    pub(super) fn of_version(version: u32) -> Self {
        let mut network = TestNetwork::with_real_keys(4);
        network.genesis.version = version;
        network.committee = network.genesis.committee().unwrap();
        Self { books: Books::on(network.clone()), network, now_ms: 0 }
    }

    /// Whether the second payment is rejected for the reference of the first.
    fn collide(mut self, first: Shape, second: Shape) -> bool {
        let [first, second] = [(first, 1), (second, 2)].map(|((payer, legs), amount)| {
            let mut signers = Vec::from_iter(legs.iter().map(|&(from, _)| (from, from)));
            signers.sort_unstable_by_key(|&(wallet, _)| (Some(wallet) != payer, wallet));
            signers.dedup();
            let leg = |&(from, to): &_| self.network.leg(from, to, Currency::USD, amount);
            let pay = Action::Pay { legs: legs.iter().map(leg).collect() };
            let deadline = self.deadline().claiming(payer.iter().len());
            let draft = self.network.draft(&signers, pay);
            let order = Order { reference: Reference([7; 16]), deadline, ..draft };
            self.execute(self.network.cosign(&signers, &order))
        });
        assert_eq!(first, Ok(()));
        assert!(matches!(second, Ok(()) | Err(DuplicateReference)), "{second:?}");
        second.is_err()
    }
}

/// The ways in which a customer pays through a provider, whose wallets are `one` and `other`.
fn shapes(customer: u64, one: u64, other: u64) -> [Vec<(u64, u64)>; 7] {
    [
        vec![(customer, one), (one, 9)],
        vec![(customer, one), (one, 9), (one, 8)],
        vec![(customer, 8), (one, 9), (customer, one)],
        vec![(customer, one), (one, customer)],
        vec![(one, customer), (customer, one)],
        vec![(customer, other), (one, customer)],
        vec![(one, customer), (customer, other)],
    ]
}

#[test]
fn e22_the_customers_of_one_provider_may_use_the_same_reference() {
    let it = Council::of(4);
    for (first, second) in shapes(0, 2, 8).iter().zip(&shapes(1, 2, 8)) {
        assert!(!it.clone().collide((Some(0), first), (Some(1), second)), "{first:?}");
    }
}

#[test]
fn e22_a_customer_pays_once_in_any_shape_and_through_any_provider() {
    let it = Council::of(4);
    for first in &shapes(0, 1, 8) {
        for second in &shapes(0, 2, 9) {
            assert!(
                it.clone().collide((Some(0), first), (Some(0), second)),
                "{first:?} {second:?}"
            );
        }
    }
}

#[test]
fn e22_a_claim_that_names_no_payer_goes_by_its_shape_and_meets_those_that_do() {
    let it = Council::of_version(3);
    let collide = |first, second| it.clone().collide((None, first), (None, second));
    assert!(!collide(&[(0, 2), (2, 9)], &[(1, 2), (2, 9)]));
    assert!(!collide(&[(0, 8), (2, 9), (0, 2)], &[(1, 8), (2, 9), (1, 2)]));
    assert!(collide(&[(1, 2), (2, 9)], &[(0, 9), (1, 0)]));
    assert!(collide(&[(0, 8), (1, 0)], &[(0, 9), (2, 0)]));
    assert!(collide(&[(1, 0), (0, 1)], &[(2, 0), (0, 2)]));
    let named = (Some(0), &[(2, 0), (0, 9)][..]);
    assert!(it.clone().collide((None, &[(0, 9)]), named));
    assert!(it.collide(named, named));
}

#[test]
fn e22_a_payment_that_names_more_payers_than_it_debits_claims_nothing() {
    let mut it = Council::of(4);
    for amount in [1, 2] {
        it.execute(it.payment(&[0], amount, 7, it.deadline().claiming(2))).unwrap();
    }
}

#[test]
fn e22_a_stranger_cannot_learn_whether_a_wallet_has_paid_a_reference() {
    let mut it = Council::of(4);
    it.claim(&[0], 7).unwrap();
    for reference in [7, 8] {
        let legs = [1, 0].map(|from| it.network.leg(from, 9, Currency::USD, 1));
        let signers = [(1, 1), (0, 2)];
        let draft = it.network.draft(&signers, Action::Pay { legs: legs.into() });
        let (reference, deadline) = (Reference([reference; 16]), it.deadline().claiming(2));
        let probe = it.network.cosign(&signers, &Order { reference, deadline, ..draft });
        assert_eq!(it.execute(probe), Err(WrongKey));
    }
}

#[test]
fn e22_the_history_of_version_1_has_no_claims() {
    let mut it = Council::of_version(1);
    let unnamed = (None, &[(0, 9)][..]);
    assert!(!it.clone().collide(unnamed, unnamed));
    assert_eq!([it.claim(&[0], 7), it.claim(&[0], 7)], [Ok(()); 2]);
}

#[test]
fn e22_other_transfers_neither_make_claims_nor_meet_them() {
    let mut it = Council::of(4);
    assert_eq!(it.execute(it.payment(&[0], u64::MAX, 7, it.deadline())), Err(InsufficientFunds));
    for amount in [1, 2] {
        it.execute(it.payment(&[0], amount, 7, it.deadline())).unwrap();
        let mut plain = it.network.order(9, amount);
        (plain.reference, plain.deadline) = (Reference([7; 16]), it.deadline().claiming(1));
        it.execute(it.network.sign(0, &plain)).unwrap();
        assert_eq!(it.claim(&[0], 7).is_ok(), amount == 1);
    }
}

#[test]
fn e22_a_claim_outlasts_what_an_outbox_counted_on_before_the_limit_was_lowered() {
    let mut it = Council::of(4);
    let parameters = it.state().configuration().parameters.clone();
    let lower = Parameters { max_deadline_ahead_ms: 20_000, ..parameters };
    it.amend(&[Change::SetParameters(lower)]).unwrap();
    it.all_ready();
    let counted_on_ms = it.now_ms + LIFETIME_MS;
    it.claim(&[0], 7).unwrap();
    it.wait(counted_on_ms - 1 - it.now_ms);
    assert_eq!(it.claim(&[0], 7), Err(DuplicateReference));
}

/// The second ledger also runs blocks that are never committed, and restarts from snapshots that
/// were read while those lay on top.
#[test]
fn e22_claims_survive_rival_blocks_and_snapshots_and_the_independent_replay_agrees() {
    let genesis = Council::of(4);
    let (mut calm, mut shaken) = (genesis.clone(), genesis.books.clone());
    let (mut random, mut entries) = (ChaCha8Rng::seed_from_u64(0), Vec::new());
    for _ in 0..150 {
        calm.now_ms += 1_000 * random.random_range(1..12);
        let [orders, rivals] = [(); 2].map(|()| {
            [1, 2, 3].map(|amount| {
                let payers: [&[u64]; 3] = [&[0], &[1], &[1, 0]];
                calm.claiming(payers[random.random_range(0..3)], amount, random.random_range(0..40))
            })
        });
        shaken.execute_tentatively(calm.now_ms + 20_000, &[&rivals]);
        let checkpoint = shaken.snapshot(|_| {});
        assert!(checkpoint == calm.books.snapshot(|_| {}));
        if random.random_bool(0.3) {
            shaken.ledger = crate::books::restore(&checkpoint);
        }
        shaken.ledger.roll_back();
        shaken.tip = calm.books.tip;
        let (block, lines) = calm.books.execute(calm.now_ms, &[&orders]);
        assert_eq!(shaken.execute(calm.now_ms, &[&orders]).1, lines);
        let (height, timestamp) = (block.results().height, block.results().timestamp);
        entries.extend(block.entries().zip(orders).map(|(it, transfer)| Entry {
            position: it.position,
            height,
            timestamp,
            date: None,
            transfer,
            outcome: it.outcome,
        }));
    }
    let applied = entries.iter().filter(|it| it.outcome == Outcome::Applied).count();
    assert!((100..350).contains(&applied), "{applied} of 450 were applied");
    let (network, logs) =
        (genesis.network, [Log { validator: 0, entries, must_be_complete: true }]);
    let record = Record::default();
    assert_eq!(judge(&network.committee, &network.opening_balances, &[], &record, &logs), []);
}

/// Payments, holds and settlements of two wallets, with and without claims and group keys.
#[test]
fn e32_the_independent_replay_agrees_and_version_4_knows_neither_kind_of_claim() {
    for version in [4, 5] {
        let (mut it, mut random) = (Council::of_version(version), ChaCha8Rng::seed_from_u64(0));
        let (mut entries, mut open, mut seen) = (Vec::new(), Vec::new(), BTreeSet::new());
        for _ in 0..500 {
            it.now_ms += 1_000 * random.random_range(1..5);
            let [mut signer, resolver] = [(); 2].map(|()| random.random_range(0..2));
            let legs = vec![it.network.leg(signer, 9, Currency::USD, 100)];
            let (kind, expiry) = (random.random_range(0..3), START + Duration::from_hours(1));
            let action = match open.last().filter(|_| kind == 0) {
                Some((placed, resolver)) => {
                    signer = *resolver;
                    crate::holds::settle(placed, &[1])
                }
                None if kind == 1 => Action::Pay { legs },
                None => {
                    let resolver = it.network.wallet(resolver);
                    Action::Hold { terms: HoldTerms { legs, resolver, expiry, lock: None }.into() }
                }
            };
            let (claims, group) = (random.random_bool(0.8), random.random_range(499..502));
            let mut signers = vec![(signer, signer)];
            signers.extend((group > 499).then_some((group, group)));
            let deadline = if claims {
                it.deadline().claiming(random.random_range(0..2))
            } else {
                it.deadline()
            };
            let reference = Reference([random.random_range(0..12); 16]);
            let draft = it.network.draft(&signers, action.clone());
            let transfer = it.network.cosign(&signers, &Order { reference, deadline, ..draft });
            let is_valid = transfer.check_fields(&it.network.committee).is_ok();
            assert_eq!(is_valid, signers.len() == 1 || (claims && version == 5));
            if !is_valid {
                continue;
            }
            let block = it.books.execute(it.now_ms, &[std::slice::from_ref(&transfer)]).0;
            let (entry, results) = (block.entries().next().unwrap(), block.results());
            match (action, entry.outcome == Outcome::Applied) {
                (Action::Hold { terms }, true) => open.push(((transfer.id(), terms), resolver)),
                (Action::Settle { .. }, true) => drop(open.pop()),
                (Action::Settle { .. }, false) => {
                    assert!(claims && entry.outcome == Outcome::rejected(DuplicateReference));
                    seen.insert(signers.len());
                }
                _ => {}
            }
            let (position, height, timestamp) = (entry.position, results.height, results.timestamp);
            entries.push(Entry {
                position,
                height,
                timestamp,
                date: None,
                transfer,
                outcome: entry.outcome,
            });
        }
        assert_eq!(seen.len(), if version == 5 { 2 } else { 0 }, "settlements that met a claim");
        let (network, logs) = (it.network, [Log { validator: 0, entries, must_be_complete: true }]);
        let record = Record::default();
        assert_eq!(judge(&network.committee, &network.opening_balances, &[], &record, &logs), []);
    }
}
