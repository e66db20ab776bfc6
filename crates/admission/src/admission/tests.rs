use tidewater_protocol::{Timestamp, TransferOrder};
use tidewater_testkit::{START, START_UPTIME, TestNetwork};

use super::*;

const RETRY_AFTER: Duration = Duration::from_millis(200);

fn room(free_bytes: i64, reserve_bytes: u64) -> Room {
    Room {
        free_bytes,
        reserve_bytes,
        retry_after: RETRY_AFTER,
        horizon: 8 * RETRY_AFTER,
        needed_at: Uptime(0),
    }
}

fn with_room(limits: Limits) -> Admission<()> {
    let mut admission = Admission::new(limits);
    admission.on_room(room(1 << 20, 0), None);
    admission
}

/// Submits copies of a transfer, and returns the refusals that come at once.
fn offer(admission: &mut Admission<()>, client: u64, it: &Transfer, count: usize) -> Vec<Refusal> {
    admission.submit(START.into(), ClientId(client), (), vec![(it.id(), it.clone()); count]);
    let refusal = |action| match action {
        Action::Answer((), Answer::Refused(_, refusal)) => Some(refusal),
        _ => None,
    };
    admission.actions.drain(..).filter_map(refusal).collect()
}

#[test]
fn d1_what_finds_no_room_is_refused_at_once_and_never_checked() {
    let (mut admission, transfer) =
        (with_room(Limits::default()), TestNetwork::new(1).transfer(0, 1, 5));
    admission.on_room(room(10 * transfer.bytes().len() as i64, 0), None);
    assert_eq!(admission.refusal(START_UPTIME, ClientId(1)), None);
    assert_eq!(offer(&mut admission, 1, &transfer, 13), [Refusal::busy(RETRY_AFTER); 3]);
    assert_eq!(admission.refusal(START_UPTIME, ClientId(1)), Some(Refusal::busy(RETRY_AFTER)));
    assert_eq!(admission.next_check(START.into()).group_sizes().sum::<usize>(), 10);

    admission.on_room(room(0, 0), Some(validator::Refusal::Behind));
    assert_eq!(offer(&mut admission, 2, &transfer, 1), [Refusal::behind(RETRY_WHEN_BEHIND)]);
}

#[test]
fn d1_what_would_expire_on_the_way_gets_room_only_while_nobody_is_refused() {
    let (mut admission, network) = (with_room(Limits::default()), TestNetwork::new(1));
    let order = TransferOrder { deadline: START + RETRY_AFTER, ..network.order(1, 5) };
    let (urgent, usual) = (network.sign(0, &order), network.transfer(0, 1, 5));
    assert_eq!(offer(&mut admission, 1, &urgent, 1), []);
    assert!(!offer(&mut admission, 2, &usual, 10_000).is_empty());
    admission.on_room(room(2 << 20, 0), None);
    assert_eq!(offer(&mut admission, 1, &urgent, 1), [Refusal::busy(Duration::ZERO)]);
    assert_eq!(offer(&mut admission, 1, &usual, 1), []);
    admission.on_room(Room { horizon: Duration::ZERO, ..room(2 << 20, 0) }, None);
    assert_eq!(offer(&mut admission, 1, &urgent, 1), [], "the validator is idle");
}

#[test]
fn d1_under_overload_clients_get_equal_shares_however_much_they_offer() {
    let (mut admission, transfer) =
        (with_room(Limits::default()), TestNetwork::new(1).transfer(0, 1, 5));
    let (size_bytes, mut queued, mut taken) = (transfer.bytes().len() as i64, 0, [0; 3]);
    for round in 0..2_000 {
        admission.on_room(room((600 - queued) * size_bytes, 600 * size_bytes as u64), None);
        // They offer ten times, twice and a tenth of the 2,000 a second that there is room for.
        for (client, count) in [200, 40, 2].into_iter().enumerate() {
            let accepted = count - offer(&mut admission, client as u64, &transfer, count).len();
            taken[client] += if round < 500 { 0 } else { accepted };
            queued += accepted as i64;
        }
        admission.queue = Queue::new(GROUP_TRANSFERS);
        queued = (queued - 20).max(0);
        if round % 100 == 0 {
            admission.shares.sweep();
        }
    }
    let [greediest, greedy, modest] = taken;
    assert_eq!(modest, 3_000);
    assert!(greediest + greedy > 26_000, "{taken:?}");
    assert!(greediest.max(greedy) < greediest.min(greedy) * 3 / 2, "{taken:?}");
}

