//! The connector's feed and webhooks lose no credit, and say when they stand still.

use std::collections::{BTreeMap, BTreeSet};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use axum::http::StatusCode;
use serde_json::{Value, json};
use tidewater_protocol::{Action, Currency, HoldTerms, Leg, Order, Signatory};
use tokio::runtime::Runtime;

use crate::connector::{Connector, TOKEN, amounts_of};
use crate::harness::{ALICE, BOB, Finished, Folder, Localnet, Process, eventually};
use crate::postgres::Postgres;
use crate::upgrade::{take_turn, unpack};

const CAROL: &str = "localnet/wallets/carol.key";
/// It signs the notes of calls that watch wallets, and is not watched itself.
pub const NOTARY: &str = "--group-key localnet/wallets/provider.key";

/// A webhook that keeps each movement under its name.
struct Receiver {
    options: String,
    most_bytes: Arc<AtomicUsize>,
    taken: Arc<Mutex<BTreeMap<(u64, u64), Value>>>,
    _runtime: Runtime,
}

impl Receiver {
    fn taking(most_bytes: usize) -> Self {
        let (runtime, most_bytes) =
            (Runtime::new().unwrap(), Arc::new(AtomicUsize::new(most_bytes)));
        let taken = Arc::<Mutex<BTreeMap<_, _>>>::default();
        let (limit, book) = (most_bytes.clone(), taken.clone());
        let take = async move |body: String| {
            if body.len() > limit.load(Relaxed) {
                return StatusCode::PAYLOAD_TOO_LARGE;
            }
            for it in serde_json::from_str::<Value>(&body).unwrap()["movements"].as_array().unwrap()
            {
                let name = (it["position"].as_u64().unwrap(), it["leg"].as_u64().unwrap());
                book.lock().unwrap().entry(name).or_insert(it.clone());
            }
            StatusCode::NO_CONTENT
        };
        let port = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let options = format!(
            "--webhook http://{} --webhook-secret {}",
            port.local_addr().unwrap(),
            "A".repeat(32)
        );
        runtime.spawn(axum::serve(port, axum::routing::post(take)).into_future());
        Self { options, most_bytes, taken, _runtime: runtime }
    }

    #[track_caller]
    fn wait_for(&self, amounts: &[&str]) {
        let taken = || Vec::from_iter(self.taken.lock().unwrap().values().cloned());
        eventually("the webhook has every credit", || amounts_of(&taken()) == amounts);
    }
}

pub fn pay(folder: &Folder, to: &str, amount: &str) -> Value {
    folder.run(&format!("--json send --from {ALICE} --to {to} --amount {amount}")).json(0)
}

fn watch(folder: &Folder, connector: &Connector, wallet: &str) {
    let body = json!({ "wallets": [folder.wallet(wallet).id()] });
    assert_eq!(connector.call("watched", Some(body)).0, 200);
}

/// The option that watches these wallets without a call, and so takes no position in the log.
pub fn watching(folder: &Folder, wallets: &[&str]) -> String {
    let name = format!("{}.txt", rand::random::<u64>());
    let lines = wallets.iter().map(|it| format!("{}\r\n", folder.wallet(it).id()));
    folder.write(&name, "\u{feff}".to_owned() + &String::from_iter(lines) + "\n");
    format!("--watch {name}")
}

fn watching_bob(folder: &Folder, options: &str) -> Connector {
    Connector::start(folder, &format!("{} {options}", watching(folder, &[BOB])))
}

/// Starts on a database of b1e7e849, and says that no loss was accepted under that.
pub fn upgraded(folder: &Folder, options: &str) -> Connector {
    let connector = Connector::start(folder, options);
    let body = json!({ "wallets": [], "acknowledge": 0 });
    assert_eq!(connector.call("watched", Some(body)).0, 200);
    connector
}

#[track_caller]
fn wait_for(connector: &Connector, amounts: &[&str]) {
    eventually("the feed has every credit", || {
        let page = connector.call("movements", None).1;
        page["movements"].as_array().is_some_and(|it| amounts_of(it) == amounts)
    });
}

pub fn shell(folder: &Folder, command: &str) {
    assert!(
        Command::new("sh")
            .args(["-ec", command])
            .current_dir(folder.path(""))
            .status()
            .unwrap()
            .success()
    );
}

/// Starts a network, and gives what puts its only member back as it is now. That undoes the payments
/// in between, as accepting their loss does.
pub fn network_that_can_go_back(folder: &Folder) -> (Localnet, impl Fn(Localnet) -> Localnet) {
    drop(folder.localnet(1));
    shell(folder, "mkdir image; cp -a localnet/validator-0 localnet/signer-0 image");
    (folder.localnet(1), |localnet| {
        drop(localnet);
        shell(folder, "rm -r localnet/validator-0 localnet/signer-0; cp -a image/* localnet");
        folder.localnet(1)
    })
}

/// The same, but its member accepts that loss, which ends the epoch.
pub fn network_that_can_accept_a_loss(
    folder: &Folder,
) -> (Localnet, impl Fn(Localnet) -> Localnet) {
    drop(folder.localnet(1));
    shell(folder, "cp -a localnet/validator-0 image");
    (folder.localnet(1), |localnet| {
        drop(localnet);
        shell(folder, "rm -r localnet/validator-0; cp -a image localnet/validator-0");
        folder.run("--json signer give-up-mark --dir localnet/signer-0").json(0);
        let hash = folder.run("--json genesis check localnet/genesis.json").json(0)["hash"].take();
        let options = format!(
            "--config localnet/validator-0/node.toml --newest-handover {}",
            hash.as_str().unwrap()
        );
        folder.run(&format!("--json accept-loss {options}")).json(0);
        folder.localnet(1)
    })
}

