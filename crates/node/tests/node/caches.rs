//! No port gives an answer that a web cache may keep.

use std::io::Read;

use crate::harness::{Testnet, payer, request};

#[test]
fn every_answer_forbids_a_cache_to_store_it() {
    let testnet = Testnet::running(1);
    let (api, admin) = (testnet.configs[0].api.listen, testnet.configs[0].admin.listen);
    let statement = format!("/v1/wallets/{}/USD/statement", payer().id());
    let calls = [
        (api, &*statement, ""),
        (api, "/v1/log", ""),
        (api, "/v1/nothing", ""),
        (api, "/v1/status", "Authorization: Bearer unknown\r\n"),
        (admin, "/ready", ""),
        (admin, "/console/overview", ""),
    ];
    for (port, path, headers) in calls {
        let mut answer = String::new();
        request(port, &format!("GET {path}"), headers, "").read_to_string(&mut answer).unwrap();
        assert!(answer.contains("\r\ncache-control: no-store\r\n"), "{path}: {answer}");
    }
}
