//! Generated traffic: Poisson arrivals, Zipf senders and payees, memos of uneven length.

use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, Zipf};
use serde::{Deserialize, Serialize};

use crate::claims::{CLAIMING_WALLETS, REPEATED_SHARE, SLOTS};
use crate::{Banks, Burst, Claim, HotSpot, HotWallets, MAX_MEMO_BYTES, PROVIDERS, Waves};

/// With the rest of a transfer, this makes 500 bytes on average.
const MEAN_MEMO_BYTES: f64 = 320.0;

/// Small enough that the busiest wallet does not run dry in ten million transfers.
const MAX_AMOUNT: u64 = 1000;

const PESOS_PER_DOLLAR: u64 = 17;

const WARM_UP_S: f64 = 5.0;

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
    /// If there is one, this wallet takes the dollars and pays pesos, in one payment of two legs.
    pub provider: Option<u32>,
    /// If there is one, it claims its reference in the paying wallet's book.
    pub claim: Option<Claim>,
}

impl Payment {
    /// What the provider pays out, in centavos.
    pub fn pesos(&self) -> u64 {
        self.amount.saturating_mul(PESOS_PER_DOLLAR)
    }
}

/// The traffic of a whole network, as a recipe.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default)]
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
    /// Wallets that are busier still than the busiest of the others.
    pub hot_wallets: Option<HotWallets>,
    /// Banks of unequal size, unless there is a hot spot.
    pub banks: Option<Banks>,
    /// Whether every payment names its own validator in `via`, so that the SDK has no first choice.
    pub is_via_home: bool,
    /// The share of payments that go through a provider, from 0 to 1.
    pub multi_leg_share: f64,
    /// The share of payments that claim their references in books, from 0 to 1.
    pub books_share: f64,
    /// Periods with another rate.
    pub bursts: Vec<Burst>,
    /// A rate that rises and falls.
    pub waves: Option<Waves>,
    /// The start of the sending period, which a report's rates and latencies leave out.
    pub warm_up_s: f64,
}

impl Default for Workload {
    fn default() -> Self {
        Self::new(0.0, 0.0, 1, 0)
    }
}

impl Workload {
    /// Steady traffic that enters evenly.
    pub fn new(rate_per_s: f64, seconds: f64, wallets: u32, seed: u64) -> Self {
        Self {
            rate_per_s,
            seconds,
            wallets,
            seed,
            hot_spot: None,
            hot_wallets: None,
            banks: None,
            is_via_home: false,
            multi_leg_share: 0.0,
            books_share: 0.0,
            bursts: Vec::new(),
            waves: None,
            warm_up_s: WARM_UP_S,
        }
    }

    /// All the traffic, in order of time.
    pub fn payments(&self, validators: usize) -> Payments {
        self.shard(validators, (0..validators).map(|index| index as u16).collect())
    }

    /// The traffic of the clients of some validators. Shards with different homes are
    /// independent, and together they have the workload's rate and shape.
    pub fn shard(&self, validators: usize, homes: Vec<u16>) -> Payments {
        let all_shares = self.shares(validators);
        let shares: Vec<f64> = homes.iter().map(|&home| all_shares[usize::from(home)]).collect();
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        let wallets = self.wallets.max(1);
        // Drawn before the streams part, so that all shards agree on which wallets are busy.
        let busiest = [random.random_range(0..wallets), random.random_range(0..wallets)];
        random.set_stream(1 + homes.first().map_or(0, |&home| u64::from(home)));
        Payments {
            rate_per_s: self.rate_per_s * shares.iter().sum::<f64>(),
            entry: WeightedIndex::new(shares).ok(),
            ranks: Zipf::new(f64::from(wallets), 1.0).expect("there is at least one wallet"),
            claiming_ranks: Zipf::new(f64::from(wallets.min(CLAIMING_WALLETS)), 1.0)
                .expect("likewise"),
            claimed: vec![None; SLOTS],
            workload: Self { wallets, ..self.clone() },
            homes,
            busiest,
            now_s: 0.0,
            random,
        }
    }

