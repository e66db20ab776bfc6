//! What `tidewater pay-file` does with a stale or a changed file, and without a currency.

use std::process::Stdio;

use tidewater_testkit::expect_failure;

use crate::harness::{ALICE, BOB, Folder};
use crate::pay_file::{balance, pay};

const PROVIDER: &str = "localnet/wallets/provider.key";

/// Each row pays Bob one dollar.
fn file<T: std::fmt::Display>(references: impl IntoIterator<Item = T>) -> String {
    let rows = references.into_iter().map(|it| format!("@,1,{it}\n"));
    "to,amount,reference\n".to_owned() + &String::from_iter(rows)
}

#[test]
fn a_number_is_not_paid_again_with_other_zeros_even_under_the_true_totals() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let before = balance(&folder);
    pay(&folder, &file(["000101", "000102", "103"]), "--run A --count 3 --total 3").json(0);
    let saved = file(["101", "102", "0103"]);
    let advice = pay(&folder, &saved, "--run A --count 3 --total 3");
    advice.assert_fails_with("Do not give a changed copy of that file a new name");
    for options in ["--run B --count 3 --total 3 --outbox lost", "--dry-run"] {
        let refusal = pay(&folder, &saved, options);
        refusal.assert_fails_with("row 2: 101 has been paid as 000101");
        refusal.assert_fails_with("row 4: 0103 has been paid as 103");
    }
    let with_memo = "to,amount,reference,memo\n@,1,101,January";
    pay(&folder, with_memo, "--run B --count 1 --total 1").assert_fails_with("has been paid as");
    assert_eq!(balance(&folder), before + 300);

    // Next month has the same payees and amounts, and another series has the same numbers.
    pay(&folder, &file(["000201", "000202", "203"]), "--run B --count 3 --total 3").json(0);
    pay(&folder, "to,amount,reference\n@,2,101", "--run C --count 1 --total 2").json(0);
    assert_eq!(balance(&folder), before + 800);
}

#[test]
fn a_file_whose_references_have_all_become_dates_is_not_paid_again() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let before = balance(&folder);
    pay(&folder, &file(["2027-01"]), "--run A --count 1 --total 1").json(0);
    pay(&folder, &file(["Jan-27"]), "--run B --count 1 --total 1");
    let paid = balance(&folder) - before;
    expect_failure("paying-1", "paid twice", || assert!(paid == 100, "paid twice"));
}

#[test]
fn last_months_file_does_not_pass_this_months_totals() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let (january, february) = (file(["JAN-1", "JAN-2"]), file(["FEB-1", "FEB-2", "FEB-3"]));
    pay(&folder, &january, "--run JAN --count 2 --total 2").json(0);
    for figures in ["--count 3 --total 3", "--count 2 --total 2"] {
        pay(&folder, &january, &format!("--run FEB {figures}")).assert_fails_with("sent before");
    }
    pay(&folder, &january, "--run JAN --count 3 --total 3")
        .assert_fails_with("describe other rows");
    assert_eq!(pay(&folder, &january, "--run FEB").json(0)["paid_before"], 2);
    assert_eq!(pay(&folder, &february, "--run FEB --count 3 --total 3").json(0)["applied"], 3);

    // The figures of a run that has begun stay right, although its rows are paid by now.
    let longer = file(["FEB-1", "FEB-2", "FEB-3", "FEB-4"]);
    for paid_before in [3, 4] {
        let summary = pay(&folder, &longer, "--run FEB-B --count 1 --total 1").json(0);
        assert_eq!(summary["paid_before"], paid_before);
    }
}

#[test]
fn only_the_rows_set_the_exit_code_of_a_run_that_has_begun() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let before = balance(&folder);
    pay(&folder, &file(["A"]), "--dry-run").json(0);
    let words = format!("pay-file pay.csv --from {ALICE} --run A --count 1 --total 1 --results");
    let mut run =
        folder.command(&format!("{words} out.csv")).stdout(Stdio::piped()).spawn().unwrap();
    drop(run.stdout.take());
    assert_eq!((run.wait().unwrap().code(), balance(&folder)), (Some(0), before + 100));
    assert_eq!(folder.run(&format!("{words} absent/out.csv")).code, 6);
}

#[test]
fn no_money_moves_in_a_currency_that_nobody_has_named() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let before = balance(&folder);
    pay(&folder, &file(["A"]), "--dry-run").json(0);
    let control = "--results out.csv --run A --count 1 --total 1";
    for words in [
        format!("pay-file pay.csv --from {PROVIDER} {control}"),
        format!("send --from {PROVIDER} --to {BOB} --amount 1 --reference A"),
        format!("hold --from {PROVIDER} --to {BOB} --amount 1 --resolver {BOB} --expires-in 1h"),
        format!("wallet open new.key --from {PROVIDER} --amount 5"),
    ] {
        let run = folder.run(&words);
        assert!(run.code == 2 && run.errors.contains("with --currency"), "{words}: {}", run.errors);
    }
    assert_eq!(balance(&folder), before);

    folder
        .run("--json wallet open pesos.key --from localnet/wallets/mxn-issuer.key --amount 900 --currency MXN")
        .json(0);
    folder.write("pay.csv", file(["A"]).replace('@', &folder.wallet(PROVIDER).id().to_string()));
    let payout = format!("--json pay-file pay.csv --from pesos.key {control}");
    for words in
        [&payout, &format!("send --from pesos.key --to {PROVIDER} --amount 1 --reference B")]
    {
        let run = folder.run(words);
        assert!(run.code == 2 && run.errors.contains("has MXN"), "{words}: {}", run.errors);
    }
    assert_eq!(folder.run(&format!("{payout} --currency MXN")).json(0)["total"]["MXN"], "1.00");
    for words in ["statement pesos.key", "wallet recovery-key --key pesos.key --new other.key"] {
        let run = folder.run(words);
        assert!(run.code == 2 && run.errors.contains("has MXN"), "{words}: {}", run.errors);
    }
}
