//! A loss block ends the epoch of an accepted loss, whatever is pending and whichever handovers turn up (S14, G15).

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tidewater_api::Reason;
use tidewater_node::{
    Hooks, NodeError, accept_loss, accept_loss_and_drop_incomplete, accept_loss_without,
};
use tidewater_protocol::{AddedParameter, Change, Digest, Now, Parameters, TransferOrder, Uptime};
use tidewater_storage::Error::Forked;
use tidewater_testkit::expect_failure;
use tidewater_validator::{Action, Input, Machine, Message, Status};

use super::operators::Operators;
use crate::harness::{Testnet, get, now, payer, wait_until};
use crate::losses::{after_a_loss, back_up, go_on_without_member_0, has_receipt, pay};
use crate::rebuilding::in_archive;

const HOUR: Duration = Duration::from_secs(3_600);

pub fn stop_all(testnet: &mut Testnet) {
    (0..4).for_each(|index| testnet.stop(index));
}

/// Returns what puts these members' data folders and archives back as they are now.
pub fn back_up_homes(testnet: &Testnet, members: &[usize]) -> impl FnOnce() + use<> {
    let homes = members.iter().map(|&it| testnet.configs[it].data.parent().unwrap());
    let restores = Vec::from_iter(homes.map(back_up));
    move || restores.into_iter().for_each(|restore| restore())
}

pub fn accept_at_all(testnet: &Testnet, newest: Digest) {
    testnet.configs.iter().for_each(|it| _ = accept_loss(it, newest).unwrap());
}

pub fn amend(operators: &Operators, change: impl FnOnce(Parameters) -> Parameters) {
    let parameters = change(operators.governance().configuration().parameters.clone());
    operators.amend(vec![Change::SetParameters(parameters)]);
}

fn with_more_holds(parameters: Parameters) -> Parameters {
    parameters.with(AddedParameter::MaxHolds, 200_000)
}

/// What step 1 of the manual saves.
fn save_handovers(testnet: &Testnet, index: usize) -> PathBuf {
    let path = testnet.folder.path().join("handovers.json");
    let mut answer = (0, String::new());
    wait_until("it gives its handovers", || {
        answer = get(testnet.configs[index].api.listen, "/v1/handovers");
        answer.0 == 200
    });
    fs::write(&path, answer.1).unwrap();
    path
}

#[test]
fn g15_a_loss_takes_version_7_to_8_and_is_counted_for_good() {
    let mut testnet = Operators::write(4).in_version(7);
    testnet.newest_version = None;
    let mut operators = Operators::run(testnet, &[]);
    stop_all(&mut operators.testnet);
    accept_at_all(&operators.testnet, operators.testnet.genesis.hash());
    operators.testnet.start_the_rest();
    operators.testnet.wait_for_handover(0, 1);
    let configuration = operators.governance().configuration().clone();
    assert_eq!((configuration.version, configuration.accepted_losses()), (8, 1));

    let uncounted = Change::SetParameters(operators.testnet.genesis.parameters.clone());
    let amendment = operators.governance().draft(vec![uncounted], now());
    assert!(amendment.applied_to(&configuration).is_err());
    amend(&operators, with_more_holds);
    operators.testnet.wait_for_handover(0, 2);
    pay(&operators.testnet, 0);
    assert_eq!(operators.governance().configuration().accepted_losses(), 1);
}

#[test]
fn g15_neither_a_former_limit_on_deadlines_nor_a_pending_amendment_holds_the_handover_up() {
    let mut operators = Operators::found([1; 4]);
    let accept = |testnet: &mut Testnet, newest, epoch| {
        (0..4).for_each(|index| _ = pay(testnet, index));
        stop_all(testnet);
        accept_at_all(testnet, newest);
        testnet.start_the_rest();
        (0..4).for_each(|index| _ = testnet.wait_for_handover(index, epoch));
    };
    // No member supports that version, so it stays pending.
    operators.amend(vec![Change::RaiseVersion(tidewater_protocol::NEWEST_VERSION + 1)]);
    let genesis = operators.testnet.genesis.hash();
    accept(&mut operators.testnet, genesis, 1);
    assert_eq!(operators.governance().pending_amendment(), None);

    amend(&operators, |it| Parameters { max_deadline_ahead_ms: 600_000, ..it });
    operators.testnet.wait_for_handover(0, 2);
    amend(&operators, |it| Parameters { max_deadline_ahead_ms: 60_000, ..it });
    let newest = [0, 1, 2, 3].map(|it| operators.testnet.wait_for_handover(it, 3))[0];
    accept(&mut operators.testnet, newest, 4);
    assert_eq!(operators.governance().configuration().accepted_losses(), 2);
}

