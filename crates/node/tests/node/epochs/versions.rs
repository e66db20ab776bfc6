//! Validators whose build lacks the next epoch's version.

use tidewater_node::Hooks;
use tidewater_protocol::{Change, Height, Now, Uptime};
use tidewater_validator::{Action, HandoverMessage, Input, Machine, Message, Status};

use super::assert_votes;
use super::operators::Operators;
use crate::harness::{get, wait_until};

fn wait_until_too_old(operators: &Operators, node: usize) {
    wait_until("it says what to install", || {
        let (code, body) = get(operators.testnet.configs[node].admin.listen, "/ready");
        code == 503 && body.contains("Install a release that supports version 9")
    });
}

#[test]
fn a_validator_that_is_too_old_executes_nothing_more_and_says_what_to_install() {
    let mut operators = Operators::found([2, 2, 2, 1]);
    operators.amend(vec![Change::RaiseVersion(tidewater_protocol::NEWEST_VERSION + 1)]);
    wait_until("only the old one is awaited", || operators.governance().awaited().len() == 1);
    assert_eq!(operators.governance().awaited()[0].name, "validator-3");
    operators.go_without(3);
    operators.wait_for_epoch(1);
    let last = operators.governance().root().unwrap().height;

    for _ in ["at the handover", "at a start"] {
        wait_until_too_old(&operators, 3);
        let executed = |node| -> Height {
            operators.testnet.ask(node, async |it| it.status().await.unwrap()).executed_height
        };
        let later = executed(0).max(last) + 2;
        wait_until("the others go on", || executed(0) >= later);
        assert!(executed(3) <= last);
        operators.testnet.stop(3);
        operators.start(3, 1);
    }

    operators.testnet.stop(3);
    operators.start(3, 2);
    assert_votes(&mut operators, 3, 1, 1);
}

/// An honest validator, but for the shares of a handover: nobody hears its own.
struct LosesShares {
    honest: Box<dyn Machine>,
    /// Whether it ignores the others' too.
    is_deaf: bool,
}

fn is_share(message: &Message) -> bool {
    matches!(message, Message::Handover(HandoverMessage::Share(_)))
}

impl Machine for LosesShares {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        if !(self.is_deaf && matches!(&input, Input::Message { message, .. } if is_share(message)))
        {
            self.honest.handle(now, input, actions);
            actions.retain(|it| !matches!(it, Action::Send { message, .. } if is_share(message)));
        }
    }

    fn next_wake(&self) -> Uptime {
        self.honest.next_wake()
    }

    fn status(&self) -> Status {
        self.honest.status()
    }
}

/// Validator 1 takes no part in the handover, so only validator 3 gets a quorum of shares.
#[test]
fn h9_a_leaver_that_lacks_the_next_version_passes_the_handover_on() {
    let mut operators = Operators::found([2; 4]);
    for (node, is_deaf, newest_version) in [(1, true, 9), (3, false, 8)] {
        let machine = Box::new(move |honest, _: &_, _| {
            Box::new(LosesShares { honest, is_deaf }) as Box<dyn Machine>
        });
        operators.testnet.stop(node);
        operators.testnet.start(node, Hooks { machine, newest_version, ..Hooks::default() });
        operators.testnet.wait_for_readiness(node, "ready");
    }
    let removal = Change::Remove(operators.governance_key(3).id());
    operators.amend(vec![removal, Change::RaiseVersion(tidewater_protocol::NEWEST_VERSION + 1)]);
    operators.wait_for_epoch(1);
    wait_until_too_old(&operators, 3);
    operators.testnet.wait_for_readiness(0, "ready");
}
