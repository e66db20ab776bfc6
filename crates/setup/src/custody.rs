//! Where a validator's voting key is, and how its signer is reached.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tidewater_protocol::{Applicant, Genesis, Member, NetworkId};
use tidewater_signer::{Caller, Reply, Request, Server, call_once};

use crate::files::{FileError, parse_file};
use crate::{NodeConfig, SetupError, SignerConfig, ValidatorKeys, rehearsal};

const ANY_LOCAL_PORT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

/// The way to a validator's voting key.
pub struct Custody(Place);

enum Place {
    /// With a signer at this address.
    Remote(String),
    /// With the signer of a test network's folder, which runs here unless it runs elsewhere.
    Folder(PathBuf, NetworkId, Mutex<Option<Server>>),
    /// In the key file, where nothing signs with it.
    Nowhere,
}

impl Custody {
    /// Checks that the settings fit the key file, and runs the signer if that falls to this process.
    pub fn open(config: &NodeConfig, keys: &ValidatorKeys) -> Result<Self, SetupError> {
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
                let network = parse_file(&config.genesis, Genesis::from_json)?.network();
                let hosted = host(folder, network).map_err(SetupError::Signer)?;
                Place::Folder(folder.clone(), network, hosted.into())
            }
            (None, false) => return Err(SetupError::NoSigner),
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

    /// The same for a validator's start. One that only serves a former protocol's log needs no signer.
    pub fn at_start(
        config: &NodeConfig,
        keys: &ValidatorKeys,
        may_lack_signer: bool,
    ) -> Result<Self, SetupError> {
        match Self::open(config, keys) {
            Err(SetupError::NoSigner) if may_lack_signer => Ok(Self(Place::Nowhere)),
            opened => opened,
        }
    }

    /// The address at which the signer listens.
    pub fn locate(&self) -> io::Result<String> {
        match &self.0 {
            Place::Remote(address) => Ok(address.clone()),
            Place::Nowhere => Err(io::Error::other("none has been set up")),
            Place::Folder(folder, network, hosted) => {
                let mut hosted = hosted.lock();
                if hosted.is_none() {
                    *hosted = host(folder, *network)?;
                }
                let own = hosted.as_ref().map(|server| Ok(server.address().to_string()));
                own.unwrap_or_else(|| Server::address_in(folder))
            }
        }
    }

    /// Makes the mark lost, which only the signer's own process can do. Says whether this is that.
    pub fn give_up_mark(&self) -> Result<bool, SetupError> {
        let done = match &self.0 {
            Place::Remote(_) | Place::Nowhere => None,
            Place::Folder(.., hosted) => hosted.lock().as_ref().map(Server::give_up_marks),
        };
        Ok(done.transpose().map_err(SetupError::Signer)?.is_some())
    }

    /// The credentials with which to have the voting key of `keys` sign.
    pub fn caller(network: NetworkId, keys: &ValidatorKeys) -> Caller {
        // Keys that name no signer have no address to call.
        let signer = keys.signer.unwrap_or_else(|| keys.link_key());
        Caller { network, link_seed: keys.link_seed, signer }
    }

    /// Asks the signer one thing, and waits for the answer.
    pub fn call(
        &self,
        network: NetworkId,
        keys: &ValidatorKeys,
        request: &Request,
    ) -> Result<Reply, SetupError> {
        let caller = Self::caller(network, keys);
        self.locate().and_then(|at| call_once(&at, &caller, request)).map_err(SetupError::Signer)
    }

    /// Fresh keys for the validator that has `keys`. If it has a signer, that makes the voting key.
    pub fn successor(
        config: &NodeConfig,
        network: NetworkId,
        keys: &ValidatorKeys,
    ) -> Result<ValidatorKeys, SetupError> {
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
    ) -> Result<Applicant, SetupError> {
        if let Some(key) = keys.voting_key() {
            return Ok(Applicant::new(network, member, &key, &keys.declaring_key()));
        }
        let custody = Self::open(config, keys)?;
        let prove =
            |message: &[u8]| match custody.call(network, keys, &Request::Prove(message.into()))? {
                Reply::Proof(public_key, proof) => Ok((public_key, proof)),
                _ => Err(SetupError::Signer(io::Error::other("it has given no proof"))),
            };
        let member = Member { public_key: prove(&[])?.0, ..member };
        Applicant::proven_by(network, member, |it| Ok(prove(it)?.1), &keys.declaring_key())
    }
}

/// Runs the signer of a folder, unless another process does.
fn host(folder: &Path, network: NetworkId) -> io::Result<Option<Server>> {
    match Server::open_for(Some(network), folder, ANY_LOCAL_PORT) {
        Err(error) if error.kind() == io::ErrorKind::ResourceBusy => Ok(None),
        opened => opened.map(Some),
    }
}
