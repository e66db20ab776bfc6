//! How a payment claims its reference, and how long the ledger keeps that claim (E22).
//!
//! A transfer has no field to spare, so the sign of a claim is the fraction of its deadline's second.
//! Plain transfers never claim, whatever their deadline.

use std::time::Duration;

use crate::{Governance, Leg, Parameters, Timestamp, Transfer};

const SECOND_MICROSECONDS: u64 = 1_000_000;
/// A clock of milliseconds never gives this fraction, nor does rounding to the end of a second.
const CLAIMING_MICROSECONDS: u64 = 999_983;
/// A claim outlasts the limit on deadlines by this much. One reading of a statement therefore serves
/// an outbox for this long at least.
const CLAIM_MARGIN: Duration = Duration::from_secs(30);
/// The first version of the protocol that has claims.
const CLAIMS_VERSION: u32 = 2;

impl Timestamp {
    /// The latest deadline up to this time with which a payment claims its reference.
    pub fn claiming(self) -> Self {
        let fraction = self.0 % SECOND_MICROSECONDS;
        let excess = (fraction + SECOND_MICROSECONDS - CLAIMING_MICROSECONDS) % SECOND_MICROSECONDS;
        Self(self.0.saturating_sub(excess))
    }

    /// The latest deadline up to this time with which it does not.
    pub fn not_claiming(self) -> Self {
        Self(self.0 - u64::from(self.is_claiming()))
    }

    fn is_claiming(self) -> bool {
        self.0 % SECOND_MICROSECONDS == CLAIMING_MICROSECONDS
    }
}

impl Transfer {
    /// Whether it is a payment that asks to be rejected if another such has lately paid its reference.
    pub fn claims_reference(&self) -> bool {
        self.deadline().is_claiming() && self.plain_leg().is_none() && self.legs().next().is_some()
    }
}

impl Leg {
    /// Whether no other wallet credits its sender in these legs.
    fn is_source_in(&self, legs: &[Self]) -> bool {
        legs.iter().all(|other| other.to != self.from || other.from == self.from)
    }

    /// Whether its sender is a payer, to whom the reference belongs: the first leg's sender and each
    /// source, or every sender if there is no source. A provider that passes money on is none of these.
    pub fn is_payers_in(&self, legs: &[Self]) -> bool {
        self.from == legs[0].from
            || self.is_source_in(legs)
            || !legs.iter().any(|leg| leg.is_source_in(legs))
    }
}

impl Parameters {
    /// Take any block, and the parameters in force after it. Every claim of a later block holds until
    /// this long after that one at least, even if the parameters change.
    pub fn claim_lifetime(&self) -> Duration {
        self.max_deadline_ahead() + CLAIM_MARGIN
    }
}

impl Governance {
    /// Until when a claim holds that is made in a block of this time, if this version has claims.
    pub fn claim_end(&self, now: Timestamp) -> Option<Timestamp> {
        let configuration = self.configuration();
        let end = now + configuration.parameters.claim_lifetime();
        // Outboxes may still be counting on a limit that has just been lowered (G14).
        (configuration.version >= CLAIMS_VERSION).then(|| end.max(self.lasts_until + CLAIM_MARGIN))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_is_only_ever_moved_back() {
        let times = [5_000_000, 5_999_982, 5_999_983, 5_999_984].map(Timestamp);
        assert_eq!(times.map(|it| it.claiming().0), [4_999_983, 4_999_983, 5_999_983, 5_999_983]);
        let others = times.map(|it| it.not_claiming().0);
        assert_eq!(others, [5_000_000, 5_999_982, 5_999_982, 5_999_984]);
    }
}
