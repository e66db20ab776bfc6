//! `tidewater balance`, `statement` and `follow`: one wallet in one currency.

use std::io::{self, Write};

use clap::Args;
use serde_json::json;
use tidewater_client::{AccountStatement, Checkpoint, Client, LogRecord, StatementLine};
use tidewater_protocol::{Currency, Height, Timestamp, WalletId};

use super::proof::{self, ProofFile};
use super::{currency, terms};
use crate::connection::Connection;
use crate::output::{self, Ending, Output};
use crate::{dates, describe, wallet_file};

#[derive(Args)]
pub struct Account {
    /// Its key file. With --pass, its address is enough.
    #[arg(value_parser = wallet_file::parse_named)]
    pub wallet: wallet_file::Named,
    /// An ISO 4217 code [default: USD, or the network's only one].
    #[arg(long)]
    currency: Option<Currency>,
    #[command(flatten)]
    connection: Connection,
}

impl Account {
    pub async fn open(&self) -> anyhow::Result<(Client, Currency)> {
        let client = self.connection.client().await?;
        let currency = self.currency.unwrap_or(currency::usual(&client));
        terms::rules(&client, currency).await?;
        self.wallet.open_to(&client)?;
        Ok((client, currency))
    }

    /// A figure names its currency, but an empty list of the wrong account would pass for a true one.
    async fn open_to_list(&self) -> anyhow::Result<(Client, Currency)> {
        let (client, _) = self.open().await?;
        let currency = currency::to_name(&client, self.currency, self.wallet.id).await?;
        Ok((client, currency))
    }

    async fn show_balance(self, output: Output) -> anyhow::Result<Ending> {
        let (client, currency) = self.open().await?;
        let proof = client.confirmed_balance(self.wallet.id, currency).await?;
        let (balance, signers) = (proof.statement, proof.signers.len());
        let held = client.settings_beside(balance).await?.statement.held;
        let amount = |it| describe::amount(&client.network().committee(), currency, it);
        let (free, height) = (amount(balance.amount), balance.height);
        let mut text = format!("{free} at block {height}, signed by {signers} validators");
        text.extend((held > 0).then(|| format!("\n{} more is on hold", amount(held))));
        let mut value = json!(*proof);
        value["held"] = held.to_string().into();
        output.done(&value, text)
    }
}

#[derive(Args)]
pub struct Balance {
    /// Just before this moment. For the end of January, give 2027-02-01 [default: now].
    #[arg(long, value_name = "DATE", value_parser = dates::parse)]
    at: Option<Timestamp>,
    /// Show what was on hold then, too. This reads every movement since, and a proof lists them.
    #[arg(long, requires = "at")]
    holds: bool,
    #[command(flatten)]
    file: ProofFile,
    #[command(flatten)]
    account: Account,
}

impl Balance {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let Self { at, holds, file, account } = self;
        if at.is_none() && file.proof.is_none() {
            return account.show_balance(output).await;
        }
        let ((client, currency), wallet) = (account.open().await?, account.wallet.id);
        let fetch = async || match at {
            Some(_) if !holds => client.prove_statement(wallet, currency, at, at).await,
            _ => client.prove_balance(wallet, currency, at).await,
        };
        proof::show(file.make(&client, fetch).await?, false, &client.network().committee(), output)
    }
}

#[derive(Args)]
pub struct Statement {
    /// The first moment: 2027-01-31 in UTC, or 2027-01-31T00:00:00-06:00 [default: genesis].
    #[arg(long, value_name = "DATE", value_parser = dates::parse)]
    since: Option<Timestamp>,
    /// The first moment that is left out. For January, give 1 February. It must have come
    /// [default: now].
    #[arg(long, value_name = "DATE", value_parser = dates::parse)]
    until: Option<Timestamp>,
    /// Print CSV instead of text.
    #[arg(long)]
    csv: bool,
    #[command(flatten)]
    file: ProofFile,
    #[command(flatten)]
    account: Account,
}

impl Statement {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let ((client, currency), wallet) =
            (self.account.open_to_list().await?, self.account.wallet);
        if self.file.proof.is_some() {
            let fetch =
                async || client.prove_statement(wallet.id, currency, self.since, self.until).await;
            let proven = self.file.make(&client, fetch).await?;
            return proof::show(proven, self.csv, &client.network().committee(), output);
        }
        if self.csv {
            let writing =
                client.write_statement((wallet.id, currency), self.since, self.until, io::stdout());
            return writing.await.map(|()| Ending::Success);
        }
        let statement = client.statement(wallet.id, currency, self.since, self.until).await?;
        show_statement(&statement, self.csv, output)
    }
}

