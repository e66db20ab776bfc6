//! What admission asks of whoever drives it.

use std::time::Duration;

use tidewater_protocol::{Epoch, Transfer, TransferId, Uptime, Verified};
use tidewater_rpc::Answer;
use tidewater_validator::ClientId;

#[cfg(doc)]
use crate::Admission;
use crate::{LookUp, Screen};

/// `C` names the connection on which a transfer came, and on which it is answered.
#[expect(clippy::large_enum_variant, reason = "nearly every action is an answer")]
pub enum Action<C> {
    /// Send a transfer's one answer.
    Answer(C, Answer),
    /// The validator has taken these. Only a client that does not wait for receipts is told.
    Accepted(C, Vec<TransferId>),
    /// After this delay, let the next free worker call [`Admission::next_check`].
    CallWorker(Duration),
    /// Run this at once, and pass the result to [`Admission::on_screened`].
    Screen(Screen<C>),
    /// Run this at the client's expense, where it may wait for the disk, and pass the result to
    /// [`Admission::on_looked_up`].
    LookUp(C, LookUp),
    /// The same at our own expense. Skip it if the last of these is still running.
    LookUpAgain(LookUp),
    /// Have the validator confirm that it is current, and call [`Admission::on_current`]. If it is
    /// known not to be, call [`Admission::on_behind`].
    ConfirmCurrent,
    /// Submit these to the validator, and pass its verdict to [`Admission::on_verdict`].
    Submit {
        /// Names this submission in the validator's answer.
        ticket: u64,
        /// Who sent them.
        client: ClientId,
        /// When they came.
        arrived_at: Uptime,
        /// The epoch by whose rules they were checked.
        checked_in: Epoch,
        /// At least one.
        transfers: Vec<(TransferId, Verified<Transfer>)>,
    },
}
