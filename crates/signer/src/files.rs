//! What the key file and the mark's file have in common.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::{getegid, getgroups};
use tidewater_protocol::{Genesis, NetworkId};

pub(crate) const MARK_FILE: &str = "signer.mark";
const GENESIS_FILE: &str = "genesis.json";

/// Fails unless a key file is for its owner alone, or is root's and lets a group of this process
/// read it. That is how a container gets its secrets.
pub fn check_private(path: &Path) -> io::Result<()> {
    let file = path.metadata()?;
    let mut groups = getgroups()?.into_iter().chain([getegid()]);
    let is_lent = file.uid() == 0 && groups.any(|group| group.as_raw() == file.gid());
    match file.mode() & if is_lent { 0o037 } else { 0o077 } {
        0 => Ok(()),
        _ => Err(io::Error::other(
            "other users have access to it; `chmod 600` it, or give a mounted secret the mode 0440",
        )),
    }
}

/// Fails if a folder has a genesis file that is not this network's. Says whether it has one.
pub fn check_network(folder: &Path, genesis: &Genesis) -> io::Result<bool> {
    match named_network(folder)? {
        Some(other) if other != genesis.network() => {
            let problem = "it is of another network; give the signer a new folder";
            Err(blame(&folder.join(GENESIS_FILE))(io::Error::other(problem)))
        }
        named => Ok(named.is_some()),
    }
}

/// Tells the signer of a folder which network is its own. It never replaces a file.
pub fn name_network(folder: &Path, genesis: &Genesis) -> io::Result<()> {
    let path = folder.join(GENESIS_FILE);
    if check_network(folder, genesis)? {
        return sync_name(&path).map_err(blame(&path));
    }
    let new = path.with_added_extension("new");
    let write = || {
        fs::write(&new, genesis.to_json())?;
        File::open(&new)?.sync_all()?;
        fs::rename(&new, &path).and_then(|()| sync_name(&path))
    };
    write().map_err(blame(&path))
}

/// The network of the genesis that an operator has put in a signer's folder.
pub(crate) fn named_network(folder: &Path) -> io::Result<Option<NetworkId>> {
    let path = folder.join(GENESIS_FILE);
    let read = || Genesis::from_json(&fs::read_to_string(&path)?).map_err(io::Error::other);
    let genesis = fs::exists(&path)?.then(read).transpose().map_err(blame(&path))?;
    Ok(genesis.map(|it| it.network()))
}

/// Puts the file's name in front of an error, and keeps its kind.
pub(crate) fn blame(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

/// Makes the name of `path` durable.
pub(crate) fn sync_name(path: &Path) -> io::Result<()> {
    let folder = path.parent().filter(|it| !it.as_os_str().is_empty());
    File::open(folder.unwrap_or(Path::new(".")))?.sync_all()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn only_root_can_lend_a_key_to_a_group_and_only_for_reading() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let is_root = rustix::process::geteuid().is_root();
        for (mode, passes) in [(0o600, true), (0o444, false), (0o460, false), (0o440, is_root)] {
            file.as_file().set_permissions(PermissionsExt::from_mode(mode)).unwrap();
            assert_eq!(check_private(file.path()).is_ok(), passes, "{mode:o}");
        }
        let _ = std::os::unix::fs::chown(file.path(), None, Some(54_321));
        assert_eq!(
            check_private(file.path()).is_ok(),
            is_root && file.path().metadata().unwrap().gid() != 54_321
        );
    }
}
