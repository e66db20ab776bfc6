//! Sending votes to the leader alone, when messages are dear and hops are cheap (L8).
//!
//! Votes to everyone cost each validator 2n messages a block, and votes to the leader cost it four.
//! The leader is trusted with nothing but time: its certificates are verified like anyone's, and
//! votes that it sits on go to everyone while there is still time to commit.

use tidewater_protocol::{Recipients, Round, Timestamp};

use super::Ordering;
use crate::Message;

impl Ordering {
    /// Sends our vote, of either kind, for a block of `round`.
    pub(super) fn send_ballot(&mut self, round: Round, ballot: Message) {
        let is_entrusted = self.timing.is_entrusting_worthwhile()
            && round == self.turn.round
            && !self.is_recovering()
            && self.now < self.reclaim_at();
        match self.turn.leader.filter(|_| is_entrusted) {
            Some(leader) => {
                self.turn.has_entrusted = true;
                if leader != self.me {
                    self.send(Recipients::One(leader), ballot);
                }
            }
            None => self.send(Recipients::All, ballot),
        }
    }

    /// As the leader of `round`, shows a new certificate to those who may have none to make.
    pub(super) fn announce(&mut self, round: Round) {
        let is_leading = round == self.turn.round && self.turn.leader == Some(self.me);
        if is_leading && self.timing.may_others_entrust() {
            self.send(Recipients::All, Message::Standing(self.safety.standing().clone()));
        }
    }

    /// Sends to everyone the votes that the leader has not turned into a commit in time.
    pub(super) fn reclaim_votes(&mut self) {
        if self.turn.has_entrusted && self.is_due(self.reclaim_at()) {
            self.turn.has_entrusted = false;
            for ballot in self.open_ballots() {
                self.send(Recipients::All, ballot);
            }
        }
    }

    /// Our votes of both kinds for blocks that are not proven final.
    pub(super) fn open_ballots(&self) -> Vec<Message> {
        let votes = self.votes.cast_by(self.me).map(Message::Vote);
        votes.chain(self.commit_votes.cast_by(self.me).map(Message::CommitVote)).collect()
    }

    fn reclaim_at(&self) -> Timestamp {
        let oldest = self.turn.awaiting_commit.front();
        oldest.map_or(Timestamp::NEVER, |&(_, voted_at)| voted_at + self.timing.patience() / 2)
    }
}
