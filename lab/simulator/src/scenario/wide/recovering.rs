//! Recovering seeds: all validators stop cleanly under load, and come back on whatever folders they find.

use std::collections::BTreeSet;

use super::super::Scenario;
use super::super::twins::Twins;
use super::Widening::{self, *};

/// These change the conditions, and lose nothing.
const HARMLESS: [Widening; 9] =
    [Handovers, ManyChanges, Moves, Scrub, OddIntervals, FarApart, SlowSyncs, LongJoinLead, Idle];
/// The load goes on until the recovery has ended.
const LEAST_LOAD_S: f64 = 20.0;

impl Scenario {
    /// A wide seed with archives, whose only fault is that stop. Of the `wanted`
    /// widenings it takes those that lose nothing.
    pub fn recovering_with(validators: usize, seed: u64, mut wanted: BTreeSet<Widening>) -> Self {
        wanted.retain(|it| HARMLESS.contains(it));
        wanted.insert(Archive);
        let mut scenario = Self::widened(validators, seed, wanted);
        scenario.faults.faults.retain(|it| it.kind.is_change());
        (scenario.twins, scenario.leavers_linger) = (Twins::default(), false);
        scenario.ambushes.clear();
        scenario.last_until(LEAST_LOAD_S);
        scenario.wide_mut().is_recovering = true;
        scenario
    }

    pub(crate) fn is_recovering(&self) -> bool {
        self.wide.as_ref().is_some_and(|it| it.is_recovering)
    }
}
