//! Whether this validator can take part in ordering, and which of its peers do (C11).
//!
//! That is another matter than being whole. A member that cannot vote is still a copy of the history.

use std::time::Duration;

use tidewater_protocol::{Committee, SignerSet, Uptime, ValidatorIndex};

/// A voting log that has synced nothing of what waits for this long counts as stalled.
const MAX_SYNC_TIME: Duration = Duration::from_secs(3);
/// A peer counts as a voter for this long after a vote. Even an idle network commits every two seconds.
const VOTE_LIFETIME: Duration = Duration::from_secs(5);

/// Why a validator cannot take part. For a guest, why it could not if it had a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hindrance {
    /// It has been told to stop (C12).
    Stopping,
    /// It has accepted a loss, and waits for other members (S11).
    Recovering,
    /// Its mark is lost (S8).
    MarkLost,
    /// Its data folder is behind its mark.
    BehindMark,
    /// It has yet to execute a block newer than its start.
    Starting,
    /// It lags.
    Behind,
    /// Its disk refuses batches or commits.
    DiskFull,
    /// Its voting log is full, or hangs.
    VotesUnwritten,
    /// Its write log hangs.
    LogUnwritten,
    /// Its signer does not sign.
    SignerAway,
}

/// Watches this validator's own votes on their way to the disk, and its peers' as they arrive.
#[derive(Debug)]
pub(crate) struct VoteWatch {
    newest_record: u64,
    /// Since when records have waited without any being synced.
    waiting_since: Option<Uptime>,
    /// For each member.
    votes_until: Vec<Uptime>,
}

impl VoteWatch {
    pub fn new(committee: &Committee) -> Self {
        let votes_until = vec![Uptime(0); committee.size()];
        Self { newest_record: 0, waiting_since: None, votes_until }
    }

    pub fn on_record(&mut self, now: Uptime, sequence: u64) {
        self.newest_record = sequence;
        self.waiting_since.get_or_insert(now);
    }

    pub fn on_persisted(&mut self, now: Uptime, sequence: u64) {
        self.waiting_since = (sequence < self.newest_record).then_some(now);
    }

    pub fn is_stalled(&self, now: Uptime) -> bool {
        self.waiting_since.is_some_and(|since| since + MAX_SYNC_TIME <= now)
    }

    /// The vote need not be sound: a liar could as well vote now, and fall silent later.
    pub fn on_vote(&mut self, now: Uptime, member: ValidatorIndex) {
        self.votes_until[member.as_usize()] = now + VOTE_LIFETIME;
    }

    pub fn voters(&self, now: Uptime) -> SignerSet {
        let members = (0..).map(ValidatorIndex).zip(&self.votes_until);
        members.filter(|&(_, &until)| now < until).map(|(member, _)| member).collect()
    }
}
