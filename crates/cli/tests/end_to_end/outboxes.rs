//! A reference is paid once, whatever becomes of the folder that remembers it.

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tidewater_client::{
    Client, ClientConfig, Network, Outbox, OutboxError, Stored, SubmitError, Trust, unsigned,
};
use tidewater_protocol::{
    Action, Currency, Leg, Order, Outcome, Reference, Signatory, Transfer, TransferId,
};
use tokio::sync::Barrier;

use crate::feed::network_that_can_go_back;
use crate::harness::{ALICE, BOB, Folder};

const PROVIDER: &str = "localnet/wallets/provider.key";
const BOBS_BALANCE: u64 = 100_002_500;

async fn order(folder: &Folder, client: &Client, reference: &str, amount: u64) -> Order {
    let [from, to] = [ALICE, BOB].map(|name| folder.wallet(name).id());
    let action = Action::Pay { legs: vec![Leg { from, to, currency: Currency::USD, amount }] };
    let order = client.order_for(vec![Signatory::first_key_of(from)], action).await;
    Order { reference: Reference::from_text(reference).unwrap(), ..order }
}

#[test]
fn a_reference_is_paid_once_after_its_outbox_is_restored_or_lost() {
    let folder = Folder::new();
    let _network = folder.localnet(4);
    let mut copy = std::process::Command::new("cp");
    assert!(
        copy.args(["-r", "localnet/outbox", "backup"])
            .current_dir(folder.path(""))
            .status()
            .unwrap()
            .success()
    );
    let send = format!("--json send --from {ALICE} --to {BOB} --reference INV-42 --amount");
    let paid = folder.run(&format!("{send} 1 --valid-for 50s")).json(0);
    for outbox in ["backup", "new"] {
        folder.run(&format!("{send} 2 --outbox {outbox}")).assert_fails_with("other contents");
        assert_eq!(folder.run(&format!("{send} 1 --outbox {outbox}")).json(0)["id"], paid["id"]);
    }
    // So it was their search that stopped them, and not the window, which would soon have passed.
    let later = folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 1")).json(0);
    assert_eq!(later["receipt"]["inclusion"]["entry"]["position"], 2);
}

#[test]
fn a_lost_outbox_knows_every_debited_wallet_in_every_currency() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let pesos = format!("send --from {PROVIDER} --to {ALICE} --amount 50 --currency MXN");
    folder.run(&format!("--json {pesos} --reference R")).json(0);
    let legs = format!("--leg {ALICE} {BOB} 1 USD --leg {PROVIDER} {BOB} 1 USD");
    let draft = folder.run(&format!("payment draft {legs} --reference R --outbox one"));
    draft.assert_fails_with("other contents");
    let payee = format!("--json send --from {ALICE} --to {BOB} --amount 1 --currency USD");
    folder.run(&format!("{payee} --reference R --outbox two")).json(0);
}

#[tokio::test]
async fn outboxes_that_sign_at_once_all_get_the_winners_receipt_or_an_error() {
    let folder = Folder::new();
    let _network = folder.localnet(4);
    let (client, key, all_signing) = (folder.client(), folder.wallet(ALICE), Barrier::new(3));
    let pay = async |rival: u64, reference, amount| -> Result<TransferId, OutboxError> {
        let mut order = order(&folder, &client, reference, amount).await;
        order.deadline = order.deadline + Duration::from_secs(5 * rival);
        let sign = async |transfer: &Transfer| {
            all_signing.wait().await;
            key.cosign(transfer).map_err(OutboxError::from)
        };
        let outbox = Outbox::new(client.clone(), folder.path(rival.to_string()));
        let receipt = outbox.submit(&order, sign).await?.1.unwrap();
        assert_eq!(receipt.entry().outcome, Outcome::Applied);
        Ok(receipt.entry().id)
    };
    let same = join_all([0, 1, 2].map(|rival| pay(rival, "SAME", 1))).await;
    let ids = Vec::from_iter(same.into_iter().map(Result::unwrap));
    assert_eq!(ids, [ids[0]; 3]);
    folder.assert_balance(BOB, BOBS_BALANCE + 1);

    let differing = join_all([0, 1, 2].map(|rival| pay(rival, "OTHER", 1 + rival))).await;
    let [&winner] = Vec::from_iter(differing.iter().flatten())[..] else { panic!("{differing:?}") };
    let mut errors = differing.into_iter().filter_map(Result::err);
    assert!(errors.all(|it| matches!(it, OutboxError::ReferenceInUse(id) if id == winner)));
}

