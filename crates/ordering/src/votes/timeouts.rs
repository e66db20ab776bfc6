//! Timeouts, gathered unchecked until a quorum of them can make a TC.

use std::collections::BTreeMap;

use tidewater_protocol::{Round, Signed, ValidatorIndex};

use crate::job::Task;
use crate::outbox::Outbox;
use crate::view::View;
use crate::{Message, Timeout};

/// Each validator's latest timeout. The caller makes sure that it came from its signer.
#[derive(Debug, Default)]
pub(crate) struct TimeoutCollector {
    latest: BTreeMap<ValidatorIndex, Signed<Timeout>>,
    /// It stays true for the round. Otherwise a liar could start our clock for L8, replace its
    /// timeout with a later one before we tell the leader, and show the first again at the end.
    has_anyone_given_up: bool,
    is_checking: bool,
}

impl TimeoutCollector {
    pub fn add(&mut self, timeout: Signed<Timeout>, round: Round) {
        if timeout.statement.round >= round {
            self.has_anyone_given_up |= timeout.statement.round == round;
            self.latest.insert(timeout.share.signer, timeout);
        }
    }

    /// It asks for the round to be closed as a timeout does, and counts towards nothing else.
    pub fn on_abstention(&mut self, sat_out: Round, round: Round) {
        self.has_anyone_given_up |= sat_out == round;
    }

    pub fn on_new_round(&mut self, round: Round) {
        self.latest.retain(|_, timeout| timeout.statement.round >= round);
        self.has_anyone_given_up = self.count(round) > 0;
    }

    pub fn forget(&mut self, validator: ValidatorIndex) {
        self.latest.remove(&validator);
    }

    /// Whether anyone has given up the round in progress.
    pub fn has_anyone_given_up(&self) -> bool {
        self.has_anyone_given_up
    }

    pub fn has_given_up(&self, validator: ValidatorIndex, round: Round) -> bool {
        self.latest.get(&validator).is_some_and(|timeout| timeout.statement.round == round)
    }

    /// How many have given up `round`.
    pub fn count(&self, round: Round) -> usize {
        self.of_round(round).count()
    }

    fn of_round(&self, round: Round) -> impl Iterator<Item = &Signed<Timeout>> {
        self.latest.values().filter(move |timeout| timeout.statement.round == round)
    }

    /// This validator's own timeout, once that is synced.
    pub fn own_message(&self, view: &View) -> Option<Message> {
        let timeout = *self.latest.get(&view.me)?;
        Some(Message::Timeout { timeout, sync_info: view.sync_info().clone() })
    }

    /// A timeout counts only once we hold a QC as high as it reports, or a liar could
    /// make a TC that no proposal can satisfy.
    pub fn check(&mut self, view: &View, out: &mut Outbox) {
        let (round, quorum) = (view.round, view.committee.quorum());
        // This runs after every message, and copying n timeouts each time would cost n squared.
        if self.is_checking || self.latest.len() < quorum {
            return;
        }
        let certified = view.sync_info().certified_rank();
        let backed = self.of_round(round).filter(|it| it.statement.highest <= certified);
        let timeouts: Vec<_> = backed.copied().collect();
        if timeouts.len() >= quorum {
            self.is_checking = true;
            out.run(Task::Timeouts { round, timeouts });
        }
    }

    pub fn on_checked(&mut self) {
        self.is_checking = false;
    }
}