#[test]
fn s14_no_order_of_the_lost_blocks_runs_again_even_if_their_clocks_were_ahead() {
    for (lead, are_marks_deleted) in [(Duration::ZERO, false), (HOUR, false), (HOUR, true)] {
        let mut testnet = Testnet::running(4);
        stop_all(&mut testnet);
        let restore = back_up_homes(&testnet, &[0, 1, 2, 3]);
        for index in 0..4 {
            let wall_clock = Arc::new(move || std::time::SystemTime::now() + lead);
            testnet.start(index, Hooks { wall_clock, ..Hooks::default() });
        }
        testnet.start_the_rest();
        let deadline = now() + lead + Duration::from_secs(55);
        let undone = payer().sign(&TransferOrder { deadline, ..testnet.order() }).unwrap();
        wait_until("it is paid", || testnet.pay(0, &undone).is_ok());
        stop_all(&mut testnet);
        restore();
        if are_marks_deleted {
            (0..4).for_each(|index| fs::remove_file(testnet.mark_path(index)).unwrap());
        }
        accept_at_all(&testnet, testnet.genesis.hash());
        testnet.start_the_rest();
        pay(&testnet, 0);
        assert_eq!(testnet.pay(0, &undone).err(), Some(Reason::DeadlinePassed));
    }
}

#[test]
fn s14_members_that_learn_of_a_later_handover_still_wait_for_the_one_that_holds_the_most() {
    let mut operators = Operators::found([1; 4]);
    stop_all(&mut operators.testnet);
    let restore = back_up_homes(&operators.testnet, &[1, 2, 3]);
    operators.testnet.start_the_rest();
    amend(&operators, with_more_holds);
    let testnet = &mut operators.testnet;
    testnet.wait_for_handover(0, 1);
    let (held, trusted) = (pay(testnet, 0), save_handovers(testnet, 0));
    pay(testnet, 0);
    stop_all(testnet);
    restore();
    for index in 1..4 {
        fs::remove_file(testnet.mark_path(index)).unwrap();
        accept_loss(&testnet.configs[index], testnet.genesis.hash()).unwrap();
        testnet.configs[index].trusted_handovers = Some(trusted.clone());
        testnet.start(index, Hooks::default());
    }
    for pause_s in [3, 0] {
        let is_waiting = |it| testnet.admin(it, "/ready").1.starts_with("recovering: it waits for");
        wait_until("they wait", || (1..4).all(is_waiting));
        std::thread::sleep(Duration::from_secs(pause_s));
    }
    testnet.start_the_rest();
    testnet.wait_for_handover(1, 2);
    wait_until("all have it", || (0..4).all(|index| has_receipt(testnet, index, &held)));
}

/// It executes an epoch's last block, and then says so instead of sending its share of the handover.
struct KeepsShare(Box<dyn Machine>, Arc<AtomicBool>);

impl Machine for KeepsShare {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        self.0.handle(now, input, actions);
        let is_share =
            |it: &mut _| matches!(it, Action::Send { message: Message::Handover(_), .. });
        self.1.fetch_or(actions.extract_if(.., is_share).count() > 0, Relaxed);
    }

    fn next_wake(&self) -> Uptime {
        self.0.next_wake()
    }

    fn status(&self) -> Status {
        self.0.status()
    }
}

