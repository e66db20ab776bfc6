//! Connectors whose key files differ.

use std::time::{Duration, SystemTime};

use serde_json::{Value, json};
use tidewater_protocol::{Currency, Reference, TransferId};

use crate::connector::Connector;
use crate::feed::refusal;
use crate::harness::{ALICE, BOB, Folder, eventually, signal};
use crate::pay_file::balance;

/// Key files of funded wallets, in the order of their ids.
fn wallets<const COUNT: usize>(folder: &Folder) -> [String; COUNT] {
    let names = empty_wallets(folder);
    names.iter().for_each(|it| drop(crate::feed::pay(folder, it, "200")));
    names
}

fn empty_wallets<const COUNT: usize>(folder: &Folder) -> [String; COUNT] {
    let mut names = std::array::from_fn(|it| format!("{it}.key"));
    for name in &names {
        folder.run(&format!("--json wallet new {name}")).json(0);
    }
    names.sort_by_key(|it| folder.wallet(it).id());
    names
}

const GROUP: &str = "--group-key localnet/wallets/carol.key";

/// With a database and an outbox of its own.
fn start(folder: &Folder, keys: &[&str], options: &str) -> Connector {
    let (keys, name) = (keys.join(" --key "), rand::random::<u64>());
    Connector::named(folder, &name.to_string(), &format!("--key {keys} {options}"))
}

pub fn payment(folder: &Folder, from: &str) -> Value {
    let [from, to] = [from, BOB].map(|it| folder.wallet(it).id());
    json!({ "from": from, "to": to, "amount": "1", "currency": "USD" })
}

#[test]
fn a_key_is_paid_once_while_wallets_are_added_and_removed() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let [added, removed, one, other] = &wallets(&folder);
    let sets: [&[&str]; 3] = [&[removed, one, other], &[added, removed, one, other], &[one, other]];
    let copies = sets.map(|keys| start(&folder, keys, GROUP));
    for (index, copy) in copies.iter().enumerate() {
        assert_eq!(copy.order("payments", &format!("WARM-{index}"), payment(&folder, one)).0, 200);
    }
    // Each has read the books by now, so only the ledger can decide between them.
    let before = balance(&folder);
    for (round, rival) in copies[1..].iter().enumerate() {
        std::thread::scope(|scope| {
            for (copy, from) in [(&copies[0], one), (rival, other)] {
                let item = |it| json!({ "reference": format!("{round}-{it}"), "payment": payment(&folder, from) });
                let batch = (0..50).map(item).collect();
                scope.spawn(|| copy.call("payments/batch", Some(batch)));
            }
        });
    }
    assert_eq!(balance(&folder), before + 100 * 100);
}

/// What Bob gets if a copy with one wallet pays a key, and then a busy copy with two.
fn paid_by_one_wallet_and_by_two(was_alone_first: bool) -> u64 {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let [common, other] = &wallets(&folder);
    let (alone, both) = (
        start(&folder, &[common], ""),
        start(&folder, &[common, other], &format!("--group-key {common}")),
    );
    if was_alone_first {
        assert_eq!(alone.order("payments", "FIRST", payment(&folder, common)).0, 200);
    }
    assert_eq!(both.order("payments", "WARM", payment(&folder, common)).0, 200);
    let before = balance(&folder);
    assert_eq!(alone.order("payments", "INV-42", payment(&folder, common)).0, 200);
    both.order("payments", "INV-42", payment(&folder, other));
    balance(&folder) - before
}

#[test]
fn a_key_is_paid_once_while_two_wallets_become_one() {
    assert_eq!(paid_by_one_wallet_and_by_two(false), 100);
}

#[test]
fn a_key_is_paid_once_while_one_wallet_becomes_two() {
    assert_eq!(paid_by_one_wallet_and_by_two(true), 100);
}

#[test]
fn a_key_is_paid_once_by_two_copies_that_pay_it_at_once() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let [common, other] = &wallets(&folder);
    let alone = start(&folder, &[common], "");
    assert_eq!(alone.order("payments", "FIRST", payment(&folder, common)).0, 200);
    let both = start(&folder, &[common, other], &format!("--group-key {common}"));
    let before = balance(&folder);
    let mut statuses = std::thread::scope(|scope| {
        let first = scope.spawn(|| both.order("payments", "INV-42", payment(&folder, other)).0);
        [alone.order("payments", "INV-42", payment(&folder, common)).0, first.join().unwrap()]
    });
    statuses.sort_unstable();
    assert_eq!((statuses, balance(&folder) - before), ([200, 409], 100));
}

