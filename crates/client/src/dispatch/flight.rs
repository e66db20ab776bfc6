//! One transfer on its way.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewater_rpc::{Reason, Refusal};

use super::Slot;
use crate::Failure;

/// How many of the endpoints last tried a transfer avoids.
const REMEMBERED_ENDPOINTS: usize = 8;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Debug)]
pub(super) struct Flight<W> {
    /// The signed bytes. Every attempt sends exactly these.
    pub bytes: Bytes,
    pub waiter: W,
    /// Further callers who handed in the same transfer, each with its own bytes: an id leaves out
    /// the signature, so theirs may be sound where ours are not.
    pub fellows: Vec<(Bytes, W)>,
    pub deadline: Instant,
    pub first_sent_at: Instant,
    /// `None` while the transfer waits for its next turn.
    pub current: Option<Sending>,
    /// Where it was sent before the current attempt, latest last.
    pub tried: Vec<Slot>,
    /// Whether an earlier attempt may still be alive somewhere.
    pub copied: bool,
    /// Whether its latest attempt was paid for out of the spare allowance.
    pub is_spare: bool,
    delays: u32,
    /// Where it went first, if it left there as a probe. That endpoint is to
    /// blame if it settles while the endpoint still shows no sign of life.
    pub probed_from: Option<Slot>,
    /// Whether the current attempt is a probe.
    pub is_probe: bool,
    /// The endpoints that called it invalid, each with its reason.
    pub objections: Vec<(Slot, Reason)>,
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
    pub fn new(bytes: Bytes, waiter: W, deadline: Instant, now: Instant) -> Self {
        Self {
            bytes,
            waiter,
            fellows: Vec::new(),
            deadline,
            first_sent_at: now,
            current: None,
            tried: Vec::new(),
            copied: false,
            is_spare: false,
            delays: 0,
            probed_from: None,
            is_probe: false,
            objections: Vec::new(),
            refusal: None,
        }
    }

    pub fn is_at(&self, slot: Slot) -> bool {
        self.current.is_some_and(|sending| sending.slot == slot)
    }

    /// Stops counting on the current attempt.
    pub fn leave(&mut self) {
        self.is_probe = false;
        if let Some(sending) = self.current.take() {
            if self.tried.len() == REMEMBERED_ENDPOINTS {
                self.tried.remove(0);
            }
            self.tried.push(sending.slot);
        }
    }

    /// Stops counting on the current attempt, although it may yet succeed.
    pub fn abandon(&mut self) {
        self.leave();
        self.copied = true;
    }

    /// How long to wait this time: twice as long as the last.
    pub fn back_off(&mut self, longest: Duration) -> Duration {
        let delay = FIRST_RETRY_DELAY * (1 << self.delays);
        self.delays += u32::from(delay < longest);
        delay.min(longest)
    }

    /// The last word on it, if that was that a validator had no room.
    pub fn lack_of_room(&self) -> Option<Refusal> {
        self.refusal.filter(|refusal| matches!(refusal.reason, Reason::Busy | Reason::OverLimit))
    }

    /// The endpoints to stay away from.
    pub fn avoided(&self) -> Vec<Slot> {
        self.tried.iter().copied().chain(self.objectors()).collect()
    }

    pub fn objectors(&self) -> impl Iterator<Item = Slot> {
        self.objections.iter().map(|(slot, _)| *slot)
    }

    /// Reasons count apart, or liars could add theirs to an honest validator's milder one.
    pub fn objections_for(&self, reason: Reason) -> usize {
        self.objections.iter().filter(|(_, given)| *given == reason).count()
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
