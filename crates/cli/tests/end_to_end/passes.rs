//! Who may read what, on a network whose reads are not open.

use std::time::{Duration, SystemTime};

use tidewater_client::ReadError;
use tidewater_protocol::{Height, NetworkId, Pass, Position, Scope, Timestamp, ValidatorIndex};

use crate::harness::{ALICE, BOB, Folder, Localnet, curl, eventually};

const MEMBER: &str = "localnet/validator-2/governance.key";

fn private_network() -> (Localnet, Folder) {
    let folder = Folder::new();
    (folder.localnet_with("--private"), folder)
}

pub fn status_of(localnet: &Localnet, path: &str, pass: Option<&str>) -> u16 {
    let header = format!("tidewater-pass: {}", pass.unwrap_or_default().trim());
    curl(&format!("{}/v1/{path}", localnet.api()), &["--header", &header], None).0
}

#[test]
fn a_stranger_pays_and_asks_about_its_id_and_reads_only_what_its_pass_opens() {
    let (localnet, folder) = private_network();
    let paid =
        folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 1 --reference A"));
    let id = paid.json(0)["id"].as_str().unwrap()[..64].to_owned();
    for public in
        [&format!("transfers/{id}"), "status", "genesis", "handovers?after=0", "governance"]
    {
        assert_eq!(status_of(&localnet, public, None), 200, "{public}");
    }

    let (alice, bob, network) =
        (folder.wallet(ALICE), folder.wallet(BOB), folder.genesis().network());
    let tomorrow = Timestamp::from(SystemTime::now() + Duration::from_hours(24));
    let hers = Scope::Wallet(alice.id());
    let own = folder.run(&format!("pass --wallet {ALICE}")).output;
    let members = folder.run(&format!("pass --member {MEMBER}")).output;
    let longer = format!("{}ff{}", &own[..80], &own[82..]);
    let worthless = [
        folder.run(&format!("pass --wallet {BOB}")).output,
        folder.run(&format!("pass --member {ALICE}")).output,
        Pass::sign(network, hers, tomorrow, &bob).to_string(),
        Pass::sign(network, hers, Timestamp(1), &alice).to_string(),
        Pass::sign(NetworkId([1; 16]), hers, tomorrow, &alice).to_string(),
        longer,
        "guess".into(),
    ];
    let calls =
        ["balance", "settings", "statement"].map(|it| format!("wallets/{}/USD/{it}", alice.id()));
    for call in calls.iter().map(String::as_str).chain(["log", "log/stream"]) {
        for pass in worthless.iter().map(|it| Some(it.as_str())).chain([None]) {
            assert_eq!(status_of(&localnet, call, pass), 403, "{call} {pass:?}");
        }
        let with_own = if call.starts_with("log") { 403 } else { 200 };
        assert_eq!(status_of(&localnet, call, Some(&own)), with_own, "{call}");
    }

    // A confirmed read needs the one pass to work at several validators.
    for command in ["balance", "statement", "wallet settings"] {
        assert_eq!(folder.run(&format!("{command} {ALICE}")).code, 0, "{command}");
        folder.run(&format!("{command} {}", alice.id())).assert_fails_with("takes a pass");
        for pass in [&own, &members] {
            assert_eq!(folder.run(&format!("{command} {} --pass {pass}", alice.id())).code, 0);
        }
    }
    for command in ["log", "audit"] {
        folder.run(command).assert_fails_with("takes a pass");
        assert_eq!(folder.run(&format!("{command} --pass {members}")).code, 0, "{command}");
    }
    folder.run("log --follow").assert_fails_with("takes a pass");
    folder.run(&format!("follow {} --after 0:0", alice.id())).assert_fails_with("takes a pass");
}

