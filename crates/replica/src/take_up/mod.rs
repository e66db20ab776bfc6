//! Adding to a data folder whatever the validator's own archive holds beyond it, without any peer (A3).
//!
//! Nothing is executed here. Afterwards the folder is like the one that was lost, without its local
//! chunks and its newest checkpoints, so a start replays from the archive. Each step can be repeated,
//! and the votes come last, so that a start which is cut short goes on at the next.
//!
//! Only a start may write all this. A validator that runs makes a [`trial`] with the same code, and so
//! starts again for exactly what that start will take.
//!
//! An archive cannot show that nothing followed it. Only the mark can tell that (S7).

mod log;
mod seal;
mod undone;
mod votes;

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_history::{Archive, Table};
use tidewater_protocol::{BatchDigest, BlockDigest, Committee, Epochs, Height, Round};
use tidewater_storage::{Error, Store, VotingEntry};

pub use self::undone::Undone;
use crate::doubts::Doubts;

/// What a start does. A folder with votes is most likely current, and peers mend any other sooner. So it
/// takes only the handovers that it has lost, unless the last run has stood still without its archive.
///
/// Returns what [`take_up_all`] does.
pub fn take_up(
    store: &Store,
    table: &Table,
    archive: &Archive,
    founders: Arc<Committee>,
    undone: Option<Undone>,
) -> Result<Vec<String>, Error> {
    let mut folder = Folder::new(store, table, archive, founders, undone)?;
    let Some(voted_in) = folder.voted.iter().map(|it| it.epoch).max() else { return folder.fill() };
    if Doubts::must_replay(store) {
        return folder.fill();
    }
    let sealed_in = store.newest_seal().map_or(voted_in, |it| it.statement.epoch);
    if voted_in.max(sealed_in) > store.epoch() {
        folder.take_handovers(false)?;
    }
    Ok(Vec::new())
}

/// For an operator who accepts a loss: takes all that is verified from `founders`, even if an earlier
/// acceptance has [`Undone`] it. An archive that cannot be read is [`Error::Unavailable`].
///
/// Returns the names of the objects that it has passed over as spoiled, although they may lead further.
pub fn take_up_all(
    store: &Store,
    table: &Table,
    archive: &Archive,
    founders: Arc<Committee>,
    undone: Option<Undone>,
) -> Result<Vec<String>, Error> {
    Folder { kept: None, ..Folder::new(store, table, archive, founders, undone)? }.fill()
}

/// What a [`trial`] has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    /// The archive holds something that the folder lacks.
    More,
    /// It does not.
    Nothing,
    /// An object cannot be read, and the others hold nothing more.
    Unsure,
}

/// What [`take_up`] would find, after a run that has stood still. It writes nothing.
pub(crate) fn trial(
    store: &Store,
    table: &Table,
    archive: &Archive,
    founders: Arc<Committee>,
    undone: Option<Undone>,
) -> Result<Finding, Error> {
    let mut folder =
        Folder { is_trial: true, ..Folder::new(store, table, archive, founders, undone)? };
    folder.fill()?;
    Ok(match (folder.lacks_something, folder.is_unsure) {
        (true, _) => Finding::More,
        (false, true) => Finding::Unsure,
        (false, false) => Finding::Nothing,
    })
}

fn unless_spoiled<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(error @ Error::Damaged { .. }) => {
            tracing::error!(%error, "passing over an object in the archive");
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}

type Stage<'a> = fn(&mut Folder<'a>) -> Result<(), Error>;

struct Folder<'a> {
    store: &'a Store,
    table: &'a Table,
    archive: &'a Archive,
    epochs: Epochs,
    /// Its own votes, oldest first.
    voted: Vec<VotingEntry>,
    undone: Option<Undone>,
    /// Nothing beyond this is taken that may be undone (H12). A folder with votes takes none of it.
    kept: Option<(Round, Height)>,
    is_trial: bool,
    /// Whether the archive has had anything to add.
    lacks_something: bool,
    /// The batches of the blocks that have been proven.
    named: BTreeSet<BatchDigest>,
    /// Those of the endings.
    votes: Vec<VotingEntry>,
    /// The last block that the log reaches without a seal or an ending.
    bridged: Option<(Height, BlockDigest)>,
    /// The seals and endings that have been passed over.
    spoiled: Vec<String>,
    /// Whether a seal or an ending could not be read. One of another log leaves no such doubt.
    is_unsure: bool,
}

impl<'a> Folder<'a> {
    fn new(
        store: &'a Store,
        table: &'a Table,
        archive: &'a Archive,
        founders: Arc<Committee>,
        undone: Option<Undone>,
    ) -> Result<Self, Error> {
        let voted = store.votes()?;
        Ok(Self {
            store,
            table,
            archive,
            epochs: Epochs::assume(founders, store.handovers()),
            kept: if voted.is_empty() {
                undone.and_then(|it| it.kept)
            } else {
                Some(Default::default())
            },
            voted,
            undone,
            is_trial: false,
            lacks_something: false,
            named: BTreeSet::new(),
            votes: Vec::new(),
            bridged: None,
            spoiled: Vec::new(),
            is_unsure: false,
        })
    }

    /// Notes that the folder lacks what is at hand, and says whether to store it.
    fn gains(&mut self) -> bool {
        self.lacks_something = true;
        !self.is_trial
    }

    fn fill(&mut self) -> Result<Vec<String>, Error> {
        let stages: [Stage<'a>; 5] = [
            |folder| folder.take_handovers(folder.kept.is_some()),
            Self::take_newest_seal,
            Self::take_blocks_up_to_the_handover,
            Self::take_endings,
            Self::take_votes,
        ];
        for stage in stages {
            stage(self)?;
            // Each builds on what those before it have stored.
            if self.is_trial && self.lacks_something {
                break;
            }
        }
        Ok(std::mem::take(&mut self.spoiled))
    }

    fn take_handovers(&mut self, shuns_undone: bool) -> Result<(), Error> {
        while let Some(Some(handover)) =
            unless_spoiled(self.archive.handover(self.store.epoch().next()))?
            && !(shuns_undone && self.may_be_undone(handover.statement.last.date()))
            && self.epochs.extend(handover.clone()).is_ok()
            && self.gains()
        {
            self.store.put_handover(&handover)?;
        }
        Ok(())
    }

    fn last_cut(&self) -> (Height, BlockDigest) {
        let root = self.epochs.first().root();
        self.table.newest().map_or((root.height, root.digest), |it| (it.last_height, it.last_block))
    }

    /// Notes an object that could not be read, which is `None`, or that is of another log.
    fn pass_over(&mut self, name: &str, is_ours: Option<bool>) {
        self.is_unsure |= is_ours.is_none();
        self.spoiled.push(name.into());
    }
}
