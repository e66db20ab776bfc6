//! The opening balances, which only a start without any checkpoint reads.

use tidewater_ledger::Ledger;
use tidewater_protocol::{Committee, OpeningBalances};
use tidewater_storage::Error;

/// Says whether they could be read now.
pub type OpeningCheck = Box<dyn Fn() -> bool + Send + Sync>;

/// Where they come from.
pub trait Opening {
    /// Reads them, checks them against genesis, and gives the ledger before the first block.
    fn ledger(&self, founders: &Committee) -> Result<Ledger, Error>;

    /// For a running validator, before it gives up its state for a replay from genesis (W17).
    fn check(&self) -> OpeningCheck {
        Box::new(|| true)
    }
}

impl Opening for OpeningBalances {
    fn ledger(&self, founders: &Committee) -> Result<Ledger, Error> {
        Ok(Ledger::new(founders, self))
    }
}
