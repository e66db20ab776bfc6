//! `tidewater pay-file`. Nothing is paid until the whole file has been checked, and each reference is
//! paid at most once, however often the command is killed and run again.

mod other_payments;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use clap::Args;
use futures_util::TryFutureExt;
use futures_util::future::try_join_all;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use tidewater_client::{Client, OutboxError};
use tidewater_connector::{Payer, Payment, Status, Store};
use tidewater_protocol::{Balance, Committee, Currency, Position, WalletId};
use tidewater_sheet::{Layout, Row, report, respelling};

use crate::commands::terms::{self, OutboxFolder};
use crate::connection::Connection;
use crate::output::{Ending, Output};
use crate::{files, wallet_file};

const RESULTS_HEADER: &str = "row,reference,to,amount,currency,status,reason,id,position,time\n";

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
    /// Pay rows that were refused because an earlier payment's long reference could not be compared with theirs.
    #[arg(long)]
    new: bool,
    #[command(flatten)]
    layout: Layout,
    #[command(flatten)]
    folder: OutboxFolder,
    #[command(flatten)]
    connection: Connection,
}

impl PayFile {
    #[tokio::main]
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let name = self.file.display();
        let bytes = fs::read(&self.file).with_context(|| format!("cannot read {name}"))?;
        let keys =
            self.from.iter().map(|path| wallet_file::read(path).map(|it| (it.wallet, it.key)));
        let keys = keys.collect::<Result<Vec<_>, _>>()?;
        let wallet = keys[0].0;
        ensure!(keys.iter().all(|it| it.0 == wallet), "the keys in --from must be one wallet's");
        let client = self.connection.client().await?;
        let (committee, refusal) = (client.network().committee(), || format!("cannot pay {name}"));
        let rows = self.layout.read(&bytes, wallet, &committee).with_context(refusal)?;
        let total = decimals(&committee, totals(&rows)?);
        let sums: Vec<_> =
            total.iter().map(|(currency, sum)| format!("{sum} {currency}")).collect();
        output.say(format_args!("rows     {}\ntotal    {}", rows.len(), sums.join(", ")))?;

        let store = self.store(&committee, wallet).await?;
        let payer = Payer::new(client.clone(), store.clone(), keys)?;
        let (statuses, cover) =
            review(&rows, &payer, &client, wallet).await.with_context(refusal)?;
        let parts = [Status::Applied, Status::Pending]
            .map(|it| Vec::from_iter(having(&rows, &statuses, it)));
        let paid_before = parts[0].len();
        other_payments::learn(parts.clone(), self.new, &store, &client)
            .await
            .with_context(refusal)?;
        let check =
            async || respelling::check(&rows, &parts[1], &store).await.with_context(refusal);
        let spellings = check().await?;
        cover.with_context(refusal)?;
        output.say(format_args!("to pay   {}", rows.len() - paid_before))?;
        let mut summary = json!({ "rows": rows.len(), "total": total, "paid_before": paid_before });
        let Some(results) = self.results.filter(|_| !self.dry_run) else {
            return output
                .show(&summary, "This dry run has paid nothing.")
                .map(|()| Ending::Success);
        };

        // A file that cannot be written must show now, and an earlier run's must not pass for ours.
        let is_results = |text: &str| text.starts_with(RESULTS_HEADER);
        if results.is_file() || !results.exists() || results.is_dir() {
            files::replace(&results, RESULTS_HEADER, is_results)?;
        }
        if !store.keep_spellings(&spellings).await? {
            // Another run has come in between.
            check().await?;
        }
        let payments = pay(&rows, &payer).await?;
        let finishing = tokio::spawn(async move { payer.finish().await });
        files::replace(&results, &table(&rows, &payments, &committee)?, is_results)
            .context("the rows have been sent; run the same command again for their outcomes")?;
        finishing.await?;

