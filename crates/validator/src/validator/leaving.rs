//! A validator's last moments, once it knows that its epoch has ended (H2).
//!
//! It signs nothing more, and sends only its share of the handover, which peers may still lack. It
//! finishes writing its commits, so that no executed block is missing from the disk, and then writes
//! the handovers.

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{CertifiedHandover, Handover, Member, Uptime, ValidatorIndex};

use super::Validator;
use super::lagging::NEED_OUTLASTS_EPOCH;
use crate::handover::Departure;
use crate::{Action, Carryover, Event, Input, Refusal, Unsigned};

/// A client that is refused during a handover should try again after about the time of two syncs
/// and of starting the next validator.
pub(super) const HANDING_OVER: Refusal = Refusal::Busy { retry_after: Duration::from_millis(100) };

impl Validator {
    /// Takes the verified handovers that follow our epoch, if there are any.
    pub(super) fn depart(&mut self, now: Uptime, handovers: &[Arc<CertifiedHandover>]) {
        if !handovers.is_empty() {
            self.departure = Some(Departure::new(now, handovers.to_vec()));
            self.wholeness.turn.end_epoch();
        }
    }

    pub(super) fn on_input_while_leaving(
        &mut self,
        now: Uptime,
        input: Input,
        actions: &mut Vec<Action>,
    ) {
        match input {
            Input::Submit { ticket, .. } => {
                let verdict = Err(HANDING_OVER);
                actions.push(Action::Report(Event::Admission { ticket, verdict }));
            }
            Input::Signed(it @ Unsigned::Handover(_), own) => self.on_signed(it, own, actions),
            Input::Stop => self.is_stopping = true,
            Input::Refill(blocks_left) => self.wholeness.on_refill(blocks_left),
            Input::Reviewed(ticket) => self.wholeness.on_reviewed(now, ticket),
            Input::Written(written) => {
                self.chain.on_written(now, &written);
                if written.synced {
                    // Only so that the next validator knows of them. The shares stay unsent.
                    self.dissemination.on_stored(self.now, &written.batches, &mut Vec::new());
                }
                if self.departure.as_mut().is_some_and(|it| it.on_written(now, &written)) {
                    actions.push(Action::EnterEpoch(Box::new(self.carryover())));
                }
            }
            _ => {}
        }
        // A full disk can keep us here for long, and then we must not claim to be up to date.
        self.review_readiness(now, actions);
    }

    pub(super) fn leave(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        let Some(departure) = &mut self.departure else { return };
        self.handover.repeat(now, actions);
        self.chain.release();
        self.chain.write(now, actions);
        if self.chain.is_synced() {
            departure.advance(now, actions);
        }
    }

    pub(super) fn next_wake_while_leaving(&self, departure: &Departure) -> Uptime {
        let disk =
            if self.chain.is_synced() { departure.next_wake() } else { self.chain.next_wake() };
        disk.min(self.vitals.next_wake()).min(self.handover.next_wake())
    }

    fn carryover(&self) -> Carryover {
        Carryover {
            transfers: self.dissemination.unfinished(),
            batches: self.dissemination.unexecuted_batches(),
            blocks: self.chain.unexecuted().cloned().collect(),
            controller: Some(self.dissemination.controller()),
            vitals: self.vitals.clone(),
            refill_blocks: self.wholeness.refill_blocks(),
            turn: self.wholeness.turn.clone(),
            is_stopping: self.is_stopping,
            drawn: self.history_server.allowance.drawn(&self.committee),
            least_lag: self.joiner.least_lag,
            needed_until: self.joiner.is_needed.then(|| self.now.uptime + NEED_OUTLASTS_EPOCH),
            deposed_at: self.ordering.iter().flat_map(|it| it.deposed_at()).collect(),
            incumbent: self.incumbent(),
        }
    }

    /// S13: who would have proposed next, if this process has never stopped since before the epoch's
    /// end. Newcomers do not know that, so those who stay must be a quorum.
    fn incumbent(&self) -> Option<ValidatorIndex> {
        let [only] = self.departure.as_ref()?.handovers() else { return None };
        let Handover { last, configuration: next, .. } = &only.statement;
        self.ordering.as_ref()?.rejoined_at().filter(|&height| height <= last.height)?;
        let seat_of =
            |member: &Member| next.validators.iter().position(|it| it.name == member.name);
        let members = &self.committee.configuration().validators;
        let leader = &members[self.chain.vote_for(last.block)?.next_proposer.as_usize()];
        let have_quorum = members.iter().filter_map(seat_of).count() >= next.quorum();
        seat_of(leader).filter(|_| have_quorum).map(|seat| ValidatorIndex(seat as u16))
    }
}
