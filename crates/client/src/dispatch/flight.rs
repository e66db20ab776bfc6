//! One transfer on its way.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewater_protocol::TransferId;
use tidewater_rpc::{Reason, Refusal};

use super::balancer::Wish;
use super::{Outgoing, Slot};
use crate::Failure;

/// To how many endpoints a transfer goes after its first setbacks (F11). From then on it is f+1.
const FAN_OUTS: [usize; 3] = [1, 2, 8];
/// Liars may serve everything but one transfer, and so keep a good record. So after this many tries,
/// records no longer count.
const TRIES_BY_RECORD: usize = 8;

#[derive(Debug)]
pub(super) struct Flight<W> {
    /// The signed bytes. Every attempt sends exactly these.
    pub bytes: Bytes,
    pub waiter: W,
    /// Further callers who handed in the same transfer, each with its own bytes: an id leaves out
    /// the signature, so theirs may be sound where ours are not.
    pub other_callers: Vec<(Bytes, W)>,
    pub deadline: Instant,
    pub preferred: Slot,
    pub handed_in_at: Instant,
    /// For how long the client had had receipts by then (F16).
    pub served_before: Duration,
    /// When the oldest copy was sent that may still be alive.
    pub first_sent_at: Instant,
    /// The attempt that is watched, and counts against a window. `None` while the transfer waits.
    pub current: Option<Sending>,
    /// Its latest probe, if it has had one since that attempt began.
    pub probe: Option<(Slot, Instant)>,
    /// Where else it has been sent, latest last.
    pub tried: Vec<Slot>,
    /// Whether a copy that we counted on may be alive anywhere but at the current endpoint.
    pub copied: bool,
    /// Whether the caller had it sent to endpoints that we expect nothing of (F3).
    pub has_stray_copy: bool,
    setbacks: usize,
    /// How many endpoints are to have its next attempt.
    fan_out: usize,
    /// Whether it has been moved because its deadline is near (F14).
    pub has_had_last_call: bool,
    /// The endpoints that called it invalid, each with its reason if that is surely its member's.
    pub objections: Vec<(Slot, Option<Reason>)>,
    /// The last word on it, if that was a refusal.
    pub refusal: Option<Refusal>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Sending {
    pub slot: Slot,
    pub serial: u64,
    pub sent_at: Instant,
}

impl<W> Flight<W> {
    pub fn new(
        bytes: Bytes,
        waiter: W,
        deadline: Instant,
        preferred: Slot,
        (now, served_before): (Instant, Duration),
    ) -> Self {
        Self {
            bytes,
            waiter,
            other_callers: Vec::new(),
            deadline,
            preferred,
            handed_in_at: now,
            served_before,
            first_sent_at: now,
            current: None,
            probe: None,
            tried: Vec::new(),
            copied: false,
            has_stray_copy: false,
            setbacks: 0,
            fan_out: 1,
            has_had_last_call: false,
            objections: Vec::new(),
            refusal: None,
        }
    }

    pub fn outgoing(&self, id: TransferId, slot: Slot) -> Outgoing {
        Outgoing { slot, id, bytes: self.bytes.clone() }
    }

    pub fn is_at(&self, slot: Slot) -> bool {
        self.current.is_some_and(|sending| sending.slot == slot)
    }

    /// Whether it may get into the log by another way than the current attempt.
    pub fn may_be_elsewhere(&self) -> bool {
        self.copied || self.has_stray_copy
    }

    pub fn wish(&self) -> Wish {
        match self.copied {
            _ if self.tried.len() == TRIES_BY_RECORD => Wish::Random,
            true => Wish::Proven,
            false => Wish::Any,
        }
    }

    /// An attempt has failed late, while others got through.
    pub fn note_setback(&mut self) {
        self.fan_out = FAN_OUTS.get(self.setbacks).copied().unwrap_or(usize::MAX);
        self.setbacks += 1;
    }

    /// Begins an attempt, and says how many endpoints are to have it.
    pub fn set_out(&mut self, sending: Sending) -> usize {
        if !self.may_be_elsewhere() {
            self.first_sent_at = sending.sent_at;
        }
        (self.current, self.probe, self.refusal) = (Some(sending), None, None);
        std::mem::replace(&mut self.fan_out, 1)
    }

    pub fn note_tried(&mut self, slot: Slot) {
        if self.tried.len() == TRIES_BY_RECORD {
            self.tried.remove(0);
        }
        self.tried.push(slot);
    }

    /// `renumber` changes a slot to its new one, or says that its endpoint is gone. Objections
    /// lapse: they came from another committee, under other rules.
    pub fn renumber(&mut self, renumber: impl Fn(&mut Slot) -> bool) {
        if !renumber(&mut self.preferred) {
            self.preferred = 0;
        }
        if let Some(sending) = &mut self.current {
            assert!(renumber(&mut sending.slot), "attempts at endpoints that are gone have ended");
        }
        self.probe.take_if(|(slot, _)| !renumber(slot));
        self.tried.retain_mut(renumber);
        self.objections.clear();
    }

    pub fn objectors(&self) -> impl Iterator<Item = Slot> {
        self.objections.iter().map(|(slot, _)| *slot)
    }

    /// Reasons count apart, or liars could add theirs to an honest validator's milder one.
    pub fn objections_for(&self, reason: Reason) -> usize {
        self.objections.iter().filter(|(_, given)| *given == Some(reason)).count()
    }

    /// "Invalid" is passed on only when enough have said it: the word of one
    /// liar must not make a caller give up on a transfer that may have been paid.
    pub fn failure(&self, enough_objections: usize) -> Failure {
        let is_credible = |refusal: &Refusal| {
            refusal.reason.is_about_timing()
                || self.objections_for(refusal.reason) >= enough_objections
        };
        self.refusal.filter(is_credible).map_or(Failure::Unanswered, Failure::Refused)
    }
}
