//! `tidewater connect`, on both databases.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};

use axum::http::{HeaderMap, StatusCode};
use base64::prelude::{BASE64_STANDARD, Engine};
use hmac::{Hmac, KeyInit, Mac};
use serde_json::{Value, json};
use tidewater_protocol::{Currency, HoldTerms, Leg, Reference};
use tokio::runtime::Runtime;

use crate::feed::{NOTARY, watching};
use crate::harness::{ALICE, BOB, Folder, Process, curl, eventually, free_ports, signal};
use crate::postgres::Postgres;

pub const TOKEN: &str = "a-token-for-the-tests";
const CAROL: &str = "localnet/wallets/carol.key";
const SECRET: [u8; 32] = [7; 32];

pub struct Connector {
    pub process: Process,
    pub url: String,
}

impl Connector {
    pub fn start(folder: &Folder, options: &str) -> Self {
        Self::start_at(folder, "127.0.0.1:0", options)
    }

    pub fn start_at(folder: &Folder, address: &str, options: &str) -> Self {
        let arguments = format!("--json connect --api-token {TOKEN} --listen {address} {options}");
        let mut process =
            Process(folder.command(&arguments).stdout(Stdio::piped()).spawn().unwrap());
        let line = BufReader::new(process.0.stdout.take().unwrap()).lines().next();
        let welcome: Value = serde_json::from_str(&line.expect("it starts").unwrap()).unwrap();
        Self { process, url: welcome["url"].as_str().unwrap().into() }
    }

    /// It may not listen yet.
    pub fn spawn(folder: &Folder, options: &str, adjust: impl FnOnce(&mut Command)) -> Self {
        let address = format!("127.0.0.1:{}", free_ports());
        let mut command = folder.command(&format!("connect --listen {address} {options}"));
        adjust(command.env("TIDEWATER_API_TOKEN", TOKEN).stdout(Stdio::null()));
        Self { process: Process(command.spawn().unwrap()), url: format!("http://{address}") }
    }

    /// A connector that hangs gives the code 0.
    pub fn status(&self) -> (u16, Value) {
        curl(
            &format!("{}/v1/status", self.url),
            &["--oauth2-bearer", TOKEN, "--max-time", "20"],
            None,
        )
    }

    #[track_caller]
    pub fn wait_for_status(&self, code: u16) {
        eventually("its status is as expected", || self.status().0 == code);
    }

    /// With a database and an outbox of this name.
    pub fn named(folder: &Folder, name: &str, options: &str) -> Self {
        Self::start(
            folder,
            &format!("--database sqlite:{name}?mode=rwc --outbox {name}.outbox {options}"),
        )
    }

    pub fn call(&self, path: &str, body: Option<Value>) -> (u16, Value) {
        let options = ["--oauth2-bearer", TOKEN, "--header", "content-type: application/json"];
        curl(&format!("{}/v1/{path}", self.url), &options, body.map(|it| it.to_string()).as_deref())
    }

    pub fn order(&self, path: &str, key: &str, body: Value) -> (u16, Value) {
        let key = format!("idempotency-key: {key}");
        let options =
            ["--oauth2-bearer", TOKEN, "-H", "content-type: application/json", "-H", &key];
        curl(&format!("{}/v1/{path}", self.url), &options, Some(&body.to_string()))
    }

