//! TLS, credentials, and what strangers cannot do.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};

use serde_json::json;
use tidewater_api::{ApiConfig, Limits, TlsFiles};
use tidewater_client::{Answer, Client, ClientConfig, Network, Reason};
use tidewater_node::NodeConfig;
use tidewater_protocol::{Currency, Transfer};

use crate::harness::{ALICE, BOB, Folder, Process, curl, eventually};

const CONFIG: &str = "localnet/validator-0/node.toml";
const STRANGER: Limits =
    Limits { transfers_per_s: 1000, transfers_in_flight: 5, reads_per_s: 1000, calls: 1 };

/// One validator that has a credential for one client, and little room for others.
struct Guarded {
    _validator: Process,
    folder: Folder,
    address: SocketAddr,
    url: String,
    token: String,
}

impl Guarded {
    fn start(with_tls: bool) -> Self {
        let folder = Folder::new();
        drop(folder.localnet(1));
        let certified = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        folder.write("api.pem", certified.cert.pem());
        folder.write("api.key", certified.signing_key.serialize_pem());
        let tls = TlsFiles { certificate: folder.path("api.pem"), key: folder.path("api.key") };

        let mut config = NodeConfig::read(&folder.path(CONFIG)).unwrap();
        let address = config.api.listen;
        let (tls, anonymous) = (with_tls.then_some(tls), Some(STRANGER));
        config.api = ApiConfig { tls, anonymous, max_connections: 32, ..ApiConfig::on(address) };
        config.write(&folder.path(CONFIG)).unwrap();
        let credential = folder.run("--json credential payroll").json(0);
        folder.write(CONFIG, folder.read(CONFIG) + credential["settings"].as_str().unwrap());

        let url = format!("{}://{address}", if with_tls { "https" } else { "http" });
        let token = credential["token"].as_str().unwrap().into();
        let this = Self { _validator: folder.node(CONFIG), folder, address, url, token };
        eventually("it is ready", || this.as_member("status") == 0);
        this
    }

    fn as_member(&self, command: &str) -> i32 {
        let Self { url, token, .. } = self;
        let options = format!("--validator 0 --url {url} --token {token} --authority api.pem");
        self.folder.run(&format!("{command} {options}")).code
    }

    fn client(&self, token: Option<&str>) -> Client {
        let genesis = self.folder.genesis();
        let mut config = ClientConfig::of(&genesis);
        config.endpoints[0].token = token.map(Into::into);
        Client::new(Network::of(genesis.committee().unwrap()), config).unwrap()
    }

    async fn transfers(&self, client: &Client, count: usize) -> Vec<Transfer> {
        let (alice, bob) = (self.folder.wallet(ALICE), self.folder.wallet(BOB).id());
        let mut transfers = Vec::new();
        for _ in 0..count {
            transfers.push(alice.sign(&client.order(bob, Currency::USD, 1).await).unwrap());
        }
        transfers
    }
}

#[test]
fn tls_serves_grpc_and_http_to_those_who_trust_the_certificate() {
    let guarded = Guarded::start(true);
    assert_eq!(guarded.as_member(&format!("send --from {ALICE} --to {BOB} --amount 0.01")), 0);
    let untrusting = format!("status --validator 0 --url {}", guarded.url);
    assert_eq!(guarded.folder.run(&untrusting).code, 1);
    assert_eq!(guarded.folder.run("status").code, 1, "plain text gets no answer");

    let (url, authority) = (format!("{}/v1/status", guarded.url), guarded.folder.path("api.pem"));
    let trust = ["--cacert", authority.to_str().unwrap()];
    for version in ["--http1.1", "--http2"] {
        assert_eq!(curl(&url, &[&trust[..], &[version]].concat(), None).0, 200);
    }
    let (status, reply) = curl(&url, &[&trust[..], &["--oauth2-bearer", "guess"]].concat(), None);
    assert_eq!((status, &reply["reason"]), (401, &json!("unknown_credential")));
}

#[test]
fn listening_beyond_loopback_needs_tls_or_a_deliberate_setting() {
    let folder = Folder::new();
    drop(folder.localnet(1));
    let mut config = NodeConfig::read(&folder.path(CONFIG)).unwrap();
    assert!(ApiConfig::default().listen.ip().is_loopback());
    config.api = ApiConfig::on(([0, 0, 0, 0], config.api.listen.port()).into());
    config.write(&folder.path(CONFIG)).unwrap();
    folder.run(&format!("node --config {CONFIG}")).assert_fails_with("without TLS");
}

#[tokio::test]
async fn a_stranger_is_served_within_its_limits_and_a_member_beyond_them() {
    let guarded = Guarded::start(false);
    for (token, settled) in [(None, 5), (Some(&*guarded.token), 40)] {
        let client = guarded.client(token);
        let answers =
            client.validators()[0].submit(&guarded.transfers(&client, 40).await).await.unwrap();
        let over_limit = answers.iter().filter(|answer| {
            matches!(answer, Answer::Refused(_, refusal)
                if refusal.reason == Reason::OverLimit && !refusal.retry_after.is_zero())
        });
        let receipts = answers.iter().filter(|answer| matches!(answer, Answer::Settled(_)));
        assert_eq!((receipts.count(), over_limit.count()), (settled, 40 - settled));
    }

    let stranger = guarded.client(None);
    let paying =
        guarded.transfers(&stranger, 20).await.into_iter().map(|each| stranger.submit(each));
    assert!(futures_util::future::join_all(paying).await.iter().all(Result::is_ok));
    assert!(stranger.counters().refusals > 0, "the SDK waited its turn");
}

#[tokio::test]
async fn garbage_idle_connections_and_unread_streams_do_not_keep_a_member_out() {
    let guarded = Guarded::start(false);
    let send = |bytes: &[u8]| {
        let mut connection = TcpStream::connect(guarded.address).unwrap();
        // The validator may hang up before it has heard everything.
        let _ = connection.write_all(bytes);
        connection
    };
    let mut held = Vec::new();
    for _ in 0..40 {
        let garbage: Vec<u8> = rand::random_iter().take(20_000).collect();
        held.push(send(b""));
        held.push(send(&garbage));
        held.push(send(&[b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &garbage[..]].concat()));
        held.push(send(b"POST /v1/transfers HTTP/1.1\r\ncontent-length: 999999\r\n\r\n{"));
        held.push(send(b"GET /v1/log/stream?proofs=true HTTP/1.1\r\n\r\n"));
    }
    let status = format!("{}/v1/status", guarded.url);
    let follow = || send(b"GET /v1/log/stream?proofs=true HTTP/1.1\r\n\r\n");
    let mut oldest = follow();
    oldest.set_nonblocking(true).unwrap();
    eventually("strangers' streams have taken every connection", || {
        held.push(follow());
        let end = oldest.read_to_end(&mut Vec::new());
        !end.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    });
    eventually("one more stranger is served", || curl(&status, &[], None).0 == 200);
    held.extend((0..32).map(|_| follow()));

    let member = guarded.client(Some(&guarded.token));
    let answers =
        member.validators()[0].submit(&guarded.transfers(&member, 3000).await).await.unwrap();
    assert!(answers.iter().all(|answer| matches!(answer, Answer::Settled(_))));

    drop(held);
    eventually("strangers have their share back", || curl(&status, &[], None).0 == 200);
}

#[test]
fn the_scheme_of_a_credential_may_be_in_any_case() {
    let guarded = Guarded::start(false);
    let header = format!("authorization: bearer {}", guarded.token);
    assert_eq!(curl(&format!("{}/v1/status", guarded.url), &["-H", &header], None).0, 200);
}
