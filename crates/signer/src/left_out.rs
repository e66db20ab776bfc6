//! The members that an epoch goes on without (H11). A validator that is restored would forget them.

use std::path::{Path, PathBuf};
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Digest, Epoch, SignerSet};

use crate::Keys;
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
        Ok(if fs::exists(&self.path)? { MarkFile::open(&self.path, self.secret)?.1 } else { None })
    }

    pub(crate) fn write(&self, left_out: &LeftOut) -> io::Result<()> {
        MarkFile::open::<LeftOut>(&self.path, self.secret)?.0.write(left_out)
    }
}
