//! Reading a history from its chunks, one after another.

use tidewater_history::{Chunk, Error, FileId, Pages};
use tidewater_protocol::{Batch, BatchDigest, Cut, Height, SealedCut};

use crate::Stretch;

const STRETCH_BLOCKS: usize = 1_024;

/// The chunk that the last stretch came from. It is held whole, which spares a distant store many
/// small reads, and shows that every page is intact.
#[derive(Default)]
pub(crate) struct OpenChunk(Option<Chunk>);

impl OpenChunk {
    /// Blocks of `cut` from `first` on. Each of its `copies` must be intact.
    pub fn stretch(
        &mut self,
        (cut, sealed): (&Cut, Option<SealedCut>),
        first: Height,
        copies: impl FnOnce(FileId) -> Result<Vec<Pages>, Error>,
    ) -> Result<Stretch, Error> {
        let id = FileId::chunk(cut);
        let chunk = match self.0.take().filter(|chunk| chunk.pages().id() == id) {
            Some(chunk) => chunk,
            None => {
                let mut bytes = Vec::new();
                for copy in copies(id)? {
                    bytes.clear();
                    copy.parts()
                        .try_for_each(|part| part.map(|it| bytes.extend_from_slice(&it)))?;
                }
                Chunk::open(Pages::new(id, bytes))?
            }
        };
        let heights = (first.0..=cut.last_height.0).take(STRETCH_BLOCKS);
        let blocks = heights.map(|height| chunk.block(Height(height))).collect::<Result<_, _>>()?;
        self.0 = Some(chunk);
        Ok(Stretch { blocks, sealed, ..Stretch::default() })
    }

    pub fn batch(&self, digest: BatchDigest) -> Result<Option<Batch>, Error> {
        self.0.as_ref().map_or(Ok(None), |chunk| chunk.batch(digest))
    }
}
