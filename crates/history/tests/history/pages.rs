//! Each page is checked by itself, wherever it comes from.

use std::sync::Arc;

use tidewater_history::{Caching, Error, FileId, FileKind, PAGE_BYTES, PageWriter, Pages, Shelf};
use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::CutNumber;

fn file(page_count: u64) -> (FileId, Vec<u8>) {
    let (mut writer, mut bytes) = (PageWriter::default(), Vec::new());
    let contents: Vec<u8> = (0..page_count * PAGE_BYTES / 8).flat_map(u64::to_le_bytes).collect();
    for part in contents.chunks(10_000) {
        writer.write(part);
        bytes.extend(writer.take());
    }
    let (id, rest) = writer.finish(FileKind::Chunk, CutNumber(7));
    bytes.extend(rest);
    assert!(bytes.starts_with(&contents) && bytes.len() as u64 == id.size_bytes);
    (id, bytes)
}

#[test]
fn a_file_of_any_size_reads_back_whole_and_in_excerpts() {
    for page_count in [0, 1, 2, 127, 128, 129, 255, 256, 257, 16_257, 16_385] {
        let (id, bytes) = file(page_count);
        let (pages, mut streamed) = (Pages::new(id, bytes.clone()), Vec::new());
        pages.parts().for_each(|part| streamed.extend_from_slice(&part.unwrap()));
        assert!(streamed == bytes, "{page_count} pages");
        for start in (0..id.size_bytes).step_by(300_001) {
            let range = start..id.size_bytes.min(start + 300_001);
            let excerpt = pages.excerpt(range.clone()).unwrap();
            assert!(excerpt.0.len() as u64 <= 300_001 + 8 * PAGE_BYTES);
            let read = excerpt.verify(id, range.clone()).unwrap();
            assert!(read == bytes[range.start as usize..range.end as usize]);
        }
    }
}

#[test]
fn a_spoiled_page_is_noticed_and_spoils_only_what_lies_below_it() {
    let (id, bytes) = file(300);
    for spoiled in 0..id.size_bytes / PAGE_BYTES {
        let mut bytes = bytes.clone();
        bytes[(spoiled * PAGE_BYTES + 4_095 - spoiled) as usize] ^= 1;
        let pages = Pages::new(id, bytes);
        assert!(matches!(pages.check(), Err(Error::Damaged { .. })), "page {spoiled}");
        let twice = Vec::from_iter(pages.parts().chain(pages.parts()));
        assert!(twice.len() >= 2 && twice.iter().all(Result::is_err), "page {spoiled}");
        assert_eq!(pages.read(0..1).is_err(), [0, 300, 302].contains(&spoiled), "page {spoiled}");
    }
}

#[test]
fn an_excerpt_passes_for_nothing_else() {
    let (id, bytes) = file(300);
    let range = PAGE_BYTES..3 * PAGE_BYTES;
    let excerpt = Pages::new(id, bytes).excerpt(range.clone()).unwrap();
    for at in (0..excerpt.0.len()).step_by(509) {
        let (mut changed, mut short) = (excerpt.clone(), excerpt.clone());
        changed.0[at] ^= 1;
        short.0.truncate(at);
        assert!([changed, short].into_iter().all(|it| it.verify(id, range.clone()).is_err()));
    }
    for other in [0..2 * PAGE_BYTES, PAGE_BYTES..4 * PAGE_BYTES, 0..u64::MAX, 0..0] {
        assert!(excerpt.clone().verify(id, other).is_err());
    }
    for size_bytes in [0, id.size_bytes - PAGE_BYTES, id.size_bytes + 1, u64::MAX << 12] {
        assert!(excerpt.clone().verify(FileId { size_bytes, ..id }, range.clone()).is_err());
    }
}

#[test]
fn a_file_is_on_the_shelf_whole_or_not_at_all() {
    let (id, bytes) = file(3);
    for operations in 0.. {
        let disk = MemoryDisk::new(operations);
        disk.fail_after(Some(operations));
        let shelf = Shelf::new(Arc::new(disk.clone()), 0);
        let is_written = shelf.copy_from(&Pages::new(id, bytes.clone())).is_ok();
        disk.power_loss(operations);
        assert_eq!(shelf.has(id), shelf.pages(id, Caching::Bypassed).check().is_ok());
        if is_written {
            return assert_eq!(shelf.list().unwrap(), [id]);
        }
    }
}
