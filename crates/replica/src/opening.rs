//! The opening balances, which only a start without any checkpoint reads.

use tidewater_protocol::OpeningBalances;
use tidewater_storage::Error;

/// Where they come from.
pub trait Opening {
    /// Reads them, and checks them against genesis.
    fn balances(&self) -> Result<OpeningBalances, Error>;
}

impl Opening for OpeningBalances {
    fn balances(&self) -> Result<OpeningBalances, Error> {
        Ok(self.clone())
    }
}
