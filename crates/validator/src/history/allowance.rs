//! How much of our files all peers together may draw in the long run (C4).

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_history::{FileId, Part};
use tidewater_protocol::{Committee, PublicKey, RateLimiter, Uptime, ValidatorIndex};

use super::repeats::{self, ServedFiles};

/// So many peers can draw at their full rate for as long as there are new files for them.
const FULL_RATES: f64 = 2.0;
/// Any peer can for this long, whatever the others do. That is enough to join with a billion accounts.
const SAVINGS: Duration = Duration::from_secs(600);
/// All together never owe more, so that a rush is soon forgotten.
const LONGEST_DEBT: Duration = Duration::from_secs(60);

/// What each member has drawn, by its governance key. Liars can cause handovers, so it outlasts them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Drawn {
    accounts: BTreeMap<PublicKey, Account>,
    files: ServedFiles,
}

#[derive(Clone, Debug)]
struct Account {
    /// Its share of what all may draw.
    share: RateLimiter,
    /// Its debt is all that it has drawn beyond [`repeats::BYTES_PER_S`].
    total: RateLimiter,
}

/// Each peer is sure of one of f+1 shares, and may use what the others leave.
#[derive(Debug)]
pub(crate) struct Allowance {
    bytes_per_s: f64,
    shares: u32,
    common: RateLimiter,
    own: BTreeMap<ValidatorIndex, Account>,
    files: ServedFiles,
    /// How long a share takes to earn a peer's savings.
    saving_time: Duration,
}

impl Allowance {
    pub fn new(committee: &Committee, full_bytes_per_s: f64, mut drawn: Drawn) -> Self {
        let shares = committee.one_honest() as u32;
        let own =
            members(committee).filter_map(|(peer, key)| Some((peer, drawn.accounts.remove(&key)?)));
        Self {
            bytes_per_s: full_bytes_per_s * FULL_RATES,
            shares,
            common: RateLimiter::of_time(Duration::from_secs(1)),
            own: own.collect(),
            files: drawn.files,
            saving_time: SAVINGS.div_f64(FULL_RATES) * shares,
        }
    }

    pub fn drawn(&self, committee: &Committee) -> Drawn {
        let accounts =
            members(committee).filter_map(|(it, key)| Some((key, self.own.get(&it)?.clone())));
        Drawn { accounts: accounts.collect(), files: self.files.clone() }
    }

    /// A client may wait for a small part, so that is allowed while a large one is still owed for.
    pub fn allows(&self, now: Uptime, peer: ValidatorIndex, size_bytes: u64) -> bool {
        let spare_bytes = 2 * Part::MAX_BYTES.saturating_sub(size_bytes);
        let spare = self.cost(spare_bytes) * self.shares;
        let credit = self
            .files
            .credit(self.bytes_per_s / FULL_RATES * SAVINGS.as_secs_f64() + spare_bytes as f64);
        let now = shifted(now);
        self.own
            .get(&peer)
            .is_none_or(|own| own.share.debt(now) <= spare && own.total.debt(now) <= credit)
    }

    pub fn spend(&mut self, now: Uptime, peer: ValidatorIndex, file: FileId, size_bytes: u64) {
        self.files.note(file);
        let (now, cost) = (shifted(now), self.cost(size_bytes));
        self.common.spend_time(now, cost);
        self.common.forgive(now, LONGEST_DEBT);
        let own = self.own.entry(peer).or_insert_with(|| Account {
            share: RateLimiter::of_time(self.saving_time),
            total: RateLimiter::new(repeats::BYTES_PER_S, Duration::ZERO),
        });
        own.total.spend(now, size_bytes);
        own.share.spend_time(now, cost * self.shares);
        own.share.forgive(now, self.common.debt(now));
    }

    fn cost(&self, size_bytes: u64) -> Duration {
        Duration::from_secs_f64(size_bytes as f64 / self.bytes_per_s)
    }
}

/// A limiter has saved nothing from before the time 0, and a peer's savings take hours.
fn shifted(now: Uptime) -> Uptime {
    now + SAVINGS * u32::from(u16::MAX)
}

fn members(committee: &Committee) -> impl Iterator<Item = (ValidatorIndex, PublicKey)> {
    let keys = committee.configuration().validators.iter().map(|it| it.governance_key);
    (0..).map(ValidatorIndex).zip(keys)
}