    /// The number that its stop asks for, or 0.
    pub fn stop_number(&self) -> u64 {
        let answer = self.call("status", None).1;
        let advice =
            answer["message"].as_str().and_then(|it| it.split_once(r#"[], "acknowledge": "#));
        advice.map_or(0, |it| it.1.split('}').next().unwrap().parse().unwrap())
    }

    pub fn movements(&self, query: &str) -> Vec<Value> {
        self.call(&format!("movements?{query}"), None).1["movements"].as_array().unwrap().clone()
    }
}

/// A webhook that fails every other call. It gives its URL, and the amounts that it has taken.
fn flaky_webhook(runtime: &Runtime) -> (String, Arc<Mutex<BTreeSet<String>>>) {
    let (taken, fails) = (Arc::<Mutex<BTreeSet<_>>>::default(), Arc::new(Mutex::new(false)));
    let amounts = taken.clone();
    let take = async move |head: HeaderMap, body: String| {
        let header = |name: &str| head[format!("webhook-{name}")].to_str().unwrap().to_owned();
        let signed = format!("{}.{}.{body}", header("id"), header("timestamp"));
        let code = Hmac::<sha2::Sha256>::new_from_slice(&SECRET).unwrap().chain_update(signed);
        let signature = format!("v1,{}", BASE64_STANDARD.encode(code.finalize().into_bytes()));
        let mut fails = fails.lock().unwrap();
        *fails = !*fails;
        if *fails || header("signature") != signature {
            return StatusCode::INTERNAL_SERVER_ERROR;
        }
        let page: Value = serde_json::from_str(&body).unwrap();
        amounts.lock().unwrap().extend(amounts_of(page["movements"].as_array().unwrap()));
        StatusCode::NO_CONTENT
    };
    let port = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", port.local_addr().unwrap());
    runtime.spawn(axum::serve(port, axum::routing::post(take)).into_future());
    (url, taken)
}

pub fn amounts_of(movements: &[Value]) -> Vec<String> {
    movements.iter().map(|it| it["amount"].as_str().unwrap().into()).collect()
}

fn files_and_pays_once_across_kills(database: &str, copies: usize) {
    let (folder, runtime) = (Folder::new(), Runtime::new().unwrap());
    let _localnet = folder.localnet(1);
    let (webhook, delivered) = flaky_webhook(&runtime);
    let secret = BASE64_STANDARD.encode(SECRET);
    let options = format!(
        "{NOTARY} --database {database} --from 1 --webhook {webhook} --webhook-secret {secret}"
    );
    let mut connectors: Vec<_> = (0..copies).map(|_| Connector::start(&folder, &options)).collect();
    let (alice, bob) = (folder.wallet(ALICE), folder.wallet(BOB).id());
    assert_eq!(connectors[0].call("watched", Some(json!({ "wallets": [bob, bob] }))).0, 200);

    let client = runtime.block_on(async { folder.client() });
    let paying = runtime.spawn(async move {
        for cents in 100..200 {
            let order = client.order(bob, Currency::USD, cents).await;
            client.submit(alice.sign(&order).unwrap()).await.unwrap();
        }
    });
    while !paying.is_finished() {
        std::thread::sleep(std::time::Duration::from_millis(rand::random_range(0..80)));
        connectors.remove(0);
        connectors.push(Connector::start(&folder, &options));
    }
    runtime.block_on(paying).unwrap();

    let paid: Vec<_> = (0..100).map(|cents| format!("1.{cents:02}")).collect();
    eventually("all are delivered", || delivered.lock().unwrap().iter().eq(&paid));
    assert_eq!(amounts_of(&connectors[0].movements("")), paid);
    // The note of the call has position 1.
    let after_position_99 = format!("after={}&wallet={bob}", 100 * 16);
    assert_eq!(amounts_of(&connectors[0].movements(&after_position_99)), paid[98..]);

    drop(connectors);
    pays_each_reference_once(&folder, database, copies);
}

/// Each copy gets the same growing batch at the same time, and one is killed. So does a rival that
/// has lost its database.
fn pays_each_reference_once(folder: &Folder, database: &str, copies: usize) {
    let bob = folder.wallet(BOB).id();
    let options = format!("--key {ALICE} {NOTARY}");
    let start = |database| Connector::start(folder, &format!("--database {database} {options}"));
    let amounts: Vec<_> =
        (200..800).map(|cents| format!("{}.{:02}", cents / 100, cents % 100)).collect();
    let item =
        |it| json!({ "reference": it, "payment": { "to": bob, "amount": it, "currency": "USD" } });
    let batch = |count| Value::from_iter(amounts.iter().take(count).map(item));
    for round in 1..=5 {
        let mut all: Vec<_> = (0..copies).map(|_| start(database)).collect();
        all.push(Connector::named(folder, &format!("rival-{round}"), &options));
        std::thread::scope(|scope| {
            for connector in &all {
                scope.spawn(move || connector.call("payments/batch", Some(batch(100 * round))));
            }
            std::thread::sleep(std::time::Duration::from_millis(rand::random_range(0..300)));
            signal("KILL", all[round % all.len()].process.0.id().into());
        });
    }
    let connector = start(database);
    // Alice had paid before she was added, and only Bob's movements count here.
    assert_eq!(
        connector
            .call("watched", Some(json!({ "wallets": [], "acknowledge": connector.stop_number() })))
            .0,
        200
    );
    let mut answers = Value::Null;
    eventually("each is applied", || {
        answers = connector.call("payments/batch", Some(batch(amounts.len()))).1;
        answers.as_array().unwrap().iter().all(|it| it["status"] == "applied")
    });
    let last = folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 9")).json(0);
    let credits = || connector.movements(&format!("wallet={bob}"));
    eventually("all are filed", || credits().last().unwrap()["id"] == last["id"]);
    let mut credits = credits().split_off(100);
    credits.pop();
    credits.sort_by_key(|it| it["amount"].to_string());
    assert_eq!(amounts_of(&credits), amounts);
    assert!(credits.iter().zip(answers.as_array().unwrap()).all(|(a, b)| a["id"] == b["id"]));
}

#[test]
fn the_api_answers_for_each_key_even_after_the_database_is_lost() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let (connector, bob) =
        (Connector::start(&folder, &format!("--key {ALICE}")), folder.wallet(BOB).id());
    // Or else the first payment of `localnet`, which is to Bob, might be filed too.
    eventually("it has caught up", || connector.call("status", None).1["next_position"] == 1);
    connector.call("watched", Some(json!({ "wallets": [bob] })));
    let body = |amount| json!({ "to": format!("{bob}:007-84"), "amount": amount, "currency": "USD", "memo": "rent" });
    let uetr = "97ed4827-7b6f-4491-a06f-b548d5a7512d";
    for (key, amount, code) in [("", "1", 400), (uetr, "1,5", 422), (uetr, "0", 422)] {
        assert_eq!(connector.order("payments", key, body(amount)).0, code, "{amount}");
    }
    let mistyped = json!({ "to": format!("{bob}:070-84"), "amount": "1", "currency": "USD" });
    assert_eq!(connector.order("payments", uetr, mistyped).0, 422);
    let paid = connector.order("payments", uetr, body("2.50"));
    assert_eq!((paid.0, &paid.1["status"]), (200, &json!("applied")));
    let rejected = connector.order("payments", "TOO-MUCH", body("9000000000"));
    assert_eq!([&rejected.1["status"], &rejected.1["reason"]], ["rejected", "insufficient_funds"]);
    assert_eq!(connector.order("payments", "TOO-MUCH", body("9000000000")), rejected);
    assert_eq!(connector.call("payments?reference=TOO-MUCH", None), rejected);

    let new = Connector::named(&folder, "new", &format!("--key {ALICE}"));
    for connector in [&connector, &new] {
        assert_eq!(
            connector.call(&format!("payments?reference={}", uetr.to_uppercase()), None),
            paid
        );
        assert_eq!(connector.call("payments?reference=another", None).0, 404);
        assert_eq!(connector.order("payments", uetr, body("2.5")), paid);
        assert_eq!(connector.order("payments", &format!("\"{uetr}\""), body("2.5")).0, 400);
        assert_eq!(connector.order("payments", uetr, body("2.51")).0, 409);
    }
    let receipt = new.call(&format!("receipts/{}", paid.1["id"].as_str().unwrap()), None).1;
    folder.write("receipt.json", receipt.to_string());
    assert_eq!(folder.run("--json receipt verify receipt.json").json(0)["id"], paid.1["id"]);
    let credits = || connector.movements(&format!("wallet={bob}"));
    eventually("it is filed", || !credits().is_empty());
    assert_eq!(Vec::from_iter(credits().iter().map(|it| &it["customer"])), ["007"]);
}

#[test]
fn a_key_takes_effect_once_among_all_wallets_whichever_database_gets_it() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let options = format!("--key {ALICE} --key {CAROL} --group-key {ALICE}");
    let start = |name: &str| Connector::named(&folder, name, &options);
    let [alice, bob, carol] = [ALICE, BOB, CAROL].map(|it| folder.wallet(it).id());
    let payment = |from| json!({ "from": from, "to": bob, "amount": "2", "currency": "USD" });
    let hold = |from| json!({ "payment": payment(from), "expires_in": "1h", "resolver": carol });
    let first = start("first");
    let paid = first.order("payments", "PAID", payment(alice));
    let [ended, open] = ["ENDED", "OPEN"].map(|key| {
        format!("holds/{}/settle", first.order("holds", key, hold(alice)).1["id"].as_str().unwrap())
    });
    let settled = first.order(&ended, "END", json!({}));
    assert_eq!([&paid.1["status"], &settled.1["status"]], ["applied"; 2]);
    folder
        .run(&format!("--json send --from {ALICE} --to {BOB} --amount 2 --reference SENT"))
        .json(0);

