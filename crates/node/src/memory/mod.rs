//! How the one memory setting becomes the size of every queue, cache, window and table.
//!
//! Some memory follows from the network's configuration and cannot be cut: the accounts, the ids that the rate caps let
//! through, the largest frames. All the rest is scaled by one factor, from full size down to a
//! quarter, until the sum of everything at its fullest fits the setting. The plan is made again
//! for each epoch, and when guests come or go.

mod costs;
mod sizes;

use std::sync::Arc;

use tidewater_protocol::{Configuration, Epochs, Genesis, Timestamp};
use tidewater_validator::DisseminationConfig;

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
    /// How many guests it has room for.
    pub(crate) guests: usize,
    needs: Arc<Needs>,
}

/// What a plan is made for.
#[derive(Clone, Debug)]
struct Needs {
    config: NodeConfig,
    configuration: Configuration,
    opening_accounts: usize,
    /// What recent transfers may still take under the rules of earlier epochs.
    lingering_bytes: u64,
}

impl MemoryPlan {
    /// The lowest `resources.memory_mib` that a validator can keep to under any load.
    pub fn least_mib(config: &NodeConfig, genesis: &Genesis, opening_accounts: usize) -> u64 {
        Self::least_mib_in(config, &genesis.configuration(), opening_accounts)
    }

    /// The same for any epoch's configuration.
    pub fn least_mib_in(
        config: &NodeConfig,
        configuration: &Configuration,
        opening_accounts: usize,
    ) -> u64 {
        let needs = Needs::new(config, configuration, opening_accounts, 0);
        Self::with(&needs, 0.0, needs.least_guests(), None).total_mib()
    }

    /// The same before and just after an amendment. Lower rate caps, fewer members and a lower limit on
    /// deadlines save nothing at first, since the ids from before live on (G14).
    pub fn least_mib_around(
        config: &NodeConfig,
        configurations: [&Configuration; 2],
        opening_accounts: usize,
    ) -> [u64; 2] {
        Self::least_mib_with(config, configurations, opening_accounts, 0)
    }

    fn least_mib_with(
        config: &NodeConfig,
        [current, next]: [&Configuration; 2],
        opening_accounts: usize,
        lingering_bytes: u64,
    ) -> [u64; 2] {
        let limit = current.parameters.max_deadline_ahead();
        [current, next].map(|it| {
            let bytes = [current, it].map(|it| costs::recent_transfers_bytes(it, limit));
            let bytes = bytes.into_iter().fold(lingering_bytes, u64::max);
            let needs = Needs::new(config, it, opening_accounts, bytes);
            Self::with(&needs, 0.0, needs.least_guests(), None).total_mib()
        })
    }

    /// The most generous plan that the setting allows, or else the smallest.
    pub(crate) fn fit(
        config: &NodeConfig,
        configuration: &Configuration,
        opening_accounts: usize,
    ) -> Self {
        Self::best(&Needs::new(config, configuration, opening_accounts, 0), 0, None)
    }

    /// The plan for an epoch that begins. It warns if that does not fit. Ids expire by the time up to
    /// which the ledger has `executed`, however long ago that is.
    pub(crate) fn for_epoch(&self, epochs: &Epochs, guests: usize, executed: Timestamp) -> Self {
        let configuration = epochs.newest().configuration();
        let plan = self.fit_again(configuration, guests, costs::lingering_bytes(epochs, executed));
        if let Err(error) = plan.check(configuration) {
            tracing::error!("{error}; restart the validator with a higher setting");
        }
        plan
    }

    fn fit_again(
        &self,
        configuration: &Configuration,
        guests: usize,
        lingering_bytes: u64,
    ) -> Self {
        let Needs { config, opening_accounts, .. } = &*self.needs;
        Self::best(
            &Needs::new(config, configuration, *opening_accounts, lingering_bytes),
            guests,
            None,
        )
    }

    /// The plan for as many of these guests as fit. Dissemination keeps its sizes for the epoch.
    pub(crate) fn for_guests(&self, guests: usize) -> Self {
        let plan = Self::best(&self.needs, guests, Some(self.sizes.dissemination));
        if plan.guests < guests {
            tracing::warn!(
                "there is memory for only {} of {guests} guests: restart the validator with a \
                 resources.memory_mib of {} or more",
                plan.guests,
                Self::with(&self.needs, 0.0, guests, None).total_mib(),
            );
        }
        plan
    }

