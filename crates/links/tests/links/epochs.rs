//! Links across a handover, and how handovers reach those who missed them.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use tidewater_links::{Config, Frame, LaneStatistics, Peer, Rate, Roster};
use tidewater_protocol::{Epoch, Epochs, Lane, ValidatorIndex, codec};
use tidewater_testkit::TestNetwork;

use crate::harness::{Member, configs, connect, public_key, wait_until};

/// So many handovers, each to the same members.
fn epochs(size: usize, count: usize) -> Epochs {
    let (network, members) = (TestNetwork::new(size), Vec::from_iter(0..size as u16));
    let mut epochs = Epochs::new(network.committee.clone());
    for height in 1..=count as u64 {
        epochs.extend(network.hand_over(epochs.newest(), height, &members, |_| ())).unwrap();
    }
    epochs
}

fn send_in(epoch: u32, from: &Member, to: u16, message: &[u8]) {
    let frame = Frame::encode(Epoch(epoch), 0, |bytes| bytes.extend_from_slice(message));
    assert!(from.links.send(ValidatorIndex(to), Lane::Control, &frame));
}

fn wait_for_epoch(member: &Member, epoch: u32) {
    let newest = || member.mailbox.epochs.lock().as_ref().map(|it| it.newest().epoch());
    wait_until("it has the handovers", || newest() == Some(Epoch(epoch)));
}

#[test]
fn a_handover_keeps_the_connection_renumbers_the_peers_and_lets_no_old_frame_through() {
    let configs = configs::<2>();
    let swapped = |index: usize| {
        let mut roster = Roster { epochs: epochs(2, 1), ..configs[index].roster.clone() };
        roster.peers.reverse();
        Roster { me: ValidatorIndex(1 - index as u16), ..roster }
    };
    let [early_roster, late_roster] = [0, 1].map(swapped);
    let [early, late] = connect(configs);

    early.links.set_roster(early_roster).unwrap();
    send_in(1, &early, 0, b"early");
    send_in(0, &late, 0, b"too late");
    late.links.set_roster(late_roster).unwrap();
    early.mailbox.connections.lock().clear();
    send_in(1, &late, 1, b"in step");

    assert_eq!(early.receive(1), [(0, Lane::Control, b"in step".to_vec())]);
    assert_eq!(*early.mailbox.connections.lock(), [ValidatorIndex(0)], "it must send again");
    assert_eq!(late.receive(1), [(1, Lane::Control, b"early".to_vec())]);
    assert!(Lane::ALL.iter().all(|&lane| early.lane(0, lane).connections == 1));
}

#[test]
fn h3_a_frame_of_the_next_epoch_waits_only_for_a_while_and_is_never_heard_in_this_one() {
    let [liar, honest] = connect(configs::<2>());
    (0..50).for_each(|_| send_in(1, &liar, 1, b"of an epoch that never comes"));
    send_in(0, &liar, 1, b"of this one");
    assert_eq!(honest.receive(1), [(0, Lane::Control, b"of this one".to_vec())]);
    assert_eq!(honest.lane(0, Lane::Control).connections, 1);
}

/// Both members' rosters of epoch 1, in which those that are `changing` have new keys.
fn with_new_keys(configs: &[Config; 2], changing: &[usize]) -> [Roster; 2] {
    let secret_key = |index: usize| [index as u8 + 100 * u8::from(changing.contains(&index)); 32];
    let mut peers = configs[0].roster.peers.clone();
    for &index in changing {
        peers[index].public_key = public_key(secret_key(index));
        peers[index].seniority = 3 - index as u32;
    }
    [0, 1].map(|index| Roster {
        epochs: epochs(2, 1),
        secret_key: secret_key(index),
        peers: peers.clone(),
        ..configs[index].roster.clone()
    })
}

#[test]
fn connections_outlast_a_change_of_keys_and_the_next_are_made_with_the_new_ones() {
    for changing in [&[0][..], &[1], &[0, 1]] {
        let configs = configs::<2>();
        let rosters = with_new_keys(&configs, changing);
        let port = configs[1].listener.try_clone().unwrap();
        let [first, second] = connect(configs);
        first.links.set_roster(rosters[0].clone()).unwrap();
        send_in(1, &first, 1, b"from the first");
        second.links.set_roster(rosters[1].clone()).unwrap();
        send_in(1, &second, 0, b"from the second");
        assert_eq!(second.receive(1), [(0, Lane::Control, b"from the first".to_vec())]);
        assert_eq!(first.receive(1), [(1, Lane::Control, b"from the second".to_vec())]);
        // An idle lane must have proven the key too.
        std::thread::sleep(Duration::from_secs(3));
        let is_first = |it: LaneStatistics| it.is_up && it.connections == 1;
        assert!(Lane::ALL.iter().all(|&lane| is_first(first.lane(1, lane))), "{changing:?}");

        drop(second);
        let [_, blank] = crate::harness::configs::<2>();
        let second = Member::start(Config { roster: rosters[1].clone(), listener: port, ..blank });
        wait_until("it is connected again", || second.connected_peers() == 1);
    }
}

