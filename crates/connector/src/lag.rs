//! How far the feed is behind the ledger. A feed that is merely slow reports no error, and an idle log
//! looks like a stalled one. So this asks the validators apart from the feed, and uses only the ledger's time.

use std::convert::Infallible;
use std::time::Duration;

use tidewater_client::Client;
use tidewater_protocol::WalletId;

use crate::condition::Condition;
use crate::{FeedError, Store};

/// The pause between two measurements. Each may take a call to most validators.
const INTERVAL: Duration = Duration::from_secs(5);

pub(crate) async fn watch(client: &Client, store: &Store, condition: &Condition) -> Infallible {
    loop {
        // The feed reports what fails here.
        condition.note_lag(measure(client, store).await.ok());
        tokio::time::sleep(INTERVAL).await;
    }
}

/// The age of the oldest record that has not been filed.
async fn measure(client: &Client, store: &Store) -> Result<Duration, FeedError> {
    let committee = client.network().committee();
    let Some(any) = committee.configuration().currencies.first() else { return Ok(Duration::ZERO) };
    // The time comes first, so that a slow answer adds nothing.
    let now = client.confirmed_balance(WalletId::NOBODY, any.currency).await?.statement.timestamp;
    let unfiled = client.results_at(store.cursor().await?.next_position).await?;
    Ok(unfiled.map_or(Duration::ZERO, |it| now.since(it.timestamp)))
}