#[test]
fn a_replaced_key_reads_nothing_more_and_an_issuer_sees_no_balance() {
    let (localnet, folder) = private_network();
    let issuer = "localnet/wallets/issuer.key";
    let pass = folder.run(&format!("pass --wallet {issuer}")).output;
    let bobs = format!("wallets/{}/", folder.wallet(BOB).id());
    for (call, status) in [
        ("USD/balance?freeze=true", 200),
        ("MXN/balance?freeze=true", 403),
        ("USD/balance?freeze=true&debits=true", 400),
        ("USD/settings", 403),
        ("USD/balance", 403),
        ("USD/statement", 403),
    ] {
        assert_eq!(status_of(&localnet, &format!("{bobs}{call}"), Some(&pass)), status, "{call}");
    }
    folder.run(&format!("--json wallet freeze {BOB} --key {issuer}")).json(0);
    let bob = folder.wallet(BOB).id();
    let shown = folder.run(&format!("--json wallet settings {bob} --pass {pass}")).json(0);
    assert_eq!(shown, serde_json::json!({ "wallet": bob, "currency": "USD", "frozen": true }));
    folder.run(&format!("--json wallet thaw {BOB} --key {issuer}")).json(0);

    folder.run(&format!("--json wallet replace-key --key {ALICE} --new next.key")).json(0);
    folder.run("--json balance next.key").json(0);
    folder.run(&format!("balance {ALICE}")).assert_fails_with("not a present key");
}

#[tokio::test]
async fn blocks_and_batches_take_a_members_pass_and_a_stream_ends_with_its_pass() {
    let (_localnet, folder) = private_network();
    let (client, network) = (folder.client(), folder.genesis().network());
    let validator = &client.validators()[0];
    let is_denial = |error: ReadError| error.to_string().contains("takes a pass");
    assert!(validator.blocks(Height(1)).await.is_err_and(is_denial));
    assert!(validator.batches(&[]).await.is_err_and(is_denial));

    let expiry = SystemTime::now() + Duration::from_secs(15);
    client.show_pass(Pass::sign(network, Scope::Ledger, expiry.into(), &folder.wallet(MEMBER)));
    validator.blocks(Height(1)).await.unwrap();
    let mut follower = client.follow(Position(0));
    while follower.position() < validator.status().await.unwrap().log_length {
        follower.try_next().await.unwrap();
    }
    tokio::time::sleep(expiry.duration_since(SystemTime::now()).unwrap_or_default()).await;
    folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 1")).json(0);
    let ending = follower.try_next().await;
    assert!(
        matches!(&ending, Err(ReadError::Forbidden(why)) if why.contains("expired")),
        "{ending:?}"
    );
}

#[test]
fn a_validator_can_use_what_the_command_shows_it_nowhere_else() {
    let ((localnet, folder), runtime) =
        (private_network(), tokio::runtime::Runtime::new().unwrap());
    let (sender, shown) = std::sync::mpsc::sync_channel(100);
    let note = async move |head: axum::http::HeaderMap| {
        head.get(Pass::HEADER).map(|it| sender.try_send(it.to_str().unwrap().to_owned()));
    };
    let port = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", port.local_addr().unwrap());
    runtime.spawn(axum::serve(port, axum::Router::new().fallback(note)).into_future());
    let pass = folder.run(&format!("pass --member {MEMBER}")).output;
    for (index, status) in [(0, 200), (3, 403)] {
        let member = folder.genesis().validators[index].governance_key;
        let log = folder.run(&format!("log --validator {member} --url {url} --pass {pass}"));
        let by_hand = folder.run(&format!("pass --member {MEMBER} --only-at {member}")).output;
        for it in [shown.try_iter().last().expect(&log.errors), by_hand] {
            assert_eq!(status_of(&localnet, "log", Some(&it)), status);
            assert_eq!(status_of(&localnet, "log", Some(&it[..pass.trim().len()])), 403);
        }
    }
}

#[test]
fn a_validator_that_a_program_keeps_takes_its_pass_after_a_change_of_keys() {
    let (folder, runtime) = (Folder::new(), tokio::runtime::Runtime::new().unwrap());
    let _localnet = folder.localnet_with("--private");
    let (client, member) = (runtime.block_on(async { folder.client() }), "localnet/validator-2");
    client.show_pass(folder.run(&format!("pass --member {MEMBER}")).output.parse().unwrap());
    let validator = client.validator(ValidatorIndex(2)).unwrap();
    let keys = format!("--keys {member}/validator.key --new-keys {member}/validator.key.2");
    for step in [
        format!("change-keys --member validator-2 {keys} --out change"),
        format!("sign change --key {MEMBER} --out change.sig"),
        "submit change change.sig".into(),
        "wait change".into(),
    ] {
        folder.run(&format!("--json governance {step}")).json(0);
    }
    eventually("it shows its blocks", || {
        runtime.block_on(validator.status()).is_ok_and(|it| it.epoch.0 == 1)
            && runtime.block_on(validator.blocks(Height(1))).is_ok()
    });
}
