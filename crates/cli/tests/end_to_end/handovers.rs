//! Clients of a running network whose committee changes (K1 to K5 in docs/spec/api.md).

use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tidewater_client::{
    Client, ClientConfig, Endpoint, Lookup, Network, NodeStatus, Resolution, Route, Submission,
};
use tidewater_protocol::{
    Basis, BlockResults, Certified, Confirmed, Currency, Digest, Epoch, Expired, Inclusion,
    LogEntry, MerkleTree, Outcome, Receipt, Statement, Tally, Transfer, ValidatorIndex,
};
use tidewater_rpc::proto;
use tokio::runtime::Runtime;

use crate::harness::{ALICE, BOB, Folder, Process, eventually, free_ports, signal};
use crate::sdk::preferring_first;

const BOBS_BALANCE: u64 = 100_002_500;

/// Has these members sign an amendment, and waits until it is in force.
pub fn amend(folder: &Folder, name: &str, changes: &str, signers: &[String]) {
    let run = |command: &str| folder.run(&format!("--json governance {command}")).json(0);
    run(&format!("draft {changes} --out {name}"));
    let sign = |member: &String| {
        let key = format!("localnet/{member}/governance.key");
        run(&format!("sign {name} --key {key} --out {name}.{member}"));
        format!("{name}.{member}")
    };
    run(&format!("submit {name} {}", signers.iter().map(sign).collect::<Vec<_>>().join(" ")));
    run(&format!("wait {name}"));
}

pub fn founders() -> Vec<String> {
    (0..4).map(|index| format!("validator-{index}")).collect()
}

/// Starts a newcomer's validator, and gives its client URL.
pub fn apply(folder: &Folder, name: &str, port: u16) -> (Process, String) {
    let (home, url) = (format!("localnet/{name}"), format!("http://127.0.0.1:{port}"));
    let present = folder.run("--json governance status").json(0);
    let seed = present["configuration"]["validators"][3]["peer_address"].as_str().unwrap();
    let addresses = format!("--peer-address 127.0.0.1:{} --client-url {url}", port + 1);
    let firm = format!("--name {name} --region local --dir {home} --peer-seed {seed}");
    folder.run(&format!("--json governance apply {firm} {addresses}")).json(0);
    for file in ["genesis.json", "opening-balances.bin"] {
        let to = folder.path(format!("{home}/{file}"));
        std::fs::copy(folder.path(format!("localnet/{file}")), to).unwrap();
    }
    let path = format!("{home}/node.toml");
    let settings = folder.read(&path).replace(":7400", &format!(":{port}"));
    let settings = settings + "\n[signer]\nfolder = \"signer\"\n";
    let settings = settings.replace("needs_marker = true", "needs_marker = false");
    let settings = settings.replace("history_per_checkpoint = 50", "history_per_checkpoint = 1");
    folder.write(&path, settings.replace(":7402", &format!(":{}", port + 2)));
    (folder.node(&path), url)
}

