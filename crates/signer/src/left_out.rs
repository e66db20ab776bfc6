//! The members that an epoch goes on without (H11). A validator that is restored would forget them.

use std::path::{Path, PathBuf};
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Digest, Epoch, Height, NetworkId, Round, SignerSet, Timestamp};

use crate::Keys;
use crate::files::{blame, sync_name};
use crate::mark_file::MarkFile;

/// What the validator's operator has decided.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeftOut {
    /// The epoch in which that holds.
    pub epoch: Epoch,
    /// The hash of the handover that began it, or of genesis.
    pub handover: Digest,
    /// Who is left out.
    pub members: SignerSet,
    /// What tells the data folder that has dropped blocks for this from its backups, if it has.
    pub drop_id: Option<u32>,
    /// Earlier records end before this.
    #[borsh(deserialize_with = "read_if_any")]
    pub acceptance: Option<Acceptance>,
    /// Or before this.
    #[borsh(deserialize_with = "read_if_any")]
    pub lineage: Option<Lineage>,
    /// Or before this: the network, and how far the keys had voted there. The signer fills it in.
    /// A record without it is an earlier release's, which no loss block ends.
    #[borsh(deserialize_with = "read_if_any")]
    pub voted_until: Option<(NetworkId, Timestamp)>,
}

/// What tells a backup that may hold undone blocks from one that cannot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Acceptance {
    /// A random number, so that no earlier acceptance passes for this one.
    pub id: u32,
    /// The rank of the highest certificate that every acceptance of this epoch has kept.
    pub kept: (Round, Height),
}

/// How an acceptance stands to the others of its epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Lineage {
    /// By the validator's clock. The blocks that it has undone are older.
    pub accepted_at: Timestamp,
    /// Whether this validator had accepted no loss in the epoch before.
    pub is_first: bool,
    /// The earlier acceptances whose log it goes on from, each with the rank up to which it does.
    pub ancestors: Vec<Acceptance>,
}

fn read_if_any<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Option<T>> {
    let mut tag = [0];
    _ = reader.read(&mut tag)?;
    Option::deserialize_reader(&mut io::Read::chain(&tag[..], reader))
}

/// It exists only once a loss has been accepted.
pub(crate) struct LeftOutFile {
    path: PathBuf,
    secret: Digest,
}

impl LeftOutFile {
    pub(crate) fn of(folder: &Path, keys: &Keys) -> Self {
        Self { path: folder.join("signer.left-out"), secret: keys.link_seed }
    }

    pub(crate) fn read(&self) -> io::Result<Option<LeftOut>> {
        let read = || {
            let problem = "it is damaged; delete it once the epoch of the accepted loss has ended";
            let found = MarkFile::open(&self.path, self.secret)?.1;
            found.ok_or_else(|| blame(&self.path)(io::Error::other(problem)))
        };
        fs::exists(&self.path)?.then(read).transpose()
    }

    pub(crate) fn remove(&self) -> io::Result<()> {
        fs::remove_file(&self.path).and_then(|()| sync_name(&self.path))
    }

    pub(crate) fn write(&self, left_out: &LeftOut) -> io::Result<()> {
        MarkFile::open::<LeftOut>(&self.path, self.secret)?.0.write(left_out)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::codec;

    use super::*;

    #[test]
    fn a_record_without_an_acceptance_is_read() {
        let earlier = (Epoch(2), Digest([7; 32]), SignerSet::default(), Some(9_u32));
        let read: LeftOut = codec::decode(&codec::encode(&earlier)).unwrap();
        assert_eq!((read.drop_id, read.acceptance), (Some(9), None));
    }

    #[test]
    fn a_record_without_a_lineage_is_read() {
        let acceptance = Some(Acceptance { id: 3, kept: (Round(5), Height(4)) });
        let earlier = (Epoch(2), Digest([7; 32]), SignerSet::default(), None::<u32>, acceptance);
        let read: LeftOut = codec::decode(&codec::encode(&earlier)).unwrap();
        assert_eq!((read.acceptance, read.lineage), (acceptance, None));
    }
}
