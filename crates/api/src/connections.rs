//! The table of open connections.
//!
//! Nobody is known before their first request, so a full table cannot simply turn newcomers away:
//! idle strangers would lock out the clients that have a credential. Instead the stranger with the
//! most connections loses its oldest. No step looks at every connection, since a flood takes that
//! step thousands of times a second.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::access::{Account, CALL_CPU, Call, Pause, units_for_bytes};
use crate::error::CallError;
use crate::{Caller, ClientId};

/// Room for a TLS handshake and the head of a first request, which the connection's price covers.
const OPENING_BYTES: usize = 32 << 10;
/// Room for the head of a small request with a token.
const GLANCE_BYTES: usize = 2 << 10;
/// A stranger who owes more than this has not waited for its answers, and loses the connection.
/// Otherwise many connections could run up a debt that outlasts them by minutes.
const MAX_STRANGERS_DEBT: Duration = Duration::from_secs(2);
/// Time enough for a client that reads its socket to take the end of the calls that were evicted.
const EVICTION_GRACE: Duration = Duration::from_millis(200);
/// One of this many parts of all connections is kept for those that are closing, so that a busy
/// server need not wait for each. As many may be strangers', however many credentials want, or new
/// connections would push each other out before any could show one.
const PARTS: usize = 16;
/// Added to the serial number of a connection that has carried a submission.
const SUBMITTING: u64 = 1 << 63;

/// One open connection, and who pays for what arrives on it: the first credential that it has
/// shown, or else its address.
#[derive(Debug)]
pub(crate) struct Connection {
    /// Pays for the requests that come without a credential.
    pub stranger: Arc<Account>,
    credential: OnceLock<Arc<Account>>,
    strangers_calls: Mutex<Vec<Weak<Call>>>,
    /// What is read without a wait, so that no stranger's debt keeps a credential from being shown.
    opening_bytes: AtomicUsize,
    requires_credential: AtomicBool,
    /// The calls that have been turned away or cancelled since its last pause.
    refusals: AtomicU32,
    eviction: Arc<Notify>,
    /// Its place among its owner's connections. It changes only under the table's lock.
    serial: AtomicU64,
    table: Arc<Mutex<Table>>,
}

impl Connection {
    pub fn begin_strangers_call(&self) -> Result<Arc<Call>, CallError> {
        let (call, mut calls) = (self.stranger.clone().begin_call()?, self.strangers_calls.lock());
        calls.retain(|call| call.strong_count() > 0);
        calls.push(Arc::downgrade(&call));
        Ok(call)
    }

    pub fn note_credential(&self, account: &Arc<Account>) {
        let former_owner = self.owner();
        if self.credential.set(account.clone()).is_ok() {
            self.move_from(former_owner, 0);
        }
    }

    /// A client loses its other connections first, so that its reads cannot cut off its payments.
    pub fn note_submission(&self) {
        if !self.has_submitted() {
            self.move_from(self.owner(), SUBMITTING);
        }
    }

    fn move_from(&self, former_owner: Owner, flag: u64) {
        let mut table = self.table.lock();
        let serial = self.serial.fetch_or(flag, Relaxed);
        if let Some(eviction) = table.remove(former_owner, serial) {
            table.insert(self.owner(), serial | flag, eviction);
        }
    }

    fn owner(&self) -> Owner {
        match self.credential.get() {
            Some(credential) => Owner::Credential(credential.id()),
            None if self.has_submitted() => Owner::PayingStranger(self.stranger.id()),
            None => Owner::Stranger(self.stranger.id()),
        }
    }

    fn has_submitted(&self) -> bool {
        self.serial.load(Relaxed) >= SUBMITTING
    }

    /// Its address opens too many, so it ends unless its first few bytes show a credential.
    pub fn require_credential(&self) {
        self.requires_credential.store(true, Relaxed);
        self.opening_bytes.store(GLANCE_BYTES, Relaxed);
    }

    pub fn lacks_credential(&self) -> bool {
        self.requires_credential.load(Relaxed) && !self.is_authenticated()
    }

