//! Confirming that this validator has executed everything that has been acked (C9).
//!
//! No clock can show that, so it asks a quorum how far they have come. An acked block has the
//! commit votes of a quorum, which shares an honest member with any other. That member had seen
//! the block certified before the ack, and names no lower height afterwards. The answers need no
//! proof: a liar that names too great a height only leaves itself out.
//!
//! That member may since have woken from an image of its memory, or a copy of it may have voted.
//! So it reads its mark after the question has come, and answers only if it has not forgotten.
//!
//! A validator whose executor lags has no present state to give, but it still learns the height and
//! the log's end. A client needs those from a quorum, and the state only from f+1.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    BlockHeader, Committee, Height, Position, Recipients, Uptime, ValidatorIndex,
};

use crate::{Action, Event, Unsigned};

/// The least time between two polls, for each member. So readers cannot make a validator send more
/// than 1,000 requests a second, whatever the size of the committee. It grows with a long block
/// interval, up to [`REPEAT_AFTER`]: late transfers ask for polls at every validator of an overload.
const GAP_PER_MEMBER: Duration = Duration::from_millis(1);
/// How long before those that have not answered are asked again.
const REPEAT_AFTER: Duration = Duration::from_millis(500);
/// The most polls that wait for our execution. A reader gives up after a few.
const MAX_UNEXECUTED: usize = 64;

/// A question about the present, and its answer. The time is the asker's, and names its poll.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReadIndexMessage {
    /// How far have you come?
    Request(Uptime),
    /// I know of no certified block above this height.
    Reply(Uptime, Height),
}

/// What a validator knows of the present without having executed it.
#[derive(Clone, Copy, Debug)]
pub struct Cover {
    /// It holds for all that had been acked anywhere by this time, on the validator's own clock.
    pub as_of: Uptime,
    /// None of that lies beyond this final block.
    pub block: BlockHeader,
    /// None of that lies at this position or beyond.
    pub log_end: Position,
}

struct Poll {
    began_at: Uptime,
    /// By member.
    heights: Vec<Option<Height>>,
    /// The least height that covers the answers of a quorum.
    needed: Option<Height>,
}

/// Runs one poll at a time. All who ask while it is open share the next.
pub(crate) struct ReadIndex {
    me: ValidatorIndex,
    size: usize,
    quorum: usize,
    gap: Duration,
    is_wanted: bool,
    poll: Option<Poll>,
    /// Polls that have ended before we had executed their heights. There is one for each height at most.
    unexecuted: VecDeque<(Height, Uptime)>,
    /// When the open poll is repeated, or else the next may begin.
    next_attempt: Uptime,
    /// Each asker's newest poll, ours included, until the mark is next read.
    questions: BTreeMap<ValidatorIndex, Uptime>,
    /// The mark is read again when the signer has answered, or else at this time.
    next_reading: Uptime,
}

impl ReadIndex {
    pub fn new(committee: &Committee, me: ValidatorIndex) -> Self {
        let (size, quorum) = (committee.size(), committee.quorum());
        let gap = GAP_PER_MEMBER * size as u32;
        Self {
            me,
            size,
            quorum,
            gap: gap.mul_f64(committee.parameters().timeout_factor()).min(REPEAT_AFTER).max(gap),
            is_wanted: false,
            poll: None,
            unexecuted: VecDeque::new(),
            next_attempt: Uptime(0),
            questions: BTreeMap::new(),
            next_reading: Uptime(0),
        }
    }

    /// Asks for a poll that begins no sooner than now. A guest's readers get none (H6).
    pub fn request(&mut self) {
        self.is_wanted |= self.me.as_usize() < self.size;
    }

    /// Asks for the one poll that a guest needs, if it has lost its mark (S9).
    pub fn request_as_guest(&mut self) {
        (self.is_wanted, self.poll) = (true, None);
    }

    /// Drops all questions. The epoch is over, and its members cannot speak for the next one.
    pub fn close(&mut self) {
        (self.is_wanted, self.poll) = (false, None);
        self.unexecuted.clear();
    }

