//! `tidewater pay-file` pays nothing when it cannot be sure, and asks nothing when it can.

use crate::connector::TOKEN;
use crate::harness::{ALICE, BOB, Finished, Folder};
use crate::pay_file::{balance, pay, word};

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
fn no_respelling_is_paid_again_with_or_without_the_outbox() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let cases = [
        ("1,2027/01/15", "1,1/15/2027"),
        ("1,2027-04-15", "1,15-4-2027"),
        ("1,20270115.093012", "1,20270115.09"),
        ("1,1799452800.123456", "1,1799452800.12346"),
        ("1,01/02/2027|1,02/01/2027", "1,01/02/2027|1,2/1/2027"),
        ("1,000777", "2,777"),
        ("1,ЗП-001", "1,??-001"),
        ("1,WYPŁATA-STYCZEŃ-2027", "1,WYPLATA-STYCZEN-2027"),
        ("1,5%", "1,0.05"),
        ("1,1/5/2027 1:2:3.5", "1,1/5/2027 1:2:3.500"),
        ("1,0042", "1,0042|1,42"),
    ];
    for (index, (paid, saved)) in cases.into_iter().enumerate() {
        let payee = new_payee(&folder, index);
        let run = |rows, options: &str| pay(&folder, &file(rows).replace('@', &payee), options);
        run(paid, "").json(0);
        for options in ["", "--new", &format!("--outbox lost-{index}")] {
            run(saved, options).assert_fails_with("If a spreadsheet has changed");
        }
    }
}

#[test]
fn nor_is_a_date_in_an_unlisted_language() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    pay(&folder, &file("1,2027-01|2,Kohi-4711|3,2028-03-15"), "").json(0);
    for saved in ["1,Kohi-2027", "2,Kohi-11", "3,Wenerei 15 Poututerangi 2028"] {
        for options in ["", "--new", "--outbox lost"] {
            pay(&folder, &file(saved), options).assert_fails_with("If a spreadsheet has changed");
        }
    }
    pay(&folder, &file("4,BONUS-2027"), "").json(0);
}

#[test]
fn a_horizon_hides_no_spelling_and_no_group_key() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    pay(&folder, &file("1,000123"), "").json(0);
    std::thread::sleep(std::time::Duration::from_secs(4));
    pay(&folder, &file("1,123"), "--outbox lost --horizon 1s")
        .assert_fails_with("If a spreadsheet has changed");
    let connect = format!(
        "connect --api-token {TOKEN} --database none --horizon 1s --key {ALICE} --key {BOB}"
    );
    folder.run(&connect).assert_fails_with("--group-key");
}

#[test]
fn the_next_invoices_and_the_next_payroll_need_no_option() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    for (rows, options) in [
        ("1,998|1,999", ""),
        ("1,1000", ""),
        ("1,1001", "--outbox lost"),
        ("1,SALARY-2027-JANUARY-001", ""),
        ("1,SALARY-2027-FEBRUARY-001", ""),
        ("1,SALARY-2027-MARCH-001", "--outbox lost --new"),
    ] {
        assert_eq!(pay(&folder, &file(rows), options).json(0)["paid_before"], 0, "{rows}");
    }
}

#[test]
fn a_code_covers_one_file_and_no_later_payment() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let run = |rows, options: &str| pay(&folder, &file(rows), options);
    run("1,Jan-27", "").json(0);
    let [code, other_code] = ["1,Feb-27", "1,2027-02-01"].map(|it| word(&run(it, "--dry-run")));
    assert_eq!(run("1,Feb-27", &code).json(0)["paid_before"], 0);
    assert_eq!(run("1,Feb-27", &code).json(0)["paid_before"], 1);
    for code in [code, other_code] {
        run("1,2027-02-01", &code).assert_fails_with("2027-02-01 could be");
    }
    run("1,Jan-27|1,Feb-27|1,2027-02-01", "").assert_fails_with("row 4: the reference");
}

type Spelling = fn(usize) -> String;

