//! The controller alone, against the [model] of a queue.

mod model;

use std::time::Duration;

use tidewater_protocol::{Parameters, ValidatorIndex};
use tidewater_testkit::{START_UPTIME, TestNetwork, expect_failure};

use self::model::{Control, Model};
use super::Controller;
use crate::Config;
use crate::limits::Limits;

const AUTHORS: usize = 31;
/// 150,000 transfers a second.
const LOAD: f64 = 75e6;

struct Subject(Controller, Limits);

fn subject() -> Subject {
    subject_with(80, Config::default())
}

fn subject_with(interval_ms: u32, config: Config) -> Subject {
    let mut parameters = Parameters::for_committee_of(AUTHORS);
    (parameters.batch_interval_ms, parameters.block_interval_ms) = (interval_ms, interval_ms);
    let network = TestNetwork::with(AUTHORS, 2, parameters);
    let limits = Limits::new(&network.committee, ValidatorIndex(0), config);
    Subject(Controller::new(START_UPTIME), limits)
}

impl Control for Subject {
    fn tick(&mut self, now_s: f64, wait_s: f64, (executed_bytes, age_s): (f64, f64)) -> f64 {
        let (Self(controller, limits), now) = (self, START_UPTIME + Duration::from_secs_f64(now_s));
        if executed_bytes > 0.0 {
            controller.on_committed(
                now,
                executed_bytes as u64,
                Duration::from_secs_f64(age_s),
                limits,
            );
        }
        if controller.wants_wait(now, limits) {
            controller.on_wait(now, Duration::from_secs_f64(wait_s), limits);
        }
        controller.window_bytes(limits) as f64
    }
}

/// Every second from `from_s` on carries 90% of what the queue can serve, and no work waits long.
fn assert_busy_and_quick(model: &Model, from_s: u32, longest_wait_s: f64) {
    let record = model.run(&mut subject(), 60.0);
    let seconds = f64::from(from_s)..60.0;
    let share = |at: f64| record.carried(at..at + 1.0) / (model.service)(at);
    let least = (from_s..60).map(f64::from).map(share).fold(f64::MAX, f64::min);
    let wait_s = record.longest_wait_s(seconds);
    assert!(least > 0.9 && wait_s < longest_wait_s, "{least} of the rate, and {wait_s} s");
}

#[test]
fn d2_an_overload_keeps_the_queue_busy_and_short() {
    for (service, factor) in [(LOAD, 2.0), (2.0 * LOAD, 5.0), (6.0 * LOAD, 2.0), (LOAD / 2.0, 5.0)]
    {
        assert_busy_and_quick(&Model::new(AUTHORS, factor * service, service), 8, 0.6);
    }
}

#[test]
fn d2_so_it_does_after_the_service_rate_has_halved_or_doubled() {
    for (before, after) in [(2.0, 1.0), (1.0, 2.0)] {
        let mut model = Model::new(AUTHORS, 4.0 * LOAD, LOAD);
        model.service = Box::new(move |at_s| LOAD * if at_s < 20.0 { before } else { after });
        assert_busy_and_quick(&model, 25, 0.6);
    }
}

/// The horizon is 16 s here, but deadlines and P6 do not grow with the intervals.
#[test]
fn d2_the_longest_intervals_let_no_queue_outlast_a_deadline() {
    let service = LOAD / 30.0;
    let mut model = Model::new(AUTHORS, 3.0 * service, service);
    model.outside_s = Box::new(|_| 1.9);
    let record = model.run(&mut subject_with(2_000, Config::default().for_cores(0.08)), 90.0);
    let (share, wait_s) = (record.carried(10.0..90.0) / service, record.longest_wait_s(0.0..90.0));
    assert!(share > 0.9 && wait_s < 5.0, "{share} of the rate, and {wait_s} s");
}

/// Otherwise only an idle author would take such a transfer, and the machines would stand half idle.
#[test]
fn d1_the_longest_intervals_leave_a_way_through_for_a_deadline_of_eight_seconds() {
    let Subject(controller, limits) = subject_with(2_000, Config::default());
    let way = limits.way_through(controller.cycle(&limits));
    assert!(way < Duration::from_millis(7_500), "{way:?}");
}

