//! The judge of Tidewater's promises, P1 to P7 in `docs/spec/promises.md`.
//!
//! It is written from the promises alone. It sees only a [`Record`] of what clients sent and got
//! back, and the logs that they read afterwards. It has its own serial replay, and shares nothing
//! with a validator but the byte formats.
//!
//! [`judge`] does it all at once, for logs that fit in memory. The parts stream, and what they
//! leave is small and can be merged, for runs of many gigabytes on many hosts:
//!
//! - [`Judge`] holds one log against the record and the rules of money: P2 to P5, and P7.
//! - [`Fingerprint`] and [`compare_logs`] hold all logs against each other: P1 and P2.
//! - [`Progress`] finds the longest wait for a new receipt: P6.

mod fingerprint;
mod judge;
mod paid_once;
mod progress;
mod record;
mod replay;
mod second_opinion;
mod violation;

pub use fingerprint::{Fingerprint, ReadBack, compare_logs};
pub use judge::Judge;
pub use progress::{Outage, Progress, RECOVERY_LIMIT, check_recovery};
pub use record::{Ending, Entry, Lookup, Record, Submission};
pub use replay::EarlierAccounts;
use tidewater_protocol::{Committee, Handover, Height, OpeningBalances};
pub use violation::{Promise, Violation};

/// The whole log of one honest validator, in memory.
#[derive(Clone, Debug)]
pub struct Log {
    /// Whose it is.
    pub validator: u16,
    /// All that it has executed, from position 0.
    pub entries: Vec<Entry>,
    /// Whether it must hold every acked transfer. One that is still down or cut off may lag.
    pub must_be_complete: bool,
}

/// Judges every promise but P6, for which there is [`Progress`]. The logs must have been read
/// after everything in the record. `committee` is that of genesis. Returns nothing if all held.
pub fn judge(
    committee: &Committee,
    opening: &OpeningBalances,
    handovers: &[Handover],
    record: &Record,
    logs: &[Log],
) -> Vec<Violation> {
    let read_back = |log: &Log| {
        let mut fingerprint = Fingerprint::default();
        fingerprint.read(&log.entries);
        fingerprint.end_block();
        ReadBack { validator: log.validator, fingerprint, must_be_complete: log.must_be_complete }
    };
    let read_backs: Vec<ReadBack> = logs.iter().map(read_back).collect();
    let mut violations = compare_logs(&read_backs, record.acked_length());

    let longest = logs.iter().max_by_key(|log| log.entries.len());
    let entries = longest.map_or(&[][..], |log| &log.entries);
    let reached = handovers.partition_point(|it| it.last.next_position().0 <= entries.len() as u64);
    let mut judge = Judge::new(committee, opening, record).with_handovers(&handovers[..reached]);
    judge.read(entries);
    violations.extend(judge.finish(Height(u64::MAX)));
    violations
}
