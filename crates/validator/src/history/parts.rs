//! Fetching parts of files from many peers at once.
//!
//! Each peer owes one part at a time in each lane. So the fast do most of the work, and a silent or lying peer
//! costs one wait. The replica checks each answer, and says again what it still wants.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_history::{Excerpt, Part};
use tidewater_protocol::{Committee, PeerPicker, SignerSet, Uptime, ValidatorIndex};

use super::{HistoryMessage, lane_count};
use crate::{Action, Read};

/// After this a part is asked of another peer, unless our own link is slow. It is also the rest when all have said no.
const TIMEOUT: Duration = Duration::from_millis(1_500);
/// A part is forgotten unless it is wanted again within this time. A peer that has failed is not
/// asked for as long.
const MEMORY: Duration = Duration::from_secs(5);
/// A peer goes last for this many times as long as it has kept us waiting. One late part holds up the
/// window, so 33 liars that stall in turn cost a sixth of the time.
const REST_FACTOR: u32 = 200;
const MAX_WANTED: usize = 256;

/// A peer, and one of its lanes.
type Lane = (ValidatorIndex, usize);

pub(crate) struct PartFetcher {
    me: ValidatorIndex,
    most_faulty: usize,
    lane_count: usize,
    picker: PeerPicker,
    wanted: BTreeMap<Part, Want>,
    /// What each peer owes, since when, and when that is overdue.
    owed: BTreeMap<Lane, (Part, Uptime, Uptime)>,
    /// By peer: how long its last part took, and when that came.
    took: BTreeMap<ValidatorIndex, (Duration, Uptime)>,
    shunned_until: BTreeMap<ValidatorIndex, Uptime>,
    /// By peer. Of those that are free, the one whose rest ends first is asked.
    rested_at: Vec<Uptime>,
    /// The lanes whose answers the replica is checking.
    checking: BTreeSet<Lane>,
    /// The smallest and the largest part take turns. Readers wait for single pages, but one that
    /// reads on and on must not starve the refill.
    is_largests_turn: bool,
}

#[derive(Default)]
struct Want {
    until: Uptime,
    ask_at: Uptime,
    /// Each may answer once, however late.
    asked_at: BTreeMap<ValidatorIndex, Uptime>,
    lacking: SignerSet,
}

impl PartFetcher {
    pub fn new(committee: &Committee, me: ValidatorIndex) -> Self {
        let (wanted, owed, took, shunned_until, checking) = Default::default();
        Self {
            me,
            most_faulty: committee.one_honest() - 1,
            lane_count: lane_count(committee),
            picker: PeerPicker::new(committee.size(), me),
            wanted,
            owed,
            took,
            shunned_until,
            rested_at: vec![Uptime::default(); committee.size()],
            checking,
            is_largests_turn: false,
        }
    }

    pub fn on_missing(&mut self, now: Uptime, part: Part, actions: &mut Vec<Action>) {
        if self.wanted.len() < MAX_WANTED || self.wanted.contains_key(&part) {
            let want = self.wanted.entry(part).or_default();
            want.until = now + MEMORY;
            if want.ask_at + TIMEOUT <= now {
                want.lacking = SignerSet::default();
            }
        }
        self.ask(now, actions);
    }

    pub fn on_answer(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        (part, excerpt): (Part, Option<Excerpt>),
        actions: &mut Vec<Action>,
    ) {
        let lane = (peer, part.lane() % self.lane_count);
        let was_owed = self.owed.get(&lane).is_some_and(|owed| owed.0 == part);
        if was_owed && let Some((_, since, _)) = self.owed.remove(&lane) {
            // Refusals add up, or those who refuse quickly would always be asked first.
            let from =
                if excerpt.is_some() { now } else { now.max(self.rested_at[peer.as_usize()]) };
            self.rest(now, peer, from, now.since(since));
        }
        let want = self.wanted.get_mut(&part).filter(|_| !self.checking.contains(&lane));
        match (want.and_then(|want| Some((want.asked_at.remove(&peer)?, want))), excerpt) {
            (Some((asked_at, want)), Some(excerpt)) => {
                self.took.insert(peer, (now.since(asked_at), now));
                want.ask_at = want.ask_at.max(now + TIMEOUT);
                self.checking.insert(lane);
                actions.push(Action::Read(Read::Delivered { peer, part, excerpt }));
            }
            (Some((_, want)), None) => {
                want.lacking.insert(peer);
                want.ask_at = now;
                self.ask(now, actions);
            }
            (None, _) if was_owed => self.ask(now, actions),
            (None, _) => {}
        }
    }

