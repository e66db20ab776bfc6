//! A chain of two handovers, receipts that were saved along it, and forgeries of both.

use std::time::Duration;

use serde_json::{Value, json};
use tidewater_protocol::Timestamp;
use tidewater_protocol::*;

use crate::{NOON, member, validator_key, wallet};

/// The members of epochs 0 to 2. The first handover replaces one, and the second admits one.
const MEMBERS: [&[u8]; 3] = [&[0, 1, 2, 3], &[4, 1, 2, 3], &[4, 1, 2, 3, 5]];
const LAST_HEIGHTS: [u64; 2] = [50, 90];

/// Signed in the name of `committee`, by the keys of these members at these indices.
fn signed<S: Statement + Clone>(committee: &Committee, it: S, keys: &[(u8, u16)]) -> Certified<S> {
    let mut tally = Tally::new(it);
    for &(member, index) in keys {
        let signer = validator_key(member).into_signer(ValidatorIndex(index));
        tally.add(signer.share(committee, tally.statement()));
    }
    tally.sum(committee).unwrap()
}

/// The first few of an epoch's members.
fn first(count: usize, epoch: usize) -> Vec<(u8, u16)> {
    MEMBERS[epoch].iter().copied().zip(0..).take(count).collect()
}

fn handover(committee: &Committee) -> Handover {
    let ending = committee.epoch().0 as usize;
    let mut configuration = committee.configuration().clone();
    configuration.validators = MEMBERS[ending + 1].iter().copied().map(member).collect();
    if ending == 0 {
        configuration.parameters.max_deadline_ahead_ms = 20_000;
        let (issuer, recovery_key) = (wallet(7).id(), wallet(0x17).id());
        let currency = "EUR".parse().unwrap();
        let euro = CurrencyRules { currency, issuer, recovery_key, ..configuration.currencies[0] };
        configuration.currencies.push(euro);
    }
    let last = BlockResults {
        height: Height(LAST_HEIGHTS[ending]),
        block: BlockDigest([0xe0 + ending as u8; 32]),
        timestamp: NOON,
        date: None,
        first_position: Position(900),
        entry_count: 1,
        root: Digest([0xee; 32]),
    };
    Handover { epoch: committee.epoch().next(), last, configuration, results_root: None }
}

fn chain(founders: &std::sync::Arc<Committee>, length: usize) -> Epochs {
    let mut epochs = Epochs::new(founders.clone());
    for epoch in 0..length {
        let committee = epochs.newest().clone();
        epochs.extend(signed(&committee, handover(&committee), &first(3, epoch))).unwrap();
    }
    epochs
}

/// A second valid handover to epoch 1, as a quorum of the founders' leaked keys could make it.
fn rival_handover(founders: &std::sync::Arc<Committee>) -> CertifiedHandover {
    let mut statement = handover(founders);
    statement.configuration.validators[0] = member(6);
    let rival = signed(founders, statement, &first(3, 0));
    Epochs::new(founders.clone()).extend(rival.clone()).unwrap();
    rival
}

/// The founders' leaked keys put off the end of their epoch. The true second handover follows.
fn forged_past(founders: &std::sync::Arc<Committee>, end: Timestamp) -> Epochs {
    let (mut statement, mut epochs) = (handover(founders), Epochs::new(founders.clone()));
    statement.last.timestamp = end;
    epochs.extend(signed(founders, statement, &first(3, 0))).unwrap();
    epochs
        .extend(CertifiedHandover::clone(&chain(founders, 2).handovers_after(Epoch(1))[0]))
        .unwrap();
    epochs
}

/// None of these may follow the first handover.
fn forged_handovers(founders: &std::sync::Arc<Committee>) -> Vec<Value> {
    let epochs = chain(founders, 1);
    let (committee, whole) = (epochs.newest(), chain(founders, 2));
    let good = CertifiedHandover::clone(&whole.handovers_after(Epoch(1))[0]);
    let statement = || good.statement.clone();
    let altered = |change: &dyn Fn(&mut Handover)| {
        let mut forged = good.clone();
        change(&mut forged.statement);
        forged
    };
    let skipping = Handover { epoch: Epoch(3), ..statement() };
    let newcomers = [(4, 0), (1, 1), (2, 2), (5, 4)];
    let forgeries = [
        ("only f+1 signers", signed(committee, statement(), &first(2, 1))),
        ("a retired key in the quorum", signed(committee, statement(), &first(3, 0))),
        ("signed in the epoch before", signed(founders, statement(), &first(4, 0))),
        ("signed by the committee that it names", signed(whole.newest(), statement(), &newcomers)),
        ("an epoch is skipped", signed(committee, skipping, &first(3, 1))),
        ("a key changed", altered(&|it| it.configuration.validators[4] = member(6))),
        ("an address changed", altered(&|it| it.configuration.validators[0].client_url.push('0'))),
        ("a currency changed", altered(&|it| it.configuration.currencies[2].exponent = 0)),
        ("a parameter changed", altered(&|it| it.configuration.parameters.max_clock_skew_ms = 9)),
        ("the last block changed", altered(&|it| it.last.height.0 += 1)),
    ];
    let describe = |(flaw, handover): (&str, CertifiedHandover)| {
        assert!(epochs.clone().extend(handover.clone()).is_err(), "{flaw}");
        json!({ "flaw": flaw, "handover": handover })
    };
    forgeries.into_iter().map(describe).collect()
}

