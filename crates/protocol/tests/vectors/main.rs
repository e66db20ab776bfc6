//! Pins the bytes that clients depend on. `docs/vectors.json` is what other
//! implementations test against, so a change here breaks them all. If that is
//! meant, run this test with `UPDATE_VECTORS=1` and revise `docs/spec/formats.md`.

mod anchors;
mod blocks;
mod books;
mod dates;
mod governance;
mod handovers;
mod holds;
mod payments;

use serde_json::{Value, json};
use tidewater_protocol::Timestamp;
use tidewater_protocol::*;

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors.json");
const NOON: Timestamp = Timestamp(1_800_014_400_000_000);

fn validator_key(index: u8) -> ValidatorKey {
    ValidatorKey::from_seed(&[0xb0 + index; 32])
}

fn wallet(seed: u8) -> WalletKey {
    WalletKey::from_seed(&[seed; 32])
}

fn member(index: u8) -> Member {
    Member {
        name: format!("bank-{index}"),
        region: "são-paulo".into(),
        public_key: validator_key(index).public_key(),
        proof_of_possession: validator_key(index).proof_of_possession(),
        link_key: LinkKey(wallet(0xc0 + index).id().0),
        peer_address: format!("bank-{index}.example:7401"),
        client_url: format!("https://bank-{index}.example:7400"),
        governance_key: wallet(0xd0 + index).id(),
    }
}

fn genesis() -> Genesis {
    let parameters = Parameters {
        max_deadline_ahead_ms: 60_000,
        max_clock_skew_ms: 1_000,
        max_batch_lifetime_ms: 30_000,
        max_batch_bytes: 1 << 20,
        max_block_certificates: 1_024,
        author_rate_bytes_per_s: 80_000_000,
        author_window_bytes: 160_000_000,
        author_window_batches: 512,
        batch_interval_ms: 125,
        block_interval_ms: 62,
        key_change_interval_ms: 600_000,
        max_new_accounts: 500_000,
        added: [].into(),
    };
    let rules = |currency, issuer: u8, reserve| CurrencyRules {
        currency,
        exponent: 2,
        issuer: wallet(issuer).id(),
        recovery_key: wallet(issuer + 0x10).id(),
        reserve,
    };
    Genesis {
        name: "vectors".into(),
        version: FIRST_VERSION,
        parameters,
        currencies: vec![rules(Currency::USD, 9, 100), rules(Currency::MXN, 8, 2000)],
        opening_balances: OpeningBalances::default().digest(),
        validators: (0..4).map(member).collect(),
    }
}

fn certify<S: Statement + Clone>(committee: &Committee, it: S, signers: &[u8]) -> Certified<S> {
    let mut tally = Tally::new(it);
    for &index in signers {
        let signer = validator_key(index).into_signer(ValidatorIndex(index.into()));
        tally.add(signer.share(committee, tally.statement()));
    }
    tally.sum(committee).unwrap()
}

/// Each with the seed of its sender's key.
fn transfers(committee: &Committee) -> Vec<(u8, Transfer)> {
    let cases = [(1, 2500, ""), (1, u64::MAX, "invoice 42, café"), (3, 1, "")];
    let sign = |(number, (seed, amount, memo)): (u8, (u8, u64, &str))| {
        let order = TransferOrder {
            network: committee.network(),
            payee: wallet(2).id(),
            currency: Currency::USD,
            amount,
            reference: Reference([0x10 + number; 16]),
            deadline: NOON,
            memo: memo.into(),
        };
        (seed, wallet(seed).sign(&order).unwrap())
    };
    (0..).zip(cases).map(sign).collect()
}

fn describe((seed, transfer): &(u8, Transfer)) -> Value {
    let leg = transfer.plain_leg().unwrap();
    json!({
        "seed": hex::encode([*seed; 32]),
        "sender": transfer.sender(),
        "payee": leg.to,
        "currency": leg.currency,
        "amount": leg.amount.to_string(),
        "reference": transfer.reference(),
        "deadline": transfer.deadline(),
        "memo": hex::encode(transfer.memo()),
        "bytes": hex::encode(transfer.bytes()),
        "id": transfer.id(),
    })
}

fn receipts(committee: &Committee, transfers: &[(u8, Transfer)]) -> Vec<Receipt> {
    let entry = |(step, ((_, transfer), outcome)): (u64, (&(u8, Transfer), Outcome))| LogEntry {
        id: transfer.id(),
        position: Position(1000) + step,
        outcome,
    };
    let outcomes = [
        Outcome::Applied,
        Outcome::rejected(Rejection::InsufficientFunds),
        Outcome::rejected(Rejection::BelowReserve),
    ];
    let entries: Vec<_> = (0..).zip(transfers.iter().zip(outcomes)).map(entry).collect();
    let tree = MerkleTree::new(entries.iter().map(LogEntry::leaf).collect());
    let results = BlockResults {
        height: Height(77),
        block: BlockDigest([0xaa; 32]),
        timestamp: Timestamp(NOON.0 - 20_000_000),
        date: None,
        first_position: Position(1000),
        entry_count: 3,
        root: tree.root(),
    };
    let committed = certify(committee, results.vote(Basis::Committed, Epoch(0)), &[1, 3]);
    let commit_voted = certify(committee, results.vote(Basis::CommitVoted, Epoch(0)), &[0, 1, 3]);
    let receipt = |(leaf, entry)| Receipt {
        inclusion: Inclusion { entry, path: tree.path(leaf) },
        results: if leaf == 2 { &commit_voted } else { &committed }.clone().into(),
    };
    entries.into_iter().enumerate().map(receipt).collect()
}