#[test]
fn s14_a_lost_handover_that_is_made_again_lets_no_member_back_in_that_was_left_out() {
    let (mut testnet, have_signed) =
        (Operators::write(4), [(); 4].map(|()| Arc::<AtomicBool>::default()));
    for (index, has_signed) in have_signed.iter().cloned().enumerate() {
        let machine = Box::new(move |honest, _: &_, _| {
            Box::new(KeepsShare(honest, has_signed.clone())) as Box<dyn Machine>
        });
        testnet.start(index, Hooks { machine, ..Hooks::default() });
    }
    let mut operators = Operators::run(testnet, &[]);
    amend(&operators, with_more_holds);
    wait_until("all have the last block", || have_signed.iter().all(|it| it.load(Relaxed)));
    let testnet = &mut operators.testnet;
    testnet.nodes.fill_with(|| None);
    let restore = back_up_homes(testnet, &[1, 2, 3]);
    testnet.start_the_rest();
    testnet.wait_for_handover(0, 1);
    let void = Vec::from_iter((0..5).map(|_| pay(testnet, 0))).remove(0);
    stop_all(testnet);
    restore();
    for index in 1..4 {
        fs::remove_file(testnet.mark_path(index)).unwrap();
        let absent = ["validator-0".into()];
        accept_loss_without(&testnet.configs[index], testnet.genesis.hash(), &absent).unwrap();
        testnet.start(index, Hooks::default());
    }
    (1..4).for_each(|index| _ = testnet.wait_for_handover(index, 2));
    pay(testnet, 1);
    testnet.start(0, Hooks::default());
    let patience = async { tokio::time::sleep(Duration::from_secs(60)).await };
    let ending = testnet.nodes[0].take().unwrap().run_until(patience);
    assert!(matches!(ending, Err(NodeError::Storage(Forked(_)))), "{ending:?}");
    (1..4).for_each(|index| _ = pay(testnet, index));
    assert!(!has_receipt(testnet, 1, &void));
}

#[test]
fn s11_a_handover_whose_blocks_nobody_has_does_not_spoil_the_folder_that_holds_the_most() {
    let mut operators = Operators::found([1; 4]);
    stop_all(&mut operators.testnet);
    let restore = back_up_homes(&operators.testnet, &[0, 1, 2]);
    operators.testnet.start_the_rest();
    let held = pay(&operators.testnet, 3);
    pay(&operators.testnet, 3);
    operators.testnet.nodes[3] = None;
    amend(&operators, with_more_holds);
    operators.go_without(3);
    let testnet = &mut operators.testnet;
    let (lost, trusted) = (testnet.wait_for_handover(0, 1), save_handovers(testnet, 0));
    (0..3).for_each(|index| testnet.stop(index));
    restore();
    testnet.configs.iter_mut().for_each(|it| it.trusted_handovers = Some(trusted.clone()));
    testnet.configs[..3].iter().for_each(|it| _ = accept_loss(it, lost).unwrap());
    (0..4).for_each(|index| testnet.start(index, Hooks::default()));
    wait_until("it says what is lacking", || {
        testnet.admin(0, "/ready").1.starts_with("recovering: it waits for blocks")
    });

    testnet.nodes.fill_with(|| None);
    testnet.configs.iter_mut().for_each(|it| it.trusted_handovers = None);
    (0..4).for_each(|index| fs::remove_file(testnet.mark_path(index)).unwrap());
    accept_at_all(testnet, testnet.genesis.hash());
    testnet.start_the_rest();
    assert_ne!(testnet.wait_for_handover(0, 1), lost);
    wait_until("all have it", || (0..4).all(|index| has_receipt(testnet, index, &held)));
}

#[test]
fn h12_an_empty_folder_that_knows_the_handover_of_the_loss_starts() {
    let (mut testnet, _) = after_a_loss(Testnet::write(4), 1);
    accept_loss(&testnet.configs[0], testnet.genesis.hash()).unwrap();
    go_on_without_member_0(&mut testnet);
    let paid = pay(&testnet, 1);
    testnet.wipe(0);
    testnet.configs[0].trusted_handovers = Some(save_handovers(&testnet, 1));
    testnet.start_the_rest();
    wait_until("it has the new log", || has_receipt(&testnet, 0, &paid));
}

