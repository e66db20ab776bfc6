//! How a validator is driven.

use std::time::Duration;

use tidewater_dissemination as dissemination;
use tidewater_ordering as ordering;
use tidewater_protocol::{Commit, Now, SignerSet, Uptime, ValidatorIndex, Verified};

use crate::{Action, Hindrance, HistoryStatus, Input, Readiness, Tip};

/// Something that behaves, to its driver, like a validator.
pub trait Machine: Send {
    /// Takes one input, and appends what should be done about it to `actions`.
    /// The uptime never goes back from one call to the next.
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>);

    /// When it next wants an [`Input::Tick`]. Any input may change this.
    fn next_wake(&self) -> Uptime;

    /// A view for operators. It is too costly to ask for after every input.
    fn status(&self) -> Status;

    /// For a driver that stops: the commits that may not be on the disk yet, oldest first.
    fn unsynced_commits(&self) -> Vec<Verified<Commit>> {
        Vec::new()
    }
}

/// The settings that validators need not agree on. The defaults suit any committee.
#[derive(Clone, Debug)]
pub struct Config {
    /// For batching and fetching.
    pub dissemination: dissemination::Config,
    /// For rounds and their timers.
    pub ordering: ordering::Config,
    /// How far ahead a checkpoint must be, in block time, for a validator that is
    /// behind to join from it and not execute its way there.
    pub join_lead: Duration,
    /// How much [weight](tidewater_protocol::Block::weight) of blocks may wait for the executor in
    /// memory. Later ones wait on the disk (C2). The default is over 15 s of 100 busy validators' blocks.
    pub unexecuted_weight: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            dissemination: dissemination::Config::default(),
            ordering: ordering::Config::default(),
            join_lead: Duration::from_secs(60),
            unexecuted_weight: 64_000,
        }
    }
}

/// How a validator is doing.
#[derive(Clone, Debug, Default)]
pub struct Status {
    /// Whether it takes transfers.
    pub readiness: Readiness,
    /// Why it cannot take part, unless it can (C11).
    pub hindrance: Option<Hindrance>,
    /// Since when it has refused every new transfer, however much room it had.
    pub refusing_since: Option<Uptime>,
    /// Whether it has a turn or is stopping, and the lead has gone elsewhere if it could (L3).
    pub has_given_up_lead: bool,
    /// The peers whose votes have lately come. A guest hears none.
    pub voting_peers: SignerSet,
    /// From this time on it is behind, unless it has seen another commit.
    pub silent_from: Uptime,
    /// Until this time it may tell of its log, since the others have not gone on without it (H11).
    pub witnessed_until: Uptime,
    /// The newest final block.
    pub committed: Tip,
    /// The newest executed block.
    pub executed: Tip,
    /// Whether it and its peers hold the whole history.
    pub history: HistoryStatus,
    /// How many executed blocks still lack the signatures for their receipts.
    pub uncertified_blocks: usize,
    /// Every validator, in the order in which it is expected to lead.
    pub upcoming_leaders: Vec<ValidatorIndex>,
    /// Batches, quotas and fetches.
    pub dissemination: dissemination::Status,
    /// Rounds and votes.
    pub ordering: ordering::Status,
}

impl Status {
    /// What the driver must keep of this validator's acceptance of a loss (S16).
    pub fn ending_of_acceptance(&self) -> Option<tidewater_ordering::Ending> {
        let is_refuted = self.ordering.ending == Some(tidewater_ordering::Ending::Refutation);
        self.ordering.ending.filter(|_| !is_refuted || self.readiness.is_caught_up())
    }
}

impl Status {
    /// C12: whether a validator that was told to stop would spare nobody a delay by staying. So many
    /// transfers are `waiting` for their receipts here.
    pub fn may_stop(&self, waiting: usize) -> bool {
        let dissemination::Status { queued_bytes, in_flight_bytes, handed_off_bytes, .. } =
            self.dissemination;
        let has_finished = waiting == 0 && queued_bytes + in_flight_bytes + handed_off_bytes == 0;
        (self.is_stopping() && self.has_given_up_lead && has_finished)
            || !self.readiness.is_caught_up()
    }

    /// Whether it has been told to stop.
    pub fn is_stopping(&self) -> bool {
        self.hindrance == Some(Hindrance::Stopping)
    }
}