/// Receipts that must not verify as the outcome of the transfer that `good` is about.
fn forgeries(committee: &Committee, good: &Receipt, another: &Receipt) -> Vec<Value> {
    let forge = |flaw: &str, change: &dyn Fn(&mut Receipt)| {
        let mut receipt = good.clone();
        change(&mut receipt);
        assert!(receipt.clone().verify(good.entry().id, committee).is_err(), "{flaw}");
        json!({ "flaw": flaw, "id": good.entry().id, "receipt": receipt })
    };
    let results = good.results.statement;
    let mut infinity = Signature([0; 96]);
    infinity.0[0] = 0x40;
    vec![
        forge("another transfer's", &|it| *it = another.clone()),
        forge("outcome changed", &|it| it.inclusion.entry.outcome = Outcome::Applied),
        forge("leg changed", &|it| {
            it.inclusion.entry.outcome =
                Outcome::Rejected { reason: Rejection::InsufficientFunds, leg: 1 }
        }),
        forge("position changed", &|it| it.inclusion.entry.position.0 += 1),
        forge("sides swapped", &|it| it.inclusion.path.left_sides ^= 1),
        forge("height changed", &|it| it.results.statement.results.height.0 += 1),
        forge("a date added", &|it| it.results.statement.results.date = Some(Timestamp(1))),
        forge("only f+1 commit voters", &|it| {
            it.results =
                certify(committee, results.vote(Basis::CommitVoted, Epoch(0)), &[1, 3]).into();
        }),
        forge("f+1 commit voters passed off as having committed", &|it| {
            it.results =
                certify(committee, results.vote(Basis::CommitVoted, Epoch(0)), &[1, 3]).into();
            it.results.statement.basis = Basis::Committed;
        }),
        forge("only f signers", &|it| it.results = certify(committee, results, &[1]).into()),
        forge("a signer who did not sign", &|it| _ = it.results.signers.insert(ValidatorIndex(0))),
        forge("a signer outside genesis", &|it| _ = it.results.signers.insert(ValidatorIndex(4))),
        forge("signature at infinity", &|it| it.results.signature = infinity),
        forge("one signer counted twice", &|it| {
            let alone = certify(committee, results, &[1]);
            let signature = committee.verifier().aggregate(&[alone.signature; 2]).unwrap();
            it.results = Certified { signature, ..alone }.into();
        }),
    ]
}

fn statement<S: Statement + Clone + serde::Serialize>(committee: &Committee, it: S) -> Value {
    let certified = certify(committee, it, &[0, 2]);
    certified.check(committee).unwrap();
    json!({ "message": hex::encode(committee.message(&certified.statement)), "certified": certified })
}

fn vectors() -> Value {
    let genesis = genesis();
    let committee = genesis.committee().unwrap();
    let transfers = transfers(&committee);
    let receipts = receipts(&committee, &transfers);
    let explain = |receipt: &Receipt| {
        receipt.clone().verify(receipt.entry().id, &committee).unwrap();
        let message = hex::encode(committee.message(&receipt.results.statement));
        json!({ "leaf": receipt.entry().leaf(), "message": message, "receipt": receipt })
    };
    let mut forgeries = forgeries(&committee, &receipts[1], &receipts[0]);
    // JSON lists the signers, so there one can really be named twice.
    forgeries.last_mut().unwrap()["receipt"]["results"]["signers"] = json!([1, 1]);
    let (balance, settings) = payments::signed_reads();
    json!({
        "genesis": genesis,
        "genesis_hash": genesis.hash(),
        "network": genesis.network(),
        "transfers": transfers.iter().map(describe).collect::<Vec<_>>(),
        "receipts": receipts.iter().map(explain).collect::<Vec<_>>(),
        "forged_receipts": forgeries,
        "expired": statement(&committee, Expired { id: TransferId([0x07; 32]) }),
        "balance": statement(&committee, balance),
        "settings": statement(&committee, settings),
        "latest_height": statement(&committee, LatestHeight { challenge: Digest([0x09; 32]), height: balance.height }),
        "latest_governance": statement(&committee, LatestGovernance { challenge: Digest([0x09; 32]), state: Digest([0x0a; 32]) }),
        "orders": payments::orders(&committee),
        "refused_orders": payments::refused_orders(&committee),
        "governance": governance::entries(&committee),
        "epochs": handovers::vectors(&committee, &receipts[0]),
        "anchors": anchors::vectors(&committee, &receipts[0]),
        "blocks": blocks::vectors(&committee, &transfers[0].1),
        "dates": dates::vectors(&committee),
        "holds": holds::vectors(),
        "books": books::vectors(),
        "outcomes": payments::outcomes()[..17],
        "addresses": payments::addresses(),
        "bad_addresses": payments::bad_addresses(),
        "references": payments::references(),
        "amounts": payments::amounts(&genesis.currencies[0]),
    })
}

#[test]
fn the_published_vectors_are_what_this_code_produces() {
    let vectors = vectors();
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(PATH, serde_json::to_string_pretty(&vectors).unwrap() + "\n").unwrap();
    }
    let published: Value = serde_json::from_slice(&std::fs::read(PATH).unwrap()).unwrap();
    assert_eq!(published, vectors);

    let committee = genesis().committee().unwrap();
    for forgery in published["forged_receipts"].as_array().unwrap() {
        let receipt: Receipt = serde_json::from_value(forgery["receipt"].clone()).unwrap();
        let id = serde_json::from_value(forgery["id"].clone()).unwrap();
        assert!(receipt.verify(id, &committee).is_err(), "{}", forgery["flaw"]);
    }
}
