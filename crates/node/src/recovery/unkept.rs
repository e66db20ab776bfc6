//! The commits that the signer has yet to sync (S15). Each is sent until it has.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tidewater_protocol::{Commit, Epoch};

/// Beyond so many the newest are dropped. A member without its signer does not vote, so others have those.
const MOST: usize = 64;
const FIRST_PAUSE: Duration = Duration::from_millis(200);
/// A signer of an earlier release closes the connection at each attempt, which costs votes.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Unkept {
    commits: VecDeque<(Epoch, Box<Commit>)>,
    is_sent: bool,
    /// When the last attempt failed, and how long to pause for that.
    failed: Option<(Instant, Duration)>,
}

impl Unkept {
    pub(crate) fn is_empty(&self) -> bool {
        self.commits.is_empty()
    }

    pub(crate) fn push(&mut self, epoch: Epoch, commit: Box<Commit>) {
        self.commits.push_back((epoch, commit));
        self.commits.truncate(MOST);
    }

    /// The one to send now. [`Self::on_answer`] must follow.
    pub(crate) fn next(&mut self) -> Option<(Epoch, Box<Commit>)> {
        let is_due = !self.is_sent && self.failed.is_none_or(|(at, pause)| at.elapsed() >= pause);
        self.commits.front().filter(|_| is_due).cloned().inspect(|_| self.is_sent = true)
    }

    pub(crate) fn on_answer(&mut self, is_kept: bool) {
        let pause = self.failed.map_or(FIRST_PAUSE, |(_, it)| LONGEST_PAUSE.min(2 * it));
        (self.is_sent, self.failed) = (false, (!is_kept).then(|| (Instant::now(), pause)));
        self.commits.pop_front_if(|_| is_kept);
    }
}
