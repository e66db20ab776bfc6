//! This epoch's commits, while the chain still lacks blocks of the epochs before it.
//!
//! A validator votes from the moment that it enters an epoch, because the root is final whether it
//! holds that block or not. What it commits meanwhile waits here.

use tidewater_protocol::{Commit, Height, Verified};

use super::{MAX_BACKLOG, total_weight};

#[derive(Debug, Default)]
pub(crate) struct EarlyCommits {
    commits: Vec<Verified<Commit>>,
    weight: usize,
}

impl EarlyCommits {
    pub fn push(&mut self, commit: Verified<Commit>) {
        self.weight += total_weight(&commit.blocks);
        self.commits.push(commit);
    }

    pub fn newest(&self) -> Option<Height> {
        self.commits.last().map(|commit| commit.tip().height)
    }

    pub fn has_room(&self) -> bool {
        self.weight < MAX_BACKLOG
    }

    pub fn take(&mut self) -> Vec<Verified<Commit>> {
        std::mem::take(self).commits
    }
}
