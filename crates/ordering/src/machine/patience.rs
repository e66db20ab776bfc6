//! How long this leader is waited for: as usual, longer with an excuse, or less once it is gone (L4).

use std::time::Duration;

use tidewater_protocol::{Rank, Timestamp};

use super::Ordering;
use crate::Standing;
use crate::job::Task;

impl Ordering {
    /// With the leader silent there is nothing to check, and so nothing to show that the machine
    /// is no longer slow. Verifying our own proofs again does. An empty job would not: it is quick
    /// on a slow CPU too.
    pub(super) fn probe(&mut self) {
        if self.running_jobs == 0 && self.is_due(self.timing.probe_at()) {
            self.run(Task::Probe(Standing::clone(self.safety.standing())));
        }
    }

    /// `passed_at` is when the leader got its oldest waiting certificate.
    pub(super) fn patience_with_leader(&mut self, passed_at: Option<Timestamp>) -> Duration {
        // The outage that deposed a leader may show only between two pings.
        if self.turn.recovery.is_some() {
            self.timing.set_spare_voters(self.survey.has_spare_voters(self.now));
        }
        let (usual, longer) = (self.timing.patience(), self.timing.patience_with_voters());
        if usual > self.timing.patience_with_the_gone() && self.is_leader_gone() {
            return self.timing.patience_with_the_gone();
        }
        // An election has limits of its own, and the winner may need the stall's one stint.
        if longer == usual || self.is_electing() || !self.is_late_with_excuse(passed_at, usual) {
            return usual;
        }
        let borne_until = self.overtime.claim(self.now, longer - usual, self.is_vote_split());
        if self.is_due(borne_until) { usual } else { longer }
    }

    /// A late commit may be the voters' fault, and so may a certificate that waited behind it.
    /// The backlog that a recovery leaves is not the winner's fault either, if it is at work on that.
    /// Any other certificate is the leader's own affair, however few voters there are.
    fn is_late_with_excuse(&mut self, passed_at: Option<Timestamp>, usual: Duration) -> bool {
        let Some(&(_, voted_at)) = self.turn.awaiting_commit.front() else { return false };
        if self.is_due(voted_at + usual) {
            self.turn.held_up_at = Some(self.now);
            return true;
        }
        let is_at_work = self.turn.authors.len() >= self.committee.one_honest();
        let won_at = self.turn.led_since.filter(|_| self.turn.recovery.is_some() && is_at_work);
        let excused_until = self.turn.held_up_at.max(won_at.map(|won_at| won_at + usual));
        passed_at.is_some_and(|since| Some(since) <= excused_until && self.is_due(since + usual))
    }

    /// Whether the oldest block of the leader's that we wait for has a rival.
    fn is_vote_split(&self) -> bool {
        let round = self.turn.round;
        let awaited = self.turn.leader.and(self.turn.awaiting_commit.front());
        awaited.is_some_and(|&(height, _)| self.votes.is_split(Rank { round, height }))
    }

    /// Whether the leader has stopped both proposing and answering pings, while a quorum answers.
    fn is_leader_gone(&mut self) -> bool {
        let is_silent = |leader| leader != self.me && !self.survey.is_live(leader, self.now);
        self.turn.leader.is_some_and(is_silent)
            && self.is_due(self.turn.progressed_at + self.timing.patience_with_the_gone())
            && self.survey.reach(self.now).is_some()
    }
}