/// What it says as it fails to start. One that starts is ended.
pub fn refusal(folder: &Folder, options: &str, variables: &[(&str, &str)]) -> String {
    let mut command =
        folder.command(&format!("connect --api-token {TOKEN} --listen 127.0.0.1:0 {options}"));
    let mut process =
        Process(command.envs(variables.iter().copied()).stderr(Stdio::piped()).spawn().unwrap());
    eventually("it has refused", || process.0.try_wait().unwrap().is_some_and(|it| !it.success()));
    std::io::read_to_string(process.0.stderr.take().unwrap()).unwrap()
}

/// The option that a feed which stands still asks for.
fn advice(connector: &Connector) -> Option<String> {
    let message = connector.call("status", None).1["message"].take();
    Some(message.as_str()?.split('`').nth(1)?.to_owned())
}

/// Follows that advice, and gives the position.
pub fn rewind(folder: &Folder, connector: &Connector) -> usize {
    rewind_with(folder, connector, "")
}

pub fn rewind_with(folder: &Folder, connector: &Connector, options: &str) -> usize {
    eventually("it sees that the log is another", || advice(connector).is_some());
    assert_eq!(connector.call("movements", None).0, 503);
    let command =
        format!("--json connect --api-token {TOKEN} {options} {}", advice(connector).unwrap());
    folder.run(&command).json(0)["next_position"].as_u64().unwrap() as usize
}

#[test]
fn a_feed_stops_where_the_log_has_gone_back_and_then_files_every_new_credit() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let (localnet, go_back) = network_that_can_go_back(&folder);
    let receivers = [0, 1].map(|_| Receiver::taking(usize::MAX));
    let options =
        [(0, postgres.url.as_str()), (1, "sqlite:stopped?mode=rwc")].map(|(index, url)| {
            format!("--from 1 {NOTARY} --database {url} {}", receivers[index].options)
        });
    let [running, stopped] = options.each_ref().map(|it| watching_bob(&folder, it));
    pay(&folder, BOB, "1");
    pay(&folder, BOB, "2");
    receivers.iter().for_each(|it| it.wait_for(&["1.00", "2.00"]));
    [&running, &stopped].into_iter().for_each(|it| watch(&folder, it, CAROL));
    drop(stopped);
    let _localnet = go_back(localnet);
    eventually("it sees that the log is shorter", || advice(&running).is_some());
    for (to, amount) in [(CAROL, "3"), (BOB, "4"), (BOB, "5")] {
        pay(&folder, to, amount);
    }

    let connectors = [running, Connector::start(&folder, &options[1])];
    for ((connector, receiver), options) in connectors.iter().zip(&receivers).zip(&options) {
        eventually("it sees that the log is another", || advice(connector).is_some());
        assert_eq!(connector.call("movements", None).0, 503);
        receiver.wait_for(&["1.00", "2.00"]);
        receiver.taken.lock().unwrap().clear();
        let command = format!("--json connect --api-token {TOKEN} {options}");
        folder.run(&format!("{command} --rewind-to 2")).assert_fails_with("must go back to");
        let rewind = format!("{command} {}", advice(connector).unwrap());
        let position = folder.run(&rewind).json(0)["next_position"].as_u64().unwrap();
        // The first payment of `localnet` is to Bob.
        let credits = &["25.00", "3.00", "4.00", "5.00"][position as usize..];
        wait_for(connector, credits);
        receiver.wait_for(credits);
        folder.run(&rewind).assert_fails_with("the log has all");
    }
}

#[test]
fn a_feed_whose_handover_was_lost_stops_and_then_files_every_new_credit() {
    let folder = Folder::new();
    let (localnet, go_back) = network_that_can_go_back(&folder);
    let connector = watching_bob(&folder, "--from 1 --handovers connector.json");
    let hand_over = |name: &str| {
        crate::withdrawals::amend(&folder, name, "--set max_deadline_ahead_ms=50000");
        assert_eq!(folder.run(&format!("governance wait {name}")).code, 0);
        pay(&folder, BOB, "1");
    };
    hand_over("lost");
    wait_for(&connector, &["1.00"]);
    shell(&folder, "rm -f known.json* localnet/handovers-*");
    let _localnet = go_back(localnet);
    hand_over("again");
    eventually("it serves no movement", || connector.call("movements", None).0 == 503);
}

#[test]
fn a_feed_whose_database_was_lost_too_stops_where_the_log_has_gone_back() {
    let folder = Folder::new();
    let (localnet, go_back) = network_that_can_go_back(&folder);
    let connector = Connector::start(&folder, NOTARY);
    pay(&folder, BOB, "1");
    eventually("it has caught up", || connector.call("status", None).1["next_position"] == 2);
    watch(&folder, &connector, CAROL);
    drop(connector);
    shell(&folder, "rm connector.db*");
    let _localnet = go_back(localnet);
    pay(&folder, CAROL, "2");
    pay(&folder, CAROL, "3");
    let connector = Connector::start(&folder, "");
    assert!(rewind(&folder, &connector) <= 1);
    wait_for(&connector, &["2.00", "3.00"]);
    drop(connector);
    shell(&folder, "rm connector.db*");
    wait_for(&Connector::start(&folder, ""), &["2.00", "3.00"]);
}

const NEW: &str = "--database sqlite:new?mode=rwc";

/// As earlier releases did, from where the stopped feed stands.
fn watch_carol_without_a_note(folder: &Folder, database: &str) {
    let carol = folder.wallet(CAROL).id();
    folder.write(
        "watch.sql",
        format!(
            "UPDATE feed SET last_watched = last_watched + 1; \
            INSERT INTO watched SELECT last_watched, '{carol}', next_position FROM feed"
        ),
    );
    let script = format!("sqlite3.connect('{database}').executescript(open('watch.sql').read())");
    shell(folder, &format!("python3 -c \"import sqlite3; {script}\""));
}

