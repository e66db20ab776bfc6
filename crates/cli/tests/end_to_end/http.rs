//! The HTTP API, through curl.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use serde_json::{Value, json};
use tidewater_client::BalanceQuery;
use tidewater_protocol::{
    Currency, Digest, Height, NetworkId, Reference, Timestamp, TransferOrder, WalletId,
};

use crate::harness::{ALICE, BOB, Folder, Process, curl, eventually, signal};

/// As a client would, it asks again while a validator that is short of CPU cannot tell.
fn submit_without_waiting(api: &str, transfer: &Value) -> Value {
    let body = json!({ "transfers": [transfer], "wait_ms": 0 }).to_string();
    let mut answers = Value::Null;
    eventually("the validator can tell", || {
        answers = curl(&format!("{api}/v1/transfers"), &[], Some(&body)).1["answers"].take();
        answers[0]["status"] != "behind"
    });
    answers
}

#[tokio::test]
async fn each_bad_transfer_gets_its_own_reason_and_harms_no_other() {
    let folder = Folder::new();
    let network = folder.localnet(1);
    let (client, alice, bob) = (folder.client(), folder.wallet(ALICE), folder.wallet(BOB).id());
    let usual = client.order(bob, Currency::USD, 10).await;
    let signed = |change: fn(&mut TransferOrder)| {
        let mut order = TransferOrder { reference: Reference(rand::random()), ..usual.clone() };
        change(&mut order);
        alice.sign(&order).unwrap().bytes().to_vec()
    };
    let altered = |change: fn(&mut Vec<u8>)| {
        let mut bytes = signed(|_| ());
        change(&mut bytes);
        bytes
    };
    const HOUR: Duration = Duration::from_secs(3600);
    let good = signed(|_| ());
    let cases = [
        ("applied", good.clone()),
        ("malformed", Vec::new()),
        ("surplus_signature", altered(|bytes| bytes.push(0))),
        ("missing_signature", altered(|bytes| bytes.truncate(bytes.len() - 1))),
        ("memo_too_long", altered(|bytes| bytes[117..119].fill(0xff))),
        ("bad_signature", altered(|bytes| bytes[85] += 1)),
        ("wrong_network", signed(|order| order.network = NetworkId([0; 16]))),
        ("unknown_currency", signed(|order| order.currency = "EUR".parse().unwrap())),
        ("zero_amount", signed(|order| order.amount = 0)),
        ("weak_key", signed(|order| order.payee = WalletId([0; 32]))),
        ("deadline_passed", signed(|order| order.deadline = order.deadline - HOUR)),
        ("deadline_too_far", signed(|order| order.deadline = order.deadline + HOUR)),
        ("rejected", signed(|order| order.amount = u64::MAX)),
        ("applied", signed(|order| order.memo = vec![0xff; 4096])),
        ("applied", good),
    ];
    let transfers: Vec<_> = cases.iter().map(|(_, bytes)| hex::encode(bytes)).collect();
    let body = json!({ "transfers": transfers, "wait_ms": 60_000 }).to_string();
    let (status, reply) = curl(&format!("{}/v1/transfers", network.api()), &[], Some(&body));

    let word =
        |answer: &Value| answer.pointer("/refusal/reason").unwrap_or(&answer["status"]).clone();
    let words: Vec<_> = reply["answers"].as_array().unwrap().iter().map(word).collect();
    assert_eq!((status, json!(words)), (200, json!(cases.map(|(word, _)| word))));
    folder.assert_balance(BOB, 100_002_520);
}

#[tokio::test]
async fn a_badly_signed_copy_does_not_get_a_sound_transfer_refused() {
    let folder = Folder::new();
    let network = folder.localnet(2);
    let (client, alice, bob) = (folder.client(), folder.wallet(ALICE), folder.wallet(BOB).id());
    let usual = client.order(bob, Currency::USD, 1).await;
    let [first, second, third] = [1, 2, 4].map(|amount| {
        let sound =
            alice.sign(&TransferOrder { amount, ..usual.clone() }).unwrap().bytes().to_vec();
        let mut copy = sound.clone();
        copy[sound.len() - 10] ^= 1;
        [sound, copy].map(hex::encode)
    });
    let transfers = [&first[0], &first[1], &second[1], &second[0], &third[1], &third[1]];
    let body = json!({ "transfers": transfers, "wait_ms": 2000 }).to_string();

    // Without a quorum no receipt comes in time to overrule the copy's refusal.
    let other = network.validator_processes()[1];
    signal("STOP", other);
    let reply = curl(&format!("{}/v1/transfers", network.api()), &[], Some(&body)).1;
    signal("CONT", other);
    let is_condemned =
        |index: usize| reply["answers"][index]["refusal"]["reason"] == "bad_signature";
    assert_eq!(
        [0, 1, 2, 3, 4, 5].map(is_condemned),
        [false, false, false, false, true, true],
        "{reply}"
    );
}

