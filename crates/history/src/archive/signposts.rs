//! Signposts give the positions of any account's movements, near any date (A4).
//!
//! They are sorted lists that span 1, 20, 400 or 8,000 cuts. A longer list replaces its parts, so they
//! add about 2% to the archive. Statements still follow the log's own links, and signposts only say where
//! to begin and what to fetch ahead. So a lost or spoiled one costs only time.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ledger::BookNumber;
use tidewater_protocol::{Currency, Cut, CutNumber, Height, Position, Timestamp, WalletId};
use tidewater_storage::Error;
use tidewater_storage::disk::Caching;

use super::Archive;
use super::signpost_list::{Get, List, Summary};
use crate::movements::{Setback, Signpost, hash_of, hash_of_book, widest};
use crate::{Chunk, FileId, History, Movements, sorting};

/// So many lists are merged into one of the next level.
const MERGED: u64 = 20;
/// The longest span. At full cuts its list has 40 GB, which is half of what one upload can have.
const MOST_CUTS: u64 = MERGED.pow(3);
/// So many lists are searched at once.
const WIDTH: usize = 32;
/// So many entries are fetched ahead at once. Each takes about 60 kB.
const MOST_AHEAD: usize = 128;
/// A step that the archive has failed reads the dates in so many local chunks. A stop waits for that.
const DATED_PER_STEP: usize = 16;
/// A client's read does so with this many, since the newest cut's list may be on its way.
const DATED_PER_READ: usize = 2;

type Account = (WalletId, Currency);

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

/// The signposts in one validator's archive.
pub struct Signposts {
    archive: Arc<Archive>,
    history: Arc<History>,
    /// The lists that are known to be there. No two overlap.
    made: Mutex<BTreeMap<Span, Summary>>,
    /// Those of cuts without a list, as read from their local chunks.
    setbacks: Mutex<BTreeMap<u64, Setback>>,
}

impl Signposts {
    /// The archive is not asked for anything yet.
    pub fn new(archive: Arc<Archive>, history: Arc<History>) -> Self {
        Self { archive, history, made: Mutex::default(), setbacks: Mutex::default() }
    }

    /// Finds or makes the newest list that is lacking, and says whether any was. One thread calls this.
    pub fn step(&self) -> Result<bool, Error> {
        self.step_from(0).inspect_err(|_| {
            self.setbacks_of(0..self.history.table().count(), DATED_PER_STEP);
        })
    }

    fn step_from(&self, first: u64) -> Result<bool, Error> {
        let is_lacking = |span: &Span| !self.made.lock().contains_key(span);
        let mut next = Span::cover(first, self.history.table().count()).filter(is_lacking).last();
        while let Some(span) = next {
            let (list, last) = (List::new(&self.archive, span), self.cut(span.end() - 1)?);
            next = span.parts().rfind(is_lacking);
            let fresh = (span.count == 1).then(|| self.history.take_movements(&last)).flatten();
            let found = if fresh.is_some() { None } else { list.summary(last.chunk)? };
            let summary = match found {
                Some(summary) => summary,
                None if next.is_some() => continue,
                None if span.count == 1 => self.index(&list, last, fresh)?,
                None => self.merge(&list, last, span)?,
            };
            let mut made = self.made.lock();
            let inside = Span { count: 0, ..span }..Span { first: span.end(), count: 0 };
            let parts = Vec::from_iter(made.extract_if(inside, |_, _| true));
            made.insert(span, summary);
            drop(made);
            self.setbacks.lock().retain(|number, _| !(span.first..span.end()).contains(number));
            parts.into_iter().try_for_each(|(part, _)| List::new(&self.archive, part).empty())?;
            return Ok(true);
        }
        Ok(false)
    }

    /// Whether, in the first `count` cuts, no block from `time` on is dated before it, if that is known.
    pub fn dates_keep_to(&self, time: Timestamp, count: u64) -> Option<bool> {
        let keeps = |(date, timestamp): Setback| time <= date || timestamp < time;
        let first = self.history.table().by_time(time).ok()?.map_or(count, |cut| cut.number.0);
        Some(self.setbacks_of(first..count, DATED_PER_READ)?.into_iter().all(keeps))
    }

