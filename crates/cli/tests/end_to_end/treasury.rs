//! What a treasurer gets from a connector that has only its own keys.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use axum::http::StatusCode;
use serde_json::{Value, json};
use tidewater_protocol::Currency;
use tokio::runtime::Runtime;

use crate::connector::Connector;
use crate::connector_keys::payment;
use crate::feed::{pay, refusal};
use crate::harness::{ALICE, BOB, Folder, Localnet, eventually};

fn private_network() -> (Localnet, Folder) {
    let folder = Folder::new();
    (folder.localnet_with("--private --validators 1"), folder)
}

/// A webhook that takes calls while it is up.
struct Hook {
    url: String,
    is_up: Arc<AtomicBool>,
    bodies: Arc<Mutex<Vec<Value>>>,
    _runtime: Runtime,
}

impl Hook {
    fn new() -> Self {
        let (runtime, is_up, bodies) = (
            Runtime::new().unwrap(),
            Arc::new(AtomicBool::new(true)),
            Arc::<Mutex<Vec<_>>>::default(),
        );
        let (state, taken) = (is_up.clone(), bodies.clone());
        let take = async move |body: String| match state.load(Relaxed) {
            true => {
                taken.lock().unwrap().push(serde_json::from_str(&body).unwrap());
                StatusCode::OK
            }
            false => StatusCode::BAD_GATEWAY,
        };
        let port = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url =
            format!("http://{} --webhook-secret {}", port.local_addr().unwrap(), "A".repeat(32));
        runtime.spawn(axum::serve(port, axum::routing::post(take)).into_future());
        Self { url, is_up, bodies, _runtime: runtime }
    }

    fn amounts(&self, list: &str) -> Value {
        let amounts = |it: &Value| {
            Value::from_iter(it[list].as_array().unwrap().iter().map(|it| it["amount"].clone()))
        };
        self.bodies.lock().unwrap().iter().map(amounts).collect()
    }
}

fn new_wallet(folder: &Folder, amount: &str) -> &'static str {
    folder.run("--json wallet new own.key").json(0);
    pay(folder, "own.key", amount);
    "own.key"
}

#[test]
fn balances_close_the_day_and_their_proof_verifies_offline() {
    let (localnet, folder) = private_network();
    let own = new_wallet(&folder, "100");
    let (connector, wallet) =
        (Connector::start(&folder, &format!("--key {own}")), folder.wallet(own).id());
    let position = connector.order("payments", "A", payment(&folder, own)).1["position"].as_u64();
    let told = connector.call("balances", None).1;
    assert_eq!(
        told["balances"],
        json!([{ "wallet": wallet, "currency": "USD", "amount": "99.00", "count": 2 }])
    );
    assert_eq!(told["next_position"].as_u64(), position.map(|it| it + 1));
    let others = [format!("{}/USD", folder.wallet(BOB).id()), format!("{wallet}/XXX")];
    assert_eq!(others.map(|it| connector.call(&format!("balances/{it}"), None).0), [422; 2]);
    folder
        .write("proof.json", connector.call(&format!("balances/{wallet}/USD"), None).1.to_string());
    drop((connector, localnet));
    let verified = folder.run("verify proof.json");
    assert!(verified.code == 0 && verified.output.contains("99.00"), "{}", verified.errors);
}

#[test]
fn a_webhook_hears_when_a_balance_runs_low_and_when_it_has_recovered() {
    let ((_localnet, folder), hook) = (private_network(), Hook::new());
    let own = new_wallet(&folder, "100");
    let options = format!("--key {own} --low-balance-webhook {} --low-balance", hook.url);
    let bobs = format!("{}:USD=1", folder.wallet(BOB).id());
    for (threshold, cause) in
        [("USD=1.001", "not an amount"), ("XXX=1", "XXX"), (&bobs, "no --key"), ("1", "such as")]
    {
        assert!(
            refusal(&folder, &format!("{options} {threshold}"), &[]).contains(cause),
            "{threshold}"
        );
    }
    let connector = Connector::start(&folder, &format!("{options} USD=99.00"));
    eventually("it has told that none is low", || hook.amounts("balances") == json!([[]]));
    hook.is_up.store(false, Relaxed);
    ["A", "B"]
        .into_iter()
        .for_each(|it| assert_eq!(connector.order("payments", it, payment(&folder, own)).0, 200));
    let metrics = || {
        crate::harness::Finished::of(std::process::Command::new("curl").args([
            "--silent",
            "--noproxy",
            "*",
            &format!("{}/metrics", connector.url),
        ]))
    };
    eventually("its failure shows", || metrics().output.contains("webhook_failing 1"));
    hook.is_up.store(true, Relaxed);
    eventually("it has told", || hook.amounts("balances") == json!([[], ["98.00"]]));
    pay(&folder, own, "0.50");
    pay(&folder, own, "0.50");
    eventually("it has told again", || hook.amounts("balances") == json!([[], ["98.00"], []]));
}

