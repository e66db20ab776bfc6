//! Never proposes, and then tries to spoil every check of the timeouts that would depose it.
//!
//! The colluders send their badly signed timeouts one after another, so that each check finds
//! a liar that the one before did not know of.

use std::time::Duration;

use tidewater_ordering::Message::{Pong, Proposal, Timeout};
use tidewater_protocol::{Round, ValidatorIndex};
use tidewater_scenario::FaultKind::ForgeTimeouts as KIND;
use tidewater_validator::Message;

use super::{Heed, Outgoing, Tactic, bid_for_lead, hide_certificates};
use crate::liar::Liar;

/// The time from one colluder's forgery to the next: their guess at how long a check takes.
const GAPS_MS: [u64; 4] = [2, 15, 70, 260];

#[derive(Default)]
pub struct ForgeTimeouts {
    /// The last round for which it has forged.
    forged: Round,
}

impl Tactic for ForgeTimeouts {
    fn hear(&mut self, liar: &mut Liar, from: ValidatorIndex, message: &mut Message) -> Heed {
        bid_for_lead(liar, from, message);
        Heed::Pass
    }

    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        hide_certificates(outgoing);
        bid_for_lead(liar, liar.me(), &mut outgoing.message);
        match &mut outgoing.message {
            Message::Ordering(Proposal(_)) => outgoing.to.clear(),
            Message::Ordering(Pong(_)) => liar.count(KIND, "bids for the lead"),
            Message::Ordering(Timeout { timeout, .. }) => {
                let (to, round) = (std::mem::take(&mut outgoing.to), timeout.statement.round);
                if std::mem::replace(&mut self.forged, round) < round {
                    timeout.share.signature = liar.kit.signer.sign_message(b"something else");
                    let turn = liar.circle(0, 0).iter().filter(|&it| it < liar.me()).count();
                    let gap = Duration::from_millis(GAPS_MS[liar.agreed_choice(0, GAPS_MS.len())]);
                    liar.send_after(gap * turn as u32, to, outgoing.message.clone());
                    liar.count(KIND, "timeouts forged");
                }
            }
            _ => {}
        }
    }
}
