//! The guarantees of the crate's documentation, over real sockets.

mod epochs;
mod harness;
mod strays;

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use harness::{LIMITS, Mailbox, Member, Relay, configs, connect, frame, public_key, wait_until};
use tidewater_links::{Config, Links, Rate, StartError};
use tidewater_protocol::{Lane, ValidatorIndex};

#[test]
fn frames_of_every_size_arrive_whole_and_in_order() {
    let [first, second] = connect(configs());
    let sizes = [0, 1, 16_380, 16_384, 75_000, LIMITS.frame_bytes, 3];
    let messages = sizes.map(|size| (0..size).map(|at| (at % 251) as u8).collect::<Vec<_>>());
    for (sender, from, receiver) in [(&first, 0, &second), (&second, 1, &first)] {
        for lane in Lane::ALL {
            assert!(messages.iter().all(|message| sender.send(1 - from, lane, message)));
            assert!(receiver.receive(sizes.len()) == messages.clone().map(|it| (from, lane, it)));
        }
    }
}

#[test]
fn a_broadcast_reaches_everyone_else() {
    let members = connect(configs::<4>());
    assert_eq!(members[2].links.broadcast(Lane::Batches, &frame(b"batch")), 3);
    for index in [0, 1, 3] {
        assert_eq!(members[index].receive(1), [(2, Lane::Batches, b"batch".to_vec())]);
    }
    assert!(members[2].mailbox.deliveries.lock().is_empty());
}

#[test]
fn only_the_batch_lanes_are_divided_among_threads() {
    let members = connect(configs::<4>());
    for (member, lane) in members[1..].iter().flat_map(|it| Lane::ALL.map(|lane| (it, lane))) {
        assert!(member.send(0, lane, b"frame"));
    }
    members[0].receive(9);
    assert_eq!(members[0].mailbox.threads.lock().each_ref().map(|it| it.len()), [1, 2, 1]);
}

#[test]
fn d23_withdrawn_messages_never_leave_and_give_their_room_to_later_ones() {
    let [author, target] = connect(configs());
    let stale = vec![0; 100_000];
    let mut sent = 0;
    wait_until("the author's queue is full and the target has stopped reading", || {
        sent += std::iter::from_fn(|| author.send(1, Lane::Batches, &stale).then_some(())).count();
        target.mailbox.deliveries.lock().len() == LIMITS.intake_bytes / stale.len()
    });
    author.links.withdraw(Lane::Batches, |message| message.starts_with(b"other"));
    assert!(author.lane(1, Lane::Batches).outbox_bytes > 0);
    author.links.withdraw(Lane::Batches, |message| message.starts_with(&[0]));
    assert_eq!(author.lane(1, Lane::Batches).outbox_bytes, 0);
    assert!(author.send(1, Lane::Batches, b"fresh"));
    let mut received = target.receive(1);
    while received.last().unwrap().2 == stale {
        received.extend(target.receive(1));
    }
    assert!(received.len() <= sent, "all {sent} came");
}

#[test]
fn a_flooder_is_pushed_back_and_delays_no_other_peer_or_lane() {
    let [flooder, honest, target] = connect(configs());
    let batch = vec![0; 100_000];
    wait_until("the flooder's queue is full and the target has stopped reading", || {
        while flooder.send(2, Lane::Batches, &batch) {}
        target.mailbox.deliveries.lock().len() == LIMITS.intake_bytes / batch.len()
    });
    let queued_bytes = flooder.lane(2, Lane::Batches).outbox_bytes as usize;
    assert!(queued_bytes <= LIMITS.outbox_bytes + frame(&batch).size_bytes());
    let held: Vec<_> = target.mailbox.deliveries.lock().drain(..).collect();

    honest.send(2, Lane::Batches, b"batch");
    assert_eq!(target.receive(1), [(1, Lane::Batches, b"batch".to_vec())]);
    flooder.send(2, Lane::Control, b"vote");
    assert_eq!(target.receive(1), [(0, Lane::Control, b"vote".to_vec())]);

    drop(held);
    assert!(target.receive(1)[0] == (0, Lane::Batches, batch));
}

