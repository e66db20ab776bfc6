//! The currency of a command that names none. Money moves only in one that the wallet must mean.

use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::future::try_join_all;
use itertools::Itertools;
use tidewater_client::{Client, ReadError};
use tidewater_protocol::{Currency, WalletId};

use super::terms;
use crate::connection::POLL_INTERVAL;

/// A command that moves no money does not wait longer to learn the wallet's currencies.
const PATIENCE: Duration = Duration::from_secs(2);

/// The command needs `--currency`.
#[derive(Debug, derive_more::Display)]
#[display("the wallet has {}; say which you mean with --currency", _0.iter().join(" and "))]
pub struct Unnamed(pub Vec<Currency>);

impl std::error::Error for Unnamed {}

/// For a command that moves the wallet's money: the named one, or else the wallet's only one. It
/// waits out an outage for as long as an order would.
pub async fn to_move(
    client: &Client,
    named: Option<Currency>,
    wallet: WalletId,
) -> anyhow::Result<Currency> {
    if let Some(named) = named {
        return Ok(named);
    }
    let give_up_at =
        Instant::now() + client.network().committee().parameters().max_deadline_ahead();
    let reading = async {
        loop {
            match held_by(client, wallet).await {
                // The key is not the wallet's, and the validators will say so.
                Err(ReadError::Forbidden(_)) => return Ok(Vec::new()),
                Err(_) if Instant::now() < give_up_at => tokio::time::sleep(POLL_INTERVAL).await,
                held => return held,
            }
        }
    };
    let held = terms::explaining(client, "nothing is sent".into(), reading).await;
    let held = held.context("without --currency, the wallet's accounts must be read first")?;
    Ok(only_one(client, held)?)
}

/// For an issuer's order: the named one, or else the only one that it issues.
pub fn issued_by(
    client: &Client,
    named: Option<Currency>,
    issuer: WalletId,
) -> Result<Currency, Unnamed> {
    let committee = client.network().committee();
    let issued = committee.currencies().iter().filter(|it| it.issuer == issuer);
    named.map_or_else(|| only_one(client, issued.map(|it| it.currency).collect()), Ok)
}

fn only_one(client: &Client, all: Vec<Currency>) -> Result<Currency, Unnamed> {
    match all[..] {
        [] => Ok(usual(client)),
        [only] => Ok(only),
        _ => Err(Unnamed(all)),
    }
}

/// For a statement, or a change of a wallet. Its meaning must not change as the wallet gains accounts, so it refuses
/// where [`to_move`] would choose.
pub async fn to_name(
    client: &Client,
    named: Option<Currency>,
    wallet: WalletId,
) -> Result<Currency, Unnamed> {
    if let Some(named) = named {
        return Ok(named);
    }
    match tokio::time::timeout(PATIENCE, held_by(client, wallet)).await {
        Ok(Ok(held)) if !held.is_empty() && !held.contains(&usual(client)) => Err(Unnamed(held)),
        _ => Ok(usual(client)),
    }
}

/// The network's only currency, or else dollars.
pub fn usual(client: &Client) -> Currency {
    match client.network().committee().currencies() {
        [only] => only.currency,
        _ => Currency::USD,
    }
}

/// Those that the wallet issues, or has ever had. With one currency there is nothing to ask.
async fn held_by(client: &Client, wallet: WalletId) -> Result<Vec<Currency>, ReadError> {
    let committee = client.network().committee();
    let all = committee.currencies();
    let holds = all.iter().filter(|_| all.len() > 1).map(async |rules| {
        let balance = client.confirmed_balance(wallet, rules.currency).await?.statement;
        let has_had_any = balance.amount > 0 || balance.count > 0;
        Ok::<_, ReadError>((has_had_any || rules.issuer == wallet).then_some(rules.currency))
    });
    Ok(try_join_all(holds).await?.into_iter().flatten().collect())
}
