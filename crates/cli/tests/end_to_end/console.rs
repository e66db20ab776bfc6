//! The web console, in a real browser, on real validators.

use serde_json::{Value, json};
use tidewater_client::Answer;
use tidewater_protocol::{Currency, Height};

use crate::browser::Browser;
use crate::harness::{ALICE, BOB, Folder, Localnet, curl, eventually, signal};
use crate::operator::vote;

/// Without spaces, so that it is one argument.
const MARKUP: &str = "\"><img/src=x/onerror=document.title='owned'><s>&amp;";

fn console(localnet: &Localnet, validator: usize) -> &str {
    localnet.welcome["validators"][validator]["console"].as_str().unwrap()
}

fn pay(folder: &Folder, options: &str) -> String {
    let sent = folder.run(&format!("--json send --from {ALICE} --to {BOB} {options}"));
    let verdict: Value = serde_json::from_str(&sent.output).expect(&sent.errors);
    verdict["id"].as_str().unwrap().to_owned()
}

fn look_up(browser: &Browser, text: &str, expected: &str) {
    browser.click("#finding button");
    browser.enter("#search input", text);
    browser.expect("#finding", expected);
}

#[test]
fn the_console_follows_payments_a_dead_peer_and_its_own_validator_going_away() {
    let (folder, browser) = (Folder::new(), Browser::start());
    let localnet = folder.localnet(4);
    browser.visit(console(&localnet, 0));
    browser.expect("#state", "Ready");
    browser.expect("#healthy output", "4 / 4");
    browser.expect("#log-length output", "1");
    assert_eq!(browser.texts("#validators td.health"), ["Healthy"; 4]);
    browser.expect("#blocks td.name", "validator-");
    browser.expect("#validators td.release", env!("CARGO_PKG_VERSION"));
    browser.resize(1440, 900);
    let cut_off = "return [...document.querySelectorAll('#validators :is(th, td, bdi)')]
        .filter((it) => it.scrollWidth > it.clientWidth + 1).map((it) => it.textContent)";
    assert_eq!(browser.evaluate(cut_off), json!([]));

    let signed = format!("send --from {ALICE} --to {BOB} --amount 0.07 --sign-only");
    let body = json!({ "transfers": [folder.run(&signed).output.trim()] }).to_string();
    let json = ["--header", "content-type: application/json"];
    let url = format!("{}/v1/transfers", localnet.api());
    assert_eq!(curl(&url, &json, Some(&body)).0, 200);
    browser.expect("#log-length output", "2");
    browser.expect("#throughput p", "peak ");
    eventually("it has a rate", || browser.texts("#throughput p") != ["peak 0"]);
    browser.expect("#median output", "s");
    assert_eq!(browser.evaluate("return document.querySelectorAll('.series').length"), 4);
    let shares = browser.texts("#validators td.share");
    let shares = shares.iter().map(|it| it.trim().trim_end_matches('%').parse::<f64>().unwrap());
    assert!((shares.sum::<f64>() - 100.0).abs() < 0.3);

    let processes = localnet.validator_processes();
    signal("KILL", processes[2]);
    browser.expect("#validators tr.unreachable", "validator-2");
    browser.expect("#attention", "cannot be reached");
    browser.expect("#healthy", "0 to spare over a quorum of 3");
    let lag = || browser.texts("tr.unreachable td.lag")[0].parse::<u64>().unwrap();
    eventually("the dead peer falls behind", || lag() >= 3);

    signal("STOP", processes[0]);
    browser.expect(".stale #state", "No answer");
    signal("CONT", processes[0]);
    browser.expect("body:not(.stale) #state", "Ready");

    let sources =
        browser.evaluate("return performance.getEntriesByType('resource').map((it) => it.name)");
    let is_own = |url: &Value| url.as_str().unwrap().starts_with(console(&localnet, 0));
    assert!(sources.as_array().unwrap().iter().all(is_own), "{sources}");
}

