//! The life of a local network.

use futures_util::future::join_all;
use tidewater_client::Answer;
use tidewater_protocol::{Currency, Outcome, Position};

use crate::harness::{ALICE, BOB, Folder, eventually, signal};

#[test]
fn ctrl_c_leaves_no_process_and_the_next_start_has_the_ledger_and_pays_nobody() {
    let folder = Folder::new();
    let mut network = folder.localnet(4);
    assert_eq!(network.welcome["first"]["status"], "applied");
    assert!(network.has_live_validators());
    signal("INT", network.process.0.id().into());
    assert!(network.process.0.wait().unwrap().success());
    assert!(!network.has_live_validators());

    folder.run("localnet --validators 7").assert_fails_with("holds a network of 4");
    let network = folder.localnet(4);
    assert_eq!(network.welcome["first"]["receipt"]["inclusion"]["entry"]["position"], 0);
    folder.assert_balance(BOB, 100_002_500);
    folder.run("localnet").assert_fails_with("is running in localnet, and must be stopped");
    assert_eq!(folder.run("--json status").json(0)["ready"], 4, "the second harmed nothing");
}

#[test]
fn killing_everything_loses_no_receipt_and_pays_nothing_twice() {
    let folder = Folder::new();
    let network = folder.localnet(4);
    let send = format!("--json send --from {ALICE} --to {BOB} --amount 0.07 --save transfer.json");
    let sent = folder.run(&send).json(0);
    network.validator_processes().into_iter().for_each(|process| signal("KILL", process));
    drop(network);

    let _network = folder.localnet(4);
    let id = sent["id"].as_str().unwrap();
    for validator in 0..4 {
        for again in [format!("receipt get {id}"), "submit transfer.json".into()] {
            let answer = folder.run(&format!("--json {again} --validator {validator}")).json(0);
            assert_eq!(answer["receipt"]["inclusion"], sent["receipt"]["inclusion"]);
            assert_eq!(answer["transfer"], sent["transfer"]);
        }
    }
    folder.assert_balance(BOB, 100_002_507);
}

#[test]
fn validators_do_not_outlive_a_killed_localnet() {
    let folder = Folder::new();
    let network = folder.localnet(2);
    assert!(network.has_live_validators());
    signal("KILL", network.process.0.id().into());
    eventually("the validators have exited", || !network.has_live_validators());
}

#[test]
fn a_payment_fails_over_from_a_frozen_validator() {
    let folder = Folder::new();
    let network = folder.localnet(4);
    let frozen = network.validator_processes()[0];
    signal("STOP", frozen);
    let sent =
        folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 0.01 --validator 0"));
    signal("CONT", frozen);
    assert_eq!(sent.json(0)["status"], "applied");
    folder.assert_balance(BOB, 100_002_501);
}

#[tokio::test]
async fn the_same_transfer_sent_to_every_validator_at_once_moves_money_once() {
    let folder = Folder::new();
    let _network = folder.localnet(4);
    let client = folder.client();
    let order = client.order(folder.wallet(BOB).id(), Currency::USD, 1000).await;
    let transfer = [folder.wallet(ALICE).sign(&order).unwrap()];

    let answers = join_all(client.validators().iter().map(|each| each.submit(&transfer))).await;
    for answer in answers {
        let [Answer::Settled(receipt)] = &answer.unwrap()[..] else { panic!("no receipt") };
        let entry = receipt.entry();
        assert_eq!((entry.position, entry.outcome), (Position(1), Outcome::Applied));
    }
    // Any copy that was still under way is in the log before this one.
    let later = folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 0.01")).json(0);
    assert_eq!(later["receipt"]["inclusion"]["entry"]["position"], 2);
    folder.assert_balance(BOB, 100_003_501);
}
