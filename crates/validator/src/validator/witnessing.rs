//! What shows a validator that its log is the network's (H11): a fresh commit, or enough answers.

use tidewater_protocol::{Height, Recipients, Uptime, ValidatorIndex};

use super::Validator;
use crate::{Action, ReadIndexMessage};

impl Validator {
    pub(super) fn find_witnesses(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        if self.witnesses.ask(now) {
            actions.push(Action::send(Recipients::All, ReadIndexMessage::Request(now)));
            self.read_index.on_question(self.me, now);
        }
    }

    /// A member that has not come as far as we have says nothing of our last blocks.
    pub(super) fn on_witness(&mut self, member: ValidatorIndex, question: Uptime, height: Height) {
        // Where a loss does not end its epoch, one that has come further may be on another branch.
        let is_on_their_branch =
            self.committee.configuration().rules().losses_end_epochs || self.vitals.has_rejoined();
        if is_on_their_branch
            && height >= self.chain.executed().height
            && let Some(until) = self.witnesses.on_answer(member, question)
        {
            self.extend_witness(until);
        }
    }

    /// So a member asks nobody while blocks come. Only its fence (S6) shows that they are new: by a
    /// slow clock, those on its own disk look fresh too.
    pub(super) fn take_commits_as_witness(&mut self) {
        if self.ordering.as_ref().is_some_and(|it| it.rejoined_at().is_some()) {
            self.extend_witness(self.vitals.fresh_until());
        }
    }

    /// Until the log has reached this epoch, it may be of an abandoned branch of an earlier one (H10).
    fn extend_witness(&mut self, until: Uptime) {
        if self.chain.executed().height >= self.committee.root().height {
            self.vitals.on_witnessed(until);
        }
    }
}