    /// The wallets that may claim, the busiest first. They are the busiest senders of plain transfers too.
    pub fn claiming_wallets(&self) -> Vec<u32> {
        let payments = self.shard(0, Vec::new());
        let count = if self.books_share > 0.0 { self.wallets.min(CLAIMING_WALLETS) } else { 0 };
        (0..count.into()).map(|rank| payments.ranked(payments.busiest[0], rank)).collect()
    }

    /// Each validator's share of the traffic.
    pub fn shares(&self, validators: usize) -> Vec<f64> {
        match (self.hot_spot, self.banks) {
            (Some(hot), _) if validators > usize::from(hot.neighbours) + 1 => {
                hot.shares(validators)
            }
            (_, Some(banks)) => banks.shares(validators, self.seed),
            _ => vec![1.0 / validators as f64; validators],
        }
    }

    /// When the warm-up is over. A run that is too short for one has none.
    pub fn warm_s(&self) -> f64 {
        if self.seconds > self.warm_up_s { self.warm_up_s } else { 0.0 }
    }

    fn factor_at(&self, now_s: f64) -> f64 {
        let bursts = self.bursts.iter().map(|burst| burst.factor_at(now_s));
        bursts.chain(self.waves.map(|waves| waves.factor_at(now_s))).product()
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
    claiming_ranks: Zipf<f64>,
    /// By slot, the payments that may be repeated.
    claimed: Vec<Option<Payment>>,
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
        if let Some(HotWallets { count, share }) = self.workload.hot_wallets
            && self.random.random_bool(share)
        {
            // The last ones, since the first are the providers.
            let wallets = self.workload.wallets;
            return wallets - 1 - self.random.random_range(0..count.min(wallets));
        }
        let rank = self.random.sample(self.ranks) as u64 - 1;
        self.ranked(busiest, rank)
    }

    fn ranked(&self, busiest: u32, rank: u64) -> u32 {
        let wallets = u64::from(self.workload.wallets);
        ((u64::from(busiest) + rank * (Self::STRIDE % wallets)) % wallets) as u32
    }

    /// Makes a share of the payments claim. With a share of 0 it draws nothing, like [`Self::provider`].
    fn with_claim(&mut self, payment: Payment) -> Payment {
        let share = self.workload.books_share;
        if share == 0.0 || !self.random.random_bool(share) {
            return payment;
        }
        let slot = self.random.random_range(0..SLOTS);
        if let Some(first) = &self.claimed[slot]
            && self.random.random_bool(REPEATED_SHARE)
        {
            let (&Payment { from, to, amount, provider, .. }, is_repeat) = (first, true);
            let claim = Some(Claim { slot, is_repeat });
            return Payment { from, to, amount, provider, claim, ..payment };
        }
        let rank = self.random.sample(self.claiming_ranks) as u64 - 1;
        let (from, claim) = (self.ranked(self.busiest[0], rank), Claim { slot, is_repeat: false });
        self.claimed[slot].insert(Payment { from, claim: Some(claim), ..payment }).clone()
    }

