//! Keeps a sound transfer on a stream from getting the "bad signature" of a copy of it.
//!
//! Answers name transfers by id, and an id leaves the signatures out. So of copies that are under way
//! together, "bad signature" is said only to the last, and only if it is true of them all. The others
//! that are badly signed hear "pending", which promises nothing.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use tidewater_protocol::TransferId;
use tidewater_rpc::{Answer, Reason, Subject};

/// Holds no more ids than the stream has transfers in flight.
#[derive(Default)]
pub(crate) struct Copies(HashMap<TransferId, Group>);

#[derive(Default)]
struct Group {
    unanswered: usize,
    may_be_sound: bool,
}

impl Copies {
    pub fn add(&mut self, id: TransferId) {
        self.0.entry(id).or_default().unanswered += 1;
    }

    /// Takes the one answer to a copy that was added.
    pub fn answer(&mut self, answer: &mut Answer) {
        let Subject::Id(id) = answer.subject() else { return };
        let Entry::Occupied(mut entry) = self.0.entry(id) else { return };
        let is_bad = matches!(answer, Answer::Refused(_, it) if it.reason == Reason::BadSignature);
        let group = entry.get_mut();
        group.unanswered -= 1;
        group.may_be_sound |= !is_bad;
        if is_bad && (group.may_be_sound || group.unanswered > 0) {
            *answer = Answer::Pending(id);
        }
        if group.unanswered == 0 {
            entry.remove();
        }
    }
}