        let count = |status| payments.iter().filter(|it| it.status == status).count();
        let (applied, open) =
            (count(Status::Applied), count(Status::Pending) + count(Status::Expired));
        let failed = rows.len() - applied - open;
        let (ending, advice) = match (open, failed) {
            (0, 0) => (Ending::Success, "Each row is paid once."),
            (0, _) if failed == count(Status::Rejected) => {
                (Ending::Rejected, "The results say why.")
            }
            (0, _) => (Ending::Error, "The results say why."),
            _ => (Ending::Unknown, "Run the same command again."),
        };
        [summary["applied"], summary["failed"], summary["open"]] =
            [applied, failed, open].map(Into::into);
        let text = format!("applied  {applied}\nfailed   {failed}\nopen     {open}\n{advice}");
        output.show(&summary, text).map(|()| ending)
    }

    async fn store(&self, committee: &Committee, wallet: WalletId) -> anyhow::Result<Store> {
        let (folder, network) = (self.folder.path(&self.connection), committee.network());
        let path = std::path::absolute(folder.join(format!("{network}-{wallet}.db")))?;
        let create = || File::options().append(true).create(true).mode(files::PRIVATE).open(&path);
        let made =
            fs::create_dir_all(&folder).and_then(|()| create()).and_then(|_| files::sync(&path));
        made.with_context(|| format!("cannot keep the orders in {}", folder.display()))?;
        let escaped = path.to_str().context("the outbox's path is not UTF-8")?.replace('%', "%25");
        let url = format!("sqlite:{}", escaped.replace('?', "%3F").replace('#', "%23"));
        Ok(Store::open(&url, network, Position(0)).await?)
    }
}

/// Says which rows are paid already, and whether the money covers the others. That matters because
/// a rejection would use up a row's reference.
async fn review(
    rows: &[Row],
    payer: &Payer,
    client: &Client,
    wallet: WalletId,
) -> anyhow::Result<(Vec<Status>, anyhow::Result<()>)> {
    let check = || payer.review(rows.iter().map(|it| &it.instruction));
    let balances =
        try_join_all(totals(rows)?.into_keys().map(|it| client.confirmed_balance(wallet, it)));
    let (balances, mut statuses) = tokio::try_join!(balances.err_into::<OutboxError>(), check())?;
    let cover = |statuses: &[Status]| {
        let totals = totals(having(rows, statuses, Status::Pending))?;
        for Balance { currency, amount: held, .. } in balances.iter().map(|it| it.statement) {
            let (rules, due) =
                (terms::rules(client, currency)?, *totals.get(&currency).unwrap_or(&0));
            let is_covered = due <= held || wallet == rules.issuer;
            let [due, held] = [due, held].map(|it| rules.format_amount(it));
            ensure!(is_covered, "its unpaid rows need {due} {currency}, and the wallet has {held}");
        }
        Ok(())
    };
    if cover(&statuses).is_err() {
        // A killed run's payment may have come after the check, and before the balances.
        statuses = check().await?;
    }
    let fault =
        |row: &Row| (row.line, format!("{} has been paid with other contents", row.reference));
    report(having(rows, &statuses, Status::Conflict).map(fault).collect())?;
    let cover = cover(&statuses);
    Ok((statuses, cover))
}

fn having<'a>(
    rows: &'a [Row],
    statuses: &[Status],
    status: Status,
) -> impl Iterator<Item = &'a Row> {
    rows.iter().zip(statuses).filter(move |it| *it.1 == status).map(|it| it.0)
}

async fn pay(rows: &[Row], payer: &Arc<Payer>) -> anyhow::Result<Vec<Payment>> {
    let style =
        ProgressStyle::with_template("{wide_bar} {human_pos} of {human_len} rows, {eta} left")?;
    let bar = ProgressBar::new(rows.len() as u64).with_style(style);
    let (sender, mut started) = tokio::sync::mpsc::channel(rows.len());
    let starting = async move {
        for row in rows {
            _ = sender.try_send(payer.start(row.instruction.clone()).await);
        }
    };
    let mut payments = Vec::new();
    let collecting = async {
        while let Some(payment) = started.recv().await {
            payments.push(payment.await);
            bar.inc(1);
        }
    };
    tokio::join!(starting, collecting);
    bar.finish_and_clear();
    Ok(payments)
}

fn table(rows: &[Row], payments: &[Payment], committee: &Committee) -> anyhow::Result<String> {
    let mut writer =
        csv::WriterBuilder::new().has_headers(false).from_writer(Vec::from(RESULTS_HEADER));
    for (Row { line, to, reference, leg, .. }, it) in rows.iter().zip(payments) {
        let amount = committee.currency(leg.currency).map(|it| it.format_amount(leg.amount));
        let outcome = (it.status, &it.reason, it.id, it.position, &it.time);
        writer.serialize((line, as_text(reference), to, amount, leg.currency, outcome))?;
    }
    Ok(String::from_utf8(writer.into_inner()?)?)
}

/// A spreadsheet would run a cell that begins like a formula. Some begin a cell at each semicolon.
fn as_text(text: &str) -> String {
    let is_formula = |it: &str| it.trim_start_matches([' ', '"']).starts_with(['=', '+', '-', '@']);
    let cells = text.split(';').map(|it| if is_formula(it) { format!("'{it}") } else { it.into() });
    Vec::from_iter(cells).join(";")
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
