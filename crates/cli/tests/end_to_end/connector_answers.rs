//! Every final answer that a real release has kept in a database is given again.

use std::process::{Command, Stdio};
use std::time::Duration;

use serde_json::{Value, json};
use tidewater_protocol::{Action, Currency, Leg, Reference, Signatory};

use crate::connector::{Connector, TOKEN};
use crate::connector_keys::payment;
use crate::harness::{ALICE, BOB, Folder, Localnet, Process, eventually};
use crate::pay_file::balance;
use crate::postgres::Postgres;
use crate::upgrade::{take_turn, unpack};

const CAROL: &str = "localnet/wallets/carol.key";
const PROVIDER: &str = "localnet/wallets/provider.key";

fn calls(folder: &Folder, database: &str) -> Vec<Value> {
    let answers: Value = serde_json::from_str(&folder.read("answers.json")).unwrap();
    let calls = answers[database].as_array().unwrap().clone();
    assert!(!calls.is_empty() && calls.iter().all(|it| it["status"] == 200 || it["status"] == 409));
    calls
}

fn settled(mut call: impl FnMut() -> (u16, Value)) -> (u16, Value) {
    let mut answer = (0, Value::Null);
    eventually("it answers", || {
        answer = call();
        answer.0 != 503
    });
    answer
}

/// What the release's look-up said. That called a hold applied.
fn found_before(call: &Value) -> Value {
    let mut found = call["found"].clone();
    if call["path"] == "holds" {
        let reason = format!("this key has placed a hold, by {}", found["id"].as_str().unwrap());
        (found["status"], found["reason"]) = ("held".into(), reason.into());
    }
    found
}

fn repeat(connector: &Connector, call: &Value) {
    let [path, key] = ["path", "key"].map(|it| call[it].as_str().unwrap());
    let (status, answer) = settled(|| connector.order(path, key, call["body"].clone()));
    let found = settled(|| connector.call(&format!("payments?reference={key}"), None)).1;
    assert_eq!(
        (&json!(status), &answer["status"]),
        (&call["status"], &call["answer"]["status"]),
        "{key}: {answer}"
    );
    assert_eq!(found["status"], found_before(call)["status"], "{key}");
    if status == 200 {
        assert_eq!((&answer, &found), (&call["answer"], &found_before(call)), "{key}");
    }
}

fn restore(folder: &Folder) -> Postgres {
    let (postgres, mut psql) = (Postgres::start(), Command::new("psql"));
    psql.args(["-q", "-v", "ON_ERROR_STOP=1", "-f", "postgres.sql", &postgres.url]);
    assert!(psql.current_dir(folder.path("")).stdout(Stdio::null()).status().unwrap().success());
    postgres
}