    let repeats = [
        ("payments", "PAID", payment(carol)),
        ("payments", "SENT", payment(carol)),
        ("holds", "OPEN", hold(carol)),
        ("payments", "END", payment(carol)),
        (&open, "END", json!({})),
        (&open, "PAID", json!({})),
    ];
    for (index, (path, key, body)) in repeats.into_iter().enumerate() {
        let new = start(&format!("new-{index}"));
        assert_eq!(new.order(path, key, body).0, 409, "{path} {key}");
        assert_eq!(new.order("payments", "PAID", payment(alice)), paid);
        assert_eq!(new.order(&ended, "END", json!({})), settled);
    }

    // Both have read the books by now, so only the ledger can decide between them.
    let second = start("second");
    assert_eq!(second.order("payments", "WARM", payment(carol)).1["status"], "applied");
    assert_eq!(first.order("payments", "LATE", payment(carol)).1["status"], "applied");
    assert_eq!(second.order(&open, "LATE", json!({})).0, 409);
    assert_eq!(first.order(&open, "LAST", json!({})).1["status"], "applied");
    assert_eq!(second.order("payments", "LAST", payment(carol)).0, 409);
    let statuses = |connector: &Connector, from| {
        let items = (0..50)
            .map(|it| json!({ "reference": format!("RACE-{it}"), "payment": payment(from) }));
        let mut all = Vec::new();
        eventually("each has its answer", || {
            let answers = connector.call("payments/batch", Some(items.clone().collect())).1;
            all = answers.as_array().unwrap().iter().map(|it| it["status"].clone()).collect();
            !all.contains(&json!("pending"))
        });
        all
    };
    let (one, other) = std::thread::scope(|scope| {
        let one = scope.spawn(|| statuses(&first, alice));
        (statuses(&second, carol), one.join().unwrap())
    });
    for pair in one.into_iter().zip(other).map(<[_; 2]>::from) {
        assert!(pair == ["applied", "conflict"] || pair == ["conflict", "applied"], "{pair:?}");
    }
}

