use tidewater_history::{Excerpt, FileId, FileKind, Part};

use super::*;
use crate::HistoryMessage;

const ME: ValidatorIndex = ValidatorIndex(5);
const ANSWER_BYTES: usize = 256 << 10;

fn part() -> Part {
    let (kind, (number, hash)) = (FileKind::Chunk, Default::default());
    Part::of(FileId { kind, number, hash, size_bytes: 1 << 20 }, 0, 1 << 20)
}

fn answer(peer: u16) -> Action {
    let excerpt = Some(Excerpt(vec![0; ANSWER_BYTES]));
    Action::send_to(ValidatorIndex(peer), HistoryMessage::Part(part(), excerpt))
}

/// Three peers ask without end for 20 s, over one first-in, first-out link. Gives the share of the
/// link that they got in the second half, and the longest queue in milliseconds. The round trip
/// changes after a second.
fn flood(bytes_per_s: u64, round_trips_ms: [u64; 2]) -> (f64, u64) {
    let (mut uplink, mut echoes) = (Uplink::new(10, ME), VecDeque::new());
    let (mut busy_until_us, mut longest_queue_us, mut sent_bytes) = (0, 0, 0);
    for now_us in (1_000..20_000_000).step_by(1_000) {
        let (now, mut actions) = (Uptime(now_us), Vec::new());
        while let Some((_, echo)) = echoes.pop_front_if(|(due_us, _)| *due_us <= now_us) {
            uplink.on_message(now, ValidatorIndex(9), UplinkMessage::Echo(echo), &mut actions);
        }
        actions.extend((uplink.waiting_answers as u16..6).map(|it| answer(it % 3)));
        uplink.pace(now, &mut actions, 0);
        for action in actions {
            busy_until_us = now_us.max(busy_until_us);
            if let Action::Send { message: Message::Uplink(UplinkMessage::Probe(at)), .. } = action
            {
                echoes.push_back((
                    busy_until_us + 1_000 * round_trips_ms[usize::from(now_us > 1_000_000)],
                    at,
                ));
            } else {
                busy_until_us += ANSWER_BYTES as u64 * 1_000_000 / bytes_per_s;
                sent_bytes += ANSWER_BYTES * usize::from(now_us > 10_000_000);
            }
            longest_queue_us = longest_queue_us.max(busy_until_us - now_us);
        }
    }
    (sent_bytes as f64 / 10.0 / bytes_per_s as f64, longest_queue_us / 1_000)
}

#[test]
fn c4_answers_get_much_of_any_link_and_leave_only_a_short_queue_on_it() {
    for bytes_per_s in [2_500_000, 12_000_000, 125_000_000] {
        for round_trip_ms in [1, 60, 300] {
            let (share, queue_ms) = flood(bytes_per_s, [round_trip_ms; 2]);
            assert!(
                share > 0.25 && queue_ms < 900,
                "{bytes_per_s} B/s, {round_trip_ms} ms: {share}, {queue_ms} ms"
            );
        }
    }
}

#[test]
fn c4_a_modest_peer_goes_first_and_nothing_is_read_for_one_whose_answers_wait() {
    let (mut uplink, now) = (Uplink::new(10, ME), Uptime(1));
    let read = |peer| Action::Read(Read::Part { peer: ValidatorIndex(peer), part: part() });
    let mut actions = vec![answer(1), answer(1), answer(1), read(1)];
    uplink.pace(now, &mut actions, 0);
    assert_eq!((actions.len(), uplink.waiting_answers), (4, 1), "two answers and their probes");

    let mut actions = vec![answer(2), read(3)];
    for guess in [9, 1].map(Uptime) {
        uplink.on_message(now, ValidatorIndex(1), UplinkMessage::Echo(guess), &mut actions);
    }
    uplink.pace(now, &mut actions, 0);
    assert!(matches!(actions[..], [Action::Read(_)]), "a guess has counted");

    // Without any echo, as among peers of an earlier release, answers still leave.
    let mut actions = Vec::new();
    uplink.pace(uplink.next_wake(), &mut actions, 0);
    assert!(matches!(
        actions[..],
        [Action::Send { to: Recipients::One(ValidatorIndex(2)), .. }, _]
    ));
    uplink.pace(uplink.next_wake(), &mut actions, 2);
    assert!(matches!(actions[2..], [Action::Send { .. }, Action::Read(_), _]));
}

#[test]
fn c4_a_lone_member_probes_the_guest_that_it_serves() {
    let mut actions = vec![answer(1)];
    Uplink::new(1, ValidatorIndex(0)).pace(Uptime(1), &mut actions, 0);
    assert!(matches!(
        actions[1],
        Action::Send { to: Recipients::One(ValidatorIndex(1)), message: Message::Uplink(_) }
    ));
}

#[test]
fn c4_a_route_that_has_become_longer_is_no_queue() {
    let (share, _) = flood(12_000_000, [1, 250]);
    assert!(share > 0.25, "{share}");
}

#[test]
fn c4_refusals_do_not_pile_up_behind_a_full_window() {
    let (mut uplink, mut actions) = (Uplink::new(10, ME), vec![answer(1), answer(1)]);
    let refusal = |_| Action::send_to(ValidatorIndex(1), HistoryMessage::Part(part(), None));
    actions.extend((0..1_000).map(refusal));
    uplink.pace(Uptime(1), &mut actions, 0);
    assert_eq!(uplink.waiting_answers, LONGEST_LINE - 2);
}

/// Sends a full round among 100, lets those of its probe's recipients echo that `do_echo`, the lowest
/// first, and gives the recipients.
fn probed(uplink: &mut Uplink, round: u64, do_echo: impl Fn(u16) -> bool) -> Vec<u16> {
    let (now, mut actions) = (Uptime(2_000_000 * (round + 1)), vec![answer(1)]);
    uplink.window_bytes = 0;
    uplink.pace(now, &mut actions, 0);
    let Some(Action::Send { to, message: Message::Uplink(_) }) = actions.pop() else {
        panic!("no probe");
    };
    let peers = to.resolve(ME, 100);
    for &peer in peers.iter().filter(|it| do_echo(it.0)) {
        let echoed_at = now + Duration::from_millis(20);
        uplink.on_message(echoed_at, peer, UplinkMessage::Echo(now), &mut actions);
    }
    peers.iter().map(|it| it.0).collect()
}

#[test]
fn c4_a_reader_cannot_make_a_large_committee_probe_all_to_all() {
    let mut uplink = Uplink::new(100, ME);
    assert_eq!(probed(&mut uplink, 0, |_| true).len(), 99);
    for round in 1..100 {
        let peers = probed(&mut uplink, round, |_| true);
        assert!(peers.len() == 9 && peers.contains(&0), "{peers:?}");
    }
}

#[test]
fn c4_a_third_that_echoes_first_cannot_keep_the_probes_to_itself() {
    let thirds: [fn(u16) -> bool; 2] = [|it| it < 33, |it| it % 3 == 1];
    for is_liar in thirds {
        let mut uplink = Uplink::new(100, ME);
        let is_kept = |&round: &u64| probed(&mut uplink, round, is_liar).into_iter().all(is_liar);
        assert!((0..1_000).filter(is_kept).count() <= 1);
    }
}

#[test]
fn c4_all_are_probed_again_after_a_probe_is_lost() {
    let mut uplink = Uplink::new(100, ME);
    probed(&mut uplink, 0, |_| true);
    probed(&mut uplink, 1, |_| false);
    assert_eq!(probed(&mut uplink, 2, |it| it == 77).len(), 99);
    assert!(probed(&mut uplink, 3, |it| it == 77).contains(&77));
}
