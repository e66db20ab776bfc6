//! The command calls final only what is, and keeps each "no" that it tells (sdk/once.md).

use std::fs;

use serde_json::Value;
use tidewater_client::{Client, Outbox, Search, unsigned, with_reference};
use tidewater_protocol::{
    Action, BookClaim, Currency, Leg, Order, Outcome, Reference, Signatory, Transfer,
};
use tidewater_testkit::expect_failure;

use crate::connector::Connector;
use crate::feed::{network_that_can_accept_a_loss, network_that_can_go_back};
use crate::harness::{ALICE, BOB, Folder};
use crate::upgrade::{start_all, take_turn, unpack};

const CAROL: &str = "localnet/wallets/carol.key";
const ISSUER: &str = "localnet/wallets/issuer.key";

fn key(text: &str) -> Reference {
    Reference::from_text(text).unwrap()
}

fn id_in(verdict: &Value) -> &str {
    verdict["id"].as_str().unwrap()
}

/// A dollar from each of these wallets to Bob.
async fn payment(folder: &Folder, client: &Client, payers: &[&str], reference: &str) -> Order {
    let (payers, to) = (payers.iter().map(|it| folder.wallet(it).id()), folder.wallet(BOB).id());
    let legs = payers.clone().map(|from| Leg { from, to, currency: Currency::USD, amount: 100 });
    let (signers, action) =
        (payers.map(Signatory::first_key_of), Action::Pay { legs: legs.collect() });
    with_reference(client.order_for(signers.collect(), action).await, reference).unwrap()
}

/// Applies the order with further claims by Alice, who is its last signer.
async fn claiming(folder: &Folder, client: &Client, mut order: Order, keys: &[&str]) -> Transfer {
    let (alice, signer) = (folder.wallet(ALICE).id(), order.signers.len() as u8 - 1);
    let book = Outbox::new(client.clone(), folder.path("lone")).book(alice);
    for key in keys.iter().map(|it| key(it)) {
        let Ok(Search::Free(head)) = book.search(key).await else { panic!("it is used") };
        order.claims.push(BookClaim { signer, head, key });
    }
    let sign = |sent: Transfer, name| folder.wallet(name).cosign(&sent).unwrap_or(sent);
    let sent = [ALICE, BOB, CAROL].into_iter().fold(unsigned(&order).unwrap(), sign);
    assert_eq!(client.submit(sent.clone()).await.unwrap().entry().outcome, Outcome::Applied);
    sent
}

#[tokio::test]
async fn a_claim_by_another_reference_or_by_an_outsiders_payment_is_a_conflict() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let client = folder.client();
    claiming(&folder, &client, payment(&folder, &client, &[ALICE], "ONE").await, &["ONE", "TWO"])
        .await;
    let mut outsiders = payment(&folder, &client, &[CAROL], "THREE").await;
    outsiders.signers.push(Signatory::first_key_of(folder.wallet(ALICE).id()));
    let carried = claiming(&folder, &client, outsiders, &["THREE"]).await;
    let send = |key| {
        folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 1 --reference {key}"))
    };
    let cancel = |key| folder.run(&format!("--json cancel --from {ALICE} --reference {key}"));
    assert_eq!([send("ONE").code, cancel("ONE").code], [0, 9]);
    for finished in [send("TWO"), cancel("TWO"), send("THREE"), cancel("THREE")] {
        finished.assert_fails_with("other contents");
        assert_eq!(finished.code, 1);
    }
    cancel("THREE").assert_fails_with(&carried.id().to_string());
}

#[test]
fn no_command_calls_a_rejection_final_that_has_left_its_key_free() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let resolver = format!("--resolver {BOB} --expires-in 1h");
    folder.run("--json wallet new new.key").json(0);
    let hold =
        folder.run(&format!("--json hold --from {ALICE} --to new.key --amount 5 {resolver}"));
    // A cent is too little to open an account.
    let settle = format!("--json settle {} --key {BOB} --reference S", id_in(&hold.json(0)));
    let tried = folder.run(&format!("{settle} --amount 0.01")).json(5);
    let got = folder.run(&format!("--json receipt get {} --receipt tried", id_in(&tried))).json(5);
    assert!(got["receipt"].is_object());
    assert_eq!(
        ["verify", "renew"].map(|it| folder.run(&format!("receipt {it} tried")).code),
        [5, 5]
    );
    assert!(folder.run("receipt verify tried").output.contains("use the same reference again"));
    folder.run(&settle).json(0);
}

