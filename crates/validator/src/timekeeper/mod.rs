//! A validator's three clocks, made from a monotonic one and a system clock that may jump either way.
//!
//! - T1: timers use the monotonic clock alone.
//! - T2: the date is the system clock's, if a quorum shares it. It may go back, and is never after
//!   the ledger's time.
//! - T3: the ledger's time judges deadlines, so in blocks it never goes back. It makes for the clocks:
//!   at half speed if it is ahead, also in an outage, and by a jump that must first earn its belief if it is behind.

mod peers;

use std::time::Duration;

use tidewater_protocol::{Block, Committee, HoldTerms, Now, Recipients, Timestamp, Uptime};

pub use self::peers::{ClockMessage, ClockReport};
use self::peers::{Peers, REPORT_INTERVAL};
use crate::{Action, Input, Message, Restored};

/// The ledger follows a jump once a quorum has shown it for its own size divided by this.
const JUMP_PER_WAIT: u32 = 4;
/// Unless the jump is large, the wait is at most this, which leaves time for an election within P6.
const SHORT_WAIT: Duration = Duration::from_secs(4);
/// A running validator believes no larger jump. A false one takes twice its size to work off.
const LARGE_JUMP: Duration = Duration::from_secs(24 * 3600);
/// A start believes an outage of up to this long. It looks just like a false jump, so operators
/// must confirm a longer one, which no hold outlives.
const LONGEST_OUTAGE: Duration = HoldTerms::MAX_LIFE;
/// A validator whose clock is this far from the date cannot tell whether its last commit is fresh (C5).
const MOST_ERROR: Duration = Duration::from_secs(5);

/// The system clock is too far from the network's date for the validator to serve clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClockFault {
    /// It has jumped forward, and no quorum has shown that time for long enough.
    #[error(
        "the system clock is {} s ahead of the ledger's time; correct it, or if it is right and this lasts, set confirmed_date and restart",
        .0.as_secs()
    )]
    Ahead(Duration),
    /// It has been set back or blocks are dated in its future, and no quorum has answered since.
    #[error(
        "the system clock is {} s behind the ledger's time, and no quorum shares that time yet; if the clock is wrong, correct it",
        .0.as_secs()
    )]
    Behind(Duration),
}

/// What the machine's two clocks show at one moment.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    /// It never jumps, and counts time spent suspended if it can.
    pub uptime: Uptime,
    /// The system clock.
    pub wall: Timestamp,
}

/// Keeps the time of one process. It stores nothing: a start needs only the newest block.
#[derive(Clone, Debug)]
pub struct Timekeeper {
    now: Now,
    /// How many times slower than true time the ledger's time runs.
    slowdown: u32,
    /// How far the system clock may jump without a wait: to where it would be had it not been set
    /// back, or if it was unset at the start, as far as a start believes.
    believed: Timestamp,
    /// Since when a quorum has shown the jump that the system clock has made.
    jump_shared_at: Option<Uptime>,
    /// The ledger's time in the newest block, and how far that was ahead of the block's date.
    newest: (Timestamp, Duration),
    /// No order lives longer, by the ledger's time.
    longest_life: Duration,
    skew: Duration,
    tolerance: Duration,
    peers: Peers,
    ask_at: Uptime,
}

