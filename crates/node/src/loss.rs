//! The operator's way out when so many validators have forgotten that none can be told the truth.

use std::sync::Arc;

use tidewater_protocol::{Digest, Epoch, Epochs, Height};
use tidewater_replica::Replica;
use tidewater_signer::{Reply, Request};
use tidewater_storage::Folder;
use tidewater_validator::{Anchor, Mark};

use crate::accepted_loss::AcceptedLoss;
use crate::archiving::Archiving;
use crate::node::open_store;
use crate::setup::{Custody, Identity};
use crate::{NodeConfig, NodeError};

/// Lets a stopped validator sign again from whatever its data folder holds, although it may have
/// signed more. That can fork the log and undo acknowledged transfers.
///
/// `newest` is the hash of the network's newest handover, or of genesis if there has been none. The
/// folder must be in that epoch, and the mark in no later one. If the mark is lost, only that hash
/// keeps this from reviving an epoch that has ended. Returns the epoch.
pub fn accept_loss(config: &NodeConfig, newest: Digest) -> Result<Epoch, NodeError> {
    accept_loss_without(config, newest, &[])
}

/// The same, but the validator does not wait for the members with these names, and ignores them for
/// the rest of the epoch (S11, H11).
pub fn accept_loss_without(
    config: &NodeConfig,
    newest: Digest,
    without: &[String],
) -> Result<Epoch, NodeError> {
    rebuild(config)?;
    reset_mark(config, newest, Occasion::Loss { without })
}

/// For keys that are known to have signed nothing since the handover `newest`, which began a new
/// protocol. Unlike [`accept_loss`] it changes only a lost mark that knows nothing to the contrary.
pub fn begin_mark(config: &NodeConfig, newest: Digest) -> Result<Epoch, NodeError> {
    reset_mark(config, newest, Occasion::NewProtocol)
}

enum Occasion<'a> {
    Loss { without: &'a [String] },
    NewProtocol,
}

fn reset_mark(
    config: &NodeConfig,
    newest: Digest,
    occasion: Occasion<'_>,
) -> Result<Epoch, NodeError> {
    let (identity, _) = Identity::read(config)?;
    let store = open_store(Arc::new(Folder::open(&config.data)?), &identity, config, 0)?;
    let (keys, founders) = (identity.keyring.first(), &identity.founders);
    let (custody, epoch) = (Custody::open(config, keys)?, store.epoch());
    let seat = identity.seat_in(Epochs::assume(founders.clone(), store.handovers()));
    let mark_after = |request| match custody.call(founders.network(), &seat.keys, &request)? {
        Reply::Status(status, _) => Ok(status.mark),
        _ => Err(NodeError::Signer(std::io::Error::other("it has shown no mark"))),
    };
    let held = seat.handover_hash();
    let mark = mark_after(Request::Status)?;
    let is_unknown = mark.loss.is_some() && mark.epoch < epoch;
    if matches!(occasion, Occasion::NewProtocol) && !is_unknown {
        return Ok(epoch);
    }
    if mark.epoch > epoch {
        return Err(NodeError::EndedEpoch(epoch));
    }
    if held != newest {
        return Err(NodeError::OtherHandover(epoch, held));
    }
    let anchor = Anchor::of(&seat.epochs);
    if !mark.anchor.is_in(&seat.epochs) {
        return Err(tidewater_storage::Error::Forked(seat.committee.root().height).into());
    }
    let accepted = match occasion {
        Occasion::Loss { without } => Some(AcceptedLoss::new(&seat, without)?),
        Occasion::NewProtocol => None,
    };
    if mark != Mark::entering(anchor) && mark.loss.is_none() {
        custody.give_up_mark()?;
    }
    // This comes first, or a run that is cut short could let the validator sign without waiting.
    accepted.iter().try_for_each(|it| it.store(config, &identity))?;
    let mark = match mark_after(Request::Status)? {
        Mark { loss: Some(loss), .. } => mark_after(Request::AcceptLoss(loss, anchor))?,
        standing => standing,
    };
    (mark == Mark::entering(anchor)).then_some(epoch).ok_or(NodeError::MarkStands)
}

/// What the archive holds is not lost, even if it cannot be read just now.
fn rebuild(config: &NodeConfig) -> Result<(), NodeError> {
    let (identity, opening) = &Identity::read(config)?;
    let store = &open_store(Arc::new(Folder::open(&config.data)?), identity, config, 0)?;
    let archiving = Archiving::exhausted(&config.archive, identity, store)?;
    let Some(cut) = archiving.history.table().newest() else { return Ok(()) };
    let Replica { restored, .. } =
        Replica::open(store.clone(), archiving.history, identity.founders.clone(), opening)?;
    let mut unexecuted = (restored.executed_height.0 + 1..=cut.last_height.0).map(Height);
    let gap = unexecuted.find(|height| !matches!(store.block(*height), Ok(Some(_))));
    gap.map_or(Ok(()), |_| Err(NodeError::UnreadableHistory(cut.last_height)))
}
