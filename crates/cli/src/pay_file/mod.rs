//! `tidewater pay-file`. Nothing is paid until the whole file has been checked, and each reference is
//! paid at most once, however often the command is killed and run again.

mod control;
mod results;
mod run;
mod zeros;

use std::collections::BTreeMap;
use std::error::Error;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, ensure};
use clap::Args;
use serde_json::{Value, json};
use tidewater_client::{OutboxError, ReadError, SignError};
use tidewater_connector::{Failure, Instruction, Payer, PayerOptions, Payment, Status, StoreError};
use tidewater_protocol::{Committee, Currency};
use tidewater_sheet::{Layout, NoCurrency, Row};

use self::control::Control;
use self::run::{Review, Run};
use crate::commands::currency::{self, Unnamed};
use crate::commands::outbox_folder::OutboxOptions;
use crate::connection::Connection;
use crate::output::{self, Ending, MayBePaid, Output};
use crate::wallet_file;

const AFTER_REJECTIONS: &str = "The results say why. Pay only the rejected rows again, in a file of \
    their own, with new references and a new --run.";

const PAID_BY_ANOTHER_RUN: &str = "this run is paid in part. If rows are named below, take them out, \
    and pay the rest under a new --run";

#[derive(Args)]
pub struct PayFile {
    /// A CSV file with the columns `to`, `amount` and `reference`, and optionally `currency` and `memo`.
    file: PathBuf,
    /// The sender's key file. Repeat it for more keys of the wallet's policy.
    #[arg(long, value_name = "KEY", required = true)]
    from: Vec<PathBuf>,
    /// The CSV file that gets each row's outcome.
    #[arg(long, value_name = "FILE", required_unless_present = "dry_run")]
    results: Option<PathBuf>,
    /// Check the file and the balance, show the total, and pay nothing.
    #[arg(long)]
    dry_run: bool,
    /// A name for this payout, such as `payroll-2027-01`. Once it has begun, it takes only the same rows.
    #[arg(long, value_name = "NAME", required_unless_present = "dry_run")]
    run: Option<String>,
    #[command(flatten)]
    control: Control,
    #[command(flatten)]
    layout: Layout,
    #[command(flatten)]
    outbox: OutboxOptions,
    #[command(flatten)]
    connection: Connection,
}

impl PayFile {
    #[tokio::main]
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        match self.pay(output).await {
            Err(error) if error.chain().any(hides_outcome) => Err(error.context(MayBePaid)),
            ending => ending,
        }
    }

    async fn pay(mut self, output: Output) -> anyhow::Result<Ending> {
        let name = self.file.display();
        let bytes = fs::read(&self.file).with_context(|| format!("cannot read {name}"))?;
        let keys =
            self.from.iter().map(|path| wallet_file::read(path).map(|it| (it.wallet, it.key)));
        // Without a key or the network, nobody can tell whether the run has begun.
        let doubting =
            |error: anyhow::Error| if self.dry_run { error } else { error.context(MayBePaid) };
        let keys = keys.collect::<Result<Vec<_>, _>>().map_err(doubting)?;
        let wallet = keys[0].0;
        ensure!(keys.iter().all(|it| it.0 == wallet), "the keys in --from must be one wallet's");
        let client = self.connection.client().await.map_err(doubting)?;
        // An amendment may have added one of the file's currencies.
        client.confirm_present().await.map_err(OutboxError::from)?;
        let (committee, refusal) = (client.network().committee(), || format!("cannot pay {name}"));
        let mut rows = self.layout.read(&bytes, wallet, &committee);
        let mut unnamed = None;
        if rows.as_ref().is_err_and(anyhow::Error::is::<NoCurrency>) {
            client.read_with(wallet, &keys[0].1)?;
            if let Err(error) = currency::to_move(&client, None, wallet).await {
                unnamed = Some(error.downcast::<Unnamed>()?);
            }
            self.layout.currency = Some(currency::usual(&client));
            rows = self.layout.read(&bytes, wallet, &committee);
        }
        if let Some(unnamed) = unnamed.take_if(|_| rows.is_err()) {
            return Err(unnamed.into());
        }
        let rows = rows.with_context(refusal)?;

        let signers = keys.iter().map(|it| it.1.id()).collect();
        // Without a horizon, so that a row is found however long ago it was paid.
        let options = PayerOptions {
            folder: self.outbox.folder.path(&self.connection),
            store: self.outbox.folder.earlier(&client, &self.connection, wallet).await?,
            ..PayerOptions::default()
        };
        let payer = Payer::new(client.clone(), keys, options)?;
        let run = Run { rows: &rows, keys: signers, payer, client: &client };
        let note = self.run.as_deref().map(|it| run.note(it)).transpose()?;
        // A run that has begun has its currency, whatever the wallet has been credited with since.
        if let Some(unnamed) = unnamed
            && !run.has_begun(note.as_ref()).await?
        {
            return Err(unnamed.into());
        }
        let (payments, is_new) = self.check(&run, note.as_ref()).await.with_context(refusal)?;
        let summary = announce(&rows, &payments, &committee, output)?;
        let Some(path) = self.results.as_ref().filter(|_| !self.dry_run) else {
            return output.done(&summary, "This dry run has paid nothing.");
        };

        // A name is used up only by a run that has something to pay.
        if let Some(note) = note.filter(|_| is_new && !run.unpaid(&payments).is_empty()) {
            results::clear(path)?;
            run.begin(note).await.with_context(refusal)?;
        }
        finish(&run, payments, path, summary, output).await.context(MayBePaid)
    }

    /// What has become of each row so far, and whether the run is new. Fails unless all the others can be paid.
    async fn check(
        &self,
        run: &Run<'_>,
        note: Option<&Instruction>,
    ) -> anyhow::Result<(Vec<Payment>, bool)> {
        // The note comes before any of its rows, so it is sought after them.
        let review = run.review().await;
        let begun = match note {
            Some(note) => run.begun_at(note).await?,
            None => None,
        };
        let (Review { payments, references, cover }, committee) =
            (review?, run.client.network().committee());
        let unpaid = run.unpaid(&payments);
        if let Some(position) = begun {
            let is_later = |it: &(_, &Payment)| it.1.position.is_none_or(|it| it > position);
            let own =
                Vec::from_iter(run.rows.iter().zip(&payments).filter(is_later).map(|it| it.0));
            self.control.check_again(run.rows, [&own, &unpaid], &committee)?;
            zeros::check(run, &unpaid).await.context(PAID_BY_ANOTHER_RUN)?;
        } else {
            // A run that has begun can take no other rows, so it goes on without those.
            references?;
            let control = match self.dry_run || unpaid.is_empty() {
                true => self.control.clone(),
                false => self.control.or_ask(run.rows, &unpaid, &committee)?,
            };
            control.check(run.rows, &unpaid, &committee)?;
            zeros::check(run, &unpaid).await?;
        }
        // This names the sum of the unpaid rows, so it comes last.
        let cover = if begun.is_some() { cover.context(MayBePaid) } else { cover };
        cover.map(|()| (payments, begun.is_none()))
    }
}