#[test]
fn an_order_in_flight_is_not_paid_after_another_outbox_has_paid_its_reference() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let send = format!("--json send --from {ALICE} --to {BOB} --reference INV-42 --amount 1");
    folder.write("in-flight", folder.run(&format!("{send} --sign-only --valid-for 55s")).output);
    let paid = folder.run(&format!("{send} --outbox new")).json(0);
    let late = folder.run("--json submit in-flight").json(6);
    assert_eq!(late["receipt"]["inclusion"]["entry"]["outcome"]["rejected"], "duplicate_reference");
    assert_eq!(folder.run(&send).json(0)["id"], paid["id"]);
    folder.assert_balance(BOB, BOBS_BALANCE + 100);
}

/// Version 1 stored plain transfers, which the ledger does not check.
#[tokio::test]
async fn an_earlier_order_that_claims_nothing_is_waited_for_and_is_found_without_its_outbox() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let (client, key) = (folder.client(), folder.wallet(ALICE));
    let order = order(&folder, &client, "OLD", 1).await;
    let old = unsigned(&order).unwrap();
    let name = format!("localnet/outbox/{}-{}-{}.0", order.network, key.id(), order.reference);
    folder.write(&name, hex::encode(old.bytes()));
    let store = async |name| Outbox::new(client.clone(), folder.path(name)).store(&order).await;
    let landing_late = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        client.submit(key.cosign(&old).unwrap()).await.unwrap();
        store("new").await
    };
    let (waited, found) = tokio::join!(store("localnet/outbox"), landing_late);
    for stored in [waited, found] {
        assert!(matches!(stored, Ok(Stored::Settled(it, _)) if it.id() == old.id()));
    }
}

#[test]
fn a_damaged_file_of_an_earlier_release_stops_only_its_own_reference() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let (network, alice) =
        (folder.genesis().committee().unwrap().network(), folder.wallet(ALICE).id());
    let name =
        format!("localnet/outbox/{network}-{alice}-{}.0", Reference::from_text("OLD").unwrap());
    folder.write(&name, "1154");
    let send =
        |key| folder.run(&format!("send --from {ALICE} --to {BOB} --amount 1 --reference {key}"));
    assert_eq!([send("NEW").code, send("OLD").code], [0, 6]);
    send("OLD").assert_fails_with(&name);
}

/// Each plain payment changes the head of a book that is not open.
#[tokio::test]
async fn an_order_that_goes_stale_while_it_is_signed_is_signed_again() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let (client, key, signatures) = (folder.client(), folder.wallet(BOB), Cell::new(0));
    let sign = async |transfer: &Transfer| {
        signatures.set(signatures.get() + 1);
        let plain = client.order(key.id(), Currency::USD, 1).await;
        client.submit(key.sign(&plain).unwrap()).await.unwrap();
        key.cosign(transfer).map_err(OutboxError::from)
    };
    let leg =
        Leg { from: key.id(), to: folder.wallet(ALICE).id(), currency: Currency::USD, amount: 500 };
    let order = client
        .order_for(vec![Signatory::first_key_of(key.id())], Action::Pay { legs: vec![leg] })
        .await;
    let outbox = Outbox::new(client.clone(), folder.path("outbox"));
    let receipt = outbox.submit(&order, sign).await.unwrap().1.unwrap();
    assert_eq!((receipt.entry().outcome, signatures.get()), (Outcome::Applied, 2));
    folder.assert_balance(BOB, BOBS_BALANCE - 500);
}

