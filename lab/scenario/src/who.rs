//! Which validators a fault strikes.

use std::fmt;
use std::str::FromStr;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::{Error, require};

/// The victims of a fault, as a file names them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Written", into = "Written")]
pub enum Who {
    /// `"next-leaders:33"`: those who would lead next, at the moment when the fault begins.
    NextLeaders(usize),
    /// `"random:33"`: drawn from the run's seed. Every fault of a run draws from the same shuffle,
    /// so overlapping faults strike the same validators and stay within the tolerated third.
    Random(usize),
    /// `"others:3"`: drawn from the other end of that shuffle, so they are those whom `random` spares.
    Others(usize),
    /// `"all"`: the whole committee, whatever its size.
    All,
    /// `[0, 4, 7]`: these.
    Listed(Vec<u16>),
}

impl Who {
    /// The victims, in ascending order.
    ///
    /// `next_leaders` is the order in which validators would lead from now on. It may repeat
    /// itself or stop short: then those who follow its last entry by index make up the number.
    pub fn resolve(&self, validators: usize, seed: u64, next_leaders: &[u16]) -> Vec<u16> {
        let everyone = (0..validators).map(|index| index as u16);
        let (candidates, count): (Vec<u16>, usize) = match self {
            Self::All => (everyone.collect(), validators),
            Self::Listed(listed) => (listed.clone(), listed.len()),
            Self::Random(count) | Self::Others(count) => {
                let mut shuffled: Vec<u16> = everyone.collect();
                shuffled.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
                if matches!(self, Self::Others(_)) {
                    shuffled.reverse();
                }
                (shuffled, *count)
            }
            Self::NextLeaders(count) => {
                let after = next_leaders.last().map_or(0, |&last| usize::from(last) + 1);
                let rest = everyone.cycle().skip(after).take(validators);
                (next_leaders.iter().copied().chain(rest).collect(), *count)
            }
        };
        let mut victims = std::collections::BTreeSet::new();
        for candidate in candidates {
            if victims.len() < count {
                victims.insert(candidate);
            }
        }
        victims.into_iter().collect()
    }

    pub(crate) fn check(&self, validators: usize) -> Result<(), Error> {
        let fits = match self {
            Self::All => true,
            Self::NextLeaders(count) | Self::Random(count) | Self::Others(count) => {
                (1..=validators).contains(count)
            }
            Self::Listed(listed) => {
                !listed.is_empty() && listed.iter().all(|&index| usize::from(index) < validators)
            }
        };
        require(fits, || format!("who = {self} does not fit a committee of {validators}"))
    }
}

impl fmt::Display for Who {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NextLeaders(count) => write!(out, "next-leaders:{count}"),
            Self::Random(count) => write!(out, "random:{count}"),
            Self::Others(count) => write!(out, "others:{count}"),
            Self::All => write!(out, "all"),
            Self::Listed(listed) => write!(out, "{listed:?}"),
        }
    }
}

impl FromStr for Who {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        match text.split_once(':').map(|(rule, count)| (rule, count.parse())) {
            Some(("next-leaders", Ok(count))) => Ok(Self::NextLeaders(count)),
            Some(("random", Ok(count))) => Ok(Self::Random(count)),
            Some(("others", Ok(count))) => Ok(Self::Others(count)),
            None if text == "all" => Ok(Self::All),
            _ => Err(Error::Invalid(format!(
                "who = {text:?}: write \"next-leaders:N\", \"random:N\", \"others:N\", \"all\" or a list of indices"
            ))),
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Written {
    Rule(String),
    List(Vec<u16>),
}

impl TryFrom<Written> for Who {
    type Error = Error;

    fn try_from(written: Written) -> Result<Self, Error> {
        match written {
            Written::Rule(rule) => rule.parse(),
            Written::List(listed) => Ok(Self::Listed(listed)),
        }
    }
}

impl From<Who> for Written {
    fn from(who: Who) -> Self {
        match who {
            Who::Listed(listed) => Self::List(listed),
            rule => Self::Rule(rule.to_string()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn next_leaders_are_distinct_and_made_up_to_the_number() {
        assert_eq!(Who::NextLeaders(2).resolve(7, 0, &[5, 5, 1, 3]), [1, 5]);
        assert_eq!(Who::NextLeaders(3).resolve(7, 0, &[6]), [0, 1, 6]);
    }

    #[test]
    fn the_others_depend_on_the_seed_and_are_never_among_the_random() {
        let draw = |who: &str, seed| who.parse::<Who>().unwrap().resolve(31, seed, &[]);
        assert_ne!(draw("others:3", 1), draw("others:3", 2));
        for seed in 0..20 {
            let mut all = [draw("random:10", seed), draw("others:21", seed)].concat();
            all.sort_unstable();
            assert_eq!(all, Vec::from_iter(0..31));
        }
    }

    #[test]
    fn random_victims_depend_on_the_seed_and_nest() {
        let draw = |count, seed| Who::Random(count).resolve(100, seed, &[]);
        assert_eq!(draw(33, 1).len(), 33);
        assert_ne!(draw(33, 1), draw(33, 2));
        assert!(draw(10, 1).iter().all(|victim| draw(33, 1).contains(victim)));
    }
}
