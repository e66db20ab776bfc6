//! The latest timestamp among the keys' votes for ordinary blocks, which dates a loss block (S14).
//!
//! It has a file of its own, because operators give up or delete the mark just before it is needed.
//! No vote waits for a sync of it. One that is damaged counts as none.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use borsh::BorshDeserialize;
use tidewater_protocol::{Digest, Epoch, NetworkId, Timestamp, codec};

const FILE: &str = "signer.time";
/// The file trails the votes of an epoch by less than this, which a loss block's margin covers.
const STEP: Duration = Duration::from_secs(1);

type Record = (NetworkId, Timestamp);

pub(crate) struct TimeFile {
    path: PathBuf,
    record: Option<Record>,
    /// The vote that this process has last written it for.
    written: Option<(NetworkId, Epoch, Timestamp)>,
}

impl TimeFile {
    pub(crate) fn of(folder: &Path) -> Self {
        let path = folder.join(FILE);
        let read = |bytes: Vec<u8>| <(Record, Digest)>::deserialize(&mut &bytes[..]).ok();
        let found = fs::read(&path).ok().and_then(read);
        let record = found.filter(|(it, sum)| *sum == Digest::of(FILE, it)).map(|(it, _)| it);
        Self { path, record, written: None }
    }

    /// Zero if it knows of no vote.
    pub(crate) fn get(&self, network: NetworkId) -> Timestamp {
        self.record.filter(|(it, _)| *it == network).map(|(_, time)| time).unwrap_or_default()
    }

    /// Takes a vote for an ordinary block.
    pub(crate) fn note_vote(&mut self, network: NetworkId, epoch: Epoch, time: Timestamp) {
        let time = time.max(self.get(network));
        self.record = Some((network, time));
        let is_near = |(it, of, at)| (it, of) == (network, epoch) && time.since(at) < STEP;
        if !self.written.is_some_and(is_near) {
            self.written = Some((network, epoch, time));
            self.write();
        }
    }

    /// Takes the time of a vote that only the mark may have kept.
    pub(crate) fn raise(&mut self, network: NetworkId, time: Timestamp) {
        if time > self.get(network) {
            self.record = Some((network, time));
            self.write();
        }
    }

    fn write(&self) {
        let Some(record) = &self.record else { return };
        let bytes = codec::encode(&(record, Digest::of(FILE, record)));
        let file =
            File::options().write(true).create(true).truncate(false).mode(0o600).open(&self.path);
        if let Err(error) = file.and_then(|it| it.write_all_at(&bytes, 0)) {
            tracing::warn!(file = %self.path.display(), %error, "cannot note the last vote");
        }
    }
}
