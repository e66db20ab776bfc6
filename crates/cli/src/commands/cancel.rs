//! `tidewater cancel`.

use std::path::PathBuf;

use anyhow::{Context, bail};
use clap::Args;
use serde_json::json;
use tidewater_client::{Final, Meaning, OutboxAnswer, OutboxError, Scope, Used};
use tidewater_protocol::Transfer;

use super::outbox_folder::OutboxOptions;
use super::receipt::Keep;
use super::terms::{self, NamedReference};
use super::verdict::Verdict;
use crate::connection::Connection;
use crate::output::{self, Ending, MayBePaid, Output};
use crate::wallet_file;

#[derive(Args)]
pub struct Cancel {
    /// A key file of the wallet that would pay. Any one key of a policy will do.
    #[arg(long, value_name = "FILE")]
    from: PathBuf,
    /// The payment's reference.
    #[arg(long, value_name = "TEXT")]
    reference: NamedReference,
    #[command(flatten)]
    outbox: OutboxOptions,
    #[command(flatten)]
    keep: Keep,
    #[command(flatten)]
    connection: Connection,
}

impl Cancel {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let (client, payer) = (self.connection.client().await?, wallet_file::read(&self.from)?);
        client.read_with(payer.wallet, &payer.key).context(MayBePaid)?;
        let outbox = self.outbox.open_for(&client, &self.connection, &[payer.signatory()]).await?;
        let sign = async |note: &Transfer| terms::sign(note, &[&payer.key]).context(MayBePaid);
        let scope = Scope::default();
        let cancelling = outbox.cancel(payer.signatory(), self.reference.bytes, &scope, sign);
        let verdict = match terms::explaining(&client, terms::RUN_AGAIN.into(), cancelling).await? {
            OutboxAnswer::Final(answer) => return self.conclude(&answer, &client, output),
            OutboxAnswer::Doubt(_) => unreachable!("nothing is derived"),
            OutboxAnswer::Open(note, Ok(receipt)) => {
                Verdict::unpaid(&note, receipt.entry().outcome)
            }
            OutboxAnswer::Open(note, result) => Verdict::new((&note).into(), Some(&note), result),
        };
        output::note(format_args!("It is not cancelled yet, and may still be paid.\n"));
        verdict.show(&client.network().committee(), output)
    }

    fn conclude(
        &self,
        answer: &Final,
        client: &tidewater_client::Client,
        output: Output,
    ) -> anyhow::Result<Ending> {
        let id = answer.id();
        terms::note_plain_transfers(answer);
        let (ending, headline) = match answer.meaning() {
            Meaning::Applied => (Ending::TooLate, "Too late: this reference has been paid."),
            Meaning::Unclear => bail!(OutboxError::Unclear(id, answer.plain_transfers().into())),
            Meaning::Rejected | Meaning::Cancelled | Meaning::Undone
                if !answer.plain_transfers().is_empty() =>
            {
                (Ending::Success, "No outbox has paid this reference, and none will.")
            }
            Meaning::Rejected | Meaning::Cancelled | Meaning::Undone => {
                (Ending::Success, "Nothing was paid under this reference, and nothing will be.")
            }
            Meaning::Held => bail!(
                "{}: it has placed or released a hold; `tidewater hold-status` tells whether a hold has paid",
                OutboxError::ReferenceInUse(id)
            ),
            Meaning::Conflict => bail!(
                "{}: it bears another reference, or has moved none of this wallet's money; \
                 `tidewater receipt get {id}` shows it",
                OutboxError::ReferenceInUse(id)
            ),
        };
        _ = output.say(format_args!("{headline}\n"));
        match answer.used().clone() {
            Used::Settled(transfer, receipt) => {
                self.keep.conclude(
                    Verdict::new((&transfer).into(), Some(&transfer), Ok(receipt)),
                    client,
                    output,
                )?;
            }
            Used::Undone(id) => {
                _ = output.show(&json!({ "id": id, "status": "undone" }), OutboxError::Undone(id))
            }
        }
        Ok(ending)
    }
}
