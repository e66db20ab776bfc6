//! The connector as a service: its log, its signals, its callers' connections, and its lag.

use std::fs::File;
use std::io::Write;
use std::net::TcpStream;
use std::process::{Command, Stdio};

use serde_json::json;

use crate::connector::{Connector, TOKEN};
use crate::feed::{pay, refusal, watching};
use crate::harness::{ALICE, BOB, Finished, Folder, Process, curl, eventually, free_ports, signal};
use crate::postgres::Postgres;
use crate::process::stuck_log;

fn assert_pays(folder: &Folder, connector: &Connector, key: &str) {
    let body = json!({ "to": folder.wallet(BOB).id(), "amount": "1", "currency": "USD" });
    assert_eq!(connector.order("payments", key, body).1["status"], "applied");
}

fn exit_code(process: &mut Process) -> Option<i32> {
    eventually("it has ended", || process.0.try_wait().unwrap().is_some());
    process.0.wait().unwrap().code()
}

fn assert_pays_after_a_warning(output: impl Into<Stdio>, log: impl Into<Stdio>) {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let webhook =
        format!("--webhook http://127.0.0.1:{} --webhook-secret {}", free_ports(), "A".repeat(32));
    let mut connector = Connector::spawn(&folder, &format!("--key {ALICE} {webhook}"), |command| {
        command.stdout(output).stderr(log);
    });
    connector.wait_for_status(200);
    assert_pays(&folder, &connector, "BEFORE");
    eventually("the webhook has failed", || connector.status().1["webhook"]["error"].is_string());
    signal("HUP", connector.process.0.id().into());
    assert_pays(&folder, &connector, "AFTER");
    signal("INT", connector.process.0.id().into());
    assert_eq!(exit_code(&mut connector.process), Some(0));
}

#[test]
fn a_log_on_a_full_disk_stops_nothing() {
    let full = || File::create("/dev/full").unwrap();
    assert_pays_after_a_warning(full(), full());
}

#[test]
fn a_log_that_nobody_reads_stops_nothing() {
    let (log, _reader) = stuck_log();
    assert_pays_after_a_warning(log.try_clone().unwrap(), log);
}

#[test]
fn a_connector_that_fails_exits_although_nobody_reads_why() {
    let (folder, (log, _reader)) = (Folder::new(), stuck_log());
    let mut connector = Connector::spawn(&folder, "", |command| _ = command.stderr(log));
    assert_eq!(exit_code(&mut connector.process), Some(1));
}

#[test]
fn silent_callers_cannot_use_up_the_open_files() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let connector = Connector::spawn(&folder, &format!("--key {ALICE}"), |command| {
        let mut limited = Command::new("sh");
        limited.args(["-c", r#"ulimit -n 200 && ulimit -Sn 20 && exec "$@""#, "sh"]);
        limited.arg(command.get_program()).args(command.get_args());
        limited.env_clear().env("TIDEWATER_API_TOKEN", TOKEN).current_dir(folder.path(""));
        limited.stdout(Stdio::null());
        *command = limited;
    });
    connector.wait_for_status(200);
    let call = |_| {
        let mut caller = TcpStream::connect(connector.url.trim_start_matches("http://")).unwrap();
        caller.write_all(b"GET /v1/status HTTP/1.1\r\n\r\n").unwrap();
        caller
    };
    let _silent = Vec::from_iter((0..250).map(call));
    connector.wait_for_status(200);
    assert_pays(&folder, &connector, "AFTER");
}

#[test]
fn secrets_may_end_in_a_line_break_and_a_token_may_not_hold_one() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let options = format!("--webhook http://127.0.0.1:{}", free_ports());
    let connector = Connector::spawn(&folder, &options, |command| {
        command.env("TIDEWATER_API_TOKEN", format!("{TOKEN}\r\n"));
        command.env("TIDEWATER_WEBHOOK_SECRET", "A".repeat(32) + "\n");
        command.env("TIDEWATER_DATABASE", "sqlite:named.db?mode=rwc\n");
    });
    connector.wait_for_status(200);
    let mut command = folder.command("connect");
    let refused = Finished::of(command.env("TIDEWATER_API_TOKEN", format!("{TOKEN}\n{TOKEN}")));
    refused.assert_fails_with("has a line break");
    assert!(refusal(&folder, "--database-connections 0", &[]).contains("zero"));
}

