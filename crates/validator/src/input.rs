//! Everything that can happen to a validator.

use tidewater_protocol::{
    BatchHeader, Epoch, Epochs, NextQuorum, Seal, Signature, Transfer, TransferId, Uptime,
    ValidatorIndex, Verified,
};

use crate::{
    ClientId, Contact, Execution, JobOutcome, Loaded, Message, Missing, Unsigned, Written,
};

/// One thing that happened.
#[derive(Debug)]
pub enum Input {
    /// A client offers transfers. It is answered by one [`Event::Admission`](crate::Event).
    Submit {
        /// Repeated in the answer.
        ticket: u64,
        /// Whose turn they use.
        client: ClientId,
        /// When they came.
        arrived_at: Uptime,
        /// The epoch by whose rules they were checked. It may have ended since.
        checked_in: Epoch,
        /// Admission has taken room for them, and has checked them.
        transfers: Vec<(TransferId, Verified<Transfer>)>,
    },
    /// A message arrived.
    Message {
        /// Who sent it, as proven by the link. It is in our epoch. An index beyond the committee
        /// is a guest's: a newcomer or a leaver, which may only ask for things.
        from: ValidatorIndex,
        /// What it says, which may be a lie.
        message: Message,
    },
    /// A long push has begun to arrive. If the rest does too, that is a [`Self::Message`].
    Arriving {
        /// Who is sending it.
        from: ValidatorIndex,
        /// What it begins with.
        header: BatchHeader,
    },
    /// A link came up, or the peer came into our epoch, so what was sent before may have been lost.
    Connected(ValidatorIndex),
    /// Handovers have been verified, which may lead beyond our epoch.
    Epochs(Epochs),
    /// Our own signed declaration that we are ready for a pending change, to be put in the log.
    Declare(Transfer),
    /// Somebody waits for an [`Event::Current`](crate::Event) as of now, or later.
    ConfirmCurrent,
    /// A reader waits for [`Status::witnessed_until`](crate::Status::witnessed_until) to rise (H11).
    FindWitnesses,
    /// The operator wants to stop this validator, and asks for a turn at maintenance (C10).
    /// Those who stay must also be enough for the next committee.
    TurnWanted(Box<NextQuorum>),
    /// The process has been told to stop, and waits for [`Status::may_stop`](crate::Status::may_stop) (C12).
    Stop,
    /// A job finished.
    Done(JobOutcome),
    /// The voting records up to this sequence number are synced.
    Persisted(u64),
    /// The signer's answer: a signature for each statement, or none if it refuses or is away.
    Signed(Unsigned, Vec<Signature>),
    /// The signer has come or gone, or its mark has changed. Said before the answers that follow.
    Signer(Box<Contact>),
    /// Some writes finished.
    Written(Written),
    /// A read finished.
    Loaded(Loaded),
    /// An execution finished.
    Execution(Execution),
    /// The cut with this seal is synced.
    Cut(Seal),
    /// Something on the disk needs repair.
    Missing(Missing),
    /// So many old blocks must still be fetched or checked. Said at the start, and on each change.
    Refill(u64),
    /// A review has ended that began after the [`Event::ReviewWanted`](crate::Event) with this
    /// number. [`Self::Refill`] has said what it found.
    Reviewed(u64),
    /// Another start would get further than execution has: a checkpoint or chunks have been fetched.
    Restartable,
    /// The share of its window that the disk's free space allows, if the write log cannot be trimmed
    /// (C13). It is said again and again while it is below one.
    Headroom(f64),
    /// The time given by [`Machine::next_wake`](crate::Machine::next_wake) has come.
    Tick,
}
