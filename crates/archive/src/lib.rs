//! The object stores that history is archived in: a folder, or anything that speaks S3.
//!
//! `tidewater-history` decides what is stored and checks what comes back. This crate only carries
//! bytes, and makes sure that a store which is out of reach costs its callers little time: a
//! client's read gives up within seconds, and for a while after that the next ones fail at once.

mod bucket;
mod caller;
mod config;
mod folder;
mod key_file;
mod parts;
mod patience;
mod silence;

pub use config::{ArchiveConfig, ConfigError};
pub use folder::MARKER;
pub use patience::Patience;

/// An object is sent in parts of this size, so that a slow link only makes a put slow. S3 allows
/// 10,000 parts, and none but the last under 5 MiB.
pub const PART_BYTES: usize = 8 << 20;

/// How many files a validator copies or checks at once. Each is written and later read, so one
/// connection of 100 MB/s moves only 45 MB/s.
pub const PARALLEL_FILES: usize = 6;
