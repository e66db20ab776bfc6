//! E13: a checkpoint is the state at one height, whatever executes while it is read.

use tidewater_ledger::{Ledger, Malformed};
use tidewater_protocol::Transfer;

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