    /// The setting that `next` needs, if that is more than both this one and what `current` needs.
    pub(crate) fn mib_lacking_for(
        &self,
        [current, next]: [&Configuration; 2],
        epochs: &Epochs,
        now: Timestamp,
    ) -> Option<u64> {
        let Needs { config, opening_accounts, .. } = &*self.needs;
        let lingering_bytes = costs::lingering_bytes(epochs, now);
        let [current_mib, next_mib] =
            Self::least_mib_with(config, [current, next], *opening_accounts, lingering_bytes);
        let allowed_mib = config.resources.memory_mib;
        (allowed_mib > 0 && next_mib > allowed_mib.max(current_mib)).then_some(next_mib)
    }

    /// Says what setting it needs, if it does not fit.
    pub(crate) fn check(&self, configuration: &Configuration) -> Result<(), NodeError> {
        if self.fits() {
            return Ok(());
        }
        Err(NodeError::TooLittleMemory {
            allowed_mib: self.needs.config.resources.memory_mib,
            least_mib: self.total_mib(),
            validators: configuration.validators.len(),
            opening_accounts: self.needs.opening_accounts,
        })
    }

    /// Guests come before generosity, since a change of members waits for them.
    fn best(needs: &Arc<Needs>, guests: usize, kept: Option<DisseminationConfig>) -> Self {
        let has_room = |guests: &usize| Self::with(needs, 0.0, *guests, kept).fits();
        let least = needs.least_guests();
        let guests = (least..=guests).rev().find(has_room).unwrap_or(least);
        let plan = |step| Self::with(needs, f64::from(step) / f64::from(STEPS), guests, kept);
        (0..=STEPS).rev().map(plan).find(Self::fits).unwrap_or_else(|| plan(0))
    }

    fn with(
        needs: &Arc<Needs>,
        generosity: f64,
        guests: usize,
        kept: Option<DisseminationConfig>,
    ) -> Self {
        let Needs { config, configuration, .. } = &**needs;
        let mut sizes = Sizes::new(generosity, config, configuration);
        sizes.dissemination = kept.unwrap_or(sizes.dissemination);
        let parts = costs::by_part(&sizes, needs, guests as u64);
        let plan = Self { sizes, bound_bytes: 0, parts, guests, needs: needs.clone() };
        let allowed_mib = Some(config.resources.memory_mib).filter(|&mib| mib > 0);
        Self { bound_bytes: allowed_mib.unwrap_or(plan.total_mib()).saturating_mul(MIB), ..plan }
    }

    fn total_mib(&self) -> u64 {
        self.parts.iter().map(|(_, bytes)| bytes).sum::<u64>().div_ceil(MIB)
    }

    fn fits(&self) -> bool {
        self.total_mib() <= self.bound_bytes / MIB
    }
}

impl Needs {
    fn new(
        config: &NodeConfig,
        configuration: &Configuration,
        opening_accounts: usize,
        lingering_bytes: u64,
    ) -> Arc<Self> {
        let (config, configuration) = (config.clone(), configuration.clone());
        Arc::new(Self { config, configuration, opening_accounts, lingering_bytes })
    }

