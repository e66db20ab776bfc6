//! The rules of money and of authority: what one transfer does, once it has its position.
//!
//! A transfer takes effect whole or not at all. Its signatures and fields were checked before it
//! was ordered. Only what depends on state is judged here.

use std::sync::Arc;

use tidewater_protocol::{
    Action, AddedParameter, Currency, Governance, GovernanceEntry, GovernanceError, Leg, Outcome,
    PublicKey, Rejection, Setting, Signatory, Timestamp, WalletId,
};

use crate::accounts::{AccountNumber, Accounts, Guess};
use crate::controls::{Control, Controls, Freeze};
use crate::epochs::{check_new_issuers, withdraw_consent_to_issue};
use crate::rows::AccountKey;
use crate::undo_log::UndoLog;
use crate::wallet_hash::WalletHash;

/// The state that one position may change, and the undo log in which that position has begun.
pub(crate) struct Entry<'a> {
    pub accounts: &'a mut Accounts,
    pub controls: &'a mut Controls,
    pub governance: &'a mut Arc<Governance>,
    pub undo_log: &'a mut UndoLog,
    /// The block's.
    pub timestamp: Timestamp,
    /// For each of the transfer's legs, the wallet that it debits and the one that it credits.
    pub parties: &'a [[WalletHash; 2]],
    /// Their accounts.
    pub guesses: &'a [[Guess; 2]],
}

/// Whether `key` signs the payments of `wallet` (E17).
pub(crate) fn is_signing_key(
    Signatory { wallet, key }: Signatory,
    control: Option<&Control>,
) -> bool {
    key == control.map_or(wallet, |control| control.signing_key)
}

