//! The checkpoints that an archive keeps, from which an audit or a part of one can start.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::BorshDeserialize;
use tidewater_history::{Archive, Caching, Error, FileId, Manifest, Root};
use tidewater_ledger::{Layout, Ledger, Malformed};
use tidewater_protocol::{Block, Cut, CutNumber};

use crate::SourceError;

/// Slices of rows can be alike, but all files together are never so many times the different ones.
const MOST_REPEATS: u64 = 16;

/// A checkpoint in an archive.
#[derive(Clone)]
pub struct Kept {
    /// The cut that names it. That is not verified yet.
    pub cut: Cut,
    archive: Arc<Archive>,
}

impl Kept {
    /// Those of `archive` whose cuts are known, oldest first.
    pub(crate) fn all(
        archive: &Arc<Archive>,
        cut: impl Fn(CutNumber) -> Result<Option<Cut>, Error>,
    ) -> Result<Vec<Self>, SourceError> {
        let mut all = Vec::new();
        for listed in archive.checkpoints()? {
            all.extend(cut(listed?.0)?.map(|cut| Self { cut, archive: archive.clone() }));
        }
        all.reverse();
        Ok(all)
    }

    /// The size of its files, which is about what it takes in memory.
    pub fn size_bytes(&self) -> Result<u64, SourceError> {
        Ok(self.manifest()?.files.iter().map(|it| it.size_bytes).fold(0, u64::saturating_add))
    }

    /// Its ledger, and the blocks whose batches may still be in force.
    pub(crate) fn load(&self) -> Result<(Ledger, Vec<Arc<Block>>), SourceError> {
        let read = |&file: &FileId| {
            Ok::<_, SourceError>(self.archive.pages(file, Caching::Bypassed).contents()?)
        };
        let root = read(self.manifest()?.files.last().ok_or(Malformed)?)?;
        let (files, mut recent) = (Root::deserialize(&mut &*root)?.files, Vec::new());
        let head = files.ledger.head();
        if (head.height, head.block) != (self.cut.last_height, self.cut.last_block) {
            return Err("the checkpoint is not of its cut's last block".into());
        }
        let blocks = files.blocks.iter().map(|(_, file)| file);
        for file in backing(&files.ledger, blocks)? {
            // The hashes that lead to any page lie at the end, so this shows that the size is true.
            self.archive.pages(file, Caching::Bypassed).read(0..1)?;
        }
        for (_, file) in &files.blocks {
            recent.extend(Vec::<Arc<Block>>::deserialize(&mut &*read(file)?)?);
        }
        Ok((Ledger::load(&files.ledger, read)?, recent))
    }

    fn manifest(&self) -> Result<Manifest, SourceError> {
        let manifest = self.archive.checkpoint(self.cut.number)?.manifest;
        let is_named = manifest.offer().manifest == self.cut.checkpoint;
        Ok(is_named
            .then_some(manifest)
            .ok_or("the checkpoint is not the one that its cut names")?)
    }
}

/// The different files of a checkpoint, if they are large enough for all that it would load. A quorum
/// may have sealed a layout that names billions of rows, or one file a million times.
fn backing<'a>(
    layout: &'a Layout<FileId>,
    blocks: impl Iterator<Item = &'a FileId>,
) -> Result<BTreeSet<FileId>, Malformed> {
    let named = Vec::from_iter(layout.files().chain(blocks).copied());
    let different = BTreeSet::from_iter(named.iter().copied());
    let add = |sum: u64, file: &FileId| sum.saturating_add(file.size_bytes);
    let needed_bytes = layout.least_bytes().max(named.iter().fold(0, add) / MOST_REPEATS);
    (needed_bytes <= different.iter().fold(0, add)).then_some(different).ok_or(Malformed)
}

#[cfg(test)]
mod tests {
    use tidewater_history::{FileKind, PageWriter};
    use tidewater_ledger::{Progress, Writing};
    use tidewater_protocol::codec;
    use tidewater_testkit::TestNetwork;

    use super::*;

    fn true_layout() -> Layout<FileId> {
        let network = TestNetwork::new(4);
        let mut ledger = Ledger::new(&network.committee, &network.opening_balances);
        let mut writing = Writing::new(&ledger.pin(), None);
        loop {
            match writing.step(&ledger) {
                Progress::Advanced => {}
                Progress::File(bytes) => {
                    writing.name_file(PageWriter::whole(FileKind::State, CutNumber(0), bytes).0)
                }
                Progress::Done => return writing.layout().clone(),
            }
        }
    }

    #[test]
    fn a_layout_may_name_no_more_rows_than_its_files_can_hold_nor_one_file_again_and_again() {
        let layout = true_layout();
        assert!(backing(&layout, [].iter()).is_ok());
        assert!(backing(&layout, (0..1_000).flat_map(|_| layout.files())).is_err());

        let bytes = codec::encode(&layout);
        let with_billions =
            |at| codec::decode(&[&bytes[..at], &[0xf0], &bytes[at + 1..]].concat()).ok();
        let forged = (0..bytes.len()).filter_map(with_billions);
        let huge = Vec::from_iter(forged.filter(|it: &Layout<_>| it.least_bytes() > 1 << 32));
        assert_eq!(huge.len(), 2, "of accounts, and of their settings");
        assert!(huge.iter().all(|it| backing(it, [].iter()).is_err()));
    }
}