#[test]
fn a_readers_cursor_skips_no_credit_when_the_database_is_lost() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let mut after = json!(0);
    for (database, length, amount) in [("lost", 1, "1.00"), ("new", 3, "2.00")] {
        let connector = Connector::named(&folder, database, NOTARY);
        eventually("it has caught up", || {
            connector.call("status", None).1["next_position"] == length
        });
        connector.call("watched", Some(json!({ "wallets": [folder.wallet(BOB).id()] })));
        folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount {amount}")).json(0);
        eventually("it is filed", || !connector.movements("").is_empty());
        assert_eq!(amounts_of(&connector.movements(&format!("after={after}"))), [amount]);
        after = connector.call("movements", None).1["next"].take();
    }
}

#[test]
fn one_connector_on_sqlite_files_and_pays_once_across_kills() {
    files_and_pays_once_across_kills("sqlite:feed.db?mode=rwc", 1);
}

#[test]
fn two_connectors_on_postgresql_file_and_pay_once_across_kills() {
    files_and_pays_once_across_kills(&Postgres::start().url, 2);
}

#[test]
fn the_feed_finds_a_reference_leaves_out_rejections_and_refuses_what_is_wrong() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with("--validators 1 --private");
    let command = format!("connect --api-token {TOKEN} --listen 127.0.0.1:0");
    folder.run(&command).assert_fails_with("takes a pass");
    let pass = folder.run("pass --member localnet/validator-0/governance.key").output;
    let connector = Connector::start(&folder, &format!("--from 1 {NOTARY} --pass {pass}"));
    let (alice, bob) = (folder.wallet(ALICE).id(), folder.wallet(BOB).id());
    eventually("the first payment has passed", || {
        connector.call("status", None).1["next_position"] != 0
    });
    connector.call("watched", Some(json!({ "wallets": [alice, bob] })));

    let send = format!("send --from {ALICE} --to {BOB}");
    assert_ne!(folder.run(&format!("{send} --amount 9000000000")).code, 0);
    let reference = "PAYROLL-2027-01-EMPLOYEE-000123";
    assert_eq!(
        folder.run(&format!("{send} --amount 2.5 --reference {reference} --memo ');--")).code,
        0
    );
    eventually("it is filed", || !connector.movements("").is_empty());
    let found = connector.movements(&format!("reference={reference}"));
    assert_eq!(found, connector.movements(""));
    let fields = |it: &Value| {
        json!([it["side"], it["wallet"], it["counterparty"], it["amount"], it["memo"]])
    };
    assert_eq!(
        Value::from_iter(found.iter().map(fields)),
        json!([["debit", alice, bob, "2.50", "');--"], ["credit", bob, alice, "2.50", "');--"]])
    );
    assert_eq!(found[0]["reference"], reference);
    assert!(connector.movements("reference=another").is_empty());

    assert_eq!(curl(&format!("{}/v1/movements", connector.url), &[], None).0, 401);
    assert_eq!(connector.call("movements?walet=1", None).0, 400);
    assert_eq!(connector.call("watched", Some(json!({ "wallets": ["tw1"] }))).0, 422);
    let other = Folder::new();
    let _other_localnet = other.localnet(1);
    let ours = folder.path("connector.db");
    other
        .run(&format!("{command} --database sqlite:{}", ours.display()))
        .assert_fails_with("another network");
    other.run(&format!("{command} --from 1000")).assert_fails_with("beyond the end");
}

