//! Ordering's timing. None of it bears on safety, and validators need not agree on it.

use std::time::Duration;

/// The least that each wait lasts. Waits grow by themselves on slower networks and machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Config {
    /// How long a well-placed leader keeps the lead. Each change of leader stalls the pipeline
    /// briefly.
    pub tenure: Duration,
    /// How long a leader may be late before a validator complains.
    pub leader_timeout: Duration,
    /// How long candidates are collected in an election: twice the worst one-way delay.
    pub election_window: Duration,
    /// The time between blocks when there is nothing to order, so that deadlines still pass.
    pub idle_interval: Duration,
}

impl Default for Config {
    /// Suits a network that spans the world, and any smaller one.
    fn default() -> Self {
        Self {
            tenure: Duration::from_secs(30),
            leader_timeout: Duration::from_millis(750),
            election_window: Duration::from_millis(350),
            idle_interval: Duration::from_secs(1),
        }
    }
}
