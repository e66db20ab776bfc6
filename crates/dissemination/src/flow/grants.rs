//! The windows that validators give authors, and what a quorum's windows leave an author (D4).
//!
//! A grant counts from a height and replaces the one before, so none can be hoarded or lost.

use std::collections::VecDeque;

use tidewater_protocol::{BatchHeader, Height, Recipients, Uptime, ValidatorIndex};

use crate::action::Step;
use crate::limits::Limits;
use crate::queue::counted_batch_bytes;
use crate::{Action, Grant, Message};

/// The grants that we give.
pub(crate) struct Granter {
    /// What has been committed of each author's since its last grant.
    freed_bytes: Vec<u64>,
    /// The window that everyone was last told.
    told_bytes: u64,
}

impl Granter {
    pub fn new(limits: &Limits, told_bytes: u64) -> Self {
        Self { freed_bytes: vec![0; limits.size], told_bytes }
    }

    pub fn forget_window(&mut self) {
        self.told_bytes = 0;
    }

    /// Whether everyone must be told of this window, because it differs by over a quarter.
    pub fn is_news(&mut self, window_bytes: u64) -> bool {
        let is_news = window_bytes.abs_diff(self.told_bytes) > self.told_bytes / 4;
        if is_news {
            self.told_bytes = window_bytes;
        }
        is_news
    }

    pub fn batch_committed(&mut self, author: ValidatorIndex, header: &BatchHeader) {
        self.freed_bytes[author.as_usize()] += counted_batch_bytes(header);
    }

    /// Tells those for whom at least `least_bytes` have been freed.
    pub fn send(&mut self, step: &mut Step, grant: Grant, least_bytes: u64) {
        let is_due = |peer: &ValidatorIndex| {
            let freed_bytes = &mut self.freed_bytes[peer.as_usize()];
            let is_due = *freed_bytes >= least_bytes;
            *freed_bytes *= u64::from(!is_due);
            is_due
        };
        let peers: Vec<_> = step.limits.peers().filter(is_due).collect();
        if !peers.is_empty() && !step.limits.is_guest() {
            let (to, message) = (Recipients::Some(peers), Message::Grant(grant));
            step.out.push(Action::Send { to, message });
        }
    }
}

/// The grants that we have been given, our own included.
pub(crate) struct Grants {
    newest: Vec<Grant>,
    quorum: usize,
    /// Our batches that we have lately executed, oldest first. Slower peers still count them.
    executed: VecDeque<Executed>,
    executed_bytes: u64,
    window_bytes: u64,
    covered_bytes: u64,
}

struct Executed {
    at: Uptime,
    height: Height,
    /// All that we had executed of our own before it.
    after_bytes: u64,
}

impl Grants {
    /// A peer that has not spoken yet is taken to grant what we do at the start.
    pub fn new(limits: &Limits, quorum: usize, window_bytes: u64) -> Self {
        let newest = vec![
            Grant {
                height: Height(0),
                window_bytes,
                is_strained: false,
                declines_pushes: false
            };
            limits.size
        ];
        let (executed, covered_bytes) = (VecDeque::new(), window_bytes);
        Self { newest, quorum, executed, executed_bytes: 0, window_bytes, covered_bytes }
    }

    /// The largest window that a quorum gives us.
    pub fn window_bytes(&self) -> u64 {
        self.window_bytes
    }

    /// What a quorum lets us have in batches that we have not executed.
    pub fn covered_bytes(&self) -> u64 {
        self.covered_bytes
    }

    pub fn insert(&mut self, from: ValidatorIndex, grant: Grant) {
        let Some(newest) = self.newest.get_mut(from.as_usize()) else { return };
        *newest = grant;
        self.window_bytes = self.of_quorum(|grant| grant.window_bytes);
        self.covered_bytes = self
            .of_quorum(|grant| grant.window_bytes.saturating_sub(self.bytes_above(grant.height)));
    }

    /// It counts from our own next grant, which follows every block.
    pub fn own_batch_executed(&mut self, step: &Step, height: Height, header: &BatchHeader) {
        let forgotten_before = step.now - step.limits.batch_lifetime;
        while self.executed.pop_front_if(|it| it.at < forgotten_before).is_some() {}
        self.executed.push_back(Executed {
            at: step.now,
            height,
            after_bytes: self.executed_bytes,
        });
        self.executed_bytes += counted_batch_bytes(header);
    }

    fn bytes_above(&self, height: Height) -> u64 {
        let first = self.executed.get(self.executed.partition_point(|it| it.height <= height));
        first.map_or(0, |first| self.executed_bytes - first.after_bytes)
    }

    fn of_quorum(&self, bytes_of: impl Fn(&Grant) -> u64) -> u64 {
        let mut all: Vec<_> = self.newest.iter().map(bytes_of).collect();
        *all.select_nth_unstable(self.newest.len() - self.quorum).1
    }
}
