//! Makes the end of an epoch as uneven as it can.
//!
//! Each epoch the liars agree on one way. They send false shares of the handover, or give true
//! ones to a single honest validator, which may then leave alone. Whoever asks for the blocks of an
//! ended epoch gets others.

use std::sync::Arc;

use tidewater_protocol::{Block, CommitVote};
use tidewater_scenario::FaultKind::SpoilHandover as KIND;
use tidewater_validator::{CatchUpMessage, HandoverMessage, Message};

use super::{Outgoing, Tactic};
use crate::liar::Liar;

pub struct SpoilHandover;

impl Tactic for SpoilHandover {
    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        let occasion = u64::from(liar.committee().epoch().0);
        match &mut outgoing.message {
            Message::Handover(HandoverMessage::Share(share)) => {
                if liar.agreed_choice(!occasion, 2) == 0 {
                    *share = liar.sign(CommitVote(liar.committee().root())).share.signature;
                    liar.count(KIND, "false shares");
                } else {
                    outgoing.confine(&liar.circle(occasion, 1));
                    liar.count(KIND, "shares for one validator");
                }
            }
            Message::CatchUp(CatchUpMessage::Ancestors(blocks)) => {
                // The newest stays true unless it is alone, so that the reply begins well.
                let spared = usize::from(blocks.len() > 1);
                for block in blocks.iter_mut().skip(spared) {
                    let mut header = *block.header();
                    header.timestamp.0 += 1;
                    *block = Arc::new(Block::new(header, Vec::new()));
                }
                liar.count(KIND, "false blocks of ended epochs");
            }
            _ => {}
        }
    }
}
