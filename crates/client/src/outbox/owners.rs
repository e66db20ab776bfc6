//! Whose reference it is. Filing, reading and signing all go by this.

use std::collections::BTreeSet;

use tidewater_protocol::{Transfer, WalletId};

/// The wallets to which the reference of a new order belongs: the debited ones that are the caller's
/// own, or else all that it debits. That of any other order, such as a hold's end, is its signer's.
pub(super) fn owners_of(order: &Transfer, is_own: impl Fn(WalletId) -> bool) -> BTreeSet<WalletId> {
    let (own, others): (BTreeSet<_>, _) = debited_by(order).partition(|&wallet| is_own(wallet));
    [own, others].into_iter().find(|it| !it.is_empty()).unwrap_or([order.sender()].into())
}

/// Whether an order that has been made uses up the reference of this wallet.
pub(super) fn is_owner(wallet: WalletId, made: &Transfer) -> bool {
    owners_of(made, |it| made.is_paid_by(it)).contains(&wallet)
}

/// The end of a hold is no new payment.
pub(super) fn debited_by(order: &Transfer) -> impl Iterator<Item = WalletId> {
    order.legs().filter(|_| !order.resolves()).map(|leg| leg.from)
}

/// The wallets under which it is filed, in the order that all writers keep. They are all that any caller
/// could take for its owners, so a repeat that names others finds it too.
pub(super) fn filing_wallets(order: &Transfer) -> Vec<WalletId> {
    let mut wallets = Vec::from_iter(owners_of(order, |_| true));
    wallets.sort_by_cached_key(WalletId::to_string);
    wallets
}
