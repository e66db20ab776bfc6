//! Reading by id, and knowing when an id is certain never to be in the log.

use tidewater_ledger::{Sighting, fingerprint};
use tidewater_protocol::{Expired, TransferId};

use super::{ProvenTransfer, ReadError, Reader};

/// What became of a transfer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup {
    /// It is in the log.
    Settled(Box<ProvenTransfer>),
    /// It is not in the log and never will be. The validator may sign this.
    Expired(Expired),
    /// It is not in the log yet, and may still enter it.
    Pending,
}

impl Reader {
    /// Looks a transfer up. "Expired" is said only on positive proof of absence, never because
    /// something could not be found (E10).
    pub fn transfer(&self, id: TransferId) -> Result<Lookup, ReadError> {
        let sighting = self.shared.ledger.read().sight(&id);
        let position = match sighting {
            Sighting::NotYet => return Ok(Lookup::Pending),
            Sighting::Never => None,
            Sighting::At(position) => Some(position),
            Sighting::Archived(bucket) => self.shared.find_id(bucket, &fingerprint(&id))?,
        };
        match position.map(|position| self.entry(position)) {
            Some(Ok(entry)) if entry.receipt.entry().id == id => Ok(Lookup::Settled(entry.into())),
            Some(Err(error)) => Err(error),
            // Another id has used this one's fingerprint up.
            Some(Ok(_)) if id.deadline() >= self.head().timestamp => Ok(Lookup::Pending),
            Some(Ok(_)) | None => Ok(Lookup::Expired(Expired { id })),
        }
    }

    /// Those of `ids` that are not in the log, as far as that can be told without the disk.
    pub fn unlogged(&self, mut ids: Vec<TransferId>) -> Vec<TransferId> {
        let ledger = self.shared.ledger.read();
        ids.retain(|id| matches!(ledger.sight(id), Sighting::NotYet | Sighting::Never));
        ids
    }
}
