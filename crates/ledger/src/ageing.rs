//! A ledger that starts as years of credits would have left it, for measuring with very many accounts.

use tidewater_protocol::{CutMeter, Height, WalletId};

use crate::Ledger;
use crate::accounts::Accounts;
use crate::rows::AccountKey;
use crate::wallet_hash::WalletHash;

impl Ledger {
    /// Opens an account for each of the `wallets` in every currency, as if its issuer had paid it
    /// `amount`. They take room, and keep a reserve. The first block then ends a cut, so that they
    /// are all in a checkpoint. No log leads to such a ledger, so it cannot be audited.
    ///
    /// # Panics
    /// If it has executed a block, or if an issuer cannot mint so much.
    pub fn aged(
        mut self,
        wallets: impl Iterator<Item = WalletId>,
        amount: u64,
        threads: usize,
    ) -> Self {
        assert_eq!(self.tip.height, Height(0), "only a new ledger can be aged");
        let currencies = &self.governance.configuration().currencies;
        let Accounts { mut rows, opening_count, .. } = self.accounts;
        let mut count = 0;
        for (wallet, _) in WalletHash::beside(wallets, |&wallet| wallet) {
            for currency in 0..currencies.len() {
                rows.push(AccountKey::new(wallet, currency), amount);
            }
            count += 1;
        }
        for issuer in (0..).take(currencies.len()) {
            rows.set_balance(
                issuer,
                rows.packed(issuer).balance().strict_sub(amount.strict_mul(count)),
            );
        }
        self.accounts = Accounts::from_rows(rows, opening_count, currencies, threads);
        self.cuts.meter = CutMeter::FULL;
        self
    }
}