/// Says what is to be paid, and gives that as JSON. Whether anybody reads it changes no outcome.
fn announce(
    rows: &[Row],
    payments: &[Payment],
    committee: &Committee,
    output: Output,
) -> anyhow::Result<Value> {
    let total = decimals(committee, totals(rows)?);
    let sums = Vec::from_iter(total.iter().map(|(currency, sum)| format!("{sum} {currency}")));
    _ = output.say(format_args!("rows     {}\ntotal    {}", rows.len(), sums.join(", ")));
    let paid_before = payments.iter().filter(|it| it.status == Status::Applied).count();
    let mut rejected = Vec::new();
    for (row, it) in rows.iter().zip(payments).filter(|it| it.1.status == Status::Rejected) {
        let (line, why) = (row.line, it.reason.as_deref().unwrap_or_default());
        _ = output.say(format_args!("row {line} was rejected: {why}; it needs a new reference"));
        for id in &it.plain_transfers {
            output::note(format_args!(
                "{id} was paid under that of row {line}, without an outbox\n"
            ));
        }
        rejected.push(line);
    }
    _ = output
        .say(format_args!("to pay   {}", payments.iter().filter(|it| it.status.is_open()).count()));
    Ok(json!({
        "rows": rows.len(), "total": total, "paid_before": paid_before, "rejected_before": rejected
    }))
}

/// Pays the open rows of a run that has begun. Only the rows' outcomes decide how it ends.
async fn finish(
    run: &Run<'_>,
    mut payments: Vec<Payment>,
    path: &Path,
    mut summary: Value,
    output: Output,
) -> anyhow::Result<Ending> {
    results::clear(path)?;
    run.pay(&mut payments).await?;
    results::write(path, run.rows, &payments, &run.client.network().committee())
        .context("the rows have been sent, but their results cannot be written")?;

    let count = |status| payments.iter().filter(|it| it.status == status).count();
    let (applied, open) = (count(Status::Applied), count(Status::Pending) + count(Status::Expired));
    let failed = payments.len() - applied - open;
    let (ending, advice) = match (open, failed) {
        (0, 0) => (Ending::Success, "Each row is paid once."),
        (0, _) if failed == count(Status::Rejected) => (Ending::Rejected, AFTER_REJECTIONS),
        (0, _) if count(Status::Conflict) == 0 => (Ending::Refused, "The results say why."),
        (0, _) => (Ending::Error, "The results say why."),
        _ => (Ending::Unknown, "Run the same command again."),
    };
    [summary["applied"], summary["failed"], summary["open"]] =
        [applied, failed, open].map(Into::into);
    _ = output.show(
        &summary,
        format!("applied  {applied}\nfailed   {failed}\nopen     {open}\n{advice}"),
    );
    Ok(ending)
}

/// Whether it is no fault of the file, whose rows an earlier run may have paid.
fn hides_outcome(cause: &(dyn Error + 'static)) -> bool {
    let kind = cause.downcast_ref().map(io::Error::kind);
    cause.is::<StoreError>()
        || cause.is::<ReadError>()
        || cause.is::<SignError>()
        || cause.is::<Failure>()
        || matches!(kind, Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
}

fn totals<'a>(rows: impl IntoIterator<Item = &'a Row>) -> anyhow::Result<BTreeMap<Currency, u64>> {
    let mut totals = BTreeMap::<_, u64>::new();
    for Row { line, leg, .. } in rows {
        let total = totals.entry(leg.currency).or_default();
        *total = total
            .checked_add(leg.amount)
            .with_context(|| format!("row {line}: the total is too large"))?;
    }
    Ok(totals)
}

fn decimals(committee: &Committee, totals: BTreeMap<Currency, u64>) -> BTreeMap<Currency, String> {
    let rules = committee.currencies().iter();
    rules
        .filter_map(|it| Some((it.currency, it.format_amount(*totals.get(&it.currency)?))))
        .collect()
}
