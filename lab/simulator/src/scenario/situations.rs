//! Named situations, each with figures that it must show on top of the seven promises.

use std::ops::Range;

use tidewater_checker::{Ending, Promise, Submission, Violation};
use tidewater_scenario::FaultKind::{self, *};
use tidewater_scenario::{Burst, Fault, FaultPlan, HotSpot, Who};

use crate::{Run, Scenario, Spread, Trace, simulate};

/// The mean size of the workload's transfers.
const TRANSFER_BYTES: f64 = 503.0;
/// By how much limits are shrunk to be exceeded. Much more, and one transfer takes so much of an
/// author's rate that latency means nothing.
const SHRINKAGE: u32 = 128;
/// The same for ten minutes, of which every simulated disk must hold all.
const LONG_SHRINKAGE: u32 = 1024;
const PEAK_OVER_CAPACITY: f64 = 0.455;
const OVERLOAD_S: Range<f64> = 6.0..26.0;

/// A hard case that Tidewater claims to come through.
#[derive(Clone, Copy)]
pub struct Situation {
    /// What `--situation` calls it.
    pub name: &'static str,
    arrange: fn(Scenario) -> Scenario,
    figures: fn(&Scenario, &Run) -> Vec<Figure>,
}

/// A measurement, and the range that it must lie in.
struct Figure(&'static str, f64, Range<f64>);

const fn situation(
    name: &'static str,
    arrange: fn(Scenario) -> Scenario,
    figures: fn(&Scenario, &Run) -> Vec<Figure>,
) -> Situation {
    Situation { name, arrange, figures }
}

impl Situation {
    /// Every situation. `docs/simulator.md` describes them.
    pub const ALL: [Self; 24] = [
        situation("leaders-crash", |it| next_leaders(it, Crash), all_acked),
        situation("leaders-silent", |it| next_leaders(it, SilentLeader), all_acked),
        situation("leaders-drag", |it| next_leaders(it, SlowLeader), all_acked),
        situation("leaders-censor", |it| next_leaders(it, Censor), all_acked),
        situation("leaders-equivocate", |it| next_leaders(it, Equivocate), all_acked),
        situation("leaders-split-votes", |it| next_leaders(it, SplitVotes), all_acked),
        situation("leaders-stretch-patience", stretch_patience, stayed_bearable),
        situation("leaders-stall", |it| next_leaders(it, Stall), all_acked),
        situation("withhold", |it| authors(it, Withhold), fetched_all),
        situation("swap-data", |it| authors(it, SwapData), fetched_all),
        situation("heal", heal_most, fetched_much_fairly),
        situation("heal-no-quorum", heal_no_quorum, fetched_fairly),
        situation("glut", glut, memory_is_flat),
        situation("flood", flood, survived_flood),
        situation("flood-within-cap", |it| at_peak(it, FloodWithinCap), stayed_bearable),
        situation("junk-parcels", |it| at_peak(it, JunkParcels), kept_spare_capacity),
        situation("overload", overload, degraded_gracefully),
        situation("hot-spot", hot_spot, spread_evenly),
        situation("hot-quarter", hot_quarter, stayed_quick),
        situation("repeats", repeats, |_, _| Vec::new()),
        situation("all-lose-power", |it| restart(it, PowerLoss, Who::All), all_acked),
        situation("one-more-restarts", one_more_restarts, all_acked),
        situation("wipe", |it| restart_leaders(it, Wipe), all_acked),
        situation("rollback", |it| restart_leaders(it, Rollback), all_acked),
    ];

    /// The situation with this name.
    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|situation| situation.name == name)
    }

    /// The situation for a committee on the reference network.
    pub fn scenario(&self, validators: usize, seed: u64) -> Scenario {
        (self.arrange)(Scenario::calm(validators, seed))
    }

    /// Runs a [`Self::scenario`]. A figure out of its range is a violation.
    pub fn simulate(&self, scenario: &Scenario, trace: Option<&Trace>) -> Run {
        let mut run = simulate(scenario, trace);
        if run.violations.is_empty() {
            for Figure(name, value, range) in (self.figures)(scenario, &run) {
                run.figures.insert(name, value);
                if !range.contains(&value) {
                    let detail = format!("{name} is {value:.3}, outside {range:?}");
                    run.violations.push(Violation::new(Promise::Recovery, detail));
                }
            }
        }
        run
    }
}

