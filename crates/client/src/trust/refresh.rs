//! Asks the validators whether a newer epoch has begun (K3).
//!
//! An answer names its epoch, but a liar with retired keys would go on naming the old one. So a
//! client asks the whole committee before it believes its first answer, and regularly after that.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;

use crate::reads::waits::{LEAST_GAP, REFRESH_INTERVAL};
use crate::transport::connection::{CONNECT_TIMEOUT, Connection};
use crate::transport::roster::{Directory, Roster};
use crate::trust::dissent::Witness;

/// A client that has not refreshed for this long believes nothing until it has. So it may take the word of
/// retired keys for this long after their handover (K3).
pub const MAX_AGE: Duration = Duration::from_secs(60);

/// Shared by the clients of one [`Network`](crate::Network), so that only one of them asks.
#[derive(Debug, Default)]
pub(crate) struct Refreshes {
    latest: Mutex<Option<Refresh>>,
    asking: Arc<tokio::sync::Mutex<()>>,
    /// Whether a quorum has ever said that our newest epoch goes on.
    pub has_heard_quorum: AtomicBool,
    /// Held while handovers are fetched.
    pub fetching: tokio::sync::Mutex<()>,
}

#[derive(Clone, Copy, Debug)]
struct Refresh {
    /// By the wall clock, which runs on while the machine sleeps.
    at: SystemTime,
    next_after: Duration,
}

impl Refreshes {
    fn is_older_than(&self, limit: impl Fn(Refresh) -> Duration) -> bool {
        let latest = *self.latest.lock();
        !latest.is_some_and(|it| it.at.elapsed().is_ok_and(|age| age < limit(it)))
    }
}

impl Directory {
    /// Starts a refresh in the background, if it is time for one.
    pub fn refresh_if_due(self: &Arc<Self>) {
        let refreshes = &self.network.refreshes;
        if refreshes.is_older_than(|latest| latest.next_after)
            && let Ok(turn) = refreshes.asking.clone().try_lock_owned()
        {
            let directory = self.clone();
            tokio::spawn(async move {
                directory.refresh().await;
                drop(turn);
            });
        }
    }

    /// Waits until the latest refresh is recent enough for answers to be believed.
    pub async fn stay_current(self: &Arc<Self>) {
        self.refresh_if_due();
        let refreshes = &self.network.refreshes;
        if refreshes.is_older_than(|_| MAX_AGE) {
            let _turn = refreshes.asking.lock().await;
            if refreshes.is_older_than(|_| MAX_AGE) {
                Box::pin(self.refresh()).await;
            }
        }
    }

    /// Asks each committee in turn, until one knows of no later.
    pub async fn refresh(&self) {
        loop {
            let roster = self.roster();
            let asking = tokio::time::timeout(CONNECT_TIMEOUT, self.ask(&roster));
            let has_quorum = asking.await.unwrap_or(false);
            if !self.has_ended(&roster) {
                self.network.refreshes.has_heard_quorum.fetch_or(has_quorum, Relaxed);
                let next_after = if has_quorum { REFRESH_INTERVAL } else { LEAST_GAP };
                let refresh = Refresh { at: SystemTime::now(), next_after };
                *self.network.refreshes.latest.lock() = Some(refresh);
                return;
            }
        }
    }

    /// Whether a later epoch than this roster's is known.
    pub fn has_ended(&self, roster: &Roster) -> bool {
        self.network.committee().epoch() > roster.committee.epoch()
    }

    /// Waits for every seed, and for a quorum of the members, and says whether that quorum
    /// answered. The other calls go on in the background, and may still bring news. It waits even
    /// when one has shown a later epoch, since another may show a rival of it.
    async fn ask(&self, roster: &Roster) -> bool {
        let call = |connection: &Arc<Connection>, witness, is_seed: bool| {
            let connection = connection.clone();
            let task = tokio::spawn(async move { connection.refresh(witness).await.is_ok() });
            async move { (is_seed, task.await.unwrap_or(false)) }
        };
        let members = roster
            .validators
            .iter()
            .map(|it| call(&it.connection, self.witness(roster, it), false));
        let mut calls: FuturesUnordered<_> = self
            .seeds
            .iter()
            .map(|seed| call(&seed.another(), Witness::Chosen, true))
            .chain(members)
            .collect();
        let mut members_wanted = roster.committee.quorum().min(roster.validators.len());
        let mut seeds_wanted = self.seeds.len();
        while members_wanted + seeds_wanted > 0 {
            match calls.next().await {
                Some((true, _)) => seeds_wanted -= 1,
                Some((false, true)) => members_wanted = members_wanted.saturating_sub(1),
                Some((false, false)) => {}
                None => break,
            }
        }
        members_wanted == 0
    }
}
