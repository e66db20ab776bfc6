//! E13: a checkpoint is the state at one height, whatever executes while it is read.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_ledger::{Ledger, Malformed};
use tidewater_protocol::{
    Action, Order, Outcome, Reference, Rejection, Timestamp, Transfer, codec,
};
use tidewater_testkit::START;

use crate::books::{Books, Checkpoint, restore};

/// Enough new accounts and ids to need several pieces of each kind.
const TRANSFERS: u64 = 20_000;

/// Opens some accounts that the previous wave did not, and pays again into some that it did.
fn wave(books: &Books, number: u64) -> Vec<Transfer> {
    let transfer = |index: u64| {
        let route = (index % 16, 100 + index + number * 500, 100);
        books.transfer(route, number.into(), 20_000 + number * 1_000)
    };
    (0..TRANSFERS).map(transfer).collect()
}

fn after_two_waves() -> Books {
    let mut books = Books::new();
    for number in 0..2 {
        books.execute(number, &[&wave(&books, number)]);
    }
    books
}

#[test]
fn later_blocks_do_not_show_in_a_checkpoint() {
    let mut books = after_two_waves();
    let undisturbed = books.snapshot(|_| {});

    let (height, mut number) = (books.tip.height, 1);
    let disturbed = books.snapshot(|books| {
        number += 1;
        let mut transfers = wave(books, number);
        transfers.push(books.transfer((0, 1, 1), number.into(), 20_000));
        // Time passes the captured buckets, which the pin must keep.
        books.execute((number - 1) * 10_000, &[&transfers]);
    });
    assert!(number > 5 && disturbed == undisturbed);

    assert!(books.balance_at(0, height).is_some());
    books.execute(100_000, &[]);
    assert!(books.balance_at(0, height).is_none(), "unpinning lets the past go");
}

#[test]
fn a_restored_ledger_carries_on_exactly_like_the_original() {
    let mut original = after_two_waves();
    let mut restored = Books { ledger: restore(&original.snapshot(|_| {})), ..original.clone() };
    let (repeats, fresh) = (wave(&original, 1), wave(&original, 2));
    let [ours, theirs] = [&mut restored, &mut original].map(|books| {
        let (block, lines) = books.execute(21_000, &[&repeats, &fresh]);
        assert_eq!(u64::from(block.results().entry_count), TRANSFERS);
        (*block.results(), lines, books.snapshot(|_| {}), books.rolled.clone(), books.runs.clone())
    });
    assert!(ours == theirs);
}

#[test]
fn a_file_that_is_cut_short_is_an_error() {
    let checkpoint = after_two_waves().snapshot(|_| {});
    for short in checkpoint.files() {
        let read = |file: &std::sync::Arc<[u8]>| {
            Ok(file[..file.len() - usize::from(file == short)].to_vec())
        };
        assert_eq!(Ledger::load(&checkpoint, read).err(), Some(Malformed));
    }
}

