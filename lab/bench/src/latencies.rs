//! Latency histograms that know about transfers that never got a receipt.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// How long some transfers waited for their receipts. Histograms of shards add up exactly.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Written", into = "Written")]
pub struct Latencies {
    acked_us: Histogram<u64>,
    never_acked: u64,
}

impl Latencies {
    /// An empty histogram that keeps this many significant digits.
    pub fn new(digits: u8) -> Self {
        Self { acked_us: Histogram::new(digits).expect("at most 5 digits"), never_acked: 0 }
    }

    /// Counts a transfer, with its wait if it was acked.
    pub fn record(&mut self, waited_us: Option<u64>) {
        match waited_us {
            Some(waited_us) => self.acked_us += waited_us,
            None => self.never_acked += 1,
        }
    }

    /// Adds another shard's transfers.
    pub fn merge(&mut self, other: &Self) {
        self.acked_us += &other.acked_us;
        self.never_acked += other.never_acked;
    }

    /// How many transfers there are, acked or not.
    pub fn offered(&self) -> u64 {
        self.acked_us.len() + self.never_acked
    }

    /// The same without those that were never acked.
    pub fn only_acked(self) -> Self {
        Self { never_acked: 0, ..self }
    }

    /// The wait at a rank among *all* transfers, rounded up. Those never acked rank last, and
    /// where the rank falls among them there is no answer.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let rank = ((quantile * self.offered() as f64).ceil() as u64).max(1);
        let mut passed = 0;
        let bucket = self.acked_us.iter_recorded().find(|bucket| {
            passed += bucket.count_at_value();
            passed >= rank
        })?;
        Some(bucket.value_iterated_to() as f64 / 1000.0)
    }
}

#[derive(Serialize, Deserialize)]
struct Written {
    digits: u8,
    counts_by_us: Vec<(u64, u64)>,
    never_acked: u64,
}

impl From<Latencies> for Written {
    fn from(Latencies { acked_us, never_acked }: Latencies) -> Self {
        let buckets = acked_us.iter_recorded();
        let counts_by_us = buckets.map(|one| (one.value_iterated_to(), one.count_at_value()));
        Self { digits: acked_us.sigfig(), counts_by_us: counts_by_us.collect(), never_acked }
    }
}

impl From<Written> for Latencies {
    fn from(written: Written) -> Self {
        let mut all = Self { never_acked: written.never_acked, ..Self::new(written.digits.min(5)) };
        for (waited_us, count) in written.counts_by_us {
            all.acked_us.record_n(waited_us, count).expect("the histogram grows as needed");
        }
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rank_that_was_never_acked_has_no_latency() {
        let mut acked = Latencies::new(3);
        (1..=98).for_each(|step| acked.record(Some(step * 10)));
        let mut all = Latencies::new(3);
        (0..2).for_each(|_| all.record(None));
        all.merge(&serde_json::from_str(&serde_json::to_string(&acked).unwrap()).unwrap());
        let quantiles = [0.5, 0.98, 0.99, 1.0].map(|quantile| all.quantile_ms(quantile));
        assert_eq!(quantiles, [Some(0.5), Some(0.98), None, None]);
        assert_eq!(Latencies::new(3).quantile_ms(0.5), None);
    }
}
