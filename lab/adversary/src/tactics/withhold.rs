//! Gets its batches certified by as few honest validators as it can, and serves nobody.

use tidewater_dissemination::Message::{Fetch, Offer, Push};
use tidewater_ordering as ordering;
use tidewater_protocol::ValidatorIndex;
use tidewater_scenario::FaultKind;
use tidewater_validator::{CatchUpMessage, HistoryMessage, Message, ResultsMessage};

use super::{Heed, Outgoing, Tactic};
use crate::attacker::Attacker;

/// All colluders load the same few holders for this long. Then they move on, in case too many of
/// those are down for anything to be certified.
const FAVOUR_US: u64 = 8_000_000;

pub struct Withhold;

impl Tactic for Withhold {
    fn hear(
        &mut self,
        attacker: &mut Attacker,
        from: ValidatorIndex,
        message: &mut Message,
    ) -> Heed {
        let is_request = matches!(
            message,
            Message::Dissemination(Fetch(_))
                | Message::Ordering(ordering::Message::Fetch(_))
                | Message::CatchUp(
                    CatchUpMessage::Request(_) | CatchUpMessage::AncestorsRequest(_)
                )
                | Message::History(HistoryMessage::Request(_))
                | Message::Results(ResultsMessage::Request(_))
        );
        if !is_request || attacker.colludes_with(from) {
            return Heed::Pass;
        }
        attacker.count(FaultKind::Withhold, "requests ignored");
        Heed::Swallow
    }

    fn say(&mut self, attacker: &mut Attacker, outgoing: &mut Outgoing) {
        hoard(attacker, outgoing, FaultKind::Withhold);
    }
}

/// Shows a batch to no more honest validators than its certificate needs.
pub(super) fn hoard(attacker: &Attacker, outgoing: &mut Outgoing, kind: FaultKind) {
    if matches!(outgoing.message, Message::Dissemination(Push(_) | Offer(_))) {
        let holders = attacker.circle(attacker.now.0 / FAVOUR_US, attacker.fewest_honest());
        if !outgoing.confine(&holders).is_empty() {
            attacker.count(kind, "batches withheld");
        }
    }
}
