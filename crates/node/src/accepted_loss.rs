//! What `accept-loss` leaves in the data folder for the validator. It holds for one epoch (S11, H11).

use std::fs;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Digest, SignerSet};
use tidewater_storage::disk::create_folder;

use crate::setup::{InFile, Seat, parse_file, write_file};
use crate::{FileError, NodeError};

const FILE: &str = "accepted-loss";

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct AcceptedLoss {
    /// The hash of the handover that began that epoch, or of genesis.
    handover: Digest,
    /// The members that the network goes on without. They may hold the abandoned blocks.
    pub(crate) left_out: SignerSet,
}

impl AcceptedLoss {
    pub(crate) fn new(seat: &Seat, without: &[String]) -> Result<Self, NodeError> {
        let (committee, refuse) = (&seat.committee, NodeError::CannotGoWithout);
        let find = |name: &String| {
            let mut members = committee.members().zip(&committee.configuration().validators);
            let found = members.find(|&(index, it)| it.name == *name && index != seat.me());
            Ok(found.ok_or_else(|| refuse(format!("no other member is called {name:?}")))?.0)
        };
        let left_out = without.iter().map(find).collect::<Result<SignerSet, NodeError>>()?;
        if committee.size() - left_out.len() < committee.quorum() {
            return Err(refuse(format!("a quorum of {} members must be left", committee.quorum())));
        }
        Ok(Self { handover: seat.handover_hash(), left_out })
    }

    pub(crate) fn read(data: &Path) -> Result<Option<Self>, FileError> {
        let path = data.join(FILE);
        let parse = || parse_file(&path, |text| serde_json::from_str(text));
        fs::exists(&path).in_file(&path)?.then(parse).transpose()
    }

    pub(crate) fn write(&self, data: &Path) -> Result<(), FileError> {
        let (path, new) = (data.join(FILE), data.join(FILE).with_extension("new"));
        write_file(&new, serde_json::to_string(self).in_file(&path)?)?;
        fs::rename(new, &path).and_then(|()| create_folder(data)).in_file(&path)
    }

    pub(crate) fn holds_in(&self, seat: &Seat) -> bool {
        self.handover == seat.handover_hash()
    }
}
