//! E13: a snapshot is the state at one height, whatever executes while it is read.

use tidewater_ledger::ChunkError;
use tidewater_protocol::Transfer;

use crate::books::Books;

/// Enough new accounts and ids to need several chunks of each kind.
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
fn later_blocks_do_not_show_in_a_snapshot() {
    let mut books = after_two_waves();
    let undisturbed = books.snapshot(|_| {});
    assert_eq!(undisturbed.len(), 7);

    let (height, mut number) = (books.tip.height, 1);
    let disturbed = books.snapshot(|books| {
        number += 1;
        let mut transfers = wave(books, number);
        transfers.push(books.transfer((0, 1, 1), number.into(), 20_000));
        // Time passes the captured buckets, which the pin must keep.
        books.execute((number - 1) * 10_000, &[&transfers]);
        assert!(books.ledger.pin().is_none());
    });
    assert!(disturbed == undisturbed);

    assert!(books.balance_at(0, height).is_some());
    books.execute(100_000, &[]);
    assert!(books.balance_at(0, height).is_none(), "unpinning lets the past go");
}

#[test]
fn a_restored_ledger_carries_on_exactly_like_the_original() {
    let mut original = after_two_waves();
    let chunks = original.snapshot(|_| {});
    let mut part_way = Books::new();
    part_way.execute(0, &[&wave(&part_way, 0)]);

    for start in [Books::new().ledger, part_way.ledger] {
        let mut original = original.clone();
        let chunks = chunks.iter().cloned().map(Ok::<_, ChunkError>);
        let ledger = start.restore(*original.ledger.head(), chunks).unwrap();
        let mut restored = Books { ledger, ..original.clone() };

        let (repeats, fresh) = (wave(&original, 1), wave(&original, 2));
        let [ours, theirs] = [&mut restored, &mut original].map(|books| {
            let (block, lines) = books.execute(21_000, &[&repeats, &fresh]);
            assert_eq!(u64::from(block.results().entry_count), TRANSFERS);
            (*block.results(), lines, books.snapshot(|_| {}), books.runs.clone())
        });
        assert!(ours == theirs);
    }
}

#[test]
fn a_snapshot_with_a_chunk_missing_is_an_error() {
    let mut books = after_two_waves();
    // The first holds the governance, and the second opens accounts.
    for missing in 0..2 {
        let mut chunks = books.snapshot(|_| {});
        chunks.remove(missing);
        let restored =
            Books::new().ledger.restore(*books.ledger.head(), chunks.into_iter().map(Ok));
        assert_eq!(restored.err(), Some(ChunkError));
    }
}
