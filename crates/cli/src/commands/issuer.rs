//! `tidewater wallet freeze`, `thaw` and `seize`.

use anyhow::ensure;
use clap::Args;
use tidewater_client::Client;
use tidewater_protocol::{Currency, WalletId};

use super::currency;
use super::terms::{self, Terms};
use super::wallet::Signing;
use crate::output::{Ending, Output};
use crate::wallet_file::{self, KeyFile};

#[derive(Args)]
pub struct Subject {
    /// Whose account: an address, or a key file.
    #[arg(value_parser = wallet_file::parse_wallet)]
    wallet: WalletId,
    #[command(flatten)]
    issuer: Signing,
}

impl Subject {
    pub async fn run(self, frozen: bool, output: Output) -> anyhow::Result<Ending> {
        let ((client, issuer, currency), approvers) = (self.open().await?, self.issuer.approvers);
        let order = client.freeze(issuer.signatory(), self.wallet, currency, frozen).await?;
        approvers.give(&client, order, &Terms::default(), (&issuer, None), output).await
    }

    async fn open(&self) -> anyhow::Result<(Client, KeyFile, Currency)> {
        let ((client, issuer), Signing { key, currency, .. }) =
            (self.issuer.open_as_named().await?, &self.issuer);
        let currency = currency::issued_by(&client, *currency, issuer.wallet)?;
        let is_issuer = terms::rules(&client, currency).await?.issuer == issuer.wallet;
        ensure!(is_issuer, "{} is not a key of the issuer of {currency}", key.display());
        Ok((client, issuer, currency))
    }
}

#[derive(Args)]
pub struct Seize {
    #[command(flatten)]
    subject: Subject,
    /// How much, such as 15.00. The account keeps its reserves.
    #[arg(long)]
    amount: String,
    #[command(flatten)]
    terms: Terms,
}

impl Seize {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let (client, issuer, currency) = self.subject.open().await?;
        let Subject { wallet, issuer: Signing { approvers, .. } } = self.subject;
        let amount = terms::parse_amount(&client, currency, &self.amount).await?;
        let order = client.seize(issuer.signatory(), wallet, currency, amount).await;
        approvers.give(&client, order, &self.terms, (&issuer, None), output).await
    }
}