/// Among a hundred, a twelfth of a core carries hardly more than the first rate.
#[test]
fn d2_nor_does_a_first_window_that_is_filled_at_once() {
    let config = Config::default().for_cores(0.08);
    let service = config.first_capacity_bytes_per_s as f64;
    let model = Model::new(AUTHORS, 8.0 * service, service);
    let wait_s = model.run(&mut subject_with(2_000, config), 30.0).longest_wait_s(0.0..30.0);
    assert!(wait_s < 6.0, "{wait_s} s");
}

/// A bare quorum, a slow leader and withholders all lengthen the trip, and none is our queue. The
/// windows are then used in waves, between which the queue is idle.
#[test]
fn d2_a_trip_of_two_seconds_still_carries_most() {
    let mut model = Model::new(AUTHORS, 2.0 * LOAD, LOAD);
    model.outside_s = Box::new(|_| 1.9);
    let record = model.run(&mut subject(), 60.0);
    let (share, wait_s) = (record.carried(10.0..60.0) / LOAD, record.longest_wait_s(10.0..60.0));
    assert!(share > 0.7 && wait_s < 0.6, "{share} of the rate, and {wait_s} s");
    expect_failure("known-33", "of the rate", || assert_busy_and_quick(&model, 10, 0.6));
}

#[test]
fn d2_nor_does_it_matter_if_only_half_of_the_authors_send() {
    let mut model = Model::new(AUTHORS, 0.0, LOAD);
    model.offered = Box::new(|_, author| LOAD / 4.0 * (author % 2) as f64);
    assert_busy_and_quick(&model, 10, 0.6);
}

#[test]
fn d2_a_first_guess_that_is_ten_times_too_high_does_not_last() {
    assert_busy_and_quick(&Model::new(AUTHORS, LOAD, LOAD / 7.5), 30, 2.5);
}

/// Other tenants take the cores for a quarter of a second in each, so work often waits that long.
#[test]
fn d2_a_starved_host_refuses_nothing_of_a_load_that_it_can_carry() {
    let mut model = Model::new(AUTHORS, LOAD, LOAD);
    model.service = Box::new(|at_s| if at_s % 1.0 < 0.25 { 0.0 } else { 1.45 * LOAD });
    model.outside_s = Box::new(|_| 1.1);
    let record = model.run(&mut subject(), 60.0);
    assert!(record.refused_bytes(5.0..60.0) < 1.0, "{}", record.carried(5.0..60.0) / LOAD);
}

#[test]
fn d2_the_load_is_taken_again_soon_after_a_stall_of_the_queue_or_of_ordering() {
    let is_stalled = |at_s| (20.0..25.0).contains(&at_s);
    let mut models = [(); 2].map(|()| Model::new(AUTHORS, LOAD, 2.0 * LOAD));
    models[0].service = Box::new(move |at_s| if is_stalled(at_s) { 0.0 } else { 2.0 * LOAD });
    models[1].outside_s =
        Box::new(move |at_s| 0.6 + if is_stalled(at_s) { 25.0 - at_s } else { 0.0 });
    for model in models {
        let record = model.run(&mut subject(), 60.0);
        assert!(record.refused_bytes(0.0..20.0) + record.refused_bytes(28.0..60.0) < 1.0);
    }
}

#[test]
fn d2_a_third_that_ignores_its_windows_gets_no_more_than_its_share() {
    let model = Model { liars: AUTHORS / 3, ..Model::new(AUTHORS, 5.0 * LOAD, LOAD) };
    let record = model.run(&mut subject(), 60.0);
    let (share, wait_s) = (record.carried(10.0..60.0) / LOAD, record.longest_wait_s(10.0..60.0));
    assert!(share > 0.6 && wait_s < 0.6, "{share} of the rate, and {wait_s} s");
}

/// It returns a minute behind, takes the commits that it has missed, and has yet to execute them.
#[test]
fn d2_the_backlog_of_a_member_that_was_away_is_no_wait() {
    let (Subject(_, limits), mut execution) = (subject(), super::Execution::default());
    let time = Duration::from_secs(60);
    execution.lag = super::ExecutionLag { time, lacks_batch: false, is_outrun: true };
    assert_eq!(execution.wait(&limits), Duration::ZERO);
}
