//! `--proof`, `tidewater supply` and `tidewater verify`: files to hand to a regulator.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use clap::Args;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewater_client::{
    AccountStatement, Client, MAX_HANDOVER_DELAY, Proof, ProofError, Proven, ReadError,
    SavedHandovers,
};
use tidewater_protocol::{Committee, Currency, Epochs, ReceiptError, Timestamp};

use super::account;
use crate::connection::Connection;
use crate::output::{Ending, Output};
use crate::{dates, describe, files};

/// The handovers lead from genesis to those who signed the proof.
#[derive(Serialize, Deserialize)]
struct Saved {
    #[serde(flatten)]
    proof: Proof,
    #[serde(flatten)]
    chain: SavedHandovers,
}

#[derive(Args)]
pub struct ProofFile {
    /// Write the proof to this file, for `tidewater verify`. It replaces no file but a proof.
    #[arg(long, value_name = "FILE")]
    pub proof: Option<PathBuf>,
}

impl ProofFile {
    /// What the fetched proof shows. No file is written that `verify` would not take.
    pub async fn make(
        &self,
        client: &Client,
        fetch: impl AsyncFn() -> Result<Proof, ReadError>,
    ) -> anyhow::Result<Proven> {
        let (proof, epochs) = loop {
            let (proof, epochs) = (fetch().await?, client.network().epochs());
            if proof.epoch() == epochs.newest().epoch() {
                break (proof, epochs);
            }
        };
        let saved = Saved { proof, chain: SavedHandovers::of(&epochs) };
        let text = serde_json::to_string(&saved)? + "\n";
        let proven = saved.proof.verify(&epochs)?;
        let is_proof = |text: &str| serde_json::from_str::<Saved>(text).is_ok();
        self.proof.iter().try_for_each(|path| files::replace(path, &text, is_proof))?;
        Ok(proven)
    }
}

#[derive(Args)]
pub struct Supply {
    /// An ISO 4217 code [default: USD, or the network's only one].
    #[arg(long)]
    currency: Option<Currency>,
    /// Just before this moment. For the end of January, give 2027-02-01 [default: now].
    #[arg(long, value_name = "DATE", value_parser = dates::parse)]
    at: Option<Timestamp>,
    #[command(flatten)]
    file: ProofFile,
    #[command(flatten)]
    connection: Connection,
}

impl Supply {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let client = self.connection.client().await?;
        let currency = self.currency.unwrap_or(super::currency::usual(&client));
        let fetch = async || client.prove_supply(currency, self.at).await;
        show(self.file.make(&client, fetch).await?, false, &client.network().committee(), output)
    }
}

#[derive(Args)]
pub struct Verify {
    /// A file from the --proof of `statement`, `balance` or `supply`.
    file: PathBuf,
    /// Print a statement as CSV.
    #[arg(long)]
    csv: bool,
    /// When you got the file, by your own records. Signers that retired after that still count, if
    /// the validators confirm that no accepted loss has undone it. A day without a time means its end.
    #[arg(long, value_name = "DATE", value_parser = dates::parse_latest)]
    received: Option<Timestamp>,
    #[command(flatten)]
    connection: Connection,
}

