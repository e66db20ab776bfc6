//! Wrongs that show only at the very end of a run, and only for a moment.

use tidewater_protocol::{AddedParameter, Position, ValidatorIndex};
use tidewater_replica::Reader;
use tidewater_validator::ClientId;

use super::*;
use crate::event::{Answer, Caller, Request, Task};

const CALLER: Caller = Caller { flight: 0, attempt: 1, home: ValidatorIndex(0) };

/// Two runs of one network, whose receipts are valid in both but whose logs differ.
fn forks() -> [Scenario; 2] {
    [20.0, 5.0].map(|rate_per_s| {
        let mut scenario = Scenario::calm(4, 0);
        (scenario.workload.rate_per_s, scenario.workload.seconds) = (rate_per_s, 2.0);
        scenario
    })
}

fn loaded(scenario: &Scenario) -> (World<'_>, Load) {
    let mut world = World::new(Surroundings::new(scenario, None));
    let mut load = world.start_up();
    world.bear(&mut load);
    (world, load)
}

fn first_entry(world: &World<'_>) -> tidewater_replica::ProvenTransfer {
    world.hosts[0].awake().unwrap().reader.log(Position(0), 1, Reader::proven).unwrap().remove(0)
}

#[test]
fn a_wrong_log_is_found_out_even_if_it_has_healed_by_the_next_reading() {
    let [scenario, other] = forks();
    let ((mut world, mut load), (fork, _)) = (loaded(&scenario), loaded(&other));
    world.advance(Duration::from_secs(1), Some(&mut load));
    let transfer = load.clients.transfer(CALLER.flight);
    let liar = world.hosts[0].process.as_mut().unwrap();
    (liar.reader, liar.wants_restart) = (fork.hosts[0].awake().unwrap().reader.clone(), true);
    // Its receipt comes while the first reading waits for the restart, and forces a second.
    let request = Request { caller: CALLER, client: ClientId(0), transfer };
    let (now, peer) = (world.around.now(), HostId::first(ValidatorIndex(1)));
    world.around.assign(now, peer, Task::Request(Box::new(request)));

    let promises: Vec<_> = world.judge(load).violations.iter().map(|it| it.promise).collect();
    assert!(promises.contains(&Promise::OneLog), "{promises:?}");
}

#[test]
fn a_receipt_that_is_still_on_its_way_is_heard() {
    let [scenario, other] = forks();
    let ((mut world, load), (fork, _)) = (loaded(&scenario), loaded(&other));
    let foreign = Answer::Receipt(first_entry(&fork).receipt.into());
    let at = world.around.now() + Duration::from_secs(5);
    world.around.answer(at, CALLER, ValidatorIndex(1), foreign);

    let violations = world.judge(load).violations;
    assert_eq!(violations.first().map(|first| first.promise), Some(Promise::AckedIsSaved));
}

#[test]
fn a_member_that_is_shunned_for_its_silence_is_useless_unless_it_serves_what_it_gets() {
    let mut scenario = Scenario::calm(4, 0);
    (scenario.workload.rate_per_s, scenario.workload.seconds) = (20.0, 4.0);
    scenario.uses_sdk = false;
    let (world, Load { clients, stability, .. }) = loaded(&scenario);
    let mut flights = clients.close();
    let at_home = flights.iter_mut().filter(|it| it.submission.home == 0);
    at_home.skip(3).for_each(|it| it.first_asked = Some(ValidatorIndex(1)));
    assert!(world.useless_member(&flights, &stability).is_none());

    let got = flights.iter_mut().filter(|it| it.first_asked == Some(ValidatorIndex(0)));
    got.for_each(|it| it.submission.ending = tidewater_checker::Ending::Unanswered);
    assert!(world.useless_member(&flights, &stability).is_some());
}

#[test]
fn clients_that_are_cut_off_neither_accuse_a_member_nor_excuse_it() {
    let mut scenario = Scenario::calm(4, 0);
    (scenario.workload.rate_per_s, scenario.workload.seconds) = (40.0, 4.0);
    scenario.uses_sdk = false;
    let (world, Load { clients, stability, .. }) = loaded(&scenario);
    let mut flights = clients.close();
    assert!(flights.iter().all(|it| !it.was_cut_off));
    for flight in flights.iter_mut().filter(|it| it.submission.home >= 2) {
        flight.first_asked = Some(ValidatorIndex(flight.submission.home));
        flight.was_cut_off = true;
        flight.submission.ending = tidewater_checker::Ending::Unanswered;
    }
    assert!(world.useless_member(&flights, &stability).is_none());

    let got = flights.iter_mut().filter(|it| it.first_asked == Some(ValidatorIndex(0)));
    got.for_each(|it| it.submission.ending = tidewater_checker::Ending::Unanswered);
    let violation = world.useless_member(&flights, &stability).unwrap();
    assert!(violation.detail.contains("v0 served 0"), "{violation:?}");

    flights.retain(|it| it.first_asked != Some(ValidatorIndex(0)));
    let shunning = flights.iter_mut().filter(|it| it.submission.home == 3);
    shunning.for_each(|it| it.first_asked = Some(ValidatorIndex(2)));
    let violation = world.useless_member(&flights, &stability).unwrap();
    assert!(violation.detail.contains("v3 served 0"), "{violation:?}");
}

#[test]
fn a_receipt_beyond_every_log_is_found_out_even_without_a_sound_quorum() {
    let [scenario, _] = forks();
    let mut shorter = scenario.clone();
    shorter.workload.seconds /= 2.0;
    let ((mut world, _), (_, mut load)) = (loaded(&shorter), loaded(&scenario));
    (2..4).for_each(|liar| world.around.watch.write_off(ValidatorIndex(liar)));
    load.stability.review(&world.hosts, false, &world.around);
    assert!(load.stability.majority.is_empty());

    let violations = world.judge(load).violations;
    assert!(violations.iter().any(|it| it.detail.contains("the log ends at")), "{violations:?}");
}

/// Each coded chunk takes some round trips, so the whole log takes longer than a reading may stand still.
#[test]
fn a_slow_reading_is_not_stuck_although_it_began_between_a_commit_and_its_execution() {
    let mut scenario =
        Scenario::coded_with(4, 0, [Widening::FarApart].into()).with_faults(Default::default());
    scenario.parameters = (scenario.parameters)
        .with(AddedParameter::CodeAfterMs, 1)
        .with(AddedParameter::CutWeight, 1);
    (scenario.workload.rate_per_s, scenario.workload.seconds) = (3.0, 9.0);
    scenario.has_odd_clients = false;
    let (mut world, mut load) = loaded(&scenario);
    // The archives' flaws were drawn for a longer load. Nobody can be whole while its pieces are refused.
    let flaws = scenario.wide.iter().flat_map(|wide| wide.archive_flaws.values());
    let last_end_s = flaws.map(|(_, seconds)| seconds.end).fold(0.0, f64::max);
    let calm_at = world.around.origin + Duration::from_secs_f64(last_end_s);
    world.advance(calm_at.since(world.around.now()), Some(&mut load));
    while world.around.watch.log_length_at(world.around.watch.chain.len()) > 0 {
        world.advance(Duration::from_micros(20), Some(&mut load));
    }
    let (began_at, limit) = (world.around.now(), Duration::from_secs(2));
    world.read_back(limit, &mut Vec::new(), &mut load);
    assert_eq!(world.around.watch.violations, []);
    let took = world.around.now().since(began_at);
    assert!(took > limit, "it took only {took:?}");
}