    pub fn on_checked(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        (part, is_sound): (Part, bool),
        actions: &mut Vec<Action>,
    ) {
        self.checking.remove(&(peer, part.lane() % self.lane_count));
        if is_sound {
            self.wanted.remove(&part);
            self.shunned_until.remove(&peer);
        } else {
            self.wanted.entry(part).and_modify(|want| want.ask_at = now);
            self.shun(now, peer);
        }
        self.ask(now, actions);
    }

    pub fn on_connected(&mut self, peer: ValidatorIndex) {
        self.shunned_until.remove(&peer);
    }

    pub fn tick(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        let overdue = Vec::from_iter(self.owed.extract_if(.., |_, (.., due)| *due <= now));
        overdue.iter().for_each(|&((peer, _), _)| self.shun(now, peer));
        if !overdue.is_empty() {
            self.ask(now, actions);
        }
    }

    pub fn next_wake(&self) -> Uptime {
        self.owed.values().map(|&(.., due)| due).min().unwrap_or(Uptime::NEVER)
    }

    fn shun(&mut self, now: Uptime, peer: ValidatorIndex) {
        self.rest(now, peer, now, TIMEOUT);
        self.shunned_until.insert(peer, now + MEMORY);
    }

    fn rest(&mut self, now: Uptime, peer: ValidatorIndex, from: Uptime, waited: Duration) {
        let rested_at = &mut self.rested_at[peer.as_usize()];
        *rested_at = (from + waited * REST_FACTOR).max(*rested_at).min(now + TIMEOUT * REST_FACTOR);
    }

    /// Up to f peers that are far slower than the next are not asked first, even while all others are
    /// busy. In a small committee they would otherwise always have a part, and set the pace.
    fn longest_fair_rest(&self, now: Uptime) -> Uptime {
        let peers = (0..).map(ValidatorIndex).zip(&self.rested_at);
        let peers = peers.filter(|(it, _)| *it != self.me && !self.shunned_until.contains_key(it));
        let mut rests = Vec::from_iter(peers.map(|(_, at)| at.since(now)));
        rests.sort_unstable();
        let next = rests.into_iter().nth_back(self.most_faulty);
        next.map_or(Uptime::NEVER, |rest| now + rest * 4 + MEMORY)
    }

    /// How long a part may take, and whether a late one may be asked of another peer. If more peers are
    /// slow than can lie, and none is quick, it is our own link, and second copies would only fill it.
    fn patience(&self, now: Uptime) -> (Duration, bool) {
        let recent = self.took.values().filter(|&&(took, at)| now < at + MEMORY + 2 * took);
        let mut times = Vec::from_iter(recent.map(|&(took, _)| took));
        times.sort_unstable();
        let is_any_quick = times.first().is_some_and(|it| *it < TIMEOUT);
        let usual = times.into_iter().nth_back(self.most_faulty).unwrap_or_default();
        (TIMEOUT.max(2 * usual), is_any_quick || self.shunned_until.len() <= self.most_faulty)
    }

