//! Claims in books: when they pass, and what is entered (B3, B4, B6, B8).

use smallvec::SmallVec;
use tidewater_protocol::{BookClaim, Head, Leg, Reference, Rejection, Signatory, WalletId};

use super::{Failure, Posting, Request, is_signing_key};
use crate::BookNumber;
use crate::wallet_hash::WalletHash;

/// A claim, with its signer's wallet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Claim {
    pub wallet: WalletId,
    pub hash: WalletHash,
    pub head: Head,
    pub key: Reference,
}

impl Posting<'_> {
    /// If an order claims, every key that has signed it must be its wallet's, before any book is touched.
    pub(super) fn check_keys(&self, request: &Request, legs: &[Leg]) -> Result<(), Failure> {
        let is_wrong = |&&signer: &&Signatory| {
            !is_signing_key(signer, self.controls.get(WalletHash::of(&signer.wallet)))
        };
        let signers = if request.book_claims().is_empty() { &[] } else { request.signers };
        let Some(&Signatory { wallet, .. }) = signers.iter().find(is_wrong) else { return Ok(()) };
        let leg = legs.iter().position(|leg| leg.from == wallet || leg.to == wallet);
        Err((leg.unwrap_or(0), Rejection::WrongKey))
    }

    /// Judges the claims of an order whose keys and approvals have passed. It opens their books even if it fails them.
    #[inline]
    pub(super) fn check_books(&mut self, claims: &[Claim]) -> Result<(), Rejection> {
        self.check_books_with(claims, None)
    }

    /// The same for a plain transfer's claim, whose book it gives. Nearly always that is open already.
    #[inline]
    pub(super) fn check_sole_claim(&mut self, claim: &Claim) -> Result<BookNumber, Rejection> {
        let Some(book) = self.books.find(claim.hash) else {
            return self.check_books(&[*claim]).map(|()| self.book_of(claim));
        };
        self.check_claim(claim, Some(book)).map(|()| book)
    }

    /// The same for the end of a hold. Its `resolver` needs no account if it `is_paid`, or if there is room (B6).
    pub(super) fn check_resolvers_books(
        &mut self,
        claims: &[Claim],
        resolver: WalletId,
        is_paid: bool,
    ) -> Result<(), Rejection> {
        let has_room = self.books.without_account_count < BookClaim::MOST_BOOKS_WITHOUT_ACCOUNT;
        self.check_books_with(claims, (is_paid || has_room).then_some(resolver))
    }

    /// If the `exempt` wallet has no account, its book opens only once a key is entered.
    fn check_books_with(
        &mut self,
        claims: &[Claim],
        exempt: Option<WalletId>,
    ) -> Result<(), Rejection> {
        let is_known =
            |claim: &Claim| self.books.find(claim.hash).is_some() || self.has_account(claim);
        let known = SmallVec::<[_; 2]>::from_iter(claims.iter().map(is_known));
        if claims.iter().zip(&known).any(|(claim, known)| !known && Some(claim.wallet) != exempt) {
            return Err(Rejection::NoAccount);
        }
        let book_of = |(claim, is_known): (&Claim, bool)| is_known.then(|| self.book_of(claim));
        let books = SmallVec::<[_; 2]>::from_iter(claims.iter().zip(known).map(book_of));
        claims.iter().zip(books).try_for_each(|(claim, book)| self.check_claim(claim, book))
    }

    #[inline]
    fn check_claim(&self, claim: &Claim, book: Option<BookNumber>) -> Result<(), Rejection> {
        // B8: a loss ends an epoch, and gives a book a head again that it had before the lost entries.
        let head = claim.head.in_epoch(self.governance.root_timestamp());
        match book {
            Some(book) => self.books.check(book, &head, claim.key, self.undo_log)?,
            None if head == self.first_head(claim) => {}
            None => return Err(Rejection::StaleBook),
        }
        // What a group key has claimed is among no debits of its own, so no opening entry has it.
        let is_groups = self.references.has_group_claim(claim.wallet, claim.key, self.timestamp);
        if is_groups { Err(Rejection::DuplicateReference) } else { Ok(()) }
    }

    fn has_account(&self, claim: &Claim) -> bool {
        self.accounts.has_wallet(claim.hash, self.accounts.len())
    }

    fn first_head(&self, claim: &Claim) -> Head {
        Head::first(self.governance.network(), claim.wallet)
    }

    /// Opens it if need be.
    #[inline]
    fn book_of(&mut self, claim @ &Claim { hash, .. }: &Claim) -> BookNumber {
        self.books.find(hash).unwrap_or_else(|| {
            let entries = self.accounts.opening_entries(hash, |it| self.accounts.rows.standing(it));
            let (first, lacks_account) = (self.first_head(claim), !self.has_account(claim));
            self.books.open(hash, first, entries, lacks_account, self.undo_log)
        })
    }

    /// Enters the keys of claims that have passed.
    pub(super) fn enter_claims(&mut self, claims: &[Claim], is_paid: bool) {
        for claim in claims {
            let book = self.book_of(claim);
            self.books.enter_new(book, claim.key, is_paid, self.undo_log);
        }
    }

    /// Enters an applied payment or hold that has no claims, once in each open book of those that it debits.
    #[inline]
    pub(super) fn enter_debits(&mut self, reference: Reference) {
        for (index, &[from, _]) in self.parties.iter().enumerate() {
            if let Some(book) = self.books.find(from)
                && self.parties[..index].iter().all(|&[earlier, _]| earlier != from)
            {
                self.books.enter_unchecked(book, reference, self.undo_log);
            }
        }
    }

    /// Enters an applied seizure that has no claims. It is none of its issuer's debits, so no opening entry
    /// could stand for it, and it opens the book itself.
    pub(super) fn enter_seizure(&mut self, issuer: WalletId, key: Reference) {
        let (hash, head) =
            (WalletHash::of(&issuer), Head::first(self.governance.network(), issuer));
        let book = self.book_of(&Claim { wallet: issuer, hash, head, key });
        self.books.enter_unchecked(book, key, self.undo_log);
    }

    /// A wallet whose book is open takes no claim by deadline. The reason is one that the programs which make
    /// those cannot read, so that they say "not known". They would take `duplicate_reference` for an answer.
    pub(super) fn check_bookless(&self, wallet: WalletHash) -> Result<(), Rejection> {
        self.books.find(wallet).map_or(Ok(()), |_| Err(Rejection::StaleBook))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Action, Currency, HoldTerms, Order, Outcome};
    use tidewater_testkit::{START, TestNetwork};

    use super::*;
    use crate::{Instruction, Ledger};

    /// It would take a million holds to fill the room, so the count is set.
    #[test]
    fn b6_once_their_room_is_full_only_a_resolver_that_is_paid_needs_no_account() {
        let network = TestNetwork::new(1);
        let mut ledger = Ledger::new(&network.committee, &network.opening_balances);
        ledger.books.without_account_count = BookClaim::MOST_BOOKS_WITHOUT_ACCOUNT - 1;
        ledger.begin_block(&network.block(network.committee.root(), START, &[]));
        let mut settle = |resolver, payee| {
            let (legs, wallet) =
                (vec![network.leg(0, payee, Currency::USD, 500)], network.wallet(resolver));
            let terms = Box::new(HoldTerms { legs, resolver: wallet, expiry: START, lock: None });
            let hold = network.signed(&[(0, 0)], Action::Hold { terms: terms.clone() });
            let action =
                Action::Settle { terms, hold: hold.id(), amounts: vec![500], secret: None };
            let (head, key) =
                (Head::first(network.committee.network(), wallet), Reference([1; 16]));
            let (signers, claims) =
                ([(resolver, resolver)], vec![BookClaim { signer: 0, head, key }]);
            let settlement =
                network.cosign(&signers, &Order { claims, ..network.draft(&signers, action) });
            ledger.apply(&[&hold, &settlement].map(Instruction::from))[1].outcome().unwrap()
        };
        let (applied, refused) = (Outcome::Applied, Outcome::rejected(Rejection::NoAccount));
        let outcomes =
            [(90, 90), (91, 1), (92, 1), (93, 93)].map(|(resolver, payee)| settle(resolver, payee));
        assert_eq!(outcomes, [applied, applied, refused, applied]);
        ledger.roll_back();
        assert_eq!(ledger.books.without_account_count, BookClaim::MOST_BOOKS_WITHOUT_ACCOUNT - 1);
    }

    /// The room is shared and never freed, so whoever takes a place in it must pay for that.
    #[test]
    fn b6_a_book_without_an_account_is_not_free() {
        let network = TestNetwork::new(1);
        let mut ledger = Ledger::new(&network.committee, &network.opening_balances);
        let (root, payer, resolver) =
            (network.committee.root(), network.wallet(0), network.wallet(90));
        let spendable = ledger.balance(payer, Currency::USD, root.height).unwrap().0.amount
            - ledger.settings(payer, Currency::USD, root.height).unwrap().locked;
        ledger.begin_block(&network.block(root, START, &[]));
        let legs = vec![network.leg(0, 1, Currency::USD, 500)];
        let terms = Box::new(HoldTerms { legs, resolver, expiry: START, lock: None });
        let hold = network.signed(&[(0, 0)], Action::Hold { terms: terms.clone() });
        let head = Head::first(network.committee.network(), resolver);
        let claims = vec![BookClaim { signer: 0, head, key: Reference([1; 16]) }];
        let draft = network.draft(&[(90, 90)], Action::Release { terms, hold: hold.id() });
        let release = network.cosign(&[(90, 90)], &Order { claims, ..draft });
        let all = network.transfer(0, 1, spendable);
        let outcome = ledger.apply(&[&hold, &release, &all].map(Instruction::from))[2].outcome();
        let is_free = ledger.books.without_account_count == 1 && outcome == Some(Outcome::Applied);
        tidewater_testkit::expect_failure("admitted-11", "for nothing", || {
            assert!(!is_free, "a place is taken for nothing");
        });
    }
}
