//! The time that a validator is told, made from a system clock that may jump either way (T1 to T7).
//!
//! It never goes back and never stands still. Block time cannot go back either, so a false step
//! forward that a quorum follows cannot be undone. That is why such a step must earn its belief.

use std::time::Duration;

use tidewater_ordering as ordering;
use tidewater_protocol::{Committee, Recipients, TimeNote, Timestamp};

use crate::{Action, Input, Message, Restored};

/// A step forward of this size is followed at once.
const FREE_STEP: Duration = Duration::from_secs(2);
/// A larger step is followed once it has lasted for its own size divided by this.
const STEP_PER_WAIT: u32 = 4;
/// How old the time in a peer's last ping may be.
const PING_AGE: Duration = Duration::from_secs(3);
/// A start believes a date this long after the newest block, or after the operator's confirmation.
const LONGEST_OUTAGE: Duration = Duration::from_secs(24 * 3600);
/// At half speed a lead of this size is gone within the 10 s of P6.
const MAX_LEAD: Duration = Duration::from_secs(4);
/// How long a greater lead must last before a restart: a brief step back must stay harmless.
const LEAD_PATIENCE: Duration = Duration::from_secs(3);
/// After a suspension of this length, the validator's last commit no longer counts (C5).
const FAULT_AHEAD: Duration = Duration::from_secs(5);
/// How often a guest asks the members for their time, while it is far ahead of its system clock.
const QUESTION_GAP: Duration = Duration::from_secs(1);
/// A saved note is replaced once it is off by this much, which is the least skew that genesis allows.
const NOTE_TOLERANCE: Duration = Duration::from_millis(250);
/// Half of the time that clients usually give a transfer.
const FAULT_BEHIND: Duration = Duration::from_secs(15);

/// The system clock and the validator's time are too far apart for it to serve clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClockFault {
    /// The system clock has stepped forward, and is not believed yet.
    #[error(
        "the system clock is {} s ahead of the ledger's time; correct it, or if it is right, set confirmed_date and restart",
        .0.as_secs()
    )]
    Ahead(Duration),
    /// The system clock has stepped back or blocks are dated in its future, and no quorum has been
    /// heard to share the validator's time.
    #[error(
        "the system clock is {} s behind the ledger's time, and no quorum shares that time yet; if the clock is wrong, correct it",
        .0.as_secs()
    )]
    Behind(Duration),
}

/// What the machine's two clocks show at one moment.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    /// Since any fixed moment. It never jumps, and counts time spent suspended if it can.
    pub elapsed: Duration,
    /// The system clock.
    pub wall: Timestamp,
    /// Differs between any two such fixed moments: for each machine, and for each of its boots.
    pub boot: u64,
}

/// Keeps the time of one process.
#[derive(Clone, Debug)]
pub struct Timekeeper {
    last: ClockReading,
    now: Timestamp,
    /// Where the system clock would be by now, had it not been set back. It may return there.
    believed: Timestamp,
    /// If the system clock was unset at the start, the latest time to which it may be set.
    unset_until: Timestamp,
    /// The time in each member's last ping, since the system clock stepped forward.
    peers: Vec<Timestamp>,
    /// The latest time that f+1 of those have reached.
    vouched: Timestamp,
    /// The time in each member's last ping.
    pings: Vec<Timestamp>,
    /// How many others make a quorum with this validator.
    enough_others: usize,
    /// When a guest may next ask for the members' time.
    ask_at: Duration,
    committed_at: Timestamp,
    /// Of the moment when the newest block came, and the last that was given out to be saved.
    note: TimeNote,
    saved_note: TimeNote,
    /// Whether the newest block came since the start, and was far behind our time already then.
    is_newest_late: bool,
    /// Since when the system clock has been ahead, and not believed.
    ahead_since: Option<Duration>,
    /// Since when a restart would help, and the newest block's date then.
    leading_since: Option<Duration>,
    committed_before: Timestamp,
}

