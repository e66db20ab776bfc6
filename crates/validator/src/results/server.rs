//! Answering peers that lack signatures on results.

use tidewater_protocol::{
    CertifiedResults, Height, ResultsVote, Signed, Timestamp, ValidatorIndex, codec,
};

use super::{MAX_HEIGHTS, ResultsMessage};
use crate::turnstile::Turnstile;
use crate::{Action, Read};

#[derive(Debug)]
pub(crate) struct Server {
    turnstile: Turnstile<Vec<Height>>,
}

impl Server {
    pub fn new() -> Self {
        Self { turnstile: Turnstile::new() }
    }

    pub fn on_request(
        &mut self,
        peer: ValidatorIndex,
        heights: &[Height],
        actions: &mut Vec<Action>,
    ) {
        let heights = heights[..heights.len().min(MAX_HEIGHTS)].to_vec();
        actions.extend(self.turnstile.enter(peer, heights).map(|heights| read(peer, heights)));
    }

    pub fn answer(
        &mut self,
        now: Timestamp,
        peer: ValidatorIndex,
        certificates: Vec<CertifiedResults>,
        shares: Vec<Signed<ResultsVote>>,
        actions: &mut Vec<Action>,
    ) {
        self.turnstile.leave(now, peer, codec::encoded_size(&(&certificates, &shares)));
        if !certificates.is_empty() {
            actions.push(Action::send_to(peer, ResultsMessage::Certificates(certificates)));
        }
        if !shares.is_empty() {
            actions.push(Action::send_to(peer, ResultsMessage::Shares(shares)));
        }
    }

    pub fn tick(&mut self, now: Timestamp, actions: &mut Vec<Action>) {
        while let Some((peer, heights)) = self.turnstile.next_due(now) {
            actions.push(read(peer, heights));
        }
    }

    pub fn next_wake(&self) -> Timestamp {
        self.turnstile.next_wake()
    }
}

fn read(peer: ValidatorIndex, heights: Vec<Height>) -> Action {
    Action::Read(Read::Results { peer, heights })
}
