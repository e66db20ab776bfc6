//! A connector whose clock and the ledger's time differ.

use std::process::Command;
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use crate::connector::Connector;
use crate::feed::network_that_can_accept_a_loss;
use crate::harness::{ALICE, BOB, Folder, eventually};

/// A library that puts a program's clock 10 s ahead.
const FAST_CLOCK: &str = r#"
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += 10;
    return result;
}
"#;

fn time_in(answer: &Value) -> SystemTime {
    humantime::parse_rfc3339(answer["time"].as_str().unwrap()).unwrap()
}

#[test]
fn a_fast_clock_releases_no_hold_before_its_expiry() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    folder.write("fast.c", FAST_CLOCK);
    let mut compiler = Command::new("cc");
    compiler.current_dir(folder.path("")).args(["-shared", "-fPIC", "fast.c", "-o", "fast.so"]);
    assert!(compiler.status().unwrap().success());
    let options = format!("--from 1 --key {ALICE} --release-expired-holds");
    let connector = Connector::spawn(&folder, &options, |command| {
        command.env("LD_PRELOAD", folder.path("fast.so"));
    });
    connector.wait_for_status(200);
    let earliest = SystemTime::now() + Duration::from_secs(12);
    let terms = format!("--to {BOB} --amount 1 --resolver {ALICE} --expires-in 12s");
    folder.run(&format!("--json hold --from {ALICE} {terms}")).json(0);
    eventually("it is released", || connector.movements("").len() == 2);
    // A block's date is in whole milliseconds of a clock that may step.
    assert!(time_in(&connector.movements("")[1]) + Duration::from_secs(1) >= earliest);
}

#[test]
fn balances_have_a_true_date_while_the_ledgers_time_is_ahead() {
    let folder = Folder::new();
    let (localnet, lose) = network_that_can_accept_a_loss(&folder);
    let _localnet = lose(localnet);
    let connector = Connector::start(&folder, &format!("--key {ALICE}"));
    let mut answer = (0, json!({}));
    eventually("it has the balances", || {
        answer = connector.call("balances", None);
        answer.0 == 200
    });
    assert!(time_in(&answer.1) < SystemTime::now() + Duration::from_secs(5), "{answer:?}");
}