impl Timekeeper {
    /// A validator cannot tell an outage from a wrong clock. So after a very long one, the ledger's time
    /// goes on from the newest block, unless the operator has `confirmed` a later time.
    pub fn new(
        first: ClockReading,
        restored: &Restored,
        committee: &Committee,
        confirmed: Option<Timestamp>,
    ) -> Self {
        let executed = (restored.executed_timestamp, Duration::ZERO);
        let blocks = restored.blocks().chain(restored.newest.iter().flat_map(|it| &it.blocks));
        let newest = blocks.map(|it| time_and_lead(it)).fold(executed, Ord::max);
        let limit = (newest.0 + LONGEST_OUTAGE).max(confirmed.unwrap_or_default() + LARGE_JUMP);
        let parameters = committee.parameters();
        let ledger = newest.0 - parameters.max_clock_skew();
        let mut timekeeper = Self {
            now: Now { uptime: first.uptime, ledger, date: ledger, wall: first.wall },
            slowdown: 1,
            believed: if newest.0 == Timestamp(0) { first.wall } else { limit },
            jump_shared_at: None,
            newest,
            longest_life: parameters.max_deadline_ahead() + parameters.clock_tolerance(),
            skew: parameters.max_clock_skew(),
            tolerance: parameters.clock_tolerance(),
            peers: Peers::new(committee),
            ask_at: Uptime(0),
        };
        timekeeper.now.ledger = ledger.max(timekeeper.after_standstill(first.wall));
        timekeeper.read(first);
        timekeeper
    }

    /// The time.
    pub fn read(&mut self, ClockReading { uptime, wall }: ClockReading) -> Now {
        // Divided before it is subtracted, or each reading would lose a part of a microsecond.
        let slowed = |time: Uptime| Uptime(time.0 / u64::from(self.slowdown));
        let mut ledger = self.now.ledger + slowed(uptime).since(slowed(self.now.uptime));
        let passed = uptime.since(self.now.uptime);
        let is_steady = wall.gap(self.now.wall + passed) <= self.tolerance;
        if !is_steady {
            // Whatever set this clock may have set the peers' too.
            self.peers.forget();
            self.ask_at = uptime;
        }
        self.believed = self.believed + passed;
        // Only a final block can keep the ledger ahead of the clocks.
        if (self.newest.0..ledger - self.tolerance).contains(&wall) {
            ledger = wall.max(self.after_standstill(wall).min(ledger));
        }

        let is_near = wall.gap(ledger) <= self.tolerance;
        let is_shared = is_near || self.peers.share_clock(uptime, wall, self.tolerance);
        let since = self.jump_shared_at.filter(|_| is_steady).unwrap_or(uptime);
        self.jump_shared_at = (is_shared && !is_near && wall > ledger).then_some(since);
        let lasted = self.jump_shared_at.map_or(Duration::ZERO, |since| uptime.since(since));
        if wall >= ledger && (is_near || self.may_jump(uptime, ledger, wall, lasted)) {
            (ledger, self.believed) = (wall, wall);
            if !is_near {
                self.peers.forget(); // Or the median would lead back to before the jump.
            }
        }
        let date = if is_shared && wall <= ledger {
            wall
        } else {
            wall.clamp(ledger - self.newest.1, ledger)
        };
        self.slowdown = if date < ledger { 2 } else { 1 };
        // A right clock may trail the ledger by the skew, and that must not show in any block.
        let date = if date.gap(ledger) <= self.tolerance / 2 { ledger } else { date };
        self.now = Now { uptime, ledger, date, wall };
        self.now
    }

    /// How far a ledger that was ahead has come since its newest block, so that cut-offs pass in an
    /// outage too. The clocks may only have been slow for that block, so it goes no further than it must.
    fn after_standstill(&self, wall: Timestamp) -> Timestamp {
        let (timestamp, lead) = self.newest;
        let passed = wall.since(timestamp - lead) / 2;
        if lead.is_zero() { Timestamp(0) } else { timestamp + passed.min(self.longest_life) }
    }

    fn may_jump(&self, now: Uptime, from: Timestamp, to: Timestamp, lasted: Duration) -> bool {
        let size = to.since(from);
        to <= self.believed + self.tolerance
            || lasted >= size / JUMP_PER_WAIT
            || (lasted >= SHORT_WAIT && size <= LARGE_JUMP + self.tolerance)
            || self.peers.have_reached(now, to - self.tolerance)
    }

