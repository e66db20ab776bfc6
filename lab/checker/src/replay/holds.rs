//! Holds, each kept with all its terms.

use tidewater_protocol::Rejection::*;
use tidewater_protocol::{
    AddedParameter, Digest, HoldTerms, Leg, Secret, Signatory, Timestamp, Transfer, TransferId,
    WalletId,
};

use super::{Draft, Failure, Replay, unless_any};

pub(super) struct OpenHold {
    terms: HoldTerms,
    memo: Vec<u8>,
    /// Those who signed for its payers.
    makers: Vec<Signatory>,
    /// The resolver's, when it was placed.
    sequence: u64,
    /// Those of its payees whose consent a settlement must judge.
    unasked: Vec<WalletId>,
}

/// Whether a settlement keeps to the terms.
pub(super) fn is_fair(terms: &HoldTerms, amounts: &[u64], secret: Option<Secret>) -> bool {
    let first = terms.legs[0];
    let has_one_payer = terms.legs.iter().all(|leg| leg.from == first.from);
    let fits = |(leg, &amount): (&Leg, &u64)| {
        let share = u128::from(leg.amount) * u128::from(amounts[0]) / u128::from(first.amount);
        amount <= leg.amount && (has_one_payer || u128::from(amount) == share)
    };
    amounts.len() == terms.legs.len()
        && terms.legs.iter().zip(amounts).all(fits)
        && terms.lock == secret.map(|secret| Digest::sha256(&secret.0))
}

impl Replay {
    pub fn is_open(&self, hold: TransferId) -> bool {
        self.holds.contains_key(&hold)
    }

    pub(super) fn place(
        &mut self,
        (id, memo): (TransferId, &[u8]),
        signers: &[Signatory],
        terms: &HoldTerms,
    ) -> Result<(), Failure> {
        unless_any(0, [(self.time_of_holds > terms.expiry, HoldExpired)])?;
        let limit = self.governance.configuration().parameters.get(AddedParameter::MaxHolds);
        let (mut draft, mut held_legs) = (Draft::default(), self.held_legs.clone());
        for (index, leg) in (0..).zip(&terms.legs) {
            self.check_parties(signers, index, leg, Some(terms.resolver))?;
            self.try_debit(&mut draft, index, leg)?;
            let alike = terms.legs.iter().filter(|it| it.currency == leg.currency);
            let mean =
                alike.clone().map(|it| u128::from(it.amount)).sum::<u128>() / alike.count() as u128;
            let reserve = self.rules(leg.currency).expect("it was checked").reserve;
            let is_large =
                self.governance.configuration().version >= 5 && mean >= 50 * u128::from(reserve);
            let limit = if is_large { 2 * limit } else { limit };
            let count = held_legs.entry(leg.currency).or_default();
            *count += 1;
            unless_any(
                index,
                [(mean < reserve.into(), BelowReserve), (*count > limit, TooManyHolds)],
            )?;
        }
        self.keep(draft);
        self.held_legs = held_legs;
        for leg in &terms.legs {
            self.accounts.entry((leg.from, leg.currency)).or_default().held += leg.amount;
        }
        let mut makers = signers.to_vec();
        makers.retain(|signer| terms.legs.iter().any(|leg| leg.from == signer.wallet));
        let sequence = self.wallet(terms.resolver).sequence;
        let mut unasked = Vec::from_iter(terms.legs.iter().map(|leg| leg.to));
        unasked.retain(|&payee| {
            self.governance.configuration().version >= 6
                && payee != terms.resolver
                && signers.iter().all(|it| it.wallet != payee)
        });
        let (terms, memo) = (terms.clone(), memo.into());
        self.holds.insert(id, OpenHold { terms, memo, makers, sequence, unasked });
        Ok(())
    }

    /// Settles a hold with these `amounts`, or releases it.
    pub(super) fn resolve(
        &mut self,
        transfer: &Transfer,
        (id, terms): (TransferId, &HoldTerms),
        amounts: Option<&[u64]>,
        now: Timestamp,
    ) -> Result<(), Failure> {
        self.check_every_key(transfer, &[])?;
        let (signers, memo) = (&Vec::from_iter(transfer.signers()), transfer.memo());
        let (wallet, has_expired) = (signers[0].wallet, self.time_of_holds > terms.expiry);
        let is_entitled =
            self.is_signed_by(wallet, signers) && (has_expired || wallet == terms.resolver);
        let is_open =
            self.holds.get(&id).is_some_and(|hold| hold.terms == *terms && hold.memo == memo);
        unless_any(
            0,
            [
                (!is_entitled, WrongKey),
                (!is_open, NoHold),
                (is_open && has_expired && amounts.is_some(), HoldExpired),
            ],
        )?;
        let (hold, mut approvers) = (&self.holds[&id], signers.to_vec());
        if hold.sequence == self.wallet(wallet).sequence {
            approvers.extend(&hold.makers);
        }
        let spender = (!has_expired && self.is_short_of_keys(wallet, &approvers)).then_some(wallet);
        let paid = terms.legs.iter().zip(amounts.unwrap_or_default());
        let paid = Vec::from_iter(paid.map(|(&leg, &amount)| Leg { amount, ..leg }));
        let mut counted = Vec::from_iter(terms.legs.iter().map(|&leg| (spender, leg)));
        for (index, (_, own)) in counted.iter_mut().enumerate().filter(|it| it.1.1.from == wallet) {
            own.amount = paid.get(index).map_or(0, |it| it.amount);
        }
        let pays_own = paid.iter().any(|leg| leg.from == wallet && leg.amount > 0);
        let own =
            (pays_own && self.claims_widely(transfer)).then(|| (wallet, transfer.reference()));
        let group = self.group(transfer, &terms.legs);
        let ends = [
            own.and_then(|it| self.claims.get(&it)),
            group.and_then(|it| self.group_claims.get(&it)),
        ];
        let is_claimed = ends.into_iter().flatten().any(|&end| now <= end);
        let has_book = own.iter().chain(&group).any(|(wallet, _)| self.books.contains_key(wallet));
        self.within_limits(&counted, now, |it| {
            unless_any(0, [(is_claimed, DuplicateReference)])?;
            unless_any(0, [(has_book, StaleBook)])?;
            let is_paid = paid.iter().any(|leg| leg.to == wallet && leg.amount > 0);
            let exempt = (is_paid || it.books_without_account < 1 << 20).then_some(wallet);
            it.check_books_with(transfer, exempt, now)?;
            it.pay_out(id, &terms.legs, &paid)
        })?;
        let end = self.claim_end(now);
        self.claims.extend(own.map(|it| (it, end)));
        self.group_claims.extend(group.map(|it| (it, end)));
        self.holds.remove(&id);
        self.ended_holds += 1;
        Ok(())
    }

    fn pay_out(&mut self, id: TransferId, held: &[Leg], paid: &[Leg]) -> Result<(), Failure> {
        let mut draft = Draft::default();
        for leg in held {
            self.book(&mut draft, (leg.from, leg.currency), leg.amount.into());
        }
        for (index, leg) in (0..).zip(paid).filter(|(_, leg)| leg.amount > 0) {
            let objects = self.wallet(leg.to).consent && self.holds[&id].unasked.contains(&leg.to);
            unless_any(index, [(self.meets_freeze(leg), Frozen), (objects, ConsentRequired)])?;
            self.try_leg(&mut draft, index, leg)?;
        }
        self.keep(draft);
        for leg in held {
            self.accounts.entry((leg.from, leg.currency)).or_default().held -= leg.amount;
            *self.held_legs.entry(leg.currency).or_default() -= 1;
        }
        Ok(())
    }
}
