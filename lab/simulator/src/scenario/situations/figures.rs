//! What a run must show in each situation.

use std::ops::Range;

use tidewater_checker::{Ending, Submission};

use super::arrangements::{OUTAGE_S, OVERLOAD_S, TRANSFER_BYTES, capacity_per_s};
use crate::{Run, Scenario, Spread};

/// A measurement, and the range that it must lie in.
pub struct Figure(pub &'static str, pub f64, pub Range<f64>);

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

fn ordered_over_capacity(scenario: &Scenario, run: &Run) -> f64 {
    let batches = run.chain.iter().flat_map(|block| block.batches());
    let ordered_bytes: f64 = batches.map(|it| f64::from(it.size_bytes)).sum();
    ordered_bytes / (capacity_per_s(scenario) * TRANSFER_BYTES * run.duration.as_secs_f64())
}

pub fn all_acked(_: &Scenario, run: &Run) -> Vec<Figure> {
    vec![Figure("acked_share", acked_share(run.submissions.iter()), 1.0..f64::INFINITY)]
}

pub fn fetched_all(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let mut figures = all_acked(scenario, run);
    figures.push(Figure(
        "missing_bytes",
        run.total(|it| it.missing_bytes) as f64,
        1.0..f64::INFINITY,
    ));
    figures
}

pub fn fetched_fairly(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let mut figures = fetched_all(scenario, run);
    let unevenness = run.max_over_mean(|it| it.served_bytes).unwrap_or(f64::NAN);
    figures.extend([
        Figure("fetch_served_max_over_mean", unevenness, 0.0..3.0),
        Figure("fetched_over_missing", run.fetched_over_missing().unwrap_or(f64::NAN), 0.0..1.3),
    ]);
    figures
}

pub fn fetched_much_fairly(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let mut figures = fetched_fairly(scenario, run);
    let most_missed = run.traffic.iter().map(|it| it.missing_batches).max().unwrap_or(0);
    let least = 20.0 * scenario.validators as f64;
    figures.push(Figure("missing_batches", most_missed as f64, least..f64::INFINITY));
    figures
}

fn peak(bytes: &[u64]) -> f64 {
    bytes.iter().max().map_or(f64::NAN, |&most| most as f64)
}

/// The peak in the second half of the load, over that in the first.
fn growth(scenario: &Scenario, bytes: &[u64]) -> f64 {
    let loaded = &bytes[..bytes.len().min(scenario.workload.seconds as usize)];
    let (early, late) = loaded.split_at(loaded.len() / 2);
    peak(late) / peak(early)
}

pub fn memory_is_flat(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let (config, parameters) = (&scenario.validator.dissemination, &scenario.parameters);
    let bound_bytes =
        config.most_authored_bytes(parameters) + config.most_received_bytes(parameters);
    vec![
        Figure("late_over_early_held_bytes", growth(scenario, &run.held_bytes), 0.0..1.5),
        Figure("held_bytes_over_bound", peak(&run.held_bytes) / bound_bytes as f64, 0.0..1.0),
    ]
}

pub fn survived_glut(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let logged = run.log_length as f64 / capacity_per_s(scenario) / scenario.workload.seconds;
    let mut figures = memory_is_flat(scenario, run);
    figures.push(Figure("logged_over_capacity", logged, 0.9..f64::INFINITY));
    figures
}

pub fn survived_flood(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let authored =
        Figure("late_over_early_authored_bytes", growth(scenario, &run.authored_bytes), 0.0..1.5);
    memory_is_flat(scenario, run)
        .into_iter()
        .chain([authored])
        .chain(all_acked(scenario, run))
        .collect()
}

pub fn degraded_gracefully(scenario: &Scenario, run: &Run) -> Vec<Figure> {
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

pub fn stayed_quick(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let mut figures = all_acked(scenario, run);
    figures.push(Figure("p99_s_after_warm_up", latency_s(run, 5.0..f64::MAX, 0.99), 0.0..1.5));
    figures
}

/// The limit is the one that is asked for while a third lies.
pub fn stayed_bearable(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let mut figures = all_acked(scenario, run);
    figures.push(Figure("p99_s_after_warm_up", latency_s(run, 5.0..f64::MAX, 0.99), 0.0..3.0));
    figures
}

/// The limit holds for every five seconds from the return on.
pub fn yielded_to_live_traffic(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let starts_s =
        (OUTAGE_S.end as u32..scenario.workload.seconds as u32).step_by(5).map(f64::from);
    let worst_s =
        starts_s.map(|from_s| latency_s(run, from_s..from_s + 5.0, 0.99)).fold(0.0, f64::max);
    let caught_up_s = run.last_ready_at.since(run.origin).as_secs_f64() - OUTAGE_S.end;
    let mut figures = fetched_fairly(scenario, run);
    figures.extend([
        Figure("worst_p99_s_after_return", worst_s, 0.0..2.0),
        Figure("caught_up_after_s", caught_up_s, 0.0..30.0),
    ]);
    figures
}

pub fn kept_spare_capacity(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let used = ordered_over_capacity(scenario, run);
    let mut figures = stayed_bearable(scenario, run);
    figures.push(Figure("ordered_over_capacity", used, 0.0..0.7));
    figures
}

pub fn spread_evenly(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let mut figures = all_acked(scenario, run);
    let unevenness = run.max_over_mean(|it| it.sent_bytes).unwrap_or(f64::NAN);
    figures.push(Figure("egress_max_over_mean", unevenness, 0.0..3.0));
    figures
}
