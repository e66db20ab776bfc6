//! What a validator learns from its peers after every start, before it signs anything (S6).
//!
//! It always asks, with a ping. Unless it has forgotten (S7, S8), it also answers, even before it
//! has been answered itself.

use std::collections::BTreeMap;

use tidewater_protocol::ValidatorIndex;

use crate::view::View;
use crate::{Reach, SyncInfo};

#[derive(Debug, Default)]
pub(crate) struct Handshake {
    /// How far each peer first said that it had come.
    answers: BTreeMap<ValidatorIndex, Reach>,
}

impl Handshake {
    pub fn on_answer(&mut self, from: ValidatorIndex, answer: &SyncInfo) {
        self.answers.entry(from).or_insert(answer.reach());
    }

    /// An answer counts once this validator holds proof of all that it claimed.
    pub fn is_complete(&self, view: &View) -> bool {
        let ours = view.sync_info().reach();
        view.safety.may_wake(self.answers.values().filter(|&&claim| ours.covers(claim)).count())
    }
}