fn third(scenario: &Scenario) -> usize {
    ((scenario.validators - 1) / 3).max(1)
}

fn with(scenario: Scenario, faults: impl Into<Vec<Fault>>) -> Scenario {
    scenario.with_faults(FaultPlan { faults: faults.into() })
}

fn next_leaders(mut scenario: Scenario, kind: FaultKind) -> Scenario {
    scenario.workload.rate_per_s = 10.0;
    let at_s = 1.0 + (scenario.seed % 16) as f64 / 16.0;
    let who = Who::NextLeaders(third(&scenario));
    with(scenario, [Fault::new(kind, who, at_s, None)])
}

/// Lasts until well after the liars have begun to drag.
fn stretch_patience(scenario: Scenario) -> Scenario {
    let mut scenario = next_leaders(scenario, StretchPatience);
    scenario.workload.seconds += 8.0;
    scenario
}

fn authors(scenario: Scenario, kind: FaultKind) -> Scenario {
    let who = Who::Random(third(&scenario));
    with(scenario, [Fault::new(kind, who, 0.0, None)])
}

/// Cuts some validators off for 15 s, while nearly each transfer makes a batch of its own.
fn cut_off(mut scenario: Scenario, count: usize) -> Scenario {
    scenario.workload.rate_per_s = 2.2 * scenario.validators.max(50) as f64;
    with(scenario, [Fault::new(Partition, Who::Random(count), 1.0, Some(15.0))])
}

/// A quorum signs every batch, so a cut alone leaves at most f without it. To have six in ten lack
/// the same batches, some that were not cut off lose their disks just as the cut heals.
fn heal_most(scenario: Scenario) -> Scenario {
    let (size, seed, cut_count) = (scenario.validators, scenario.seed, third(&scenario));
    let draw = |count| Who::Random(count).resolve(size, seed, &[]);
    let mut wiped = draw((size * 6 / 10).max(cut_count + 1));
    wiped.retain(|victim| !draw(cut_count).contains(victim));
    let mut scenario = cut_off(scenario, cut_count);
    scenario.faults.faults.push(Fault::new(Wipe, Who::Listed(wiped), 16.0, Some(0.001)));
    scenario
}

fn heal_no_quorum(scenario: Scenario) -> Scenario {
    let count = (scenario.validators * 6 / 10).max(1);
    cut_off(scenario, count)
}

fn restart(scenario: Scenario, kind: FaultKind, who: Who) -> Scenario {
    with(scenario, [Fault::new(kind, who, 6.0, Some(1.0))])
}

fn restart_leaders(scenario: Scenario, kind: FaultKind) -> Scenario {
    let who = Who::NextLeaders(third(&scenario));
    restart(scenario, kind, who)
}

/// Both faults draw from one shuffle, so the second has exactly one victim more.
fn one_more_restarts(scenario: Scenario) -> Scenario {
    let down = Fault::new(Crash, Who::Random(third(&scenario)), 1.0, None);
    let more = Fault::new(PowerLoss, Who::Random(third(&scenario) + 1), 6.0, Some(1.0));
    with(scenario, [down, more])
}

fn repeats(mut scenario: Scenario) -> Scenario {
    scenario.has_odd_clients = true;
    scenario.parameters.max_deadline_ahead_ms = 14_000;
    let replay = Fault::new(Replay, Who::Random(third(&scenario)), 0.0, Some(20.0));
    with(scenario, [replay, Fault::new(PowerLoss, Who::All, 5.0, Some(1.0))])
}

/// What all authors together may send, in transfers a second.
fn capacity_per_s(scenario: &Scenario) -> f64 {
    scenario.parameters.author_rate_bytes_per_s as f64 * scenario.validators as f64 / TRANSFER_BYTES
}

