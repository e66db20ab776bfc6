//! Who is calling, and how much they may use.
//!
//! A client with a credential has a quota of its own, which nobody else can
//! touch. A stranger has a small one for its address, and all strangers
//! together share one more, so many addresses buy only so much. Of that, a stranger must
//! leave as much of each rate as it has lately taken, and gives way if it holds the most of a stock.
//! Its first calls are outside the shared quota, so no number of others can shut it out.
//!
//! Credentials that are limited to wallets are many, so they share a quota in the same way, apart from strangers.
//!
//! Work is charged in small pieces, and each piece waits until its sender owes nothing. So one
//! stranger takes from the shared quota no faster than its own refills.

mod backlog;
mod caller;
mod crowd;
mod door;
mod holding;
mod pacing;
mod quota;
mod rate;

use std::collections::{BTreeSet, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use sha2::{Digest, Sha256};
use tidewater_protocol::WalletId;
use tidewater_scheduler::Readers;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};

use self::backlog::Backlog;
pub use self::caller::Caller;
pub(crate) use self::caller::{CALL_CPU, Pause};
pub(crate) use self::door::{Door, is_submission};
pub(crate) use self::holding::Holding;
use self::quota::{Quota, Stock};
use crate::error::CallError;
use crate::{ApiConfig, ClientId, Limits};

/// How long a client with too many calls, transfers or bytes in flight is asked to wait.
pub(crate) const ROOM_WAIT: Duration = Duration::from_millis(200);
/// The calls that each stranger is sure of: a stream, and a read beside it. Each needs a connection,
/// so the limit on connections bounds them all.
const SURE_CALLS: usize = 2;
/// How many reads may run at once: for each credential, for each stranger, and for all strangers.
const CREDENTIAL_READ_THREADS: usize = 4;
const STRANGER_READ_THREADS: usize = 2;
const ALL_STRANGERS_READ_THREADS: usize = 8 * STRANGER_READ_THREADS;
/// A TLS handshake costs about as much CPU as this many refused submissions.
const CONNECTION_UNITS: f64 = 50.0;
/// A connection that would wait longer for its turn is closed, so that a flood leaves no queue.
const MAX_CONNECTION_WAIT: Duration = Duration::from_secs(5);
/// Twice an average transfer in hexadecimal, so that a client within its limit is never held back.
const BYTES_PER_UNIT: usize = 2_048;
/// Taking a piece costs as much as so many of its bytes, however few it has.
const MIN_PIECE_BYTES: usize = 128;
/// The longest that one stranger waits for what the others have done.
const MAX_SHARED_DEBT: Duration = Duration::from_secs(2);
/// How often a stranger's page tries to pay before it is refused, and the wait between two tries.
/// Together they stay within [`MAX_SHARED_DEBT`].
const INSTALMENTS: usize = 40;
const INSTALMENT_WAIT: Duration = Duration::from_millis(50);

/// The price of reading or decoding one piece of a request.
pub(crate) fn units_for_bytes(size_bytes: usize) -> f64 {
    size_bytes.max(MIN_PIECE_BYTES) as f64 / BYTES_PER_UNIT as f64
}

/// Hands out accounts.
#[derive(Debug)]
pub(crate) struct Gate {
    pub readers: Readers,
    credentials: HashMap<[u8; 32], Arc<Account>>,
    strangers: Mutex<HashMap<SocketAddr, Arc<Account>>>,
    stranger_limits: Limits,
    all_strangers: Arc<Mutex<Quota>>,
    strangers_backlog: Backlog,
    max_strangers: usize,
    /// Each connection from loopback is a stranger, but none may leave this debt behind.
    loopbacks_bad_submissions: Arc<AtomicUsize>,
    /// Grows with the accounts that are in use, so that no flood has all swept for each connection.
    sweep_at: AtomicUsize,
}

