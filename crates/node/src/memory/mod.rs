//! How the one memory setting becomes the size of every queue, cache, window and table.
//!
//! Some memory follows from genesis and cannot be cut: the accounts, the ids that the rate caps let
//! through, the largest frames. All the rest is scaled by one factor, from full size down to a
//! quarter, until the sum of everything at its fullest fits the setting.

mod costs;
mod sizes;

use tidewater_protocol::Genesis;

pub(crate) use self::sizes::{LaneSizes, Sizes};
use crate::{NodeConfig, NodeError};

const MIB: u64 = 1 << 20;
/// How many sizes there are between the smallest and the full one.
const STEPS: u32 = 96;

/// What a validator may use, and for what.
#[derive(Clone, Debug)]
pub struct MemoryPlan {
    pub(crate) sizes: Sizes,
    pub(crate) bound_bytes: u64,
    /// The most that each part may take.
    pub(crate) parts: [(&'static str, u64); 7],
}

impl MemoryPlan {
    /// The lowest `resources.memory_mib` with which a validator can start.
    pub fn least_mib(config: &NodeConfig, genesis: &Genesis, opening_accounts: usize) -> u64 {
        Self::at_step(0, config, genesis, opening_accounts).bound_bytes / MIB
    }

    /// The most generous plan that the setting allows.
    pub(crate) fn fit(
        config: &NodeConfig,
        genesis: &Genesis,
        opening_accounts: usize,
    ) -> Result<Self, NodeError> {
        let plan = |step| Self::at_step(step, config, genesis, opening_accounts);
        let Some(allowed_mib) = Some(config.resources.memory_mib).filter(|&mib| mib > 0) else {
            return Ok(plan(STEPS));
        };
        let bound_bytes = allowed_mib.saturating_mul(MIB);
        match (0..=STEPS).rev().map(plan).find(|plan| plan.bound_bytes <= bound_bytes) {
            Some(fitting) => Ok(Self { bound_bytes, ..fitting }),
            None => Err(NodeError::TooLittleMemory {
                allowed_mib,
                least_mib: Self::least_mib(config, genesis, opening_accounts),
                validators: genesis.validators.len(),
                opening_accounts,
            }),
        }
    }

    fn at_step(step: u32, config: &NodeConfig, genesis: &Genesis, opening_accounts: usize) -> Self {
        let sizes = Sizes::new(f64::from(step) / f64::from(STEPS), config, genesis);
        let parts = costs::by_part(&sizes, config, genesis, opening_accounts as u64);
        let total_bytes: u64 = parts.iter().map(|(_, bytes)| bytes).sum();
        Self { sizes, bound_bytes: total_bytes.next_multiple_of(MIB), parts }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::TestNetwork;

    use super::*;

    fn fit(memory_mib: u64, genesis: &Genesis) -> Result<MemoryPlan, NodeError> {
        let mut config = NodeConfig::default();
        config.resources.memory_mib = memory_mib;
        MemoryPlan::fit(&config, genesis, 4_000_000)
    }

    #[test]
    fn everything_at_its_fullest_fits_the_setting_and_shrinks_with_it() {
        for validators in [1, 4, 16, 100] {
            let genesis = TestNetwork::new(validators).genesis;
            let least_mib = MemoryPlan::least_mib(&NodeConfig::default(), &genesis, 4_000_000);
            let full_mib = fit(0, &genesis).unwrap().bound_bytes / MIB;
            let settings = [least_mib, least_mib.midpoint(full_mib), full_mib, 10 * full_mib];
            let plans = settings.map(|mib| fit(mib, &genesis).unwrap());
            for (plan, mib) in plans.iter().zip(settings) {
                assert_eq!(plan.bound_bytes, mib * MIB);
                assert!(plan.parts.iter().map(|(_, bytes)| bytes).sum::<u64>() <= mib * MIB);
            }
            let [least, middle, full, ample] = plans.map(|plan| plan.sizes.dissemination);
            assert!(
                least.queue_bytes < middle.queue_bytes && middle.queue_bytes < full.queue_bytes
            );
            assert_eq!([full, ample], [Default::default(); 2]);
            assert!(fit(least_mib - 1, &genesis).is_err());
        }
    }
}
