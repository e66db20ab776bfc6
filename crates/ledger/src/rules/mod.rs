//! The rules of money and of authority: what one transfer does, once it has its position.
//!
//! A transfer takes effect whole or not at all. Its signatures and fields were checked before it
//! was ordered. Only what depends on state is judged here.

mod claiming;
mod holding;
mod issuing;
mod spending;

use std::sync::Arc;

use tidewater_protocol::{
    Action, Currency, Digest, Governance, GovernanceEntry, GovernanceError, Head, Leg, Outcome,
    PublicKey, Reference, Rejection, Setting, Signatory, Timestamp, TransferId, WalletId,
};

pub(crate) use self::claiming::Claim;
use crate::accounts::{AccountNumber, Accounts, Guess};
use crate::books::Books;
use crate::controls::{Control, Controls};
use crate::epochs::{check_new_issuers, withdraw_consent_to_issue};
use crate::guards::term_of_guard;
use crate::holds::Holds;
use crate::references::References;
use crate::rows::AccountKey;
use crate::table::RowNumber;
use crate::undo_log::UndoLog;
use crate::wallet_hash::WalletHash;

/// The state that one position may change, and the undo log in which that position has begun.
pub(crate) struct Posting<'a> {
    pub accounts: &'a mut Accounts,
    pub controls: &'a mut Controls,
    pub holds: &'a mut Holds,
    pub books: &'a mut Books,
    pub references: &'a mut References,
    pub governance: &'a mut Arc<Governance>,
    pub undo_log: &'a mut UndoLog,
    /// The block's.
    pub timestamp: Timestamp,
    /// Likewise.
    pub date: Timestamp,
    /// For each of the transfer's legs, the wallet that it debits and the one that it credits.
    pub parties: &'a [[WalletHash; 2]],
    /// Their accounts.
    pub guesses: &'a [[Guess; 2]],
}

/// What an order says beside its action.
pub(crate) struct Request<'a> {
    pub id: TransferId,
    pub signers: &'a [Signatory],
    pub reference: Reference,
    /// Whether it claims that (E22).
    pub claims: bool,
    /// Its claims in books, if it has the tag for those. Its deadline then claims nothing.
    pub in_books: Option<&'a [Claim]>,
    /// The hash of its memo, if it is a step of a hold.
    pub memo: Digest,
}

impl<'a> Request<'a> {
    fn book_claims(&self) -> &'a [Claim] {
        self.in_books.unwrap_or_default()
    }
}

/// The first leg that failed, and why.
type Failure = (usize, Rejection);

fn outcome(result: Result<(), Failure>) -> Outcome {
    let rejected = |(leg, reason)| Outcome::Rejected { reason, leg: leg as u8 };
    result.map_or_else(rejected, |()| Outcome::Applied)
}

/// Whether `key` signs the payments of `wallet` (E17, E28).
#[inline]
pub(crate) fn is_signing_key(
    Signatory { wallet, key }: Signatory,
    control: Option<&Control>,
) -> bool {
    control.map_or(key == wallet, |control| control.is_signing_key(key))
}

/// Whether anybody has signed for `wallet`. All who have must be its signing keys.
#[inline]
fn has_signed(
    wallet: WalletId,
    control: Option<&Control>,
    signers: &[Signatory],
) -> Result<bool, Rejection> {
    signers.iter().filter(|signer| signer.wallet == wallet).try_fold(false, |_, &signer| {
        is_signing_key(signer, control).then_some(true).ok_or(Rejection::WrongKey)
    })
}

