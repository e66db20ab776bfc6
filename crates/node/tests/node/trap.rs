//! Holds up the thread that checks peers' batches, as a lack of CPU would.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::RwLock;
use tidewater_dissemination::{self as dissemination, Dissemination};
use tidewater_node::Hooks;
use tidewater_protocol::{Committee, Now, Signature, Signer, Uptime, ValidatorIndex};
use tidewater_validator::{Action, Input, Job, Machine, Message, Status};

use crate::harness::{Testnet, now, request, response_on, wait_until};

/// Holds up whichever thread signs with it, for as long as the test keeps the lock.
#[derive(Default)]
pub struct Trap {
    pub lock: RwLock<()>,
    caught: AtomicUsize,
}

struct Trapped(Arc<dyn Signer>, Arc<Trap>);

impl Signer for Trapped {
    fn index(&self) -> ValidatorIndex {
        self.0.index()
    }

    fn sign_message(&self, message: &[u8]) -> Signature {
        self.1.caught.fetch_add(1, Relaxed);
        drop(self.1.lock.read());
        self.0.sign_message(message)
    }
}

/// While the trap is locked, it has a second machine check each pushed batch with that signer.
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
                message: Message::Dissemination(push @ dissemination::Message::Push(_)),
            } if self.trap.lock.is_locked_exclusive() => {
                let mut wishes = Vec::new();
                self.second.on_message(now, from, push, &mut wishes);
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
    let machine = Box::new(move |honest, committee: &Arc<Committee>, signer: &Arc<dyn Signer>| {
        let signer = Arc::new(Trapped(signer.clone(), trap.clone()));
        let (config, restored) = Default::default();
        let second = Dissemination::new(
            committee.clone(),
            signer,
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
