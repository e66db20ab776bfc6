//! `tidewater pay-file` pays nothing unless a run's rows are those that its control totals describe.

use std::collections::BTreeSet;
use std::process::Command;

use crate::harness::{ALICE, BOB, Finished, Folder};
use crate::pay_file::{balance, pay};

const OTHER_ROWS: &str = "has been begun with other rows";

fn file(rows: &str) -> String {
    "to,amount,reference\n".to_owned()
        + &String::from_iter(rows.split('|').map(|it| format!("@,{it}\n")))
}

/// A payee with an account, whom no outbox has paid.
fn new_payee(folder: &Folder, name: usize) -> String {
    folder.run(&format!("--json wallet new {name}.key")).json(0);
    folder.run(&format!("--json send --from {ALICE} --to {name}.key --amount 5")).json(0);
    folder.wallet(&format!("{name}.key")).id().to_string()
}

#[test]
fn a_paid_file_that_is_respelled_and_corrected_is_refused_under_any_name() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let before = balance(&folder);
    let rows = |width: usize, new: &str| {
        let paid = (1..=40).map(|it| format!("1,{it:0width$}"));
        file(&Vec::from_iter(paid.chain(new.split_whitespace().map(Into::into))).join("|"))
    };
    pay(&folder, &rows(6, ""), "--run A --count 40 --total 40").json(0);
    let corrections = "2,X 2,Y 2,Z";
    for outbox in ["", "--outbox lost", "--outbox short --horizon 1s"] {
        let run = |options| pay(&folder, &rows(1, corrections), &format!("{options} {outbox}"));
        run("--run A --count 43 --total 46").assert_fails_with(OTHER_ROWS);
        for (options, fault) in [
            ("--run B --count 3 --total 6", "does not have 3 unpaid rows"),
            ("--run B --count 43 --total 6", "do not add up"),
            ("--run B", "needs --count and --total"),
        ] {
            let refusal = run(options);
            refusal.assert_fails_with(fault);
            let words = refusal.output + &refusal.errors;
            assert!(!words.contains("43") && !words.contains("46"), "{words}");
        }
    }
    assert_eq!(balance(&folder), before + 4000);
    // No refusal has used up that name.
    let summary = pay(&folder, &rows(6, corrections), "--run B --count 3 --total 6").json(0);
    assert_eq!((&summary["paid_before"], balance(&folder)), (&40.into(), before + 4600));
}

/// Each line of `respellings.txt` has a reference, and what some spreadsheet makes of it.
#[test]
fn no_respelling_is_paid_again() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let pairs = include_str!("respellings.txt").lines().map(|it| it.split_once(" > ").unwrap());
    let rows =
        |all: &[&str]| file(&Vec::from_iter(all.iter().map(|it| format!("1,\"{it}\""))).join("|"));
    let paid = Vec::from_iter(BTreeSet::from_iter(pairs.clone().map(|it| it.0)));
    pay(&folder, &rows(&paid), &format!("--run A --count {0} --total {0}", paid.len())).json(0);
    let before = balance(&folder);
    for (_, saved) in pairs.filter(|it| !paid.contains(&it.1)) {
        let run = pay(&folder, &rows(&[saved, "NEW"]), "--run B --count 1 --total 1");
        let is_named = ["1 unpaid rows", "has rounded"].iter().any(|it| run.errors.contains(it));
        assert!(run.code == 1 && is_named, "{saved}: {}", run.errors);
    }
    assert_eq!(balance(&folder), before);
}

#[test]
fn the_respelled_reference_of_a_settled_hold_is_not_paid_again() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let terms = format!("--amount 1 --resolver {ALICE} --expires-in 1h --reference 000777");
    let hold = folder.run(&format!("--json hold --from {ALICE} --to {BOB} {terms}")).json(0);
    folder.run(&format!("--json settle {} --key {ALICE}", hold["id"].as_str().unwrap())).json(0);
    let before = balance(&folder);
    pay(&folder, &file("1,777|2,NEW"), "--run A --count 1 --total 2")
        .assert_fails_with("unpaid rows");
    for row in ["1,000777", "1,777"] {
        pay(&folder, &file(row), "--run A --count 1 --total 1")
            .assert_fails_with("may have been paid");
    }
    assert_eq!(balance(&folder), before);
}