#[test]
fn the_receipt_of_a_note_does_not_say_applied() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let told =
        folder.run(&format!("--json cancel --from {ALICE} --reference R --receipt saved")).json(0);
    let connector = Connector::start(&folder, &format!("--key {ALICE}"));
    let fetched = connector.call(&format!("receipts/{}", id_in(&told)), None).1;
    assert_eq!([&told["status"], &fetched["status"]], ["rejected"; 2]);
    folder.write("fetched", fetched.to_string());
    folder.write("earlier", folder.read("saved").replacen("\"rejected\"", "\"applied\"", 1));
    for command in [
        "verify saved",
        "verify fetched",
        "verify earlier",
        "renew earlier",
        &format!("get {}", id_in(&told)),
    ] {
        let finished = folder.run(&format!("receipt {command}"));
        assert!(
            finished.code == 3 && finished.output.contains("not paid"),
            "{command}: {}",
            finished.output
        );
    }
}

#[test]
fn a_rejection_is_noted_in_a_folder_that_is_named_or_that_any_sdk_has_used() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let send =
        format!("send --from {BOB} --to {ALICE} --amount 9000000 --reference R --outbox own");
    folder.write("signed", folder.run(&format!("{send} --sign-only")).output);
    let name =
        format!("{}-{}", folder.genesis().committee().unwrap().network(), folder.wallet(BOB).id());
    let is_noted = |outbox: &str| folder.path(format!("{outbox}/books/{name}.told")).exists();
    let id = id_in(&folder.run("--json submit signed").json(3)).to_owned();
    assert!(!is_noted("localnet/outbox"));
    folder.write(&format!("localnet/outbox/books/{name}.java-entries"), "");
    folder.run(&format!("--json receipt get {id}")).json(3);
    folder.run("--json submit signed --outbox named").json(3);
    assert!(is_noted("localnet/outbox") && is_noted("named"));
}

#[test]
fn a_late_settlement_and_a_cancellation_that_met_another_note_outlast_a_loss() {
    let (folder, runtime) = (Folder::new(), tokio::runtime::Runtime::new().unwrap());
    let hold = {
        let _network = folder.localnet(1);
        let terms = format!("--to {CAROL} --amount 5 --resolver {BOB} --expires-in 1h");
        id_in(&folder.run(&format!("--json hold --from {ALICE} {terms}")).json(0)).to_owned()
    };
    let (network, go_back) = network_that_can_go_back(&folder);
    let settle = format!("--json settle {hold} --key {BOB} --reference S");
    let send = |key| {
        folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 1 --reference {key}"))
    };
    folder.run(&format!("--json release {hold} --key {BOB}")).json(0);
    folder.run(&settle).json(8);
    runtime.block_on(async {
        let (client, alice) = (folder.client(), Signatory::first_key_of(folder.wallet(ALICE).id()));
        claiming(
            &folder,
            &client,
            client.note(alice, key("NOTED"), "other".into()).await,
            &["NOTED"],
        )
        .await
    });
    folder.run(&format!("--json cancel --from {ALICE} --reference NOTED")).json(0);
    send("PAID").json(0);
    folder.run(&format!("--json cancel --from {ALICE} --reference PAID")).json(9);
    let _network = go_back(network);
    folder.run(&settle).assert_fails_with("accepted a loss");
    send("NOTED").assert_fails_with("accepted a loss");
    send("PAID").json(0);
}

#[tokio::test]
async fn a_signer_sees_the_reference_that_an_order_without_claims_uses_up() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let draft = unsigned(&payment(&folder, &folder.client(), &[ALICE, CAROL], "INV-42").await);
    let shown = folder.run(&format!("payment show {}", hex::encode(draft.unwrap().bytes()))).output;
    for wallet in [ALICE, CAROL].map(|it| folder.wallet(it).id()) {
        assert!(shown.contains(&format!("the reference INV-42 of {wallet}")), "{shown}");
    }
}

/// Without an outbox, and then with the command under the same reference. It gives both ids.
async fn seize_twice(folder: &Folder) -> [String; 2] {
    let first = seize_plainly(folder).await;
    let again = format!("--json wallet seize {BOB} --amount 2 --key {ISSUER} --reference COURT");
    [first, id_in(&folder.run(&again).json(0)).into()]
}

