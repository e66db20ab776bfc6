//! What the key file and the mark's file have in common.

use std::fs::File;
use std::io;
use std::path::Path;

/// Puts the file's name in front of an error, and keeps its kind.
pub(crate) fn blame(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

/// Makes the name of `path` durable.
pub(crate) fn sync_name(path: &Path) -> io::Result<()> {
    let folder = path.parent().filter(|it| !it.as_os_str().is_empty());
    File::open(folder.unwrap_or(Path::new(".")))?.sync_all()
}