#[test]
fn a_thief_of_the_old_key_is_not_heard_after_the_change_and_loses_its_connection() {
    for (thief_index, speaks, has_own_key) in
        [(0, true, false), (1, true, true), (0, false, true), (1, false, false)]
    {
        let configs = configs::<2>();
        let honest_roster = with_new_keys(&configs, &[thief_index])[1 - thief_index].clone();
        let mut thiefs_roster =
            Roster { epochs: epochs(2, 1), ..configs[thief_index].roster.clone() };
        if has_own_key {
            thiefs_roster.secret_key = [77; 32];
            thiefs_roster.peers[thief_index].public_key = public_key([77; 32]);
        }
        let members = connect(configs);
        let (thief, honest) = (&members[thief_index], &members[1 - thief_index]);
        thief.links.set_roster(thiefs_roster).unwrap();
        honest.links.set_roster(honest_roster).unwrap();
        if speaks {
            let frame = Frame::encode(Epoch(1), 0, |bytes| bytes.extend_from_slice(b"a lie"));
            Lane::ALL.into_iter().for_each(|lane| _ = thief.links.broadcast(lane, &frame));
        }
        let is_down = |&lane: &Lane| !honest.lane(thief_index as u16, lane).is_up;
        wait_until("it is cut off", || Lane::ALL.iter().all(is_down));
        assert!(honest.mailbox.deliveries.lock().is_empty());
    }
}

#[test]
fn a_peer_keeps_its_connection_until_it_moves_and_is_then_found_at_its_new_address() {
    let (configs, [_, elsewhere]) = (configs::<2>(), configs::<2>());
    let rosters = [0, 1].map(|it| Roster {
        epochs: epochs(2, 1),
        peers: vec![configs[0].roster.peers[0].clone(), elsewhere.roster.peers[1].clone()],
        ..configs[it].roster.clone()
    });
    let [dialler, mover] = connect(configs);
    dialler.links.set_roster(rosters[0].clone()).unwrap();
    mover.links.set_roster(rosters[1].clone()).unwrap();
    assert!(Lane::ALL.iter().all(|&lane| dialler.lane(1, lane).connections == 1));

    drop(mover);
    let moved = Member::start(Config { roster: rosters[1].clone(), ..elsewhere });
    wait_until("it is connected", || moved.connected_peers() == 1);
}

#[test]
fn a_connection_that_stays_is_read_at_the_rate_of_the_new_epoch() {
    let mut configs = configs::<2>();
    let rosters = [0, 1].map(|it| Roster { epochs: epochs(2, 1), ..configs[it].roster.clone() });
    // At this rate, the frames below would take hours.
    configs[1].roster.limits[Lane::Batches as usize].intake_rate =
        Rate { bytes_per_second: 100, burst_bytes: 100_000 };
    let members = connect(configs);
    for (member, roster) in members.iter().zip(rosters) {
        member.links.set_roster(roster).unwrap();
    }
    let frame = Frame::encode(Epoch(1), 0, |bytes| bytes.extend([0; 100_000]));
    assert!((0..7).all(|_| members[0].links.send(ValidatorIndex(1), Lane::Batches, &frame)));
    members[1].receive(7);
    assert_eq!(members[1].lane(0, Lane::Batches).connections, 1);
}

#[test]
fn a_connection_that_stays_is_held_to_the_smaller_queues_of_a_new_roster() {
    let configs = configs::<2>();
    let rosters = configs.each_ref().map(|it| it.roster.clone());
    let members = connect(configs);
    for (member, mut roster) in members.iter().zip(rosters) {
        let limits = &mut roster.limits[Lane::Batches as usize];
        (limits.outbox_bytes, limits.intake_bytes) = (150_000, 250_000);
        member.links.set_roster(roster).unwrap();
    }
    let ([flooder, target], batch) = (members, vec![0; 100_000]);
    for count in 1..=2 {
        wait_until("the outbox has room", || flooder.send(1, Lane::Batches, &batch));
        wait_until("it has arrived", || target.mailbox.deliveries.lock().len() == count);
    }
    assert!((199_990..=200_010).contains(&target.lane(0, Lane::Batches).intake_bytes));
    wait_until("the target has stopped reading", || {
        while flooder.send(1, Lane::Batches, &batch) {}
        assert!(flooder.lane(1, Lane::Batches).outbox_bytes < 250_000);
        // A reader that waits for credit holds all that is left.
        target.lane(0, Lane::Batches).intake_bytes == 250_000
    });
    assert_eq!(target.mailbox.deliveries.lock().len(), 2);
}

