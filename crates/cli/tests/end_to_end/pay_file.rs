//! `tidewater pay-file`.

use std::process::Stdio;
use std::time::Duration;

use crate::harness::{ALICE, BOB, Finished, Folder, Process};

fn arguments(options: &str) -> String {
    format!("--json pay-file pay.csv --from {ALICE} --results out.csv {options}")
}

/// `@` stands for Bob's address.
pub fn pay(folder: &Folder, text: &str, options: &str) -> Finished {
    folder.write("pay.csv", text.replace('@', &folder.wallet(BOB).id().to_string()));
    folder.run(&arguments(options))
}

pub fn balance(folder: &Folder) -> u64 {
    let balance = folder.run(&format!("--json balance {BOB}")).json(0);
    balance["statement"]["amount"].as_str().unwrap().parse().unwrap()
}

/// The option that a refusal tells the user to add.
#[track_caller]
pub fn word(refusal: &Finished) -> String {
    refusal.assert_fails_with("add --new");
    refusal.errors.rsplit("add ").next().unwrap().split('"').next().unwrap().into()
}

#[test]
fn each_row_is_paid_once_across_kills_a_spreadsheet_and_a_lost_outbox() {
    let folder = Folder::new();
    let localnet = folder.localnet(1);
    let before = balance(&folder);
    let rows: String = (1..=600).map(|row| format!("@,0.01,{row:06}\n")).collect();
    let text = format!("to,amount,reference\n{rows}@,0.01,12345678901234567\n@,0.01,NÓMINA\n");
    let text = text.replace("000001", "1-2").replace("000002", "=1+1;-A");
    assert_eq!(pay(&folder, &text, "--dry-run").json(0)["total"]["USD"], "6.02");
    assert_eq!((balance(&folder), folder.path("out.csv").exists()), (before, false));
    for round in 1..=8 {
        let _run = Process(folder.command(&arguments("")).stdout(Stdio::null()).spawn().unwrap());
        std::thread::sleep(Duration::from_millis(50 * round));
    }
    assert_eq!(pay(&folder, &text, "").json(0)["applied"], 602);
    let results = folder.read("out.csv");
    assert_eq!(results.matches(",0.01,USD,applied,,").count(), 602);
    assert!(results.contains("\n3,'=1+1;'-A,"));
    let changed = text.replace("0.01,000009", "0.02,000009") + "@,1,NEW";
    pay(&folder, &changed, "--outbox lost").assert_fails_with("row 10: 000009 has been paid with");
    assert_eq!(pay(&folder, &text, "--outbox new").json(0)["paid_before"], 602);
    assert_eq!(folder.read("out.csv"), results);

    for (old, new, fault) in [
        ("1-2", "2-Jan", "row 2: the reference 2-Jan could be 1-2"),
        ("000123", "123", "row 124: the reference 123 could be 000123"),
        ("12345678901234567", "12345678901234500", "row 602: the reference"),
        (
            "0.01,NÓMINA",
            "0.02,NÓMINA\n@,1,NEW",
            "row 603: NÓMINA has been paid with other contents",
        ),
    ] {
        pay(&folder, &text.replace(old, new), "").assert_fails_with(fault);
    }
    folder
        .run(&format!("--json send --from {ALICE} --to {BOB} --amount 0.01 --reference 000007"))
        .json(0);
    assert_eq!(pay(&folder, "to,amount,reference\n@,0.01,000007 ", "").json(0)["paid_before"], 1);
    assert_eq!(balance(&folder), before + 602);

    let stranger = tidewater_protocol::WalletKey::from_seed(&[9; 32]).id();
    let text = format!("to,amount,reference\n{stranger},0.01,A\n@,1,B");
    assert_eq!(pay(&folder, &text, "").json(3)["applied"], 1);
    assert!(folder.read("out.csv").contains("rejected,below_reserve"));
    folder.run(&arguments("").replace("out.csv", "pay.csv")).assert_fails_with("something else");

    drop(localnet);
    for options in ["", "--outbox newer"] {
        let run = folder.run(&arguments(options));
        assert_eq!(run.code, 6, "a script must run it again: {}", run.errors);
    }
}