    /// With a share of 0 it draws nothing, so that a seed's plain traffic stays what it is.
    fn provider(&mut self) -> Option<u32> {
        let share = self.workload.multi_leg_share;
        let is_exchange = share > 0.0 && self.random.random_bool(share);
        is_exchange.then(|| self.random.random_range(0..PROVIDERS.min(self.workload.wallets)))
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
        let (from, mut to) = (self.wallet(self.busiest[0]), self.wallet(self.busiest[1]));
        // The next wallet after the last is a cold one, and the hot ones would run dry.
        if let Some(hot) = self.workload.hot_wallets
            && (to, to + 1) == (from, self.workload.wallets)
        {
            to = self.workload.wallets.saturating_sub(hot.count);
        }
        let memo_bytes = (self.random.sample::<f64, _>(Exp1) * MEAN_MEMO_BYTES).round() as u16;
        let payment = Payment {
            at_us: (self.now_s * 1e6) as u64,
            from,
            to: if to == from { (to + 1) % self.workload.wallets } else { to },
            amount: self.random.random_range(1..=MAX_AMOUNT),
            memo_bytes: memo_bytes.min(MAX_MEMO_BYTES),
            home,
            via: if self.workload.is_via_home { vec![home] } else { Vec::new() },
            provider: self.provider(),
            claim: None,
        };
        Some(self.with_claim(payment))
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
    fn a_share_goes_through_the_few_providers() {
        let workload = Workload { multi_leg_share: 0.2, ..Workload::new(10_000.0, 5.0, 1000, 1) };
        let providers: Vec<_> = workload.payments(4).filter_map(|one| one.provider).collect();
        assert_near(providers.len(), 10_000.0);
        assert_eq!(providers.iter().max(), Some(&(PROVIDERS - 1)));
    }

    #[test]
    fn a_share_claims_from_a_few_busy_wallets_and_many_quiet_ones_and_some_claims_come_twice() {
        let workload = Workload { books_share: 0.5, ..Workload::new(1e5, 4.0, 100_000, 1) };
        let (mut claimed, mut counts) =
            (crate::Claimed::default(), std::collections::BTreeMap::new());
        let mut repeats = 0;
        for (index, payment) in workload.payments(4).enumerate() {
            let Some(claim) = payment.claim else { continue };
            *counts.entry(payment.from).or_insert(0) += 1;
            let first = claimed.terms(payment.from, claim, || (index, payment.amount));
            assert_eq!((first.0 < index, first.1), (claim.is_repeat, payment.amount));
            repeats += usize::from(claim.is_repeat);
        }
        assert_near(counts.values().sum(), 200_000.0);
        assert_near(repeats, 4_000.0);
        let wallets = workload.claiming_wallets();
        assert!(counts.len() > 4_000 && counts.keys().all(|it| wallets.contains(it)));
        assert!(counts[&wallets[0]] > 20_000);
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
    fn a_few_banks_and_two_wallets_can_have_most_of_the_traffic() {
        let mut workload = Workload::new(10_000.0, 4.0, 100_000, 7);
        workload.hot_spot = Some("2-5:0.8".parse().unwrap());
        workload.hot_wallets = Some("2:0.5".parse().unwrap());
        assert_near(workload.shard(100, vec![5]).count(), 8_000.0);
        assert_near(
            workload.shard(100, [0, 1].into_iter().chain(6..100).collect()).count(),
            8_000.0,
        );
        assert_near(workload.payments(100).filter(|it| it.from >= 99_998).count(), 20_000.0);
        assert!("5-2:0.8".parse::<HotSpot>().is_err() && "0:0.5".parse::<HotWallets>().is_err());
    }

    #[test]
    fn all_shards_agree_on_which_bank_is_the_largest() {
        let banks = Some("0.25".parse().unwrap());
        let workload = Workload { banks, is_via_home: true, ..Workload::new(1e5, 2.0, 1000, 7) };
        let count = |home| workload.shard(100, vec![home]).filter(|it| it.via == [home]).count();
        let mut sizes: Vec<usize> = (0..100).map(count).collect();
        sizes.sort_unstable();
        assert_near(sizes.iter().sum(), 200_000.0);
        assert_near(sizes[99], 50_000.0);
        assert!(sizes[0] < 400 && sizes[98] > 20_000, "{sizes:?}");
    }

    #[test]
    fn waves_move_traffic_from_one_half_of_a_period_to_the_other() {
        let waves = Some("2:0.5".parse().unwrap());
        let workload = Workload { waves, ..Workload::new(10_000.0, 2.0, 1000, 7) };
        let in_second = |at| workload.payments(4).filter(|it| it.at_us / 1_000_000 == at).count();
        assert_near(in_second(0), 13_183.0);
        assert_near(in_second(1), 6_817.0);
    }

    #[test]
    fn a_shard_without_clients_is_empty() {
        let mut workload = Workload::new(1000.0, 1.0, 10, 7);
        workload.hot_spot = Some("0:1".parse().unwrap());
        assert_eq!(workload.shard(4, vec![1, 2]).count(), 0);
    }
}
