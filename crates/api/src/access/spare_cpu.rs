//! The CPU that clients may use while the validator's own work is late.
//!
//! Quotas count requests, and say nothing of what the machine can carry. So a validator that is
//! short of CPU names a share for reads, and the clients that use it get equal parts of it. Calls
//! that are turned away have another. Whoever is over its part waits. A lower priority would
//! not do: a thread that starves may hold a lock that execution needs.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::Account;
use crate::ClientId;

/// So much of a client's part may be used at once.
const BURST: Duration = Duration::from_millis(500);
/// Whatever is owed beyond this is forgiven, so that no call or connection seems dead.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// About what it takes to receive a small request and to answer it.
const CALL_CPU: Duration = Duration::from_micros(100);

/// Tells the API how much CPU it can have. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct SpareCpu {
    /// For reads. A client that is over its part waits before its next.
    pub reads: CpuShare,
    /// For calls that are turned away. A client that is over its part is read more slowly.
    pub refusals: CpuShare,
}

/// What one kind of work may use. At first there is no limit.
#[derive(Clone, Debug, Default)]
pub struct CpuShare(Arc<Mutex<Option<Debts>>>);

impl CpuShare {
    /// Holds the work to this many cores, or with `None` to nothing but the quotas. Call it often,
    /// since it also forgets the clients that have gone quiet.
    pub fn limit_to(&self, cores: Option<f64>) {
        let (mut debts, now) = (self.0.lock(), Instant::now());
        let Some(cores) = cores else { return *debts = None };
        let debts = debts.get_or_insert_default();
        debts.cores = cores;
        debts.credentials.retain(|_, paid_at| *paid_at > now);
        debts.strangers.retain(|_, paid_at| *paid_at > now);
    }

    /// Charges for one call, which has used `cpu` beyond what every call does.
    pub(super) fn charge(&self, account: &Account, cpu: Duration, now: Instant) {
        let Some(debts) = &mut *self.0.lock() else { return };
        let owed_from = now.max(*debts.group_of(account).entry(account.id).or_insert(now));
        let parts = debts.credentials.len() + debts.strangers.len().min(1);
        let sharers = if account.is_stranger() { debts.strangers.len() } else { 1 };
        let paid_at = owed_from + (CALL_CPU + cpu).mul_f64((parts * sharers) as f64 / debts.cores);
        debts.group_of(account).insert(account.id, paid_at.min(now + BURST + LONGEST_WAIT));
    }

    /// How long the client must wait.
    pub(super) fn debt(&self, account: &Account, now: Instant) -> Duration {
        let mut debts = self.0.lock();
        let paid_at = debts.as_mut().and_then(|debts| debts.group_of(account).get(&account.id));
        paid_at.map_or(Duration::ZERO, |paid_at| paid_at.duration_since(now + BURST))
    }
}

/// When each client that has lately used a share will have paid for that.
#[derive(Debug, Default)]
struct Debts {
    cores: f64,
    credentials: HashMap<ClientId, Instant>,
    /// They share one part, so that more addresses buy no more.
    strangers: HashMap<ClientId, Instant>,
}

impl Debts {
    fn group_of(&mut self, account: &Account) -> &mut HashMap<ClientId, Instant> {
        if account.is_stranger() { &mut self.strangers } else { &mut self.credentials }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::expect_failure;

    use super::*;
    use crate::access::Gate;
    use crate::{ApiConfig, Credential, Limits};

    const READ_CPU: Duration = Duration::from_micros(900);

    /// One client for each token, and this many strangers.
    fn clients(tokens: &[&str], strangers: u8) -> Vec<Arc<Account>> {
        let clients = tokens.iter().map(|it| Credential::new(it, it, Limits::CREDENTIAL)).collect();
        let gate = Gate::new(&ApiConfig { clients, ..ApiConfig::default() });
        let credentials = tokens.iter().filter_map(|token| gate.credential(token.as_bytes()));
        let strangers = (0..strangers).map(|host| gate.stranger(([10, 0, 0, host], 1).into()));
        credentials.chain(strangers).collect()
    }

    /// How many reads each client gets in 100 s, if it makes one in each millisecond that it may.
    fn reads_of(clients: &[Arc<Account>], cores: Option<f64>) -> Vec<usize> {
        let (share, start) = (CpuShare::default(), Instant::now());
        share.limit_to(cores);
        let mut reads = vec![0; clients.len()];
        for now in (0..100_000).map(|ms| start + Duration::from_millis(ms)) {
            for (client, reads) in clients.iter().zip(&mut reads) {
                if share.debt(client, now).is_zero() {
                    share.charge(client, READ_CPU, now);
                    *reads += 1;
                }
            }
        }
        reads
    }

    #[test]
    fn each_credential_and_all_strangers_together_get_an_equal_part() {
        let clients = clients(&["one", "other"], 10);
        assert_eq!(reads_of(&clients, None), [100_000; 12]);
        let reads = reads_of(&clients, Some(0.3));
        for part in [reads[0], reads[1], reads[2..].iter().sum()] {
            assert!((10_000..10_200).contains(&part), "{reads:?}");
        }
    }

    /// Each connection brings a call that is turned away, as soon as its pause is over.
    #[test]
    fn refused_calls_on_many_connections_get_no_more_than_the_share() {
        let (share, start, client) = (CpuShare::default(), Instant::now(), &clients(&["a"], 0)[0]);
        share.limit_to(Some(0.05));
        let (mut unread_until, mut cpu) = (vec![start; 1_792], Duration::ZERO);
        for now in (0..10_000).map(|step| start + step * Duration::from_millis(10)) {
            for until in unread_until.iter_mut().filter(|until| **until <= now) {
                share.charge(client, Duration::ZERO, now);
                (*until, cpu) = (now + share.debt(client, now), cpu + CALL_CPU);
            }
        }
        let cores = cpu.as_secs_f64() / 100.0;
        expect_failure("campaign-5", "cores of 0.05", || {
            assert!(cores < 0.06, "they took {cores} cores of 0.05");
        });
    }

    #[test]
    fn a_flood_holds_back_only_its_own_client_and_not_for_long() {
        let (share, now, clients) = (CpuShare::default(), Instant::now(), clients(&["a", "b"], 0));
        share.limit_to(Some(0.1));
        (0..10_000).for_each(|_| share.charge(&clients[0], READ_CPU, now));
        share.charge(&clients[1], READ_CPU, now);
        assert_eq!(share.debt(&clients[0], now), LONGEST_WAIT);
        assert_eq!(share.debt(&clients[1], now), Duration::ZERO);
    }
}
