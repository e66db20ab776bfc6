//! Reading a chunk of which only pieces are left (W19).
//!
//! Readers say which pages they lack. A driver turns that into requests, and hands in the answers.
//! Slices are grouped by the root that they claim, and 20 under one root are decoded. All honest members
//! have the same root. So if a decoded page fails against the chunk's hash, all who sent it have lied.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lru::LruCache;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tidewater_protocol::{CutNumber, PIECE_COUNT, PIECES_NEEDED, PieceSet, ValidatorIndex};

use super::code::{column_of, piece_at};
use super::holders::{Holders, Standing};
use super::want::{Group, Want};
use super::{PAGE, ROW_BYTES, Slice, SliceRequest, Stripe, decode};
use crate::{FileId, PAGE_BYTES, Pages, Source};

/// 40 MB.
const HELD_PAGES: NonZeroUsize = NonZeroUsize::new(10_240).unwrap();
/// Of each level, so many rows are sought at once: 20 MB. Whoever needs more says so again.
const WANTED_ROWS: usize = 256;
/// A stripe is forgotten unless a reader asks for it again within this time.
const MEMORY: Duration = Duration::from_secs(5);
/// Within that time, one chunk's readers wait so long for single pages, and then ask for whole rows.
/// That takes many more bytes, but half as many round trips, and no one member can delay it.
const TIME_FOR_PLAIN_PAGES: Duration = Duration::from_millis(800);

/// How far beyond its own bytes a read fetches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// As little as it can, for a look-up.
    Near,
    /// About a megabyte, for one who reads in order.
    Ahead,
    /// About five, for repair. Such a read never waits: it fails, and works once its bytes have come.
    Whole,
}

/// Where readers of coded chunks meet the validator's peers. For use on any thread.
#[derive(Default)]
pub struct Gatherer {
    state: Mutex<State>,
    has_news: Condvar,
    has_pages: Condvar,
}

#[derive(Default)]
struct State {
    holders: Holders,
    /// The oldest first.
    wants: Vec<Want>,
    pages: HeldPages,
    /// For each chunk, since when its readers have waited how long for plain pages.
    waits: BTreeMap<CutNumber, (Duration, Duration)>,
    patience: Duration,
    /// Whether a read has waited in vain since a page last came. Then no other waits.
    are_silent: bool,
    has_news: bool,
}

/// By cut and number. They have not been checked.
struct HeldPages(LruCache<(CutNumber, u64), Page>);

struct Page {
    bytes: Box<[u8]>,
    senders: Arc<BTreeSet<usize>>,
}

impl Default for HeldPages {
    fn default() -> Self {
        Self(LruCache::sparse(HELD_PAGES))
    }
}

impl HeldPages {
    fn put(&mut self, chunk: FileId, offset: u64, bytes: &[u8], senders: BTreeSet<usize>) {
        let senders = Arc::new(senders);
        for (number, page) in (offset / PAGE_BYTES..).zip(bytes.chunks(PAGE)) {
            self.0
                .put((chunk.number, number), Page { bytes: page.into(), senders: senders.clone() });
        }
    }
}

impl Gatherer {
    /// Says which pieces each member of the newest committee was dealt, as far as that is known.
    pub fn set_deal(&self, deal: &[PieceSet]) {
        let mut state = self.state.lock();
        if !state.holders.members.iter().map(|it| &it.dealt).eq(deal) {
            state.holders.deal(deal);
            (state.wants, state.pages) = Default::default();
            self.has_pages.notify_all();
        }
    }

    /// How long a read waits for its next page. At first it does not, and has to be made again.
    pub fn set_patience(&self, patience: Duration) {
        self.state.lock().patience = patience;
    }

    /// A chunk, as the members' pieces give it.
    pub fn pages(self: &Arc<Self>, chunk: FileId, reach: Reach) -> Pages {
        Pages::new(chunk, Gathered { gatherer: self.clone(), chunk, reach })
    }

    /// Waits until [`Self::take_requests`] may have something new, or for `patience` at most.
    pub fn wait_for_news(&self, patience: Duration) {
        self.has_news.wait_while_for(&mut self.state.lock(), |it| !it.has_news, patience);
    }

