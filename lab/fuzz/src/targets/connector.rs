//! Calls to a real connector that can pay: the request's line, its idempotency key, and its JSON.
//!
//! The target adds the token and the body's length, so that the parsers see all of it.

use std::net::SocketAddr;
use std::sync::LazyLock;

use tidewater_client::{Client, ClientConfig, Network};
use tidewater_connector::{Connector, Payer, PayerOptions, Store, Watchlist};
use tidewater_protocol::{Digest, Position};
use tidewater_testkit::wallet_key;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use super::proofs::NETWORK;
use crate::running::{RUNNING, Running, attempt};

const TOKEN: &str = "the fuzzer's token";

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().expect("threads can start"));
static ADDRESS: LazyLock<SocketAddr> = LazyLock::new(|| RUNTIME.block_on(start(&RUNNING)));

async fn start(validator: &Running) -> SocketAddr {
    let (genesis, key) = (&validator.genesis, wallet_key(2));
    let network = Network::of(genesis.committee().expect("it is sound"));
    let client = Client::new(network, ClientConfig::of(genesis)).expect("it is sound");
    let url = format!("sqlite:{}/connector.db?mode=rwc", validator.folder.path().display());
    let store = Store::open(&url, genesis.network(), Position(0)).await.expect("there is room");
    let options = PayerOptions { folder: validator.folder.path().into(), ..Default::default() };
    let payer = Payer::new(client, vec![(key.id(), key.into())], options).expect("it signs");
    let port = TcpListener::bind("127.0.0.1:0").await.expect("a free port");
    let address = port.local_addr().expect("it is bound");
    let beside = validator.folder.path().join("connector.db");
    let watchlist = Watchlist::open(store.clone(), &beside, Position(0), Vec::new())
        .await
        .expect("there is room");
    tokio::spawn(
        Connector {
            payer,
            store,
            watchlist,
            token: TOKEN.into(),
            webhook: None,
            low_balances: None,
            releases_holds: false,
            keep: None,
        }
        .run(port),
    );
    address
}

pub fn examples() -> Vec<Vec<u8>> {
    let (to, id, secret) = (NETWORK.wallet(3), NETWORK.transfer(0, 1, 1).id(), Digest([7; 32]));
    let payment =
        format!(r#"{{"to":"{to}:007-84","amount":"1.25","currency":"USD","memo":"rent"}}"#);
    let hold = format!(r#"{{"payment":{payment},"expires_in":"4h","lock":"{secret}"}}"#);
    let calls = [
        format!("POST /v1/payments\nINV-1\n{payment}"),
        format!("POST /v1/payments/batch\n\n[{{\"reference\":\"INV-2\",\"payment\":{payment}}}]"),
        format!("POST /v1/holds\nINV-3\n{hold}"),
        format!("POST /v1/holds/{id}/settle\nINV-4\n{{\"amount\":\"1\",\"secret\":\"{secret}\"}}"),
        format!("POST /v1/holds/{id}/release\nINV-5\n{{}}"),
        format!("POST /v1/watched\n\n{{\"wallets\":[\"{to}\"]}}"),
        "POST /v1/watched\n\n{\"wallets\":[],\"from\":0,\"acknowledge\":0}".into(),
        "POST /v1/payments/cancel\nINV-6\n{}".into(),
        format!("GET /v1/receipts/{id}"),
        "POST /v1/payments/lookup\n\n{\"references\":[\"INV-1\",\"INV-9\"]}".into(),
        "GET /v1/payments?reference=INV-1".into(),
        format!("GET /v1/balances/{}/USD", wallet_key(2).id()),
        "GET /v1/movements?after=9223372036854775807&reference=INV-1".into(),
    ];
    calls.map(String::into_bytes).into()
}

fn request(input: &[u8]) -> Vec<u8> {
    let mut parts = input.splitn(3, |&byte| byte == b'\n');
    let [line, key, body] = [(); 3].map(|()| parts.next().unwrap_or_default());
    let headers = format!(
        " HTTP/1.1\r\nauthorization: Bearer {TOKEN}\r\ncontent-type: application/json\r\n\
         content-length: {}\r\nidempotency-key: ",
        body.len()
    );
    [line, headers.as_bytes(), key, b"\r\n\r\n", body].concat()
}

pub fn run(input: &[u8]) -> bool {
    !attempt(*ADDRESS, &request(input), &request(b"GET /v1/status")).starts_with("HTTP/1.1 4")
}
