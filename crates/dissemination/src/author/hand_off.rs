//! Transfers that we have handed to other authors, until they are executed (D17).
//!
//! Nothing that the other author says is believed. A transfer is done when we
//! have seen it in a batch and executed that batch, and otherwise it comes back.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tidewater_protocol::{BatchDigest, Timestamp, TransferId, Uptime, ValidatorIndex};

use super::backoff::Backoff;
use super::window::Window;
use crate::action::Step;
use crate::limits::Limits;
use crate::presence::Presence;
use crate::queue::Pending;
use crate::{Message, Parcel};

/// A parcel must be seen in a batch within this time and two round trips (D17), or within so many
/// batch intervals if that is longer.
const SEEN_WITHIN: Duration = Duration::from_millis(500);
const SEEN_WITHIN_INTERVALS: u32 = 6;

/// How soon a parcel must be executed (D17). It is measured by block timestamps, so that nobody is
/// blamed while nothing commits.
const EXECUTED_WITHIN: Duration = Duration::from_secs(4);

/// While no peer has passed a trial (D21), one that fails is followed by no other for this long.
const PAUSE_AFTER_A_FAILED_TRIAL: Duration = Duration::from_secs(10);

const WATCH_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct HandOff {
    pub window: Window,
    parcels: BTreeMap<u64, Watched>,
    next_number: u64,
    /// Each transfer's parcel and its place in it. Never iterated.
    places: HashMap<TransferId, (u64, usize)>,
    /// The handed transfers that each unexecuted batch holds.
    sightings: BTreeMap<BatchDigest, Vec<TransferId>>,
    helpers: Vec<Helper>,
    last_helper: usize,
    watched_at: Uptime,
    executed_at: Timestamp,
    /// When a parcel was last overdue.
    lost_at: Uptime,
}

struct Watched {
    helper: ValidatorIndex,
    handed_at: Uptime,
    /// Each with whether it was seen in a batch. Executed ones are gone.
    transfers: Vec<Option<(Pending, bool)>>,
    unseen: usize,
    unexecuted: usize,
}

#[derive(Clone, Copy, Default)]
struct Helper {
    backoff: Backoff,
    parcels: usize,
    unseen: usize,
    /// How many parcels it has had executed since it last lost one.
    delivered: usize,
    /// Whether anything that it was handed has been seen in a batch.
    has_batched: bool,
}

impl HandOff {
    pub fn new(limits: &Limits) -> Self {
        Self {
            window: Window::default(),
            parcels: BTreeMap::new(),
            next_number: 0,
            places: HashMap::new(),
            sightings: BTreeMap::new(),
            helpers: vec![Helper::default(); limits.size],
            last_helper: limits.me.as_usize(),
            watched_at: Uptime(0),
            executed_at: Timestamp(0),
            lost_at: Uptime(0),
        }
    }

