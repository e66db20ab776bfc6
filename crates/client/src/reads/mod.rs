//! Reads that fail over, and that gather f+1 signatures where one validator's
//! word is not enough.

mod accounts;
mod canvass;
mod follower;
mod governance;
mod history;

use std::time::{Duration, SystemTime};

use tidewater_protocol::{
    Certified, Expired, Position, Receipt, SignerSet, Tally, Transfer, TransferId, Verified,
};
use tidewater_rpc::{LogQuery, LogRecord, Lookup};

use self::canvass::Canvass;
pub use self::follower::Follower;
pub use self::history::{Checkpoint, WalletFollower};
use crate::{Client, ReadError, SubmitError};

const RESOLVE_INTERVAL: Duration = Duration::from_millis(250);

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

    /// A page of the log with verified receipts, from the first validator to answer.
    pub async fn log(&self, from: Position, limit: usize) -> Result<Vec<LogRecord>, ReadError> {
        let query = LogQuery { from, limit, proofs: true };
        Canvass::new(self.validators(), |validator| validator.log(query)).next(1).await
    }

    /// Follows the log from `position` on.
    pub fn follow(&self, position: Position) -> Follower {
        Follower::new(self.clone(), position)
    }
}
