//! `tidewater payment`: a payment of several legs, which its parties pass around and sign in turn.

use std::collections::BTreeSet;
use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use serde::Serialize;
use serde_json::{Value, json};
use tidewater_api::json;
use tidewater_client::{Client, FullId, Outbox, Resolution, Signer, sent_ids, with_keys};
use tidewater_protocol::{
    BookEntry, Leg, Outcome, Position, Signatory, Timestamp, Transfer, TransferId, WalletId,
};

use super::hold::Conditions;
use super::terms::{self, Terms};
use super::verdict::Verdict;
use crate::connection::Connection;
use crate::output::{self, Ending, Output};
use crate::{describe, files, wallet_file};

/// People need most of the time that genesis allows. The rest is for clocks that differ.
const SHARE_OF_LONGEST_LIFETIME: f64 = 0.95;

#[derive(Subcommand)]
pub enum Payment {
    /// Step 1, by anyone: make a payment of up to eight legs. All of them apply, or none.
    ///
    /// With --resolver and --expires-in, it is a hold.
    Draft(Box<Draft>),
    /// Show what a payment does, and who has signed it.
    Show {
        #[command(flatten)]
        source: Source,
        #[command(flatten)]
        connection: Connection,
    },
    /// Step 2, by each party: look at it, and sign. Then anyone runs `tidewater submit`.
    ///
    /// Once you have signed, treat the payment as live until it has a receipt or has expired.
    Sign(Sign),
}

impl Payment {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        match self {
            Self::Draft(draft) => return draft.run(output).await,
            Self::Sign(sign) => sign.run(output).await,
            Self::Show { source, connection } => {
                show(&source.read()?, &connection.client().await?, output).await
            }
        }?;
        Ok(Ending::Success)
    }
}

#[derive(Args)]
pub struct Source {
    /// A file that holds the transfer, or its hexadecimal digits.
    transfer: String,
}

impl Source {
    fn file(&self) -> Option<&Path> {
        let text = self.transfer.trim();
        let is_digits = text.len() >= 2 * Transfer::MIN_BYTES && hex::decode(text).is_ok();
        (!is_digits).then_some(Path::new(&self.transfer))
    }

    pub fn read(&self) -> anyhow::Result<Transfer> {
        parse(&self.file().map_or(Ok(self.transfer.clone()), files::read)?)
    }
}

fn parse(text: &str) -> anyhow::Result<Transfer> {
    let digits = serde_json::from_str(text).map_or(text.into(), |it: json::Transfer| it.bytes);
    let bytes = hex::decode(digits.trim()).ok().context("it does not hold a transfer")?;
    Ok(Transfer::parse(bytes.into())?)
}

#[derive(Args)]
pub struct Draft {
    /// One leg. FROM and TO are addresses or key files. Repeat it for each leg, in order.
    #[arg(long, required = true, num_args = 4, value_names = ["FROM", "TO", "AMOUNT", "CURRENCY"])]
    leg: Vec<String>,
    /// Your debited wallet, to which the reference belongs, if no leg gives its key file.
    #[arg(long, value_name = "ADDRESS", requires = "reference")]
    payer: Vec<WalletId>,
    /// Which keys of a wallet's policy are to sign: addresses or key files [default: its first].
    #[arg(long, num_args = 2, value_names = ["WALLET", "KEY,KEY"])]
    keys: Vec<String>,
    #[command(flatten)]
    conditions: Conditions,
    /// Write it to this file, instead of printing its digits.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    terms: Terms,
    #[command(flatten)]
    connection: Connection,
}

