//! Takes transfers and drops them. As leader, goes on proposing without its victims' batches.

use tidewater_dissemination::Message::{HandOff, Push};
use tidewater_ordering::Message::{Bundles, Complaint, Statement};
use tidewater_protocol::{SignerSet, ValidatorIndex};
use tidewater_scenario::FaultKind::Censor as KIND;
use tidewater_validator::Message;

use super::{Heed, Outgoing, Tactic, bid_for_lead};
use crate::liar::Liar;

#[derive(Default)]
pub struct Censor {
    spared: Option<SignerSet>,
}

impl Censor {
    /// Sparing nobody stops all receipts. Sparing most keeps the blocks looking healthy.
    fn spares(&mut self, liar: &Liar, author: ValidatorIndex) -> bool {
        let draw = || {
            let honest = liar.honest_count();
            let counts = [0, 0, honest / 2, honest.saturating_sub(1)];
            liar.circle(0, counts[liar.agreed_choice(1, counts.len())])
        };
        self.spared.get_or_insert_with(draw).contains(author)
    }
}

impl Tactic for Censor {
    fn hear(&mut self, liar: &mut Liar, from: ValidatorIndex, message: &mut Message) -> Heed {
        bid_for_lead(liar, from, message);
        match message {
            Message::Dissemination(HandOff(_)) => return self.take(liar),
            // Statements order only a batch whose header the leader has.
            Message::Dissemination(Push(_)) if !self.spares(liar, from) => return Heed::Swallow,
            Message::Ordering(Statement { own, .. }) if !self.spares(liar, from) => {
                own.drain(..).for_each(|_| liar.count(KIND, "headers dropped"));
            }
            Message::Ordering(Bundles(certificates)) => {
                let before = certificates.len();
                certificates.retain(|certificate| self.spares(liar, certificate.statement.author));
                (certificates.len()..before).for_each(|_| liar.count(KIND, "certificates dropped"));
            }
            Message::Ordering(Complaint(_)) => return Heed::Swallow,
            _ => {}
        }
        Heed::Pass
    }

    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        bid_for_lead(liar, liar.me(), &mut outgoing.message);
    }

    fn take(&mut self, liar: &mut Liar) -> Heed {
        liar.count(KIND, "submissions dropped");
        Heed::Swallow
    }
}