#[test]
fn a_hold_ends_once_and_each_of_its_movements_is_filed() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let start = |name| Connector::named(&folder, name, &format!("--key {ALICE}"));
    let (connector, alice, bob) = (start("first"), folder.wallet(ALICE), folder.wallet(BOB).id());
    eventually("it has caught up", || connector.call("status", None).1["next_position"] != 0);
    connector.call("watched", Some(json!({ "wallets": [alice.id(), bob] })));
    let place = |key| {
        let hold = json!({ "payment": { "to": format!("{bob}:007-84"), "amount": "10", "currency": "USD" }, "expires_in": "30d" });
        connector.order("holds", key, hold).1["id"].as_str().unwrap().to_owned()
    };
    let (first, second) = (place("HOLD-1"), place("HOLD-2"));
    assert_eq!(place("HOLD-1"), first);
    let (settle, part) = (format!("holds/{first}/settle"), json!({ "amount": "8" }));
    assert_eq!(connector.order(&settle, "END-1", json!({ "amount": "11" })).0, 422);
    let settled = connector.order(&settle, "END-1", part.clone());
    assert_eq!(settled.1["status"], "applied");
    assert_eq!(start("new").order(&settle, "END-1", part.clone()), settled);
    assert_eq!(connector.order(&settle, "ANOTHER", part).1["reason"], "no_hold");
    assert_eq!(
        connector.order(&format!("holds/{second}/release"), "END-2", json!({})).1["status"],
        "applied"
    );

    let widest = Runtime::new().unwrap().block_on(async {
        let (client, from) = (folder.client(), alice.id());
        let legs = vec![Leg { from, to: bob, currency: Currency::USD, amount: 100 }; 8];
        let expiry = client.now().await + HoldTerms::MAX_LIFE / 2;
        let order = client.hold(HoldTerms { legs, resolver: from, expiry, lock: None }).await;
        let signed = alice.cosign(&order.unwrap().unsigned().unwrap()).unwrap();
        client.submit(signed).await.unwrap().entry().id.to_string()
    });
    connector.order(&format!("holds/{widest}/settle"), "END-3", json!({}));
    let last = place("HOLD-4");
    let filed = |hold: &str| -> Vec<_> {
        let own = connector.movements("").into_iter().filter(|it| it["hold"] == hold);
        own.map(|it| json!([it["step"], it["side"], it["amount"], it["wallet"] == json!(bob)]))
            .collect()
    };
    eventually("all are filed", || !filed(&last).is_empty());
    assert_eq!(
        json!(filed(&first)),
        json!([
            ["hold", "debit", "10.00", false],
            ["settle", "credit", "10.00", false],
            ["settle", "debit", "8.00", false],
            ["settle", "credit", "8.00", true],
        ])
    );
    assert_eq!(filed(&second)[1], json!(["release", "credit", "10.00", false]));
    assert_eq!(filed(&widest).len(), 8 + 24);
    let credits = connector.movements("").into_iter().filter(|it| it["side"] == "credit");
    let customers = credits.filter(|it| it["customer"] == "007").map(|mut it| it["wallet"].take());
    assert_eq!(Vec::from_iter(customers), [json!(bob)], "Alice's customer 7 is somebody else");
}

