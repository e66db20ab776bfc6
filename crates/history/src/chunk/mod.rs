//! A chunk: the blocks of one cut, their batches, what became of each transfer, the ids whose
//! deadlines passed meanwhile, and what the books gained. It holds no signature that could differ between validators.

mod books;
mod index;
mod layout;
mod read;
mod write;

pub use read::Chunk;
pub use write::ChunkWriter;
