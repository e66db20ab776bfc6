//! Takes transfers and drops them. As leader, goes on proposing without its victims' batches.

use std::collections::VecDeque;

use tidewater_dissemination::Message::{HandOff, Push, Shares};
use tidewater_ordering::Message::{Certificates, Complaint, Waiting};
use tidewater_protocol::{BatchDigest, SignerSet, ValidatorIndex};
use tidewater_scenario::FaultKind::Censor as KIND;
use tidewater_validator::Message;

use super::{Heed, Outgoing, Tactic, bid_for_lead};
use crate::liar::Liar;

const REMEMBERED_BATCHES: usize = 512;

#[derive(Default)]
pub struct Censor {
    spared: Option<SignerSet>,
    /// A leader could make certificates from shares, so it must not see the victims' shares.
    spared_batches: VecDeque<BatchDigest>,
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

    fn note_batch(&mut self, liar: &Liar, message: &Message) {
        if let Message::Dissemination(Push(batch)) = message
            && self.spares(liar, batch.header().author)
        {
            self.spared_batches.truncate(REMEMBERED_BATCHES);
            self.spared_batches.push_front(batch.digest());
        }
    }
}

impl Tactic for Censor {
    fn hear(&mut self, liar: &mut Liar, from: ValidatorIndex, message: &mut Message) -> Heed {
        bid_for_lead(liar, from, message);
        self.note_batch(liar, message);
        match message {
            Message::Dissemination(HandOff(_)) => return self.take(liar),
            Message::Dissemination(Shares(shares)) => {
                shares.retain(|share| self.spared_batches.contains(&share.digest));
            }
            Message::Ordering(Certificates(certificates)) => {
                let before = certificates.len();
                certificates.retain(|certificate| self.spares(liar, certificate.statement.author));
                (certificates.len()..before).for_each(|_| liar.count(KIND, "certificates dropped"));
            }
            Message::Ordering(Complaint { .. } | Waiting(_)) => return Heed::Swallow,
            _ => {}
        }
        Heed::Pass
    }

    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        bid_for_lead(liar, liar.me(), &mut outgoing.message);
        self.note_batch(liar, &outgoing.message);
    }

    fn take(&mut self, liar: &mut Liar) -> Heed {
        liar.count(KIND, "submissions dropped");
        Heed::Swallow
    }
}
