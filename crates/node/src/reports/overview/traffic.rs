//! Rates, latencies and shares, worked out from the last few minutes.

use std::time::Duration;

use serde::Serialize;
use tidewater_protocol::ValidatorIndex;

use crate::metrics::{Second, Stage};

/// Long enough that blocks falling on either side of a second do not show.
const RATE_SECONDS: usize = 5;
const MINUTE_SECONDS: usize = 60;

#[derive(Serialize)]
pub(super) struct Traffic {
    transfers_per_s: f64,
    /// Over the last minute, as are the stages and the bytes.
    latency: Option<Latency>,
    /// Each stage's name, and its mean in milliseconds.
    stages: Vec<(&'static str, f64)>,
    #[serde(skip)]
    committed_bytes: Vec<u64>,
    #[serde(skip)]
    junk_bytes: Vec<u64>,
    /// Each second's executed transfers and latency, oldest first.
    seconds: Vec<(u64, Option<Latency>)>,
}

#[derive(Debug, PartialEq, Serialize)]
struct Latency {
    p50_ms: f64,
    p99_ms: f64,
}

impl Traffic {
    pub(super) fn of(seconds: &[Second]) -> Self {
        let last = |count| &seconds[seconds.len().saturating_sub(count)..];
        let (moment, minute) = (last(RATE_SECONDS), last(MINUTE_SECONDS));
        let executed: u64 = moment.iter().map(|second| second.executed).sum();
        let point = |second: &Second| (second.executed, Latency::of(std::slice::from_ref(second)));
        Self {
            transfers_per_s: executed as f64 / moment.len().max(1) as f64,
            latency: Latency::of(minute),
            stages: Stage::ALL.map(|(stage, name)| (name, mean_ms(stage, minute))).into(),
            committed_bytes: bytes_by_author(minute, |second| &second.committed_bytes),
            junk_bytes: bytes_by_author(minute, |second| &second.junk_bytes),
            seconds: seconds.iter().map(point).collect(),
        }
    }

    /// The part of the last minute's committed payload that `author` brought.
    pub(super) fn share(&self, author: ValidatorIndex) -> f64 {
        let bytes = self.committed_bytes.get(usize::from(author.0)).unwrap_or(&0);
        *bytes as f64 / self.committed_bytes.iter().sum::<u64>().max(1) as f64
    }

    /// The part of what `author` brought that took no effect.
    pub(super) fn junk(&self, author: ValidatorIndex) -> f64 {
        let of = |all: &[u64]| all.get(usize::from(author.0)).copied().unwrap_or(0);
        (of(&self.junk_bytes) as f64 / of(&self.committed_bytes).max(1) as f64).min(1.0)
    }
}

impl Latency {
    fn of(seconds: &[Second]) -> Option<Self> {
        let mut samples: Vec<_> = seconds.iter().flat_map(|second| &second.latencies).collect();
        samples.sort_unstable();
        let percentile = |percent: usize| {
            let rank = (samples.len() * percent).div_ceil(100);
            Some(milliseconds(*samples[rank.checked_sub(1)?]))
        };
        Some(Self { p50_ms: percentile(50)?, p99_ms: percentile(99)? })
    }
}

fn mean_ms(stage: Stage, seconds: &[Second]) -> f64 {
    let parts = seconds.iter().map(|second| second.stages[stage as usize]);
    let samples: u32 = parts.clone().map(|(_, samples)| samples).sum();
    milliseconds(parts.map(|(sum, _)| sum).sum::<Duration>() / samples.max(1))
}

fn bytes_by_author(seconds: &[Second], of: fn(&Second) -> &Vec<u64>) -> Vec<u64> {
    let mut sums = Vec::new();
    for second in seconds {
        sums.resize(sums.len().max(of(second).len()), 0);
        sums.iter_mut().zip(of(second)).for_each(|(sum, bytes)| *sum += bytes);
    }
    sums
}

pub(super) fn milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_figure_covers_its_own_span_and_nothing_older() {
        let second = |executed, latencies_ms: std::ops::Range<u64>, bytes: &[u64]| Second {
            executed,
            latencies: latencies_ms.rev().map(Duration::from_millis).collect(),
            committed_bytes: bytes.into(),
            junk_bytes: bytes.iter().map(|bytes| bytes / 30 * 3).collect(),
            ..Second::default()
        };
        let mut seconds = vec![second(9_000, 9_000..9_100, &[9_000]), second(70, 1..101, &[10])];
        seconds.resize(MINUTE_SECONDS, Second::default());
        seconds.push(second(50, 101..201, &[0, 0, 30]));

        let traffic = Traffic::of(&seconds);
        assert_eq!(traffic.transfers_per_s, 10.0);
        assert_eq!(traffic.latency, Some(Latency { p50_ms: 100.0, p99_ms: 198.0 }));
        assert_eq!([0, 1, 2, 3].map(|it| traffic.share(ValidatorIndex(it))), [0.25, 0., 0.75, 0.]);
        assert_eq!([0, 1, 2, 3].map(|it| traffic.junk(ValidatorIndex(it))), [0., 0., 0.1, 0.]);
        assert_eq!(traffic.seconds[2], (0, None));
    }
}
