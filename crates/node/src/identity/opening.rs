//! The opening balances file. A validator that has a checkpoint does not read it, since it may be huge.

use std::path::{Path, PathBuf};
use std::{fs, io};

use parking_lot::Mutex;
use tidewater_protocol::{Committee, Genesis, OpeningBalances};
use tidewater_replica::{Error, Ledger, Opening, OpeningCheck};
use tidewater_setup::{FileError, InFile, NodeConfig};

use crate::WrapLedger;

pub(crate) struct OpeningFile {
    path: PathBuf,
    genesis: Genesis,
    /// How many balances it holds.
    pub(crate) count: usize,
    pub(crate) wrap: Option<WrapLedger>,
    /// What a first start has read, so as to refuse a wrong file before it changes anything.
    checked: Mutex<Option<OpeningBalances>>,
}

impl OpeningFile {
    pub(crate) fn open(
        config: &NodeConfig,
        genesis: &Genesis,
        is_first_start: bool,
    ) -> Result<Self, FileError> {
        let (path, genesis) = (config.opening_balances.clone(), genesis.clone());
        let count =
            fs::metadata(&path).in_file(&path)?.len() as usize / OpeningBalances::RECORD_BYTES;
        let file = Self { path, genesis, count, wrap: None, checked: Mutex::default() };
        *file.checked.lock() =
            is_first_start.then(|| file.read()).transpose().in_file(&file.path)?;
        Ok(file)
    }

    fn read(&self) -> io::Result<OpeningBalances> {
        read(&self.path, &self.genesis)
    }
}

fn read(path: &Path, genesis: &Genesis) -> io::Result<OpeningBalances> {
    OpeningBalances::load(fs::read(path)?.into(), genesis).map_err(io::Error::other)
}

impl Opening for OpeningFile {
    fn ledger(&self, founders: &Committee) -> Result<Ledger, Error> {
        let read = self.checked.lock().take().map_or_else(|| self.read(), Ok);
        let balances = read.map_err(|source| Error::Io {
            operation: "use",
            file: self.path.display().to_string(),
            source,
        })?;
        let ledger = Ledger::new(founders, &balances);
        Ok(match &self.wrap {
            Some(wrap) => wrap(ledger),
            None => ledger,
        })
    }

    fn check(&self) -> OpeningCheck {
        let (path, genesis) = (self.path.clone(), self.genesis.clone());
        Box::new(move || {
            let complain = |error: &io::Error| {
                tracing::error!(file = %path.display(), %error, "put the opening balances back: a lost file can only be made from them");
            };
            read(&path, &genesis).inspect_err(complain).is_ok()
        })
    }
}
