//! The object stores that history is archived in: a folder, or anything that speaks S3.
//!
//! `tidewater-history` decides what is stored and checks what comes back. This crate only carries
//! bytes, and makes sure that a store which is out of reach costs its callers little time: a
//! client's read gives up within seconds, and for a while after that the next ones fail at once.

mod bucket;
mod caller;
mod config;
mod folder;

use std::io::{self, Read};

use bytes::Bytes;
use tidewater_storage::disk::Buffer;

pub use config::{ArchiveConfig, ConfigError};
pub use folder::MARKER;

/// An object is sent in parts of this size, so that a slow link only makes a put slow. S3 allows
/// 10,000 parts, and none but the last under 5 MiB.
pub const PART_BYTES: usize = 8 << 20;

const SMALL_OBJECT_BYTES: u64 = 256 << 10;

/// How many files a validator copies or checks at once. Each is written and later read, so one
/// connection of 100 MB/s moves only 45 MB/s.
pub const PARALLEL_FILES: usize = 6;

/// The next part of `source`, which is short only at its end.
fn read_part(source: &mut dyn Read) -> io::Result<Bytes> {
    // Most objects are small, and should not keep a whole part's memory in use.
    let mut start = Vec::new();
    if source.take(SMALL_OBJECT_BYTES).read_to_end(&mut start)? < SMALL_OBJECT_BYTES as usize {
        return Ok(start.into());
    }
    let (mut part, mut filled) = (Buffer::unfilled(PART_BYTES), start.len());
    part[..filled].copy_from_slice(&start);
    while filled < part.len() {
        match source.read(&mut part[filled..]) {
            Ok(0) => part.truncate(filled),
            Ok(count) => filled += count,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(part.into())
}
