//! Prices one signature for many payments of one wallet. No such format is shipped.
//!
//!     cargo run --release -p tidewater-protocol --example one_signature

use std::hint::black_box;
use std::time::Instant;

use tidewater_protocol::{
    Batch, Digest, Ed25519Signature, KeyProof, MerkleTree, Transfer, TransferOrder, WalletKey,
    codec, verify_key_proofs,
};
use tidewater_testkit::{START, TestNetwork};

/// About what a validator checks of one peer's batch.
const BATCH: usize = 128;

/// The quickest of several runs, in microseconds for each transfer.
fn time<T>(work: impl Fn() -> T) -> f64 {
    let once = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    };
    (0..300).map(once).min().expect("there were runs").as_secs_f64() * 1e6 / BATCH as f64
}

fn leaves(transfers: &[Transfer]) -> Vec<Digest> {
    Transfer::ids(transfers).iter().map(|id| Digest(id.0)).collect()
}

fn main() {
    let (network, key) = (TestNetwork::with_real_keys(4), WalletKey::from_seed(&[1; 32]));
    let order = |n| TransferOrder { memo: vec![7; 317], ..network.order(0, n + 1) };
    let transfers =
        Vec::from_iter((0..BATCH as u64).map(|n| key.sign(&order(n)).expect("it fits")));
    let batch = network.batch(0, START, &transfers);
    let bytes = [&codec::encode(&batch)[..], &batch.make_hints()].concat().into();
    let hinted = Batch::read_in_place(&bytes).expect("it is a batch");
    assert!(hinted.check_signatures(&network.committee).is_ok());
    println!("ids, which every validator needs: {:.2}", time(|| leaves(&transfers)));
    println!("today, check: {:.2}", time(|| hinted.check_signatures(&network.committee)));
    println!(
        "today, sign: {:.2}",
        time(|| Vec::from_iter(transfers.iter().map(|it| key.signature(it.signed_bytes()))))
    );

    println!("group | sign | check side by side | check with a path in each");
    let ids = leaves(&transfers);
    // A signed message begins with a tag and the network's id.
    let message = |root: &Digest| [&transfers[0].signed_bytes()[..18], &root.0].concat();
    for size in [1, 2, 4, 8, 32, 128] {
        let trees = || ids.chunks(size).map(|group| MerkleTree::new(group.to_vec()));
        let sign = || Vec::from_iter(trees().map(|tree| key.signature(&message(&tree.root()))));
        let signatures = sign();
        let check = |roots: Vec<Digest>| {
            let proof = |(root, signature): (&Digest, &[u8; 64])| {
                KeyProof::Ed25519(key.id(), message(root).into(), Ed25519Signature(*signature))
            };
            assert!(verify_key_proofs(&Vec::from_iter(roots.iter().zip(&signatures).map(proof))));
        };
        let paths =
            Vec::from_iter(trees().flat_map(|tree| (0..size).map(move |leaf| tree.path(leaf))));
        let by_paths = || {
            let mut roots = Vec::from_iter(
                paths.iter().zip(&ids).map(|(path, &id)| path.root_from(id).expect("it is whole")),
            );
            roots.dedup();
            check(roots);
        };
        let together = time(|| check(trees().map(|tree| tree.root()).collect()));
        println!("{size} | {:.2} | {together:.2} | {:.2}", time(sign), time(by_paths));
    }
}