#[test]
fn s11_a_drop_goes_on_although_the_archive_lacks_older_history() {
    let mut testnet = Testnet::write_with_small_cuts(1);
    testnet.start_the_rest();
    wait_until("there is a seal", || {
        pay(&testnet, 0);
        in_archive(&testnet, 0, "seals").exists()
    });
    let held = pay(&testnet, 0);
    testnet.stop(0);
    // A file in that place keeps the chunks from being stored again.
    let chunks = in_archive(&testnet, 0, "chunks");
    fs::remove_dir_all(&chunks).and_then(|()| fs::write(&chunks, "")).unwrap();
    accept_loss_and_drop_incomplete(&testnet.configs[0], testnet.genesis.hash(), &[], false)
        .unwrap();
    fs::remove_file(chunks).unwrap();
    testnet.start_the_rest();
    assert!(has_receipt(&testnet, 0, &held));
}

#[test]
fn h11_a_member_that_a_lost_handover_has_removed_does_not_hand_that_out() {
    let mut operators = Operators::run(Operators::write(5), &[1; 5]);
    (0..5).for_each(|index| operators.testnet.stop(index));
    let restore = back_up_homes(&operators.testnet, &[0, 1, 2, 3]);
    operators.testnet.start_the_rest();
    operators.amend(vec![Change::Remove(operators.governance_key(4).id())]);
    let testnet = &mut operators.testnet;
    (0..5).for_each(|index| _ = testnet.wait_for_handover(index, 1));
    stop_all(testnet);
    restore();
    for index in 0..4 {
        fs::remove_file(testnet.mark_path(index)).unwrap();
        let absent = ["validator-4".into()];
        accept_loss_without(&testnet.configs[index], testnet.genesis.hash(), &absent).unwrap();
        testnet.start(index, Hooks::default());
    }
    testnet.wait_for_handover(0, 1);
    let code = |testnet: &Testnet| get(testnet.configs[4].api.listen, "/v1/handovers").0;
    assert_eq!(code(testnet), 503, "it hands out the lost handover");
    let note = testnet.configs[4].data.join("accepted-loss-undone");
    wait_until("it has seen the rival", || note.exists());

    (0..5).for_each(|index| testnet.stop(index));
    testnet.start(4, Hooks::default());
    for _ in 0..2 {
        assert_eq!(code(testnet), 503, "it hands out the lost handover after a start");
    }

    // So it is if it has reached no member since the loss.
    testnet.stop(4);
    fs::remove_file(note).unwrap();
    testnet.start(4, Hooks::default());
    let codes = [(); 2].map(|()| code(testnet));
    expect_failure("salvage-11", "it hands out the lost handover", || {
        assert!(!codes.contains(&200), "it hands out the lost handover");
    });
}

#[test]
fn a5_a_backup_from_before_a_change_of_keys_can_be_recovered_from() {
    let mut operators = Operators::found([1; 4]);
    stop_all(&mut operators.testnet);
    let restore = back_up(&operators.testnet.configs[1].data);
    let restore_archive = back_up(operators.testnet.configs[1].archive.location.as_ref());
    operators.testnet.start_the_rest();
    operators.change_keys(1);
    let testnet = &mut operators.testnet;
    testnet.wait_for_handover(1, 1);
    pay(testnet, 1);
    stop_all(testnet);
    restore();
    restore_archive();
    fs::remove_file(testnet.mark_path(1)).unwrap();
    expect_failure("salvage-5", "a handover has retired these keys", || {
        let outcome = accept_loss(&testnet.configs[1], testnet.genesis.hash());
        outcome.map_err(|error| error.to_string()).unwrap();
    });
}