async fn seize_plainly(folder: &Folder) -> String {
    folder.run(&format!("--json wallet freeze {BOB} --key {ISSUER}")).json(0);
    let (client, issuer) = (folder.client(), folder.wallet(ISSUER));
    let signer = Signatory::first_key_of(issuer.id());
    let order = client.seize(signer, folder.wallet(BOB).id(), Currency::USD, 200).await;
    let first =
        issuer.cosign(&unsigned(&with_reference(order, "COURT").unwrap()).unwrap()).unwrap();
    assert_eq!(client.submit(first.clone()).await.unwrap().entry().outcome, Outcome::Applied);
    first.id().to_string()
}

#[tokio::test]
async fn a_seizure_without_an_outbox_is_not_made_again_by_one() {
    let folder = Folder::new();
    let _network = folder.localnet_with("--seizure");
    let [first, again] = seize_twice(&folder).await;
    assert_eq!(first, again);
    folder.run("--json audit --validator 1").json(0);
}

#[test]
fn below_version_7_the_command_leaves_an_earlier_database_as_it_is() {
    let (_turn, folder) = (take_turn(6920), unpack("5a038357-localnet"));
    let _nodes = start_all(&folder, 6920);
    let name = format!(
        "{}-{}",
        folder.genesis().committee().unwrap().network(),
        folder.wallet(ALICE).id()
    );
    // That is a database without tables.
    let database = format!("localnet/outbox/{name}.db");
    folder.write(&database, "");
    let send = format!("send --from {ALICE} --to {BOB} --amount 1 --reference R");
    folder.run(&send).assert_fails_with("needs protocol version 7");
    assert_eq!(fs::read(folder.path(database)).unwrap(), [0_u8; 0]);
}

/// What `0ee91255` would read as its latest order: the file with the highest number, counted from 1.
fn latest_attempt(folder: &Folder, outbox: &str, reference: &str) -> Option<String> {
    let (network, alice) =
        (folder.genesis().committee().unwrap().network(), folder.wallet(ALICE).id());
    let read = |it| {
        fs::read_to_string(
            folder.path(format!("{outbox}/{network}-{alice}-{}.{it}", key(reference))),
        )
    };
    (1..).map_while(|it| read(it).ok()).last().or(read(0).ok())
}

#[test]
fn a_network_that_the_first_release_can_read_gets_a_fence_for_each_key() {
    let (_turn, folder) = (take_turn(6760), unpack("5a038357-outboxes"));
    let _network = folder.localnet(4);
    let send = |key, outbox| {
        format!(
            "--json send --from {ALICE} --to {BOB} --amount 2 --reference {key} --outbox {outbox}"
        )
    };
    folder.run(&send("ELSEWHERE", "other")).json(0);
    folder
        .run(&format!("--json cancel --from {ALICE} --reference CANCELLED --outbox 0ee91255"))
        .json(0);
    // That release has stored an order under the last one, and has never sent it.
    for key in ["PAID", "0ee91255-UNSENT"] {
        let paid = folder.run(&send(key, "0ee91255")).json(0);
        assert_eq!(folder.run(&send(key, "0ee91255")).json(0)["id"], paid["id"]);
    }
    for key in ["ELSEWHERE", "CANCELLED", "PAID", "0ee91255-UNSENT"] {
        assert_eq!(latest_attempt(&folder, "0ee91255", key).as_deref(), Some("fence\n"), "{key}");
    }
}

#[test]
fn any_other_network_gets_no_fence() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 2 --reference R")).json(0);
    assert_eq!(latest_attempt(&folder, "localnet/outbox", "R"), None);
}

#[test]
fn a_key_that_another_folder_pays_later_has_a_fence_too() {
    let (_turn, folder) = (take_turn(6780), unpack("eaedd3b-outbox"));
    let _network = folder.localnet(4);
    for (key, outbox) in [("FIRST", "own"), ("LATER", "other"), ("LAST", "own")] {
        let payment = format!("--from {ALICE} --to {BOB} --amount 2 --reference {key}");
        folder.run(&format!("--json send {payment} --outbox {outbox}")).json(0);
    }
    expect_failure("final-3", "has no fence", || {
        assert!(latest_attempt(&folder, "own", "LATER").is_some(), "it has no fence");
    });
    // It gets one once this folder has answered for it.
    let repeat = format!("--from {ALICE} --to {BOB} --amount 2 --reference LATER --outbox own");
    folder.run(&format!("--json send {repeat}")).json(0);
    assert_eq!(latest_attempt(&folder, "own", "LATER").as_deref(), Some("fence\n"));
}

#[tokio::test]
async fn the_plain_payment_after_eight_fees_is_not_denied() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    pay_bob_plainly(&folder, "R", (1..=8).chain([100])).await;
    let repeat = folder.run(&format!("send --from {ALICE} --to {BOB} --amount 1 --reference R"));
    assert_eq!(repeat.code, 6, "{}", repeat.errors);
    assert!(repeat.errors.contains("it is not known"), "{}", repeat.errors);
}

