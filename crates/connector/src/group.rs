//! Which wallet's book makes a key count once among several wallets. The connector guesses none.

use std::collections::BTreeSet;

use sqlx::{query, query_scalar};
use tidewater_protocol::WalletId;

use crate::Store;
use crate::database::InTime;

/// Among which wallets a key is paid once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Group {
    /// Each wallet has keys of its own.
    #[default]
    PerWallet,
    /// Every order also claims its key in this wallet's book.
    Under(WalletId),
}

/// Why a connector does not know its group wallet.
#[derive(Debug, thiserror::Error)]
pub enum GroupError {
    /// The database is out of reach, or has refused.
    #[error("the database has failed: {0}")]
    Database(#[from] sqlx::Error),
    /// It has several wallets, and nothing names one.
    #[error(
        "with several wallets, give every copy the same --group-key, whose wallet needs an account and \
        may be one of these. To pay a key once for each wallet instead, add --keys-per-wallet"
    )]
    Unnamed,
    /// Its wallets are no longer just the one that the database names.
    #[error(
        "this database's connector has kept its keys in the book of {0}. Give every copy the same \
        --group-key. Unless that is this wallet's, or it stays a --key, those keys can be paid again"
    )]
    Changed(WalletId),
}

impl Store {
    /// The given group wallet, else the only wallet. The database names it from then on, so that no change
    /// of `--key` changes it unnoticed. That name chooses none, since another copy's database may have another.
    pub async fn group(
        &self,
        given: Option<WalletId>,
        wallets: &BTreeSet<WalletId>,
    ) -> Result<Group, GroupError> {
        if given.is_none() && wallets.is_empty() {
            return Ok(Group::PerWallet);
        }
        loop {
            let select = query_scalar("SELECT group_wallet FROM feed GROUP BY only_row");
            let text: Option<String> = select.fetch_one(&self.readers).in_time().await?;
            let named = text.as_deref().map(str::parse).transpose().map_err(sqlx::Error::decode)?;
            let only = wallets.first().copied().filter(|_| wallets.len() == 1);
            let unchanged = only.filter(|&it| named.is_none_or(|named| named == it));
            let wallet = given
                .or(unchanged)
                .ok_or(named.map_or(GroupError::Unnamed, GroupError::Changed))?;
            if named == Some(wallet) {
                return Ok(Group::Under(wallet));
            }
            // Another copy may be naming its own just now.
            let update =
                query("UPDATE feed SET group_wallet = $1 WHERE COALESCE(group_wallet, '') = $2");
            self.write(update.bind(wallet.to_string()).bind(text.unwrap_or_default())).await?;
        }
    }
}
