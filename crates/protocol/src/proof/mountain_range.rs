//! Hash trees that only grow: Merkle mountain ranges.
//!
//! A range has the same root and the same paths as a [`MerkleTree`](crate::MerkleTree) over its
//! leaves, so clients need no second verifier. But it takes a leaf without reading the earlier
//! ones, and a node that it has made never changes.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::proof::merkle::join;
use crate::{Digest, MerklePath};

/// The root of the 2^`level` leaves that end with `last_leaf`. Level 0 is that leaf itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RangeNode {
    /// The leaf that completed it, counted from 0.
    pub last_leaf: u64,
    /// Its distance from the leaves.
    pub level: u32,
}

impl RangeNode {
    /// Its place, from 0, among all the nodes that [`Peaks::push`] has returned.
    pub fn index(self) -> u64 {
        Self::count_for(self.last_leaf) + u64::from(self.level)
    }

    /// How many nodes a range of `leaf_count` leaves has.
    pub fn count_for(leaf_count: u64) -> u64 {
        2 * leaf_count - u64::from(leaf_count.count_ones())
    }

    /// The nodes without a parent, from the left.
    fn peaks(leaf_count: u64) -> impl Iterator<Item = Self> {
        let levels = (0..u64::BITS).rev().filter(move |level| leaf_count >> level & 1 == 1);
        levels.map(move |level| Self { last_leaf: (leaf_count >> level << level) - 1, level })
    }
}

/// All that a range needs to give its root and to grow: at most 64 hashes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Peaks {
    leaf_count: u64,
    /// One for each bit that is set in `leaf_count`, the highest first.
    hashes: Vec<Digest>,
}

impl Peaks {
    /// The peaks of the first `leaf_count` leaves of a stored range.
    pub fn read<E>(
        leaf_count: u64,
        node: impl FnMut(RangeNode) -> Result<Digest, E>,
    ) -> Result<Self, E> {
        let hashes = RangeNode::peaks(leaf_count).map(node).collect::<Result<_, _>>()?;
        Ok(Self { leaf_count, hashes })
    }

    /// How many leaves there are.
    pub fn leaf_count(&self) -> u64 {
        self.leaf_count
    }

    /// Adds a leaf, and returns the new nodes by level, from the leaf up. Whoever will want paths
    /// stores them.
    pub fn push(&mut self, leaf: Digest) -> Vec<Digest> {
        let merged = self.hashes.len() - self.leaf_count.trailing_ones() as usize;
        let (mut peak, mut nodes) = (leaf, vec![leaf]);
        for left in self.hashes.drain(merged..).rev() {
            peak = join(&left, &peak);
            nodes.push(peak);
        }
        self.hashes.push(peak);
        self.leaf_count += 1;
        nodes
    }

    /// The root. All zero if there are no leaves.
    pub fn root(&self) -> Digest {
        root_over(&self.hashes).unwrap_or_default()
    }

    /// Continues a path that ends at `leaf` up to [`Self::root`]. It reads one node for each level.
    ///
    /// # Panics
    ///
    /// If there is no such leaf.
    pub fn extend_path<E>(
        &self,
        path: &mut MerklePath,
        leaf: u64,
        mut node: impl FnMut(RangeNode) -> Result<Digest, E>,
    ) -> Result<(), E> {
        let mut peaks = RangeNode::peaks(self.leaf_count).enumerate();
        let (place, peak) = peaks.find(|(_, it)| leaf <= it.last_leaf).expect("the leaf exists");
        for level in 0..peak.level {
            let ours = leaf >> level;
            let last_leaf = (((ours ^ 1) + 1) << level) - 1;
            path.push(node(RangeNode { last_leaf, level })?, ours & 1 == 1);
        }
        if let Some(later) = root_over(&self.hashes[place + 1..]) {
            path.push(later, false);
        }
        self.hashes[..place].iter().rev().for_each(|&earlier| path.push(earlier, true));
        Ok(())
    }
}

fn root_over(peaks: &[Digest]) -> Option<Digest> {
    peaks.iter().rev().copied().reduce(|right, left| join(&left, &right))
}

impl BorshSerialize for Peaks {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.leaf_count.serialize(writer)?;
        self.hashes.iter().try_for_each(|hash| hash.serialize(writer))
    }
}

impl BorshDeserialize for Peaks {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::read(u64::deserialize_reader(reader)?, |_| Digest::deserialize_reader(reader))
    }
}
