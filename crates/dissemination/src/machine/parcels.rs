//! A busy peer as our client: its parcels get room, and then a check (D18).

use tidewater_protocol::ValidatorIndex;

use super::Dissemination;
use crate::action::Step;
use crate::job::{ParcelFault, ParcelVerdict, Work};
use crate::{Message, Parcel};

impl Dissemination {
    /// Nothing in a parcel is decoded until it has its room and its sender's turn at a worker.
    /// No grant covers its check, so it is declined while our own work queues. Late pushes are no reason:
    /// their authors' uplinks may be full, and then ours is wanted most.
    pub(super) fn on_parcel(&mut self, step: &mut Step, from: ValidatorIndex, parcel: Parcel) {
        let reserved_bytes = parcel.most_counted_bytes().min(self.limits.max_batch_bytes);
        let is_welcome = (1..=self.limits.max_batch_bytes).contains(&parcel.size_bytes())
            && self.writes.has_room()
            // Its first seconds make one that has been away look slow, but its uplink is idle (D16).
            && (!self.limits.is_slow || self.execution.is_catching_up())
            && self.execution.until().is_none()
            && !self.has_accepted_loss
            && self.wait_inside(step.now) <= step.limits.patience()
            && !self.intake.is_banned(step.now, from)
            && self.author.reserve_for_parcel(step, from, &parcel, reserved_bytes);
        if is_welcome {
            let largest_bytes = self.limits.largest_handed_off_bytes();
            step.run(Work::CheckParcel { from, parcel, reserved_bytes, largest_bytes });
        } else {
            step.send(from, Message::Decline(parcel.number));
        }
    }

    pub(super) fn on_parcel_checked(
        &mut self,
        step: &mut Step,
        (from, number): (ValidatorIndex, u64),
        reserved_bytes: u64,
        verdict: ParcelVerdict,
    ) {
        let is_too_heavy = matches!(verdict, Err(ParcelFault::TooHeavy));
        if matches!(verdict, Err(ParcelFault::Invalid)) {
            self.ban(step.now, from);
        }
        // The forwarder's clock may be ahead of ours. It will try elsewhere.
        let latest = self.committee.latest_deadline(step.clocks.ledger);
        let mut transfers = verdict.unwrap_or_default();
        transfers.retain(|pending| pending.id.deadline() <= latest);
        if !self.author.take_parcel(step, (from, reserved_bytes), transfers) || is_too_heavy {
            step.send(from, Message::Decline(number));
        }
    }
}
