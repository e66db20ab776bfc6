//! Giving a signer to a validator whose key files still hold its voting keys.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use tidewater_protocol::{Digest, Genesis};
use tidewater_signer::{Keys, Marks, check_network, name_network};

use crate::files::{FileError, InFile, parse_file};
use crate::{
    NodeConfig, SetupError, SignerConfig, ValidatorKeys, WaitingSigner, keyring, rehearsal,
};

/// Copies a validator's voting keys into `folder`, for a [`WaitingSigner`] at `address`. The validator's
/// own files stay as they are, so its former program can go on running.
pub fn prepare_signer(settings: &Path, folder: &Path, address: &str) -> Result<(), SetupError> {
    let config = read_settings(settings, Some(address))?;
    fill_folder(&config, &keyring::Keyring::read(&config.keys)?.scan(), folder).map(drop)
}

/// Moves a stopped validator's voting keys into `folder`, for a signer whose mark is lost at first.
/// Says whether that was needed: it is not if their signer runs already.
///
/// The signer is to run at `address`. Without one, as in a test network, the validator runs it.
/// If this is cut short, the same call finishes it.
pub fn set_up_signer(
    settings: &Path,
    folder: &Path,
    address: Option<&str>,
) -> Result<bool, SetupError> {
    let config = read_settings(settings, address)?;
    let _stopped =
        config.data.exists().then(|| tidewater_storage::Folder::open(&config.data)).transpose()?;
    let owner = keyring::Keyring::read(&config.keys)?.first().owner();
    let read = |path: PathBuf| ValidatorKeys::read(&path).map(|keys| (keys, path));
    let found = keyring::list(&config.keys).into_iter().map(read).collect::<Result<Vec<_>, _>>()?;
    // Another validator's keys may lie beside them, under such a name.
    let (all, paths): (Vec<_>, Vec<_>) =
        found.into_iter().filter(|it| it.0.owner() == owner).unzip();
    let open = |path: &Path| File::options().append(true).open(path).in_file(path);
    paths.iter().try_for_each(|path| open(path).map(drop))?;
    let mut file = open(settings)?;

    let (signer, needs_folder) = match address.map(|it| WaitingSigner::of(&config, &all, it)) {
        Some(Ok(running)) => (running.caller.signer, false),
        _ => (fill_folder(&config, &all, folder)?.link_key(), true),
    };
    for (keys, path) in all.iter().zip(&paths) {
        keys.without_voting_key(Some(signer)).replace(path)?;
    }
    let setting = match address {
        Some(address) => SignerConfig::Address(address.into()),
        None => SignerConfig::Folder(path_from(settings, folder).in_file(folder)?),
    };
    let text = format!("\n[signer]\n{}", toml::to_string(&setting).in_file(settings)?);
    file.write_all(text.as_bytes()).and_then(|()| file.sync_all()).in_file(settings)?;
    Ok(needs_folder)
}

fn read_settings(settings: &Path, address: Option<&str>) -> Result<NodeConfig, SetupError> {
    let config = NodeConfig::read(settings)?;
    if config.signer.is_some() {
        return Err(FileError::new(settings, "it names a signer already").into());
    }
    if address.is_some_and(rehearsal::is_on_loopback) && !rehearsal::is_rehearsal(&config)? {
        let problem = "its signer must run on another machine, or a restore of this one would bring \
                       an old mark back";
        return Err(FileError::new(settings, problem).into());
    }
    Ok(config)
}

fn fill_folder(
    config: &NodeConfig,
    all: &[ValidatorKeys],
    folder: &Path,
) -> Result<Keys, SetupError> {
    let genesis = config
        .genesis
        .exists()
        .then(|| parse_file(&config.genesis, Genesis::from_json))
        .transpose()?;
    genesis
        .iter()
        .try_for_each(|it| check_network(folder, it).map(drop))
        .map_err(SetupError::Signer)?;
    let mark = match fs::read(config.mark_path()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        read => read.in_file(&config.mark_path())?,
    };
    let signer = match Keys::read(folder) {
        Ok(found) if all.iter().all(|it| it.is_entrusted_to(&found)) => {
            // The run that made it may have been killed before its syncs.
            let sync =
                |path: PathBuf| File::open(&path).and_then(|it| it.sync_all()).in_file(&path);
            [folder.into(), folder.join("..")].into_iter().try_for_each(sync)?;
            found
        }
        _ if all.iter().any(ValidatorKeys::has_signer) => {
            let problem = "its voting key is in a signer's folder already; name that with --dir";
            return Err(FileError::new(&config.keys, problem).into());
        }
        _ => ValidatorKeys::entrust(all, folder)?,
    };
    genesis.iter().try_for_each(|it| name_network(folder, it)).map_err(SetupError::Signer)?;
    let secret = Digest::of("local signer", &all[0].storage_secret());
    Marks::inherit(folder, &signer, &mark, secret).map_err(SetupError::Signer)?;
    Ok(signer)
}

/// The way from the folder of `file` to `target`, so that a copy of a network keeps to itself.
fn path_from(file: &Path, target: &Path) -> io::Result<PathBuf> {
    let (start, target) = (file.with_file_name(".").canonicalize()?, target.canonicalize()?);
    let shared = start.iter().zip(&target).take_while(|(one, other)| one == other).count();
    Ok(start.iter().skip(shared).map(|_| "..".as_ref()).chain(target.iter().skip(shared)).collect())
}
