//! The full ids of the latest transfers that were handled here, in a file beside the handovers.
//!
//! By these a later process knows that a bare id is this network's. The file may be lost, or never be
//! written: such an id is then only not called expired.

use std::fs::{self, File, OpenOptions};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use tidewater_protocol::Transfer;

use crate::FullId;

/// The first takes the place of the second when it is full.
const FILES: [&str; 2] = ["sent-ids", "sent-ids.old"];
/// Room for 100,000 ids.
const FULL_BYTES: u64 = 10_000_000;

/// Notes a transfer in the folder of the file `beside`, if that can be written.
pub fn note(beside: &Path, transfer: &Transfer) {
    note_all(beside, &[transfer.into()]);
}

pub(crate) fn note_all(beside: &Path, ids: &[FullId]) {
    if !ids.is_empty() {
        let _ = append(beside, ids);
    }
}

fn append(beside: &Path, ids: &[FullId]) -> io::Result<()> {
    let [new, old] = FILES.map(|name| beside.with_file_name(name));
    new.parent().map_or(Ok(()), fs::create_dir_all)?;
    // Whoever has an id can read its transfer.
    let mut file = OpenOptions::new().append(true).create(true).mode(0o600).open(&new)?;
    file.write_all(String::from_iter(ids.iter().map(|id| format!("{id}\n"))).as_bytes())?;
    if file.metadata()?.len() > FULL_BYTES { fs::rename(new, old) } else { Ok(()) }
}

/// The same id, with its network if that is given or noted.
pub fn complete(beside: &Path, given: FullId) -> FullId {
    let noted = || {
        let files = FILES.iter().filter_map(|name| File::open(beside.with_file_name(name)).ok());
        let lines = files.flat_map(|file| BufReader::new(file).lines().map_while(Result::ok));
        let bare = given.id.to_string();
        lines.filter(|it| it.starts_with(&bare)).find_map(|it| it.parse::<FullId>().ok()?.network)
    };
    FullId { network: given.network.or_else(noted), ..given }
}
