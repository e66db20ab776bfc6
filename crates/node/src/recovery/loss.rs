//! The operator's way out when so many validators have forgotten that none can be told the truth.

use std::sync::Arc;

use tidewater_history::{Shelf, Table};
use tidewater_ordering::{Anchor, Mark, MarkEntry, Reach};
use tidewater_protocol::{BlockRef, Cut, Digest, Epoch, Epochs, Height, Rank, Timestamp};
use tidewater_replica::Replica;
use tidewater_signer::Request;
use tidewater_storage::{Folder, Store};

use crate::archiving::Archiving;
use crate::identity::{Identity, Seat};
use crate::node::open_store;
use crate::recovery::accepted_loss::AcceptedLoss;
use crate::recovery::incomplete::{drop_incomplete, voting_record};
use crate::recovery::lost_handover::drop_handovers_after;
use crate::{Custody, NodeConfig, NodeError, SetupError};

/// Lets a stopped validator sign again from whatever its data folder holds, although it may have
/// signed more. That can fork the log and undo acknowledged transfers.
///
/// `newest` is the hash of the network's newest handover, or of genesis if there has been none. The
/// folder must be in that epoch, or lack the blocks that end it, and the mark be in no later one.
/// If the mark is lost, only that hash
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
    drop_handovers_after(config, newest)?;
    rebuild(config)?;
    reset_mark(
        config,
        newest,
        Occasion::Loss { without, drops_incomplete: false, even_held: false },
    )
}

/// The same, but the validator also gives up the blocks that it knows of and cannot supply. This is
/// for members that have run together since the loss, and still lack some. Unless `even_held`, it
/// refuses to undo payments that the validator holds.
pub fn accept_loss_and_drop_incomplete(
    config: &NodeConfig,
    newest: Digest,
    without: &[String],
    even_held: bool,
) -> Result<Epoch, NodeError> {
    drop_handovers_after(config, newest)?;
    rebuild(config)?;
    reset_mark(config, newest, Occasion::Loss { without, drops_incomplete: true, even_held })
}

/// For keys that are known to have signed nothing since the handover `newest`, which began a new
/// protocol. Unlike [`accept_loss`] it changes only a lost mark that knows nothing to the contrary.
pub fn begin_mark(config: &NodeConfig, newest: Digest) -> Result<Epoch, NodeError> {
    reset_mark(config, newest, Occasion::NewProtocol)
}

enum Occasion<'a> {
    Loss { without: &'a [String], drops_incomplete: bool, even_held: bool },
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
    let mark_after = |request| {
        let reply = custody.call(founders.network(), &seat.keys, &request)?;
        reply.into_mark().map_err(SetupError::Signer)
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
        Occasion::Loss { without, drops_incomplete, .. } => {
            Some(new_record(config, &store, &custody, &seat, without, drops_incomplete)?)
        }
        Occasion::NewProtocol => None,
    };
    if !mark.is_blank_since(anchor) && mark.loss.is_none() {
        custody.give_up_mark()?.then_some(()).ok_or(NodeError::MarkStands)?;
    }
    // This comes first, or a run that is cut short could let the validator sign without waiting.
    if let Some(accepted) = accepted {
        accepted.entrust(&custody, &seat)?;
        accepted.store(config, &identity)?;
    }
    let mut outcome = Ok(epoch);
    if let Occasion::Loss { drops_incomplete: true, even_held, .. } = occasion {
        let archiving = Archiving::exhausted(&config.archive, &identity, &store)?;
        match drop_incomplete(&store, archiving.history.table(), seat.committee.root(), even_held) {
            // It needs its mark to run with the others again.
            Err(refusal @ (NodeError::WouldUndoHeld(_) | NodeError::CutWithoutCommit(_))) => {
                outcome = Err(refusal)
            }
            last => archiving.end_at(last?)?,
        }
    }
    let mark = match mark_after(Request::Status)? {
        Mark { loss: Some(loss), .. } => mark_after(Request::AcceptLoss(loss, anchor))?,
        standing => standing,
    };
    if !mark.is_blank_since(anchor) {
        return Err(NodeError::MarkStands);
    }
    if let Occasion::Loss { .. } = occasion {
        // A folder that is restored or emptied after this must not answer the roll call (S11).
        let reach = Reach { round: Mark::ACCEPTED, certified: highest_rank(&store)? };
        let entry =
            MarkEntry { epoch, anchor, known_anchor: anchor, reach, ..MarkEntry::default() };
        mark_after(Request::Enter(entry.into()))?;
    }
    outcome
}

