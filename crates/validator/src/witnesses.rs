//! Whether the others may have gone on without this validator, and without its last blocks (H11).
//!
//! Its own files cannot show that: they are the same as if the others were merely down. So it asks.
//! A member answers the question of C9 only once it has seen a new commit since its start, and only
//! for the branch that it is on. Once so many have answered that no quorum is left without them,
//! nobody has gone on.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidewater_protocol::{Committee, Uptime, ValidatorIndex};

/// For how long an answer counts, from when it was asked for.
const ANSWER_LIFETIME: Duration = tidewater_ordering::LONGEST_LEASE;
/// The least time between two questions, however many readers wait.
const QUESTION_GAP: Duration = Duration::from_millis(200);

/// Who has answered in one epoch.
pub(crate) struct Witnesses {
    needed: usize,
    /// When this validator first and last asked. An answer to an earlier process is outside of that.
    asked: Option<RangeInclusive<Uptime>>,
    /// The newest question that each member has answered.
    answered: Vec<Uptime>,
}

impl Witnesses {
    pub fn new(committee: &Committee) -> Self {
        let (needed, asked) = (committee.size() - committee.quorum() + 1, None);
        Self { needed, asked, answered: vec![Uptime(0); committee.size()] }
    }

    /// Whether to ask all members now.
    pub fn ask(&mut self, now: Uptime) -> bool {
        let is_due = self.asked.as_ref().is_none_or(|it| *it.end() + QUESTION_GAP <= now);
        if is_due {
            self.asked = Some(self.asked.as_ref().map_or(now, |it| *it.start())..=now);
        }
        is_due
    }

    /// Takes a member's answer, which may be our own. Returns until when enough of them count.
    pub fn on_answer(&mut self, member: ValidatorIndex, question: Uptime) -> Option<Uptime> {
        self.asked.as_ref().filter(|it| it.contains(&question))?;
        let newest = self.answered.get_mut(member.as_usize())?;
        *newest = question.max(*newest);
        let mut answered = self.answered.clone();
        let (_, oldest, _) = answered.select_nth_unstable_by(self.needed - 1, |a, b| b.cmp(a));
        Some(*oldest + ANSWER_LIFETIME)
    }
}
