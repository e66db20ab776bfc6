//! Transfers that we have handed to other authors, until they are executed (D17).
//!
//! Nothing that the other author says is believed. A transfer is done when we
//! have seen it in a batch and executed that batch, and otherwise it comes back.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hashbrown::HashMap;
use tidewater_protocol::{BatchDigest, BatchHeader, Timestamp, TransferId, Uptime, ValidatorIndex};

use crate::action::Step;
use crate::fetch::BACKLOG_AFTER;
use crate::limits::Limits;
use crate::presence::Presence;
use crate::queue::Pending;
use crate::{Message, Parcel};

/// A helper that loses a parcel gets none for this long, and twice as long each further time.
const FIRST_REST: Duration = Duration::from_secs(8);
/// That makes about eight minutes.
const MAX_DOUBLINGS: u32 = 6;

pub(crate) struct HandOff {
    parcels: BTreeMap<u64, Watched>,
    next_number: u64,
    /// Each transfer's parcel and its place in it. Never iterated.
    places: HashMap<TransferId, (u64, usize)>,
    /// The handed transfers that each unexecuted batch holds.
    sightings: BTreeMap<BatchDigest, Vec<TransferId>>,
    helpers: Vec<Helper>,
    last_helper: usize,
    unexecuted_bytes: u64,
    unseen_bytes: u64,
    /// How much was lately seen in helpers' batches, and when.
    seen: VecDeque<(Uptime, u64)>,
    seen_bytes: u64,
    watched_at: Uptime,
    executed_at: Timestamp,
    has_lost_any: bool,
    /// Anyone can ask for a backlog and pass a trial, and a leader can make our batches late. So one
    /// loss after that counts against all returners.
    returners_rest_until: Uptime,
}

/// Who may be given a parcel (D16).
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Among {
    All,
    /// Those that catch up. They refuse clients, so their uplinks are idle.
    Returners,
}

struct Watched {
    helper: ValidatorIndex,
    handed_at: Uptime,
    /// Each with whether it was seen in a batch. Executed ones are gone.
    transfers: Vec<Option<(Pending, bool)>>,
    unseen_bytes: u64,
    unexecuted_bytes: u64,
}

#[derive(Clone, Copy, Default)]
struct Helper {
    rests_until: Uptime,
    /// Until when it is passed over, because the last of its batches to be proposed was late.
    late_until: Uptime,
    /// Until when it is taken to catch up.
    returns_until: Uptime,
    /// Its losses, less one for each parcel that it has delivered since.
    doublings: u32,
    parcels: usize,
    unseen_bytes: u64,
    /// Whether, since its last loss, something of ours has been in a batch of its, and executed.
    has_batched: bool,
    has_delivered: bool,
}

impl HandOff {
    pub fn new(limits: &Limits) -> Self {
        Self {
            parcels: BTreeMap::new(),
            next_number: 0,
            places: HashMap::new(),
            sightings: BTreeMap::new(),
            helpers: vec![Helper::default(); limits.size],
            last_helper: limits.me.as_usize(),
            unexecuted_bytes: 0,
            unseen_bytes: 0,
            seen: VecDeque::new(),
            seen_bytes: 0,
            watched_at: Uptime(0),
            executed_at: Timestamp(0),
            has_lost_any: false,
            returners_rest_until: Uptime(0),
        }
    }

