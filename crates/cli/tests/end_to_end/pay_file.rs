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

#[test]
fn each_row_is_paid_once_across_kills_a_spreadsheet_and_a_lost_outbox() {
    let folder = Folder::new();
    let localnet = folder.localnet(1);
    let before = balance(&folder);
    let rows: String = (1..=600).map(|row| format!("@,0.01,{row:06}\n")).collect();
    let text = format!("to,amount,reference\n{rows}@,0.01,12345678901234567\n@,0.01,NÓMINA\n");
    let text = text.replace("000001", "1-2").replace("000002", "=1+1;-A");
    let run = "--run A --count 602 --total 6.02";
    assert_eq!(pay(&folder, &text, "--dry-run").json(0)["total"]["USD"], "6.02");
    assert_eq!((balance(&folder), folder.path("out.csv").exists()), (before, false));
    for round in 1..=8 {
        let _run = Process(folder.command(&arguments(run)).stdout(Stdio::null()).spawn().unwrap());
        std::thread::sleep(Duration::from_millis(50 * round));
    }
    assert_eq!(pay(&folder, &text, run).json(0)["applied"], 602);
    let results = folder.read("out.csv");
    assert_eq!(results.matches(",0.01,USD,applied,,").count(), 602);
    assert!(results.contains("\n3,'=1+1;'-A,"));
    let changed = text.replace("0.01,000009", "0.02,000009") + "@,1,NEW";
    pay(&folder, &changed, "--outbox lost --run B")
        .assert_fails_with("row 10: 000009 has been paid with");
    assert_eq!(pay(&folder, &text, "--outbox new --run A").json(0)["paid_before"], 602);
    assert_eq!(folder.read("out.csv"), results);

    let changed = text.replace("0.01,NÓMINA", "0.02,NÓMINA\n@,1,NEW");
    pay(&folder, &changed, "--run B --count 1 --total 1")
        .assert_fails_with("row 603: NÓMINA has been paid with other contents");
    folder
        .run(&format!("--json send --from {ALICE} --to {BOB} --amount 0.01 --reference 000007"))
        .json(0);
    assert_eq!(
        pay(&folder, "to,amount,reference\n@,0.01,000007 ", "--run B").json(0)["paid_before"],
        1
    );
    assert_eq!(balance(&folder), before + 602);

    let stranger = tidewater_protocol::WalletKey::from_seed(&[9; 32]).id();
    let text = format!("to,amount,reference\n{stranger},0.01,A\n@,1,B");
    assert_eq!(pay(&folder, &text, "--run C --count 2 --total 1.01").json(3)["applied"], 1);
    assert!(folder.read("out.csv").contains("rejected,below_reserve"));
    folder
        .run(&arguments("--run C").replace("out.csv", "pay.csv"))
        .assert_fails_with("something else");

    drop(localnet);
    for options in ["--run C", "--run C --outbox newer"] {
        let run = folder.run(&arguments(options));
        assert_eq!(run.code, 6, "a script must run it again: {}", run.errors);
    }
}

#[test]
fn pay_file_reads_what_spreadsheets_save_and_names_the_row_that_it_refuses() {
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
        ("to,reference,amount\n@,A,1,50", "row 2: it has 4 cells"),
        ("to,reference,amount,memo\n@,A,1", "row 2: it has 3 cells"),
        ("to,reference,amount,\n@,A,1,50", "is in column 4, which has no name"),
        ("to,amount,reference\n@,-1,A", "row 2: the amount"),
        ("to,amount,reference\n@,0.001,A", "row 2: 0.001 is not an amount"),
        ("to,amount,reference\n@,0,A", "row 2: "),
        ("to,amount,reference\n@,1,A\n@,2,A", "row 3: row 2 has the same reference"),
        ("to,amount,reference\n@,1,1.23457E+11", "row 2: a spreadsheet has rounded"),
        ("to,amount,reference,memo\n@,1,A,\"open\n@,1,B,", "row 2: a quote"),
        ("to,amount,reference\n@,1,A\nTotal,1,", "row 3: its `reference` is empty"),
        ("to,amount,reference\n@,1,A\n@,9000000000,B", "need 9000000001.00 USD"),
    ] {
        pay(&folder, text, "--run A --count 2 --total 9000000001").assert_fails_with(fault);
    }
    assert_eq!(balance(&folder), before);
}
