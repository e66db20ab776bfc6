//! Whom to ask for one stripe: first the holder of each page, then enough for a decoding, and at last
//! everyone for anything.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_protocol::{Digest, PIECE_COUNT, PIECES_NEEDED, PieceSet, ValidatorIndex};

use super::holders::{Holders, Owed, Standing};
use super::{SliceRequest, Stripe};

/// A single row is asked of so many more pieces than it needs. Then 33 liars who stall in turn can
/// make a client wait only five times.
const SPARE_PIECES: usize = 5;

pub(super) type Requests = Vec<(ValidatorIndex, SliceRequest)>;

/// The slices that have come under one root.
#[derive(Default)]
pub(super) struct Group {
    pub slices: BTreeMap<u8, Vec<u8>>,
    pub senders: BTreeSet<usize>,
}

pub(super) struct Want {
    pub stripe: Stripe,
    /// The pieces whose plain pages are lacking, unless the whole stripe is to be decoded.
    pub plain: Option<BTreeSet<u8>>,
    /// It is forgotten then. `None` if a reader has asked for it since the last tick.
    pub until: Option<Duration>,
    pub groups: BTreeMap<Digest, Group>,
    /// Each sender and piece that has come.
    pub given: BTreeSet<(usize, u8)>,
    pub is_being_decoded: bool,
    /// What each member has been asked for in this round, and when the last was.
    asked: BTreeMap<usize, PieceSet>,
    asked_at: Duration,
    /// Whether a whole round has failed. Members may hold pieces of earlier deals.
    takes_any: bool,
}

impl Want {
    pub fn new(stripe: Stripe) -> Self {
        let (until, groups, given, is_being_decoded, asked, asked_at, takes_any) =
            Default::default();
        let plain = Some(BTreeSet::new());
        Self { stripe, plain, until, groups, given, is_being_decoded, asked, asked_at, takes_any }
    }

    fn request(&self, pieces: impl IntoIterator<Item = u8>) -> SliceRequest {
        SliceRequest { stripe: self.stripe, pieces: pieces.into_iter().collect() }
    }

    fn lane(&self) -> usize {
        self.request([]).lane()
    }

    pub fn ask(&mut self, holders: &mut Holders, requests: &mut Requests) {
        let (lane, count) = (self.lane(), holders.members.len());
        let first = usize::from(self.stripe.chunk.hash.0[0]);
        let mut ranked = Vec::from_iter((first..first + count).map(|it| it % count));
        ranked.retain(|&it| holders.standing(it, lane) != Standing::Banned);
        ranked.sort_by_key(|&it| holders.standing(it, lane));
        if self.is_being_decoded || self.ask_for_plain(&ranked, holders, requests) {
            return;
        }
        self.plain = None;
        let is_queued = |&member: &usize| {
            holders.is_busy(member, lane)
                && holders.standing(member, lane) < Standing::Unreliable
                && self.unasked(holders, member).next().is_some()
        };
        let is_over = self.asked_at + holders.lost_after(lane) <= holders.now;
        if !self.asked.is_empty() && is_over && !ranked.iter().any(is_queued) {
            (self.asked, self.takes_any) = (BTreeMap::new(), true);
        }
        if self.takes_any || holders.members.iter().all(|it| it.dealt.is_empty()) {
            self.ask_for_anything(&ranked, holders, requests);
        } else {
            self.ask_for_enough(&ranked, holders, requests);
        }
    }

    /// Says whether each lacking page may still come from its own holder.
    fn ask_for_plain(
        &mut self,
        ranked: &[usize],
        holders: &mut Holders,
        requests: &mut Requests,
    ) -> bool {
        let (Some(plain), lane) = (self.plain.clone(), self.lane()) else {
            return false;
        };
        plain.iter().all(|&piece| {
            if holders.awaited(self.stripe, lane).contains(&piece) {
                return true;
            }
            let holder = ranked.iter().find(|&&it| self.unasked(holders, it).any(|it| it == piece));
            let holder = holder.filter(|&&it| holders.standing(it, lane) < Standing::Unreliable);
            let Some(&member) = holder else { return false };
            if !holders.is_busy(member, lane) {
                let pieces = self.unasked(holders, member).filter(|it| plain.contains(it));
                self.send(member, self.request(pieces), holders, requests);
            }
            true
        })
    }

    fn ask_for_enough(&mut self, ranked: &[usize], holders: &mut Holders, requests: &mut Requests) {
        let (lane, most) = (self.lane(), self.request([]).most_slices());
        let largest = self.groups.values().map(|it| &it.slices).max_by_key(|it| it.len());
        let mut expected = holders.awaited(self.stripe, lane);
        let is_stuck = expected.is_empty();
        expected.extend(largest.into_iter().flat_map(BTreeMap::keys));
        // The largest group may be the liars', so a dispute that all answers leave open doubles the goal.
        let is_disputed = self.groups.len() > 1;
        let spare = if self.stripe.level == 0 { SPARE_PIECES } else { 0 };
        let goal = PIECES_NEEDED + if is_disputed && is_stuck { PIECES_NEEDED } else { spare };
        // What reliable members can be asked for as soon as they have answered others.
        let mut queued = 0;
        for &member in ranked {
            let is_reliable = holders.standing(member, lane) < Standing::Unreliable;
            let useful =
                self.unasked(holders, member).filter(|it| is_disputed || !expected.contains(it));
            if holders.is_busy(member, lane) {
                queued += if is_reliable { useful.count() } else { 0 };
            } else if is_reliable || expected.len() + queued < PIECES_NEEDED {
                let request =
                    self.request(useful.take(goal.saturating_sub(expected.len()).min(most)));
                expected.extend(request.pieces.iter().filter(|_| is_reliable));
                self.send(member, request, holders, requests);
            }
        }
    }

    /// An answer has room for only some pieces, so whoever gives any is asked for the rest.
    fn ask_for_anything(
        &mut self,
        ranked: &[usize],
        holders: &mut Holders,
        requests: &mut Requests,
    ) {
        for &member in ranked {
            let request = self
                .request((0..PIECE_COUNT as u8).filter(|&it| !self.given.contains(&(member, it))));
            if !holders.is_busy(member, self.lane())
                && self.asked.get(&member) != Some(&request.pieces)
            {
                self.asked.remove(&member);
                self.send(member, request, holders, requests);
            }
        }
    }

    fn unasked(&self, holders: &Holders, member: usize) -> impl Iterator<Item = u8> + use<> {
        let (dealt, asked) = (holders.members[member].dealt, self.asked.get(&member).copied());
        (0..PIECE_COUNT as u8)
            .filter(move |&it| dealt.contains(it) && !asked.is_some_and(|asked| asked.contains(it)))
    }

    fn send(
        &mut self,
        member: usize,
        request: SliceRequest,
        holders: &mut Holders,
        requests: &mut Requests,
    ) {
        if request.pieces.is_empty() {
            return;
        }
        let asked = self.asked.entry(member).or_default();
        (*asked, self.asked_at) = (*asked | request.pieces, holders.now);
        holders.members[member].lanes[request.lane()].owed =
            Some(Owed { request, since: holders.now, outcome: None });
        requests.push((ValidatorIndex(member as u16), request));
    }
}
