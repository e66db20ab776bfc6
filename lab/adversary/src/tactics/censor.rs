//! Takes transfers and drops them. As leader, goes on proposing without its victims' batches.

use std::collections::VecDeque;

use tidewater_dissemination::Message::{HandOff, Push, Shares};
use tidewater_ordering::Message::{Certificates, Complaint, Waiting};
use tidewater_protocol::{BatchDigest, SignerSet, ValidatorIndex};
use tidewater_scenario::FaultKind::Censor as KIND;
use tidewater_validator::Message;

use super::{Heed, Outgoing, Tactic, canvass};
use crate::attacker::Attacker;

const REMEMBERED_BATCHES: usize = 512;

#[derive(Default)]
pub struct Censor {
    spared: Option<SignerSet>,
    /// A leader could make certificates from shares, so it must not see the victims' shares.
    spared_batches: VecDeque<BatchDigest>,
}

impl Censor {
    /// Sparing nobody stops all receipts. Sparing most keeps the blocks looking healthy.
    fn spares(&mut self, attacker: &Attacker, author: ValidatorIndex) -> bool {
        let draw = || {
            let honest = attacker.honest_count();
            let counts = [0, 0, honest / 2, honest.saturating_sub(1)];
            attacker.circle(0, counts[attacker.agreed_choice(1, counts.len())])
        };
        self.spared.get_or_insert_with(draw).contains(author)
    }

    fn note_batch(&mut self, attacker: &Attacker, message: &Message) {
        if let Message::Dissemination(Push(batch)) = message
            && self.spares(attacker, batch.header().author)
        {
            self.spared_batches.truncate(REMEMBERED_BATCHES);
            self.spared_batches.push_front(batch.digest());
        }
    }
}

impl Tactic for Censor {
    fn hear(
        &mut self,
        attacker: &mut Attacker,
        from: ValidatorIndex,
        message: &mut Message,
    ) -> Heed {
        canvass(attacker, from, message);
        self.note_batch(attacker, message);
        match message {
            Message::Dissemination(HandOff(_)) => return self.take(attacker),
            Message::Dissemination(Shares(shares)) => {
                shares.retain(|share| self.spared_batches.contains(&share.digest));
            }
            Message::Ordering(Certificates(certificates)) => {
                let before = certificates.len();
                certificates
                    .retain(|certificate| self.spares(attacker, certificate.statement.author));
                (certificates.len()..before)
                    .for_each(|_| attacker.count(KIND, "certificates dropped"));
            }
            Message::Ordering(Complaint { .. } | Waiting(_)) => return Heed::Swallow,
            _ => {}
        }
        Heed::Pass
    }

    fn say(&mut self, attacker: &mut Attacker, outgoing: &mut Outgoing) {
        canvass(attacker, attacker.me(), &mut outgoing.message);
        self.note_batch(attacker, &outgoing.message);
    }

    fn take(&mut self, attacker: &mut Attacker) -> Heed {
        attacker.count(KIND, "submissions dropped");
        Heed::Swallow
    }
}