#[test]
fn d1_strangers_that_are_new_each_time_do_not_keep_out_a_light_credential() {
    let (mut admission, transfer) =
        (with_room(Limits::default()), TestNetwork::new(1).transfer(0, 1, 5));
    let (size_bytes, mut queued, mut refused) = (transfer.bytes().len() as i64, 0, 0);
    for round in 0..1_000 {
        admission.on_room(room((600 - queued) * size_bytes, 600 * size_bytes as u64), None);
        for connection in 0..20 {
            let stranger = ClientId::new((20 * round + connection) << 2, true);
            queued += 10 - offer(&mut admission, stranger.0, &transfer, 10).len() as i64;
        }
        let refusals = offer(&mut admission, 0, &transfer, 2).len() as i64;
        (refused, queued) = (refused + refusals, queued + 2 - refusals - 20);
        admission.queue = Queue::new(GROUP_TRANSFERS);
        if round % 100 == 0 {
            admission.shares.sweep();
        }
    }
    assert_eq!(refused, 0);
}

#[test]
fn lower_limits_keep_new_transfers_out_and_drop_none_that_are_held() {
    let (network, usual) = (TestNetwork::new(1), Limits::default());
    for lower in [Limits { queue_bytes: 1, ..usual }, Limits { waiting_transfers: 1, ..usual }] {
        let mut admission = with_room(usual);
        for amount in 1..4 {
            let transfer = network.transfer(0, 1, amount);
            admission.submit(START.into(), ClientId(1), (), vec![(transfer.id(), transfer)]);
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
    let mut admission = with_room(limits);
    let transfer = network.transfer(0, 1, 5);
    admission.submit(START.into(), ClientId(1), (), vec![(transfer.id(), transfer.clone())]);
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
        let mut admission = with_room(Limits::default());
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
fn clients_are_checked_together_but_for_a_while_after_a_forgery() {
    let network = TestNetwork::new(1);
    let mut admission = with_room(Limits::default());
    let sound = network.transfer(0, 1, 5);
    let other_signature = network.transfer(0, 1, 6).signature();
    let forged = Transfer::assemble(sound.signed_bytes().to_vec(), &other_signature).unwrap();
    let check_at = |admission: &mut Admission<()>, now: Uptime| {
        for (client, transfer) in [(1, &sound), (2, &forged)] {
            admission.submit(
                Timestamp(now.0).into(),
                ClientId(client),
                (),
                vec![(sound.id(), transfer.clone())],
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

#[test]
fn d1_a_few_transfers_gather_until_their_batch_is_near_and_many_do_not() {
    let (mut admission, transfer) =
        (with_room(Limits::default()), TestNetwork::new(1).transfer(0, 1, 5));
    let ms = Duration::from_millis;
    admission.on_room(Room { needed_at: START_UPTIME + ms(80), ..room(1 << 20, 0) }, None);
    let delays = |admission: &mut Admission<()>, at_ms, count| {
        let transfers = vec![(transfer.id(), transfer.clone()); count];
        admission.submit((START + ms(at_ms)).into(), ClientId(1), (), transfers);
        let delay = |action| if let Action::CallWorker(it) = action { Some(it) } else { None };
        Vec::from_iter(admission.actions.drain(..).filter_map(delay))
    };
    assert_eq!(delays(&mut admission, 0, 1), [ms(60)]);
    assert_eq!(delays(&mut admission, 1, 1), []);
    assert_eq!(delays(&mut admission, 2, 400), [ms(0)]);
    assert_eq!(delays(&mut admission, 2, 1), [], "one call is enough");
    assert_eq!(admission.next_check((START + ms(3)).into()).group_sizes().sum::<usize>(), 403);

    assert_eq!(delays(&mut admission, 60, 1), [ms(15)]);
    admission.next_check((START + ms(75)).into());
    assert_eq!(delays(&mut admission, 90, 1), [ms(0)], "the batch is due");
}
