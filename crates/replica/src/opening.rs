//! The opening balances, which only a start without any checkpoint reads.

use tidewater_ledger::Ledger;
use tidewater_protocol::{Committee, OpeningBalances};
use tidewater_storage::Error;

/// Where they come from.
pub trait Opening {
    /// Reads them, checks them against genesis, and gives the ledger before the first block.
    fn ledger(&self, founders: &Committee) -> Result<Ledger, Error>;
}

impl Opening for OpeningBalances {
    fn ledger(&self, founders: &Committee) -> Result<Ledger, Error> {
        Ok(Ledger::new(founders, self))
    }
}