#[tokio::test]
async fn in_version_7_too_a_seizure_without_an_outbox_is_not_made_again_by_one() {
    let (_turn, folder) = (take_turn(6880), unpack("a2ceeff6-outboxes"));
    let _nodes = start_all(&folder, 6880);
    crate::upgrade::amend(&folder, "powers", "--set issuer_seizes_USD=1");
    let [first, again] = seize_twice(&folder).await;
    assert_eq!(first, again, "it was seized twice");
}

#[tokio::test]
async fn a_cancellation_does_not_deny_a_seizure_of_version_7() {
    let (_turn, folder) = (take_turn(6880), unpack("a2ceeff6-outboxes"));
    let _nodes = start_all(&folder, 6880);
    crate::upgrade::amend(&folder, "powers", "--set issuer_seizes_USD=1");
    seize_plainly(&folder).await;
    let answer = folder.run(&format!("cancel --from {ISSUER} --reference COURT"));
    assert_ne!(answer.code, 0, "{}", answer.output);
    let (issuer, outbox) = (folder.wallet(ISSUER).id(), folder.path("another"));
    let outbox = tidewater_client::Outbox::new(folder.client(), outbox);
    assert!(outbox.find(&[issuer], key("COURT")).await.unwrap().is_some_and(|it| it.has_paid()));
    assert!(outbox.find(&[issuer], key("FREE")).await.unwrap().is_none());
}

/// Alice pays Bob each of these amounts without an outbox.
async fn pay_bob_plainly(folder: &Folder, reference: &str, cents: impl IntoIterator<Item = u64>) {
    let (client, alice) = (folder.client(), folder.wallet(ALICE));
    for amount in cents {
        let mut order = client.order(folder.wallet(BOB).id(), Currency::USD, amount).await;
        order.reference = key(reference);
        client.submit(alice.sign(&order).unwrap()).await.unwrap();
    }
}

#[tokio::test]
async fn a_reference_whose_answer_was_not_known_is_not_paid_after_a_loss() {
    let folder = Folder::new();
    let (localnet, lose) = network_that_can_accept_a_loss(&folder);
    pay_bob_plainly(&folder, "RENT", 1..=8).await;
    let send = format!("send --from {ALICE} --to {BOB} --amount 500 --reference RENT");
    assert_eq!(folder.run(&send).code, 6);
    let _localnet = lose(localnet);
    let before = crate::pay_file::balance(&folder);
    assert_ne!(folder.run(&send).code, 0);
    assert_eq!(crate::pay_file::balance(&folder), before);
}

#[tokio::test]
async fn a_number_is_not_paid_again_with_other_zeros_whatever_else_has_used_it_first() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    folder.run(&format!("send --from {ALICE} --to {BOB} --amount 60000000 --reference 01"));
    folder.run(&format!("--json cancel --from {ALICE} --reference 02")).json(0);
    pay_bob_plainly(&folder, "03", [1]).await;
    folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 1 --reference 04")).json(0);
    pay_bob_plainly(&folder, "05", 1..=8).await;
    let (mut file, numbers) = ("to,amount,reference,memo\n".to_owned(), 1..=5);
    for number in numbers.clone() {
        pay_bob_plainly(&folder, &format!("0{number}"), [6000]).await;
        file += &format!("@,60,{number},January\n");
    }
    let refusal = crate::pay_file::pay(&folder, &file, "--run A --count 5 --total 300");
    for number in numbers {
        refusal.assert_fails_with(&format!("{number} may have been paid as 0{number}"));
    }
    let other = file.replace(",60,", ",61,").replace("@,61,5,January\n", "");
    crate::pay_file::pay(&folder, &other, "--run B --count 4 --total 244").json(0);
}

#[test]
fn the_check_of_zeros_uses_up_no_other_reference() {
    let folder = Folder::new();
    let (localnet, lose) = network_that_can_accept_a_loss(&folder);
    let (head, pay) = ("to,amount,reference", crate::pay_file::pay);
    let january =
        || pay(&folder, &format!("{head}\n@,60,000123\n"), "--run A --count 1 --total 60");
    january().json(0);
    pay(&folder, &format!("{head}\n@,70,123\n"), "--run B --count 1 --total 70").json(0);
    let _localnet = lose(localnet);
    assert_eq!(january().json(0)["applied"], 1);
}
