//! How much of our files all peers together may draw in the long run (C4).

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_history::Part;
use tidewater_protocol::{Committee, PublicKey, RateLimiter, Uptime, ValidatorIndex};

/// So many peers can draw at their full rate for ever.
const FULL_RATES: f64 = 2.0;
/// Any peer can for this long, whatever the others do. That is enough to join with a billion accounts.
const SAVINGS: Duration = Duration::from_secs(600);
/// All together never owe more, so that a rush is soon forgotten.
const LONGEST_DEBT: Duration = Duration::from_secs(60);

/// What each member has drawn, by its governance key. Liars can cause handovers, so it outlasts them.
pub(crate) type Drawn = BTreeMap<PublicKey, RateLimiter>;

/// Each peer is sure of one of f+1 shares, and may use what the others leave.
#[derive(Debug)]
pub(crate) struct Allowance {
    bytes_per_s: f64,
    shares: u32,
    common: RateLimiter,
    own: BTreeMap<ValidatorIndex, RateLimiter>,
    /// How long a share takes to earn a peer's savings.
    saving_time: Duration,
}

impl Allowance {
    pub fn new(committee: &Committee, full_bytes_per_s: f64, mut drawn: Drawn) -> Self {
        let shares = committee.one_honest() as u32;
        let own = members(committee).filter_map(|(peer, key)| Some((peer, drawn.remove(&key)?)));
        Self {
            bytes_per_s: full_bytes_per_s * FULL_RATES,
            shares,
            common: RateLimiter::of_time(Duration::from_secs(1)),
            own: own.collect(),
            saving_time: SAVINGS.div_f64(FULL_RATES) * shares,
        }
    }

    pub fn drawn(&self, committee: &Committee) -> Drawn {
        members(committee).filter_map(|(it, key)| Some((key, self.own.get(&it)?.clone()))).collect()
    }

    /// A client may wait for a small part, so that is allowed while a large one is still owed for.
    pub fn allows(&self, now: Uptime, peer: ValidatorIndex, size_bytes: u64) -> bool {
        let spare = self.cost(2 * Part::MAX_BYTES.saturating_sub(size_bytes)) * self.shares;
        self.own.get(&peer).is_none_or(|own| own.debt(shifted(now)) <= spare)
    }

    pub fn spend(&mut self, now: Uptime, peer: ValidatorIndex, size_bytes: u64) {
        let (now, cost) = (shifted(now), self.cost(size_bytes));
        self.common.spend_time(now, cost);
        self.common.forgive(now, LONGEST_DEBT);
        let own = self.own.entry(peer).or_insert_with(|| RateLimiter::of_time(self.saving_time));
        own.spend_time(now, cost * self.shares);
        own.forgive(now, self.common.debt(now));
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
