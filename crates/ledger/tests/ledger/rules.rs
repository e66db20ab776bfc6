//! One table or script for each rule.

use std::time::Duration;

use tidewater_ledger::{Bucket, Debit, Line, Link, Opening, Sighting, fingerprint};
use tidewater_protocol::Outcome::Applied;
use tidewater_protocol::Rejection::{BelowReserve, InsufficientFunds, Overflow};
use tidewater_protocol::{Currency, Height, Outcome, Position, TransferOrder, codec};
use tidewater_testkit::{OPENING_BALANCE as OPEN, START, TestNetwork};

use crate::books::Books;

const BANK: u64 = TestNetwork::ISSUER;
/// A wallet that genesis does not fund.
const NEW: u64 = 99;
/// What can be minted on top of the 16 opening balances.
const UNISSUED: u64 = u64::MAX - 16 * OPEN;

/// From, to, amount and outcome, then what the sender and the payee hold afterwards.
type Step = (u64, u64, u64, Outcome, u64, u64);

/// Runs the steps once in a block each, and once all in one batch.
fn check(steps: &[Step]) {
    let mut books = Books::new();
    let mut transfers = Vec::new();
    for (serial, &step) in (0..).zip(steps) {
        let (from, to, amount, outcome, from_after, to_after) = step;
        transfers.push(books.transfer((from, to, amount), serial.into(), 30_000));
        let (_, lines) = books.execute(serial, &[&transfers[serial as usize..]]);
        let seen = (lines[0].outcome(), books.balance(from), books.balance(to));
        assert_eq!(seen, (Some(outcome), from_after, to_after), "{step:?}");
    }
    let (together, _) = Books::new().execute(0, &[&transfers]);
    assert!(together.entries().map(|entry| entry.outcome).eq(steps.iter().map(|step| step.3)));
}

fn outcomes(lines: &[Line]) -> Vec<Option<Outcome>> {
    lines.iter().map(|line| line.outcome()).collect()
}

#[test]
#[should_panic(expected = "blocks execute in committed order")]
fn e1_a_block_cannot_be_skipped() {
    let mut books = Books::new();
    books.tip = books.network.block(books.tip, START, &[]).reference();
    books.execute(1, &[]);
}

#[test]
fn e2_a_transfer_is_in_time_up_to_its_deadline_and_no_longer() {
    let mut books = Books::new();
    let transfers = [499, 500, 501].map(|deadline_ms| books.transfer((0, 1, 5), 0, deadline_ms));
    let (block, lines) = books.execute(500, &[&transfers]);
    assert_eq!(outcomes(&lines), [None, Some(Applied), Some(Applied)]);
    assert_eq!((block.results().entry_count, books.balance(1)), (2, OPEN + 10));
}

#[test]
fn e3_a_repeat_gets_no_position_wherever_it_turns_up() {
    let mut books = Books::new();
    let twice = [(); 2].map(|()| books.transfer((0, 1, 5), 0, 30_000));
    let (first, _) = books.execute(0, &[&twice, &twice]);
    assert_eq!(first.results().entry_count, 1);
    // The last two come after the id's bucket was sealed, and after it left memory.
    for at_ms in [1, 29_999, 30_000, 30_001, 31_000, 40_000, 50_000] {
        let (later, _) = books.execute(at_ms, &[&twice]);
        assert_eq!(later.results().entry_count, 0, "at {at_ms} ms");
    }
    assert_eq!(books.balance(1), OPEN + 5);
}

#[test]
fn e4_a_rejected_transfer_stays_rejected_once_the_wallet_is_funded() {
    let mut books = Books::new();
    let too_much = books.transfer((0, 1, OPEN + 1), 0, 30_000);
    let funding = books.transfer((2, 0, 1), 1, 30_000);
    let (_, lines) = books.execute(0, &[&[too_much.clone(), funding, too_much]]);
    assert_eq!(outcomes(&lines), [Some(Outcome::rejected(InsufficientFunds)), Some(Applied), None]);
}

#[test]
fn e5_no_balance_goes_negative() {
    check(&[
        (0, 1, 30, Applied, OPEN - 30, OPEN + 30),
        (0, 1, OPEN - 29, Outcome::rejected(InsufficientFunds), OPEN - 30, OPEN + 30),
        (0, 1, u64::MAX, Outcome::rejected(InsufficientFunds), OPEN - 30, OPEN + 30),
        (0, 1, OPEN - 30, Applied, 0, 2 * OPEN),
        (NEW, 1, 1, Outcome::rejected(InsufficientFunds), 0, 2 * OPEN),
        (2, 2, OPEN, Applied, OPEN, OPEN),
        (2, 2, OPEN + 1, Outcome::rejected(InsufficientFunds), OPEN, OPEN),
    ]);
}