/// Alice pays Bob one cent after another until `is_over`. Gives how many she paid.
fn keep_paying(
    folder: &Folder,
    client: Client,
    is_over: Arc<AtomicBool>,
) -> impl Future<Output = u64> + use<> {
    let (alice, bob) = (folder.wallet(ALICE), folder.wallet(BOB).id());
    let (submitter, mut completions) = client.pipeline();
    let paying = async move {
        while !is_over.load(Ordering::Relaxed) {
            let transfer = alice.sign(&client.order(bob, Currency::USD, 1).await).unwrap();
            submitter.submit(vec![Submission { transfer, route: Route::Any, tag: 0 }]).await;
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    let collecting = async move {
        let (mut positions, mut latest, mut pause) =
            (BTreeSet::new(), Instant::now(), Duration::ZERO);
        while let Some(ended) = completions.next().await {
            pause = pause.max(std::mem::replace(&mut latest, Instant::now()).elapsed());
            for entry in ended.into_iter().map(|it| *it.result.unwrap().entry()) {
                assert!(entry.outcome == Outcome::Applied && positions.insert(entry.position));
            }
        }
        println!("{} receipts, with a pause of at most {pause:?}", positions.len());
        positions.len() as u64
    };
    async { tokio::join!(paying, collecting).1 }
}

#[test]
fn clients_receipts_and_audits_outlive_every_founder() {
    let (folder, runtime, first_port) = (Folder::new(), Runtime::new().unwrap(), free_ports());
    let localnet = folder.localnet(4);
    let send = |file: &str| {
        let command =
            format!("--json send --from {ALICE} --to {BOB} --amount 0.01 --receipt {file}");
        folder.run(&command).json(0)["id"].as_str().unwrap().to_owned()
    };
    let oldest = send("oldest.json");
    let (client, is_over) = (runtime.block_on(async { folder.client() }), Arc::default());
    let paying = runtime.spawn(keep_paying(&folder, client.clone(), Arc::clone(&is_over)));

    let (mut members, mut newcomers) = (founders(), Vec::new());
    for (index, founder) in localnet.validator_processes().into_iter().enumerate() {
        let name = format!("new-{index}");
        newcomers.push(apply(&folder, &name, first_port + 3 * index as u16));
        let changes =
            format!("--remove validator-{index} --admit localnet/{name}/application.json");
        amend(&folder, &name, &changes, &members[..3]);
        send(&format!("epoch-{}.json", index + 1));
        signal("KILL", founder);
        members[index] = name;
    }
    is_over.store(true, Ordering::Relaxed);
    let paid = runtime.block_on(paying).unwrap();
    assert_eq!(
        (client.network().committee().epoch(), client.counters().bad_answers),
        (Epoch(4), 0)
    );
    folder.assert_balance(BOB, BOBS_BALANCE + 5 + paid);

    // A stranger has genesis alone, and none of its addresses answers.
    let (seed, get) = (&newcomers[0].1, format!("--json receipt get {oldest} --handovers"));
    assert_ne!(folder.run(&format!("{get} fresh.json")).code, 0);
    let mistaken = format!("{get} fresh.json --seed {seed} --trust-handover {}", "0".repeat(64));
    folder.run(&mistaken).assert_fails_with("no validator has shown the trusted handover");
    let hashes = Vec::from_iter(client.network().epochs().hashes());
    let (third, status) = (hashes[2], folder.run("governance status"));
    assert!(status.output.contains(&format!("with the handover {}", hashes[3])));
    for options in [format!("--seed {seed} --trust-handover {third}"), String::new()] {
        let answer = folder.run(&format!("{get} fresh.json {options}")).json(0);
        assert_eq!(answer["receipt"]["results"]["statement"]["epoch"], 4);
    }
    assert_eq!(folder.run("--json audit --validator 3").json(0)["epoch"], 4);
    assert_eq!(folder.run("--json audit --validator 3 --until 1").json(0)["epoch"], 0);
    let audited = client.validator(ValidatorIndex(3)).unwrap();
    assert_eq!(runtime.block_on(audited.status()).unwrap().handover, Some(hashes[3]));

    a_receipt_is_renewed_only_if_it_is_true(&folder);

    drop((newcomers, localnet));
    let audit = "audit --data localnet/new-3/data --trust-handover";
    assert_eq!(folder.run(&format!("--json {audit} {third}")).json(0)["epoch"], 4);
    folder.run(&format!("{audit} {}", "0".repeat(64))).assert_fails_with("the trusted one");
    audits_keep_to_the_saved_handovers(&folder, hashes[0]);
    saved_receipts_verify_offline(&folder);
}

/// A founder's folder ends before the saved handovers do, as would one that retired keys have forged.
fn audits_keep_to_the_saved_handovers(folder: &Folder, first: Digest) {
    let audit = |name: &str, options: &str| {
        folder.run(&format!("audit --data localnet/{name}/data --until 0 {options}"))
    };
    let (saved, trusted) = ("--handovers fresh.json", format!("--trust-handover {first}"));
    assert_eq!(audit("new-3", saved).code, 0);
    assert_eq!(audit("validator-2", &trusted).code, 0);
    audit("validator-2", saved).assert_fails_with("the trusted one");
    audit("validator-2", &format!("{saved} {trusted}")).assert_fails_with("the trusted one");
    let mistaken = format!("{saved} --trust-handover {}", "0".repeat(64));
    audit("new-3", &mistaken).assert_fails_with("the trusted one");
}

fn a_receipt_is_renewed_only_if_it_is_true(folder: &Folder) {
    folder.write("renewed.json", folder.read("epoch-2.json"));
    assert_eq!(folder.run("receipt renew renewed.json").code, 0);
    let mut receipt: Value = serde_json::from_str(&folder.read("epoch-2.json")).unwrap();
    receipt["receipt"]["inclusion"]["entry"]["position"] = json!(0);
    folder.write("untrue.json", receipt.to_string());
    folder.run("receipt renew untrue.json").assert_fails_with("does not confirm the outcome");
    assert_eq!(folder.read("untrue.json"), receipt.to_string());
}

fn saved_receipts_verify_offline(folder: &Folder) {
    folder.write("none.json", r#"{"handovers": []}"#);
    let alone = |file: &str| folder.run(&format!("receipt verify {file} --handovers none.json"));
    for file in ["oldest.json", "epoch-1.json", "epoch-4.json"] {
        assert_eq!(alone(file).code, 0, "{file}");
    }
    for file in ["oldest.json", "epoch-1.json"] {
        folder.run(&format!("receipt verify {file}")).assert_fails_with("tidewater receipt renew");
    }
    for file in ["epoch-4.json", "renewed.json"] {
        assert_eq!((folder.run(&format!("receipt verify {file}")).code, alone(file).code), (0, 0));
    }
    let mut receipt: Value = serde_json::from_str(&folder.read("renewed.json")).unwrap();
    receipt["handovers"][0]["statement"]["configuration"]["validators"][1]["name"] = json!("thief");
    folder.write("forged.json", receipt.to_string());
    assert!(alone("forged.json").output.contains("NOT A VALID RECEIPT: one of its handovers"));
    receipt["handovers"] = json!([]);
    folder.write("bare.json", receipt.to_string());
    alone("bare.json").assert_fails_with("are missing");
    assert_eq!(folder.run("receipt verify bare.json").code, 0);
}

/// Voting keys that were copied while they were in use.
type Copies = [Arc<dyn tidewater_protocol::Signer>; 2];

/// "Applied", for a transfer that was never sent, signed with the real keys of validators 0 and 1.
fn forge(folder: &Folder, keys: &Copies, transfer: &Transfer, block: BlockResults) -> Receipt {
    let founders = folder.genesis().committee().unwrap();
    let entry =
        LogEntry { id: transfer.id(), position: block.first_position, outcome: Outcome::Applied };
    let tree = MerkleTree::new(vec![entry.leaf()]);
    let vote = BlockResults { root: tree.root(), ..block }.vote(Basis::Committed, Epoch(0));
    let inclusion = Inclusion { entry, path: tree.path(0) };
    let receipt = Receipt { inclusion, results: by_two_founders(folder, keys, vote).into() };
    receipt.verify(transfer.id(), &founders).expect("it convinces genesis").into_inner()
}

fn by_two_founders<S: Statement + Copy>(
    folder: &Folder,
    keys: &Copies,
    statement: S,
) -> Certified<S> {
    let (founders, mut tally) = (folder.genesis().committee().unwrap(), Tally::new(statement));
    for signer in keys {
        tally.add(signer.share(&founders, &statement));
    }
    tally.sum(&founders).unwrap()
}

fn always(reply: impl prost::Message + Clone + 'static) -> axum::routing::MethodRouter {
    let service = tower::service_fn(move |_: tonic::Request<()>| ready(Ok(reply.clone().into())));
    axum::routing::post(async move |request: axum::extract::Request| {
        tonic::server::Grpc::new(tonic_prost::ProstCodec::default()).unary(service, request).await
    })
}

/// Serves a forged look-up, and says that nothing has happened since `status`.
async fn forger(status: NodeStatus, lookup: Lookup) -> String {
    let router = axum::Router::new()
        .route("/tidewater.v1.Tidewater/GetStatus", always(proto::NodeStatus::from(status)))
        .route(
            "/tidewater.v1.Tidewater/GetTransfer",
            always(proto::GetTransferResponse::from(lookup)),
        );
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

#[test]
fn a_retired_key_and_one_liar_cannot_forge_a_receipt() {
    let (folder, runtime) = (Folder::new(), Runtime::new().unwrap());
    let (localnet, _entered) = (folder.localnet(4), runtime.enter());
    let (genesis, honest) = (folder.genesis(), preferring_first(&folder, localnet.api(), 1));
    let order = || runtime.block_on(honest.order(folder.wallet(BOB).id(), Currency::USD, 1));
    let pay = || folder.wallet(ALICE).sign(&order());
    let block = runtime.block_on(honest.submit(pay().unwrap())).unwrap().results.statement.results;
    let (status, unsent) = (runtime.block_on(honest.validators()[0].status()), pay().unwrap());
    let keys = [0, 1].map(|index| folder.voting_key(index).unwrap());
    let forged = Lookup::Settled(unsent.clone(), forge(&folder, &keys, &unsent, block));
    let url = runtime.block_on(forger(status.unwrap(), forged));

    let is_deceived = |saved_in: &str| {
        let liars = genesis.validators[..2].iter().map(|it| Endpoint::new(it.governance_key, &url));
        let client = Client::new(
            Network::of(genesis.committee().unwrap()),
            ClientConfig::new(liars.collect()),
        );
        let by_sdk = runtime.block_on(client.unwrap().lookup(unsent.id()));
        let options = format!("--validator 1 --url {url} --handovers {saved_in}");
        let by_command = folder.run(&format!("receipt get {} {options}", unsent.id()));
        [matches!(by_sdk, Ok(Resolution::Settled(..))), by_command.code == 0]
    };
    assert_eq!(
        is_deceived("before.json"),
        [true; 2],
        "two of four present keys are over the limit"
    );
    let _newcomer = apply(&folder, "new", free_ports());
    let changes = "--remove validator-0 --admit localnet/new/application.json";
    amend(&folder, "replace", changes, &founders()[1..]);
    eventually("every member has the handover", || {
        let validators = honest.validators();
        validators
            .iter()
            .all(|it| runtime.block_on(it.status()).is_ok_and(|it| it.epoch == Epoch(1)))
    });
    assert_eq!(is_deceived("after.json"), [false; 2]);

    // Nor can they say, in a saved proof, that a transfer which was made after their time expired.
    let mut later = order();
    later.deadline = later.deadline + Duration::from_secs(3_600);
    let id = folder.wallet(ALICE).sign(&later).unwrap().id();
    let proof =
        Confirmed { epoch: Epoch(0), certified: by_two_founders(&folder, &keys, Expired { id }) };
    let full_id = format!("{id}@{}", later.network);
    let saved = json!({ "id": id, "full_id": full_id, "status": "expired", "expired": proof });
    folder.write("expired.json", saved.to_string());
    folder.write("none.json", r#"{"handovers": []}"#);
    let verify = |known| folder.run(&format!("receipt verify expired.json --handovers {known}"));
    assert_eq!((verify("none.json").code, verify("after.json").code), (4, 7));
}

#[test]
fn a_true_file_is_not_called_forged_by_a_client_that_holds_a_lost_handover() {
    let folder = Folder::new();
    drop(folder.localnet(4));
    crate::feed::shell(&folder, "cp -a localnet image");
    let localnet = folder.localnet(4);
    // No member has the same index in both, so no signature fits the other committee.
    amend(&folder, "lost", "--remove validator-0", &founders());
    folder.run("--json governance status --handovers lost.json").json(0);
    drop(localnet);
    crate::feed::shell(&folder, "rm -r localnet; mv image localnet");
    let _localnet = folder.localnet(4);
    amend(&folder, "true", "--remove validator-3", &founders());
    folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 1 --receipt paid")).json(0);
    folder.run(&format!("--json balance {BOB} --proof balance")).json(0);
    for command in ["receipt verify paid", "verify balance"] {
        assert_eq!(folder.run(command).code, 0);
        let verdict = folder.run(&format!("{command} --handovers lost.json"));
        assert_eq!(verdict.code, 1, "{}", verdict.output);
        verdict.assert_fails_with("two valid handovers begin epoch 1");
    }
    assert!(!folder.path("lost.json.forgery").exists());
}
