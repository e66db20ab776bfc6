//! Reading the part of our own log that the start was not given.
//!
//! Peers may be unable to supply it: there may be none, or all may have started in the same way.

use tidewater_protocol::{Height, Uptime};

use crate::chain::RETRY_PAUSE;
use crate::{Action, OwnLog, Read};

#[derive(Debug)]
pub(crate) struct OwnLogReader {
    /// The last block that has been read.
    reached: Height,
    /// `NEVER` while a read is under way, and once the log's end has been reached.
    next_read: Uptime,
}

impl OwnLogReader {
    pub fn new(is_needed: bool) -> Self {
        let next_read = if is_needed { Uptime(0) } else { Uptime::NEVER };
        Self { reached: Height(0), next_read }
    }

    pub fn tick(&mut self, now: Uptime, executed: Height, actions: &mut Vec<Action>) {
        if self.next_read <= now {
            self.next_read = Uptime::NEVER;
            actions.push(Action::Read(Read::OwnLog(self.reached.max(executed).next())));
        }
    }

    pub fn on_loaded(&mut self, now: Uptime, loaded: Option<&OwnLog>) {
        match loaded.map(|log| log.blocks.last()) {
            Some(Some(last)) => (self.reached, self.next_read) = (last.height(), now),
            Some(None) => {}
            None => self.next_read = now + RETRY_PAUSE,
        }
    }

    pub fn next_wake(&self) -> Uptime {
        self.next_read
    }
}
