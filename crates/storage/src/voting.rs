//! The voting log: what ordering must remember before a signature leaves (rule S5).
//!
//! It has files of its own, so a vote never queues behind batches, and it may use the space
//! that the segment log must leave free. As with segments, a new file overwrites one that was pruned.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_protocol::{Epoch, Height};

use crate::Error;
use crate::record::{Key, Kind, Record};
use crate::record_file::{RecordFile, RecordWriter};
use crate::scan::Scan;
use crate::volume::{Spare, Volume};

const FILE_PREFIX: &str = "votes-";

/// Something that ordering wants back after a restart.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VotingEntry {
    /// The epoch in which it was written, outside which it means nothing.
    pub epoch: Epoch,
    /// The entry is needed until a block of this height is durably committed.
    pub keep_until: Height,
    /// Ordering's own bytes.
    pub body: Vec<u8>,
}

/// What the voting log held when it was opened.
#[derive(Debug, Default)]
pub struct VotingHistory {
    /// Oldest first. Some may be past the height that they were needed until.
    pub entries: Vec<VotingEntry>,
    /// How many places failed their checksum. Entries there are missing from the list.
    pub damaged: usize,
}

/// The one writer of the voting log, from [`Store::open_voting_log`](crate::Store::open_voting_log).
pub struct VotingLog {
    volume: Volume,
    file_bytes: u64,
    /// Oldest first.
    files: VecDeque<FileSummary>,
    /// Writes the last of `files`, unless that is full or from before the restart.
    writer: Option<RecordWriter>,
    spare: Option<Spare>,
    end: VotesEnd,
}

/// The file that this process has last begun, and how much of it is synced. The rest may be left from an
/// older one.
pub(crate) type VotesEnd = Arc<Mutex<Option<(u64, u64)>>>;

struct FileSummary {
    number: u64,
    /// The highest of its entries', or `None` while it has no entries.
    keep_until: Option<Height>,
}

fn file_name(number: u64) -> String {
    format!("{FILE_PREFIX}{number:010}")
}

impl VotingLog {
    pub(crate) fn open(
        volume: Volume,
        file_bytes: u64,
        end: VotesEnd,
    ) -> Result<(Self, VotingHistory), Error> {
        let numbers = volume.list_numbered(FILE_PREFIX)?;
        let mut history = VotingHistory::default();
        let mut files = VecDeque::new();
        for number in &numbers {
            let Some(file) = volume.open(&file_name(*number))? else { continue };
            let earlier = history.entries.len();
            let is_last = Some(number) == numbers.last();
            let bytes =
                if is_last { file.read_up_to_a_tear() } else { file.read_all_but_bad_sectors() }?;
            if is_last {
                file.cut(bytes.len() as u64)?;
            }
            history.add(&file, &bytes);
            let heights = history.entries[earlier..].iter().map(|entry| entry.keep_until);
            files.push_back(FileSummary { number: *number, keep_until: heights.max() });
        }
        Ok((Self { volume, file_bytes, files, writer: None, spare: None, end }, history))
    }

    /// Makes `entries` durable with one sync. After [`Error::Full`] none of them is stored.
    pub fn append(&mut self, entries: Vec<VotingEntry>) -> Result<(), Error> {
        let keep_until = entries.iter().map(|entry| entry.keep_until).max();
        let to_record = |entry: VotingEntry| {
            Record::new(Key::in_epoch(Kind::Vote, entry.keep_until, entry.epoch), entry.body)
        };
        let records: Vec<_> = entries.into_iter().map(to_record).collect();
        let writer = self.writer_with_room()?;
        writer.append(&Vec::from_iter(&records))?;
        writer.sync()?;
        let size_bytes = writer.size_bytes();
        let summary = self.files.back_mut().expect("the writer's file is listed");
        *self.end.lock() = Some((summary.number, size_bytes));
        summary.keep_until = summary.keep_until.max(keep_until);
        Ok(())
    }

    /// Leaves only `entries`, for an operator who gives up what was signed.
    pub fn replace(&mut self, entries: Vec<VotingEntry>) -> Result<(), Error> {
        let count = self.files.len();
        self.writer.take().map_or(Ok(()), RecordWriter::finish)?;
        self.append(entries)?;
        self.files.drain(..count).try_for_each(|it| self.volume.remove(&file_name(it.number)))?;
        self.volume.sync_names()
    }

    /// Removes the oldest files, as far as `committed` makes them needless.
    ///
    /// That commit must be durable. The newest entry is kept whatever its height.
    pub fn prune(&mut self, committed: Height) -> Result<(), Error> {
        let newest = self.files.iter().rposition(|file| file.keep_until.is_some());
        for _ in 0..newest.unwrap_or(0) {
            let oldest = &self.files[0];
            if oldest.keep_until > Some(committed) {
                break;
            }
            let name = file_name(oldest.number);
            match if self.spare.is_none() { self.volume.set_aside(&name)? } else { None } {
                None => self.volume.remove(&name)?,
                spare => self.spare = spare,
            }
            self.files.pop_front();
        }
        Ok(())
    }

    fn writer_with_room(&mut self) -> Result<&mut RecordWriter, Error> {
        let writer = match self.writer.take() {
            Some(writer) if writer.size_bytes() < self.file_bytes => writer,
            full => {
                full.map_or(Ok(()), RecordWriter::finish)?;
                let number = self.files.back().map_or(0, |last| last.number + 1);
                *self.end.lock() = Some((number, 0));
                let writer = self.volume.create_in(self.spare.take(), &file_name(number))?;
                self.files.push_back(FileSummary { number, keep_until: None });
                writer
            }
        };
        Ok(self.writer.insert(writer))
    }
}

impl VotingHistory {
    /// Changes nothing, so the log may be written meanwhile.
    pub(crate) fn peek(volume: &Volume, end: &VotesEnd) -> Result<Self, Error> {
        let mut history = Self::default();
        for number in volume.list_numbered(FILE_PREFIX)? {
            let end = end.lock().filter(|it| it.0 == number).map_or(u64::MAX, |it| it.1);
            let Some(file) = volume.open(&file_name(number))? else { continue };
            history.add(&file, &file.read_start_but_bad_sectors(end)?);
        }
        Ok(history)
    }

    fn add(&mut self, file: &RecordFile, bytes: &[u8]) {
        let scan = Scan::of(file.seal(), bytes);
        self.damaged += scan.gaps.len();
        for found in scan.records {
            let (keep_until, epoch) = (Height(found.header.key.number()), found.header.key.epoch());
            match found.body {
                Some(body) => {
                    self.entries.push(VotingEntry { epoch, keep_until, body: body.to_vec() })
                }
                None => self.damaged += 1,
            }
        }
    }
}
