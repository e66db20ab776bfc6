//! Peers that were caught sending what no honest validator sends.
//!
//! A suspect is treated as crashed, which is always safe, so a lie costs its
//! victim a few signature checks for each ban and not for each message.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_protocol::{SignerSet, Timestamp, ValidatorIndex};

/// Bans end, since a validator that has been repaired may be needed for a quorum.
const BAN: Duration = Duration::from_secs(8);

#[derive(Debug, Default)]
pub(crate) struct Suspects {
    banned: SignerSet,
    releases: VecDeque<(Timestamp, ValidatorIndex)>,
}

impl Suspects {
    pub fn banned(&self) -> &SignerSet {
        &self.banned
    }

    pub fn ban(&mut self, peer: ValidatorIndex, now: Timestamp) {
        if self.banned.insert(peer) {
            self.releases.push_back((now + BAN, peer));
        }
    }

    pub fn end_bans(&mut self, now: Timestamp) {
        while let Some((_, peer)) = self.releases.pop_front_if(|(until, _)| *until <= now) {
            self.banned.remove(peer);
        }
    }
}
