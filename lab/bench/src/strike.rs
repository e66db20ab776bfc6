//! Faults with their victims and times settled, and the proof that they took effect.
//!
//! Whoever injects faults writes the strikes to one file in the run's folder. Relays and lab
//! validators poll it, do their part, and each count what they did in a file of their own.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewater_scenario::{Fault, FaultKind};

use crate::{Layout, clock, files};

/// How often the file of strikes is read.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(40);

/// One fault as it really struck.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Strike {
    /// Its place in the fault file, by which its effects are counted.
    pub index: usize,
    /// What the file asked for.
    pub fault: Fault,
    /// Whom it hit.
    pub victims: Vec<u16>,
    /// When it began, in microseconds since the Unix epoch.
    pub from_us: u64,
    /// When it ends, if it does.
    pub until_us: Option<u64>,
    /// Whether somebody else causes it, and the lab only takes it into account.
    pub from_outside: bool,
}

impl Strike {
    /// Settles a fault of a run whose load starts at `start_us`.
    pub fn new(index: usize, fault: &Fault, victims: Vec<u16>, start_us: u64) -> Self {
        let from_us = start_us + clock::micros(fault.start());
        let until_us = fault.end().map(|end| start_us + clock::micros(end));
        Self { index, fault: fault.clone(), victims, from_us, until_us, from_outside: false }
    }

    /// What happens.
    pub fn kind(&self) -> FaultKind {
        self.fault.kind
    }

    /// Whether a validator is among the victims.
    pub fn hits(&self, validator: u16) -> bool {
        self.victims.contains(&validator)
    }

    /// Whether it is in force at a moment.
    pub fn is_on(&self, now_us: u64) -> bool {
        self.from_us <= now_us && self.until_us.is_none_or(|until_us| now_us < until_us)
    }

    /// Replaces the strikes of a run.
    pub fn publish(layout: &Layout, strikes: &[Self]) -> Result<()> {
        files::write_json(&layout.folder.join("strikes.json"), &strikes)
    }

    /// The strikes of a run so far: past, present and announced.
    pub fn published(layout: &Layout) -> Result<Vec<Self>> {
        let path = layout.folder.join("strikes.json");
        if path.exists() { files::read_json(&path) } else { Ok(Vec::new()) }
    }
}

/// What each strike really did: counts by name, for each [`Strike::index`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Effects(BTreeMap<usize, BTreeMap<String, u64>>);

impl Effects {
    /// Counts something that a strike did.
    pub fn add(&mut self, strike: usize, name: &str, count: u64) {
        *self.0.entry(strike).or_default().entry(name.into()).or_default() += count;
    }

    /// Adds the counts of another process.
    pub fn merge(&mut self, other: &Self) {
        for (&strike, counts) in &other.0 {
            counts.iter().for_each(|(name, &count)| self.add(strike, name, count));
        }
    }

    /// What one strike did.
    pub fn of(&self, strike: usize) -> BTreeMap<String, u64> {
        self.0.get(&strike).cloned().unwrap_or_default()
    }

    /// Publishes this process's counts so far.
    pub(crate) fn publish(&self, layout: &Layout) -> Result<()> {
        self.publish_as(layout, "faults")
    }

    /// The same, for one of several parts of a process that count.
    pub(crate) fn publish_as(&self, layout: &Layout, part: &str) -> Result<()> {
        fs::create_dir_all(Self::folder(layout))?;
        files::write_json(
            &Self::folder(layout).join(format!("{}-{part}.json", std::process::id())),
            self,
        )
    }

    /// The sum of what all processes on this host have published.
    pub(crate) fn gather(layout: &Layout) -> Result<Self> {
        let mut sum = Self::default();
        for entry in fs::read_dir(Self::folder(layout)).into_iter().flatten() {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "json") {
                sum.merge(&files::read_json(&path)?);
            }
        }
        Ok(sum)
    }

    fn folder(layout: &Layout) -> PathBuf {
        layout.folder.join("effects")
    }
}
