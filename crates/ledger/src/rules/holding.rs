//! The steps of a hold (E25 to E27).

use smallvec::SmallVec;
use tidewater_protocol::{AddedParameter, HoldTerms, Leg, Rejection, TransferId};

use super::spending::{Charges, Spender};
use super::{Failure, Posting, Request, check_parties, check_thawed, has_signed};
use crate::accounts::AccountNumber;
use crate::holds::{Hold, Makers};
use crate::wallet_hash::WalletHash;

impl Posting<'_> {
    /// E25.
    pub(super) fn place(&mut self, request: &Request, terms: &HoldTerms) -> Result<(), Failure> {
        if self.has_expired(terms) {
            return Err((0, Rejection::HoldExpired));
        }
        let (mut held, mut makers) = (SmallVec::<[_; 2]>::new(), Makers::default());
        let notes_payees = self.governance.configuration().rules().late_consent;
        self.for_each_leg(&terms.legs, |entry, leg, index| {
            let parties @ [payer, _] = entry.parties[index].map(|it| entry.controls.get(it));
            match check_parties(request.signers, leg, parties) {
                Err(Rejection::ConsentRequired) if leg.to == terms.resolver => {}
                verdict => verdict?,
            }
            if let Some(control) = payer.filter(|_| leg.from == terms.resolver)
                && let Some(policy) = &control.policy
            {
                makers.approve(policy.approvals(leg.from, request.signers), control.sequence);
            }
            let signs =
                leg.to == terms.resolver || request.signers.iter().any(|it| it.wallet == leg.to);
            makers.unsigned_legs |= u8::from(notes_payees && !signs) << index;
            let account = entry.check_funds(entry.debited(leg, index), leg.amount, payer)?;
            entry.check_place(&terms.legs, index)?;
            entry.undo_log.move_money(entry.accounts, [(account, true)], leg.amount);
            held.push((account, leg.currency, leg.amount));
            Ok(())
        })?;
        self.put(Hold::new(request.id, terms, request.memo, &held, makers));
        Ok(())
    }

    fn has_expired(&self, terms: &HoldTerms) -> bool {
        let is_dated = self.governance.configuration().rules().dated_holds;
        terms.expiry < if is_dated { self.date } else { self.timestamp }
    }

    /// Each leg takes a place in its currency's room, and the hold ties up a reserve for each place.
    fn check_place(&self, legs: &[Leg], index: usize) -> Result<(), Rejection> {
        let currency = legs[index].currency;
        let alike = |end| legs[..end].iter().filter(|leg| leg.currency == currency);
        let reserve = i128::from(self.accounts.reserve(currency).expect("an account is in it"));
        let ties_up =
            |each| alike(legs.len()).map(|leg| i128::from(leg.amount) - each).sum::<i128>() >= 0;
        let configuration = self.governance.configuration();
        let limit = match ties_up(reserve * i128::from(HoldTerms::LARGE_RESERVES)) {
            true => configuration.most_held_legs(),
            false => configuration.parameters.get(AddedParameter::MaxHolds),
        };
        if !ties_up(reserve) {
            Err(Rejection::BelowReserve)
        } else if self.holds.leg_count(currency) + alike(index).count() as u64 >= limit {
            Err(Rejection::TooManyHolds)
        } else {
            Ok(())
        }
    }

    /// Ends a hold: it gives all back, and then pays the `amounts` of a settlement (E26, E27).
    pub(super) fn resolve(
        &mut self,
        request: &Request,
        id: TransferId,
        terms: &HoldTerms,
        amounts: Option<&[u64]>,
    ) -> Result<(), Failure> {
        self.check_keys(request, &[])?;
        let charges = self.check_resolver(request, id, terms, amounts)?;
        let claims = self.check_settlement_claims(request, terms, amounts)?;
        let (resolver, paid) = (request.signers[0].wallet, amounts.unwrap_or_default());
        let is_paid = terms.legs.iter().zip(paid).any(|(leg, &it)| leg.to == resolver && it > 0);
        self.check_resolvers_books(request.book_claims(), resolver, is_paid)
            .map_err(|reason| (0, reason))?;
        let Makers { unsigned_legs, .. } = self.holds.get(&id).expect("it is open").makers;
        for (index, leg) in terms.legs.iter().enumerate() {
            let account = self.debited(leg, index).expect("the hold has debited it");
            self.undo_log.move_money(self.accounts, [(account, false)], leg.amount);
        }
        let pay_out = |entry: &mut Self, leg: Leg, index: usize| {
            let Some(amount @ 1..) = amounts.map(|amounts| amounts[index]) else { return Ok(()) };
            let parties @ [from, _] = entry.parties[index];
            let controls @ [_, payee] = parties.map(|it| entry.controls.get(it));
            check_thawed(leg.currency, controls)?;
            if unsigned_legs & (1 << index) != 0 && payee.is_some_and(|it| it.consent) {
                return Err(Rejection::ConsentRequired);
            }
            entry.move_money(&Leg { amount, ..leg }, index, entry.controls.find(from))
        };
        let must_pay = !is_paid && self.needs_paid_place(request.book_claims());
        let paid_out = self.for_each_leg(&terms.legs, |entry, &leg, index| {
            pay_out(entry, leg, index)?;
            let is_due = must_pay && index + 1 == terms.legs.len();
            if is_due { entry.lock_reserve_for_book(terms, resolver) } else { Ok(()) }
        });
        paid_out.map_err(|(leg, it)| (if it == Rejection::NoAccount { 0 } else { leg }, it))?;
        self.put(Hold::vacant(id));
        self.keep(request, claims, charges);
        Ok(())
    }

    /// Whether the hold is open, and these signers may end it so.
    fn check_resolver(
        &self,
        &Request { signers, memo, .. }: &Request,
        id: TransferId,
        terms: &HoldTerms,
        amounts: Option<&[u64]>,
    ) -> Result<Charges, Failure> {
        let (wallet, mut charges) = (signers[0].wallet, Charges::new());
        let control = self.controls.get(WalletHash::of(&wallet));
        has_signed(wallet, control, signers).map_err(|reason| (0, reason))?;
        let hold = self.holds.get(&id).filter(|hold| hold.has_terms(terms, memo));
        let makers = hold.ok_or((0, Rejection::NoHold))?.makers;
        if self.has_expired(terms) {
            return amounts.map_or(Ok(charges), |_| Err((0, Rejection::HoldExpired)));
        }
        if wallet != terms.resolver {
            return Err((0, Rejection::WrongKey));
        }
        let makers = control.map_or(0, |it| makers.approvals_at(it.sequence));
        let resolver = Spender { wallet, control, signers, makers };
        for (index, &leg) in terms.legs.iter().enumerate() {
            // Of another wallet's money it decides all, since the payee loses what goes back.
            let paid = amounts.map_or(0, |amounts| amounts[index]);
            if let amount @ 1.. = if leg.from == wallet { paid } else { leg.amount } {
                let charged = self.charge(&resolver, &Leg { amount, ..leg }, &mut charges);
                charged.map_err(|reason| (index, reason))?;
            }
        }
        Ok(charges)
    }

    pub(super) fn debited(&self, leg: &Leg, index: usize) -> Option<AccountNumber> {
        self.accounts.find(self.parties[index][0], leg.currency)
    }

    fn put(&mut self, hold: Hold) {
        self.holds.put(hold, self.undo_log.next_position(), &mut self.undo_log.holds);
    }
}
