//! A signer's mark in each network, and when it must be on the disk (S7, S8).

use std::io;
use std::path::Path;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ordering::{Anchor, Mark};
use tidewater_protocol::{NetworkId, Timestamp};

use crate::Keys;
use crate::files::MARK_FILE;
use crate::mark_file::MarkFile;

/// Keys serve a second network only if one is founded again.
const MAX_NETWORKS: usize = 8;
/// For how long `accept-loss` vouches for a local mark. An image from that time is harmless later.
const ACCEPTANCE_LIFETIME: Duration = Duration::from_secs(3600);

/// The default is what a missing file says.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Record {
    /// The most recently used first.
    marks: Vec<(NetworkId, Mark)>,
    /// Whether the keys have signed in no other network.
    lists_all: bool,
    /// When the operator accepted a loss, if no validator has started since.
    accepted_at: Option<Timestamp>,
}

impl Record {
    fn lost(&self, loss: u64) -> Self {
        let marks = self.marks.iter().map(|(network, mark)| (*network, mark.lost(loss))).collect();
        Self { marks, ..Self::default() }
    }
}

/// The marks of one validator's keys.
pub struct Marks {
    file: MarkFile,
    synced: Record,
    newest: Record,
    /// Names every loss that this process finds. What was signed during an earlier one is unknown.
    loss: u64,
    is_local: bool,
}

impl Marks {
    /// The file's name in a signer's folder.
    pub const FILE: &str = MARK_FILE;

    /// Writes into a signer's folder that `keys` have never signed.
    pub fn create(folder: &Path, keys: &Keys) -> io::Result<()> {
        let mut marks = Self::open(folder, keys)?;
        marks.newest.lists_all = true;
        marks.sync()
    }

    /// Opens those in a signer's folder. If their file is missing or damaged, they are lost.
    pub fn open(folder: &Path, keys: &Keys) -> io::Result<Self> {
        Self::read(&folder.join(Self::FILE), keys)
    }

    /// Opens a file on the validator's own machine. It may have been restored with all the rest,
    /// so its marks are lost, unless the operator has just accepted that.
    pub fn open_local(path: &Path, keys: &Keys) -> io::Result<Self> {
        let mut marks = Self { is_local: true, ..Self::read(path, keys)? };
        let now = Timestamp::from(SystemTime::now());
        let is_recent = |at: Timestamp| now.since(at).max(at.since(now)) < ACCEPTANCE_LIFETIME;
        if !marks.newest.accepted_at.take().is_some_and(is_recent) {
            marks.newest = marks.newest.lost(marks.loss);
        }
        Ok(marks)
    }

    fn read(path: &Path, keys: &Keys) -> io::Result<Self> {
        let (file, found) = MarkFile::open::<Record>(path, keys.link_seed)?;
        let (synced, loss) = (found.unwrap_or_default(), rand::random());
        let mut newest = synced.clone();
        for (_, mark) in newest.marks.iter_mut().filter(|(_, mark)| mark.loss.is_some()) {
            *mark = mark.lost(loss);
        }
        Ok(Self { file, synced, newest, loss, is_local: false })
    }

    pub(crate) fn get(&self, network: NetworkId) -> Mark {
        match self.newest.marks.iter().find(|(listed, _)| *listed == network) {
            Some(&(_, mark)) => mark,
            None if self.newest.lists_all => Mark::default(),
            None => Mark::default().lost(self.loss),
        }
    }

    /// Nothing may be said that rests on `mark`, until [`Self::sync`] has succeeded.
    pub(crate) fn set(&mut self, network: NetworkId, mark: Mark) {
        let Record { marks, lists_all, .. } = &mut self.newest;
        marks.retain(|(listed, _)| *listed != network);
        marks.insert(0, (network, mark));
        *lists_all &= marks.len() <= MAX_NETWORKS;
        marks.truncate(MAX_NETWORKS);
    }

    /// Makes every mark lost (S8). That is always safe, and no request can do it.
    pub fn give_up(&mut self) -> io::Result<()> {
        self.loss = rand::random();
        self.newest = self.newest.lost(self.loss);
        self.sync()
    }

    /// Ends this very loss as if nothing had been signed since a handover, unless the mark knows a
    /// later or another one.
    pub(crate) fn accept_loss(&mut self, network: NetworkId, loss: u64, anchor: Anchor) {
        let mark = self.get(network);
        let fits = mark.anchor.epoch < anchor.epoch || mark.anchor == anchor;
        if mark.loss == Some(loss) && mark.epoch <= anchor.epoch && fits {
            self.set(network, Mark::entering(anchor));
            self.newest.accepted_at = self.is_local.then(|| SystemTime::now().into());
        }
    }

    pub(crate) fn sync(&mut self) -> io::Result<()> {
        // The next start keeps only this much of a local mark, so its votes need no sync.
        let is_kept_whole = !self.is_local || self.newest.accepted_at.is_some();
        let kept = if is_kept_whole { self.newest.clone() } else { self.newest.lost(0) };
        if kept != self.synced {
            self.file.write(&kept)?;
            self.synced = kept;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
