//! The operator's way out when so many validators have forgotten that none can be told the truth.

use std::sync::Arc;

use tidewater_protocol::{Digest, Epoch, Epochs};
use tidewater_storage::Folder;
use tidewater_validator::Mark;

use crate::node::open_store;
use crate::setup::{Identity, created_at};
use crate::{NodeConfig, NodeError};

/// Lets a stopped validator sign again from whatever its data folder holds, although it may have
/// signed more. That can fork the log and undo acknowledged transfers.
///
/// `newest` is the hash of the network's newest handover, or of genesis if there has been none. The
/// folder must be in that epoch, and the mark in no later one. If the mark is lost, only that hash
/// keeps this from reviving an epoch that has ended. Returns the epoch.
pub fn accept_loss(config: &NodeConfig, newest: Digest) -> Result<Epoch, NodeError> {
    let (identity, _) = Identity::read(config)?;
    let store = open_store(Arc::new(Folder::open(&config.data)?), &identity, config, 0)?;
    let mark = identity.open_mark(config, true, created_at)?;
    let (epoch, founders) = (store.epoch(), &identity.founders);
    let held = Epochs::assume(founders.clone(), store.handovers()).hashes().last();
    let held = held.unwrap_or(founders.genesis_hash());
    if mark.at_least() >= Mark::entering(epoch.next()) {
        return Err(NodeError::EndedEpoch(epoch));
    }
    if held != newest {
        return Err(NodeError::OtherHandover(epoch, held));
    }
    mark.set(Mark::entering(epoch))?;
    Ok(epoch)
}
