//! Calls to a real connector that can pay: the request's line, its idempotency key, and its JSON.
//!
//! The target adds the token and the body's length, so that the parsers see all of it.

use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, UNIX_EPOCH};

use serde_json::json;
use tidewater_client::{Client, ClientConfig, Network};
use tidewater_connector::{
    Connector, Directory, Exchange, Http, Payer, PayerOptions, Store, Watchlist, Webhook,
};
use tidewater_protocol::{Digest, NetworkId, Position, WalletKey};
use tidewater_testkit::wallet_key;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use super::proofs::NETWORK;
use crate::running::{RUNNING, attempt};

const TOKEN: &str = "the fuzzer's token";

pub const BICS: [&str; 2] = ["BANKUS33", "BANKMXMM"];
const SECRET: &str = "dGhlIHNlY3JldCBvZiB0aGUgZnV6emVy";

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().expect("threads can start"));
/// Those of two firms' connectors, with the wallets 2 and 3.
pub static ADDRESSES: LazyLock<[SocketAddr; 2]> = LazyLock::new(|| RUNTIME.block_on(start_both()));

/// The first firm is its publisher.
pub fn directory(network: NetworkId, addresses: [SocketAddr; 2]) -> String {
    let firms = [0, 1].map(|it| {
        let (wallet, url) =
            (wallet_key(2 + it).id(), format!("http://{}/v1/proposals", addresses[it as usize]));
        json!({ "bic": BICS[it as usize], "wallet": wallet, "url": url, "keys": [wallet] })
    });
    let firms = serde_json::from_value(json!(firms)).expect("they are sound");
    let directory =
        Directory::new(firms, UNIX_EPOCH + Duration::from_secs(1 << 33)).expect("they are sound");
    json!(directory.sign(network, &wallet_key(2).into()).expect("it signs")).to_string()
}

async fn start_both() -> [SocketAddr; 2] {
    let listen = async || TcpListener::bind("127.0.0.1:0").await.expect("a free port");
    let (ports, bank) = ([listen().await, listen().await], listen().await);
    let addresses = ports.each_ref().map(|it| it.local_addr().expect("it is bound"));
    let (network, file) = (RUNNING.genesis.network(), RUNNING.folder.path().join("directory.json"));
    std::fs::write(&file, directory(network, addresses)).expect("there is room");
    let url = format!("http://{}", bank.local_addr().expect("it is bound"));
    let accept = axum::routing::post(async |_: String| r#"{"accept":true,"amount":"1"}"#);
    tokio::spawn(axum::serve(bank, accept).into_future());
    for (wallet, port) in (2..).zip(ports) {
        let http = Http::new(None).expect("TLS can be set up");
        let (bank, signed) =
            (Webhook::new(http.clone(), &url, SECRET).ok(), (file.clone(), wallet_key(2).id()));
        let exchange =
            Exchange::new(http, network, signed, bank, Some(SECRET)).expect("it is sound");
        start(wallet_key(wallet), exchange, port).await;
    }
    addresses
}

async fn start(key: WalletKey, exchange: Arc<Exchange>, port: TcpListener) {
    let (genesis, folder) = (&RUNNING.genesis, RUNNING.folder.path());
    let network = Network::of(genesis.committee().expect("it is sound"));
    let client = Client::new(network, ClientConfig::of(genesis)).expect("it is sound");
    let beside = folder.join(format!("{}.db", key.id()));
    let url = format!("sqlite:{}?mode=rwc", beside.display());
    let store = Store::open(&url, genesis.network(), Position(0)).await.expect("there is room");
    let options =
        PayerOptions { folder: folder.into(), exchange: Some(exchange), ..Default::default() };
    let payer = Payer::new(client, vec![(key.id(), key.into())], options).expect("it signs");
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
        .run(port, std::future::pending()),
    );
}

pub fn examples() -> Vec<Vec<u8>> {
    let (to, id, secret) = (NETWORK.wallet(3), NETWORK.transfer(0, 1, 1).id(), Digest([7; 32]));
    let payment =
        format!(r#"{{"to":"{to}:007-84","amount":"1.25","currency":"USD","memo":"rent"}}"#);
    let hold = format!(r#"{{"payment":{payment},"expires_in":"4h","lock":"{secret}"}}"#);
    let order = hex::encode(NETWORK.transfer(2, 3, 1).bytes());
    let sum = r#""amount":"1.25","currency":"USD""#;
    let legs =
        format!(r#""to":"BANKMXMM",{sum},"more_legs":[{{"from":"{to}","to":"BANKUS33",{sum}}}]"#);
    let calls = [
        format!("POST /v1/payments\nINV-7\n{{{legs},\"details\":{{\"name\":\"María\"}}}}"),
        format!("POST /v1/payments\nINV-8\n{{{legs},\"refund_of\":\"{id}\",\"reason\":\"AC04\"}}"),
        format!("POST /v1/quotes\n\n{{\"firm\":\"BANKMXMM\",{sum},\"wanted\":\"USD\"}}"),
        "POST /v1/payee-checks\n\n{\"firm\":\"BANKMXMMXXX\",\"details\":{\"a\":\"b\"}}".into(),
        format!("POST /v1/signatures\n\n{{\"order\":\"{order}\"}}"),
        format!("POST /v1/payments\nINV-1\n{payment}"),
        format!("POST /v1/payments/batch\n\n[{{\"reference\":\"INV-2\",\"payment\":{payment}}}]"),
        format!("POST /v1/holds\nINV-3\n{hold}"),
        format!("POST /v1/holds/{id}/settle\nINV-4\n{{\"amount\":\"1\",\"secret\":\"{secret}\"}}"),
        format!("POST /v1/holds/{id}/release\nINV-5\n{{}}"),
        format!("POST /v1/watched\n\n{{\"wallets\":[\"{to}\"]}}"),
        "POST /v1/watched\n\n{\"wallets\":[],\"from\":0,\"acknowledge\":0}".into(),
        "POST /v1/payments/cancel\nINV-6\n{}".into(),
        "POST /v1/payments/cancel\nUTF-8''A%C3%91O%206\n{}".into(),
        format!("GET /v1/receipts/{id}"),
        "POST /v1/payments/lookup\n\n{\"references\":[\"INV-1\",\"INV-9\"]}".into(),
        "GET /v1/payments?reference=INV-1".into(),
        format!("GET /v1/balances/{}/USD", wallet_key(2).id()),
        "GET /v1/movements?after=9223372036854775807&reference=INV-1".into(),
    ];
    calls.map(String::into_bytes).into()
}

pub fn request(input: &[u8]) -> Vec<u8> {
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
    !attempt(ADDRESSES[0], &request(input), &request(b"GET /v1/status")).starts_with("HTTP/1.1 4")
}