    pub fn contains(&self, id: &TransferId) -> bool {
        self.places.contains_key(id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Pending> {
        self.parcels.values().flat_map(|parcel| parcel.transfers.iter().flatten()).map(|it| &it.0)
    }

    pub fn unexecuted_bytes(&self) -> u64 {
        self.unexecuted_bytes
    }

    /// What may yet come back, and so still takes our clients' room.
    pub fn unseen_bytes(&self) -> u64 {
        self.unseen_bytes
    }

    /// What helpers have lately put in their batches, and so will probably take again.
    pub fn helped_bytes(&self) -> u64 {
        self.seen_bytes
    }

    /// Whether this author's next batches may hold transfers of ours.
    pub fn is_waiting_for(&self, author: ValidatorIndex) -> bool {
        self.helpers[author.as_usize()].parcels > 0
    }

    pub fn asked_for_backlog(&mut self, now: Uptime, peer: ValidatorIndex) {
        if let Some(member) = self.helpers.get_mut(peer.as_usize()) {
            member.returns_until = now + BACKLOG_AFTER;
        }
    }

    /// A transfer that is handed to an author waits as long as that author's batches do.
    pub fn on_proposed(&mut self, step: &Step, header: &BatchHeader) {
        let age = step.clocks.ledger.since(header.not_before);
        let is_late = age > step.limits.late_after();
        // One from before its author's outage says nothing of the next.
        if let Some(author) = step.limits.author_of(header).filter(|_| age < FIRST_REST) {
            let helper = &mut self.helpers[author.as_usize()];
            helper.late_until = if is_late { step.now + FIRST_REST } else { step.now };
        }
    }

    pub fn has_returners(&self, now: Uptime) -> bool {
        self.returners_rest_until <= now && self.helpers.iter().any(|it| it.is_returning(now))
    }

    /// A returner must pass a trial before anybody waits for it. Once any parcel has been lost, all must.
    pub fn is_believed(&self, peer: ValidatorIndex, among: Among) -> bool {
        among == Among::All && !self.has_lost_any || self.helpers[peer.as_usize()].has_delivered
    }

    /// Helpers take turns, so that none of them becomes the busiest sender instead.
    pub fn next_helper(
        &self,
        step: &Step,
        presence: &Presence,
        among: Among,
        may_try: bool,
    ) -> Option<ValidatorIndex> {
        let is_late = |helper: &Helper| step.now < helper.late_until;
        let are_most_late =
            2 * self.helpers.iter().filter(|it| is_late(it)).count() >= self.helpers.len();
        let can_help = |&peer: &ValidatorIndex| {
            let helper = &self.helpers[peer.as_usize()];
            // One that is new gets a single parcel at a time.
            let most_bytes = if helper.has_batched { step.limits.soon_bytes() } else { 0 };
            presence.is_live(step.now, peer)
                && (matches!(among, Among::Returners) || !presence.is_slow(peer))
                && (are_most_late || !is_late(helper))
                && helper.rests_until <= step.now
                && helper.unseen_bytes <= most_bytes
                && (among == Among::All || helper.is_returning(step.now))
                && (self.is_believed(peer, among) || may_try && helper.parcels == 0)
        };
        let size = self.helpers.len();
        let mut turns =
            (1..=size).map(|turn| ValidatorIndex(((self.last_helper + turn) % size) as u16));
        turns.find(can_help).filter(|_| self.unexecuted_bytes < step.limits.config.handed_off_bytes)
    }

    pub fn hand(&mut self, step: &mut Step, helper: ValidatorIndex, mut transfers: Vec<Pending>) {
        let number = self.next_number;
        self.next_number += 1;
        self.last_helper = helper.as_usize();
        transfers.retain(|pending| !self.contains(&pending.id));
        if transfers.is_empty() {
            return;
        }
        let places = transfers.iter().enumerate().map(|(place, it)| (it.id, (number, place)));
        self.places.extend(places);
        let copies = transfers.iter().map(|pending| (*pending.transfer).clone()).collect();
        step.send(helper, Message::HandOff(Parcel { number, transfers: copies }));
        let size_bytes: u64 = transfers.iter().map(Pending::counted_bytes).sum();
        self.helpers[helper.as_usize()].parcels += 1;
        self.helpers[helper.as_usize()].unseen_bytes += size_bytes;
        self.unseen_bytes += size_bytes;
        self.unexecuted_bytes += size_bytes;
        let transfers = transfers.into_iter().map(|pending| Some((pending, false))).collect();
        let (handed_at, unseen_bytes, unexecuted_bytes) = (step.now, size_bytes, size_bytes);
        let watched = Watched { helper, handed_at, transfers, unseen_bytes, unexecuted_bytes };
        self.parcels.insert(number, watched);
    }

    /// Notes which of our transfers a batch holds.
    pub fn saw(&mut self, now: Uptime, digest: BatchDigest, mut ids: Vec<TransferId>) {
        let unseen_bytes = self.unseen_bytes;
        ids.retain(|id| self.places.get(id).copied().map(|it| self.mark_as_seen(it)).is_some());
        if !ids.is_empty() {
            self.seen.push_back((now, unseen_bytes - self.unseen_bytes));
            self.seen_bytes += unseen_bytes - self.unseen_bytes;
            self.sightings.insert(digest, ids);
        }
    }

    fn mark_as_seen(&mut self, (number, place): (u64, usize)) {
        let parcel = self.parcels.get_mut(&number).expect("a placed transfer has a parcel");
        if let Some((pending, is_seen @ false)) = &mut parcel.transfers[place] {
            let helper = &mut self.helpers[parcel.helper.as_usize()];
            (*is_seen, helper.has_batched) = (true, true);
            let size_bytes = pending.counted_bytes();
            parcel.unseen_bytes -= size_bytes;
            helper.unseen_bytes -= size_bytes;
            self.unseen_bytes -= size_bytes;
        }
    }

    pub fn batch_executed(&mut self, digest: &BatchDigest) {
        for id in self.sightings.remove(digest).unwrap_or_default() {
            let Some((number, place)) = self.places.remove(&id) else { continue };
            // It is unseen if it has been handed off anew since this batch was listed.
            self.mark_as_seen((number, place));
            let parcel = self.parcels.get_mut(&number).expect("a placed transfer has a parcel");
            let (pending, _) = parcel.transfers[place].take().expect("it was placed");
            parcel.unexecuted_bytes -= pending.counted_bytes();
            self.unexecuted_bytes -= pending.counted_bytes();
            if parcel.unexecuted_bytes == 0 {
                let helper = &mut self.helpers[parcel.helper.as_usize()];
                let is_past_trial = std::mem::replace(&mut helper.has_delivered, true);
                helper.doublings = helper.doublings.saturating_sub(is_past_trial.into());
                self.take_back(number);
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

    /// Takes back a parcel for which `peer` is too busy.
    pub fn declined(&mut self, step: &Step, peer: ValidatorIndex, number: u64) -> Vec<Pending> {
        if self.parcels.get(&number).is_none_or(|parcel| parcel.helper != peer) {
            return Vec::new();
        }
        let helper = &mut self.helpers[peer.as_usize()];
        helper.rests_until = helper.rests_until.max(step.now + step.limits.step());
        helper.has_batched = false;
        self.take_back(number)
    }

    pub fn next_wake(&self, limits: &Limits) -> Uptime {
        if self.parcels.is_empty() { Uptime::NEVER } else { self.watched_at + limits.patience() }
    }

    /// Takes back what has vanished, and remembers with whom.
    pub fn take_overdue(&mut self, step: &Step) -> Vec<Pending> {
        let limits = &step.limits;
        if step.now < self.watched_at + limits.patience() {
            return Vec::new();
        }
        self.watched_at = step.now;
        let turn = limits.quorum_round_trip + limits.batch_interval.max(limits.retry_after());
        let seen_within = limits.step() + 2 * turn;
        let unseen_since = step.now - seen_within;
        while let Some((_, size_bytes)) = self.seen.pop_front_if(|it| it.0 < unseen_since) {
            self.seen_bytes -= size_bytes;
        }
        // By the dates of blocks, so that nobody is blamed while nothing commits.
        let unexecuted_since = step.clocks.uptime_at(self.executed_at) - limits.timely_within();
        let mut overdue = Vec::new();
        for (&number, parcel) in &self.parcels {
            let since = if parcel.unseen_bytes > 0 { unseen_since } else { unexecuted_since };
            if parcel.handed_at < since {
                let helper = &mut self.helpers[parcel.helper.as_usize()];
                if helper.has_delivered && helper.is_returning(parcel.handed_at) {
                    self.returners_rest_until = step.now + FIRST_REST * (1 << MAX_DOUBLINGS);
                }
                helper.on_loss(step);
                self.has_lost_any = true;
                overdue.push(number);
            }
        }
        overdue.into_iter().flat_map(|number| self.take_back(number)).collect()
    }

    fn take_back(&mut self, number: u64) -> Vec<Pending> {
        let parcel = self.parcels.remove(&number).expect("the caller found it");
        let helper = &mut self.helpers[parcel.helper.as_usize()];
        helper.parcels -= 1;
        helper.unseen_bytes -= parcel.unseen_bytes;
        self.unseen_bytes -= parcel.unseen_bytes;
        self.unexecuted_bytes -= parcel.unexecuted_bytes;
        let transfers: Vec<_> =
            parcel.transfers.into_iter().flatten().map(|(pending, _)| pending).collect();
        for pending in &transfers {
            self.places.remove(&pending.id);
        }
        transfers
    }
}

impl Helper {
    fn is_returning(&self, now: Uptime) -> bool {
        now < self.returns_until
    }

    /// One outage loses many parcels, and counts once.
    fn on_loss(&mut self, step: &Step) {
        (self.has_batched, self.has_delivered) = (false, false);
        if self.rests_until <= step.now + step.limits.step() {
            self.rests_until = step.now + FIRST_REST * (1 << self.doublings);
            self.doublings = (self.doublings + 1).min(MAX_DOUBLINGS);
        }
    }
}