#[test]
fn a_peer_is_read_no_faster_than_its_rate() {
    let mut configs = configs();
    let rate = Rate { bytes_per_second: 1_000_000, burst_bytes: 100_000 };
    configs[1].roster.limits[Lane::Batches as usize].intake_rate = rate;
    let [sender, receiver] = connect(configs);
    let started = Instant::now();
    assert!((0..7).all(|_| sender.send(1, Lane::Batches, &[0; 100_000])));
    receiver.receive(7);
    assert!(started.elapsed() >= Duration::from_millis(500));
}

#[test]
fn a_muted_lane_is_not_read_until_its_time_is_up() {
    let [sender, receiver] = connect(configs());
    let started = Instant::now();
    receiver.links.mute(ValidatorIndex(0), Lane::Batches, Duration::from_millis(500));
    assert!(sender.send(1, Lane::Batches, b"flood"));
    receiver.receive(1);
    assert!(started.elapsed() >= Duration::from_millis(500));
}

#[test]
fn a_long_mute_stops_the_kernel_taking_bytes_and_leaves_the_other_direction_open() {
    let [flooder, victim] = connect(configs());
    let flood = || flooder.send(1, Lane::Batches, &[0; 100_000]);
    // Fast reading makes the kernel grow its buffer to megabytes.
    for _ in 0..50 {
        assert!((0..15).all(|_| flood()));
        victim.receive(15);
    }
    let sent_bytes = || flooder.lane(1, Lane::Batches).sent_bytes;
    let before = sent_bytes();
    victim.links.mute(ValidatorIndex(0), Lane::Batches, Duration::from_secs(60));
    assert!(victim.send(0, Lane::Batches, b"still open"));
    assert_eq!(flooder.receive(1), [(1, Lane::Batches, b"still open".to_vec())]);
    while flood() {
        std::thread::sleep(Duration::from_millis(5));
    }
    // Half a megabyte of this is in the flooder's own kernel.
    assert!(sent_bytes() - before < 1_500_000, "{}", sent_bytes() - before);
}

/// A sender and a receiver that has read half of a frame, and the relay that holds the rest.
fn in_mid_frame() -> ([Member; 2], Relay) {
    let mut configs = configs();
    let relay = Relay::to(configs[1].listener.local_addr().unwrap());
    configs[0].roster.peers[1].address = relay.address.to_string();
    let [sender, receiver] = connect(configs);
    relay.allow(300_000);
    assert!(sender.send(1, Lane::Batches, &[1; 600_000]));
    wait_until("the frame has begun", || receiver.mailbox.openings.lock().len() == 1);
    ([sender, receiver], relay)
}

#[test]
fn a_short_mute_in_mid_frame_lets_that_frame_end_and_holds_the_next() {
    let ([sender, receiver], relay) = in_mid_frame();
    let muted_at = Instant::now();
    receiver.links.mute(ValidatorIndex(0), Lane::Batches, Duration::from_millis(500));
    assert!(sender.send(1, Lane::Batches, b"next"));
    relay.allow(u64::MAX);
    let expected = [(0, Lane::Batches, vec![1; 600_000]), (0, Lane::Batches, b"next".to_vec())];
    assert!(receiver.receive(2) == expected);
    assert!(muted_at.elapsed() >= Duration::from_millis(500));
}

#[test]
fn a_long_mute_in_mid_frame_loses_that_frame_and_frees_its_credit_and_the_lane_starts_afresh() {
    let ([sender, receiver], relay) = in_mid_frame();
    assert_eq!(receiver.lane(0, Lane::Batches).intake_bytes, 600_000);
    let muted_at = Instant::now();
    receiver.links.mute(ValidatorIndex(0), Lane::Batches, Duration::from_secs(20));
    wait_until("the credit is free", || receiver.lane(0, Lane::Batches).intake_bytes == 0);
    relay.allow(u64::MAX);
    wait_until("the lane is redialled", || sender.lane(1, Lane::Batches).connections == 2);
    assert!(muted_at.elapsed() >= Duration::from_secs(20));
    assert!(sender.send(1, Lane::Batches, b"next"));
    assert!(receiver.receive(1) == [(0, Lane::Batches, b"next".to_vec())]);
}

