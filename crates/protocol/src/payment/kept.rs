//! Which rejections the ledger keeps, so that they use up their references as payments do (E33).
//!
//! That follows from a transfer, its outcome and its block's version alone. It must, or a liar could
//! fill a list of debits with other rejections, and so hide a payment.

use std::ops::Deref;

use crate::{Currency, Leg, Rejection, Signatory, Transfer, WalletId};

impl Rejection {
    /// Whether it is kept, if its order names its payers. The others say that the payers have not
    /// given the order, that the reference is used up already, or that there is nowhere to keep it.
    pub fn is_kept(self) -> bool {
        use Rejection::{ApprovalRequired, DuplicateReference, NoAccount, StaleBook, WrongKey};
        !matches!(self, WrongKey | ApprovalRequired | DuplicateReference | NoAccount | StaleBook)
    }
}

impl Leg {
    /// The index of the first leg from each of these payers, in the order of the legs.
    pub fn firsts_from(payers: &[Signatory], legs: &[Self]) -> impl Iterator<Item = usize> {
        (0..legs.len()).filter(move |&index| {
            let from = legs[index].from;
            payers.iter().any(|it| it.wallet == from)
                && legs[..index].iter().all(|it| it.from != from)
        })
    }
}

impl<B: Deref<Target = [u8]>> Transfer<B> {
    /// The accounts among whose debits a rejection of it is kept: that of each named payer's first leg.
    pub fn keeping_accounts(&self) -> Vec<(WalletId, Currency)> {
        let count = self.deadline().payer_count().filter(|_| self.claims_reference());
        let payers = Vec::from_iter(self.signers().take(count.unwrap_or(0)));
        let legs = Vec::from_iter(self.legs());
        Leg::firsts_from(&payers, &legs).map(|it| (legs[it].from, legs[it].currency)).collect()
    }
}