#[test]
fn a3_a_network_that_has_lost_everything_does_not_start_again_after_a_start() {
    let mut testnet = Testnet::running(1);
    pay(&testnet, 0);
    testnet.stop(0);
    testnet.wipe(0);
    let archive = PathBuf::from(&testnet.configs[0].archive.location);
    fs::create_dir(&archive)
        .and_then(|()| fs::write(archive.join("tidewater-archive"), ""))
        .unwrap();
    testnet.configs[0].archive.needs_marker = true;
    testnet.start(0, Hooks::default());
    testnet.wait_for_readiness(0, crate::forgetting::BEHIND_MARK);
    _ = testnet.nodes[0].take().unwrap().run_until(async {});
    let outcome = accept_loss(&testnet.configs[0], testnet.genesis.hash());
    assert!(matches!(outcome, Err(NodeError::NoHistory)), "{outcome:?}");
}

#[test]
fn h12_a_signers_record_of_an_earlier_loss_refuses_no_current_folder() {
    let mut testnet = Testnet::running(1);
    let record = testnet.mark_path(0).with_file_name("signer.left-out");
    let (mut newest, mut images) = (testnet.genesis.hash(), Vec::new());
    for epoch in 1..=2 {
        testnet.stop(0);
        accept_loss(&testnet.configs[0], newest).unwrap();
        images.push(fs::read(&record).unwrap());
        testnet.start_the_rest();
        newest = testnet.wait_for_handover(0, epoch);
        pay(&testnet, 0);
    }
    testnet.stop(0);
    fs::write(record, &images[0]).unwrap();
    testnet.start_the_rest();
    pay(&testnet, 0);
}

#[test]
fn s14_an_acceptance_that_a_quorum_did_not_need_halts_no_later_start() {
    let mut testnet = Testnet::running(4);
    // The first declaration ends its epoch, and the second waits for G11's interval.
    let mut newest = testnet.genesis.hash();
    for _ in 0..2 {
        testnet.stop(0);
        accept_loss(&testnet.configs[0], newest).unwrap();
        testnet.start_the_rest();
        newest = testnet.wait_for_handover(0, 1);
        pay(&testnet, 0);
    }
    [3, 0].into_iter().for_each(|index| testnet.stop(index));
    testnet.start(0, Hooks::default());
    pay(&testnet, 0);
}

#[test]
fn s14_the_loss_block_ends_an_acceptance_whose_clock_was_ahead() {
    let (mut testnet, _) = after_a_loss(Testnet::write(4), 1);
    for index in 1..4 {
        let absent = ["validator-0".into()];
        accept_loss_without(&testnet.configs[index], testnet.genesis.hash(), &absent).unwrap();
        let wall_clock = Arc::new(|| std::time::SystemTime::now() - Duration::from_secs(20));
        testnet.start(index, Hooks { wall_clock, ..Hooks::default() });
    }
    pay(&testnet, 1);
    let status = testnet.ask(1, async |it| it.governance().await).unwrap();
    assert_eq!(status.configuration().accepted_losses(), 1);
}

#[test]
fn s14_the_handovers_of_earlier_losses_end_no_acceptance() {
    let mut testnet = Testnet::running(4);
    stop_all(&mut testnet);
    let restore = back_up_homes(&testnet, &[1, 2, 3]);
    let (mut newest, mut held) = (testnet.genesis.hash(), None);
    for epoch in 1..=2 {
        accept_at_all(&testnet, newest);
        testnet.start_the_rest();
        newest = testnet.wait_for_handover(0, epoch);
        held = Some((pay(&testnet, 0), save_handovers(&testnet, 0)));
        (0..4).for_each(|index| _ = pay(&testnet, index));
        stop_all(&mut testnet);
    }
    restore();
    let (held, trusted) = held.unwrap();
    for index in 1..4 {
        fs::remove_file(testnet.mark_path(index)).unwrap();
        accept_loss(&testnet.configs[index], testnet.genesis.hash()).unwrap();
        testnet.configs[index].trusted_handovers = Some(trusted.clone());
        testnet.start(index, Hooks::default());
    }
    (1..4).for_each(|index| {
        wait_until("it waits", || testnet.admin(index, "/ready").1.starts_with("recovering"));
    });
    testnet.start_the_rest();
    testnet.wait_for_handover(1, 3);
    wait_until("all have it", || (0..4).all(|index| has_receipt(&testnet, index, &held)));
}