/// Leaves a database of b1e7e849 at position 2. It has Bob's first 25.00, has then read 1.00 for this
/// wallet, and has only then begun to watch Carol.
fn make_an_old_database(folder: &Folder, payee: &str) {
    let connector = watching_bob(folder, NEW);
    pay(folder, payee, "1");
    eventually("it has caught up", || connector.call("status", None).1["next_position"] == 2);
    drop(connector);
    watch_carol_without_a_note(folder, "new");
    copy_to_an_old_database(folder, "");
}

/// Makes `connector.db` from the database `new`, and then runs these statements.
fn copy_to_an_old_database(folder: &Folder, statements: &str) {
    let rows = "ATTACH 'new' AS later; \
        INSERT INTO feed SELECT 1, network, next_position, last_watched, 0 FROM later.feed; \
        INSERT INTO watched SELECT number, wallet FROM later.watched; \
        INSERT INTO movements SELECT number, wallet, reference, json FROM later.movements;";
    folder.write(
        "old.sql",
        include_str!("../../../connector/src/schema/1.sql").to_owned() + rows + statements,
    );
    let script = "sqlite3.connect('connector.db').executescript(open('old.sql').read())";
    shell(folder, &format!("python3 -c \"import sqlite3; {script}\""));
}

/// That payment of 1.00 is undone, and `payee` gets 2.00 and 3.00.
fn after_a_loss_without_bookmarks(folder: &Folder, undone_payee: &str, payee: &str) -> Localnet {
    let (localnet, go_back) = network_that_can_go_back(folder);
    make_an_old_database(folder, undone_payee);
    let localnet = go_back(localnet);
    pay(folder, payee, "2");
    pay(folder, payee, "3");
    localnet
}

#[test]
fn a_database_without_bookmarks_stops_at_a_movement_that_was_undone() {
    let folder = Folder::new();
    let _localnet = after_a_loss_without_bookmarks(&folder, BOB, BOB);
    let connector = upgraded(&folder, "");
    assert_eq!(rewind(&folder, &connector), 1);
    wait_for(&connector, &["25.00", "2.00", "3.00"]);
}

#[test]
fn a_database_without_bookmarks_reads_again_what_it_cannot_vouch_for() {
    let folder = Folder::new();
    let _localnet = after_a_loss_without_bookmarks(&folder, CAROL, BOB);
    wait_for(&upgraded(&folder, ""), &["25.00", "2.00", "3.00"]);
}

/// b1e7e849 has gone on filing after a loss, which has left this damage at position 1.
fn after_a_loss_that_was_filed_through(damage: &str) {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let old = watching_bob(&folder, NEW);
    for (to, amount) in [(BOB, "1"), (CAROL, "9"), (BOB, "2")] {
        pay(&folder, to, amount);
    }
    wait_for(&old, &["25.00", "1.00", "2.00"]);
    drop(old);
    watch_carol_without_a_note(&folder, "new");
    let old = Connector::start(&folder, NEW);
    pay(&folder, CAROL, "3");
    let credits = ["25.00", "1.00", "2.00", "3.00"];
    wait_for(&old, &credits);
    drop(old);
    copy_to_an_old_database(&folder, &format!("{damage} WHERE number = 18"));
    let connector = upgraded(&folder, "");
    assert_eq!(rewind(&folder, &connector), 1);
    wait_for(&connector, &credits);
}

#[test]
fn a_feed_finds_a_credit_that_is_missing_before_the_last_movement() {
    after_a_loss_that_was_filed_through("DELETE FROM movements");
}

#[test]
fn a_feed_finds_a_filed_credit_that_is_void() {
    after_a_loss_that_was_filed_through("UPDATE movements SET json = json_set(json, '$.time', '')");
}

#[test]
fn a_feed_finds_a_missing_credit_of_a_wallet_that_has_no_movement_yet() {
    let folder = Folder::new();
    let _localnet = after_a_loss_without_bookmarks(&folder, CAROL, CAROL);
    let (connector, carol) = (Connector::start(&folder, NOTARY), folder.wallet(CAROL).id());
    for path in ["status", "movements"] {
        let (status, refusal) = connector.call(path, None);
        assert!(status == 503 && refusal.to_string().contains("watched/unproven"), "{refusal}");
    }
    let unproven = json!([{ "wallet": carol, "complete_from": 2 }]);
    assert_eq!(connector.call("watched/unproven", None).1, unproven);
    // Only a `from` says what the bank needs.
    watch(&folder, &connector, CAROL);
    assert_eq!(connector.call("movements", None).0, 503);
    assert_eq!(connector.call("watched", Some(json!({ "wallets": [carol], "from": 1 }))).0, 200);
    wait_for(&connector, &["25.00", "2.00", "3.00"]);
}

/// It has no movement and no order, so nothing in it differs from a database that 5a038357 began there.
#[test]
fn a_feed_finds_a_missing_credit_in_a_database_that_5a038357_has_migrated() {
    let folder = Folder::new();
    let _localnet = after_a_loss_without_bookmarks(&folder, CAROL, CAROL);
    let migration = include_str!("../../../connector/src/schema/13.sql");
    shell(&folder, "rm connector.db");
    copy_to_an_old_database(
        &folder,
        &format!(
            "DELETE FROM movements; {migration} \
            UPDATE feed SET steps = 13, name = 'old', earliest = next_position;"
        ),
    );
    let connector = Connector::start(&folder, "");
    let (status, refusal) = connector.call("movements", None);
    assert!(status == 503 && refusal.to_string().contains("watched/unproven"), "{refusal}");
    let unproven =
        [BOB, CAROL].map(|it| json!({ "wallet": folder.wallet(it).id(), "complete_from": 2 }));
    assert_eq!(connector.call("watched/unproven", None).1, json!(unproven));
}

