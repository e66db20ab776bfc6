//! Joining, as short scripts in a committee of four.

use std::time::Duration;

use tidewater_history::{FileId, FileKind};
use tidewater_protocol::{
    BlockResults, CutNumber, Digest, Height, Position, Timestamp, ValidatorIndex,
};
use tidewater_testkit::{START, START_UPTIME, TestNetwork};

use super::*;
use crate::{Action, Message, Tip, Write};

const LEAD: Duration = Duration::from_secs(60);

fn description(network: &TestNetwork) -> Description {
    let block = network.block(network.committee.root(), START, &[]);
    let head = BlockResults {
        height: Height(1),
        block: block.digest(),
        timestamp: START,
        date: None,
        first_position: Position(0),
        entry_count: 0,
        root: Digest::default(),
    };
    let (number, hash) = (CutNumber(0), Digest::default());
    let files = vec![FileId { kind: FileKind::State, number, hash, size_bytes: 4_096 }];
    let manifest = Manifest { head, files };
    Description { manifest, anchor: Some(network.commit(&[block]).into_inner()) }
}

/// What one peer answers to a request.
type Peer = Box<dyn Fn(&HistoryRequest) -> Option<HistoryReply>>;

fn holding(description: Description) -> Peer {
    Box::new(move |request| match *request {
        HistoryRequest::Offers => Some(HistoryReply::Offers(vec![description.manifest.offer(); 2])),
        HistoryRequest::Description(_) => {
            Some(HistoryReply::Description(description.clone().into()))
        }
    })
}

fn honest(network: &TestNetwork) -> Peer {
    holding(description(network))
}

fn silent() -> Peer {
    Box::new(|_| None)
}

/// Validator 0 among three peers.
struct Script {
    joiner: Joiner,
    peers: [Peer; 3],
    now: Uptime,
    /// What the replica has been told to fetch.
    written: Vec<Option<Box<Description>>>,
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
        Self { joiner, peers, now: START_UPTIME, written: vec![] }
    }

    fn run_for(mut self, seconds: u64) -> Self {
        let end = self.now + Duration::from_secs(seconds);
        while self.joiner.next_wake() <= end {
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
            Action::Write(Write::Join(description)) => self.written.push(description),
            Action::Send { message: Message::Seal(_), .. } => {}
            other => panic!("unexpected {other:?}"),
        }
    }

    fn observe(&mut self, executed: Tip, is_caught_up: bool) {
        let mut actions = Vec::new();
        self.joiner.observe(executed, is_caught_up, &mut actions);
        actions.into_iter().for_each(|action| self.carry_out(action, &mut Vec::new()));
    }

    fn assert_joined(&self, network: &TestNetwork) {
        assert_eq!(self.written, [Some(description(network).into())]);
    }
}

