//! Turns and amendments count only on members that can take part (C10, C11, G9).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tidewater_node::Hooks;
use tidewater_protocol::{Change, Epoch, Now, Uptime};
use tidewater_validator::{Action, Input, Machine, Message, Status};

use super::operators::Operators;
use crate::harness::{Testnet, wait_until};
use crate::signers::{move_signer_out, wait_for_absence};

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    /// Its voting log syncs nothing.
    Unwritten,
    /// No vote leaves, and it still says that it stays, as an earlier release would.
    Unnoticed,
}

struct Voteless {
    honest: Box<dyn Machine>,
    fault: Fault,
    is_on: Arc<AtomicBool>,
    unsynced: Option<Input>,
}

impl Machine for Voteless {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        let fault = self.is_on.load(Relaxed).then_some(self.fault);
        match input {
            Input::Persisted(_) => self.unsynced = Some(input),
            input => self.honest.handle(now, input, actions),
        }
        if let Some(synced) = self.unsynced.take_if(|_| fault != Some(Fault::Unwritten)) {
            self.honest.handle(now, synced, actions);
        }
        if fault == Some(Fault::Unnoticed) {
            let is_vote = |it: &Message| ["vote", "commit-vote"].contains(&it.kind());
            actions.retain(|it| !matches!(it, Action::Send { message, .. } if is_vote(message)));
        }
    }

    fn next_wake(&self) -> Uptime {
        self.honest.next_wake()
    }

    fn status(&self) -> Status {
        self.honest.status()
    }
}

/// Four members, and the switch of node 3's fault, which is on.
fn with_voteless_member(fault: Fault) -> (Testnet, Arc<AtomicBool>) {
    let (mut testnet, switch) = (Testnet::write(4), Arc::new(AtomicBool::new(false)));
    let is_on = switch.clone();
    let machine = Box::new(move |honest, _: &_, _| {
        Box::new(Voteless { honest, fault, is_on: is_on.clone(), unsynced: None }) as _
    });
    testnet.start(3, Hooks { machine, ..Hooks::default() });
    testnet.start_the_rest();
    wait_until_whole(&testnet);
    switch.store(true, Relaxed);
    (testnet, switch)
}

fn wait_until_whole(testnet: &Testnet) {
    let all = Some(testnet.nodes.len() as f64);
    wait_until("all are whole", || testnet.metric(0, "tidewater_whole_members") == all);
}

fn wait_for_refusal(testnet: &Testnet, node: usize, reason: &str) {
    wait_until(reason, || {
        let (code, answer) = testnet.ask_for_turn(node);
        assert_eq!(code, 503, "{answer}");
        answer.contains(reason)
    });
}

fn take_turn(testnet: &Testnet, node: usize) {
    wait_until("it has the turn", || testnet.ask_for_turn(node).0 == 200);
}

/// Leaves five of seven, of whom four are a quorum.
fn remove_two(operators: &Operators) {
    operators.amend([5, 6].map(|it| Change::Remove(operators.governance_key(it).id())).into());
}

/// Requires that the amendment comes to wait for just these, and goes on waiting.
fn assert_awaits(operators: &Operators, nodes: &[usize]) {
    let awaits_them = || {
        let governance = operators.governance();
        assert_eq!(governance.epoch(), Epoch(0), "the amendment has taken effect");
        let keys = nodes.iter().map(|&it| operators.governance_key(it).id());
        governance.awaited().iter().map(|it| it.governance_key).eq(keys)
    };
    wait_until("the others have declared", awaits_them);
    std::thread::sleep(std::time::Duration::from_secs(3));
    wait_until("it still waits", awaits_them);
}

#[test]
fn c10_a_member_whose_signer_is_away_is_a_copy_but_does_not_stay() {
    let mut testnet = Testnet::write(4);
    let signer = move_signer_out(&mut testnet, 3)();
    testnet.start_the_rest();
    wait_until_whole(&testnet);
    drop(signer);
    wait_for_absence(&testnet, 3);
    wait_for_refusal(&testnet, 0, "no votes come from validator-3");
    wait_until_whole(&testnet);
    take_turn(&testnet, 3);
}

#[test]
fn c11_a_member_that_cannot_write_its_votes_is_not_ready_and_does_not_stay() {
    let (testnet, switch) = with_voteless_member(Fault::Unwritten);
    testnet.wait_for_readiness(3, "disk: it cannot write its votes");
    wait_for_refusal(&testnet, 0, "no votes come from validator-3");
    switch.store(false, Relaxed);
    testnet.wait_for_readiness(3, "ready");
    take_turn(&testnet, 0);
}

#[test]
fn c10_a_members_word_that_it_stays_does_not_count_without_its_votes() {
    let (testnet, switch) = with_voteless_member(Fault::Unnoticed);
    wait_until("its votes are missed", || testnet.ask_for_turn(0).1.contains("no votes come"));
    switch.store(false, Relaxed);
    take_turn(&testnet, 0);
}

#[test]
fn g9_an_amendment_waits_for_a_member_whose_signer_is_away() {
    let mut testnet = Operators::write(4);
    let start_signer = move_signer_out(&mut testnet, 3);
    let signer = start_signer();
    let operators = Operators::run(testnet, &[1; 4]);
    drop(signer);
    wait_for_absence(&operators.testnet, 3);
    operators.amend(vec![super::other_skew(&operators)]);
    assert_awaits(&operators, &[3]);
    let _signer = start_signer();
    operators.wait_for_epoch(1);
}

#[test]
fn c10_an_amendment_waits_for_a_turn_and_a_turn_leaves_the_next_committee_a_quorum() {
    let mut operators = Operators::run(Operators::write(7), &[1; 7]);
    take_turn(&operators.testnet, 1);
    remove_two(&operators);
    assert_awaits(&operators, &[1]);
    wait_for_refusal(&operators.testnet, 2, "too few members stay");
    take_turn(&operators.testnet, 6);
    operators.testnet.stop(1);
    operators.start(1, 1);
    operators.wait_for_epoch(1);
}

#[test]
fn g9_nobody_completes_an_amendment_whose_quorum_has_failed_since_it_declared() {
    let mut operators = Operators::run(Operators::write(7), &[1; 7]);
    take_turn(&operators.testnet, 1);
    remove_two(&operators);
    assert_awaits(&operators, &[1]);
    (1..4).for_each(|node| operators.testnet.stop(node));
    operators.start(1, 1);
    operators.testnet.wait_for_readiness(1, "ready");
    assert_awaits(&operators, &[1]);
    (2..4).for_each(|node| operators.start(node, 1));
    operators.wait_for_epoch(1);
}

#[test]
fn c10_no_turn_is_given_while_two_members_that_stay_cannot_reach_each_other() {
    let mut testnet = crate::harness::Testnet::write(4);
    let nowhere =
        format!("127.0.0.1:{}", tidewater_testkit::claim_ports(1).unwrap().next().unwrap());
    for (member, other) in [(1, "validator-2"), (2, "validator-1")] {
        testnet.configs[member].peers.addresses.insert(other.into(), nowhere.clone());
    }
    testnet.start_the_rest();
    let mut refusals = 0;
    wait_until("it has asked the others three times", || {
        let (code, reason) = testnet.ask_for_turn(0);
        assert_eq!(code, 503, "{reason}");
        refusals += usize::from(reason.contains("too few members stay"));
        refusals == 3
    });
}
