//! Showing a certificate to everyone, so that all of them pass it on and time the leader (L4).
//!
//! It takes f+1 complaints to depose a leader. Under a light load few validators have a
//! certificate waiting, and if they showed it only once it was overdue, every certificate could be
//! kept waiting for twice the patience. So after one complaint they show theirs at once.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{Certificate, Recipients, Timestamp, ValidatorIndex};

use super::Ordering;
use crate::Message;

/// For how long after a complaint certificates are shown at once.
const WARINESS: Duration = Duration::from_secs(5);
/// One liar's complaint is enough to make everyone wary, so all together show one in this time.
const SPACING: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(super) struct Witnessing {
    /// When anyone last said that a certificate was left out.
    pub left_out_at: Option<Timestamp>,
    /// When this validator last had a new certificate of its own.
    offered_at: Timestamp,
    /// When it last showed one.
    shown_at: Timestamp,
    /// When a certificate was last taken from each peer.
    taken_at: BTreeMap<ValidatorIndex, Timestamp>,
}

impl Ordering {
    /// Takes a certificate that a peer has shown, unless it shows too many.
    pub(super) fn witness(&mut self, from: ValidatorIndex, certificate: Certificate) {
        // An honest peer complains more often than this, so one that is passed over comes again.
        let pause = self.timing.config().patience * 3 / 4;
        if self.witnessing.taken_at.get(&from).is_none_or(|&then| self.now.since(then) >= pause) {
            self.witnessing.taken_at.insert(from, self.now);
            self.intake.push_overdue(from, certificate);
        }
    }

    /// A busy author calls no witnesses: the others are busy too, and time their own.
    pub(super) fn call_witnesses(&mut self, certificate: &Certificate) {
        if certificate.statement.author != self.me {
            return;
        }
        let last = std::mem::replace(&mut self.witnessing.offered_at, self.now);
        let is_wary = self.witnessing.left_out_at.is_some_and(|at| self.now.since(at) < WARINESS);
        let spacing = SPACING * self.committee.size() as u32;
        if is_wary
            && self.now.since(last) >= self.timing.patience()
            && self.now.since(self.witnessing.shown_at) >= spacing
        {
            self.witnessing.shown_at = self.now;
            self.send(Recipients::All, Message::Waiting(certificate.clone()));
        }
    }
}
