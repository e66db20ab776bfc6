//! A chunk gives back any part of what its cut added to a book, for a few small reads.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidewater_history::{BlockRecord, Chunk, ChunkWriter, FileId, Pages};
use tidewater_ledger::BookPage;
use tidewater_protocol::{BookEntry, CutNumber, Epoch, Head, Position, Reference};

use crate::chunks::Sample;

/// What each book had before the cut, and where it last grew.
const EARLIER: u64 = 5;
const PREVIOUS: Option<Position> = Some(Position(3));

fn entry(book: u32, number: u64) -> BookEntry {
    let key = Reference((u128::from(book) << 64 | u128::from(number)).to_le_bytes());
    BookEntry::new(key, Position(number), !number.is_multiple_of(3))
}

fn entries(book: u32, numbers: Range<u64>) -> Vec<BookEntry> {
    numbers.map(|number| entry(book, number)).collect()
}

fn head_at(book: u32, count: u64) -> Head {
    Head([7; 20]).after(&entries(book, 0..count))
}

/// Each block adds to some books, as many entries as `gains` says. It counts the bytes that are read.
fn chunk_of(gains: &[Vec<(u32, u64)>]) -> (Chunk, Arc<AtomicU64>) {
    let sample = Sample::of(&vec![&[][..]; gains.len()], 0);
    let mut writer = ChunkWriter::new(CutNumber(0), &sample.blocks[0].0.results);
    let mut counts = std::collections::BTreeMap::new();
    for ((record, ..), gains) in sample.blocks.into_iter().zip(gains) {
        let page = |&(book, gain)| {
            let count = counts.entry(book).or_insert(EARLIER);
            let count_before = std::mem::replace(count, *count + gain);
            BookPage {
                book,
                head_before: head_at(book, count_before),
                count_before,
                previous: if count_before == EARLIER { PREVIOUS } else { Some(Position(99)) },
                entries: entries(book, count_before..*count).into(),
            }
        };
        writer.add_block(&BlockRecord { books: gains.iter().map(page).collect(), ..record });
    }
    let ((cut, bytes), read_bytes) = (writer.finish(Epoch(0)), Arc::<AtomicU64>::default());
    let meter = read_bytes.clone();
    let source = move |Range { start, end }: Range<u64>| {
        meter.fetch_add(end - start, Relaxed);
        std::io::Result::Ok(bytes[start as usize..end as usize].to_vec())
    };
    (Chunk::open(Pages::new(FileId::chunk(&cut), source)).unwrap(), read_bytes)
}

#[test]
fn any_part_of_a_book_comes_with_the_head_before_it_and_leads_to_an_earlier_cut() {
    let gains =
        [1, 700, 323, 1, 2_500, 1_023, 2].map(|gain| vec![(9, 1), (4, gain), (u32::MAX, 2)]);
    let (chunk, _) = chunk_of(&gains);
    chunk.check().unwrap();
    for (book, count) in [(4, EARLIER + 4_550), (9, EARLIER + 7), (u32::MAX, EARLIER + 14)] {
        let edges = [0, 4, 5, 6, 1_028, 1_029, 1_030, 3_529, 3_530, count - 1, count, count + 1];
        for (start, end) in edges.iter().flat_map(|&start| edges.map(|end| (start, end))) {
            let Some(page) = chunk.book_page(book, start..end).unwrap() else {
                assert!(end > count || start >= count, "{book}: {start}..{end}");
                continue;
            };
            assert!(end <= count && (EARLIER..=start.max(EARLIER)).contains(&page.count_before));
            assert_eq!(page.entries[..], entries(book, page.count_before..end));
            assert_eq!(page.head_before, head_at(book, page.count_before));
            assert_eq!((page.book, page.previous), (book, PREVIOUS));
        }
    }
    for absent in [0, 5, 10] {
        assert!(chunk.book_page(absent, 0..EARLIER + 1).unwrap().is_none());
    }
}

#[test]
fn a_few_entries_take_a_few_pages_among_many_books_or_of_a_busy_one() {
    let quiet = |block: u32| (1..=1_000).map(move |it| (it * 50 + block, 1));
    let gains = Vec::from_iter((0..50).map(|it| Vec::from_iter(quiet(it).chain([(0, 300)]))));
    for (book, end) in [(0, EARLIER + 15_000), (31_234, EARLIER + 1)] {
        let (chunk, read_bytes) = chunk_of(&gains);
        let page = chunk.book_page(book, end - 1..end).unwrap().unwrap();
        assert_eq!(page.entries.last(), Some(&entry(book, end - 1)));
        assert!(read_bytes.load(Relaxed) < 80 << 10, "{read_bytes:?}");
    }
}

/// Every validator must make them alike, for ever. `vectors` pins a chunk without books.
#[test]
fn the_books_of_a_chunk_keep_their_bytes() {
    let (chunk, _) = chunk_of(&[vec![(2, 1_024), (1, 1)], vec![], vec![(1, 3), (2, 1)]]);
    let bytes = chunk.pages().contents().unwrap();
    let (books, contents) = bytes[bytes.len() - 92..].split_at(20);
    let word = |at: usize| u64::from_le_bytes(books[at..at + 8].try_into().unwrap()) as usize;
    assert_eq!((&books[16..], &contents[68..]), (&[3, 0, 0, 0][..], &[2, 0, 0, 0][..]));
    let stored = [entries(1, 5..9), entries(2, 5..1_030)].concat();
    assert!(bytes[word(0)..word(8)].chunks(24).eq(stored.iter().map(|entry| entry.0)));
    let rows = [(1u32, 5u64, 4u32, 0u32), (2, 5, 1_024, 4), (2, 1_029, 1, 1_028)];
    let row = |(book, before, count, place): (u32, u64, u32, u32)| {
        tidewater_protocol::codec::encode(&(
            book,
            before,
            count,
            head_at(book, before),
            3u64,
            place,
        ))
    };
    assert_eq!(bytes[word(8)..][..3 * 48], rows.map(row).concat());
}