#[test]
fn a_key_is_paid_once_by_a_copy_that_lacks_the_wallet_that_has_paid_it() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let [common, other] = &wallets(&folder);
    let both = start(&folder, &[common, other], &format!("--group-key {common}"));
    let before = balance(&folder);
    assert_eq!(both.order("payments", "INV-42", payment(&folder, other)).0, 200);
    for options in ["", "--horizon 1d"] {
        let copy = start(&folder, &[common], options);
        assert_eq!(copy.order("payments", "INV-42", payment(&folder, common)).0, 409);
    }
    assert_eq!(balance(&folder) - before, 100);
}

/// Pays Bob outside any group.
fn pay_unclaimed(folder: &Folder, from: &str, key: &str) {
    folder
        .run(&format!("--json send --from {from} --to {BOB} --amount 1 --reference {key}"))
        .json(0);
}

#[test]
fn a_key_is_paid_once_by_two_copies_with_no_wallet_in_common() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let [one, other] = &wallets(&folder);
    assert_eq!(
        start(&folder, &[one], GROUP).order("payments", "INV-42", payment(&folder, one)).0,
        200
    );
    let copy = start(&folder, &[other], GROUP);
    assert_eq!(copy.order("payments", "INV-42", payment(&folder, other)).0, 409);
    assert_eq!(copy.call("payments?reference=INV-42", None).1["status"], "applied");
    assert_eq!(copy.order("payments", "INV-43", payment(&folder, other)).0, 200);
    let apart = start(&folder, &[other], &format!("--group-key {BOB}"));
    assert_eq!(apart.order("payments", "INV-42", payment(&folder, other)).0, 200);
}

#[test]
fn a_key_is_paid_once_if_its_wallet_is_added_to_another_copy_later() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let [common, added] = &wallets(&folder);
    let alone = start(&folder, &[common], "--group-key 0.key");
    assert_eq!(alone.order("payments", "FIRST", payment(&folder, common)).0, 200);
    let both = start(&folder, &[common, added], "--group-key 0.key");
    assert_eq!(both.order("payments", "CLAIMED", payment(&folder, added)).0, 200);
    assert_eq!(alone.order("payments", "CLAIMED", payment(&folder, common)).0, 409);
    pay_unclaimed(&folder, added, "OLD");
    assert_eq!(both.call("payments?reference=OLD", None).1["status"], "applied");
    assert_eq!(both.order("payments", "OLD", payment(&folder, common)).0, 409);
}

/// An earlier release found such a key by the links between wallets.
#[test]
fn a_copy_that_lacks_a_wallet_does_not_pay_what_that_has_paid_outside_the_group() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let [common, added] = &wallets(&folder);
    let both = start(&folder, &[common, added], GROUP);
    assert_eq!(both.order("payments", "CLAIMED", payment(&folder, added)).0, 200);
    pay_unclaimed(&folder, added, "OLD");
    let alone = start(&folder, &[common], GROUP);
    let repeat = alone.order("payments", "OLD", payment(&folder, common)).0;
    tidewater_testkit::expect_failure("links-1", "it is paid again", || {
        assert_eq!(repeat, 409, "it is paid again");
    });
}

#[test]
fn another_wallets_payment_in_a_shared_database_is_not_called_ours() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let start = |it| Connector::start(&folder, &format!("--key {it} --keys-per-wallet"));
    let [ours, theirs] = [BOB, ALICE].map(start);
    assert_eq!(theirs.order("payments", "INV-1", payment(&folder, ALICE)).0, 200);
    assert_eq!(ours.call("payments?reference=INV-1", None).0, 404);
}

#[test]
fn a_key_that_another_wallet_has_just_paid_outside_the_group_is_not_paid_again() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let [one, other] = &wallets(&folder);
    let both = start(&folder, &[one, other], &format!("--group-key {one}"));
    for key in ["A", "B", "C"] {
        assert_eq!(both.order("payments", &format!("WARM-{key}"), payment(&folder, one)).0, 200);
        pay_unclaimed(&folder, other, key);
        assert_eq!(both.order("payments", key, payment(&folder, one)).0, 409);
    }
}