impl Timekeeper {
    /// T4: a validator cannot tell a long outage from a wrong date. So it goes on from its newest
    /// block, unless the operator has `confirmed` a later time. A clock that shows a time before that
    /// block has yet to be set, and is then believed as far as it would have been at the start.
    pub fn new(
        first: ClockReading,
        restored: &Restored,
        committee: &Committee,
        confirmed: Option<Timestamp>,
    ) -> Self {
        let dates = restored.blocks().map(|block| block.timestamp());
        let newest = dates.fold(restored.executed_timestamp, Timestamp::max);
        let limit = newest.max(confirmed.unwrap_or_default()) + LONGEST_OUTAGE;
        let is_believed = newest == Timestamp(0) || first.wall <= limit;
        let note = restored.time_note.unwrap_or_default();
        let mut timekeeper = Self {
            last: first,
            now: if is_believed { time_to_start_from(note, first) } else { newest },
            believed: if is_believed { first.wall } else { limit },
            unset_until: limit,
            peers: Vec::new(),
            vouched: Timestamp(0),
            pings: Vec::new(),
            enough_others: 0,
            ask_at: Duration::ZERO,
            committed_at: newest,
            note,
            saved_note: note,
            is_newest_late: false,
            ahead_since: None,
            leading_since: None,
            committed_before: newest,
        };
        timekeeper.on_committed(newest, committee);
        timekeeper.is_newest_late = false;
        if timekeeper.now <= first.wall {
            timekeeper.unset_until = Timestamp(0);
        }
        timekeeper
    }

    /// The time. T1: after a step back it runs at half speed, since waiting would freeze every
    /// timeout. T2: it ignores a step forward until that has lasted, or others bear it out.
    pub fn read(&mut self, reading: ClockReading) -> Timestamp {
        let ClockReading { elapsed, wall, .. } = reading;
        let before = std::mem::replace(&mut self.last, reading).elapsed;
        // In whole microseconds, or each reading would lose a part of one.
        let passed = (Timestamp(0) + elapsed).since(Timestamp(0) + before);
        let steady = self.now + passed;
        self.believed = self.believed + passed;
        let believed = self.believed.max(self.unset_until);
        let limit = steady.max(believed).max(self.vouched + PING_AGE) + FREE_STEP;
        // Up to the newest block it is faster, or it would trail its peers for good. It never has
        // full speed, since one liar can have every block dated a little ahead.
        let hurried = self.committed_at.min(self.now + passed * 3 / 4);
        let slowed = hurried.max(self.now + passed / 2);
        let lasted = lasted(&mut self.ahead_since, wall > limit, elapsed);
        if lasted.is_some_and(|lasted| lasted < wall.since(steady) / STEP_PER_WAIT) {
            self.now = steady;
        } else if wall >= slowed {
            (self.now, self.believed, self.unset_until) = (wall, wall, Timestamp(0));
        } else {
            (self.now, self.believed) = (slowed, self.believed.max(wall));
        }
        self.now
    }

    /// T3: an honest voter's clock has shown a block's date, less the skew. So the time is at least
    /// that, and no liar gains by it.
    pub fn on_committed(&mut self, timestamp: Timestamp, committee: &Committee) {
        self.enough_others = committee.quorum() - 1;
        self.now = self.now.max(timestamp - committee.parameters().max_clock_skew());
        if timestamp > self.committed_at {
            let ClockReading { elapsed, wall, boot } = self.last;
            self.committed_at = timestamp;
            self.note = TimeNote { time: timestamp.min(self.now), wall, elapsed, boot };
        }
        self.is_newest_late = self.now.since(self.committed_at) > MAX_LEAD;
    }

    /// T7: the note that the next start must be given, if the last would lead it to another time.
    /// There is none while the system clock keeps up with the ledger. Ask at least once a second.
    pub fn take_note(&mut self) -> Option<TimeNote> {
        let [new, old] = [self.note, self.saved_note].map(|it| time_to_start_from(it, self.last));
        (new.since(old).max(old.since(new)) > NOTE_TOLERANCE).then(|| {
            self.saved_note = self.note;
            self.note
        })
    }

