//! What runs in place of the state machine, in an epoch whose version this build lacks (H7).
//!
//! The process stays up for its links: it may be the only one that holds the handover (H9).

use tidewater_protocol::{Committee, Epoch, Timestamp};
use tidewater_validator::{Action, Event, Input, Machine, Refusal, Status};

/// Refuses transfers, and does nothing else.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "epoch {epoch} uses protocol version {version}, and this build supports versions up to \
     {supported}. Install a release that supports version {version}, and start it on the same \
     data folder, which is unharmed"
)]
pub(crate) struct TooOld {
    epoch: Epoch,
    version: u32,
    supported: u32,
}

impl TooOld {
    /// Unless the committee's version is among those up to `supported`.
    pub(crate) fn for_epoch(committee: &Committee, supported: u32) -> Option<Self> {
        let (epoch, version) = (committee.epoch(), committee.configuration().version);
        (version > supported).then_some(Self { epoch, version, supported })
    }
}

impl Machine for TooOld {
    fn handle(&mut self, _: Timestamp, input: Input, actions: &mut Vec<Action>) {
        if let Input::Submit { ticket, transfers, .. } = input {
            let verdicts = vec![Err(Refusal::Behind); transfers.len()];
            actions.push(Action::Report(Event::Admission { ticket, verdicts }));
        }
    }

    fn next_wake(&self) -> Timestamp {
        Timestamp::NEVER
    }

    fn status(&self) -> Status {
        Status::default()
    }
}
