//! The threads of one host.

use tidewater_protocol::Lane;

/// Each step of niceness divides a thread's share of a core by this much on Linux.
const WEIGHT_PER_NICENESS: f64 = 1.25;

/// The node's threads by the names that its metrics give them, and two that run beside it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Thread {
    Tunnel,
    Client,
    Link(Lane),
    Core,
    Log,
    Votes,
    Executor,
    Serve,
    Keeper,
    Api,
    Verifier(usize),
    Checker(usize),
}

impl Thread {
    const SINGLE: [(Self, &str); 12] = [
        (Self::Tunnel, "tunnel"),
        (Self::Client, "client"),
        (Self::Link(Lane::Control), "link-control"),
        (Self::Link(Lane::Batches), "link-batches"),
        (Self::Link(Lane::Repair), "link-repair"),
        (Self::Core, "core"),
        (Self::Log, "log"),
        (Self::Votes, "votes"),
        (Self::Executor, "executor"),
        (Self::Serve, "serve"),
        (Self::Keeper, "keeper"),
        (Self::Api, "api"),
    ];

    /// In the order of [`Self::index`]. Each pool has a thread for each core.
    pub fn all(cores: usize) -> impl Iterator<Item = (Self, &'static str)> {
        let pooled = |it| [(Self::Verifier(it), "verifier"), (Self::Checker(it), "checker")];
        Self::SINGLE.into_iter().chain((0..cores).flat_map(pooled))
    }

    pub fn index(self) -> usize {
        match self {
            Self::Tunnel => 0,
            Self::Client => 1,
            Self::Link(lane) => 2 + lane as usize,
            Self::Core => 5,
            Self::Log => 6,
            Self::Votes => 7,
            Self::Executor => 8,
            Self::Serve => 9,
            Self::Keeper => 10,
            Self::Api => 11,
            Self::Verifier(number) => Self::SINGLE.len() + 2 * number,
            Self::Checker(number) => Self::SINGLE.len() + 2 * number + 1,
        }
    }

    /// Follows from the niceness that the node gives the thread.
    pub fn weight(self) -> f64 {
        let niceness = match self {
            Self::Verifier(_) => 3,
            Self::Link(Lane::Batches) | Self::Log => 5,
            Self::Checker(_) | Self::Keeper => 10,
            _ => 0,
        };
        WEIGHT_PER_NICENESS.powi(-niceness)
    }
}