#[test]
fn a_bad_call_gets_a_typed_error() {
    let folder = Folder::new();
    let network = folder.localnet(1);
    let wallet = folder.wallet(BOB).id();
    let too_many = json!({ "transfers": vec![""; 1025] }).to_string();
    let too_long = json!({ "transfers": ["0".repeat(3 << 20)] }).to_string();
    let cases = [
        ("transfers".into(), Some("{"), 400, "malformed"),
        ("transfers".into(), Some(r#"{"transfers": [], "wait": 1}"#), 400, "malformed"),
        ("transfers".into(), Some(&too_many), 413, "too_large"),
        ("transfers".into(), Some(&too_long), 413, "too_large"),
        ("transfers/abc".into(), None, 400, "malformed"),
        ("log?from=-1".into(), None, 400, "malformed"),
        (format!("wallets/{wallet}/dollars/balance"), None, 400, "malformed"),
        (format!("wallets/{wallet}/USD/balance?height={}", u64::MAX), None, 503, "behind"),
        ("nothing".into(), None, 404, "unknown_call"),
    ];
    for (path, body, status, reason) in cases {
        let reply = curl(&format!("{}/v1/{path}", network.api()), &[], body);
        assert_eq!((reply.0, &reply.1["reason"]), (status, &json!(reason)), "{path}");
    }
    let far = curl(&format!("{}/v1/log?from={1}&limit={1}", network.api(), u64::MAX), &[], None);
    assert_eq!((far.0, &far.1["records"]), (200, &json!([])));
}

#[test]
fn a_transfer_sent_without_waiting_shows_up_by_id_by_position_and_in_the_stream() {
    let folder = Folder::new();
    let network = folder.localnet(1);
    let get = |path: &str| curl(&format!("{}/v1/{path}", network.api()), &[], None).1;
    let mut follow = Command::new("curl");
    let url = format!("{}/v1/log/stream?from=1&proofs=true", network.api());
    follow.args(["--silent", "--no-buffer", "--noproxy", "*", "--max-time", "60", &url]);
    let mut follow = Process(follow.stdout(Stdio::piped()).spawn().unwrap());

    let sign = format!("--json send --from {ALICE} --to {BOB} --amount 0.09 --sign-only");
    let transfer = folder.run(&sign).json(0);
    let answers = submit_without_waiting(network.api(), &transfer["bytes"]);
    let is_pending = answers == json!([{ "id": transfer["id"], "status": "pending" }]);
    // On a busy machine it may be in the log before the validator has confirmed that it is current.
    let answer = &answers[0];
    let is_paid = answer["id"] == transfer["id"] && answer["status"] == "applied";
    assert!(is_pending || is_paid, "{answers}");

    let line = BufReader::new(follow.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let streamed: Value = serde_json::from_str(&line).unwrap();
    assert_eq!((&streamed["position"], &streamed["transfer"]), (&json!(1), &transfer));
    assert_eq!(get("log?from=1&proofs=true"), json!({ "records": [streamed], "next": 2 }));

    let by_id = || get(&format!("transfers/{}", transfer["id"].as_str().unwrap()));
    eventually("it is applied", || by_id()["status"] == "applied");
    folder.write("answer.json", by_id().to_string());
    assert_eq!(folder.run("--json receipt verify answer.json").json(0)["transfer"], transfer);

    let payee = transfer["action"]["legs"][0]["to"].as_str().unwrap();
    assert_eq!(get(&format!("wallets/{payee}/USD/balance"))["amount"], "100002509");
    assert_eq!(get("status")["log_length"], 2);
    assert_eq!(get("genesis"), json!(folder.genesis()));
    assert!(get("openapi.json")["paths"]["/v1/transfers"]["post"].is_object());
}

/// Otherwise whoever holds its former URL could pass a challenge on, and ask for an older height.
#[test]
fn k4_a_validator_signs_a_challenge_only_with_its_latest_height() {
    let folder = Folder::new();
    let network = folder.localnet(1);
    let (wallet, challenge) = (folder.wallet(BOB).id(), Digest([7; 32]));
    let latest = BalanceQuery::latest(wallet, Currency::USD);
    let query = BalanceQuery { signed: true, challenge: Some(challenge), ..latest };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let validator = runtime.block_on(async { folder.client() }).validators().remove(0);
    let ask = |query| runtime.block_on(validator.balance(query));
    eventually("it signs the challenge", || ask(query).is_ok());

    let why = "`challenge` needs `signed`, and no height";
    let refusal = ask(BalanceQuery { height: Some(Height(1)), ..query }).unwrap_err();
    assert!(format!("{refusal:?}").contains(why), "{refusal:?}");
    for rest in ["&signed=true&height=1", "&signed=true&height=1&next=0", ""] {
        let path = format!("wallets/{wallet}/USD/balance?challenge={challenge}{rest}");
        let (status, reply) = curl(&format!("{}/v1/{path}", network.api()), &[], None);
        assert!(status == 400 && reply["message"].as_str().unwrap().contains(why), "{reply}");
    }
}

/// It has published a URL, and stays where it was.
#[test]
fn k4_a_lone_validator_is_believed_at_its_former_url() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let (keys, nowhere) = ("localnet/validator-0", "http://127.0.0.1:1");
    for step in [
        &format!(
            "change-keys --member validator-0 --keys {keys}/validator.key --client-url {nowhere} --out move"
        ),
        &format!("sign move --key {keys}/governance.key --out signed"),
        "submit move signed",
        "wait move",
    ] {
        let finished = folder.run(&format!("governance {step}"));
        assert_eq!(finished.code, 0, "{step}: {}", finished.errors);
    }
    eventually("it shows the new URL", || {
        folder.run("--json governance status").output.contains(nowhere)
    });
    eventually("a balance is confirmed", || folder.run(&format!("balance {BOB}")).code == 0);
}

/// An overflow stops a validator, so no number that a client can name may cause one.
#[test]
fn extreme_numbers_are_answered_like_any_others() {
    let folder = Folder::new();
    let network = folder.localnet(1);
    let wallet = folder.wallet(BOB).id();
    for number in [0, 1, u64::from(u32::MAX), 1 << 63, u64::MAX - 1, u64::MAX] {
        for path in [
            format!("transfers/{number:016x}{number:048x}"),
            format!("log?from={number}&limit={number}&proofs=true"),
            format!("wallets/{wallet}/USD/balance?height={number}&signed=true"),
            format!("wallets/{number:064x}/ZZZ/balance?signed=true"),
            format!("wallets/{wallet}/USD/statement?cursor={number}&limit={number}"),
        ] {
            let (status, reply) = curl(&format!("{}/v1/{path}", network.api()), &[], None);
            let reason = reply["reason"].as_str().unwrap_or_default();
            let is_declined = ["behind", "height_too_old", "malformed"].contains(&reason);
            assert!(status == 200 || is_declined, "{path}: {status} {reply}");
        }
        let order = TransferOrder {
            network: folder.genesis().network(),
            payee: wallet,
            currency: Currency::USD,
            amount: number,
            reference: Reference([0; 16]),
            deadline: Timestamp(number),
            memo: Vec::new(),
        };
        let transfer = hex::encode(folder.wallet(ALICE).sign(&order).unwrap().bytes());
        let body = json!({ "transfers": [transfer], "wait_ms": number }).to_string();
        let reply = match number {
            0 => json!({ "answers": submit_without_waiting(network.api(), &json!(transfer)) }),
            _ => curl(&format!("{}/v1/transfers", network.api()), &[], Some(&body)).1,
        };
        let status = reply["answers"][0]["status"].as_str().unwrap();
        // A wait of 1 ms can end before the refusal, with or without a poll (C9).
        let is_cut_short = number == 1 && ["pending", "behind"].contains(&status);
        assert!(status == "refused" || is_cut_short, "{reply}");
    }
    folder.run(&format!("--json send --from {ALICE} --to {BOB} --amount 0.01")).json(0);
}