/// The record of this acceptance, unless the folder may hold what an earlier one has dropped.
fn new_record(
    config: &NodeConfig,
    store: &Store,
    custody: &Custody,
    seat: &Seat,
    without: &[String],
    drops_incomplete: bool,
) -> Result<AcceptedLoss, NodeError> {
    let earlier = AcceptedLoss::recall(custody, seat)?.filter(|it| it.holds_in(seat));
    let held = highest_rank(store)?;
    // A further folder may have turned up in time. But the blocks of a drop must stay out.
    if let Some(Err(refusal @ NodeError::HoldsDroppedBlocks)) =
        earlier.as_ref().map(|it| it.check_backup(seat.loss.as_ref(), seat, held))
        && !drops_incomplete
        && !AcceptedLoss::is_damaged_in(&config.data)
    {
        return Err(refusal);
    }
    AcceptedLoss::new(seat, without, drops_incomplete, held, earlier.as_ref())
}

/// That of the highest certificate of this epoch in the folder.
pub(crate) fn highest_rank(store: &Store) -> Result<Rank, NodeError> {
    let newest = store.votes()?.into_iter().rfind(|it| it.epoch == store.epoch());
    let voted = newest.map(|it| voting_record(&it).sync_info.highest_rank());
    Ok(voted.max(end_of_log(store).1.map(|it| it.rank())).unwrap_or_default())
}

/// That of the newest final block in the folder. Its timestamp may be ahead (T2).
pub(crate) fn newest_date(store: &Store) -> Option<Timestamp> {
    let block = end_of_log(store).1.and_then(|it| store.block(it.height).ok()?);
    block.map(|it| it.date()).or_else(|| Some(store.handovers().pop()?.statement.last.date()))
}

/// The newest cut, and the last commit of this epoch from there on. A start reads none beyond a gap.
fn end_of_log(store: &Store) -> (Option<Cut>, Option<BlockRef>) {
    let cut = Table::open(Shelf::new(store.disk(), 0)).newest();
    let first = cut.map(|it| it.last_height).unwrap_or_default();
    let (mut next, mut committed) = (first.max(store.root_height().next()), None);
    while let Ok(Some(commit)) = store.commit_from(next, 0) {
        (next, committed) = (commit.tip().height.next(), Some(commit.tip()));
    }
    (cut, committed)
}

/// What the archive holds is not lost, even if it cannot be read just now.
fn rebuild(config: &NodeConfig) -> Result<(), NodeError> {
    let (mut identity, opening) = Identity::read(config)?;
    let store = &open_store(Arc::new(Folder::open(&config.data)?), &identity, config, 0)?;
    identity.take_up_loss(config, store, &*config.archive.objects()?)?;
    let archiving = Archiving::exhausted(&config.archive, &identity, store)?;
    let Some(cut) = archiving.history.table().newest() else { return Ok(()) };
    let Replica { restored, .. } =
        Replica::open(store.clone(), archiving.history, identity.founders.clone(), &opening)?;
    let mut unexecuted = (restored.executed_height.0 + 1..=cut.last_height.0).map(Height);
    let gap = unexecuted.find(|height| !matches!(store.block(*height), Ok(Some(_))));
    gap.map_or(Ok(()), |_| Err(NodeError::UnreadableHistory(cut.last_height)))
}
