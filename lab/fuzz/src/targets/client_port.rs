//! Raw bytes to the client port of a real, running validator: HTTP, JSON, admission and the reads.
//!
//! The validator must go on answering. A panic on one of its own threads does not come out
//! here, so whoever runs this target must watch for those, as libFuzzer and the tests do.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, SystemTime};

use tempfile::TempDir;
use tidewater_node::{Hooks, Network, NetworkPlan, Node, NodeConfig, Site};
use tidewater_protocol::{Timestamp, Transfer, TransferOrder, ValidatorIndex};

use super::proofs::NETWORK;

/// Some calls rightly wait, for a receipt or for more of the request.
const PATIENCE: Duration = Duration::from_millis(20);
const STATUS: &[u8] = b"GET /v1/status HTTP/1.1\r\nconnection: close\r\n\r\n";

struct Running {
    address: SocketAddr,
    transfer: Transfer,
    _node: Mutex<Node>,
    _folder: TempDir,
}

static RUNNING: LazyLock<Running> = LazyLock::new(|| {
    let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").expect("a free port"));
    let ports = listeners.map(|listener| listener.local_addr().expect("it is bound").port());
    let network = Network::new(NetworkPlan {
        name: "fuzz".into(),
        seed: [0; 32],
        parameters: NETWORK.genesis.parameters.clone(),
        currencies: NETWORK.genesis.currencies.clone(),
        opening_balances: NETWORK.opening_balances.clone(),
        sites: vec![Site::local(ports)],
    });
    // A static is never dropped, so this folder outlives the process.
    let folder = tempfile::tempdir().expect("a temporary folder");
    network.write(folder.path()).expect("a writable folder");
    let config = NodeConfig::read(&Network::config_path(folder.path(), ValidatorIndex(0)));
    let config = config.expect("it was just written");
    let node = Node::start(&config, Hooks::default()).expect("the validator starts");
    let deadline = Timestamp::from(SystemTime::now()) + Duration::from_secs(50);
    let order =
        TransferOrder { network: network.genesis.network(), deadline, ..NETWORK.order(1, 5) };
    Running {
        address: config.api.listen,
        transfer: NETWORK.sign(0, &order),
        _node: node.into(),
        _folder: folder,
    }
});

pub fn examples() -> Vec<Vec<u8>> {
    let transfer = &RUNNING.transfer;
    let wallet = transfer.sender();
    let paths = [
        format!("transfers/{}", transfer.id()),
        format!("wallets/{wallet}/USD/balance?signed=true&height=1"),
        format!("wallets/{wallet}/USD/balance?signed=true&height=0&next=0"),
        format!("wallets/{wallet}/USD/settings?signed=true&height=1"),
        format!("wallets/{wallet}/USD/statement?cursor=0&limit=5&proofs=true&since=1&until=9"),
        "log?from=0&limit=18446744073709551615&proofs=true".into(),
        "log/stream?from=18446744073709551615".into(),
        "genesis".into(),
    ];
    let get = |path| format!("GET /v1/{path} HTTP/1.1\r\nconnection: close\r\n\r\n");
    let body = format!(r#"{{"transfers":["{}"],"wait_ms":5}}"#, hex::encode(transfer.bytes()));
    let post = format!(
        "POST /v1/transfers HTTP/1.1\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    let http2 = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_owned();
    paths.map(get).into_iter().chain([post, http2]).map(String::into_bytes).collect()
}

/// The start of the answer, or nothing if none comes in time.
fn exchange(request: &[u8], patience: Duration) -> String {
    let mut stream = TcpStream::connect(RUNNING.address).expect("the validator listens");
    stream.set_read_timeout(Some(patience)).expect("a positive timeout");
    let mut answer = [0; 12];
    // The validator may hang up on nonsense at any point.
    let outcome = stream.write_all(request).and_then(|()| stream.read_exact(&mut answer));
    let _ = stream.shutdown(Shutdown::Both);
    outcome.map(|()| String::from_utf8_lossy(&answer).into_owned()).unwrap_or_default()
}

pub fn run(input: &[u8]) -> bool {
    let answer = exchange(input, PATIENCE);
    assert_ne!(answer, "HTTP/1.1 500");
    assert_eq!(exchange(STATUS, Duration::from_secs(30)), "HTTP/1.1 200");
    answer == "HTTP/1.1 200"
}
