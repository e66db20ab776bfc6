//! The vectors for holds, policies and supply, on a network of version 4.

use serde_json::{Value, json};
use tidewater_protocol::TransferError::*;
use tidewater_protocol::*;

use crate::payments::*;
use crate::{NOON, genesis, statement, wallet};

const USD: Currency = Currency::USD;
const SECRET: Secret = Secret([0x5e; 32]);
const HOLD: TransferId = TransferId([0x07; 32]);

/// Wallet 1 keeps a payment and a fee, and the payee decides.
fn pick_up() -> HoldTerms {
    let legs = vec![leg(1, 2, USD, 2500), leg(1, 3, USD, 50)];
    HoldTerms {
        legs,
        resolver: wallet(2).id(),
        expiry: NOON + HoldTerms::MAX_LIFE,
        lock: Some(SECRET.lock()),
    }
}

fn swap() -> HoldTerms {
    HoldTerms { legs: exchange().legs(), lock: None, ..pick_up() }
}

fn hold(terms: HoldTerms) -> Action {
    Action::Hold { terms: terms.into() }
}

fn settle(terms: HoldTerms, amounts: &[u64], secret: Option<Secret>) -> Action {
    Action::Settle { terms: terms.into(), hold: HOLD, amounts: amounts.into(), secret }
}

fn policy(keys: &[u8], threshold: u8) -> Policy {
    let daily_limits = vec![DailyLimit { currency: USD, amount: 100_000 }];
    Policy { keys: keys.iter().map(|&key| wallet(key).id()).collect(), threshold, daily_limits }
}

fn set(keys: &[u8], threshold: u8) -> Action {
    change(0, Setting::Policy(Some(policy(keys, threshold))))
}

fn orders(committee: &Committee) -> Vec<Value> {
    let describe = |name, seeds: &Seeds, action: Action| {
        let mut vector = describe_order(committee, name, seeds, action.clone());
        vector["legs"] =
            json!(Vec::from_iter(sign(&order(committee, seeds, action), seeds).legs()));
        vector
    };
    let release = Action::Release { terms: swap().into(), hold: HOLD };
    vec![
        describe("a hold with a lock", &[(1, 1)], hold(pick_up())),
        describe("an exchange is held", &[(1, 1), (3, 3)], hold(swap())),
        describe("a part, and no fee", &[(2, 2)], settle(pick_up(), &[2000, 0], Some(SECRET))),
        describe("a part of an exchange", &[(2, 2)], settle(swap(), &[1001, 17_117], None)),
        describe("a release", &[(7, 7)], release),
        describe("two of three keys", &[(1, 1), (1, 4), (1, 5)], set(&[4, 5, 6], 2)),
        describe("two keys pay", &[(1, 4), (1, 6)], pay(&[leg(1, 2, USD, 1)])),
        describe("a policy ends", &[(1, 5), (1, 6)], change(1, Setting::Policy(None))),
    ]
}

fn refused_orders(committee: &Committee) -> Vec<Value> {
    let refused = |flaw, seeds: &Seeds, action, error| {
        let bytes = sign(&order(committee, seeds, action), seeds).bytes().to_vec();
        describe_refusal(committee, (flaw, bytes, error))
    };
    let malformed = |key, action, flaw| refused(flaw, &[(key, key)], action, Malformed(flaw));
    let long = HoldTerms { expiry: Timestamp(pick_up().expiry.0 + 1), ..pick_up() };
    let to_held = Leg { to: WalletId::HELD, ..leg(1, 2, USD, 1) };
    vec![
        malformed(1, hold(long), "a hold lasts 30 days at most"),
        malformed(2, settle(pick_up(), &[1, 1], None), "the secret does not fit the hold's lock"),
        malformed(
            2,
            settle(pick_up(), &[1, 1], Some(Secret([0; 32]))),
            "the secret does not fit the hold's lock",
        ),
        malformed(2, settle(pick_up(), &[1, 51], Some(SECRET)), "it settles more than is held"),
        malformed(2, settle(swap(), &[2500], None), "a settlement has one amount for each leg"),
        malformed(
            2,
            settle(swap(), &[2500, 1], None),
            "an exchange settles the same share of every leg",
        ),
        malformed(1, set(&[1, 1], 1), "a policy has at most 8 keys, and none twice"),
        malformed(
            1,
            set(&[1, 2, 3, 4, 5, 6, 7, 8, 9], 1),
            "a policy has at most 8 keys, and none twice",
        ),
        malformed(1, set(&[1], 0), "a policy's threshold is from 1 to its number of keys"),
        refused("nothing is settled", &[(2, 2)], settle(swap(), &[0, 0], None), ZeroAmount),
        refused(
            "the payer settles",
            &[(1, 1)],
            settle(swap(), &swap().whole(), None),
            MissingSignature,
        ),
        refused("a payer is not listed", &[(1, 1)], hold(swap()), MissingSignature),
        refused("too few new keys", &[(1, 1), (1, 4)], set(&[4, 5, 6], 2), MissingSignature),
        refused("a key is listed twice", &[(1, 4), (1, 4)], hold(pick_up()), SurplusSignature),
        refused("a payment to HELD", &[(1, 1)], pay(&[to_held]), WeakKey),
    ]
}

pub fn vectors() -> Value {
    let former = Genesis { version: 3, ..genesis() }.committee().unwrap();
    for action in [hold(pick_up()), set(&[1], 1)] {
        let verdict = sign(&order(&former, &[(1, 1)], action), &[(1, 1)]).check_fields(&former);
        assert_eq!(verdict, Err(Malformed("holds and policies need protocol version 4")));
    }
    let genesis = Genesis { version: 4, ..genesis() };
    let (committee, (balance, settings)) = (genesis.committee().unwrap(), signed_reads());
    let (policy, Balance { height, timestamp, .. }) = (Some(policy(&[4, 5, 6], 2)), balance);
    let settings = [
        Settings { held: 2550, ..settings.clone() },
        Settings { policy, spent_today: 70, ..settings },
    ];
    json!({
        "genesis": genesis,
        "orders": orders(&committee),
        "refused_orders": refused_orders(&committee),
        "outcomes": outcomes()[17..21],
        "settings": settings.map(|it| statement(&committee, it)),
        "supply": statement(&committee, Supply(Balance { wallet: wallet(9).id(), ..balance })),
        "freeze": statement(&committee, FreezeStatus(Balance { amount: 1, ..balance })),
        "status": statement(&committee, HoldStatus { id: HOLD, open: true, height, timestamp }),
    })
}
