//! The proof of a statement or of a supply, as a file for a regulator.
//!
//! A forger may change the moments that it is about. Whatever verifies must show the true figures.

use serde_json::{Value, json};
use tidewater_client::{Proof, Proven};
use tidewater_protocol::{
    Balance, Confirmed, Currency, Epoch, Epochs, Height, Statement, Supply, Timestamp,
};
use tidewater_testkit::TestNetwork;

use super::proofs::{NETWORK, settled_at};

/// When an account made its one payment, and what it had before. The second is ahead of any clock.
const STORIES: [(Timestamp, u64); 2] = [(Timestamp(1 << 50), 100), (Timestamp(1 << 55), 200)];
const PAID: u64 = 2;
const SUPPLY: u64 = 5_000;

fn confirm<S: Statement>(statement: S) -> Confirmed<S> {
    Confirmed { epoch: Epoch(0), certified: NETWORK.certify_in(&NETWORK.committee, statement) }
}

pub fn examples() -> Vec<Vec<u8>> {
    STORIES.into_iter().flat_map(proofs_of).collect()
}

fn proofs_of((paid_at, before): (Timestamp, u64)) -> [Vec<u8>; 2] {
    let (transfer, receipt) = settled_at(paid_at);
    let closing = Balance {
        wallet: transfer.sender(),
        currency: Currency::USD,
        amount: before - PAID,
        count: 1,
        height: Height(1),
        timestamp: paid_at,
        date: None,
    };
    let opening =
        Balance { amount: before, count: 0, height: Height(0), timestamp: Timestamp(0), ..closing };
    let issuers = Balance {
        wallet: NETWORK.wallet(TestNetwork::ISSUER),
        amount: SUPPLY,
        count: 0,
        ..closing
    };
    let record = json!({ "transfer": hex::encode(transfer.bytes()), "receipt": receipt });
    let movements = json!({ "since": 5, "opening": confirm(opening), "records": [record] });
    let (closing, supply) = (confirm(closing), confirm(Supply(issuers)));
    let proofs: [Value; _] = [
        json!({ "proves": "statement", "closing": closing, "until": paid_at.0 + 1, "movements": movements }),
        json!({ "proves": "supply", "closing": supply, "movements": { "since": 5, "records": [] } }),
    ];
    let examples = proofs.map(|proof| proof.to_string().into_bytes());
    assert!(examples.iter().all(|it| matches!(verify(it), Some(Some(_)))), "they are sound");
    examples
}

/// Nothing if it is no proof, and nothing inside if it is a false one.
fn verify(input: &[u8]) -> Option<Option<Proven>> {
    let proof: Proof = serde_json::from_slice(input).ok()?;
    Some(proof.verify(&Epochs::new(NETWORK.committee.clone())).ok())
}

pub fn run(input: &[u8]) -> bool {
    match verify(input) {
        None => return false,
        Some(None) => {}
        Some(Some(Proven::Statement(it))) => {
            let (paid_at, before) = STORIES[usize::from(it.opening > STORIES[0].1.into())];
            let balance_at = |moment| i128::from(before - PAID * u64::from(paid_at < moment));
            assert_eq!([it.opening, it.closing], [it.period.start, it.period.end].map(balance_at));
            assert_eq!(it.lines.len(), usize::from(it.period.contains(&paid_at)));
        }
        Some(Some(Proven::Supply { amount, .. })) => assert_eq!(amount, SUPPLY),
        Some(Some(Proven::Balance { .. })) => panic!("nobody has signed the account's settings"),
    }
    true
}
