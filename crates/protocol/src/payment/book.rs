//! A wallet's book: the hash-chained list of the idempotency keys that it has used (B1 to B8).
//!
//! Validators keep only its head in memory. A client searches a copy, and signs the head of what it
//! searched. Which entries a transfer makes follows from its bytes and its outcome alone, so a client
//! can check an entry against its receipt.

use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::TransferError::Malformed;
use crate::codec::{self, byte_string};
use crate::payment::transfer::field;
use crate::{
    Action, Currency, Digest, Height, NetworkId, Outcome, Position, Reference, Signatory,
    Timestamp, Transfer, TransferError, WalletId,
};

// The bits beside an entry's position.
const UNPAID: u64 = 1 << 63;
const OPENING: u64 = 1 << 62;

byte_string! {
    /// The hash of a book up to some entry.
    Head, 20
}

impl Head {
    /// That of a book without entries.
    pub fn first(network: NetworkId, wallet: WalletId) -> Self {
        Self::of(&codec::encode(&("tidewater book", network, wallet)))
    }

    /// That of the book with one more entry.
    #[inline]
    pub fn next(self, entry: &BookEntry) -> Self {
        Self::of(&self.joined(entry))
    }

    /// The same for each, side by side.
    pub fn next_of_each(steps: &[(Self, BookEntry)]) -> impl Iterator<Item = Self> + use<> {
        let messages = Vec::from_iter(steps.iter().map(|(head, entry)| head.joined(entry)));
        Digest::sha256_of_each(&messages).into_iter().map(|digest| Self(field(&digest.0, 0)))
    }

    fn joined(self, entry: &BookEntry) -> [u8; size_of::<Self>() + size_of::<BookEntry>()] {
        let mut bytes = [0; _];
        let (head, rest) = bytes.split_at_mut(size_of::<Self>());
        head.copy_from_slice(&self.0);
        rest.copy_from_slice(&entry.0);
        bytes
    }

    /// That of the book with these further entries, oldest first.
    pub fn after<'a>(self, entries: impl IntoIterator<Item = &'a BookEntry>) -> Self {
        entries.into_iter().fold(self, Self::next)
    }

    /// How a claim names it in the epoch that `began` then, and the other way round (B8). The first began at 0.
    #[inline]
    pub fn in_epoch(mut self, began: Timestamp) -> Self {
        self.0.iter_mut().zip(began.0.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
        self
    }

    fn of(bytes: &[u8]) -> Self {
        Self(field(&Digest::sha256(bytes).0, 0))
    }
}

byte_string! {
    /// A used key and where it was used. An *opening entry* stands for an account's earlier debits instead.
    BookEntry, 24
}

impl BookEntry {
    /// The transfer at `position` has used up `key`.
    pub fn new(key: Reference, position: Position, is_paid: bool) -> Self {
        Self::of(key.0, position.0 | if is_paid { 0 } else { UNPAID })
    }

    /// The wallet had `count` debits in this currency when its book opened, up to `cursor` (B6).
    pub fn opening(currency: Currency, count: u64, cursor: Position) -> Self {
        Self::of(field(&codec::encode(&(currency, [0u8; 5], count)), 0), cursor.0 | OPENING)
    }

    /// The key, unless it is an opening entry.
    pub fn key(&self) -> Option<Reference> {
        (self.word() & OPENING == 0).then(|| Reference(field(&self.0, 0)))
    }

    /// The position of its transfer, or the cursor of an opening entry.
    pub fn position(&self) -> Position {
        Position(self.word() & !(UNPAID | OPENING))
    }

    /// Whether its transfer was applied, and was no note.
    pub fn is_paid(&self) -> bool {
        self.word() & (UNPAID | OPENING) == 0
    }

    /// The currency and the number of debits, if it is an opening entry.
    pub fn earlier_debits(&self) -> Option<(Currency, u64)> {
        let currency = Currency::new(field(&self.0, 0)).ok().filter(|_| self.key().is_none())?;
        Some((currency, u64::from_le_bytes(field(&self.0, 8))))
    }

