//! Who this validator is, and on which network.

use std::fs;
use std::sync::Arc;

use tidewater_protocol::{Committee, Genesis, OpeningBalances, Signer};

use super::files::{FileError, InFile, parse_file};
use super::{NodeConfig, ValidatorKeys};

/// Genesis and this validator's keys, checked against each other.
pub(crate) struct Identity {
    pub(crate) genesis: Genesis,
    pub(crate) committee: Arc<Committee>,
    pub(crate) keys: ValidatorKeys,
    pub(crate) signer: Arc<dyn Signer>,
}

impl Identity {
    /// Reads all the files that `config` names, and changes none.
    pub(crate) fn read(config: &NodeConfig) -> Result<(Self, OpeningBalances), FileError> {
        let genesis = parse_file(&config.genesis, Genesis::from_json)?;
        let committee = genesis.committee().in_file(&config.genesis)?;
        let keys = ValidatorKeys::read(&config.keys)?;
        let outsider = format!("no validator in {} has these keys", config.genesis.display());
        let me = keys.place_in(&genesis).ok_or(outsider).in_file(&config.keys)?;
        let signer = keys.signing_key().into_signer(me);

        let path = &config.opening_balances;
        let opening = OpeningBalances::load(fs::read(path).in_file(path)?.into(), &genesis);
        Ok((Self { genesis, committee, keys, signer }, opening.in_file(path)?))
    }
}
