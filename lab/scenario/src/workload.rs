//! Generated traffic: Poisson arrivals, Zipf senders and payees, memos of uneven length.

use std::str::FromStr;

use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, Zipf};
use serde::{Deserialize, Serialize};

use crate::{Error, MAX_MEMO_BYTES, require};

/// With the rest of a transfer, this makes 500 bytes on average.
const MEAN_MEMO_BYTES: f64 = 320.0;

/// Small enough that the busiest wallet does not run dry in ten million transfers.
const MAX_AMOUNT: u64 = 1000;

/// One transfer that a client is to make.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// The intended send time, from the start of the load. Latency is counted from here.
    pub at_us: u64,
    /// The paying wallet.
    pub from: u32,
    /// The wallet paid.
    pub to: u32,
    /// In minor units.
    pub amount: u64,
    /// How many random bytes the memo has.
    pub memo_bytes: u16,
    /// The validator whose client makes it.
    pub home: u16,
    /// The validators that all get the first attempt. If there are none, the client chooses.
    pub via: Vec<u16>,
}

/// The traffic of a whole network, as a recipe.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Workload {
    /// Transfers a second, outside bursts.
    pub rate_per_s: f64,
    /// How long transfers are sent.
    pub seconds: f64,
    /// How many funded wallets there are.
    pub wallets: u32,
    /// Decides everything that is random.
    pub seed: u64,
    /// A validator with more than its share of the clients.
    pub hot_spot: Option<HotSpot>,
    /// Periods with another rate.
    pub bursts: Vec<Burst>,
}

/// A busy bank, written `VALIDATOR:SHARE`: `0:0.25` sends a quarter of all traffic to validator 0.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotSpot {
    /// Where the traffic enters.
    pub validator: u16,
    /// Which share of it, up to 1. The rest is spread evenly over the others.
    pub share: f64,
}

/// A change of rate, written `AT_S:FOR_S:FACTOR`: `15:5:2` doubles it from second 15 to 20.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Burst {
    /// When it begins.
    pub at_s: f64,
    /// How long it lasts.
    pub for_s: f64,
    /// What the rate is multiplied by.
    pub factor: f64,
}

impl Workload {
    /// Steady traffic that enters evenly.
    pub fn new(rate_per_s: f64, seconds: f64, wallets: u32, seed: u64) -> Self {
        Self { rate_per_s, seconds, wallets, seed, hot_spot: None, bursts: Vec::new() }
    }

    /// All the traffic, in order of time.
    pub fn payments(&self, validators: usize) -> Payments {
        self.shard(validators, (0..validators).map(|index| index as u16).collect())
    }

    /// The traffic of the clients of some validators. Shards with different homes are
    /// independent, and together they have the workload's rate and shape.
    pub fn shard(&self, validators: usize, homes: Vec<u16>) -> Payments {
        let shares: Vec<f64> = homes.iter().map(|&home| self.share_of(home, validators)).collect();
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        let wallets = self.wallets.max(1);
        // Drawn before the streams part, so that all shards agree on which wallets are busy.
        let busiest = [random.random_range(0..wallets), random.random_range(0..wallets)];
        random.set_stream(1 + homes.first().map_or(0, |&home| u64::from(home)));
        Payments {
            rate_per_s: self.rate_per_s * shares.iter().sum::<f64>(),
            entry: WeightedIndex::new(shares).ok(),
            ranks: Zipf::new(f64::from(wallets), 1.0).expect("there is at least one wallet"),
            workload: Self { wallets, ..self.clone() },
            homes,
            busiest,
            now_s: 0.0,
            random,
        }
    }

    fn share_of(&self, home: u16, validators: usize) -> f64 {
        match self.hot_spot {
            Some(hot) if validators > 1 && hot.validator == home => hot.share,
            Some(hot) if validators > 1 => (1.0 - hot.share) / (validators - 1) as f64,
            _ => 1.0 / validators as f64,
        }
    }

    fn factor_at(&self, now_s: f64) -> f64 {
        let is_on = |burst: &&Burst| (burst.at_s..burst.at_s + burst.for_s).contains(&now_s);
        self.bursts.iter().filter(is_on).map(|burst| burst.factor).product()
    }
}

/// The payments of a [`Workload`].
pub struct Payments {
    workload: Workload,
    rate_per_s: f64,
    homes: Vec<u16>,
    /// Absent if no traffic enters at these homes.
    entry: Option<WeightedIndex<f64>>,
    ranks: Zipf<f64>,
    /// The wallets of rank one among senders and among payees.
    busiest: [u32; 2],
    now_s: f64,
    random: ChaCha8Rng,
}

