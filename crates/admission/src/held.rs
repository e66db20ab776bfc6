//! Refusals that rest on the ledger's state, while the validator confirms that it is current (C9).
//!
//! A validator that lags, even by one block, could otherwise refuse a transfer that has been acked.

use std::collections::VecDeque;

use tidewater_protocol::{Epoch, TransferId, Uptime};
use tidewater_rpc::Reason;

use crate::Screen;
use crate::queue::Origin;

/// Transfers of one ticket, all of which are waiting.
pub(crate) enum Doubt<C> {
    /// The rules of this epoch do not allow them, each for its reason.
    Unfit { epoch: Epoch, ticket: u64, origin: Origin<C>, faults: Vec<(TransferId, Reason)> },
    /// The ledger would not take them.
    Screened(Screen<C>),
}

impl<C> Doubt<C> {
    /// Their ticket, their origin and their ids.
    pub fn into_parts(self) -> (u64, Origin<C>, Vec<TransferId>) {
        match self {
            Self::Unfit { ticket, origin, faults, .. } => {
                (ticket, origin, faults.into_iter().map(|(id, _)| id).collect())
            }
            Self::Screened(Screen { ticket, origin, transfers, .. }) => {
                (ticket, origin, transfers.into_iter().map(|(id, _)| id).collect())
            }
        }
    }
}

/// Oldest first. The waiters' limit and the queue's memory bound it.
pub(crate) struct Held<C>(VecDeque<(Uptime, Doubt<C>)>);

impl<C> Held<C> {
    pub fn new() -> Self {
        Self(VecDeque::new())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, now: Uptime, doubt: Doubt<C>) {
        self.0.push_back((now, doubt));
    }

    /// The oldest, if it has been held since `time` or longer.
    pub fn pop_since(&mut self, time: Uptime) -> Option<Doubt<C>> {
        self.0.pop_front_if(|(since, _)| *since <= time).map(|(_, doubt)| doubt)
    }
}
