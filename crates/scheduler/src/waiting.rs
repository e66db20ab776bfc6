//! Who is next in one line: parties take turns, and so do the stages of each party.
//!
//! A client may have thousands of calls waiting, and only a few reads. In a single queue the calls
//! would get nearly every turn, and nearly none would be answered. The same goes for thousands
//! of strangers with one call each, so a call that has just begun is answered before another begins.

use std::collections::{HashMap, VecDeque};
use std::hash::{DefaultHasher, Hasher};

use crate::{Party, Turns};

/// So many waiting calls, or strangers, are no backlog.
pub const SHORT_LINE: usize = 64;

/// What a turn is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    /// Beginning a call.
    Call,
    /// One of the first few steps of a call that has just begun. It goes ahead of all others.
    FirstSteps,
    /// Any later reading or writing of an answer.
    Answer,
    /// Paying for calls that were turned away or cancelled.
    Refusal,
}

pub(crate) struct Waiting<Waiter> {
    /// Holds only parties that wait.
    stages: HashMap<Party, Turns<Stage, Waiter>>,
    order: VecDeque<Party>,
    first_steps: Turns<Party, Waiter>,
    /// `None` in a line of refusals, which nobody is sent out of, and where no answer is wasted.
    draws: Option<DefaultHasher>,
}

impl<Waiter> Waiting<Waiter> {
    pub fn new(stage: Stage) -> Self {
        let (stages, order, first_steps) = Default::default();
        Self {
            stages,
            order,
            first_steps,
            draws: (stage != Stage::Refusal).then(DefaultHasher::new),
        }
    }

    pub fn push(&mut self, party: Party, stage: Stage, waiter: Waiter) {
        if stage == Stage::FirstSteps {
            return self.first_steps.push(party, waiter);
        }
        let stages = self.stages.entry(party).or_default();
        self.order.extend(stages.is_empty().then_some(party));
        stages.push(stage, waiter);
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty() && self.first_steps.is_empty()
    }

    pub fn retain_of(&mut self, party: Party, stage: Stage, is_kept: impl FnMut(&Waiter) -> bool) {
        if stage == Stage::FirstSteps {
            return self.first_steps.retain_of(party, is_kept);
        }
        let Some(stages) = self.stages.get_mut(&party) else { return };
        stages.retain_of(stage, is_kept);
        if stages.is_empty() {
            self.stages.remove(&party);
            self.order.retain(|it| *it != party);
        }
    }

    pub fn pop(&mut self) -> Option<Waiter> {
        if let Some(waiter) = self.first_steps.pop() {
            return Some(waiter);
        }
        let party = self.next_party()?;
        let stages = self.stages.get_mut(&party).expect("whoever has a turn waits");
        // The oldest of many calls is about to be refused, and has little time left for its read.
        let waiter =
            stages.pop_newest_if(|stage, count| stage == Stage::Call && count > SHORT_LINE);
        if stages.is_empty() {
            self.stages.remove(&party);
        } else {
            self.order.push_back(party);
        }
        waiter
    }

    /// A long line draws lots. Its first is about to give up, and a newcomer would never get there.
    fn next_party(&mut self) -> Option<Party> {
        let Some(draws) = self.draws.as_mut().filter(|_| self.order.len() > SHORT_LINE) else {
            return self.order.pop_front();
        };
        draws.write_u8(0);
        self.order.swap_remove_back(draws.finish() as usize % self.order.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stranger_gains_no_turns_by_waiting_at_every_stage() {
        let (mut waiting, [greedy, modest]) =
            (Waiting::new(Stage::Call), [1, 2].map(Party::Stranger));
        for stage in [Stage::Call, Stage::Answer, Stage::Refusal] {
            waiting.push(greedy, stage, greedy);
            waiting.push(modest, Stage::Call, modest);
        }
        let served = Vec::from_iter(std::iter::from_fn(|| waiting.pop()));
        assert_eq!(served, [greedy, modest].repeat(3));
        assert!(waiting.stages.is_empty());
    }

    fn crowd() -> Waiting<u64> {
        let mut waiting = Waiting::new(Stage::Call);
        (0..1_000).for_each(|id| waiting.push(Party::Stranger(id), Stage::Call, id));
        waiting
    }

    #[test]
    fn a_call_that_has_begun_does_not_wait_behind_a_crowd_again() {
        let mut waiting = crowd();
        let begun = waiting.pop().unwrap();
        waiting.push(Party::Stranger(begun), Stage::FirstSteps, begun);
        assert_eq!(waiting.pop(), Some(begun));
    }

    #[test]
    fn a_clients_newest_call_begins_first_only_in_a_long_line() {
        let (mut waiting, bank) = (Waiting::new(Stage::Call), Party::Credential(1));
        (0..=SHORT_LINE).for_each(|call| waiting.push(bank, Stage::Call, call));
        assert_eq!([waiting.pop(), waiting.pop()], [Some(SHORT_LINE), Some(0)]);
    }

    #[test]
    fn the_last_of_a_crowd_have_the_same_chance_as_the_first() {
        let mut waiting = crowd();
        let latecomers = (0..200).filter(|_| waiting.pop() >= Some(500)).count();
        assert!((60..140).contains(&latecomers), "{latecomers}");
    }
}