impl Payments {
    /// A prime above any count of wallets: stepping by it visits each wallet once, and keeps the
    /// busy ones from being neighbours.
    const STRIDE: u64 = 4_294_967_311;

    fn wallet(&mut self, busiest: u32) -> u32 {
        let wallets = u64::from(self.workload.wallets);
        let rank = self.random.sample(self.ranks) as u64 - 1;
        ((u64::from(busiest) + rank * (Self::STRIDE % wallets)) % wallets) as u32
    }
}

impl Iterator for Payments {
    type Item = Payment;

    fn next(&mut self) -> Option<Payment> {
        let home = self.homes[self.random.sample(self.entry.as_ref()?)];
        let rate_per_s = self.rate_per_s * self.workload.factor_at(self.now_s);
        self.now_s += self.random.sample::<f64, _>(Exp1) / rate_per_s;
        if self.now_s >= self.workload.seconds {
            return None;
        }
        let (from, to) = (self.wallet(self.busiest[0]), self.wallet(self.busiest[1]));
        let memo_bytes = (self.random.sample::<f64, _>(Exp1) * MEAN_MEMO_BYTES).round() as u16;
        Some(Payment {
            at_us: (self.now_s * 1e6) as u64,
            from,
            to: if to == from { (to + 1) % self.workload.wallets } else { to },
            amount: self.random.random_range(1..=MAX_AMOUNT),
            memo_bytes: memo_bytes.min(MAX_MEMO_BYTES),
            home,
            via: Vec::new(),
        })
    }
}

fn numbers<const N: usize>(text: &str, form: &str) -> Result<[f64; N], Error> {
    let parse = |part: &str| part.parse().ok().filter(|number| (0.0..1e9).contains(number));
    let parts: Option<Vec<f64>> = text.split(':').map(parse).collect();
    let numbers = parts.and_then(|parts| parts.try_into().ok());
    numbers.ok_or_else(|| Error::Invalid(format!("{text:?} is not of the form {form}")))
}

impl FromStr for HotSpot {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let [validator, share] = numbers(text, "VALIDATOR:SHARE")?;
        require(share <= 1.0, || "a share is at most 1".into())?;
        Ok(Self { validator: validator as u16, share })
    }
}

impl FromStr for Burst {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let [at_s, for_s, factor] = numbers(text, "AT_S:FOR_S:FACTOR")?;
        require(factor > 0.0, || "a burst's factor is above 0".into())?;
        Ok(Self { at_s, for_s, factor })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_near(measured: usize, expected: f64) {
        assert!((measured as f64 / expected - 1.0).abs() < 0.05, "{measured} for {expected}");
    }

    #[test]
    fn traffic_is_uneven_and_repeats_for_its_seed() {
        let draw = |seed| Workload::new(10_000.0, 5.0, 1000, seed).payments(4).collect::<Vec<_>>();
        let payments = draw(1);
        assert_eq!(payments, draw(1));
        assert_ne!(payments[..10], draw(2)[..10]);
        assert_near(payments.len(), 50_000.0);
        let memo_bytes: usize = payments.iter().map(|one| usize::from(one.memo_bytes)).sum();
        assert_near(memo_bytes / payments.len(), MEAN_MEMO_BYTES);
        let sent_by = |wallet| payments.iter().filter(|one| one.from == wallet).count();
        let harmonic: f64 = (1..=1000).map(|rank| 1.0 / f64::from(rank)).sum();
        assert_near((0..1000).map(sent_by).max().unwrap(), 50_000.0 / harmonic);
    }

    #[test]
    fn shards_share_a_hot_spot_and_a_burst() {
        let mut workload = Workload::new(10_000.0, 4.0, 1000, 7);
        workload.hot_spot = Some("0:0.25".parse().unwrap());
        workload.bursts = vec!["1:1:2".parse().unwrap()];
        assert_near(workload.shard(16, vec![0]).count(), 12_500.0);
        assert_near(workload.shard(16, (1..16).collect()).count(), 37_500.0);
        let in_burst = |payment: &Payment| payment.at_us / 1_000_000 == 1;
        assert_near(workload.payments(16).filter(in_burst).count(), 20_000.0);
    }

    #[test]
    fn a_shard_without_clients_is_empty() {
        let mut workload = Workload::new(1000.0, 1.0, 10, 7);
        workload.hot_spot = Some("0:1".parse().unwrap());
        assert_eq!(workload.shard(4, vec![1, 2]).count(), 0);
    }
}
