//! A file survives a power cut only if its name does, and the name of each folder above it.

use std::fs::File;
use std::io;
use std::path::Path;

/// Syncs the folder of a new file, such as a key, and the folders above, which may be new too.
pub fn sync_name(file: &Path) -> io::Result<()> {
    let file = std::path::absolute(file)?;
    let folder = file.parent().unwrap_or(&file).canonicalize()?;
    File::open(&folder)?.sync_all()?;
    // One that we may not even read is not ours, and is not new.
    for above in folder.ancestors().skip(1).map_while(|above| File::open(above).ok()) {
        above.sync_all().or_else(|error| match error.kind() {
            io::ErrorKind::InvalidInput | io::ErrorKind::ReadOnlyFilesystem => Ok(()),
            _ => Err(error),
        })?;
    }
    Ok(())
}
