//! What an operator sees while a wiped validator refills its history.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use tidewater_client::Lookup;
use tidewater_node::{Hooks, NodeError, WrapMachine};
use tidewater_protocol::{Committee, Now, Recipients, Signer, Transfer, Uptime};
use tidewater_validator::{Action, HistoryMessage, Input, Machine, Message, Status, TIME_TO_STOP};

use crate::faults::editing;
use crate::harness::{Testnet, request, response_on, wait_until};

static MAY_REFILL: AtomicBool = AtomicBool::new(false);

fn hold_the_refill(action: &mut Action, _: &Committee, _: &dyn Signer) {
    if let Action::Send { to, message: Message::History(HistoryMessage::PartWanted(_)) } = action
        && !MAY_REFILL.load(Relaxed)
    {
        *to = Recipients::Some(Vec::new());
    }
}

/// Keeps a validator from replaying the chain, so that it must join from a snapshot.
fn hold_the_catch_up(action: &mut Action, _: &Committee, _: &dyn Signer) {
    if let Action::Send { to, message: Message::CatchUp(_) | Message::Ordering(_) } = action {
        *to = Recipients::Some(Vec::new());
    }
}

/// Validator 3 has been wiped, and has stopped to start from a snapshot that has passed the transfer.
fn wiped_and_given_a_snapshot() -> (Testnet, Transfer) {
    let mut testnet = Testnet::write_with_small_cuts(4);
    for config in &mut testnet.configs {
        config.snapshots.join_lead_s = 1;
    }
    testnet.start_the_rest();
    let early = testnet.transfer();
    let receipt = testnet.pay(0, &early).unwrap();
    wait_until("all are whole", || testnet.ask_for_turn(0).0 == 200);
    let paid_at = receipt.results.statement.results.height;
    wait_until("snapshots have passed the transfer", || {
        testnet.pay(0, &testnet.transfer()).unwrap().results.statement.results.height > paid_at + 20
    });

    testnet.stop(3);
    wait_until("a member that is down does not count", || {
        testnet.metric(0, "tidewater_whole_members") == Some(3.0)
    });
    testnet.wipe(3);
    testnet.start(3, editing(hold_the_catch_up));
    let ending = testnet.nodes[3].take().unwrap().run_until(std::future::pending());
    assert!(matches!(ending, Err(NodeError::Restart)));
    // With so short a lead it could choose to join again, and here no process would restart it.
    testnet.configs[3].snapshots.join_lead_s = 3600;
    (testnet, early)
}

#[test]
fn s11_after_a_loss_the_members_go_on_from_one_that_lacks_older_history() {
    let (mut testnet, _) = wiped_and_given_a_snapshot();
    testnet.start(
        3,
        editing(|action, _, _| {
            if let Action::Send { to, message: Message::History(_) } = action {
                *to = Recipients::Some(Vec::new());
            }
        }),
    );
    let held = crate::losses::pay(&testnet, 3);
    let last = testnet.pay(3, &held).unwrap().entry().position;
    // Several cuts, so that it has a seal of its own.
    (0..20).for_each(|_| _ = crate::losses::pay(&testnet, 3));
    testnet.nodes.fill_with(|| None);
    (0..3).for_each(|index| testnet.wipe(index));
    for config in &testnet.configs {
        let genesis = testnet.genesis.hash();
        tidewater_node::accept_loss_and_drop_incomplete(config, genesis, &[], true).unwrap();
    }
    (0..4).for_each(|index| testnet.start(index, Hooks::default()));
    for index in 0..3 {
        let patience = async { tokio::time::sleep(std::time::Duration::from_secs(60)).await };
        let ending = testnet.nodes[index].take().unwrap().run_until(patience);
        assert!(matches!(ending, Err(NodeError::Restart)), "{ending:?}");
        testnet.configs[index].snapshots.join_lead_s = u32::MAX;
        testnet.start(index, Hooks::default());
    }
    testnet.wait_for_handover(0, 1);
    let next = crate::losses::pay(&testnet, 0);
    assert!(testnet.pay(0, &next).unwrap().entry().position > last);
}

/// A machine that never hears the disk thread's count of blocks to refill.
struct Uncounted(Box<dyn Machine>);

impl Machine for Uncounted {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        if !matches!(input, Input::Refill(_)) {
            self.0.handle(now, input, actions);
        }
    }

    fn next_wake(&self) -> Uptime {
        self.0.next_wake()
    }

    fn status(&self) -> Status {
        self.0.status()
    }
}

#[test]
fn a_validator_says_that_it_is_refilling_before_its_disk_thread_has_counted() {
    let (mut testnet, _) = wiped_and_given_a_snapshot();
    (0..3).for_each(|index| testnet.stop(index));
    let machine: WrapMachine = Box::new(|honest, _, _| Box::new(Uncounted(honest)));
    testnet.start(3, Hooks { machine, ..Hooks::default() });
    assert_eq!(testnet.admin(3, "/whole"), (503, "refilling: 1 blocks left\n".into()));
}