#[test]
fn a_payment_outside_the_group_changes_no_answer_of_the_group() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let [one, other] = &wallets(&folder);
    pay_unclaimed(&folder, other, "KEY");
    let paid = start(&folder, &[one], GROUP).order("payments", "KEY", payment(&folder, one));
    let both = start(&folder, &[one, other], GROUP);
    assert_eq!(both.order("payments", "KEY", payment(&folder, one)), paid);
    assert_eq!(both.call("payments?reference=KEY", None), paid);
    assert_eq!(paid.1["status"], "applied");
}

#[test]
fn a_copy_whose_only_wallet_had_no_account_gives_the_groups_answer() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let [late] = &empty_wallets(&folder);
    let before = balance(&folder);
    let both = start(&folder, &[ALICE, late], GROUP);
    assert_eq!(both.order("payments", "INV-42", payment(&folder, ALICE)).0, 200);
    drop(both);
    crate::feed::pay(&folder, late, "200");
    let copy = start(&folder, &[late], GROUP);
    assert_eq!(copy.call("payments?reference=INV-42", None).0, 200);
    assert_eq!(copy.order("payments", "INV-42", payment(&folder, late)).0, 409);
    assert_eq!(balance(&folder) - before, 100);
}

#[test]
fn nothing_is_paid_until_the_group_wallet_has_an_account() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let ([late], before) = (&empty_wallets(&folder), balance(&folder));
    let copy = start(&folder, &[ALICE], &format!("--group-key {late}"));
    let (status, refusal) = copy.order("payments", "INV-42", payment(&folder, ALICE));
    assert!(status == 422 && refusal.to_string().contains("the group wallet"), "{refusal}");
    assert_eq!(balance(&folder), before);
    crate::feed::pay(&folder, late, "1");
    assert_eq!(copy.order("payments", "INV-42", payment(&folder, ALICE)).1["status"], "applied");
}

#[test]
fn a_wait_does_not_shorten_a_hold() {
    let folder = Folder::new();
    let validator = folder.localnet(1);
    let (connector, process) = (start(&folder, &[ALICE], ""), validator.validator_processes()[0]);
    let hold = json!({ "payment": payment(&folder, ALICE), "expires_in": "1h" });
    signal("STOP", process);
    let (resumed, placed) = std::thread::scope(|scope| {
        let placing = scope.spawn(|| connector.order("holds", "HOLD", hold).1);
        std::thread::sleep(Duration::from_secs(5));
        let resumed = SystemTime::now();
        signal("CONT", process);
        (resumed, placing.join().unwrap())
    });
    let id: TransferId = placed["id"].as_str().unwrap().parse().unwrap();
    let finding = async { folder.client().find_hold(id).await.unwrap().terms.expiry };
    let expiry = tokio::runtime::Runtime::new().unwrap().block_on(finding);
    assert!(expiry >= (resumed + Duration::from_hours(1)).into());
}

#[test]
fn wallets_of_two_groups_pay_together_only_with_a_given_key() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let [one, other] = &wallets(&folder);
    for (wallet, key) in [(one, "ONE"), (other, "OTHER")] {
        assert_eq!(
            start(&folder, &[wallet], "").order("payments", key, payment(&folder, wallet)).0,
            200
        );
    }
    let errors = refusal(&folder, &format!("--key {one} --key {other}"), &[]);
    assert!(errors.contains("--group-key") && errors.contains("--keys-per-wallet"), "{errors}");
    let both = start(&folder, &[one, other], GROUP);
    let pay = |key| both.order("payments", key, payment(&folder, one)).0;
    assert_eq!(["ONE", "OTHER", "NEW"].map(pay), [200, 409, 200]);
}

#[test]
fn with_keys_per_wallet_each_wallet_pays_a_key_once() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let (wallets @ [one, other], before) = (&wallets(&folder), balance(&folder));
    let copy = start(&folder, &[one, other], "--keys-per-wallet");
    for from in wallets.iter().chain(wallets) {
        let paid = copy.order("payments", "KEY", payment(&folder, from));
        let path = format!("payments?reference=KEY&from={}", folder.wallet(from).id());
        assert_eq!(copy.call(&path, None), paid);
    }
    assert_eq!(copy.call("payments?reference=KEY", None).0, 422);
    assert_eq!(balance(&folder) - before, 200);
}

