//! What a validator learns from its peers after every start, before it signs anything (S6).
//!
//! It always asks, with a ping. Unless it has forgotten (S7, S8), it also answers, even before it
//! has been answered itself. One that has run through a handover has signed nothing since, and waits
//! for no answer (S13).

use std::collections::BTreeMap;

use tidewater_protocol::ValidatorIndex;

use crate::view::View;
use crate::{Reach, Restored, SyncInfo};

#[derive(Debug, Default)]
pub(crate) struct Handshake {
    /// How far each peer first said that it had come.
    answers: BTreeMap<ValidatorIndex, Reach>,
    has_run_through: bool,
}

impl Handshake {
    pub fn new(restored: &Restored) -> Self {
        let is_plain = restored.records.is_empty() && restored.roll_call.is_empty();
        Self { has_run_through: is_plain && restored.incumbent.is_some(), ..Self::default() }
    }

    /// S13: the signer must agree, since this process's memory may be an old image.
    pub fn is_needless(&self, view: &View) -> bool {
        self.has_run_through && view.safety.has_signed_nothing()
    }

    pub fn on_answer(&mut self, from: ValidatorIndex, answer: &SyncInfo) {
        self.answers.entry(from).or_insert(answer.reach());
    }

    /// An answer counts once this validator holds proof of all that it claimed.
    pub fn is_complete(&self, view: &View) -> bool {
        let ours = view.sync_info().reach();
        self.is_needless(view)
            || view
                .safety
                .may_wake(self.answers.values().filter(|&&claim| ours.covers(claim)).count())
    }
}