    pub fn on_reply(&mut self, member: ValidatorIndex, began_at: Uptime, height: Height) {
        if let Some(poll) = self.poll.as_mut().filter(|poll| poll.began_at == began_at) {
            poll.heights[member.as_usize()].get_or_insert(height);
            let mut heights = Vec::from_iter(poll.heights.iter().flatten().copied());
            poll.needed = (heights.len() >= self.quorum)
                .then(|| *heights.select_nth_unstable(self.quorum - 1).1);
        }
    }

    /// The height that the open poll waits for, once a quorum has answered it.
    pub fn awaited_height(&self) -> Option<Height> {
        self.poll.as_ref()?.needed
    }

    /// An honest member has executed this final block, and the epoch has gone on after it.
    pub fn on_executed_elsewhere(
        &mut self,
        block: BlockHeader,
        log_end: Position,
        actions: &mut Vec<Action>,
    ) {
        if let Some((needed, as_of)) = self.end_poll(|needed| needed <= block.height) {
            // A later poll serves the readers of an earlier one, once it is executed.
            let kept = self.unexecuted.partition_point(|it| it.0 < needed);
            self.unexecuted.truncate(kept.min(MAX_UNEXECUTED - 1));
            self.unexecuted.push_back((needed, as_of));
            actions.push(Action::Report(Event::Covered(Cover { as_of, block, log_end }.into())));
        }
    }

    fn end_poll(&mut self, is_reached: impl Fn(Height) -> bool) -> Option<(Height, Uptime)> {
        let poll = self.poll.take_if(|poll| poll.needed.is_some_and(is_reached))?;
        self.next_attempt = poll.began_at + self.gap;
        Some((poll.needed?, poll.began_at))
    }

    pub fn on_question(&mut self, asker: ValidatorIndex, poll: Uptime) {
        self.questions.insert(asker, poll);
    }

    /// Gives our answer, if we have one, to `questions` that came before the mark was read.
    pub fn on_mark_read(
        &mut self,
        questions: BTreeMap<ValidatorIndex, Uptime>,
        answer: Option<Height>,
        actions: &mut Vec<Action>,
    ) {
        self.next_reading = Uptime(0);
        let Some(height) = answer else { return };
        for (asker, poll) in questions {
            if asker == self.me {
                self.on_reply(asker, poll, height);
            } else {
                actions.push(Action::send_to(asker, ReadIndexMessage::Reply(poll, height)));
            }
        }
    }

    /// Takes whether we could answer a poll, and the last block that we have executed. Says whether
    /// that has completed a poll.
    pub fn advance(
        &mut self,
        now: Uptime,
        (may_answer, executed): (bool, Height),
        actions: &mut Vec<Action>,
    ) -> bool {
        if self.next_wake() <= now {
            self.ask(now, actions);
        }
        if !may_answer {
            self.questions.clear();
        } else if !self.questions.is_empty() && self.next_reading <= now {
            self.next_reading = now + REPEAT_AFTER;
            actions.push(Action::Sign(Unsigned::Polls(std::mem::take(&mut self.questions))));
        }
        let newest = self.end_poll(|needed| needed <= executed);
        let done = self.unexecuted.partition_point(|it| newest.is_some() || it.0 <= executed);
        let earlier = self.unexecuted.drain(..done).next_back();
        let Some((_, began_at)) = newest.or(earlier) else { return false };
        actions.push(Action::Report(Event::Current(began_at)));
        true
    }

    fn ask(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        let poll = self.poll.get_or_insert_with(|| {
            self.is_wanted = false;
            Poll { began_at: now, heights: vec![None; self.size], needed: None }
        });
        if poll.heights.get(self.me.as_usize()) == Some(&None) {
            self.questions.insert(self.me, poll.began_at);
        }
        let members = (0..).map(ValidatorIndex).zip(&poll.heights);
        let others = members.filter(|&(member, _)| member != self.me);
        let silent = others.filter_map(|(member, height)| height.is_none().then_some(member));
        let request = ReadIndexMessage::Request(poll.began_at);
        actions.push(Action::send(Recipients::Some(silent.collect()), request));
        self.next_attempt = now + REPEAT_AFTER;
    }

