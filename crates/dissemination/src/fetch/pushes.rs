//! Whether a missing batch may still come from its author, so that a fetch would bring a second
//! copy (D12).
//!
//! Execution waits while we do, and a liar can keep its pushes late permanently. So we wait long
//! only if more authors are late than could be lying: then it is our own link that is slow.

use std::time::Duration;

use tidewater_protocol::{BatchHeader, Timestamp, Uptime, ValidatorIndex};

use crate::action::Step;
use crate::limits::Limits;

/// A push that is merely a little slower than its certificate gets this long.
const GRACE: Duration = Duration::from_millis(100);

/// An author's older batches are taken to be still arriving for this long after the last.
const BACKLOG_GAP: Duration = Duration::from_millis(300);
const LONGEST_WAIT_FOR_BACKLOG: Duration = Duration::from_millis(1_500);

#[derive(Clone, Copy, Default)]
struct Author {
    pushed_at: Uptime,
    /// The date of the batch that it last pushed.
    reached: Timestamp,
    /// Whether we have waited in vain for a batch of its, and it has pushed nothing since.
    is_withholding: bool,
    /// When that last was, with a push that should have reached us.
    missed_at: Option<Uptime>,
    /// When we last had waited a whole [`BACKLOG_GAP`] for it, while its older batches came.
    late_at: Uptime,
    /// When a push of its last came that was committed already.
    ordered_at: Uptime,
}

pub(super) struct Pushes {
    authors: Vec<Author>,
    /// Batches up to this date may have been withheld at our own wish (D25).
    declined_until: Timestamp,
}

impl Pushes {
    pub fn new(committee_size: usize) -> Self {
        Self { authors: vec![Author::default(); committee_size], declined_until: Timestamp(0) }
    }

    pub fn pushed(&mut self, now: Uptime, author: ValidatorIndex, reached: Timestamp) {
        let author = &mut self.authors[author.as_usize()];
        *author =
            Author { pushed_at: now, reached, is_withholding: false, missed_at: None, ..*author };
    }

    pub fn pushed_after_commit(&mut self, now: Uptime, author: ValidatorIndex) {
        self.authors[author.as_usize()].ordered_at = now;
    }

    /// Whether most of the authors that push now were committed without us, so that nobody waits for
    /// what is late here (D2).
    pub fn are_ordered(&self, now: Uptime, limits: &Limits) -> bool {
        let pushing = self.authors.iter().filter(|it| now < it.pushed_at + limits.horizon);
        2 * pushing.clone().filter(|it| it.ordered_at == it.pushed_at).count() > pushing.count()
    }

    /// Whether the pushes of most authors have lately failed to come at all.
    pub fn are_stuck(&self, now: Uptime, limits: &Limits) -> bool {
        let missed = self.authors.iter().filter_map(|it| it.missed_at);
        2 * missed.filter(|&at| now < at + limits.horizon).count() > self.authors.len()
    }

    pub fn waited_in_vain(&mut self, author: ValidatorIndex) {
        self.authors[author.as_usize()].is_withholding = true;
    }

    /// Notes that a live author's push of a fresh batch has not come.
    pub fn missed(&mut self, now: Uptime, author: ValidatorIndex, header: &BatchHeader) {
        if self.declined_until < header.not_before {
            self.authors[author.as_usize()].missed_at = Some(now);
        }
    }

    pub fn expect_none(&mut self, step: &Step) {
        self.declined_until = step.clocks.ledger + step.limits.horizon;
    }

    /// Whether a batch that is under a horizon old has been pushed to us.
    pub fn is_any_fresh(&self, step: &Step) -> bool {
        self.authors.iter().any(|it| step.clocks.ledger < it.reached + step.limits.horizon)
    }

    /// Whether it has pushed us a batch that is dated no earlier than this one.
    pub fn has_reached(&self, author: ValidatorIndex, header: &BatchHeader) -> bool {
        self.authors[author.as_usize()].reached >= header.not_before
    }

    /// Until when to wait for a batch that we have wanted since `wanted_at`, before asking again.
    ///
    /// An author pushes in order. While its older batches keep coming, as after a partition, this
    /// one is coming too. Once a later one has come, it never will.
    pub fn awaited_until(
        &mut self,
        step: &Step,
        header: &BatchHeader,
        wanted_at: Uptime,
    ) -> Uptime {
        let Some(author) = step.limits.author_of(header) else { return wanted_at };
        let (author, limits) = (self.authors[author.as_usize()], &step.limits);
        if author.is_withholding || author.reached >= header.not_before {
            return wanted_at;
        }
        // After a pause, the pushes that lay in our sockets look as late as the pause was long.
        let lateness = limits.lateness.min(limits.horizon);
        let expected_at = author.pushed_at + limits.scaled(BACKLOG_GAP) + lateness;
        let late_at = wanted_at + limits.scaled(BACKLOG_GAP);
        let is_late = (late_at..expected_at).contains(&step.now);
        let may_wait_long = is_late && self.may_wait_long(step, header.author);
        let longest = if may_wait_long { LONGEST_WAIT_FOR_BACKLOG } else { BACKLOG_GAP };
        let latest = wanted_at + limits.scaled(longest) + 2 * lateness;
        let due_at = expected_at.clamp(wanted_at + limits.scaled(GRACE), latest);
        due_at.min(step.now + limits.scaled(BACKLOG_GAP))
    }

    fn may_wait_long(&mut self, step: &Step, author: ValidatorIndex) -> bool {
        self.authors[author.as_usize()].late_at = step.now;
        let lately = step.now - step.limits.scaled(LONGEST_WAIT_FOR_BACKLOG);
        let late_count = self.authors.iter().filter(|author| lately < author.late_at).count();
        2 * late_count >= self.authors.len()
    }
}
