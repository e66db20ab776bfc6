//! Who is next in one line: parties take turns, and so do the stages of each party.
//!
//! A client may have thousands of calls waiting, and only a few reads. In a single queue the calls
//! would get nearly every turn, and nearly none would be answered.

use std::collections::{HashMap, VecDeque};

use crate::{Party, Turns};

/// What a turn is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    /// Beginning a call.
    Call,
    /// Reading or writing the answer of a call that has begun.
    Answer,
    /// Paying for calls that were turned away or cancelled.
    Refusal,
}

pub(crate) struct Waiting<Waiter> {
    /// Holds only parties that wait.
    stages: HashMap<Party, Turns<Stage, Waiter>>,
    order: VecDeque<Party>,
}

impl<Waiter> Waiting<Waiter> {
    pub fn new() -> Self {
        Self { stages: HashMap::new(), order: VecDeque::new() }
    }

    pub fn push(&mut self, party: Party, stage: Stage, waiter: Waiter) {
        let stages = self.stages.entry(party).or_default();
        self.order.extend(stages.is_empty().then_some(party));
        stages.push(stage, waiter);
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub fn retain_of(&mut self, party: Party, stage: Stage, is_kept: impl FnMut(&Waiter) -> bool) {
        let Some(stages) = self.stages.get_mut(&party) else { return };
        stages.retain_of(stage, is_kept);
        if stages.is_empty() {
            self.stages.remove(&party);
            self.order.retain(|it| *it != party);
        }
    }

    pub fn pop(&mut self) -> Option<Waiter> {
        let party = self.order.pop_front()?;
        let stages = self.stages.get_mut(&party).expect("whoever has a turn waits");
        let waiter = stages.pop();
        if stages.is_empty() {
            self.stages.remove(&party);
        } else {
            self.order.push_back(party);
        }
        waiter
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stranger_gains_no_turns_by_waiting_at_every_stage() {
        let (mut waiting, [greedy, modest]) = (Waiting::new(), [1, 2].map(Party::Stranger));
        for stage in [Stage::Call, Stage::Answer, Stage::Refusal] {
            waiting.push(greedy, stage, greedy);
            waiting.push(modest, Stage::Call, modest);
        }
        let served = Vec::from_iter(std::iter::from_fn(|| waiting.pop()));
        assert_eq!(served, [greedy, modest].repeat(3));
        assert!(waiting.stages.is_empty());
    }
}