#[test]
fn e6_the_issuer_mints_and_redeems_within_64_bits() {
    check(&[
        (BANK, 0, UNISSUED + 1, Outcome::rejected(Overflow), 0, OPEN),
        (BANK, 0, UNISSUED, Applied, 0, OPEN + UNISSUED),
        (BANK, 1, 1, Outcome::rejected(Overflow), 0, OPEN),
        (2, BANK, 7, Applied, OPEN - 7, 0),
        (2, BANK, OPEN, Outcome::rejected(InsufficientFunds), OPEN - 7, 0),
        (BANK, BANK, 7, Applied, 0, 0),
        (BANK, 1, 7, Applied, 0, OPEN + 7),
    ]);
}

#[test]
fn e7_a_new_account_keeps_its_reserve_and_one_from_genesis_keeps_none() {
    check(&[
        (0, NEW, 99, Outcome::rejected(BelowReserve), OPEN, 0),
        (BANK, NEW, 99, Outcome::rejected(BelowReserve), 0, 0),
        (NEW + 1, NEW, 99, Outcome::rejected(InsufficientFunds), 0, 0),
        (0, NEW, 100, Applied, OPEN - 100, 100),
        // The money that opened one account cannot go on to open the next.
        (NEW, NEW + 1, 100, Outcome::rejected(InsufficientFunds), 100, 0),
        (NEW, 0, 1, Outcome::rejected(InsufficientFunds), 100, OPEN - 100),
        (0, NEW, 1, Applied, OPEN - 101, 101),
        (NEW, 0, 1, Applied, 100, OPEN - 100),
        (0, 1, OPEN - 100, Applied, 0, 2 * OPEN - 100),
    ]);
}

#[test]
fn e7_a_wallet_exists_once_it_is_credited() {
    let mut books = Books::new();
    let exists = |books: &Books, wallet| books.ledger.has_wallet(&books.network.wallet(wallet));
    assert!(exists(&books, BANK) && exists(&books, 0));
    for (amount, opened) in [(99, false), (100, true)] {
        books.execute(amount, &[&[books.transfer((0, NEW, amount), 0, 30_000)]]);
        assert_eq!(exists(&books, NEW), opened);
    }
}

#[test]
fn e7_each_currency_has_its_own_reserve() {
    let mut network = TestNetwork::with_real_keys(1);
    network.genesis.currencies[1].reserve = 2_000;
    network.committee = network.genesis.committee().unwrap();
    let mut books = Books::on(network);
    let [usd, mxn] = [Currency::USD, Currency::MXN];
    let credits = [(usd, 100), (mxn, 1_999), (mxn, 2_000)].map(|(currency, amount)| {
        books.network.sign(0, &TransferOrder { currency, ..books.network.order(NEW, amount) })
    });
    let expected = [Applied, Outcome::rejected(BelowReserve), Applied];
    assert_eq!(outcomes(&books.execute(0, &[&credits]).1), expected.map(Some));
}

#[test]
fn e8_currencies_do_not_mix() {
    const MINT: u64 = TestNetwork::PESO_ISSUER;
    let mut books = Books::new();
    let steps = [(8, 9, 100), (BANK, 9, 100), (MINT, 8, 99), (MINT, 8, 300), (8, BANK, 100)];
    let in_pesos = steps.map(|(from, to, amount)| {
        books.network.sign(
            from,
            &TransferOrder { currency: Currency::MXN, ..books.network.order(to, amount) },
        )
    });

    let (_, lines) = books.execute(0, &[&in_pesos]);
    let poor = Outcome::rejected(InsufficientFunds);
    let expected = [poor, poor, Outcome::rejected(BelowReserve), Applied, Applied];
    assert_eq!(outcomes(&lines), expected.map(Some));
    let pesos =
        |wallet| books.ledger.balance(books.network.wallet(wallet), Currency::MXN, Height(1));
    assert_eq!([8, BANK, MINT].map(|wallet| pesos(wallet).unwrap().0.amount), [200, 100, 0]);
    assert_eq!([8, BANK, MINT].map(|wallet| books.balance(wallet)), [OPEN, 0, 0]);
}

#[test]
fn e9_every_entry_and_nothing_else_is_proven() {
    let mut books = Books::new();
    let all: Vec<_> = (0..12).map(|serial| books.transfer((0, 1, 1), serial, 30_000)).collect();
    books.execute(0, &[&all[..2]]);
    let (block, _) = books.execute(1, &[&all[1..7], &all[..3], &all[7..8], &all[6..]]);

    assert!(block.entries().map(|entry| entry.id).eq(all[2..].iter().map(|it| it.id())));
    for (position, entry) in (2..).map(Position).zip(block.entries()) {
        let mut inclusion = block.inclusion(position).unwrap();
        assert_eq!((inclusion.entry, inclusion.check(block.results())), (*entry, Ok(())));
        inclusion.entry.outcome = Outcome::rejected(Overflow);
        assert!(inclusion.check(block.results()).is_err());
    }
    assert_eq!([1, 12].map(|position| block.inclusion(Position(position))), [None, None]);
    assert_eq!(block.batches().len(), 3, "one added nothing");
}

