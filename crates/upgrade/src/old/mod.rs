//! Readers of format 4. None of them changes a byte of what it reads.

mod catalog;
mod folder;
mod index;
mod log;
mod record;
mod segments;
mod votes;

pub use folder::OldFolder;
pub use log::OldLog;
pub(crate) use votes::certified_blocks;