#[test]
fn each_no_that_was_told_outlasts_a_loss_and_then_its_folder() {
    let folder = Folder::new();
    let (localnet, go_back) = network_that_can_go_back(&folder);
    folder.run("--json wallet new new.key").json(0);
    // A cent is too little to open an account.
    let send = |key: &str, options: &str| {
        folder.run(&format!(
            "--json send --from {ALICE} --to new.key --amount 0.01 --reference {key} {options}"
        ))
    };
    send("SENT", "").json(3);
    // The usual folder beside this genesis has never met the wallet.
    std::fs::create_dir(folder.path("elsewhere")).unwrap();
    folder.write("elsewhere/genesis.json", folder.read("localnet/genesis.json"));
    let elsewhere = "--genesis elsewhere/genesis.json";
    for (key, options) in [("SUBMITTED", ""), ("FETCHED", elsewhere), ("UNTOLD", elsewhere)] {
        folder.write(key, send(key, "--sign-only").output);
        let id = folder.run(&format!("--json submit {key} {options}")).json(3)["id"].take();
        if key == "FETCHED" {
            folder.run(&format!("--json receipt get {}", id.as_str().unwrap())).json(3);
        }
    }
    folder.run(&format!("--json cancel --from {ALICE} --reference CANCELLED")).json(0);
    assert!(!folder.path("elsewhere/outbox").exists());
    let _localnet = go_back(localnet);
    folder.run(&format!("--json send --from {ALICE} --to new.key --amount 5")).json(0);
    for options in ["", "--outbox new"] {
        for key in ["SENT", "SUBMITTED", "FETCHED", "CANCELLED"] {
            send(key, options).assert_fails_with("accepted a loss");
        }
    }
    // No file and no block has that rejection (docs/spec/promises.md).
    send("UNTOLD", "").json(0);
    folder.assert_balance("new.key", 501);
}

#[test]
fn a_conflict_over_the_life_of_a_hold_outlasts_a_loss() {
    let folder = Folder::new();
    let (localnet, go_back) = network_that_can_go_back(&folder);
    let hold = |life: &str| {
        folder.run(&format!("--json hold --from {ALICE} --to {BOB} --amount 1 --resolver {BOB} --expires-in {life} --reference K"))
    };
    hold("60m").json(0);
    hold("61m").assert_fails_with("another --expires-in");
    let _localnet = go_back(localnet);
    hold("61m").assert_fails_with("accepted a loss");
}

/// Its copy ends before the entry that is lost, and no new epoch begins. So the book shows it no loss.
#[test]
fn a_running_outbox_heeds_what_another_process_has_told_before_a_loss() {
    let (folder, runtime) = (Folder::new(), tokio::runtime::Runtime::new().unwrap());
    let (localnet, go_back) = network_that_can_go_back(&folder);
    let (client, key) = (runtime.block_on(async { folder.client() }), folder.wallet(ALICE));
    let outbox = Outbox::new(client.clone(), folder.path("shared"));
    runtime.block_on(outbox.ready(&[key.id()])).unwrap();
    let send = format!("--json send --from {ALICE} --to {BOB} --amount 9000000 --reference KEY");
    folder.run(&format!("{send} --outbox shared")).json(3);
    let _localnet = go_back(localnet);
    let answer = runtime.block_on(async {
        while outbox.book(key.id()).catch_up().await.is_err() {}
        let sign = async |transfer: &Transfer| key.cosign(transfer).map_err(OutboxError::from);
        outbox.submit(&order(&folder, &client, "KEY", 1).await, sign).await
    });
    folder.assert_balance(BOB, BOBS_BALANCE);
    assert!(answer.unwrap_err().to_string().contains("accepted a loss"));
}