#[test]
fn e10_an_id_is_known_in_memory_until_its_run_has_been_handed_out() {
    let mut books = Books::new();
    let [paid, lost] = [0, 1].map(|serial| books.transfer((0, 1, 1), serial, 1_500));
    let (paid_id, bucket) = (paid.id(), Bucket::at(paid.deadline()));
    books.execute(0, &[&[paid]]);

    let here = Sighting::At(Position(0));
    for (at_ms, runs, sightings) in [
        (1_500, 0, [here, Sighting::NotYet]),
        (1_501, 0, [here, Sighting::Never]),
        (2_000, 1, [here, Sighting::Never]),
        (8_000, 1, [here, Sighting::Never]),
        (8_001, 1, [Sighting::Archived(bucket); 2]),
    ] {
        books.execute(at_ms, &[]);
        let seen = [paid_id, lost.id()].map(|id| books.ledger.sight(&id));
        assert_eq!((books.runs.len(), seen), (runs, sightings), "at {at_ms} ms");
    }
    assert_eq!(books.runs[0].1, [(fingerprint(&paid_id), Position(0))]);
    assert_eq!(bucket.end(), START + Duration::from_secs(2));
}

/// A chunk is searched by halving.
#[test]
fn e10_a_run_is_in_order_of_fingerprints() {
    let mut books = Books::new();
    let transfers: Vec<_> = (0..20).map(|serial| books.transfer((0, 1, 1), serial, 500)).collect();
    books.execute(0, &[&transfers]);
    books.execute(1_000, &[]);
    assert!(books.runs[0].1.len() == 20 && books.runs[0].1.is_sorted());
}

#[test]
fn e11_the_past_stays_readable_for_five_seconds_or_back_to_a_pinned_block() {
    let mut books = Books::new();
    let paid = books.transfer((0, 1, 5), 0, 1_500);
    books.execute(1_000, &[std::slice::from_ref(&paid)]);
    let horizon_after = |books: &mut Books, at_ms| {
        books.execute(at_ms, &[]);
        books.ledger.horizon().0
    };
    // The five seconds end at the parent of the last final block.
    assert_eq!([6_000, 6_001].map(|at_ms| horizon_after(&mut books, at_ms)), [0, 0]);
    assert_eq!(horizon_after(&mut books, 6_002), 1);
    assert_eq!(books.ledger.sight(&paid.id()), Sighting::At(Position(0)));
    let latest = books.ledger.latest_movement(&books.network.wallet(1), Currency::USD);
    assert_eq!(latest, Some(Position(0)));

    let _capture = books.ledger.pin();
    assert_eq!([20_000, 40_000, 60_000].map(|at_ms| horizon_after(&mut books, at_ms)), [1, 4, 4]);
}

#[test]
fn e11_a_half_executed_block_is_invisible() {
    let mut books = Books::new();
    let transfer = books.transfer((0, 1, 5), 0, 30_000);
    let block = books.network.block(books.tip, START, &[]);
    books.ledger.begin_block(&block);
    assert_eq!(outcomes(&books.ledger.apply(&[(&transfer).into()])), [Some(Applied)]);

    assert_eq!([0, 1].map(|height| books.balance_at(1, Height(height))), [Some(OPEN), None]);
    assert_eq!(books.ledger.sight(&transfer.id()), Sighting::NotYet);
    assert_eq!(books.ledger.latest_movement(&books.network.wallet(1), Currency::USD), None);
}

#[test]
fn the_stored_form_of_lines_is_pinned() {
    let links = [
        Link { gap: 0, opening: None, debit: None },
        Link { gap: 150, opening: Some(Opening { amount: 5, count: 6 }), debit: None },
    ];
    let lines =
        [Line::Skipped, Line::Rejected { reason: Overflow, leg: 1 }, Line::Applied(links.into())];
    let bytes = [0, 1, 34, 4, 0, 0xad, 2, 5, 6];
    assert_eq!(codec::encode(&lines), bytes);
    assert_eq!(codec::decode::<[Line; 3]>(&bytes).unwrap(), lines);
    assert!(codec::decode::<Line>(&[1, 0]).is_err());

    let debit = |gap| Link { gap: 3, opening: None, debit: Some(Debit { count: 7, gap }) };
    let (line, bytes) = (
        Line::Applied([debit(3), debit(9), links[1]].into_iter().collect()),
        [67, 26, 7, 30, 7, 9, 0xb1, 9, 5, 6],
    );
    assert_eq!((codec::encode(&line), codec::decode(&bytes).unwrap()), (bytes.to_vec(), line));
}