/// An audit compares a loaded ledger with its own by writing both. So nothing may hide in one.
#[test]
fn a_ledger_holds_nothing_that_its_next_checkpoint_would_leave_out() {
    let mut books = Books::new();
    let network = books.network.clone();
    let claiming = |serial: u8, now: Timestamp| {
        let legs = network.transfer(0, 1, 1).legs().collect();
        let mut order = network.draft(&[(0, 0)], Action::Pay { legs });
        order.reference = Reference([serial; 16]);
        order.deadline = (now + Duration::from_secs(20)).claiming(1);
        network.cosign(&[(0, 0)], &order)
    };
    books.execute(1_000, &[&[claiming(1, START)]]);
    let (checkpoint, mut ahead) = (books.snapshot(|_| {}), books.clone());
    ahead.execute(1_001, &[&[claiming(2, START)]]);
    let ids_and_claims =
        |it: &Checkpoint| it.files().cloned().collect::<Vec<_>>().last_chunk().cloned();
    let [ids, claims] = ids_and_claims(&checkpoint).unwrap();
    let [later_ids, later_claims] = ids_and_claims(&ahead.snapshot(|_| {})).unwrap();

    // The same claim, but ended, is found before the one that holds.
    type Page = Option<Vec<(Timestamp, Timestamp, Vec<[u8; 16]>)>>;
    let (page, _): (Page, u8) = codec::decode(&claims).unwrap();
    let (start, end, claimed) = page.unwrap().remove(0);
    let mut near_its_end = books.clone();
    near_its_end.execute(end.since(START).as_millis() as u64 - 10, &[]);
    let ended = (start, end - Duration::from_millis(20), claimed);
    let masked = [&codec::encode(&Some(vec![ended]))[..], &claims].concat();

    let load = |checkpoint: &Checkpoint, true_file: &[u8], false_file: &[u8]| {
        let read = |it: &[u8]| if it == true_file { false_file.to_vec() } else { it.to_vec() };
        Ledger::load(checkpoint, |file| Ok::<_, Malformed>(read(file)))
    };
    assert!(load(&checkpoint, &ids, &later_ids).is_err());
    assert!(load(&checkpoint, &claims, &later_claims).is_err());

    let ledger = load(&near_its_end.snapshot(|_| {}), &claims, &masked).unwrap();
    let mut books = Books { ledger, ..near_its_end };
    let (block, _) = books.execute(end.since(START).as_millis() as u64 - 5, &[&[claiming(1, end)]]);
    assert_ne!(block.entries().next().unwrap().outcome, Outcome::Applied);
}

/// Makes the next rolling checkpoint, and says how many bytes it adds.
fn roll(books: &mut Books) -> usize {
    let (capture, previous) = (books.ledger.pin(), books.rolled.take());
    let rolled = books.write(&capture, previous.as_ref(), |_| {});
    books.ledger.unpin();
    let is_new = |file: &&_| previous.as_ref().is_none_or(|it| it.files().all(|it| it != *file));
    books.rolled.insert(rolled).files().filter(is_new).map(|file| file.len()).sum()
}

fn size_of(checkpoint: &Checkpoint) -> usize {
    checkpoint.files().map(|file| file.len()).sum()
}

/// The accounts fill more than one file of keys, and the slices go round several times.
#[test]
fn e13_a_transfer_costs_under_200_bytes_and_the_files_stay_few_however_long_it_goes_on() {
    const ACCOUNTS: u64 = 280_000;
    let mut books = Books::new();
    let pay =
        |books: &mut Books, second: u64, routes: &mut dyn Iterator<Item = (u64, u64, u64)>| {
            let transfer = |route| books.transfer(route, second.into(), second * 1_000 + 3_000);
            let transfers = Vec::from_iter(routes.map(transfer));
            transfers
                .chunks(TRANSFERS as usize)
                .zip(0..)
                .for_each(|(batch, ms)| _ = books.execute(second * 1_000 + ms, &[batch]));
        };
    pay(&mut books, 0, &mut (0..ACCOUNTS).map(|index| (index % 16, 100 + index, 200)));
    roll(&mut books);
    for second in 1..=30 {
        let scattered = |index: u64| 100 + (second * 10_000 + index) * 7_919 % ACCOUNTS;
        pay(
            &mut books,
            second,
            &mut (0..5_000).map(|it| (scattered(2 * it), scattered(2 * it + 1), 1)),
        );
        assert!((100..200).contains(&(roll(&mut books) / 5_000)));
    }
    let (rolled, full) = (books.rolled.clone().unwrap(), books.snapshot(|_| {}));
    assert!(rolled.files().count() < 40 && size_of(&rolled) < size_of(&full) * 3 / 2);
}

#[test]
fn e13_a_trickle_of_payments_leaves_a_bounded_number_of_files_and_idle_time_adds_none() {
    let mut books = after_two_waves();
    for second in 100..2_500 {
        let transfer = books.transfer((0, 100 + second, 1), second.into(), second * 1_000);
        books.execute(second * 1_000, &[&[transfer]]);
        roll(&mut books);
        assert!(books.rolled.as_ref().unwrap().files().count() <= 2 * 1_024 + 8);
    }
    books.execute(9_000_000, &[]);
    assert_eq!(roll(&mut books), 0);
    books.snapshot(|_| {});
}

