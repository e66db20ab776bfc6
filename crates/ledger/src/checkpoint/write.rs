//! Making a checkpoint's new files, a small piece at a time.

use std::collections::VecDeque;
use std::ops::Range;

use tidewater_protocol::{Height, Position, Timestamp, codec};

use super::{Capture, Content, IdRun, Layout, PackedId, Roll, Rolls, TableName};
use crate::references::ClaimCursor;
use crate::rows::SLICE_ROWS;
use crate::table::RowNumber;
use crate::{Bucket, Ledger};

/// The most keys, ids or claims to read under one hold of the ledger's lock.
const PIECE_ITEMS: RowNumber = 1 << 14;

/// A checkpoint that is being made.
pub struct Writing<F> {
    layout: Layout<F>,
    /// The length of the log and the time at the checkpoint before.
    since: (Position, Timestamp),
    files: VecDeque<(Content, Unread)>,
    /// Of the first of those files.
    bytes: Vec<u8>,
}

/// What is left to read for a file.
enum Unread {
    Range(Range<RowNumber>),
    Rows(std::vec::IntoIter<RowNumber>),
    Ids(Bucket, RowNumber),
    Claims(ClaimCursor),
    Window(u64),
}

/// What came of a step.
pub enum Progress {
    /// There is more to read.
    Advanced,
    /// A file is complete. It must be given a [name](Writing::name_file) before the next step.
    File(Vec<u8>),
    /// Every file has a name.
    Done,
}

impl<F: Clone> Writing<F> {
    /// `previous` is the layout of the ledger's previous capture. Without one, all is written.
    pub fn new(capture: &Capture, previous: Option<&Layout<F>>) -> Self {
        let Capture { summary, lengths, changed } = capture;
        let (rolls, files) = previous.map(|it| (it.rolls, it.files.clone())).unwrap_or_default();
        let mut layout = Layout { summary: summary.clone(), rolls, files };
        let Rolls { accounts, controls, holds, books } = &mut layout.rolls;

        let slice_rows = SLICE_ROWS as RowNumber;
        let has_grown = lengths.accounts > accounts.len;
        let first_key =
            if has_grown { accounts.len / slice_rows * slice_rows } else { accounts.len };
        let keys = (first_key..lengths.accounts).step_by(slice_rows as usize).map(|start| {
            let rows = start..lengths.accounts.min(start.saturating_add(slice_rows));
            (Content::Keys(rows.clone()), Unread::Range(rows))
        });
        let mut files = VecDeque::from_iter(keys);
        let (moved, set) = (changed.accounts.iter().copied(), changed.controls.iter().copied());
        files.extend(plan(TableName::Accounts, accounts, lengths.accounts, moved));
        files.extend(plan(TableName::Controls, controls, lengths.controls, set));
        files.extend(plan(TableName::Holds, holds, lengths.holds, changed.holds.iter().copied()));
        files.extend(plan(TableName::Books, books, lengths.books, changed.books.iter().copied()));
        let now = summary.head.timestamp;
        files.push_back((Content::Ids { until: now }, Unread::Ids(Bucket::at(now), 0)));
        files.push_back((Content::Claims { until: now }, Unread::Claims(ClaimCursor::default())));
        files.push_back((Content::Window { until: now }, Unread::Window(0)));

        let is_needed = |(content, _): &(Content, F)| match *content {
            Content::Keys(ref rows) => rows.start < first_key,
            Content::Slice { table, until, .. } | Content::Changes { table, until, .. } => {
                layout.roll(table).mark < until
            }
            Content::Ids { until } | Content::Claims { until } | Content::Window { until } => {
                now <= until
            }
        };
        layout.files = layout.files.iter().filter(|it| is_needed(it)).cloned().collect();
        let since = previous.map(|it| (it.head().next_position(), it.head().timestamp));
        Self { layout, since: since.unwrap_or_default(), files, bytes: Vec::new() }
    }

    /// Reads the next piece of the ledger, which must still be pinned for this capture.
    pub fn step(&mut self, ledger: &Ledger) -> Progress {
        let (head, bytes) = (self.layout.summary.head, &mut self.bytes);
        assert!(ledger.pinned.contains(&head.height), "the ledger is pinned for this capture");
        let Some((content, unread)) = self.files.front_mut() else { return Progress::Done };
        let is_complete = match (content, unread) {
            (Content::Keys(_), Unread::Range(rows)) => {
                write_keys(ledger, rows.take(PIECE_ITEMS as usize), bytes);
                rows.start == rows.end
            }
            (&mut Content::Slice { table, .. }, Unread::Range(rows)) => {
                let piece = rows.take(table.piece_rows()).collect();
                write_rows(ledger, head.height, (table, piece), false, bytes);
                rows.start == rows.end
            }
            (&mut Content::Changes { table, .. }, Unread::Rows(rows)) => {
                let piece = rows.take(table.piece_rows()).collect();
                write_rows(ledger, head.height, (table, piece), true, bytes);
                rows.len() == 0
            }
            (Content::Ids { until }, Unread::Ids(bucket, row)) => {
                let run = next_ids(ledger, (bucket, row), self.since.0..head.next_position());
                *until = run.as_ref().map_or(*until, |(bucket, _)| Timestamp(bucket.end().0 - 1));
                codec::encode_into(&run, bytes);
                run.is_none()
            }
            (Content::Claims { until }, Unread::Claims(cursor)) => {
                let page =
                    ledger.references.page(cursor, self.since.1, head.timestamp, PIECE_ITEMS);
                *until = page.iter().map(|(term, _)| term.end).fold(*until, Ord::max);
                codec::encode_into(&Some(&page).filter(|it| !it.is_empty()), bytes);
                page.is_empty()
            }
            (Content::Window { until }, Unread::Window(cursor)) => {
                let page = ledger.books.window.page(
                    cursor,
                    self.since.1,
                    head.timestamp,
                    PIECE_ITEMS.into(),
                );
                *until = page.last().map_or(*until, |(term, _)| term.end);
                codec::encode_into(&Some(&page).filter(|it| !it.is_empty()), bytes);
                page.is_empty()
            }
            _ => unreachable!("they were made together"),
        };
        if !is_complete {
            return Progress::Advanced;
        }
        match std::mem::take(bytes) {
            // No ids, no claims, or no rows of the window.
            none if none == [0] => {
                self.files.pop_front().map_or(Progress::Done, |_| Progress::Advanced)
            }
            bytes => Progress::File(bytes),
        }
    }

