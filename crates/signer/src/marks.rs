//! A signer's mark in each network, and when it must be on the disk (S7, S8).

use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ordering::{Anchor, Mark, Pledge};
use tidewater_protocol::{Digest, Epoch, LinkKey, NetworkId, Timestamp};

use crate::Keys;
use crate::files::MARK_FILE;
use crate::landmarks::LandmarkFolder;
use crate::left_out::{LeftOut, LeftOutFile};
use crate::mark_file::{self, MarkFile};
use crate::time_file::TimeFile;

/// Keys serve a second network only if one is founded again.
const MAX_NETWORKS: usize = 8;

/// The default is what a missing file says.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Record {
    /// The most recently used first.
    marks: Vec<(NetworkId, Mark)>,
    /// Whether the keys have signed in no other network.
    lists_all: bool,
    /// It means nothing, but stored marks have its bytes.
    unused: Option<Timestamp>,
}

impl Record {
    fn lowest_epoch(&self) -> Option<Epoch> {
        self.marks.iter().map(|(_, mark)| mark.epoch).min()
    }

    fn lost(&self, loss: u64) -> Self {
        let marks = self.marks.iter().map(|(network, mark)| (*network, mark.lost(loss))).collect();
        Self { marks, ..Self::default() }
    }
}

/// A mark that only one caller sees, in place of one that is lost.
struct Clearance {
    caller: (LinkKey, NetworkId),
    loss: u64,
    mark: Mark,
}

