//! What only a test with the node's own locks can show.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread::sleep;

use tidewater_protocol::ValidatorIndex;
use tidewater_testkit::{TestNetwork, claim_ports};

use super::*;
use crate::{Network, NetworkPlan, Site};

#[test]
fn no_page_that_waits_for_the_ledger_silences_ready() {
    let (folder, model) = (tempfile::tempdir().unwrap(), TestNetwork::new(1).committee);
    let ports = Vec::from_iter(claim_ports(3).unwrap());
    let network = Network::new(NetworkPlan {
        name: "test".into(),
        seed: [7; 32],
        parameters: model.parameters().clone(),
        currencies: model.currencies().to_vec(),
        opening_balances: tidewater_protocol::OpeningBalances::new(Vec::new()).unwrap(),
        sites: vec![Site::local(ports.try_into().unwrap())],
    });
    network.write(folder.path()).unwrap();
    let config = NodeConfig::read(&Network::config_path(folder.path(), ValidatorIndex(0))).unwrap();
    let node = Node::start(&config, Hooks::default()).unwrap();
    let ask = |line: &str| {
        let mut call = TcpStream::connect(config.admin.listen).unwrap();
        call.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        write!(call, "{line} HTTP/1.0\r\ncontent-length: 0\r\n\r\n").unwrap();
        call
    };
    let is_answered = |mut call: TcpStream| call.read_exact(&mut [0; 12]).is_ok();
    let pages = [
        "GET /console/look-up?text=block+1",
        "GET /console/overview",
        "GET /status",
        "GET /metrics",
        "POST /safe-to-stop",
    ];

    // A reader that starves holds up the next block, and with it all later readers.
    let meanwhile = node.parts.queries.reader.recently(None, |_, _| {
        sleep(Duration::from_secs(5));
        let calls = pages.map(ask);
        sleep(Duration::from_secs(1));
        Some((is_answered(ask("GET /ready")), calls))
    });
    let (has_answered, calls) = meanwhile.unwrap();
    assert!(has_answered, "/ready was silent");
    assert!(calls.into_iter().all(is_answered));
}