#[test]
fn an_upgrade_files_nothing_from_before_a_wallet_was_watched() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    make_an_old_database(&folder, CAROL);
    pay(&folder, CAROL, "2");
    wait_for(&upgraded(&folder, ""), &["25.00", "2.00"]);
}

/// Carol is watched after the backup, from position 1. She is paid 1.00 before the restore, at position 2,
/// and 2.00 after it.
fn restored(folder: &Folder, files: &str, options: &str) -> Connector {
    let start = || watching_bob(folder, &format!("--from 1 {NOTARY} {options}"));
    drop(start());
    shell(folder, &format!("tar --ignore-failed-read -cf backup {files}"));
    let connector = start();
    watch(folder, &connector, CAROL);
    pay(folder, CAROL, "1");
    wait_for(&connector, &["1.00"]);
    drop(connector);
    shell(folder, &format!("rm -rf {files}; tar -xf backup"));
    pay(folder, CAROL, "2");
    pay(folder, BOB, "3");
    start()
}

#[test]
fn a_database_that_is_restored_or_lost_gets_its_watched_wallets_back() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let credits = ["1.00", "2.00", "3.00"];
    let connector = restored(&folder, "connector.db*", "");
    wait_for(&connector, &credits);
    assert_eq!(amounts_of(&connector.movements("after=34")), credits[1..]);
    drop(connector);
    shell(&folder, "rm connector.db*");
    wait_for(&Connector::start(&folder, ""), &credits);
    for step in ["for it in connector.db*; do mv $it moved-$it; done", "rm moved-*"] {
        shell(&folder, step);
        wait_for(
            &Connector::start(&folder, "--database sqlite:moved-connector.db?mode=rwc"),
            &credits,
        );
    }
}

#[test]
fn a_restored_database_gets_back_a_wallet_watched_from_before_the_feeds_beginning() {
    let folder = Folder::new();
    let (_localnet, connector) =
        (folder.localnet(1), Connector::start(&folder, &format!("--from 1 {NOTARY}")));
    let body = json!({ "wallets": [folder.wallet(BOB).id()], "from": 0 });
    assert_eq!(connector.call("watched", Some(body)).0, 200);
    drop(connector);
    shell(&folder, "rm connector.db*");
    wait_for(&Connector::start(&folder, "--from 1"), &["25.00"]);
}

const WHOLE_MACHINE: &str = "connector.db* localnet/watched-* localnet/outbox";

/// Waits until the feed has stopped for a lost call, and checks the position that it names.
#[track_caller]
fn wait_for_a_lost_call(connector: &Connector, from: u64) {
    eventually("it has stopped", || advice(connector).is_some());
    assert_eq!(advice(connector).unwrap(), format!("\"from\": {from}"));
    assert_eq!(connector.call("movements", None).0, 503);
}

#[test]
fn a_feed_whose_whole_machine_is_restored_stops_and_misses_nothing() {
    let (folder, receiver) = (Folder::new(), Receiver::taking(usize::MAX));
    let _localnet = folder.localnet(1);
    let connector = restored(&folder, WHOLE_MACHINE, &receiver.options);
    wait_for_a_lost_call(&connector, 1);
    let [bob, carol] = [BOB, CAROL].map(|it| folder.wallet(it).id());
    // A program that knows nothing of the restore goes on making such calls.
    assert_eq!(connector.call("watched", Some(json!({ "wallets": [bob], "from": 1 }))).0, 200);
    assert_eq!(connector.call("watched", Some(json!({ "wallets": [], "acknowledge": 0 }))).0, 503);
    wait_for_a_lost_call(&connector, 1);

    let body = json!({ "wallets": [bob, carol], "from": 1, "acknowledge": 1 });
    assert_eq!(
        connector.call("watched", Some(body)),
        (200, json!({ "next_position": 1, "after": 16 }))
    );
    wait_for(&connector, &["1.00", "2.00", "3.00"]);
    receiver.wait_for(&["1.00", "2.00", "3.00"]);
    // That was the `next` after Carol's first credit.
    assert_eq!(amounts_of(&connector.movements("after=34")), ["2.00", "3.00"]);
}

#[test]
fn a_feed_that_has_gone_back_to_before_its_first_start_stops_and_misses_nothing() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let start = || Connector::start(&folder, &format!("--from 1 {NOTARY}"));
    let (connector, [bob, carol]) = (start(), [BOB, CAROL].map(|it| folder.wallet(it).id()));
    watch(&folder, &connector, CAROL);
    watch(&folder, &connector, ALICE);
    connector.call("watched", Some(json!({ "wallets": [bob], "from": 0 })));
    pay(&folder, CAROL, "1");
    drop(connector);
    shell(&folder, &format!("rm -r {WHOLE_MACHINE}"));
    let connector = start();
    // One acknowledgement covers the later calls too, unless one has reached further back.
    for from in [1, 0] {
        wait_for_a_lost_call(&connector, from);
        let body = json!({ "wallets": [bob, carol], "from": from, "acknowledge": from });
        assert_eq!(connector.call("watched", Some(body)).0, 200);
    }
    wait_for(&connector, &["25.00", "1.00"]);
}

