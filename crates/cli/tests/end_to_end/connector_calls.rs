//! What the HTTP calls to and from a connector carry, and to whom.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use axum::http::{HeaderMap, StatusCode};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::connector::{Connector, TOKEN, amounts_of};
use crate::connector_keys::payment;
use crate::feed::{network_that_can_go_back, pay, refusal, rewind};
use crate::harness::{ALICE, BOB, Finished, Folder, Process, curl, eventually, free_ports};

/// A server that keeps the `webhook-id` and the body of every call, even of one that it fails.
struct Listener {
    url: String,
    fails: Arc<AtomicBool>,
    calls: Arc<Mutex<Vec<(String, Value)>>>,
    _runtime: Runtime,
}

impl Listener {
    fn new() -> Self {
        let (runtime, fails, calls) = (
            Runtime::new().unwrap(),
            Arc::<AtomicBool>::default(),
            Arc::<Mutex<Vec<_>>>::default(),
        );
        let (state, taken) = (fails.clone(), calls.clone());
        let take = async move |head: HeaderMap, body: String| {
            let id = head["webhook-id"].to_str().unwrap().to_owned();
            let status = if state.load(Relaxed) { StatusCode::BAD_GATEWAY } else { StatusCode::OK };
            taken.lock().unwrap().push((id, serde_json::from_str(&body).unwrap()));
            status
        };
        let port = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", port.local_addr().unwrap());
        runtime.spawn(axum::serve(port, axum::routing::post(take)).into_future());
        Self { url, fails, calls, _runtime: runtime }
    }

    fn as_option(&self, name: &str) -> String {
        format!("--{name} {} --webhook-secret {}", self.url, "A".repeat(32))
    }

    fn calls(&self) -> Vec<(String, Value)> {
        self.calls.lock().unwrap().clone()
    }
}

#[test]
fn a_reference_in_the_header_is_the_one_in_a_batch_or_is_refused() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let (connector, body) =
        (Connector::start(&folder, &format!("--key {ALICE}")), payment(&folder, ALICE));
    let batch = |reference| {
        connector.call("payments/batch", Some(json!([{ "reference": reference, "payment": body }])))
    };
    for (reference, changed, encoded) in [
        ("AÑO-1", "A?O-1", "UTF-8''A%C3%91O-1"),
        ("K", "K, K", "UTF-8''K"),
        ("\"Q 1\"", "\"Q 1\"", "UTF-8''%22Q%201%22"),
    ] {
        let paid = batch(reference).1[0].take();
        assert_eq!(paid["status"], "applied");
        for (path, body) in [("payments", body.clone()), ("payments/cancel", json!({}))] {
            assert_eq!(connector.order(path, changed, body.clone()).0, 400, "{changed}");
            assert_eq!(connector.order(path, encoded, body), (200, paid.clone()), "{encoded}");
        }
        assert_eq!(batch(encoded).0, 422);
    }
    let twice = ["--oauth2-bearer", TOKEN, "-H", "idempotency-key: A", "-H", "idempotency-key: B"];
    let twice = [&twice[..], &["-H", "content-type: application/json"]].concat();
    assert_eq!(curl(&format!("{}/v1/payments/cancel", connector.url), &twice, Some("{}")).0, 400);
}

#[test]
fn what_was_paid_under_a_doubled_header_is_not_paid_under_its_single_key() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let (start, body) =
        (|| Connector::start(&folder, &format!("--key {ALICE}")), payment(&folder, ALICE));
    for (doubled, key) in [("UTF-8''K%2C%20K", "K"), ("UTF-8''L%2CL", "L")] {
        let (_, first) = start().order("payments", doubled, body.clone());
        assert_eq!(first["status"], "applied");
        let connector = start();
        for (path, body) in [("payments", body.clone()), ("payments/cancel", json!({}))] {
            let (status, second) = connector.order(path, key, body);
            assert_eq!(status, 422, "it is paid again, or denied: {second}");
            assert!(second.to_string().contains(first["id"].as_str().unwrap()), "{second}");
        }
    }
}

#[test]
fn a_page_keeps_its_webhook_id_when_it_is_repeated_and_has_another_after_a_rewind() {
    let (folder, hook) = (Folder::new(), Listener::new());
    let (localnet, go_back) = network_that_can_go_back(&folder);
    pay(&folder, ALICE, "1");
    hook.fails.store(true, Relaxed);
    let connector =
        Connector::start(&folder, &format!("--key {BOB} {}", hook.as_option("webhook")));
    eventually("it has repeated the page", || hook.calls().len() > 1);
    hook.fails.store(false, Relaxed);
    let delivered = || connector.call("status", None).1["webhook"]["next"].as_u64();
    eventually("it is taken", || delivered() == Some(2));
    let before = hook.calls();
    assert!(before.iter().all(|it| *it == before[0]));

    let _localnet = go_back(localnet);
    assert_eq!(rewind(&folder, &connector), 0);
    eventually("it has come again", || hook.calls().len() > before.len());
    let (id, page) = hook.calls().pop().unwrap();
    assert!(page == before[0].1 && id != before[0].0);
}

