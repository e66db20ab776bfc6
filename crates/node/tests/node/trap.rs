//! Holds up the thread that checks peers' batches, as a lack of CPU would.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use axum::body::Bytes;
use parking_lot::RwLock;
use tidewater_dissemination::{self as dissemination, Dissemination};
use tidewater_node::Hooks;
use tidewater_protocol::{Committee, Now, Transfer, Uptime, ValidatorIndex};
use tidewater_validator::{Action, Input, Job, Machine, Message, Status};

use crate::harness::{Testnet, now, request, response_on, wait_until};

/// Holds up whichever thread drops its bait, for as long as the test keeps the lock.
#[derive(Default)]
pub struct Trap {
    pub lock: RwLock<()>,
    caught: AtomicUsize,
}

/// The bytes of a badly signed transfer, which the thread that checks it drops.
struct Bait(Vec<u8>, Arc<Trap>);

impl AsRef<[u8]> for Bait {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Bait {
    fn drop(&mut self) {
        if std::thread::current().name() == Some("worker") {
            self.1.caught.fetch_add(1, Relaxed);
            drop(self.1.lock.read());
        }
    }
}

/// While the trap is locked, it has a second machine check a bait in place of each pushed batch.
struct Trapping {
    honest: Box<dyn Machine>,
    second: Dissemination,
    trap: Arc<Trap>,
}

impl Machine for Trapping {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        match input {
            Input::Message {
                from,
                message: Message::Dissemination(dissemination::Message::Push(batch)),
            } if self.trap.lock.is_locked_exclusive() => {
                let mut wishes = Vec::new();
                let mut bytes = batch.transfers().next().unwrap().bytes().to_vec();
                *bytes.last_mut().unwrap() ^= 1;
                let bait =
                    Transfer::parse(Bytes::from_owner(Bait(bytes, self.trap.clone()))).unwrap();
                let parcel = dissemination::Parcel { number: 0, transfers: vec![bait] };
                self.second.on_message(
                    now,
                    from,
                    dissemination::Message::HandOff(parcel),
                    &mut wishes,
                );
                actions.extend(wishes.into_iter().filter_map(|wish| match wish {
                    dissemination::Action::Run(job) => Some(Action::Run(Job::Dissemination(job))),
                    _ => None,
                }));
            }
            input => self.honest.handle(now, input, actions),
        }
    }

    fn next_wake(&self) -> Uptime {
        self.honest.next_wake()
    }

    fn status(&self) -> Status {
        self.honest.status()
    }
}

pub fn trapping(trap: &Arc<Trap>) -> Hooks {
    let trap = trap.clone();
    let machine = Box::new(move |honest, committee: &Arc<Committee>, me: ValidatorIndex| {
        let (config, restored) = Default::default();
        let second = Dissemination::new(
            committee.clone(),
            me,
            config,
            restored,
            now().into(),
            &mut Vec::new(),
        );
        Box::new(Trapping { honest, second, trap: trap.clone() }) as _
    });
    Hooks { machine, ..Hooks::default() }
}

/// Has node 0 push batches until each of these locked traps has caught its node's only checker.
pub fn catch_checkers(testnet: &Testnet, traps: &[Arc<Trap>]) {
    wait_until("the checkers are caught", || {
        let transfer = hex::encode(testnet.transfer().bytes());
        let body = serde_json::json!({ "transfers": [transfer], "wait_ms": 0 }).to_string();
        response_on(request(testnet.configs[0].api.listen, "POST /v1/transfers", "", &body));
        traps.iter().all(|trap| trap.caught.load(Relaxed) > 0)
    });
}
