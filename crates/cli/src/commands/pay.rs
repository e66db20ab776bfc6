//! `tidewater send` and `tidewater submit`.

use std::path::PathBuf;

use anyhow::ensure;
use clap::Args;
use tidewater_api::json;
use tidewater_protocol::{Action, Currency, Leg, Transfer, WalletId};

use super::approvers::Approvers;
use super::outbox_folder::OutboxFolder;
use super::payment::{self, Source};
use super::receipt::Keep;
use super::terms::{self, Terms};
use crate::connection::Connection;
use crate::output::{self, Ending, Output};
use crate::{files, wallet_file};

#[derive(Args)]
pub struct Send {
    /// The sender's key file.
    #[arg(long, value_name = "FILE")]
    from: PathBuf,
    /// The payee: an address, or a key file.
    #[arg(long, value_name = "WALLET", value_parser = wallet_file::parse_wallet)]
    to: WalletId,
    /// How much, such as 10.50.
    #[arg(long)]
    amount: String,
    /// An ISO 4217 code. It is needed if the wallet has had any but USD, or the network's only one.
    #[arg(long)]
    currency: Option<Currency>,
    #[command(flatten)]
    terms: Terms,
    /// Save the signed transfer before sending it, for `submit` after a crash.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["reference", "out"])]
    save: Option<PathBuf>,
    /// Print the signed transfer instead of sending it.
    #[arg(long, conflicts_with_all = ["receipt", "out"])]
    sign_only: bool,
    #[command(flatten)]
    approvers: Approvers,
}

impl Send {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let approvers @ Approvers { connection, keep, .. } = &self.approvers;
        let (client, sender) = (connection.client().await?, wallet_file::read(&self.from)?);
        self.terms.doubting(client.read_with(sender.wallet, &sender.key))?;
        let currency =
            self.terms.currency(&client, connection, self.currency, sender.wallet).await?;
        let amount = terms::parse_amount(&client, currency, &self.amount).await?;
        let legs = vec![Leg { from: sender.wallet, to: self.to, currency, amount }];
        let order = client.order_for(vec![sender.signatory()], Action::Pay { legs }).await;
        if self.save.is_none() && !self.sign_only {
            return approvers.give(&client, order, &self.terms, (&sender, None), output).await;
        }
        let order = self.terms.apply(approvers.list(order, sender.signatory()), &client).await?;
        let keys = approvers.keys(&order, &[&sender.key])?;
        let outbox = self.terms.outbox(&client, connection, &order).await?;
        let sign = |transfer: &Transfer| {
            let signed = terms::sign(transfer, &keys)?;
            if let Some(path) = &self.save {
                files::create_json(path, &json::Transfer::from(&signed), files::PUBLIC)?;
            }
            Ok(signed)
        };
        if !self.sign_only {
            let verdict =
                terms::settle(&client, connection.genesis(), outbox, &order, sign).await?;
            return keep.conclude(verdict, &client, output);
        }
        let (transfer, verdict) = terms::prepare(connection.genesis(), outbox, &order).await?;
        // Whoever submits a settled transfer gets its receipt, so a script can simply run again.
        let signed = if verdict.is_some() { transfer } else { sign(&transfer)? };
        let described = json::Transfer::from(&signed);
        output.show(&described, &described.bytes)?;
        let Some(verdict) = verdict else { return Ok(Ending::Success) };
        output::note(format_args!("{}\n", verdict.text(&client.network().committee())));
        Ok(verdict.ending())
    }
}

#[derive(Args)]
pub struct Submit {
    #[command(flatten)]
    source: Source,
    #[command(flatten)]
    keep: Keep,
    #[command(flatten)]
    outbox: OutboxFolder,
    #[command(flatten)]
    connection: Connection,
}

impl Submit {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let (transfer, client) = (self.source.read()?, self.connection.client().await?);
        let missing: Vec<_> = transfer.missing_signers().map(payment::name).collect();
        ensure!(missing.is_empty(), "it still needs the signature of {}", missing.join(" and "));
        let verdict = terms::submit(&client, self.connection.genesis(), transfer).await;
        self.outbox.note(&verdict, &client, &self.connection).await;
        self.keep.conclude(verdict, &client, output)
    }
}
