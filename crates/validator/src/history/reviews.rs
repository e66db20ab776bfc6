//! A validator vouches for its copy, in a peer's turn at maintenance, only after a fresh look at it
//! (W15). The replica does that review, and limits how often.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{Uptime, ValidatorIndex};

use crate::{Action, Event};

/// How long a review counts for an operator who keeps asking, beyond the time that it took. Slower
/// members have to finish theirs meanwhile.
const VALID_FOR: Duration = Duration::from_secs(300);
/// A review may have waited for days in an outage of the archive. It must not count for days more.
const LONGEST_EXTENSION: Duration = Duration::from_secs(3_600);

/// The last review that each peer has asked for.
#[derive(Debug, Default)]
pub(super) struct Reviews(BTreeMap<ValidatorIndex, Review>);

#[derive(Debug)]
struct Review {
    /// By the peer's clock.
    first_attempt: Uptime,
    wanted_at: Uptime,
    /// Set when it has ended.
    valid_until: Option<Uptime>,
}

impl Reviews {
    /// Whether a review has ended that began after the peer's first attempt. If none has been asked
    /// for, this does.
    pub fn is_fresh(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        first_attempt: Uptime,
        actions: &mut Vec<Action>,
    ) -> bool {
        let known = self.0.get(&peer).filter(|it| it.first_attempt == first_attempt);
        if let Some(review) = known.filter(|it| it.valid_until.is_none_or(|end| now < end)) {
            return review.valid_until.is_some();
        }
        self.0.insert(peer, Review { first_attempt, wanted_at: now, valid_until: None });
        actions.push(Action::Report(Event::ReviewWanted(now.0)));
        false
    }

    pub fn on_reviewed(&mut self, now: Uptime, ticket: u64) {
        for review in self.0.values_mut().filter(|it| it.wanted_at.0 <= ticket) {
            let extension = now.since(review.wanted_at).min(LONGEST_EXTENSION);
            review.valid_until.get_or_insert(now + VALID_FOR + extension);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn w15_a_review_that_an_outage_held_up_for_a_day_does_not_count_for_another() {
        let (mut reviews, peer, first) = (Reviews::default(), ValidatorIndex(1), Uptime(1));
        let after_hours = |hours: u64| first + Duration::from_secs(hours * 3_600);
        assert!(!reviews.is_fresh(first, peer, first, &mut Vec::new()));
        reviews.on_reviewed(after_hours(24), first.0);
        assert!(reviews.is_fresh(after_hours(25), peer, first, &mut Vec::new()));
        assert!(!reviews.is_fresh(after_hours(26), peer, first, &mut Vec::new()));
    }
}
