//! Prints what each cryptographic operation costs on this machine, in a committee of 100.
//!
//!     cargo run --release -p tidewater-protocol --example costs

use std::hint::black_box;
use std::time::Instant;

use tidewater_protocol::{
    Batch, Certificate, Digest, Transfer, TransferOrder, ValidatorIndex, codec,
};
use tidewater_testkit::{START, TestNetwork};

/// The quickest of several runs, which is the one least disturbed.
fn report<T>(name: &str, items: usize, work: impl Fn() -> T) {
    let time = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    };
    let best = (0..30).map(time).min().expect("there were runs");
    println!("{name:44} {:8.3} µs each", best.as_secs_f64() * 1e6 / items as f64);
}

fn main() {
    let network = TestNetwork::with_real_keys(100);
    let (committee, verifier) = (&network.committee, network.committee.verifier());
    let order = |n| TransferOrder { memo: vec![7; 317], ..network.order(0, n + 1) };
    let transfers: Vec<_> = (0..1_024).map(|n| network.sign(n, &order(n))).collect();
    for count in [1, 4, 8, 16, 32, 75, 150, 1_024] {
        let name = format!("check transfers of 500 bytes, {count} at once");
        report(&name, count, || verifier.verify_transfers(&transfers[..count]));
    }
    for count in [40, 120, 240, 850] {
        report_batch(&network, count);
    }
    let batch = network.batch(0, START, &transfers[..150]);
    report("hash a payload of 75 KB", 1, || Digest::blake3(batch.payload()));

    let share = |signer| network.signer(signer).share(committee, batch.header()).signature;
    report("sign a share", 1, || share(ValidatorIndex(0)));
    let shares: Vec<_> = committee.members().take(67).map(share).collect();
    report("add up shares, 67 at once", 67, || verifier.aggregate(&shares));

    let certify = |author| network.certify(*network.batch(author, START, &transfers[..1]).header());
    let certificates: Vec<_> = (0..50).map(|author| certify(author).into_inner()).collect();
    for count in [1, 4, 12, 50] {
        let name = format!("check certificates, {count} at once");
        report(&name, count, || Certificate::check_all(&certificates[..count], committee));
    }
}

/// The steps of one batch, for each of its transfers. Their memos are as uneven as the lab's.
fn report_batch(network: &TestNetwork, count: usize) {
    let memo = || vec![7; (-317.0 * (1.0 - rand::random::<f64>()).ln()).min(4_096.0) as usize];
    let sign = |n| network.sign(n, &TransferOrder { memo: memo(), ..network.order(0, n + 1) });
    let transfers: Vec<_> = (0..count as u64).map(sign).collect();
    let batch = network.batch(0, START, &transfers);
    let (encoded, committee) = (codec::encode(&batch), &network.committee);
    let with_hints = [&encoded[..], &batch.make_hints()].concat().into();
    let hinted = Batch::read_in_place(&with_hints).expect("it is a batch");
    println!("in a batch of {count}:");
    report("  decode, with a copy", count, || codec::decode::<Batch>(&encoded));
    report("  decode in place", count, || Batch::read_in_place(&with_hints));
    report("  check fields", count, || batch.check_fields(committee));
    report("  name one by one", count, || Vec::from_iter(transfers.iter().map(Transfer::id)));
    report("  name side by side", count, || Transfer::ids(&transfers));
    report("  check signatures", count, || batch.check_signatures(committee));
    report("  check signatures with hints", count, || hinted.check_signatures(committee));
    report("  make hints", count, || batch.make_hints());
}
