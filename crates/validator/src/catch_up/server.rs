//! Answering peers that are catching up.

use tidewater_protocol::{Commit, Height, Timestamp, ValidatorIndex, codec};

use super::{CatchUpMessage, MAX_REPLY_COMMITS};
use crate::turnstile::Turnstile;
use crate::{Action, Read};

/// About four seconds of chain at Kelpline's target.
const REPLY_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub(crate) struct Server {
    turnstile: Turnstile<Height>,
}

impl Server {
    pub fn new() -> Self {
        Self { turnstile: Turnstile::new() }
    }

    pub fn on_request(&mut self, peer: ValidatorIndex, from: Height, actions: &mut Vec<Action>) {
        actions.extend(self.turnstile.enter(peer, from).map(|from| read(peer, from)));
    }

    pub fn on_loaded(
        &mut self,
        now: Timestamp,
        peer: ValidatorIndex,
        mut commits: Vec<Commit>,
        actions: &mut Vec<Action>,
    ) {
        self.turnstile.leave(now, peer, codec::encoded_size(&commits));
        commits.truncate(MAX_REPLY_COMMITS);
        actions.push(Action::send_to(peer, CatchUpMessage::Reply(commits)));
    }

    pub fn tick(&mut self, now: Timestamp, actions: &mut Vec<Action>) {
        while let Some((peer, from)) = self.turnstile.next_due(now) {
            actions.push(read(peer, from));
        }
    }

    pub fn next_wake(&self) -> Timestamp {
        self.turnstile.next_wake()
    }
}

fn read(peer: ValidatorIndex, from: Height) -> Action {
    Action::Read(Read::Chain { peer, from, budget_bytes: REPLY_BYTES })
}
