//! An id with its network.
//!
//! Validators sign "expired" for any id that is not in their log, even one that another network has
//! paid. So a client passes that on only if it knows that the transfer was signed for their network.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use parking_lot::Mutex;
use tidewater_protocol::{NetworkId, Transfer, TransferId};

/// They take about 15 MB.
const MAX_SENT_IDS: usize = 1 << 18;

/// What to keep of a transfer in order to ask about it later. As text it is `ID@NETWORK`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FullId {
    /// The transfer's id.
    pub id: TransferId,
    /// The network for which it was signed. A bare id has none.
    pub network: Option<NetworkId>,
}

impl From<&Transfer> for FullId {
    fn from(transfer: &Transfer) -> Self {
        Self { id: transfer.id(), network: Some(transfer.network()) }
    }
}

impl From<TransferId> for FullId {
    fn from(id: TransferId) -> Self {
        Self { id, network: None }
    }
}

impl fmt::Display for FullId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.id)?;
        self.network.map_or(Ok(()), |network| write!(formatter, "@{network}"))
    }
}

impl FromStr for FullId {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once('@') {
            Some((id, network)) => Ok(Self { id: id.parse()?, network: Some(network.parse()?) }),
            None => Ok(Self { id: text.parse()?, network: None }),
        }
    }
}

/// The latest of a network's own transfers that its clients were given, and may be asked about by
/// their bare ids.
#[derive(Debug, Default)]
pub(crate) struct SentIds(Mutex<BTreeSet<TransferId>>);

impl SentIds {
    pub fn add(&self, id: TransferId) {
        let mut ids = self.0.lock();
        ids.insert(id);
        if ids.len() > MAX_SENT_IDS {
            ids.pop_first();
        }
    }

    pub fn contains(&self, id: TransferId) -> bool {
        self.0.lock().contains(&id)
    }
}
