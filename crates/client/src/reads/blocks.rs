//! Whether a block is still in the log.
//!
//! `accept-loss` undoes blocks, and others then take their heights and positions. Those have later
//! timestamps. So a height and a timestamp name a block, and with it the whole log before it.

use std::convert::identity;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::{Balance, Currency, Height, Timestamp, WalletId};
use tidewater_rpc::BalanceQuery;

use super::CALLS_AT_ONCE;
use super::accounts::confirm_figure;
use crate::transport::roster::Roster;
use crate::{Client, ReadError};

impl Client {
    /// Whether the log has a block of this height and timestamp, by the signatures of f+1 validators.
    /// If not, whatever was learned from that block must be learned anew.
    pub async fn has_block(&self, height: Height, timestamp: Timestamp) -> Result<bool, ReadError> {
        self.has_blocks(vec![(height, timestamp)]).await
    }

    /// Whether it has all of these.
    pub async fn has_blocks(&self, all: Vec<(Height, Timestamp)>) -> Result<bool, ReadError> {
        let present = self.confirmed_balance(WalletId::NOBODY, self.any_currency()?);
        let Balance { height, timestamp, .. } = present.await?.statement;
        let answers = stream::iter(all).map(|block| self.leads_to(block, (height, timestamp)));
        answers.buffer_unordered(CALLS_AT_ONCE).try_all(std::future::ready).await
    }

    /// The same for one, given the block of any statement that has just been confirmed.
    pub(crate) async fn leads_to(
        &self,
        (height, timestamp): (Height, Timestamp),
        present: (Height, Timestamp),
    ) -> Result<bool, ReadError> {
        if height >= present.0 && timestamp <= present.1 {
            return Ok((height, timestamp) == present);
        }
        let latest = BalanceQuery::latest(WalletId::NOBODY, self.any_currency()?);
        let query = BalanceQuery { height: Some(height), signed: true, ..latest };
        let read =
            |roster: Arc<Roster>| async move { confirm_figure(&roster, query, identity).await };
        Ok(self.in_newest_epoch(read).await?.statement.timestamp == timestamp)
    }

    /// A balance in any currency shows its block.
    pub(super) fn any_currency(&self) -> Result<Currency, ReadError> {
        let any = self.network().committee().currencies().first().map(|it| it.currency);
        any.ok_or(ReadError::Unconfirmed)
    }
}
