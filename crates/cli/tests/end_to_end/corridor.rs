//! Three firms on a private network, each with its own key, connector and bank.

mod outside_signers;
#[cfg(target_os = "linux")]
mod stuck_peers;

use std::collections::HashSet;
use std::sync::mpsc::sync_channel;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use axum::Json;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Redirect, Response};
use serde_json::{Value, json};
use tidewater_protocol::{
    Action, BookClaim, Currency, Digest, Head, Leg, Order, Reference, Signatory, Timestamp,
    Transfer, WalletId,
};
use tokio::runtime::Runtime;

use crate::connector::Connector;
use crate::feed::network_that_can_accept_a_loss;
use crate::harness::{Folder, Localnet, curl, eventually, free_ports};

const US: usize = 0;
const FX: usize = 1;
const MX: usize = 2;
const BICS: [&str; 3] = ["BANKUS33XXX", "FXPRGB22XXX", "BANKMXMMXXX"];
const NAMES: [&str; 3] = ["alice", "provider", "maria"];
const SECRET: &str = "c2VjcmV0IHNlY3JldCBzZWNyZXQgc2VjcmV0IHNlY3JldA==";

type Rule = Box<dyn Fn(&Value) -> Response + Send>;

/// A webhook that keeps its questions. At first it accepts all.
struct Bank {
    url: String,
    questions: Arc<Mutex<Vec<Value>>>,
    rule: Arc<Mutex<Rule>>,
}

impl Bank {
    fn new(runtime: &Runtime) -> Self {
        let port = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let bank = Self {
            url: format!("http://{}/", port.local_addr().unwrap()),
            questions: Arc::default(),
            rule: Arc::new(Mutex::new(Box::new(|_| ().into_response()))),
        };
        bank.answers(json!({ "accept": true }));
        let (questions, rule) = (bank.questions.clone(), bank.rule.clone());
        let ids = Arc::<Mutex<HashSet<_>>>::default();
        let take = async move |head: HeaderMap, Json(question): Json<Value>| {
            // A receiver may handle no id twice.
            if head.get("webhook-id").is_some_and(|it| !ids.lock().unwrap().insert(it.clone())) {
                return StatusCode::CONFLICT.into_response();
            }
            questions.lock().unwrap().push(question.clone());
            tokio::task::block_in_place(|| rule.lock().unwrap()(&question))
        };
        runtime.spawn(axum::serve(port, axum::routing::post(take)).into_future());
        bank
    }

    fn follows<T: IntoResponse>(&self, rule: impl Fn(&Value) -> T + Send + 'static) {
        *self.rule.lock().unwrap() = Box::new(move |it| rule(it).into_response());
    }

    fn answers(&self, answer: Value) {
        self.follows(move |_| Json(answer.clone()));
    }

    fn take(&self) -> Vec<Value> {
        std::mem::take(&mut self.questions.lock().unwrap())
    }
}

struct Corridor {
    firms: [Option<Connector>; 3],
    banks: [Bank; 3],
    first_port: u16,
    runtime: Runtime,
    localnet: Option<Localnet>,
    folder: Folder,
}

fn key_file(name: &str) -> String {
    format!("localnet/wallets/{name}.key")
}

impl Corridor {
    fn new() -> Self {
        let (folder, runtime) = (Folder::new(), Runtime::new().unwrap());
        let localnet = Some(folder.localnet_with("--validators 1 --private"));
        let (firms, banks) = ([None, None, None], [(); 3].map(|()| Bank::new(&runtime)));
        let mut it = Self { firms, banks, first_port: free_ports(), runtime, localnet, folder };
        it.publish(it.entries(), "");
        [US, FX, MX].into_iter().for_each(|firm| it.restart(firm, ""));
        it
    }

    fn wallet(&self, firm: usize) -> WalletId {
        self.folder.wallet(&key_file(NAMES[firm])).id()
    }

    fn url(&self, firm: usize) -> String {
        format!("http://127.0.0.1:{}", self.first_port + firm as u16)
    }

    fn entries(&self) -> Value {
        Value::from_iter([US, FX, MX].map(|it| {
            let (wallet, url) = (self.wallet(it), self.url(it) + "/v1/proposals");
            json!({ "bic": BICS[it], "wallet": wallet, "url": url, "keys": [wallet] })
        }))
    }

    /// Carol is the publisher.
    fn publish(&self, entries: Value, options: &str) {
        self.folder.write("firms.json", entries.to_string());
        let signing = format!("--key {} --out directory.json {options}", key_file("carol"));
        self.folder.run(&format!("--json directory firms.json {signing}")).json(0);
        let published: Value = serde_json::from_str(&self.folder.read("directory.json")).unwrap();
        for firm in self.firms.iter().flatten() {
            eventually("it is taken", || firm.call("directory", None).1 == published);
        }
    }