#[test]
fn a_database_keeps_its_group_wallet_while_wallets_come_and_go() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let [first, added] = &wallets(&folder);
    let pay = |options: &str, key, from| {
        Connector::start(&folder, options).order("payments", key, payment(&folder, from)).0
    };
    assert_eq!(pay(&format!("--key {first}"), "FIRST", first), 200);
    let both = format!("--key {added} --key {first} --group-key {first}");
    assert_eq!(pay(&both, "ADDED", added), 200);
    assert_eq!(pay(&format!("--key {first}"), "ADDED", first), 409);
    // Another wallet's connector on this database would not share its keys.
    let errors = refusal(&folder, &format!("--key {added}"), &[]);
    assert!(errors.contains(&folder.wallet(first).id().to_string()), "{errors}");
    assert_eq!(pay(&format!("--key {added} --group-key {first}"), "FIRST", added), 409);
}

/// Under different group wallets, two copies would both pay a key that they get at once.
#[test]
fn two_copies_that_began_with_different_wallets_take_no_group_wallet_from_their_databases() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let wallets @ [one, other] = &wallets(&folder);
    for first in wallets {
        let database = format!("--database sqlite:{first}.db?mode=rwc");
        drop(Connector::start(&folder, &format!("--key {first} {database}")));
        let errors = refusal(&folder, &format!("--key {one} --key {other} {database}"), &[]);
        let named = folder.wallet(first).id().to_string();
        assert!(errors.contains("the same --group-key") && errors.contains(&named), "{errors}");
    }
}

#[test]
fn a_copy_with_a_replaced_key_finds_what_another_has_paid() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let [one, other] = [(); 2].map(|()| start(&folder, &[ALICE], ""));
    let hold = json!({ "payment": payment(&folder, ALICE), "expires_in": "1h" });
    let settle =
        format!("holds/{}/settle", other.order("holds", "HOLD", hold).1["id"].as_str().unwrap());
    let settled = one.order(&settle, "END", json!({}));
    assert_eq!(settled.1["status"], "applied");
    let alice = folder.wallet(ALICE).id();
    folder.run(&format!("--json wallet new new.key --for {alice}")).json(0);
    folder.run(&format!("--json wallet policy --key {ALICE} --keys new.key --threshold 1")).json(0);
    // Within one second, it would make the very same order.
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert_eq!(other.order(&settle, "END", json!({})), settled);
}

/// Makes `slow.key`, which signs for Alice after this command.
pub fn outside_key(folder: &Folder, delay: &str) {
    let file: Value = serde_json::from_str(&folder.read(ALICE)).unwrap();
    let pkcs8 = format!("302e020100300506032b657004220420{}", file["seed"].as_str().unwrap());
    folder.write("alice.der", hex::decode(pkcs8).unwrap());
    let signer = format!(
        "cat > m$$; {delay}; openssl pkeyutl -sign -rawin -keyform DER -inkey alice.der -in m$$"
    );
    let slow = json!({ "wallet": file["wallet"], "key": file["wallet"], "signer": signer });
    std::fs::copy(folder.path(ALICE), folder.path("slow.key")).unwrap();
    folder.write("slow.key", slow.to_string());
}

#[test]
fn no_row_expires_while_it_waits_for_a_slow_signer() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    outside_key(&folder, "grep -q ROW- m$$ && sleep 2.2");
    let rows = (0..16).map(|it| format!("{},1,ROW-{it}\n", folder.wallet(BOB).id()));
    folder.write("pay.csv", "to,amount,reference\n".to_owned() + &String::from_iter(rows));
    assert_eq!(
        folder.run("--json pay-file pay.csv --from slow.key --results out.csv --run A --count 16 --total 16").json(0)["applied"],
        16
    );
}

#[test]
fn a_signer_that_has_hung_is_asked_for_the_next_order() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    outside_key(&folder, "grep -q HANGS m$$ && exec sleep 40");
    let connector = start(&folder, &["slow.key"], "");
    let pay = |key| connector.order("payments", key, payment(&folder, ALICE)).0;
    assert_eq!(["HANGS", "NEXT"].map(pay), [503, 200]);
}

