//! The upgrade of a network whose folders and keys are all in one place.

use std::sync::Arc;

use tidewater_node::{NodeConfig, Stopped};
use tidewater_protocol::{Rules, Timestamp, WalletKey};
use tidewater_storage::Folder;

use crate::ending::Keys;
use crate::layout::Layout;
use crate::member::{Member, has_ended};
use crate::replay::Replay;
use crate::{Error, OldLog, Progress};

/// Ends the old protocol of a stopped network, unless it has ended. Every old folder then has a
/// finished conversion, which [`prepare_first_start`](crate::prepare_first_start) puts in its place.
pub fn end_old_protocol(
    configs: &[NodeConfig],
    governance_keys: &[WalletKey],
    now: Timestamp,
    progress: &mut dyn FnMut(Progress),
) -> Result<(), Error> {
    let (mut members, mut locks) = (Vec::new(), Vec::new());
    let mut keys = Keys { validators: Vec::new(), governance: governance_keys };
    for config in configs {
        let (node, lock) = (Stopped::read(config)?, Folder::open(&config.data)?);
        keys.validators.extend(node.keys());
        match Member::open(config)? {
            Some(member) if is_past_return(&member)? => return Ok(()),
            Some(member) => {
                members.push(member);
                locks.push(lock);
            }
            None if Rules::of(node.version_in(Arc::new(lock))?).live => return Ok(()),
            None => {}
        }
    }
    let Some(first) = members.first() else { return Ok(()) };
    let folders: Vec<_> = members.iter().map(|member| member.folder.clone()).collect();
    let founders = first.node.founders();
    if has_ended(&OldLog::epochs_of(&folders, founders.clone())?) {
        return Ok(());
    }

    let files = members.iter().map(Member::old_files).collect::<Result<Vec<_>, _>>()?;
    let index = Layout::of(&first.folder)?.index();
    let mut log = OldLog::open(&files, founders.clone(), &index, progress)?;
    for member in &members {
        let trial = Layout::of(&member.folder)?.fresh_trial()?;
        // Nothing goes to the archive before the trial counts.
        let (replica, _) = member.node.open_replica(Arc::new(Folder::open(trial)?))?;
        let mut replay = Replay::new(replica, None, &mut log, progress)?;
        replay.run()?;
        keys.end_log(&mut replay, &folders, now)?;
    }
    members.iter().try_for_each(|member| Layout::of(&member.folder)?.accept_trial())
}

/// Whether an earlier run has ended the log, and the old program cannot have added to it since.
fn is_past_return(member: &Member<'_>) -> Result<bool, Error> {
    let layout = Layout::of(&member.folder)?;
    if layout.is_switching() || member.config.signer.is_none() {
        return Ok(layout.is_switching());
    }
    Ok(Rules::of(member.node.version_in(Arc::new(Folder::open(layout.new_folder())?))?).live)
}
