//! How far the keys' pledges show that ordinary blocks were certified, which dates a loss block (S14).
//!
//! It has a file of its own, because operators give up or delete the mark just before it is needed.
//! A vote waits for a sync of it only when the time leaps. One that is damaged counts as none.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use borsh::BorshDeserialize;
use tidewater_ordering::{Pledge, RecentVotes};
use tidewater_protocol::{Digest, Epoch, NetworkId, Timestamp, codec};

use crate::files::sync_name;

const FILE: &str = "signer.time";
/// The file trails the votes of an epoch by less than this, which a loss block's margin covers.
const STEP: Duration = Duration::from_secs(1);
/// A step of over this is synced. So a power cut takes less than twice this, which the mark makes up for.
const LEAP: Duration = Duration::from_secs(120);

type Record = (NetworkId, Timestamp);

pub(crate) struct TimeFile {
    path: PathBuf,
    record: Option<Record>,
    votes: RecentVotes,
    /// The vote that this process has last written it for.
    written: Option<(NetworkId, Epoch, Timestamp)>,
}

impl TimeFile {
    pub(crate) fn of(folder: &Path) -> Self {
        let path = folder.join(FILE);
        let read = |bytes: Vec<u8>| <(Record, Digest)>::deserialize(&mut &bytes[..]).ok();
        let found = fs::read(&path).ok().and_then(read);
        let record = found.filter(|(it, sum)| *sum == Digest::of(FILE, it)).map(|(it, _)| it);
        Self { path, record, votes: RecentVotes::default(), written: None }
    }

    /// Zero if it knows of no vote.
    pub(crate) fn get(&self, network: NetworkId) -> Timestamp {
        self.record.filter(|(it, _)| *it == network).map(|(_, time)| time).unwrap_or_default()
    }

    /// Takes a pledge that is synced.
    pub(crate) fn note(&mut self, network: NetworkId, epoch: Epoch, pledge: Pledge) {
        let Some(time) = self.votes.time_shown_by(pledge) else { return };
        let before = self.get(network);
        let time = time.max(before);
        self.record = Some((network, time));
        // S16 tells by the smallest step beyond an epoch's root that the keys have voted in it.
        let is_near = |(it, of, at)| (it, of) == (network, epoch) && time.since(at) < STEP;
        if !self.written.is_some_and(is_near) {
            self.written = Some((network, epoch, time));
            self.write(time.since(before) > LEAP);
        }
    }

    /// Takes the time of a vote that only the mark may have kept. One that is far beyond the file's was
    /// never certified.
    pub(crate) fn raise(&mut self, network: NetworkId, time: Timestamp) {
        let known = self.get(network);
        if time > known && (known == Timestamp(0) || time.since(known) < 2 * LEAP) {
            self.record = Some((network, time));
            self.write(true);
        }
    }

    pub(crate) fn write(&self, syncs: bool) {
        let Some(record) = &self.record else { return };
        let bytes = codec::encode(&(record, Digest::of(FILE, record)));
        let file =
            File::options().write(true).create(true).truncate(false).mode(0o600).open(&self.path);
        let write = |file: File| {
            file.write_all_at(&bytes, 0).and_then(|()| {
                if syncs { file.sync_data().and_then(|()| sync_name(&self.path)) } else { Ok(()) }
            })
        };
        if let Err(error) = file.and_then(write) {
            tracing::warn!(file = %self.path.display(), %error, "cannot note the last vote");
        }
    }
}
