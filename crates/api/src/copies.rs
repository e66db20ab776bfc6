//! Keeps a sound transfer on a stream from getting the refusal of a badly signed copy of it.
//!
//! Answers name transfers by id, and an id leaves the signatures out. So of copies that are under way
//! together, a bad or missing signature is named only to the last, and only if they all have one. The
//! others that are badly signed hear "behind", which promises nothing.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use tidewater_protocol::TransferId;
use tidewater_rpc::{Answer, Subject};

/// The map is not made smaller than for this many ids.
const KEPT_PLACES: usize = 16;

/// Holds no more ids than the stream has transfers in flight.
#[derive(Default)]
pub(crate) struct Copies(HashMap<TransferId, Group>);

#[derive(Default)]
struct Group {
    unanswered: usize,
    may_be_sound: bool,
}

impl Copies {
    /// The most for each id, in a map that is a quarter full.
    pub const BYTES_EACH: usize = 256;

    pub fn add(&mut self, id: TransferId) {
        self.0.entry(id).or_default().unanswered += 1;
    }

    /// Takes the one answer to a copy that was added.
    pub fn answer(&mut self, answer: &mut Answer) {
        let Subject::Id(id) = answer.subject() else { return };
        let Entry::Occupied(mut entry) = self.0.entry(id) else { return };
        let is_bad = matches!(answer, Answer::Refused(_, it) if it.reason.is_about_signatures());
        let group = entry.get_mut();
        group.unanswered -= 1;
        group.may_be_sound |= !is_bad;
        if is_bad && (group.may_be_sound || group.unanswered > 0) {
            *answer = Answer::Behind(id);
        }
        if group.unanswered == 0 {
            entry.remove();
        }
        // A client's streams share one quota, and must not each keep room for all of it.
        let needed = self.0.len().max(KEPT_PLACES);
        if self.0.capacity() > 4 * needed {
            self.0.shrink_to(needed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_gives_back_the_memory_of_a_burst() {
        let ids = (0..=u8::MAX).flat_map(|one| (0..40).map(move |other| [one, other].repeat(16)));
        let ids: Vec<_> = ids.map(|it| TransferId(it.try_into().unwrap())).collect();
        let mut copies = Copies::default();
        ids.iter().for_each(|id| copies.add(*id));
        for id in ids {
            copies.answer(&mut Answer::Pending(id));
            let bytes = copies.0.capacity() * (size_of::<(TransferId, Group)>() + 1) * 8 / 7;
            assert!(bytes <= Copies::BYTES_EACH * copies.0.len().max(KEPT_PLACES));
        }
    }
}
