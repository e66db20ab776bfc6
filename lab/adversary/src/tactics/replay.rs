//! Batches old transfers again, and repeats old certificates, votes and proposals.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tidewater_dissemination::Message::Push;
use tidewater_ordering::Message::Proposal;
use tidewater_protocol::{Transfer, ValidatorIndex};
use tidewater_scenario::FaultKind::Replay as KIND;
use tidewater_validator::{Machine, Message};

use super::{Heed, Outgoing, Tactic};
use crate::liar::Liar;

const INTERVAL: Duration = Duration::from_millis(400);
const TRANSFERS_PER_BATCH: usize = 12;

#[derive(Default)]
pub struct Replay {
    transfers: Hoard<Transfer>,
    messages: Hoard<Message>,
}

/// A sample of all that was ever seen, so that some of it is very old.
struct Hoard<T> {
    items: Vec<T>,
    seen: usize,
}

impl<T> Default for Hoard<T> {
    fn default() -> Self {
        Self { items: Vec::new(), seen: 0 }
    }
}

impl<T> Hoard<T> {
    const CAPACITY: usize = 256;

    fn offer(&mut self, liar: &mut Liar, item: impl FnOnce() -> T) {
        self.seen += 1;
        if self.items.len() < Self::CAPACITY {
            self.items.push(item());
        } else if let Some(slot) = self.items.get_mut(liar.random.random_range(0..self.seen)) {
            *slot = item();
        }
    }
}

impl Tactic for Replay {
    fn hear(&mut self, liar: &mut Liar, from: ValidatorIndex, message: &mut Message) -> Heed {
        match &*message {
            Message::Dissemination(Push(batch)) if !liar.colludes_with(from) => {
                batch.transfers().take(1).for_each(|first| self.transfers.offer(liar, || first));
            }
            Message::Ordering(Proposal(proposal)) => {
                let bundles = proposal.block.body().bundles.iter().take(8);
                let again = tidewater_ordering::Message::Bundles(
                    bundles.map(|it| it.certificate.clone()).collect(),
                );
                self.messages.offer(liar, || Message::Ordering(again));
            }
            Message::Ordering(_) if liar.random.random_ratio(1, 16) => {
                self.messages.offer(liar, || message.clone());
            }
            _ => {}
        }
        Heed::Pass
    }

    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        self.messages.offer(liar, || outgoing.message.clone());
    }

    fn strike(&mut self, liar: &mut Liar, _: &dyn Machine) -> Option<Duration> {
        let mut room = liar.committee().parameters().max_batch_bytes as usize;
        let fits =
            |old: &&Transfer| room.checked_sub(old.bytes().len()).map(|left| room = left).is_some();
        // Drawn with replacement: a batch may even hold one transfer twice.
        let draws = std::iter::from_fn(|| self.transfers.items.choose(&mut liar.random));
        let old: Vec<_> = draws.take(TRANSFERS_PER_BATCH).filter(fits).collect();
        if !old.is_empty() {
            liar.publish(liar.seal(old));
            liar.count(KIND, "batches of old transfers");
        }
        if let Some(old) = self.messages.items.choose(&mut liar.random) {
            liar.send(liar.everyone(), old.clone());
            liar.count(KIND, "old messages");
        }
        Some(INTERVAL)
    }
}
