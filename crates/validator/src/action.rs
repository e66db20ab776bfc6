//! Everything that a validator can ask of the world around it.

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    BatchHeader, Block, BlockResults, CertifiedResults, Height, Recipients, Uptime, ValidatorIndex,
    Verified,
};

use crate::{
    Assignment, Carryover, Cover, Evidence, Job, Message, Read, Readiness, Room, Unsigned,
    VotingRecord, Write,
};

/// One thing to do. Only a `Send` may be dropped; the validator itself bounds
/// how many of the others are outstanding.
#[derive(Debug)]
pub enum Action {
    /// Send a message.
    Send {
        /// To whom.
        to: Recipients,
        /// What.
        message: Message,
    },
    /// Run a job on any thread.
    Run(Job),
    /// Append to the voting log, and sync.
    Persist(VotingRecord),
    /// Ask the signer. Each is answered, and those of one kind in their order.
    Sign(Unsigned),
    /// Append to the main log, and sync.
    Write(Write),
    /// Read from the main log.
    Read(Read),
    /// Execute a block, all of whose batches are on the disk.
    Execute(Assignment),
    /// Tell clients and operators.
    Report(Event),
    /// Stop, open the disk again and start a new validator from it: it now holds
    /// a peer's checkpoint. Whatever is in flight may be dropped, as in a crash.
    Restart,
    /// Stop for good: a quorum has signed another log than ours, at this height or below.
    Forked(Height),
    /// A handover is synced, and this validator does nothing more. Drop the work that it has asked
    /// for and the answers to it, and start a new one in the newest epoch, with this carryover.
    EnterEpoch(Box<Carryover>),
}

impl Action {
    pub(crate) fn send(to: Recipients, message: impl Into<Message>) -> Self {
        Self::Send { to, message: message.into() }
    }

    pub(crate) fn send_to(peer: ValidatorIndex, message: impl Into<Message>) -> Self {
        Self::send(Recipients::One(peer), message)
    }
}

/// Something that clients or operators wait for.
#[derive(Clone, Debug)]
pub enum Event {
    /// The answer to an [`Input::Submit`](crate::Input). Being taken is not an ack.
    Admission {
        /// Which submission.
        ticket: u64,
        /// For all of its transfers.
        verdict: Result<(), Refusal>,
    },
    /// What admission may take from clients has changed (D1), or why it would be refused here.
    Room(Room, Option<Refusal>),
    /// A leader proposed a sound block.
    Proposed(Arc<Block>),
    /// A block is final in its epoch. If it lies beyond the epoch's last, it never enters the log.
    Committed(Arc<Block>),
    /// An executed block's receipts can be handed out.
    ResultsCertified(Verified<CertifiedResults>),
    /// The same for a block that lies under a handover or a seal, and gets no signatures (H8).
    ResultsAnchored(BlockResults),
    /// The validator's readiness changed.
    Readiness(Readiness),
    /// All that had been acked anywhere by this time, on its own clock, is executed here (C9).
    Current(Uptime),
    /// Others have executed all that had been acked by some time, and this validator has not (C9).
    Covered(Box<Cover>),
    /// A peer's turn at maintenance waits for a review of history (W15). The numbers rise.
    ReviewWanted(u64),
    /// A peer sends too much, and its batch lane is not to be read for this long.
    Flood(ValidatorIndex, Duration),
    /// This batch of ours is committed and old, so its pushes that have not left are dropped (D23).
    Stale(BatchHeader),
    /// A validator was caught in a lie that anyone can check.
    Evidence(Box<Evidence>),
}

/// Why a sound transfer was not taken. Another validator, or a later try, may take it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// It cannot be taken just now.
    Busy {
        /// When there may be.
        retry_after: Duration,
    },
    /// This validator is not up to date.
    Behind,
    /// This validator cannot store it.
    DiskFull,
}
