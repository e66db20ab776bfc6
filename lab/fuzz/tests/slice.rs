//! A fixed, seeded slice of fuzzing for each target.

use std::cell::RefCell;
use std::io::{self, Write};
use std::panic;
use std::sync::Once;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewater_fuzz::{TARGETS, mutate};

/// Makes a panic on any thread fail the tests, even where a server would catch it.
fn abort_on_panic() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        panic::set_hook(Box::new(|panic| {
            let input = INPUT.with_borrow(|input| hex::encode(input));
            // The test harness holds back what `eprintln!` prints, and an abort would lose it.
            let _ = writeln!(io::stderr(), "{panic}\ninput: {input}");
            std::process::abort();
        }));
    });
}

thread_local! {
    static INPUT: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

fn fuzz(name: &str, runs: usize) {
    abort_on_panic();
    let target = TARGETS.iter().find(|target| target.name == name).unwrap();
    let examples = (target.examples)();
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mutants = std::iter::repeat_with(|| mutate(&examples, &mut random)).take(runs);
    let gets_in = |input: &Vec<u8>| {
        INPUT.set(input.clone());
        (target.run)(input)
    };
    let deep_runs = examples.iter().cloned().chain(mutants).filter(gets_in).count();
    assert!(deep_runs > runs / 50, "only {deep_runs} inputs got past {name}'s first decoder");
}

#[test]
fn peer() {
    fuzz("peer", 2_000);
}

#[test]
fn proofs() {
    fuzz("proofs", 3_000);
}

#[test]
fn signatures() {
    fuzz("signatures", 2_000);
}

#[test]
fn grpc() {
    fuzz("grpc", 100_000);
}

#[test]
fn client_port() {
    fuzz("client-port", 600);
}

#[test]
fn admin_port() {
    fuzz("admin-port", 600);
}

#[test]
fn documents() {
    fuzz("documents", 5_000);
}

#[test]
fn disk() {
    fuzz("disk", 5_000);
}

#[test]
fn signer() {
    fuzz("signer", 2_000);
}

#[test]
fn chunk() {
    fuzz("chunk", 20_000);
}

#[test]
fn orders() {
    fuzz("orders", 2_000);
}

#[test]
fn archive() {
    fuzz("archive", 5_000);
}

#[test]
fn checkpoint() {
    fuzz("checkpoint", 1_000);
}

#[test]
fn connector() {
    fuzz("connector", 200);
}

#[test]
fn proposal() {
    fuzz("proposal", 2_000);
}

#[test]
fn figures() {
    fuzz("figures", 2_000);
}

#[test]
fn sheet() {
    fuzz("sheet", 5_000);
}

#[test]
fn signposts() {
    fuzz("signposts", 100);
}

#[test]
fn pieces() {
    fuzz("pieces", 5_000);
}

#[test]
fn texts() {
    fuzz("texts", 20_000);
}
