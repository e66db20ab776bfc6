//! The wallets of an aged ledger: a long, cold tail that credits have opened.
//!
//! Their ids follow from their numbers, and nobody has their keys. So each validator makes them by
//! itself, and neither the generator nor the checker keeps a list.

use rand::{Rng, RngExt};
use tidewater_checker::EarlierAccounts;
use tidewater_protocol::WalletId;

use crate::Layout;

/// What each holds, in each currency.
const BALANCE: u64 = 5_000;
/// The lab's networks have two currencies, and each of these wallets has an account in both.
const ACCOUNTS_PER_WALLET: u32 = 2;
/// The share of payments that go to one of them, drawn evenly. The rest keep their busy payees.
const SHARE_OF_PAYEES: f64 = 0.5;

#[derive(Clone, Copy)]
pub(crate) struct Aged {
    pub wallets: u32,
}

impl Aged {
    pub fn of(layout: &Layout) -> Self {
        Self { wallets: layout.aged_accounts / ACCOUNTS_PER_WALLET }
    }

    fn wallet(number: u32) -> WalletId {
        let mut id = *b"....a wallet of an aged ledger..";
        id[..4].copy_from_slice(&number.to_le_bytes());
        WalletId(id)
    }

    /// What a validator makes of the ledger of genesis.
    pub fn hook(self) -> tidewater_node::WrapLedger {
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
        std::sync::Arc::new(move |ledger| match self.wallets {
            0 => ledger,
            wallets => ledger.aged((0..wallets).map(Self::wallet), BALANCE, threads),
        })
    }

    /// The payee to put in place of a payment's own, if any.
    pub fn payee(self, random: &mut impl Rng) -> Option<WalletId> {
        (self.wallets > 0 && random.random_bool(SHARE_OF_PAYEES))
            .then(|| Self::wallet(random.random_range(0..self.wallets)))
    }

    pub fn for_checker(self) -> EarlierAccounts {
        let has = move |wallet: WalletId| {
            let number = u32::from_le_bytes(wallet.0.as_chunks().0[0]);
            number < self.wallets && wallet == Self::wallet(number)
        };
        EarlierAccounts { wallets: self.wallets, balance: BALANCE, has: Box::new(has) }
    }
}
