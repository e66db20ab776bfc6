//! Holds and wallet policies, through the command and the Rust SDK.

use std::time::Duration;

use serde_json::Value;
use tidewater_client::{Outbox, OutboxError, Signer, with_keys};
use tidewater_protocol::{
    Currency, HoldTerms, Leg, Order, Outcome, Policy, Reference, Rejection, Setting, Signatory,
    Timestamp, Transfer, WalletId, WalletKey,
};

use crate::harness::{ALICE, BOB, Finished, Folder, eventually};

const CAROL: &str = "localnet/wallets/carol.key";
const MARIA: &str = "localnet/wallets/maria.key";
const PROVIDER: &str = "localnet/wallets/provider.key";

#[track_caller]
fn id(finished: Finished) -> String {
    finished.json(0)["id"].as_str().unwrap().into()
}

#[track_caller]
fn reason(finished: Finished) -> Value {
    finished.json(3)["receipt"]["inclusion"]["entry"]["outcome"]["rejected"].take()
}

#[test]
fn a_hold_is_placed_once_and_ends_once() {
    let folder = Folder::new();
    let _network = folder.localnet_with("--private");
    let run = |arguments: String| folder.run(&format!("--json {arguments}"));
    let state =
        |hold: &str, party| run(format!("hold-status {hold} --as {party}")).json(0)["state"].take();
    let hold = format!("hold --from {CAROL} --to {BOB} --amount 50 --resolver {BOB} --expires-in");
    run(format!("{hold} 31d")).assert_fails_with("at most 30d");
    let pick_up = format!("{hold} 30d --reference CASH-1 --secret code");
    let (cash, review) = (id(run(pick_up.clone())), id(run(format!("{hold} 4h"))));
    assert_eq!(id(run(pick_up.clone())), cash);
    run(pick_up.replace("30d", "4h")).assert_fails_with("other contents");
    assert_eq!(run(format!("balance {CAROL}")).json(0)["held"], "10000");
    assert_eq!(state(&cash, BOB), "open");

    let settle = format!("settle {cash} --key {BOB} --secret code");
    folder.write("guess", "00".repeat(32));
    run(settle.replace("code", "guess")).assert_fails_with("does not fit");
    run(settle.replace(BOB, CAROL)).assert_fails_with("only its resolver");
    run(format!("{settle} --amount 50.01")).assert_fails_with("more than is held");
    run(format!("{settle} --reference CASH-1")).assert_fails_with("must differ");
    run(format!("{settle} --memo other")).assert_fails_with("the hold's memo");
    let at_desk = format!("{settle} --amount 20 --reference DESK-7 --receipt receipt");
    assert_eq!(id(run(at_desk.clone())), id(run(at_desk)));
    assert!(folder.run("receipt verify receipt").output.contains("20.00 USD"));
    run(settle).json(8);
    run(format!("release {cash} --key {BOB}")).json(8);
    assert_eq!(state(&cash, BOB), "settled");
    assert_eq!(id(run(format!("{pick_up} --outbox empty"))), cash);
    run(format!("send --from {CAROL} --to {BOB} --amount 20 --reference CASH-1 --outbox other"))
        .assert_fails_with("other contents");
    let listed = folder.run(&format!("holds {CAROL}")).output;
    assert!(listed.contains(&review) && !listed.contains(&cash), "{listed}");

    assert_ne!(run(format!("release {review} --key {CAROL}")).code, 0);
    run(format!("release {review} --key {BOB}")).json(0);
    assert_eq!([state(&review, CAROL), state(&review, BOB)], ["released", "ended"]);
    let late = id(run(format!("{hold} 3s")));
    eventually("it has expired", || state(&late, BOB) == "expired");
    assert_eq!(reason(run(format!("settle {late} --key {BOB}"))), "hold_expired");
    run(format!("release {late} --key {ALICE}")).json(0);

    let statement = run(format!("statement {CAROL}")).json(0);
    let lines = statement["lines"].as_array().unwrap().iter();
    let of_cash = lines.filter(|line| line["hold"] == cash).map(|line| line["amount"].clone());
    assert_eq!(Vec::from_iter(of_cash), ["-50.00", "50.00", "-20.00"]);
    assert_eq!(statement["closing"], "999980.00");

    let legs = format!("--leg {CAROL} {PROVIDER} 20 USD --leg {PROVIDER} {MARIA} 341 MXN");
    run(format!("payment draft {legs} --resolver {BOB} --expires-in 1d --out exchange")).json(0);
    for key in [CAROL, PROVIDER] {
        run(format!("payment sign exchange --key {key}")).json(0);
    }
    run(format!("settle {} --key {BOB} --amount 10", id(run("submit exchange".into())))).json(0);
    folder.assert_balance(&format!("{MARIA} --currency MXN"), 17_050);
}

