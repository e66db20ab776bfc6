//! `tidewater receipt`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewater_client::{Client, FullId, Resolution, SavedHandovers, SubmitError, sent_ids};
use tidewater_protocol::{Genesis, ReceiptError};

use super::outbox_folder::OutboxFolder;
use super::verdict::Verdict;
use crate::connection::{Chain, Connection};
use crate::files;
use crate::output::{self, Ending, Output};

const RENEW_AGAIN: &str = "\nThis proof lasts only until the next handover. Renew it again then.";

#[derive(Subcommand)]
pub enum Receipt {
    /// Ask what became of a transfer.
    Get {
        /// The transfer's id, as ID@NETWORK. A bare id is called expired only if this command has
        /// handled the transfer, with this genesis file.
        id: FullId,
        /// Wait until the answer is final.
        #[arg(long)]
        wait: bool,
        #[command(flatten)]
        keep: Keep,
        #[command(flatten)]
        outbox: OutboxFolder,
        #[command(flatten)]
        connection: Connection,
    },
    /// Check a receipt against genesis and the handovers, without any network.
    ///
    /// It exits with 0 only if the receipt is genuine and the transfer was applied.
    Verify {
        /// A file from `--receipt`, or the HTTP API's answer for one transfer.
        file: PathBuf,
        /// The transfer that it must be about.
        #[arg(long)]
        id: Option<FullId>,
        #[command(flatten)]
        chain: Chain,
    },
    /// Replace a saved receipt by today's proof of the same outcome.
    ///
    /// Do this once after the receipt's epoch has ended. It then lies under a handover's root, and
    /// never needs renewal again. The handovers of protocol version 1 have no root: until a later
    /// one has come, it exits with 6. A proof of expiry lasts only until the next handover.
    Renew {
        /// A file from `--receipt`, or the HTTP API's answer for one transfer.
        file: PathBuf,
        #[command(flatten)]
        connection: Connection,
    },
}

impl Receipt {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        match self {
            Self::Get { id, wait, keep, outbox, connection } => {
                let (genesis, client) = connection.open().await?;
                let id = sent_ids::complete(connection.genesis(), id);
                match get(id, wait, &client).await? {
                    Some(verdict) => {
                        outbox.note(&verdict, &client, &connection).await;
                        keep.conclude(verdict, &client, output)
                    }
                    None => absent(&genesis, output),
                }
            }
            Self::Verify { file, id, chain } => verify(&file, id, &chain, output),
            Self::Renew { file, connection } => renew(&file, &connection, output).await,
        }
    }
}

/// A receipt file. The handovers lead from genesis to those who signed it.
#[derive(Serialize, Deserialize)]
struct Saved<V> {
    #[serde(flatten)]
    verdict: V,
    #[serde(flatten)]
    chain: SavedHandovers,
}

#[derive(Serialize)]
struct Renewed<'a> {
    #[serde(flatten)]
    verdict: &'a Verdict,
    lasting: bool,
}

/// The handovers that this machine has kept come first. The file's own can only add later ones.
fn verify(
    file: &Path,
    id: Option<FullId>,
    options: &Chain,
    output: Output,
) -> anyhow::Result<Ending> {
    let (genesis, network) = match options.open() {
        Err(_) if let Some(genesis) = options.genesis.read_format_2() => {
            return super::upgrade::verify_format_2(&genesis, file, id.map(|it| it.id), output);
        }
        opened => opened?,
    };
    options.check_exists()?;
    let Saved::<Verdict> { verdict, chain } = files::read_json(file, "a receipt")?;
    let mut epochs = network.epochs();
    let no_rival = options.check_no_rival(&chain, &epochs);
    let followed = chain.add_to(&mut epochs);
    let is_reached =
        verdict.epoch() <= Some(epochs.newest().epoch()) && options.trust().is_met_by(&epochs);
    ensure!(
        is_reached || followed.is_err(),
        "cannot verify it: the handovers up to its epoch, or up to the trusted one, are missing; \
         `tidewater status` fetches them"
    );
    let followed = followed.map_err(|why| anyhow::anyhow!("one of its handovers is false: {why}"));
    let id = id.map(|id| sent_ids::complete(options.genesis.path(), id));
    match followed.and_then(|()| verdict.verify(id, &epochs)) {
        Ok(verdict) if verdict.is_only_absent() => absent(&genesis, output),
        Ok(verdict) => verdict.show(epochs.newest(), output),
        Err(why) if matches!(why.downcast_ref(), Some(ReceiptError::NeedsRenewal(_))) => {
            Err(why.context("cannot verify it"))
        }
        Err(why) => {
            no_rival?;
            let value = json!({ "status": "forged", "message": why.to_string() });
            output.show(&value, format!("NOT A VALID RECEIPT: {why}"))?;
            Ok(Ending::Forged)
        }
    }
}

