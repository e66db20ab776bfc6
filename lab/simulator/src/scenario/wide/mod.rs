//! Wide seeds: drawn scenarios that use all of the fault model, and are judged more strictly.
//!
//! A wide seed begins as the drawn seed of the same number, and then takes some [`Widening`]s. Each
//! of those has its own stream of randomness. So no other seed is changed by them, and leaving one
//! out of a seed that fails changes the others little.

mod coded;
mod conditions;
mod faults;
mod recovering;
mod widening;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_storage::Options;

pub(crate) use self::coded::ArchiveFlaw;
pub use self::widening::Widening;
use super::drawn::Draw;
use super::{AFTERMATH_S, Scenario};

/// How long the faults go on that are in no plan.
const TROUBLE_S: f64 = 25.0;
/// How long the load goes on after the last fault, if every member is to serve its clients again.
const TAIL_S: f64 = 30.0;

/// What a wide seed has that a fault file cannot say.
#[derive(Clone, Debug, Default)]
pub(crate) struct Wide {
    pub widenings: BTreeSet<Widening>,
    /// The faults, by their place in the plan, that wait until every member is whole.
    pub turns: BTreeSet<usize>,
    /// The damage, by its place in the plan, that spares the voting log and the identity file.
    pub rot: BTreeSet<usize>,
    /// The validators whose segments that damage may strike too.
    pub rotting_segments: Vec<u16>,
    /// Whose archives are out of reach, in which seconds of the load.
    pub archive_outages: Vec<(Vec<u16>, Range<f64>)>,
    /// The same for signers.
    pub signer_outages: Vec<(Vec<u16>, Range<f64>)>,
    /// Whose archives mistreat what they are given. Only coded seeds have any.
    pub archive_flaws: BTreeMap<u16, (ArchiveFlaw, Range<f64>)>,
    /// Whether an amendment, and not genesis, says that history is coded.
    pub votes_on_coding: bool,
    /// Whether all validators stop cleanly, and recover from their archives.
    pub is_recovering: bool,
    /// The seconds of the load in which threads run late, and reads or the power fail without warning.
    pub trouble_s: Range<f64>,
}

impl Scenario {
    /// A drawn scenario with the widenings that the seed draws.
    pub fn wide(validators: usize, seed: u64) -> Self {
        Self::widened(validators, seed, Widening::drawn(validators, seed))
    }

    /// A drawn scenario with these widenings, but for those that an earlier one rules out.
    pub fn widened(validators: usize, seed: u64, wanted: BTreeSet<Widening>) -> Self {
        let mut scenario = Self::drawn(validators, seed);
        let mut widenings = BTreeSet::new();
        for widening in wanted {
            if widening.is_possible(&widenings, validators) {
                widenings.insert(widening);
            }
        }
        scenario.wide = Some(Wide { widenings: widenings.clone(), ..Wide::default() });
        scenario.drop_rolling_plan();
        for widening in widenings {
            let mut draw = Draw::new(validators, widening.random(validators, seed));
            scenario = widening.apply(scenario, &mut draw);
        }
        if scenario.has(Widening::OddLimits) || scenario.has(Widening::OddIntervals) {
            let (most_members, limits) = (scenario.hosts(), &mut scenario.parameters);
            limits.max_deadline_ahead_ms =
                limits.max_deadline_ahead_ms.max(limits.least_deadline_ahead_ms(most_members));
        }
        let timed = scenario.faults.faults.iter().filter(|it| it.at_s > 0.0);
        let first_s = timed.map(|it| it.at_s).reduce(f64::min).unwrap_or(0.0);
        scenario.wide_mut().trouble_s = first_s..first_s + TROUBLE_S;
        let troubles = [Widening::LateThreads, Widening::SuddenPowerLoss, Widening::FailingReads];
        if troubles.into_iter().any(|it| scenario.has(it)) {
            scenario.last_until(first_s + TROUBLE_S);
        }
        // Other seeds with tiny stores try the wait for a cut, which real sizes make rare.
        if scenario.has(Widening::LateThreads) {
            scenario.storage.unfinished_weight = Options::default().unfinished_weight;
        }
        if scenario.has(Widening::Tail) {
            scenario.workload.seconds += TAIL_S;
        }
        scenario
    }

    pub(crate) fn has(&self, widening: Widening) -> bool {
        self.wide.as_ref().is_some_and(|wide| wide.widenings.contains(&widening))
    }

    pub(crate) fn is_wide(&self) -> bool {
        self.wide.is_some()
    }

    /// Whether the fault at this place in the plan waits until every member is whole.
    pub(crate) fn takes_turns(&self, number: usize) -> bool {
        self.wide.as_ref().is_some_and(|wide| wide.turns.contains(&number))
    }

    /// Whether the damage at this place in the plan may strike more than the f.
    pub(crate) fn is_rot(&self, number: usize) -> bool {
        self.wide.as_ref().is_some_and(|wide| wide.rot.contains(&number))
    }

    /// Whether the damage at this place in the plan leaves a validator's file alone.
    pub(crate) fn spares(&self, number: usize, validator: u16, file: &str) -> bool {
        let Some(wide) = self.wide.as_ref().filter(|_| self.is_rot(number)) else { return false };
        file.starts_with("votes")
            || file == "identity"
            || ["segment", "chunk"].iter().any(|it| file.starts_with(it))
                && !wide.rotting_segments.contains(&validator)
    }

    /// How long an open-ended load goes on after the last fault or change.
    pub(crate) fn aftermath_s(&self) -> f64 {
        if self.has(Widening::Tail) { TAIL_S } else { AFTERMATH_S }
    }

    fn wide_mut(&mut self) -> &mut Wide {
        self.wide.as_mut().expect("only a wide scenario is widened")
    }

    fn last_until(&mut self, end_s: f64) {
        self.workload.seconds = self.workload.seconds.max(end_s + AFTERMATH_S);
    }
}

impl Widening {
    /// Those that a seed draws.
    pub fn drawn(validators: usize, seed: u64) -> BTreeSet<Self> {
        let is_drawn = |it: &Self| {
            let mut random = it.random(validators, !seed);
            random.random_ratio(it.percent(), 100)
        };
        Self::ALL.iter().copied().filter(is_drawn).collect()
    }

    /// It depends on the name, so that a new widening changes no other's luck.
    fn random(self, validators: usize, seed: u64) -> ChaCha8Rng {
        let mix = |sum: u64, byte: u8| sum.wrapping_mul(131).wrapping_add(byte.into());
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(self.name().bytes().fold(validators as u64, mix));
        random
    }
}
