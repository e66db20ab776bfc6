//! How long this validator takes to vouch for a batch, beyond the time on the wire (L11), and
//! which members take far longer than most (L12).

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::ValidatorIndex;

/// A member is slow if it takes this much longer than twice the median member. A shorter difference
/// is not worth a client's way to another.
const SLOW_MARGIN: Duration = Duration::from_millis(20);
/// An average covers about this many pings.
const AVERAGED_PINGS: u32 = 10;
/// After so many pings at most, a member that has been spared work must show again that it is slow.
const MOST_SPARED_PINGS: u32 = 120;

/// What each author's batches took here since the last ping.
#[derive(Debug, Default)]
pub(crate) struct Delays(BTreeMap<ValidatorIndex, Samples>);

#[derive(Debug, Default)]
struct Samples {
    sum: Duration,
    count: u32,
    were_checked: bool,
}

impl Delays {
    /// A batch that needed no check says nothing of the queue for checks, so it counts only if none did.
    pub fn note(&mut self, author: ValidatorIndex, delay: Duration, was_checked: bool) {
        let samples = self.0.entry(author).or_default();
        if was_checked && !samples.were_checked {
            *samples = Samples { were_checked: true, ..Samples::default() };
        }
        if was_checked == samples.were_checked {
            (samples.sum, samples.count) = (samples.sum + delay, samples.count + 1);
        }
    }

    /// Our delay, if enough authors have shown it. The next one is measured afresh.
    pub fn take(&mut self, one_honest: usize) -> Option<Duration> {
        let means = std::mem::take(&mut self.0).into_values().map(|it| it.sum / it.count);
        reached_by(one_honest, means)
    }
}

/// A member's recent delays, and whether they make it slow.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Average {
    /// If it has ever had one. A ping without a delay counts as zero.
    pub delay: Option<Duration>,
    /// For so many more pings it is taken to be quicker only for being spared work.
    spared_pings: u32,
}

impl Average {
    pub fn on_ping(&mut self) {
        self.delay = self.delay.map(|average| average - average / AVERAGED_PINGS);
    }

    pub fn on_delay(&mut self, delay: Duration) {
        self.delay = Some(self.delay.map_or(delay, |average| average + delay / AVERAGED_PINGS));
    }

    /// L12: by how much it is too slow. So under half are, whatever anyone says. One that is spared
    /// work becomes quicker for that alone, and so must come nearer to the median to get it back.
    pub fn excess(&self, median: Duration) -> Duration {
        let limit = median * if self.spared_pings > 0 { 1 } else { 2 } + SLOW_MARGIN;
        self.delay.unwrap_or_default().saturating_sub(limit)
    }

    /// That allowance is earned ping by ping, and lapses. Or one bad moment would hold a member that is just a little slower than
    /// most for good, and only in the eyes of those who saw that moment.
    pub fn judge(&mut self, median: Duration) {
        let is_slow_anyway = !Self { spared_pings: 0, ..*self }.excess(median).is_zero();
        self.spared_pings = if is_slow_anyway {
            (self.spared_pings + AVERAGED_PINGS).min(MOST_SPARED_PINGS)
        } else if self.excess(median).is_zero() {
            0
        } else {
            self.spared_pings - 1
        };
    }
}

pub(crate) fn median(averages: impl Iterator<Item = Duration>) -> Duration {
    let averages = Vec::from_iter(averages);
    reached_by(averages.len().div_ceil(2).max(1), averages.into_iter()).unwrap_or_default()
}

/// The longest time that `count` of `times` reach. With f+1, liars cannot raise it above all honest ones.
fn reached_by(count: usize, times: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    times.into_iter().nth_back(count - 1)
}
