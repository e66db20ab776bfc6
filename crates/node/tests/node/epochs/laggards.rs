//! An epoch has ended without a laggard, and then the quorum needs it (C9, H11).

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use tidewater_node::Hooks;
use tidewater_protocol::{Currency, Now, Position, Uptime};
use tidewater_validator::{Action, Input, Machine, Readiness, Status, Write};

use super::operators::{Operators, pay};
use crate::harness::{get, payer, wait_until};

/// Once the flag is set, it neither executes nor joins.
struct Idle(Box<dyn Machine>, Arc<AtomicBool>);

impl Machine for Idle {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        self.0.handle(now, input, actions);
        if self.1.load(SeqCst) {
            actions.retain(|it| !matches!(it, Action::Execute(_) | Action::Write(Write::Join(_))));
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
fn c9_a_laggard_behind_a_handover_gives_the_height_and_the_logs_end_but_none_of_its_log() {
    let (mut operators, is_idle) = (Operators::found([1; 4]), Arc::new(AtomicBool::new(false)));
    let flag = is_idle.clone();
    let machine = Box::new(move |honest, _: &_, _| Box::new(Idle(honest, flag.clone())) as _);
    operators.testnet.stop(3);
    operators.testnet.start(3, Hooks { machine, ..Hooks::default() });
    operators.testnet.wait_for_readiness(3, "ready");
    let api = operators.testnet.configs[3].api.listen;
    pay(api, &operators.testnet.transfer());
    let first_page = || get(api, "/v1/log?from=0&limit=1").0;
    wait_until("it tells of its log", || first_page() == 200);
    is_idle.store(true, SeqCst);
    operators.change_keys(1);
    let testnet = &mut operators.testnet;
    (0..4).for_each(|node| _ = testnet.wait_for_handover(node, 1));
    testnet.stop(2);

    wait_until("its witnesses have lapsed", || first_page() == 503);
    let acked = pay(testnet.configs[0].api.listen, &testnet.transfer()).results.statement.height;
    wait_until("a balance is confirmed", || {
        let balance =
            testnet.with_client(async |it| it.confirmed_balance(payer().id(), Currency::USD).await);
        balance.inspect(|it| assert!(acked <= it.statement.height)).is_ok()
    });
    wait_until("the log's end is confirmed", || {
        testnet.with_client(async |it| it.log(Position(1 << 40), 1).await).is_ok()
    });
    assert_eq!(first_page(), 503, "H10 has not judged its log");
}

/// Executes each block six seconds late, so that it never catches up.
struct Late(Box<dyn Machine>, Arc<AtomicBool>, VecDeque<(Uptime, Action)>);

impl Machine for Late {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        let first = actions.len();
        self.0.handle(now, input, actions);
        let due_at = now.uptime + Duration::from_secs(6) * u32::from(self.1.load(SeqCst));
        let blocks = actions.extract_if(first.., |it| matches!(it, Action::Execute(_)));
        self.2.extend(blocks.map(|it| (due_at, it)));
        while let Some((_, block)) = self.2.pop_front_if(|it| it.0 <= now.uptime) {
            actions.push(block);
        }
    }

    fn next_wake(&self) -> Uptime {
        self.0.next_wake().min(self.2.front().map_or(Uptime::NEVER, |it| it.0))
    }

    /// Its lag would otherwise look short between two blocks of an idle network.
    fn status(&self) -> Status {
        let status = self.0.status();
        let readiness = if self.1.load(SeqCst) { Readiness::Behind } else { status.readiness };
        Status { readiness, ..status }
    }
}

#[test]
fn h7_a_needed_member_that_never_catches_up_changes_its_own_keys() {
    let (mut operators, is_late) = (Operators::found([1; 4]), Arc::new(AtomicBool::new(false)));
    let flag = is_late.clone();
    let machine = Box::new(move |honest, _: &_, _| {
        Box::new(Late(honest, flag.clone(), VecDeque::new())) as _
    });
    operators.testnet.stop(3);
    operators.testnet.start(3, Hooks { machine, ..Hooks::default() });
    operators.testnet.wait_for_readiness(3, "ready");
    operators.testnet.stop(2);
    is_late.store(true, SeqCst);
    operators.change_keys(3);
    let testnet = &operators.testnet;
    [0, 1, 3].into_iter().for_each(|node| _ = testnet.wait_for_handover(node, 1));
    pay(testnet.configs[0].api.listen, &testnet.transfer());
}
