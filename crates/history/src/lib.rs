//! History that is the same on every validator.
//!
//! The log is cut into [`Chunk`]s, and the [`Table`] of cuts finds them. Both are kept in files
//! that never change and are named by their hash, on the local [`Shelf`] or in an archive.
//! [`History`] reads from whichever has an intact copy. Nothing here starts a thread or reads a
//! clock.
//!
//! What it guarantees:
//!
//! - A file's bytes follow from the log alone, so any peer can supply them.
//! - A read returns the right bytes or an error, from any source. Each 4 kB is checked by itself.
//! - Memory does not grow with history, and the cost of a look-up grows with its logarithm.
//!
//! `docs/spec/ledger.md` describes the formats.

mod archive;
mod at_once;
mod checkpoint;
mod chunk;
mod file_id;
mod history;
mod movements;
mod page_hashes;
mod pages;
mod peers;
pub mod pieces;
mod read_ahead;
mod record;
mod run;
mod shelf;
mod sorting;
mod sums;
mod table;

pub use archive::{
    Archive, Archiver, GROUP_CUTS, Inventory, Item, Items, Lack, Signposts, Standing, Work,
    named_checkpoints,
};
pub use at_once::{at_once, in_waves};
pub use checkpoint::{Checkpoint, Description, Files, Manifest, Offer, Root};
pub use chunk::{Chunk, ChunkWriter};
pub use file_id::{FileId, FileKind};
pub use history::{History, Place, Replay};
pub use movements::Movements;
pub use pages::{Excerpt, PAGE_BYTES, PageWriter, Pages, Source};
pub use peers::{Part, Peers};
pub use record::{BatchRecord, BlockRecord, EncodedLines};
pub use run::Run;
pub use shelf::{Draft, Shelf};
pub use sums::Sums;
pub use table::{Table, Tail};
pub use tidewater_storage::Error;
pub use tidewater_storage::disk::Caching;
