//! What a payment, a hold and a settlement must pass before their legs are judged: claims, and daily limits.

use smallvec::SmallVec;
use tidewater_protocol::{HoldTerms, Leg, Rejection, Signatory, WalletId};

use super::{Failure, Posting, Request, has_signed};
use crate::Fingerprint;
use crate::controls::Control;
use crate::policy::Approvals;
use crate::references::{Term, fingerprint, group_claim};
use crate::wallet_hash::WalletHash;

/// The controls whose daily limits an order uses, as they are to be if it is applied.
pub(super) type Charges = Vec<(WalletId, Control)>;
type Claims = SmallVec<[Fingerprint; 2]>;

/// A wallet whose keys have signed an order.
pub(super) struct Spender<'a> {
    pub wallet: WalletId,
    pub control: Option<&'a Control>,
    pub signers: &'a [Signatory],
    /// Its keys that count as well (E30).
    pub makers: Approvals,
}

impl Request<'_> {
    fn claim_of(&self, wallet: WalletId) -> Fingerprint {
        fingerprint("reference", &(wallet, self.reference))
    }
}

impl Posting<'_> {
    pub(super) fn is_guarded(&self, control: &Control) -> bool {
        self.references.guards(control, self.timestamp)
    }

    /// Pays the legs, or holds them if they are those of some `terms`.
    pub(super) fn spend(
        &mut self,
        request: &Request,
        legs: &[Leg],
        terms: Option<&HoldTerms>,
    ) -> Result<(), Failure> {
        self.check_keys(request, legs)?;
        let (signers, mut charges) = (request.signers, Charges::new());
        let payers = self.parties.iter().map(|&[from, _]| self.controls.get(from));
        let debits = SmallVec::<[_; 2]>::from_iter(legs.iter().zip(payers));
        let mut claims = SmallVec::new();
        let unsigned = debits
            .iter()
            .position(|&(leg, payer)| has_signed(leg.from, payer, signers) != Ok(true));
        // Without a wallet's key, nobody may learn what it has paid. One of the legs will fail.
        if unsigned.is_none() {
            let guarded = debits.iter().position(|it| it.1.is_some_and(|it| self.is_guarded(it)));
            claims = self.check_claims(request, (legs, terms.is_some()), guarded)?;
            for (index, &(leg, control)) in debits.iter().enumerate() {
                if terms.is_none_or(|terms| terms.resolver != leg.from) {
                    let payer = Spender { wallet: leg.from, control, signers, makers: 0 };
                    self.charge(&payer, leg, &mut charges).map_err(|reason| (index, reason))?;
                }
            }
        }
        drop(debits);
        self.check_books(request.book_claims()).map_err(|reason| (0, reason))?;
        let result = match terms {
            Some(terms) => self.place(request, terms),
            None => self.pay(signers, legs),
        };
        match result {
            Ok(()) => {
                self.keep(request, claims, charges);
                let names_payers = request.claims && request.id.deadline().payer_count() != Some(0);
                // Those that it names have no books, and the reference is no other wallet's.
                if request.book_claims().is_empty() && !names_payers {
                    self.enter_debits(request.reference);
                }
            }
            Err((_, reason)) if reason.is_kept() => {
                self.keep_rejection(request, legs, unsigned, claims)?;
            }
            Err(_) => {}
        }
        result
    }

    /// Lets a rejected order that names its payers use up its reference (E33). If it cannot, the
    /// reason must show that. `unsigned` is its first leg that lacks its sender's present key.
    fn keep_rejection(
        &mut self,
        request: &Request,
        legs: &[Leg],
        unsigned: Option<usize>,
        claims: Claims,
    ) -> Result<(), Failure> {
        let is_due = request.claims && self.governance.configuration().rules().kept_rejections;
        let Some(count @ 1..) = request.id.deadline().payer_count().filter(|_| is_due) else {
            return Ok(());
        };
        if let Some(index) = unsigned {
            return Err((index, Rejection::WrongKey));
        }
        let account =
            |index| self.debited(&legs[index], index).ok_or((index, Rejection::NoAccount));
        let accounts = Leg::firsts_from(&request.signers[..count], legs).map(account);
        for account in accounts.collect::<Result<SmallVec<[_; 2]>, _>>()? {
            self.undo_log.keep_rejection(self.accounts, account);
        }
        self.keep(request, claims, Charges::new());
        Ok(())
    }

    /// The claims that a payment or a hold makes, unless it meets one. `guarded` is its first leg from a
    /// wallet with a policy. There is at most one for each signature, as the memory plan counts.
    fn check_claims(
        &self,
        request: &Request,
        content @ (legs, _is_hold): (&[Leg], bool),
        guarded: Option<usize>,
    ) -> Result<Claims, Failure> {
        let is_claimed = |claim: &Fingerprint| self.references.is_claimed(claim, self.timestamp);
        let claim_of = |leg: &Leg| request.claim_of(leg.from);
        let mut claims = SmallVec::new();
        for (index, leg) in self.payers_legs(request, legs) {
            let claim = claim_of(leg);
            if is_claimed(&claim) {
                return Err((index, Rejection::DuplicateReference));
            }
            self.check_bookless(self.parties[index][0]).map_err(|reason| (index, reason))?;
            claims.push(claim);
        }
        if let Some(key) = Signatory::group_key(request.signers, legs)
            && request.claims
            && self.governance.configuration().rules().group_keys
        {
            let claim = group_claim(key, request.reference);
            if is_claimed(&claim) {
                return Err((0, Rejection::DuplicateReference));
            }
            self.check_bookless(WalletHash::of(&key)).map_err(|reason| (0, reason))?;
            claims.push(claim);
        }
        if let Some(index) = guarded {
            // E31: the same for every set of signers. The claims of all debited wallets stand for it.
            let whole = fingerprint("payment", &(request.reference, content));
            if is_claimed(&whole) || legs.iter().all(|leg| is_claimed(&claim_of(leg))) {
                return Err((index, Rejection::DuplicateReference));
            }
            if !legs.iter().all(|leg| claims.contains(&claim_of(leg))) {
                claims.push(whole);
            }
        }
        Ok(claims)
    }

    /// The same for a settlement (E32). A resolver that it does not debit makes no claim, since the loser
    /// of a race would not find the winner among its debits.
    pub(super) fn check_settlement_claims(
        &self,
        request: &Request,
        terms: &HoldTerms,
        amounts: Option<&[u64]>,
    ) -> Result<Claims, Failure> {
        let claims = request.in_books.is_none()
            && self.governance.configuration().claims_widely(request.id.deadline());
        let Some(amounts) = amounts.filter(|_| claims) else { return Ok(Claims::new()) };
        let is_own = |(leg, &amount): (&Leg, &u64)| leg.from == terms.resolver && amount > 0;
        let own = terms.legs.iter().zip(amounts).any(is_own).then_some(terms.resolver);
        let group = Signatory::group_key(request.signers, &terms.legs);
        let claims = [
            own.map(|it| request.claim_of(it)),
            group.map(|it| group_claim(it, request.reference)),
        ];
        let claims = Claims::from_iter(claims.into_iter().flatten());
        if claims.iter().any(|it| self.references.is_claimed(it, self.timestamp)) {
            return Err((0, Rejection::DuplicateReference));
        }
        let mut wallets = own.iter().chain(&group).map(WalletHash::of);
        wallets.try_for_each(|it| self.check_bookless(it)).map_err(|reason| (0, reason))?;
        Ok(claims)
    }

    /// The legs of the wallets for which it claims its reference, each with its index (E22).
    fn payers_legs<'a>(
        &self,
        request: &Request,
        legs: &'a [Leg],
    ) -> impl Iterator<Item = (usize, &'a Leg)> {
        let count = request.id.deadline().payer_count().filter(|_| request.claims);
        let is_payers = move |leg: &Leg| match count {
            None => false,
            Some(0) => leg.is_guessed_payers_in(legs),
            Some(count) => request.signers[..count].iter().any(|payer| payer.wallet == leg.from),
        };
        legs.iter().enumerate().filter(move |(_, leg)| is_payers(leg))
    }

    /// Counts a leg against the spender's daily limit, if too few of its keys have signed (E29).
    pub(super) fn charge(
        &self,
        &Spender { wallet, control, signers, makers }: &Spender,
        leg: &Leg,
        charges: &mut Charges,
    ) -> Result<(), Rejection> {
        let Some(control @ Control { policy: Some(policy), .. }) = control else { return Ok(()) };
        policy.check_threshold(policy.approvals(wallet, signers) | makers).or_else(|reason| {
            let place = charges.iter().position(|(_, it)| it.wallet == control.wallet);
            let (_, charged) = match place {
                Some(place) => &mut charges[place],
                None => charges.push_mut((wallet, control.clone())),
            };
            let policy = charged.policy.as_mut();
            policy.and_then(|it| it.spend(leg.currency, leg.amount, self.timestamp)).ok_or(reason)
        })
    }

    pub(super) fn keep(&mut self, request: &Request, mut claims: Claims, charges: Charges) {
        if let Some(end) = self.governance.claim_end(self.timestamp).filter(|_| !claims.is_empty())
        {
            claims.sort_unstable();
            claims.dedup();
            self.references.add(Term { start: self.timestamp, end }, &claims);
            // Only the last of several signers can be a group key.
            if request.in_books.is_none()
                && request.signers.len() > 1
                && request.id.deadline().payer_count().is_some()
            {
                self.references.note_group_claim(end);
            }
        }
        for (wallet, control) in charges {
            self.undo_log.put_control(self.controls, wallet, control);
        }
    }
}
