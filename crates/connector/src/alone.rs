//! A copy with one wallet. Another copy may have more, and pay the same reference from one of those.
//!
//! So this one signs with the [group key](crate::group) from when its wallet names one. It notices that
//! within a known time, for which a new group holds its payments.

use std::time::{Duration, Instant};

use tidewater_client::{Client, Need, OutboxError, ReadError};
use tidewater_protocol::{Timestamp, WalletId};
use tokio::sync::Mutex;

use crate::group::Inherited;
use crate::payer::Failure;
use crate::{Payer, RETRY_DELAY};

/// So long after a wallet's marker, every order that lacks the group key has expired. That is an order's
/// life, and half as much again for the age of the reading.
pub(crate) fn notice(client: &Client) -> Duration {
    client.network().committee().parameters().max_deadline_ahead() * 3 / 4
}

#[derive(Default)]
pub(crate) struct Alone(Mutex<Known>);

#[derive(Default)]
struct Known {
    key: Inherited,
    /// The latest deadline of an order that may lack it.
    serves_until: Timestamp,
    /// When that was read, if the ledger was ahead of our clock then.
    ahead_at: Option<Instant>,
    last_failure: Option<(Instant, String)>,
}

impl Alone {
    /// The group key that an order with this deadline must have.
    pub async fn key(
        &self,
        payer: &Payer,
        wallet: WalletId,
        deadline: Timestamp,
    ) -> Result<Inherited, Failure> {
        let (asked, mut known) = (Instant::now(), self.0.lock().await);
        let (began, is_ahead) = (known.ahead_at.unwrap_or(asked), known.ahead_at.is_some());
        if known.key.is_nothing()
            && !Need::Until(deadline).is_met_by(began, known.serves_until, is_ahead)
        {
            // Those who have waited for one reading share its failure too.
            if let Some((_, why)) = known.last_failure.clone().filter(|it| it.0 > asked) {
                return Err(Failure::Shared(why));
            }
            let read = Box::pin(known.read(payer, wallet, deadline)).await;
            read.inspect_err(|why| known.last_failure = Some((Instant::now(), why.to_string())))?;
        }
        Ok(known.key.clone())
    }
}

impl Known {
    async fn read(
        &mut self,
        payer: &Payer,
        wallet: WalletId,
        deadline: Timestamp,
    ) -> Result<(), Failure> {
        let (began, notice) = (Instant::now(), notice(&payer.client));
        loop {
            let (now, reading) = (Instant::now(), payer.outbox.read_debits(wallet).await?);
            self.key = Inherited::of(payer, wallet, now).await?;
            self.serves_until = reading.through + notice;
            self.ahead_at = reading.is_ahead.then_some(now);
            if !self.key.is_nothing() || deadline <= self.serves_until {
                return Ok(());
            }
            if began.elapsed() > notice / 2 {
                return Err(OutboxError::from(ReadError::Unconfirmed).into());
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