    /// The most that may be read now, if there is a limit.
    pub fn readable_bytes(&self) -> Option<usize> {
        self.lacks_credential().then(|| self.opening_bytes.load(Relaxed))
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

    pub fn charge_refusal(&self) {
        self.refusals.fetch_add(1, Relaxed);
    }

    /// The pause that its refused calls have earned, if any. It is taken only once.
    pub fn take_pause(&self) -> Option<Pause> {
        let (count, is_paying) = (self.refusals.swap(0, Relaxed), self.has_submitted());
        (count > 0).then(|| Caller(self.payer().clone()).pause(count * CALL_CPU, is_paying))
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
        // One that has made no call holds nothing, and may yet show a credential.
        let is_spared = || self.is_authenticated() || self.opening_bytes.load(Relaxed) > 0;
        let with_its_stranger = async {
            self.stranger.eviction.notified().await;
            while is_spared() && !self.keeps_evicted_calls().await {
                self.stranger.eviction.notified().await;
            }
        };
        tokio::select! {
            () = self.eviction.notified() => {}
            () = with_its_stranger => {}
        }
    }

    /// A proxy may mix strangers' calls with those of credentials, so only the former are ended. But
    /// a credential must be no shelter for calls that cannot be ended without their connection.
    async fn keeps_evicted_calls(&self) -> bool {
        let calls = self.strangers_calls.lock().clone();
        let is_any_open = || calls.iter().any(|call| call.strong_count() > 0);
        if is_any_open() {
            tokio::time::sleep(EVICTION_GRACE).await;
        }
        is_any_open()
    }

    fn charge(&self, units: f64) {
        if self.is_authenticated() || self.stranger.own_input_debt() <= MAX_STRANGERS_DEBT {
            self.payer().charge_input(units);
        } else {
            self.eviction.notify_one();
        }
    }

    fn payer(&self) -> &Arc<Account> {
        self.credential.get().unwrap_or(&self.stranger)
    }

    pub fn is_authenticated(&self) -> bool {
        self.credential.get().is_some()
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.table.lock().remove(self.owner(), self.serial.load(Relaxed));
    }
}

pub(crate) struct Connections {
    table: Arc<Mutex<Table>>,
    max_connections: usize,
    opened: u64,
}

impl Connections {
    pub fn new(max_connections: usize) -> Self {
        Self { table: Arc::default(), max_connections, opened: 0 }
    }

    /// Evicts those that no longer fit.
    pub fn resize(&mut self, max_connections: usize) {
        self.max_connections = max_connections;
        let (mut table, part) = (self.table.lock(), max_connections / PARTS);
        while table.count() > max_connections - part {
            table.evict_one(part);
        }
    }