/// The marks of one validator's keys.
pub struct Marks {
    file: MarkFile,
    left_out: LeftOutFile,
    time: TimeFile,
    pub(crate) landmarks: LandmarkFolder,
    synced: Record,
    newest: Record,
    /// Names every loss that this process finds. What was signed during an earlier one is unknown.
    loss: u64,
    /// The epoch of the last ordinary vote that this process has signed.
    voted_in: Option<Epoch>,
    /// What a guest has shown that shares these marks with a member (S9).
    clearance: Option<Clearance>,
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
        let (file, found) = MarkFile::open::<Record>(&folder.join(Self::FILE), keys.link_seed)?;
        let (synced, loss) = (found.unwrap_or_default(), rand::random());
        let mut newest = synced.clone();
        for (_, mark) in newest.marks.iter_mut().filter(|(_, mark)| mark.loss.is_some()) {
            *mark = mark.lost(loss);
        }
        let (left_out, mut time) = (LeftOutFile::of(folder, keys), TimeFile::of(folder));
        // A power cut may have undone its last writes, and the mark may be about to be given up.
        if let Some((network, mark)) = synced.marks.first() {
            time.raise(*network, mark.voted_until());
        }
        let (landmarks, voted_in, clearance) = (LandmarkFolder::of(folder), None, None);
        Ok(Self { file, left_out, time, landmarks, synced, newest, loss, voted_in, clearance })
    }

    /// Gives a new signer's folder the marks in `file`, which a validator wrote with the secret
    /// `former`. They may be of any age, so they are lost, but they still name epochs that have ended.
    pub fn inherit(folder: &Path, keys: &Keys, file: &[u8], former: Digest) -> io::Result<()> {
        let (_, Some(found)) = mark_file::newest::<Record>(file, former) else { return Ok(()) };
        let mut marks = Self::open(folder, keys)?;
        if marks.newest == Record::default() {
            marks.newest = found.lost(marks.loss);
        }
        marks.sync()
    }

    pub(crate) fn get(&self, network: NetworkId) -> Mark {
        match self.newest.marks.iter().find(|(listed, _)| *listed == network) {
            Some(&(_, mark)) => mark,
            None if self.newest.lists_all => Mark::default(),
            None => Mark::default().lost(self.loss),
        }
    }

    /// The mark that holds for `caller`.
    pub(crate) fn get_for(&self, caller: LinkKey, network: NetworkId) -> Mark {
        let shared = self.get(network);
        let holds = |it: &&Clearance| {
            (it.caller, Some(it.loss)) == ((caller, network), shared.loss)
                && shared.epoch < it.mark.epoch
        };
        self.clearance.as_ref().filter(holds).map_or(shared, |it| it.mark)
    }

    /// Takes a guest's mark for the next epoch (S9). That would tell a member with another key that its
    /// own has ended. So it is the guest's alone, until this loss ends or any key enters that epoch.
    pub(crate) fn clear(&mut self, caller: LinkKey, network: NetworkId, mark: Mark) {
        let loss = self.get(network).loss;
        self.clearance = loss.map(|loss| Clearance { caller: (caller, network), loss, mark });
    }

    /// Nothing may be said that rests on `mark`, until [`Self::sync`] has succeeded.
    ///
    /// No network gives way to a new one. Its mark would be lost, and a caller could then reset it.
    pub(crate) fn set(&mut self, network: NetworkId, mark: Mark) -> io::Result<()> {
        let marks = &mut self.newest.marks;
        marks.retain(|(listed, _)| *listed != network);
        if marks.len() >= MAX_NETWORKS {
            return Err(io::Error::other(format!(
                "its keys have signed in {MAX_NETWORKS} other networks, so this one needs new keys"
            )));
        }
        marks.insert(0, (network, mark));
        Ok(())
    }

    /// Makes every mark lost (S8). That is always safe, and no request can do it.
    pub fn give_up(&mut self) -> io::Result<()> {
        // No mark makes up for its last writes from now on.
        self.time.write(true);
        self.loss = rand::random();
        self.newest = self.newest.lost(self.loss);
        self.sync()
    }

    /// Ends this very loss as if nothing had been signed since a handover, unless the mark knows a
    /// later or another one.
    pub(crate) fn accept_loss(
        &mut self,
        network: NetworkId,
        loss: u64,
        anchor: Anchor,
    ) -> io::Result<()> {
        let mark = self.get(network);
        let fits = mark.anchor.epoch < anchor.epoch || mark.anchor == anchor;
        if mark.loss == Some(loss) && mark.epoch <= anchor.epoch && fits {
            self.set(network, Mark::entering(anchor))?;
        }
        Ok(())
    }

    /// Like [`Self::accept_loss`], it needs the consent of the signer's operator.
    pub(crate) fn leave_out(&mut self, network: NetworkId, left_out: &LeftOut) -> io::Result<()> {
        if !self.may_accept_loss(network) {
            return Err(io::Error::other("it still has its mark"));
        }
        let voted_until = Some((network, self.time.get(network)));
        self.left_out.write(&LeftOut { voted_until, ..left_out.clone() })
    }

    pub(crate) fn left_out(&self, network: NetworkId) -> io::Result<Option<LeftOut>> {
        match self.left_out.read() {
            // Its first write may have been cut short.
            Err(_) if self.may_accept_loss(network) => Ok(None),
            read => read,
        }
    }

    fn may_accept_loss(&self, network: NetworkId) -> bool {
        let mark = self.get(network);
        mark.loss.is_some() || mark.is_blank_since(mark.anchor)
    }

    pub(crate) fn sync(&mut self) -> io::Result<()> {
        if self.newest != self.synced {
            self.file.write(&self.newest)?;
            self.synced = self.newest.clone();
        }
        Ok(())
    }

    /// Notes that a pledge is synced.
    pub(crate) fn on_pledge(&mut self, network: NetworkId, epoch: Epoch, pledge: Pledge) {
        self.time.note(network, epoch, pledge);
        if pledge.ordinary_vote().is_some() {
            self.on_ordinary_vote(network, epoch);
        }
    }

    /// Notes that a vote for an ordinary block is synced. An acceptance can outlast its epoch, and only
    /// such a vote shows that it has ended (S16).
    ///
    /// An earlier release's record names no network, so the others' marks must be beyond that too.
    fn on_ordinary_vote(&mut self, network: NetworkId, epoch: Epoch) {
        if self.voted_in.replace(epoch) != Some(epoch)
            && let Ok(Some(record)) = self.left_out.read()
            && record.epoch < epoch
            && (record.voted_until.is_some_and(|(it, _)| it == network)
                || Some(record.epoch) < self.synced.lowest_epoch())
            && let Err(error) = self.left_out.remove()
        {
            tracing::warn!(%error, "cannot remove the record of a loss whose epoch has ended");
        }
    }
}

#[cfg(test)]
mod tests;
