//! How long this validator takes to vouch for a batch, beyond the time on the wire (L11).

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::ValidatorIndex;

/// What each author's last batch took here since the last ping.
#[derive(Debug, Default)]
pub(crate) struct Delays(BTreeMap<ValidatorIndex, Sample>);

#[derive(Debug, Default)]
struct Sample {
    delay: Duration,
    was_checked: bool,
}

impl Delays {
    /// A batch that needed no check says nothing of the queue for checks, so it replaces none that did.
    pub fn note(&mut self, author: ValidatorIndex, delay: Duration, was_checked: bool) {
        let last = self.0.entry(author).or_default();
        if was_checked || !last.was_checked {
            *last = Sample { delay, was_checked };
        }
    }

    /// Our delay, if enough authors have shown it. The next one is measured afresh.
    pub fn take(&mut self, one_honest: usize) -> Option<Duration> {
        reached_by(one_honest, std::mem::take(&mut self.0).into_values().map(|it| it.delay))
    }
}

/// The longest time that `count` of `times` reach. With f+1, liars cannot raise it above all honest ones.
pub(crate) fn reached_by(count: usize, times: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    times.into_iter().nth_back(count - 1)
}
