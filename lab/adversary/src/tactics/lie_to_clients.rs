//! Signs false results and seals, the same as every colluder does, in the hope of a certificate.
//!
//! What such a validator tells its clients is in [`ClientLies`](crate::ClientLies).

use tidewater_scenario::FaultKind;
use tidewater_validator::{Message, ResultsMessage, SealMessage};

use super::{Outgoing, Tactic};
use crate::liar::Liar;

pub struct LieToClients;

impl Tactic for LieToClients {
    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        if let Message::Seal(SealMessage::Share(signed)) = &mut outgoing.message {
            let mut vote = signed.statement;
            vote.seal.results_root.0.reverse();
            **signed = liar.sign(vote);
            liar.count(FaultKind::LieToClients, "false seals signed");
        }
        if let Message::Results(ResultsMessage::Shares(shares)) = &mut outgoing.message {
            for signed in shares {
                let mut vote = signed.statement;
                vote.results.root.0.reverse();
                *signed = liar.sign(vote);
                liar.count(FaultKind::LieToClients, "false results signed");
            }
        }
    }
}
