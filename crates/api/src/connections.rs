//! The table of open connections.
//!
//! Nobody is known before their first request, so a full table cannot simply turn newcomers away:
//! idle strangers would lock out the clients that have a credential. Instead the stranger with the
//! most connections loses its oldest.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use tokio::sync::Notify;

use crate::access::Account;

#[derive(Debug)]
pub(crate) struct Connection {
    /// Pays for the requests that come without a credential.
    pub stranger: Arc<Account>,
    authenticated: AtomicBool,
    eviction: Notify,
}

impl Connection {
    pub fn mark_as_authenticated(&self) {
        self.authenticated.store(true, Ordering::Relaxed);
    }

    pub async fn evicted(&self) {
        self.eviction.notified().await;
    }

    fn is_authenticated(&self) -> bool {
        self.authenticated.load(Ordering::Relaxed)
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
        let authenticated = AtomicBool::new(false);
        let connection = Arc::new(Connection { stranger, authenticated, eviction: Notify::new() });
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
        authenticated.mark_as_authenticated();
        let flood: Vec<_> = (0..100).map(|_| open(1)).collect();

        let is_evicted = |connection: &Connection| connection.evicted().now_or_never().is_some();
        assert!(!is_evicted(&authenticated) && !is_evicted(&modest_stranger));
        let (old, young) = flood.split_at(92);
        assert!(old.iter().all(|it| is_evicted(it)) && !young.iter().any(|it| is_evicted(it)));
    }
}
