//! Who is calling, and how much they may use.
//!
//! A client with a credential has a quota of its own, which nobody else can
//! touch. A stranger has a small one for its address, and all strangers
//! together share one more, so many addresses buy only so much.
//!
//! Work is charged in small pieces, and each piece waits until its sender owes nothing. So one
//! stranger takes from the shared quota no faster than its own refills.

mod bucket;
mod caller;
mod door;
mod holding;
mod meter;
mod pacing;
mod quota;

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use sha2::{Digest, Sha256};

pub use self::caller::Caller;
pub(crate) use self::door::Door;
pub(crate) use self::holding::Holding;
use self::quota::Quota;
use crate::error::CallError;
use crate::{ApiConfig, ClientId, Limits};

const CALL_WAIT: Duration = Duration::from_millis(200);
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

/// The price of reading or decoding one piece of a request.
pub(crate) fn units_for_bytes(size_bytes: usize) -> f64 {
    size_bytes.max(MIN_PIECE_BYTES) as f64 / BYTES_PER_UNIT as f64
}

/// Hands out accounts.
#[derive(Debug)]
pub(crate) struct Gate {
    credentials: HashMap<[u8; 32], Arc<Account>>,
    strangers: Mutex<HashMap<SocketAddr, Arc<Account>>>,
    stranger_limits: Limits,
    all_strangers: Arc<Mutex<Quota>>,
    max_strangers: usize,
}

impl Gate {
    pub fn new(config: &ApiConfig) -> Self {
        let stranger_limits = config.anonymous_limits();
        let together = stranger_limits.of_all_strangers();
        let all_strangers = Quota::new(together, ALL_STRANGERS_READ_THREADS, Some(MAX_SHARED_DEBT));
        let credentials = config.clients.iter().map(|client| {
            (client.token_sha256, Account::new(&client.token_sha256, client.limits, None))
        });
        Self {
            credentials: credentials.collect(),
            strangers: Mutex::default(),
            stranger_limits,
            all_strangers: Arc::new(Mutex::new(all_strangers)),
            max_strangers: 2 * config.max_connections,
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
        if strangers.len() >= self.max_strangers {
            strangers.retain(|_, account| Arc::strong_count(account) > 1);
        }
        let shared = Some(self.all_strangers.clone());
        let new = || Account::new(origin.to_string().as_bytes(), self.stranger_limits, shared);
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
    own: Mutex<Quota>,
    shared: Option<Arc<Mutex<Quota>>>,
}

impl Account {
    fn new(name: &[u8], limits: Limits, shared: Option<Arc<Mutex<Quota>>>) -> Arc<Self> {
        let [a, b, c, d, e, f, g, h, ..] = <[u8; 32]>::from(Sha256::digest(name));
        let id = ClientId(u64::from_le_bytes([a, b, c, d, e, f, g, h]));
        let threads =
            if shared.is_some() { STRANGER_READ_THREADS } else { CREDENTIAL_READ_THREADS };
        let own = Mutex::new(Quota::new(limits, threads, None));
        Arc::new(Self { id, limits, own, shared })
    }

    /// Every quota that applies, always locked in the same order.
    fn quotas(&self) -> Vec<MutexGuard<'_, Quota>> {
        std::iter::once(&self.own).chain(self.shared.as_deref()).map(Mutex::lock).collect()
    }

    /// Waits until this address may open another connection, and says whether it has had its turn.
    /// Other strangers have no say in it, because the caller may yet show a credential.
    pub async fn pay_for_connection(&self) -> bool {
        let debt = {
            let (now, meter) = (Instant::now(), &mut self.own.lock().connections);
            let debt = meter.debt(now);
            if debt > MAX_CONNECTION_WAIT {
                return false;
            }
            meter.charge(CONNECTION_UNITS, now);
            debt
        };
        wait(debt).await;
        true
    }

    pub fn charge_input(&self, units: f64) {
        let now = Instant::now();
        self.quotas().iter_mut().for_each(|quota| quota.input.charge(units, now));
    }

    pub fn input_debt(&self) -> Duration {
        let now = Instant::now();
        self.quotas().iter().map(|quota| quota.input.debt(now)).max().unwrap_or_default()
    }

    pub fn own_input_debt(&self) -> Duration {
        self.own.lock().input.debt(Instant::now())
    }

    /// Pays for reads, going into debt if they cost more than what is left.
    fn pay_for_reads(&self, count: usize) -> Result<(), CallError> {
        let now = Instant::now();
        let mut quotas = self.quotas();
        for quota in &mut quotas {
            if quota.reads.available(now) == 0 {
                return Err(CallError::OverLimit(quota.reads.wait_for(1)));
            }
        }
        quotas.iter_mut().for_each(|quota| quota.reads.take(count));
        Ok(())
    }

    pub fn begin_call(self: Arc<Self>) -> Result<Arc<Call>, CallError> {
        let mut quotas = self.quotas();
        if !quotas.iter().all(|quota| quota.has_room_for_a_call()) {
            return Err(CallError::OverLimit(CALL_WAIT));
        }
        quotas.iter_mut().for_each(|quota| quota.calls += 1);
        drop(quotas);
        Ok(Arc::new(Call { account: self }))
    }
}

/// One open request or stream. It holds its place in the quota until dropped.
#[derive(Debug)]
pub(crate) struct Call {
    account: Arc<Account>,
}

impl Call {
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
        let now = Instant::now();
        let mut quotas = self.account.quotas();
        let rooms = quotas.iter_mut().map(|quota| quota.room_for_transfers(weights, now));
        let (granted, refused) = weights.split_at(rooms.fold(weights.len(), usize::min));
        for quota in &mut quotas {
            quota.transfers.take(granted.iter().sum());
            quota.transfers_in_flight += granted.len();
        }
        let waits = quotas.iter().map(|quota| quota.wait_for_transfers(refused));
        (granted.len(), waits.max().unwrap_or_default())
    }

