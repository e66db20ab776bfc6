//! Situations in which the leader must be replaced, under the conditions that suit the attack best.

use std::time::Duration;

use tidewater_scenario::FaultKind::*;
use tidewater_scenario::{Fault, Wan, Who};

use super::arrangements::{next_leaders, third, with};
use crate::Scenario;

/// When an outage begins, and how long it lasts: long enough for any backoff.
const OUTAGE_AT_S: f64 = 5.0;
const OUTAGE_FOR_S: f64 = 60.0;
/// Two clocks that are this far ahead and behind are just within the skew that genesis allows.
const SKEW_MS: f64 = 475.0;

fn first_third(scenario: &Scenario) -> Who {
    Who::Listed((0..third(scenario) as u16).collect())
}

fn last_one(scenario: &Scenario) -> Who {
    Who::Listed(vec![scenario.validators as u16 - 1])
}

/// Decoys must be timed to the millisecond, which is easiest if all distances are alike.
fn even_network(round_trip_ms: u32) -> Wan {
    let text =
        format!("regions = ['all']\nvalidators = [100]\nround_trip_ms = [[{round_trip_ms}]]");
    text.parse().expect("it is a network")
}

pub fn decoy(scenario: Scenario) -> Scenario {
    let mut scenario = next_leaders(scenario, Decoy);
    (scenario.wan, scenario.workload.seconds) = (even_network(60), 20.0);
    scenario
}

/// Every author is always busy, so that there are certificates enough for a full block.
pub fn full_decoy(scenario: Scenario) -> Scenario {
    let who = Who::NextLeaders(third(&scenario));
    let mut scenario = with(scenario, [Fault::new(FullDecoy, who, 1.0, Some(14.0))]);
    scenario.parameters.max_block_certificates = (2 * scenario.validators as u32).max(64);
    scenario.wan = even_network(20);
    scenario.workload.rate_per_s = 50.0 * scenario.validators as f64;
    scenario.workload.seconds = 5.0;
    scenario
}

/// The longer the window, the more the validator that is hurried is ahead of the others.
pub fn hurry_one(scenario: Scenario) -> Scenario {
    let mut scenario = next_leaders(scenario, HurryOne);
    scenario.parameters.batch_interval_ms = 500;
    scenario.validator.ordering.election_window = Duration::from_millis(500);
    scenario.workload.seconds = 20.0;
    scenario
}

/// One honest clock is behind all the others.
pub fn post_date(scenario: Scenario) -> Scenario {
    let skew =
        |who, amount| Fault { amount: Some(amount), ..Fault::new(ClockSkew, who, 0.0, None) };
    let others = Who::Listed((0..scenario.validators as u16 - 1).collect());
    let liars = Fault::new(PostDate, first_third(&scenario), 1.0, None);
    let faults = [skew(others, SKEW_MS), skew(last_one(&scenario), -SKEW_MS), liars];
    let mut scenario = with(scenario, faults);
    (scenario.workload.rate_per_s, scenario.workload.seconds) = (5.0, 25.0);
    scenario
}

/// Liars let rounds fail while one honest validator is cut off, and split votes once it is back.
pub fn backoff(scenario: Scenario) -> Scenario {
    let (liars, turn_at_s) = (first_third(&scenario), OUTAGE_AT_S + OUTAGE_FOR_S - 1.0);
    let faults = [
        Fault::new(Abstain, liars.clone(), 0.0, Some(turn_at_s)),
        Fault::new(Partition, last_one(&scenario), OUTAGE_AT_S, Some(OUTAGE_FOR_S)),
        Fault::new(SplitVotes, liars, turn_at_s, None),
    ];
    let mut scenario = with(scenario, faults);
    scenario.workload.rate_per_s = 2.0;
    scenario
}

/// A third are down, and one more restarts so often that every round fails, and then stays up.
pub fn restart_loop(scenario: Scenario) -> Scenario {
    const EVERY_S: f64 = 1.3;
    let starts = (OUTAGE_FOR_S / EVERY_S) as u64 + scenario.seed % 16;
    let restart = |turn| {
        Fault::new(Crash, last_one(&scenario), OUTAGE_AT_S + EVERY_S * turn as f64, Some(0.3))
    };
    let mut faults = vec![Fault::new(Crash, first_third(&scenario), OUTAGE_AT_S, None)];
    faults.extend((0..starts).map(restart));
    let mut scenario = with(scenario, faults);
    scenario.workload.rate_per_s = 5.0;
    scenario
}
