//! Tries to move the date and the ledger's time (T2, T3).
//!
//! The colluders agree on an error for each. As leaders they add those to every block, so that an
//! error which the voters accept might add up. Their clock reports pull the same way, and harder.

use std::time::Duration;

use tidewater_ordering::Message::Proposal;
use tidewater_protocol::{Timestamp, ValidatorIndex};
use tidewater_scenario::FaultKind::Misdate as KIND;
use tidewater_validator::{ClockMessage, ClockReport, Machine, Message};

use super::proposer::{BLOCK_INTERVAL, Proposer};
use super::{Heed, Outgoing, Tactic};
use crate::liar::{Half, Liar};

const HOUR_MS: i64 = 3_600_000;
/// Just within what voters accept by default, and beyond.
const TIME_ERRORS_MS: [i64; 5] = [-HOUR_MS, -900, 0, 990, 1_200];
const DATE_ERRORS_MS: [i64; 7] = [-HOUR_MS, -7_000, -900, 0, 1_900, 7_000, 30 * HOUR_MS];

#[derive(Default)]
pub struct Misdate {
    proposer: Proposer,
}

/// The ledger's time and the date, with so many times their errors.
fn false_times(liar: &Liar, factor: i64) -> [Timestamp; 2] {
    [(liar.now, &TIME_ERRORS_MS[..]), (liar.date, &DATE_ERRORS_MS)].map(|(time, errors_ms)| {
        let error_ms = errors_ms[liar.agreed_choice(0, errors_ms.len())];
        Timestamp(time.0.saturating_add_signed(factor * error_ms * 1_000))
    })
}

impl Tactic for Misdate {
    fn hear(&mut self, liar: &mut Liar, from: ValidatorIndex, message: &mut Message) -> Heed {
        self.proposer.hear(liar, from, message)
    }

    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        self.proposer.say(liar, KIND, outgoing);
    }

    fn strike(&mut self, liar: &mut Liar, honest: &dyn Machine) -> Option<Duration> {
        let second_factor = [2, -2][liar.agreed_choice(1, 2)];
        for (half, factor) in [(Half::First, 2), (Half::Second, second_factor)] {
            let [ledger, wall] = false_times(liar, factor);
            let report = ClockMessage::Answer(ClockReport { ledger, wall });
            liar.send(liar.half(half).to_vec(), Message::Clocks(report));
            liar.count(KIND, "false clocks reported");
        }
        self.proposer.enter(liar, honest.status().ordering.round);
        if let Some(proposal) = self.proposer.propose_dated(liar, false_times(liar, 1)) {
            liar.send(liar.everyone(), Message::Ordering(Proposal(proposal)));
            liar.count(KIND, "blocks misdated");
        }
        Some(BLOCK_INTERVAL)
    }
}