#[test]
fn a_long_frame_shows_its_opening_once_before_it_is_delivered() {
    let [sender, receiver] = connect(configs());
    assert!(sender.send(1, Lane::Batches, &[1; 100_000]));
    assert!(sender.send(1, Lane::Batches, &[2; 300_000]));
    wait_until("both arrive", || receiver.mailbox.deliveries.lock().len() == 2);
    assert_eq!(*receiver.mailbox.openings.lock(), [(1, vec![2; 128])]);
}

#[test]
fn a_surcharge_holds_back_the_next_frames() {
    let mut configs = configs();
    configs[1].roster.limits[Lane::Repair as usize].intake_rate =
        Rate { bytes_per_second: 1_000, burst_bytes: 1_000_000 };
    let [sender, receiver] = connect(configs);
    assert!(sender.send(1, Lane::Repair, b"hollow"));
    wait_until("it arrives", || receiver.mailbox.deliveries.lock().len() == 1);
    receiver.mailbox.deliveries.lock()[0].credit.surcharge(2_000_000);
    assert!(sender.send(1, Lane::Repair, b"next"));
    std::thread::sleep(Duration::from_millis(300));
    assert_eq!(receiver.mailbox.deliveries.lock().len(), 1);
}

#[test]
fn what_was_invited_is_read_at_once_and_the_rest_is_not() {
    let mut configs = configs();
    configs[1].roster.limits[Lane::Repair as usize].intake_rate =
        Rate { bytes_per_second: 1, burst_bytes: 1 };
    let [sender, receiver] = connect(configs);
    receiver.links.invite(tidewater_protocol::ValidatorIndex(0), Lane::Repair, 500_000);
    assert!((0..9).all(|_| sender.send(1, Lane::Repair, &[0; 100_000])));
    // The sixth runs up the debt that holds back the seventh.
    assert_eq!(receiver.receive(6).len(), 6);
    std::thread::sleep(Duration::from_millis(300));
    assert!(receiver.mailbox.deliveries.lock().is_empty());
}

#[test]
fn only_a_few_outsize_repairs_are_delivered_at_once_and_smaller_ones_pass_them() {
    const PLACES: usize = tidewater_links::MAX_OUTSIZE_REPAIRS;
    let mut configs = configs::<{ PLACES + 3 }>();
    configs[0].roster.limits[Lane::Repair as usize].intake_bytes = 10_000;
    let [receiver, modest, greedy @ ..] = connect(configs);
    assert!(greedy.iter().all(|it| it.send(0, Lane::Repair, &[0; 10_001])));
    let delivered = || receiver.mailbox.deliveries.lock().len();
    wait_until("the places are taken", || delivered() >= PLACES);
    assert!(modest.send(0, Lane::Repair, &[0; 10_000]));
    wait_until("the smaller one has passed", || delivered() > PLACES);
    std::thread::sleep(Duration::from_millis(300));
    assert_eq!(delivered(), PLACES + 1);
    assert_eq!(receiver.receive(PLACES + 2).len(), PLACES + 2);
}

#[test]
fn liars_that_hold_every_place_for_outsize_repairs_cannot_overtake_an_honest_one() {
    const PLACES: usize = tidewater_links::MAX_OUTSIZE_REPAIRS;
    let mut configs = configs::<{ PLACES + 2 }>();
    configs[0].roster.limits[Lane::Repair as usize].intake_bytes = 10_000;
    let [receiver, honest, liars @ ..] = connect(configs);
    assert!((0..3).all(|_| liars.iter().all(|it| it.send(0, Lane::Repair, &[0; 10_001]))));
    let deliveries = &receiver.mailbox.deliveries;
    wait_until("the places are taken", || deliveries.lock().len() == PLACES);
    assert!(honest.send(0, Lane::Repair, &[0; 10_001]));
    wait_until("it has arrived", || receiver.lane(1, Lane::Repair).received_bytes > 10_000);
    deliveries.lock().pop();
    wait_until("the place is taken again", || deliveries.lock().len() == PLACES);
    assert_eq!(deliveries.lock()[PLACES - 1].from, ValidatorIndex(1));
}

