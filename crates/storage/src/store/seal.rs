//! The newest seal that a quorum has signed.

use tidewater_protocol::CertifiedSeal;

use super::chain::intact;
use super::{Store, decode};
use crate::Error;
use crate::log::Log;
use crate::record::{Key, Kind, Record};

/// One that is damaged counts as absent. Peers supply it again.
pub(super) fn load(log: &Log) -> Result<Option<CertifiedSeal>, Error> {
    let record = intact(log.last_in(Key::numbered(Kind::Seal, 0)..=Key::last_of(Kind::Seal)))?;
    record.map(|record| decode(&record)).transpose()
}

fn key(seal: &CertifiedSeal) -> Key {
    Key::in_epoch(Kind::Seal, seal.statement.seal.height, seal.statement.epoch)
}

impl Store {
    /// Stages a seal, unless a newer one is here. A full disk still leaves it in memory.
    pub fn put_seal(&self, seal: &CertifiedSeal) -> Result<(), Error> {
        let mut newest = self.seal.write();
        if newest.as_ref().is_some_and(|newest| key(newest) > key(seal)) {
            return Ok(());
        }
        *newest = Some(seal.clone());
        drop(newest);
        self.log.stage(Record::encoding(key(seal), seal))
    }

    /// The seal of the highest cut, by the latest committee that has signed it.
    pub fn newest_seal(&self) -> Option<CertifiedSeal> {
        self.seal.read().clone()
    }
}