    pub fn next_wake(&self) -> Uptime {
        if self.is_wanted || self.poll.is_some() { self.next_attempt } else { Uptime::NEVER }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::{START_UPTIME, TestNetwork};

    use super::*;

    /// Validator 0 of four, which has come to block 5 and began a poll at `START_UPTIME`.
    fn polling() -> ReadIndex {
        let mut index = ReadIndex::new(&TestNetwork::new(4).committee, ValidatorIndex(0));
        index.request();
        assert_eq!(confirmed(&mut index, START_UPTIME, 5), None);
        index
    }

    fn confirmed(index: &mut ReadIndex, now: Uptime, executed: u64) -> Option<Uptime> {
        let mut actions = Vec::new();
        index.advance(now, (true, Height(executed)), &mut actions);
        if let Some(Action::Sign(Unsigned::Polls(questions))) = actions.last() {
            index.on_mark_read(questions.clone(), Some(Height(5)), &mut actions);
        }
        actions.into_iter().find_map(|action| match action {
            Action::Report(Event::Current(as_of)) => Some(as_of),
            _ => None,
        })
    }

    #[test]
    fn c9_it_is_current_once_it_has_executed_as_far_as_a_quorum_had_come() {
        let mut index = polling();
        for (member, height) in [(1, 0), (1, 0), (2, 7), (3, u64::MAX)] {
            index.on_reply(ValidatorIndex(member), START_UPTIME, Height(height));
            assert_eq!(confirmed(&mut index, START_UPTIME, 6), None);
        }
        assert_eq!(confirmed(&mut index, START_UPTIME, 7), Some(START_UPTIME));
        assert_eq!(index.next_wake(), Uptime::NEVER);
    }

    #[test]
    fn c9_a_block_that_others_have_executed_covers_a_poll_only_from_its_height_on() {
        let (network, mut index, mut actions) = (TestNetwork::new(4), polling(), Vec::new());
        (1..3).for_each(|it| index.on_reply(ValidatorIndex(it), START_UPTIME, Height(7)));
        let mut parent = network.committee.root();
        while actions.is_empty() {
            let block = network.block(parent, tidewater_testkit::START, &[]);
            parent = block.reference();
            index.on_executed_elsewhere(*block.header(), Position(0), &mut actions);
        }
        assert_eq!(parent.height, Height(7));
        let [Action::Report(Event::Covered(cover))] = &actions[..] else { panic!("{actions:?}") };
        assert_eq!(cover.as_of, START_UPTIME);
        assert_eq!(index.next_wake(), Uptime::NEVER, "the next poll need not wait for execution");
        let current = [6, 7, 8].map(|executed| confirmed(&mut index, START_UPTIME, executed));
        assert_eq!(current, [None, Some(START_UPTIME), None]);
    }

    #[test]
    fn c9_long_block_intervals_space_polls_out_but_only_so_far() {
        let usual = tidewater_protocol::Parameters::for_committee_of(100);
        let slow = tidewater_protocol::Parameters { block_interval_ms: 1_000, ..usual.clone() };
        for (parameters, gap) in [(usual, GAP_PER_MEMBER * 100), (slow, REPEAT_AFTER)] {
            let committee = TestNetwork::with(100, 1, parameters).committee;
            let mut index = ReadIndex::new(&committee, ValidatorIndex(0));
            index.request();
            assert_eq!(confirmed(&mut index, START_UPTIME, 5), None);
            (1..100).for_each(|it| index.on_reply(ValidatorIndex(it), START_UPTIME, Height(5)));
            assert_eq!(confirmed(&mut index, START_UPTIME, 5), Some(START_UPTIME));
            index.request();
            assert_eq!(index.next_wake(), START_UPTIME + gap);
        }
    }

    #[test]
    fn c9_answers_from_before_a_question_do_not_count_for_it() {
        let (mut index, later) = (polling(), START_UPTIME + Duration::from_secs(1));
        let answer = |index: &mut ReadIndex, poll| {
            (1..4).for_each(|it| index.on_reply(ValidatorIndex(it), poll, Height(5)));
            confirmed(index, later, 5)
        };
        index.request();
        assert_eq!(answer(&mut index, START_UPTIME), Some(START_UPTIME));
        assert_eq!(confirmed(&mut index, later, 5), None);
        assert_eq!(answer(&mut index, START_UPTIME), None);
        assert_eq!(answer(&mut index, later), Some(later));
    }
}