/// Kills the command ever later, so that some kills meet its migration and its notes.
fn kill_again_and_again(folder: &Folder, arguments: &str) {
    for step in 1..=16 {
        let mut command = folder.command(arguments);
        let _process =
            Process(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
        std::thread::sleep(Duration::from_millis(2 * step * step));
    }
}

fn the_connector_answers_as_before(folder: &Folder, name: &str, database: &str) {
    let (calls, before) = (calls(folder, name), balance(folder));
    let options = format!(
        "--key {ALICE} --key {CAROL} --group-key {BOB} --trust-wal --outbox {name} {database}"
    );
    kill_again_and_again(
        folder,
        &format!("connect --api-token {TOKEN} --listen 127.0.0.1:0 {options}"),
    );
    let connector = Connector::start(folder, &options);
    calls.iter().for_each(|it| repeat(&connector, it));
    // That database has watched Bob only after his first credit.
    if name == "postgres" {
        let unproven = connector.call("watched/unproven", None).1;
        assert_eq!(unproven[0]["wallet"], json!(folder.wallet(BOB).id()));
    }

    // The group wallet's book has them now, also for a copy that lacks Carol and every file.
    let new = Connector::named(
        folder,
        &format!("new-{name}"),
        &format!("--key {ALICE} --group-key {BOB}"),
    );
    let carol = json!(folder.wallet(CAROL).id());
    for call in &calls {
        match call["body"]["from"] == carol {
            true => {
                let path = format!("payments?reference={}", call["key"].as_str().unwrap());
                assert_eq!(new.call(&path, None).1["status"], call["found"]["status"], "{path}");
            }
            false => repeat(&new, call),
        }
    }
    assert_eq!(balance(folder), before);
}

fn pay_file_answers_as_before(folder: &Folder, name: &str) {
    let (arguments, before) = (
        format!("--json pay-file {name}.csv --from {ALICE} --run {name} --results out.csv"),
        balance(folder),
    );
    kill_again_and_again(folder, &arguments);
    folder.run(&arguments).json(3);
    assert_eq!(folder.read("out.csv"), folder.read(&format!("{name}-results.csv")));
    let summary = folder.run(&format!("{arguments} --outbox lost-{name}")).json(3);
    assert_eq!((&summary["paid_before"], &summary["rejected_before"]), (&json!(2), &json!([4])));
    assert_eq!(balance(folder), before);
}

fn all_answer_as_before(folder: &Folder, files: &[&str]) -> Localnet {
    let (localnet, postgres) = (folder.localnet(4), restore(folder));
    // `send` heeds the database of `pay-file` too.
    let send = format!("send --from {ALICE} --to OLD-row.key --amount 0.01 --reference OLD-NO-ROW");
    assert_eq!(folder.run(&send).code, 3);
    files.iter().for_each(|it| pay_file_answers_as_before(folder, it));
    the_connector_answers_as_before(folder, "sqlite", "");
    the_connector_answers_as_before(folder, "postgres", &format!("--database {}", postgres.url));
    // An earlier release that runs on reads these before it gives any answer.
    assert_eq!(postgres.ask("SELECT to_regclass('cursors'), to_regclass('applied')"), "|\n");
    localnet
}

#[test]
fn the_databases_of_b1e7e849_answer_as_before() {
    let (_turn, folder) = (take_turn(6720), unpack("b1e7e849-answers"));
    all_answer_as_before(&folder, &["OLD"]);
}

#[test]
fn the_databases_of_5a038357_answer_as_before_with_vetoes_and_an_undone_rejection() {
    let (_turn, folder) = (take_turn(6740), unpack("5a038357-answers"));
    let _localnet = all_answer_as_before(&folder, &["OLD", "NEW"]);
    for name in ["undone.db", "lost.db"] {
        let connector = Connector::named(&folder, name, &format!("--key {PROVIDER}"));
        repeat(&connector, &calls(&folder, "undone")[0]);
        assert_eq!(connector.call("watched/unproven", None).1, json!([]));
    }
}

/// Each set of options gets the databases as their release left them, and a ledger without their notes.
fn with_other_options(sample: &str, first_port: u16) {
    let group = format!("--group-key {ALICE} --horizon 1s");
    for options in ["--keys-per-wallet", "--keys-per-wallet --horizon 1s", &group] {
        let (_turn, folder) = (take_turn(first_port), unpack(sample));
        let (_localnet, postgres) = (folder.localnet(4), restore(&folder));
        let before = balance(&folder);
        let url = format!("--database {}", postgres.url);
        for (name, database) in [("sqlite", ""), ("postgres", &url)] {
            let keys = format!("--key {ALICE} --key {CAROL} --trust-wal --outbox {name}");
            let connector = Connector::start(&folder, &format!("{keys} {database} {options}"));
            for call in calls(&folder, name) {
                if options == group {
                    repeat(&connector, &call);
                } else if call["status"] == 200 {
                    repeat_as_its_wallet(&folder, &connector, &call);
                }
            }
        }
        assert_eq!(balance(&folder), before, "{options}");
    }
}

fn repeat_as_its_wallet(folder: &Folder, connector: &Connector, call: &Value) {
    let [path, key] = ["path", "key"].map(|it| call[it].as_str().unwrap());
    let answer = settled(|| connector.order(path, key, call["body"].clone()));
    assert_eq!(answer, (200, call["answer"].clone()), "{key}");
    let alice = folder.wallet(ALICE).id().to_string();
    let from = call["body"]["from"].as_str().unwrap_or(&alice);
    let found = settled(|| connector.call(&format!("payments?reference={key}&from={from}"), None));
    assert_eq!(found.1, found_before(call), "{key}");
}

#[test]
fn the_databases_of_b1e7e849_answer_as_before_with_keys_per_wallet_or_a_horizon() {
    with_other_options("b1e7e849-answers", 6720);
}

#[test]
fn the_databases_of_5a038357_answer_as_before_with_keys_per_wallet_or_a_horizon() {
    with_other_options("5a038357-answers", 6740);
}

/// An earlier release has stored Carol's order, and was stopped. That order lands during the repeat.
fn with_an_old_order_in_flight(options: &str, repeated_from: &str) -> u16 {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let (_localnet, runtime) = (folder.localnet(1), tokio::runtime::Runtime::new().unwrap());
    let database = format!("--database {}", postgres.url);
    drop(Connector::start(&folder, &database));
    let (client, key) = (runtime.block_on(async { folder.client() }), folder.wallet(CAROL));
    let (from, to) = (key.id(), folder.wallet(BOB).id());
    let legs = vec![Leg { from, to, currency: Currency::USD, amount: 100 }];
    let signers = vec![Signatory::first_key_of(from)];
    let mut order = runtime.block_on(client.order_for(signers, Action::Pay { legs }));
    order.reference = Reference::from_text("KEY").unwrap();
    order.deadline = (runtime.block_on(client.now()) + Duration::from_secs(50)).claiming(1);
    let old = order.unsigned().unwrap();
    let [reference, id, bytes] =
        [&order.reference.0[..], &old.id().0, old.bytes()].map(hex::encode);
    let row = format!(r"'\x{reference}', 0, '\x{id}', '\x{bytes}', 2");
    assert_eq!(postgres.ask(&format!("INSERT INTO orders VALUES ({row})")), "INSERT 0 1\n");

    let before = balance(&folder);
    let connector =
        Connector::start(&folder, &format!("--key {ALICE} --key {CAROL} {database} {options}"));
    runtime.spawn(async move {
        tokio::time::sleep(Duration::from_secs(3)).await;
        client.submit(key.cosign(&old).unwrap()).await.unwrap();
    });
    let answer = settled(|| connector.order("payments", "KEY", payment(&folder, repeated_from)));
    runtime.block_on(async { folder.client().resolve(&order.unsigned().unwrap()).await.unwrap() });
    assert_eq!(balance(&folder), before + 100);
    answer.0
}

#[test]
fn an_old_order_in_flight_and_its_repeat_are_paid_once() {
    let [under_alice, under_carol] = [ALICE, CAROL].map(|it| format!("--group-key {it}"));
    assert_eq!(with_an_old_order_in_flight(&under_alice, ALICE), 409);
    assert_eq!(with_an_old_order_in_flight(&under_alice, CAROL), 200);
    // Here the ledger decides between the two.
    assert!([200, 409].contains(&with_an_old_order_in_flight(&under_carol, ALICE)));
    assert_eq!(with_an_old_order_in_flight("--keys-per-wallet", CAROL), 200);
}