    /// What to ask of whom. Call it at least ten times a second. `now` is by any clock that never goes back.
    pub fn take_requests(&self, now: Duration) -> Vec<(ValidatorIndex, SliceRequest)> {
        let State { holders, wants, waits, has_news, .. } = &mut *self.state.lock();
        let elapsed = now.saturating_sub(holders.now);
        let waiting = holders.members.iter().filter_map(|it| it.lanes[0].owed.as_ref());
        for cut in BTreeSet::from_iter(waiting.map(|it| it.request.stripe.chunk.number)) {
            waits.entry(cut).or_insert((now, Duration::ZERO)).1 += elapsed;
        }
        waits.retain(|_, (since, _)| now < *since + MEMORY);
        wants.retain_mut(|want| now < *want.until.get_or_insert(now + MEMORY));
        holders.tick(now);
        let mut requests = Vec::new();
        for want in wants {
            let waited = waits.get(&want.stripe.chunk.number).map(|it| it.1);
            want.plain.take_if(|_| waited >= Some(TIME_FOR_PLAIN_PAGES));
            want.ask(holders, &mut requests);
        }
        *has_news = false;
        requests
    }

    /// Takes a member's answer. If that completes a stripe, this thread decodes it.
    pub fn deliver(&self, member: ValidatorIndex, request: SliceRequest, mut slices: Vec<Slice>) {
        let (member, stripe, lane) = (member.as_usize(), request.stripe, request.lane());
        slices.truncate(request.most_slices());
        slices.retain(|it| request.pieces.contains(it.piece) && it.is_of(stripe));
        let given = PieceSet::from_iter(slices.iter().map(|it| it.piece));

        let mut state = self.state.lock();
        let Some(holder) = state.holders.members.get_mut(member) else { return };
        if let Some(owed) = holder.lanes[lane].owed.as_mut().filter(|it| it.request == request) {
            let dealt = request.pieces.iter().filter(|&it| holder.dealt.contains(it));
            owed.outcome = Some(given.len() >= dealt.count().min(request.most_slices()));
        }
        state.has_news = true;
        self.has_news.notify_all();
        if let Some(group) = state.take_in(member, request, slices) {
            let bytes = MutexGuard::unlocked(&mut state, || decode(stripe, &group.slices));
            // The senders' numbers mean nothing if the deal has changed meanwhile.
            let is_ours = |it: &mut Want| it.stripe == stripe && it.is_being_decoded;
            if state.wants.extract_if(.., is_ours).count() > 0 {
                state.pages.put(stripe.chunk, stripe.range().start, &bytes, group.senders);
                state.are_silent = false;
            }
        }
        self.has_pages.notify_all();
    }
}

impl State {
    /// Gives the group that these slices have completed.
    fn take_in(
        &mut self,
        member: usize,
        request: SliceRequest,
        slices: Vec<Slice>,
    ) -> Option<Group> {
        let (Self { holders, wants, pages, .. }, stripe) = (self, request.stripe);
        let index = wants.iter().position(|it| it.stripe == stripe && !it.is_being_decoded)?;
        let (want, dealt) = (&mut wants[index], holders.members[member].dealt);
        let is_heard = holders.standing(member, request.lane()) != Standing::Banned;
        for Slice { piece, root, pages: bytes, .. } in slices.into_iter().filter(|_| is_heard) {
            // Liars can make up any number of pieces that they were not dealt.
            let has_room = dealt.contains(piece) || want.given.len() < 2 * PIECE_COUNT;
            if !has_room || !want.given.insert((member, piece)) {
                continue;
            }
            if want.plain.as_mut().is_some_and(|it| it.remove(&piece)) {
                let offset = stripe.range().start + (column_of(stripe.chunk, piece) * PAGE) as u64;
                pages.put(stripe.chunk, offset, &bytes, [member].into());
            }
            let group = want.groups.entry(root).or_default();
            group.slices.insert(piece, bytes);
            group.senders.insert(member);
            if group.slices.len() == PIECES_NEEDED {
                let group = want.groups.remove(&root);
                let dissenters = want.groups.values().flat_map(|it| &it.senders);
                dissenters.for_each(|&it| holders.on_dissent(it));
                (want.plain, want.is_being_decoded) = (None, true);
                return group;
            }
        }
        if want.plain.as_ref().is_some_and(BTreeSet::is_empty) {
            wants.remove(index);
        }
        None
    }

