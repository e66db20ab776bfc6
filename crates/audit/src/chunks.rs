//! Reading a history from its chunks, one after another.

use std::thread::{self, JoinHandle};

use rayon::prelude::*;
use tidewater_history::{Chunk, Error, FileId, Pages};
use tidewater_protocol::{Batch, BatchDigest, Cut, Height, SealedCut};

use crate::Stretch;

const STRETCH_BLOCKS: usize = 1_024;

/// The chunk that the last stretch came from. It is held whole, which spares a distant store many
/// small reads, and shows that every page is intact. The next is read meanwhile.
#[derive(Default)]
pub(crate) struct OpenChunk {
    chunk: Option<Chunk>,
    next: Option<(FileId, JoinHandle<Result<Chunk, Error>>)>,
}

/// The clone has none open.
impl Clone for OpenChunk {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl OpenChunk {
    /// Blocks of `cut` from `first` on. Each of its `copies` must be intact.
    pub fn stretch(
        &mut self,
        (cut, sealed): (&Cut, Option<SealedCut>),
        (first, next_cut): (Height, Option<Cut>),
        copies: impl Fn(FileId) -> Result<Vec<Pages>, Error>,
    ) -> Result<Stretch, Error> {
        let id = FileId::chunk(cut);
        let chunk = match self.chunk.take().filter(|chunk| chunk.pages().id() == id) {
            Some(chunk) => chunk,
            None => {
                let early = self.next.take().filter(|next| next.0 == id);
                let early = early.and_then(|(_, thread)| thread.join().ok()?.ok());
                let chunk = early.map_or_else(|| read_whole(copies(id)?), Ok)?;
                self.next = next_cut.as_ref().map(FileId::chunk).map(|id| {
                    let copies = copies(id);
                    (id, thread::spawn(move || read_whole(copies?)))
                });
                chunk
            }
        };
        let heights = (first.0..=cut.last_height.0).take(STRETCH_BLOCKS);
        let blocks = heights.map(|height| chunk.block(Height(height))).collect::<Result<_, _>>()?;
        self.chunk = Some(chunk);
        Ok(Stretch { blocks, sealed, ..Stretch::default() })
    }

    /// The first few of these. Decoding a batch hashes it, so all cores share that.
    pub fn batches(&self, digests: &[BatchDigest]) -> Result<Vec<Batch>, Error> {
        let Some(chunk) = &self.chunk else { return Ok(Vec::new()) };
        let wanted = digests.par_iter().take(4 * rayon::current_num_threads());
        let mut read = wanted.map(|&it| chunk.batch(it)).collect::<Vec<_>>().into_iter();
        let Some(first) = read.next().transpose()?.flatten() else { return Ok(Vec::new()) };
        Ok([first].into_iter().chain(read.map_while(|it| it.ok()?)).collect())
    }
}

fn read_whole(mut copies: Vec<Pages>) -> Result<Chunk, Error> {
    let last = copies.pop().expect("a source names a copy");
    copies.iter().try_for_each(Pages::check)?;
    Chunk::open(last.in_memory()?)
}
