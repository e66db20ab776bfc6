//! One account's transfers as they come, without reading the log.

use std::time::Instant;

use tidewater_protocol::{Balance, Currency, WalletId};
use tidewater_rpc::LogRecord;

use super::{Checkpoint, Start};
use crate::reads::waits::{LONG_SILENCE, POLL_INTERVAL};
use crate::{Client, ReadError};

impl Client {
    /// Follows one account from a checkpoint on, without reading the log.
    pub async fn follow_wallet(
        &self,
        wallet: WalletId,
        currency: Currency,
        checkpoint: Checkpoint,
    ) -> Result<WalletFollower, ReadError> {
        self.currency(currency).await?;
        Ok(WalletFollower {
            client: self.clone(),
            wallet,
            currency,
            checkpoint,
            checked: None,
            failing: None,
        })
    }
}

/// Follows one account. No transfer is skipped or repeated.
pub struct WalletFollower {
    client: Client,
    wallet: WalletId,
    currency: Currency,
    checkpoint: Checkpoint,
    /// When the log last led to the checkpoint.
    checked: Option<Instant>,
    /// Since when it has failed without saying so.
    failing: Option<Instant>,
}

impl WalletFollower {
    /// Waits, for as long as it takes, for the next applied transfers, oldest first. With them comes
    /// the balance after the last: to resume later, save that as a [`Checkpoint`].
    pub async fn next(&mut self) -> (Vec<LogRecord>, Balance) {
        loop {
            match self.try_next().await {
                Ok(news) => return news,
                Err(error) => super::wait_for_a_cure(&error).await,
            }
        }
    }

    /// The same, but it gives the errors that waiting does not mend, such as [`ReadError::Forbidden`]
    /// and [`ReadError::Undone`]. Of a failure that only lasts, it logs a warning.
    pub async fn try_next(&mut self) -> Result<(Vec<LogRecord>, Balance), ReadError> {
        loop {
            let (outcome, failing) = (self.poll().await, self.failing.take());
            match outcome {
                Ok(Some(news)) => return Ok(news),
                Ok(None) => {}
                Err(error @ (ReadError::Forbidden(_) | ReadError::Undone)) => return Err(error),
                Err(error) if failing.is_some_and(|it| it.elapsed() > LONG_SILENCE) => {
                    tracing::warn!(%error, "cannot follow the wallet");
                }
                Err(_) => self.failing = failing.or(Some(Instant::now())),
            }
            self.client.network().check_sound()?;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn poll(&mut self) -> Result<Option<(Vec<LogRecord>, Balance)>, ReadError> {
        let Checkpoint { height, count, timestamp } = self.checkpoint;
        let latest = self.client.confirmed_balance(self.wallet, self.currency).await?.statement;
        let is_due =
            latest.count != count || self.checked.is_none_or(|it| it.elapsed() > LONG_SILENCE);
        if let Some(timestamp) = timestamp.filter(|_| is_due) {
            if !self.client.leads_to((height, timestamp), (latest.height, latest.timestamp)).await?
            {
                return Err(ReadError::Undone);
            }
            self.checked = Some(Instant::now());
        }
        if latest.count <= count {
            return if latest.count == count { Ok(None) } else { Err(ReadError::Undone) };
        }
        let mut records =
            self.client.history(Start::After(self.checkpoint), latest.into(), Some).await?;
        self.client.add_holds(&mut records).await?;
        self.checkpoint = latest.into();
        Ok(Some((records, latest)))
    }
}