impl Entry<'_> {
    pub fn perform(&mut self, signers: &[Signatory], action: &Action) -> Outcome {
        let result = match *action {
            Action::Pay { ref legs } => return self.pay(signers, legs),
            Action::Change { wallet, currency, sequence, setting } => {
                self.change(signers[0].key, wallet, currency, sequence, setting)
            }
            Action::Freeze { wallet, currency, sequence, frozen } => {
                self.freeze(signers[0], wallet, currency, sequence, frozen)
            }
            Action::Govern { ref entry } => self.govern(signers[0].key, entry).map_err(Into::into),
        };
        result.map_or_else(Outcome::rejected, |()| Outcome::Applied)
    }

    /// E16.
    pub fn pay(&mut self, signers: &[Signatory], legs: &[Leg]) -> Outcome {
        let account_count = self.accounts.len();
        for (index, leg) in (0..).zip(legs) {
            if let Err(reason) = self.move_money(signers, leg, index.into()) {
                self.undo_log.undo_latest_movements(self.accounts, account_count);
                return Outcome::Rejected { reason, leg: index };
            }
        }
        Outcome::Applied
    }

    /// Whether the present key of each debited wallet has signed.
    pub fn may_debit(&self, signers: &[Signatory], legs: &[Leg]) -> bool {
        legs.iter().zip(self.parties).all(|(leg, &[from, _])| {
            let signer = signers.iter().find(|signer| signer.wallet == leg.from);
            signer.is_some_and(|&signer| is_signing_key(signer, self.controls.get(from)))
        })
    }

    #[inline]
    fn move_money(
        &mut self,
        signers: &[Signatory],
        leg: &Leg,
        index: usize,
    ) -> Result<(), Rejection> {
        let ([from, to], guesses) = (self.parties[index], self.guesses[index]);
        let (payer, payee) = (self.controls.get(from), self.controls.get(to));
        check_parties(signers, leg, payer, payee)?;
        let key = self.accounts.key_of(from, leg.currency).ok_or(Rejection::InsufficientFunds)?;
        let from = self.check_funds(self.accounts.find_by(&key, guesses[0]), leg.amount, payer)?;
        let key = AccountKey::new(to, key.currency());
        let to = self.accounts.find_by(&key, guesses[1]).map_or_else(|| self.open(leg, key), Ok)?;
        self.undo_log.move_money(self.accounts, [from, to], leg.amount);
        Ok(())
    }

    /// The account, if there is one and it can spend `amount` (E5, E6).
    #[inline]
    fn check_funds(
        &self,
        account: Option<AccountNumber>,
        amount: u64,
        control: Option<&Control>,
    ) -> Result<AccountNumber, Rejection> {
        let account = account.ok_or(Rejection::InsufficientFunds)?;
        let balance = self.accounts.rows.packed(account).balance();
        if balance - self.accounts.locked(account, control) >= amount {
            Ok(account)
        } else if self.accounts.is_issuer(account) {
            Err(Rejection::Overflow)
        } else {
            Err(Rejection::InsufficientFunds)
        }
    }

    /// E7, E20.
    fn open(&mut self, credit: &Leg, key: AccountKey) -> Result<AccountNumber, Rejection> {
        if self.accounts.reserve(credit.currency).is_none_or(|reserve| credit.amount < reserve) {
            return Err(Rejection::BelowReserve);
        }
        let rules = self.governance.configuration();
        if self.accounts.new_count(credit.currency) >= rules.parameters.account_limit()
            && !rules.is_early()
        {
            return Err(Rejection::TooManyAccounts);
        }
        Ok(self.accounts.open(key))
    }

    /// E17.
    fn change(
        &mut self,
        key: PublicKey,
        wallet: WalletId,
        currency: Currency,
        sequence: u64,
        setting: Setting,
    ) -> Result<(), Rejection> {
        let mut control = self.controls.copy_of(wallet);
        let is_first = !control.has_settings();
        let role = control.role_of(key, setting).ok_or(Rejection::WrongKey)?;
        if sequence != control.next_sequence(role) {
            return Err(Rejection::WrongSequence);
        }
        if is_first {
            let reserve = self.accounts.reserve(currency).ok_or(Rejection::InsufficientFunds)?;
            self.check_funds(self.accounts.find(control.wallet, currency), reserve, None)?;
            self.check_room(self.controls.counts(currency).settings)?;
            control.reserve_currency = Some(currency);
            withdraw_consent_to_issue(wallet, self.governance);
        }
        let numbers = (control.sequence, control.recovery_sequence);
        control.change(role, setting);
        if self.governance.configuration().is_early() {
            control.count_as_early(numbers, Some(role));
        }
        self.undo_log.put_control(self.controls, wallet, control);
        Ok(())
    }

    /// E18.
    fn freeze(
        &mut self,
        issuer: Signatory,
        wallet: WalletId,
        currency: Currency,
        sequence: u64,
        is_frozen: bool,
    ) -> Result<(), Rejection> {
        if !is_signing_key(issuer, self.controls.get(WalletHash::of(&issuer.wallet))) {
            return Err(Rejection::WrongKey);
        }
        let mut control = self.controls.copy_of(wallet);
        self.accounts.find(control.wallet, currency).ok_or(Rejection::NoAccount)?;
        let mut freeze = Freeze { is_frozen, ..control.freeze(currency) };
        advance(&mut freeze.sequence, sequence)?;
        if sequence == 0 {
            self.check_room(self.controls.counts(currency).freezes)?;
        }
        control.set_freeze(currency, freeze);
        self.undo_log.put_control(self.controls, wallet, control);
        Ok(())
    }

    /// Whether a currency that has `count` settings, or freezes, can have one more (E20).
    fn check_room(&self, count: u64) -> Result<(), Rejection> {
        let limit = self.governance.configuration().parameters.get(AddedParameter::MaxSettings);
        if count < limit { Ok(()) } else { Err(Rejection::TooManyAccounts) }
    }

    fn govern(
        &mut self,
        submitter: PublicKey,
        entry: &GovernanceEntry,
    ) -> Result<(), GovernanceError> {
        check_new_issuers(entry, self.governance, self.controls)?;
        // The block's first change copies the whole state, which a rejected entry must not cause.
        self.governance.check(submitter, entry, self.timestamp)?;
        Arc::make_mut(self.governance).apply(submitter, entry, self.timestamp)
    }
}

/// Whether the leg's two wallets agree to it, and are free to (E17, E18).
fn check_parties(
    signers: &[Signatory],
    leg: &Leg,
    payer: Option<&Control>,
    payee: Option<&Control>,
) -> Result<(), Rejection> {
    let signer_of = |wallet| signers.iter().copied().find(|signer| signer.wallet == wallet);
    let payee_signer = signer_of(leg.to);
    let is_frozen = |control: &Control| control.freeze(leg.currency).is_frozen;
    if !signer_of(leg.from).is_some_and(|signer| is_signing_key(signer, payer))
        || !payee_signer.is_none_or(|signer| is_signing_key(signer, payee))
    {
        Err(Rejection::WrongKey)
    } else if payer.is_some_and(is_frozen) || payee.is_some_and(is_frozen) {
        Err(Rejection::Frozen)
    } else if payee.is_some_and(|control| control.consent) && payee_signer.is_none() {
        Err(Rejection::ConsentRequired)
    } else {
        Ok(())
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
