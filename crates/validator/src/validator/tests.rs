//! What a validator says and signs while it may have forgotten, or lacks the history.

use std::time::Duration;

use tidewater_protocol::{BlockDigest, BlockResults, Epoch, Handover, TransferOrder};
use tidewater_testkit::{START, START_UPTIME, TestNetwork};

use super::*;
use crate::{ClientId, Config, Mark, Message, ReadIndexMessage, Restored, Unsigned};

const GUEST: u16 = 4;

/// One of four members, or their guest.
fn start(index: u16, restored: Restored) -> Validator {
    let network = TestNetwork::new(4);
    Validator::new(
        network.committee.clone(),
        ValidatorIndex(index),
        network.link_signer(ValidatorIndex(index)),
        Config::default(),
        restored,
        START.into(),
    )
}

fn lost() -> Mark {
    Mark::default().lost(1)
}

/// The signer reads the mark at once, and finds it as it was.
fn handle(validator: &mut Validator, input: Input) -> Vec<Action> {
    let actions = step(validator, input);
    let carry_out = |action| match action {
        Action::Sign(it @ Unsigned::Polls(_)) => step(validator, Input::Signed(it, Vec::new())),
        other => vec![other],
    };
    actions.into_iter().flat_map(carry_out).collect()
}

fn step(validator: &mut Validator, input: Input) -> Vec<Action> {
    let mut actions = Vec::new();
    validator.handle(START.into(), input, &mut actions);
    actions
}

fn hear(validator: &mut Validator, from: u16, message: Message) -> Vec<Action> {
    handle(validator, Input::Message { from: ValidatorIndex(from), message })
}

/// What a validator finds that was up to date when it entered this epoch.
fn running(mark: Mark) -> Restored {
    let mut restored = Restored { signer: Contact::Present(mark), ..Restored::default() };
    restored.carryover.vitals.on_rejoined(Height(0));
    restored
}

fn answers_a_poll_of(asker: u16, restored: Restored) -> bool {
    let actions = hear(
        &mut start(0, restored),
        asker,
        Message::ReadIndex(ReadIndexMessage::Request(START_UPTIME)),
    );
    actions.iter().any(|action| {
        matches!(
            action,
            Action::Send { message: Message::ReadIndex(ReadIndexMessage::Reply(..)), .. }
        )
    })
}

#[test]
fn s8_without_a_mark_it_must_rejoin_in_each_epoch_before_it_answers_a_poll() {
    assert!(answers_a_poll_of(1, running(Mark::default())));
    assert!(!answers_a_poll_of(1, running(lost())));
}

/// It has woken from an image of its memory, or its twin has voted, and it has not heard yet.
#[test]
fn c9_a_validator_that_is_behind_its_mark_unawares_counts_in_no_poll() {
    let mut validator = start(0, running(Mark::default()));
    let from = |member, message| Input::Message {
        from: ValidatorIndex(member),
        message: Message::ReadIndex(message),
    };
    let reply = ReadIndexMessage::Reply(START_UPTIME, Height(0));
    let question = from(3, ReadIndexMessage::Request(START_UPTIME));
    let inputs = [Input::ConfirmCurrent, from(1, reply.clone()), from(2, reply), question];
    let mut actions = Vec::from_iter(inputs.into_iter().flat_map(|it| step(&mut validator, it)));

    let mut mark = Mark::default();
    mark.reach.certified.height = Height(1);
    step(&mut validator, Input::Signer(Contact::Present(mark).into()));
    while let Some(action) = actions.pop() {
        match action {
            Action::Sign(it) => actions.extend(step(&mut validator, Input::Signed(it, Vec::new()))),
            Action::Send { message: Message::ReadIndex(ReadIndexMessage::Reply(..)), .. }
            | Action::Report(Event::Current(_)) => panic!("it has spoken of the present"),
            _ => {}
        }
    }
}

