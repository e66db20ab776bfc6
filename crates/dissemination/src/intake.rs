//! Which pushed batches are taken, and in what order they are checked (D6, D20).

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_protocol::{BatchDigest, BatchHeader, Timestamp, Uptime, ValidatorIndex};

use crate::action::Step;
use crate::holdings::Usage;
use crate::limits::Limits;
use crate::queue::{FairQueue, counted_batch_bytes};
use crate::rate_cap::RateCap;

/// A validator that has sent a forgery or a flood is not listened to for this long.
pub(crate) const BAN_TIME: Duration = Duration::from_secs(60);

/// An author's window has room for about this much of its traffic.
const WINDOW_TIME: Duration = Duration::from_secs(3);
const MAX_WINDOWS: u64 = 40;

/// More than two clocks drift apart.
const DRIFT_PER_PERIOD: Duration = Duration::from_millis(1);

pub(crate) struct Intake {
    authors: Vec<Account>,
    /// Each with what it counts as in its author's window. Here it takes a full batch's room and
    /// turn at most, since only its check shows whether one entry weighs what its header says.
    waiting: FairQueue<ValidatorIndex, (BatchDigest, u64)>,
    /// What each author may have waiting, however much the others have.
    own_room_bytes: u64,
    checking_bytes: u64,
    /// When each unfinished check began, oldest first.
    started_at: VecDeque<Uptime>,
    /// Since when batches have waited because the workers have all that they may.
    blocked_since: Option<Uptime>,
    /// How many windows each author gets. While we catch up, batches that the
    /// others have long committed still look uncommitted to us. Refusing new
    /// ones for that would mean receiving them twice, and never gaining.
    windows: u64,
}

#[derive(Clone)]
struct Account {
    rate: RateCap<Uptime>,
    /// The same cap, kept by the dates on the batches instead of by their arrival.
    rate_by_date: RateCap<Timestamp>,
    last_date: Timestamp,
    /// Batches dated before this do not count towards the cap by date.
    connected_at: Timestamp,
    banned_until: Uptime,
    /// What its waiting batches count as in its window.
    waiting_bytes: u64,
    /// When its last push came, and how long that had waited on its way.
    last_push: (Uptime, Duration),
    /// The least age at which a push has come. It holds the difference between our clocks.
    least_age: Duration,
    /// How old its pings look. They wait behind no batch, so this follows a step of either clock.
    ping_age: Duration,
}

impl Intake {
    pub fn new(limits: &Limits) -> Self {
        let (rate, rate_by_date) = (RateCap::by_arrival(limits), RateCap::by_date(limits));
        let never = Timestamp(0);
        let account = Account {
            rate,
            rate_by_date,
            last_date: never,
            connected_at: never,
            banned_until: Uptime(0),
            waiting_bytes: 0,
            last_push: Default::default(),
            least_age: Duration::MAX,
            ping_age: Duration::ZERO,
        };
        let own_rooms_bytes = limits.config.intake_bytes / 4;
        Self {
            authors: vec![account; limits.size],
            waiting: FairQueue::new(limits.config.intake_bytes - own_rooms_bytes),
            own_room_bytes: own_rooms_bytes / limits.size as u64,
            checking_bytes: 0,
            started_at: VecDeque::new(),
            blocked_since: None,
            windows: 1,
        }
    }

    pub fn bytes(&self) -> u64 {
        self.waiting.bytes() + self.checking_bytes
    }

    /// Notes how old the last block was when we committed it.
    pub fn set_lag(&mut self, lag: Duration) {
        self.windows = (1 + lag.as_secs() / WINDOW_TIME.as_secs()).min(MAX_WINDOWS);
    }

    pub fn ban(&mut self, now: Uptime, liar: ValidatorIndex) {
        self.authors[liar.as_usize()].banned_until = now + BAN_TIME;
    }

    pub fn is_banned(&self, now: Uptime, peer: ValidatorIndex) -> bool {
        now < self.authors[peer.as_usize()].banned_until
    }

    /// A new connection may come from a new process, which cannot know what its last batches owe
    /// (D6). A flooder gains nothing by this that dating its batches out of order would not give it.
    pub fn on_connected(&mut self, step: &Step, author: ValidatorIndex) {
        let account = &mut self.authors[author.as_usize()];
        account.rate_by_date = RateCap::by_date(&step.limits);
        (account.last_date, account.connected_at) = (Timestamp(0), step.clocks.ledger);
    }

    /// Whether a batch was sealed against the rate cap (D6). The network can bunch an honest
    /// author's batches up, but it cannot change their dates, and losing one makes us more lenient.
    pub fn is_flood(&self, limits: &Limits, header: &BatchHeader) -> bool {
        let (account, date) = (&self.authors[header.author.as_usize()], header.not_before);
        let spaced_at = account.last_date + limits.spacing_for(header.size_bytes.into());
        let is_sudden = header.transfer_count > 1 && date < spaced_at;
        account.last_date < date && (is_sudden || date < account.rate_by_date.opens_at())
    }

    /// Counts a push towards what [`Self::is_flood`] says of later ones.
    pub fn note_date(&mut self, limits: &Limits, header: &BatchHeader) {
        let (account, date) = (&mut self.authors[header.author.as_usize()], header.not_before);
        if date < account.connected_at {
            return;
        }
        if account.last_date < date && account.rate_by_date.opens_at() <= date {
            account.rate_by_date.spend(date, limits, header);
        }
        account.last_date = account.last_date.max(date);
    }

