//! One honest validator, as the check reads from it: directly, and with no failover.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_checker::{Ending, Entry, Fingerprint, Lookup, ReadBack, Record, Submission};
use tidewater_client::{
    BalanceQuery, Client, LogQuery, LogRecord, Network, NodeStatus, ReadError, Validator,
};
use tidewater_protocol::{Currency, Height, Position, Supply};
use tidewater_rpc::BookQuery;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::{Extra, Layout, network, treasurers};

/// How long a validator may go without any progress: catching up, filling in history, or
/// repairing what a read found damaged.
const PATIENCE: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const PAGE_ENTRIES: u64 = 1000;
const LOCAL_PAGES_AT_ONCE: usize = 4;
/// The nearest honest log may be an ocean away. This many pages nearly fill what a connection
/// carries in a round trip, so there are several connections too.
const REMOTE_PAGES_AT_ONCE: usize = 12;
const REMOTE_CONNECTIONS: usize = 4;
const QUESTIONS_AT_ONCE: usize = 16;

/// Balances are read for the senders and payees of this many entries, which favours busy wallets.
const BALANCE_ENTRIES: u64 = 32;
/// And the heads of books, for this many of their claims.
const BOOKS: usize = 8;

#[derive(Clone)]
pub(super) struct Witness {
    validator: Arc<Validator>,
    network: Arc<Network>,
    pub index: u16,
    pub is_local: bool,
    /// Whether a lasting fault allows it to lag, or not to answer at all.
    pub is_excused: bool,
    /// Its log is read only once it has executed this block.
    pub least_height: Height,
}

impl Witness {
    pub fn new(
        layout: &Layout,
        client: &Client,
        index: u16,
        is_local: bool,
        is_excused: bool,
    ) -> Result<Self> {
        let validator = network::validator(layout, client, index).context("no such member")?;
        Ok(Self {
            validator,
            network: client.network().clone(),
            index,
            is_local,
            is_excused,
            least_height: Height(0),
        })
    }

    /// Waits until the log has `length` entries, and asks for some transfers and balances.
    pub async fn question(
        &self,
        layout: &Layout,
        length: u64,
        sample: &[Submission],
    ) -> Result<Record> {
        if self.is_local {
            network::ensure_running(layout, self.index)?;
        }
        if self.is_excused {
            return Ok(Default::default());
        }
        self.await_status(|status| status.caught_up && status.log_length.0 >= length).await?;
        let lookups =
            stream::iter(sample).map(|sent| self.look_up(sent)).buffered(QUESTIONS_AT_ONCE);
        let mut record = Record { lookups: lookups.try_collect().await?, ..Record::default() };
        let balance = async |query| self.persist(|| self.validator.balance(query)).await;
        let entries = self.page(length.saturating_sub(BALANCE_ENTRIES), length).await?;
        let legs = entries.iter().flat_map(|entry| entry.transfer.legs());
        for (wallet, _) in entries.iter().flat_map(|entry| entry.transfer.claims()).take(BOOKS) {
            let query = BookQuery { wallet, height: None, signed: false };
            let answer = self.persist(|| self.validator.book(query)).await?;
            record.books.push((self.index, answer.status));
        }
        let queries = Vec::from_iter(legs.flat_map(|leg| {
            [leg.from, leg.to].map(|wallet| BalanceQuery::latest(wallet, leg.currency))
        }));
        // Each waits for a poll (C9), and those that wait together share it.
        let mut answers = stream::iter(queries).map(&balance).buffered(QUESTIONS_AT_ONCE);
        while let Some(answer) = answers.try_next().await? {
            record.balances.push((self.index, answer.balance));
        }
        if layout.extras.contains(&Extra::Holds) {
            let queries @ [issuers, ..] =
                treasurers::keys(layout).map(|it| BalanceQuery::latest(it.id(), Currency::USD));
            let supply = balance(BalanceQuery { supply: true, ..issuers }).await?.balance;
            record.supplies.push((self.index, Supply(supply)));
            for query in queries {
                let settings = self.persist(|| treasurers::settings(&self.validator, query.wallet));
                record.settings.push((self.index, settings.await?));
                record.balances.push((self.index, balance(query).await?.balance));
            }
        }
        Ok(record)
    }