/// Every author is offered 1 MB every 50 ms for ten minutes, shrunk.
fn glut(scenario: Scenario) -> Scenario {
    let mut scenario = scenario.shrunk(LONG_SHRINKAGE);
    let offered_bytes_per_s = 20e6 / f64::from(LONG_SHRINKAGE) * scenario.validators as f64;
    scenario.workload.rate_per_s = offered_bytes_per_s / TRANSFER_BYTES;
    scenario.workload.seconds = 600.0;
    scenario.most_busy_retries = 0;
    // The node's cache, shrunk alike. With the usual tiny one, execution reads all from the disk.
    scenario.storage.cache_bytes = (256 << 20) / LONG_SHRINKAGE as usize;
    scenario
}

fn flood(scenario: Scenario) -> Scenario {
    let who = Who::Random(third(&scenario));
    with(scenario.shrunk(LONG_SHRINKAGE), [Fault::new(Flood, who, 0.0, Some(600.0))])
}

/// Junk on top of what is 150,000 transfers a second at 100 validators, shrunk.
fn at_peak(scenario: Scenario, kind: FaultKind) -> Scenario {
    let mut scenario = authors(scenario.shrunk(SHRINKAGE), kind);
    scenario.workload.rate_per_s = PEAK_OVER_CAPACITY * capacity_per_s(&scenario);
    scenario
}

fn overload(scenario: Scenario) -> Scenario {
    let mut scenario = scenario.shrunk(SHRINKAGE);
    let for_s = OVERLOAD_S.end - OVERLOAD_S.start;
    scenario.workload.bursts = vec![Burst { at_s: OVERLOAD_S.start, for_s, factor: 10.0 }];
    scenario.workload.rate_per_s = 0.3 * capacity_per_s(&scenario);
    scenario.workload.seconds = OVERLOAD_S.end + 15.0;
    scenario.most_busy_retries = 3;
    scenario
}

fn hot_spot(mut scenario: Scenario) -> Scenario {
    scenario.workload.hot_spot = Some(HotSpot { validator: 0, share: 1.0 });
    (scenario.workload.rate_per_s, scenario.workload.seconds) = (15_000.0, 4.0);
    scenario
}

/// At 100 validators this is 150,000 transfers a second, shrunk.
fn hot_quarter(scenario: Scenario) -> Scenario {
    let mut scenario = scenario.shrunk(SHRINKAGE);
    scenario.workload.hot_spot = Some(HotSpot { validator: 0, share: 0.25 });
    scenario.workload.rate_per_s = PEAK_OVER_CAPACITY * capacity_per_s(&scenario);
    scenario.workload.seconds = 12.0;
    scenario
}

fn acked_share<'a>(submissions: impl Iterator<Item = &'a Submission>) -> f64 {
    let count =
        |(acked, all), it: &Submission| (acked + u32::from(it.position().is_some()), all + 1);
    let (acked, all) = submissions.fold((0, 0), count);
    f64::from(acked) / f64::from(all)
}

fn latency_s(run: &Run, sent_s: Range<f64>, quantile: f64) -> f64 {
    let mut spread = Spread::default();
    run.latencies(sent_s).for_each(|latency| spread.add(latency.as_secs_f64()));
    spread.quantile(quantile)
}

fn all_acked(_: &Scenario, run: &Run) -> Vec<Figure> {
    vec![Figure("acked_share", acked_share(run.submissions.iter()), 1.0..f64::INFINITY)]
}

fn fetched_all(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let mut figures = all_acked(scenario, run);
    figures.push(Figure(
        "missing_bytes",
        run.total(|it| it.missing_bytes) as f64,
        1.0..f64::INFINITY,
    ));
    figures
}

fn fetched_fairly(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let mut figures = fetched_all(scenario, run);
    let unevenness = run.max_over_mean(|it| it.served_bytes).unwrap_or(f64::NAN);
    figures.extend([
        Figure("fetch_served_max_over_mean", unevenness, 0.0..3.0),
        Figure("fetched_over_missing", run.fetched_over_missing().unwrap_or(f64::NAN), 0.0..1.3),
    ]);
    figures
}

