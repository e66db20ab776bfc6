//! The latest timestamp that the keys have voted for. A loss block must be dated beyond it (S14).
//!
//! It has a file of its own, because operators give up or delete the mark just before it is needed.
//! No vote waits for a sync of it, and it has no checksum: it counts only as one of f+1 claims.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidewater_protocol::{NetworkId, Timestamp, codec};

/// The file trails the votes by less than this, which a loss block's margin covers.
const STEP: Duration = Duration::from_secs(1);

pub(crate) struct TimeFile {
    path: PathBuf,
    stored: Option<(NetworkId, Timestamp)>,
}

impl TimeFile {
    pub(crate) fn of(folder: &Path) -> Self {
        let path = folder.join("signer.time");
        Self { stored: fs::read(&path).ok().and_then(|it| codec::decode(&it).ok()), path }
    }

    pub(crate) fn get(&self, network: NetworkId) -> Option<Timestamp> {
        self.stored.filter(|(stored, _)| *stored == network).map(|(_, time)| time)
    }

    pub(crate) fn note(&mut self, network: NetworkId, time: Timestamp) {
        if time.since(self.get(network).unwrap_or_default()) >= STEP {
            self.note_exactly(network, time);
        }
    }

    pub(crate) fn note_exactly(&mut self, network: NetworkId, time: Timestamp) {
        if Some(time) <= self.get(network) {
            return;
        }
        self.stored = Some((network, time));
        let file =
            File::options().write(true).create(true).truncate(false).mode(0o600).open(&self.path);
        if let Err(error) = file.and_then(|it| it.write_all_at(&codec::encode(&(network, time)), 0))
        {
            tracing::warn!(file = %self.path.display(), %error, "cannot note the time of the last vote");
        }
    }
}