    /// Reads the whole log as it is now, and returns the height that it reaches.
    pub async fn read_log(
        &self,
        layout: &Layout,
        to_judge: Option<mpsc::Sender<Vec<Entry>>>,
        entries_read: &AtomicU64,
    ) -> Result<(ReadBack, Height)> {
        let status =
            self.await_status(|status| status.executed_height >= self.least_height).await?;
        let length = status.log_length.0;
        let (connections, pages_at_once) = self.connections(layout)?;
        let fetch = |from: u64| {
            let witness = connections[(from / PAGE_ENTRIES) as usize % connections.len()].clone();
            tokio::spawn(async move { witness.page(from, length.min(from + PAGE_ENTRIES)).await })
        };
        let starts = (0..length).step_by(PAGE_ENTRIES as usize);
        let mut pages = stream::iter(starts).map(fetch).buffered(pages_at_once);
        let mut fingerprint = Fingerprint::default();
        while let Some(page) = pages.next().await {
            let page = page??;
            fingerprint.read(&page);
            entries_read.fetch_add(page.len() as u64, Relaxed);
            if let Some(to_judge) = &to_judge {
                to_judge.send(page).await?;
            }
        }
        fingerprint.end_block();
        let log =
            ReadBack { validator: self.index, fingerprint, must_be_complete: !self.is_excused };
        Ok((log, status.executed_height))
    }

    /// The same validator by each of the connections that its log is read over, and how many pages
    /// are asked for at once on all of them.
    fn connections(&self, layout: &Layout) -> Result<(Vec<Self>, usize)> {
        if self.is_local {
            return Ok((vec![self.clone()], LOCAL_PAGES_AT_ONCE));
        }
        let connect = |_| {
            let client = Client::new(self.network.clone(), network::directly(layout))?;
            Self::new(layout, &client, self.index, false, self.is_excused)
        };
        let connections = (0..REMOTE_CONNECTIONS).map(connect).collect::<Result<_>>()?;
        Ok((connections, REMOTE_CONNECTIONS * REMOTE_PAGES_AT_ONCE))
    }

    async fn page(&self, from: u64, to: u64) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        while from + (entries.len() as u64) < to {
            let from = Position(from + entries.len() as u64);
            let query = LogQuery { from, limit: (to - from.0) as usize, proofs: false };
            let records = self.persist(|| self.validator.log(query)).await;
            let records = records.with_context(|| format!("its log at position {from}"))?;
            ensure!(!records.is_empty(), "its log ends at {from}, and it said that it was longer");
            let entry =
                |LogRecord { transfer, position, outcome, height, timestamp, date, .. }| Entry {
                    position,
                    date,
                    height,
                    timestamp,
                    transfer,
                    outcome,
                };
            entries.extend(records.into_iter().map(entry));
        }
        Ok(entries)
    }

    /// An acked transfer is waited for: its receipt may have to be signed or fetched again.
    async fn look_up(&self, sent: &Submission) -> Result<Lookup> {
        use tidewater_client::Lookup::{Behind, Expired, Pending, Settled};
        let asked_at = Instant::now();
        let answer = loop {
            match self.persist(|| self.validator.transfer(sent.id)).await? {
                Settled(transfer, receipt) => {
                    ensure!(transfer.id() == sent.id, "it gave other bytes for {}", sent.id);
                    break Ending::from(receipt.entry());
                }
                Expired(_) => break Ending::Expired,
                Pending | Behind if sent.position().is_some() => {
                    ensure!(asked_at.elapsed() < PATIENCE, "it has no receipt for {sent:?}");
                    sleep(RETRY_INTERVAL).await;
                }
                Pending | Behind => break Ending::Unanswered,
            }
        };
        Ok(Lookup { validator: self.index, id: sent.id, answer })
    }

    async fn await_status(&self, is_enough: impl Fn(&NodeStatus) -> bool) -> Result<NodeStatus> {
        let (mut length, mut grew_at) = (Position(0), Instant::now());
        loop {
            let status = self.persist(|| self.validator.status()).await?;
            if is_enough(&status) {
                return Ok(status);
            } else if status.log_length > length {
                (length, grew_at) = (status.log_length, Instant::now());
            } else if grew_at.elapsed() > self.patience() {
                bail!("it has stopped catching up: {status:?}");
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Asks until there is an answer, or patience runs out. A false answer gets no second chance.
    async fn persist<T, F>(&self, ask: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T, ReadError>>,
    {
        let asked_at = Instant::now();
        loop {
            match timeout(self.patience(), ask()).await.context("no answer")? {
                Err(ReadError::Call(_) | ReadError::Timeout)
                    if asked_at.elapsed() < self.patience() =>
                {
                    sleep(RETRY_INTERVAL).await;
                }
                answer => return Ok(answer?),
            }
        }
    }

    fn patience(&self) -> Duration {
        if self.is_excused { PATIENCE / 20 } else { PATIENCE }
    }
}
