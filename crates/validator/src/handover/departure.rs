//! From holding a certified handover to having synced it (H2).

use std::sync::Arc;

use tidewater_protocol::{CertifiedHandover, Uptime};

use crate::chain::RETRY_PAUSE;
use crate::{Action, Write, Written};

#[derive(Debug)]
pub(crate) struct Departure {
    handovers: Vec<Arc<CertifiedHandover>>,
    /// `NEVER` while the disk has them.
    write_at: Uptime,
}

impl Departure {
    pub fn new(now: Uptime, handovers: Vec<Arc<CertifiedHandover>>) -> Self {
        Self { handovers, write_at: now }
    }

    pub fn handovers(&self) -> &[Arc<CertifiedHandover>] {
        &self.handovers
    }

    pub fn advance(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        if self.write_at <= now {
            self.write_at = Uptime::NEVER;
            actions.push(Action::Write(Write::Handovers(self.handovers.clone())));
        }
    }

    /// Says whether the handovers are synced now. A full disk is tried again.
    pub fn on_written(&mut self, now: Uptime, written: &Written) -> bool {
        if written.has_handovers && !written.synced {
            self.write_at = now + RETRY_PAUSE;
        }
        written.has_handovers && written.synced
    }

    pub fn next_wake(&self) -> Uptime {
        self.write_at
    }
}
