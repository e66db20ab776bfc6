//! `tidewater hold`, `settle` and `release`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use tidewater_client::{Client, FullId};
use tidewater_protocol::{Action, Currency, Digest, HoldTerms, Leg, Secret, WalletId};

use super::approvers::Approvers;
use super::payment;
use super::terms::{self, Terms};
use crate::output::{self, Ending, Output};
use crate::wallet_file::{self, KeyFile};
use crate::{describe, files};

/// What makes a payment a hold.
#[derive(Args)]
pub struct Conditions {
    /// The wallet that may settle the hold, or release it early. For a second person's approval,
    /// name the wallet that pays.
    #[arg(long, value_name = "WALLET", value_parser = wallet_file::parse_wallet)]
    #[arg(requires = "expires_in")]
    resolver: Option<WalletId>,
    /// How long the hold can be settled, such as 4h or 30d. Afterwards anyone may release it.
    #[arg(long, value_name = "TIME", value_parser = tidewater_protocol::parse_duration)]
    #[arg(requires = "resolver")]
    expires_in: Option<Duration>,
    /// A settlement must show the 32 bytes that have this SHA-256.
    #[arg(long, value_name = "HASH", requires = "resolver")]
    lock: Option<Digest>,
    /// A settlement must show the secret in this file, which is made unless it exists.
    #[arg(long, value_name = "FILE", requires = "resolver", conflicts_with = "lock")]
    secret: Option<PathBuf>,
}

impl Conditions {
    /// `None` if no hold is asked for.
    pub async fn terms(&self, legs: &[Leg], client: &Client) -> anyhow::Result<Option<HoldTerms>> {
        let Some((resolver, life)) = self.resolver.zip(self.expires_in) else { return Ok(None) };
        ensure!(life <= HoldTerms::MAX_LIFE, "--expires-in can be at most 30d");
        if let Some(path) = self.secret.as_ref().filter(|path| !path.exists()) {
            let secret = format!("{}\n", Secret(rand::random()));
            files::create(path, secret.as_bytes(), files::PRIVATE)?;
        }
        let lock = read_secret(self.secret.as_deref())?.map(|it| it.lock()).or(self.lock);
        client.confirmed_now().await.map_err(tidewater_client::OutboxError::from)?;
        let expiry = tidewater_client::hold_life::expiry(client.now_for_holds().await, life);
        Ok(Some(HoldTerms { legs: legs.to_vec(), resolver, expiry, lock }))
    }
}

fn read_secret(path: Option<&Path>) -> anyhow::Result<Option<Secret>> {
    let Some(path) = path else { return Ok(None) };
    let secret = files::read(path)?.trim().parse().ok().map(Some);
    secret.with_context(|| format!("{} does not hold 64 hexadecimal digits", path.display()))
}

#[derive(Args)]
#[command(mut_arg("resolver", |it| it.required(true)))]
pub struct Hold {
    /// The payer's key file.
    #[arg(long, value_name = "FILE")]
    from: PathBuf,
    /// The payee: an address, or a key file.
    #[arg(long, value_name = "WALLET", value_parser = wallet_file::parse_wallet)]
    to: WalletId,
    /// The most that it can pay, such as 10.50.
    #[arg(long)]
    amount: String,
    /// An ISO 4217 code. It is needed if the wallet has had any but USD, or the network's only one.
    #[arg(long)]
    currency: Option<Currency>,
    #[command(flatten)]
    conditions: Conditions,
    #[command(flatten)]
    terms: Terms,
    #[command(flatten)]
    approvers: Approvers,
}

impl Hold {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let client = self.approvers.connection.client().await?;
        let payer = wallet_file::read(&self.from)?;
        self.terms.doubting(client.read_with(payer.wallet, &payer.key))?;
        let currency = self
            .terms
            .currency(&client, &self.approvers.connection, self.currency, payer.wallet)
            .await?;
        let amount = terms::parse_amount(&client, currency, &self.amount).await?;
        let leg = Leg { from: payer.wallet, to: self.to, currency, amount };
        let terms =
            self.conditions.terms(&[leg], &client).await?.expect("they are required").into();
        let order = client.order_for(vec![payer.signatory()], Action::Hold { terms }).await;
        self.approvers.give(&client, order, &self.terms, (&payer, None), output).await
    }
}

const OWN_REFERENCE: &str = "A name for this order, other than the hold's. Running the command \
    again under it gives the same receipt, and not the exit code 8 [default: a random one]";

#[derive(Args)]
#[command(mut_arg("reference", |it| it.help(OWN_REFERENCE)), mut_arg("memo", |it| it.hide(true)))]
pub struct Decision {
    /// The id of the transfer that placed the hold.
    hold: FullId,
    /// The key file that gives the order.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Do not show the hold and ask first. It asks only at a terminal.
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    terms: Terms,
    #[command(flatten)]
    approvers: Approvers,
}

impl Decision {
    pub async fn release(self, output: Output) -> anyhow::Result<Ending> {
        let (client, owner, hold) = self.open("Release it?").await?;
        let order = client.release(owner.signatory(), &hold).await;
        self.approvers.give(&client, order, &self.terms, (&owner, None), output).await
    }

    async fn open(
        &self,
        question: &str,
    ) -> anyhow::Result<(Client, KeyFile, tidewater_client::Hold)> {
        let client = self.approvers.connection.client().await?;
        let (owner, hold) = (wallet_file::read(&self.key)?, client.find_hold(self.hold.id).await?);
        // Two desks would both give that one, and both hear that they had settled it.
        ensure!(
            self.terms
                .reference
                .as_ref()
                .is_none_or(|it| it.bytes != hold.record.transfer.reference()),
            "--reference must differ from the hold's; leave it out, or name this order anew"
        );
        ensure!(self.terms.memo.is_none(), "this order takes the hold's memo; leave out --memo");
        if self.terms.reference.is_some() {
            self.terms.doubting(client.read_with(owner.wallet, &owner.key))?;
        }
        if !self.yes {
            let rows = describe::terms(&client.network().committee(), &hold.record.transfer);
            payment::ask(&output::table(&rows), question)?;
        }
        Ok((client, owner, hold))
    }
}

#[derive(Args)]
pub struct Settle {
    /// How much of the first leg to pay. Other legs pay the same share [default: all].
    #[arg(long)]
    amount: Option<String>,
    /// The file with the secret, if the hold has a lock.
    #[arg(long, value_name = "FILE")]
    secret: Option<PathBuf>,
    #[command(flatten)]
    decision: Decision,
}

impl Settle {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let secret = read_secret(self.secret.as_deref())?;
        let (client, owner, hold) = self.decision.open("Settle it?").await?;
        let HoldTerms { ref legs, resolver, lock, .. } = hold.terms;
        ensure!(owner.wallet == resolver, "only its resolver, {resolver}, can settle this hold");
        ensure!(lock.is_none() || secret.is_some(), "this hold has a lock: give --secret");
        let amounts = match &self.amount {
            Some(text) => {
                hold.terms.part(terms::parse_amount(&client, legs[0].currency, text).await?)
            }
            None => hold.terms.whole(),
        };
        let order = client.settle(owner.signatory(), &hold, amounts, secret).await;
        let Decision { approvers, terms, .. } = self.decision;
        approvers.give(&client, order, &terms, (&owner, None), output).await
    }
}
