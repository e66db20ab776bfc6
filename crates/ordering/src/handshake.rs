//! What a validator learns from its peers after every start, before it signs anything (S6).
//!
//! A validator cannot tell that its disk is old or has been replaced. So it always asks, with
//! a ping, and always answers, even before it has been answered itself.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{Rank, Round, ValidatorIndex};

use crate::SyncInfo;
use crate::context::View;

/// The time between pings until the handshake is complete.
pub(crate) const HANDSHAKE_RETRY: Duration = Duration::from_millis(400);

#[derive(Debug, Default)]
pub(crate) struct Handshake {
    /// How far each peer first said that it had come.
    answers: BTreeMap<ValidatorIndex, (Round, Rank)>,
}

impl Handshake {
    pub fn on_answer(&mut self, from: ValidatorIndex, answer: &SyncInfo) {
        self.answers.entry(from).or_insert((answer.round(), answer.certified_rank()));
    }

    /// An answer counts once this validator holds proof of all that it claimed.
    pub fn is_complete(&self, view: &View) -> bool {
        let ours = view.sync_info();
        let is_proven =
            |claim: &&(Round, Rank)| claim.0 <= ours.round() && claim.1 <= ours.certified_rank();
        1 + self.answers.values().filter(is_proven).count() >= view.committee.quorum()
    }
}
