//! The clients: one SDK instance beside each validator, handed its transfers when they are due.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Result;
use tidewater_checker::{Ending, Submission};
use tidewater_client::{
    Client, Completion, Completions, Counters, Failure, Network, Route, Submitter,
};
use tidewater_protocol::{Timestamp, Transfer, ValidatorIndex};
use tidewater_scenario::Payment;
use tokio::sync::mpsc;

use super::Tally;
use crate::latencies::Latencies;
use crate::summary::ClientCounts;
use crate::{Layout, clock, network};

/// A minute of volleys: by then their deadlines have passed, and the SDK makes room again.
const QUEUED_VOLLEYS: usize = 60_000;
const PAGE_SUBMISSIONS: usize = 1 << 15;

/// What one client is to send in one millisecond. Each is tagged with its own intended time.
#[derive(Default)]
pub(super) struct Volley(Vec<tidewater_client::Submission>);

impl Volley {
    pub fn push(&mut self, payment: Payment, transfer: Transfer) {
        let via: Vec<ValidatorIndex> = payment.via.into_iter().map(ValidatorIndex).collect();
        let route = if via.is_empty() { Route::Any } else { Route::Via(via) };
        self.0.push(tidewater_client::Submission { transfer, route, tag: payment.at_us });
    }
}

/// All that the clients saw.
pub(super) struct Endings {
    /// In pages, client after client. One list would be copied each time that it grew.
    pub submissions: Vec<Vec<Submission>>,
    pub counters: BTreeMap<String, u64>,
    pub lag: Latencies,
    pub by_client: BTreeMap<u16, ClientCounts>,
}

pub(super) struct Clients(BTreeMap<u16, Client>);

/// The start of the load on both clocks. Waits are measured on the one that cannot be set.
#[derive(Clone, Copy)]
struct Start {
    wall: Timestamp,
    steady: Instant,
}

impl Clients {
    pub fn connect(layout: &Layout, shared: &Arc<Network>, homes: &[u16]) -> Result<Self> {
        let client =
            |&home| Ok((home, Client::new(shared.clone(), network::beside(layout, home))?));
        homes.iter().map(client).collect::<Result<_>>().map(Self)
    }

    /// Gives each client's queue, and a future that ends once those are closed and all has ended.
    pub fn run(
        self,
        start: Timestamp,
        tally: &Arc<Tally>,
    ) -> (BTreeMap<u16, mpsc::Sender<Volley>>, impl Future<Output = Result<Endings>> + use<>) {
        let start = Start { wall: start, steady: Instant::now() + clock::until(start.0) };
        // A client asks for handovers before it believes its first receipt. These share the answer.
        if let Some(client) = self.0.values().next().cloned() {
            tokio::spawn(async move { client.refresh().await });
        }
        let (mut queues, mut tasks) = (BTreeMap::new(), Vec::new());
        for (home, client) in self.0 {
            let (queue, volleys) = mpsc::channel(QUEUED_VOLLEYS);
            let (submitter, completions) = client.pipeline();
            queues.insert(home, queue);
            let sending = tokio::spawn(send(volleys, submitter, start, tally.clone()));
            tasks.push((
                home,
                client,
                sending,
                tokio::spawn(record(completions, home, start, tally.clone())),
            ));
        }
        let endings = async move {
            let (submissions, counters, lag) = (Vec::new(), BTreeMap::new(), Latencies::new(2));
            let mut endings = Endings { submissions, counters, lag, by_client: BTreeMap::new() };
            for (home, client, sending, recording) in tasks {
                let lag = sending.await?;
                endings.lag.merge(&lag);
                endings.submissions.extend(recording.await?);
                let Counters { refusals, failovers, bad_answers, .. } = client.counters();
                let named = [
                    ("refusals", refusals),
                    ("failovers", failovers),
                    ("bad_answers", bad_answers),
                ];
                let counters = BTreeMap::from(named.map(|(name, count)| (name.to_owned(), count)));
                for (name, count) in &counters {
                    *endings.counters.entry(name.clone()).or_default() += count;
                }
                endings
                    .by_client
                    .insert(home, ClientCounts { counters, longest_lag_ms: lag.quantile_ms(1.0) });
            }
            Ok(endings)
        };
        (queues, endings)
    }
}

/// Returns how late the transfers were handed over. None is ever early.
async fn send(
    mut volleys: mpsc::Receiver<Volley>,
    submitter: Submitter,
    start: Start,
    tally: Arc<Tally>,
) -> Latencies {
    let mut lag = Latencies::new(2);
    let due = |tag: u64| start.steady + Duration::from_micros(tag);
    let last_due = |volley: &Volley| due(volley.0.last().map_or(0, |last| last.tag));
    let mut next = volleys.recv().await;
    while let Some(first) = next {
        if last_due(&first) > Instant::now() {
            tokio::time::sleep_until(last_due(&first).into()).await;
        }
        // All that is due goes at once. On a full machine, one volley for each turn never catches up.
        let (now, Volley(mut volley)) = (Instant::now(), first);
        next = volleys.try_recv().ok();
        while let Some(Volley(more)) = next.take_if(|it| last_due(it) <= now) {
            volley.extend(more);
            next = volleys.try_recv().ok();
        }
        volley.iter().for_each(|one| lag.record(Some(clock::micros(now - due(one.tag)))));
        tally.offered.fetch_add(volley.len() as u64, Relaxed);
        submitter.enqueue(volley).await;
        if next.is_none() {
            next = volleys.recv().await;
        }
    }
    lag
}

async fn record(
    mut completions: Completions,
    home: u16,
    start: Start,
    tally: Arc<Tally>,
) -> Vec<Vec<Submission>> {
    let mut pages: Vec<Vec<Submission>> = Vec::new();
    while let Some(ended) = completions.next().await {
        let acked = ended.iter().filter(|one| one.result.is_ok()).count();
        tally.acked.fetch_add(acked as u64, Relaxed);
        tally.failed.fetch_add((ended.len() - acked) as u64, Relaxed);
        if pages.last().is_none_or(|page| page.len() + ended.len() > page.capacity()) {
            pages.push(Vec::with_capacity(PAGE_SUBMISSIONS));
        }
        let page = pages.last_mut().expect("one was just added");
        page.extend(ended.into_iter().map(|Completion { tag, id, result, at }| Submission {
            id,
            home,
            sent_at: start.wall + Duration::from_micros(tag),
            ended_at: start.wall + (at - start.steady),
            ending: match result {
                Ok(receipt) => Ending::from(receipt.entry()),
                Err(Failure::Refused(_)) => Ending::Refused,
                Err(Failure::Unanswered) => Ending::Unanswered,
            },
        }));
    }
    pages
}