impl Gate {
    pub fn new(config: &ApiConfig, readers: Readers) -> Self {
        let stranger_limits = config.anonymous_limits();
        let together = stranger_limits.of_all_strangers();
        let all_strangers = Quota::new(together, ALL_STRANGERS_READ_THREADS);
        let all_sponsored = Quota::new(config.sponsored_limits(), ALL_STRANGERS_READ_THREADS);
        let all_sponsored = Arc::new(Mutex::new(all_sponsored.shared()));
        let credentials = config.clients.iter().map(|client| {
            let shared = client.wallets.is_some().then(|| all_sponsored.clone());
            let account =
                Account::new(&client.token_sha256, false, client.limits(), shared, &readers);
            (client.token_sha256, Arc::new(Account { wallets: client.wallets.clone(), ..account }))
        });
        Self {
            credentials: credentials.collect(),
            readers,
            strangers: Mutex::default(),
            stranger_limits,
            all_strangers: Arc::new(Mutex::new(all_strangers.shared())),
            strangers_backlog: Backlog::default(),
            max_strangers: 2 * config.max_connections,
            sweep_at: AtomicUsize::new(0),
            loopbacks_bad_submissions: Arc::default(),
        }
    }

    /// Tokens are compared by their hashes, so timing tells nothing about them.
    pub fn credential(&self, token: &[u8]) -> Option<Arc<Account>> {
        self.credentials.get(&<[u8; 32]>::from(Sha256::digest(token))).cloned()
    }

    /// The account outlives the connection, or reconnecting would refill it.
    pub fn stranger(&self, address: SocketAddr) -> Arc<Account> {
        let origin = origin(address);
        let mut strangers = self.strangers.lock();
        if strangers.len() >= self.sweep_at.load(Relaxed) {
            strangers.retain(|_, account| Arc::strong_count(account) > 1);
            self.sweep_at.store(self.max_strangers.max(2 * strangers.len()), Relaxed);
        }
        let shared = Some(self.all_strangers.clone());
        let new = || {
            let mut fresh = Account::new(
                origin.to_string().as_bytes(),
                true,
                self.stranger_limits,
                shared,
                &self.readers,
            );
            fresh.backlog = self.strangers_backlog.of_another();
            if address.ip().to_canonical().is_loopback() {
                fresh.bad_submissions = self.loopbacks_bad_submissions.clone();
            }
            Arc::new(fresh)
        };
        strangers.entry(origin).or_insert_with(new).clone()
    }
}

/// What counts as one stranger: an IPv4 address, an IPv6 /64, or on loopback,
/// where every program has the same address, one connection.
fn origin(address: SocketAddr) -> SocketAddr {
    match address.ip().to_canonical() {
        ip if ip.is_loopback() => address,
        ip @ IpAddr::V4(_) => (ip, 0).into(),
        IpAddr::V6(ip) => (IpAddr::V6((ip.to_bits() >> 64 << 64).into()), 0).into(),
    }
}

#[derive(Debug)]
pub(crate) struct Account {
    id: ClientId,
    limits: Limits,
    /// Those that it may read without a pass, unless it may read all.
    wallets: Option<BTreeSet<WalletId>>,
    own: Mutex<Quota>,
    shared: Option<Arc<Mutex<Quota>>>,
    readers: Readers,
    sure_calls: Arc<Semaphore>,
    backlog: Backlog,
    /// How many more turns go ahead of others, since a call of its own has begun.
    first_steps: AtomicUsize,
    /// For each of a stranger's, one later submission waits for a turn, on whichever connection.
    bad_submissions: Arc<AtomicUsize>,
    /// Ends a stranger's calls and connections, when another needs what it holds.
    pub eviction: Arc<Notify>,
}

impl Account {
    fn new(
        name: &[u8],
        is_stranger: bool,
        limits: Limits,
        shared: Option<Arc<Mutex<Quota>>>,
        readers: &Readers,
    ) -> Self {
        let [a, b, c, d, e, f, g, h, ..] = <[u8; 32]>::from(Sha256::digest(name));
        let id = ClientId::new(u64::from_le_bytes([a, b, c, d, e, f, g, h]), is_stranger);
        let threads =
            if shared.is_some() { STRANGER_READ_THREADS } else { CREDENTIAL_READ_THREADS };
        let own = Mutex::new(Quota::new(limits, threads));
        Self {
            id,
            wallets: is_stranger.then(BTreeSet::new),
            limits,
            own,
            shared,
            readers: readers.clone(),
            sure_calls: Arc::new(Semaphore::new(SURE_CALLS)),
            backlog: Backlog::default(),
            first_steps: AtomicUsize::new(0),
            bad_submissions: Arc::default(),
            eviction: Arc::default(),
        }
    }