    fn ask(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        self.wanted.retain(|_, want| now < want.until);
        self.shunned_until.retain(|_, until| now < *until);
        let (mut full_lanes, longest_fair_rest) = (BTreeSet::new(), self.longest_fair_rest(now));
        let (timeout, may_copy) = self.patience(now);
        let is_due = |want: &Want| want.ask_at <= now && (may_copy || want.asked_at.is_empty());
        let mut due = self.wanted.iter_mut().filter(|(_, want)| is_due(want));
        while let Some((&part, want)) =
            if self.is_largests_turn { due.next_back() } else { due.next() }
        {
            let lane = part.lane() % self.lane_count;
            if full_lanes.contains(&lane) {
                continue;
            }
            let is_free = |peer| {
                let is_busy =
                    self.owed.contains_key(&(peer, lane)) || self.checking.contains(&(peer, lane));
                let is_useless =
                    self.shunned_until.contains_key(&peer) || want.lacking.contains(peer);
                let rested_at = self.rested_at[peer.as_usize()];
                let is_slow = want.lacking.is_empty() && rested_at > longest_fair_rest;
                (!is_busy && !is_useless && !is_slow).then_some(now.max(rested_at))
            };
            match self.picker.pick(now, is_free) {
                Some(peer) => {
                    self.is_largests_turn = !self.is_largests_turn;
                    want.asked_at.insert(peer, now);
                    want.ask_at = now + timeout;
                    self.owed.insert((peer, lane), (part, now, want.ask_at));
                    actions.push(Action::send_to(peer, HistoryMessage::PartWanted(part)));
                }
                None if want.lacking.is_empty() => _ = full_lanes.insert(lane),
                None => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_history::{FileId, FileKind};
    use tidewater_protocol::Recipients;
    use tidewater_testkit::{START_UPTIME, TestNetwork};

    use super::*;
    use crate::Message;

    /// `None` is silence, and `Some(None)` a refusal. Otherwise it says whether the bytes are right.
    type Answer = Option<Option<bool>>;

    fn part(number: u64) -> Part {
        let (kind, size_bytes) = (FileKind::Chunk, 256 << 20);
        let file =
            FileId { kind, number: Default::default(), hash: Default::default(), size_bytes };
        Part::of(file, number << 20, Part::MAX_BYTES)
    }

    /// Fetches 256 parts through a window of 16, and counts the round trips of 100 ms.
    fn trips(size: usize, answer: impl Fn(ValidatorIndex) -> Answer) -> u32 {
        let mut fetcher = PartFetcher::new(&TestNetwork::new(size).committee, ValidatorIndex(0));
        let (mut lacking, mut actions) = (BTreeSet::from_iter(0..256), Vec::new());
        for trip in 0..2_000 {
            let Some(&first) = lacking.first() else { return trip };
            let now = START_UPTIME + Duration::from_millis(100) * trip;
            for action in std::mem::take(&mut actions) {
                let Action::Send {
                    to: Recipients::One(peer),
                    message: Message::History(HistoryMessage::PartWanted(part)),
                } = action
                else {
                    continue;
                };
                let Some(is_sound) = answer(peer) else { continue };
                fetcher.on_answer(
                    now,
                    peer,
                    (part, is_sound.map(|_| Excerpt::default())),
                    &mut actions,
                );
                if let Some(is_sound) = is_sound {
                    fetcher.on_checked(now, peer, (part, is_sound), &mut actions);
                    lacking.retain(|number| !is_sound || *number != part.offset >> 20);
                }
            }
            fetcher.tick(now, &mut actions);
            lacking
                .range(..first + 16)
                .for_each(|&it| fetcher.on_missing(now, part(it), &mut actions));
        }
        panic!("{} parts never came", lacking.len())
    }

    #[test]
    fn w10_a_file_comes_although_a_third_of_the_peers_stall_lie_or_refuse() {
        for (size, fault) in [4, 100]
            .into_iter()
            .flat_map(|it| [None, Some(None), Some(Some(false))].map(|fault| (it, fault)))
        {
            let answer = |peer: ValidatorIndex| {
                if peer.as_usize() <= size / 3 { fault } else { Some(Some(true)) }
            };
            let trips = trips(size, answer);
            assert!(trips < 250, "{trips} trips among {size} with {fault:?}");
        }
    }

    #[test]
    fn w10_three_peers_keep_a_whole_window_on_its_way() {
        // The window moves a trip after its parts have come.
        assert_eq!(trips(4, |_| Some(Some(true))), 2 * 256 / 16);
    }

    #[test]
    fn w10_a_file_comes_although_only_one_peer_has_it() {
        assert!(trips(7, |peer| Some((peer.0 == 5).then_some(true))) < 600);
    }

    #[test]
    fn w10_a_file_comes_although_every_third_request_is_lost() {
        let requests = std::cell::Cell::new(0);
        let answer = |_| (requests.replace(requests.get() + 1) % 3 != 0).then_some(Some(true));
        assert!(trips(41, answer) < 2_000);
    }

    /// One slow part holds up its file, so a third of the peers could set the pace of a join.
    #[test]
    fn e14_peers_that_answer_just_in_time_are_not_asked_again_while_others_are_free() {
        let mut fetcher = PartFetcher::new(&TestNetwork::new(10).committee, ValidatorIndex(0));
        let (mut now, mut slow_answers) = (START_UPTIME, 0);
        for part in (0..100).map(part) {
            fetcher.on_missing(now, part, &mut Vec::new());
            let (peer, _) = *fetcher.owed.keys().next().unwrap();
            slow_answers += u32::from(peer.0 <= 3);
            now = now + Duration::from_millis(if peer.0 <= 3 { 1_400 } else { 100 });
            fetcher.on_answer(now, peer, (part, Some(Excerpt::default())), &mut Vec::new());
            fetcher.on_checked(now, peer, (part, true), &mut Vec::new());
        }
        assert_eq!(slow_answers, 3);
    }

    /// One late part holds up the window, so liars who take turns could keep it shut all the time.
    #[test]
    fn w10_liars_that_stall_in_turn_leave_a_refill_most_of_its_speed() {
        let fetched = |size: u16, delay_trips: u32| {
            let mut fetcher =
                PartFetcher::new(&TestNetwork::new(size.into()).committee, ValidatorIndex(0));
            let (mut window, mut late, mut actions) = (BTreeSet::new(), None, Vec::new());
            let mut end = 0;
            let part = |number| Part { offset: number << 20, ..part(0) };
            for trip in 0..3_000 {
                let now = START_UPTIME + Duration::from_millis(100) * trip;
                let mut owed = Vec::from_iter(fetcher.owed.iter().map(|(lane, it)| (lane.0, it.0)));
                let of_a_liar = owed.iter().filter(|it| it.0.0 <= size / 3).min_by_key(|it| it.1);
                late = late.or(of_a_liar.map(|&it| (it, trip + delay_trips - 1)));
                late.take_if(|(_, due)| *due == trip);
                owed.retain(|it| late.is_none_or(|(late, _)| late != *it));
                for (peer, part) in owed {
                    fetcher.on_answer(now, peer, (part, Some(Excerpt::default())), &mut actions);
                    fetcher.on_checked(now, peer, (part, true), &mut actions);
                    window.remove(&(part.offset >> 20));
                }
                let next_end = window.first().unwrap_or(&end) + if size == 4 { 56 } else { 16 };
                window.extend(std::mem::replace(&mut end, next_end)..next_end);
                window.iter().for_each(|&it| fetcher.on_missing(now, part(it), &mut actions));
                actions.clear();
            }
            end
        };
        for size in [4, 100] {
            let [prompt, slow, slowest] = [1, 7, 14].map(|trips| fetched(size, trips));
            // Among four, a third of the lanes are the liar's own.
            let least = if size == 4 { prompt * 3 / 5 } else { prompt * 3 / 4 };
            assert!(slow.min(slowest) > least, "{slow} and {slowest} of {prompt}");
        }
    }

    /// All answers share our link equally, so each takes as long as the whole window.
    #[test]
    fn e14_a_thin_link_is_not_filled_with_second_copies() {
        let useful_share = |size: usize, mib_per_s: f64| {
            let mut fetcher =
                PartFetcher::new(&TestNetwork::new(size).committee, ValidatorIndex(0));
            let (mut window, mut coming, mut actions) = (BTreeSet::new(), Vec::new(), Vec::new());
            let (mut numbers, mut fetched) = (0.., 0);
            let part = |number| Part { offset: number << 20, ..part(0) };
            for step in 0..2_400 {
                let now = START_UPTIME + Duration::from_millis(50) * step;
                window.extend(numbers.by_ref().take(40 - window.len()));
                window.iter().for_each(|&it| fetcher.on_missing(now, part(it), &mut actions));
                fetcher.tick(now, &mut actions);
                for action in actions.drain(..) {
                    if let Action::Send {
                        to: Recipients::One(peer),
                        message: Message::History(HistoryMessage::PartWanted(part)),
                    } = action
                    {
                        coming.push((peer, part, 1.0));
                    }
                }
                let share = mib_per_s / 20.0 / coming.len() as f64;
                coming.iter_mut().for_each(|it| it.2 -= share);
                for (peer, part, _) in coming.extract_if(.., |it| it.2 <= 0.0) {
                    fetcher.on_answer(now, peer, (part, Some(Excerpt::default())), &mut actions);
                    if matches!(actions.last(), Some(Action::Read(_))) {
                        actions.pop();
                        fetcher.on_checked(now, peer, (part, true), &mut actions);
                        fetched += u32::from(window.remove(&(part.offset >> 20)));
                    }
                }
            }
            f64::from(fetched) / 120.0 / mib_per_s
        };
        for size in [4, 16, 100] {
            let shares = [7.0, 10.0, 20.0].map(|rate| useful_share(size, rate));
            assert!(shares.iter().all(|it| *it > 0.75), "{shares:?} among {size}");
        }
    }

    #[test]
    fn an_answer_is_checked_only_if_it_was_asked_for_and_only_once() {
        let mut fetcher = PartFetcher::new(&TestNetwork::new(4).committee, ValidatorIndex(0));
        let mut actions = Vec::new();
        fetcher.on_missing(START_UPTIME, part(0), &mut actions);
        for (peer, number) in (1..4).cycle().zip([0, 1].repeat(6)) {
            let answer = (part(number), Some(Excerpt::default()));
            fetcher.on_answer(START_UPTIME, ValidatorIndex(peer), answer, &mut actions);
        }
        assert_eq!(actions.iter().filter(|it| matches!(it, Action::Read(_))).count(), 1);
    }
}
