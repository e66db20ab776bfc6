//! The upgrade of one member's data folder.

use std::sync::Arc;

use tidewater_node::{Hooks, NodeConfig, NodeError, Stopped};
use tidewater_protocol::{Epochs, Governance, Height};
use tidewater_storage::disk::Objects;
use tidewater_storage::{self as storage, Folder};

use crate::layout::Layout;
use crate::replay::{Gap, Replay};
use crate::restarts::{self, AwaitingArchive, Restarting};
use crate::{Error, OldFolder, OldLog, Progress};

/// What a new folder holds.
pub struct Conversion {
    /// Its last block.
    pub height: Height,
    /// Its handovers.
    pub epochs: Epochs,
    /// What is in force and pending after that block.
    pub governance: Arc<Governance>,
    /// Why it is shorter than the old history, if it is.
    pub gap: Option<Gap>,
}

impl Conversion {
    /// Whether the old validators have handed over to the new protocol.
    pub fn has_handover(&self) -> bool {
        has_ended(&self.epochs)
    }

    /// Whether the old files have nothing more to give.
    pub fn is_finished(&self) -> bool {
        self.has_handover() && !self.governance.configuration().is_former()
    }
}

pub(crate) fn has_ended(epochs: &Epochs) -> bool {
    !epochs.newest().configuration().is_former()
}

/// A validator whose data folder is old.
pub(crate) struct Member<'a> {
    pub config: &'a NodeConfig,
    pub node: Stopped<'a>,
    pub folder: OldFolder,
}

impl<'a> Member<'a> {
    pub fn open(config: &'a NodeConfig) -> Result<Option<Self>, Error> {
        let Some(folder) = OldFolder::open(&config.data)? else { return Ok(None) };
        let node = Stopped::read(config)?;
        folder.check_network(node.founders().network())?;
        if folder.owner != node.keys()[0].owner() {
            return Err(storage::Error::WrongValidator.into());
        }
        Ok(Some(Self { config, node, folder }))
    }

    pub fn old_files(&self) -> Result<(OldFolder, Option<Arc<dyn Objects>>), Error> {
        Ok((self.folder.clone(), Some(self.node.objects()?)))
    }

    fn convert(
        &self,
        layout: &Layout<'_>,
        archive: Option<Arc<dyn Objects>>,
        progress: &mut dyn FnMut(Progress),
    ) -> Result<Conversion, Error> {
        // Its lock tells a second process more than that of the index would.
        let disk = Arc::new(Folder::open(layout.new_folder())?);
        let founders = self.node.founders().clone();
        let mut log =
            OldLog::open(&[(self.folder.clone(), archive)], founders, &layout.index(), progress)?;
        let (replica, archiver) = self.node.open_replica(disk)?;
        let mut replay = Replay::new(replica, Some(archiver), &mut log, progress)?;
        replay.run()?;
        let (height, epochs) = (replay.head().height, replay.epochs());
        Ok(Conversion { height, epochs, governance: replay.governance(), gap: replay.gap() })
    }
}

/// Converts what the old program has stored so far, unless the folder is not old. That program may
/// be running.
pub fn convert(
    config: &NodeConfig,
    progress: &mut dyn FnMut(Progress),
) -> Result<Option<Conversion>, Error> {
    let Some(member) = Member::open(config)? else { return Ok(None) };
    let layout = Layout::of(&member.folder)?;
    if layout.is_switching() {
        return prepare_start(&mut config.clone(), progress).map(|_| None);
    }
    member.convert(&layout, Some(member.node.objects()?), progress).map(Some)
}

/// Whether the data folder is old, and does not show that the old protocol has ended.
pub fn may_need_old_program(config: &NodeConfig) -> Result<bool, Error> {
    let Some(Member { folder, node, .. }) = Member::open(config)? else { return Ok(false) };
    Ok(!has_ended(&OldLog::epochs_of([&folder], node.founders().clone())?))
}

/// A validator that runs on a conversion which is not finished.
pub struct Unfinished {
    /// How far it had come at the start.
    pub conversion: Conversion,
    /// The archive, if it was away and the conversion has a gap.
    awaited: Option<Arc<dyn Objects>>,
    /// Keeps the old program off the old files.
    _lock: Folder,
}

impl Unfinished {
    /// What it must run with. If it lacks the handover, it starts again once peers have sent that,
    /// because only a start makes sure that it has a signer.
    pub fn hooks(&self) -> Hooks {
        if self.conversion.has_handover() {
            let Some(is_back) = self.awaited.clone().map(restarts::watch) else {
                return Hooks::default();
            };
            let machine = Box::new(move |validator, _: &_, _| {
                Box::new(AwaitingArchive { validator, is_back: is_back.clone() }) as _
            });
            return Hooks { machine, ..Hooks::default() };
        }
        // The node wraps no machine of the old protocol.
        Hooks {
            machine: Box::new(|_, _, _| Box::new(Restarting)),
            may_lack_signer: true,
            ..Hooks::default()
        }
    }
}

/// Converts the rest of an old folder, and puts the new files in its place.
///
/// If the old files do not reach the end of the old protocol, they stay where they are, and `config`
/// is changed to run beside them. Peers can then supply the rest, or the old program can run again.
pub fn prepare_start(
    config: &mut NodeConfig,
    progress: &mut dyn FnMut(Progress),
) -> Result<Option<Unfinished>, Error> {
    finish(config, false, progress)
}

/// The same for one who holds every member's folder and has stopped them all, and so needs no old
/// mark to know that the new protocol has not begun.
pub fn prepare_first_start(
    config: &NodeConfig,
    progress: &mut dyn FnMut(Progress),
) -> Result<(), Error> {
    finish(&mut config.clone(), true, progress).map(drop)
}

fn finish(
    config: &mut NodeConfig,
    is_first_start: bool,
    progress: &mut dyn FnMut(Progress),
) -> Result<Option<Unfinished>, Error> {
    let given = config.clone();
    let Some(member) = Member::open(&given)? else { return Ok(None) };
    let (lock, layout) = (Folder::open(&given.data)?, Layout::of(&member.folder)?);
    if !layout.is_switching() {
        let archive = member.node.objects()?;
        let was_away = !restarts::is_there(&archive);
        let conversion = match member.convert(&layout, Some(archive.clone()), progress) {
            // An archive that is down must not keep a validator from its peers.
            Err(Error::Archive { .. }) => member.convert(&layout, None, progress),
            converted => converted,
        }?;
        let beside = NodeConfig { data: layout.new_folder(), ..given.clone() };
        if is_first_start && conversion.has_handover() {
            begin_mark(&beside, &conversion.epochs)?;
        } else if conversion.has_handover() && !member.node.keys()[0].has_signer() {
            return Err(NodeError::from(tidewater_node::SetupError::NoSigner).into());
        }
        if !conversion.is_finished() {
            *config = beside;
            let awaited = (was_away && conversion.gap.is_some()).then_some(archive);
            return Ok(Some(Unfinished { conversion, awaited, _lock: lock }));
        }
    }
    layout.switch().map(|()| None)
}

fn begin_mark(converted: &NodeConfig, epochs: &Epochs) -> Result<(), Error> {
    let handover = epochs.hashes().last().expect("the old protocol has ended");
    Ok(tidewater_node::begin_mark(converted, handover).map(drop)?)
}