#[test]
fn a_group_outlasts_the_replacement_of_all_its_wallets_keys() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let both = start(&folder, &[ALICE, BOB], &format!("--group-key {ALICE}"));
    assert_eq!(both.order("payments", "FIRST", payment(&folder, BOB)).0, 200);
    folder.run(&format!("--json wallet new new.key --for {}", folder.wallet(ALICE).id())).json(0);
    folder.run(&format!("--json wallet policy --key {ALICE} --keys new.key --threshold 1")).json(0);
    assert_eq!(both.order("payments", "NEW", payment(&folder, BOB)).0, 422);
    let copy = start(&folder, &["new.key"], "");
    let pay = |key| copy.order("payments", key, payment(&folder, ALICE)).0;
    assert_eq!(["FIRST", "NEW"].map(pay), [409, 200]);
}

#[test]
fn a_rejection_that_a_copy_has_only_looked_up_outlasts_a_loss() {
    let folder = Folder::new();
    let (localnet, go_back) = crate::feed::network_that_can_go_back(&folder);
    let [sender, seeker] = [(); 2].map(|()| start(&folder, &[ALICE], ""));
    let [new] = &empty_wallets(&folder);
    // A cent is too little to open an account.
    let body = json!({ "to": folder.wallet(new).id(), "amount": "0.01", "currency": "USD" });
    assert_eq!(sender.order("payments", "R", body.clone()).1["status"], "rejected");
    assert_eq!(seeker.call("payments?reference=R", None).1["status"], "rejected");
    let _localnet = go_back(localnet);
    crate::feed::pay(&folder, new, "5");
    for copy in [seeker, sender] {
        let (status, refusal) = copy.order("payments", "R", body.clone());
        let found = copy.call("payments?reference=R", None).1;
        assert_eq!((status, &found["status"]), (409, &json!("conflict")), "{refusal}");
        assert!([refusal, found].iter().all(|it| it.to_string().contains("accepted a loss")));
    }
}

#[test]
fn a_rejection_that_only_another_copy_of_the_database_has_told_outlasts_a_loss() {
    let (folder, postgres) = (Folder::new(), crate::postgres::Postgres::start());
    let (localnet, go_back) = crate::feed::network_that_can_go_back(&folder);
    let copy = |outbox| {
        let options = format!("--key {ALICE} --database {} --outbox {outbox}", postgres.url);
        Connector::start(&folder, &options)
    };
    let [new] = &empty_wallets(&folder);
    let body = json!({ "to": folder.wallet(new).id(), "amount": "0.01", "currency": "USD" });
    let teller = copy("lost");
    assert_eq!(teller.order("payments", "R", body.clone()).1["status"], "rejected");
    assert_eq!(teller.order("payments/cancel", "C", json!({})).1["status"], "cancelled");
    postgres.ask("ALTER TABLE told RENAME TO away");
    assert_eq!(teller.order("payments", "UNKEPT", body.clone()).0, 503);
    postgres.ask("ALTER TABLE away RENAME TO told");
    drop(teller);
    let _localnet = go_back(localnet);
    crate::feed::pay(&folder, new, "5");
    let other = copy("new");
    assert_eq!(["R", "C"].map(|it| other.order("payments", it, body.clone()).0), [409; 2]);
    // The ledger has them again, for a program without that database too.
    assert_eq!(start(&folder, &[ALICE], "").order("payments", "R", body).0, 409);
}

#[test]
fn a_twin_carries_it_into_the_paying_wallets_book_too() {
    let folder = Folder::new();
    let (localnet, go_back) = crate::feed::network_that_can_go_back(&folder);
    let copy = |it| Connector::start(&folder, &format!("--key {ALICE} {GROUP} --outbox {it}"));
    let [new] = &empty_wallets(&folder);
    let body = json!({ "to": folder.wallet(new).id(), "amount": "0.01", "currency": "USD" });
    assert_eq!(copy("lost").order("payments", "R", body.clone()).1["status"], "rejected");
    let _localnet = go_back(localnet);
    crate::feed::pay(&folder, new, "5");
    assert_eq!(copy("new").order("payments", "R", body).0, 409);
    let send = format!("send --from {ALICE} --to {new} --amount 0.01 --reference R --outbox own");
    folder.run(&send).assert_fails_with("accepted a loss");
}

