//! The full ids of the transfers that the command has handled, in a file beside genesis.
//!
//! By these it knows that a bare id is this network's. The file may be lost, or never be written:
//! such an id is then only not called expired.

use std::fs::{File, OpenOptions};
use std::io::{BufRead, BufReader, Write};
use std::path::Path;

use tidewater_client::FullId;
use tidewater_protocol::Transfer;

const FILE: &str = "sent-ids";

pub fn note(genesis: &Path, transfer: &Transfer) {
    let line = format!("{}\n", FullId::from(transfer));
    let file = OpenOptions::new().append(true).create(true).open(genesis.with_file_name(FILE));
    let _ = file.and_then(|mut file| file.write_all(line.as_bytes()));
}

/// The same id, with its network if that is given or noted.
pub fn complete(genesis: &Path, given: FullId) -> FullId {
    let noted = || {
        let lines = BufReader::new(File::open(genesis.with_file_name(FILE)).ok()?).lines();
        let ids = lines.map_while(Result::ok).filter_map(|line| line.parse().ok());
        ids.into_iter().find(|it: &FullId| it.id == given.id)?.network
    };
    FullId { network: given.network.or_else(noted), ..given }
}
