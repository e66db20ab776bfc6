//! Reading a wallet's book from running validators, through gRPC and HTTP.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use serde_json::Value;
use tidewater_node::Hooks;
use tidewater_protocol::{
    BookEntry, BookStatus, Head, Height, Outcome, Pass, Position, Reference, Rejection, Scope,
    Timestamp, Transfer, TransferOrder, WalletKey,
};
use tidewater_rpc::proto::tidewater_client::TidewaterClient;
use tidewater_rpc::{BookEntriesQuery, BookPage, LogRecord, Origin, RecordsQuery, proto};

use crate::harness::{Testnet, get, now, payer, request, response_on, wait_until};
use crate::rebuilding::{accept, in_archive, stop_and_wipe_all};

fn read(testnet: &Testnet, index: usize, call: &str) -> Value {
    let path = format!("/v1/wallets/{}/{call}", payer().id());
    get(testnet.configs[index].api.listen, &path).1.parse().unwrap()
}

fn status(testnet: &Testnet, index: usize) -> BookStatus {
    let mut status = None;
    wait_until("it tells the book's head", || {
        status = serde_json::from_value(read(testnet, index, "book")).ok();
        status.is_some()
    });
    status.unwrap()
}

fn claims(testnet: &Testnet, head: Head, count: usize) -> Vec<Transfer> {
    (0..count).map(|_| payer().sign_claiming(&testnet.order(), head, b"").unwrap()).collect()
}

/// Gives the entries that the payments should have made.
fn pay(testnet: &Testnet, count: usize) -> Vec<BookEntry> {
    pay_in(testnet, Timestamp(0), count)
}

/// In the epoch that began then.
fn pay_in(testnet: &Testnet, began: Timestamp, count: usize) -> Vec<BookEntry> {
    let head = status(testnet, 0).head.in_epoch(began);
    let (transfers, mut answers) = (claims(testnet, head, count), Vec::new());
    wait_until("they are paid", || {
        answers = testnet.submit(0, &transfers);
        answers.iter().all(Result::is_ok)
    });
    let entry = |(transfer, receipt): (&Transfer, tidewater_protocol::Receipt)| {
        assert_eq!(receipt.entry().outcome, Outcome::Applied);
        BookEntry::new(transfer.reference(), receipt.entry().position, true)
    };
    let mut entries =
        Vec::from_iter(transfers.iter().zip(answers.into_iter().flatten()).map(entry));
    entries.sort_by_key(BookEntry::position);
    entries
}

/// Reads over HTTP, and holds each page against the head. Only "behind" is put up with.
fn book_at(testnet: &Testnet, index: usize, status: BookStatus) -> Vec<BookEntry> {
    let (mut head, mut end, mut all) = (status.head, status.count, Vec::new());
    let mut origin = format!("height={}", status.height);
    while end > 0 {
        let mut page = Value::Null;
        wait_until("it gives a page", || {
            page = read(testnet, index, &format!("book/entries?end={end}&limit=70&{origin}"));
            page["reason"] != "behind"
        });
        let bytes =
            hex::decode(page["entries"].as_str().unwrap_or_else(|| panic!("{page}"))).unwrap();
        let entries = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(BookEntry));
        let before: Head = serde_json::from_value(page["head_before"].take()).unwrap();
        assert_eq!(before.after(&entries), head);
        (head, end) = (before, end - entries.len() as u64);
        origin = format!("position={}", entries[0].position());
        all.splice(0..0, entries);
    }
    assert_eq!(head, Head::first(testnet.genesis.network(), payer().id()));
    all
}

fn book(testnet: &Testnet, index: usize) -> Vec<BookEntry> {
    book_at(testnet, index, status(testnet, index))
}

#[test]
fn every_validator_signs_one_head_and_gives_its_entries_while_the_wallet_is_busy() {
    let mut testnet = Testnet::write_with_small_cuts(4);
    testnet.start_the_rest();
    let (committee, is_done) = (testnet.genesis.committee().unwrap(), AtomicBool::new(false));
    let (head, order) = (status(&testnet, 0).head, testnet.order());
    let (address, began) = (testnet.configs[3].api.listen, Instant::now());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            // The first head stays in the window for that long.
            while !is_done.load(Relaxed) && began.elapsed() < Duration::from_secs(90) {
                let transfers = [(); 20].map(|()| {
                    let (reference, deadline) =
                        (Reference(rand::random()), now() + Duration::from_secs(30));
                    let order = TransferOrder { reference, deadline, ..order.clone() };
                    hex::encode(payer().sign_claiming(&order, head, b"").unwrap().bytes())
                });
                let body = serde_json::json!({ "transfers": transfers }).to_string();
                response_on(request(address, "POST /v1/transfers", "", &body));
            }
        });
        let mut counts = std::collections::BTreeSet::new();
        wait_until("five heads are confirmed", || {
            let status = status(&testnet, counts.len() % 4);
            let mut tally = tidewater_protocol::Tally::new(status);
            for index in 0..4 {
                let mut answer =
                    read(&testnet, index, &format!("book?signed=true&height={}", status.height));
                if let Ok(told) = serde_json::from_value::<BookStatus>(answer.clone()) {
                    assert_eq!(told, status);
                    let share: tidewater_protocol::EpochShare =
                        serde_json::from_value(answer["share"].take()).unwrap();
                    tally.add(share.share);
                }
            }
            if tally.certify(&committee, &mut Default::default()).is_some() {
                assert_eq!(book_at(&testnet, 1, status).len() as u64, status.count);
                counts.insert(status.count);
            }
            counts.len() == 5
        });
        is_done.store(true, Relaxed);
    });
}