    fn of(front: [u8; 16], word: u64) -> Self {
        let mut bytes = [0; 24];
        bytes[..16].copy_from_slice(&front);
        bytes[16..].copy_from_slice(&word.to_le_bytes());
        Self(bytes)
    }

    fn word(&self) -> u64 {
        u64::from_le_bytes(field(&self.0, 16))
    }
}

/// "This signer's wallet had not used this key when its book had this head" (B2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BookClaim {
    /// Its place among the order's signers, from 0.
    pub signer: u8,
    /// The head of the copy that was searched, [in the epoch](Head::in_epoch) in which that was read.
    pub head: Head,
    /// What was not found there.
    pub key: Reference,
}

impl BookClaim {
    /// The most claims in an order.
    pub const MOST: usize = 8;
    /// The most books that resolvers without an account can open (B6).
    pub const MOST_BOOKS_WITHOUT_ACCOUNT: u32 = 1 << 20;
    /// So many of them are free. From version 8, each further one locks a reserve of its hold's payer.
    pub const FREE_BOOKS_WITHOUT_ACCOUNT: u32 = 1 << 19;
    pub(crate) const BYTES: usize = 37;

    pub(crate) fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        Self { signer: bytes[0], head: Head(field(bytes, 1)), key: Reference(field(bytes, 21)) }
    }

    /// Checks that no two are of the same wallet and key.
    pub(crate) fn check_all(claims: &[Self], signers: &[Signatory]) -> Result<(), TransferError> {
        let named = claims.iter().map(|it| (signers[usize::from(it.signer)].wallet, it.key));
        let are_distinct = crate::network::configuration::distinct(named);
        are_distinct.then_some(()).ok_or(Malformed("a wallet claims one key twice"))
    }
}

/// "After the block at this height, this wallet's book had this head, or would have opened with it."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BookStatus {
    /// Whose.
    pub wallet: WalletId,
    /// The hash of all its entries.
    pub head: Head,
    /// How many those are, opening entries included.
    pub count: u64,
    /// As of which block.
    pub height: Height,
    /// That block's time.
    pub timestamp: Timestamp,
}

impl Action {
    /// Whether an order that ends so uses up the keys that it claims and, if it does, whether they are paid (B4).
    ///
    /// A rejection for authority or for a claim uses up nothing, or a stranger could. Nor does one of an
    /// action that the ledger takes only once anyway: its signer must be free to try again.
    pub fn pays_keys(&self, outcome: Outcome) -> Option<bool> {
        match (self, outcome) {
            (_, Outcome::Applied) => Some(*self != Self::Note),
            (
                Self::Pay { .. } | Self::Hold { .. } | Self::Note,
                Outcome::Rejected { reason, .. },
            ) => reason.is_kept().then_some(false),
            _ => None,
        }
    }
}

impl<B: Deref<Target = [u8]>> Transfer<B> {
    /// What it adds to the wallet's book, if that is open, when it takes this position with this outcome (B4).
    /// Before [`Rules::entered_seizures`](crate::Rules), a seizure without claims added nothing.
    pub fn book_entries(
        &self,
        wallet: WalletId,
        position: Position,
        outcome: Outcome,
    ) -> Vec<BookEntry> {
        if self.claims().next().is_none() {
            let is_own = self.is_paid_by(wallet) || (self.seizes() && self.sender() == wallet);
            let is_entered = outcome == Outcome::Applied && is_own;
            return Vec::from_iter(
                is_entered.then(|| BookEntry::new(self.reference(), position, true)),
            );
        }
        let is_paid = self.action().ok().and_then(|action| action.pays_keys(outcome));
        let own = self.claims().filter(|&(claimant, _)| claimant == wallet);
        own.filter_map(|(_, claim)| Some(BookEntry::new(claim.key, position, is_paid?))).collect()
    }
}