#[test]
fn the_respelled_reference_of_a_part_settlement_is_not_paid_again() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let terms = format!("--amount 5 --resolver {ALICE} --expires-in 1h");
    let hold = folder.run(&format!("--json hold --from {ALICE} --to {BOB} {terms}")).json(0);
    let part = format!("--key {ALICE} --amount 3 --reference 000123 --yes");
    folder.run(&format!("--json settle {} {part}", hold["id"].as_str().unwrap())).json(0);
    let before = balance(&folder);
    pay(&folder, &file("3,123"), "--run A --count 1 --total 3").assert_fails_with("as 000123");
    assert_eq!(balance(&folder), before);
}

#[test]
fn any_new_references_are_paid_and_a_run_resumes_in_any_order_of_its_rows() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    for (index, name) in ["Jan-27", "Feb-27", "2027-02-01", "007", "8"].into_iter().enumerate() {
        let options = format!("--run {name} --outbox {index} --count 2 --total 3");
        let rows = [format!("1,{name}"), format!("2,{name}-B")];
        assert_eq!(pay(&folder, &file(&rows.join("|")), &options).json(0)["paid_before"], 0);
        let sorted = file(&format!("{}|{}", rows[1], rows[0]));
        assert_eq!(pay(&folder, &sorted, &format!("--run {name}")).json(0)["paid_before"], 2);
    }
}

#[test]
fn each_currency_has_its_own_total() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let text = "to,amount,reference,currency\n@,1,A,USD\n@,2,B,MXN\n@,4,C,USD";
    folder.write(
        "pay.csv",
        text.replace('@', &folder.wallet("localnet/wallets/provider.key").id().to_string()),
    );
    let run = |totals: &str| {
        let words = "pay-file pay.csv --from localnet/wallets/provider.key --results out.csv";
        folder.run(&format!("--json {words} --run A --count 3 --total {totals}"))
    };
    for (totals, fault) in [
        ("7", "several currencies"),
        ("USD=5", "do not add up"),
        ("USD=2 --total MXN=5", "do not add up"),
        ("USD=5 --total USD=5", "twice"),
        ("USD=5,00", "not an amount"),
        ("EUR=5", "names no currency"),
    ] {
        run(totals).assert_fails_with(fault);
    }
    assert_eq!(run("usd=5.00 --total MXN=2").json(0)["applied"], 3);
}

#[test]
fn at_a_terminal_it_shows_the_unpaid_rows_and_asks_for_the_totals() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let before = balance(&folder);
    pay(&folder, &file("1.25,INV-A|2.50,INV-B"), "--dry-run").json(0);
    let typing = |answers: &str| {
        let script = "import os, pty, subprocess, sys; keys, terminal = pty.openpty(); \
            os.write(keys, sys.argv[1].encode()); sys.exit(subprocess.call(sys.argv[2:], stdin=terminal))";
        let mut python = Command::new("python3");
        python.current_dir(folder.path("")).args([
            "-c",
            script,
            answers,
            env!("CARGO_BIN_EXE_tidewater"),
        ]);
        Finished::of(python.args([
            "pay-file",
            "pay.csv",
            "--from",
            ALICE,
            "--results",
            "out.csv",
            "--run",
            "A",
        ]))
    };
    let refusal = typing("2\n3.50\n");
    refusal.assert_fails_with("row 3  INV-B  2.50 USD");
    assert!(!(refusal.output + &refusal.errors).contains("3.75"));
    assert_eq!(balance(&folder), before);
    assert_eq!((typing("2\n3.75\n").code, balance(&folder)), (0, before + 375));
}

type Spelling = fn(usize) -> String;

/// Starts a run for each spelling together, with an outbox each.
fn race(folder: &Folder, name: usize, spellings: [Spelling; 2]) -> [Finished; 2] {
    let bob = folder.wallet(BOB).id();
    std::thread::scope(|scope| {
        let runs = [0, 1].map(|run| {
            let rows = (101..=150).map(|it| format!("{bob},0.01,{}\n", spellings[run](it)));
            folder.write(
                &format!("{run}.csv"),
                "to,amount,reference\n".to_owned() + &String::from_iter(rows),
            );
            let options = format!("--from {ALICE} --results {run}.out --outbox {run} --run {name} --count 50 --total 0.50");
            scope.spawn(move || folder.run(&format!("pay-file {run}.csv {options}")))
        });
        runs.map(|it| it.join().unwrap())
    })
}

#[test]
fn of_two_spellings_at_once_only_one_is_paid() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let pairs: [[Spelling; 2]; 2] = [
        [|it| format!("{it:06}"), |it| it.to_string()],
        [|it| format!("INV-{it}0"), |it| format!("Inv-{it}0")],
    ];
    for (name, spellings) in pairs.into_iter().enumerate() {
        let before = balance(&folder);
        let mut runs = race(&folder, name, spellings);
        runs.sort_by_key(|it| it.code);
        assert_eq!((runs[0].code, balance(&folder)), (0, before + 50));
        runs[1].assert_fails_with(OTHER_ROWS);
    }
    let statement = folder.run(&format!("--json statement {ALICE}")).json(0);
    assert!(!statement.to_string().contains("pay-file"));
}

