//! The threads of one host.

use tidewater_protocol::Lane;
use tidewater_scheduler::Priority;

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
    Chunker,
    Worker(usize),
}

impl Thread {
    const SINGLE: [(Self, &str); 13] = [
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
        (Self::Chunker, "chunker"),
    ];

    /// In the order of [`Self::index`].
    pub fn all(workers: usize) -> impl Iterator<Item = (Self, &'static str)> {
        Self::SINGLE.into_iter().chain((0..workers).map(|it| (Self::Worker(it), "worker")))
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
            Self::Chunker => 12,
            Self::Worker(number) => Self::SINGLE.len() + number,
        }
    }

    /// Follows from the niceness that the node gives the thread.
    pub fn weight(self, cores: usize) -> f64 {
        let priority = match self {
            Self::Worker(_) | Self::Link(Lane::Batches) | Self::Serve | Self::Chunker => {
                Priority::Bulk
            }
            Self::Log => Priority::of_log(cores as f64),
            Self::Keeper => Priority::Upkeep,
            _ => Priority::Prompt,
        };
        WEIGHT_PER_NICENESS.powi(-(priority as i32))
    }
}
