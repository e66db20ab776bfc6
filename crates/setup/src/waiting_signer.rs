//! A signer that runs before its validator is upgraded from a former protocol.
//!
//! All members begin the new protocol together, so none could learn from the others what it has signed
//! there (S8). Nor can a file on the validator's machine tell, since it may come from an image. So the
//! signer gets its mark as a guest's does (S9): while the former protocol is proven to go on.

use std::io;

use tidewater_ordering::{Anchor, Mark, MarkEntry};
use tidewater_protocol::{Epochs, Genesis};
use tidewater_signer::{Caller, Reply, Request, call_once};

use crate::files::{InFile, parse_file};
use crate::keyring::Keyring;
use crate::{NodeConfig, SetupError, ValidatorKeys};

/// A running signer that has all the voting keys in a validator's key files.
pub struct WaitingSigner {
    address: String,
    pub(crate) caller: Caller,
    mark: Mark,
}

impl WaitingSigner {
    /// Reads its mark.
    pub fn call(config: &NodeConfig, address: &str) -> Result<Self, SetupError> {
        Self::of(config, &Keyring::read(&config.keys)?.scan(), address)
    }

    /// Some of `all` name it already, if a set-up was cut short.
    pub(crate) fn of(
        config: &NodeConfig,
        all: &[ValidatorKeys],
        address: &str,
    ) -> Result<Self, SetupError> {
        let derived = || ValidatorKeys::for_signer(all).map(|it| it.link_key());
        let mut voters = all.iter().filter(|it| it.signing_seed.is_some());
        let caller = Caller {
            network: parse_file(&config.genesis, Genesis::from_json)?.network(),
            link_seed: voters.clone().next_back().unwrap_or(&all[0]).link_seed,
            signer: all
                .iter()
                .find_map(|it| it.signer)
                .map_or_else(derived, Ok)
                .in_file(&config.keys)?,
        };
        match call_once(address, &caller, &Request::Status).map_err(SetupError::Signer)? {
            Reply::Status(status, _) if voters.all(|it| status.voters.contains(&it.link_key())) => {
                Ok(Self { address: address.into(), caller, mark: status.mark })
            }
            _ => Err(SetupError::Signer(io::Error::other("it lacks one of these voting keys"))),
        }
    }

    /// Whether it knows how far its keys have signed.
    pub fn has_mark(&self) -> bool {
        self.mark.loss.is_none()
    }

    /// Has it note that its keys have signed nothing after the newest of `epochs`. That must be of a
    /// former protocol, and a quorum must have confirmed it after [`Self::call`] (C9).
    pub fn begin_mark(self, epochs: &Epochs) -> Result<(), SetupError> {
        assert!(epochs.newest().configuration().is_former(), "a signer may have signed in it");
        let entry = MarkEntry {
            epoch: epochs.newest().epoch().next(),
            anchor: Anchor::of(epochs),
            known_anchor: self.mark.anchor,
            known_loss: self.mark.loss,
            is_current: true,
            ..MarkEntry::default()
        };
        let enter = || {
            let reply = call_once(&self.address, &self.caller, &Request::Enter(entry.into()));
            reply.and_then(Reply::into_mark).map_err(SetupError::Signer)
        };
        if !self.mark.anchor.is_in(epochs) || enter()?.loss.is_some() {
            let problem = "it has not taken its mark, as after a restart; run this again";
            return Err(SetupError::Signer(io::Error::other(problem)));
        }
        Ok(())
    }
}