impl Draft {
    async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let client = self.connection.client().await?;
        let mut legs = Vec::new();
        for words in self.leg.as_chunks().0 {
            legs.push(parse_leg(words, &client).await?);
        }
        for &payer in &self.payer {
            ensure!(legs.iter().any(|leg| leg.from == payer), "no leg debits the payer {payer}");
            client.pay_as(payer);
        }
        let mut order = match self.conditions.terms(&legs, &client).await? {
            Some(terms) => client.hold(terms).await?,
            None => client.draft(legs).await?,
        };
        for [wallet, keys] in self.keys.as_chunks().0 {
            let keys = keys.split(',').map(|key| wallet_file::parse_key(key).map(|it| it.id));
            let keys = keys.collect::<Result<Vec<_>, _>>().map_err(anyhow::Error::msg);
            let wallet = wallet_file::parse_wallet(wallet).map_err(anyhow::Error::msg);
            order = with_keys(order, wallet.context("--keys")?, keys.context("--keys")?);
        }
        order.deadline = deadline_for_people(&client).await;
        let order = self.terms.apply(order, &client).await?;
        let outbox = self.terms.outbox(&client, &self.connection, &order).await?;
        let prepared = terms::prepare(self.connection.genesis(), outbox, &order).await?;
        hand_over(prepared, &[], self.out.as_deref(), &client, output).await
    }
}

pub async fn deadline_for_people(client: &Client) -> Timestamp {
    let longest = client.network().committee().parameters().max_deadline_ahead();
    client.deadline_in(longest.mul_f64(SHARE_OF_LONGEST_LIFETIME)).await
}

/// Signs what [`terms::prepare`] gave and passes it on, or tells the outcome that it has already.
pub async fn hand_over(
    (transfer, verdict): (Transfer, Option<Verdict>),
    keys: &[&Signer],
    out: Option<&Path>,
    client: &Client,
    output: Output,
) -> anyhow::Result<Ending> {
    let Some(verdict) = verdict else {
        pass_on(&terms::sign(&transfer, keys)?, out, client, output).await?;
        return Ok(Ending::Success);
    };
    // A script that runs again goes on to sign and submit it, which gives the same receipt.
    let committee = client.network().committee();
    match out {
        Some(path) => write(&transfer, path, client).await?,
        None if output.json => {}
        None => {
            output::note(format_args!("{}\n\n", verdict.text(&committee)));
            output.say(hex::encode(transfer.bytes()))?;
            return Ok(verdict.ending());
        }
    }
    let shown = Settled { draft: described(&transfer), verdict: &verdict };
    output.show(&json!(shown), verdict.text(&committee))?;
    Ok(verdict.ending())
}

/// A draft whose reference has an outcome already.
#[derive(Serialize)]
struct Settled<'a> {
    #[serde(flatten)]
    draft: Value,
    #[serde(flatten)]
    verdict: &'a Verdict,
}

async fn parse_leg([from, to, amount, code]: &[String; 4], client: &Client) -> anyhow::Result<Leg> {
    let named = |text| wallet_file::parse_named(text).map_err(|it| anyhow::anyhow!("{text}: {it}"));
    let (from, mut to) = (named(from)?, named(to)?);
    // A payee's file may come from anybody, so its command is never run.
    to.key.take_if(|key| key.is_outside());
    from.open_to(client)?;
    to.open_to(client)?;
    let currency = code.parse()?;
    let amount = terms::parse_amount(client, currency, amount).await?;
    Ok(Leg { from: from.id, to: to.id, currency, amount })
}

