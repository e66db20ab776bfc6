//! Asks a validator now and then whether it is current, and checks its answer (C9).

use std::time::Duration;

use tidewater_protocol::{Height, Uptime};

const INTERVAL: Duration = Duration::from_secs(1);

/// Its times are the process's own.
#[derive(Default)]
pub struct ReadProbe {
    asked_at: Uptime,
    /// While a question is open, the highest block that had been acked before it.
    acked: Option<Height>,
}

impl ReadProbe {
    /// Whether it is time for a new question, which is then open.
    pub fn ask(&mut self, now: Uptime, acked: Height) -> bool {
        let is_due = self.acked.is_none() && self.asked_at + INTERVAL <= now;
        if is_due {
            *self = Self { asked_at: now, acked: Some(acked) };
        }
        is_due
    }

    pub fn on_current(&mut self, as_of: Uptime, executed: Height) -> Result<(), String> {
        match self.acked.take_if(|_| self.asked_at <= as_of) {
            Some(acked) if executed < acked => {
                Err(format!("called block {executed} the present, after an ack in block {acked}"))
            }
            _ => Ok(()),
        }
    }
}
