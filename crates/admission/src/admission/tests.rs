use tidewater_protocol::Timestamp;
use tidewater_testkit::{START, START_UPTIME, TestNetwork};

use super::*;

#[test]
fn lower_limits_keep_new_transfers_out_and_drop_none_that_are_held() {
    let (network, usual) = (TestNetwork::new(1), Limits::default());
    for lower in [Limits { queue_bytes: 1, ..usual }, Limits { waiting_transfers: 1, ..usual }] {
        let mut admission =
            Admission::new(ValidatorIndex(0), network.committee.parameters(), usual);
        for amount in 1..4 {
            let transfer = network.transfer(0, 1, amount);
            admission.submit(START_UPTIME, ClientId(1), (), vec![(transfer.id(), transfer)], false);
            let checked = admission.next_check(START.into()).run(&network.committee, START);
            admission.on_checked(START_UPTIME, checked);
            if amount == 2 {
                admission.resize(lower);
            }
        }
        assert_eq!(admission.waiting(), 2);
    }
}

#[test]
fn a_validator_that_leaves_the_committee_answers_all_who_wait() {
    let (network, limits) = (TestNetwork::new(1), Limits::default());
    let mut admission = Admission::new(ValidatorIndex(0), network.committee.parameters(), limits);
    let transfer = network.transfer(0, 1, 5);
    admission.submit(START_UPTIME, ClientId(1), (), vec![(transfer.id(), transfer.clone())], false);
    let checked = admission.next_check(START.into()).run(&network.committee, START);
    admission.on_checked(START_UPTIME, checked);
    admission.leave_committee();
    let behind = Answer::refused(transfer.id(), Refusal::behind(RETRY_WHEN_BEHIND));
    assert!(matches!(admission.actions.last(), Some(Action::Answer((), it)) if *it == behind));
    assert_eq!(admission.waiting(), 0);
}

#[test]
fn c9_a_wait_ends_with_pending_only_if_the_log_lacked_the_transfer_after_a_poll() {
    let network = TestNetwork::new(1);
    let id = network.transfer(0, 1, 5).id();
    // A poll that began at this time is complete, and from then on look-ups find this.
    let ending = |polled_at: Uptime, find: fn() -> Finding| {
        let parameters = network.committee.parameters();
        let mut admission = Admission::new(ValidatorIndex(0), parameters, Limits::default());
        admission.waiters.add([id].into_iter(), &());
        for now in (0..5).map(|count| id.deadline() + SWEEP_INTERVAL * count) {
            admission.sweep(now.into(), |_| false);
            // Before the poll, the ledger of a validator that lags has never heard of it.
            let find = if admission.confirmed_ticket > 0 { find } else { || Finding::Open };
            admission.on_current(polled_at.min(Uptime(now.0)), Epoch(0));
            for action in std::mem::take(&mut admission.actions) {
                match action {
                    Action::LookUpAgain(LookUp { purpose, .. }) => {
                        let findings = vec![(id, find())];
                        admission.on_looked_up(LookedUp { purpose, findings });
                    }
                    Action::Answer((), answer) => return answer,
                    _ => {}
                }
            }
        }
        panic!("the wait has no end");
    };
    assert_eq!(ending(Uptime::NEVER, || Finding::Open), Answer::Pending(id));
    assert_eq!(ending(START_UPTIME, || Finding::Open), Answer::Behind(id));
    assert_eq!(ending(Uptime::NEVER, || Finding::Unsigned), Answer::Behind(id));
    assert_eq!(ending(Uptime::NEVER, || Finding::Unreadable), Answer::Behind(id));
}

#[test]
fn a_slow_refusal_is_repeated_unchecked_for_a_while_and_its_client_is_read_more_slowly() {
    let (network, client) = (TestNetwork::new(1), ClientId(1));
    let limits = Limits { refusals_per_s: 10.0, ..Limits::default() };
    let mut admission = Admission::new(ValidatorIndex(0), network.committee.parameters(), limits);
    let transfer = network.transfer(0, 1, 5);
    let check_at = |admission: &mut Admission<()>, now| {
        admission.submit(now, client, (), vec![(transfer.id(), transfer.clone())], false);
        admission.next_check(Timestamp(now.0).into()).submissions.pop()
    };
    let at = |ms| START_UPTIME + Duration::from_millis(ms);
    let origin = check_at(&mut admission, START_UPTIME).unwrap().origin;
    admission.submitted.insert(0, (origin, vec![transfer.id()]));
    admission.on_verdicts(at(200), 0, &[Err(validator::Refusal::Behind)]);
    assert!(!admission.backpressure(at(200), client).is_zero());
    assert!(admission.backpressure(at(200), ClientId(2)).is_zero());

    assert!(check_at(&mut admission, at(700)).is_none());
    let behind = Answer::refused(transfer.id(), Refusal::behind(RETRY_WHEN_BEHIND));
    assert!(matches!(admission.actions.last(), Some(Action::Answer((), it)) if *it == behind));
    assert!(check_at(&mut admission, at(800)).is_some());
}

#[test]
fn sheddable_transfers_get_only_the_room_that_others_leave() {
    let (network, parameters) = (TestNetwork::new(1), Parameters::for_committee_of(100));
    let transfer = network.transfer(0, 1, 5);
    let half_of_cap = 0.5 / parameters.time_to_author(0).as_secs_f64();
    // For a second, 30 sheddable transfers every millisecond, and this many others.
    let taken_beside = |others| {
        let mut admission = Admission::new(ValidatorIndex(0), &parameters, Limits::default());
        let copies = |count| vec![(transfer.id(), transfer.clone()); count];
        for now in (0..1000).map(|ms| START_UPTIME + Duration::from_millis(ms)) {
            admission.submit(now, ClientId(1), "other", copies(others), false);
            admission.submit(now, ClientId(2), "large", copies(30), true);
            admission.next_check(Timestamp(now.0).into());
        }
        let refusals = |client| {
            let is_refusal = |it: &&_| matches!(it, Action::Answer(to, _) if *to == client);
            admission.actions.iter().filter(is_refusal).count()
        };
        assert_eq!(refusals("other"), 0);
        (30_000 - refusals("large")) as f64
    };
    assert!((half_of_cap..half_of_cap * 1.15).contains(&taken_beside(0)));
    assert!(taken_beside(3) < half_of_cap / 8.0);
}

#[test]
fn clients_are_checked_together_but_for_a_while_after_a_forgery() {
    let network = TestNetwork::new(1);
    let mut admission =
        Admission::new(ValidatorIndex(0), network.committee.parameters(), Limits::default());
    let sound = network.transfer(0, 1, 5);
    let other_signature = network.transfer(0, 1, 6).signature();
    let forged = Transfer::assemble(sound.signed_bytes().to_vec(), &other_signature).unwrap();
    let check_at = |admission: &mut Admission<()>, now| {
        for (client, transfer) in [(1, &sound), (2, &forged)] {
            admission.submit(
                now,
                ClientId(client),
                (),
                vec![(sound.id(), transfer.clone())],
                false,
            );
        }
        admission.next_check(Timestamp(now.0).into())
    };

    let check = check_at(&mut admission, START_UPTIME);
    assert_eq!(check.group_sizes().count(), 1);
    let checked = check.run(&network.committee, START);
    assert!(matches!(checked.verdicts[..], [Ok(_), Err(TransferError::BadSignature)]));
    admission.on_checked(START_UPTIME, checked);
    let times = [START_UPTIME, START_UPTIME + KEPT_APART_FOR];
    assert_eq!(times.map(|now| check_at(&mut admission, now).group_sizes().count()), [2, 1]);
}
