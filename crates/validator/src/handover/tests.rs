use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    BlockDigest, BlockResults, CertifiedHandover, Digest, Epoch, Epochs, Handover, Height,
    Position, ValidatorIndex, WalletKey,
};
use tidewater_testkit::{START, START_UPTIME, TestNetwork};

use super::*;
use crate::{
    Action, Config, HistoryMessage, HistoryRequest, Input, Job, Machine, Message, Restored,
    Validator, Write, Written,
};

const LAST: Height = Height(9);

fn handover(network: &TestNetwork, epoch: u32) -> Handover {
    let last = BlockResults {
        height: LAST,
        block: BlockDigest([1; 32]),
        timestamp: START,
        date: None,
        first_position: Position(0),
        entry_count: 1,
        root: Digest::default(),
    };
    Handover {
        epoch: Epoch(epoch),
        last,
        configuration: network.committee.configuration().clone(),
        results_root: Some(last.leaf()),
    }
}

/// One of 7 validators, of which five must sign.
struct Script {
    network: TestNetwork,
    collector: Collector,
    shares_sent: usize,
    checks: usize,
    certified: Option<CertifiedHandover>,
}

impl Script {
    /// The validator with this index has executed the block that leads to `epoch`.
    fn new(index: u16, epoch: u32) -> Self {
        let network = TestNetwork::new(7);
        let mut collector = Collector::new(network.committee.clone(), ValidatorIndex(index));
        collector.on_last_block(handover(&network, epoch).into());
        Self { network, collector, shares_sent: 0, checks: 0, certified: None }
    }

    fn advance(&mut self, now: Uptime, synced: Height) {
        let mut actions = Vec::new();
        self.collector.advance(now, synced, &mut actions);
        while let Some(action) = actions.pop() {
            match action {
                Action::Sign(unsigned) => {
                    let (key, committee) =
                        (self.network.signer(ValidatorIndex(0)), &self.network.committee);
                    let own = unsigned.sign(&mut Default::default(), &*key, committee)[0];
                    self.collector.on_signed(own, &mut actions);
                    self.collector.advance(now, synced, &mut actions);
                }
                Action::Send { message: Message::Handover(_), .. } => self.shares_sent += 1,
                Action::Run(Job::Handover(check)) => {
                    let checked = self.collector.on_checked(check.run(&self.network.committee));
                    (self.certified, self.checks) =
                        (checked.map(Verified::into_inner), self.checks + 1);
                }
                other => panic!("unexpected {other:?}"),
            }
        }
    }

    fn hears(&mut self, peer: u16, epoch: u32) {
        let (peer, handover) = (ValidatorIndex(peer), handover(&self.network, epoch));
        let share = self.network.signer(peer).share(&self.network.committee, &handover);
        self.collector.on_share(peer, share.signature);
        self.advance(START_UPTIME, LAST);
    }
}

#[test]
fn h1_only_a_member_signs_only_its_own_epochs_end_and_only_once_that_is_synced() {
    for (index, epoch, synced, shares) in
        [(0, 1, LAST, 1), (0, 1, LAST - 1, 0), (7, 1, LAST, 0), (0, 0, LAST, 0), (0, 2, LAST, 0)]
    {
        let mut script = Script::new(index, epoch);
        script.advance(START_UPTIME, synced);
        assert_eq!(script.shares_sent, shares, "{index} {epoch} {synced}");
    }
}

#[test]
fn h1_the_share_is_repeated_until_a_quorum_has_signed_the_same_handover() {
    let mut script = Script::new(0, 1);
    for (peer, epoch) in [(1, 1), (2, 2), (3, 1), (4, 1), (2, 2)] {
        script.hears(peer, epoch);
    }
    assert_eq!((script.shares_sent, script.checks, &script.certified), (1, 1, &None));
    script.advance(script.collector.next_wake(), LAST);
    assert_eq!(script.shares_sent, 2);

    (5..7).for_each(|peer| script.hears(peer, 1));
    let certified = script.certified.unwrap().verify(&script.network.committee).unwrap();
    assert_eq!((&certified.statement, script.checks), (&handover(&script.network, 1), 2));
}

