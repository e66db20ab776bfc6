//! Runs real validator processes under load and faults, and reports what held.
//!
//! A run is five steps, which meet only in the files of the run's folder:
//!
//! 1. [`prepare`] writes a network: the same one on every host, from a seed and the addresses.
//! 2. [`start`] starts a shard's validators.
//! 3. [`load()`] sends a shard's transfers through the SDK, injects faults, and keeps the record.
//! 4. [`check()`] reads logs back, has the checker judge them, and leaves a small [`Summary`].
//! 5. The merged summaries make the [`Report`].
//!
//! [`bench()`] is all five on one machine, with a single shard. Linux only: processes are measured
//! through `/proc`.

mod aged;
mod bench;
mod check;
pub mod clock;
mod consequences;
mod extras;
pub mod files;
mod inject;
mod keys;
mod latencies;
mod layout;
mod leaders;
mod load;
mod members;
mod meter;
mod network;
mod old_reads;
mod operators;
pub mod plot;
pub mod process;
mod read_flood;
pub mod relay;
mod report;
mod strike;
mod summary;
pub mod throttle;
mod treasurers;
mod turns;
mod usage;
pub mod validator;

pub use bench::{Bench, bench};
pub use check::check;
pub use extras::Extra;
pub use inject::{needs_hooks, needs_relays};
pub use layout::{Instance, Layout, Shard, Site};
pub use load::{Load, load};
pub use network::{await_ready, next_leaders, prepare, start};
pub use old_reads::read_old;
pub use report::{Bank, Costs, FaultReport, Quantiles, Report, Second};
pub use strike::Strike;
pub use summary::Summary;