const POST_DATED: &str = "Final already, but dated after this period because a clock was wrong";
const BOOKED_LATE: &str = "What is booked late is dated in this period but was booked after it, as after wrong clocks or an accepted loss. An earlier statement of it may lack that.";
const BACK_DATED: &str = "In the opening balance, since clocks were set back. An earlier statement of their dates may lack these";

pub fn show_statement(
    statement: &AccountStatement,
    csv: bool,
    output: Output,
) -> anyhow::Result<Ending> {
    if csv {
        io::stdout().write_all(statement.to_csv().as_bytes())?;
        return Ok(Ending::Success);
    }
    let (wallet, currency) = (statement.wallet, statement.rules.currency);
    let balance = |time, amount, name: &str| {
        let (time, amount) = (output::date(time).to_string(), statement.decimal(amount));
        [time, String::new(), String::new(), amount, name.into(), String::new(), String::new()]
    };
    let heading = ["time", "position", "amount", "balance", "counterparty", "reference", "memo"];
    let mut rows = vec![heading.map(String::from)];
    rows.push(balance(statement.period.start, statement.opening, "opening balance"));
    rows.extend(statement.lines.iter().map(|line| row(statement, line)));
    rows.push(balance(statement.period.end, statement.closing, "closing balance"));
    let (mut text, height) = (output::table(&rows), statement.height);
    text += &format!("\n\nOf {wallet}. In {currency}. Proven complete up to block {height}.");
    if statement.lines.iter().any(|it| statement.is_booked_late(it)) {
        text += &format!("\n{BOOKED_LATE}");
    }
    for (lines, title) in [(&statement.back_dated, BACK_DATED), (&statement.post_dated, POST_DATED)]
    {
        if !lines.is_empty() {
            let rows = Vec::from_iter(lines.iter().map(|it| row(statement, it)));
            text += &format!("\n\n{title}:\n{}", output::table(&rows));
        }
    }
    output.done(statement, text)
}

fn row(statement: &AccountStatement, line: &StatementLine) -> [String; 7] {
    let mark = if statement.is_booked_late(line) { " (booked late)" } else { "" };
    [
        format!("{}{mark}", output::date(line.record.date())),
        line.record.position.to_string(),
        statement.decimal(line.amount),
        statement.decimal(line.balance),
        match line.hold() {
            Some(hold) if line.counterparty == WalletId::HELD => format!("hold {hold}"),
            _ => line.counterparty.to_string(),
        },
        line.record.reference_text().unwrap_or("(not in this proof)".into()),
        describe::memo(&line.record.transfer),
    ]
}

#[derive(Args)]
pub struct Follow {
    /// Resume after this checkpoint. `0:0` is the account's beginning [default: now].
    #[arg(long, value_name = "CHECKPOINT", value_parser = parse_checkpoint)]
    after: Option<Checkpoint>,
    #[command(flatten)]
    account: Account,
}

impl Follow {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let ((client, currency), wallet) =
            (self.account.open_to_list().await?, self.account.wallet);
        let rules = client.currency(currency).await?;
        let show = |records: &[LogRecord], latest: tidewater_protocol::Balance| {
            let since = records.iter().map(|record| record.date()).fold(latest.date(), Ord::min);
            let news = AccountStatement::new(rules, latest, records, since..Timestamp::NEVER);
            let rows: Vec<_> = news.lines.iter().map(|line| row(&news, line)).collect();
            let checkpoint = format!("{}:{}:{}", latest.height, latest.count, latest.timestamp.0);
            let text = format!("{}\ncheckpoint {checkpoint}", output::table(&rows));
            output.show(&json!({ "statement": news, "checkpoint": checkpoint }), text.trim_start())
        };
        let start = match self.after {
            Some(checkpoint) => checkpoint,
            None => {
                let now = client.confirmed_balance(wallet.id, currency).await?.statement;
                show(&[], now).map(|()| now.into())?
            }
        };
        let _warnings = tidewater_node::Warnings::show()?;
        let mut follower = client.follow_wallet(wallet.id, currency, start).await?;
        loop {
            let (records, latest) = follower.try_next().await?;
            show(&records, latest)?;
        }
    }
}

fn parse_checkpoint(text: &str) -> Result<Checkpoint, &'static str> {
    match text.split(':').map(str::parse).collect::<Result<Vec<u64>, _>>().as_deref() {
        Ok(&[height, count, ref time @ ..]) if time.len() <= 1 => Ok(Checkpoint {
            height: Height(height),
            count,
            timestamp: time.first().copied().map(Timestamp),
        }),
        _ => Err("give one that this command printed, such as 77:3:1799452800000000"),
    }
}
