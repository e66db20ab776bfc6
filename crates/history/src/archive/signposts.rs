//! Signposts lead into an account's chain of movements near any date (A4).
//!
//! They are the accounts and positions of a sample of each cut's entries, sorted, in objects that span
//! 1, 32, 1,024 and 32,768 cuts. They are made from chunks alone, and only while nothing waits for
//! them. Whoever follows one checks it against the log, so a lost or spoiled one costs only time.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_protocol::{BlockResults, Cut, CutNumber, Height, Outcome, Position, Timestamp};
use tidewater_protocol::{Currency, WalletId};
use tidewater_storage::Error;
use tidewater_storage::disk::Caching;

use super::Archive;
use super::signpost_list::{Header, List, Signpost};
use crate::pieces::Reach;
use crate::{Chunk, FileId, History, Place, at_once};

/// So many lists are merged into one of the next level.
const MERGED: u64 = 32;
/// The longest span. At full cuts its list has 12 GB.
const MOST_CUTS: u64 = MERGED.pow(3);
/// Consecutive entries in one sample. A shorter one would read mostly what leads to it.
const SAMPLE_ENTRIES: u64 = 128;
/// So many samples are taken of a small cut, which may be all of it.
const LEAST_SAMPLES: u64 = 16;
/// Of a large one, one entry in so many is. That is also a reader's mean walk from a signpost.
const ENTRIES_PER_SAMPLED: u64 = 64;

/// The cuts of one list. Their count is a power of [`MERGED`], and divides the first's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Span {
    pub first: u64,
    pub count: u64,
}

impl Span {
    fn end(self) -> u64 {
        self.first + self.count
    }

    /// The fewest spans that make up the cuts from `first` to just before `end`.
    fn cover(first: u64, end: u64) -> impl Iterator<Item = Self> {
        let longest = move |first: u64| {
            let counts = std::iter::successors(Some(MOST_CUTS), |it| Some(it / MERGED));
            let mut spans = counts.take_while(|&it| it > 0).map(|count| Self { first, count });
            spans.find(|it| first.is_multiple_of(it.count) && it.end() <= end)
        };
        std::iter::successors(longest(first), move |span| longest(span.end()))
    }

    fn parts(self) -> impl DoubleEndedIterator<Item = Self> {
        let count = self.count / MERGED;
        let part = move |index| Self { first: self.first + index * count, count };
        (0..MERGED).map(part).filter(|it| it.count > 0)
    }
}

/// The earliest date and the latest timestamp, of the blocks that are dated before their timestamps (T2).
pub(super) type Setback = (Timestamp, Timestamp);

fn widest(setbacks: impl IntoIterator<Item = Setback>) -> Setback {
    let none = (Timestamp::NEVER, Timestamp(0));
    setbacks.into_iter().fold(none, |all, it| (all.0.min(it.0), all.1.max(it.1)))
}

fn setback_in(chunk: &Chunk, place: Place) -> Result<Setback, Error> {
    let heights = Vec::from_iter(chunk.heights().start().0..=chunk.heights().end().0);
    let blocks = each(&heights, place, |&height| chunk.results(Height(height)))?;
    Ok(widest(blocks.iter().filter_map(|it: &BlockResults| Some((it.date?, it.timestamp)))))
}

fn each<T: Sync, R: Send>(
    items: &[T],
    place: Place,
    read: impl Fn(&T) -> Result<R, Error> + Sync,
) -> Result<Vec<R>, Error> {
    match place {
        Place::Shelf => items.iter().map(read).collect(),
        Place::Archive | Place::Pieces => at_once(items, read),
    }
}

/// The signposts in one validator's archive.
pub struct Signposts {
    archive: Arc<Archive>,
    history: Arc<History>,
    /// The longest spans whose lists are known to be there.
    made: Mutex<BTreeMap<Span, Setback>>,
    /// Held for each wide round of a search, so that many clients make few more requests than one.
    wide_round: Mutex<()>,
}

