//! Peers that were caught sending what no honest validator sends.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{SignerSet, Uptime, ValidatorIndex};

/// A banned peer is treated as crashed, which is always safe. So a lie costs its victim a few
/// signature checks for each ban, and not for each message. Bans end, since a validator that has
/// been repaired may be needed for a quorum.
#[derive(Debug)]
pub struct Bans {
    length: Duration,
    banned: SignerSet,
    releases: VecDeque<(Uptime, ValidatorIndex)>,
}

impl Bans {
    /// Nobody is banned yet, and each ban will last for `length`.
    pub fn new(length: Duration) -> Self {
        Self { length, banned: SignerSet::default(), releases: VecDeque::new() }
    }

    /// Those whose ban had not ended at the last call of [`Self::end_bans`].
    pub fn banned(&self) -> &SignerSet {
        &self.banned
    }

    /// Bans a peer, and says whether that is news. A running ban is not made longer.
    pub fn ban(&mut self, peer: ValidatorIndex, now: Uptime) -> bool {
        let is_news = self.banned.insert(peer);
        if is_news {
            self.releases.push_back((now + self.length, peer));
        }
        is_news
    }

    /// Ends the bans whose time is up.
    pub fn end_bans(&mut self, now: Uptime) {
        while let Some((_, peer)) = self.releases.pop_front_if(|(until, _)| *until <= now) {
            self.banned.remove(peer);
        }
    }
}
