//! What only a currency's issuer may do: open accounts, freeze them, and seize from them.

use tidewater_protocol::{Currency, Leg, Rejection, WalletId};

use super::{Posting, Request, has_signed};
use crate::controls::Freeze;
use crate::wallet_hash::WalletHash;

impl Posting<'_> {
    /// E18.
    pub(super) fn freeze(
        &mut self,
        request: &Request,
        wallet: WalletId,
        currency: Currency,
        sequence: u64,
        is_frozen: bool,
    ) -> Result<(), Rejection> {
        self.check_issuer(request)?;
        let mut control = self.controls.copy_of(wallet);
        self.accounts.find(control.wallet, currency).ok_or(Rejection::NoAccount)?;
        let mut freeze = Freeze { is_frozen, ..control.freeze(currency) };
        advance(&mut freeze.sequence, sequence)?;
        if sequence == 0 && !self.governance.configuration().rules().own_places {
            self.check_room(self.controls.counts(currency).freezes + 1)?;
        }
        control.set_freeze(currency, freeze);
        self.undo_log.put_control(self.controls, wallet, control);
        Ok(())
    }

    /// E35.
    pub(super) fn seize(&mut self, request: &Request, leg: &Leg) -> Result<(), Rejection> {
        self.check_issuer(request)?;
        let holder = self.controls.find(self.parties[0][0]);
        holder
            .filter(|&row| self.controls.table[row].freeze(leg.currency).is_frozen)
            .ok_or(Rejection::NotFrozen)?;
        self.move_money(leg, 0, holder)?;
        if request.book_claims().is_empty()
            && self.governance.configuration().rules().entered_seizures
        {
            self.enter_seizure(leg.to, request.reference);
        }
        Ok(())
    }

    /// E34.
    pub(super) fn check_opener(&self, credit: &Leg) -> Result<(), Rejection> {
        let rules = self.governance.configuration();
        let is_mint = || {
            rules
                .currencies
                .iter()
                .any(|it| (it.currency, it.issuer) == (credit.currency, credit.from))
        };
        if rules.issuer_opens(credit.currency) && !is_mint() {
            Err(Rejection::NotOpened)
        } else {
            Ok(())
        }
    }

    /// The order's signers are all the issuer's, or no validator would have vouched for it.
    fn check_issuer(
        &mut self,
        request @ &Request { signers, .. }: &Request,
    ) -> Result<(), Rejection> {
        let issuer = signers[0].wallet;
        let authority = self.controls.get(WalletHash::of(&issuer));
        has_signed(issuer, authority, signers)?;
        if let Some(policy) = authority.and_then(|control| control.policy.as_ref()) {
            policy.check_threshold(policy.approvals(issuer, signers))?;
        }
        self.check_books(request.book_claims())
    }
}

/// Counts an order, if it carries the next number. Orders in flight then cannot overtake each other.
fn advance(count: &mut u64, sequence: u64) -> Result<(), Rejection> {
    if *count != sequence {
        return Err(Rejection::WrongSequence);
    }
    *count += 1;
    Ok(())
}