#[test]
fn a_validator_that_joined_from_a_snapshot_is_neither_ready_nor_whole_until_it_has_refilled() {
    let (mut testnet, early) = wiped_and_given_a_snapshot();
    testnet.start(3, editing(hold_the_refill));
    wait_until("it takes transfers", || testnet.pay(3, &testnet.transfer()).is_ok());
    wait_until("it has caught up", || {
        let (code, reason) = testnet.admin(3, "/ready");
        assert_eq!(code, 503, "a rolling wipe would go on to the next validator");
        reason == "refilling\n"
    });

    let (code, reason) = testnet.admin(3, "/whole");
    assert!(code == 503 && reason.starts_with("refilling: "), "{reason}");
    let status = testnet.ask(3, async |it| it.status().await.unwrap());
    assert!(status.caught_up && !status.history_whole && status.refill_blocks > 0, "{status:?}");
    assert_eq!(testnet.ask_for_turn(0).0, 503);

    MAY_REFILL.store(true, Relaxed);
    wait_until("the next may stop", || testnet.ask_for_turn(0).0 == 200);
    wait_until("it says so itself", || testnet.admin(3, "/whole").0 == 200);
    testnet.wait_for_readiness(3, "ready");
    (0..3).for_each(|index| testnet.stop(index));
    let lookup = testnet.ask(3, async |it| it.transfer(early.id()).await.unwrap());
    assert!(matches!(lookup, Lookup::Settled(..)), "{lookup:?}");
}

#[test]
fn c10_of_operators_who_ask_at_once_only_as_many_get_a_turn_as_leave_a_whole_quorum() {
    let mut testnet = Testnet::running(4);
    let ask_all = |testnet: &Testnet, nodes: &[usize]| -> Vec<usize> {
        let ask = |&node: &usize| {
            (node, request(testnet.configs[node].admin.listen, "POST /safe-to-stop", "", ""))
        };
        let calls: Vec<_> = nodes.iter().map(ask).collect();
        let answers = calls.into_iter().map(|(node, call)| (node, response_on(call).0));
        answers.filter(|&(_, code)| code == 200).map(|(node, _)| node).collect()
    };
    let sees_all_whole = |node| testnet.metric(node, "tidewater_whole_members") == Some(4.0);
    wait_until("all see that all are whole", || (0..4).all(sees_all_whole));
    let mut told = Vec::new();
    wait_until("one has the turn", || {
        told = ask_all(&testnet, &[0, 1]);
        !told.is_empty()
    });
    let [first] = told[..] else { panic!("both were told that it is safe") };
    let others: Vec<_> = (0..4).filter(|&node| node != first).collect();
    assert_eq!(ask_all(&testnet, &others), [0; 0]);
    assert_eq!(testnet.ask_for_turn(others[0]).0, 503, "nor one that asks alone");

    testnet.stop(first);
    testnet.wipe(first);
    testnet.start_the_rest();
    wait_until("it is the next one's turn", || ask_all(&testnet, &others).len() == 1);
    assert_eq!(testnet.admin(first, "/whole").0, 200);
}

#[test]
fn a_monitor_that_only_reads_the_admin_port_holds_up_no_other_member() {
    let testnet = Testnet::running(4);
    let sees_all_whole = |node| testnet.metric(node, "tidewater_whole_members") == Some(4.0);
    wait_until("all see that all are whole", || (0..4).all(sees_all_whole));
    let monitor = |node| {
        let (code, answer) = testnet.admin(node, "/safe-to-stop");
        assert!(
            code == 503 && answer.starts_with("not safe") && answer.contains("POST"),
            "{answer}"
        );
    };
    wait_until("the operator has the turn", || {
        [0, 2, 3].into_iter().for_each(monitor);
        testnet.ask_for_turn(1).0 == 200
    });
    (0..4).for_each(monitor);
}

/// Nobody has told it to stop: it has crashed, and its operator is still about to wipe it.
#[test]
fn c10_a_turn_outlasts_a_restart() {
    let mut testnet = Testnet::running(4);
    let mut asked_at = Instant::now();
    wait_until("it has the turn", || {
        asked_at = Instant::now();
        testnet.ask_for_turn(0).0 == 200
    });
    drop(testnet.nodes[0].take());
    testnet.start_the_rest();
    wait_until("it is whole", || testnet.admin(0, "/whole").0 == 200);
    wait_until("all are", || testnet.metric(1, "tidewater_whole_members") == Some(4.0));
    for _ in 0..2 {
        let is_told = testnet.ask_for_turn(1).0 == 200;
        assert!(!is_told || asked_at.elapsed() > TIME_TO_STOP, "both were told that it is safe");
    }

    testnet.stop(0);
    testnet.start_the_rest();
    wait_until("it is the next one's turn", || testnet.ask_for_turn(1).0 == 200);
}