    /// Has a page sought, within a stripe of this level, or by itself.
    fn want(&mut self, chunk: FileId, page: u64, level: Option<u32>) {
        let (row, column) = (page / PIECES_NEEDED as u64, page as usize % PIECES_NEEDED);
        let is_alone = level.is_none() && !self.are_silent;
        let level = level.unwrap_or(0);
        let stripe = Stripe { chunk, level, index: (row >> level) as u32 };
        let alike = self.wants.iter().map(|it| it.stripe).filter(|it| it.level == level);
        if alike.clone().all(|it| it != stripe)
            && alike.map(Stripe::slice_bytes).sum::<usize>() < WANTED_ROWS * PAGE
        {
            self.wants.push(Want::new(stripe));
        }
        let Some(want) = self.wants.iter_mut().find(|it| it.stripe == stripe) else { return };
        want.until = None;
        self.has_news |= match &mut want.plain {
            Some(pieces) if is_alone => pieces.insert(piece_at(chunk, column)),
            plain => plain.take().is_some(),
        };
    }
}

struct Gathered {
    gatherer: Arc<Gatherer>,
    chunk: FileId,
    reach: Reach,
}

impl Gathered {
    /// Of the stripes that serve a read of this size. `None` stands for single pages.
    fn level(&self, size_bytes: u64) -> Option<u32> {
        match self.reach {
            Reach::Near if size_bytes <= ROW_BYTES / 2 => None,
            Reach::Near if size_bytes <= ROW_BYTES * 2 => Some(0),
            Reach::Near | Reach::Ahead => Some(Stripe::STORED_LEVEL),
            Reach::Whole => Some(Stripe::MAX_LEVEL),
        }
    }
}

impl Source for Gathered {
    fn expect(&self, range: Range<u64>) {
        // Long stripes could take all the room, and leave none for their hashes.
        let level @ (None | Some(0)) = self.level(range.end - range.start) else { return };
        let mut state = self.gatherer.state.lock();
        for number in range.start / PAGE_BYTES..range.end / PAGE_BYTES {
            if !state.pages.0.contains(&(self.chunk.number, number)) {
                state.want(self.chunk, number, level);
            }
        }
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let (Self { gatherer, chunk, reach }, size_bytes) = (self, range.end - range.start);
        let level = self.level(size_bytes);
        let pages = range.start / PAGE_BYTES..range.end / PAGE_BYTES;
        let (mut state, mut found) = (gatherer.state.lock(), BTreeMap::new());
        if state.holders.members.is_empty() {
            return Err(io::Error::other("history is not coded"));
        }
        loop {
            // A long read takes its pages as they come, or the last could push out the first.
            let count = found.len();
            let mut has_nothing_new = |state: &mut State| {
                let mut wanted = None;
                for number in pages.clone() {
                    let unit = level.map_or(number, |it| (number / PIECES_NEEDED as u64) >> it);
                    match state.pages.0.get(&(chunk.number, number)) {
                        _ if found.contains_key(&number) => {}
                        Some(page) => _ = found.insert(number, page.bytes.clone()),
                        None if wanted.replace(unit) == Some(unit) => {}
                        None => state.want(*chunk, number, level),
                    }
                }
                if state.has_news {
                    gatherer.has_news.notify_all();
                }
                found.len() == count
            };
            let patience = state.patience;
            if patience.is_zero() || state.are_silent || *reach == Reach::Whole {
                has_nothing_new(&mut state);
            } else if gatherer
                .has_pages
                .wait_while_for(&mut state, has_nothing_new, patience)
                .timed_out()
            {
                state.are_silent = true;
            }
            if found.len() * PAGE == size_bytes as usize {
                break;
            } else if found.len() == count {
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
        if *reach == Reach::Whole && size_bytes > ROW_BYTES {
            // Repair reads them once, so they must not push out those that it has yet to read.
            pages.for_each(|number| _ = state.pages.0.demote(&(chunk.number, number)));
        }
        drop(state);
        Ok(Vec::from_iter(found.into_values()).concat().into())
    }

    fn reject(&self, offset: u64, bytes: &[u8]) -> bool {
        let State { holders, pages: HeldPages(pages), wants, .. } =
            &mut *self.gatherer.state.lock();
        // Another reader may have been first.
        let page = pages.peek(&(self.chunk.number, offset / PAGE_BYTES));
        if let Some(liars) = page.filter(|it| *it.bytes == *bytes).map(|it| it.senders.clone()) {
            tracing::warn!(file = self.chunk.name(), ?liars, "members have sent false pieces");
            liars.iter().for_each(|&it| holders.ban(it));
            let theirs = pages.iter().filter(|it| it.1.senders.is_subset(&liars));
            Vec::from_iter(theirs.map(|it| *it.0)).iter().for_each(|key| _ = pages.pop(key));
            wants.iter_mut().for_each(|it| it.groups.retain(|_, it| !it.senders.is_subset(&liars)));
        }
        true
    }
}