    pub fn contains(&self, id: &TransferId) -> bool {
        self.places.contains_key(id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Pending> {
        self.parcels.values().flat_map(|parcel| parcel.transfers.iter().flatten()).map(|it| &it.0)
    }

    pub fn has_room(&self, limits: &Limits) -> bool {
        let initial_bytes = limits.initial_window_bytes() * limits.peer_count() / 4;
        self.window.in_flight_bytes()
            < self.window.size_bytes(initial_bytes).min(limits.config.handed_off_bytes)
    }

    /// Whether this author's next batches may hold transfers of ours.
    pub fn is_waiting_for(&self, author: ValidatorIndex) -> bool {
        self.helpers[author.as_usize()].parcels > 0
    }

    /// Whether this peer has had a parcel executed since it last lost one.
    pub fn has_delivered(&self, peer: ValidatorIndex) -> bool {
        self.helpers[peer.as_usize()].delivered > 0
    }

    pub fn has_lost_any(&self) -> bool {
        self.lost_at > Uptime(0)
    }

    /// Says which peers may have another parcel on their word alone that their uplinks are idle (D21):
    /// one for each that they have delivered. Those that have delivered none share one trial, and
    /// one more for each peer that has passed its own.
    pub fn trusted(&self, now: Uptime) -> impl Fn(ValidatorIndex) -> bool {
        let passed = self.helpers.iter().filter(|it| it.delivered > 0).count();
        let on_trial = self.helpers.iter().filter(|it| it.delivered == 0 && it.parcels > 0).count();
        let is_paused = passed == 0 && now < self.lost_at + PAUSE_AFTER_A_FAILED_TRIAL;
        let may_try = on_trial <= passed && !is_paused;
        move |peer| {
            let Helper { parcels, delivered, .. } = self.helpers[peer.as_usize()];
            parcels <= delivered && (delivered > 0 || may_try)
        }
    }

    /// Helpers take turns, so that none of them becomes the busiest sender instead.
    pub fn next_helper(
        &self,
        step: &Step,
        presence: &Presence,
        is_wanted: impl Fn(ValidatorIndex) -> bool,
    ) -> Option<ValidatorIndex> {
        let size = self.helpers.len();
        let mut turns =
            (1..=size).map(|turn| ValidatorIndex(((self.last_helper + turn) % size) as u16));
        turns.find(|&peer| is_wanted(peer) && self.can_help(step, presence, peer))
    }

    fn can_help(&self, step: &Step, presence: &Presence, peer: ValidatorIndex) -> bool {
        let Helper { backoff, unseen, parcels, delivered, has_batched } =
            self.helpers[peer.as_usize()];
        // One that has failed us gets a single parcel at a time, and so does one that is new.
        let is_known = backoff.is_clean() && has_batched;
        let most_unseen = if is_known { step.limits.transfers_in(SEEN_WITHIN) } else { 0 };
        let is_on_trial = self.has_lost_any() && delivered == 0 && parcels > 0;
        presence.is_live(step.now, peer)
            && !backoff.is_on(step.now)
            && unseen <= most_unseen
            && !is_on_trial
    }

    pub fn hand(&mut self, step: &mut Step, helper: ValidatorIndex, mut transfers: Vec<Pending>) {
        let number = self.next_number;
        self.next_number += 1;
        self.last_helper = helper.as_usize();
        transfers.retain(|pending| !self.contains(&pending.id));
        for (place, pending) in transfers.iter().enumerate() {
            self.places.insert(pending.id, (number, place));
            self.window.sent(pending.counted_bytes());
        }
        if transfers.is_empty() {
            return;
        }
        let copies = transfers.iter().map(|pending| (*pending.transfer).clone()).collect();
        step.send(helper, Message::HandOff(Parcel { number, transfers: copies }));
        let count = transfers.len();
        self.helpers[helper.as_usize()].parcels += 1;
        self.helpers[helper.as_usize()].unseen += count;
        let transfers = transfers.into_iter().map(|pending| Some((pending, false))).collect();
        let (handed_at, unseen, unexecuted) = (step.now, count, count);
        let watched = Watched { helper, handed_at, transfers, unseen, unexecuted };
        self.parcels.insert(number, watched);
    }

    /// Notes which of our transfers a batch holds.
    pub fn saw(&mut self, digest: BatchDigest, mut ids: Vec<TransferId>) {
        ids.retain(|id| {
            let Some(&(number, place)) = self.places.get(id) else { return false };
            let parcel = self.parcels.get_mut(&number).expect("a placed transfer has a parcel");
            if let Some((_, is_seen @ false)) = &mut parcel.transfers[place] {
                *is_seen = true;
                parcel.unseen -= 1;
                let helper = &mut self.helpers[parcel.helper.as_usize()];
                (helper.unseen, helper.has_batched) = (helper.unseen - 1, true);
            }
            true
        });
        if !ids.is_empty() {
            self.sightings.insert(digest, ids);
        }
    }

    pub fn batch_executed(&mut self, now: Uptime, digest: &BatchDigest) {
        for id in self.sightings.remove(digest).unwrap_or_default() {
            let Some((number, place)) = self.places.remove(&id) else { continue };
            let parcel = self.parcels.get_mut(&number).expect("a placed transfer has a parcel");
            let (pending, is_seen) = parcel.transfers[place].take().expect("it was placed");
            let helper = &mut self.helpers[parcel.helper.as_usize()];
            self.window.completed(now, pending.counted_bytes());
            // It is unseen if it has been handed off anew since this batch was listed.
            parcel.unseen -= usize::from(!is_seen);
            helper.unseen -= usize::from(!is_seen);
            parcel.unexecuted -= 1;
            if parcel.unexecuted == 0 {
                helper.backoff.delivered();
                helper.delivered += 1;
                helper.parcels -= 1;
                self.parcels.remove(&number);
            }
        }
    }

    /// Forgets a batch that has expired, or has failed its check.
    pub fn batch_dropped(&mut self, digest: &BatchDigest) {
        self.sightings.remove(digest);
    }

    pub fn block_executed(&mut self, timestamp: Timestamp) {
        self.executed_at = timestamp;
    }

    /// Takes back a parcel that `peer` declines.
    pub fn declined(&mut self, now: Uptime, peer: ValidatorIndex, number: u64) -> Vec<Pending> {
        if self.parcels.get(&number).is_none_or(|parcel| parcel.helper != peer) {
            return Vec::new();
        }
        self.helpers[peer.as_usize()].backoff.declined(now);
        self.take_back(number)
    }

    pub fn next_wake(&self) -> Uptime {
        if self.parcels.is_empty() { Uptime::NEVER } else { self.watched_at + WATCH_INTERVAL }
    }

    /// Takes back what has vanished, and remembers with whom.
    pub fn take_overdue(&mut self, step: &Step) -> Vec<Pending> {
        if step.now < self.watched_at + WATCH_INTERVAL {
            return Vec::new();
        }
        self.watched_at = step.now;
        let seen_within = (SEEN_WITHIN + 2 * step.limits.quorum_round_trip)
            .max(SEEN_WITHIN_INTERVALS * step.limits.batch_interval);
        let unseen_since = step.now - seen_within;
        let unexecuted_since =
            step.clocks.uptime_at(self.executed_at) - EXECUTED_WITHIN.max(4 * seen_within);
        let mut overdue = Vec::new();
        for (&number, parcel) in &self.parcels {
            let since = if parcel.unseen > 0 { unseen_since } else { unexecuted_since };
            if parcel.handed_at < since {
                let helper = &mut self.helpers[parcel.helper.as_usize()];
                helper.backoff.timed_out(step.now);
                (helper.delivered, self.lost_at) = (0, step.now);
                overdue.push(number);
            }
        }
        overdue.into_iter().flat_map(|number| self.take_back(number)).collect()
    }

    fn take_back(&mut self, number: u64) -> Vec<Pending> {
        let parcel = self.parcels.remove(&number).expect("the caller found it");
        let helper = &mut self.helpers[parcel.helper.as_usize()];
        helper.parcels -= 1;
        helper.unseen -= parcel.unseen;
        let transfers: Vec<_> =
            parcel.transfers.into_iter().flatten().map(|(pending, _)| pending).collect();
        for pending in &transfers {
            self.places.remove(&pending.id);
            self.window.lost(pending.counted_bytes());
        }
        transfers
    }
}
