//! Joining, as short scripts in a committee of four.

use std::time::Duration;

use tidewater_protocol::{BlockResults, Digest, Height, Position, Recipients, ValidatorIndex};
use tidewater_testkit::{START, START_UPTIME, TestNetwork};

use super::download::Download;
use super::*;
use crate::{Action, Message, Tip, Write, Written};

const PIECES: u8 = 20;
const HEIGHT: Height = Height(1);
const LEAD: Duration = Duration::from_secs(60);

fn piece(index: u32) -> Vec<u8> {
    vec![index as u8; 100]
}

fn description(network: &TestNetwork) -> Description {
    let block = network.block(network.committee.root(), START, &[]);
    let head = BlockResults {
        height: HEIGHT,
        block: block.digest(),
        timestamp: START,
        date: None,
        first_position: Position(0),
        entry_count: 0,
        root: Digest::default(),
    };
    let pieces = (0..PIECES.into()).map(|index| Digest::blake3(&piece(index))).collect();
    let manifest = Manifest { head, pieces };
    Description { manifest, anchor: Some(network.commit(&[block]).into_inner()) }
}

/// What one peer answers to a request.
type Peer = Box<dyn Fn(&HistoryRequest) -> Option<HistoryReply>>;

fn holding(description: Description, piece: fn(u32) -> Option<Vec<u8>>) -> Peer {
    Box::new(move |request| match *request {
        HistoryRequest::Offers => Some(HistoryReply::Offers(vec![description.manifest.offer(); 2])),
        HistoryRequest::Description(_) => {
            Some(HistoryReply::Description(description.clone().into()))
        }
        HistoryRequest::Piece(height, index) => {
            piece(index).map(|bytes| HistoryReply::Piece(height, index, bytes))
        }
        HistoryRequest::Hold(_) => None,
    })
}

fn honest(network: &TestNetwork) -> Peer {
    holding(description(network), |index| Some(piece(index)))
}

fn silent() -> Peer {
    Box::new(|_| None)
}

/// Validator 0 among three peers, with a disk that answers at once.
struct Script {
    joiner: Joiner,
    peers: [Peer; 3],
    now: Uptime,
    disk_is_full: bool,
    written: Vec<SnapshotWrite>,
    has_restarted: bool,
}

impl Script {
    fn new(network: &TestNetwork, peers: [Peer; 3]) -> Self {
        let joiner = Joiner::new(
            network.committee.clone(),
            ValidatorIndex(0),
            LEAD,
            Tip::default(),
            START_UPTIME,
        );
        Self {
            joiner,
            peers,
            now: START_UPTIME,
            disk_is_full: false,
            written: vec![],
            has_restarted: false,
        }
    }

    fn run_for(mut self, seconds: u64) -> Self {
        let end = self.now + Duration::from_secs(seconds);
        while self.joiner.next_wake() <= end && !self.has_restarted {
            self.now = self.now.max(self.joiner.next_wake());
            let mut actions = Vec::new();
            self.joiner.tick(Timestamp(self.now.0).into(), &mut actions);
            while !actions.is_empty() {
                self.carry_out(actions.remove(0), &mut actions);
            }
        }
        self
    }

    fn carry_out(&mut self, action: Action, actions: &mut Vec<Action>) {
        match action {
            Action::Send { to, message: Message::History(HistoryMessage::Request(request)) } => {
                for peer in to.resolve(ValidatorIndex(0), 4) {
                    if let Some(reply) = self.peers[peer.as_usize() - 1](&request) {
                        self.joiner.on_reply(self.now, peer, reply, actions);
                    }
                }
            }
            Action::Write(Write::Snapshot(step)) => {
                let index = if let SnapshotWrite::Piece(_, index, _) = step {
                    index
                } else {
                    PIECES.into()
                };
                self.written.truncate(index as usize);
                self.written.push(step);
                let (synced, snapshot_steps) = (!self.disk_is_full, vec![(HEIGHT, index)]);
                let written = Written { synced, snapshot_steps, ..Written::default() };
                self.joiner.on_written(self.now, &written, actions);
            }
            Action::Restart => self.has_restarted = true,
            other => panic!("unexpected {other:?}"),
        }
    }

    fn assert_joined(&self, network: &TestNetwork) {
        let pieces = (0..PIECES.into()).map(|it| SnapshotWrite::Piece(HEIGHT, it, piece(it)));
        let end = SnapshotWrite::End(description(network).into());
        assert_eq!(self.written, Vec::from_iter(pieces.chain([end])));
        assert!(self.has_restarted);
    }
}

#[test]
fn no_kind_of_liar_in_any_seat_spoils_a_join() {
    let network = TestNetwork::new(4);
    let liars: [fn(&TestNetwork) -> Peer; 6] = [
        |_| silent(),
        |network| holding(description(network), |_| None),
        |network| holding(description(network), |index| Some(piece(index + 1))),
        |network| {
            let mut forged = description(network);
            forged.manifest.head.height = Height(9);
            holding(forged, |index| Some(piece(index)))
        },
        |network| {
            let mut unproven = description(network);
            let vote = unproven.anchor.as_mut().unwrap().proof.statement;
            unproven.anchor.as_mut().unwrap().proof = network.signed_by(vote, [ValidatorIndex(1)]);
            holding(unproven, |index| Some(piece(index)))
        },
        |network| {
            let other = network.block(network.committee.root(), Timestamp(1), &[]);
            let anchor = Some(network.commit(&[other]).into_inner());
            holding(Description { anchor, ..description(network) }, |index| Some(piece(index)))
        },
    ];
    for liar in liars {
        for seat in 0..3 {
            let mut peers = [(); 3].map(|()| honest(&network));
            peers[seat] = liar(&network);
            Script::new(&network, peers).run_for(4).assert_joined(&network);
        }
    }
}

