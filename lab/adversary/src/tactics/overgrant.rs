//! Grants without limit and claims to be quick, but vouches for nothing and casts no vote (D4, L11).
//!
//! It still answers pings, so it seems alive. Authors then count on a quorum of liars and quick
//! validators, while their batches need the slowest honest one.

use tidewater_dissemination::Message::Share;
use tidewater_dissemination::{self as dissemination, Grant};
use tidewater_ordering::Message::{CommitVote, Delay, Statement, Vote};
use tidewater_protocol::Height;
use tidewater_scenario::FaultKind::Overgrant as KIND;
use tidewater_validator::Message;

use super::{Outgoing, Tactic};
use crate::liar::Liar;

pub struct Overgrant;

impl Tactic for Overgrant {
    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        match &mut outgoing.message {
            Message::Dissemination(dissemination::Message::Grant(grant)) => {
                *grant = Grant {
                    height: Height(u64::MAX),
                    window_bytes: u64::MAX,
                    is_strained: false,
                    declines_pushes: false,
                };
                liar.count(KIND, "grants inflated");
            }
            Message::Ordering(Delay(delay_us)) => *delay_us = 0,
            Message::Dissemination(Share(_))
            | Message::Ordering(Statement { .. } | Vote(_) | CommitVote(_)) => outgoing.to.clear(),
            _ => {}
        }
    }
}