/// A power cut does the same to the changes that were not synced.
#[test]
fn a_database_that_goes_back_under_a_running_connector_costs_no_credit_and_no_second_payment() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    let options = format!(
        "--key {ALICE} --key {CAROL} --group-key {ALICE} --from 1 --database {}",
        postgres.url
    );
    let connector = Connector::start(&folder, &options);
    let [alice, bob, carol] = [ALICE, BOB, CAROL].map(|it| folder.wallet(it).id());
    let watch = |it| assert_eq!(connector.call("watched", Some(json!({ "wallets": [it] }))).0, 200);
    let pay = |key, from, amount| {
        let body = json!({ "from": from, "to": bob, "amount": amount, "currency": "USD" });
        connector.order("payments", key, body)
    };
    let is_at = |position: u64| connector.call("status", None).1["next_position"] == position;
    let restore = postgres.back_up();
    watch(carol);
    let paid = pay("A", alice, "1");
    assert_eq!(connector.call("payments?reference=B", None).0, 404);
    eventually("it has followed", || is_at(3));

    restore("--section=pre-data");
    assert_eq!(pay("A", alice, "1"), paid, "no payment needs the database");
    restore("--exit-on-error");
    watch(bob);
    assert_eq!(pay("A", carol, "1").0, 409);
    assert_eq!(pay("A", alice, "1"), paid);
    assert_eq!(pay("B", alice, "2").1["status"], "applied");
    eventually("it has followed again", || is_at(5));
    assert_eq!(amounts_of(&connector.movements(&format!("reference=B&wallet={bob}"))), ["2.00"]);
    assert_eq!(pay("B", carol, "2").0, 409);
}

