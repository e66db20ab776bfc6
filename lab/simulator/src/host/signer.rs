//! A host's signer, on a machine of its own, beside the truth that its mark must tell (S8, S9).

use std::cell::Cell;
use std::time::Duration;

use tidewater_ordering::Reach;
use tidewater_protocol::{Committee, Epoch, Signature, Signer, Timestamp};
use tidewater_validator::{Mark, Unsigned};

/// Within one data centre, and with the time to sign.
const ROUND_TRIP: Duration = Duration::from_micros(500);

/// A loss that a host's operator has accepted (S14).
#[derive(Clone, Copy)]
pub struct Acceptance {
    /// How many losses had been counted then. It holds until there is one more.
    pub losses: u64,
    /// The timestamp of the signer's last vote.
    pub voted_until: Timestamp,
}

#[derive(Default)]
pub struct HostSigner {
    acceptance: Cell<Option<Acceptance>>,
    mark: Cell<Mark>,
    /// The furthest that it has signed. No fault makes the simulator forget it.
    signed: Cell<(Epoch, Reach)>,
}

impl HostSigner {
    pub fn mark(&self) -> Mark {
        self.mark.get()
    }

    /// What a fault does.
    pub fn set_mark(&self, mark: Mark) {
        self.mark.set(mark);
    }

    pub fn acceptance(&self) -> Option<Acceptance> {
        self.acceptance.get()
    }

    /// Leaves a mark that says that nothing was signed. `newest` is the network's committee.
    pub fn accept_loss(&self, newest: &Committee) {
        let losses = newest.configuration().accepted_losses();
        let voted_until = self.mark.take().voted_until();
        self.acceptance.set(Some(Acceptance { losses, voted_until }));
    }

    /// When the answer to a request comes.
    pub fn answers_at(now: Timestamp, unsigned: &Unsigned, sync_us: u64) -> Timestamp {
        let sync_us = if matches!(unsigned, Unsigned::MarkEntry(..)) { sync_us } else { 0 };
        now + ROUND_TRIP + Duration::from_micros(sync_us)
    }

    /// Fails if a mark that replaces a lost one does not cover all that was signed.
    pub fn sign(
        &self,
        unsigned: &Unsigned,
        key: &dyn Signer,
        committee: &Committee,
    ) -> Result<Vec<Signature>, String> {
        let (mut mark, signed) = (self.mark(), self.signed.get());
        let signatures = unsigned.sign(&mut mark, key, committee);
        let is_new = self.mark.replace(mark).loss.is_some() && mark.loss.is_none();
        if is_new && (mark.epoch, mark.reach) < signed {
            return Err(format!("made the new mark {mark:?}, and has signed {signed:?}"));
        }
        self.signed.set(signed.max((mark.epoch, mark.reach)));
        Ok(signatures)
    }
}