fn fetched_much_fairly(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let mut figures = fetched_fairly(scenario, run);
    let most_missed = run.traffic.iter().map(|it| it.missing_batches).max().unwrap_or(0);
    let least = 20.0 * scenario.validators as f64;
    figures.push(Figure("missing_batches", most_missed as f64, least..f64::INFINITY));
    figures
}

fn memory_is_flat(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let loaded = &run.held_bytes[..run.held_bytes.len().min(scenario.workload.seconds as usize)];
    let peak = |part: &[u64]| part.iter().max().map_or(f64::NAN, |&most| most as f64);
    let (early, late) = loaded.split_at(loaded.len() / 2);
    let (config, parameters) = (&scenario.validator.dissemination, &scenario.parameters);
    let bound_bytes =
        config.most_authored_bytes(parameters) + config.most_received_bytes(parameters);
    vec![
        Figure("late_over_early_held_bytes", peak(late) / peak(early), 0.0..1.5),
        Figure("held_bytes_over_bound", peak(&run.held_bytes) / bound_bytes as f64, 0.0..1.0),
    ]
}

fn survived_flood(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    memory_is_flat(scenario, run).into_iter().chain(all_acked(scenario, run)).collect()
}

fn degraded_gracefully(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let steady_s = OVERLOAD_S.start + 5.0..OVERLOAD_S.end;
    let ends_in_it =
        |it: &&Submission| steady_s.contains(&it.ended_at.since(run.origin).as_secs_f64());
    let acked = run.submissions.iter().filter(ends_in_it).filter(|it| it.position().is_some());
    let goodput_per_s = acked.count() as f64 / (steady_s.end - steady_s.start);
    let count = |ending| run.submissions.iter().filter(|it| it.ending == ending).count() as f64;
    // Every tenth transfer is a light client's, which asks for less than its fair share.
    let light_share = acked_share(run.submissions.iter().step_by(10));
    let recovery = latency_s(run, OVERLOAD_S.end + 10.0..f64::MAX, 0.9)
        / latency_s(run, 0.0..OVERLOAD_S.start - 1.0, 0.9);
    vec![
        Figure(
            "goodput_over_capacity",
            goodput_per_s / capacity_per_s(scenario),
            0.9..f64::INFINITY,
        ),
        Figure("refused", count(Ending::Refused), 1.0..f64::INFINITY),
        Figure("unanswered", count(Ending::Unanswered), 0.0..1.0),
        Figure("light_clients_acked_share", light_share, 0.95..f64::INFINITY),
        Figure("latency_after_over_before", recovery, 0.0..1.5),
    ]
}

fn stayed_quick(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let mut figures = all_acked(scenario, run);
    figures.push(Figure("p99_s_after_warm_up", latency_s(run, 5.0..f64::MAX, 0.99), 0.0..1.5));
    figures
}

/// The limit is the one that is asked for while a third lies.
fn stayed_bearable(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let mut figures = all_acked(scenario, run);
    figures.push(Figure("p99_s_after_warm_up", latency_s(run, 5.0..f64::MAX, 0.99), 0.0..3.0));
    figures
}

fn kept_spare_capacity(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let batches = run.chain.iter().flat_map(|block| block.certificates());
    let ordered_bytes: f64 = batches.map(|it| f64::from(it.statement.size_bytes)).sum();
    let capacity_bytes = capacity_per_s(scenario) * TRANSFER_BYTES * run.duration.as_secs_f64();
    let mut figures = stayed_bearable(scenario, run);
    figures.push(Figure("ordered_over_capacity", ordered_bytes / capacity_bytes, 0.0..0.7));
    figures
}

fn spread_evenly(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let mut figures = all_acked(scenario, run);
    let unevenness = run.max_over_mean(|it| it.sent_bytes).unwrap_or(f64::NAN);
    figures.push(Figure("egress_max_over_mean", unevenness, 0.0..3.0));
    figures
}
