//! Protocol version 7 entered no seizure without claims in a book. Its issuer's statement has it, as a credit (O11).

use std::collections::{BTreeSet, HashMap};
use std::time::Instant;

use tidewater_protocol::{Action, Currency, Epoch, Reference, Timestamp, TransferId, WalletId};
use tokio::sync::Mutex;

use crate::{Client, LogRecord, ReadError};

/// Those of one wallet. The searches that wait share a reading.
#[derive(Default)]
pub(super) struct OldSeizures(Mutex<Option<Reading>>);

struct Reading {
    began: Instant,
    /// When the newest known epoch had begun by then.
    epoch: Timestamp,
    /// Oldest first.
    ids: HashMap<Reference, Vec<TransferId>>,
}

impl OldSeizures {
    /// Those under this key, as of `moment`. Call it after the book's search, which shows a new epoch.
    pub async fn under(
        &self,
        key: Reference,
        (client, issuer): (&Client, WalletId),
        moment: Instant,
    ) -> Result<Vec<TransferId>, ReadError> {
        let currencies = seizable_by(client, issuer);
        if currencies.is_empty() {
            return Ok(Vec::new());
        }
        let mut last = self.0.lock().await;
        let committee = client.network().committee();
        let (epoch, are_over) =
            (committee.root_timestamp(), committee.configuration().rules().entered_seizures);
        if !last.as_ref().is_some_and(|it| it.epoch == epoch && (are_over || it.began >= moment)) {
            let (began, mut ids) = (Instant::now(), HashMap::<_, Vec<_>>::new());
            let keep = |all: &mut Vec<_>, LogRecord { transfer, .. }| {
                if matches!(transfer.action(), Ok(Action::Seize { leg }) if leg.to == issuer) {
                    all.push((transfer.reference(), transfer.id()));
                }
            };
            for currency in currencies {
                let statement = client.period((issuer, currency), None, Timestamp::NEVER, keep);
                for (key, id) in Box::pin(statement).await?.kept.into_iter().rev() {
                    ids.entry(key).or_default().push(id);
                }
            }
            *last = Some(Reading { began, epoch, ids });
        }
        Ok(last.as_ref().and_then(|it| it.ids.get(&key)).cloned().unwrap_or_default())
    }
}

/// The currencies that this wallet could seize in such an epoch.
fn seizable_by(client: &Client, wallet: WalletId) -> BTreeSet<Currency> {
    let epochs = client.network().epochs();
    let later = epochs.handovers_after(Epoch(0)).iter().map(|it| &it.statement.configuration);
    let all = [epochs.first().configuration()].into_iter().chain(later);
    let early = all.take_while(|it| !it.rules().entered_seizures);
    let seizable = early.flat_map(|it| {
        it.currencies
            .iter()
            .filter(move |own| own.issuer == wallet && it.issuer_seizes(own.currency))
    });
    seizable.map(|it| it.currency).collect()
}
