//! What dissemination asks of the world around it.

use std::time::Duration;

use tidewater_protocol::{
    Batch, BatchDigest, BatchHeader, Bundle, BundleCertificate, Now, Recipients, Transfer, Uptime,
    ValidatorIndex, Verified,
};

use crate::job::Work;
use crate::limits::Limits;
use crate::{Job, Message};

/// Something for the caller to do.
#[derive(Debug)]
pub enum Action {
    /// Send a message. It may be lost.
    Send {
        /// To whom.
        to: Recipients,
        /// What.
        message: Message,
    },
    /// Drop the pushes of this batch of ours that have not left yet (D23).
    Withdraw(BatchHeader),
    /// Run a job on any thread, and pass what it returns to `on_outcome`.
    Run(Job),
    /// Have the signer sign a bundle, and pass its answer to `on_signed`.
    Sign(Bundle),
    /// Write a batch and sync it, then call `on_stored` or `on_store_failed`.
    Store(Batch),
    /// Read a stored batch back, and pass what is found to `on_loaded`.
    Load(BatchDigest),
    /// These batches expired without being committed: reclaim their space.
    Release(Vec<BatchDigest>),
    /// Read these batches and pass those that are there to `on_served`. Their
    /// total size fits one message, and is already paid for out of the serving budget.
    Serve {
        /// Who asked.
        peer: ValidatorIndex,
        /// For what.
        digests: Vec<BatchDigest>,
    },
    /// Stop reading a peer's batch lane, since dropping its batches here is too late.
    Mute {
        /// Who sends too much.
        peer: ValidatorIndex,
        /// For how long.
        time: Duration,
    },
    /// This batch is synced to our disk, and checked unless we are excused. That stays true until
    /// it expires, so ordering may state it (D7).
    Vouch(BatchHeader),
    /// This batch is synced, but was committed first. That still shows how slow we are (L11).
    StoredLate(BatchHeader),
    /// Our bundle is ready to be ordered.
    Certified(Verified<BundleCertificate>),
}

/// What admission may still take from clients, beside what it has not passed on yet (D1).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// For the busiest client. It is negative if more is queued than there is room for.
    pub free_bytes: i64,
    /// How much more there is for a client that has asked for nothing lately.
    pub reserve_bytes: u64,
    /// When a client that finds no room should come back.
    pub retry_after: Duration,
    /// How long a transfer takes to be executed while there is no room to spare. It is zero while
    /// none is under way: an idle validator that refused short deadlines would stop all receipts.
    pub horizon: Duration,
    /// When the next batch is due. A transfer that is passed on sooner only waits for that.
    pub needed_at: Uptime,
}

impl Room {
    /// At least what a transfer counts as, found without decoding it.
    pub fn bytes_for(transfer: &Transfer) -> usize {
        transfer.bytes().len().max(transfer.weight_bound() * Transfer::MIN_BYTES)
    }
}

/// What every part needs while it handles one input.
pub(crate) struct Step<'a> {
    pub now: Uptime,
    /// The same moment on all clocks.
    pub clocks: Now,
    pub limits: Limits,
    pub out: &'a mut Vec<Action>,
}

impl Step<'_> {
    pub fn send(&mut self, peer: ValidatorIndex, message: Message) {
        self.out.push(Action::Send { to: Recipients::One(peer), message });
    }

    pub fn run(&mut self, work: Work) {
        self.out.push(Action::Run(Job(work)));
    }
}