    fn options(&self, firm: usize) -> String {
        let (name, publisher) =
            (rand::random::<u64>(), self.folder.wallet(&key_file("carol")).id());
        format!(
            "--key {} --database sqlite:{name}?mode=rwc --outbox {name}.outbox --directory directory.json \
            --directory-publisher {publisher} --proposal-webhook {} --webhook-secret {SECRET} \
            --details-secret {SECRET}",
            key_file(NAMES[firm]),
            self.banks[firm].url,
        )
    }

    /// It is killed, and has lost its database and its outbox.
    fn restart(&mut self, firm: usize, options: &str) {
        self.firms[firm] = None;
        let address = self.url(firm).replace("http://", "");
        let options = format!("{} {options}", self.options(firm));
        self.firms[firm] = Some(Connector::start_at(&self.folder, &address, &options));
    }

    fn firm(&self, firm: usize) -> &Connector {
        self.firms[firm].as_ref().unwrap()
    }

    #[track_caller]
    fn pay(&self, firm: usize, key: &str, body: Value) -> Value {
        let (code, answer) = self.firm(firm).order("payments", key, body);
        assert_eq!(code, 200, "{answer}");
        answer
    }

    #[track_caller]
    fn assert_fails(&self, firm: usize, key: &str, body: Value, code: u16, words: &str) {
        let answer = self.firm(firm).order("payments", key, body);
        assert!(answer.0 == code && answer.1["message"].to_string().contains(words), "{answer:?}");
    }

    #[track_caller]
    fn movements(&self, firm: usize, reference: &str) -> Vec<Value> {
        let read = || self.firm(firm).movements(&format!("reference={reference}"));
        eventually("it is filed", || !read().is_empty());
        read()
    }

    #[track_caller]
    fn assert_pesos(&self, amount: u64) {
        self.folder.assert_balance(&format!("{} --currency MXN", key_file(NAMES[MX])), amount);
    }
}

fn exchange(to: usize, given: &str, taken: &str) -> Value {
    let [ours, theirs] = if to == MX { ["USD", "MXN"] } else { ["MXN", "USD"] };
    let leg = json!({ "from": BICS[FX], "to": BICS[to], "amount": taken, "currency": theirs });
    json!({ "to": &BICS[FX][..8], "amount": given, "currency": ours, "more_legs": [leg] })
}

fn with(mut body: Value, name: &str, value: Value) -> Value {
    body[name] = value;
    body
}

fn remittance() -> Value {
    let details = json!({ "debtor.name": "Alice Adams", "creditor.name": "María \"Ruiz\"" });
    with(exchange(MX, "10.00", "170.50"), "details", details)
}

fn refund(original: &Value, pesos: &str) -> Value {
    with(exchange(US, pesos, "0.50"), "refund_of", original["id"].clone())
}

#[test]
fn three_firms_pay_at_once_and_only_they_learn_the_details() {
    let mut corridor = Corridor::new();
    let consent = format!("--json wallet consent on --key {}", key_file(NAMES[FX]));
    corridor.folder.run(&consent).json(0);
    let paid = corridor.pay(US, "R-1", remittance());
    assert_eq!(paid["status"], "applied");

    let [provider, bank] = [FX, MX].map(|it| corridor.banks[it].take().pop().unwrap());
    let asked = &bank["payment"];
    assert_eq!([&bank["kind"], &bank["from"], &bank["to"]], ["payment", BICS[US], BICS[MX]]);
    assert_eq!([&provider["payment"], &asked["id"]], [asked, &paid["id"]]);
    assert_eq!(asked["details"], remittance()["details"]);
    assert_eq!(asked["legs"][1], remittance()["more_legs"][0]);
    let salted = [
        hex::decode(asked["salt"].as_str().unwrap()).unwrap(),
        asked["details"].to_string().into(),
    ];
    assert_eq!(asked["details_hash"], json!(Digest::sha256(&salted.concat())));

    let credit = &corridor.movements(MX, "R-1")[0];
    assert_eq!(credit["memo"], format!("details:{}", asked["details_hash"].as_str().unwrap()));
    assert_eq!(
        [&credit["details_hash"], &credit["amount"]],
        [&asked["details_hash"], &json!("170.50")]
    );
    assert_eq!(
        [&credit["sender"], &credit["sender_bic"]],
        [&json!(corridor.wallet(US)), &json!(BICS[US])]
    );

    corridor.firms[FX] = None;
    corridor.restart(US, "");
    assert_eq!(corridor.pay(US, "R-1", remittance()), paid);
    let other = with(remittance(), "details", json!({ "creditor.name": "Mallory" }));
    // Another secret would give the same details another hash.
    corridor.assert_fails(US, "R-1", other, 422, "has been applied");
    corridor.assert_fails(
        US,
        "R-1",
        with(remittance(), "amount", json!("11")),
        409,
        "other contents",
    );
    corridor.assert_pesos(17_050);

    // The provider's own key of that name is still free, and a copied hash is not taken for an accepted one.
    corridor.restart(FX, "");
    let copy = format!("--to {} --amount 1 --currency MXN --reference R-1", corridor.wallet(MX));
    let memo = credit["memo"].as_str().unwrap();
    let copy = format!("--json send --from {} {copy} --memo {memo}", key_file(NAMES[FX]));
    corridor.folder.run(&copy).json(0);
    eventually("it is filed", || corridor.movements(MX, "R-1").len() == 2);
    assert_eq!(corridor.movements(MX, "R-1")[1].get("details_hash"), None);
}