impl Signposts {
    /// The archive is not asked for anything yet.
    pub fn new(archive: Arc<Archive>, history: Arc<History>) -> Self {
        Self { archive, history, made: Mutex::default(), wide_round: Mutex::default() }
    }

    /// Finds or makes the newest list that is lacking, and says whether any was. One thread calls this.
    pub fn step(&self) -> Result<bool, Error> {
        self.step_from(0)
    }

    fn step_from(&self, first: u64) -> Result<bool, Error> {
        let is_lacking = |span: &Span| !self.made.lock().contains_key(span);
        let mut next = Span::cover(first, self.history.table().count()).filter(is_lacking).last();
        while let Some(span) = next {
            let list = self.list(span)?;
            next = span.parts().rfind(is_lacking);
            let header = match list.header() {
                Err(Error::Damaged { .. }) if next.is_some() => continue,
                Err(Error::Damaged { .. }) if span.count == 1 => self.sample(span.first, &list)?,
                Err(Error::Damaged { .. }) => self.merge(span, &list)?,
                header => header?,
            };
            let mut made = self.made.lock();
            made.retain(|it, _| !(span.first..span.end()).contains(&it.first));
            made.insert(span, header.setback);
            return Ok(true);
        }
        Ok(false)
    }

    /// Whether it is known that, in the first `count` cuts, no block from `time` on is dated before it.
    pub fn dates_keep_to(&self, time: Timestamp, count: u64) -> bool {
        let keeps = |(date, timestamp): Setback| time <= date || timestamp < time;
        let mut end = 0;
        for (span, &setback) in self.made.lock().iter() {
            if std::mem::replace(&mut end, span.end()) != span.first || !keeps(setback) {
                return false;
            }
        }
        // The list of the newest cut may be on its way.
        let newest = || self.open(end).and_then(|(_, chunk, place)| setback_in(&chunk, place));
        count <= end || (count == end + 1 && newest().is_ok_and(keeps))
    }

    /// Searches ever later history for a movement of the account, from `start` on. Each item takes
    /// about four round trips, and may have found one.
    pub fn search(
        &self,
        (wallet, currency): (WalletId, Currency),
        start: Position,
    ) -> impl Iterator<Item = Option<Position>> {
        let (table, sought) = (self.history.table(), Signpost::new(wallet, currency, start));
        let first = table.by_position(start).ok().flatten().map_or(u64::MAX, |cut| cut.number.0);
        let mut spans = Span::cover(first.min(table.count()), table.count());
        // A busy account is in the first list, and should not pay for more.
        let widths = std::iter::successors(Some(1), |width| Some(MERGED.min(width * 8)));
        widths.map_while(move |width| {
            let turn = (width > 1).then(|| self.wide_round.try_lock()).flatten();
            let width = if turn.is_some() { width } else { 1 };
            let spans = Vec::from_iter(spans.by_ref().take(width as usize));
            let look = |&span: &Span| match self.list(span)?.for_a_client().first_from(sought) {
                Err(Error::Damaged { .. }) => Ok(None),
                found => found,
            };
            let found = at_once(&spans, look).ok().filter(|it| !it.is_empty())?;
            Some(found.into_iter().flatten().next())
        })
    }

    fn cut(&self, number: u64) -> Result<Cut, Error> {
        let cut = self.history.table().get(CutNumber(number))?;
        cut.ok_or_else(|| Error::Unavailable(format!("there is no cut {number} yet")))
    }

