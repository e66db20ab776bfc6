//! Whether a round lacks nothing but the votes of slow members (L13).
//!
//! A TC needs a quorum too, and a timeout goes through the same disk and signer as a vote. So if a
//! quorum needs a slow member, giving up never beats waiting for it. Nobody can tell how slow
//! another is, but an honest member that will *not* vote says so: it complains. So the others wait for
//! as long as none of the missing ones does.
//!
//! Liars gain nothing in a stable network. There the honest are a quorum, and each votes or complains
//! within the long timeout.

use tidewater_protocol::{Rank, Recipients, Uptime, ValidatorIndex};

use crate::outbox::Outbox;
use crate::view::View;
use crate::votes::VoteCollector;

#[derive(Debug, Default)]
pub(crate) struct SlowVoters {
    /// Never, while a commit is overdue for their sake.
    awaited_until: Uptime,
    /// The ranks of the highest QC and commit, and since when no vote has been sent again for them.
    standstill: ([Rank; 2], Uptime),
}

impl SlowVoters {
    /// Whether to wait for them. `pledged_at` is the time of our oldest pledge for a block that is
    /// not final, and `objectors` have lately complained.
    pub fn are_awaited(
        &mut self,
        pledged_at: Option<Uptime>,
        mut objectors: impl Iterator<Item = ValidatorIndex>,
        votes: &VoteCollector,
        view: &View,
        out: &mut Outbox,
    ) -> bool {
        let long = view.timing.long_timeout();
        let ranks = [view.sync_info().certified_rank(), view.sync_info().committed_rank()];
        if ranks != self.standstill.0 {
            self.standstill = (ranks, view.now);
        }
        let is_overdue = pledged_at.is_some_and(|at| out.is_due(at + long));
        if !is_overdue && self.awaited_until <= view.now {
            return false;
        }
        let voters = votes.voters_of_next_step(view);
        // With few votes it is rather this validator that is cut off, unless its own disk is late too.
        let is_under_way = voters.len() >= view.committee.one_honest() || view.safety.is_syncing();
        if is_overdue && is_under_way && has_done_its_part(view) {
            self.awaited_until = Uptime::NEVER;
            // Otherwise all would wait for each other if votes were lost. More would burden the slow.
            if out.is_due(self.standstill.1 + long) {
                self.standstill.1 = view.now;
                votes
                    .own_for_next_step(view)
                    .into_iter()
                    .for_each(|it| out.send(Recipients::All, it));
            }
        } else if self.awaited_until == Uptime::NEVER {
            // The pipeline was full, and the leader's next block may come after the commit.
            self.awaited_until = view.now + view.timing.leader_timeout();
        }
        !out.is_due(self.awaited_until) && objectors.all(|it| voters.contains(it))
    }
}

/// Whether this validator has made the pledge that the next certificate needs. A vote for a block
/// that a closed round has left behind is none, or liars could have all wait for different blocks.
fn has_done_its_part(view: &View) -> bool {
    let certified = view.sync_info().certified_rank();
    if view.awaits_commit_votes() {
        view.safety.takes_part_in(certified.round)
    } else {
        view.vote_in_round().is_some_and(|vote| vote.block.rank() > certified)
    }
}