    pub fn id(&self) -> ClientId {
        self.id
    }

    fn is_stranger(&self) -> bool {
        self.id.is_stranger()
    }

    /// Every quota that applies, always locked in the same order.
    fn quotas(&self) -> Vec<MutexGuard<'_, Quota>> {
        std::iter::once(&self.own).chain(self.shared.as_deref()).map(Mutex::lock).collect()
    }

    /// How long a new connection's TLS handshake must wait, unless this address opens too many.
    /// Other strangers have no say in it, because the caller may yet show a credential.
    pub fn pay_for_connection(&self) -> Option<Duration> {
        let mut own = self.own.lock();
        let debt = own.connections.debt(Instant::now());
        (debt <= MAX_CONNECTION_WAIT).then(|| {
            own.charge(|it| &mut it.connections, CONNECTION_UNITS);
            debt
        })
    }

    pub fn charge_input(&self, units: f64) {
        self.quotas().iter_mut().for_each(|quota| quota.charge(|it| &mut it.input, units));
    }

    pub fn input_debt(&self) -> Duration {
        let now = Instant::now();
        self.quotas().iter().map(|quota| quota.input.debt(now)).max().unwrap_or_default()
    }

    pub fn own_input_debt(&self) -> Duration {
        self.own.lock().input.debt(Instant::now())
    }

    /// Pays for reads, going into debt if they cost more than what is left. A stranger for whom too
    /// little of the shared rate is left pays a part, which counts towards its next reads. Otherwise
    /// small reads would take the rate as it comes, and there would never be enough for a page.
    fn pay_for_reads(&self, count: usize, now: Instant) -> Result<(), CallError> {
        let mut quotas = self.quotas();
        let (own, shared) = quotas.split_first_mut().expect("it has its own");
        if own.reads.available(now) == 0 {
            return Err(CallError::OverLimit(own.reads.wait_for(1)));
        }
        let due = count.saturating_sub(own.prepaid_reads);
        let (mut paid, mut outcome) = (due, Ok(()));
        if let [all] = shared {
            let (kept, needed) =
                (own.reads.lately_taken(), due.min(self.limits.reads_per_s as usize));
            let open = all.reads.available(now).saturating_sub(kept);
            if open < needed {
                // Only half, so that those who wait for pages leave some for small reads.
                paid = open / 2;
                outcome = Err(CallError::OverLimit(all.reads.wait_for(kept + needed)));
            }
            all.reads.take(paid);
        }
        own.reads.take(paid);
        own.prepaid_reads = own.prepaid_reads + paid - if outcome.is_ok() { count } else { 0 };
        outcome
    }

    pub fn begin_call(self: Arc<Self>) -> Result<Arc<Call>, CallError> {
        let sure = self.sure_calls.clone().try_acquire_owned().ok();
        if !self.take_from(self.quotas_of_call(sure.is_some()), Stock::Calls, 1) {
            return Err(CallError::HOLDS_TOO_MUCH);
        }
        Ok(Arc::new(Call { account: self, sure, life: watch::Sender::new(()) }))
    }

    fn quotas_of_call(&self, is_sure: bool) -> Vec<MutexGuard<'_, Quota>> {
        if is_sure { vec![self.own.lock()] } else { self.quotas() }
    }

    /// Takes all of `amount`, or nothing.
    fn take(&self, stock: Stock, amount: usize) -> bool {
        self.take_from(self.quotas(), stock, amount)
    }

    fn take_from(&self, mut quotas: Vec<MutexGuard<Quota>>, stock: Stock, amount: usize) -> bool {
        let has_room = quotas.iter().all(|quota| quota.make_room(self, stock, amount) == amount);
        for quota in quotas.iter_mut().filter(|_| has_room) {
            quota.change(self, |held| held[stock as usize] += amount);
        }
        has_room
    }

    fn give_back(&self, stock: Stock, amount: usize) {
        self.give_back_to(self.quotas(), stock, amount);
    }

    fn give_back_to(&self, quotas: Vec<MutexGuard<Quota>>, stock: Stock, amount: usize) {
        for mut quota in quotas {
            quota.change(self, |held| held[stock as usize] -= amount);
        }
    }
}

