//! Bringing a checkpoint back from the archive, which is not trusted.

use tidewater_history::{
    Archive, Caching, Checkpoint, FileId, Shelf, Table, in_waves, named_checkpoints,
};
use tidewater_protocol::{Committee, CutNumber};
use tidewater_storage::{Error, Store};

/// Copies the newest sound checkpoint that the table names before cut `end`, and gives it.
pub(crate) fn take_from_archive(
    store: &Store,
    table: &Table,
    archive: &Archive,
    newest: &Committee,
    end: CutNumber,
) -> Result<Option<Checkpoint>, Error> {
    let shelf = Shelf::new(store.disk(), store.options().reserve_bytes / 2);
    for named in named_checkpoints(archive, end, |number| table.get(number)) {
        let (_, description) = named?;
        if !description.is_anchored(newest) {
            continue;
        }
        let checkpoint = Checkpoint { description, own_past: None };
        let is_lacking = |file: &&FileId| shelf.pages(**file, Caching::Bypassed).check().is_err();
        let lacking = checkpoint.files().iter().filter(is_lacking);
        let read = |&&file: &&FileId| {
            Ok((file, archive.pages(file, Caching::Bypassed).read(0..file.size_bytes)?))
        };
        let copied = in_waves(lacking, read).try_for_each(|read| {
            let (file, bytes) = read?;
            let mut draft = shelf.draft("archived-state")?;
            draft.append(&bytes).and_then(|()| draft.publish(file))
        });
        match copied {
            Err(error @ Error::Damaged { .. }) => {
                tracing::error!(%error, "passing over a checkpoint in the archive");
            }
            copied => {
                copied?;
                return store
                    .save_checkpoint(checkpoint.height(), &checkpoint)
                    .map(|()| Some(checkpoint));
            }
        }
    }
    Ok(None)
}