/// `model` is a receipt of block 77, which is in epoch 1.
pub fn vectors(founders: &std::sync::Arc<Committee>, model: &Receipt) -> Value {
    let (epochs, id) = (chain(founders, 2), model.entry().id);
    let committee = |epoch| epochs.committee(Epoch(epoch)).unwrap();
    let receipt = |named, signed_in, keys: &[(u8, u16)]| {
        let vote = ResultsVote { epoch: Epoch(named), ..model.results.statement };
        Receipt { results: signed(&committee(signed_in), vote, keys).into(), ..model.clone() }
    };
    let saved = [receipt(1, 1, &first(2, 1)), receipt(2, 2, &[(3, 3), (5, 4)])];
    assert!(saved.iter().all(|it| epochs.verify_saved(id, it.clone()).is_ok()));
    // Epoch 0 ended at noon, with block 50, and allowed deadlines a minute ahead.
    let by_founders = |timestamp, deadline: Timestamp| {
        let mut entry = *model.entry();
        entry.id.0[..8].copy_from_slice(&deadline.0.to_be_bytes());
        let (height, root) = (Height(LAST_HEIGHTS[0]), entry.leaf());
        let results = BlockResults { height, timestamp, root, ..model.results.statement.results };
        let results = signed(founders, results.vote(Basis::Committed, Epoch(0)), &first(2, 0));
        Receipt {
            inclusion: Inclusion { entry, path: MerklePath::default() },
            results: results.into(),
        }
    };
    let (minute, moment) = (Duration::from_secs(60), Duration::from_micros(1));
    let latest = by_founders(NOON, NOON + minute);
    assert!(epochs.verify_saved(latest.entry().id, latest).is_ok());
    let forged = [
        ("retired keys date a block after their epoch", by_founders(NOON + moment, NOON)),
        ("retired keys speak of a later transfer", by_founders(NOON, NOON + minute + moment)),
        ("a retired key and one liar, for a later block", receipt(0, 0, &first(2, 0))),
        ("the same, in the name of the newest epoch", receipt(2, 2, &first(2, 0))),
        ("it names another epoch than was signed", receipt(2, 1, &first(2, 1))),
        ("no handover leads to its epoch", receipt(3, 2, &first(2, 2))),
    ];
    let forged = forged.map(|(flaw, receipt)| {
        let id = receipt.entry().id;
        assert!(epochs.verify_saved(id, receipt.clone()).is_err(), "{flaw}");
        json!({ "flaw": flaw, "id": id, "receipt": receipt })
    });
    let year = Duration::from_secs(365 * 24 * 3600);
    let (past, late) = (forged_past(founders, NOON + year), by_founders(NOON + year, NOON + year));
    assert!(past.verify_saved(late.entry().id, late.clone()).is_ok());
    let past = Vec::from_iter(past.handovers_after(Epoch(0)).iter().map(|it| &**it));
    let explain = |(certified, hash): (&std::sync::Arc<CertifiedHandover>, Digest)| {
        let handover = &certified.statement;
        let message = hex::encode(committee(handover.epoch.0 - 1).message(handover));
        json!({ "message": message, "hash": hash, "handover": **certified })
    };
    json!({
        "handovers": epochs.handovers_after(Epoch(0)).iter().zip(epochs.hashes()).map(explain).collect::<Vec<_>>(),
        "forged_second_handovers": forged_handovers(founders),
        "rival_handovers": [rival_handover(founders)],
        "forged_past": { "handovers": past, "id": late.entry().id, "receipt": late },
        "id": id,
        "saved_receipts": saved,
        "forged_receipts": forged,
    })
}