#[test]
fn a_restored_feed_whose_options_have_lost_a_wallet_stops_and_misses_nothing() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let start = |wallets| {
        Connector::start(&folder, &format!("--from 1 {NOTARY} {}", watching(&folder, wallets)))
    };
    let first = start(&[BOB]);
    pay(&folder, BOB, "1");
    wait_for(&first, &["1.00"]);
    drop(first);
    shell(&folder, &format!("tar --ignore-failed-read -cf backup {WHOLE_MACHINE}"));
    let second = start(&[BOB, CAROL]);
    pay(&folder, CAROL, "2");
    wait_for(&second, &["1.00", "2.00"]);
    drop(second);
    shell(&folder, &format!("rm -rf {WHOLE_MACHINE}; tar -xf backup"));
    wait_for_a_lost_call(&start(&[BOB]), 2);
}

#[test]
fn a_feed_without_a_key_goes_back_for_a_wallet_of_its_file() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let connector = watching_bob(&folder, "--from 1");
    let body = json!({ "wallets": [folder.wallet(BOB).id()], "from": 0 });
    assert_eq!(connector.call("watched", Some(body)).0, 200);
    wait_for(&connector, &["25.00"]);
}

#[test]
fn no_feed_stops_for_the_calls_of_another_in_the_same_place() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    drop(watching_bob(&folder, &format!("--from 1 {NOTARY}")));
    let first = Connector::start(&folder, &format!("--from 1 {NOTARY}"));
    pay(&folder, BOB, "1");
    wait_for(&first, &["1.00"]);
    drop(first);
    shell(&folder, "mkdir first; mv connector.db* localnet/watched-* first");
    // Each later call is newer than the first one's secret, by whatever its estimate of the time was off.
    std::thread::sleep(std::time::Duration::from_secs(2));
    watch(&folder, &Connector::start(&folder, &format!("--from 1 {NOTARY}")), CAROL);
    shell(
        &folder,
        "rm connector.db* localnet/watched-*; mv first/watched-* localnet; mv first/* .",
    );
    pay(&folder, BOB, "2");
    wait_for(&Connector::start(&folder, NOTARY), &["1.00", "2.00"]);
}

#[test]
fn a_connectors_own_wallets_are_always_watched_and_a_call_needs_a_key_with_an_account() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    wait_for(&Connector::start(&folder, &format!("--key {BOB}")), &["25.00"]);
    folder.run("--json wallet new new.key").json(0);
    for (index, options) in ["", "--key new.key"].into_iter().enumerate() {
        let connector =
            Connector::start(&folder, &format!("{options} --database sqlite:{index}?mode=rwc"));
        let body = json!({ "wallets": [folder.wallet(BOB).id()] });
        let (status, refusal) = connector.call("watched", Some(body));
        assert!(status == 422 && refusal.to_string().contains("account"), "{refusal}");
    }
    folder.write("list", format!("{}\n\nBob", folder.wallet(BOB).id()));
    assert!(refusal(&folder, "--watch list", &[]).contains("line 3 is no address"));
}

#[test]
fn readers_are_told_if_a_wallet_is_put_back_after_they_have_passed_its_credit() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let options = |copy| format!("--from 1 --handovers {copy}/handovers");
    let start = |copy| Connector::start(&folder, &options(copy));
    drop(watching_bob(&folder, &options("late")));
    shell(&folder, "tar -cf backup connector.db*");
    watch_carol_without_a_note(&folder, "connector.db");
    drop(start("late"));
    shell(&folder, "rm connector.db*; tar -xf backup");
    let ignorant = start("ignorant");
    pay(&folder, CAROL, "1");
    pay(&folder, BOB, "2");
    wait_for(&ignorant, &["2.00"]);
    let read_on = format!("movements?after={}", ignorant.call("movements", None).1["next"]);
    drop(ignorant);
    let late = start("late");
    wait_for(&late, &["1.00", "2.00"]);
    let (status, refusal) = late.call(&read_on, None);
    assert!(status == 409 && refusal.to_string().contains("`from` 1,"), "{refusal}");
    assert_eq!(late.call("watched", Some(json!({ "wallets": [], "from": 1 }))).1["after"], 16);
    assert_eq!(late.call(&read_on, None).0, 200);
}

#[test]
fn a_search_by_reference_looks_into_every_span() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    let connectors = ["".into(), format!("--database {}", postgres.url)]
        .map(|it| watching_bob(&folder, &format!("--from 1 {it}")));
    let (alice, bob, mut amounts) = (folder.wallet(ALICE), folder.wallet(BOB).id(), Vec::new());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for (amount, cents, reference) in
        [("0.01", 1, "SAME"), ("0.02", 2, "OTHER"), ("0.03", 3, "SAME")]
    {
        runtime.block_on(async {
            let (client, reference) =
                (folder.client(), tidewater_protocol::Reference::from_text(reference).unwrap());
            let mut order = client.order(bob, tidewater_protocol::Currency::USD, cents).await;
            order.reference = reference;
            client.submit(alice.sign(&order).unwrap()).await.unwrap();
        });
        amounts.push(amount);
        connectors.iter().for_each(|it| wait_for(it, &amounts));
        let skip = "UPDATE feed SET filed = filed + 200000";
        postgres.ask(skip);
        shell(
            &folder,
            &format!(
                "python3 -c \"import sqlite3; sqlite3.connect('connector.db').executescript('{skip}')\""
            ),
        );
    }
    assert_eq!(postgres.ask("SELECT span FROM movements ORDER BY number"), "0\n3\n6\n");
    for connector in connectors {
        assert_eq!(amounts_of(&connector.movements("reference=SAME")), ["0.01", "0.03"]);
    }
}