#[test]
fn expired_holds_are_released_once_by_two_copies_and_no_others_are() {
    let (_localnet, folder) = private_network();
    let own = new_wallet(&folder, "100");
    let placer = Connector::named(&folder, "placer", &format!("--key {own}"));
    let hold = |key, life: &str| {
        let body = json!({ "payment": payment(&folder, own), "expires_in": life, "resolver": folder.wallet(ALICE).id() });
        placer.order("holds", key, body).1["id"].as_str().unwrap().to_owned()
    };
    let (early, _lasting, ended) =
        (hold("EARLY", "1s"), hold("LASTING", "1h"), hold("ENDED", "1s"));
    folder.run(&format!("--json release {ended} --key {ALICE}")).json(0);
    let _copies = ["one", "two"]
        .map(|it| Connector::named(&folder, it, &format!("--key {own} --release-expired-holds")));
    let late = hold("LATE", "8s");
    let released = || {
        let all = placer.movements("").into_iter().filter(|it| it["step"] == "release");
        Vec::from_iter(all.map(|it| it["hold"].as_str().unwrap().to_owned()))
    };
    eventually("both are released", || released().len() == 3);
    assert!([early, ended, late].iter().all(|it| released().contains(it)));
    assert_eq!(placer.call("balances", None).1["balances"][0]["amount"], "99.00");
}

#[test]
fn old_movements_are_deleted_once_the_webhook_has_them_and_no_reader_skips_one() {
    let ((_localnet, folder), hook) = (private_network(), Hook::new());
    let own = new_wallet(&folder, "100");
    hook.is_up.store(false, Relaxed);
    let connector =
        Connector::start(&folder, &format!("--key {own} --keep 1s --webhook {}", hook.url));
    let paid = connector.order("payments", "A", payment(&folder, own)).1;
    eventually("both are filed", || connector.movements("after=0").len() == 2);
    let last = connector.call("movements", None).1["next"].take();
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(connector.movements("after=0").len(), 2);
    hook.is_up.store(true, Relaxed);
    eventually("both are deleted", || connector.movements("").is_empty());
    let pages: Vec<Vec<String>> = serde_json::from_value(hook.amounts("movements")).unwrap();
    assert_eq!(pages.concat(), ["100.00", "1.00"]);
    assert_eq!(
        [&json!(0), &last].map(|it| connector.call(&format!("movements?after={it}"), None).0),
        [409, 200]
    );
    assert_eq!(connector.call("payments?reference=A", None).1, paid);
    assert_eq!(connector.order("payments", "A", payment(&folder, own)).1, paid);
    connector.wait_for_status(200);

    drop(connector);
    let connector = Connector::start(&folder, &format!("--key {own}"));
    let body = json!({ "wallets": [folder.wallet(own).id()], "from": 0 });
    assert_eq!(connector.call("watched", Some(body)).0, 200);
    eventually("they are back", || connector.movements("after=0").len() == 2);
}

#[test]
fn a_statement_of_many_pages_streams_as_it_would_be_made_in_memory() {
    let (_localnet, folder) = private_network();
    let connector = Connector::start(&folder, &format!("--key {ALICE}"));
    let now = || humantime::format_rfc3339_micros(std::time::SystemTime::now()).to_string();
    let pay_many = |name: &str| {
        let item =
            |it| json!({ "reference": format!("{name}-{it}"), "payment": payment(&folder, ALICE) });
        assert_eq!(connector.call("payments/batch", Some((0..1100).map(item).collect())).0, 200);
    };
    let body = json!({ "payment": payment(&folder, ALICE), "expires_in": "1h" });
    pay_many("BEFORE");
    let since = now();
    let hold = connector.order("holds", "HOLD", body).1["id"].take();
    ["A", "B"].into_iter().for_each(pay_many);
    assert_eq!(
        connector.order(&format!("holds/{}/settle", hold.as_str().unwrap()), "S", json!({})).0,
        200
    );
    let until = now();
    pay_many("AFTER");
    let streamed =
        folder.run(&format!("statement {ALICE} --csv --since {since} --until {until}")).output;
    let runtime = Runtime::new().unwrap();
    let _inside = runtime.enter();
    let (client, alice) = (folder.client(), folder.wallet(ALICE));
    let [since, until] =
        [since, until].map(|it| Some(humantime::parse_rfc3339(&it).unwrap().into()));
    client.read_as(alice.id(), &alice);
    let whole = runtime.block_on(client.statement(alice.id(), Currency::USD, since, until));
    assert!(streamed.lines().count() > 2000 && streamed == whole.unwrap().to_csv());
}

#[test]
fn the_repeat_of_an_opening_needs_no_currency_after_its_funder_has_got_another() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let open = |name| folder.run(&format!("--json wallet open {name} --from {ALICE} --amount 15"));
    let opened = open("new.key").json(0);
    let pesos = format!("--to {ALICE} --amount 100 --currency MXN");
    folder.run(&format!("--json send --from localnet/wallets/provider.key {pesos}")).json(0);
    assert_eq!(open("new.key").json(0), opened);
    folder.assert_balance("new.key", 1500);
    folder.run("--json wallet new other.key").json(0);
    open("other.key").assert_fails_with("--currency");
}
