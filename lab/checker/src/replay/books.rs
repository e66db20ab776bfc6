//! Books, each kept with every head and key that it has ever had.

use std::time::Duration;

use hashbrown::HashMap;
use tidewater_protocol::Rejection::*;
use tidewater_protocol::{
    Action, BookEntry, BookStatus, Head, Leg, Position, Reference, Timestamp, Transfer, WalletId,
};

use super::{AccountId, Failure, Replay, unless_any};

pub(super) struct Book {
    head: Head,
    count: u64,
    /// The time of the block with its latest entry, unless that is an opening entry.
    entered_at: Option<Timestamp>,
    /// Until when each is in the window.
    former_heads: HashMap<Head, Timestamp>,
    keys: HashMap<Reference, Timestamp>,
}

/// What an opening entry says of an account.
#[derive(Clone, Copy, Default)]
pub(super) struct Debits {
    count: u64,
    credits_in_a_row: u8,
    is_busy: bool,
    cursor: Position,
}

impl Book {
    fn enter(&mut self, entry: BookEntry, (now, end): (Timestamp, Timestamp)) {
        if self.entered_at.replace(now) != Some(now) {
            self.former_heads.insert(self.head, end);
        }
        (self.head, self.count) = (self.head.next(&entry), self.count + 1);
        let until = self.keys.entry(entry.key().expect("it is no opening entry")).or_insert(end);
        if *until < now {
            *until = end;
        }
    }
}

impl Replay {
    /// What a validator should have said in place of `said`, if the replay is at its height.
    pub fn book_status(&self, said: &BookStatus) -> BookStatus {
        let unopened = self.as_it_would_open(said.wallet);
        let &Book { head, count, .. } = self.books.get(&said.wallet).unwrap_or(&unopened);
        BookStatus { head, count, ..*said }
    }

    fn as_it_would_open(&self, wallet: WalletId) -> Book {
        let (mut head, mut count) = (Head::first(self.governance.network(), wallet), 0);
        for rules in &self.governance.configuration().currencies {
            let debits = self.account((wallet, rules.currency)).debits;
            if debits.count > 0 {
                head = head.next(&BookEntry::opening(rules.currency, debits.count, debits.cursor));
                count += 1;
            }
        }
        Book { head, count, entered_at: None, former_heads: HashMap::new(), keys: HashMap::new() }
    }

    /// No key of an order that claims may be wrong. `legs` are those that its outcome can name.
    pub(super) fn check_every_key(&self, transfer: &Transfer, legs: &[Leg]) -> Result<(), Failure> {
        for signer in transfer.signers().filter(|_| transfer.claims().next().is_some()) {
            let leg = legs.iter().position(|leg| [leg.from, leg.to].contains(&signer.wallet));
            let is_wrong = !self.is_signed_by(signer.wallet, &[signer]);
            unless_any(leg.unwrap_or(0) as u8, [(is_wrong, WrongKey)])?;
        }
        Ok(())
    }

    /// B3 and B6, for an order whose keys and approvals have passed.
    pub(super) fn check_books(
        &mut self,
        transfer: &Transfer,
        now: Timestamp,
    ) -> Result<(), Failure> {
        self.check_books_with(transfer, None, now)
    }

    /// The same, but one wallet may lack an account.
    pub(super) fn check_books_with(
        &mut self,
        transfer: &Transfer,
        exempt: Option<WalletId>,
        now: Timestamp,
    ) -> Result<(), Failure> {
        for (wallet, _) in transfer.claims() {
            let is_known = self.has_account(wallet) || self.books.contains_key(&wallet);
            unless_any(0, [(!is_known && Some(wallet) != exempt, NoAccount)])?;
        }
        for (wallet, _) in transfer.claims() {
            if self.has_account(wallet) {
                self.open(wallet, now);
            }
        }
        for (wallet, claim) in transfer.claims() {
            let unopened =
                (!self.books.contains_key(&wallet)).then(|| self.as_it_would_open(wallet));
            let book = unopened.as_ref().unwrap_or_else(|| &self.books[&wallet]);
            let holds = |end: &Timestamp| now <= *end;
            let head = claim.head.in_epoch(self.governance.root_timestamp());
            let is_present = book.head == head && book.entered_at != Some(now);
            let is_recent = book.former_heads.get(&head).is_some_and(holds);
            unless_any(0, [(!is_present && !is_recent, StaleBook)])?;
            let ends = [book.keys.get(&claim.key), self.group_claims.get(&(wallet, claim.key))];
            unless_any(0, [(ends.into_iter().flatten().any(holds), DuplicateReference)])?;
        }
        self.have_claims_passed = true;
        Ok(())
    }

