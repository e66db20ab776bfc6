//! Whether this machine is short of CPU just now, and which members step back for that (D24).
//!
//! A timer that is always about to go off is late for as long as its thread cannot run. That is so
//! whether another tenant has the core, a quota has run out or the process is stopped, and it shows
//! before a queue has formed. See `journal/a-strained-member.md`.

use std::time::Duration;

use tidewater_protocol::{SignerSet, Uptime, ValidatorIndex};

use crate::limits::Limits;

/// The time that the timer is set for. A thread's usual wait for its turn at a core is shorter, so
/// that hardly counts.
const TIMER: Duration = Duration::from_millis(4);
/// A member is strained while its timer has lately been overdue for this part of the time.
const STRAINED_PART: f64 = 0.4;

#[derive(Default)]
pub(crate) struct Strain {
    /// When the timer was set, if it runs.
    set_at: Option<Uptime>,
    overdue_part: f64,
    strained_until: Uptime,
    /// The members that say that they are strained. We may be one of them.
    flagged: SignerSet,
    /// The members that have lately been far slower than most (L12).
    pub slow: SignerSet,
}

impl Strain {
    /// Says whether we are strained, given how long batches `wait` here. The timer runs only while
    /// flags count.
    pub fn look(&mut self, now: Uptime, wait: Duration, limits: &Limits) -> bool {
        if !do_flags_count(limits) {
            (self.set_at, self.overdue_part) = (None, 0.0);
        } else if let time = now.since(*self.set_at.get_or_insert(now))
            && time >= TIMER
        {
            let memory = limits.patience();
            let overdue = memory.mul_f64(self.overdue_part) + time - TIMER;
            (self.set_at, self.overdue_part) = (Some(now), overdue.div_duration_f64(memory + time));
            // A small machine or a thin disk makes no timer late.
            let is_still_slow = self.slow.contains(limits.me) && wait > limits.step() / 3;
            if self.overdue_part > STRAINED_PART || is_still_slow {
                self.strained_until = now + limits.step();
            }
        }
        now < self.strained_until
    }

    pub fn next_wake(&self) -> Uptime {
        self.set_at.map_or(Uptime::NEVER, |at| at + TIMER)
    }

    pub fn is_flagged(&self, member: ValidatorIndex) -> bool {
        self.flagged.contains(member)
    }

    /// Says whether that is news.
    pub fn set_flag(&mut self, member: ValidatorIndex, is_strained: bool) -> bool {
        let is_news = self.is_flagged(member) != is_strained;
        _ = if is_strained { self.flagged.insert(member) } else { self.flagged.remove(member) };
        is_news
    }

    /// Who steps back. If over `most` are strained, the rest could not do their work as well. Only the
    /// flags of those count who take part, or liars could make us needed by withholding their word,
    /// and take all those places too.
    pub fn stepping_back(
        &self,
        takes_part: impl Fn(ValidatorIndex) -> bool,
        most: usize,
        limits: &Limits,
    ) -> SignerSet {
        let counts = |&member: &ValidatorIndex| member == limits.me || takes_part(member);
        let strained = SignerSet::from_iter(self.flagged.iter().filter(counts));
        if do_flags_count(limits) && strained.len() <= most {
            strained.iter().chain(self.slow.iter().filter(|it| !counts(it))).collect()
        } else {
            self.slow.clone()
        }
    }
}

/// Otherwise nobody waits for a strained member, or it has time for everything.
fn do_flags_count(limits: &Limits) -> bool {
    limits.is_needed && limits.is_busy()
}
