//! What runs in place of the state machine, in an epoch whose version this build lacks (H7).
//!
//! The process stays up for its links: it may be the only one that holds the handover (H9).

use tidewater_protocol::{Committee, Epoch, NEWEST_VERSION, Now, Uptime};
use tidewater_validator::{Action, Event, Input, Machine, Refusal, Status, Validator};

/// Refuses transfers, and does nothing else.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum TooOld {
    #[error(
        "epoch {epoch} uses protocol version {version}, and this build supports versions up to \
         {supported}. Install a release that supports version {version}, and start it on the same \
         data folder, which is unharmed"
    )]
    Build { epoch: Epoch, version: u32, supported: u32 },
    #[error(
        "epoch {0} uses protocol version {1}, in which this build only reads. Run the former release \
         until the network has handed over to version {NEWEST_VERSION}: see docs/compatibility.md"
    )]
    Network(Epoch, u32),
}

impl TooOld {
    /// Unless the committee's version is among those from this build's up to `supported`.
    pub(crate) fn for_epoch(committee: &Committee, supported: u32) -> Option<Self> {
        let (epoch, version) = (committee.epoch(), committee.configuration().version);
        if committee.configuration().is_former() {
            return Some(Self::Network(epoch, version));
        }
        (!committee.configuration().is_supported_by(supported)).then_some(Self::Build {
            epoch,
            version,
            supported,
        })
    }
}

impl Machine for TooOld {
    fn handle(&mut self, _: Now, input: Input, actions: &mut Vec<Action>) {
        if let Input::Submit { ticket, .. } = input {
            let verdict = Err(Refusal::Behind);
            actions.push(Action::Report(Event::Admission { ticket, verdict }));
        }
    }

    fn next_wake(&self) -> Uptime {
        Uptime::NEVER
    }

    fn status(&self) -> Status {
        Status::default()
    }
}

/// A follower that neither hears nor tells its peers anything, for an epoch of a former version. It executes
/// its own log, so that clients can read it with `--alone`, and enters the next epoch when a greeting brings that.
pub(crate) struct Mute(pub Validator);

impl Machine for Mute {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        if !matches!(input, Input::Message { .. }) {
            self.0.handle(now, input, actions);
            actions.retain(|action| !matches!(action, Action::Send { .. }));
        }
    }

    fn next_wake(&self) -> Uptime {
        self.0.next_wake()
    }

    fn status(&self) -> Status {
        self.0.status()
    }
}