#[test]
fn an_oversized_frame_ends_the_connection_unread() {
    let mut configs = configs();
    configs[1].roster.limits[Lane::Repair as usize].frame_bytes = 100;
    let [liar, target] = connect(configs);
    liar.send(1, Lane::Repair, &[0; 101]);
    wait_until("the lane is redialled", || target.lane(0, Lane::Repair).connections == 2);
    assert!(target.mailbox.deliveries.lock().is_empty());
}

#[test]
fn a_silent_link_is_given_up_and_redialled() {
    let mut configs = configs();
    let relay = Relay::to(configs[1].listener.local_addr().unwrap());
    configs[0].roster.peers[1].address = relay.address.to_string();
    let [dialer, listener] = connect(configs);
    relay.cut();
    wait_until("all lanes are new", || {
        let is_new = |lane| listener.lane(0, lane).connections > 1;
        Lane::ALL.into_iter().all(is_new) && dialer.connected_peers() == 1
    });
    assert!(dialer.mailbox.connections.lock().len() > 1);
    dialer.send(1, Lane::Repair, b"again");
    assert_eq!(listener.receive(1), [(0, Lane::Repair, b"again".to_vec())]);
}

#[test]
fn a_quiet_link_stays_up_and_is_measured() {
    let [first, _second] = connect(configs());
    std::thread::sleep(Duration::from_secs(7));
    assert!(Lane::ALL.iter().all(|&lane| first.lane(1, lane).connections == 1));
    assert!(first.links.statistics().all(|(_, peer)| peer.round_trip.is_some()));
}

/// A firewall forgets a flow that is idle, and only a sender finds out that one is dead.
#[test]
fn no_lane_stays_idle_at_either_end() {
    let members: [_; 2] = connect(configs());
    for _ in 0..2 {
        let sent = |lane| [0, 1].map(|me| members[me].lane(1 - me as u16, lane).sent_bytes);
        let before = Lane::ALL.map(sent);
        wait_until("each has carried more", || {
            Lane::ALL.map(sent).as_flattened().iter().zip(before.as_flattened()).all(|(a, b)| a > b)
        });
    }
}

/// Validator `outsider` of three is changed by `change`. The other two must never take it up.
fn assert_shut_out(outsider: usize, change: impl FnOnce(&mut Config)) {
    let mut configs = configs::<3>();
    change(&mut configs[outsider]);
    let members = configs.map(Member::start);
    let honest = || (0..3).filter(|&index| index != outsider).map(|index| &members[index]);
    wait_until("the honest pair connects", || honest().all(|it| it.connected_peers() == 1));
    std::thread::sleep(Duration::from_secs(1));
    for member in honest() {
        assert!(Lane::ALL.iter().all(|&lane| member.lane(outsider as u16, lane).connections == 0));
    }
}

#[test]
fn a_key_outside_genesis_can_neither_dial_nor_answer() {
    for outsider in [0, 2] {
        assert_shut_out(outsider, |config| {
            config.roster.secret_key = [99; 32];
            config.roster.peers[outsider].public_key = public_key(config.roster.secret_key);
        });
    }
}

#[test]
fn a_validator_of_another_network_is_refused() {
    assert_shut_out(1, |config| config.network = [8; 32]);
}

#[test]
fn starting_with_another_validators_key_is_an_error() {
    let [mut config, _] = configs();
    config.roster.secret_key = [1; 32];
    let started = Links::start(config, Arc::new(Mailbox::default()));
    assert!(matches!(started, Err(StartError::WrongKey)));
}

#[test]
fn strangers_who_stall_or_babble_do_not_keep_a_peer_out() {
    let [dialer, listener] = configs();
    let address = listener.listener.local_addr().unwrap();
    let listener = Member::start(listener);
    let mut strangers: Vec<_> = (0..300).map(|_| TcpStream::connect(address).unwrap()).collect();
    for stranger in strangers.iter_mut().step_by(2) {
        _ = stranger.write_all(b"GET / HTTP/1.1\r\n\r\n");
    }
    let _dialer = Member::start(dialer);
    wait_until("the peer is in", || listener.connected_peers() == 1);
    for mut stranger in strangers {
        stranger.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let end = stranger.read_to_end(&mut Vec::new());
        assert!(!end.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock));
    }
}