async fn renew(file: &Path, connection: &Connection, output: Output) -> anyhow::Result<Ending> {
    let saved: Saved<Verdict> = files::read_json(file, "a receipt")?;
    let (id, entry) = saved.verdict.claim().context("the file holds no proof")?;
    let client = connection.client().await?;
    let full_id = FullId { id, network: saved.verdict.network() };
    let verdict = get(sent_ids::complete(connection.genesis(), full_id), false, &client).await?;
    let Some(verdict) = verdict.filter(|it| it.claim() == Some((id, entry))) else {
        anyhow::bail!(
            "this network does not confirm the outcome in the file, which is left as it is; \
             check --genesis, and ask with `tidewater receipt get {full_id}`"
        );
    };
    save(&verdict, file, &client)?;
    let (epochs, lasting) = (client.network().epochs(), verdict.is_lasting());
    let text = verdict.text(epochs.newest()) + if lasting { "" } else { RENEW_AGAIN };
    output.show(&Renewed { verdict: &verdict, lasting }, text)?;
    // After a handover, the caller would take this renewal for the last.
    let has_ended = verdict.height().is_some_and(|it| it <= epochs.newest().root().height);
    Ok(if has_ended && !lasting { Ending::Unknown } else { verdict.ending() })
}

fn save(verdict: &Verdict, file: &Path, client: &Client) -> anyhow::Result<()> {
    let saved = Saved { verdict, chain: verdict.handovers(&client.network().epochs()) };
    files::replace(file, &(serde_json::to_string_pretty(&saved)? + "\n"), is_receipt)
}

/// `None` if it is absent from this network, and may be another's.
async fn get(id: FullId, wait: bool, client: &Client) -> anyhow::Result<Option<Verdict>> {
    let failure = if wait { client.resolve(id).await.err() } else { None };
    let failed = |error| Some(Verdict::new(id, None, Err(error)));
    Ok(match (client.lookup(id).await, failure) {
        (Ok(Resolution::Settled(sent, receipt)), _) => {
            Some(Verdict::new(id, Some(&sent), Ok(receipt)))
        }
        (Ok(Resolution::Absent), _) => None,
        (Ok(Resolution::Expired(proof)), _) => failed(SubmitError::Expired(proof)),
        (_, Some(error)) => failed(error),
        (Ok(Resolution::Pending), None) => failed(SubmitError::Unknown(id.id)),
        (Err(error), None) => return Err(error.into()),
    })
}

fn absent(genesis: &Genesis, output: Output) -> anyhow::Result<Ending> {
    let message = format!(
        "it is not in the log of the network \"{}\", but it may have been paid on another. Do not pay \
         it again: ask by its full id, ID@NETWORK, or submit the saved transfer, with the genesis for \
         which it was signed",
        genesis.name
    );
    let value = json!({ "status": "absent", "message": message });
    output.show(&value, format!("outcome  not known: {message}"))?;
    Ok(Ending::Unknown)
}

#[derive(Args)]
pub struct Keep {
    /// Write the receipt to this file, with the handovers since genesis, for `receipt verify`.
    /// It replaces no file but a receipt.
    #[arg(long, value_name = "FILE", value_parser = parse_receipt_path)]
    receipt: Option<PathBuf>,
}

/// A wrong name is refused before anything is signed, since afterwards it could not be an error.
fn parse_receipt_path(name: &str) -> anyhow::Result<PathBuf> {
    files::check_replaceable(Path::new(name), is_receipt).map(|()| name.into())
}

fn is_receipt(text: &str) -> bool {
    serde_json::from_str(text).is_ok_and(|saved: Saved<Verdict>| saved.verdict.is_final())
}

impl Keep {
    /// The exit code is the transfer's whatever else fails, or a script might
    /// take a full disk for a failed payment and pay again.
    pub fn conclude(
        &self,
        verdict: Verdict,
        client: &Client,
        output: Output,
    ) -> anyhow::Result<Ending> {
        if let Some(path) = self.receipt.as_ref().filter(|_| verdict.is_final())
            && let Err(error) = save(&verdict, path, client)
        {
            output::note(format_args!("warning: {error:#}\n"));
        }
        Ok(verdict.show(&client.network().committee(), output).unwrap_or(verdict.ending()))
    }
}