    /// Names the file that the last step has completed.
    pub fn name_file(&mut self, name: F) {
        let (content, _) = self.files.pop_front().expect("a file is complete");
        self.layout.files.push((content, name));
    }

    /// Takes back the memory of a file that has been written. New memory costs more than filling it.
    pub fn reuse(&mut self, mut bytes: Vec<u8>) {
        bytes.clone_from(&self.bytes);
        self.bytes = bytes;
    }

    /// The layout, once it is [done](Progress::Done).
    pub fn layout(&self) -> &Layout<F> {
        assert!(self.files.is_empty(), "every file has a name");
        &self.layout
    }
}

impl<F: PartialEq> Layout<F> {
    /// Makes a file of keys or a slice again, from a ledger that has come at least this far. A slice
    /// is the same only if its rows have not changed, but then no later checkpoint may replace it.
    pub fn remake(&self, name: &F, ledger: &Ledger) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        match self.files.iter().find(|it| it.1 == *name)?.0.clone() {
            Content::Keys(rows) => write_keys(ledger, rows, &mut bytes),
            Content::Slice { table, rows, .. } => {
                write_rows(ledger, ledger.head().height, (table, rows.collect()), false, &mut bytes)
            }
            _ => return None,
        }
        Some(bytes)
    }
}

fn write_rows(
    ledger: &Ledger,
    height: Height,
    (table, rows): (TableName, Vec<RowNumber>),
    with_numbers: bool,
    bytes: &mut Vec<u8>,
) {
    let number = |row: RowNumber, bytes: &mut Vec<u8>| {
        if with_numbers {
            bytes.extend(row.to_le_bytes());
        }
    };
    match table {
        TableName::Accounts => {
            for (row, standing) in rows.chunks(128).flat_map(|it| ledger.standings(it, height)) {
                number(row, bytes);
                standing.write(bytes);
            }
        }
        TableName::Controls => {
            for row in rows {
                number(row, bytes);
                codec::encode_into(ledger.control(row, height), bytes);
            }
        }
        TableName::Holds => {
            for row in rows {
                number(row, bytes);
                codec::encode_into(ledger.hold(row, height), bytes);
            }
        }
        TableName::Books => {
            for row in rows {
                number(row, bytes);
                codec::encode_into(ledger.book_at(row, height), bytes);
            }
        }
    }
}

fn write_keys(ledger: &Ledger, rows: impl Iterator<Item = RowNumber>, bytes: &mut Vec<u8>) {
    rows.for_each(|row| bytes.extend(ledger.accounts.key(row)));
}

/// The next slices of a table, and those of its changed and new rows that lie outside them.
fn plan(
    table: TableName,
    roll: &mut Roll,
    len: RowNumber,
    changed: impl Iterator<Item = RowNumber>,
) -> Vec<(Content, Unread)> {
    let (new, until) = (roll.len..len, roll.mark.a_turn_later());
    let mut changed = Vec::from_iter(changed.filter(|&row| row < new.start));
    let slices = roll.advance(len, (changed.len() + new.len()) as RowNumber, table.file_rows());
    if slices.iter().map(|(rows, _)| rows.len()).sum::<usize>() == len as usize {
        changed.clear();
    } else {
        changed.sort_unstable();
        changed.extend(new);
    }
    for (rows, _) in &slices {
        let [start, end] =
            [rows.start, rows.end].map(|it| changed.partition_point(|&row| row < it));
        changed.drain(start..end);
    }
    let changes = changed.chunks(table.file_rows() as usize).map(Vec::from).map(|rows| {
        (
            Content::Changes { table, count: rows.len() as u32, until },
            Unread::Rows(rows.into_iter()),
        )
    });
    let slice = |(rows, until): (Range<_>, _)| {
        (Content::Slice { table, rows: rows.clone(), until }, Unread::Range(rows))
    };
    changes.chain(slices.into_iter().map(slice)).collect()
}

/// The next ids with these `positions`, from a row of a bucket on. The cursor moves past them.
fn next_ids(
    ledger: &Ledger,
    (current, next_row): (&mut Bucket, &mut RowNumber),
    positions: Range<Position>,
) -> Option<IdRun> {
    ledger.seen.buckets.range(*current..).find_map(|(&bucket, ids)| {
        let [first, end] = [positions.start, positions.end]
            .map(|position| ids.partition_point(|&(_, claimed_at)| claimed_at < position));
        let first = if bucket == *current { first.max(*next_row) } else { first };
        (*current, *next_row) = (bucket, end.min(first.saturating_add(PIECE_ITEMS)));
        let pack = |previous: &mut u64, (fingerprint, Position(position))| {
            Some(PackedId { fingerprint, gap: position - std::mem::replace(previous, position) })
        };
        let run: Vec<_> = (first..*next_row).map(|row| ids[row]).scan(0, pack).collect();
        (!run.is_empty()).then_some((bucket, run))
    })
}
