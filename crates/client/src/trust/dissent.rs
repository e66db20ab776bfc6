//! Who may dispute which handovers (K6).
//!
//! A member that we know only from a handover cannot alone dispute that one, or any before it. If our chain
//! is true, it is a liar with retired keys. If ours is forged, the forger has chosen its address.

use std::collections::HashSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_protocol::{Epoch, PublicKey};

/// The members of one committee whose chain was last heard to differ from ours.
pub(crate) struct Dissent {
    epoch: Epoch,
    /// So many include an honest one.
    enough: usize,
    members: Mutex<HashSet<PublicKey>>,
}

impl Dissent {
    pub fn new(epoch: Epoch, enough: usize) -> Arc<Self> {
        Arc::new(Self { epoch, enough, members: Mutex::default() })
    }
}

/// Whoever answers at an address.
pub(crate) enum Witness {
    /// The user has given the address.
    Chosen,
    /// The chain has given it.
    Published(PublicKey, Arc<Dissent>),
}

impl Witness {
    /// Notes whether it has our chain. Gives the epoch after which it may dispute the handovers.
    pub fn testify(&self, agrees: bool) -> Epoch {
        let Self::Published(member, dissent) = self else { return Epoch(0) };
        let mut members = dissent.members.lock();
        _ = if agrees { members.remove(member) } else { members.insert(*member) };
        if members.len() < dissent.enough { dissent.epoch } else { Epoch(0) }
    }
}