    /// The time at which the validator is to handle `input`. It adds the reports that are due.
    pub fn on_input(
        &mut self,
        reading: ClockReading,
        input: &Input,
        committee: &Committee,
        actions: &mut Vec<Action>,
    ) -> Now {
        if committee.epoch() != self.peers.epoch {
            let parameters = committee.parameters();
            (self.skew, self.tolerance) =
                (parameters.max_clock_skew(), parameters.clock_tolerance());
            self.longest_life = parameters.max_deadline_ahead() + self.tolerance;
            (self.peers, self.ask_at) = (Peers::new(committee), Uptime(0));
        }
        self.read(reading);
        match *input {
            Input::Message { from, message: Message::Clocks(message) } => {
                let (ClockMessage::Question(report) | ClockMessage::Answer(report)) = message;
                self.peers.note(reading.uptime, from, report);
                self.keep_in_step();
                self.read(reading);
                if matches!(message, ClockMessage::Question(_)) {
                    actions.push(Action::send_to(from, self.report(ClockMessage::Answer)));
                }
            }
            Input::Connected(peer) if self.is_adrift() => {
                actions.push(Action::send_to(peer, self.report(ClockMessage::Question)));
            }
            _ => {}
        }
        if self.is_adrift() && self.ask_at <= reading.uptime {
            self.ask_at = reading.uptime + REPORT_INTERVAL;
            actions.push(Action::send(Recipients::All, self.report(ClockMessage::Question)));
        }
        self.now
    }

    fn report(&self, kind: fn(ClockReport) -> ClockMessage) -> Message {
        Message::Clocks(kind(ClockReport { ledger: self.now.ledger, wall: self.now.wall }))
    }

    /// With no system clock to hold them together, validators take the median of their times. A
    /// report is always a little old, so being a little ahead of it means nothing.
    fn keep_in_step(&mut self) {
        let Now { uptime, ledger, .. } = self.now;
        if self.is_adrift()
            && let Some(median) = self.peers.median(uptime, ledger, self.slowdown)
            && !(median..median + self.tolerance / 2).contains(&ledger)
        {
            self.now.ledger = median.max(self.newest.0 - self.skew);
        }
    }

    /// An honest voter has reached a final block's time, less the skew. So the ledger's time is at
    /// least that, and no liar gains by it.
    pub fn on_committed(&mut self, block: &Block) {
        if block.timestamp() <= self.newest.0 {
            return;
        }
        self.newest = time_and_lead(block);
        // Liars can show two groups two medians, but not two chains.
        let expected = block.timestamp() + self.now.date.since(block.date());
        if self.is_adrift() && self.now.ledger > expected + 2 * self.tolerance {
            self.now.ledger = expected;
            self.peers.forget();
        }
        self.now.ledger = self.now.ledger.max(block.timestamp() - self.skew);
        self.read(ClockReading { uptime: self.now.uptime, wall: self.now.wall });
    }

    /// What is wrong, as of the last reading.
    pub fn fault(&self) -> Option<ClockFault> {
        match (self.now.wall.since(self.now.date), self.now.date.since(self.now.wall)) {
            (ahead, _) if ahead > MOST_ERROR => Some(ClockFault::Ahead(ahead)),
            (_, behind) if behind > MOST_ERROR && !self.peers.make_a_quorum(self.now.uptime) => {
                Some(ClockFault::Behind(behind))
            }
            _ => None,
        }
    }

    /// Whether the newest block has a date that the clocks have been set back from, as of the last reading.
    pub fn is_newest_post_dated(&self) -> bool {
        self.newest.0 - self.newest.1 > self.now.date + self.tolerance + self.skew
    }

    /// Whether the ledger's time has parted from the system clock.
    pub fn is_adrift(&self) -> bool {
        self.now.wall.gap(self.now.ledger) > self.tolerance
    }
}

fn time_and_lead(block: &Block) -> (Timestamp, Duration) {
    (block.timestamp(), block.timestamp().since(block.date()))
}

#[cfg(test)]
mod tests;
