//! How a payment claims its reference, and how long the ledger keeps that claim (E22).
//!
//! A transfer has no field to spare, so the sign of a claim is the fraction of its deadline's second.
//! That fraction also counts the payers, to whom the reference belongs. They are the first signers.
//! Plain transfers never claim so, whatever their deadline, and nor do the layouts that came with [books](crate::BookClaim).

use std::ops::Deref;
use std::time::Duration;

use crate::{
    Action, Configuration, Governance, Leg, Parameters, Signatory, Timestamp, Transfer, WalletId,
};

/// A clock of milliseconds never gives this fraction, nor does rounding to the end of a second.
const CLAIMING_MICROSECONDS: u64 = 999_983;
/// A claim outlasts the limit on deadlines by this much. One reading of a statement therefore serves
/// an outbox for this long at least.
const CLAIM_MARGIN: Duration = Duration::from_secs(30);

impl Timestamp {
    /// The latest deadline up to this time with which a payment claims its reference for its first
    /// `payers` signers. With 0 it names none.
    pub fn claiming(self, payers: usize) -> Self {
        let (fraction, sign) = (self.0 % Self::SECOND, CLAIMING_MICROSECONDS + payers as u64);
        Self(self.0.saturating_sub((fraction + Self::SECOND - sign) % Self::SECOND))
    }

    /// The latest deadline up to this time with which it claims nothing.
    pub fn not_claiming(self) -> Self {
        Self(self.0 - self.payer_count().map_or(0, |count| count as u64 + 1))
    }

    /// How many payers a payment with this deadline names, if it is a deadline that claims.
    pub fn payer_count(self) -> Option<usize> {
        let count = (self.0 % Self::SECOND).checked_sub(CLAIMING_MICROSECONDS)?;
        usize::try_from(count).ok().filter(|&count| count <= Action::MAX_LEGS)
    }
}

impl<B: Deref<Target = [u8]>> Transfer<B> {
    /// Whether it is a payment that asks to be rejected if another such has lately paid its reference.
    pub fn claims_reference(&self) -> bool {
        let is_debited = |wallet| self.legs().any(|leg| leg.from == wallet);
        self.deadline().payer_count().is_some_and(|count| {
            let named = self.signers().take(count).filter(|signer| is_debited(signer.wallet));
            self.plain_leg().is_none()
                && !self.needs_books()
                && self.spends()
                && named.count() == count
        })
    }

    /// Whether an outbox takes it as this wallet's payment of the reference: it debits the wallet,
    /// and does not name only others as its payers.
    pub fn is_paid_by(&self, wallet: WalletId) -> bool {
        match self.deadline().payer_count() {
            Some(count @ 1..) if self.claims_reference() => {
                self.signers().take(count).any(|signer| signer.wallet == wallet)
            }
            _ => self.spends() && self.legs().any(|leg| leg.from == wallet),
        }
    }
}

impl Leg {
    /// Whether no other wallet credits its sender in these legs.
    fn is_source_in(&self, legs: &[Self]) -> bool {
        legs.iter().all(|other| other.to != self.from || other.from == self.from)
    }

    /// Whether its sender is a payer of a claim that names none: the first leg's sender and each
    /// source, or every sender if there is no source. This guess can miss a customer that exchanges.
    pub fn is_guessed_payers_in(&self, legs: &[Self]) -> bool {
        self.from == legs[0].from
            || self.is_source_in(legs)
            || !legs.iter().any(|leg| leg.is_source_in(legs))
    }
}

impl Signatory {
    /// An order's last signer, if it is the first key of a wallet that has no other part in it. It claims the
    /// reference too, so that wallets which share such a *group key* pay each reference once among them (E32).
    pub fn group_key(signers: &[Self], legs: &[Leg]) -> Option<WalletId> {
        let &Self { wallet, key } = signers.last()?;
        let is_in_no_leg = || legs.iter().all(|leg| leg.from != key && leg.to != key);
        (wallet == key && signers[0].wallet != key && is_in_no_leg()).then_some(key)
    }
}

impl Configuration {
    /// Whether an order with this deadline may have a group key, and claims even if it is a settlement.
    pub fn claims_widely(&self, deadline: Timestamp) -> bool {
        self.rules().group_keys && deadline.payer_count().is_some()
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
        configuration.rules().claims.then(|| end.max(self.lasts_until + CLAIM_MARGIN))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_is_only_ever_moved_back() {
        let times = [5_000_000, 5_999_982, 5_999_983, 5_999_984].map(Timestamp);
        assert_eq!(times.map(|it| it.claiming(0).0), [4_999_983, 4_999_983, 5_999_983, 5_999_983]);
        assert_eq!(times.map(|it| it.claiming(1).0), [4_999_984, 4_999_984, 4_999_984, 5_999_984]);
        let others = times.map(|it| it.not_claiming().0);
        assert_eq!(others, [5_000_000, 5_999_982, 5_999_982, 5_999_982]);
    }
}
