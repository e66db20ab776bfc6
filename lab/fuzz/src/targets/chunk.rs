//! A chunk of history, with any contents.
//!
//! The input is given its right hash, as a forger would, so that the parser sees all of it. Every
//! entry that it gives out has a path to its block's root. Under another name it is never accepted.

use tidewater_history::{Caching, Chunk, Excerpt, FileKind, PAGE_BYTES, PageWriter, Pages};
use tidewater_protocol::{CutNumber, Height};

use crate::cluster::Cluster;

/// A chunk's table of contents lies at the end of a page, after the place of its books. So the
/// padding goes before this much.
const END_BYTES: usize = 20 + 72;
const MOST_BLOCKS: usize = 16;

pub fn examples() -> Vec<Vec<u8>> {
    let cluster = Cluster::run(&mut |_, _| None);
    let shelf = cluster.members[1].replica.reader.history().shelf();
    let ids = shelf.list().expect("the disk is sound").into_iter();
    let read = |id| shelf.pages(id, Caching::Allowed).read(0..PAGE_BYTES).expect("it is intact");
    ids.filter(|id| id.size_bytes == PAGE_BYTES).map(|id| read(id).to_vec()).collect()
}

pub fn run(input: &[u8]) -> bool {
    let (body, end) = input.split_at(input.len().saturating_sub(END_BYTES));
    let padding = vec![0; input.len().next_multiple_of(PAGE_BYTES as usize) - input.len()];
    let mut writer = PageWriter::default();
    [body, &padding, end].into_iter().for_each(|part| writer.write(part));
    let (id, bytes) = writer.finish(FileKind::Chunk, CutNumber(0));

    let mut other = id;
    other.hash.0[0] ^= 1;
    assert!(Excerpt(input.to_vec()).verify(other, 0..1).is_err(), "an excerpt has two names");
    assert!(Pages::new(other, bytes.clone()).read(0..1).is_err(), "a file has two names");

    let Ok(chunk) = Chunk::open(Pages::new(id, bytes)) else { return false };
    for (book, numbers) in [(0, 0..1), (0, 1..u64::MAX), (1, 0..3), (u32::MAX, 2..2_000)] {
        if let Ok(Some(page)) = chunk.book_page(book, numbers.clone()) {
            assert_eq!(page.entries.len() as u64, numbers.end.saturating_sub(page.count_before));
        }
    }
    for height in (chunk.heights().start().0..=chunk.heights().end().0).take(MOST_BLOCKS) {
        _ = chunk.probe(height);
        let results = chunk.results(Height(height));
        let Ok(run) = results.and_then(|it| chunk.run(it.first_position, usize::MAX)) else {
            continue;
        };
        for index in 0..run.count() {
            let (transfer, inclusion) = (run.transfer(index), run.inclusion(index));
            let root = inclusion.path.root_from(inclusion.entry.leaf());
            assert_eq!((transfer.id(), Some(run.results().root)), (inclusion.entry.id, root));
        }
    }
    true
}
