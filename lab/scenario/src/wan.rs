//! Wide-area network files: where the validators are, and how far apart.

use std::path::Path;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Error, read, require};

/// Regions and the round trips between them, as in `networks/kelpline-wan.toml`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wan {
    regions: Vec<String>,
    validators: Vec<usize>,
    round_trip_ms: Vec<Vec<f64>>,
}

/// A committee laid out over the regions of a [`Wan`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    wan: Wan,
    region_of: Vec<usize>,
}

impl Wan {
    /// Reads a network file.
    pub fn load(path: &Path) -> Result<Self, Error> {
        read(path)?.parse()
    }

    /// One region, with no delay at all.
    pub fn local() -> Self {
        Self { regions: vec!["local".into()], validators: vec![1], round_trip_ms: vec![vec![0.0]] }
    }

    /// Numbers a committee in region order. Each region gets its share of the seats, and those
    /// left over by rounding go to the largest remainders.
    pub fn place(&self, validators: usize) -> Placement {
        let total: usize = self.validators.iter().sum();
        let shares: Vec<usize> = self.validators.iter().map(|count| count * validators).collect();
        let mut seats: Vec<usize> = shares.iter().map(|share| share / total).collect();
        let mut by_remainder: Vec<usize> = (0..seats.len()).collect();
        by_remainder.sort_by_key(|&region| std::cmp::Reverse(shares[region] % total));
        let left_over = validators - seats.iter().sum::<usize>();
        for &region in &by_remainder[..left_over] {
            seats[region] += 1;
        }
        let region_of = (0..).zip(seats).flat_map(|(region, n)| std::iter::repeat_n(region, n));
        Placement { wan: self.clone(), region_of: region_of.collect() }
    }
}

impl FromStr for Wan {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let wan: Self = toml::from_str(text)?;
        let regions = wan.regions.len();
        let counted = wan.validators.len() == regions && wan.validators.iter().any(|&n| n > 0);
        require(counted, || "`validators` needs one count for each region, not all zero".into())?;
        let is_row = |row: &Vec<f64>| {
            row.len() == regions && row.iter().all(|time| (0.0..=60_000.0).contains(time))
        };
        require(
            wan.round_trip_ms.len() == regions && wan.round_trip_ms.iter().all(is_row),
            || "`round_trip_ms` needs a time from 0 to 60,000 for each pair of regions".into(),
        )?;
        Ok(wan)
    }
}

impl Placement {
    /// The size of the committee.
    pub fn validators(&self) -> usize {
        self.region_of.len()
    }

    /// The names of the regions.
    pub fn regions(&self) -> &[String] {
        &self.wan.regions
    }

    /// Where a validator and its clients are, as an index into [`Self::regions`].
    pub fn region(&self, validator: u16) -> usize {
        self.region_of[usize::from(validator)]
    }

    /// Half the round trip between the regions of two validators.
    pub fn one_way(&self, from: u16, to: u16) -> Duration {
        let round_trip_ms = self.wan.round_trip_ms[self.region(from)][self.region(to)];
        Duration::from_micros((round_trip_ms * 500.0) as u64)
    }

    /// The whole committee as a client of `home` would list it: `home`, then the nearest first.
    pub fn nearest_first(&self, home: u16) -> Vec<u16> {
        let size = self.validators();
        // Starting at `home` spreads the second choices of a region's clients over the region.
        let mut all: Vec<u16> =
            (0..size).map(|n| ((usize::from(home) + n) % size) as u16).collect();
        all[1..].sort_by_key(|&other| self.one_way(home, other));
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kelpline() -> Wan {
        include_str!("../../../networks/kelpline-wan.toml").parse().unwrap()
    }

    #[test]
    fn any_committee_keeps_the_proportions() {
        let seats = |validators| {
            let placement = kelpline().place(validators);
            let seats_in = |region| placement.region_of.iter().filter(|&&r| r == region).count();
            (0..8).map(seats_in).collect::<Vec<_>>()
        };
        assert_eq!(seats(100), [20, 8, 6, 20, 12, 14, 14, 6]);
        assert_eq!(seats(16), [3, 2, 1, 3, 2, 2, 2, 1]);
        assert_eq!(seats(4), [1, 0, 0, 1, 0, 1, 1, 0]);
    }

    #[test]
    fn a_client_prefers_home_and_then_its_region() {
        let placement = kelpline().place(100);
        assert_eq!(placement.one_way(0, 20), Duration::from_millis(28));
        assert_eq!(placement.nearest_first(26)[..9], [26, 27, 20, 21, 22, 23, 24, 25, 0]);
    }

    #[test]
    fn a_ragged_table_is_an_error() {
        let text = "regions = ['a', 'b']\nvalidators = [1, 1]\nround_trip_ms = [[1, 2], [2]]";
        assert!(text.parse::<Wan>().is_err());
    }
}
