//! Looks alive and vouches for nothing, so that the quorum needs every honest member and may not know it.
//!
//! - `never-vouch` does only that.
//! - `only-ping` signs no vote, result or seal either.
//! - `feign-slow` tells a long delay, so that a slow member may not think that it is slow.
//! - `feign-quick` tells none at all, so that many may think that they are.

use tidewater_dissemination::Message::Share;
use tidewater_ordering::Message::{CommitVote, Delay, Statement, Vote};
use tidewater_scenario::FaultKind::{self, FeignQuick, FeignSlow, OnlyPing};
use tidewater_validator::Message;

use super::{Outgoing, Tactic};
use crate::liar::Liar;

const LONG_DELAY_US: u32 = 5_000_000;

pub struct StandBy(pub FaultKind);

impl Tactic for StandBy {
    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        match (&mut outgoing.message, self.0) {
            (Message::Ordering(Statement { .. }) | Message::Dissemination(Share(_)), _)
            | (
                Message::Ordering(Vote(_) | CommitVote(_)) | Message::Results(_) | Message::Seal(_),
                OnlyPing,
            ) => {
                outgoing.to.clear();
                liar.count(self.0, "signatures withheld");
            }
            (Message::Ordering(Delay(delay_us)), FeignSlow | FeignQuick) => {
                *delay_us = if self.0 == FeignSlow { LONG_DELAY_US } else { 0 };
                liar.count(self.0, "false delays");
            }
            _ => {}
        }
    }
}