#[test]
fn a_guest_is_heard_but_is_no_member_and_can_be_sent_away() {
    let [mut host, mut guest] = configs::<2>();
    (host.roster.epochs, guest.roster.epochs) = (epochs(1, 0), epochs(1, 0));
    let alone = Roster { peers: host.roster.peers[..1].to_vec(), ..host.roster.clone() };
    let [host, guest] = [host, guest].map(Member::start);
    wait_until("it is connected", || guest.connected_peers() == 1);

    let long = vec![0; tidewater_links::MAX_GUEST_FRAME_BYTES + 1];
    for lane in Lane::ALL {
        assert_eq!(guest.links.broadcast(lane, &crate::harness::frame(&long)), 1);
    }
    send_in(0, &guest, 0, b"a question");
    assert_eq!(host.receive(1), [(1, Lane::Control, b"a question".to_vec())]);
    assert_eq!(host.links.broadcast(Lane::Control, &crate::harness::frame(b"a vote")), 0);

    host.links.set_roster(alone).unwrap();
    wait_until("it is cut off", || guest.connected_peers() == 0);
}

/// A validator in epoch 0 whose only known peer is gone, and a member of epoch 3 with a new key.
fn sleeper_and_stranger() -> [Config; 2] {
    let [mut sleeper, mut stranger] = configs::<2>();
    sleeper.roster.peers[1].address = "127.0.0.1:1".into();
    (stranger.roster.epochs, stranger.roster.secret_key) = (epochs(2, 3), [99; 32]);
    stranger.roster.peers[1].public_key = public_key([99; 32]);
    [sleeper, stranger]
}

#[test]
fn a_sleeper_is_told_every_handover_by_a_member_that_it_does_not_know() {
    let [sleeper, _stranger] = sleeper_and_stranger().map(Member::start);
    wait_for_epoch(&sleeper, 3);
}

#[test]
fn a_newcomer_that_nobody_knows_learns_them_from_a_seed() {
    let [mut newcomer, mut seed] = sleeper_and_stranger();
    newcomer.seeds.push(seed.listener.local_addr().unwrap().to_string());
    seed.roster.peers[0] = Peer { address: "127.0.0.1:1".into(), ..seed.roster.peers[0].clone() };
    let [newcomer, _seed] = [newcomer, seed].map(Member::start);
    wait_for_epoch(&newcomer, 3);
}

#[test]
fn a_forged_handover_is_not_believed() {
    let [config] = configs::<1>();
    let (address, network) = (config.listener.local_addr().unwrap(), config.network);
    let member = Member::start(config);
    let greet = |handover| {
        let mut socket = TcpStream::connect(address).unwrap();
        let greeting = (b'H', network, Epoch(1), codec::encode(&handover));
        socket.write_all(&codec::encode(&greeting)).unwrap();
        let mut answer = Vec::new();
        socket.read_to_end(&mut answer).unwrap();
        codec::decode::<Epoch>(&answer).unwrap()
    };
    let genuine = (*epochs(1, 1).handovers_after(Epoch(0))[0]).clone();
    let mut forged = genuine.clone();
    forged.statement.configuration.version += 1;

    assert_eq!([greet(forged), greet(genuine)], [Epoch(0); 2]);
    wait_for_epoch(&member, 1);
}

#[test]
fn h9_a_peer_that_is_connected_and_silent_is_told_of_a_handover() {
    let configs = configs::<2>();
    let ahead = Roster { epochs: epochs(2, 1), ..configs[0].roster.clone() };
    let members = connect(configs);
    members[0].links.set_roster(ahead).unwrap();
    wait_for_epoch(&members[1], 1);
}

#[test]
fn h11_a_loss_whose_epoch_has_ended_keeps_no_handover_out_that_the_mark_names() {
    let [mut sleeper, stranger] = sleeper_and_stranger();
    let hashes = Vec::from_iter(epochs(2, 3).hashes());
    sleeper.roster.halts_at = Some(hashes[0]);
    let sleeper = Member::start(sleeper);
    sleeper.links.pin(hashes[2]);
    let _stranger = Member::start(stranger);
    wait_for_epoch(&sleeper, 3);
}