    /// Every plan has room for these. Each liar can hold a place for ever with a pending key
    /// change. That leaves places for over two thirds of the committee to be replaced at once (H6).
    fn least_guests(&self) -> usize {
        self.configuration.validators.len() + 1
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewater_protocol::{AddedParameter, Handover};
    use tidewater_testkit::{START, TestNetwork};

    use super::*;

    fn fit(memory_mib: u64, genesis: &Genesis) -> Result<MemoryPlan, NodeError> {
        let mut config = NodeConfig::default();
        config.resources.memory_mib = memory_mib;
        let plan = MemoryPlan::fit(&config, &genesis.configuration(), 4_000_000);
        plan.check(&genesis.configuration()).map(|()| plan)
    }

    /// In a network that has had no handover.
    fn mib_lacking(
        plan: &MemoryPlan,
        current: &Configuration,
        next: &Configuration,
    ) -> Option<u64> {
        plan.mib_lacking_for([current, next], &Epochs::new(TestNetwork::new(1).committee), START)
    }

    #[test]
    fn a_running_validator_shrinks_its_queues_to_make_room_for_an_amendment() {
        let genesis = TestNetwork::new(4).genesis;
        let full = fit(fit(0, &genesis).unwrap().total_mib(), &genesis).unwrap();
        let mut amended = genesis.configuration();
        amended.parameters.max_deadline_ahead_ms += 5_000;
        let plan = full.fit_again(&amended, 0, 0);
        assert!(plan.fits() && plan.bound_bytes == full.bound_bytes);
        assert!(plan.sizes.dissemination.queue_bytes < full.sizes.dissemination.queue_bytes);
    }

    #[test]
    fn g14_the_plan_keeps_room_for_a_former_limit_on_deadlines_while_that_is_honoured() {
        let network = TestNetwork::new(4);
        let mut epochs = Epochs::new(network.committee.clone());
        let lower = |it: &mut Handover| it.configuration.parameters.max_deadline_ahead_ms = 10_000;
        epochs.extend(network.hand_over(epochs.newest(), 1, &[0, 1, 2, 3], lower)).unwrap();
        let (before, committee) = (fit(0, &network.genesis).unwrap(), epochs.newest());
        let bound_after = |seconds| {
            let now = committee.root_timestamp() + Duration::from_secs(seconds);
            before.for_epoch(&epochs, 0, now).bound_bytes
        };
        assert_eq!([0, 100].map(bound_after), [before.bound_bytes; 2]);
        assert!(bound_after(120) < before.bound_bytes);
    }

    /// docs/spec/ledger.md has what each of these takes.
    #[test]
    fn every_wallet_may_have_settings_and_every_transfer_may_change_some() {
        let genesis = TestNetwork::new(100).genesis;
        let parts = fit(0, &genesis).unwrap().parts;
        let bytes_of = |name| parts.iter().find(|part| part.0 == name).unwrap().1;
        assert!(bytes_of("accounts") >= 5_000_000 * (64 + 21 + 180 + 24));
        let per_s = 100 * genesis.parameters.author_rate_bytes_per_s / 400;
        assert!(bytes_of("recent_transfers") >= per_s * (65 * 48 + 5 * 240));
    }

    #[test]
    fn a_running_validator_keeps_its_bound_under_any_amendment_that_it_is_ready_for() {
        let genesis = TestNetwork::new(4).genesis;
        let mut amended = genesis.configuration();
        amended.parameters.max_deadline_ahead_ms *= 2;
        let least_mib = MemoryPlan::least_mib_in(&NodeConfig::default(), &amended, 4_000_000);
        let running = fit(least_mib, &genesis).unwrap();
        assert_eq!(mib_lacking(&running, &genesis.configuration(), &amended), None);
        assert!(running.fit_again(&amended, 0, 0).fits(), "it is over its bound until a restart");
    }

    /// The room that the lower limit saves is not free until the former is no longer honoured.
    #[test]
    fn g14_the_plan_does_not_trade_a_lower_limit_on_deadlines_for_more_accounts() {
        let network = TestNetwork::new(4);
        let mut epochs = Epochs::new(network.committee.clone());
        let trade = |Handover { configuration, .. }: &mut Handover| {
            configuration.parameters.max_deadline_ahead_ms = 10_000;
            configuration.parameters.max_new_accounts += 1_000_000;
        };
        epochs.extend(network.hand_over(epochs.newest(), 1, &[0, 1, 2, 3], trade)).unwrap();
        let (genesis, next) = (&network.genesis, epochs.newest());
        let lacking = |plan: &MemoryPlan| {
            let fits = plan.for_epoch(&epochs, 0, next.root_timestamp()).fits();
            let lacking = mib_lacking(plan, &genesis.configuration(), next.configuration());
            assert_eq!(lacking.is_none(), fits, "it is ready, and then over its bound");
            lacking
        };
        let least_mib = MemoryPlan::least_mib(&NodeConfig::default(), genesis, 4_000_000);
        let asked_mib = lacking(&fit(least_mib, genesis).unwrap()).unwrap();
        assert_eq!(lacking(&fit(asked_mib, genesis).unwrap()), None);
    }

    #[test]
    fn the_ids_from_higher_rate_caps_or_more_members_keep_their_room_until_their_deadlines() {
        let network = TestNetwork::new(5);
        let least_mib = MemoryPlan::least_mib(&NodeConfig::default(), &network.genesis, 4_000_000);
        let before = fit(least_mib, &network.genesis).unwrap();
        for (members, divisor) in [(&[0, 1, 2, 3, 4][..], 2), (&[0, 1, 2, 3], 1)] {
            let mut epochs = Epochs::new(network.committee.clone());
            let lower = |it: &mut Handover| {
                it.configuration.parameters.author_rate_bytes_per_s /= divisor;
            };
            epochs.extend(network.hand_over(epochs.newest(), 1, members, lower)).unwrap();
            let (first, lowered) =
                (network.genesis.configuration(), epochs.newest().configuration());
            let mut spent = lowered.clone();
            spent.parameters.max_new_accounts += 1_000_000;
            assert_eq!(mib_lacking(&before, &first, lowered), None);
            assert!(mib_lacking(&before, &first, &spent).is_some(), "ready to spend it at once");

            let times = [0, 60, 70].map(|seconds| START + Duration::from_secs(seconds));
            let is_ready = |now| before.mib_lacking_for([lowered, &spent], &epochs, now).is_none();
            assert_eq!(times.map(is_ready), [false, false, true], "ready to spend it next");

            // Another handover follows at once.
            epochs.extend(network.hand_over(epochs.newest(), 2, members, |_| ())).unwrap();
            let is_kept = |now| before.for_epoch(&epochs, 0, now).parts[2] == before.parts[2];
            assert_eq!(times.map(is_kept), [true, true, false]);
        }
    }

    #[test]
    fn the_plan_of_a_validator_that_starts_is_within_its_bound() {
        let (mut config, configuration) =
            (NodeConfig::default(), TestNetwork::new(4).genesis.configuration());
        config.resources.memory_mib = MemoryPlan::least_mib_in(&config, &configuration, 0)
            - costs::claims_bytes(&configuration, Duration::ZERO) / MIB;
        let plan = MemoryPlan::fit(&config, &configuration, 0);
        let starts = plan.check(&configuration).is_ok();
        let over_mib = plan.total_mib().saturating_sub(config.resources.memory_mib);
        assert!(!starts || over_mib == 0, "it plans {over_mib} MiB over its bound");
    }

    #[test]
    fn a_member_that_an_amendment_went_without_keeps_to_its_setting() {
        let genesis = TestNetwork::new(4).genesis;
        let least_mib = MemoryPlan::least_mib(&NodeConfig::default(), &genesis, 4_000_000);
        let mut amended = genesis.configuration();
        amended.parameters.max_deadline_ahead_ms *= 2;
        let plan = fit(least_mib, &genesis).unwrap().fit_again(&amended, 0, 0);
        tidewater_testkit::expect_failure("known-36", "over its bound", || {
            assert!(plan.fits(), "it runs on over its bound");
        });
    }

    #[test]
    fn the_bound_has_room_for_every_account_to_be_busy() {
        let mut genesis = TestNetwork::new(4).genesis;
        genesis.parameters.max_new_accounts = 1_000_000_000;
        assert!(fit(0, &genesis).unwrap().bound_bytes >= 2_004_000_000 * (50 + 48 + 208));
    }

    /// A list of empty blocks takes 2.33 times its bytes.
    #[test]
    fn the_largest_frames_of_liars_are_counted_at_what_they_decode_to() {
        // With many liars, the repair lane's largest frames wait for their turns to be decoded.
        for (validators, least_mib) in [(4, (1 + 16) * 233 / 100 + 4), (100, 233 / 100 + 16 + 4)] {
            let [with_liar, without] = [validators, validators - 1].map(|size| {
                let configuration = TestNetwork::new(size).genesis.configuration();
                let needs = Needs::new(&NodeConfig::default(), &configuration, 0, 0);
                let parts = MemoryPlan::with(&needs, 0.0, 0, None).parts;
                parts.iter().find(|part| part.0 == "peers").unwrap().1
            });
            assert!(with_liar - without >= least_mib * MIB);
        }
    }

    #[test]
    fn guests_are_planned_for_and_only_those_that_fit_are_let_in() {
        let genesis = TestNetwork::new(4).genesis;
        let unlimited = fit(0, &genesis).unwrap();
        assert!(unlimited.for_guests(12).bound_bytes >= unlimited.bound_bytes + 10 * 21 * MIB);
        let full = fit(unlimited.total_mib(), &genesis).unwrap();
        let [crowded, overrun] = [12, 499].map(|guests| full.for_guests(guests));
        assert!(crowded.fits() && crowded.guests == 12);
        assert!(overrun.fits() && (13..499).contains(&overrun.guests));
        assert!(crowded.sizes.cache_bytes < full.sizes.cache_bytes);
        assert_eq!(overrun.sizes.dissemination, full.sizes.dissemination);
        assert_eq!(overrun.for_guests(0).parts, full.parts);
    }

    #[test]
    fn h6_every_plan_has_room_for_a_newcomer_and_a_key_change_of_each_member() {
        for validators in [1, 4, 7, 31, 100] {
            let genesis = TestNetwork::new(validators).genesis;
            let least_mib = MemoryPlan::least_mib(&NodeConfig::default(), &genesis, 4_000_000);
            for mib in [least_mib, least_mib + 100, least_mib + 2_000] {
                let plan = fit(mib, &genesis).unwrap();
                let [quiet, crowded] = [0, validators + 1].map(|guests| plan.for_guests(guests));
                assert!(
                    crowded.fits() && crowded.guests == validators + 1,
                    "{validators} in {mib}"
                );
                assert_eq!(crowded.parts, quiet.parts, "liars can make it close connections");
            }
        }
    }

    #[test]
    fn h6_the_least_memory_has_room_for_a_move_beside_a_liar_and_two_newcomers() {
        let genesis = TestNetwork::new(4).genesis;
        let least_mib = MemoryPlan::least_mib(&NodeConfig::default(), &genesis, 4_000_000);
        let plan = fit(least_mib, &genesis).unwrap().for_guests(4);
        assert!(plan.fits() && plan.guests >= 4, "the member that moves is kept out");
    }

    /// The ledger's tests show that no more can be opened.
    #[test]
    fn e20_the_bound_has_room_for_all_the_accounts_that_can_be_opened() {
        let mut genesis = TestNetwork::new(100).genesis;
        let (before, running) = (genesis.configuration(), fit(0, &genesis).unwrap());
        let running = fit(running.total_mib(), &genesis).unwrap();
        genesis.parameters.max_new_accounts = 100_000_000;
        assert!(fit(0, &genesis).unwrap().bound_bytes >= 204_000_000 * (88 + 208));
        assert!(mib_lacking(&running, &before, &genesis.configuration()).is_some());
    }

    #[test]
    fn e20_the_bound_has_every_accounts_own_place_however_small_the_room() {
        let mut genesis = TestNetwork::new(4).genesis;
        genesis.parameters = genesis.parameters.with(AddedParameter::MaxSettings, 10_000);
        genesis.parameters.max_new_accounts = 100_000_000;
        assert!(fit(0, &genesis).unwrap().bound_bytes >= 204_000_000 * (50 + 208));
    }

    #[test]
    fn e20_the_bound_counts_policies_although_their_room_is_not_stated() {
        let mut genesis = TestNetwork::new(4).genesis;
        genesis.parameters = genesis.parameters.with(AddedParameter::MaxSettings, 1_000_000);
        let stated = fit(0, &genesis).unwrap().bound_bytes;
        genesis.parameters.added.remove(&AddedParameter::MaxSettings).unwrap();
        assert_eq!(fit(0, &genesis).unwrap().bound_bytes, stated);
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
            let cores = NodeConfig::default().resources.planned_cores();
            let unlimited = tidewater_validator::DisseminationConfig::default().for_cores(cores);
            assert_eq!([full, ample], [unlimited; 2]);
            assert!(fit(least_mib - 1, &genesis).is_err());
        }
    }
}
