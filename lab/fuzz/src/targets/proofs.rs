//! Everything that is signed, decoded and then checked with the real cryptography.
//!
//! The fuzzer holds no key, so only the examples themselves may verify: anything else is a
//! forgery, or a field that no signature covers.

use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    Action, Basis, Batch, BlockResults, BundleCertificate, Certificate, CertifiedHandover,
    CertifiedSeal, Commit, Currency, CutNumber, Digest, Epoch, Epochs, Height, Inclusion, LogEntry,
    MerkleTree, Outcome, Pass, Position, Receipt, Scope, Seal, Statements, Timestamp, Transfer,
    WalletKey, codec,
};
use tidewater_testkit::{START, TestNetwork};

pub(crate) static NETWORK: LazyLock<TestNetwork> = LazyLock::new(|| TestNetwork::with_real_keys(4));
static EXAMPLES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(examples);

#[derive(BorshSerialize, BorshDeserialize)]
enum Proof {
    Transfer(Transfer),
    Batch(Batch, Certificate),
    Commit(Commit),
    Receipt(Receipt),
    Bundle(BundleCertificate),
    Statements(Statements),
    Seal(CertifiedSeal),
    Handover(CertifiedHandover),
    Pass(Pass),
}

/// A transfer, and the receipt for it as the second of three entries.
pub(super) fn settled() -> (Transfer, Receipt) {
    settled_at(START)
}

pub(super) fn settled_at(timestamp: Timestamp) -> (Transfer, Receipt) {
    let transfers = [1, 2, 3].map(|amount| NETWORK.transfer(0, 1, amount));
    let entry = |index: usize| LogEntry {
        id: transfers[index].id(),
        position: Position(index as u64),
        outcome: Outcome::Applied,
    };
    let tree = MerkleTree::new((0..3).map(|index| entry(index).leaf()).collect());
    let results = BlockResults {
        height: Height(1),
        block: NETWORK.committee.root().digest,
        timestamp,
        date: None,
        first_position: Position(0),
        entry_count: 3,
        root: tree.root(),
    };
    let inclusion = Inclusion { entry: entry(1), path: tree.path(1) };
    (
        transfers[1].clone(),
        Receipt {
            inclusion,
            results: NETWORK.certify(results.vote(Basis::Committed, Epoch(0))).into_inner().into(),
        },
    )
}

pub(super) fn seal() -> CertifiedSeal {
    let [checkpoint, history_root, results_root] = [1, 2, 3].map(|byte| Digest([byte; 32]));
    let seal =
        Seal { cut: CutNumber(0), height: Height(1), checkpoint, history_root, results_root };
    NETWORK.certify(seal.vote(Epoch(0))).into_inner()
}

pub fn examples() -> Vec<Vec<u8>> {
    let (transfer, receipt) = settled();
    let batch = NETWORK.batch(0, START, std::slice::from_ref(&transfer));
    let block = NETWORK.block(NETWORK.committee.root(), START, std::slice::from_ref(&batch));
    let legs = vec![NETWORK.leg(8, 0, Currency::USD, 5), NETWORK.leg(0, 9, Currency::MXN, 100)];
    let (headers, committee) = ([*batch.header()], &NETWORK.committee);
    let key = WalletKey::from_seed(&[1; 32]);
    let proofs = [
        Proof::Transfer(transfer),
        Proof::Transfer(NETWORK.signed(&[(8, 8), (0, 0)], Action::Pay { legs })),
        Proof::Batch(batch, block.certificates()[0].clone()),
        Proof::Commit(NETWORK.commit(&[Arc::clone(&block)]).into_inner()),
        Proof::Receipt(receipt),
        Proof::Bundle(NETWORK.certify(NETWORK.bundle(&headers)).into_inner()),
        Proof::Statements(NETWORK.statements(&headers, committee.members().take(3))),
        Proof::Seal(seal()),
        Proof::Handover(NETWORK.hand_over(committee, 1, &[1], |_| {})),
        Proof::Pass(Pass::sign(committee.network(), Scope::Wallet(key.id()), START, &key)),
    ];
    proofs.iter().map(codec::encode).collect()
}

pub fn run(input: &[u8]) -> bool {
    let Ok(proof) = codec::decode::<Proof>(input) else { return false };
    assert_eq!(codec::encode(&proof), input, "a value has one encoding");
    let committee = &NETWORK.committee;
    let verifies = match proof {
        Proof::Transfer(transfer) => committee.verify_transfers(vec![transfer])[0].is_ok(),
        Proof::Batch(batch, certificate) => {
            batch.check_fields(committee).and(batch.check_signatures(committee)).is_ok()
                & certificate.check(committee).is_ok()
                & (certificate.statement == *batch.header())
        }
        Proof::Commit(commit) => commit.verify(committee).is_ok(),
        Proof::Receipt(receipt) => receipt.clone().verify(receipt.entry().id, committee).is_ok(),
        Proof::Bundle(it) => {
            it.statement.check_limits(committee).is_ok() & it.check(committee).is_ok()
        }
        Proof::Statements(it) => {
            // A sheet that orders nothing claims nothing, so anybody can add one.
            matches!(&it.sheets[..], [sheet] if !sheet.ordered.is_empty())
                && it.fit(committee)
                && it.check(committee).is_ok()
        }
        Proof::Seal(seal) => seal.check(committee).is_ok(),
        Proof::Handover(it) => Epochs::new(committee.clone()).extend(it).is_ok(),
        Proof::Pass(pass) => pass.signer(committee.network()).is_some_and(|key| !key.is_weak()),
    };
    assert_eq!(verifies, EXAMPLES.iter().any(|example| example == input));
    true
}