/// One open request or stream. It holds its place in the quota until dropped.
#[derive(Debug)]
pub(crate) struct Call {
    account: Arc<Account>,
    /// Set if it is one of its client's [`SURE_CALLS`].
    sure: Option<OwnedSemaphorePermit>,
    /// Nothing is sent. It only closes.
    life: watch::Sender<()>,
}

impl Call {
    /// Resolves once the call has been dropped, and so its last byte has left.
    pub fn ended(&self) -> impl Future<Output = ()> + use<> {
        let mut life = self.life.subscribe();
        async move { _ = life.changed().await }
    }

    /// Resolves when its client, a stranger, must give way to another.
    pub fn evicted(&self) -> impl Future<Output = ()> + use<> {
        self.account.eviction.clone().notified_owned()
    }

    pub fn client(&self) -> ClientId {
        self.account.id
    }

    pub fn caller(&self) -> Caller {
        Caller(self.account.clone())
    }

    pub fn max_in_flight(&self) -> usize {
        self.account.limits.transfers_in_flight as usize
    }

    /// How many of the transfers with these weights may enter, and when to try the others.
    pub fn take_transfers(&self, weights: &[usize]) -> (usize, Duration) {
        let (now, account) = (Instant::now(), &*self.account);
        let mut quotas = account.quotas();
        let own = quotas[0].rate_allows(weights, 0, now);
        let kept = [0, quotas[0].transfers.lately_taken()];
        let allowed =
            quotas.get_mut(1).map_or(own, |all| all.rate_allows(&weights[..own], kept[1], now));
        let room = |count, quota: &MutexGuard<Quota>| {
            quota.make_room(account, Stock::TransfersInFlight, count)
        };
        let (granted, refused) = weights.split_at(quotas.iter().fold(allowed, room));
        let mut wait = if granted.len() < allowed { ROOM_WAIT } else { Duration::ZERO };
        for (quota, kept) in quotas.iter_mut().zip(kept) {
            quota.transfers.take(granted.iter().sum());
            quota.change(account, |held| held[Stock::TransfersInFlight as usize] += granted.len());
            wait = wait.max(quota.transfers.wait_for(kept + refused.iter().sum::<usize>()));
        }
        (granted.len(), wait)
    }

    pub fn return_transfers(&self, count: usize) {
        self.account.give_back(Stock::TransfersInFlight, count);
    }

    /// Pays for reads before they are done.
    pub fn pay_for_reads(&self, count: usize) -> Result<(), CallError> {
        self.account.pay_for_reads(count, Instant::now())
    }

    /// The same for many reads. While it is the other strangers who leave too little, it waits a
    /// while, and pays in parts.
    pub async fn pay_for_page(&self, count: usize) -> Result<(), CallError> {
        for _ in 1..INSTALMENTS {
            let outcome = self.pay_for_reads(count);
            if outcome.is_ok() || self.account.own.lock().reads.is_empty() {
                return outcome;
            }
            wait(INSTALMENT_WAIT).await;
        }
        self.pay_for_reads(count)
    }

    /// Corrects a price that was paid in advance, once the answer's size is known. Only the client's
    /// own quota pays more than that, so that a dear page cannot put all strangers in debt.
    pub fn settle_reads(&self, paid: usize, due: usize) {
        for (quota, due) in self.account.quotas().iter_mut().zip([due, due.min(paid)]) {
            quota.reads.give_back(paid);
            quota.reads.take(due);
        }
    }