/// A restore in one transaction locks every table, and leaves older rows.
#[test]
fn a_restore_hides_no_payment() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    let (runtime, bob) = (Runtime::new().unwrap(), folder.wallet(BOB).id());
    // It has no claim, like one that was paid two minutes ago.
    let paid = runtime.block_on(async {
        let client = folder.client();
        let mut order = client.order(bob, Currency::USD, 100).await;
        order.reference = Reference::from_text("OLD").unwrap();
        let transfer = folder.wallet(ALICE).sign(&order).unwrap();
        client.submit(transfer.clone()).await.unwrap();
        json!(transfer.id())
    });
    let connector =
        Connector::start(&folder, &format!("--key {ALICE} --database {}", postgres.url));
    assert_eq!(connector.call("payments?reference=NONE", None).0, 404);

    let restore =
        "LOCK feed, orders, other_debits; TRUNCATE orders, other_debits; SELECT pg_sleep(60)";
    let holder =
        "FROM pg_locks WHERE relation = 'other_debits'::regclass AND mode = 'AccessExclusiveLock'";
    let body = json!({ "to": bob, "amount": "1", "currency": "USD" });
    std::thread::scope(|scope| {
        scope.spawn(|| postgres.ask(restore));
        eventually("the restore has begun", || {
            !postgres.ask(&format!("SELECT 1 {holder}")).is_empty()
        });
        assert_eq!(connector.order("payments", "OLD", body.clone()).1["id"], paid);
        assert_eq!(connector.order("payments", "NEW", body.clone()).1["status"], "applied");
        postgres.ask(&format!("SELECT pg_cancel_backend(pid) {holder}"));
    });
}

/// As when the database's host loses power, and a standby takes its address.
#[test]
fn connections_that_fall_silent_are_given_up() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    let options = format!("--from 1 {} --database {}", watching(&folder, &[BOB]), postgres.url);
    let connector = Connector::start(&folder, &options);
    let silent = postgres.backends();
    // A connection that has just been used is not tried before the next use.
    (0..silent.len()).for_each(|_| drop(connector.call("status", None)));
    silent.iter().for_each(|&it| signal("STOP", it));
    folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 2")).json(0);
    let is_filed = || connector.call("movements", None).1["movements"][0]["amount"] == "2.00";
    let endings = std::thread::scope(|scope| {
        let readers = silent.iter().map(|_| scope.spawn(|| eventually("it is filed", is_filed)));
        Vec::from_iter(Vec::from_iter(readers).into_iter().map(|it| it.join().is_ok()))
    });
    silent.iter().for_each(|&it| signal("CONT", it));
    assert!(!endings.is_empty() && !endings.contains(&false));
}

#[test]
fn a_settlement_that_has_paid_is_not_rejected_when_other_keys_of_a_policy_repeat_it() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let run = |command: &str| folder.run(&format!("--json {command}")).json(0);
    run(&format!("wallet open firm.key --from {ALICE} --amount 500"));
    let (firm, bob) = (folder.wallet("firm.key").id(), folder.wallet(BOB).id());
    for name in ["a", "b", "c"] {
        run(&format!("wallet new {name}.key --for {firm}"));
    }
    run("wallet policy --key firm.recovery --keys a.key b.key c.key --threshold 2");
    let all = ["a.key --key b.key", "c.key --key b.key", "b.key"]
        .map(|keys| Connector::named(&folder, &keys[..1], &format!("--key {keys}")));
    let hold =
        json!({ "payment": { "to": bob, "amount": "10", "currency": "USD" }, "expires_in": "1h" });
    let ask_all = |path: &str, key, body: Value| {
        let [first, others @ ..] = all.each_ref().map(|it| it.order(path, key, body.clone()));
        assert_eq!(first.1["status"], "applied");
        assert_eq!(others.each_ref(), [&first; 2]);
        first.1["id"].as_str().unwrap().to_owned()
    };
    ask_all(&format!("holds/{}/settle", ask_all("holds", "HOLD", hold)), "END", json!({}));
}

#[test]
fn the_scheme_of_the_token_may_be_in_any_case() {
    let folder = Folder::new();
    let (_localnet, connector) = (folder.localnet(1), Connector::start(&folder, ""));
    for (token, status) in [(TOKEN.to_owned(), 200), (TOKEN.to_uppercase(), 401)] {
        let header = format!("authorization: bearer {token}");
        assert_eq!(curl(&format!("{}/v1/status", connector.url), &["-H", &header], None).0, status);
    }
}
