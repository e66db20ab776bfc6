//! What a caller can get out of a validator's ports, and what it cannot.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Instant;

use tidewater_api::Limits;

use crate::harness::{Testnet, request, response_on, wait_until};

#[test]
fn malformed_submissions_are_taken_no_faster_than_the_limits_allow() {
    let mut testnet = Testnet::write(1);
    let limits = Limits { transfers_per_s: 100, reads_per_s: 25, ..Limits::STRANGER };
    testnet.configs[0].api.anonymous = Some(limits);
    testnet.start_the_rest();
    let junk = serde_json::json!({ "transfers": vec!["00"; 1_000] }).to_string();
    let started = Instant::now();
    for _ in 0..5 {
        let stream = request(testnet.configs[0].api.listen, "POST /v1/transfers", "", &junk);
        assert_eq!(response_on(stream).0, 200);
    }
    // All strangers together get 1,000 a second. The first 1,000 are a burst, and the last a debt.
    assert!(started.elapsed().as_secs_f64() > 2.9, "{:?}", started.elapsed());
}

#[test]
fn idle_connections_to_the_admin_port_are_few_and_keep_nobody_out() {
    let testnet = Testnet::running(1);
    let stall = |_| {
        let mut stream = TcpStream::connect(testnet.configs[0].admin.listen).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: ").unwrap();
        stream.set_nonblocking(true).unwrap();
        stream
    };
    let mut idle: Vec<_> = (0..200).map(stall).collect();
    assert_eq!(testnet.admin(0, "/health").0, 200);
    for most in [100, 0] {
        wait_until("idle connections are closed", || {
            idle.retain_mut(|it| {
                it.read(&mut [0]).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
            });
            idle.len() <= most
        });
    }
}