    /// Overhead is never refused. Instead, [`Self::overhead_paid`] holds the next request back.
    pub fn charge_overhead(&self, units: f64) {
        for mut quota in self.account.quotas() {
            quota.charge(|it| &mut it.overhead, units);
        }
    }

    /// Resolves once the client owes no overhead. For the other strangers it waits only once, so
    /// that they cannot keep it waiting.
    pub async fn overhead_paid(&self) {
        let debt_of = |quota: &Mutex<Quota>| quota.lock().overhead.debt(Instant::now());
        wait(self.account.shared.as_deref().map(debt_of).unwrap_or_default()).await;
        while let debt = debt_of(&self.account.own)
            && !debt.is_zero()
        {
            wait(debt).await;
        }
    }

    /// Counts memory against the client, unless it ties up too much already.
    pub fn hold(&self, size_bytes: usize) -> Result<Holding, CallError> {
        let mut holding = self.hold_nothing();
        holding.grow_to(size_bytes).map(|()| holding)
    }

    /// A holding that can grow.
    pub fn hold_nothing(&self) -> Holding {
        Holding::empty(self.account.clone())
    }
}

/// Even a sleep of no time lasts until the timer's next tick.
pub(crate) async fn wait(debt: Duration) {
    if !debt.is_zero() {
        tokio::time::sleep(debt).await;
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let quotas = self.account.quotas_of_call(self.sure.is_some());
        self.account.give_back_to(quotas, Stock::Calls, 1);
    }
}