#[test]
fn a_refusal_is_final_and_silence_is_not() {
    let mut corridor = Corridor::new();
    corridor.banks[MX].answers(json!({ "accept": false, "reason": "AC04" }));
    let refused = corridor.pay(US, "R-1", remittance());
    assert_eq!(
        [&refused["status"], &refused["reason"], &refused["refused_by"]],
        ["rejected", "AC04", BICS[MX]]
    );

    let unclear =
        [json!({}), json!({ "accept": "yes" }), json!({ "accept": false, "reason": "no way" })];
    for answer in unclear.into_iter().chain([json!({ "accept": true, "pad": " ".repeat(40_000) })])
    {
        corridor.banks[MX].answers(answer);
        corridor.assert_fails(US, "R-2", remittance(), 503, "no answer from BANKMXMMXXX");
    }
    corridor.banks[MX].follows(|_| StatusCode::NO_CONTENT);
    corridor.assert_fails(US, "R-2", remittance(), 503, "cannot decide");
    corridor.firms[MX] = None;
    corridor.assert_fails(US, "R-3", remittance(), 503, "repeat the call");
    assert_eq!(
        corridor.firm(US).order("payments/cancel", "R-3", json!({})).1["status"],
        "cancelled"
    );

    corridor.banks[MX].answers(json!({ "accept": true, "reason": "" }));
    [US, MX].into_iter().for_each(|it| corridor.restart(it, ""));
    assert_eq!(corridor.pay(US, "R-1", remittance()), refused);
    assert_eq!(corridor.firm(US).call("payments?reference=R-1", None).1, refused);
    assert_eq!(corridor.pay(US, "R-2", remittance())["status"], "applied");
    corridor.assert_fails(US, "R-3", remittance(), 409, "cancelled");
    let dry = corridor.pay(US, "R-4", exchange(MX, "1", "99000000"));
    assert_eq!([&dry["reason"], &dry["leg"]], [&json!("insufficient_funds"), &json!(1)]);
    corridor.assert_pesos(17_050);
}

/// The ledger has no BICs, so nothing shows whether such a call is a repeat.
#[test]
fn an_unlisted_bic_gets_no_final_answer_and_its_key_can_still_be_looked_up() {
    let mut corridor = Corridor::new();
    let hold =
        |resolver| json!({ "payment": remittance(), "expires_in": "1h", "resolver": resolver });
    let paid = corridor.pay(US, "PAID", remittance());
    assert_eq!(corridor.firm(US).order("holds", "HELD", hold(BICS[US])).1["status"], "applied");
    assert_eq!(corridor.firm(US).order("holds", "HELD", hold("MISTYPED")).0, 422);

    corridor.publish(json!([corridor.entries()[US]]), "");
    corridor.restart(US, "");
    corridor.assert_fails(US, "PAID", remittance(), 422, "has been applied");
    corridor.assert_fails(US, "FREE", remittance(), 422, "not in the directory");
    assert_eq!(corridor.firm(US).call("payments?reference=PAID", None).1["id"], paid["id"]);
    corridor.assert_pesos(17_050);
}

#[test]
fn a_repeat_is_told_of_its_payment_after_the_directory_or_the_secret_has_changed() {
    let corridor = Corridor::new();
    let paid = corridor.pay(US, "PAID", remittance());
    let check = |connector: &Connector| {
        let (code, answer) = connector.order("payments", "PAID", remittance());
        assert_eq!((code, &answer["status"], &answer["id"]), (422, &paid["status"], &paid["id"]));
        let batch = json!([{ "reference": "PAID", "payment": remittance() }]);
        let item = connector.call("payments/batch", Some(batch)).1[0].take();
        assert_eq!([&item["status"], &item["first"]], ["refused", "applied"]);
    };
    let secret = format!("--details-secret {SECRET}");
    for other in [format!("--details-secret {}", "B".repeat(32)), String::new()] {
        check(&Connector::start(&corridor.folder, &corridor.options(US).replace(&secret, &other)));
    }
    let mut entries = corridor.entries();
    entries[MX]["wallet"] = json!(corridor.folder.wallet(&key_file("bob")).id());
    corridor.publish(entries, "");
    check(corridor.firm(US));
    corridor.publish(corridor.entries(), "");
    assert_eq!(corridor.pay(US, "PAID", remittance()), paid);
}

