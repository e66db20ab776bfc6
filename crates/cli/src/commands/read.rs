//! `tidewater balance`, `statement`, `log` and `status`.

use clap::Args;
use futures_util::future::join_all;
use serde_json::json;
use tidewater_api::json;
use tidewater_client::{LogRecord, NodeStatus, ReadError, StatementQuery};
use tidewater_protocol::{Currency, Position, WalletId};

use crate::connection::Connection;
use crate::output::{self, Ending, Output};
use crate::wallet_file;

#[derive(Args)]
pub struct Account {
    /// A wallet id, or a key file.
    #[arg(value_parser = wallet_file::parse_wallet)]
    wallet: WalletId,
    /// An ISO 4217 code.
    #[arg(long, default_value = "USD")]
    currency: Currency,
}

#[derive(Args)]
pub struct Balance {
    #[command(flatten)]
    account: Account,
    #[command(flatten)]
    connection: Connection,
}

impl Balance {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let Account { wallet, currency } = self.account;
        let proof = self.connection.client()?.confirmed_balance(wallet, currency).await?;
        let tidewater_protocol::Balance { amount, height, .. } = proof.statement;
        let signers = proof.signers.len();
        let text = format!(
            "{amount} minor units of {currency} at block {height}, signed by {signers} validators"
        );
        output.show(&*proof, text)?;
        Ok(Ending::Success)
    }
}

#[derive(Args)]
pub struct Statement {
    #[command(flatten)]
    account: Account,
    /// Continue where the previous page ended.
    #[arg(long)]
    cursor: Option<u64>,
    /// The most transfers to show.
    #[arg(long, default_value_t = 20)]
    limit: usize,
    #[command(flatten)]
    connection: Connection,
}

impl Statement {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let (Account { wallet, currency }, cursor) = (self.account, self.cursor.map(Position));
        let query = StatementQuery {
            wallet,
            currency,
            cursor,
            limit: self.limit,
            proofs: true,
            since: None,
            until: None,
        };
        let page = self.connection.client()?.statement(query).await?;
        let mut lines = vec![heading()];
        lines.extend(page.records.iter().map(line));
        lines.extend(page.next_cursor.map(|cursor| format!("For older ones: --cursor {cursor}")));
        output.show(&json::Page::new(page.records, page.next_cursor), lines.join("\n"))?;
        Ok(Ending::Success)
    }
}

#[derive(Args)]
pub struct Log {
    /// The first position.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// The most transfers to show.
    #[arg(long, default_value_t = 100, conflicts_with = "follow")]
    limit: usize,
    /// Go on as new transfers commit, until Ctrl-C.
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Log {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let client = self.connection.client()?;
        let mut follower = self.follow.then(|| client.follow(Position(self.from)));
        let mut shown = 0;
        output.say(heading())?;
        while self.follow || shown < self.limit {
            let records = match &mut follower {
                Some(follower) => follower.next().await,
                None => client.log(Position(self.from) + shown as u64, self.limit - shown).await?,
            };
            if records.is_empty() {
                break;
            }
            shown += records.len();
            for record in records {
                let text = line(&record);
                output.show(&json::Record::from(record), text)?;
            }
        }
        Ok(Ending::Success)
    }
}

fn heading() -> String {
    columns(["position", "time", "from", "to", "amount", "outcome"].map(String::from))
}

fn line(record: &LogRecord) -> String {
    let transfer = &record.transfer;
    let leg = transfer.legs().next();
    columns([
        record.position.to_string(),
        output::date(record.timestamp).to_string(),
        format!("{:.12}", transfer.sender()),
        leg.map(|leg| format!("{:.12}", leg.to)).unwrap_or_default(),
        leg.map(|leg| format!("{} {}", leg.amount, leg.currency)).unwrap_or_default(),
        output::outcome(record.outcome),
    ])
}

/// Fixed widths, because a followed log has no last row to measure.
fn columns([position, time, from, to, amount, outcome]: [String; 6]) -> String {
    format!("{position:>8}  {time:24}  {from:12}  {to:12}  {amount:>16}  {outcome}")
}

#[derive(Args)]
pub struct Status {
    #[command(flatten)]
    connection: Connection,
}

impl Status {
    /// Succeeds if a quorum says that it has caught up.
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let (genesis, client) = self.connection.open()?;
        let mut validators = client.validators().to_vec();
        validators.sort_by_key(|validator| validator.index());
        let answers = join_all(validators.iter().map(|validator| validator.status())).await;

        let heading = ["index", "name", "round", "block", "transfers", "peers", "state"];
        let mut rows = vec![heading.map(String::from)];
        let mut values = Vec::new();
        for (index, (member, answer)) in genesis.validators.iter().zip(&answers).enumerate() {
            rows.push(row(index, &member.name, answer));
            values.push(match answer {
                Ok(status) => json!(status),
                Err(error) => json!({ "validator": index, "error": error.to_string() }),
            });
        }
        let ready = answers.iter().flatten().filter(|status| status.caught_up).count();
        let (size, quorum) = (validators.len(), client.network().committee().quorum());
        let table = output::table(&rows);
        let text = format!("{table}\n\n{ready} of {size} are ready; it takes {quorum} to commit.");
        output.show(&json!({ "ready": ready, "quorum": quorum, "validators": values }), text)?;
        Ok(if ready >= quorum { Ending::Success } else { Ending::Error })
    }
}

fn row(index: usize, name: &str, answer: &Result<NodeStatus, ReadError>) -> [String; 7] {
    let [round, block, transfers, peers] = match answer {
        Ok(it) => [it.round.0, it.executed_height.0, it.log_length.0, it.connected_peers.into()]
            .map(|number| number.to_string()),
        Err(_) => ["-"; 4].map(String::from),
    };
    let state = match answer {
        Ok(status) if !status.caught_up => "behind".into(),
        Ok(status) if !status.history_whole => {
            format!("ready, {} blocks to refill", status.refill_blocks)
        }
        Ok(status) if status.leaders.first() == Some(&status.validator) => "ready, leading".into(),
        Ok(_) => "ready".into(),
        Err(error) => format!("no answer: {}", error.to_string().escape_debug()),
    };
    [index.to_string(), name.into(), round, block, transfers, peers, state]
}
