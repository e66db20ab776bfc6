//! What a lab run is made of: the faults, the wide-area network and the traffic.
//!
//! The simulator and the benchmark on real processes read the same files through this crate, so a
//! scenario means the same in both. Everything here is a pure function of its input and a seed.
//! Validators are named by their index in genesis, wallets by their index among the funded ones.

mod changes;
mod claims;
mod faults;
mod shapes;
mod spells;
mod trace;
mod wan;
mod who;
mod workload;

use std::path::{Path, PathBuf};

pub use changes::{KEY_CHANGE_INTERVAL_MS, member_number, next_leavers};
pub use claims::{Claim, Claimed};
pub use faults::{Fault, FaultKind, FaultPlan, MarkFate};
pub use shapes::{Banks, Burst, HotSpot, HotWallets, Waves};
pub use trace::Trace;
pub use wan::{Placement, Wan};
pub use who::Who;
pub use workload::{Payment, Payments, Workload};

/// What every funded wallet holds at genesis, in minor units.
pub const OPENING_BALANCE: u64 = 1_000_000_000;

/// So many of the first wallets also open with pesos, which they sell for dollars.
pub const PROVIDERS: u32 = 4;

/// The longest memo that a transfer may carry.
pub const MAX_MEMO_BYTES: u16 = 4096;

/// Why a scenario cannot be run.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file could not be read.
    #[error("cannot read {path}: {source}")]
    Read {
        /// The file.
        path: PathBuf,
        /// What the system said.
        source: std::io::Error,
    },
    /// A file is not the TOML that was expected.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    /// A row of a trace is wrong.
    #[error("line {line} of the trace: {problem}")]
    Trace {
        /// The line, counted from 1.
        line: u64,
        /// What is wrong with it.
        problem: String,
    },
    /// The syntax is right, and the meaning impossible.
    #[error("{0}")]
    Invalid(String),
}

fn read(path: &Path) -> Result<String, Error> {
    std::fs::read_to_string(path).map_err(|source| Error::Read { path: path.into(), source })
}

fn require(holds: bool, problem: impl FnOnce() -> String) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(Error::Invalid(problem())) }
}
