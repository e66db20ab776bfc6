//! Prints what each cryptographic operation costs on this machine, in a committee of 100.
//!
//!     cargo run --release -p tidewater-protocol --example costs

use std::hint::black_box;
use std::time::Instant;

use tidewater_protocol::{Certificate, Digest, TransferOrder, ValidatorIndex};
use tidewater_testkit::{START, TestNetwork};

/// The quickest of several runs, which is the one least disturbed.
fn report<T>(name: &str, items: usize, work: impl Fn() -> T) {
    let time = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    };
    let best = (0..30).map(time).min().expect("there were runs");
    println!("{name:44} {:8.2} µs each", best.as_secs_f64() * 1e6 / items as f64);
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
    report("name a transfer", 1_024, || transfers.iter().map(|it| it.id()).collect::<Vec<_>>());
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
