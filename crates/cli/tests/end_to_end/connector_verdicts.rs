//! What the connector and `pay-file` say of a key stays true.

use serde_json::json;
use tidewater_protocol::{Action, Currency, Leg, Reference, Signatory};

use crate::connector::Connector;
use crate::connector_keys::payment;
use crate::feed::network_that_can_go_back;
use crate::harness::{ALICE, BOB, Folder, eventually, signal};
use crate::pay_file::{balance, pay};

#[test]
fn nothing_is_paid_after_a_422() {
    let folder = Folder::new();
    let localnet = folder.localnet(4);
    folder.run("--json wallet new new.key").json(0);
    let connector = Connector::start(&folder, "--key new.key --validator 0");
    assert_eq!(connector.call("payments?reference=INV-1", None).0, 404);
    let (before, paused) = (balance(&folder), localnet.validator_processes()[0]);
    signal("STOP", paused);
    let status = connector.order("payments", "INV-1", payment(&folder, "new.key")).0;
    let credit = folder.run(&format!("send --from {ALICE} --to new.key --amount 9 --validator 2"));
    signal("CONT", paused);
    assert_eq!((status, credit.code), (422, 0));
    assert_eq!(connector.call("payments?reference=INV-1", None).0, 404);
    assert_eq!(balance(&folder), before);
}

#[test]
fn a_request_that_is_corrected_after_a_422_is_paid() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    folder.run("--json wallet new new.key").json(0);
    let connector =
        Connector::start(&folder, &format!("--key new.key --key {ALICE} --group-key {ALICE}"));
    let answers =
        ["new.key", ALICE].map(|it| connector.order("payments", "A", payment(&folder, it)).0);
    assert_eq!(answers, [422, 200]);
}

#[test]
fn a_rejected_key_stays_rejected_without_the_database() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    folder.run("--json wallet new new.key").json(0);
    let payee = folder.wallet("new.key").id();
    for name in ["lost", "new"] {
        let connector = Connector::named(&folder, name, &format!("--key {ALICE}"));
        let cent = json!({ "to": payee, "amount": "0.01", "currency": "USD" });
        assert_eq!(connector.order("payments", "KEY", cent).1["reason"], "below_reserve");
        pay(
            &folder,
            &format!("to,amount,reference\n{payee},0.01,ROW"),
            &format!("--outbox {name}.outbox --run A --count 1 --total 0.01"),
        )
        .json(3);
        folder.run(&format!("--json send --from {ALICE} --to new.key --amount 5")).json(0);
        // Within one second, it would make the very same order.
        std::thread::sleep(std::time::Duration::from_secs(1));
    }
}

#[test]
fn a_payment_that_the_ledger_has_lost_is_paid_anew() {
    let folder = Folder::new();
    let (localnet, go_back) = network_that_can_go_back(&folder);
    let (carol, before) = ("localnet/wallets/carol.key", balance(&folder));
    let connector = Connector::start(&folder, &format!("--key {carol}"));
    let pay_both = || {
        let by_key = connector.order("payments", "KEY", payment(&folder, carol)).1;
        let by_file = pay(&folder, "to,amount,reference\n@,2,ROW", "--run A --count 1 --total 2");
        by_key["status"] == "applied" && by_file.code == 0
    };
    assert!(pay_both() && pay_both());
    let _localnet = go_back(localnet);
    assert_ne!(connector.call("payments?reference=KEY", None).1["status"], "applied");
    eventually("both are paid", pay_both);
    assert_eq!(balance(&folder), before + 300);
}

#[test]
fn a_veto_is_no_payment_and_another_life_is_another_hold() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let connector = Connector::start(&folder, &format!("--key {ALICE}"));
    let mut veto =
        folder.command(&format!("send --from {ALICE} --to {ALICE} --amount 0.01 --reference UETR"));
    assert!(veto.args(["--memo", "RJCT AM04 00"]).output().unwrap().status.success());
    let found = connector.call("payments?reference=UETR", None).1;
    assert_eq!([&found["status"], &found["reason"]], ["rejected", "AM04"]);

    let hold = |life| {
        connector
            .order(
                "holds",
                "HOLD",
                json!({ "payment": payment(&folder, ALICE), "expires_in": life }),
            )
            .0
    };
    assert_eq!(["5m", "5m", "15m"].map(hold), [200, 200, 409]);
}

#[test]
fn a_cancellation_tells_whichever_came_first() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let options = format!("--key {ALICE} --key {BOB} --group-key localnet/wallets/carol.key");
    let [one, other] = ["one", "other"].map(|it| Connector::named(&folder, it, &options));
    let cancel = |copy: &Connector, key| {
        copy.order("payments/cancel", key, json!({ "from": folder.wallet(ALICE).id() }))
    };
    assert_eq!(one.order("payments/cancel", "UNPAID", json!({})).0, 422);
    let paid = one.order("payments", "PAID", payment(&folder, ALICE));
    assert_eq!((cancel(&other, "PAID"), &paid.1["status"]), (paid.clone(), &json!("applied")));
    let cancelled = cancel(&one, "UNPAID");
    assert_eq!(cancelled.1["status"], "cancelled");
    assert_eq!(cancel(&other, "UNPAID"), cancelled);
    assert_eq!(other.call("payments?reference=UNPAID", None), cancelled);
    for from in [ALICE, BOB] {
        assert_eq!(other.order("payments", "UNPAID", payment(&folder, from)).0, 409);
    }
    let only = Connector::named(&folder, "only", &format!("--key {ALICE} --group-key {BOB}"));
    assert_eq!(only.order("payments/cancel", "ONLY", json!({})).1["status"], "cancelled");
    for key in ["UNPAID", "ONLY"] {
        let send = format!("send --from {ALICE} --to {BOB} --amount 1 --reference {key}");
        folder.run(&send).assert_fails_with("was cancelled");
    }
}

#[test]
fn fees_under_a_key_do_not_hide_its_payment() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    // An earlier release can pay only from a wallet that has no book yet.
    let payer = "localnet/wallets/carol.key";
    let (key, to) = (folder.wallet(payer), folder.wallet(BOB).id());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (client, from) = (folder.client(), key.id());
        for amount in [5, 100, 6] {
            let legs = vec![Leg { from, to, currency: Currency::USD, amount }];
            let mut order =
                client.order_for(vec![Signatory::first_key_of(from)], Action::Pay { legs }).await;
            order.reference = Reference::from_text("KEY").unwrap();
            if amount == 100 {
                order.deadline = order.deadline.claiming(1);
            }
            client.submit(key.cosign(&order.unsigned().unwrap()).unwrap()).await.unwrap();
        }
    });
    let connector = Connector::start(&folder, &format!("--key {payer}"));
    assert_eq!(connector.order("payments", "KEY", payment(&folder, payer)).1["position"], 2);
}