/// An amendment can tighten a rule, as by ending seizure, between a check and its submission.
#[test]
fn d5_a_transfer_that_only_another_epoch_allowed_is_not_taken() {
    let network = TestNetwork::new(4);
    let mut validator = start(0, running(Mark::default()));
    let block = network.block(network.committee.root(), START, &[]);
    let tip = crate::chain::Tip { height: block.height(), timestamp: START };
    validator.vitals.on_committed(START.into(), tip, Duration::from_secs(1), false);
    validator.chain = Chain::new(&Restored { executed_timestamp: START, ..Restored::default() });
    step(&mut validator, Input::Tick);
    let sound = network.order(1, 5);
    let orders = [
        TransferOrder { currency: "XXX".parse().unwrap(), ..sound.clone() },
        TransferOrder { deadline: START + Duration::from_secs(3_600), ..sound.clone() },
        sound,
    ];
    let verdicts = orders.map(|order| {
        let transfer = network.sign(0, &order);
        let transfers = vec![(transfer.id(), Verified::assume(transfer))];
        let (client, arrived_at, checked_in) = (ClientId(0), START_UPTIME, Epoch(1));
        let submit = Input::Submit { ticket: 0, client, arrived_at, checked_in, transfers };
        step(&mut validator, submit).into_iter().find_map(|action| match action {
            Action::Report(Event::Admission { verdict, .. }) => Some(verdict),
            _ => None,
        })
    });
    let refused = Some(Err(leaving::HANDING_OVER));
    assert_eq!(verdicts, [refused, refused, Some(Ok(()))]);
}

/// A reader may have asked just before the handover.
#[test]
fn s8_a_validator_does_not_count_its_own_answer_until_it_has_rejoined() {
    for (mark, others_needed) in [(Mark::default(), 2), (lost(), 3)] {
        let mut validator = start(0, running(mark));
        handle(&mut validator, Input::ConfirmCurrent);
        let completes = |&member: &u16| {
            let reply = Message::ReadIndex(ReadIndexMessage::Reply(START_UPTIME, Height(0)));
            let actions = hear(&mut validator, member, reply);
            actions.iter().any(|it| matches!(it, Action::Report(Event::Current(_))))
        };
        assert_eq!((1..4).find(completes), Some(others_needed));
    }
}

/// How many of the others must answer before it may tell of its log.
fn witnesses_needed(index: u16, restored: Restored, question: Uptime) -> Option<usize> {
    let mut validator = start(index, restored);
    handle(&mut validator, Input::FindWitnesses);
    let is_enough = |member| {
        for _ in 0..2 {
            let answer = ReadIndexMessage::Reply(question, Height(0));
            hear(&mut validator, member, Message::ReadIndex(answer));
        }
        validator.status().witnessed_until > START_UPTIME
    };
    (1..4).position(is_enough).map(|it| it + 1)
}

#[test]
fn h11_it_takes_f_plus_one_witnesses_and_it_is_one_itself_only_if_it_has_rejoined() {
    let restarted =
        || Restored { signer: Contact::Present(Mark::default()), ..Restored::default() };
    assert_eq!(witnesses_needed(0, running(Mark::default()), START_UPTIME), Some(1));
    assert_eq!(witnesses_needed(0, restarted(), START_UPTIME), Some(2));
    assert_eq!(witnesses_needed(GUEST, running(Mark::default()), START_UPTIME), Some(2));
}

#[test]
fn h11_answers_to_what_this_process_has_not_asked_are_no_witness() {
    for question in [Uptime(START_UPTIME.0 - 1), Uptime(START_UPTIME.0 + 1)] {
        assert_eq!(witnesses_needed(0, running(Mark::default()), question), None);
    }
}

/// What a validator finds that has executed its epoch's last block.
fn at_the_end(mark: Mark) -> Restored {
    let configuration = TestNetwork::new(4).committee.configuration().clone();
    let last = BlockResults {
        height: Height(0),
        block: BlockDigest([1; 32]),
        timestamp: START,
        date: None,
        first_position: Default::default(),
        entry_count: 0,
        root: Default::default(),
    };
    let handover =
        Some(Handover { epoch: Epoch(1), last, configuration, results_root: None }.into());
    Restored { handover, ..running(mark) }
}

#[test]
fn s9_a_member_answers_a_guest_only_until_the_last_block() {
    assert!(answers_a_poll_of(GUEST, running(Mark::default())));
    assert!(!answers_a_poll_of(GUEST, at_the_end(Mark::default())));
}

/// A member that has signed the handover answers again after a restart, until it has replayed that block.
#[test]
fn s9_a_guest_that_has_executed_the_last_block_renews_no_mark_whoever_answers() {
    for (restored, renews) in [(running(lost()), true), (at_the_end(lost()), false)] {
        let mut guest = start(GUEST, restored);
        let mut actions = handle(&mut guest, Input::Tick);
        for member in 0..4 {
            let reply = ReadIndexMessage::Reply(START_UPTIME, Height(0));
            actions.extend(hear(&mut guest, member, Message::ReadIndex(reply)));
        }
        assert_eq!(
            actions.iter().any(|it| matches!(it, Action::Sign(Unsigned::MarkEntry(..)))),
            renews
        );
    }
}

