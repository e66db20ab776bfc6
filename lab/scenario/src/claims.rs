//! Which payments claim their references in their senders' books, and which of those come twice.

/// So many wallets pay through books: a few busy ones, and many quiet ones.
pub(crate) const CLAIMING_WALLETS: u32 = 4_096;
/// This share of the claims repeats an earlier one.
pub(crate) const REPEATED_SHARE: f64 = 0.02;
/// Each claim takes a random one of so many slots, and can be repeated until another takes that.
pub(crate) const SLOTS: usize = 64;

/// How a payment claims its reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    pub(crate) slot: usize,
    /// Whether a second client makes an earlier payment again, with a copy of the book that is as old.
    pub is_repeat: bool,
}

/// What a runner has signed the claims with that may yet be repeated: their keys and heads.
pub struct Claimed<T>([Option<(u32, T)>; SLOTS]);

impl<T: Copy> Default for Claimed<T> {
    fn default() -> Self {
        Self([None; SLOTS])
    }
}

impl<T: Copy> Claimed<T> {
    /// What to sign this claim of `wallet` with: what it repeats, or else something `new`.
    pub fn terms(&mut self, wallet: u32, claim: Claim, new: impl FnOnce() -> T) -> T {
        let slot = &mut self.0[claim.slot];
        let repeated = slot.filter(|it| claim.is_repeat && it.0 == wallet);
        slot.insert(repeated.unwrap_or_else(|| (wallet, new()))).1
    }
}
