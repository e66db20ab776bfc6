//! Doing this validator's duty in coded history: what it must keep of each chunk, and what it may declare.
//!
//! The [`Coder`] makes the pieces of each new step, and [drops](sweep) copies. For all cuts that it has
//! passed, pieces are kept whole like any file: by reviews, the scrub and the repair loop.

mod coder;
mod sweep;

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidewater_history::{Archive, FileId, FileKind, Place};
use tidewater_protocol::{CutNumber, Digest, Duty, Epoch, Keep, KeptPieces, LinkKey, PieceSet};
use tidewater_storage::Error;

pub use self::coder::{Coder, CodingWork};
use crate::doubts::Cause;
use crate::shared::Shared;

/// For use on any thread. It is never held while the archive is asked.
#[derive(Default)]
pub(crate) struct Coding(Mutex<State>);

#[derive(Default)]
struct State {
    link_keys: Vec<LinkKey>,
    duty: Duty,
    /// The epoch of that duty.
    epoch: Epoch,
    /// The pending amendment.
    amendment: Option<Digest>,
    /// The coder's next cut. All pieces of earlier ones are here, unless a doubt or a review is open.
    next: u64,
    /// Of the cuts that the coder has passed, and that are not coded yet.
    roots: BTreeMap<u64, Digest>,
    /// The cut of the archived checkpoint from which a rebuild would start.
    base: Option<CutNumber>,
}

impl State {
    fn pieces_due(&self, file: FileId) -> PieceSet {
        let is_passed = file.kind == FileKind::Chunk && file.number.0 < self.next;
        if is_passed { self.duty.pieces } else { PieceSet::default() }
    }

    /// A rebuild replays the chunks after its checkpoint without peers, so those stay whole (A3).
    fn spare_below(&self) -> u64 {
        self.duty.coded.min(self.base.map_or(0, |it| it.next().0))
    }
}

impl Shared {
    pub fn set_link_keys(&self, link_keys: Vec<LinkKey>) {
        self.coding.0.lock().link_keys = link_keys;
        self.follow_duty();
    }

    /// How many members of the newest committee come before this validator. One that is no member shares
    /// the last place.
    pub fn place_in_committee(&self) -> usize {
        let link_keys = self.coding.0.lock().link_keys.clone();
        let epochs = self.durable.epochs();
        let members = epochs.newest().configuration().validators.as_slice();
        members.iter().position(|it| link_keys.contains(&it.link_key)).unwrap_or(members.len() - 1)
    }

    /// Takes the duty from the last executed block.
    pub fn follow_duty(&self) {
        let newest = self.durable.epochs().newest().clone();
        let (epoch, size) = (newest.epoch(), newest.size());
        let mut state = self.coding.0.lock();
        let (head, governance) = self.ledger.head_and_governance();
        let Some(coding) = governance.coding() else {
            // Execution is behind the vote, and pieces may be all that is left of the blocks before it.
            if newest.configuration().codes_history() {
                self.history.gatherer().set_deal(&vec![PieceSet::default(); size]);
            }
            return;
        };
        let duty = governance.duty(&state.link_keys, head.timestamp);
        let deal = (governance.epoch() == epoch).then(|| coding.deal().to_vec());
        let amendment = governance.pending_amendment().map(|it| it.hash);
        state.epoch = governance.epoch();
        self.history.gatherer().set_deal(&deal.unwrap_or(vec![PieceSet::default(); size]));
        if !state.duty.pieces.covers(duty.pieces) {
            // The review answers for these cuts, but it knows only those in the table.
            state.next = duty.coded.min(self.history.table().count());
            state.roots.clear();
            self.doubts.demand_review();
        }
        // The next committee will count on our declaration, so that follows a fresh look.
        if std::mem::replace(&mut state.amendment, amendment) != amendment && amendment.is_some() {
            self.doubts.demand_review();
        }
        state.roots = state.roots.split_off(&duty.coded);
        state.duty = duty;
        self.history.set_duty(duty, state.spare_below());
    }

    pub fn duty(&self) -> Duty {
        self.coding.0.lock().duty
    }

    /// The pieces of a chunk that this validator counts on having.
    pub fn pieces_due(&self, chunk: FileId) -> PieceSet {
        self.coding.0.lock().pieces_due(chunk)
    }

    /// Calls `dispel`, unless more pieces of the file are due by now than have been `read`.
    pub fn settle(&self, file: FileId, read: PieceSet, dispel: impl FnOnce()) {
        let state = self.coding.0.lock();
        if read.covers(state.pieces_due(file)) {
            dispel();
        }
    }

    /// Looks for the checkpoint from which a rebuild would start, and gives its cut and its files.
    pub fn find_base(&self) -> Result<Option<(CutNumber, Vec<FileId>)>, Error> {
        // The ledger of an earlier epoch does not know what is coded, nor which pieces are ours.
        let newest = self.durable.epochs().newest().clone();
        let is_unaware =
            newest.configuration().codes_history() && self.executed_height() < newest.root().height;
        let Some(archive) = self.history.archive().filter(|_| self.duty().coded > 0 || is_unaware)
        else {
            return Ok(None);
        };
        self.history.serve_pieces(archive.piece_numbers()?);
        let base = self.history.standing().inspect(archive, self.history.table())?.base;
        let (mut state, number) = (self.coding.0.lock(), base.as_ref().map(|it| it.0));
        if std::mem::replace(&mut state.base, number) > number {
            self.doubts.demand_review();
        }
        self.history.set_duty(state.duty, state.spare_below());
        Ok(base)
    }

    /// Deletes a coded chunk's copies in these places, if that is safe (W18).
    pub fn drop_copies(
        &self,
        archive: &Archive,
        chunk: FileId,
        places: &[Place],
    ) -> Result<(), Error> {
        let duty = {
            let state = self.coding.0.lock();
            (state.duty, state.epoch)
        };
        let dropped = archive.drop_copies(chunk, duty, &self.history, places);
        if let Err(Error::Damaged { .. }) = dropped {
            self.doubts.raise(&self.history, chunk, Cause::FailedCheck);
        }
        dropped
    }

    /// How many coded cuts the coder has yet to pass.
    pub fn uncoded_cuts(&self) -> u64 {
        let state = self.coding.0.lock();
        if state.duty.pieces.is_empty() { 0 } else { state.duty.coded.saturating_sub(state.next) }
    }

    /// What this validator may declare. `None` if it has no pieces to keep.
    pub fn kept_pieces(&self) -> Option<KeptPieces> {
        self.follow_duty();
        let State { duty, next, roots, .. } = &*self.coding.0.lock();
        self.history.archive().filter(|_| !duty.pieces.is_empty())?;
        self.doubts.collect(&self.history);
        let sound = self.doubts.first_unsound_cut().min(*next);
        let mut step_end = duty.coded;
        while self
            .history
            .table()
            .get(CutNumber(step_end))
            .ok()?
            .is_some_and(|it| duty.of(&it) == Keep::Both)
        {
            step_end += 1;
        }
        let count = if step_end <= sound { step_end } else { sound.min(duty.coded) };
        Some(KeptPieces::new(
            duty.pieces,
            count,
            &Vec::from_iter(roots.range(..count).map(|it| *it.1)),
        ))
    }
}