    /// The setbacks of these cuts: from their lists, or else from local chunks, of which it reads
    /// only so many. So an archive that is away hides nothing that the data folder shows.
    fn setbacks_of(
        &self,
        Range { start, mut end }: Range<u64>,
        mut reads: usize,
    ) -> Option<Vec<Setback>> {
        let mut setbacks = Vec::new();
        while start < end {
            let made = self.made.lock();
            let before = made.range(..Span { first: end, count: 0 }).next_back();
            let listed = before.filter(|it| end <= it.0.end()).map(|it| (it.0.first, it.1.setback));
            drop(made);
            let local = || {
                let known = self.setbacks.lock().get(&(end - 1)).copied();
                let setback = known.or_else(|| {
                    reads = reads.checked_sub(1)?;
                    self.local_setback(end - 1).ok()
                })?;
                self.setbacks.lock().insert(end - 1, setback);
                Some((end - 1, setback))
            };
            let (first, setback) = listed.or_else(local)?;
            setbacks.push(setback);
            end = first;
        }
        Some(setbacks)
    }

    /// Searches ever later history for a movement of the account, from `start` on. Each item takes
    /// about four round trips, and may have found one.
    pub fn search(
        &self,
        account: Account,
        start: Position,
    ) -> impl Iterator<Item = Option<Position>> {
        let cut = self.history.table().by_position(start).ok().flatten();
        let mut first = cut.map_or(u64::MAX, |cut| cut.number.0);
        std::iter::from_fn(move || {
            let made = self.made.lock();
            let later = made.iter().skip_while(|(span, _)| span.end() <= first).take(WIDTH);
            let lists = Vec::from_iter(later.map(|(span, summary)| (*span, *summary)));
            drop(made);
            let (found, (last, _)) = self.find(
                lists,
                hash_of(account),
                start..=Position(u64::MAX),
                (false, 1),
                &|| true,
            )?;
            first = last.end();
            Some(found.first().copied())
        })
    }

    /// Goes ahead of one who reads `count` of the account's movements, newest first, and fetches those
    /// together that are only in the archive. Tell it each position. It answers as `has_time` does.
    pub fn guide(
        &self,
        account: Account,
        mut count: usize,
        has_time: impl Fn() -> bool,
    ) -> impl FnMut(Position) -> bool {
        let mut fetched_from = Position(u64::MAX);
        move |position| {
            if position < fetched_from && has_time() {
                fetched_from = self.fetch_ahead(
                    hash_of(account),
                    position,
                    count,
                    &has_time,
                    Chunk::rehearse_receipt,
                );
            }
            count = count.saturating_sub(1);
            has_time()
        }
    }

    /// The same for one who reads a book back to the entry numbered `start`. Tell it each position that the book
    /// leads to, and in about how many cuts the rest lies.
    pub fn guide_to_book(&self, book: BookNumber, start: u64) -> impl FnMut(Position, usize) {
        let mut fetched_from = Position(u64::MAX);
        move |position, cuts| {
            if position < fetched_from {
                let read = |chunk: &Chunk, _| chunk.rehearse_book(book, start);
                fetched_from = self.fetch_ahead(hash_of_book(book), position, cuts, &|| true, read);
            }
        }
    }

    /// Fetches what `read` needs at the next `count` signposts. Says how far back it has come.
    fn fetch_ahead(
        &self,
        account: u64,
        position: Position,
        count: usize,
        has_time: &dyn Fn() -> bool,
        read: impl Fn(&Chunk, Position) -> Result<(), Error> + Sync,
    ) -> Position {
        let (history, count) = (&self.history, count.min(MOST_AHEAD));
        let Ok(Some(cut)) = history.table().by_position(position) else { return position };
        if history.shelf().has(FileId::chunk(&cut)) || count < 2 {
            return cut.first_position;
        }
        let made = self.made.lock();
        let earlier = made.range(..Span { first: cut.number.next().0, count: 0 }).rev().take(WIDTH);
        let lists = Vec::from_iter(earlier.map(|(span, summary)| (*span, *summary)));
        drop(made);
        let found = self.find(lists, account, Position(0)..=position, (true, count), has_time);
        let Some((found, (_, oldest))) = found else { return cut.first_position };
        match history.fetch_together(&found, has_time, read) {
            fetched if fetched == found.len() && fetched < count => oldest.start,
            0 => position,
            fetched => found[fetched - 1],
        }
    }