#[test]
fn h2_an_epoch_is_left_only_once_its_handover_is_synced() {
    let network = TestNetwork::new(4);
    let certified = Arc::new(network.certify(handover(&network, 1)).into_inner());
    let mut departure = Departure::new(START_UPTIME, vec![certified]);
    let writes = |departure: &mut Departure, now| {
        let mut actions = Vec::new();
        departure.advance(now, &mut actions);
        matches!(actions[..], [Action::Write(Write::Handovers(_))])
    };
    let written = |has_handovers, synced| Written { has_handovers, synced, ..Written::default() };
    assert!(writes(&mut departure, START_UPTIME));
    assert!(!departure.on_written(START_UPTIME, &written(false, true)));
    assert!(!departure.on_written(START_UPTIME, &written(false, false)));
    assert_eq!(departure.next_wake(), Uptime::NEVER);

    assert!(!departure.on_written(START_UPTIME, &written(true, false)));
    let later = departure.next_wake();
    assert!(later < Uptime::NEVER);
    assert!(!writes(&mut departure, START_UPTIME) && writes(&mut departure, later));
    assert!(departure.on_written(later, &written(true, true)));
}

#[test]
fn h2_the_share_is_still_repeated_while_the_disk_does_not_take_the_handover() {
    let (network, mut actions) = (TestNetwork::new(4), Vec::new());
    let handover = handover(&network, 1);
    let mut epochs = Epochs::new(network.committee.clone());
    epochs.extend(network.certify(handover.clone()).into_inner()).unwrap();
    let restored =
        Restored { executed_height: LAST, handover: Some(handover.into()), ..Restored::default() };
    let (committee, me) = (network.committee.clone(), ValidatorIndex(0));
    let mut validator = Validator::new(
        committee,
        me,
        Arc::new(WalletKey::from_seed(&[0; 32])),
        Config::default(),
        restored,
        START.into(),
    );
    validator.handle(START.into(), Input::Tick, &mut actions);
    validator.handle(START.into(), Input::Epochs(epochs), &mut actions);
    for action in std::mem::take(&mut actions) {
        let Action::Sign(unsigned) = action else { continue };
        let own = unsigned.sign(&mut Default::default(), &*network.signer(me), &network.committee);
        validator.handle(START.into(), Input::Signed(unsigned, own), &mut actions);
    }

    let again_at = START + Duration::from_millis(500);
    assert!(validator.next_wake().0 <= again_at.0);
    actions.clear();
    validator.handle(again_at.into(), Input::Tick, &mut actions);
    assert!(
        actions.iter().any(|it| matches!(it, Action::Send { message: Message::Handover(_), .. }))
    );
}

#[test]
fn h7_one_declaration_reaches_more_members_than_can_be_lying() {
    let (network, me, mut actions) = (TestNetwork::new(7), ValidatorIndex(7), Vec::new());
    let committee = network.committee.clone();
    let mut guest = Validator::new(
        committee,
        me,
        Arc::new(WalletKey::from_seed(&[0; 32])),
        Config::default(),
        Restored::default(),
        START.into(),
    );
    guest.handle(START.into(), Input::Declare(network.sign(0, &network.order(1, 1))), &mut actions);
    let told = actions.iter().flat_map(|action| match action {
        Action::Send { to, message: Message::Handover(_) } => to.resolve(me, 7),
        _ => Vec::new(),
    });
    assert!(told.count() > 2);
}

#[test]
fn a_handover_does_not_end_the_wait_between_two_joins() {
    for has_just_joined in [false, true] {
        let (network, mut actions) = (TestNetwork::new(4), Vec::new());
        let mut epochs = Epochs::new(network.committee.clone());
        epochs.extend(network.certify(handover(&network, 1)).into_inner()).unwrap();
        let start = |committee, restored| {
            let me = ValidatorIndex(0);
            Validator::new(
                committee,
                me,
                Arc::new(WalletKey::from_seed(&[0; 32])),
                Config::default(),
                restored,
                START.into(),
            )
        };
        let restored = Restored { has_just_joined, ..Restored::default() };
        let mut validator = start(network.committee.clone(), restored);
        validator.handle(START.into(), Input::Epochs(epochs.clone()), &mut actions);
        let written = Written { has_handovers: true, synced: true, ..Written::default() };
        validator.handle(START.into(), Input::Written(written), &mut actions);
        let carryover = actions.drain(..).find_map(|action| match action {
            Action::EnterEpoch(carryover) => Some(*carryover),
            _ => None,
        });

        let restored = Restored { carryover: carryover.unwrap(), ..Restored::default() };
        let mut validator = start(epochs.newest().clone(), restored);
        validator.handle(START.into(), Input::Connected(ValidatorIndex(1)), &mut actions);
        let poll = Message::History(HistoryMessage::Request(HistoryRequest::Offers));
        let asks = |it: &Action| matches!(it, Action::Send { message, .. } if *message == poll);
        assert_eq!(actions.iter().any(asks), !has_just_joined);
    }
}
