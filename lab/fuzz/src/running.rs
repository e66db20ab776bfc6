//! A real validator on loopback, for the targets that speak to a port.
//!
//! A panic on a server's own thread does not come out in a target, so whoever runs one must watch
//! for those, as libFuzzer and the tests do.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use tempfile::TempDir;
use tidewater_node::{Hooks, Network, NetworkPlan, Node, NodeConfig, Site};
use tidewater_protocol::{Genesis, ValidatorIndex};

use crate::targets::proofs::NETWORK;

/// Some calls rightly wait, for a receipt or for more of the request.
const PATIENCE: Duration = Duration::from_millis(20);

pub struct Running {
    pub address: SocketAddr,
    pub admin_address: SocketAddr,
    pub genesis: Genesis,
    _node: Mutex<Node>,
    pub folder: TempDir,
}

pub static RUNNING: LazyLock<Running> = LazyLock::new(|| {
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
    let (address, admin_address) = (config.api.listen, config.admin.listen);
    Running { address, admin_address, genesis: network.genesis, _node: node.into(), folder }
});

/// The start of the answer to `request`, if it comes in time. It must not be status 500, and
/// `probe` must be served afterwards.
pub fn attempt(address: SocketAddr, request: &[u8], probe: &[u8]) -> String {
    let answer = exchange(address, request, PATIENCE);
    assert_ne!(answer, "HTTP/1.1 500");
    assert_eq!(exchange(address, probe, Duration::from_secs(30)), "HTTP/1.1 200");
    answer
}

/// The start of the answer, or nothing if none comes in time.
fn exchange(address: SocketAddr, request: &[u8], patience: Duration) -> String {
    let mut stream = TcpStream::connect(address).expect("the validator listens");
    stream.set_read_timeout(Some(patience)).expect("a positive timeout");
    let mut answer = [0; 12];
    // The validator may hang up on nonsense at any point.
    let outcome = stream.write_all(request).and_then(|()| stream.read_exact(&mut answer));
    let _ = stream.shutdown(Shutdown::Both);
    outcome.map(|()| String::from_utf8_lossy(&answer).into_owned()).unwrap_or_default()
}
