//! Where a validator's voting key is, and how its signer is reached.

use std::fs::File;
use std::io::{self, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tidewater_protocol::{Applicant, Digest, Member, NetworkId};
use tidewater_signer::{Caller, Desk, Keys, Marks, Reply, Request, Server, call_once};

use super::files::{FileError, InFile};
use super::{NodeConfig, SignerConfig, ValidatorKeys, keyring, rehearsal};
use crate::NodeError;

const ANY_LOCAL_PORT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

/// The way to a validator's voting key.
pub struct Custody(Place);

enum Place {
    /// With a signer at this address.
    Remote(String),
    /// With the signer of a test network's folder, which runs here unless it runs elsewhere.
    Folder(PathBuf, Mutex<Option<Server>>),
    /// In the key file. The signer runs here, and its mark is lost at every start.
    Local(Server),
}

impl Custody {
    /// Checks that the settings fit the key file, and runs the signer if that falls to this process.
    pub fn open(config: &NodeConfig, keys: &ValidatorKeys) -> Result<Self, NodeError> {
        let misfit = |problem| Err(FileError::new(&config.keys, problem).into());
        let setting = match (&config.signer, keys.signer) {
            (None, Some(signer)) => {
                rehearsal::signer_folder(config, signer)?.map(SignerConfig::Folder)
            }
            (setting, _) => setting.clone(),
        };
        let place = match (&setting, keys.has_signer()) {
            (Some(SignerConfig::Address(address)), true) => Place::Remote(address.clone()),
            (Some(SignerConfig::Folder(folder)), true) => {
                Place::Folder(folder.clone(), host(folder).map_err(NodeError::Signer)?.into())
            }
            (None, false) => Place::Local(start_local(config, keys)?),
            (None, true) => {
                return misfit(
                    "a signer has its voting key; run `tidewater signer` on another machine, and \
                     set signer.address",
                );
            }
            (Some(_), false) => {
                return misfit(
                    "it names no signer; remove [signer], and run `tidewater signer set-up`",
                );
            }
        };
        Ok(Self(place))
    }

    pub(crate) fn locate(&self) -> io::Result<String> {
        match &self.0 {
            Place::Remote(address) => Ok(address.clone()),
            Place::Local(server) => Ok(server.address().to_string()),
            Place::Folder(folder, hosted) => {
                let mut hosted = hosted.lock();
                if hosted.is_none() {
                    *hosted = host(folder)?;
                }
                let own = hosted.as_ref().map(|server| Ok(server.address().to_string()));
                own.unwrap_or_else(|| Server::address_in(folder))
            }
        }
    }

    /// Tells a signer in this process of keys that the validator has found.
    pub(crate) fn admit(&self, keys: &ValidatorKeys) {
        if let Place::Local(server) = &self.0 {
            let added = server.add_key(keys.link_key(), keys.signing_seed.map(|seed| seed.0));
            added.expect("keys in memory need no disk");
        }
    }

    /// Makes the mark lost, which only the signer's own process can do.
    pub(crate) fn give_up_mark(&self) -> Result<(), NodeError> {
        let done = match &self.0 {
            Place::Remote(_) => None,
            Place::Folder(_, hosted) => hosted.lock().as_ref().map(Server::give_up_marks),
            Place::Local(server) => Some(server.give_up_marks()),
        };
        done.ok_or(NodeError::MarkStands)?.map_err(NodeError::Signer)
    }

    /// The credentials with which to have the voting key of `keys` sign.
    pub(crate) fn caller(network: NetworkId, keys: &ValidatorKeys) -> Caller {
        let signer = keys.signer.unwrap_or_else(|| local_keys(keys).link_key());
        Caller { network, link_seed: keys.link_seed, signer }
    }

    /// Asks the signer one thing, and waits for the answer.
    pub fn call(
        &self,
        network: NetworkId,
        keys: &ValidatorKeys,
        request: &Request,
    ) -> Result<Reply, NodeError> {
        self.admit(keys);
        let caller = Self::caller(network, keys);
        self.locate().and_then(|at| call_once(&at, &caller, request)).map_err(NodeError::Signer)
    }

    /// Fresh keys for the validator that has `keys`. If it has a signer, that makes the voting key.
    pub fn successor(
        config: &NodeConfig,
        network: NetworkId,
        keys: &ValidatorKeys,
    ) -> Result<ValidatorKeys, NodeError> {
        let next = keys.successor();
        if !keys.has_signer() {
            return Ok(next);
        }
        Self::open(config, keys)?.call(network, keys, &Request::AddKey(next.link_key()))?;
        Ok(next.without_voting_key(keys.signer))
    }

    /// `member` with `keys`, and with the proofs that a running network asks for.
    pub fn applicant(
        config: &NodeConfig,
        network: NetworkId,
        keys: &ValidatorKeys,
        member: Member,
    ) -> Result<Applicant, NodeError> {
        if let Some(key) = keys.voting_key() {
            return Ok(Applicant::new(network, member, &key, &keys.declaring_key()));
        }
        let custody = Self::open(config, keys)?;
        let prove =
            |message: &[u8]| match custody.call(network, keys, &Request::Prove(message.into()))? {
                Reply::Proof(public_key, proof) => Ok((public_key, proof)),
                _ => Err(NodeError::Signer(io::Error::other("it has given no proof"))),
            };
        let member = Member { public_key: prove(&[])?.0, ..member };
        Applicant::proven_by(network, member, |it| Ok(prove(it)?.1), &keys.declaring_key())
    }
}

/// Runs the signer of a folder, unless another process does.
fn host(folder: &Path) -> io::Result<Option<Server>> {
    match Server::open(folder, ANY_LOCAL_PORT) {
        Err(error) if error.kind() == io::ErrorKind::ResourceBusy => Ok(None),
        opened => opened.map(Some),
    }
}

fn local_keys(keys: &ValidatorKeys) -> Keys {
    Keys::new(Digest::of("local signer", &keys.storage_secret()).0)
}

fn start_local(config: &NodeConfig, keys: &ValidatorKeys) -> Result<Server, NodeError> {
    let (path, keys) = (config.mark_path(), local_keys(keys));
    if path.starts_with(&config.data) {
        let problem =
            "it would be wiped with the data folder; set `mark` to a file outside that folder";
        return Err(FileError::new(&path, problem).into());
    }
    let marks = Marks::open_local(&path, &keys).map_err(NodeError::Signer)?;
    Server::start(Desk::new(keys, marks), ANY_LOCAL_PORT).map_err(NodeError::Signer)
}

/// Moves a stopped validator's voting keys into `folder`, for a signer whose mark is lost at first.
///
/// The signer is to run at `address`. Without one, as in a test network, the validator runs it.
/// If this is cut short, the same call finishes it.
pub fn set_up_signer(
    settings: &Path,
    folder: &Path,
    address: Option<&str>,
) -> Result<(), NodeError> {
    let config = NodeConfig::read(settings)?;
    if config.signer.is_some() {
        return Err(FileError::new(settings, "it names a signer already").into());
    }
    let _stopped =
        config.data.exists().then(|| tidewater_storage::Folder::open(&config.data)).transpose()?;
    keyring::Keyring::read(&config.keys)?;
    let paths = keyring::list(&config.keys);
    let all = paths.iter().map(|path| ValidatorKeys::read(path)).collect::<Result<Vec<_>, _>>()?;
    let open = |path: &Path| File::options().append(true).open(path).in_file(path);
    paths.iter().try_for_each(|path| open(path).map(drop))?;
    let mut file = open(settings)?;

    let signer = match Keys::read(folder) {
        Ok(found) if all.iter().all(|it| it.is_entrusted_to(&found)) => {
            // The run that made it may have been killed before its syncs.
            let sync =
                |path: PathBuf| File::open(&path).and_then(|it| it.sync_all()).in_file(&path);
            [folder.into(), folder.join("..")].into_iter().try_for_each(sync)?;
            found.link_key()
        }
        _ if all.iter().any(ValidatorKeys::has_signer) => {
            let problem = "its voting key is in a signer's folder already; name that with --dir";
            return Err(FileError::new(&config.keys, problem).into());
        }
        _ => ValidatorKeys::entrust(&all, folder)?.link_key(),
    };
    for (keys, path) in all.iter().zip(&paths) {
        keys.without_voting_key(Some(signer)).replace(path)?;
    }
    let setting = match address {
        Some(address) => SignerConfig::Address(address.into()),
        None => SignerConfig::Folder(path_from(settings, folder).in_file(folder)?),
    };
    let text = format!("\n[signer]\n{}", toml::to_string(&setting).in_file(settings)?);
    Ok(file.write_all(text.as_bytes()).and_then(|()| file.sync_all()).in_file(settings)?)
}

/// The way from the folder of `file` to `target`, so that a copy of a network keeps to itself.
fn path_from(file: &Path, target: &Path) -> io::Result<PathBuf> {
    let (start, target) = (file.with_file_name(".").canonicalize()?, target.canonicalize()?);
    let shared = start.iter().zip(&target).take_while(|(one, other)| one == other).count();
    Ok(start.iter().skip(shared).map(|_| "..".as_ref()).chain(target.iter().skip(shared)).collect())
}
