//! Finding and proving one cut among many.

use std::sync::Arc;

use tidewater_history::{
    Caching, Error, FileId, FileKind, History, PageWriter, Pages, Place, Shelf, Table,
};
use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::{
    Cut, CutNumber, CutRanges, Digest, Height, MerklePath, Position, Timestamp, codec,
};

use crate::chunks::Sample;

/// Each has ten blocks and a second of time. Every other has 100 entries.
fn cuts() -> impl Fn(u64) -> Cut {
    let model = Sample::of(&[&[]], 0).cut;
    move |number| {
        let mut cut = Cut { number: CutNumber(number), ..model };
        (cut.first_height, cut.last_height) = (Height(number * 10 + 1), Height(number * 10 + 10));
        cut.next_position = Position((number / 2 + 1) * 100);
        cut.last_timestamp = Timestamp((number + 1) * 1_000_000);
        cut.results = Digest::blake3(&number.to_le_bytes());
        cut
    }
}

/// Gives the table 31 × 2^20 cuts. Only the sheets that lead to the first exist, so no other is read.
pub fn mock_ten_years_from(first: Cut, history: &History) {
    let cut = |number| Cut { number: CutNumber(number), ..first };
    let save = |rows: Vec<u8>| {
        let (file, bytes) = PageWriter::whole(FileKind::Sheet, first.number, rows);
        history.shelf().copy_from(&Pages::new(file, bytes)).unwrap();
        file
    };
    let rows = |count: u64, cuts_each: u64, real: FileId| {
        Vec::from_iter((1..=count).map(|row| {
            let end =
                (row * cuts_each - 1, first.last_height, first.next_position, first.last_timestamp);
            let hash = if row == 1 { real.hash } else { Digest::default() };
            (1u8, FileId { hash, ..real }, end, [hash; 2])
        }))
    };
    let lowest = save(codec::encode(&Vec::from_iter((0..1_024).map(|it| (0u8, cut(it))))));
    let middle = save(codec::encode(&rows(1_024, 1_024, lowest)));
    let tail = (Some(cut((31 << 20) - 1)), vec![vec![], vec![], rows(31, 1 << 20, middle)]);
    history.table().adopt(&codec::decode(&codec::encode(&tail)).unwrap()).unwrap();
}

fn shelf(disk: &MemoryDisk) -> Shelf {
    Shelf::new(Arc::new(disk.clone()), 0)
}

#[test]
fn one_cut_among_a_million_is_found_and_proven_under_any_later_seal() {
    const COUNT: u64 = (1 << 20) + 2_050;
    let (disk, cut) = (MemoryDisk::new(0), cuts());
    Table::open(shelf(&disk)).append((0..COUNT).map(&cut)).unwrap();
    let table = Table::open(shelf(&disk));
    assert_eq!(table.by_position(Position(54_321)).unwrap(), Some(cut(1_086)));
    assert!(disk.read_bytes() < 500_000, "{} bytes were read", disk.read_bytes());

    let edges = [0, 1, 1_023, 1_024, 1_025, 77_777, (1 << 20) - 1, 1 << 20, COUNT - 3, COUNT - 1];
    let mut ranges = CutRanges::default();
    for newest in (0..COUNT).map(&cut) {
        ranges.history.push(newest.leaf());
        ranges.results.push(newest.results);
        if !edges.contains(&newest.number.0) {
            continue;
        }
        let seal = ranges.seal(&newest);
        assert_eq!(table.seal(newest.number).unwrap(), Some(seal));
        assert_eq!(table.by_height(newest.first_height).unwrap(), Some(newest));
        assert_eq!(table.by_height(newest.last_height).unwrap(), Some(newest));
        assert_eq!(table.by_time(newest.last_timestamp).unwrap(), Some(newest));
        for old in edges.into_iter().filter(|&it| it <= seal.cut.0).map(&cut) {
            let path = table.history_path(old.number, seal.cut).unwrap();
            assert_eq!(path.root_from(old.leaf()), Some(seal.history_root));
            let path = table.results_path(MerklePath::default(), old.number, seal.cut).unwrap();
            assert_eq!(path.root_from(old.results), Some(seal.results_root));
        }
    }
    assert_eq!(table.get(CutNumber(COUNT)).unwrap(), None);
    assert_eq!(table.by_height(Height(0)).unwrap(), None);
    assert!(table.history_path(CutNumber(0), CutNumber(COUNT)).is_err());
    assert_eq!(table.sheets().len(), 1_026 + 1);
}

#[test]
fn a_damaged_sheet_gives_an_error_and_is_reported_until_it_is_made_again() {
    let (disk, cut) = (MemoryDisk::new(0), cuts());
    let history = History::open(shelf(&disk), None);
    let table = history.table();
    table.append((0..2_100).map(&cut)).unwrap();
    let sheet = table.sheets()[0];
    disk.tamper(&sheet.name(), |bytes| bytes[9_000] ^= 1).unwrap();
    assert!(matches!(table.by_height(Height(5)), Err(Error::Damaged { .. })));
    assert_eq!(table.get(CutNumber(1_500)).unwrap(), Some(cut(1_500)));
    assert_eq!(history.take_failures(), [(sheet, Place::Shelf)]);

    table.mend((0..2_100).map(|number| Cut { chunk_size_bytes: 1, ..cut(number) })).unwrap();
    assert!(table.missing_sheets(Caching::Bypassed).into_iter().eq([sheet]));
    table.mend((0..2_100).map(&cut)).unwrap();
    assert_eq!(table.by_height(Height(5)).unwrap(), Some(cut(0)));
}

#[test]
fn a_power_loss_at_any_write_leaves_the_old_table_or_the_new() {
    let cut = cuts();
    for operations in 0.. {
        let disk = MemoryDisk::new(operations);
        let table = Table::open(shelf(&disk));
        table.append((0..1_023).map(&cut)).unwrap();
        disk.fail_after(Some(operations));
        let is_written = table.append([cut(1_023)]).is_ok();
        disk.power_loss(operations);
        let table = Table::open(shelf(&disk));
        assert!(table.count() == 1_024 || (table.count() == 1_023 && !is_written));
        assert_eq!(table.get(CutNumber(3)).unwrap(), Some(cut(3)));
        if is_written {
            return;
        }
    }
}

#[test]
fn a_cut_can_be_added_again_but_not_changed_and_outlasts_a_bad_sector() {
    let (disk, cut) = (MemoryDisk::new(0), cuts());
    let table = Table::open(shelf(&disk));
    table.append((0..3).map(&cut)).unwrap();
    table.append((1..4).map(&cut)).unwrap();
    let other = Cut { checkpoint: Digest([1; 32]), ..cut(2) };
    assert!(matches!(table.append([other]), Err(Error::Forked(_))));
    disk.tamper("cuts", |bytes| bytes[100] ^= 1).unwrap();
    assert_eq!(Table::open(shelf(&disk)).newest(), Some(cut(3)));
}
