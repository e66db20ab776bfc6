//! A host's signer, on a machine of its own, beside the truth that its mark must tell (S8, S9).

use std::cell::{Cell, RefCell};
use std::time::Duration;

use tidewater_ordering::{Acceptance, Ending, Reach, RecentVotes};
use tidewater_protocol::{Commit, Committee, Epoch, Epochs, Signature, Signer, Timestamp};
use tidewater_validator::{Mark, Status, Unsigned};

/// Within one data centre, and with the time to sign.
const ROUND_TRIP: Duration = Duration::from_micros(500);

/// A loss that a host's operator has accepted (S14).
struct Accepted {
    /// In which epoch, and how many losses had been counted by then.
    epoch: Epoch,
    losses: u64,
    voted_until: Timestamp,
    /// A validator keeps this in its data folder.
    ending: Option<Ending>,
}

#[derive(Default)]
pub struct HostSigner {
    accepted: RefCell<Option<Accepted>>,
    voted_until: Cell<Timestamp>,
    votes: RefCell<RecentVotes>,
    landmarks: RefCell<Vec<(Epoch, Commit)>>,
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

    /// Its operator's acceptance, unless that has ended (S16).
    pub fn acceptance(&self, epochs: &Epochs) -> Option<Acceptance> {
        let accepted = self.accepted.borrow();
        let Accepted { epoch, losses, voted_until, ending } = accepted.as_ref()?;
        let losses_in = |epoch| Some(epochs.committee(epoch)?.configuration().accepted_losses());
        let has_ended = match *ending {
            Some(Ending::LossBlockOf(epoch)) => losses_in(epoch.next()) > losses_in(epoch),
            ending => ending.is_some(),
        };
        let newest = epochs.newest();
        let is_counted = newest.epoch() > *epoch && losses_in(newest.epoch()) > Some(*losses);
        let landmarks = self.landmarks.borrow().iter().cloned().collect();
        (!has_ended).then_some(Acceptance { voted_until: *voted_until, landmarks, is_counted })
    }

    /// S15.
    pub fn keep(&self, epoch: Epoch, commit: Commit) {
        self.landmarks.borrow_mut().push((epoch, commit));
    }

    /// Takes what its validator has learned of the acceptance.
    pub fn note_ending(&self, status: impl FnOnce() -> Status) {
        let mut accepted = self.accepted.borrow_mut();
        let open = accepted.as_mut().filter(|it| it.ending != Some(Ending::Refutation));
        open.into_iter().zip(std::iter::once_with(status)).for_each(|(accepted, status)| {
            accepted.ending = status.ending_of_acceptance().or(accepted.ending);
        });
    }

    /// Leaves a mark that says that nothing was signed. `newest` is the network's committee.
    pub fn accept_loss(&self, newest: &Committee) {
        let (epoch, losses) = (newest.epoch(), newest.configuration().accepted_losses());
        let voted_until = self.voted_until.get();
        self.mark.take();
        self.accepted.replace(Some(Accepted { epoch, losses, voted_until, ending: None }));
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
        if let (Unsigned::MarkEntry(entry, _), false) = (unsigned, signatures.is_empty())
            && let Some(time) =
                entry.pledge.and_then(|it| self.votes.borrow_mut().time_shown_by(it))
        {
            self.voted_until.update(|it| it.max(time));
        }
        let is_new = self.mark.replace(mark).loss.is_some() && mark.loss.is_none();
        if is_new && (mark.epoch, mark.reach) < signed {
            return Err(format!("made the new mark {mark:?}, and has signed {signed:?}"));
        }
        self.signed.set(signed.max((mark.epoch, mark.reach)));
        Ok(signatures)
    }
}
