//! One mailbox for each kind of thread.

mod inbox;
mod reads;
mod workers;

use std::time::{Duration, Instant};

use tidewater_protocol::{BlockResults, CertifiedResults, Epoch, Verified};
use tidewater_validator::{Assignment, Input, VotingRecord, Write};

use self::inbox::Inbox;
pub(crate) use self::inbox::{Arrival, Hold};
pub(crate) use self::reads::{Allowance, Line, Reads};
pub(crate) use self::workers::Task;
use self::workers::Workers;
use crate::queues::{Closed, Fifo, Mailbox};

/// What waits for each thread. See [`crate::queues`] for why none of it can grow without bound.
pub(crate) struct Mailboxes {
    pub(crate) core: Mailbox<Inbox>,
    pub(crate) workers: Workers,
    /// Blocks whose receipts can be given, with their signatures unless they are anchored.
    pub(crate) receipts: Fifo<(BlockResults, Option<Verified<CertifiedResults>>)>,
    pub(crate) votes: Fifo<VotingRecord>,
    pub(crate) writes: Fifo<(Write, Hold)>,
    pub(crate) executions: Fifo<(Epoch, Assignment)>,
    pub(crate) reads: Mailbox<Reads>,
    /// What a message must end with, to reach the core.
    pub(crate) chain_tag: parking_lot::RwLock<crate::peers::chain_tag::ChainTag>,
    /// Never filled: threads that work by the clock sleep on it, to be woken by a stop.
    rest: Fifo<()>,
}

impl Mailboxes {
    pub(crate) fn new(cores: f64) -> Self {
        Self {
            core: Mailbox::default(),
            workers: Workers::new(cores),
            receipts: Fifo::default(),
            votes: Fifo::default(),
            writes: Fifo::default(),
            executions: Fifo::default(),
            reads: Mailbox::default(),
            chain_tag: Default::default(),
            rest: Fifo::default(),
        }
    }

    pub(crate) fn tell_core(&self, input: Input) {
        self.core.put(|inbox| inbox.push(Arrival::Local(input)));
    }

    /// For what only the validator of `epoch` may hear.
    pub(crate) fn answer_core(&self, epoch: Epoch, input: Input, hold: Hold) {
        self.core.put(|inbox| inbox.push(Arrival::Answer(epoch, input, hold)));
    }

    /// Wakes the core for what was put down quietly, if it has not looked since.
    pub(crate) fn wake_core(&self) {
        self.core.put_quietly(|inbox| inbox.has_unseen());
    }

    /// Sleeps, unless the node stops meanwhile.
    pub(crate) fn rest(&self, duration: Duration) -> Result<(), Closed> {
        self.rest.pop_before(Instant::now() + duration).map(drop)
    }

    /// Ends every thread, once it has finished what it is doing.
    pub(crate) fn close(&self) {
        self.core.close();
        self.workers.close();
        self.receipts.close();
        self.votes.close();
        self.writes.close();
        self.executions.close();
        self.reads.close();
        self.rest.close();
    }
}
