//! Takes a handover out of a stopped validator's folder, if the members go on from before it.
//!
//! A folder learns of a handover from a file or a peer, long before it has the blocks that lead there.
//! It then reads no commit of the epoch before (H2). If nobody has those blocks, its own would be lost too.

use std::sync::Arc;

use tidewater_history::{Shelf, Table};
use tidewater_protocol::{Digest, Epochs, Height};
use tidewater_signer::Request;
use tidewater_storage::{Folder, Store};

use super::incomplete::is_complete;
use crate::identity::Identity;
use crate::node::open_store;
use crate::{Custody, NodeConfig, NodeError, SetupError};

/// Drops the handovers after `newest`, if the folder cannot execute up to the first of them, and the
/// mark knows of none. Otherwise it changes nothing, and the caller refuses that hash.
pub(crate) fn drop_handovers_after(config: &NodeConfig, newest: Digest) -> Result<(), NodeError> {
    let (identity, _) = Identity::read(config)?;
    let store = open_store(Arc::new(Folder::open(&config.data)?), &identity, config, 0)?;
    let seat = identity.seat_in(Epochs::assume(identity.founders.clone(), store.handovers()));
    let Some(kept) = seat.epochs.epoch_of(newest) else { return Ok(()) };
    let Some(lost) = seat.epochs.handovers_after(kept).first() else { return Ok(()) };
    let custody = Custody::open(config, identity.keyring.first())?;
    let status = custody.call(identity.founders.network(), &seat.keys, &Request::Status)?;
    let mark = status.into_mark().map_err(SetupError::Signer)?;
    if mark.epoch <= kept && !reaches(&store, lost.statement.last.height) {
        tracing::warn!(%kept, "giving up the handovers after this epoch, whose blocks are lacking");
        store.drop_epochs_after(kept)?;
    }
    Ok(())
}

/// Whether every block up to `last` is in a cut, or is here with its batches.
fn reaches(store: &Store, last: Height) -> bool {
    let cut = Table::open(Shelf::new(store.disk(), 0)).newest();
    let mut uncut = cut.map(|it| it.last_height).unwrap_or_default().next().0..=last.0;
    uncut.all(|it| matches!(store.block(Height(it)), Ok(Some(block)) if is_complete(store, &block)))
}