/// The bank refuses what it takes for a duplicate, while an order that it has signed is on its way.
#[test]
fn a_refusal_that_comes_after_the_payment_does_not_hide_it() {
    let corridor = Corridor::new();
    let twin = Connector::start(&corridor.folder, &corridor.options(US));
    let (is_asked, may_answer) = (sync_channel(1), sync_channel(1));
    let late = Bank::new(&corridor.runtime);
    late.follows(move |_| {
        is_asked.0.send(()).unwrap();
        may_answer.1.recv().unwrap();
        Json(json!({ "accept": false, "reason": "AM05" }))
    });
    let mut entries = corridor.entries();
    entries[MX]["url"] = json!(late.url);
    corridor.publish(entries, "");
    eventually("it is taken", || twin.call("directory", None).1["firms"][MX]["url"] == late.url);
    std::thread::scope(|scope| {
        let repeat = scope.spawn(|| twin.order("payments", "R-1", remittance()));
        is_asked.1.recv().unwrap();
        corridor.publish(corridor.entries(), "");
        let paid = corridor.pay(US, "R-1", remittance());
        may_answer.0.send(()).unwrap();
        assert_eq!(repeat.join().unwrap(), (200, paid));
    });
    corridor.assert_pesos(17_050);
}

#[test]
fn kills_of_any_firm_pay_each_key_once() {
    let mut corridor = Corridor::new();
    let batch = |count| {
        Value::from_iter(
            (0..count).map(|it| json!({ "reference": format!("R-{it}"), "payment": remittance() })),
        )
    };
    for round in 0..9 {
        std::thread::scope(|scope| {
            let payer = corridor.firm(US);
            scope.spawn(move || payer.call("payments/batch", Some(batch(20 * (round + 1)))));
            std::thread::sleep(std::time::Duration::from_millis(rand::random_range(0..250)));
            crate::harness::signal("KILL", corridor.firm(round % 3).process.0.id().into());
        });
        corridor.restart(round % 3, "");
    }
    eventually("each is applied", || {
        let answers = corridor.firm(US).call("payments/batch", Some(batch(180))).1;
        answers.as_array().unwrap().iter().all(|it| it["status"] == "applied")
    });
    corridor.assert_pesos(180 * 17_050);
    eventually("all are filed", || corridor.firm(MX).movements("").len() == 180);
}

#[test]
fn refunds_never_add_up_to_more() {
    let mut corridor = Corridor::new();
    let [first, second] = ["R-1", "R-2"].map(|it| corridor.pay(US, it, remittance()));
    let body = with(refund(&first, "20.50"), "reason", json!("AC04"));
    let refunded = corridor.pay(MX, "BACK", body.clone());
    let credit = &corridor.movements(US, "BACK")[0];
    assert_eq!([&credit["refund_of"], &credit["reason"]], [&first["id"], &json!("AC04")]);
    assert_eq!(corridor.banks[US].take()[0]["payment"]["refund_of"], first["id"]);
    let memo = credit["memo"].as_str().unwrap();
    let copy = format!("--to {} --amount 1 --reference COPY --memo {memo}", corridor.wallet(US));
    corridor.folder.run(&format!("--json send --from {} {copy}", key_file("bob"))).json(0);
    assert_eq!(corridor.movements(US, "COPY")[0].get("refund_of"), None);
    let dry = with(exchange(US, "150", "99000000"), "refund_of", first["id"].clone());
    assert_eq!(corridor.pay(MX, "DRY", dry)["reason"], "insufficient_funds");

    corridor.restart(MX, "");
    let twin = Connector::start(&corridor.folder, &corridor.options(MX));
    let batch = |name: &str| {
        Value::from_iter((0..4).map(
            |it| json!({ "reference": format!("{name}-{it}"), "payment": refund(&first, "50") }),
        ))
    };
    let answers = std::thread::scope(|scope| {
        let (batch, copies) = (&batch, [("A", &twin), ("B", corridor.firm(MX))]);
        let calls = copies
            .map(|(name, it)| scope.spawn(move || it.call("payments/batch", Some(batch(name))).1));
        calls.map(|it| it.join().unwrap().as_array().unwrap().clone()).concat()
    });
    let count = |field: &str, value: &str| answers.iter().filter(|it| it[field] == value).count();
    assert_eq!([count("status", "applied"), count("reason", "AM09")], [3, 5], "{answers:?}");
    assert_eq!(corridor.pay(MX, "BACK", body), refunded);
    assert_eq!(corridor.pay(MX, "CENT", refund(&first, "0.01"))["reason"], "AM09");
    corridor.assert_pesos(17_050);

    let to_provider =
        json!({ "to": BICS[FX], "amount": "1", "currency": "MXN", "refund_of": second["id"] });
    corridor.assert_fails(MX, "WRONG", to_provider, 422, "must go to its sender");
    corridor.assert_fails(MX, "WRONG", refund(&refunded, "1"), 422, "must go to its sender");
    corridor.assert_fails(
        MX,
        "WRONG",
        refund(&json!({ "id": "00".repeat(32) }), "1"),
        422,
        "no such payment",
    );
    corridor.restart(MX, "--horizon 1ms");
    assert_eq!(corridor.pay(MX, "SHORT", refund(&first, "0.01"))["reason"], "AM09");
    corridor.restart(MX, "");
    assert_eq!(corridor.pay(MX, "WRONG", refund(&second, "100"))["status"], "applied");
}

