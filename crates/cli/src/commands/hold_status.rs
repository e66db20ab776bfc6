//! `tidewater holds` and `hold-status`.

use std::time::Duration;

use clap::Args;
use serde_json::json;
use tidewater_api::json;
use tidewater_client::{FullId, Hold, ReadError};
use tidewater_protocol::{Action, Committee, HoldTerms, Timestamp};

use super::account::Account;
use crate::connection::Connection;
use crate::output::{self, Ending, Output};
use crate::{dates, describe, wallet_file};

#[derive(Args)]
pub struct Holds {
    /// List those that were placed from then on [default: 31 days ago].
    #[arg(long, value_name = "DATE", value_parser = dates::parse)]
    since: Option<Timestamp>,
    #[command(flatten)]
    account: Account,
}

impl Holds {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let ((client, currency), wallet) = (self.account.open().await?, self.account.wallet.id);
        let balance = client.confirmed_balance(wallet, currency).await?.statement;
        let held = client.settings_beside(balance).await?.statement.held;
        let month_ago = balance.date() - HoldTerms::MAX_LIFE - Duration::from_hours(24);
        let holds = match held {
            0 => Vec::new(),
            _ => client.open_holds(balance, self.since.unwrap_or(month_ago)).await?,
        };

        let committee = client.network().committee();
        let amount = |units| describe::amount(&committee, currency, units);
        let mut text = String::new();
        text.extend(holds.iter().map(|hold| output::table(&rows(hold, &committee)) + "\n\n"));
        text += &format!("{} on hold.", amount(held));
        let legs = holds.iter().flat_map(|hold| &hold.terms.legs);
        let own = legs.filter(|leg| (leg.from, leg.currency) == (wallet, currency));
        if let older @ 1.. = held.saturating_sub(own.map(|leg| leg.amount).sum()) {
            text += &format!(" Older holds have {} of that: use --since.", amount(older));
        }
        let records = Vec::from_iter(holds.into_iter().map(|it| json::Record::from(it.record)));
        output.done(&json!({ "held": held.to_string(), "holds": records }), text)
    }
}

#[derive(Args)]
pub struct HoldStatus {
    /// The id of the transfer that placed the hold.
    hold: FullId,
    /// The payer or payee whose statement tells how it ended: a key file, or with --pass an address
    /// [default: the first payer].
    #[arg(long = "as", value_name = "WALLET", value_parser = wallet_file::parse_named)]
    party: Option<wallet_file::Named>,
    #[command(flatten)]
    connection: Connection,
}

impl HoldStatus {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let client = self.connection.client().await?;
        self.party.iter().try_for_each(|party| party.open_to(&client))?;
        let hold = client.find_hold(self.hold.id).await?;
        let status = client.hold_status(&hold).await?.statement;
        let party = self.party.map_or(hold.terms.legs[0].from, |party| party.id);
        let ending = if status.open { Ok(None) } else { client.hold_ending(&hold, party).await };
        let is_hidden = matches!(ending, Err(ReadError::Forbidden(_) | ReadError::NotAParty(_)));
        let ending = if is_hidden { None } else { ending? };
        let is_expired = status.timestamp > hold.terms.expiry && client.has_expired(&hold).await?;
        let (state, remark) = match ending.as_ref().map(|record| record.transfer.action()) {
            Some(Ok(Action::Settle { .. })) => ("settled", ""),
            Some(_) => ("released", ""),
            None if is_hidden => {
                ("ended", "; to learn how, give a payer's or a payee's key with --as")
            }
            None if !status.open => ("ended", ", and paid this payee nothing"),
            None if is_expired => ("expired", ": anyone may release it"),
            None => ("open", ""),
        };
        let committee = client.network().committee();
        let mut table = vec![["state".into(), format!("{state}{remark}")]];
        table.extend(rows(&hold, &committee));
        if let Some(record) = &ending {
            let by = format!("{} at {}", record.transfer.id(), output::date(record.date()));
            table.push(["ended by".into(), by]);
            let lines = describe::action(&committee, &record.transfer);
            table.extend(lines.into_iter().map(|line| [String::new(), line]));
        }
        let (hold, ending) = (json::Record::from(hold.record), ending.map(json::Record::from));
        let value = json!({ "state": state, "hold": hold, "ending": ending });
        output.done(&value, output::table(&table))
    }
}

fn rows(hold: &Hold, committee: &Committee) -> Vec<[String; 2]> {
    let id = vec![["hold".into(), hold.id().to_string()]];
    [id, describe::terms(committee, &hold.record.transfer)].concat()
}
