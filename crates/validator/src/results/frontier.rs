//! How far the others have executed, while our own executor lags (C9, C13).
//!
//! Only execution shows where the log ends, and whether a change is pending.
//! So a member that lags asks its peers, and believes what f+1 of them say. What they say of a block
//! stays true, so an answer needs no date.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    Committee, Height, Position, Recipients, SignerSet, Uptime, ValidatorIndex,
};

use super::ResultsMessage;
use crate::{Action, Executed};

/// A member asks once it lags by this much, and then this often.
const INTERVAL: Duration = Duration::from_secs(1);
/// How often it asks while a reader waits. Peers execute a certified block within a few of these.
const READERS_INTERVAL: Duration = Duration::from_millis(100);
/// For this long a question shows that its asker lags, and an answer that a change is pending.
const BELIEVED_FOR: Duration = Duration::from_secs(3);

/// How far a validator has executed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    /// A final block that it has executed, and that has not ended an epoch.
    pub height: Height,
    /// Where the log ends after that block.
    pub log_end: Position,
    /// Whether a change waits for members' declarations, which they make once they have executed it.
    pub is_change_pending: bool,
}

#[derive(Clone, Copy, Default)]
struct Member {
    progress: Option<Progress>,
    answered_at: Uptime,
    lags_until: Uptime,
}

pub(crate) struct Frontier {
    own: Option<Progress>,
    members: Vec<Member>,
    one_honest: usize,
    asked_at: Uptime,
    next_question: Uptime,
}

impl Frontier {
    pub fn new(committee: &Committee) -> Self {
        Self {
            own: None,
            members: vec![Member::default(); committee.size()],
            one_honest: committee.one_honest(),
            asked_at: Uptime(0),
            next_question: Uptime::NEVER,
        }
    }

    pub fn on_executed(&mut self, executed: &Executed) {
        if executed.handover.is_none() {
            let (height, log_end) = (executed.results.height, executed.results.next_position());
            let is_change_pending = executed.awaits_declarations;
            self.own = Some(Progress { height, log_end, is_change_pending });
        }
    }

    /// Answers from memory, so that a question costs neither a read nor a signature.
    pub fn on_question(&mut self, now: Uptime, peer: ValidatorIndex, actions: &mut Vec<Action>) {
        if let Some(member) = self.members.get_mut(peer.as_usize()) {
            member.lags_until = now + BELIEVED_FOR;
        }
        actions.extend(self.own.map(|own| Action::send_to(peer, ResultsMessage::Progress(own))));
    }

    pub fn on_answer(&mut self, now: Uptime, member: ValidatorIndex, progress: Progress) {
        let member = &mut self.members[member.as_usize()];
        (member.progress, member.answered_at) = (Some(progress), now);
    }

    /// Whether an executor that is so far behind its chain goes by the others.
    pub fn is_long(lag: Duration) -> bool {
        lag > INTERVAL
    }

    /// Asks the others, if we lag and it is time.
    pub fn ask(&mut self, now: Uptime, lag: Duration, is_read: bool, actions: &mut Vec<Action>) {
        if !Self::is_long(lag) {
            return self.next_question = Uptime::NEVER;
        }
        let interval = if is_read { READERS_INTERVAL } else { INTERVAL };
        if self.asked_at + interval <= now {
            self.asked_at = now;
            actions.push(Action::send(Recipients::All, ResultsMessage::Request(Vec::new())));
        }
        self.next_question = self.asked_at + interval;
    }

    /// If an honest member has executed the block at `height` and its epoch has gone on, a position
    /// that the log had not passed by that block.
    pub fn log_end_at(&self, height: Height) -> Option<Position> {
        let beyond =
            self.members.iter().filter_map(|it| it.progress.filter(|it| it.height >= height));
        let mut ends = Vec::from_iter(beyond.map(|it| it.log_end));
        (ends.len() >= self.one_honest).then(|| *ends.select_nth_unstable(self.one_honest - 1).1)
    }

    /// Whether we, or else an honest member that is ahead of us, have seen a change that is pending.
    pub fn is_change_pending(&self, now: Uptime) -> bool {
        let says_so = |member: &&Member| {
            member.progress.is_some_and(|it| it.is_change_pending)
                && now < member.answered_at + BELIEVED_FOR
        };
        let is_asking = self.next_question != Uptime::NEVER;
        self.own.is_some_and(|own| own.is_change_pending)
            || (is_asking && self.members.iter().filter(says_so).count() >= self.one_honest)
    }

    /// The peers that have lately asked.
    pub fn laggards(&self, now: Uptime) -> SignerSet {
        let members = (0..).map(ValidatorIndex).zip(&self.members);
        members.filter(|(_, it)| now < it.lags_until).map(|(member, _)| member).collect()
    }

    pub fn next_wake(&self) -> Uptime {
        self.next_question
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{BlockResults, Digest, Epoch, Handover};
    use tidewater_testkit::{START, START_UPTIME, TestNetwork};

    use super::*;

    /// What a laggard among four has heard from these members: a height and the log's end.
    fn told(answers: &[(u16, u64, u64)], is_change_pending: bool) -> Frontier {
        let mut frontier = Frontier::new(&TestNetwork::new(4).committee);
        frontier.ask(START_UPTIME, Duration::from_secs(60), false, &mut Vec::new());
        for &(member, height, end) in answers {
            let progress =
                Progress { height: Height(height), log_end: Position(end), is_change_pending };
            frontier.on_answer(START_UPTIME, ValidatorIndex(member), progress);
        }
        frontier
    }

    #[test]
    fn c9_a_liar_can_neither_cover_a_height_nor_shorten_the_log() {
        let end = |answers| told(answers, false).log_end_at(Height(7)).map(|it| it.0);
        assert_eq!(end(&[(1, 99, 0), (1, 99, 0), (2, 6, 60), (3, 6, 60)]), None);
        assert_eq!(end(&[(1, 99, 0), (2, 7, 70), (3, 6, 60)]), Some(70));
        assert_eq!(end(&[(1, 99, u64::MAX), (2, 7, 70), (3, 8, 80)]), Some(80));
    }

    /// The next epoch may have acked more, so that block covers no poll.
    #[test]
    fn c9_a_peer_never_names_the_last_block_of_its_epoch() {
        let network = TestNetwork::new(4);
        let mut frontier = Frontier::new(&network.committee);
        for height in [1, 2] {
            let results = BlockResults {
                height: Height(height),
                block: network.committee.root().digest,
                timestamp: START,
                date: None,
                first_position: Position(height),
                entry_count: 1,
                root: Digest::default(),
            };
            let configuration = network.committee.configuration().clone();
            let handover =
                Handover { epoch: Epoch(1), last: results, configuration, results_root: None };
            frontier.on_executed(&Executed {
                results,
                is_certified: false,
                junk_bytes: Vec::new(),
                skipped: Default::default(),
                awaits_declarations: false,
                handover: (height == 2).then(|| handover.into()),
            });
        }
        let (height, log_end) = (Height(1), Position(2));
        assert_eq!(frontier.own, Some(Progress { height, log_end, is_change_pending: false }));
    }

    #[test]
    fn c13_a_laggard_hears_of_a_change_from_more_than_f_and_only_for_a_while() {
        assert!(!told(&[(1, 7, 70)], true).is_change_pending(START_UPTIME));
        let frontier = told(&[(1, 7, 70), (2, 7, 70)], true);
        assert!(frontier.is_change_pending(START_UPTIME));
        assert!(!frontier.is_change_pending(START_UPTIME + Duration::from_secs(60)));
    }
}
