//! How far a key's pledges show that certified blocks were dated (S14).
//!
//! A vote alone shows nothing. A validator with a wrong clock votes for its own blocks, which no
//! quorum certifies, so that nothing is ever executed at their time.

use std::collections::VecDeque;

use tidewater_protocol::{CommitVote, Timestamp, Vote};

use super::{Ground, Pledge};
use crate::dating::earliest_child_of;

/// More than a voter is ever ahead of its commits.
const MOST_VOTES: usize = 64;

/// A key's last votes for ordinary blocks. A commit vote names no time.
#[derive(Clone, Debug, Default)]
pub struct RecentVotes(VecDeque<Vote>);

impl RecentVotes {
    /// Takes a pledge that is signed. The first vote of an epoch gives a time beyond its root's (S16).
    pub fn time_shown_by(&mut self, pledge: Pledge) -> Option<Timestamp> {
        if let Some(vote) = pledge.ordinary_vote() {
            self.0.truncate(MOST_VOTES - 1);
            self.0.push_front(vote);
        }
        match pledge {
            Pledge::Vote(.., Ground::Certified(parent) | Ground::Recovery { parent, .. }) => {
                pledge.ordinary_vote().map(|_| earliest_child_of(&parent))
            }
            Pledge::CommitVote(CommitVote(block)) => {
                self.0.iter().find(|it| it.block == block).map(|it| it.timestamp)
            }
            _ => None,
        }
    }
}