    fn list(&self, span: Span) -> Result<List<'_>, Error> {
        Ok(List::new(&self.archive, span, self.cut(span.end() - 1)?.chunk))
    }

    /// A failure is not noted for repair, whose own reviews find it.
    fn open(&self, number: u64) -> Result<(Cut, Chunk, Place), Error> {
        let (cut, shelf) = (self.cut(number)?, self.history.shelf());
        let id = FileId::chunk(&cut);
        // Through the cache, the kernel would read far beyond each sample.
        let (pages, place) = match shelf.has(id) {
            true => (shelf.pages(id, Caching::Bypassed), Place::Shelf),
            false if self.history.is_coded(id) => {
                (self.history.gatherer().pages(id, Reach::Near), Place::Pieces)
            }
            false => (self.archive.pages(id, Caching::Bypassed), Place::Archive),
        };
        Ok((cut, Chunk::open(pages)?, place))
    }

    fn sample(&self, number: u64, list: &List) -> Result<Header, Error> {
        let (cut, chunk, place) = self.open(number)?;
        let (first, end, length) = (cut.first_position.0, cut.next_position.0, SAMPLE_ENTRIES);
        let stride =
            (end - first).div_ceil(LEAST_SAMPLES).clamp(length, length * ENTRIES_PER_SAMPLED);
        // Nobody knows the chunk's hash in time to aim a flood of payments between the samples.
        let offset = u64::from_le_bytes(cut.chunk.0.as_chunks().0[0]) % (stride - length + 1);
        let starts = Vec::from_iter((first + offset..end).step_by(stride as usize));
        let read = |&start: &u64| signposts_in(&chunk, start, end.min(start + length));
        let mut signposts = each(&starts, place, read)?.concat();
        signposts.sort_unstable();
        let header = Header { count: signposts.len() as u64, setback: setback_in(&chunk, place)? };
        list.store(header, signposts.into_iter().map(Ok)).map(|()| header)
    }

    fn merge(&self, span: Span, list: &List) -> Result<Header, Error> {
        // One that has been lost meanwhile is made again.
        let forget = |part: Span| _ = self.made.lock().remove(&part);
        let mut parts = Vec::new();
        for part in span.parts() {
            let list = self.list(part)?;
            parts.push((list.header().inspect_err(|_| forget(part))?, list));
        }
        let count = parts.iter().map(|(header, _)| header.count).sum();
        let header = Header { count, setback: widest(parts.iter().map(|it| it.0.setback)) };
        let sources = parts.iter().map(|(header, list)| list.all(header.count));
        // An error comes first, and ends the upload.
        let merged = itertools::kmerge_by(sources, |a: &Result<_, _>, b: &Result<_, _>| {
            a.as_ref().ok() < b.as_ref().ok()
        });
        // The longest merge takes a quarter of an hour, and statements wait for the lists of new cuts.
        let merged = merged.zip(1u64..).map(|(signpost, count)| {
            while count.is_multiple_of(1 << 20) && self.step_from(span.end()).unwrap_or(false) {}
            signpost
        });
        list.store(header, merged).map(|()| header)
    }
}

/// Each account's last movement among these positions.
fn signposts_in(chunk: &Chunk, mut position: u64, end: u64) -> Result<Vec<Signpost>, Error> {
    let mut last = BTreeMap::new();
    while position < end {
        let run = chunk.run(Position(position), (end - position) as usize)?;
        for index in (0..run.count()).filter(|&it| run.entry(it).outcome == Outcome::Applied) {
            for leg in run.transfer(index).legs() {
                let at = run.entry(index).position;
                last.extend([leg.from, leg.to].map(|wallet| ((wallet, leg.currency), at)));
            }
        }
        position += run.count() as u64;
    }
    Ok(last
        .into_iter()
        .map(|((wallet, currency), at)| Signpost::new(wallet, currency, at))
        .collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a4_ten_years_are_about_a_thousand_lists_from_any_cut_on() {
        for first in [0, 1, 33, 1_025, 17_000_001, 31_999_999] {
            let spans = Vec::from_iter(Span::cover(first, 32_000_000));
            assert!(spans.len() < 1_100, "{}", spans.len());
            assert_eq!((spans[0].first, spans[spans.len() - 1].end()), (first, 32_000_000));
            assert!(spans.is_sorted_by(|a, b| a.end() == b.first));
        }
    }
}
