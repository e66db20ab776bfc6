//! A signer or a peer that fails holds up only what needs it, and is named.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::{Value, json};

use crate::connector::Connector;
use crate::connector_keys::{outside_key, payment};
use crate::harness::{ALICE, BOB, Folder, Process, eventually, free_ports};

const CAROL: &str = "localnet/wallets/carol.key";

fn item(folder: &Folder, from: &str, reference: &str) -> Value {
    json!({ "reference": reference, "payment": payment(folder, from) })
}

fn statuses(connector: &Connector, items: Vec<Value>) -> Vec<Value> {
    let answers = connector.call("payments/batch", Some(items.into())).1;
    answers.as_array().unwrap().iter().map(|it| it["status"].clone()).collect()
}

#[test]
fn an_order_that_the_signer_refuses_fails_alone() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    outside_key(&folder, "grep -q REFUSED m$$ && exit 1");
    let connector = Connector::start(&folder, "--key slow.key");
    let references = ["REFUSED-1", "A", "B", "REFUSED-2", "REFUSED-3", "C", "D"];
    assert_eq!(
        statuses(&connector, references.map(|it| item(&folder, ALICE, it)).into()),
        references.map(|it| if it.len() == 1 { "applied" } else { "pending" })
    );
}

#[test]
fn a_hung_signer_holds_up_no_other_wallets_items_of_a_batch() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    outside_key(
        &folder,
        "grep -q HANGS m$$ && for _ in $(seq 600); do test -e open && break; sleep 0.1; done",
    );
    let connector =
        Connector::start(&folder, &format!("--key slow.key --key {CAROL} --group-key {CAROL}"));
    let mut items = Vec::from_iter((0..8).map(|it| item(&folder, ALICE, &format!("HANGS-{it}"))));
    items.push(item(&folder, CAROL, "OTHER"));
    std::thread::scope(|scope| {
        let batch = scope.spawn(|| statuses(&connector, items));
        eventually("the other is paid", || !connector.movements("reference=OTHER").is_empty());
        folder.write("open", "");
        assert_eq!(batch.join().unwrap(), ["applied"; 9]);
    });
}

#[test]
fn a_signer_that_is_away_at_the_start_stops_no_other_wallet_under_private_reads() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with("--validators 1 --private");
    outside_key(&folder, "test -e down && exit 1");
    let options = format!("--key slow.key --key {CAROL} --group-key {CAROL}");
    let start = || Connector::named(&folder, "bank", &options);
    let pay = |connector: &Connector, key, from| {
        connector.order("payments", key, payment(&folder, from)).0
    };
    assert_eq!(pay(&start(), "FIRST", CAROL), 200);
    folder.write("down", "");
    let connector = start();
    assert_eq!([pay(&connector, "OWN", ALICE), pay(&connector, "OTHER", CAROL)], [503, 200]);
    std::fs::remove_file(folder.path("down")).unwrap();
    eventually("it pays again", || pay(&connector, "OWN", ALICE) == 200);
}

#[test]
fn a_signer_that_is_away_stops_no_other_wallet_with_an_empty_folder() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with("--validators 1 --private");
    outside_key(&folder, "exit 1");
    let connector =
        Connector::start(&folder, &format!("--key slow.key --key {CAROL} --group-key {CAROL}"));
    let answer = connector.order("payments", "OTHER", payment(&folder, CAROL));
    let cause = format!("the signer of {}", folder.wallet(ALICE).id());
    assert!(answer.0 == 200 || answer.1.to_string().contains(&cause), "{answer:?}");
    tidewater_testkit::expect_failure("outer-5", "the other wallet has stopped", || {
        assert!(answer.0 == 200, "the other wallet has stopped: {answer:?}");
    });
}

#[test]
fn the_rows_of_a_file_share_one_wait_for_a_hung_signer() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    outside_key(&folder, "grep -q ROW- m$$ && echo >> asked && exec sleep 40");
    let rows = (0..12).map(|it| format!("{},1,ROW-{it}\n", folder.wallet(BOB).id()));
    folder.write("pay.csv", "to,amount,reference\n".to_owned() + &String::from_iter(rows));
    let pay =
        "--json pay-file pay.csv --from slow.key --results out.csv --run A --count 12 --total 12";
    assert_eq!(folder.run(&format!("{pay} --currency USD")).json(6)["open"], 12);
    assert!(folder.read("asked").len() <= 2, "each line is a wait of 30 s");
}

/// A server with a certificate of its own, `own.crt`. It offers HTTP/2, but answers 501 in HTTP/1.
fn tls_server(folder: &Folder) -> (Process, String) {
    let (own, port) =
        (rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap(), free_ports());
    folder.write("own.crt", own.cert.pem());
    folder.write("own.pem", own.cert.pem() + &own.signing_key.serialize_pem());
    let script = format!(
        "import http.server as web, ssl; tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER); \
        tls.load_cert_chain('own.pem'); tls.set_alpn_protocols(['h2', 'http/1.1']); \
        server = web.HTTPServer(('127.0.0.1', {port}), web.BaseHTTPRequestHandler); \
        server.socket = tls.wrap_socket(server.socket, server_side=True); server.serve_forever()"
    );
    let mut python = Command::new("python3");
    let server =
        Process(python.args(["-c", &script]).current_dir(folder.path("")).spawn().unwrap());
    eventually("it listens", || std::net::TcpStream::connect(("127.0.0.1", port)).is_ok());
    (server, format!("https://127.0.0.1:{port}"))
}

/// A timeout closes a connection only in HTTP/1.
#[test]
fn a_webhook_is_not_called_in_http_2() {
    let folder = Folder::new();
    let (_localnet, (_server, url)) = (folder.localnet(1), tls_server(&folder));
    let hook = format!("--webhook {url} --webhook-secret {} --authority own.crt", "A".repeat(32));
    let connector = Connector::start(&folder, &format!("--key {BOB} {hook}"));
    eventually("it answers", || {
        connector.status().1["webhook"]["error"].to_string().contains("501")
    });
}

#[test]
fn a_payment_that_waits_names_a_certificate_that_is_not_trusted() {
    let folder = Folder::new();
    drop(folder.localnet(1));
    let (_server, url) = tls_server(&folder);
    let send = format!("send --from {ALICE} --to {BOB} --amount 1 --currency USD --reference P-1");
    let mut command = folder.command(&format!("{send} --validator 0 --url {url}"));
    let mut process = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(process.0.stderr.take().unwrap()).lines();
    assert!(lines.any(|it| it.unwrap().contains("invalid peer certificate")));
}
