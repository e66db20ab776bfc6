//! Everything that can be on the agenda. Hosts, clients and faults reach each other only this way.

use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use tidewater_protocol::{Receipt, Transfer, ValidatorIndex};
use tidewater_validator::{ClientId, Job, Message, Read};

/// A validator runs on one host, or on two if it equivocates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HostId {
    pub validator: ValidatorIndex,
    pub is_twin: bool,
}

impl HostId {
    pub const fn first(validator: ValidatorIndex) -> Self {
        Self { validator, is_twin: false }
    }

    pub fn copies(validator: ValidatorIndex) -> [Self; 2] {
        [false, true].map(|is_twin| Self { validator, is_twin })
    }

    /// For indexing a list with two items for each validator.
    pub fn index(self) -> usize {
        2 * self.validator.as_usize() + usize::from(self.is_twin)
    }
}

impl fmt::Display for HostId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "v{}{}", self.validator, if self.is_twin { "'" } else { "" })
    }
}

pub enum Event {
    /// Is void unless the host's process is still the one that it was meant for.
    Host {
        host: HostId,
        life: u32,
        task: Task,
    },
    Client(ClientEvent),
    Fault(FaultEvent),
    Patrol,
}

/// Something for a process to do.
pub enum Task {
    Receive { from: ValidatorIndex, message: Rc<Message> },
    Connected(ValidatorIndex),
    Request(Box<Request>),
    Run(Box<Job>),
    Read(Box<Read>),
    SyncVotes,
    SyncLog,
    Execute,
    Keep,
    Wake,
}

pub enum ClientEvent {
    /// The next payment of the workload is due.
    Arrival,
    /// Unless a later attempt has been made, it is time for one.
    Retry(Caller),
    Answer {
        caller: Caller,
        from: ValidatorIndex,
        answer: Answer,
    },
    /// A transfer that has ended is sent once more, by a client that lost its notes.
    Repeat(usize),
}

pub enum FaultEvent {
    Begin(usize),
    End(usize),
    /// Copies every disk for the rollback with this number, whose victims are not known yet.
    Backup(usize),
    /// Ends the last split of a Twins scenario, and begins this one if there is one.
    Split(usize),
    /// An operator starts a validator that stopped by itself.
    Restart(HostId),
}

/// One attempt of one client.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub flight: usize,
    pub attempt: u32,
    pub home: ValidatorIndex,
}

pub struct Request {
    pub caller: Caller,
    pub client: ClientId,
    pub transfer: Transfer,
}

#[derive(Debug)]
pub enum Answer {
    /// Unchecked, and perhaps a lie.
    Receipt(Box<Receipt>),
    Busy(Duration),
    /// This validator cannot help now.
    Elsewhere,
}