/// PostgreSQL keeps the plan of a statement that has run often, also from when the tables were empty.
#[test]
fn no_call_reads_all_movements_or_wallets_once_they_have_grown() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    let options = format!("--database {} --database-connections 1", postgres.url);
    let connector = watching_bob(&folder, &options);
    wait_for(&connector, &["25.00"]);
    for table in ["movements", "watched", "feed"] {
        postgres.ask(&format!("ALTER TABLE {table} SET (autovacuum_enabled = off)"));
    }
    let wallet = format!("wallet={}", folder.wallet(BOB).id());
    let queries = [
        "reference=NONE&after=-99999",
        &format!("reference=NONE&after=-99999&{wallet}"),
        "after=0",
    ];
    let ask = || (0..10).for_each(|_| queries.iter().for_each(|it| _ = connector.movements(it)));
    ask();
    postgres.ask(
        "INSERT INTO movements SELECT -n, 'w', n, '', n / 10000 FROM generate_series(1, 50000) AS n",
    );
    postgres.ask("INSERT INTO watched SELECT -n, n, 0 FROM generate_series(1, 50000) AS n");
    ask();
    drop(connector);
    let sessions = "SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE '% #%'";
    eventually("it has reported", || postgres.ask(sessions) == "0\n");
    let read = postgres
        .ask("SELECT sum(idx_tup_read) FROM pg_stat_user_indexes WHERE relname IN ('movements', 'watched')");
    assert!(read.trim().parse::<u64>().unwrap() < 50_000, "{read}");
}

#[test]
fn nothing_is_filed_or_served_while_a_restore_fills_the_movements() {
    let (folder, postgres, receiver) = (Folder::new(), Postgres::start(), Receiver::taking(0));
    let _localnet = folder.localnet(1);
    let connector = watching_bob(
        &folder,
        &format!("--from 1 --database {} {}", postgres.url, receiver.options),
    );
    pay(&folder, BOB, "1");
    wait_for(&connector, &["1.00"]);
    postgres.ask("CREATE TABLE backup AS TABLE movements; TRUNCATE movements; ALTER TABLE movements DROP CONSTRAINT movements_pkey");
    receiver.most_bytes.store(usize::MAX, Relaxed);
    pay(&folder, BOB, "2");
    assert_eq!(connector.call("movements", None).0, 503);
    assert_eq!(postgres.ask("SELECT count(*) FROM movements"), "0\n");
    postgres
        .ask("INSERT INTO movements TABLE backup; ALTER TABLE movements ADD PRIMARY KEY (number)");
    receiver.wait_for(&["1.00", "2.00"]);
}

#[test]
fn a_database_that_goes_back_on_a_quiet_ledger_is_filled_again() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    let connector = watching_bob(&folder, &format!("--from 1 --database {}", postgres.url));
    let restore = postgres.back_up();
    pay(&folder, BOB, "1");
    wait_for(&connector, &["1.00"]);
    restore("--single-transaction");
    wait_for(&connector, &["1.00"]);
}

#[test]
fn each_webhook_of_a_shared_database_gets_every_credit() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    let [up, down] = [usize::MAX, 0].map(Receiver::taking);
    let connectors = [&up, &down].map(|it| {
        Connector::start(
            &folder,
            &format!("--from 1 {NOTARY} --database {} {}", postgres.url, it.options),
        )
    });
    watch(&folder, &connectors[0], BOB);
    pay(&folder, BOB, "1");
    up.wait_for(&["1.00"]);
    pay(&folder, BOB, "2");
    up.wait_for(&["1.00", "2.00"]);
    down.most_bytes.store(usize::MAX, Relaxed);
    down.wait_for(&["1.00", "2.00"]);
}

#[test]
fn a_page_shrinks_until_the_receiver_takes_it() {
    let (folder, receiver) = (Folder::new(), Receiver::taking(0));
    let _localnet = folder.localnet(1);
    let connector = watching_bob(&folder, &format!("--from 1 {}", receiver.options));
    let memo = format!("--memo {}", "a".repeat(4000));
    (0..3).for_each(|_| drop(pay(&folder, BOB, &format!("1 {memo}"))));
    // Both credits of this settlement lie in one row.
    let leg = format!("--leg {ALICE} {BOB} 2 USD");
    let draft = format!("draft {leg} {leg} --resolver {ALICE} --expires-in 1h {memo} --out hold");
    for step in [draft, format!("sign hold --key {ALICE} --yes")] {
        folder.run(&format!("--json payment {step}")).json(0);
    }
    let hold = folder.run("--json submit hold").json(0);
    folder
        .run(&format!("--json settle {} --key {ALICE} --yes", hold["id"].as_str().unwrap()))
        .json(0);
    let credits = ["1.00", "1.00", "1.00", "2.00", "2.00"];
    wait_for(&connector, &credits);
    let error = || connector.call("status", None).1["webhook"]["error"].take();
    eventually("it reports the failure", || error().as_str().is_some_and(|it| it.contains("413")));
    receiver.most_bytes.store(6000, Relaxed);
    receiver.wait_for(&credits);
    eventually("it reports none", || error().is_null());
}

