//! A validator's files, for a program that fills a data folder without running the validator.

use std::sync::Arc;

use tidewater_history::Archiver;
use tidewater_protocol::Committee;
use tidewater_replica::Replica;
use tidewater_storage::disk::Objects;
use tidewater_storage::{Disk, Store};

use crate::archiving::Archiving;
use crate::identity::{Identity, OpeningFile};
use crate::node::open_store;
use crate::{NodeConfig, NodeError, ValidatorKeys};

/// A validator that this process does not run.
pub struct Stopped<'a> {
    config: &'a NodeConfig,
    identity: Identity,
    opening: OpeningFile,
}

impl<'a> Stopped<'a> {
    /// Reads genesis, the opening balances and the keys.
    pub fn read(config: &'a NodeConfig) -> Result<Self, NodeError> {
        let (identity, opening) = Identity::read(config)?;
        Ok(Self { config, identity, opening })
    }

    /// The committee of genesis.
    pub fn founders(&self) -> &Arc<Committee> {
        &self.identity.founders
    }

    /// All of its keys, oldest first. There is always one.
    pub fn keys(&self) -> Vec<ValidatorKeys> {
        self.identity.keyring.scan()
    }

    /// The object store that holds its archive.
    pub fn objects(&self) -> Result<Arc<dyn Objects>, NodeError> {
        Ok(self.config.archive.objects()?)
    }

    /// The protocol version of the newest epoch on `disk`. This changes nothing.
    pub fn version_in(&self, disk: Arc<dyn Disk>) -> Result<u32, NodeError> {
        let secret = self.identity.keyring.first().storage_secret();
        let newest = Store::newest_handover(disk, self.identity.of_folder(), &secret)?;
        Ok(newest.map_or(self.identity.genesis.version, |it| it.statement.configuration.version))
    }

    /// Recovers its replica from `disk`, which need not be the folder that its settings name.
    pub fn open_replica(&self, disk: Arc<dyn Disk>) -> Result<(Replica, Archiver), NodeError> {
        const CACHE_BYTES: usize = 64 << 20;
        let store = open_store(disk, &self.identity, self.config, CACHE_BYTES)?;
        let Archiving { history, archiver, .. } =
            Archiving::open(&self.config.archive, &self.identity, &store)?;
        Ok((Replica::open(store, history, self.founders().clone(), &self.opening)?, archiver))
    }
}