#[test]
fn a_low_balance_is_told_again_after_a_call_whose_answer_was_lost() {
    let (folder, hook) = (Folder::new(), Listener::new());
    let _localnet = folder.localnet(1);
    folder.run("--json wallet new own.key").json(0);
    pay(&folder, "own.key", "1");
    let options =
        format!("--key own.key --low-balance USD=2 {}", hook.as_option("low-balance-webhook"));
    let connector = Connector::start(&folder, &options);
    let wait_for = |amounts: &[&str]| {
        let last = || Some(amounts_of(hook.calls().pop()?.1["balances"].as_array()?));
        eventually("that is its last word", || last().is_some_and(|it| it == amounts));
    };
    wait_for(&["1.00"]);
    hook.fails.store(true, Relaxed);
    pay(&folder, "own.key", "1.50");
    wait_for(&[]);
    assert_eq!(connector.order("payments", "A", payment(&folder, "own.key")).0, 200);
    wait_for(&["1.50"]);
}

#[test]
fn no_call_without_tls_goes_to_a_web_proxy() {
    let (folder, hook, proxy) = (Folder::new(), Listener::new(), Listener::new());
    let _localnet = folder.localnet(1);
    let options = format!("--key {BOB} {}", hook.as_option("webhook"));
    let _connector = Connector::spawn(&folder, &options, |command| {
        command.env("http_proxy", &proxy.url).env("all_proxy", &proxy.url);
    });
    eventually("it has called", || hook.calls().len() + proxy.calls().len() > 0);
    assert_eq!(proxy.calls(), []);
}

#[test]
fn a_webhook_is_trusted_by_the_named_authority() {
    let (folder, port) = (Folder::new(), free_ports());
    let _localnet = folder.localnet(1);
    let own = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    folder.write("own.crt", own.cert.pem());
    folder.write("own.pem", own.cert.pem() + &own.signing_key.serialize_pem());
    let script = format!(
        "import http.server as web, ssl; tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER); \
        tls.load_cert_chain('own.pem'); server = web.HTTPServer(('127.0.0.1', {port}), web.BaseHTTPRequestHandler); \
        server.socket = tls.wrap_socket(server.socket, server_side=True); server.serve_forever()"
    );
    let mut server = Command::new("python3");
    let _server =
        Process(server.args(["-c", &script]).current_dir(folder.path("")).spawn().unwrap());
    let hook = format!("--webhook https://127.0.0.1:{port} --webhook-secret {}", "A".repeat(32));
    // That server takes no POST, and says so.
    for (name, options, error) in
        [("system", "", "certificate"), ("own", "--authority own.crt", "501")]
    {
        let connector = Connector::named(&folder, name, &format!("--key {BOB} {hook} {options}"));
        eventually(error, || connector.status().1["webhook"]["error"].to_string().contains(error));
    }
}

#[test]
fn no_answer_may_be_cached() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let connector = Connector::start(&folder, &format!("--key {BOB}"));
    for path in ["v1/movements", "v1/balances", "v1/payments?reference=A", "ready", "v1/proposals"]
    {
        let options = ["--silent", "--include", "--noproxy", "*", "--oauth2-bearer", TOKEN];
        let answer = Finished::of(
            Command::new("curl").args(options).arg(format!("{}/{path}", connector.url)),
        );
        assert_eq!(answer.output.matches("cache-control: no-store\r\n").count(), 1, "{path}");
    }
}

#[test]
fn a_faulty_secret_is_refused_and_not_shown() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let secret = "0123456789abcdef0123456789abcdef";
    let stray = format!("{secret}\u{200b}");
    let refused = Finished::of(folder.command("connect").env("TIDEWATER_API_TOKEN", &stray));
    refused.assert_fails_with("beyond ASCII");
    assert!(!refused.errors.contains(secret));
    folder.write("firms.json", "[]");
    let signing = format!("--json directory firms.json --key {BOB} --out directory.json");
    let publisher = folder.run(&signing).json(0)["publisher"].take();
    let directory =
        format!("--directory directory.json --directory-publisher {}", publisher.as_str().unwrap());
    for (options, name, value, cause) in [
        ("--webhook http://127.0.0.1:1", "TIDEWATER_WEBHOOK_SECRET", &*stray, "base64"),
        (&directory, "TIDEWATER_DETAILS_SECRET", &stray, "base64"),
        // Those of the manuals, which everybody knows.
        (&directory, "TIDEWATER_DETAILS_SECRET", "…", "base64"),
        (
            &directory,
            "TIDEWATER_DETAILS_SECRET",
            "replace this with 32 random characters",
            "base64",
        ),
        ("", "TIDEWATER_PASS", &stray, "--pass"),
        (
            "",
            "TIDEWATER_DATABASE",
            &format!("postgres://bank:{secret}@127.0.0.1:1/bank"),
            "sslmode",
        ),
        ("", "TIDEWATER_DATABASE", &format!("postgres://bank:{secret}#@127.0.0.1:1/bank"), "URL"),
    ] {
        let errors = refusal(&folder, options, &[(name, value)]);
        assert!(errors.contains(cause) && !errors.contains(secret), "{name}: {errors}");
    }
}