#[test]
fn among_several_payees_only_the_one_that_the_memo_names_has_the_customer() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let middle = "localnet/wallets/provider.key";
    let connector =
        Connector::start(&folder, &format!("--from 1 {}", watching(&folder, &[middle, CAROL])));
    // Alice pays 9 USD to the wallet in the middle. Then: who pays Carol what, and who the payee is.
    for (payer, amounts, payee) in [
        (middle, &["2 MXN"][..], CAROL),
        (middle, &["2 MXN"], middle),
        (middle, &["2 USD"], middle),
        (middle, &["3 USD"; 3], CAROL),
        (ALICE, &["2 USD"], middle),
    ] {
        let payee = folder.wallet(payee).id().to_string();
        let legs =
            String::from_iter(amounts.iter().map(|it| format!(" --leg {payer} {CAROL} {it}")));
        for (words, named) in [(format!("at:{payee} rent"), Some(payee)), ("rent".into(), None)] {
            let draft =
                format!("payment draft --leg {ALICE} {middle} 9 USD {legs} --out order --memo");
            Finished::of(
                folder.command(&format!("--json {draft}")).arg(format!("customer:007-84 {words}")),
            )
            .json(0);
            for key in BTreeSet::from([ALICE, payer]) {
                folder.run(&format!("--json payment sign order --key {key} --yes")).json(0);
            }
            let after = format!("after={}", connector.call("status", None).1["after"]);
            folder.run("--json submit order").json(0);
            shell(&folder, "rm order");
            eventually("it is filed", || !connector.movements(&after).is_empty());
            let movements = connector.movements(&after);
            assert_eq!(movements.len(), 1 + amounts.len() * if payer == middle { 2 } else { 1 });
            for it in movements {
                let paid = &it[if it["side"] == "credit" { "wallet" } else { "counterparty" }];
                // Nothing tells several legs to one wallet apart.
                let customer =
                    (paid.as_str() == named.as_deref() && amounts.len() == 1).then_some("007");
                assert_eq!(it["customer"].as_str(), customer, "{it}");
            }
        }
    }
}

#[test]
fn a_holds_own_terms_say_whose_customer_its_settlement_pays() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let connector = Connector::start(&folder, &format!("--from 1 {}", watching(&folder, &[CAROL])));
    let (alice, [bob, carol]) =
        (folder.wallet(ALICE), [BOB, CAROL].map(|it| folder.wallet(it).id()));
    Runtime::new().unwrap().block_on(async {
        let (client, from) = (folder.client(), alice.id());
        let submit = async |action| {
            let order = client.order_for(vec![Signatory::first_key_of(from)], action).await;
            let order = Order { memo: "customer:007-84 leg:1".into(), ..order }.unsigned().unwrap();
            client.submit(alice.cosign(&order).unwrap()).await.unwrap().entry().id
        };
        for first in [bob, carol] {
            let legs =
                [first, carol].map(|to| Leg { from, to, currency: Currency::USD, amount: 200 });
            let expiry = client.now().await + HoldTerms::MAX_LIFE / 2;
            let terms = HoldTerms { legs: legs.into(), resolver: from, expiry, lock: None };
            let hold = submit(Action::Hold { terms: terms.clone().into() }).await;
            let settle =
                Action::Settle { terms: terms.into(), hold, amounts: vec![0, 200], secret: None };
            submit(settle).await;
        }
    });
    wait_for(&connector, &["2.00", "2.00"]);
    let customers = connector.movements("").into_iter().map(|it| it["customer"].clone());
    assert_eq!(Value::from_iter(customers), json!([null, "007"]));
}

#[test]
fn a_backup_from_before_the_upgrade_is_migrated_under_a_running_connector() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    let (tables, network) =
        (include_str!("../../../connector/src/schema/1.sql"), folder.genesis().network());
    postgres.ask(&format!("; {tables} INSERT INTO feed VALUES (1, '{network}', 1)"));
    let restore = postgres.back_up();
    let connector = Connector::start(&folder, &format!("{NOTARY} --database {}", postgres.url));
    restore("--exit-on-error");
    eventually("it is migrated again", || !postgres.ask("SELECT steps FROM feed").is_empty());
    watch(&folder, &connector, BOB);
    pay(&folder, BOB, "1");
    wait_for(&connector, &["1.00"]);
    restore("--exit-on-error");
    pay(&folder, BOB, "2");
    wait_for(&connector, &["1.00", "2.00"]);
}

#[test]
fn a_migration_does_not_read_all_movements_for_each_idle_wallet() {
    let (postgres, steps) =
        (Postgres::start(), concat!(env!("CARGO_MANIFEST_DIR"), "/../connector/src/schema"));
    let step = |name| std::fs::read_to_string(format!("{steps}/{name}.sql")).unwrap();
    postgres.ask(&format!(
        "; {} INSERT INTO feed VALUES (1, '', 9000); \
        INSERT INTO watched SELECT n, 'w' || n FROM generate_series(1, 2000) AS n; \
        INSERT INTO movements SELECT 16 * n + 2, 'w2000', '', '' FROM generate_series(1, 3000) AS n; ANALYZE",
        step("1")
    ));
    let count = "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_xact_user_tables WHERE relname = 'movements'";
    let read =
        postgres.ask(&format!("; {} {count}", ["../postgres", "13", "15"].map(step).concat()));
    assert!(read.lines().last().unwrap().parse::<u64>().unwrap() < 30_000, "{read}");
    assert_eq!(postgres.ask("SELECT DISTINCT since FROM watched"), "1\n");
}

#[test]
fn a_backup_that_sqlite_restores_is_migrated_under_a_running_connector() {
    let folder = Folder::new();
    let (_localnet, connector) = (folder.localnet(1), watching_bob(&folder, "--from 1"));
    let (tables, network) =
        (include_str!("../../../connector/src/schema/1.sql"), folder.genesis().network());
    folder.write("old.sql", format!("{tables} INSERT INTO feed VALUES (1, '{network}', 1, 0, 0)"));
    let script = "from sqlite3 import connect; old = connect('old.db'); \
        old.executescript(open('old.sql').read()); old.backup(connect('connector.db'))";
    shell(&folder, &format!("python3 -c \"{script}\""));
    pay(&folder, BOB, "1");
    wait_for(&connector, &["1.00"]);
}

#[test]
fn any_memo_is_filed_in_a_database_that_is_not_in_utf_8() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    postgres.ask("CREATE DATABASE postgres1 ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0");
    let connector = watching_bob(&folder, &format!("--from 1 --database {}1", postgres.url));
    pay(&folder, BOB, r"1 --memo Zürich\€😀");
    wait_for(&connector, &["1.00"]);
    assert_eq!(connector.movements("")[0]["memo"], r"Zürich\€😀");
}