#[test]
fn a_paused_twin_without_its_database_pays_nothing_that_a_loss_has_freed() {
    let (folder, postgres) = (Folder::new(), crate::postgres::Postgres::start());
    let (localnet, lose_all) = crate::feed::network_that_can_accept_a_loss(&folder);
    let [teller, paused] = ["teller", "paused"].map(|outbox| {
        let options = format!("--key {ALICE} --database {} --outbox {outbox}", postgres.url);
        Connector::start(&folder, &options)
    });
    let [new] = &empty_wallets(&folder);
    let body = json!({ "to": folder.wallet(new).id(), "amount": "0.01", "currency": "USD" });
    assert_eq!(paused.call("payments?reference=R", None).0, 404);
    signal("STOP", paused.process.0.id().into());
    assert_eq!(teller.order("payments", "R", body.clone()).1["status"], "rejected");
    drop(teller);
    postgres.ask("ALTER TABLE told RENAME TO away");
    let _localnet = lose_all(localnet);
    folder.run(&format!("--json send --from {BOB} --to {new} --amount 5")).json(0);
    signal("CONT", paused.process.0.id().into());
    assert_eq!(paused.order("payments", "R", body.clone()).0, 503);
    postgres.ask("ALTER TABLE away RENAME TO told");
    eventually("it has read the table", || paused.order("payments", "R", body.clone()).0 == 409);
}

#[test]
fn an_order_that_was_told_conflict_is_not_paid_once_a_loss_has_undone_its_rival() {
    let folder = Folder::new();
    let (localnet, lose_all) = crate::feed::network_that_can_accept_a_loss(&folder);
    let copy = |it| Connector::start(&folder, &format!("--key {ALICE} --outbox {it}"));
    let (first, mut other) = (payment(&folder, ALICE), payment(&folder, ALICE));
    other["amount"] = "2".into();
    let teller = copy("lost");
    assert_eq!(["K", "ALONE"].map(|it| teller.order("payments", it, first.clone()).0), [200; 2]);
    assert_eq!(teller.order("payments", "K", other.clone()).0, 409);
    drop(teller);
    let running = copy("running");
    assert_eq!(running.order("payments", "K", first.clone()).1["status"], "applied");
    let _localnet = lose_all(localnet);
    eventually("it has seen the loss", || running.call("payments?reference=ALONE", None).0 == 404);
    for copy in [running, copy("new")] {
        assert_eq!(copy.order("payments", "K", other.clone()).0, 409);
        assert_eq!(copy.order("payments", "ALONE", first.clone()).1["status"], "applied");
    }
}

#[test]
fn a_group_goes_on_after_a_loss() {
    let folder = Folder::new();
    let (localnet, go_back) = crate::feed::network_that_can_go_back(&folder);
    let options = format!("--group-key {BOB}");
    let both = start(&folder, &[ALICE, BOB], &options);
    assert_eq!(both.order("payments", "LOST", payment(&folder, ALICE)).0, 200);
    let _localnet = go_back(localnet);
    // Another copy makes as many entries as were lost.
    let other = start(&folder, &[ALICE, "localnet/wallets/carol.key"], &options);
    assert_eq!(other.order("payments", "OTHER", payment(&folder, ALICE)).0, 200);
    eventually("it has noticed", || both.call("payments?reference=NONE", None).0 == 404);
    assert_eq!(both.order("payments", "NEW", payment(&folder, ALICE)).0, 200);
    let found = start(&folder, &[BOB], &options).call("payments?reference=NEW", None).1;
    assert_eq!(found["status"], "applied");
}

#[test]
fn another_wallets_rejection_hides_no_payment() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    // Whichever wallet is read first has one of the rejections.
    let cases = [("ONE", ALICE, BOB), ("OTHER", BOB, ALICE)];
    for (key, payer, other) in cases {
        pay_unclaimed(&folder, payer, key);
        folder
            .run(&format!(
                "--json send --from {other} --to {BOB} --amount 9000000 --reference {key}"
            ))
            .json(3);
    }
    let copy = start(&folder, &[ALICE, BOB], &format!("--group-key {BOB}"));
    for (key, payer, _) in cases {
        assert_eq!(copy.call(&format!("payments?reference={key}"), None).1["status"], "applied");
        assert_eq!(copy.order("payments", key, payment(&folder, payer)).1["status"], "applied");
    }
}

