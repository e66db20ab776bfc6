//! The network has handed over, and a member has yet to hear of it (A5).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tidewater_node::Hooks;
use tidewater_protocol::{Now, Uptime};
use tidewater_validator::{Action, Input, Machine, Message, Status};

use super::operators::Operators;
use crate::harness::wait_until;

/// After its second declaration, it executes nothing and takes no handover while the flag is set.
struct Late(Box<dyn Machine>, Vec<[u8; 32]>, Arc<AtomicBool>);

impl Machine for Late {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        let Self(honest, declarers, is_late) = self;
        if let Input::Declare(declaration) = &input {
            declarers.push(declaration.sender().0);
        }
        let is_late = is_late.load(SeqCst) && declarers.iter().any(|it| *it != declarers[0]);
        let is_news = matches!(
            input,
            Input::Epochs(_)
                | Input::Message {
                    message: Message::Ordering(_) | Message::CatchUp(_) | Message::Handover(_),
                    ..
                }
        );
        if !(is_late && is_news) {
            honest.handle(now, input, actions);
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
fn a5_a_member_is_not_whole_until_it_has_learned_of_its_change_of_keys() {
    let (mut operators, is_late) = (Operators::found([1; 4]), Arc::new(AtomicBool::new(true)));
    let flag = is_late.clone();
    let machine =
        Box::new(move |honest, _: &_, _| Box::new(Late(honest, Vec::new(), flag.clone())) as _);
    operators.testnet.stop(3);
    operators.testnet.start(3, Hooks { machine, ..Hooks::default() });
    wait_until("it is whole", || operators.testnet.admin(3, "/whole").0 == 200);
    operators.change_keys(3);
    operators.testnet.wait_for_handover(0, 1);
    assert_eq!(operators.testnet.admin(3, "/whole").0, 503, "its operator may drop the old keys");
    is_late.store(false, SeqCst);
    wait_until("it is whole again", || operators.testnet.admin(3, "/whole").0 == 200);
}