    pub fn return_transfers(&self, count: usize) {
        self.account.quotas().iter_mut().for_each(|quota| quota.transfers_in_flight -= count);
    }

    /// Pays for reads before they are done.
    pub fn pay_for_reads(&self, count: usize) -> Result<(), CallError> {
        self.account.pay_for_reads(count)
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
        let now = Instant::now();
        self.account.quotas().iter_mut().for_each(|quota| quota.overhead.charge(units, now));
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
        self.account.quotas().iter_mut().for_each(|quota| quota.calls -= 1);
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
        Gate::new(&ApiConfig { anonymous, clients, max_connections: 50, ..ApiConfig::default() })
    }

    fn stranger(gate: &Gate, host: u16, port: u16) -> Arc<Account> {
        let [high, low] = host.to_be_bytes();
        gate.stranger(([10, 0, high, low], port).into())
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
    fn a_heavy_transfer_uses_up_the_rate_by_its_weight() {
        let anonymous = Some(Limits { transfers_per_s: 1, ..LIMITS });
        let gate = Gate::new(&ApiConfig { anonymous, ..ApiConfig::default() });
        let call = stranger(&gate, 1, 1).begin_call().unwrap();
        let (granted, wait) = call.take_transfers(&[16, 1]);
        assert_eq!(granted, 1, "even the lowest limit lets the heaviest transfer in");
        assert!(wait > Duration::from_secs(15));
    }

    #[test]
    fn a_crowd_of_strangers_is_bounded_and_leaves_credentials_their_share() {
        let gate = gate();
        let crowd = (0..1000).filter_map(|host| stranger(&gate, host, 1).begin_call().ok());
        let calls: Vec<_> = crowd.collect();
        let taken: usize = calls.iter().map(|call| call.take_transfers(&[1; 10]).0).sum();
        assert_eq!((calls.len(), taken), (16, 80));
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
        let _calls: Vec<_> = hosts.map(|host| stranger(&gate, host, 1).begin_call()).collect();
        expect_failure("ports-16", "shut out", || {
            assert!(stranger(&gate, 8, 1).begin_call().is_ok(), "the ninth is shut out");
        });
    }

    #[tokio::test]
    async fn a_strangers_connections_leave_a_credential_at_its_address_a_way_in() {
        let gate = gate();
        while stranger(&gate, 1, 1).pay_for_connection().now_or_never() != Some(false) {}
        let turn = stranger(&gate, 1, 2).pay_for_connection().now_or_never();
        expect_failure("ports-17", "before it can show", || {
            assert_eq!(turn, Some(true), "it is closed or kept waiting before it can show a token");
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
