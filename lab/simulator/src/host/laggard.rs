//! An executor that a test makes slow, and what its lag does to the validator (C2, C13).

use std::ops::Range;
use std::time::Duration;

use tidewater_protocol::{Timestamp, ValidatorIndex};
use tidewater_validator::{Action, Assignment, Event, Read, Write};

use crate::Scenario;
use crate::surroundings::Surroundings;

/// During these seconds of the load, each block takes so long at this validator.
#[derive(Clone, Debug)]
pub(crate) struct SlowExecutor {
    validator: ValidatorIndex,
    during_s: Range<f64>,
    block_time: Duration,
}

impl Scenario {
    /// Lets only so much weight of blocks wait for the executor in memory, also at a start.
    pub fn with_blocks_in_memory(mut self, weight: usize) -> Self {
        (self.validator.unexecuted_weight, self.storage.restored_weight) = (weight, weight);
        self
    }

    /// Makes each block take `block_time` to execute at one validator, during these seconds of the load.
    /// The run then counts what the lag leads to, in [`Run::reached`](crate::Run::reached).
    pub fn with_slow_executor(
        mut self,
        validator: u16,
        during_s: Range<f64>,
        block_time: Duration,
    ) -> Self {
        let validator = ValidatorIndex(validator);
        self.slow_executors.push(SlowExecutor { validator, during_s, block_time });
        self
    }
}

#[derive(Default)]
pub(super) struct Laggard {
    busy_until: Timestamp,
    sealed_at: Option<Timestamp>,
}

impl Laggard {
    /// When the executor is free, unless it takes its next block now.
    pub fn busy_until(
        &mut self,
        me: ValidatorIndex,
        world: &Surroundings<'_>,
    ) -> Option<Timestamp> {
        if world.now() < self.busy_until {
            return Some(self.busy_until);
        }
        let time_s = world.now().since(world.origin).as_secs_f64();
        let mut slow = world.scenario.slow_executors.iter();
        let slow = slow.find(|it| it.validator == me && it.during_s.contains(&time_s))?;
        self.busy_until = world.now() + slow.block_time;
        None
    }

    pub fn observe(&mut self, me: ValidatorIndex, action: &Action, world: &mut Surroundings<'_>) {
        if world.scenario.slow_executors.iter().all(|it| it.validator != me) {
            return;
        }
        let now = world.now();
        let (name, since) = match action {
            Action::Read(Read::OwnLog(_)) => return world.meter.count("laggard's reads back", 1),
            Action::Report(Event::Covered(_)) => return world.meter.count("polls covered", 1),
            Action::Execute(Assignment::Final(block)) => ("longest lag in s", block.timestamp()),
            Action::Write(Write::Seal(_)) => {
                ("longest time between seals in s", self.sealed_at.replace(now).unwrap_or(now))
            }
            _ => return,
        };
        let longest = world.meter.counts.entry(name).or_default();
        *longest = now.since(since).as_secs().max(*longest);
    }
}
