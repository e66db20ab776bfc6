//! A validator that starts while its signer is away cannot tell whether it has accepted a loss (H12).
//!
//! It may have been restored since. Before version 6 the epoch then goes on, so it could take abandoned
//! blocks from a member that is left out, or spread those that it has dropped itself.

use std::time::Duration;

use tidewater_protocol::{SignerSet, Uptime, ValidatorIndex};

use crate::identity::Seat;

/// Between two questions.
const INTERVAL: Duration = Duration::from_millis(500);

/// While there is one, the validator speaks with its peers of nothing else.
#[derive(Default)]
pub(crate) struct LossInquiry {
    /// Who has said that no loss was accepted in this epoch.
    deniers: SignerSet,
    ask_at: Uptime,
}

impl LossInquiry {
    /// For a start that has not heard from its signer. From version 6, a loss ends its epoch (G15).
    pub(crate) fn if_needed(seat: &Seat) -> Option<Self> {
        let configuration = seat.committee.configuration();
        (seat.is_member() && !configuration.rules().losses_end_epochs && !configuration.is_former())
            .then(Self::default)
    }

    pub(crate) fn is_question_due(&mut self, now: Uptime) -> bool {
        let is_due = self.ask_at <= now;
        if is_due {
            self.ask_at = now + INTERVAL;
        }
        is_due
    }

    /// Says whether that settles it. Those who are left out know of no loss either, but even with the
    /// liars they are no quorum.
    pub(crate) fn on_denial(&mut self, peer: ValidatorIndex, seat: &Seat) -> bool {
        self.deniers.extend(seat.committee.contains(peer).then_some(peer));
        self.deniers.len() >= seat.committee.quorum()
    }
}