#[test]
fn a_holds_payee_and_resolver_are_told_of_it() {
    let corridor = Corridor::new();
    let payment =
        json!({ "to": BICS[MX], "amount": "10", "currency": "USD", "details": { "code": "7" } });
    let hold = json!({ "payment": payment, "expires_in": "1h", "resolver": BICS[FX] });
    corridor.banks[FX].follows(|it| match it["kind"].as_str() {
        Some("held") => Err(StatusCode::BAD_GATEWAY),
        _ => Ok(Json(json!({ "accept": true }))),
    });
    let (code, problem) = corridor.firm(US).order("holds", "H-1", hold.clone());
    assert!(code == 503 && problem["message"].to_string().contains("is placed, but"), "{problem}");
    corridor.banks[FX].follows(|_| StatusCode::NO_CONTENT);
    let (code, placed) = corridor.firm(US).order("holds", "H-1", hold);
    assert_eq!(code, 200, "{placed}");
    for firm in [FX, MX] {
        let told = corridor.banks[firm].take();
        let held = &told.last().unwrap()["held"];
        assert_eq!([held, &held["id"]], [&told[0]["hold"], &placed["id"]]);
        assert_eq!([&held["hold"]["resolver"], &held["details"]["code"]], [BICS[FX], "7"]);
    }
    let settle = format!("holds/{}/settle", placed["id"].as_str().unwrap());
    assert_eq!(corridor.firm(FX).order(&settle, "S-1", json!({})).1["status"], "applied");
    let credit = &corridor.movements(MX, "H-1")[0];
    assert!(credit["sender_bic"] == BICS[US] && credit["details_hash"].is_string(), "{credit}");

    corridor.banks[FX].answers(json!({ "accept": true }));
    let hold = json!({ "payment": remittance(), "expires_in": "1h", "resolver": BICS[MX] });
    let id = corridor.firm(US).order("holds", "H-2", hold).1["id"].clone();
    let settle = format!("holds/{}/settle", id.as_str().unwrap());
    let settle = |body| corridor.firm(MX).order(&settle, "S-2", body);
    let pesos = |amount| json!({ "amount": amount, "currency": "MXN" });
    for (body, words) in [
        (json!({ "amount": "5.00" }), "`currency`"),
        (pesos("50.00"), "49.95 and 50.12"),
        (pesos("170.51"), "more than is held"),
    ] {
        let (code, problem) = settle(body);
        assert!(code == 422 && problem["message"].to_string().contains(words), "{problem}");
    }
    assert_eq!(settle(pesos("50.12")).1["status"], "applied");
    assert_eq!(corridor.movements(MX, "H-2")[0]["sender_bic"], BICS[US]);
    corridor.assert_pesos(5012);
}

#[test]
fn quotes_and_payee_checks_reach_the_bank_and_not_the_ledger() {
    let corridor = Corridor::new();
    let quote = json!({ "firm": BICS[FX], "amount": "10", "currency": "USD", "wanted": "MXN" });
    assert_eq!(corridor.firm(US).call("quotes", Some(quote.clone())).0, 503);
    corridor.banks[FX].answers(json!({ "accept": true, "amount": "170.50" }));
    let answer = corridor.firm(US).call("quotes", Some(quote));
    assert_eq!(answer, (200, json!({ "accept": true, "amount": "170.50" })));
    let asked = json!({ "amount": "10.00", "currency": "USD", "wanted": "MXN" });
    assert_eq!(corridor.banks[FX].take()[1]["quote"], asked);

    corridor.banks[MX]
        .follows(|it| Json(json!({ "accept": false, "details": it["payee_check"]["details"] })));
    let check = |firm, details| json!({ "firm": firm, "details": { "name": details } });
    let answer = corridor.firm(US).call("payee-checks", Some(check(BICS[MX], "Ñ")));
    let refusal = json!({ "accept": false, "reason": "MS03", "refused_by": BICS[MX], "details": { "name": "Ñ" } });
    assert_eq!(answer, (200, refusal));
    for (firm, name) in
        [(BICS[US], ""), ("NOSUCHXX", ""), ("bankmxmm", ""), (BICS[MX], &"a".repeat(33_000))]
    {
        assert_eq!(corridor.firm(US).call("payee-checks", Some(check(firm, name))).0, 422);
    }
    assert_eq!(corridor.pay(US, "FIRST", exchange(US, "1", "1"))["position"], 1);
}