/// Starts a run for each spelling together, with an outbox each.
fn race(folder: &Folder, spellings: [Spelling; 2]) -> [Finished; 2] {
    let bob = folder.wallet(BOB).id();
    std::thread::scope(|scope| {
        let runs = [0, 1].map(|run| {
            let rows = (101..=150).map(|it| format!("{bob},0.01,{}\n", spellings[run](it)));
            folder.write(
                &format!("{run}.csv"),
                "to,amount,reference\n".to_owned() + &String::from_iter(rows),
            );
            let options = format!("--from {ALICE} --results {run}.out --outbox {run}");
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
    for spellings in pairs {
        let before = balance(&folder);
        let mut runs = race(&folder, spellings);
        runs.sort_by_key(|it| it.code);
        assert_eq!((runs[0].code, balance(&folder)), (0, before + 50));
        runs[1].assert_fails_with("which this payee has been paid");
    }
    let statement = folder.run(&format!("--json statement {ALICE}")).json(0);
    assert!(!statement.to_string().contains("pay-file:"));
}

#[test]
fn an_amount_that_a_comma_may_have_split_is_refused() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let run = |text| pay(&folder, text, "--ignore note --dry-run");
    for text in [
        "to,amount,reference,memo\n@,1,250.00,INV-1",
        "to,amount,reference,memo\n@,12,50,INV-2",
        "to,amount,reference,memo,note\n@,1,250,000.00,INV-2",
        "to,reference,amount,note\n@,INV-3,2,400.00",
        "to,reference,amount,memo\n@,INV-4,1 250,50",
        "to,reference,amount,memo\n@,INV-5,1,250.00 USD",
        "to,reference,amount,memo\n@,INV-5,1,250.00 usd",
        "to,reference,amount,memo\n@,INV-5,12,50 zł",
        "to,reference,amount,memo\n@,INV-5,12,5 zł",
        "to,reference,amount,memo\n@,INV-5,1,250.00 usd for Q1",
        "to,reference,memo,amount,note\n@,INV-6,orders 12,13,100.00",
        "to,reference,amount,memo\n@,Rent Jan 15, 2027,950.00,",
        "to,reference,amount,memo\n@,Rent Jan 15, 2027,\"950,00\",",
        "to,reference,amount,memo\n@,Rent Jan 15, 2027,$950",
        "to,reference,amount,memo\n@,Rent Jan 15, 2027,950.00 USD",
        "to,reference,amount,memo\n@,Rent Jan 15, 2027,USD 950",
        "to,reference,amount,memo\n@,Rent Jan 15, 2027,R$ 950",
        "to,reference,amount,memo\n@,Rent Jan 15, 2027,$950.00 USD",
        "to,reference,amount,memo\n@,Rent Jan 15, 2027,950 dollars",
        "to,reference,amount,memo\n@,Rent Jan 15,2027,$950 USD",
        "to,reference,amount,memo\n@, Rent Jan 15, 2027, pesos 950",
        "to,reference,amount,memo\n@,Rent January,2027,pesos 950,",
        "to,reference,amount,memo\n@,Rent January,2027,950.00 usd",
        "to,reference,amount,memo\n@,Rent January,2027,Rs 950.00",
        "to,reference,amount,memo\n@,Rent January,2027,950.00",
        "to,reference,amount,memo\n@,Invoices 104.12, 104.13,80.00",
        "to,reference,amount,memo\n@,Invoices 104.12,104.13,80.00,",
        "to,reference,amount,memo\n@,Invoices 20412,20413,1200",
        "to,reference,amount,memo,note\n@,Flats 1,2,and 3,950.00",
        "to,memo,reference,amount,note\n@,rent, March,4711,950.00",
        "to;reference;amount;memo\n@;Rechnung 4711; 4712;950,00",
        "to|reference|amount|memo\n@|Flats 4|5|950.00",
        "to\treference\tamount\tmemo\n@\tFlats 4\t5\t950.00",
        "to,reference,amount,memo\n@,Rest of 1,250.00,950.00",
        "to,reference,amount,memo\n@,Rest of $1,250.00,950",
    ] {
        run(text).assert_fails_with("row 2: the amount could be");
    }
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
    ] {
        assert_eq!(run(text).json(0)["total"]["USD"], "100.00", "{text}");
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
fn also_if_the_row_has_the_shape_of_a_sound_one() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let run = pay(&folder, "to,reference,amount,memo\n@,Rent January,2027,pesos 950", "--dry-run");
    tidewater_testkit::expect_failure("repay-5", "it is taken", || {
        assert!(run.code != 0, "it is taken")
    });
}

#[test]
fn nor_is_the_end_of_a_sum_with_a_prefix_paid() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let run = pay(&folder, "to,reference,amount,memo\n@,Rest of US$1,250.00,950.00", "--dry-run");
    tidewater_testkit::expect_failure("payback-2", "it is taken", || {
        assert!(run.code != 0, "it is taken")
    });
}

#[test]
fn the_reserves_cover_no_row_and_a_dry_run_names_what_was_rejected() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    new_payee(&folder, 0);
    let (bob, before) = (folder.wallet(BOB).id(), balance(&folder));
    folder.write("0.csv", format!("to,amount,reference\n{bob},2.50,A\n{bob},2.50,B"));
    folder.run("pay-file 0.csv --from 0.key --results out.csv").assert_fails_with("keep 1.00");
    assert_eq!(balance(&folder), before);

    let stranger = tidewater_protocol::WalletKey::from_seed(&[9; 32]).id();
    let text = format!("to,amount,reference\n{stranger},0.01,A");
    pay(&folder, &text, "").json(3);
    assert_eq!(pay(&folder, &text, "--dry-run").json(0)["rejected_before"][0], 2);
    pay(&folder, &text.replace("0.01", "5"), "").assert_fails_with("A was rejected");
}

#[test]
fn a_full_disk_leaves_a_paid_file_not_known() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    pay(&folder, &file("1,INV-1"), "").json(0);
    assert_eq!(folder.run(&format!("pay-file pay.csv --from {ALICE} --results /dev/full")).code, 6);
}

#[test]
fn a_file_that_uses_a_daily_limit_to_its_last_unit_takes_a_turn() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let keys = format!("--keys {ALICE} {BOB} --threshold 2 --daily-limit 10 USD");
    folder.run(&format!("--json wallet policy --key {ALICE} {keys}")).json(0);
    pay(&folder, &file("10,INV-1"), "").json(0);
    assert!(folder.run("--json log").output.contains(&hex::encode("pay-file:")));
}
