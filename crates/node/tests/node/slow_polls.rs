//! A quorum that needs a slow voter takes long over each poll of C9.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_node::Hooks;
use tidewater_protocol::{Now, Uptime};
use tidewater_validator::{Action, Input, Machine, Message, ReadIndexMessage, Status};

use crate::harness::{Testnet, get, payer, wait_until};

/// Longer than a reader waits while polls are quick.
const DELAY: Duration = Duration::from_millis(2_100);

struct LateReplies {
    honest: Box<dyn Machine>,
    held: VecDeque<(Uptime, Input)>,
}

impl Machine for LateReplies {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        while let Some((_, reply)) = self.held.pop_front_if(|(due, _)| *due <= now.uptime) {
            self.honest.handle(now, reply, actions);
        }
        match input {
            Input::Message { message: Message::ReadIndex(ReadIndexMessage::Reply(..)), .. } => {
                self.held.push_back((now.uptime + DELAY, input));
            }
            _ => self.honest.handle(now, input, actions),
        }
    }

    fn next_wake(&self) -> Uptime {
        self.honest.next_wake().min(self.held.front().map_or(Uptime::NEVER, |&(due, _)| due))
    }

    fn status(&self) -> Status {
        self.honest.status()
    }
}

#[test]
fn c9_a_latest_balance_is_given_although_every_poll_takes_over_two_seconds() {
    let mut testnet = Testnet::write(4);
    let machine =
        Box::new(|honest, _: &_, _| Box::new(LateReplies { honest, held: VecDeque::new() }) as _);
    testnet.start(3, Hooks { machine, ..Hooks::default() });
    testnet.start_the_rest();
    let path = format!("/v1/wallets/{}/USD/balance", payer().id());
    wait_until("it answers", || get(testnet.configs[3].api.listen, &path).0 == 200);
}
