//! Claims in books: when they pass, and what is entered (B3, B4, B6).

use smallvec::SmallVec;
use tidewater_protocol::{Head, Leg, Reference, Rejection, Signatory, WalletId};

use super::{Entry, Failure, Request, is_signing_key};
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

impl Entry<'_> {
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
    pub(super) fn check_books(&mut self, claims: &[Claim]) -> Result<(), Rejection> {
        let has_account = |claim: &Claim| {
            self.books.find(claim.hash).is_some()
                || self.accounts.has_wallet(claim.hash, self.accounts.len())
        };
        claims.iter().all(has_account).then_some(()).ok_or(Rejection::NoAccount)?;
        let books = SmallVec::<[_; 2]>::from_iter(claims.iter().map(|it| self.book_of(it)));
        claims.iter().zip(books).try_for_each(|(claim, book)| {
            self.books.check(book, &claim.head, claim.key, self.undo_log)?;
            // What a group key has claimed is among no debits of its own, so no opening entry has it.
            let is_groups =
                self.references.has_group_claim(claim.wallet, claim.key, self.timestamp);
            if is_groups { Err(Rejection::DuplicateReference) } else { Ok(()) }
        })
    }

    fn book_of(&mut self, &Claim { wallet, hash, .. }: &Claim) -> BookNumber {
        self.books.find(hash).unwrap_or_else(|| {
            let entries = self.accounts.opening_entries(hash, |it| self.accounts.rows.standing(it));
            let first = Head::first(self.governance.network(), wallet);
            self.books.open(hash, first, entries, self.undo_log)
        })
    }

    /// Enters the keys of claims that have passed.
    pub(super) fn enter_claims(&mut self, claims: &[Claim], is_paid: bool) {
        for claim in claims {
            let book = self.books.find(claim.hash).expect("the claim has opened it");
            self.books.enter(book, claim.key, is_paid, self.undo_log);
        }
    }

    /// Enters an applied payment or hold that has no claims, once in each open book of those that it debits.
    #[inline]
    pub(super) fn enter_debits(&mut self, reference: Reference) {
        for (index, &[from, _]) in self.parties.iter().enumerate() {
            if let Some(book) = self.books.find(from)
                && self.parties[..index].iter().all(|&[earlier, _]| earlier != from)
            {
                self.books.enter(book, reference, true, self.undo_log);
            }
        }
    }

    /// Whether the wallet's book has opened, so that it takes no more claims of the old kind.
    pub(super) fn has_book(&self, wallet: WalletId) -> bool {
        self.books.find(WalletHash::of(&wallet)).is_some()
    }
}
