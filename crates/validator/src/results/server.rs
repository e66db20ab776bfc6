//! Answering peers that lack signatures on results.

use tidewater_protocol::{
    CertifiedResults, Height, ResultsVote, Signed, Uptime, ValidatorIndex, codec,
};

use super::{MAX_HEIGHTS, ResultsMessage};
use crate::request_limiter::RequestLimiter;
use crate::{Action, Read};

/// What a peer is to be told about the blocks that it has asked about.
#[derive(Clone, Debug)]
pub(crate) struct ResultsAnswer {
    pub(crate) peer: ValidatorIndex,
    pub(crate) certificates: Vec<CertifiedResults>,
    pub(crate) shares: Vec<Signed<ResultsVote>>,
}

#[derive(Debug)]
pub(crate) struct Server {
    limiter: RequestLimiter<Vec<Height>>,
}

impl Server {
    pub fn new() -> Self {
        Self { limiter: RequestLimiter::new() }
    }

    pub fn on_request(
        &mut self,
        peer: ValidatorIndex,
        heights: &[Height],
        actions: &mut Vec<Action>,
    ) {
        let heights = heights[..heights.len().min(MAX_HEIGHTS)].to_vec();
        actions.extend(self.limiter.enter(peer, heights).map(|heights| read(peer, heights)));
    }

    pub fn answer(&mut self, now: Uptime, answer: ResultsAnswer, actions: &mut Vec<Action>) {
        let ResultsAnswer { peer, certificates, shares } = answer;
        self.limiter.leave(now, peer, codec::encoded_size(&(&certificates, &shares)));
        if !certificates.is_empty() {
            actions.push(Action::send_to(peer, ResultsMessage::Certificates(certificates)));
        }
        if !shares.is_empty() {
            actions.push(Action::send_to(peer, ResultsMessage::Shares(shares)));
        }
    }

    pub fn tick(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        while let Some((peer, heights)) = self.limiter.next_due(now) {
            actions.push(read(peer, heights));
        }
    }

    pub fn next_wake(&self) -> Uptime {
        self.limiter.next_wake()
    }
}

fn read(peer: ValidatorIndex, heights: Vec<Height>) -> Action {
    Action::Read(Read::Results { peer, heights })
}
