//! The node's threads, and the mailboxes between them.
//!
//! ```text
//! link-*, api ─► core ─► checker   checks batches, and signs them ─┐
//!                 ▲  ├─► verifier  checks blocks and votes        │
//!                 │  ├─► votes     syncs the voting log           │
//!                 │  ├─► log       syncs batches and commits      │
//!                 │  ├─► prepare   reads the next block's batches │
//!                 │  │   └► executor  runs it through the ledger  │
//!                 │  ├─► serve     reads for peers                │
//!                 │  └─► receipts  answers waiting clients        │
//!                 └───────────────────────────────────────────────┘
//! ```

mod core;
mod crew;
mod disk;
mod gathering;
mod inbox;
mod pacer;
mod peers;
mod priority;
mod workers;

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_protocol::{Block, CertifiedResults, Verified};
use tidewater_validator::{Input, Read, VotingRecord, Write};

pub(crate) use self::core::Core;
pub(crate) use self::crew::{Crew, Stop};
pub(crate) use self::disk::{archive, execute, keep, persist_votes, prepare, serve, write_log};
pub(crate) use self::inbox::Arrival;
use self::inbox::{Hold, Inbox};
pub(crate) use self::pacer::Pacer;
pub(crate) use self::peers::{Decoder, connect};
pub(crate) use self::priority::Priority;
use self::workers::Workers;
pub(crate) use self::workers::{work_in_bulk, work_urgently};
use crate::queues::{Closed, Fifo, Mailbox};

/// What waits for each thread. See [`crate::queues`] for why none of it can grow without bound.
#[derive(Default)]
pub(crate) struct Mailboxes {
    pub(crate) core: Mailbox<Inbox>,
    pub(crate) workers: Workers,
    pub(crate) receipts: Fifo<Verified<CertifiedResults>>,
    votes: Fifo<VotingRecord>,
    writes: Fifo<(Write, Hold)>,
    executions: Fifo<Arc<Block>>,
    reads: Fifo<Read>,
    /// Never filled: threads that work by the clock sleep on it, to be woken by a stop.
    rest: Fifo<()>,
}

impl Mailboxes {
    fn tell_core(&self, input: Input, hold: Hold) {
        self.core.put(|inbox| inbox.push(Arrival::Local(input, hold)));
    }

    /// Sleeps, unless the node stops meanwhile.
    fn rest(&self, duration: Duration) -> Result<(), Closed> {
        self.rest.pop_before(Instant::now() + duration).map(drop)
    }

    /// Ends every thread, once it has finished what it is doing.
    fn close(&self) {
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