#[test]
fn after_a_join_the_next_waits_for_as_long_as_the_lag_shrinks() {
    let network = TestNetwork::new(4);
    let mut script = Script::new(&network, [(); 3].map(|()| honest(&network)));
    let at =
        |seconds| Tip { timestamp: Timestamp(0) + Duration::from_secs(seconds), ..Tip::default() };
    script.joiner.on_joined(START.into());
    for executed_s in (1..=10).map(|step| 15 * step) {
        script.joiner.observe(at(executed_s), false);
        script = script.run_for(10);
        assert!(script.written.is_empty());
    }
    script.run_for(15).assert_joined(&network);
}

#[test]
fn f_silent_sources_in_a_row_do_not_end_a_download() {
    let mut description = description(&TestNetwork::new(4));
    description.manifest.pieces.truncate(1);
    let (mut download, mut actions) = (Download::new(START_UPTIME, description.into()), Vec::new());
    download.add_sources(START_UPTIME, (1..100).map(ValidatorIndex), &mut actions);
    let asks_an_honest_one = |action: &Action| matches!(action, Action::Send { to: Recipients::One(peer), .. } if peer.0 > 33);
    while !actions.iter().any(asks_an_honest_one) {
        assert!(download.tick(download.next_wake(), &mut actions), "it gave up");
    }
}

#[test]
fn a_long_download_keeps_every_source_and_repeats_lost_requests() {
    let mut description = description(&TestNetwork::new(4));
    description.manifest.pieces = (0..200).map(|it| Digest::blake3(&piece(it))).collect();
    let (mut download, mut actions) = (Download::new(START_UPTIME, description.into()), Vec::new());
    download.add_sources(START_UPTIME, (1..41).map(ValidatorIndex), &mut actions);
    // Every third request is lost. No peer may go unasked for 30 s, or it would drop the snapshot.
    let (mut asked_at, mut answers) = ([START_UPTIME; 41], std::collections::VecDeque::new());
    let mut requests = 0;
    for now in (1..2_000).map(|second| START_UPTIME + Duration::from_secs(second)) {
        for action in std::mem::take(&mut actions) {
            match action {
                Action::Restart => return,
                Action::Write(Write::Snapshot(SnapshotWrite::Piece(_, index, _))) => {
                    download.on_written(now, index, &mut actions);
                }
                Action::Write(_) => download.on_written(now, 200, &mut actions),
                Action::Send { to: Recipients::One(peer), message: Message::History(message) } => {
                    asked_at[peer.as_usize()] = now;
                    if let HistoryMessage::Request(HistoryRequest::Piece(_, index)) = message {
                        requests += 1;
                        answers.extend((requests % 3 != 0).then_some((peer, index)));
                    }
                }
                other => panic!("unexpected {other:?}"),
            }
        }
        for (peer, index) in answers.drain(..) {
            download.on_piece(now, peer, (index, piece(index)), &mut actions);
        }
        assert!(download.tick(now, &mut actions), "it gave up");
        assert!(asked_at[1..].iter().all(|&at| now < at + Duration::from_secs(30)));
    }
    panic!("it never finished");
}

#[test]
fn f_vouchers_are_not_enough_however_often_they_say_it() {
    let network = TestNetwork::new(4);
    let script = Script::new(&network, [honest(&network), silent(), silent()]).run_for(30);
    assert_eq!(script.written, []);
}

#[test]
fn a_validator_that_is_not_far_behind_executes_its_way_there() {
    let network = TestNetwork::new(4);
    let mut script = Script::new(&network, [(); 3].map(|()| honest(&network)));
    for step in 1..=15 {
        let timestamp = START - LEAD + Duration::from_micros(step);
        script.joiner.observe(Tip { height: Height(0), timestamp }, false);
        script = script.run_for(2);
    }
    assert!(script.written.is_empty());
}

#[test]
fn a_join_begins_anew_after_a_full_disk_and_after_the_peers_fall_silent() {
    let network = TestNetwork::new(4);
    let half = || holding(description(&network), |index| (index < 10).then(|| piece(index)));
    let mut script = Script::new(&network, [half(), half(), half()]).run_for(3);
    assert_eq!((script.written.len(), script.has_restarted), (10, false));

    (script.peers, script.disk_is_full) = ([(); 3].map(|()| honest(&network)), true);
    script = script.run_for(10);
    assert!(!script.has_restarted);

    script.disk_is_full = false;
    script.run_for(2).assert_joined(&network);
}

#[test]
fn e14_a_validator_that_stands_still_below_a_snapshot_joins_whatever_its_lead() {
    let network = TestNetwork::new(4);
    let mut script = Script::new(&network, [(); 3].map(|()| honest(&network)));
    script.joiner.observe(Tip { timestamp: START - LEAD / 4, ..Tip::default() }, false);
    let script = script.run_for(4);
    assert!(script.written.is_empty(), "catching up gets its chance");
    script.run_for(4).assert_joined(&network);
}