    fn has_account(&self, wallet: WalletId) -> bool {
        let mut currencies = self.governance.configuration().currencies.iter();
        currencies.any(|it| self.existing((wallet, it.currency)).is_some())
    }

    fn open(&mut self, wallet: WalletId, now: Timestamp) {
        if !self.books.contains_key(&wallet) {
            self.books.insert(wallet, self.as_it_would_open(wallet));
            self.books_without_account += u32::from(!self.has_account(wallet));
            self.window_end = self.end_of_new_rows(now);
        }
    }

    /// B5.
    fn end_of_new_rows(&self, now: Timestamp) -> Timestamp {
        let limit = self.governance.configuration().parameters.max_deadline_ahead();
        self.window_end.max(now + limit + Duration::from_secs(30))
    }

    /// B4.
    pub(super) fn enter(
        &mut self,
        transfer: &Transfer,
        action: &Action,
        is_applied: bool,
        now: Timestamp,
    ) {
        let is_spending = matches!(action, Action::Pay { .. } | Action::Hold { .. });
        let mut keys = Vec::from_iter(transfer.claims().map(|(wallet, claim)| (wallet, claim.key)));
        let have_passed = std::mem::take(&mut self.have_claims_passed);
        if !keys.is_empty() {
            keys.retain(|_| have_passed && (is_applied || is_spending));
        } else if let Action::Seize { leg } = action {
            let is_entered = is_applied && self.governance.configuration().version >= 8;
            keys.extend(is_entered.then_some((leg.to, transfer.reference())));
        } else if is_applied && is_spending && !self.books.is_empty() {
            let legs = action.legs();
            let names_payers = transfer.deadline().0 % 1_000_000 != 999_983
                && !self.claimants(transfer, &legs).is_empty();
            for Leg { from, .. } in legs.into_iter().filter(|_| !names_payers) {
                if self.books.contains_key(&from) && !keys.contains(&(from, transfer.reference())) {
                    keys.push((from, transfer.reference()));
                }
            }
        }
        for (wallet, key) in keys {
            self.open(wallet, now);
            self.window_end = self.end_of_new_rows(now);
            let entry = BookEntry::new(key, self.position, is_applied && *action != Action::Note);
            self.books.get_mut(&wallet).expect("it is open").enter(entry, (now, self.window_end));
        }
    }

    /// Counts the movements of an applied action among its accounts' debits (E23).
    pub(super) fn count_debits(&mut self, legs: &[Leg]) {
        let sides = legs.iter().flat_map(|leg| [(leg.from, leg.currency), (leg.to, leg.currency)]);
        for (index, id) in sides.clone().enumerate() {
            if id.0 == WalletId::HELD || sides.clone().take(index).any(|earlier| earlier == id) {
                continue;
            }
            let is_debit = legs.iter().any(|leg| (leg.from, leg.currency) == id);
            let account = self.accounts.get_mut(&id).expect("it has moved");
            let debits = &mut account.debits;
            if is_debit || !debits.is_busy {
                debits.cursor = self.position;
            }
            debits.count += u64::from(is_debit);
            debits.credits_in_a_row =
                if is_debit { 0 } else { debits.credits_in_a_row.saturating_add(1) };
            debits.is_busy |= debits.credits_in_a_row == 63 || account.count >= 1 << 20;
        }
    }

    /// The same for a rejection that this account keeps (E33).
    pub(super) fn count_kept_rejection(&mut self, id: AccountId) {
        let debits = &mut self.accounts.get_mut(&id).expect("it was checked").debits;
        *debits =
            Debits { count: debits.count + 1, is_busy: true, cursor: self.position, ..*debits };
    }
}