#[test]
fn transfers_and_wallets_are_found_and_a_memo_is_only_text() {
    let (folder, browser) = (Folder::new(), Browser::start());
    let localnet = folder.localnet(1);
    let applied = pay(&folder, &format!("--amount 12.34 --memo {MARKUP}\u{202e}"));
    let rejected = pay(&folder, "--amount 184467440737095516.15");

    browser.visit(&format!("{}/#find={rejected}", console(&localnet, 0)));
    browser.expect("#finding", "Rejected: insufficient funds");
    browser.expect("#finding output", "184,467,440,737,095,516.15 USD");

    look_up(&browser, &applied, "Applied");
    assert_eq!(browser.texts(".memo"), [format!("{MARKUP}\u{fffd}")]);
    browser.click("#finding dd a");
    browser.expect("#finding h2", "Wallet");
    browser.expect("#finding", &folder.wallet(ALICE).id().to_string());
    browser.expect("#finding output", "999,962.66 USD");
    assert_eq!(browser.texts("#finding td.number"), ["12.34", "", "25.00", ""]);
    browser.expect("#finding td.name", MARKUP);
    assert_eq!(browser.evaluate("return document.querySelector('s, dialog img')"), Value::Null);

    look_up(&browser, "1", &applied);
    look_up(&browser, &u64::MAX.to_string(), "No such transfer");
    look_up(&browser, &"ff".repeat(32), "No such transfer");
    look_up(&browser, MARKUP, "64 hexadecimal digits");
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_open_histories_have_pages_and_a_saved_receipt_verifies() {
    let folder = Folder::new();
    let localnet = folder.localnet(1);
    let (client, alice, bob) = (folder.client(), folder.wallet(ALICE), folder.wallet(BOB).id());
    let mut transfers = Vec::new();
    for _ in 0..13 {
        transfers.push(alice.sign(&client.order(bob, Currency::USD, 1).await).unwrap());
    }
    // One request becomes one batch, and so goes into one block.
    let answers = client.validators()[0].submit(&transfers).await.unwrap();
    let Answer::Settled(receipt) = &answers[0] else { panic!("no receipt") };
    let height = receipt.results.statement.height;
    tokio::task::block_in_place(|| browse(&folder, &localnet, height));
}

fn browse(folder: &Folder, localnet: &Localnet, height: Height) {
    let browser = Browser::start();
    browser.visit(console(localnet, 0));
    browser.expect("#blocks td.height a", "");
    browser.evaluate("document.querySelector('#blocks td.height a').click()");
    browser.expect("#finding h2", "Block");
    look_up(&browser, &format!("block {height}"), "0.01 USD from tw1");
    assert_eq!(browser.texts("#finding td.position").len(), 12);
    browser.click("#finding nav a");
    eventually("the second page is shown", || browser.texts("#finding td.position") == ["13"]);

    // Whatever the command prints can be pasted here.
    let log = folder.run("log --limit 1").output;
    let printed: Vec<_> = log.split_whitespace().filter(|word| word.len() > 24).collect();
    let [id, _alice, bob] = printed[..] else { panic!("{log}") };
    look_up(&browser, &bob[..12], "has 61 characters");
    look_up(&browser, bob, "1,000,025.13 USD");
    assert_eq!(browser.texts("#finding td.position").len(), 12);
    browser.click("#finding nav a");
    eventually("the older page is shown", || browser.texts("#finding td.position") == ["1", "0"]);
    assert!(browser.texts("#finding nav a").is_empty());

    look_up(&browser, id, "first payment");
    let save = "return fetch(document.querySelector('a[download]').href).then((it) => it.text())";
    folder.write("saved.json", browser.evaluate(save).as_str().unwrap());
    assert_eq!(folder.run("--json receipt verify saved.json").json(0)["id"], id);

    let draft = format!("payment draft --leg {ALICE} {BOB} 1 USD --leg {ALICE} {BOB} 2 MXN");
    let signed = folder.run(&format!("payment sign {} --key {ALICE}", folder.run(&draft).output));
    folder.run(&format!("--json submit {}", signed.output)).json(3);
    look_up(&browser, "14", "Rejected: insufficient funds, in leg 1");
    browser.expect("#finding output", "1.00 USD, 2.00 MXN");
    folder.run(&format!("--json wallet freeze {BOB} --key localnet/wallets/issuer.key")).json(0);
    look_up(&browser, "15", &format!("Freeze USD of {bob}"));
    look_up(&browser, bob, "USD, frozen");
}

#[test]
fn evidence_is_shown_and_hostile_names_are_only_text() {
    let (folder, browser) = (Folder::new(), Browser::start());
    drop(folder.localnet(2));
    let mut genesis = folder.genesis();
    genesis.name = MARKUP.into();
    for (index, member) in genesis.validators.iter_mut().enumerate() {
        (member.name, member.region) = (MARKUP.repeat(20), MARKUP.into());
        let data = folder.path(format!("localnet/validator-{index}/data"));
        std::fs::remove_dir_all(data).unwrap();
    }
    folder.write("localnet/genesis.json", genesis.to_json());
    drop(folder.localnet(2));
    let [first, second] = [1, 2].map(|digest| vote(&folder, &genesis, digest));
    let evidence = json!({ "double_vote": { "first": first, "second": second } });
    folder.write(
        "localnet/validator-1/data/evidence-epoch-0-validator-0-double-vote.json",
        evidence.to_string(),
    );

    let localnet = folder.localnet(2);
    browser.visit(console(&localnet, 1));
    browser.expect("#attention", "voted for two blocks at once");
    browser.expect("#validators tr.lied td.index", "0");
    for place in ["#identity", "#validators .name", "td.region", "#attention", "#blocks .name"] {
        browser.expect(place, MARKUP);
    }
    assert_eq!(
        browser.evaluate("return document.querySelectorAll('s, img').length"),
        1,
        "the logo"
    );
    assert_eq!(browser.evaluate("return document.body.scrollWidth <= innerWidth"), true);
    let inject = "try { document.body.innerHTML = '<s>' } catch (error) { return error.name }";
    assert_eq!(browser.evaluate(inject), "TypeError", "the policy refuses markup from strings");

    let proof = "return fetch(document.querySelector('#attention a').href).then((it) => it.text())";
    folder.write("proof.json", browser.evaluate(proof).as_str().unwrap());
    assert_eq!(folder.run("--json evidence verify proof.json").json(0)["status"], "proven");
}