    pub fn open(&mut self, stranger: Arc<Account>) -> Arc<Connection> {
        let (mut table, eviction) = (self.table.lock(), Arc::<Notify>::default());
        let part = self.max_connections / PARTS;
        if table.count() >= self.max_connections - part {
            table.evict_one(part);
        }
        self.opened += 1;
        table.insert(Owner::Stranger(stranger.id()), self.opened, eviction.clone());
        Arc::new(Connection {
            stranger,
            credential: OnceLock::new(),
            strangers_calls: Mutex::default(),
            opening_bytes: AtomicUsize::new(OPENING_BYTES),
            requires_credential: AtomicBool::new(false),
            refusals: AtomicU32::new(0),
            eviction,
            serial: self.opened.into(),
            table: self.table.clone(),
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Owner {
    Credential(ClientId),
    Stranger(ClientId),
    /// For a stranger's connections that have carried a submission.
    PayingStranger(ClientId),
}

/// What ends each of an owner's connections, by serial number.
type Owned = BTreeMap<u64, Arc<Notify>>;

#[derive(Debug, Default)]
struct Table {
    owned: HashMap<Owner, Owned>,
    credentials: Ranking,
    strangers: Ranking,
    paying_strangers: Ranking,
}

#[derive(Debug, Default)]
struct Ranking {
    /// The last gives way first.
    ranks: BTreeSet<Rank>,
    /// The connections of all of them.
    count: usize,
}

/// Whoever has the most connections loses its oldest, whose host may be long dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    count: usize,
    oldest: Reverse<u64>,
    owner: Owner,
}

impl Rank {
    fn of(owner: Owner, owned: &Owned) -> Option<Self> {
        let oldest = Reverse(*owned.keys().next()?);
        Some(Self { count: owned.len(), oldest, owner })
    }
}

impl Table {
    fn count(&self) -> usize {
        self.credentials.count + self.strangers.count + self.paying_strangers.count
    }

    fn insert(&mut self, owner: Owner, serial: u64, eviction: Arc<Notify>) {
        self.change(owner, |owned| owned.insert(serial, eviction));
    }

    fn remove(&mut self, owner: Owner, serial: u64) -> Option<Arc<Notify>> {
        self.change(owner, |owned| owned.remove(&serial))
    }

    fn evict_one(&mut self, strangers_kept: usize) {
        // Among equals the larger kind gives way, so neither readers nor payers push out all the others.
        let kinds = [&self.paying_strangers, &self.strangers];
        let kind = kinds.iter().max_by_key(|it| (it.ranks.last().map(|it| it.count), it.count));
        let (credential, stranger) =
            (self.credentials.ranks.last(), kind.and_then(|it| it.ranks.last()));
        let victim = match self.count() - self.credentials.count < strangers_kept {
            true => credential.or(stranger),
            false => stranger.or(credential),
        };
        if let Some(&Rank { owner, oldest, .. }) = victim {
            self.remove(owner, oldest.0).expect("it has a rank").notify_one();
        }
    }

    fn change<T>(&mut self, owner: Owner, change: impl FnOnce(&mut Owned) -> T) -> T {
        let mut owned = self.owned.remove(&owner).unwrap_or_default();
        let ranking = match owner {
            Owner::Credential(_) => &mut self.credentials,
            Owner::Stranger(_) => &mut self.strangers,
            Owner::PayingStranger(_) => &mut self.paying_strangers,
        };
        if let Some(rank) = Rank::of(owner, &owned) {
            ranking.ranks.remove(&rank);
            ranking.count -= rank.count;
        }
        let outcome = change(&mut owned);
        if let Some(rank) = Rank::of(owner, &owned) {
            ranking.ranks.insert(rank);
            ranking.count += rank.count;
            self.owned.insert(owner, owned);
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;
    use crate::access::Gate;
    use crate::{ApiConfig, Credential, Limits};

    #[test]
    fn a_connection_that_must_show_a_credential_is_read_no_further_without_one() {
        let (gate, mut table) = (Gate::for_test(&ApiConfig::default()), Connections::new(10));
        let [babbler, stranger, bank] =
            [1; 3].map(|host| table.open(gate.stranger(([10, 0, 0, host], 1).into())));
        [&babbler, &stranger, &bank].iter().for_each(|it| it.require_credential());
        babbler.charge_read(GLANCE_BYTES);
        stranger.charge_request();
        bank.note_credential(&bank.stranger);
        bank.charge_request();
        assert_eq!(
            [babbler, stranger, bank].map(|it| it.readable_bytes()),
            [Some(0), Some(0), None]
        );
    }

    #[test]
    fn new_connections_do_not_push_each_other_out_of_a_table_that_credentials_fill() {
        let (gate, mut table) = (Gate::for_test(&ApiConfig::default()), Connections::new(160));
        let mut open = || table.open(gate.stranger(([10, 0, 0, 1], 1).into()));
        let old: Vec<_> = (0..150).map(|_| open()).collect();
        old.iter().for_each(|connection| connection.note_credential(&connection.stranger));
        let evicted = |all: &[Arc<Connection>]| {
            all.iter().filter(|it| it.evicted().now_or_never().is_some()).count()
        };
        let new: Vec<_> = (0..10).map(|_| open()).collect();
        assert_eq!((evicted(&old), evicted(&new)), (10, 0));
        let flood: Vec<_> = (0..1_000).map(|_| open()).collect();
        assert_eq!((evicted(&old[10..]), evicted(&flood)), (0, 990));
    }

    #[test]
    fn a_credentials_connections_push_out_none_of_another_that_has_fewer() {
        let tokens = ["modest", "greedy"];
        let clients = tokens.map(|it| Credential::new(it, it, Limits::CREDENTIAL)).into();
        let gate = Gate::for_test(&ApiConfig { clients, ..ApiConfig::default() });
        let mut table = Connections::new(160);
        let mut open = |token: &str| {
            let connection = table.open(gate.stranger(([10, 0, 0, 1], 1).into()));
            connection.note_credential(&gate.credential(token.as_bytes()).unwrap());
            connection
        };
        let modest = open("modest");
        let flood: Vec<_> = (0..1_000).map(|_| open("greedy")).collect();
        assert!(modest.evicted().now_or_never().is_none());
        assert!(flood[0].evicted().now_or_never().is_some());
    }

    #[test]
    fn a_strangers_reads_and_its_payments_cannot_push_each_other_out() {
        for (host, flood_pays) in [(10, false), (10, true), (127, false), (127, true)] {
            let (gate, mut table) = (Gate::for_test(&ApiConfig::default()), Connections::new(160));
            let mut open = |port: u16, pays: bool| {
                let connection = table.open(gate.stranger(([host, 0, 0, 1], port).into()));
                if pays {
                    connection.note_submission();
                }
                connection
            };
            let first = open(0, !flood_pays);
            let flood: Vec<_> = (1..1_000).map(|port| open(port, flood_pays)).collect();
            assert!(first.evicted().now_or_never().is_none());
            assert!(flood[0].evicted().now_or_never().is_some());
        }
    }

    #[test]
    fn a_flood_of_connections_pushes_out_only_its_own() {
        let (gate, mut table) = (Gate::for_test(&ApiConfig::default()), Connections::new(10));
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
