//! Keeps a validator from replaying the log, so that it can only catch up by joining from a snapshot.
//!
//! The two race, and whichever ends first rightly wins. It is the peers that hold the batches back,
//! so the validator itself can be the shipped program.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tidewater_dissemination::Message::Fetch;
use tidewater_protocol::{Now, Uptime};
use tidewater_validator::{Action, Input, Machine, Message, Status};

use crate::{Layout, clock, files};

/// While this is in its [file](Self::file), the validators that run with hooks obey it.
#[derive(Serialize, Deserialize)]
pub struct Embargo {
    /// Whose fetches of batches go unanswered.
    pub on: u16,
    /// When that begins.
    pub from_us: u64,
}

impl Embargo {
    /// Where it is published. Removing the file lifts it.
    pub fn file(layout: &Layout) -> PathBuf {
        layout.folder.join("embargo.json")
    }
}

pub(super) struct Obedient {
    pub machine: Box<dyn Machine>,
    pub embargo_file: PathBuf,
}

impl Machine for Obedient {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        if let Input::Message { from, message: Message::Dissemination(Fetch(_)) } = &input
            && let Ok(Embargo { on, from_us }) = files::read_json(&self.embargo_file)
            && on == from.0
            && from_us <= clock::now_us()
        {
            return;
        }
        self.machine.handle(now, input, actions);
    }

    fn next_wake(&self) -> Uptime {
        self.machine.next_wake()
    }

    fn status(&self) -> Status {
        self.machine.status()
    }
}