#[test]
fn a_horizon_hides_only_the_earlier_debits_beyond_it_and_only_while_it_is_given() {
    let (folder, runtime) = (Folder::new(), tokio::runtime::Runtime::new().unwrap());
    let _localnet = folder.localnet(1);
    let (client, key) = (runtime.block_on(async { folder.client() }), folder.wallet(PROVIDER));
    let pay_plainly = |name, currency| {
        runtime.block_on(async {
            let mut order = client.order(folder.wallet(BOB).id(), currency, 10_000).await;
            order.reference = Reference::from_text(name).unwrap();
            let receipt = client.submit(key.sign(&order).unwrap()).await.unwrap();
            assert_eq!(receipt.entry().outcome, Outcome::Applied);
        });
    };
    let found = |horizon: Option<Duration>| {
        let outbox = Outbox::new(client.clone(), folder.path("outbox"));
        let outbox = horizon.into_iter().fold(outbox, Outbox::with_horizon);
        ["OLD", "NEW", "PESOS"].map(|it| {
            let wallets = [key.id()];
            let finding = outbox.find(&wallets, Reference::from_text(it).unwrap());
            runtime.block_on(finding).unwrap().is_some()
        })
    };
    pay_plainly("OLD", Currency::USD);
    std::thread::sleep(Duration::from_secs(15));
    let between = Instant::now();
    std::thread::sleep(Duration::from_secs(15));
    pay_plainly("NEW", Currency::USD);
    assert_eq!(found(Some(between.elapsed())), [false, true, false]);
    pay_plainly("PESOS", "MXN".parse().unwrap());
    assert_eq!(found(Some(between.elapsed())), [false, true, true]);
    folder.run(&format!("--json cancel --from {PROVIDER} --reference OPENS")).json(0);
    assert_eq!(found(Some(between.elapsed())), [false, true, true]);
    assert_eq!(found(None), [true; 3]);
    assert_eq!(found(Some(between.elapsed())), [true; 3]);
}

#[test]
fn a_statement_shows_a_long_reference_and_cancel_says_what_came_first() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let key = "--reference INVOICE-2027-000000042";
    folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 1 {key}")).json(0);
    for options in ["", "--csv"] {
        assert!(
            folder
                .run(&format!("statement {BOB} {options}"))
                .output
                .contains("INVOICE-2027-000000042")
        );
    }
    let [late, in_time] =
        [key, "--reference FREE"].map(|it| folder.run(&format!("cancel --from {ALICE} {it}")));
    assert!(late.code == 9 && late.output.starts_with("Too late"), "{}", late.output);
    assert!(
        in_time.code == 0 && in_time.output.starts_with("Nothing was paid"),
        "{}",
        in_time.output
    );
}

#[test]
fn a_draft_under_a_reference_that_has_an_outcome_shows_that_outcome() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    for (amount, code, outcome) in [(1, 0, "applied"), (9_000_000, 3, "rejected")] {
        let send = format!("send --from {ALICE} --to {BOB} --amount {amount} --reference {amount}");
        let draft = format!("payment draft --leg {ALICE} {BOB} {amount} USD --reference {amount}");
        let id = folder.run(&format!("--json {send}")).json(code)["id"].take();
        let shown = folder.run(&format!("--json {draft}")).json(code);
        assert!(shown["id"] == id && shown["status"] == outcome, "{shown}");
        for command in [format!("{draft} --out draft"), draft, format!("{send} --sign-only")] {
            let finished = folder.run(&command);
            assert_eq!(finished.code, code);
            assert!((finished.output + &finished.errors).contains(outcome), "{command}");
        }
    }
}

#[test]
fn an_outbox_signs_nothing_for_a_wallet_that_it_may_not_read() {
    let folder = Folder::new();
    let _network = folder.localnet_with("--private");
    folder.run(&format!("--json wallet open dave.key --from {ALICE} --amount 5")).json(0);
    folder.run(&format!("--json wallet replace-key --key {ALICE} --new new.key")).json(0);
    let send =
        |key| folder.run(&format!("--json send --from {key} --to {BOB} --amount 1 --reference R"));
    send(ALICE).assert_fails_with("must read the book");
}

