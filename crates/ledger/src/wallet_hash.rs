//! What stands for a wallet in every table (E24).

use std::hash::Hash;

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable};
use tidewater_protocol::{Digest, WalletId};

use crate::table::Key;

/// The first 160 bits of the SHA-256 of a wallet's id.
///
/// A part of the id itself would not do, since anyone can name a payee who shares it. Matching
/// somebody else's hash takes 2^160 tries, divided by the wallets. Making two of one's own alike takes
/// 2^80, and gains nothing: they are then one wallet, with the same accounts, keys and freezes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[derive(BorshSerialize, BorshDeserialize)]
#[repr(transparent)]
pub(crate) struct WalletHash(pub [u8; 20]);

impl WalletHash {
    pub fn of(wallet: &WalletId) -> Self {
        Digest::sha256(&wallet.0).into()
    }

    /// Several times faster than one by one.
    pub fn of_each(wallets: Vec<WalletId>) -> impl Iterator<Item = Self> {
        let ids: Vec<_> = wallets.into_iter().map(|wallet| wallet.0).collect();
        Digest::sha256_of_each(&ids).into_iter().map(Self::from)
    }

    /// Each item with the hash of its wallet. They are hashed in groups that fit in the cache.
    pub fn beside<T>(
        mut items: impl Iterator<Item = T>,
        wallet: impl Fn(&T) -> WalletId,
    ) -> impl Iterator<Item = (Self, T)> {
        let groups = std::iter::repeat_with(move || Vec::from_iter(items.by_ref().take(1024)));
        groups
            .take_while(|group| !group.is_empty())
            .flat_map(move |group| Self::of_each(group.iter().map(&wallet).collect()).zip(group))
    }

    /// Enough of it for an index.
    #[inline]
    pub fn number(&self) -> u128 {
        u128::from_le_bytes(self.0.as_chunks().0[0])
    }
}

impl From<Digest> for WalletHash {
    fn from(digest: Digest) -> Self {
        Self(digest.0.as_chunks().0[0])
    }
}

impl Key for WalletHash {
    fn numbers(&self) -> impl Hash {
        self.number()
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Currency, Height, Outcome, Rejection, TransferOrder};
    use tidewater_testkit::{START, TestNetwork};

    use super::*;
    use crate::controls::{Control, Freeze};
    use crate::{Instruction, Ledger};

    fn begun(network: &TestNetwork) -> Ledger {
        let mut ledger = Ledger::new(&network.committee, &network.opening_balances);
        ledger.begin_block(&network.block(network.committee.root(), START, &[]));
        ledger
    }

    #[test]
    fn e24_a_payee_who_copies_31_bytes_of_an_id_gets_an_account_of_its_own() {
        let network = TestNetwork::new(1);
        let (mut ledger, victim) = (begun(&network), network.wallet(1));
        for byte in 0..32 {
            let mut to = victim;
            to.0[byte] ^= 1;
            let transfer = network.sign(0, &TransferOrder { payee: to, ..network.order(1, 100) });
            let (count, lines) =
                (ledger.accounts.len(), ledger.apply(&[Instruction::from(&transfer)]));
            assert_eq!(lines[0].outcome(), Some(Outcome::Applied));
            assert_eq!(ledger.accounts.find(WalletHash::of(&to), Currency::USD), Some(count));
        }
        let account = ledger.accounts.find(WalletHash::of(&victim), Currency::USD).unwrap();
        assert_eq!(ledger.accounts.rows.standing(account), ledger.standing(account, Height(0)));
    }

    /// Nobody can make two hashes collide, so the twin's instruction is given the other's.
    #[test]
    fn e24_a_frozen_wallets_twin_cannot_spend() {
        let network = TestNetwork::new(1);
        let (mut ledger, mut control) = (begun(&network), Control::new(network.wallet(0)));
        control.set_freeze(Currency::USD, Freeze { is_frozen: true, sequence: 1 });
        let mut twins = Instruction::from(&network.sign(1, &network.order(2, 1)));
        twins.parties[0] = control.wallet;
        for (signing_key, reason) in [(0, Rejection::WrongKey), (1, Rejection::Frozen)] {
            let row = ledger.controls.find_or_add(&control);
            ledger.controls.table[row].signing_key = network.wallet(signing_key);
            twins.id = network.sign(1, &network.order(3, 1 + signing_key)).id();
            let outcome = ledger.apply(std::slice::from_ref(&twins))[0].outcome();
            assert_eq!(outcome, Some(Outcome::rejected(reason)));
        }
    }
}
