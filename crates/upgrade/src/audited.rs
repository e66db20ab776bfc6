//! Which history counts in a data folder that holds both old files and their conversion.

use tidewater_audit::{DataFolder, Source, SourceError};
use tidewater_protocol::Epoch;

use crate::{Error, OldLog};

/// The conversion, once it reaches the end of the old protocol: the validator may have run on it since.
/// Before that the old files, which must hold all that the conversion knows of.
pub fn history_to_audit(
    mut converted: DataFolder,
    open_old: impl FnOnce() -> Result<OldLog, Error>,
) -> Result<Box<dyn Source>, SourceError> {
    let mut handovers = converted.handovers(Epoch(0))?.into_iter().map(|it| it.statement);
    let end = handovers.find(|it| !it.configuration.is_former()).map(|it| it.last.height);
    let height = converted.height()?;
    if end.is_some_and(|end| end <= height) {
        return Ok(Box::new(converted));
    }
    let (mut old, known) = (open_old()?, end.unwrap_or(height));
    if known > old.executed() && old.final_blocks(known)?.is_none() {
        return Err(Error::Unreached(known).into());
    }
    Ok(Box::new(old))
}
