//! The object store that old segments move to: a folder, or anything that speaks S3.
//!
//! Storage decides what moves and checks what comes back. This crate only carries bytes, and
//! makes sure that a store which is out of reach costs its callers little time: a read gives up
//! within seconds, and for a while after that the next ones fail at once.

mod config;

pub use config::{ArchiveConfig, ConfigError};

/// How many segments a validator moves at once. Each is written and then read back, so one
/// connection of 100 MB/s moves only 45 MB/s, and the target load makes 83 MB/s.
pub const PARALLEL_SEGMENTS: usize = 6;
