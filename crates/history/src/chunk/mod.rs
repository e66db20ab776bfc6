//! A chunk: the blocks of one cut, their batches, what became of each transfer, and the ids whose
//! deadlines passed meanwhile. It holds no signature that could differ between validators.

mod index;
mod layout;
mod read;
mod write;

pub use read::Chunk;
pub use write::ChunkWriter;