#[derive(Args)]
pub struct Sign {
    #[command(flatten)]
    source: Source,
    /// Your key file.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Do not ask first. It asks only at a terminal.
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Sign {
    async fn run(self, output: Output) -> anyhow::Result<()> {
        let (transfer, client) = (self.source.read()?, self.connection.client().await?);
        let key = wallet_file::read(&self.key)?.key;
        terms::check(&transfer, &client)?;
        let is_needed = transfer.signers().any(|signer| signer.key == key.id());
        ensure!(is_needed, "the key in {} is not among its signers", self.key.display());
        if !self.yes {
            ask(&summary(&transfer, &client).await, "Sign it?")?;
        }
        sent_ids::note(self.connection.genesis(), &transfer);
        pass_on(&key.cosign(&transfer)?, self.source.file(), &client, output).await
    }
}

/// At a terminal, fails unless the user agrees.
pub fn ask(summary: &str, question: &str) -> anyhow::Result<()> {
    if io::stdin().is_terminal() {
        output::note(format_args!("{summary}\n\n{question} [y/N] "));
        let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
        ensure!(["y", "yes"].contains(&answer.trim().to_lowercase().as_str()), "not signed");
    }
    Ok(())
}

/// Writes it to `file` and shows it, or else prints its digits for the next party.
async fn pass_on(
    transfer: &Transfer,
    file: Option<&Path>,
    client: &Client,
    output: Output,
) -> anyhow::Result<()> {
    match file {
        Some(path) => write(transfer, path, client).await?,
        None if output.json => {}
        None => {
            let summary = summary(transfer, client).await;
            output::note(format_args!("{summary}\n\n"));
            return output.say(hex::encode(transfer.bytes()));
        }
    }
    show(transfer, client, output).await
}

async fn write(transfer: &Transfer, path: &Path, client: &Client) -> anyhow::Result<()> {
    let spare = spare_draft(path, transfer, client).await;
    let is_spare = |id| id == transfer.id() || Some(id) == spare;
    let is_draft = |text: &str| parse(text).is_ok_and(|old| is_spare(old.id()));
    files::replace(path, &format!("{}\n", hex::encode(transfer.bytes())), is_draft)
}

/// The other draft in this file, if nobody has signed it, its outcome is final, or the new one repeats
/// it. Otherwise the file may be the only record of a live payment. JSON is from `send --save`, and is no draft.
async fn spare_draft(path: &Path, new: &Transfer, client: &Client) -> Option<TransferId> {
    let digits = path.is_file().then(|| files::read(path).ok())??;
    let old = Transfer::parse(hex::decode(digits.trim()).ok()?.into()).ok();
    let old = old.filter(|old| old.id() != new.id())?;
    let is_final = |it| matches!(it, Resolution::Settled(..) | Resolution::Expired(_));
    let keys =
        |it: &Transfer| Vec::from_iter(it.claims().map(|(wallet, claim)| (wallet, claim.key)));
    let is_spare = old.missing_signers().count() == old.signers().count()
        || (!keys(&old).is_empty() && keys(&old) == keys(new) && Outbox::is_repeat(&old, new))
        || client.lookup(&old).await.is_ok_and(is_final);
    is_spare.then(|| old.id())
}

async fn show(transfer: &Transfer, client: &Client, output: Output) -> anyhow::Result<()> {
    output.show(&described(transfer), summary(transfer, client).await)
}

fn described(transfer: &Transfer) -> Value {
    let mut value = json!(json::Transfer::from(transfer));
    let unsigned = transfer.signatures().filter(|(by, it)| !is_signed(transfer, *by, it));
    value["missing"] = unsigned.map(|(signer, _)| json!(signer)).collect();
    value
}

async fn summary(transfer: &Transfer, client: &Client) -> String {
    let mut rows = vec![["transfer".into(), FullId::from(transfer).to_string()]];
    rows.extend(describe::terms(&client.network().committee(), transfer));
    // An order without claims uses up its reference too.
    for wallet in BTreeSet::from_iter(transfer.signers().map(|it| it.wallet)) {
        let entries = transfer.book_entries(wallet, Position(0), Outcome::Applied);
        for key in entries.iter().filter_map(BookEntry::key) {
            let is_reference = key == transfer.reference();
            let key = if is_reference { transfer.reference_text() } else { key.to_text() };
            rows.push(["uses up".into(), format!("the reference {key} of {wallet}")]);
        }
    }
    let (deadline, now) = (transfer.deadline(), client.now().await);
    let left = deadline.since(now).as_secs();
    let remark = if deadline > now { format!("in {left} s") } else { "has passed".into() };
    rows.push(["deadline".into(), format!("{} ({remark})", output::date(deadline))]);
    for (signer, signature) in transfer.signatures() {
        let state = if is_signed(transfer, signer, &signature) { "signed" } else { "must sign" };
        rows.push([state.into(), name(signer)]);
    }
    rows.extend(
        terms::check(transfer, client).err().map(|why| ["INVALID".into(), why.to_string()]),
    );
    output::table(&rows)
}

pub fn name(Signatory { wallet, key }: Signatory) -> String {
    if key == wallet { wallet.to_string() } else { format!("{wallet} with the key {key}") }
}

fn is_signed(transfer: &Transfer, signer: Signatory, signature: &[u8; 64]) -> bool {
    ed25519_consensus::VerificationKey::try_from(signer.key.0)
        .and_then(|key| key.verify(&(*signature).into(), transfer.signed_bytes()))
        .is_ok()
}