/// Pays 1.00 without an outbox.
fn pay_plainly(folder: &Folder, from: &str, to: &str, key: &str) -> TransferId {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = folder.client();
        let mut order = client.order(folder.wallet(to).id(), Currency::USD, 100).await;
        order.reference = Reference::from_text(key).unwrap();
        client.submit(folder.wallet(from).sign(&order).unwrap()).await.unwrap().entry().id
    })
}

#[test]
fn another_wallets_rejection_hides_no_payment_that_was_made_without_an_outbox() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let paid = pay_plainly(&folder, ALICE, BOB, "KEY");
    folder
        .run(&format!("--json send --from {BOB} --to {BOB} --amount 9000000 --reference KEY"))
        .json(3);
    let found = start(&folder, &[ALICE, BOB], GROUP).call("payments?reference=KEY", None).1;
    assert_eq!((&found["status"], &found["id"]), (&json!("applied"), &json!(paid)));
}

#[test]
fn beside_such_a_payment_an_order_is_answered_by_its_contents() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    // All that it has is its reserve.
    let [poor] = &empty_wallets(&folder);
    crate::feed::pay(&folder, poor, "1");
    let mut paid = vec![("BEFORE", pay_plainly(&folder, ALICE, BOB, "BEFORE"))];
    for key in ["BEFORE", "AFTER", "FEE", "ALONE", "TWO"] {
        let send = format!("--json send --from {poor} --to {BOB} --amount 1 --reference {key}");
        folder.run(&send).json(3);
    }
    pay_plainly(&folder, ALICE, "localnet/wallets/carol.key", "TWO");
    let copy = || start(&folder, &[ALICE, poor], &format!("--group-key {BOB}"));
    let find = |copy: &Connector, key| copy.call(&format!("payments?reference={key}"), None).1;
    let early = copy();
    assert_eq!(find(&early, "AFTER")["status"], "rejected");
    pay_plainly(&folder, ALICE, BOB, "TWO");
    paid.push(("AFTER", pay_plainly(&folder, ALICE, BOB, "AFTER")));
    let fee = pay_plainly(&folder, ALICE, "localnet/wallets/carol.key", "FEE");
    let before = balance(&folder);
    for copy in [early, copy()] {
        for &(key, id) in &paid {
            let found = find(&copy, key);
            assert_eq!((&found["status"], &found["id"]), (&json!("applied"), &json!(id)));
            let repeat = copy.order("payments", key, payment(&folder, ALICE)).1;
            assert_eq!((&repeat["status"], &repeat["id"]), (&json!("applied"), &json!(id)));
            assert_eq!(copy.order("payments", key, payment(&folder, poor)).0, 409);
        }
        assert_eq!(copy.order("payments", "TWO", payment(&folder, poor)).0, 409);
        for key in ["ALONE", "FEE"] {
            assert_eq!(copy.order("payments", key, payment(&folder, poor)).1["status"], "rejected");
            assert_eq!(find(&copy, key)["status"], "rejected");
        }
        assert_eq!(find(&copy, "FEE")["plain_transfers"], json!([fee]));
        assert_eq!(find(&copy, "ALONE")["plain_transfers"], Value::Null);
    }
    assert_eq!(balance(&folder), before);
}

#[test]
fn send_too_notices_such_a_payment_after_its_rejection() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let [poor] = &empty_wallets(&folder);
    crate::feed::pay(&folder, poor, "1");
    let send = format!("--json send --from {poor} --to {BOB} --amount 1 --reference KEY");
    folder.run(&send).json(3);
    crate::feed::pay(&folder, poor, "5");
    pay_plainly(&folder, poor, BOB, "KEY");
    folder.run(&send).json(0);
}

#[test]
fn a_failed_signer_stops_no_other_wallet() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let [other] = &wallets(&folder);
    outside_key(&folder, "test -e down && exit 1");
    let start = || start(&folder, &["slow.key", other], &format!("--group-key {BOB}"));
    let running = start();
    folder.write("down", "");
    for (key, copy) in [("RUNNING", running), ("STARTING", start())] {
        assert_eq!(copy.order("payments", key, payment(&folder, ALICE)).0, 503);
        assert_eq!(copy.order("payments", key, payment(&folder, other)).1["status"], "applied");
    }
}
