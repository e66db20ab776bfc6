//! A bank without a validator: its connector has only its wallets' keys, and reads are not open.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use serde_json::{Value, json};
use tidewater_client::Stretch;
use tidewater_protocol::{Currency, WalletKey};

use crate::connector::Connector;
use crate::connector_keys::payment;
use crate::feed::{pay, shell};
use crate::harness::{ALICE, BOB, Folder, Localnet, eventually};

const CAROL: &str = "localnet/wallets/carol.key";
const PROVIDER: &str = "localnet/wallets/provider.key";

fn private(folder: &Folder, validators: usize) -> Localnet {
    folder.localnet_with(&format!("--private --validators {validators}"))
}

/// A new network makes one by itself.
fn after_the_first_payment(folder: &Folder, options: &str) -> Connector {
    Connector::start(folder, &format!("--from 1 {options}"))
}

fn members_pass(folder: &Folder) -> String {
    format!("--pass {}", folder.run("pass --member localnet/validator-0/governance.key").output)
}

fn all_movements(connector: &Connector) -> Vec<Value> {
    let (mut all, mut after) = (Vec::new(), json!(0));
    loop {
        let mut page = connector.call(&format!("movements?after={after}"), None).1;
        let Some(movements @ [_, ..]) = page["movements"].as_array().map(Vec::as_slice) else {
            return all;
        };
        all.extend_from_slice(movements);
        after = page["next"].take();
    }
}

#[track_caller]
fn wait_for(connector: &Connector, amounts: &[&str]) {
    eventually("the feed has these", || {
        all_movements(connector).iter().map(|it| &it["amount"]).eq(amounts)
    });
}

fn complaint(connector: &Connector, path: &str) -> String {
    connector.call(path, None).1["message"].as_str().unwrap_or_default().into()
}

