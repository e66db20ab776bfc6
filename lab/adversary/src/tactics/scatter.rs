//! Gives each validator other batches, so that no two honest statements are alike (L10). It sends
//! no statement itself, so every honest one is needed, and blocks are as large as liars can make them.

use std::time::Duration;

use tidewater_dissemination::Message::Push;
use tidewater_ordering::Message::Statement;
use tidewater_protocol::Transfer;
use tidewater_scenario::FaultKind::Scatter as KIND;
use tidewater_validator::{Machine, Message};

use super::{Outgoing, Tactic};
use crate::ballast::Ballast;
use crate::liar::Liar;

pub struct Scatter(Ballast);

impl Default for Scatter {
    fn default() -> Self {
        Self(Ballast::of(Transfer::MIN_BYTES))
    }
}

impl Tactic for Scatter {
    fn say(&mut self, _: &mut Liar, outgoing: &mut Outgoing) {
        if matches!(outgoing.message, Message::Ordering(Statement { .. })) {
            outgoing.to.clear();
        }
    }

    fn strike(&mut self, liar: &mut Liar, _: &dyn Machine) -> Option<Duration> {
        let transfers = self.0.take(liar, Transfer::MIN_BYTES, 1);
        let transfers: Vec<Transfer> = transfers.into_iter().cloned().collect();
        for peer in liar.everyone() {
            let batch = liar.seal_at(liar.now - Duration::from_micros(peer.0.into()), &transfers);
            liar.send(vec![peer], Message::Dissemination(Push(batch)));
            liar.count(KIND, "batches for one validator alone");
        }
        // That stays within the quota for a batch's whole life.
        let parameters = liar.committee().parameters();
        Some(parameters.max_batch_lifetime() * 2 / parameters.author_window_batches)
    }
}