#[test]
fn two_banks_use_one_reference_through_a_provider_that_neither_may_read() {
    let folder = Folder::new();
    let _network = folder.localnet_with("--private");
    let provider = folder.wallet(PROVIDER).id();
    let maria = folder.wallet("localnet/wallets/maria.key").id();
    for (name, bank) in [("alice", ALICE), ("bob", BOB)] {
        let dollars = format!("--leg {bank} {provider} 3 USD");
        let pesos = format!("--leg {provider} {maria} 50 MXN");
        let draft = format!("payment draft --reference R --out {name}.draft --outbox");
        folder.run(&format!("--json {draft} {name} {dollars} {pesos}")).json(0);
        for key in [bank, PROVIDER] {
            folder.run(&format!("--json payment sign {name}.draft --key {key}")).json(0);
        }
        folder.run(&format!("--json submit {name}.draft")).json(0);
        let reordered = format!("{draft} {name}-lost --leg {PROVIDER} {maria} 50 MXN {dollars}");
        folder.run(&reordered).assert_fails_with("other contents");
    }
}

#[test]
fn a_providers_pass_does_not_make_the_reference_the_providers() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let maria = folder.wallet("localnet/wallets/maria.key").id();
    let draft = |bank: &str, provider: &str, options: &str| {
        let pass = folder.run(&format!("--json pass --wallet {provider}")).json(0);
        let pass = pass["pass"].as_str().unwrap();
        let [from, via] = [bank, provider].map(|name| folder.wallet(name).id());
        let legs = format!("--leg {from} {via} 3 USD --leg {via} {maria} 2 USD --pass {pass}");
        let files = format!("--outbox {from}{via} --out {from}.draft");
        folder.run(&format!("payment draft {legs} --reference R {files} {options}"))
    };
    let [alice, bob] = [ALICE, BOB].map(|name| folder.wallet(name).id());
    draft(ALICE, PROVIDER, "--json").json(0);
    for key in [ALICE, PROVIDER] {
        folder.run(&format!("--json payment sign {alice}.draft --key {key}")).json(0);
    }
    folder.run(&format!("--json submit {alice}.draft")).json(0);
    draft(ALICE, "localnet/wallets/carol.key", "").assert_fails_with("other contents");
    draft(BOB, PROVIDER, &format!("--payer {alice}")).assert_fails_with("no leg debits");
    draft(BOB, PROVIDER, &format!("--json --payer {bob}")).json(0);
}

#[tokio::test]
async fn a_short_life_that_is_no_cut_off_is_mostly_kept() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let client = folder.client();
    let outbox = Outbox::new(client.clone(), folder.path("outbox"));
    for name in ["A", "B", "C"] {
        let (mut order, now) = (order(&folder, &client, name, 1).await, client.now().await);
        order.deadline = client.deadline_in(Duration::from_millis(1200)).await;
        let stored = outbox.store(&order).await.unwrap().into_transfer();
        assert!(stored.deadline() >= now + Duration::from_millis(899));
        tokio::time::sleep(Duration::from_millis(400)).await;
    }
}

#[tokio::test]
async fn a_cut_off_in_one_second_is_not_rounded_up() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let client = folder.client();
    let outbox = Outbox::new(client.clone(), folder.path("outbox"));
    for name in ["A", "B", "C"] {
        let (mut order, now) = (order(&folder, &client, name, 1).await, client.now().await);
        order.deadline = now + Duration::from_secs(1);
        let stored = outbox.store(&order).await.unwrap().into_transfer();
        assert!((now..=order.deadline).contains(&stored.deadline()));
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
}

#[tokio::test]
async fn without_an_outbox_a_bare_id_that_an_earlier_process_sent_is_called_expired() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let genesis = folder.genesis();
    let restarted = || {
        let trust = Trust { file: Some(folder.path("handovers.json")), handover: None };
        let network = Network::trusting(genesis.committee().unwrap(), trust).unwrap();
        Client::new(network, ClientConfig::of(&genesis)).unwrap()
    };
    let mut order = order(&folder, &restarted(), "R", 1).await;
    order.deadline = restarted().now().await - Duration::from_secs(5);
    let late = folder.wallet(ALICE).cosign(&unsigned(&order).unwrap()).unwrap();
    assert!(matches!(restarted().resolve(late.id()).await, Err(SubmitError::Unknown(_))));
    assert!(matches!(restarted().submit(late.clone()).await, Err(SubmitError::Expired(_))));
    assert!(matches!(restarted().resolve(late.id()).await, Err(SubmitError::Expired(_))));
}
