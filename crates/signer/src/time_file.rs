//! The keys' [`Trail`], which tells a loss block what the lost blocks can have answered (S14, S15).
//!
//! It has a file of its own, because operators give up or delete the mark just before it is needed.
//! No vote waits for a sync of it. One that is damaged counts as none.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use borsh::BorshDeserialize;
use tidewater_ordering::{Ballot, Pledge, Trail};
use tidewater_protocol::{Digest, Epoch, NetworkId, Timestamp, codec};

const FILE: &str = "signer.time";
/// The file trails the votes of an epoch by less than this, which a loss block's margin covers.
const STEP: Duration = Duration::from_secs(1);

type Record = (NetworkId, Trail);

pub(crate) struct TimeFile {
    path: PathBuf,
    record: Option<Record>,
    ballot: Ballot,
    /// The vote that this process has last written it for.
    written: Option<(NetworkId, Epoch, Timestamp)>,
}

impl TimeFile {
    pub(crate) fn of(folder: &Path) -> Self {
        let path = folder.join(FILE);
        let read = |bytes: Vec<u8>| <(Record, Digest)>::deserialize(&mut &bytes[..]).ok();
        let found = fs::read(&path).ok().and_then(read);
        let record = found.filter(|(it, sum)| *sum == Digest::of(FILE, it)).map(|(it, _)| it);
        Self { path, record, ballot: Ballot::default(), written: None }
    }

    pub(crate) fn get(&self, network: NetworkId) -> Trail {
        let own = self.record.as_ref().filter(|(it, _)| *it == network);
        own.map(|(_, trail)| trail.clone()).unwrap_or_default()
    }

    fn trail_in(&mut self, network: NetworkId) -> (&mut Trail, &mut Ballot) {
        if self.record.take_if(|(it, _)| *it != network).is_some() {
            self.drop_ballot();
        }
        (&mut self.record.get_or_insert_with(|| (network, Trail::default())).1, &mut self.ballot)
    }

    /// After a loss, its round may come again with other blocks.
    pub(crate) fn drop_ballot(&mut self) {
        self.ballot = Ballot::default();
    }

    /// Takes a vote for an ordinary block.
    pub(crate) fn note_vote(&mut self, network: NetworkId, epoch: Epoch, vote: Pledge) {
        let (trail, ballot) = self.trail_in(network);
        trail.note(ballot, epoch, vote);
        let time = trail.voted_until;
        let is_near = |(it, of, at)| (it, of) == (network, epoch) && time.since(at) < STEP;
        if !self.written.is_some_and(is_near) {
            self.written = Some((network, epoch, time));
            self.write();
        }
    }

    pub(crate) fn note_commit_vote(&mut self, network: NetworkId, epoch: Epoch, vote: Pledge) {
        if let Some((_, trail)) = self.record.as_mut().filter(|(it, _)| *it == network)
            && trail.note(&mut self.ballot, epoch, vote)
        {
            self.write();
        }
    }

    /// Takes the time of a vote that only the mark may have kept.
    pub(crate) fn raise(&mut self, network: NetworkId, time: Timestamp) {
        if time > self.get(network).voted_until {
            self.trail_in(network).0.voted_until = time;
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
