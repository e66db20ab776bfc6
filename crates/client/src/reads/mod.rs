//! Reads that fail over, and that gather f+1 signatures where one validator's
//! word is not enough.

mod canvass;
mod follower;

use std::collections::HashMap;
use std::time::{Duration, SystemTime};

use tidewater_protocol::{
    Balance, Certified, Currency, Expired, Position, Receipt, SignerSet, Tally, Transfer,
    TransferId, Verified, WalletId,
};
use tidewater_rpc::{BalanceQuery, LogQuery, LogRecord, Lookup, StatementPage, StatementQuery};

use self::canvass::Canvass;
pub use self::follower::Follower;
use crate::{Client, ReadError, SubmitError, Validator};

const RESOLVE_INTERVAL: Duration = Duration::from_millis(250);
/// A validator may reach a height a moment after the one that named it.
const LAG_RETRIES: usize = 4;
const LAG_DELAY: Duration = Duration::from_millis(100);

/// What the network knows of a transfer.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the common one")]
pub enum Resolution {
    /// Final: it is in the log, applied or rejected.
    Settled(Transfer, Verified<Receipt>),
    /// Final: it never took effect and never will.
    Expired(Verified<Certified<Expired>>),
    /// Nothing is certain yet.
    Pending,
}

impl Client {
    /// Asks once what became of a transfer.
    pub async fn lookup(&self, id: TransferId) -> Result<Resolution, ReadError> {
        let committee = self.network().committee();
        let mut canvass = Canvass::new(self.validators(), |validator| validator.transfer(id));
        let mut expired = Tally::new(Expired { id });
        let (mut answered, mut pending) = (false, 0);
        loop {
            let missing = committee.one_honest() - expired.signers().len().max(pending);
            match canvass.next(if answered { missing } else { 1 }).await {
                Ok(Lookup::Settled(transfer, receipt)) => {
                    return Ok(Resolution::Settled(transfer, Verified::assume(receipt)));
                }
                Ok(Lookup::Expired(share)) => _ = expired.add(share),
                Ok(Lookup::Pending) => pending += 1,
                Ok(Lookup::Behind) => {}
                Err(_) if answered => return Ok(Resolution::Pending),
                Err(error) => return Err(error),
            }
            answered = true;
            if let Some(proof) = expired.certify(committee, &mut SignerSet::default()) {
                return Ok(Resolution::Expired(proof));
            }
            if pending == committee.one_honest() {
                return Ok(Resolution::Pending);
            }
        }
    }

    /// Waits for a transfer's final outcome, without sending it. This is what
    /// to call after a timeout or a crash if only the id was saved.
    pub async fn resolve(&self, id: TransferId) -> Result<Verified<Receipt>, SubmitError> {
        let asking = async {
            loop {
                match self.lookup(id).await {
                    Ok(Resolution::Settled(_, receipt)) => return Ok(receipt),
                    Ok(Resolution::Expired(proof)) => return Err(SubmitError::Expired(proof)),
                    Ok(Resolution::Pending) | Err(_) => tokio::time::sleep(RESOLVE_INTERVAL).await,
                }
            }
        };
        let longest = self.network().committee().parameters().max_deadline_ahead();
        let until_deadline = id.deadline().since(SystemTime::now().into()).min(longest);
        let outcome = tokio::time::timeout(until_deadline + self.resolve_timeout(), asking).await;
        outcome.unwrap_or(Err(SubmitError::Unknown(id)))
    }

    /// A wallet's latest balance, on one validator's word.
    pub async fn balance(
        &self,
        wallet: WalletId,
        currency: Currency,
    ) -> Result<Balance, ReadError> {
        let query = BalanceQuery::latest(wallet, currency);
        let mut canvass = Canvass::new(self.validators(), |validator| validator.balance(query));
        Ok(canvass.next(1).await?.balance)
    }

    /// A wallet's balance at a recent height, signed by f+1 validators. To see
    /// the effect of a transfer, check that this height has reached its receipt's.
    pub async fn confirmed_balance(
        &self,
        wallet: WalletId,
        currency: Currency,
    ) -> Result<Verified<Certified<Balance>>, ReadError> {
        let latest = BalanceQuery::latest(wallet, currency);
        let mut heights = Canvass::new(self.validators(), |validator| validator.balance(latest));
        loop {
            let height = Some(heights.next(1).await?.balance.height);
            if let Some(proof) = self.confirm(BalanceQuery { height, signed: true, ..latest }).await
            {
                return Ok(proof);
            }
        }
    }

    async fn confirm(&self, query: BalanceQuery) -> Option<Verified<Certified<Balance>>> {
        let committee = self.network().committee();
        let mut canvass = Canvass::new(self.validators(), |validator| async move {
            for _ in 0..LAG_RETRIES {
                match validator.balance(query).await {
                    Err(ReadError::Call(status)) if is_behind(&status) => {}
                    answer => return answer,
                }
                tokio::time::sleep(LAG_DELAY).await;
            }
            Err(ReadError::Unconfirmed)
        });
        let mut tallies = HashMap::<Balance, Tally<Balance>>::new();
        let mut missing = committee.one_honest();
        loop {
            let answer = canvass.next(missing).await.ok()?;
            let tally = tallies.entry(answer.balance).or_insert(Tally::new(answer.balance));
            tally.add(answer.share?);
            if tally.is_full(committee) {
                return tally.certify(committee, &mut SignerSet::default());
            }
            missing = missing.min(committee.one_honest() - tally.signers().len());
        }
    }

    /// A page of the log with verified receipts, from the first validator to answer.
    pub async fn log(&self, from: Position, limit: usize) -> Result<Vec<LogRecord>, ReadError> {
        let query = LogQuery { from, limit, proofs: true };
        Canvass::new(self.validators(), |validator| validator.log(query)).next(1).await
    }

    /// A page of a wallet's statement, from the first validator to answer. See
    /// [`Validator::statement`] for what it proves.
    pub async fn statement(&self, query: StatementQuery) -> Result<StatementPage, ReadError> {
        Canvass::new(self.validators(), |each: &Validator| each.statement(query)).next(1).await
    }

    /// Follows the log from `position` on.
    pub fn follow(&self, position: Position) -> Follower {
        Follower::new(self.clone(), position)
    }
}

fn is_behind(status: &tonic::Status) -> bool {
    status.metadata().get("tidewater-reason").is_some_and(|reason| reason == "behind")
}
