//! Placing a hold, ending it, and learning what became of it.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use tidewater_protocol::{
    Action, Balance, HoldTerms, Order, Outcome, Secret, Signatory, Timestamp, Transfer, TransferId,
    WalletId,
};
use tidewater_rpc::LogRecord;

use crate::reads::Start;
use crate::{Client, NotInLog, ReadError};

/// A hold that has been placed. It may have ended since.
#[derive(Clone, Debug)]
pub struct Hold {
    /// The transfer that placed it, with its verified receipt.
    pub record: LogRecord,
    /// What it keeps, for whom, and who decides until when.
    pub terms: HoldTerms,
}

impl Hold {
    /// The hold that this record placed, if any.
    pub fn placed_by(record: LogRecord) -> Option<Self> {
        let Ok(Action::Hold { terms }) = record.transfer.action() else { return None };
        (record.outcome == Outcome::Applied).then_some(Self { record, terms: *terms })
    }

    /// That of the transfer that placed it.
    pub fn id(&self) -> TransferId {
        self.record.transfer.id()
    }
}

impl Client {
    /// An order that places a hold. Its signers are found as in [`Self::draft`].
    pub async fn hold(&self, terms: HoldTerms) -> Result<Order, ReadError> {
        let signers = self.parties(&terms.legs, Some(terms.resolver)).await?;
        Ok(self.order_for(signers, Action::Hold { terms: terms.into() }).await)
    }

    /// The hold that the transfer with this id placed.
    pub async fn find_hold(&self, id: TransferId) -> Result<Hold, ReadError> {
        let found = self.find_transfer(id).await?;
        let (transfer, receipt) = found.map_err(|_: NotInLog| ReadError::NoHold(id))?;
        let record = LogRecord::proven(transfer, receipt.into_inner());
        Hold::placed_by(record).ok_or(ReadError::NoHold(id))
    }

    /// An order that pays out [`HoldTerms::whole`] or a [`HoldTerms::part`]. It has the hold's
    /// reference and memo. The ledger ends a hold only once, so it needs no outbox. To use one all
    /// the same, give it a reference of its own.
    pub async fn settle(
        &self,
        resolver: Signatory,
        hold: &Hold,
        amounts: Vec<u64>,
        secret: Option<Secret>,
    ) -> Order {
        let terms = hold.terms.clone().into();
        self.end(resolver, hold, Action::Settle { terms, hold: hold.id(), amounts, secret }).await
    }

    /// The same for giving all of it back. After its expiry, any wallet may.
    pub async fn release(&self, signer: Signatory, hold: &Hold) -> Order {
        let terms = hold.terms.clone().into();
        self.end(signer, hold, Action::Release { terms, hold: hold.id() }).await
    }

    async fn end(&self, signer: Signatory, hold: &Hold, action: Action) -> Order {
        let (placed, order) = (&hold.record.transfer, self.order_for(vec![signer], action).await);
        // Only the deadline tells two desks' orders apart, and their clocks may read alike (K7).
        let deadline = order.deadline - Duration::from_micros(rand::random::<u16>().into());
        Order { reference: placed.reference(), deadline, memo: placed.memo().to_vec(), ..order }
    }

    /// The settlement or release of a hold, if it is on the statement of this party. A payer's
    /// statement shows either. A payee's shows only a settlement that paid it.
    pub async fn hold_ending(
        &self,
        hold: &Hold,
        wallet: WalletId,
    ) -> Result<Option<LogRecord>, ReadError> {
        let legs = hold.terms.legs.iter().filter(|leg| leg.touches(wallet, leg.currency));
        let (id, currencies) = (hold.id(), BTreeSet::from_iter(legs.map(|leg| leg.currency)));
        if currencies.is_empty() {
            return Err(ReadError::NotAParty(wallet));
        }
        let ending = |it: LogRecord| (hold_ended_by(&it.transfer) == Some(id)).then_some(it);
        for currency in currencies {
            let latest = self.confirmed_balance(wallet, currency).await?.statement;
            let start = Start::Since(hold.record.timestamp);
            if let Some(found) = self.history(start, latest.into(), ending).await?.pop() {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// The holds on an account's money that were placed from `since` on, and were still open at a
    /// confirmed `balance`. The oldest comes first.
    pub async fn open_holds(
        &self,
        balance: Balance,
        since: Timestamp,
    ) -> Result<Vec<Hold>, ReadError> {
        let step = |it: LogRecord| hold_of(&it.transfer).map(|_| it);
        let steps = self.history(Start::Since(since), balance.into(), step).await?;
        let ended: HashSet<_> = steps.iter().filter_map(|it| hold_ended_by(&it.transfer)).collect();
        let placed = steps.into_iter().filter_map(Hold::placed_by);
        Ok(placed.filter(|hold| !ended.contains(&hold.id())).collect())
    }
}

/// The hold of which it is a step.
pub(crate) fn hold_of(transfer: &Transfer) -> Option<TransferId> {
    match transfer.action().ok()? {
        Action::Hold { .. } => Some(transfer.id()),
        Action::Settle { hold, .. } | Action::Release { hold, .. } => Some(hold),
        _ => None,
    }
}

pub(crate) fn hold_ended_by(transfer: &Transfer) -> Option<TransferId> {
    transfer.resolves().then(|| hold_of(transfer))?
}