#[test]
fn only_the_publishers_directory_says_whom_to_call() {
    let corridor = Corridor::new();
    let (folder, elsewhere) = (&corridor.folder, Bank::new(&corridor.runtime));
    let forged = folder.read("directory.json").replace(&corridor.url(MX), &elsewhere.url);
    folder.write("directory.json", forged);
    let connect = format!("connect --api-token {SECRET} {}", corridor.options(US));
    folder.run(&connect).assert_fails_with("has not signed it");
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert_eq!(corridor.pay(US, "R-1", remittance())["status"], "applied");

    let (detour, url) = (Bank::new(&corridor.runtime), elsewhere.url.clone());
    detour.follows(move |_| Redirect::temporary(&url));
    let changed = |field: &str, value: Value| {
        let mut entries = corridor.entries();
        entries[MX][field] = value;
        entries
    };
    corridor.publish(changed("url", json!(detour.url)), "");
    corridor.assert_fails(US, "R-2", remittance(), 503, "307");
    assert_eq!(elsewhere.take(), [] as [Value; 0]);
    detour.follows(|it| Json(json!({ "accept": true, "order": it["subject"]["order"] })));
    corridor.assert_fails(US, "R-2", remittance(), 503, "has not signed");
    let proposed = hex::decode(detour.take()[0]["subject"]["order"].as_str().unwrap()).unwrap();
    assert_eq!(Transfer::parse(proposed.into()).unwrap().missing_signers().count(), 3);
    corridor.publish(corridor.entries(), "--valid-for 0s");
    corridor.assert_fails(US, "R-2", remittance(), 503, "expired");
    let metrics = crate::harness::Finished::of(std::process::Command::new("curl").args([
        "--noproxy",
        "*",
        &(corridor.url(US) + "/metrics"),
    ]));
    assert!(metrics.output.contains("tidewater_connector_directory_left_seconds 0"));

    for (field, value, words) in [
        ("url", json!("http://bank.example/"), "must be https"),
        ("bic", json!(&BICS[US][..8]), "listed twice"),
        ("wallet", json!(corridor.wallet(US)), "listed twice"),
        ("keys", json!([]), "1 to 8"),
    ] {
        folder.write("firms.json", changed(field, value).to_string());
        let signing = format!("directory firms.json --key {} --out new.json", key_file("carol"));
        folder.run(&signing).assert_fails_with(words);
    }
    let bob = folder.wallet(&key_file("bob")).id();
    let plain = json!({ "to": bob, "amount": "1", "currency": "USD" });
    corridor.assert_fails(US, "R-3", with(plain.clone(), "details", json!({})), 422, "directory");
    let taking = json!([{ "from": bob, "to": BICS[US], "amount": "1", "currency": "USD" }]);
    corridor.assert_fails(US, "R-3", with(plain.clone(), "more_legs", taking), 422, "directory");
    assert_eq!(corridor.pay(US, "R-3", plain)["status"], "applied");
}

