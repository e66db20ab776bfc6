//! Ready-made networks, wallets, proofs, ports and servers for tests and for the simulator.
//!
//! A [`TestNetwork`] signs either with real keys or with [`stand_in`]s that
//! cost next to nothing. The shipped binary does not depend on this crate.

mod chosen_key;
mod claimants;
mod expected_failure;
mod false_lengths;
mod governance;
mod handovers;
mod network;
mod orders;
mod ports;
mod s3;
pub mod stand_in;
mod treasurers;

pub use claimants::Claimants;
pub use expected_failure::{expect_failure, expect_failure_async};
pub use false_lengths::largest_buffer_for_a_false_length;
pub use network::{OPENING_BALANCE, START, START_UPTIME, TestNetwork, wallet_key};
pub use ports::claim_ports;
pub use s3::S3Server;
pub use treasurers::{Outlook, Treasurers};