/// Typed rows in which a separator has split a cell, each with the amount that was meant.
const SPLIT_ROWS: &[(&str, &str)] = &[
    ("to,amount,reference,memo\n@,1,250.00,INV-1", "1250"),
    ("to,amount,reference,memo\n@,12,50,INV-2", "12.50"),
    ("to,amount,reference,memo,note\n@,1,250,000.00,INV-2", "1250000"),
    ("to,reference,amount,note\n@,INV-3,2,400.00", "2400"),
    ("to,reference,amount,memo\n@,INV-4,1 250,50", "1250.50"),
    ("to,reference,amount,memo\n@,INV-5,1,250.00 USD", "1250"),
    ("to,reference,amount,memo\n@,INV-5,1,250.00 usd", "1250"),
    ("to,reference,amount,memo\n@,INV-5,12,50 zł", "12.50"),
    ("to,reference,amount,memo\n@,INV-5,12,5 zł", "12.50"),
    ("to,reference,amount,memo\n@,INV-5,1,250.00 usd for Q1", "1250"),
    ("to,reference,memo,amount,note\n@,INV-6,orders 12,13,100.00", "100"),
    ("to,reference,amount,memo\n@,Rent Jan 15, 2027,950.00,", "950"),
    ("to,reference,amount,memo\n@,Rent Jan 15, 2027,\"950,00\",", "950"),
    ("to,reference,amount,memo\n@,Rent Jan 15, 2027,$950", "950"),
    ("to,reference,amount,memo\n@,Rent Jan 15, 2027,950.00 USD", "950"),
    ("to,reference,amount,memo\n@,Rent Jan 15, 2027,USD 950", "950"),
    ("to,reference,amount,memo\n@,Rent Jan 15, 2027,R$ 950", "950"),
    ("to,reference,amount,memo\n@,Rent Jan 15, 2027,$950.00 USD", "950"),
    ("to,reference,amount,memo\n@,Rent Jan 15, 2027,950 dollars", "950"),
    ("to,reference,amount,memo\n@,Rent Jan 15,2027,$950 USD", "950"),
    ("to,reference,amount,memo\n@, Rent Jan 15, 2027, pesos 950", "950"),
    ("to,reference,amount,memo\n@,Rent January,2027,pesos 950,", "950"),
    ("to,reference,amount,memo\n@,Rent January,2027,950.00 usd", "950"),
    ("to,reference,amount,memo\n@,Rent January,2027,Rs 950.00", "950"),
    ("to,reference,amount,memo\n@,Rent January,2027,950.00", "950"),
    ("to,reference,amount,memo\n@,Invoices 104.12, 104.13,80.00", "80"),
    ("to,reference,amount,memo\n@,Invoices 104.12,104.13,80.00,", "80"),
    ("to,reference,amount,memo\n@,Invoices 20412,20413,1200", "1200"),
    ("to,reference,amount,memo,note\n@,Flats 1,2,and 3,950.00", "950"),
    ("to,memo,reference,amount,note\n@,rent, March,4711,950.00", "950"),
    ("to;reference;amount;memo\n@;Rechnung 4711; 4712;950,00", "950"),
    ("to|reference|amount|memo\n@|Flats 4|5|950.00", "950"),
    ("to\treference\tamount\tmemo\n@\tFlats 4\t5\t950.00", "950"),
    ("to,reference,amount,memo\n@,Rest of 1,250.00,950.00", "950"),
    ("to,reference,amount,memo\n@,Rest of $1,250.00,950", "950"),
    ("to,reference,amount,memo\n@,Rent January,2027,pesos 950", "950"),
    ("to,reference,amount,memo\n@,Rest of US$1,250.00,950.00", "950"),
];

