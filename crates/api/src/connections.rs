//! The table of open connections.
//!
//! Nobody is known before their first request, so a full table cannot simply turn newcomers away:
//! idle strangers would lock out the clients that have a credential. Instead the stranger with the
//! most connections loses its oldest.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use tokio::sync::Notify;

use crate::access::{Account, units_for_bytes};

/// Room for a TLS handshake and the head of a first request, which the connection's price covers.
const OPENING_BYTES: usize = 32 << 10;
/// A stranger who owes more than this has not waited for its answers, and loses the connection.
/// Otherwise many connections could run up a debt that outlasts them by minutes.
const MAX_STRANGERS_DEBT: Duration = Duration::from_secs(2);

/// One open connection, and who pays for what arrives on it: the first credential that it has
/// shown, or else its address.
#[derive(Debug)]
pub(crate) struct Connection {
    /// Pays for the requests that come without a credential.
    pub stranger: Arc<Account>,
    credential: OnceLock<Arc<Account>>,
    /// What is read without a wait, so that no stranger's debt keeps a credential from being shown.
    opening_bytes: AtomicUsize,
    eviction: Notify,
}

impl Connection {
    fn new(stranger: Arc<Account>) -> Self {
        let opening_bytes = AtomicUsize::new(OPENING_BYTES);
        Self { stranger, credential: OnceLock::new(), opening_bytes, eviction: Notify::new() }
    }

    pub fn note_credential(&self, account: &Arc<Account>) {
        self.credential.get_or_init(|| account.clone());
    }

    pub fn charge_read(&self, size_bytes: usize) {
        match self.opening_bytes.load(Relaxed) {
            0 => self.charge(units_for_bytes(size_bytes)),
            left => self.opening_bytes.store(left.saturating_sub(size_bytes), Relaxed),
        }
    }

    /// A request costs the same whether it is served, refused or cancelled.
    pub fn charge_request(&self) {
        self.opening_bytes.store(0, Relaxed);
        self.charge(1.0);
    }

    /// How long to wait before the next read.
    pub fn debt(&self) -> Duration {
        if self.opening_bytes.load(Relaxed) > 0 {
            Duration::ZERO
        } else {
            self.payer().input_debt()
        }
    }

    pub async fn evicted(&self) {
        self.eviction.notified().await;
    }

    fn charge(&self, units: f64) {
        if self.is_authenticated() || self.stranger.own_input_debt() <= MAX_STRANGERS_DEBT {
            self.payer().charge_input(units);
        } else {
            self.eviction.notify_one();
        }
    }

    fn payer(&self) -> &Account {
        self.credential.get().unwrap_or(&self.stranger)
    }

    fn is_authenticated(&self) -> bool {
        self.credential.get().is_some()
    }
}

pub(crate) struct Connections {
    /// Oldest first.
    open: Vec<Weak<Connection>>,
    capacity: usize,
}

impl Connections {
    pub fn new(capacity: usize) -> Self {
        Self { open: Vec::new(), capacity }
    }

    pub fn open(&mut self, stranger: Arc<Account>) -> Arc<Connection> {
        if self.open.len() >= self.capacity {
            self.open.retain(|connection| connection.strong_count() > 0);
        }
        if self.open.len() >= self.capacity {
            self.evict_one();
        }
        let connection = Arc::new(Connection::new(stranger));
        self.open.push(Arc::downgrade(&connection));
        connection
    }

    /// With only clients that have a credential left, the oldest goes: its host may be long dead.
    fn evict_one(&mut self) {
        let open = self.open.iter().enumerate();
        let live: Vec<_> =
            open.filter_map(|(index, weak)| Some((index, weak.upgrade()?))).collect();
        let mut held = HashMap::<_, usize>::new();
        for (_, connection) in live.iter().filter(|(_, connection)| !connection.is_authenticated())
        {
            *held.entry(Arc::as_ptr(&connection.stranger)).or_default() += 1;
        }
        let eviction_rank = |connection: &Connection| match connection.is_authenticated() {
            true => 0,
            false => held.get(&Arc::as_ptr(&connection.stranger)).copied().unwrap_or(0),
        };
        if let Some((index, victim)) = live.iter().rev().max_by_key(|(_, each)| eviction_rank(each))
        {
            victim.eviction.notify_one();
            self.open.remove(*index);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;
    use crate::ApiConfig;
    use crate::access::Gate;

    #[test]
    fn a_flood_of_connections_pushes_out_only_its_own() {
        let (gate, mut table) = (Gate::new(&ApiConfig::default()), Connections::new(10));
        let mut open = |host: u8| table.open(gate.stranger(([10, 0, 0, host], 1).into()));
        let (authenticated, modest_stranger) = (open(1), open(2));
        authenticated.note_credential(&modest_stranger.stranger);
        let flood: Vec<_> = (0..100).map(|_| open(1)).collect();

        let is_evicted = |connection: &Connection| connection.evicted().now_or_never().is_some();
        assert!(!is_evicted(&authenticated) && !is_evicted(&modest_stranger));
        let (old, young) = flood.split_at(92);
        assert!(old.iter().all(|it| is_evicted(it)) && !young.iter().any(|it| is_evicted(it)));
    }
}