    /// Notes members' times, which may bear out a step (T2) or a lead over the system clock (T6).
    pub fn hear(&mut self, input: &Input, committee: &Committee) {
        let Input::Message { from, message: Message::Ordering(ordering::Message::Ping(time)) } =
            input
        else {
            return;
        };
        self.pings.resize(committee.size(), Timestamp(0));
        if let Some(last) = self.pings.get_mut(from.as_usize()) {
            *last = *time;
        }
        if self.ahead_since.is_none() {
            (self.peers, self.vouched) = (Vec::new(), Timestamp(0));
        } else if committee.contains(*from) {
            self.peers.resize(committee.size(), Timestamp(0));
            self.peers[from.as_usize()] = *time;
            let mut times = self.peers.clone();
            times.sort_unstable();
            self.vouched = times[committee.size() - committee.one_honest()];
        }
    }

    /// T6: members ping a guest only in answer to its own ping. This is that ping, if one is due.
    pub fn guests_question(&mut self) -> Option<Action> {
        (self.is_far_ahead() && self.ask_at <= self.last.elapsed).then(|| {
            self.ask_at = self.last.elapsed + QUESTION_GAP;
            Action::send(Recipients::All, Message::Ordering(ordering::Message::Ping(self.now)))
        })
    }

    /// T5: whether we are alone in the future, since the system clock has been set back or the others
    /// have gone on from an earlier time. Timers lie there too, so only a restart brings the
    /// validator back. Ask at least once a second.
    pub fn must_restart(&mut self) -> bool {
        let ClockReading { elapsed, wall, .. } = self.last;
        // Blocks are late too while we catch up. Their dates then outrun any clock, or peers lead us.
        // If f+1 of those were enough, liars could have the early validators restart one by one.
        if self.leading_since.is_none() || self.committed_at > self.committed_before + MAX_LEAD {
            (self.leading_since, self.committed_before) = (None, self.committed_at);
        }
        let leaders = self.pings.iter().filter(|&&time| time > self.now + MAX_LEAD).count();
        let are_blocks_late = self.is_newest_late && leaders < self.enough_others;
        // Without either sign, a restart would only lead to the next one.
        let time = if are_blocks_late { self.now } else { self.now.min(self.believed) };
        let lead = time.since(wall).min(self.now.since(self.committed_at));
        lasted(&mut self.leading_since, lead > MAX_LEAD, elapsed) >= Some(LEAD_PATIENCE)
    }

    /// What is wrong, as of the last reading.
    pub fn fault(&self) -> Option<ClockFault> {
        match (self.last.wall.since(self.now), self.now.since(self.last.wall)) {
            (ahead, _) if ahead > FAULT_AHEAD => Some(ClockFault::Ahead(ahead)),
            (_, behind) if behind > FAULT_BEHIND && !self.is_shared() => {
                Some(ClockFault::Behind(behind))
            }
            _ => None,
        }
    }

    /// Whether the time is so far ahead of the system clock that the operator should know.
    pub fn is_far_ahead(&self) -> bool {
        self.now.since(self.last.wall) > FAULT_BEHIND
    }

    /// T6: whether a quorum has about our time. It is then the network's, whatever the clocks say.
    /// Blocks alone cannot show that: to a validator that is catching up, each looks new (T3).
    fn is_shared(&self) -> bool {
        // In a large committee the last ping may be several seconds old.
        let near = self.now - FAULT_BEHIND..=self.now + FAULT_AHEAD;
        self.pings.iter().filter(|time| near.contains(time)).count() >= self.enough_others
    }
}

/// T7: the others' time runs on at half speed while a validator is down, so its own does too. The
/// clocks must agree on how long that was, and be those that the note is from: one may have been set,
/// and another machine's may agree on a count that is years too long.
fn time_to_start_from(note: TimeNote, reading: ClockReading) -> Timestamp {
    let ClockReading { elapsed, wall, boot } = reading;
    let (by_wall, by_boot) = (wall.since(note.wall), elapsed.saturating_sub(note.elapsed));
    let is_agreed = boot == note.boot && by_wall.abs_diff(by_boot) <= FREE_STEP;
    let passed = if is_agreed { by_wall.min(by_boot) } else { Duration::ZERO };
    wall.max(note.time + passed / 2)
}

/// For how long something has held without a break, if it holds now.
fn lasted(since: &mut Option<Duration>, holds: bool, elapsed: Duration) -> Option<Duration> {
    *since = holds.then(|| since.unwrap_or(elapsed));
    since.map(|since| elapsed.saturating_sub(since))
}

#[cfg(test)]
mod tests;