#[test]
fn an_amount_that_a_comma_may_have_split_is_refused() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let before = balance(&folder);
    let run = |text, total| {
        pay(&folder, text, &format!("--ignore note --run A --count 1 --total {total}"))
    };
    for &(text, meant) in SPLIT_ROWS {
        let run = run(text, meant);
        let is_named = ["row 2: ", "do not add up"].iter().any(|it| run.errors.contains(it));
        assert!(run.code == 1 && is_named, "{text}: {}", run.errors);
    }
    assert_eq!(balance(&folder), before);
    for text in [
        "to,amount,reference\n@,100,250",
        "to,reference,amount,memo\n@,INV-1,100.00,4711",
        "to,reference,amount,memo\n@, INV-1, 100.00, 4711",
        "to,reference,amount,memo\n@,\"INV-1\",100,4711",
        "to,reference,amount,memo\n@,INV-1,100,rent",
        "to,reference,amount,memo\n@,INV-1,100,Rent 01.2027",
        "to,reference,amount,memo\n@,INV-1,100,#4711",
        "to,reference,amount,memo\n@,\"Flat 1\",100.00,4711",
        "to,amount,reference,memo\n@,100.00,Flat 1,4711",
        "to,reference,amount,memo\n@,Flat 1,100.00,rent",
        "to;reference;amount;memo\n@;Flat 1;100,00;4711",
        "to;reference;amount;memo\n@; Flat 1; 100.00; 4711",
        "to;amount;reference;memo\n@;100;250;100,250",
        "to;memo;amount;reference\n@;rent;100;4711",
        "to,amount,reference,memo\n@,100,250,",
        "to,amount,reference,memo\n@,100,1001,rent",
        "to,amount,reference,memo\n@,100.00,250,rent",
        "to,amount,reference,memo\n@,100,\"250\",rent",
        "to;reference;amount;memo\n@;INV-1;100;4711",
        "to,reference,amount,memo\n@,Flat 1,100.00,4711",
    ] {
        assert_eq!(run(text, "100 --dry-run").json(0)["total"]["USD"], "100.00", "{text}");
    }
}

#[test]
fn an_open_quote_joins_no_rows_in_any_order_of_columns() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let run = |text| pay(&folder, text, "--ignore name --dry-run");
    for text in [
        "reference,amount,name,to\nA,5000.00,\"Bob Ltd,@\nB,6.00,\"Carol\",@",
        "name,to,amount,reference\n\"Bob Ltd,@,5000.00,A\n\"Carol\",@,6.00,B",
        "to,reference,amount,memo\n@,\"INV-1,\"950.00\",\"4711\"",
        "reference,amount,name,to\nA,5000.00,\"Bob Ltd,\nB,6.00,\"Carol\",@",
        "reference;amount;memo;to\nA;5000;\";@\nB;6;\";@",
        "to,amount,reference,memo\n@,5000,A,\"\n@,6,B,\"",
        "name,to,amount,reference\n\",@,5000.00,A\n\",@,6.00,B",
    ] {
        run(text).assert_fails_with("row 2: a quote that is not closed");
    }
    let sound = "reference,amount,to,name,memo\nA,6.00,@,\" Bob, \"\"Ltd\"\"\n1, High St \" ,@";
    assert_eq!(run(sound).json(0)["total"]["USD"], "6.00");
}

#[test]
fn the_reserves_cover_no_row_and_a_dry_run_names_what_was_rejected() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    new_payee(&folder, 0);
    let (bob, before) = (folder.wallet(BOB).id(), balance(&folder));
    folder.write("0.csv", format!("to,amount,reference\n{bob},2.50,A\n{bob},2.50,B"));
    folder
        .run("pay-file 0.csv --from 0.key --results out.csv --run A --count 2 --total 5")
        .assert_fails_with("keep 1.00");
    assert_eq!(balance(&folder), before);

    let stranger = tidewater_protocol::WalletKey::from_seed(&[9; 32]).id();
    let text = format!("to,amount,reference\n{stranger},0.01,A");
    pay(&folder, &text, "--run A --count 1 --total 0.01").json(3);
    assert_eq!(pay(&folder, &text, "--dry-run").json(0)["rejected_before"][0], 2);
    pay(&folder, &text.replace("0.01", "5"), "--run B --count 1 --total 5")
        .assert_fails_with("A was rejected");
}

#[test]
fn a_full_disk_leaves_a_paid_file_not_known() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    pay(&folder, &file("1,INV-1"), "--run A --count 1 --total 1").json(0);
    assert_eq!(
        folder.run(&format!("pay-file pay.csv --from {ALICE} --run A --results /dev/full")).code,
        6
    );
}

#[test]
fn a_file_that_uses_a_daily_limit_to_its_last_unit_begins_its_run() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let keys = format!("--keys {ALICE} {BOB} --threshold 2 --daily-limit 10 USD");
    folder.run(&format!("--json wallet policy --key {ALICE} {keys}")).json(0);
    pay(&folder, &file("10,INV-1"), "--run A --count 1 --total 10").json(0);
    assert!(folder.run("--json log").output.contains(&hex::encode("pay-file run A")));
}