/// The provider's bank accepts all, so only its connector stands in the way.
#[test]
fn a_connector_signs_only_what_a_listed_firm_proposes_and_its_bank_is_shown() {
    let corridor = Corridor::new();
    let [us, fx, mx] = [US, FX, MX].map(|it| corridor.wallet(it));
    let (network, now) = (corridor.folder.genesis().network(), Timestamp::from(SystemTime::now()));
    let leg = |from, to| Leg { from, to, currency: Currency::USD, amount: 100 };
    let claim = |signer| BookClaim { signer, head: Head([0; 20]), key: Reference([1; 16]) };
    let order = Order {
        network,
        reference: Reference([1; 16]),
        deadline: Timestamp(now.0 + 50_000_000),
        signers: [us, fx].map(Signatory::first_key_of).into(),
        action: Action::Pay { legs: vec![leg(us, fx), leg(fx, mx)] },
        memo: Vec::new(),
        claims: vec![claim(0)],
        text: Vec::new(),
    };
    let digits = |order: &Order| hex::encode(order.unsigned().unwrap().bytes());
    let proposal = |order: &Order| json!({ "from": BICS[US], "to": BICS[FX], "time": now, "subject": { "order": digits(order) } });
    let propose = |signer: &str, proposal: Value| {
        let body = proposal.to_string();
        let message =
            [&[17, b'G'][..], &network.0, &[66], &Digest::sha256(body.as_bytes()).0].concat();
        let signature = hex::encode(corridor.folder.wallet(&key_file(signer)).signature(&message));
        let header = format!("tidewater-signature: {signature}");
        curl(&(corridor.url(FX) + "/v1/proposals"), &["-H", &header], Some(&body)).0
    };
    assert_eq!(propose("bob", proposal(&order)), 403);
    assert_eq!(propose("maria", proposal(&order)), 403);
    assert_eq!(propose("alice", with(proposal(&order), "to", json!(BICS[MX]))), 403);
    assert_eq!(
        propose("alice", with(proposal(&order), "time", json!(Timestamp(now.0 - 400_000_000)))),
        403
    );
    assert_eq!(propose("maria", with(proposal(&order), "from", json!(BICS[MX]))), 422);
    let sealed = json!({ "details": {}, "salt": Digest([0; 32]) });
    assert_eq!(propose("alice", with(proposal(&order), "sealed", sealed)), 422);
    assert_eq!(propose("alice", with(proposal(&order), "pad", json!(" ".repeat(70_000)))), 413);
    let borrowed = vec![Signatory::first_key_of(us), Signatory { wallet: mx, key: fx }];
    let setting = tidewater_protocol::Setting::SigningKey(us);
    let change = Action::Change { wallet: fx, currency: Currency::USD, sequence: 0, setting };
    for faulty in [
        Order { claims: Vec::new(), ..order.clone() },
        Order { claims: vec![claim(0), claim(1)], ..order.clone() },
        Order { signers: borrowed, ..order.clone() },
        Order { action: change, ..order.clone() },
        Order { action: Action::Pay { legs: vec![leg(us, mx)] }, ..order.clone() },
        Order { deadline: Timestamp(1), ..order.clone() },
        Order { deadline: Timestamp(now.0 + 600_000_000), ..order.clone() },
        Order { memo: format!("refund:{}:AC04", Digest([0; 32])).into(), ..order.clone() },
        Order { memo: format!("details:{}", Digest([0; 32])).into(), ..order.clone() },
    ] {
        assert_eq!(propose("alice", proposal(&faulty)), 422, "{faulty:?}");
    }
    assert_eq!(corridor.banks[FX].take(), [] as [Value; 0]);
    assert_eq!(propose("alice", proposal(&order)), 200);

    let gather =
        || corridor.firm(US).call("signatures", Some(json!({ "order": digits(&order) }))).1;
    let signed = Transfer::parse(hex::decode(gather()["order"].as_str().unwrap()).unwrap().into());
    assert_eq!(Vec::from_iter(signed.unwrap().missing_signers()), [Signatory::first_key_of(us)]);
    corridor.banks[MX].answers(json!({ "accept": false, "reason": "RR04" }));
    assert_eq!(gather(), json!({ "accept": false, "reason": "RR04", "refused_by": BICS[MX] }));
}

#[test]
fn several_legs_need_no_directory_among_a_banks_own_wallets() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let [alice, bob, carol, provider] = ["alice", "bob", "carol", "provider"].map(key_file);
    let connector =
        Connector::start(&folder, &format!("--key {alice} --key {bob} --group-key {provider}"));
    let [from, second, to, group] =
        [&alice, &bob, &carol, &provider].map(|it| folder.wallet(it).id());
    let body = |payer, count| {
        let leg = json!({ "from": payer, "to": format!("{to}:007-84"), "amount": "2", "currency": "USD" });
        json!({ "from": from, "to": second, "amount": "1", "currency": "USD", "memo": "rent", "more_legs": vec![leg; count] })
    };
    for (payer, count) in [(group, 1), (second, 2), (second, 8)] {
        assert_eq!(connector.order("payments", "P-1", body(payer, count)).0, 422);
    }
    assert_eq!(connector.order("payments", "P-1", body(second, 1)).1["status"], "applied");
    folder.assert_balance(&carol, 100_000_200);
    eventually("it is filed", || connector.movements("reference=P-1").len() == 3);
    let debit = &connector.movements("reference=P-1")[2];
    assert_eq!(
        [&debit["customer"], &debit["memo"]],
        ["007", &format!("customer:007-84 at:{to} rent")]
    );
}

#[test]
fn a_feed_that_reads_the_log_tells_of_holds_from_any_program() {
    let (folder, runtime) = (Folder::new(), Runtime::new().unwrap());
    let (_localnet, bank) = (folder.localnet(1), Bank::new(&runtime));
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(key_file);
    let options =
        format!("--key {bob} --key {carol} --keys-per-wallet --from 1 --release-expired-holds");
    let connector = Connector::start(
        &folder,
        &format!("{options} --webhook {} --webhook-secret {SECRET}", bank.url),
    );
    let [payer, payee, resolver] = [&alice, &bob, &carol].map(|it| json!(folder.wallet(it).id()));
    let hold = |from: &str, resolver: &str, amount: u64| {
        let terms = format!("--from {from} --to {bob} --resolver {resolver} --amount {amount}");
        folder.run(&format!("--json hold {terms} --expires-in 1h")).output
    };
    hold(&alice, &carol, 9_000_000);
    let ids = [hold(&alice, &carol, 10), hold(&alice, &bob, 20)]
        .map(|it| serde_json::from_str::<Value>(&it).unwrap()["id"].clone());
    let mut posted = Vec::new();
    eventually("they are posted", || {
        posted.extend(bank.take().iter().flat_map(|it| it["holds"].as_array().unwrap().clone()));
        posted.len() >= 3
    });
    let page = connector.call("movements?after=0", None).1;
    assert_eq!([&page["movements"], &page["holds"]], [&json!([]), &json!(posted)]);
    let told = posted
        .iter()
        .map(|it| json!([it["hold"], it["wallet"], it["side"], it["counterparty"], it["amount"]]));
    let expected = json!([
        [ids[0], payee, "payee", payer, "10.00"],
        [ids[0], resolver, "resolver", payer, "10.00"],
        [ids[1], payee, "resolver", payer, "20.00"],
    ]);
    assert_eq!(Value::from_iter(told), expected);

    hold(&carol, &carol, 30);
    let next = || connector.call(&format!("movements?after={}", page["next"]), None).1;
    eventually("it is filed", || next()["movements"][0]["side"] == "debit");
    assert_eq!(next()["holds"].as_array().unwrap().len(), 1);
}

