//! The checksums with which a new chunk is read back let nothing through that its hashes would not.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tidewater_history::{FileId, FileKind, PAGE_BYTES, PageWriter, Pages, Sums};
use tidewater_protocol::CutNumber;

const PAGE: usize = PAGE_BYTES as usize;
const STEP: usize = Pages::STEP_BYTES as usize;

/// Two steps and a half.
fn file(first: u64) -> (FileId, Vec<u8>, Sums) {
    let (mut writer, mut bytes) = (PageWriter::default(), Vec::new());
    let words = (first..).take(5 * STEP / 16).flat_map(u64::to_le_bytes);
    for part in Vec::from_iter(words).chunks(300_001) {
        writer.write(part);
        bytes.extend(writer.take());
    }
    let sums = writer.sums();
    let (id, rest) = writer.finish(FileKind::Chunk, CutNumber(7));
    bytes.extend(rest);
    (id, bytes, sums)
}

fn read(pages: &Pages, sums: &Sums) -> Option<Vec<u8>> {
    Some(pages.parts_by(sums.clone()).collect::<Result<Vec<_>, _>>().ok()?.concat())
}

#[test]
fn a_sound_file_reads_back_with_any_sums_and_its_own_spare_the_hashes() {
    let (id, bytes, sums) = file(0);
    let counts = [sums, Sums::default(), file(1).2].map(|sums| {
        let (count, source) = (Arc::new(AtomicUsize::new(0)), bytes.clone());
        let counted = count.clone();
        let pages = Pages::new(id, move |range: Range<u64>| {
            counted.fetch_add(1, Relaxed);
            Ok(source[range.start as usize..range.end as usize].to_vec())
        });
        assert!(read(&pages, &sums).unwrap() == bytes);
        count.load(Relaxed)
    });
    assert_eq!([counts[0] + 2; 2], counts[1..]);
}

#[test]
fn a1_a_wrong_bit_a_misplaced_page_or_step_and_a_lost_end_are_all_found() {
    let (id, bytes, sums) = file(0);
    let is_found = |spoil: &dyn Fn(&mut Vec<u8>)| {
        let mut bytes = bytes.clone();
        spoil(&mut bytes);
        read(&Pages::new(id, bytes), &sums).is_none()
    };
    let hashes = (5 * STEP / 2..bytes.len()).step_by(PAGE);
    for at in (0..bytes.len()).step_by(STEP / 4 + 1).chain([STEP - 1, STEP]).chain(hashes) {
        assert!(is_found(&|it| it[at] ^= 1), "{at}");
    }
    for end in [0, PAGE, STEP, 2 * STEP, bytes.len() - 1] {
        assert!(is_found(&|it| it.truncate(end)), "{end}");
    }
    assert!(is_found(&|it| it[..2 * PAGE].rotate_left(PAGE)));
    assert!(is_found(&|it| it[..2 * STEP].rotate_left(STEP)));
    assert!(is_found(&|it| it[STEP..2 * STEP].fill(0)));
}