/// A few orders of any kind among many wallets, some credits to a busy one, and some repeats.
fn trickle(books: &Books, at_ms: u64, old: &[Transfer], random: &mut ChaCha8Rng) -> Vec<Transfer> {
    let (network, height) = (&books.network, books.ledger.head().height);
    let settings = |wallet, currency| books.ledger.settings(wallet, currency, height).unwrap();
    let mut transfers = Vec::new();
    for _ in 0..random.random_range(0..6) {
        let wallets = [0, 1, 2].map(|it| 20 + 30 * it + random.random_range(0..30));
        let (signers, action) = network.random_order(&wallets, &settings, random);
        let deadline = START + Duration::from_millis(at_ms + random.random_range(0..20_000));
        let order = Order {
            reference: Reference([random.random_range(0..2); 16]),
            deadline: deadline.claiming(random.random_range(0..2)),
            ..network.draft(&signers, action)
        };
        transfers.push(network.cosign(&signers, &order));
        transfers.push(books.transfer((0, 1, 1), random.random(), at_ms + 5_000));
        transfers.extend(old.iter().nth_back(random.random_range(0..60)).cloned());
    }
    transfers
}

/// Unlike in most tests, each cut writes only a small part of each table. The second ledger runs
/// rival blocks, writes its checkpoints late, and loses those that it has not finished.
#[test]
fn e13_a_ledger_that_is_late_rolls_back_and_restarts_writes_the_same_files() {
    const BLOCKS: usize = 300;
    let (at_ms, ends_cut) = (|index: usize| index as u64 * 700, |index: usize| index % 3 == 2);
    let mut duplicates = 0;
    for seed in 0..8 {
        let (mut calm, mut random) = (Books::new(), ChaCha8Rng::seed_from_u64(seed));
        let funding = (20..400).map(|wallet| calm.transfer((2, wallet, 1_000), 0, 1_000));
        let (mut sent, mut log) = (Vec::new(), Vec::new());
        let mut transfers = Vec::from_iter(funding);
        for index in 0..BLOCKS {
            let batches = Vec::from_iter(transfers.chunks(100));
            let lines = calm.execute(at_ms(index), &batches).1;
            let duplicate = Some(Outcome::rejected(Rejection::DuplicateReference));
            duplicates += lines.iter().filter(|it| it.outcome() == duplicate).count();
            if ends_cut(index) {
                roll(&mut calm);
            }
            sent.extend_from_slice(&transfers);
            let next = trickle(&calm, at_ms(index + 1), &sent, &mut random);
            log.push((
                std::mem::replace(&mut transfers, next),
                lines,
                calm.tip,
                calm.rolled.clone(),
            ));
        }

        let (mut shaken, mut index) = (Books::new(), 0);
        let (mut due, mut written) = (VecDeque::new(), BTreeSet::new());
        while index < BLOCKS {
            let (transfers, lines, tip, _) = &log[index];
            let batches = Vec::from_iter(transfers.chunks(100));
            assert_eq!(&shaken.execute(at_ms(index), &batches).1, lines, "seed {seed}");
            due.extend(ends_cut(index).then(|| (index, shaken.ledger.pin())));
            index += 1;
            let rival = trickle(&shaken, at_ms(index), &sent, &mut random);
            shaken.execute_tentatively(at_ms(index + 30), &Vec::from_iter(rival.chunks(100)));
            if let Some((cut, capture)) = due.pop_front_if(|_| random.random_bool(0.4)) {
                let rolled = shaken.write(&capture, shaken.rolled.clone().as_ref(), |_| {});
                shaken.rolled = Some(rolled);
                shaken.ledger.unpin();
                assert!(shaken.rolled == log[cut].3, "seed {seed}, block {cut}");
                written.insert(cut);
            }
            shaken.ledger.roll_back();
            shaken.tip = *tip;
            if let Some(&cut) = written.last().filter(|_| random.random_bool(0.05)) {
                shaken.ledger = restore(shaken.rolled.as_ref().unwrap());
                (shaken.tip, index, due) = (log[cut].2, cut + 1, VecDeque::new());
            }
        }
        assert!(written.len() > BLOCKS / 4);
        calm.snapshot(|_| {});
    }
    assert!(duplicates > 0, "no claim was met");
}
