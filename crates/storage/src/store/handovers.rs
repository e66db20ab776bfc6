//! The certified handovers, each in a small file.
//!
//! They also decide which blocks are in the log. Ordering runs ahead of execution, so an epoch
//! commits a few blocks beyond its last, and the next epoch uses those heights again. A block is
//! stored under its height and its epoch. Once a handover is here, the blocks beyond the last are
//! under a key that nobody asks for (H2).

use std::sync::Arc;

use tidewater_protocol::{CertifiedHandover, Epoch, Height};

use super::Store;
use super::chain::intact;
use crate::record::{Key, Kind, Record};
use crate::volume::Volume;
use crate::{Disk, Error, Identity};

fn file_name(epoch: Epoch) -> String {
    format!("handover-{:010}", epoch.0)
}

/// From the first, up to one that is absent or damaged. Peers can supply the rest.
pub(super) fn load(volume: &Volume) -> Result<Vec<CertifiedHandover>, Error> {
    let read = |epoch| intact(volume.load_either(&file_name(Epoch(epoch)))).transpose();
    (1..).map_while(read).collect()
}

impl Store {
    /// The newest handover on `disk`, for choosing the options to open it with. It changes nothing.
    pub fn newest_handover(
        disk: Arc<dyn Disk>,
        identity: Identity,
        secret: &[u8; 32],
    ) -> Result<Option<CertifiedHandover>, Error> {
        if Identity::of(disk.as_ref())?.is_none() {
            return Ok(None);
        }
        let key = identity.claim(disk.as_ref(), secret)?;
        Ok(load(&Volume::new(disk, key))?.pop())
    }

    /// Makes the next handover durable. Blocks that are put from now on belong to its epoch, unless
    /// they are no higher than its last block.
    pub fn put_handover(&self, handover: &CertifiedHandover) -> Result<(), Error> {
        let epoch = handover.statement.epoch;
        assert_eq!(epoch, self.epoch().next(), "handovers are put in order");
        self.save_handover(handover)?;
        self.handovers.write().push(handover.clone());
        Ok(())
    }

    /// Removes the handovers that begin later epochs than `kept`, and all that is stored under those.
    /// Nothing else may use the store meanwhile, and it can be repeated if it is cut short.
    pub fn drop_epochs_after(&self, kept: Epoch) -> Result<(), Error> {
        let is_of_epoch = |kind| matches!(kind, Kind::Block | Kind::CommitProof);
        self.log.retain(|key| !is_of_epoch(key.kind) || key.epoch() <= kept)?;
        let (mut votes, history) = self.open_voting_log()?;
        if history.entries.iter().any(|it| it.epoch > kept) {
            votes.replace(history.entries.into_iter().filter(|it| it.epoch <= kept).collect())?;
        }
        while self.epoch() > kept {
            self.log.volume().remove(&file_name(self.epoch()))?;
            self.log.volume().sync_names()?;
            self.handovers.write().pop();
        }
        Ok(())
    }

    /// Saves again each handover that is left only in memory. Otherwise only a start reads them (W15).
    pub fn mend_handovers(&self) -> Result<(), Error> {
        let _mending = self.mending.lock();
        for epoch in (1..=self.epoch().0).map(Epoch) {
            let saved = self.log.volume().load_either::<CertifiedHandover>(&file_name(epoch));
            if intact(saved)?.is_none() {
                tracing::warn!(epoch = epoch.0, "the file of a handover is lost; saving it again");
                let handover = self.handovers.read()[epoch.0 as usize - 1].clone();
                self.save_handover(&handover)?;
            }
        }
        Ok(())
    }

    fn save_handover(&self, handover: &CertifiedHandover) -> Result<(), Error> {
        let epoch = handover.statement.epoch;
        let record = Record::encoding(Key::numbered(Kind::Handover, epoch.0.into()), handover);
        self.log.volume().save_twice(&file_name(epoch), &record)
    }

    /// Every handover, oldest first.
    pub fn handovers(&self) -> Vec<CertifiedHandover> {
        self.handovers.read().clone()
    }

    /// The epoch that the newest handover begins.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.handovers.read().len() as u32)
    }

    /// The height of the last block of the epoch before the newest, or 0.
    pub fn root_height(&self) -> Height {
        self.handovers.read().last().map_or(Height(0), |newest| newest.statement.last.height)
    }

    /// The key of the block, or of the proof, that the log holds at `height`.
    pub(super) fn key_in_log(&self, kind: Kind, height: Height) -> Key {
        let ended = self.handovers.read().partition_point(|it| it.statement.last.height < height);
        Key::in_epoch(kind, height, Epoch(ended as u32))
    }
}