    /// Notes whether a push has waited on its way, which takes half of `round_trip` (D2).
    pub fn note_arrival(&mut self, step: &Step, header: &BatchHeader, round_trip: Duration) {
        let age = step.clocks.ledger.since(header.not_before);
        let Account { least_age, ping_age, last_push, last_date, .. } =
            &mut self.authors[header.author.as_usize()];
        *least_age = age.min(*least_age);
        // An older one is a copy that we have asked for (D10).
        if *last_date < header.not_before {
            *last_push = (step.now, age.saturating_sub(round_trip.max(*least_age).max(*ping_age)));
        }
    }

    pub fn set_ping_age(&mut self, author: ValidatorIndex, age: Duration) {
        self.authors[author.as_usize()].ping_age = age;
    }

    /// How long the last pushes of half of the live authors had waited on their way. Liars are too
    /// few to raise it, even together with one slow author.
    pub fn lateness(&self, now: Uptime, limits: &Limits) -> Duration {
        let count = (limits.live_authors / 2 + 2).min(limits.size.div_ceil(2));
        let is_recent = |at| now < at + limits.horizon;
        let pushes = self.authors.iter().map(|it| it.last_push).filter(|&(at, _)| is_recent(at));
        let mut all: Vec<_> = pushes.map(|(_, lateness)| lateness).collect();
        all.sort_unstable();
        all.into_iter().nth_back(count - 1).unwrap_or_default()
    }

    /// Call it once in each period.
    pub fn allow_for_drift(&mut self) {
        for account in &mut self.authors {
            account.least_age = account.least_age.saturating_add(DRIFT_PER_PERIOD);
        }
    }

    /// Whether an author that has `used` so much of its window may send this batch now.
    pub fn has_room(&self, step: &Step, header: &BatchHeader, mut used: Usage) -> bool {
        used.add(header);
        let own_bytes = self.waiting.bytes_of(header.author) + u64::from(header.size_bytes);
        used.batches <= step.limits.window_batches * self.windows
            && used.bytes <= step.limits.window_bytes * self.windows
            && self.authors[header.author.as_usize()].rate.opens_at() <= step.now
            && (own_bytes <= self.own_room_bytes || self.waiting.has_room_for(header.author))
            && !self.is_banned(step.now, header.author)
    }

    /// Queues a batch for which there is room.
    pub fn admit(&mut self, step: &Step, digest: BatchDigest, header: &BatchHeader) {
        let (account, counted_bytes) =
            (&mut self.authors[header.author.as_usize()], counted_batch_bytes(header));
        account.rate.spend(step.now, &step.limits, header);
        account.waiting_bytes += counted_bytes;
        let room_bytes = counted_bytes.min(step.limits.max_batch_bytes);
        self.waiting.push(step.now, header.author, (digest, counted_bytes), room_bytes);
    }

    /// Frees the room of a batch that needs no check any more.
    pub fn withdraw(&mut self, header: &BatchHeader, digest: BatchDigest) {
        let counted_bytes = counted_batch_bytes(header);
        if self.waiting.remove(header.author, &(digest, counted_bytes)) {
            self.authors[header.author.as_usize()].waiting_bytes -= counted_bytes;
        }
    }

    pub fn waiting_bytes_of(&self, author: ValidatorIndex) -> u64 {
        self.authors[author.as_usize()].waiting_bytes
    }

    /// The batch to check next, if the workers can take another. An author that has had its whole
    /// window is held back, unless this validator has time to spare (D20).
    pub fn next(
        &mut self,
        step: &Step,
        (window_bytes, is_at_ease): (u64, bool),
        uncommitted_bytes: impl Fn(ValidatorIndex) -> u64,
    ) -> Option<BatchDigest> {
        let is_covered = |author| {
            let waiting_bytes = self.waiting_bytes_of(author);
            // A wiped author's window may be full of batches that it has forgotten.
            let is_overdue = self.waiting.wait_of(author, step.now) > step.limits.horizon;
            uncommitted_bytes(author).saturating_sub(waiting_bytes) < window_bytes
                || (is_overdue && waiting_bytes <= window_bytes)
        };
        let is_idle = is_at_ease && self.checking_bytes < window_bytes;
        let author = self.waiting.sources().find(|&author| is_idle || is_covered(author));
        if author.is_some() && self.checking_bytes >= step.limits.config.checking_bytes {
            self.blocked_since.get_or_insert(step.now);
            return None;
        }
        self.blocked_since.take_if(|_| author.is_none());
        let author = author?;
        let (digest, counted_bytes) = self.waiting.pop_within(u64::MAX, |it| it == author)?;
        self.authors[author.as_usize()].waiting_bytes -= counted_bytes;
        Some(digest)
    }

    /// Since when a batch that is not held back has waited for the end of its check.
    pub fn oldest_check(&self) -> Option<Uptime> {
        self.started_at.front().copied().into_iter().chain(self.blocked_since).min()
    }

    pub fn check_started(&mut self, now: Uptime, header: &BatchHeader) {
        self.checking_bytes += u64::from(header.size_bytes);
        self.started_at.push_back(now);
    }

    pub fn check_finished(&mut self, header: &BatchHeader) {
        self.checking_bytes -= u64::from(header.size_bytes);
        self.started_at.pop_front();
    }
}

#[cfg(test)]
mod tests;
