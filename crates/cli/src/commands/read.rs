//! `tidewater log` and `tidewater status`.

use clap::Args;
use futures_util::future::join_all;
use serde_json::json;
use tidewater_api::json;
use tidewater_client::{LogRecord, NodeStatus, ReadError};
use tidewater_protocol::{Committee, Position, ValidatorIndex};

use crate::connection::Connection;
use crate::describe;
use crate::output::{self, Ending, Output};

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
        let client = self.connection.client().await?;
        let _warnings = self.follow.then(tidewater_node::Warnings::show).transpose()?;
        let mut follower = self.follow.then(|| client.follow(Position(self.from)));
        let mut shown = 0;
        while self.follow || shown < self.limit {
            let records = match &mut follower {
                Some(follower) => follower.try_next().await?,
                None => client.log(Position(self.from) + shown as u64, self.limit - shown).await?,
            };
            if records.is_empty() {
                break;
            }
            shown += records.len();
            for record in records {
                let text = lines(&record, &client.network().committee());
                output.show(&json::Record::from(record), text)?;
            }
        }
        Ok(Ending::Success)
    }
}

fn lines(record: &LogRecord, committee: &Committee) -> String {
    let LogRecord { position, transfer, outcome, .. } = record;
    let heading = format!("{position}  {}  {}", output::date(record.date()), transfer.id());
    let action = describe::action(committee, transfer).join("\n    ");
    format!("{heading}  {}\n    {action}", output::outcome(*outcome))
}

#[derive(Args)]
pub struct Status {
    #[command(flatten)]
    connection: Connection,
}

impl Status {
    /// Succeeds if a quorum says that it has caught up.
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let client = self.connection.client().await?;
        let (committee, mut validators) = (client.network().committee(), client.validators());
        validators.sort_by_key(|validator| validator.index());
        let answers = join_all(validators.iter().map(|validator| validator.status())).await;

        let heading =
            ["index", "name", "round", "block", "transfers", "peers", "votes", "release", "state"];
        let mut rows = vec![heading.map(String::from)];
        let mut values = Vec::new();
        let members = &committee.configuration().validators;
        for (index, (member, answer)) in members.iter().zip(&answers).enumerate() {
            rows.push(row(index, &member.name, answer, votes_in_time(index, &answers)));
            values.push(match answer {
                Ok(status) => json!(status),
                Err(error) => json!({ "validator": index, "error": error.to_string() }),
            });
        }
        let ready = answers.iter().flatten().filter(|status| status.caught_up).count();
        let (size, quorum) = (validators.len(), committee.quorum());
        let table = output::table(&rows);
        let text = format!("{table}\n\n{ready} of {size} are ready; it takes {quorum} to commit.");
        output.show(&json!({ "ready": ready, "quorum": quorum, "validators": values }), text)?;
        Ok(if ready >= quorum { Ending::Success } else { Ending::Error })
    }
}

/// The median of what the validators have seen of this member's votes, so that no liar decides it.
fn votes_in_time(index: usize, answers: &[Result<NodeStatus, ReadError>]) -> Option<u8> {
    let member = ValidatorIndex(index.try_into().ok()?);
    let mut seen =
        Vec::from_iter(answers.iter().flatten().filter_map(|it| it.votes_in_time.get(&member)));
    seen.sort_unstable();
    seen.get(seen.len() / 2).map(|&&it| it)
}

fn row(
    index: usize,
    name: &str,
    answer: &Result<NodeStatus, ReadError>,
    votes: Option<u8>,
) -> [String; 9] {
    let [round, block, transfers, peers] = match answer {
        Ok(it) => [it.round.0, it.executed_height.0, it.log_length.0, it.connected_peers.into()]
            .map(|number| number.to_string()),
        Err(_) => ["-"; 4].map(String::from),
    };
    let state = match answer {
        Ok(status) if !status.caught_up => "behind".into(),
        Ok(_) if votes.is_some_and(|it| it < NodeStatus::SLOW_BELOW) => "ready, but slow".into(),
        Ok(status) if !status.history_whole => {
            format!("ready, {} blocks to refill", status.refill_blocks)
        }
        Ok(status) if status.leaders.first() == Some(&status.validator) => "ready, leading".into(),
        Ok(_) => "ready".into(),
        Err(error) => format!("no answer: {}", error.to_string().escape_debug()),
    };
    let votes = votes.map_or("-".into(), |percentage| format!("{percentage}%"));
    let release = answer.as_ref().ok().map(|it| it.release.as_str()).filter(|it| !it.is_empty());
    let release = format!("{:.20}", release.unwrap_or("-").escape_debug().to_string());
    [index.to_string(), name.into(), round, block, transfers, peers, votes, release, state]
}