#[test]
fn grpc_gives_the_same_book_and_the_records_of_its_entries() {
    let testnet = Testnet::running(1);
    let (paid, wallet) = (pay(&testnet, 300), payer().id());
    let status = status(&testnet, 0);
    assert_eq!(book(&testnet, 0), paid);
    testnet.runtime.block_on(async {
        let url = format!("http://{}", testnet.configs[0].api.listen);
        let mut client = TidewaterClient::connect(url).await.unwrap();
        let query = tidewater_rpc::BookQuery { wallet, height: None, signed: true };
        let answer = client.get_book(proto::GetBookRequest::from(query)).await.unwrap();
        let answer = tidewater_rpc::BookAnswer::decode(&query, answer.into_inner()).unwrap();
        assert_eq!((answer.status.head, answer.status.count), (status.head, 300));
        assert!(answer.share.is_some());

        let origin = Origin::Height(status.height);
        let query = BookEntriesQuery { wallet, from: 10, end: 300, origin, limit: 0 };
        let page =
            client.get_book_entries(proto::GetBookEntriesRequest::from(query)).await.unwrap();
        let BookPage { head_before, entries } = page.into_inner().try_into().unwrap();
        assert!(entries == paid[10..] && head_before.after(&entries) == status.head);

        let wanted = Vec::from_iter(paid.iter().rev().cycle().take(1_024).copied());
        let positions = Vec::from_iter(wanted.iter().map(BookEntry::position));
        let ask = |positions| {
            proto::GetRecordsRequest::from(RecordsQuery { wallet, positions, proofs: true })
        };
        let page = client.get_records(ask(positions.clone())).await.unwrap().into_inner();
        let records = Vec::<LogRecord>::try_from(page).unwrap();
        let entry = |it: &LogRecord| it.transfer.book_entries(wallet, it.position, it.outcome);
        assert!(
            !records.is_empty()
                && wanted.starts_with(&Vec::from_iter(records.iter().flat_map(entry)))
        );
        assert!(records.iter().all(|it| it.receipt.is_some()));
        for wrong in [Vec::new(), [positions, vec![Position(0)]].concat()] {
            let refusal = client.get_records(ask(wrong)).await.unwrap_err();
            assert_eq!(refusal.message(), "give 1 to 1024 positions");
        }
    });
}

#[test]
fn bad_questions_about_a_book_get_the_documented_errors() {
    let testnet = Testnet::running(1);
    pay(&testnet, 3);
    let Height(height) = status(&testnet, 0).height;
    for (call, reason) in [
        ("book?height=99999999".into(), "behind"),
        ("book/entries?end=3".into(), "malformed"),
        (format!("book/entries?end=3&height={height}&position=2"), "malformed"),
        (format!("book/entries?height={height}"), "malformed"),
        (format!("book/entries?from=3&end=3&height={height}"), "malformed"),
        (format!("book/entries?end=4&height={height}"), "malformed"),
        (format!("book/entries?end={}&height={height}", u64::MAX), "malformed"),
        ("book/entries?end=3&height=99999999".into(), "behind"),
        ("book/entries?end=2&position=99".into(), "behind"),
        ("records".into(), "malformed"),
        ("records?positions=".into(), "malformed"),
        ("records?positions=1,,2".into(), "malformed"),
        ("records?positions=-1".into(), "malformed"),
        (format!("records?positions={}", ["1"; 1_025].join(",")), "malformed"),
        ("records?positions=99".into(), "behind"),
    ] {
        assert_eq!(read(&testnet, 0, &call)["reason"], reason, "{call}");
    }
    let records = &read(&testnet, 0, "records?positions=2%2C0,99,1")["records"];
    assert!(records.as_array().unwrap().iter().map(|it| &it["position"]).eq([2, 0].iter()));
    let payees = format!("/v1/wallets/{}/records?positions=0", testnet.order().payee);
    assert_eq!(get(testnet.configs[0].api.listen, &payees).0, 400);
}

