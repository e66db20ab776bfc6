//! The short cut by which shares reach the leader without passing the author (D9).

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{BatchDigest, Share, Uptime, ValidatorIndex};

use crate::action::Step;
use crate::{BatchShare, Message};

/// A leader hears from everyone about every batch, so shares travel together,
/// this many times in a batch interval.
const SENDS_PER_INTERVAL: u32 = 10;
const MAX_IN_A_MESSAGE: usize = 1_024;

/// A share that overtakes its batch is kept for between one and two of these.
const EARLY_FOR: Duration = Duration::from_millis(500);
const MAX_EARLY_FROM_EACH: u16 = 512;

/// Our shares on their way to the leader.
#[derive(Default)]
pub(crate) struct LeaderShares {
    pub leader: Option<ValidatorIndex>,
    unsent: Vec<BatchShare>,
    send_at: Uptime,
}

impl LeaderShares {
    pub fn share(&mut self, shares: &[BatchShare]) {
        self.unsent.extend(shares);
    }

    pub fn next_wake(&self) -> Uptime {
        if self.unsent.is_empty() { Uptime::NEVER } else { self.send_at }
    }

    pub fn advance(&mut self, step: &mut Step) {
        if step.now < self.next_wake() {
            return;
        }
        self.send_at = step.now + step.limits.batch_interval / SENDS_PER_INTERVAL;
        if let Some(leader) = self.leader.filter(|&leader| leader != step.limits.me) {
            for shares in self.unsent.chunks(MAX_IN_A_MESSAGE) {
                step.send(leader, Message::Shares(shares.to_vec()));
            }
        }
        self.unsent.clear();
    }
}

/// Shares that reached us, as a leader, before their batch did. Those of the
/// author's neighbours often do, and they are the very ones that come first.
pub(crate) struct EarlyShares {
    newer: BTreeMap<BatchDigest, Vec<Share>>,
    older: BTreeMap<BatchDigest, Vec<Share>>,
    /// How many each signer has put in `newer`.
    counts: Vec<u16>,
    turn_over_at: Uptime,
}

impl EarlyShares {
    pub fn new(committee_size: usize) -> Self {
        let (newer, older) = Default::default();
        Self { newer, older, counts: vec![0; committee_size], turn_over_at: Uptime(0) }
    }

    pub fn keep(&mut self, now: Uptime, digest: BatchDigest, share: Share) {
        if self.turn_over_at <= now {
            self.turn_over_at = now + EARLY_FOR;
            self.older = std::mem::take(&mut self.newer);
            self.counts.fill(0);
        }
        let count = &mut self.counts[share.signer.as_usize()];
        if *count < MAX_EARLY_FROM_EACH {
            *count += 1;
            self.newer.entry(digest).or_default().push(share);
        }
    }

    pub fn take(&mut self, digest: &BatchDigest) -> impl Iterator<Item = Share> + use<> {
        self.older.remove(digest).into_iter().chain(self.newer.remove(digest)).flatten()
    }
}
