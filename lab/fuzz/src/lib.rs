//! Feeds hostile bytes to everything that faces a peer, a client or a disk.
//!
//! Each [`Target`] takes any bytes at all, and panics if the code under test panics or gives a
//! wrong answer. `cargo test` runs a fixed number of seeded [`mutate`]d examples through each;
//! `scripts/campaigns/fuzz` runs one under libFuzzer, guided by coverage, for as long as you like.

mod cluster;
mod mutation;
mod running;
mod targets;

pub use mutation::mutate;
pub use targets::{TARGETS, Target};