#[test]
fn s9_a_guest_without_a_mark_declares_nothing_until_a_quorum_has_answered_it() {
    let network = TestNetwork::new(4);
    let declares = |guest: &mut Validator| {
        let actions = handle(guest, Input::Declare(network.sign(0, &network.order(1, 1))));
        actions.iter().any(|it| matches!(it, Action::Send { message: Message::Handover(_), .. }))
    };
    let mut guest =
        start(GUEST, Restored { signer: Contact::Present(lost()), ..Restored::default() });
    let marks = [(0, 0), (1, 0), (1, 0), (2, 7), (3, 0)].map(|(member, height)| {
        assert!(!declares(&mut guest));
        let reply = ReadIndexMessage::Reply(START_UPTIME, Height(height));
        let actions = hear(&mut guest, member, Message::ReadIndex(reply));
        actions.into_iter().find_map(|action| match action {
            Action::Sign(Unsigned::MarkEntry(entry, _)) => lost().after(&entry).ok(),
            _ => None,
        })
    });
    let [None, None, None, None, Some(mark)] = marks else { panic!("{marks:?}") };
    assert_eq!((mark.loss, mark.epoch), (None, Epoch(1)));
    assert!(!declares(&mut guest));
    handle(&mut guest, Input::Signer(Contact::Present(mark).into()));
    assert!(declares(&mut guest));
}

#[test]
fn c11_without_room_for_commits_it_still_sees_who_votes() {
    let (network, mut validator) = (TestNetwork::new(4), start(0, running(Mark::default())));
    let block = network.block(network.committee.root(), START, &[]);
    let commit = network.commit(&vec![block; 10_000]);
    while validator.has_room() {
        validator.early_commits.push(commit.clone());
    }
    let mut samples = include_str!("../../../../samples/0.1/messages.txt").lines();
    let vote = hex::decode(samples.find_map(|it| it.strip_prefix("vote ")).unwrap()).unwrap();
    hear(&mut validator, 1, tidewater_protocol::codec::decode(&vote).unwrap());
    assert!(validator.votes.voters(validator.now.uptime).contains(ValidatorIndex(1)));
}

#[test]
fn c13_a_laggard_must_catch_up_before_seals_are_too_late_for_the_archive() {
    let network = TestNetwork::new(4);
    let is_awaited = [7, 9].map(|minutes| {
        let first = network.block(network.committee.root(), START, &[]);
        let last = network.block(first.reference(), START + Duration::from_secs(60 * minutes), &[]);
        let commits = vec![network.commit(&[first, last])];
        start(0, Restored { commits, ..Restored::default() }).is_execution_awaited(START_UPTIME)
    });
    assert_eq!(is_awaited, [false, true]);
}

#[test]
fn h1_a_laggard_signs_the_handover_that_over_f_members_state_if_it_ends_its_own_log() {
    let network = TestNetwork::new(4);
    let block = network.block(network.committee.root(), START, &[]);
    let statement = |digest, entry_count| {
        let mut handover = *at_the_end(Mark::default()).handover.unwrap();
        (handover.last.block, handover.last.height) = (digest, block.height());
        handover.last.entry_count = entry_count;
        HandoverMessage::Statement(tidewater_protocol::codec::encode(&handover))
    };
    let signs = |heard: &[(u16, &HandoverMessage)]| {
        let commits = vec![network.commit(std::slice::from_ref(&block))];
        let mut laggard = start(0, Restored { commits, ..running(Mark::default()) });
        let mut actions =
            heard.iter().flat_map(|&(from, it)| hear(&mut laggard, from, it.clone().into()));
        actions.any(|it| matches!(it, Action::Sign(Unsigned::Handover(_))))
    };
    let [true_one, false_one] = [0, 1].map(|count| statement(block.digest(), count));
    let (foreign, junk) = (statement(BlockDigest([1; 32]), 0), HandoverMessage::Statement(vec![7]));
    assert!(signs(&[(1, &false_one), (2, &true_one), (3, &true_one)]));
    assert!(!signs(&[(1, &false_one), (1, &false_one), (GUEST, &false_one), (2, &true_one)]));
    assert!(!signs(&[(1, &foreign), (2, &foreign), (3, &foreign)]));
    assert!(!signs(&[(1, &junk), (2, &junk)]));
}