#[cfg(test)]
impl Gate {
    pub fn for_test(config: &ApiConfig) -> Self {
        Self::new(config, Readers::new(ALL_STRANGERS_READ_THREADS as f64))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tidewater_testkit::expect_failure;

    use super::*;
    use crate::Credential;

    const LIMITS: Limits =
        Limits { transfers_per_s: 1000, transfers_in_flight: 10, reads_per_s: 1, calls: 2 };

    fn gate() -> Gate {
        let clients = vec![Credential::new("bank", "secret", LIMITS)];
        let anonymous = Some(LIMITS);
        Gate::for_test(&ApiConfig {
            anonymous,
            clients,
            max_connections: 50,
            ..ApiConfig::default()
        })
    }

    fn stranger(gate: &Gate, host: u16, port: u16) -> Arc<Account> {
        let [high, low] = host.to_be_bytes();
        gate.stranger(([10, 0, high, low], port).into())
    }

    /// One whose sure calls are in use.
    fn unsure_stranger(gate: &Gate, host: u16) -> Arc<Account> {
        let account = stranger(gate, host, 1);
        account.sure_calls.forget_permits(SURE_CALLS);
        account
    }

    #[test]
    fn an_address_shares_one_quota_over_its_connections() {
        let gate = gate();
        let first = stranger(&gate, 1, 1000).begin_call().unwrap();
        let second = stranger(&gate, 1, 2000).begin_call().unwrap();
        assert!(stranger(&gate, 1, 3000).begin_call().is_err());
        assert_eq!((first.take_transfers(&[1; 7]).0, second.take_transfers(&[1; 7]).0), (7, 3));
        first.return_transfers(7);
        assert_eq!(second.take_transfers(&[1; 9]).0, 7);
        drop(first);
        assert!(stranger(&gate, 1, 3000).begin_call().is_ok());
    }

    #[test]
    fn five_hundred_sponsored_firms_take_less_memory_than_two_credentials_and_none_starves_another()
    {
        let firm = |it: u32| {
            let wallets = Some(BTreeSet::new());
            Credential { wallets, limits: None, ..Credential::new("", &it.to_string(), LIMITS) }
        };
        let with = |clients| ApiConfig { clients, ..ApiConfig::default() };
        let (config, own) =
            (with((0..500).map(firm).collect()), Credential::new("", "", Limits::CREDENTIAL));
        assert!(config.most_held_bytes() < with(vec![own; 2]).most_held_bytes());

        let gate = Gate::for_test(&config);
        let firms =
            Vec::from_iter((0..500).map(|it| gate.credential(it.to_string().as_bytes()).unwrap()));
        let (modest, greedy) = firms.split_last().unwrap();
        let mut calls = Vec::new();
        for firm in greedy {
            calls.extend((0..100).map_while(|_| firm.clone().begin_call().ok()));
            calls.last().unwrap().take_transfers(&[1; 20_000]);
            (0..100).for_each(|_| _ = calls.last().unwrap().pay_for_reads(64));
        }
        assert!(greedy.iter().all(|it| it.own.lock().make_room(it, Stock::Calls, 64) < 64));
        // What they have taken of the rates keeps them back, and not a newcomer.
        std::thread::sleep(Duration::from_millis(100));
        let call = modest.clone().begin_call().unwrap();
        assert_eq!((call.take_transfers(&[1; 100]).0, call.pay_for_reads(64).is_ok()), (100, true));
        assert!(!call.client().is_stranger() && stranger(&gate, 1, 1).begin_call().is_ok());
    }

    #[test]
    fn a_heavy_transfer_uses_up_the_rate_by_its_weight() {
        let anonymous = Some(Limits { transfers_per_s: 1, ..LIMITS });
        let gate = Gate::for_test(&ApiConfig { anonymous, ..ApiConfig::default() });
        let call = stranger(&gate, 1, 1).begin_call().unwrap();
        let (granted, wait) = call.take_transfers(&[16, 1]);
        assert_eq!(granted, 1, "even the lowest limit lets the heaviest transfer in");
        assert!(wait > Duration::from_secs(15));
    }

    #[test]
    fn a_crowd_of_strangers_is_bounded_and_leaves_credentials_their_share() {
        let gate = gate();
        let crowd = (0..1000).filter_map(|host| unsure_stranger(&gate, host).begin_call().ok());
        let calls: Vec<_> = crowd.collect();
        let taken: Vec<_> = calls.iter().map(|call| call.take_transfers(&[1; 10]).0).collect();
        // An eighth is kept for newcomers, who hold less than the one that they turn out.
        assert_eq!(taken, [10, 10, 10, 10, 10, 10, 10, 5, 5, 0, 0, 0, 0, 0]);
        assert!(gate.strangers.lock().len() <= 100);

        assert!(gate.credential(b"guess").is_none());
        let credential = gate.credential(b"secret").unwrap().begin_call().unwrap();
        assert_eq!(credential.take_transfers(&[1; 10]).0, 10);
    }

    #[tokio::test]
    async fn strangers_whose_reads_hang_hold_up_no_other_until_they_have_eight_addresses() {
        let (gate, hang) = (gate(), Arc::new(tokio::sync::RwLock::new(())));
        let hanging = hang.write().await;
        let callers: Vec<_> = (0..7).map(|host| Caller(stranger(&gate, host, 1))).collect();
        let reads = callers.iter().cycle().take(28).map(|caller| {
            let hang = hang.clone();
            caller.read(move || drop(hang.blocking_read()))
        });
        let eighth = Caller(stranger(&gate, 7, 1));
        let read = tokio::time::timeout(Duration::from_secs(10), eighth.read(|| ()));
        tokio::select! {
            biased;
            _ = futures_util::future::join_all(reads) => unreachable!("they hang"),
            outcome = read => assert_eq!(outcome, Ok(Ok(()))),
        }
        drop(hanging);
    }

    #[test]
    fn a_page_that_costs_more_than_was_paid_puts_no_other_stranger_in_debt() {
        let gate = gate();
        let [greedy, modest] = [1, 2].map(|host| stranger(&gate, host, 1).begin_call().unwrap());
        greedy.pay_for_reads(1).unwrap();
        greedy.settle_reads(1, 1_024);
        assert!(greedy.pay_for_reads(1).is_err());
        assert!(modest.pay_for_reads(1).is_ok());
    }

    #[test]
    fn eight_addresses_with_all_their_calls_open_leave_room_for_a_ninth() {
        let gate = gate();
        let hosts = (0..8).cycle().take(8 * LIMITS.calls as usize);
        let _calls: Vec<_> = hosts.map(|host| unsure_stranger(&gate, host).begin_call()).collect();
        assert!(unsure_stranger(&gate, 8).begin_call().is_ok(), "the ninth is shut out");
    }

    /// Each of twenty addresses takes all that it can whenever it can, and lets go only if turned out.
    #[test]
    fn whoever_holds_most_of_any_stock_gives_way_to_one_newcomer_after_another() {
        let limits = Limits::STRANGER;
        let pieces = [(Stock::Calls, 1), (Stock::TransfersInFlight, 100), (Stock::Bytes, 1 << 20)];
        for (stock, piece) in pieces {
            let gate =
                Gate::for_test(&ApiConfig { anonymous: Some(limits), ..ApiConfig::default() });
            let accounts: Vec<_> = (0..60).map(|host| stranger(&gate, host, 1)).collect();
            let mut held = vec![0; accounts.len()];
            let mut take = |host: usize| {
                let evictions: Vec<_> = accounts.iter().map(|it| it.eviction.notified()).collect();
                let is_taken = accounts[host].take(stock, piece);
                held[host] += if is_taken { piece } else { 0 };
                for (victim, eviction) in evictions.into_iter().enumerate() {
                    if eviction.now_or_never().is_some() {
                        assert!(victim < 20, "a modest stranger has lost its {stock:?}");
                        accounts[victim].give_back(stock, std::mem::take(&mut held[victim]));
                    }
                }
                is_taken
            };
            for newcomer in 20..60 {
                (0..20).for_each(|greedy| while take(greedy) {});
                assert!(take(newcomer), "a newcomer gets no {stock:?}");
            }
        }
    }

    #[test]
    fn addresses_that_use_all_their_rates_leave_some_for_a_newcomer() {
        let limits = Limits { transfers_per_s: 100, reads_per_s: 100, ..Limits::STRANGER };
        let gate = Gate::for_test(&ApiConfig { anonymous: Some(limits), ..ApiConfig::default() });
        let call = |host| stranger(&gate, host, 1).begin_call().unwrap();
        let (greedy, newcomer) = ((0..40).map(call).collect::<Vec<_>>(), call(40));
        for call in greedy.iter().cycle().take(40 * 200) {
            _ = (call.take_transfers(&[1]), call.pay_for_reads(1));
        }
        assert_eq!(newcomer.take_transfers(&[1; 5]).0, 5);
        assert!((0..5).all(|_| newcomer.pay_for_reads(1).is_ok()));
    }

    #[test]
    fn over_a_hundred_addresses_with_one_call_each_leave_room_for_another() {
        let gate =
            Gate::for_test(&ApiConfig { anonymous: Some(Limits::STRANGER), ..Default::default() });
        let _calls: Vec<_> = (0..112).map(|host| stranger(&gate, host, 1).begin_call()).collect();
        assert!(stranger(&gate, 112, 1).begin_call().is_ok(), "the next is shut out");
    }

    #[test]
    fn each_of_any_number_of_strangers_is_sure_of_two_calls_and_no_more() {
        let gate =
            Gate::for_test(&ApiConfig { anonymous: Some(Limits::STRANGER), ..Default::default() });
        let all_of = |host| -> Vec<_> {
            (0..3).filter_map(|_| stranger(&gate, host, 1).begin_call().ok()).collect()
        };
        for _ in 0..2 {
            let calls: Vec<_> = (0..2_000).map(all_of).collect();
            let counts: Vec<_> = calls.iter().map(Vec::len).collect();
            assert_eq!(counts, [vec![3; 112], vec![2; 1_888]].concat());
        }
    }

    #[test]
    fn a_request_of_more_transfers_than_any_stranger_holds_gets_a_part_in() {
        let limits = Limits { transfers_per_s: 1_000_000, ..Limits::STRANGER };
        let gate = Gate::for_test(&ApiConfig { anonymous: Some(limits), ..ApiConfig::default() });
        let calls: Vec<_> =
            (0..57).map(|host| stranger(&gate, host, 1).begin_call().unwrap()).collect();
        assert!(calls[1..].iter().all(|call| call.take_transfers(&[1; 1_000]).0 == 1_000));
        assert_eq!(calls[0].take_transfers(&[1; 1_024]).0, 500);
    }

    /// A crowd asks for `crowds_price` reads all the time. After 5 s, a newcomer asks for `price` as
    /// often as a waiting page does. Gives the tries that it needed, if any got through in 20 s.
    fn tries_beside_a_crowd(addresses: u16, crowds_price: usize, price: usize) -> Option<usize> {
        let gate =
            Gate::for_test(&ApiConfig { anonymous: Some(Limits::STRANGER), ..Default::default() });
        let crowd: Vec<_> = (0..addresses).map(|host| stranger(&gate, host, 1)).collect();
        let (newcomer, start) = (stranger(&gate, addresses, 1), Instant::now());
        let (mut now, mut greedy, mut served) = (start, crowd.iter().cycle(), 0);
        let tries = (0..500).position(|step| {
            for greedy in greedy.by_ref().take(1_000) {
                now += INSTALMENT_WAIT / 1_000;
                served += greedy.pay_for_reads(crowds_price, now).map_or(0, |()| crowds_price);
            }
            step >= 100 && newcomer.pay_for_reads(price, now).is_ok()
        });
        let rate = f64::from(Limits::STRANGER.of_all_strangers().reads_per_s);
        assert!(
            served as f64 <= rate * (1.0 + (now - start).as_secs_f64()),
            "over the shared rate"
        );
        tries.map(|step| step - 99)
    }

    #[test]
    fn addresses_that_keep_making_small_reads_leave_room_for_a_page() {
        for crowds_price in [1, 2, 7, 30] {
            let tries = tries_beside_a_crowd(40, crowds_price, 101);
            assert!(tries.is_some_and(|tries| tries <= INSTALMENTS), "{crowds_price}: {tries:?}");
        }
        assert!(tries_beside_a_crowd(40, 1, 201).is_some_and(|tries| tries <= 3 * INSTALMENTS));
        assert!(tries_beside_a_crowd(200, 1, 101).is_some());
    }

    #[test]
    fn addresses_that_keep_asking_for_pages_leave_room_for_a_small_read() {
        for addresses in [8, 40, 400, 2_000] {
            assert_eq!(tries_beside_a_crowd(addresses, 201, 1), Some(1), "{addresses}");
        }
    }

    #[test]
    fn many_addresses_with_a_little_memory_each_leave_room_for_a_page() {
        let gate =
            Gate::for_test(&ApiConfig { anonymous: Some(Limits::STRANGER), ..Default::default() });
        let hold = |host, bytes| stranger(&gate, host, 1).begin_call().unwrap().hold(bytes);
        let _held: Vec<_> = (0..1_900).map(|host| hold(host, 96 << 10)).collect();
        assert!(hold(1_900, 64 << 10).is_ok());
        assert!(hold(1_901, 128 << 10).is_ok(), "a page got no room");

        let (reader, _page) = (stranger(&gate, 1_902, 1), hold(1_902, 4 << 20).unwrap());
        let eviction = reader.eviction.notified();
        let _more: Vec<_> = (2_000..2_100).map(|host| hold(host, 90 << 10).unwrap()).collect();
        assert!(eviction.now_or_never().is_none(), "the page was the first to go");
    }

    #[test]
    fn a_strangers_tls_handshakes_leave_a_credential_at_its_address_a_way_in() {
        let gate = gate();
        while stranger(&gate, 1, 1).pay_for_connection().is_some() {}
        let turn = stranger(&gate, 1, 2).pay_for_connection();
        expect_failure("ports-17", "before it can show", || {
            assert_eq!(
                turn,
                Some(Duration::ZERO),
                "it is closed or kept waiting before it can show a token"
            );
        });
    }

    #[test]
    fn an_ipv6_network_is_one_stranger() {
        let of = |text: &str| origin(text.parse().unwrap());
        assert_eq!(of("[2001:db8::1]:1"), of("[2001:db8::ffff:2]:2"));
        assert_ne!(of("[2001:db8::1]:1"), of("[2001:db8:0:1::1]:1"));
        assert_eq!(of("[::ffff:10.0.0.1]:1"), of("10.0.0.1:2"));
    }
}