#[test]
fn a_book_and_its_records_take_the_wallets_pass() {
    let mut testnet = Testnet::write(1);
    testnet.configs[0].api.open_reads = Some(false);
    testnet.start_the_rest();
    let head = Head::first(testnet.genesis.network(), payer().id());
    let receipt = testnet.pay(0, &claims(&testnet, head, 1)[0]).unwrap();
    let entries = format!("book/entries?end=1&height={}", receipt.results.statement.height);
    let pass = |key: WalletKey| {
        let expiry = now() + Duration::from_secs(3_600);
        let pass = Pass::sign(testnet.genesis.network(), Scope::Wallet(key.id()), expiry, &key);
        format!("{}: {pass}\r\n", Pass::HEADER)
    };
    for call in ["book", &entries, "records?positions=0"] {
        let line = format!("GET /v1/wallets/{}/{call}", payer().id());
        let code = |headers: &str| {
            response_on(request(testnet.configs[0].api.listen, &line, headers, "")).0
        };
        let passes = [String::new(), pass(WalletKey::from_seed(&[2; 32])), pass(payer())];
        assert_eq!(passes.map(|it| code(&it)), [403, 403, 200], "{call}");
    }
}

#[test]
fn a_book_outlives_restarts_a_wiped_member_and_a_rebuild_from_the_archives() {
    let mut testnet = Testnet::write_with_small_cuts(4);
    testnet.start_the_rest();
    let mut paid = Vec::new();
    for index in 0..4 {
        (0..4).for_each(|_| paid.extend(pay(&testnet, 40)));
        testnet.stop(index);
        if index == 2 {
            std::fs::remove_dir_all(&testnet.configs[index].data).unwrap();
        }
        testnet.start(index, Hooks::default());
        testnet.start_the_rest();
        assert_eq!(book(&testnet, index), paid);
    }
    stop_and_wipe_all(&mut testnet);
    testnet.start_the_rest();
    paid.extend(pay(&testnet, 40));
    (0..4).for_each(|index| assert_eq!(book(&testnet, index), paid));
}

#[test]
fn after_an_accepted_loss_a_book_has_only_what_is_left_of_the_log() {
    let mut testnet = Testnet::write_with_small_cuts(1);
    testnet.start_the_rest();
    let mut paid = Vec::new();
    wait_until("there is a seal", || {
        paid.extend(pay(&testnet, 40));
        in_archive(&testnet, 0, "seals").exists()
    });
    testnet.stop(0);
    let (archive, backup) = (in_archive(&testnet, 0, ""), testnet.folder.path().join("backup"));
    assert!(
        std::process::Command::new("cp")
            .arg("-r")
            .args([&archive, &backup])
            .status()
            .unwrap()
            .success()
    );
    testnet.start_the_rest();
    pay(&testnet, 40);
    let lost = status(&testnet, 0);
    stop_and_wipe_all(&mut testnet);
    std::fs::remove_dir_all(&archive).unwrap();
    std::fs::rename(backup, &archive).unwrap();
    accept(&testnet, 0).unwrap();
    testnet.start_the_rest();
    assert_eq!(book(&testnet, 0), paid);
    let of_lost = format!("book/entries?end={}&height={}", lost.count, lost.height);
    assert!(read(&testnet, 0, &of_lost)["reason"].is_string());
    testnet.wait_for_handover(0, 1);
    let handovers: Value = get(testnet.configs[0].api.listen, "/v1/handovers").1.parse().unwrap();
    let began = handovers["handovers"][0]["statement"]["last"]["timestamp"].as_u64().unwrap();
    paid.extend(pay_in(&testnet, Timestamp(began), 60));
    assert_eq!(book(&testnet, 0), paid);
}

#[test]
fn b8_nothing_that_was_signed_before_a_loss_is_paid_after_it() {
    let mut testnet = Testnet::write(4);
    testnet.start_the_rest();
    pay(&testnet, 1);
    let head = status(&testnet, 0).head;
    let signed_before = claims(&testnet, head, 4);
    (0..4).for_each(|index| testnet.stop(index));
    // The first has forgotten nothing, and so takes such an order.
    (1..4).for_each(|index| accept(&testnet, index).unwrap());
    testnet.start_the_rest();
    // Their payer has searched before the loss, and signs after it.
    let transfers = claims(&testnet, head, 4);
    std::thread::scope(|scope| {
        for (index, transfer) in transfers.iter().enumerate() {
            let (testnet, early) = (&testnet, &signed_before[index]);
            scope.spawn(move || {
                wait_until("it has expired", || {
                    testnet.pay(index, early).unwrap_err() == tidewater_api::Reason::DeadlinePassed
                });
                let outcome = || testnet.pay(index, transfer).map(|it| it.entry().outcome);
                wait_until("it has a receipt", || outcome().is_ok());
                assert_eq!(outcome().unwrap(), Outcome::rejected(Rejection::StaleBook));
            });
        }
    });
}