#[test]
fn a_firm_with_a_policy_signs_with_every_listed_key() {
    let mut corridor = Corridor::new();
    let (folder, mut entries) = (&corridor.folder, corridor.entries());
    for firm in [US, FX] {
        let (wallet, own) = (corridor.wallet(firm), key_file(NAMES[firm]));
        folder.run(&format!("--json wallet new {firm}.key --for {wallet}")).json(0);
        let policy = format!("--key {own} --keys {own} {firm}.key --threshold 2");
        folder.run(&format!("--json wallet policy {policy}")).json(0);
        entries[firm]["keys"] = json!([folder.wallet(&format!("{firm}.key")).id(), wallet]);
    }
    corridor.restart(US, "--key 0.key");
    corridor.assert_fails(US, "R-1", remittance(), 422, "at leg 1: more of the wallet");
    corridor.publish(entries, "");
    corridor.assert_fails(US, "R-1", remittance(), 503, "has not signed");
    corridor.restart(FX, "--key 1.key");
    assert_eq!(corridor.pay(US, "R-1", remittance())["status"], "applied");
    corridor.assert_pesos(17_050);
}

#[test]
fn an_accepted_loss_undoes_no_refusal_and_frees_no_more_than_it_has_undone() {
    let mut corridor = Corridor::new();
    let kept = corridor.pay(US, "KEPT", remittance());
    assert_eq!(corridor.pay(MX, "BACK-1", refund(&kept, "70.50"))["status"], "applied");
    corridor.localnet = None;
    let (localnet, lose) = network_that_can_accept_a_loss(&corridor.folder);
    let undone = corridor.pay(US, "UNDONE", remittance());
    assert_eq!(corridor.pay(MX, "BACK-2", refund(&kept, "100"))["status"], "applied");
    assert_eq!(corridor.pay(MX, "BACK-3", refund(&kept, "1"))["reason"], "AM09");
    corridor.banks[MX].answers(json!({ "accept": false }));
    assert_eq!(corridor.pay(US, "REFUSED", remittance())["reason"], "MS03");
    corridor.banks[MX].answers(json!({ "accept": true }));

    let _localnet = lose(localnet);
    let outcome = |firm, key, body: Value| {
        let mut answer = (0, Value::Null);
        eventually("it is answered", || {
            answer = corridor.firm(firm).order("payments", key, body.clone());
            answer.0 != 503
        });
        answer
    };
    // A copy of a book may be 10 s old.
    eventually("it is paid anew", || outcome(US, "UNDONE", remittance()).1["id"] != undone["id"]);
    assert_eq!(outcome(US, "REFUSED", remittance()).0, 409);
    assert_eq!(outcome(MX, "BACK-3", refund(&kept, "1")).0, 409);
    assert_eq!(outcome(MX, "BACK-4", refund(&undone, "1")).0, 422);
    assert_eq!(outcome(MX, "BACK-4", refund(&kept, "100")).1["status"], "applied");
    assert_eq!(outcome(MX, "BACK-2", refund(&kept, "100")).1["reason"], "AM09");
    corridor.assert_pesos(17_050);
}

/// The last ones wait for a whole round of others, and the two rounds take over 10 s.
#[test]
fn a_call_that_has_queued_still_gets_its_full_time() {
    let mut corridor = Corridor::new();
    let port = corridor.runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    corridor.banks[FX].url = format!("http://{}/", port.local_addr().unwrap());
    let screen = async |_: String| {
        tokio::time::sleep(std::time::Duration::from_millis(5100)).await;
        Json(json!({ "accept": true }))
    };
    corridor.runtime.spawn(axum::serve(port, axum::routing::post(screen)).into_future());
    corridor.restart(FX, "");
    let payment = json!({ "to": BICS[FX], "amount": "1", "currency": "USD" });
    let batch = (0..520).map(|it| json!({ "reference": format!("R-{it}"), "payment": payment }));
    let answers = corridor.firm(US).call("payments/batch", Some(batch.collect())).1;
    assert_eq!(answers.as_array().unwrap().iter().find(|it| it["status"] != "applied"), None);
}
