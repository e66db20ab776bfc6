//! Reading a checkpoint back.

use std::sync::Arc;

use borsh::BorshDeserialize;
use tidewater_history::{Checkpoint, Description, FileId, History, Tail};
use tidewater_ledger::{Layout, Ledger, Malformed};
use tidewater_protocol::{Block, BlockResults, Commit, Committee, Cut};
use tidewater_storage::{Error, Options};

use super::{Files, Root};
use crate::loading::LedgerCell;

/// What a replica starts from.
pub(crate) struct State {
    pub ledger: LedgerCell,
    /// Up to the ledger's cut.
    pub tail: Tail,
    /// From a batch lifetime before the ledger's block, to that block.
    pub recent: Vec<Arc<Block>>,
    /// From that block to one with a proof, unless its epoch has ended.
    pub anchor: Option<Commit>,
    pub own_past: Option<BlockResults>,
    /// Genesis has none yet.
    pub files: Option<Files>,
}

impl State {
    pub fn at_genesis(ledger: Ledger) -> Self {
        let (tail, recent, anchor, own_past, files) = Default::default();
        Self { ledger: ledger.into(), tail, recent, anchor, own_past, files }
    }
}

/// Why a checkpoint cannot be used.
#[derive(Debug, thiserror::Error)]
pub(crate) enum LoadError {
    #[error(transparent)]
    Storage(#[from] Error),
    #[error("its commit is not this committee's, so a handover must have been lost")]
    OtherEpoch,
    #[error(transparent)]
    Malformed(#[from] Malformed),
}

/// `newest` is the committee whose ordering is to start from it, if any is.
pub(crate) fn load(
    history: &History,
    options: &Options,
    checkpoint: &Checkpoint,
    newest: Option<&Committee>,
) -> Result<State, LoadError> {
    let state = outline(history, checkpoint, newest)?;
    let layout = &state.files.as_ref().expect("a checkpoint has files").ledger;
    let ledger = load_ledger(options, layout, |file| history.read_state(file))?;
    Ok(State { ledger: ledger.into(), ..state })
}

/// The same, but the ledger is left for a [`Loader`](crate::Loader).
pub(crate) fn outline(
    history: &History,
    checkpoint: &Checkpoint,
    newest: Option<&Committee>,
) -> Result<State, LoadError> {
    let Description { manifest, anchor } = &checkpoint.description;
    let verify = |newest| anchor.clone()?.verify(newest).ok().map(|it| it.into_inner());
    let open = newest.filter(|it| manifest.head.height > it.root().height);
    let anchor = open.map(|it| verify(it).ok_or(LoadError::OtherEpoch)).transpose()?;
    let Root { files, first_recent, mut tail, cut } =
        read(history, *manifest.files.last().ok_or(Malformed)?)?;
    tail.push(Cut { checkpoint: manifest.offer().manifest, ..cut });

    let mut recent = Vec::new();
    for &(_, file) in &files.blocks {
        let blocks: Vec<Arc<Block>> = read(history, file)?;
        recent.extend(blocks.into_iter().filter(|block| block.height() >= first_recent));
    }
    let ledger = files.ledger.clone().into();
    Ok(State { ledger, tail, recent, anchor, own_past: checkpoint.own_past, files: Some(files) })
}

pub(crate) fn load_ledger<B: AsRef<[u8]>>(
    options: &Options,
    layout: &Layout<FileId>,
    read: impl Fn(FileId) -> Result<B, Error> + Sync,
) -> Result<Ledger, LoadError> {
    options.on_start_threads(|| Ledger::load(layout, |&file| Ok(read(file)?)))
}

fn read<T: BorshDeserialize>(history: &History, file: FileId) -> Result<T, LoadError> {
    Ok(T::deserialize(&mut &*history.read_state(file)?).map_err(|_| Malformed)?)
}
