//! What any of a connector's wallets has paid, even if the database is new or has been restored.
//!
//! One survey of all the wallets serves as long as an outbox's reading of one does: what is paid after
//! it, the group key has claimed (E32). So a payment costs the same however many wallets there are.
//! It also reads the wallets to which [links](crate::links) lead.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_client::{DebitReading, Need, Outbox, OutboxError, ReadError};
use tidewater_protocol::{Digest, Reference, Timestamp, TransferId, WalletId, codec};

use crate::grouped::Grouped;
use crate::links::{LinkReader, Links};
use crate::orders::{Orders, failure};
use crate::{RETRY_DELAY, debits};

/// The most wallets that are read at once.
const MAX_READINGS: usize = 64;
/// The next survey begins this long before payments would have to wait for it.
const HEAD_START: Duration = Duration::from_secs(20);
/// How often a time is waited for. While the ledger is ahead of the clocks, each wait covers only half (K7).
const MAX_WAITS: usize = 12;

pub(crate) struct Surveyor {
    outbox: Outbox,
    orders: Arc<Orders>,
    wallets: Vec<WalletId>,
    link_reader: Option<LinkReader>,
    links: Mutex<Arc<Links>>,
    /// Stands for these wallets in the database, which copies with other wallets may share.
    name: Digest,
    finding: Grouped<Reference, (Option<TransferId>, Option<Timestamp>)>,
    last: Mutex<Option<Survey>>,
    /// When a survey last failed. Held during the next.
    last_failure: tokio::sync::Mutex<Option<Instant>>,
}

#[derive(Clone, Copy, PartialEq)]
struct Survey {
    began: Instant,
    /// The ledger's time up to which it has stored every debit.
    through: Timestamp,
    serves_until: Timestamp,
    is_ahead: bool,
}

impl Surveyor {
    pub fn new(
        outbox: Outbox,
        orders: Arc<Orders>,
        wallets: Vec<WalletId>,
        link_reader: Option<LinkReader>,
    ) -> Arc<Self> {
        let group_key = link_reader.as_ref().and_then(|it| it.group_key);
        let name = Digest::sha256(&codec::encode(&(&wallets, group_key)));
        let reader = orders.store.clone();
        let finding = Grouped::new(move |all| debits::find_surveyed(reader.clone(), name, all));
        let (links, last, last_failure) = Default::default();
        Self { outbox, orders, wallets, link_reader, links, name, finding, last, last_failure }
            .into()
    }

    /// The transfer that has used up the reference.
    pub async fn paid(
        &self,
        reference: Reference,
        need: Need,
    ) -> Result<Option<TransferId>, OutboxError> {
        loop {
            let survey = self.meet(need).await?;
            match self.finding.ask(reference).await? {
                // The database has gone back since.
                (None, stored) if stored < Some(survey.through) => {
                    self.last().take_if(|it| *it == survey);
                }
                (id, _) => return Ok(id),
            }
        }
    }

    /// Makes the survey that an order with this deadline needs. Gives the time up to which that has read.
    pub async fn prepare(self: &Arc<Self>, deadline: Timestamp) -> Result<Timestamp, OutboxError> {
        let (survey, later) = (self.meet(Need::Until(deadline)).await?, deadline + HEAD_START);
        if survey.serves_until < later && self.last_failure.try_lock().is_ok() {
            let surveyor = self.clone();
            tokio::spawn(async move { surveyor.meet(Need::Until(later)).await });
        }
        Ok(survey.through)
    }

    pub async fn links(&self, need: Need) -> Result<Arc<Links>, OutboxError> {
        self.meet(need).await.map(|_| self.known_links())
    }

    /// Those that the last survey has found.
    pub fn known_links(&self) -> Arc<Links> {
        self.last_links().clone()
    }

    /// Waits for a survey that has every debit up to this time of the ledger's.
    pub async fn reach(&self, time: Timestamp) -> Result<(), OutboxError> {
        let mut through = self.meet(Need::Until(Timestamp(0))).await?.through;
        for _ in 0..MAX_WAITS {
            if through >= time {
                return Ok(());
            }
            tokio::time::sleep(time.since(through).max(RETRY_DELAY)).await;
            through = self.meet(Need::After(Instant::now())).await?.through;
        }
        Err(ReadError::Unconfirmed.into())
    }

    async fn meet(&self, need: Need) -> Result<Survey, OutboxError> {
        let known =
            || self.last().filter(|it| need.is_met_by(it.began, it.serves_until, it.is_ahead));
        if let Some(survey) = known() {
            return Ok(survey);
        }
        let asked = Instant::now();
        let mut last_failure = self.last_failure.lock().await;
        // A first survey of long statements is out of date when it ends, but makes the next one quick.
        for _ in 0..2 {
            // Those who have waited for one survey share its failure too.
            if known().is_none() && *last_failure < Some(asked) {
                let survey = Box::pin(self.survey()).await;
                *self.last() = Some(survey.inspect_err(|_| *last_failure = Some(Instant::now()))?);
            }
        }
        known().ok_or_else(|| {
            *last_failure = last_failure.filter(|&it| it >= asked).or(Some(Instant::now()));
            ReadError::Unconfirmed.into()
        })
    }

    async fn survey(&self) -> Result<Survey, OutboxError> {
        let began = Instant::now();
        let (readings, links) = self.read_all().await?;
        let through = readings.iter().map(|it| it.through).min().unwrap_or_default();
        let serves_until = readings.iter().map(|it| it.serves_until).min().unwrap_or_default();
        let is_ahead = readings.iter().any(|it| it.is_ahead);
        let is_stored =
            debits::note_survey(&self.orders.store, self.name, through, &readings).await;
        let survey = is_stored.map_err(failure)?.then_some(Survey {
            began,
            through,
            serves_until,
            is_ahead,
        });
        survey.inspect(|_| *self.last_links() = links.into()).ok_or(ReadError::Unconfirmed.into())
    }

    async fn read_all(&self) -> Result<(Vec<Arc<DebitReading>>, Links), OutboxError> {
        let (mut readings, mut read, mut due) =
            (Vec::new(), BTreeSet::new(), self.orders.wallets());
        loop {
            read.extend(due.iter().copied());
            let more = stream::iter(due).map(|it| self.outbox.read_debits(it));
            readings.extend(more.buffer_unordered(MAX_READINGS).try_collect::<Vec<_>>().await?);
            let Some(reader) = &self.link_reader else { return Ok((readings, Links::default())) };
            let links = reader.read(&self.orders).await?;
            let reached = links.graph(reader.group_key).reach(&self.wallets);
            due = reached.difference(&read).copied().collect();
            if due.is_empty() {
                return Ok((readings, links));
            }
            self.orders.add_wallets(&due);
        }
    }

    fn last_links(&self) -> MutexGuard<'_, Arc<Links>> {
        self.links.lock().expect("nothing panics with it")
    }

    fn last(&self) -> MutexGuard<'_, Option<Survey>> {
        self.last.lock().expect("nothing panics with it")
    }
}
