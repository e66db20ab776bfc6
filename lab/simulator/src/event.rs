//! Everything that can be on the agenda. Hosts, clients and faults reach each other only this way.

use std::fmt;

use tidewater_admission::Checked;
use tidewater_client::dispatch::CheckResult;
use tidewater_protocol::{
    BlockResults, CertifiedResults, Epoch, Epochs, Receipt, Transfer, ValidatorIndex, Verified,
};
use tidewater_rpc::Refusal;
use tidewater_validator::{ClientId, Input, Job, Read, Unsigned};

use crate::surroundings::Frame;

/// A validator runs on one host, or on two if it equivocates. It is named by its
/// [number](crate::roster).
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
    Receive(Frame),
    /// An input for the core of this epoch.
    Tell(Epoch, Box<Input>),
    /// The link to a peer has come up, and it has said which handovers it has.
    Link(ValidatorIndex, Box<Epochs>),
    Request(Box<Request>),
    /// Admission wants a worker to check signatures.
    CallWorker,
    Checked(Box<Checked<Caller>>),
    HandOutReceipts(Box<(BlockResults, Option<Verified<CertifiedResults>>)>),
    Run(Epoch, Box<Job>),
    Read(Epoch, Box<Read>),
    /// A thread has written, and waits for the disk before this.
    AwaitDisk(Box<Task>),
    SyncVotes,
    /// The signer's answer is due.
    Sign(Epoch, Box<Unsigned>),
    SyncLog,
    /// The log's thread may begin its next sync.
    LogRested,
    Execute,
    Keep,
    Wake,
    /// The cores work for a step.
    Step,
}

impl Task {
    /// Whether no thread has spent time on it yet when it comes off the agenda.
    pub fn comes_from_outside(&self) -> bool {
        use Task::*;
        matches!(self, Receive(_) | Tell(..) | Request(_) | CallWorker | Wake)
    }
}

pub enum ClientEvent {
    /// The next payment of the workload is due.
    Arrival,
    /// Unless a later attempt has been made, it is time for one.
    Retry(Caller),
    /// Validators have called its deadline passed, so the caller looks whether the ledger has jumped.
    Poll(Caller),
    Answer {
        caller: Caller,
        from: ValidatorIndex,
        answer: Answer,
    },
    /// The SDK beside this validator looks at its clock.
    Tick(ValidatorIndex),
    /// An SDK's call for a validator's status has ended.
    Status {
        home: ValidatorIndex,
        of: ValidatorIndex,
        checked: CheckResult,
    },
    /// A transfer that has ended is sent once more, by a client that lost its notes.
    Repeat(usize),
}

pub enum FaultEvent {
    Begin(usize),
    End(usize),
    /// From now on the fault with this number waits for a step of a handover.
    Arm(usize),
    /// That step has come.
    Spring(usize),
    /// The fault with this number begins if every member is whole.
    Turn(usize),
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
    /// For the SDK, the number of the stream.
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
    Refused(Refusal),
    /// The validator no longer waits for the transfer.
    Pending,
}
