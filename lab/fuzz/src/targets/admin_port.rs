//! Raw bytes to the admin port of a real, running validator.

use super::proofs::{NETWORK, settled};
use crate::running::{RUNNING, attempt};

const HEALTH: &[u8] = b"GET /health HTTP/1.1\r\nconnection: close\r\n\r\n";

pub fn examples() -> Vec<Vec<u8>> {
    let (id, wallet) = (settled().0.id(), NETWORK.sign(0, &NETWORK.order(1, 5)).sender());
    let paths = [
        "whole?within=18446744073709551615s999999999ns".into(),
        "whole?within=18446744073709551615".into(),
        "whole?within=999y1.5h".into(),
        "status".into(),
        "console/overview".into(),
        "console/look-up?text=18446744073709551615".into(),
        format!("console/look-up?text={wallet}"),
        format!("console/look-up?text={id}"),
        format!("console/receipt/{id}"),
    ];
    let head = "host: localhost:7100\r\nauthorization: Basic YWRtaW46eA==\r\nconnection: close";
    paths.map(|path: String| format!("GET /{path} HTTP/1.1\r\n{head}\r\n\r\n").into_bytes()).into()
}

pub fn run(input: &[u8]) -> bool {
    attempt(RUNNING.admin_address, input, HEALTH) == "HTTP/1.1 200"
}
