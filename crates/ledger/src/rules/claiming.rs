//! Claims in books: when they pass, and what is entered (B3, B4, B6, B8).

use std::num::NonZeroU16;

use smallvec::SmallVec;
use tidewater_protocol::{
    BookClaim, Head, HoldTerms, Leg, Reference, Rejection, Signatory, WalletId,
};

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

    /// Whether claims that have passed would open a book without an account, and no place is free (B6).
    pub(super) fn needs_paid_place(&self, claims: &[Claim]) -> bool {
        self.books.without_account_count >= BookClaim::FREE_BOOKS_WITHOUT_ACCOUNT
            && self.governance.configuration().rules().paid_books
            && claims.iter().any(|it| self.books.find(it.hash).is_none() && !self.has_account(it))
    }

    /// The hold's first payer pays for that place, if it has named this resolver. A stranger who
    /// releases an expired hold must not cost it anything.
    pub(super) fn lock_reserve_for_book(
        &mut self,
        terms: &HoldTerms,
        resolver: WalletId,
    ) -> Result<(), Rejection> {
        let (leg, refusal) = (terms.legs[0], Rejection::NoAccount);
        let mut control = self.controls.copy_of(leg.from);
        let (currency, count) = match control.book_reserves {
            Some((currency, count)) => (currency, count.checked_add(1).ok_or(refusal)?),
            None => (leg.currency, NonZeroU16::MIN),
        };
        let reserve = self.accounts.reserve(currency).filter(|_| resolver == terms.resolver);
        let account = self.accounts.find(control.wallet, currency);
        self.check_funds(account, reserve.ok_or(refusal)?, Some(&control)).map_err(|_| refusal)?;
        control.book_reserves = Some((currency, count));
        self.undo_log.put_control(self.controls, leg.from, control);
        Ok(())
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
    use tidewater_protocol::{Action, BlockResults, Currency, Order, Outcome, Transfer, codec};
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

    /// A ledger in which so many resolvers have opened a book without an account.
    fn with_places_taken(network: &TestNetwork, count: u32) -> Ledger {
        let mut ledger = Ledger::new(&network.committee, &network.opening_balances);
        ledger.books.without_account_count = count;
        ledger.begin_block(&network.block(network.committee.root(), START, &[]));
        ledger
    }

    /// Wallet 0 holds `amount` for `resolver`, which settles `paid` of it under a claim, or releases it.
    fn resolve(network: &TestNetwork, resolver: u64, amount: u64, paid: u64) -> [Transfer; 2] {
        let (legs, wallet) =
            (vec![network.leg(0, 1, Currency::USD, amount)], network.wallet(resolver));
        let terms = Box::new(HoldTerms { legs, resolver: wallet, expiry: START, lock: None });
        let hold = network.signed(&[(0, 0)], Action::Hold { terms: terms.clone() });
        let action = match paid {
            0 => Action::Release { terms, hold: hold.id() },
            _ => Action::Settle { terms, hold: hold.id(), amounts: vec![paid], secret: None },
        };
        [hold, claimed_by(network, resolver, action)]
    }

    fn claimed_by(network: &TestNetwork, wallet: u64, action: Action) -> Transfer {
        let head = Head::first(network.committee.network(), network.wallet(wallet));
        let claims = vec![BookClaim { signer: 0, head, key: Reference([1; 16]) }];
        let signers = [(wallet, wallet)];
        network.cosign(&signers, &Order { claims, ..network.draft(&signers, action) })
    }

    fn last_outcome(ledger: &mut Ledger, transfers: &[Transfer]) -> Outcome {
        let instructions = Vec::from_iter(transfers.iter().map(Instruction::from));
        ledger.apply(&instructions)[transfers.len() - 1].outcome().unwrap()
    }

    fn spendable(network: &TestNetwork) -> u64 {
        let ledger = Ledger::new(&network.committee, &network.opening_balances);
        let (height, payer) = (network.committee.root().height, network.wallet(0));
        ledger.balance(payer, Currency::USD, height).unwrap().0.amount
            - ledger.settings(payer, Currency::USD, height).unwrap().locked
    }

    /// The room is shared and never freed, so whoever would use it up must pay for that.
    #[test]
    fn b6_a_book_without_an_account_is_not_free() {
        let free = BookClaim::FREE_BOOKS_WITHOUT_ACCOUNT;
        for (version, taken, reserves) in [(8, free, 3), (8, free - 2, 1), (8, 0, 0), (7, free, 0)]
        {
            let network = TestNetwork::new(1).founded_with_version(version);
            let mut ledger = with_places_taken(&network, taken);
            for resolver in 90..93 {
                let outcome = last_outcome(&mut ledger, &resolve(&network, resolver, 500, 0));
                assert_eq!(outcome, Outcome::Applied);
            }
            let reserve = ledger.accounts.reserve(Currency::USD).unwrap();
            let left = spendable(&network) - reserves * reserve;
            let outcomes =
                [left + 1, left].map(|it| last_outcome(&mut ledger, &[network.transfer(0, 1, it)]));
            assert_eq!(
                outcomes,
                [Outcome::rejected(Rejection::InsufficientFunds), Outcome::Applied]
            );
            let control = ledger.controls.copy_of(network.wallet(0));
            assert_eq!(codec::decode(&codec::encode(&control)).ok(), Some(control));
            ledger.roll_back();
            assert_eq!(ledger.controls.copy_of(network.wallet(0)).book_reserves, None);
        }
    }

    #[test]
    fn b6_a_place_that_nobody_pays_for_is_refused_and_the_hold_stays() {
        let (network, free) = (TestNetwork::new(1), BookClaim::FREE_BOOKS_WITHOUT_ACCOUNT);
        let (mut ledger, all) = (with_places_taken(&network, free), spendable(&network));
        let refused = Outcome::rejected(Rejection::NoAccount);
        let [hold, whole] = resolve(&network, 90, all, all);
        let Ok(Action::Hold { terms }) = hold.action() else { unreachable!() };
        let release = Action::Release { terms, hold: hold.id() };
        assert_eq!(last_outcome(&mut ledger, &[hold, whole]), refused);

        let later = START + std::time::Duration::from_secs(1);
        let first = network.block(network.committee.root(), START, &[]).reference();
        let (height, block) = (first.height, first.digest);
        ledger.finish_block(BlockResults { height, block, entry_count: 2, ..ledger.tip });
        ledger.begin_block(&network.block(first, later, &[]));
        let by = |wallet| [claimed_by(&network, wallet, release.clone())];
        assert_eq!(last_outcome(&mut ledger, &by(91)), refused);
        assert_eq!(last_outcome(&mut ledger, &by(90)), Outcome::Applied);
        assert_eq!(ledger.books.without_account_count, free + 1);
    }
}