/// Only the system's resolver can read this form, and it needs no name server for it.
#[test]
fn an_address_that_needs_a_lookup_is_reached() {
    let mut configs = configs::<2>();
    let address = &mut configs[0].roster.peers[1].address;
    *address = address.replace("127.0.0.1", "127.1");
    connect(configs);
}

/// Waits for a caller that is not a greeting, and returns its first record.
fn first_flight_at(listener: &TcpListener) -> Vec<u8> {
    let mut caller = listener.incoming().flatten().find(is_handshake).unwrap();
    let mut record = vec![0; 5];
    caller.read_exact(&mut record).unwrap();
    record.resize(5 + usize::from(u16::from_be_bytes([record[3], record[4]])), 0);
    caller.read_exact(&mut record[5..]).unwrap();
    record
}

fn is_handshake(caller: &TcpStream) -> bool {
    let mut first = [0];
    caller.peek(&mut first).is_ok() && first == [22]
}

/// Liars publish the victim's address as theirs. So while a member's handshake with the victim is
/// under way, that member's calls to the liars arrive there too, and more than there are places for.
#[test]
fn calls_that_liars_have_pointed_at_a_validator_do_not_keep_its_peers_out() {
    let [mut member, victim, liar] = configs();
    let target = victim.listener.local_addr().unwrap();
    let (misdirected, mut calls) = (Arc::new(OnceLock::<Vec<u8>>::new()), Vec::new());
    let first_flight = misdirected.clone();
    let relay = Relay::meddling(target, is_handshake, move || {
        let call = |_| {
            let mut socket = TcpStream::connect(target).ok()?;
            socket.write_all(first_flight.wait()).ok()?;
            socket.read_exact(&mut [0]).ok().map(|()| socket)
        };
        calls.clear();
        calls.extend((0..140).filter_map(call));
    });
    member.roster.peers[1].address = relay.address.to_string();
    let [member, _victim] = [member, victim].map(Member::start);
    misdirected.set(first_flight_at(&liar.listener)).unwrap();
    wait_until("the victim is reached", || member.connected_peers() == 1);
}

#[test]
fn a_second_process_with_a_peers_key_is_refused_and_reported_until_the_first_has_gone() {
    let ([first, other], [second, _]) = (configs(), configs());
    let second = Config { roster: first.roster.clone(), ..second };
    let [first, other] = connect([first, other]);
    let second = Member::start(second);
    let refusals = || other.links.statistics().next().unwrap().1.duplicate_connections;
    wait_until("the second has been refused for a while", || refusals() >= 3 * 9);

    let connections = || Lane::ALL.map(|lane| other.lane(0, lane).connections);
    let (before, refused_before) = (connections(), refusals());
    wait_until("it has tried again", || refusals() >= refused_before + 3 * 2);
    assert_eq!(connections(), before);
    assert!(first.send(1, Lane::Control, b"first"));
    assert_eq!(other.receive(1), [(0, Lane::Control, b"first".to_vec())]);

    drop(first);
    wait_until("the second takes over", || {
        second.send(1, Lane::Control, b"second");
        !other.mailbox.deliveries.lock().is_empty()
    });
}

/// D6 would otherwise hold an earlier process's batches against a restarted author.
#[test]
fn a_connection_is_reported_before_its_first_frame_even_while_other_lanes_are_down() {
    const TLS_HANDSHAKE: u8 = 22;
    let (mut configs, mut is_first) = (configs(), true);
    let relay = Relay::filtering(configs[1].listener.local_addr().unwrap(), move |stream| {
        let mut byte = [0];
        stream.peek(&mut byte).is_ok() && byte == [TLS_HANDSHAKE] && std::mem::take(&mut is_first)
    });
    configs[0].roster.peers[1].address = relay.address.to_string();
    let [sender, receiver] = configs.map(Member::start);
    wait_until("one lane is up", || Lane::ALL.into_iter().any(|lane| sender.send(1, lane, b"new")));
    receiver.receive(1);
    assert_eq!(receiver.connected_peers(), 0);
    assert_eq!(*receiver.mailbox.connections.lock(), [ValidatorIndex(0)]);
}
