//! Raw bytes to the client port of a real, running validator: HTTP, JSON, admission and the reads.

use std::time::{Duration, SystemTime};

use tidewater_protocol::{Pass, Scope, Timestamp, TransferOrder, WalletKey};

use super::proofs::NETWORK;
use crate::running::{RUNNING, attempt};

const STATUS: &[u8] = b"GET /v1/status HTTP/1.1\r\nconnection: close\r\n\r\n";

pub fn examples() -> Vec<Vec<u8>> {
    let network = RUNNING.genesis.network();
    let deadline = Timestamp::from(SystemTime::now()) + Duration::from_secs(50);
    let transfer = NETWORK.sign(0, &TransferOrder { network, deadline, ..NETWORK.order(1, 5) });
    let wallet = transfer.sender();
    let paths = [
        format!("transfers/{}", transfer.id()),
        format!("wallets/{wallet}/USD/balance?signed=true&height=1"),
        format!("wallets/{wallet}/USD/balance?signed=true&height=0&next=0"),
        format!("wallets/{wallet}/USD/settings?signed=true&height=1"),
        format!("wallets/{wallet}/USD/statement?cursor=0&limit=5&proofs=true&since=1&until=9"),
        "log?from=0&limit=18446744073709551615&proofs=true".into(),
        "log/stream?from=18446744073709551615".into(),
        format!("wallets/{wallet}/USD/statement?debits=true&near=1"),
        "genesis".into(),
    ];
    let get = |path| format!("GET /v1/{path} HTTP/1.1\r\nconnection: close\r\n\r\n");
    let body = format!(r#"{{"transfers":["{}"],"wait_ms":5}}"#, hex::encode(transfer.bytes()));
    let post = format!(
        "POST /v1/transfers HTTP/1.1\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    let http2 = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_owned();
    let pass = Pass::sign(network, Scope::Ledger, deadline, &WalletKey::from_seed(&[1; 32]));
    let credentials = format!(
        "GET /v1/log HTTP/1.1\r\n{}: {pass}\r\nauthorization: Bearer x\r\n\r\n",
        Pass::HEADER
    );
    paths.map(get).into_iter().chain([post, http2, credentials]).map(String::into_bytes).collect()
}

pub fn run(input: &[u8]) -> bool {
    attempt(RUNNING.address, input, STATUS) == "HTTP/1.1 200"
}
