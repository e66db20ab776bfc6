//! What members say that their clocks show. Nobody asks while the ledger's time is the system clock's.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Committee, Epoch, Timestamp, Uptime, ValidatorIndex};

/// How often a validator asks. A report counts for three times as long.
pub(super) const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// A validator's clocks, when it sent this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockReport {
    /// The ledger's time, as it reckons it.
    pub ledger: Timestamp,
    /// Its system clock.
    pub wall: Timestamp,
}

/// Validators compare their clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ClockMessage {
    /// These are mine. What do yours show?
    Question(ClockReport),
    /// These are mine.
    Answer(ClockReport),
}

#[derive(Clone, Debug)]
pub(super) struct Peers {
    pub epoch: Epoch,
    quorum: usize,
    one_honest: usize,
    reports: Vec<Option<(ClockReport, Uptime)>>,
}

impl Peers {
    pub fn new(committee: &Committee) -> Self {
        Self {
            epoch: committee.epoch(),
            quorum: committee.quorum(),
            one_honest: committee.one_honest(),
            reports: vec![None; committee.size()],
        }
    }

    /// Keeps a member's report. A guest's does not count.
    pub fn note(&mut self, now: Uptime, from: ValidatorIndex, report: ClockReport) {
        if let Some(last) = self.reports.get_mut(from.as_usize()) {
            *last = Some((report, now));
        }
    }

    pub fn forget(&mut self) {
        self.reports.fill(None);
    }

    /// Whether a quorum's system clocks, ours among them, are within `tolerance` of ours.
    pub fn share_clock(&self, now: Uptime, wall: Timestamp, tolerance: Duration) -> bool {
        let alike = self.recent(now).filter(|&(it, age)| wall.gap(it.wall + age) <= tolerance);
        alike.count() + 1 >= self.quorum
    }

    /// Whether an honest member's ledger time has reached `time`.
    pub fn have_reached(&self, now: Uptime, time: Timestamp) -> bool {
        self.recent(now).filter(|&(it, age)| it.ledger + age >= time).count() >= self.one_honest
    }

    pub fn make_a_quorum(&self, now: Uptime) -> bool {
        self.recent(now).count() + 1 >= self.quorum
    }

    /// The median of the ledger times of at least a quorum, which lies between two honest ones.
    /// Those times run `slowdown` times slower than true time.
    pub fn median(&self, now: Uptime, own: Timestamp, slowdown: u32) -> Option<Timestamp> {
        let theirs = self.recent(now).map(|(it, age)| it.ledger + age / slowdown);
        let mut times: Vec<_> = theirs.chain([own]).collect();
        times.sort_unstable();
        (times.len() >= self.quorum).then(|| times[(times.len() - 1) / 2])
    }

    fn recent(&self, now: Uptime) -> impl Iterator<Item = (ClockReport, Duration)> {
        let aged = self.reports.iter().flatten().map(move |&(it, at)| (it, now.since(at)));
        aged.filter(|&(_, age)| age <= 3 * REPORT_INTERVAL)
    }
}
