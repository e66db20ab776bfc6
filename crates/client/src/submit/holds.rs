//! Placing a hold, ending it, and learning what became of it.

use std::collections::{BTreeSet, HashMap, HashSet};

use tidewater_protocol::{
    Action, Balance, HoldTerms, Order, Outcome, Secret, Signatory, Timestamp, Transfer, TransferId,
    WalletId,
};
use tidewater_rpc::LogRecord;

use crate::reads::Start;
use crate::reads::waits::POLL_INTERVAL;
use crate::{Client, NotInLog, ReadError, Resolution};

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

    /// Gives each applied settlement or release its [`LogRecord::hold`], and so its payers' reference.
    /// Statements and a wallet's follower do this by themselves. Readers of the whole log call it.
    pub async fn add_holds<'a>(
        &self,
        records: impl IntoIterator<Item = &'a mut LogRecord>,
    ) -> Result<(), ReadError> {
        let (endings, ids): (Vec<_>, Vec<_>) = pair_holds(records).into_iter().unzip();
        let mut found = self.lookup_all(&ids).await.unwrap_or_default().into_iter();
        for (record, id) in endings.into_iter().zip(ids) {
            record.hold = Some(match found.next() {
                Some(Resolution::Settled(hold, _)) => hold,
                _ => self.logged(id).await?.transfer,
            });
        }
        Ok(())
    }

    /// The record of a transfer that is known to be in the log. It waits for validators that lag.
    pub async fn logged(&self, id: TransferId) -> Result<LogRecord, ReadError> {
        let asking = async {
            loop {
                if let Ok(Resolution::Settled(transfer, receipt)) = self.lookup(id).await {
                    return LogRecord::proven(transfer, receipt.into_inner());
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let timeout = self.directory().config.resolve_timeout;
        tokio::time::timeout(timeout, asking).await.or(Err(ReadError::Timeout))
    }

    /// An order that pays out [`HoldTerms::whole`] or a [`HoldTerms::part`]. It has the hold's memo.
    /// The ledger ends a hold only once, so it needs no outbox. Its random reference makes it another
    /// order than that of a second desk, which must not get its receipt.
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
        Order {
            memo: hold.record.transfer.memo().to_vec(),
            ..self.order_for(vec![signer], action).await
        }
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

/// Gives endings the holds that are among the records before them. It returns the other endings, each
/// with its hold's id.
pub(crate) fn pair_holds<'a>(
    records: impl IntoIterator<Item = &'a mut LogRecord>,
) -> Vec<(&'a mut LogRecord, TransferId)> {
    let (mut open, mut unpaired) = (HashMap::new(), Vec::new());
    for record in records.into_iter().filter(|it| it.outcome == Outcome::Applied) {
        let Some(id) = hold_of(&record.transfer) else { continue };
        if !record.transfer.resolves() {
            open.insert(id, record.transfer.clone());
        } else if let Some(hold) = open.remove(&id) {
            record.hold = Some(hold);
        } else if record.hold.is_none() {
            unpaired.push((record, id));
        }
    }
    unpaired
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
