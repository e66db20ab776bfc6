//! The currency of a command that names none. It is always the [`usual`] one, so that a command never
//! changes its meaning. Where the wallet may mean another, the command is refused.

use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::future::try_join_all;
use itertools::Itertools;
use tidewater_client::{Client, Final, Outbox, OutboxError, ReadError, Used};
use tidewater_protocol::{Currency, Reference, WalletId};

use super::terms;
use crate::connection::POLL_INTERVAL;

/// A command that moves no money does not wait longer to learn the wallet's currencies.
const PATIENCE: Duration = Duration::from_secs(2);

/// The command needs `--currency`.
#[derive(Debug, derive_more::Display)]
#[display("the wallet has {}; say which you mean with --currency", _0.iter().join(" and "))]
pub struct Unnamed(pub Vec<Currency>);

impl std::error::Error for Unnamed {}

/// For a command that moves the wallet's money: the named one, or else the usual one if the wallet has
/// had no other. It waits out an outage for as long as an order would.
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
    let usual = usual(client);
    if held.iter().all(|&it| it == usual) { Ok(usual) } else { Err(Unnamed(held).into()) }
}

/// The usual one, if the reference is used and has moved no other. It then cannot pay in the wrong one,
/// whatever the wallet has been credited since.
pub async fn of_repeat(
    client: &Client,
    outbox: &Outbox,
    (wallet, key): (WalletId, Reference),
) -> Result<Option<Currency>, OutboxError> {
    let usual = usual(client);
    Ok(match outbox.find(&[wallet], key).await?.as_ref().map(Final::used) {
        Some(Used::Settled(sent, _)) if sent.legs().any(|it| it.currency != usual) => None,
        used => used.map(|_| usual),
    })
}

/// For an issuer's order: the named one, or else the only one that it issues.
pub fn issued_by(
    client: &Client,
    named: Option<Currency>,
    issuer: WalletId,
) -> Result<Currency, Unnamed> {
    let committee = client.network().committee();
    let issued = committee.currencies().iter().filter(|it| it.issuer == issuer);
    match (named, Vec::from_iter(issued.map(|it| it.currency))) {
        (Some(named), _) => Ok(named),
        (None, all) if all.len() > 1 => Err(Unnamed(all)),
        (None, all) => Ok(all.first().copied().unwrap_or(usual(client))),
    }
}

/// For a statement, or a change of a wallet. That moves no money, so the wallet may have others too.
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
        let is_held = has_had(client, wallet, rules.currency).await? || rules.issuer == wallet;
        Ok::<_, ReadError>(is_held.then_some(rules.currency))
    });
    Ok(try_join_all(holds).await?.into_iter().flatten().collect())
}

pub async fn has_had(
    client: &Client,
    wallet: WalletId,
    currency: Currency,
) -> Result<bool, ReadError> {
    let balance = client.confirmed_balance(wallet, currency).await?.statement;
    Ok(balance.amount > 0 || balance.count > 0)
}