#[test]
fn a_policy_takes_two_approvers_at_once_or_days_apart() {
    let folder = Folder::new();
    let _network = folder.localnet_with("--validators 1 --private");
    let run = |arguments: &str| folder.run(&format!("--json {arguments}"));
    let [.., far] =
        ["a", "b", "c"].map(|it| run(&format!("wallet new {it} --for {CAROL}")).json(0));
    let far = far["key"].as_str().unwrap();
    let policy = format!("wallet policy --key {CAROL} --keys {far} a b --daily-limit 10 USD");
    run(&format!("{policy} --threshold 4")).assert_fails_with("threshold is from 1");
    run(&format!("{policy} --threshold 3")).assert_fails_with("new keys must sign");
    run(&format!("{policy} --threshold 2")).json(0);

    let send = |options: &str| run(&format!("send --to {BOB} --amount 6 {options}"));
    assert!(send(&format!("--from {CAROL}")).output.contains("wrong_key"));
    send("--from a").json(0);
    assert!(send("--from b").output.contains("approval_required"));
    let paid = id(send("--from a --with b --reference R-1"));
    assert_eq!(id(send("--from c --with a --reference R-1 --outbox empty")), paid);
    send(&format!("--from a --with {far}")).assert_fails_with("use --out");
    send(&format!("--from a --with {far} --out draft")).json(0);
    run("submit draft").assert_fails_with(far);
    run("payment sign draft --key c").json(0);
    run("submit draft").json(0);
    let draft = run(&format!("payment draft --leg a {BOB} 1 USD --keys {CAROL} b,{far}")).json(0);
    assert_eq!(draft["missing"][1]["key"], far);

    let hold =
        id(run(&format!("hold --from a --to {BOB} --amount 500 --resolver a --expires-in 3d")));
    assert!(run(&format!("settle {hold} --key a")).output.contains("approval_required"));
    run(&format!("settle {hold} --key c")).json(0);
    folder.assert_balance("b", 100_000_000 - 51_800);

    let settings = folder.run("wallet settings a").output;
    assert!(
        settings.contains("2 of these keys") && settings.contains("today    6.00"),
        "{settings}"
    );
    assert_ne!(run("wallet policy --remove --key a").code, 0);
    run("wallet replace-key --key a --with b --new fresh").assert_fails_with("has a policy");
    run("wallet policy --remove --key a --with c").json(0);
    send("--from a").json(0);
    assert!(send(&format!("--from {CAROL}")).output.contains("wrong_key"));
}

#[tokio::test]
async fn rivals_with_other_approvers_place_one_hold() {
    let folder = Folder::new();
    let _network = folder.localnet(4);
    let (client, first_key) = (folder.client(), folder.wallet(CAROL));
    let (wallet, currency) = (first_key.id(), Currency::USD);
    let approvers = [1, 2, 3].map(|seed| WalletKey::from_seed(&[seed; 32]));
    let [a, b, c] = approvers.each_ref().map(WalletKey::id);
    let keys = approvers.into_iter().chain([first_key, folder.wallet(PROVIDER)]);
    let keys = Vec::from_iter(keys.map(Signer::from));
    let sign =
        |it: &Transfer| keys.iter().fold(it.clone(), |it, key| key.cosign(&it).unwrap_or(it));
    let outcome = async |order: Order| {
        client.submit(sign(&order.unsigned().unwrap())).await.unwrap().entry().outcome
    };
    let policy = Some(Policy { keys: vec![a, b, c], threshold: 2, daily_limits: vec![] });
    let change = client.change(Signatory::first_key_of(wallet), currency, Setting::Policy(policy));
    assert_eq!(outcome(change.await.unwrap()).await, Outcome::Applied);

    let provider = folder.wallet(PROVIDER).id();
    let legs = vec![
        Leg { from: wallet, to: provider, currency, amount: 1000 },
        Leg { from: provider, to: wallet, currency: Currency::MXN, amount: 17_000 },
    ];
    let place = async |name: &str, keys: [WalletId; 2]| {
        let expiry = client.now().await + Duration::from_hours(1);
        let terms = HoldTerms { legs: legs.clone(), resolver: provider, expiry, lock: None };
        let mut order = with_keys(client.hold(terms).await.unwrap(), wallet, keys);
        order.reference = Reference::from_text("R").unwrap();
        let outbox = Outbox::new(client.clone(), folder.path(name));
        let submitted = outbox.submit(&order, async |it| Ok::<_, OutboxError>(sign(it))).await;
        submitted.unwrap().1.unwrap().entry().id
    };
    let (one, other) = tokio::join!(place("one", [a, b]), place("other", [c, a]));
    assert_eq!(one, other);
    let balance = client.confirmed_balance(wallet, currency).await.unwrap().statement;
    assert_eq!(client.settings_beside(balance).await.unwrap().statement.held, 1000);
    assert_eq!(client.open_holds(balance, Timestamp(0)).await.unwrap()[0].id(), one);

    let (hold, resolver) =
        (client.find_hold(one).await.unwrap(), Signatory::first_key_of(provider));
    let settlement = client.settle(resolver, &hold, hold.terms.part(400), None).await;
    // Under the hold's reference, every desk would get the first one's receipt.
    let desks = Outbox::new(client.clone(), folder.path("desks"));
    let named = Order { reference: hold.record.transfer.reference(), ..settlement.clone() };
    let shared = desks.submit(&named, async |it| Ok(sign(it))).await;
    assert!(matches!(shared, Err(OutboxError::ReferenceInUse(id)) if id == one));
    assert_eq!(outcome(settlement.clone()).await, Outcome::Applied);
    let release = client.release(resolver, &hold).await;
    assert_eq!(outcome(release).await, Outcome::rejected(Rejection::NoHold));
    assert!(!client.hold_status(&hold).await.unwrap().statement.open);
    let mut follower = client.follow_wallet(wallet, currency, balance.into()).await.unwrap();
    let (records, after) = follower.next().await;
    assert_eq!(records[0].transfer.action(), Ok(settlement.action));
    assert_eq!(after.amount, balance.amount + 600);
    assert_eq!(place("late", [b, c]).await, one);
}