#[test]
fn a_feed_of_own_wallets_equals_the_logs_through_a_kill_and_from_any_position() {
    let folder = Folder::new();
    let _localnet = private(&folder, 4);
    let keys = format!("--key {BOB} --key {PROVIDER} --group-key {BOB}");
    let id = |it| folder.wallet(it).id();
    let batch = |name: &str, count| {
        let item = |it: usize| {
            let (from, to, currency) =
                [(BOB, CAROL, "USD"), (PROVIDER, BOB, "MXN"), (BOB, PROVIDER, "USD")][it % 3];
            // These do not fit in one page.
            let memo = "m".repeat(if name == "LONG" { 4000 } else { 0 });
            let payment = json!({ "from": id(from), "to": id(to), "amount": "50", "currency": currency, "memo": memo });
            json!({ "reference": format!("{name}-{it}"), "payment": payment })
        };
        Some((0..count).map(item).collect())
    };
    let first = Connector::named(&folder, "own", &keys);
    pay(&folder, BOB, "1");
    assert_eq!(first.call("payments/batch", batch("A", 2100)).0, 200);
    drop(first);
    let other = Connector::named(&folder, "other", &keys);
    assert_eq!(other.call("payments/batch", batch("LONG", 900)).0, 200);
    pay(&folder, CAROL, "2");
    let hold = format!(
        "--json hold --from {ALICE} --to {BOB} --resolver {BOB} --amount 9 --expires-in 1h --reference H"
    );
    let hold = folder.run(&hold).json(0)["id"].take();
    folder.run(&format!("--json settle {} --key {BOB}", hold.as_str().unwrap())).json(0);
    assert_eq!(other.order("payments/cancel", "C", json!({ "from": id(BOB) })).0, 200);
    pay(&folder, PROVIDER, "3");

    let logs = Connector::named(&folder, "log", &format!("{keys} {}", members_pass(&folder)));
    eventually("the log's feed has come to the end", || {
        all_movements(&logs).last().is_some_and(|it| it["amount"] == "3.00")
    });
    let truth = all_movements(&logs);
    assert!(
        truth.len() > 4000
            && truth.iter().any(|it| it["step"] == "settle" && it["reference"] == "H")
    );
    let late = Connector::named(&folder, "late", &format!("{keys} --from 777"));
    for (feed, from) in [(Connector::named(&folder, "own", &keys), 0), (other, 0), (late, 777)] {
        let due = Vec::from_iter(
            truth.iter().filter(|it| it["position"].as_u64() >= Some(from)).cloned(),
        );
        eventually("it has as many", || all_movements(&feed).len() >= due.len());
        assert!(all_movements(&feed) == due);
        feed.wait_for_status(200);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_backlog_comes_in_stretches_that_leave_nothing_out() {
    let folder = Folder::new();
    let _localnet = private(&folder, 1);
    let (client, [alice, bob, carol]) =
        (folder.client(), [ALICE, BOB, CAROL].map(|it| folder.wallet(it)));
    let mut due = BTreeMap::new();
    // One account moves only at the ends, and some transfers are of neither.
    for round in 0..40 {
        let payee = |it| {
            if it == 0 && round % 39 == 0 {
                &carol
            } else if it % 10 == 1 {
                &alice
            } else {
                &bob
            }
        };
        let pay = async |payee: &WalletKey| {
            let order = client.order(payee.id(), Currency::USD, 1).await;
            (payee.id(), *client.submit(alice.sign(&order).unwrap()).await.unwrap().entry())
        };
        let paid = join_all((0..1000).map(|it| pay(payee(it)))).await.into_iter();
        due.extend(paid.filter(|it| it.0 != alice.id()).map(|it| (it.1.position, it.1.id)));
    }
    [&bob, &carol].into_iter().for_each(|it| client.read_as(it.id(), it));
    let from = *due.keys().nth(5).unwrap();
    let (mut follower, mut stretches) =
        (client.follow_wallets(&[bob.id(), carol.id()], from), Vec::<Stretch>::new());
    while stretches.last().is_none_or(|it| due.range(it.end.position..).next().is_some()) {
        stretches.push(follower.try_next().await.unwrap());
    }
    assert!(stretches.len() > 1 && stretches.windows(2).all(|it| it[0].end == it[1].start));
    let records = stretches.iter().flat_map(|it| &it.records);
    assert!(records.map(|it| (it.position, it.transfer.id())).eq(due.split_off(&from)));
}

#[test]
fn a_connector_watches_no_wallet_that_it_may_not_read_and_leaves_none_out_unasked() {
    let folder = Folder::new();
    let _localnet = private(&folder, 1);
    let carol = folder.wallet(CAROL).id();
    let watch = |it: &Connector| it.call("watched", Some(json!({ "wallets": [carol] })));
    let own = after_the_first_payment(&folder, &format!("--key {BOB}"));
    let (status, problem) = watch(&own);
    assert!(status == 422 && problem.to_string().contains("only wallets whose key"), "{problem}");
    pay(&folder, BOB, "1");
    wait_for(&own, &["1.00"]);

    // A copy that reads the log adds it to their database.
    assert_eq!(
        watch(&after_the_first_payment(&folder, &format!("--key {BOB} {}", members_pass(&folder))))
            .0,
        200
    );
    pay(&folder, CAROL, "2");
    pay(&folder, BOB, "3");
    eventually("it names the wallet", || {
        complaint(&own, "status").contains(&format!("--unwatch {carol}"))
    });
    assert_eq!(all_movements(&own).len(), 1);
    assert_eq!(
        own.order("payments", "GOES-ON", json!({ "to": carol, "amount": "4", "currency": "USD" }))
            .0,
        200
    );
    drop(own);
    let own = after_the_first_payment(&folder, &format!("--key {BOB} --unwatch {carol}"));
    eventually("it has gone on", || {
        own.movements(&format!("wallet={}", folder.wallet(BOB).id())).len() == 3
    });
}

#[test]
fn two_copies_with_a_sponsors_credential_share_a_database() {
    let (folder, postgres) = (Folder::new(), crate::postgres::Postgres::start());
    drop(private(&folder, 4));
    let made =
        folder.run(&format!("--json credential bank --wallet {}", folder.wallet(BOB).id())).json(0);
    let settings = "localnet/validator-1/node.toml";
    folder.write(settings, folder.read(settings) + "\n" + made["settings"].as_str().unwrap());
    let _localnet = private(&folder, 4);
    let sponsor =
        folder.genesis().committee().unwrap().configuration().validators[1].governance_key;
    let token = made["token"].as_str().unwrap();
    let options =
        format!("--key {BOB} --validator {sponsor} --token {token} --database {}", postgres.url);
    let [one, other] = [(); 2].map(|()| after_the_first_payment(&folder, &options));
    ["1", "2", "3"].into_iter().for_each(|it| drop(pay(&folder, BOB, it)));
    wait_for(&one, &["1.00", "2.00", "3.00"]);
    drop(one);
    pay(&folder, BOB, "4");
    wait_for(&other, &["1.00", "2.00", "3.00", "4.00"]);
}

#[test]
fn a_wallets_pass_is_enough_to_follow_it() {
    let folder = Folder::new();
    let _localnet = private(&folder, 1);
    let pass = folder.run(&format!("pass --wallet {BOB}")).output;
    let reader = after_the_first_payment(
        &folder,
        &format!("{} --pass {pass}", crate::feed::watching(&folder, &[BOB])),
    );
    pay(&folder, BOB, "1");
    wait_for(&reader, &["1.00"]);
}

#[test]
fn a_feed_of_own_wallets_stops_where_a_loss_has_undone_what_it_filed() {
    let folder = Folder::new();
    drop(private(&folder, 1));
    shell(&folder, "mkdir image; cp -a localnet/validator-0 localnet/signer-0 image");
    let localnet = private(&folder, 1);
    let own = Connector::start(&folder, &format!("--key {BOB}"));
    pay(&folder, BOB, "1");
    wait_for(&own, &["25.00", "1.00"]);
    drop(localnet);
    shell(&folder, "rm -r localnet/validator-0 localnet/signer-0; cp -a image/* localnet");
    let _localnet = private(&folder, 1);
    // The account has the same count again, at the same position.
    pay(&folder, BOB, "2");
    eventually("it has stopped", || complaint(&own, "movements").contains("--rewind-to"));
    crate::feed::rewind(&folder, &own);
    wait_for(&own, &["25.00", "2.00"]);
}

#[test]
fn a_machine_that_goes_back_to_before_it_had_a_key_notices_that() {
    let folder = Folder::new();
    let _localnet = private(&folder, 1);
    let start = |keys: &str| {
        after_the_first_payment(&folder, &format!("--key {BOB} --group-key {BOB} {keys}"))
    };
    let own = start("");
    pay(&folder, BOB, "1");
    wait_for(&own, &["1.00"]);
    drop(own);
    shell(
        &folder,
        "mkdir backup; cp -a --parents connector.db* $(find . -name 'watched-*') backup",
    );
    let own = start(&format!("--key {CAROL}"));
    pay(&folder, CAROL, "2");
    wait_for(&own, &["1.00", "2.00"]);
    drop(own);
    shell(&folder, "rm connector.db* $(find localnet -name 'watched-*'); cp -a backup/. .");
    let own = start("");
    eventually("it has stopped", || complaint(&own, "movements").contains("lacks a call"));
}

#[test]
fn many_keys_are_looked_up_in_one_call() {
    let folder = Folder::new();
    let _localnet = private(&folder, 1);
    let own = after_the_first_payment(&folder, &format!("--key {ALICE}"));
    let mut too_much = payment(&folder, ALICE);
    too_much["amount"] = "9000000".into();
    let paid = own.order("payments", "PAID", payment(&folder, ALICE)).1;
    let rejected = own.order("payments", "REJECTED", too_much).1;
    let cancelled = own.order("payments/cancel", "CANCELLED", json!({})).1;
    wait_for(&own, &["1.00"]);
    let look_up =
        |references: Value| own.call("payments/lookup", Some(json!({ "references": references })));
    let found = json!([
        { "reference": "REJECTED", "payment": rejected },
        { "reference": "NONE" },
        { "reference": "PAID", "payment": paid },
        { "reference": "CANCELLED", "payment": cancelled },
    ]);
    assert_eq!(look_up(json!(["REJECTED", "NONE", "PAID", "CANCELLED"])), (200, found));
    assert_eq!([json!(["A", " "]), json!(vec!["A"; 10_001])].map(|it| look_up(it).0), [422; 2]);
}