impl Posting<'_> {
    pub fn perform(&mut self, request: &Request, action: &Action) -> Outcome {
        let outcome = self.act(request, action);
        if let Some(is_paid) = action.pays_keys(outcome) {
            self.enter_claims(request.book_claims(), is_paid);
        }
        outcome
    }

    /// Each action judges the order's claims in books once it has judged its authority (B3).
    fn act(&mut self, request: &Request, action: &Action) -> Outcome {
        let result = match *action {
            Action::Pay { ref legs } => return outcome(self.spend(request, legs, None)),
            Action::Hold { ref terms } => {
                return outcome(self.spend(request, &terms.legs, Some(terms)));
            }
            Action::Settle { ref terms, hold, ref amounts, .. } => {
                return outcome(self.resolve(request, hold, terms, Some(amounts)));
            }
            Action::Release { ref terms, hold } => {
                return outcome(self.resolve(request, hold, terms, None));
            }
            Action::Change { wallet, currency, sequence, ref setting } => {
                self.change(request, wallet, currency, sequence, setting)
            }
            Action::Freeze { wallet, currency, sequence, frozen } => {
                self.freeze(request, wallet, currency, sequence, frozen)
            }
            Action::Seize { ref leg } => self.seize(request, leg),
            Action::Note => {
                let keys = self.check_keys(request, &[]).map_err(|(_, reason)| reason);
                keys.and_then(|()| self.check_books(request.book_claims()))
            }
            Action::Govern { ref entry } => {
                self.govern(request.signers[0].key, entry).map_err(Into::into)
            }
        };
        result.map_or_else(Outcome::rejected, |()| Outcome::Applied)
    }

    /// A plain transfer, which claims its reference if it has a `head`. Without a policy, that and the
    /// leg are all there is to judge.
    #[inline]
    pub fn pay_plainly(
        &mut self,
        id: &TransferId,
        leg: &Leg,
        reference: &Reference,
        head: &Option<Head>,
    ) -> Outcome {
        let (signers, hash) = (&[Signatory::first_key_of(leg.from)], self.parties[0][0]);
        let claim = head.map(|head| Claim { wallet: leg.from, hash, head, key: *reference });
        let payer = self.controls.find(hash);
        let control = payer.map(|row| &self.controls.table[row]);
        if control.is_some_and(|it| self.is_guarded(it) || !it.is_signing_key(leg.from)) {
            let (id, reference, memo) = (*id, *reference, Digest::default());
            let in_books = Some(claim.as_slice());
            let request = Request { id, signers, reference, claims: false, in_books, memo };
            return self.perform(&request, &Action::Pay { legs: vec![*leg] });
        }
        let book = match claim.as_ref().map(|claim| self.check_sole_claim(claim)).transpose() {
            Ok(book) => book,
            Err(reason) => return Outcome::rejected(reason),
        };
        let result = self.pay_leg(signers, leg, 0, payer);
        match book {
            Some(book) => self.books.enter_new(book, *reference, result.is_ok(), self.undo_log),
            None if result.is_ok() => self.enter_debits(*reference),
            None => {}
        }
        result.map_or_else(Outcome::rejected, |()| Outcome::Applied)
    }

    /// Takes `step` for each leg in turn. The first that fails takes back all movements (E16).
    fn for_each_leg(
        &mut self,
        legs: &[Leg],
        mut step: impl FnMut(&mut Self, &Leg, usize) -> Result<(), Rejection>,
    ) -> Result<(), Failure> {
        let account_count = self.accounts.len();
        for (index, leg) in legs.iter().enumerate() {
            if let Err(reason) = step(self, leg, index) {
                self.undo_log.undo_latest_movements(self.accounts, account_count);
                return Err((index, reason));
            }
        }
        Ok(())
    }

    fn pay(&mut self, signers: &[Signatory], legs: &[Leg]) -> Result<(), Failure> {
        self.for_each_leg(legs, |entry, leg, index| {
            entry.pay_leg(signers, leg, index, entry.controls.find(entry.parties[index][0]))
        })
    }

    /// `payer` is the row of its sender's control.
    #[inline]
    fn pay_leg(
        &mut self,
        signers: &[Signatory],
        leg: &Leg,
        index: usize,
        payer: Option<RowNumber>,
    ) -> Result<(), Rejection> {
        let payee = self.controls.get(self.parties[index][1]);
        check_parties(signers, leg, [payer.map(|row| &self.controls.table[row]), payee])?;
        self.move_money(leg, index, payer)
    }

    #[inline]
    fn move_money(
        &mut self,
        leg: &Leg,
        index: usize,
        payer: Option<RowNumber>,
    ) -> Result<(), Rejection> {
        let ([from, to], guesses) = (self.parties[index], self.guesses[index]);
        let payer = payer.map(|row| &self.controls.table[row]);
        let key = self.accounts.key_of(from, leg.currency).ok_or(Rejection::InsufficientFunds)?;
        let from = self.check_funds(self.accounts.find_by(&key, guesses[0]), leg.amount, payer)?;
        let key = AccountKey::new(to, key.currency());
        let to = self.accounts.find_by(&key, guesses[1]).map_or_else(|| self.open(leg, key), Ok)?;
        self.undo_log.move_money(self.accounts, [(from, true), (to, false)], leg.amount);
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

    /// E7, E20, E34.
    fn open(&mut self, credit: &Leg, key: AccountKey) -> Result<AccountNumber, Rejection> {
        self.check_opener(credit)?;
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
        request @ &Request { signers, .. }: &Request,
        wallet: WalletId,
        currency: Currency,
        sequence: u64,
        setting: &Setting,
    ) -> Result<(), Rejection> {
        let mut control = self.controls.copy_of(wallet);
        let (is_first, places) = (!control.has_settings(), control.places());
        let role = control.role_of(signers, setting)?;
        self.check_books(request.book_claims())?;
        if sequence != control.next_sequence(role) {
            return Err(Rejection::WrongSequence);
        }
        if is_first {
            let reserve = self.accounts.reserve(currency).ok_or(Rejection::InsufficientFunds)?;
            let account = self.accounts.find(control.wallet, currency);
            self.check_funds(account, reserve, Some(&control))?;
            control.reserve_currency = Some(currency);
        }
        let numbers = (control.sequence, control.recovery_sequence);
        let was_guarded = self.is_guarded(&control);
        control.change(role, signers[0].key, setting);
        let own_places = self.governance.configuration().rules().own_places.into();
        let needs_room = control.places() > places.max(own_places);
        if let Some(currency) = control.reserve_currency.filter(|_| needs_room) {
            self.check_room(self.controls.counts(currency).settings - places + control.places())?;
        }
        if is_first {
            withdraw_consent_to_issue(wallet, self.governance);
        }
        if self.governance.configuration().is_early() {
            control.count_as_early(numbers, Some(role));
        }
        if was_guarded {
            self.references.keep_guard(&control, term_of_guard(self.governance, self.timestamp));
        }
        self.undo_log.put_control(self.controls, wallet, control);
        Ok(())
    }

    /// Whether a currency has so many places for settings, or for freezes (E20).
    fn check_room(&self, count: u64) -> Result<(), Rejection> {
        let limit = self.governance.configuration().most_settings();
        if count <= limit { Ok(()) } else { Err(Rejection::TooManyAccounts) }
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
#[inline]
fn check_parties(
    signers: &[Signatory],
    leg: &Leg,
    [payer, payee]: [Option<&Control>; 2],
) -> Result<(), Rejection> {
    if !has_signed(leg.from, payer, signers)? {
        return Err(Rejection::WrongKey);
    }
    let has_consented = has_signed(leg.to, payee, signers)?;
    check_thawed(leg.currency, [payer, payee])?;
    let lacks_consent = payee.is_some_and(|control| control.consent) && !has_consented;
    if lacks_consent { Err(Rejection::ConsentRequired) } else { Ok(()) }
}

#[inline]
fn check_thawed(
    currency: Currency,
    [payer, payee]: [Option<&Control>; 2],
) -> Result<(), Rejection> {
    let is_frozen = |control: &Control| control.freeze(currency).is_frozen;
    let is_either = payer.is_some_and(is_frozen) || payee.is_some_and(is_frozen);
    if is_either { Err(Rejection::Frozen) } else { Ok(()) }
}
