//! Reading our own log: the part that the start was not given, and blocks that were set aside (C2).
//!
//! Peers may be unable to supply it: there may be none, or all may have started in the same way.

use tidewater_protocol::{Height, Uptime};

use crate::chain::RETRY_PAUSE;
use crate::{Action, OwnLog, Read};

/// What a read is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// Commits that this validator has not seen since its start.
    Commits,
    /// The blocks from this height on, whose execution is near.
    Execution(Height),
}

/// Does one read at a time.
#[derive(Debug)]
pub(crate) struct OwnLogReader {
    /// The last commit that has been read.
    reached: Height,
    /// `NEVER` once the log's end has been reached.
    next_read: Uptime,
    reading: Option<Purpose>,
    /// Set after a block that was set aside could not be read.
    paused_until: Option<Uptime>,
}

impl OwnLogReader {
    pub fn new(is_needed: bool) -> Self {
        let next_read = if is_needed { Uptime(0) } else { Uptime::NEVER };
        Self { reached: Height(0), next_read, reading: None, paused_until: None }
    }

    /// Reads on in the commits that the start was not given.
    pub fn tick(&mut self, now: Uptime, executed: Height, actions: &mut Vec<Action>) {
        if self.next_wake() <= now {
            self.reading = Some(Purpose::Commits);
            actions.push(Action::Read(Read::OwnLog(self.reached.max(executed).next())));
        }
    }

    /// Reads blocks back from this height on, if the chain wants any.
    pub fn read_back(&mut self, now: Uptime, from: Option<Height>, actions: &mut Vec<Action>) {
        self.paused_until.take_if(|end| *end <= now);
        if let Some(from) = from.filter(|_| self.reading.is_none() && self.paused_until.is_none()) {
            self.reading = Some(Purpose::Execution(from));
            actions.push(Action::Read(Read::OwnLog(from)));
        }
    }

    pub fn on_loaded(&mut self, now: Uptime, loaded: Option<&OwnLog>) -> Option<Purpose> {
        let purpose = self.reading.take()?;
        match (purpose, loaded.map(|log| log.blocks.last())) {
            (Purpose::Commits, Some(Some(last))) => self.reached = last.height(),
            (Purpose::Commits, Some(None)) => self.next_read = Uptime::NEVER,
            (Purpose::Commits, None) => self.next_read = now + RETRY_PAUSE,
            (Purpose::Execution(_), Some(Some(_))) => {}
            (Purpose::Execution(_), _) => self.paused_until = Some(now + RETRY_PAUSE),
        }
        Some(purpose)
    }

    /// When [`Self::tick`] is due.
    pub fn next_wake(&self) -> Uptime {
        if self.reading.is_some() { Uptime::NEVER } else { self.next_read }
    }

    /// When [`Self::read_back`] tries again.
    pub fn next_retry(&self) -> Uptime {
        self.paused_until.unwrap_or(Uptime::NEVER)
    }
}