    /// Looks in all of `lists` at once, or in the first while too many others do so. It also gives
    /// the last that it looked in. It finds nothing once the time is up.
    fn find(
        &self,
        mut lists: Vec<(Span, Summary)>,
        account: u64,
        positions: RangeInclusive<Position>,
        way @ (_, limit): (bool, usize),
        has_time: &dyn Fn() -> bool,
    ) -> Option<(Vec<Position>, (Span, Summary))> {
        let [start, end] =
            [positions.start(), positions.end()].map(|it| Signpost::new(account, *it));
        let look = |&(span, summary): &_, get: Get| {
            List::new(&self.archive, span).find((summary, get), &(start..=end), way)
        };
        let prefetched = &self.archive.prefetched;
        let mut unread = lists.clone();
        let had_turn = prefetched.rehearse(has_time, |it| {
            unread.retain(|list| look(list, &|name, range| it.read(name, range)).is_none());
        });
        if !has_time() {
            return None;
        }
        lists.truncate(if had_turn { WIDTH } else { 1 });
        let get: Get = &|name, range| prefetched.read(name, range);
        let found = lists.iter().filter_map(|list| look(list, get)).flatten().take(limit);
        Some((found.collect(), *lists.last()?))
    }

    fn cut(&self, number: u64) -> Result<Cut, Error> {
        let cut = self.history.table().get(CutNumber(number))?;
        cut.ok_or_else(|| Error::Unavailable(format!("there is no cut {number} yet")))
    }

    fn local_setback(&self, number: u64) -> Result<Setback, Error> {
        let cut = self.cut(number)?;
        let chunk =
            Chunk::open(self.history.shelf().pages(FileId::chunk(&cut), Caching::Bypassed))?;
        let mut dates = Movements::new(cut.first_position);
        for height in cut.first_height.0..=cut.last_height.0 {
            dates.add_block(&chunk.results(Height(height))?);
        }
        Ok(dates.setback)
    }

    fn index(&self, list: &List, cut: Cut, fresh: Option<Movements>) -> Result<Summary, Error> {
        let read =
            || Movements::read(&*self.history.in_order(FileId::chunk(&cut))?, cut.first_position);
        let mut movements = fresh.map_or_else(read, Ok)?;
        let summary = Summary { blocks: 0, start: movements.start, setback: movements.setback };
        list.store((summary, cut.chunk), movements.sorted().map(Ok))
    }

    fn merge(&self, list: &List, last: Cut, span: Span) -> Result<Summary, Error> {
        let open = |part| (part, List::new(&self.archive, part), self.made.lock()[&part]);
        let (parts, failure) = (Vec::from_iter(span.parts().map(open)), std::cell::Cell::new(None));
        let setback = widest(parts.iter().map(|(.., it)| it.setback));
        let sources = parts.iter().map(|(part, list, summary)| {
            let note = |error| {
                // One that has been lost or spoiled is made again.
                if matches!(error, Error::Damaged { .. }) && list.empty().is_ok() {
                    self.made.lock().remove(part);
                }
                failure.set(Some(Box::new(error)));
            };
            list.all(*summary)
                .map_while(move |block| block.map_err(note).ok())
                .map(|block| block.into_iter().map(|it| it.0).collect())
        });
        // The longest merge takes an hour, and statements wait for the lists of new cuts.
        let merged = sorting::merge(sources, |it: &Signpost| it.account()).zip(1u64..).map(
            |(signpost, count)| {
                while count.is_multiple_of(1 << 20) && self.step_from(span.end()).unwrap_or(false) {
                }
                Some(signpost)
            },
        );
        let checked =
            merged.chain([None]).filter_map(|it| failure.take().map(|it| Err(*it)).or(it.map(Ok)));
        list.store((Summary { setback, ..parts[0].2 }, last.chunk), checked)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a4_ten_years_are_about_four_thousand_lists_from_any_cut_on() {
        for first in [0, 1, 33, 1_025, 17_000_001, 31_999_999] {
            let spans = Vec::from_iter(Span::cover(first, 32_000_000));
            assert!(spans.len() < 4_100, "{}", spans.len());
            assert_eq!((spans[0].first, spans[spans.len() - 1].end()), (first, 32_000_000));
            assert!(spans.is_sorted_by(|a, b| a.end() == b.first));
        }
    }
}
