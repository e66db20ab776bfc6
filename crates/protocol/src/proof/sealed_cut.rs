//! One cut, with the proof that a quorum has sealed it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{CertifiedSeal, Cut, MerklePath};

/// Proves a cut's last block final, and with it all before, and fixes the results of its blocks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedCut {
    /// The cut.
    pub cut: Cut,
    /// From its leaf to the seal's history root.
    pub path: MerklePath,
    /// The seal of this cut, or of any later one.
    pub seal: CertifiedSeal,
}

impl SealedCut {
    /// Whether the seal covers the cut. Its signature is for the caller to check.
    pub fn is_covered(&self) -> bool {
        self.path.root_from(self.cut.leaf()) == Some(self.seal.statement.seal.history_root)
    }
}
