//! What this validator must keep of coded history, and what it has.

use tidewater_protocol::{Duty, KeptPieces, LinkKey};

use super::Reader;

impl Reader {
    /// Says which keys are this validator's. Until then it is dealt no pieces, and drops nothing.
    pub fn set_link_keys(&self, link_keys: Vec<LinkKey>) {
        self.shared.set_link_keys(link_keys);
    }

    /// What it must keep, as of a recent block.
    pub fn duty(&self) -> Duty {
        self.shared.duty()
    }

    /// What it may declare. `None` if it has no pieces to keep.
    pub fn kept_pieces(&self) -> Option<KeptPieces> {
        self.shared.kept_pieces()
    }
}