#[test]
fn no_kind_of_liar_in_any_seat_spoils_a_join() {
    let network = TestNetwork::new(4);
    let liars: [fn(&TestNetwork) -> Peer; 6] = [
        |_| silent(),
        |network| {
            let honest = honest(network);
            Box::new(move |request| honest(request).filter(|_| *request == HistoryRequest::Offers))
        },
        |network| {
            let (honest, mut swapped) = (honest(network), description(network));
            swapped.manifest.files[0].hash.0[0] ^= 1;
            let liar = holding(swapped);
            Box::new(move |it| if *it == HistoryRequest::Offers { honest(it) } else { liar(it) })
        },
        |network| {
            let mut forged = description(network);
            forged.manifest.head.height = Height(9);
            holding(forged)
        },
        |network| {
            let mut unproven = description(network);
            let vote = unproven.anchor.as_mut().unwrap().proof.statement;
            unproven.anchor.as_mut().unwrap().proof = network.signed_by(vote, [ValidatorIndex(1)]);
            holding(unproven)
        },
        |network| {
            let other = network.block(network.committee.root(), Timestamp(1), &[]);
            let anchor = Some(network.commit(&[other]).into_inner());
            holding(Description { anchor, ..description(network) })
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
        script.observe(at(executed_s), false);
        script = script.run_for(10);
        assert!(script.written.is_empty());
    }
    script.run_for(15).assert_joined(&network);
}

#[test]
fn f_vouchers_are_not_enough_however_often_they_say_it() {
    let network = TestNetwork::new(4);
    let script = Script::new(&network, [honest(&network), silent(), silent()]).run_for(30);
    assert_eq!(script.written, []);
}

#[test]
fn e14_one_voucher_is_enough_if_a_seal_names_its_checkpoint() {
    let network = TestNetwork::new(4);
    let mut script = Script::new(&network, [honest(&network), silent(), silent()]);
    script = script.run_for(30);
    assert_eq!(script.written, []);
    let offer = description(&network).manifest.offer();
    script.joiner.sealed = Some((offer.height, offer.manifest));
    script.run_for(30).assert_joined(&network);
}

/// A seal names a checkpoint's height and digest. The rest of an offer is its sender's word.
#[test]
fn e14_a_liar_that_offers_the_sealed_checkpoint_falsely_stops_no_join_and_takes_no_link() {
    let network = TestNetwork::new(4);
    let offer = description(&network).manifest.offer();
    let liar = |false_one: Offer| -> Peer {
        Box::new(move |it| {
            (*it == HistoryRequest::Offers).then(|| HistoryReply::Offers(vec![false_one]))
        })
    };
    let run = |peers| {
        let mut script = Script::new(&network, peers);
        script.joiner.sealed = Some((offer.height, offer.manifest));
        script.run_for(10)
    };
    let at_its_height = || -> Peer {
        let (honest, there) = (honest(&network), HistoryRequest::Description(offer.height));
        Box::new(move |it| honest(it).filter(|_| [&HistoryRequest::Offers, &there].contains(&it)))
    };
    let late = Offer { timestamp: Timestamp(u64::MAX / 2), ..offer };
    for false_one in [Offer { height: Height(u64::MAX), ..late }, late] {
        run([at_its_height(), at_its_height(), liar(false_one)]).assert_joined(&network);
        let script = run([silent(), silent(), liar(false_one)]);
        assert!(!script.joiner.needs_the_link(script.now));
    }
}

/// The one member with that checkpoint has joined from it, and has no seal yet.
#[test]
fn s11_after_a_loss_the_members_go_on_from_one_that_has_only_just_joined() {
    let network = TestNetwork::new(4);
    let script = Script::new(&network, [honest(&network), silent(), silent()]);
    let written = script.run_for(30).written;
    tidewater_testkit::expect_failure("salvage-8", "it stands still", || {
        assert!(!written.is_empty(), "it stands still");
    });
}

#[test]
fn a_validator_that_is_not_far_behind_executes_its_way_there() {
    let network = TestNetwork::new(4);
    let mut script = Script::new(&network, [(); 3].map(|()| honest(&network)));
    for step in 1..=15 {
        let timestamp = START - LEAD + Duration::from_micros(step);
        script.observe(Tip { height: Height(0), timestamp }, false);
        script = script.run_for(2);
    }
    assert!(script.written.is_empty());
}

#[test]
fn e14_a_join_follows_the_newest_checkpoint_until_catching_up_makes_it_needless() {
    let network = TestNetwork::new(4);
    let mut script = Script::new(&network, [(); 3].map(|()| honest(&network))).run_for(3);
    let mut newer = description(&network);
    let parent = newer.anchor.as_ref().unwrap().tip();
    let block = network.block(parent, START + Duration::from_secs(1), &[]);
    (newer.manifest.head.height, newer.manifest.head.block) = (block.height(), block.digest());
    newer.anchor = Some(network.commit(&[block]).into_inner());
    script.peers = [holding(newer.clone()), honest(&network), holding(newer.clone())];
    script = script.run_for(5);
    script.observe(Tip::default(), true);
    assert_eq!(script.written, [Some(description(&network).into()), Some(newer.into()), None]);
}

#[test]
fn e14_a_validator_that_stands_still_below_a_checkpoint_joins_whatever_its_lead() {
    let network = TestNetwork::new(4);
    let mut script = Script::new(&network, [(); 3].map(|()| honest(&network)));
    script.observe(Tip { timestamp: START - LEAD / 4, ..Tip::default() }, false);
    let script = script.run_for(4);
    assert!(script.written.is_empty(), "catching up gets its chance");
    let script = script.run_for(4);
    script.assert_joined(&network);
    assert!(!script.joiner.needs_the_link(script.now), "and keeps it");
}

#[test]
fn e14_a_member_that_becomes_needed_gives_up_its_join_and_restarts_only_once_it_can_be_spared() {
    let network = TestNetwork::new(4);
    let mut script = Script::new(&network, [(); 3].map(|()| honest(&network))).run_for(3);
    script.joiner.is_needed = true;
    for step in 1..=30 {
        script.observe(Tip { height: Height(0), timestamp: Timestamp(step) }, false);
        script = script.run_for(10);
        assert!(script.joiner.defers_restart() && !script.joiner.needs_the_link(script.now));
    }
    assert_eq!(std::mem::take(&mut script.written), [Some(description(&network).into()), None]);
    script.joiner.is_needed = false;
    assert!(!script.joiner.defers_restart());
    script.run_for(3).assert_joined(&network);
}

#[test]
fn e14_a_needed_member_joins_only_if_its_execution_stands_still_for_long_and_not_by_choice() {
    let network = TestNetwork::new(4);
    let mut script = Script::new(&network, [(); 3].map(|()| honest(&network)));
    script.joiner.is_needed = true;
    for _ in 0..20 {
        script.joiner.on_giving_way();
        script = script.run_for(15);
    }
    assert_eq!(script.written, []);
    script = script.run_for(15);
    script.joiner.on_giving_way();
    script.observe(Tip::default(), false);
    script = script.run_for(5);
    script.assert_joined(&network);
    assert!(!script.joiner.defers_restart());
}

#[test]
fn e14_a_join_has_the_link_to_itself_only_while_state_keeps_coming() {
    let network = TestNetwork::new(4);
    let mut script = Script::new(&network, [(); 3].map(|()| honest(&network)));
    let needs_it = |script: &Script| script.joiner.needs_the_link(script.now);
    assert!(!needs_it(&script));
    for _ in 0..3 {
        script = script.run_for(15);
        assert!(needs_it(&script));
        script.joiner.on_state_arrived(script.now);
    }
    assert!(!needs_it(&script.run_for(60)));
}