/// Nothing fails, so only the lag can tell.
#[test]
fn a_feed_that_is_only_slow_says_that_it_is_behind() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    let options = format!("{} --database {}", watching(&folder, &[BOB]), postgres.url);
    let connector = Connector::start(&folder, &options);
    let is_ready = || curl(&format!("{}/ready", connector.url), &[], None).0 == 200;
    eventually("it is up to date", || connector.status().1["lag_ms"] == 0 && is_ready());

    // Each attempt to file then looks as if another copy had come first.
    postgres.ask(
        "CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS \
        'BEGIN PERFORM pg_sleep(0.5); RETURN NULL; END'; \
        CREATE TRIGGER slow BEFORE UPDATE OF next_position ON feed FOR EACH ROW EXECUTE FUNCTION slow()",
    );
    pay(&folder, BOB, "1");
    eventually("it knows its lag", || connector.status().1["lag_ms"].as_u64() > Some(10_000));
    assert!(!is_ready());
    connector.wait_for_status(503);
    let message = connector.status().1["message"].to_string();
    assert!(message.contains("s behind the ledger") && message.contains("--token"), "{message}");

    let page = Finished::of(Command::new("curl").args([
        "--noproxy",
        "*",
        &format!("{}/metrics", connector.url),
    ]))
    .output;
    assert!(page.contains("tidewater_connector_ready 0"), "{page}");
    assert!(page.contains(r#"_calls_total{path="/v1/status",status="503"}"#), "{page}");
    let alerts = include_str!("../../../../deploy/connector-alerts.yml");
    let words = alerts.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    for metric in words.filter(|it| it.starts_with("tidewater_")) {
        assert!(page.contains(&format!("\n{metric}")), "{metric} is not in {page}");
    }

    postgres.ask("DROP TRIGGER slow ON feed");
    eventually("it has caught up", || connector.status().1["lag_ms"] == 0 && is_ready());
    assert_eq!(connector.movements("").last().unwrap()["amount"], "1.00");
}

#[test]
fn a_call_whose_caller_gives_up_is_counted() {
    let folder = Folder::new();
    let localnet = folder.localnet(1);
    let connector = Connector::start(&folder, &format!("--key {ALICE}"));
    let get = |path: &str, seconds: &str| {
        let options =
            ["--silent", "--noproxy", "*", "--oauth2-bearer", TOKEN, "--max-time", seconds];
        Finished::of(Command::new("curl").args(options).arg(format!("{}{path}", connector.url)))
            .output
    };
    signal("STOP", localnet.validator_processes()[0]);
    eventually("it is counted", || {
        get("/v1/balances", "0.5");
        get("/metrics", "20").contains(r#"calls_total{path="/v1/balances",status="abandoned"}"#)
    });
    signal("CONT", localnet.validator_processes()[0]);
}

#[test]
fn a_stop_lets_the_open_calls_end_and_begins_no_other() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let gate = "grep -q OPEN m$$ && touch asked && for _ in $(seq 600); do test -e go && break; sleep 0.05; done";
    crate::connector_keys::outside_key(&folder, gate);
    let mut connector = Connector::start(&folder, "--key slow.key");
    std::thread::scope(|scope| {
        scope.spawn(|| assert_pays(&folder, &connector, "OPEN"));
        eventually("it is being signed", || folder.path("asked").exists());
        signal("TERM", connector.process.0.id().into());
        eventually("it has stopped taking calls", || connector.status().0 != 200);
        assert!(connector.status().1.to_string().contains("is stopping"));
        folder.write("go", "");
    });
    assert_eq!(exit_code(&mut connector.process), Some(0));
}

#[test]
fn a_connector_starts_after_its_preferred_validator_has_left() {
    let folder = Folder::new();
    let _localnet = folder.localnet(4);
    let member = folder.genesis().validators[3].governance_key;
    crate::handovers::amend(&folder, "exit", "--remove validator-3", &crate::handovers::founders());
    let options = format!("--key {ALICE} --validator {member} --token its-token");
    assert_pays(&folder, &Connector::start(&folder, &options), "AFTER");
    let stranger = folder.wallet(BOB).id();
    folder.run(&format!("balance {BOB} --validator {stranger}")).assert_fails_with("has no member");
}