#[test]
fn a_respelled_reference_is_refused_without_the_outbox_too() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let before = balance(&folder);
    let run = |references: &str, options: &str| {
        let rows: String = references.split(' ').map(|it| format!("@,0.01,{it}\n")).collect();
        pay(&folder, &format!("to,amount,reference\n{rows}"), options)
    };
    assert_eq!(run("FIRST", "--outbox restored").json(0)["applied"], 1);
    let original = "000123 1-2 12345678901234567";
    assert_eq!(run(original, "").json(0)["applied"], 3);
    let send = format!("--json send --from {ALICE} --to {BOB} --amount 0.01 --reference 007");
    folder.run(&send).json(0);

    for (outbox, next) in [("--outbox lost", "124"), ("--outbox restored", "125")] {
        for _ in 0..2 {
            run("A 12345678901234500", outbox)
                .assert_fails_with("row 3: the reference 12345678901234500 could be");
        }
        let sure = format!("{outbox} --new");
        run("A 123", &sure).assert_fails_with("row 3: the reference 123 could be 000123");
        run("2-Jan", &sure).assert_fails_with("2-Jan could be");
        let confirmed = || format!("{outbox} {}", word(&run(next, outbox)));
        assert_eq!(run(next, &format!("{} --dry-run", confirmed())).json(0)["paid_before"], 0);
        assert_eq!(run(original, &format!("{outbox} --dry-run")).json(0)["paid_before"], 3);
        run("12345678901234500", &sure).assert_fails_with("could be 12345678901234567");
        assert_eq!(run(next, &confirmed()).json(0)["applied"], 1);
    }
    run("7", "").assert_fails_with("7 could be 007");
    assert_eq!(balance(&folder), before + 7);

    // This outbox keeps the spelling 42, but no order for it, as after a kill between the two.
    folder.run("--json wallet new dave.key").json(0);
    let dave = folder.wallet("dave.key").id();
    let file = |cells| format!("to,amount,reference,memo\n{dave},0.01,{cells}\n");
    let keep = "import glob, sqlite3\n\
        sqlite3.connect(glob.glob('localnet/outbox/*.db')[0]).executescript('INSERT INTO spellings VALUES (0, 42)')";
    let mut python = std::process::Command::new("python3");
    assert!(python.args(["-c", keep]).current_dir(folder.path("")).status().unwrap().success());
    folder.run(&format!("--json send --from {ALICE} --to dave.key --amount 5")).json(0);
    assert_eq!(pay(&folder, &file("0042,"), "--outbox lost").json(0)["applied"], 1);
    pay(&folder, &file("42,"), "").assert_fails_with("42 could be 0042");
    // A row that is paid stops no file, whatever has been paid since.
    folder.run(&send.replace("007", "0123")).json(0);
    assert_eq!(run("000123 LAST", "--outbox lost").json(0)["paid_before"], 1);
}

#[test]
fn it_reads_what_spreadsheets_save_and_names_the_row_that_it_refuses() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let before = balance(&folder);
    for (text, options) in [
        ("\u{feff}Payroll, May;;\r\n;;\r\nReference; To ;AMOUNT\r\nA;@;1.250,50\r\n\r\n;;\r\n", ""),
        ("to\tamount\treference\tname\r@\t1\u{a0}250,5\tA\tBob\r", "--ignore Name"),
        ("to,amount,reference,currency,memo,\n@,\"1,250.500\",A,usd,\"a,\nb\",", ""),
        ("sep=;\nto;amount;reference\n@;1.250;A\n@;0,5;B", "--decimal comma"),
    ] {
        let summary = pay(&folder, text, &format!("--dry-run {options}")).json(0);
        assert_eq!(summary["total"]["USD"], "1250.50", "{text}");
    }
    for (text, fault) in [
        ("", "it is empty"),
        ("to,amount,reference\n,,\n", "no payments"),
        ("A,@,1", "no row names the columns"),
        ("@,1,A\nto,amount,reference\n@,1,B", "row 1: it has an address"),
        ("to,amount,reference,curency\n@,1,A,MXN", "row 1: the column"),
        ("to,amount,reference,currency\n@,1,A,", "row 2: its `currency` is empty"),
        (
            "to;amount;reference\n@;1;A\n\n@;1.250;B",
            "row 4: the amount 1.250 could be 1.25 or 1250",
        ),
        ("to;amount;reference\n@;1,5;A\n@;1.5;B", "row 3: the amount 1.5 has another decimal mark"),
        ("to,reference,amount\n@,A,1,50", "row 2: the amount could be 1 or 1,50"),
        ("to,reference,amount,memo\n@,A,1,250.50", "row 2: the amount could be"),
        ("to,amount,reference\n@,-1,A", "row 2: the amount"),
        ("to,amount,reference\n@,0.001,A", "row 2: 0.001 is not an amount"),
        ("to,amount,reference\n@,0,A", "row 2: "),
        ("to,amount,reference\n@,1,A\n@,2,A", "row 3: row 2 has the same reference"),
        ("to,amount,reference\n@,1,1.23457E+11", "row 2: a spreadsheet has rounded"),
        ("to,amount,reference,memo\n@,1,A,\"open\n@,1,B,", "row 2: a quote"),
        ("to,amount,reference\n@,1,A\nTotal,1,", "row 3: its `reference` is empty"),
        ("to,amount,reference\n@,1,A\n@,9000000000,B", "need 9000000001.00 USD"),
    ] {
        pay(&folder, text, "").assert_fails_with(fault);
    }
    assert_eq!(balance(&folder), before);
}
