//! `tidewater send` and `tidewater submit`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use clap::Args;
use tidewater_api::json;
use tidewater_client::Client;
use tidewater_protocol::{Currency, Reference, Timestamp, Transfer, WalletId};

use super::receipt::Keep;
use super::verdict::{Verdict, parse_transfer};
use crate::connection::Connection;
use crate::output::{Ending, Output};
use crate::{files, wallet_file};

/// After this long without an answer, the user is told what is going on.
const QUIET_WAIT: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct Send {
    /// The sender's key file.
    #[arg(long, value_name = "FILE")]
    from: PathBuf,
    /// The payee: a wallet id, or a key file.
    #[arg(long, value_name = "WALLET", value_parser = wallet_file::parse_wallet)]
    to: WalletId,
    /// How much, in minor units such as cents.
    #[arg(long)]
    amount: u64,
    /// An ISO 4217 code.
    #[arg(long, default_value = "USD")]
    currency: Currency,
    /// Free text, of up to 4,096 bytes. Every validator can read it.
    #[arg(long, default_value = "", hide_default_value = true)]
    memo: String,
    /// Your own 16-byte name for it, such as a UETR [default: random].
    #[arg(long, value_parser = |text: &str| text.replace('-', "").parse::<Reference>())]
    reference: Option<Reference>,
    /// How long it can take effect, such as `20s` [default: half of what genesis allows].
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    valid_for: Option<Duration>,
    /// Save the signed transfer before sending it, for `submit` after a crash.
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Print the signed transfer instead of sending it.
    #[arg(long, conflicts_with = "receipt")]
    sign_only: bool,
    #[command(flatten)]
    keep: Keep,
    #[command(flatten)]
    connection: Connection,
}

impl Send {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let client = self.connection.client()?;
        let mut order = client.order(self.to, self.currency, self.amount);
        order.memo = self.memo.into_bytes();
        order.reference = self.reference.unwrap_or(order.reference);
        if let Some(lifetime) = self.valid_for {
            order.deadline = Timestamp::from(SystemTime::now()) + lifetime;
        }
        let transfer = wallet_file::read(&self.from)?.sign(&order)?;
        let described = json::Transfer::from(&transfer);
        if let Some(path) = &self.save {
            files::create_json(path, &described, files::PUBLIC)?;
        }
        if self.sign_only {
            output.show(&described, &described.bytes)?;
            return Ok(Ending::Success);
        }
        self.keep.conclude(pay(&client, transfer).await, output)
    }
}

#[derive(Args)]
pub struct Submit {
    /// A file from `send --save`.
    file: PathBuf,
    #[command(flatten)]
    keep: Keep,
    #[command(flatten)]
    connection: Connection,
}

impl Submit {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let transfer = parse_transfer(&files::read_json(&self.file, "a saved transfer")?)?;
        self.keep.conclude(pay(&self.connection.client()?, transfer).await, output)
    }
}

pub async fn pay(client: &Client, transfer: Transfer) -> Verdict {
    let id = transfer.id();
    let mut submitting = std::pin::pin!(client.submit(transfer.clone()));
    let result = match tokio::time::timeout(QUIET_WAIT, &mut submitting).await {
        Ok(result) => result,
        Err(_) => {
            eprintln!(
                "No answer yet; `tidewater status` shows whether the validators are up.\n\
                 If you stop waiting, learn the outcome with `tidewater receipt get {id}`."
            );
            submitting.await
        }
    };
    Verdict::new(id, Some(&transfer), result)
}
