//! Gets its batches certified by as few honest validators as it can, and serves nobody.

use tidewater_dissemination::Message::{Bundle, Fetch, Push};
use tidewater_ordering as ordering;
use tidewater_protocol::ValidatorIndex;
use tidewater_scenario::FaultKind;
use tidewater_validator::{CatchUpMessage, HistoryMessage, Message, ResultsMessage, SealMessage};

use super::{Heed, Outgoing, Tactic};
use crate::liar::Liar;

/// All colluders load the same few holders for this long. Then they move on, in case too many of
/// those are down for anything to be certified.
const FAVOUR_US: u64 = 8_000_000;

pub struct Withhold;

impl Tactic for Withhold {
    fn hear(&mut self, liar: &mut Liar, from: ValidatorIndex, message: &mut Message) -> Heed {
        let is_request = matches!(
            message,
            Message::Dissemination(Fetch(_))
                | Message::Ordering(ordering::Message::Fetch(_))
                | Message::CatchUp(
                    CatchUpMessage::Request(_) | CatchUpMessage::AncestorsRequest(_)
                )
                | Message::History(HistoryMessage::Request(_) | HistoryMessage::SlicesWanted(_))
                | Message::Results(ResultsMessage::Request(_))
                | Message::Seal(SealMessage::Request(_))
        );
        if !is_request || liar.colludes_with(from) {
            return Heed::Pass;
        }
        liar.count(FaultKind::Withhold, "requests ignored");
        Heed::Swallow
    }

    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        hoard(liar, outgoing, FaultKind::Withhold);
    }
}

/// Shows a batch to no more honest validators than its certificate needs.
pub(super) fn hoard(liar: &Liar, outgoing: &mut Outgoing, kind: FaultKind) {
    if matches!(outgoing.message, Message::Dissemination(Push(_) | Bundle(_))) {
        let holders = liar.circle(liar.now.0 / FAVOUR_US, liar.fewest_honest());
        if !outgoing.confine(&holders).is_empty() {
            liar.count(kind, "batches withheld");
        }
    }
}