#[test]
fn a_start_waits_for_no_vacuum() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    let options = format!("--from 1 --database {}", postgres.url);
    drop(Connector::start(&folder, &options));
    let holder = "FROM pg_locks WHERE relation = 'movements'::regclass AND mode = 'ShareUpdateExclusiveLock'";
    std::thread::scope(|scope| {
        scope.spawn(|| {
            postgres.ask("LOCK movements IN SHARE UPDATE EXCLUSIVE MODE; SELECT pg_sleep(60)")
        });
        eventually("the table is locked", || {
            !postgres.ask(&format!("SELECT 1 {holder}")).is_empty()
        });
        let _connector = Connector::start(&folder, &options);
        assert_eq!(postgres.ask(&format!("SELECT pg_cancel_backend(pid) {holder}")), "t\n");
    });
}

#[test]
fn only_a_new_database_needs_the_validators_to_confirm_its_first_position() {
    let folder = Folder::new();
    let localnet = folder.localnet(1);
    drop((Connector::start(&folder, "--from 1"), localnet));
    assert!(
        refusal(&folder, "--from 1000 --database sqlite:new?mode=rwc", &[])
            .contains("cannot tell whether")
    );
    assert_eq!(Connector::start(&folder, "--from 1").call("status", None).1["next_position"], 1);
}

#[test]
fn a_demand_for_tls_that_would_be_ignored_is_refused_and_shows_no_secret() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    for (query, variables, named) in [
        ("ssl=true", &[][..], "ssl is not"),
        ("channel_binding=require", &[], "channel_binding"),
        ("sslpassword=a-secret", &[], "sslpassword"),
        ("sslmode=require&sslrootcert=ca.crt", &[], "only sslmode=verify-full"),
        ("sslmode=verify-ca", &[], "only sslmode=verify-full"),
        ("", &[("PGSSLROOTCERT", "ca.crt")], "only sslmode=verify-full"),
        ("", &[("PGCHANNELBINDING", "require")], "PGCHANNELBINDING"),
        ("", &[("PGSSLMODE", "verify_full")], "verify_full"),
    ] {
        let errors = refusal(&folder, &format!("--database {}?{query}", postgres.url), variables);
        assert!(errors.contains(named) && !errors.contains("a-secret"), "{errors}");
    }
    Connector::start(
        &folder,
        &format!("--database {}?connect_timeout=5&channel_binding=prefer", postgres.url),
    );
}

/// That build has paid and posted OLD-1, and has paid and only filed OLD-2.
#[test]
fn a_database_of_b1e7e849_carries_on() {
    let (_turn, folder) = (take_turn(6700), unpack("b1e7e849-connector"));
    let (_localnet, receiver) = (folder.localnet(4), Receiver::taking(usize::MAX));
    let connector = upgraded(&folder, &format!("--trust-wal --key {ALICE} {}", receiver.options));
    let order = |key, amount| {
        let body = json!({ "to": folder.wallet(BOB).id(), "amount": amount, "currency": "USD" });
        connector.order("payments", key, body).1["position"].take()
    };
    assert_eq!([order("OLD-1", "1"), order("OLD-2", "2")], [1, 2]);
    assert!(order("NEW", "3").is_u64());
    // Alice is the connector's own, so she is watched from the upgrade on.
    wait_for(&connector, &["1.00", "2.00", "3.00", "3.00"]);
    receiver.wait_for(&["2.00", "3.00"]);
    connector.call("watched", Some(json!({ "wallets": [folder.wallet(BOB).id()], "from": 0 })));
    wait_for(&connector, &["25.00", "1.00", "2.00", "3.00", "3.00"]);
}

/// Nothing in that log shows whether the file beside it is a backup.
#[test]
fn a_log_of_b1e7e849_is_not_laid_over_a_file_without_the_operators_word() {
    let (_turn, folder) = (take_turn(6700), unpack("b1e7e849-connector"));
    let _localnet = folder.localnet(4);
    let files =
        || ["connector.db", "connector.db-wal"].map(|it| std::fs::read(folder.path(it)).unwrap());
    let before = files();
    let errors = refusal(&folder, "", &[]);
    assert!(errors.contains("connector.db-wal") && errors.contains("--trust-wal"), "{errors}");
    assert!(files() == before);
    drop(upgraded(&folder, "--trust-wal"));
    wait_for(&Connector::start(&folder, ""), &["1.00", "2.00"]);
}

/// Bob was paid 25.00 before that build watched him.
#[test]
fn a_feed_that_goes_back_files_nothing_from_before_an_old_wallet_was_watched() {
    let (_turn, folder) = (take_turn(6700), unpack("b1e7e849-connector"));
    let (_localnet, connector) =
        (folder.localnet(4), upgraded(&folder, &format!("--trust-wal {NOTARY}")));
    let body = json!({ "wallets": [folder.wallet(CAROL).id()], "from": 0 });
    assert_eq!(connector.call("watched", Some(body)).0, 200);
    pay(&folder, BOB, "3");
    wait_for(&connector, &["1.00", "2.00", "3.00"]);
}

#[test]
fn a_migrated_database_that_is_lost_gets_its_earlier_credits_back() {
    let (_turn, folder) = (take_turn(6700), unpack("b1e7e849-connector"));
    let (_localnet, connector) = (folder.localnet(4), upgraded(&folder, "--trust-wal"));
    pay(&folder, BOB, "3");
    wait_for(&connector, &["1.00", "2.00", "3.00"]);
    drop(connector);
    shell(&folder, "rm connector.db*");
    wait_for(&Connector::start(&folder, "--from 1"), &["1.00", "2.00", "3.00"]);
}