impl Verify {
    /// The handovers that this machine has kept come first. The file's own can only add later ones.
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        self.connection.chain.check_exists()?;
        let mut epochs = self.connection.chain.open()?.1.epochs();
        let what = "a proof (for a receipt, use `tidewater receipt verify`)";
        let Saved { proof, chain } = files::read_json(&self.file, what)?;
        let no_rival = self.connection.chain.check_no_rival(&chain, &epochs);
        let forged = |why: String| {
            no_rival?;
            let value = json!({ "status": "forged", "message": why });
            output.show(&value, format!("NOT A VALID PROOF: {why}")).map(|()| Ending::Forged)
        };
        if let Err(why) = chain.add_to(&mut epochs) {
            return forged(format!("one of its handovers is false: {why}"));
        }
        ensure!(
            proof.epoch() <= epochs.newest().epoch()
                && self.connection.chain.trust().is_met_by(&epochs),
            "cannot verify it: the handovers up to its epoch, or up to the trusted one, are missing; \
             `tidewater status` fetches them"
        );
        let handover = epochs.handovers_after(proof.epoch()).first();
        // Until then, an honest prover may not have heard of the handover.
        let end = handover.map(|it| it.statement.last.date() + MAX_HANDOVER_DELAY);
        // All known handovers must have their say, since only they show where its epoch ended.
        let mut verdict = proof.clone().verify(&epochs);
        let has_retired =
            matches!(verdict, Err(ProofError::Receipt(ReceiptError::NeedsRenewal(_))));
        let came_in_time = self.received.zip(end).is_some_and(|(received, end)| received <= end);
        if has_retired && came_in_time {
            let then = SavedHandovers::up_to(&epochs, proof.epoch());
            epochs = Epochs::assume(epochs.first().clone(), then.handovers);
            verdict = proof.clone().verify(&epochs);
        }
        if verdict.is_ok() && self.received.is_some() {
            self.check_in_log(&proof).await?;
        }
        let is_dated_before = |received| proof.blocks().iter().all(|it| it.1 <= received);
        match verdict {
            Ok(proven) => show(proven, self.csv, epochs.newest(), output),
            Err(ProofError::Receipt(ReceiptError::NeedsRenewal(epoch))) => bail!(
                "cannot verify it: it is signed in epoch {epoch}, which has ended, and retired keys \
                 can sign anything; {}ask for a new proof of the same dates",
                match self.received.and(end) {
                    Some(end) => format!("it counts only if it came by {}, so ", end.rfc3339()),
                    None => "if you had the file by then, give --received, or else ".into(),
                }
            ),
            // Its signers had not retired yet, so they have signed a branch that was given up.
            Err(ProofError::Receipt(ReceiptError::EndedEpoch(epoch)))
                if came_in_time && self.received.is_some_and(is_dated_before) =>
            {
                bail!(
                    "cannot verify it: epoch {epoch} has ended without its blocks, as after an accepted loss; ask for a new proof"
                )
            }
            Err(why) => forged(why.to_string()),
        }
    }

    /// A handover does not say whether the members have accepted a loss in the epoch that it ends.
    async fn check_in_log(&self, proof: &Proof) -> anyhow::Result<()> {
        let asking =
            async { anyhow::Ok(self.connection.client().await?.has_blocks(proof.blocks()).await?) };
        let is_in_log = asking.await.context(
            "cannot verify it: its signatures are true, but only the validators can tell whether the \
             log still has its blocks",
        )?;
        ensure!(
            is_in_log,
            "it is void: the log lacks a block that it rests on, as after the members have accepted a \
             loss; ask for a new proof of the same dates"
        );
        Ok(())
    }
}

pub fn show(
    proven: Proven,
    csv: bool,
    committee: &Committee,
    output: Output,
) -> anyhow::Result<Ending> {
    let decimal = |currency, units| committee.currency(currency).map(|it| it.format_amount(units));
    let (Proven::Statement(AccountStatement { height, .. })
    | Proven::Balance { height, .. }
    | Proven::Supply { height, .. }) = proven;
    let (mut value, text) = match proven {
        Proven::Statement(it) if csv || !it.period.is_empty() => {
            return account::show_statement(&it, csv, output);
        }
        Proven::Statement(it) => {
            let (wallet, currency, amount) = (it.wallet, it.rules.currency, it.decimal(it.closing));
            let at = it.period.end.rfc3339();
            let text = format!("{wallet} had {amount} {currency} at {at}, apart from any holds");
            let mut value = json!({ "wallet": wallet, "currency": currency, "at": at, "balance": amount, "held": null });
            let mut text = text + "; `balance --holds` shows those";
            if !it.back_dated.is_empty() {
                value["back_dated"] = json!(it)["back_dated"].take();
                text += "\nIt counts payments that were booked after their date, as after wrong clocks or an accepted loss. An earlier proof may lack them.";
            }
            (value, text)
        }
        Proven::Balance { wallet, currency, amount, held, at, .. } => {
            let at = at.rfc3339();
            let [free, kept] = [amount, held].map(|it| describe::amount(committee, currency, it));
            let [amount, held] = [amount, held].map(|it| decimal(currency, it));
            let value = json!({ "wallet": wallet, "currency": currency, "at": at, "balance": amount, "held": held });
            (value, format!("{wallet} had {free} at {at}, and {kept} on hold"))
        }
        Proven::Supply { currency, amount, at, .. } => {
            let (total, at) = (describe::amount(committee, currency, amount), at.rfc3339());
            let value =
                json!({ "currency": currency, "at": at, "supply": decimal(currency, amount) });
            (value, format!("{total} was in circulation at {at}"))
        }
    };
    value["height"] = height.0.into();
    output.done(&value, format!("{text}\nThat counts the log up to block {height}."))
}
