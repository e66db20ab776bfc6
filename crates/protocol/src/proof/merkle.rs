//! Binary SHA-256 hash trees.
//!
//! Neighbours are paired from the left, and a node without a partner moves up
//! unchanged. Leaves and inner nodes are hashed behind different prefixes, so
//! neither can pass for the other.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Digest;

pub(crate) const LEAF_PREFIX: u8 = 0;
const INNER_PREFIX: u8 = 1;
pub(crate) const RESULTS_PREFIX: u8 = 2;
pub(crate) const CUT_PREFIX: u8 = 3;

pub(crate) fn join(left: &Digest, right: &Digest) -> Digest {
    Digest::sha256(&inner_node(left, right))
}

fn inner_node(left: &Digest, right: &Digest) -> [u8; 65] {
    let mut bytes = [INNER_PREFIX; 65];
    bytes[1..33].copy_from_slice(&left.0);
    bytes[33..].copy_from_slice(&right.0);
    bytes
}

/// A tree with all of its nodes, from which any path can be read.
#[derive(Clone, Debug)]
pub struct MerkleTree {
    /// The leaves first, the root last.
    levels: Vec<Vec<Digest>>,
}

impl MerkleTree {
    /// Builds the tree over leaf hashes, or over the roots of other trees.
    pub fn new(leaves: Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let (pairs, unpaired) = level.as_chunks::<2>();
            let nodes: Vec<_> = pairs.iter().map(|[left, right]| inner_node(left, right)).collect();
            levels.push([&Digest::sha256_of_each(&nodes), unpaired].concat());
        }
        Self { levels }
    }

    /// The root. All zero if there are no leaves.
    pub fn root(&self) -> Digest {
        self.levels.last().and_then(|level| level.first()).copied().unwrap_or_default()
    }

    /// The root over each 2^`depth` leaves, from the left.
    pub fn level(&self, depth: u32) -> &[Digest] {
        &self.levels[(self.levels.len() - 1).min(depth as usize)]
    }

    /// The path from one leaf to the root.
    pub fn path(&self, leaf: usize) -> MerklePath {
        let mut path = MerklePath::default();
        self.extend_path(&mut path, leaf);
        path
    }

    /// Continues a path that ends at one of this tree's leaves up to this tree's root.
    pub fn extend_path(&self, path: &mut MerklePath, leaf: usize) {
        path.siblings.reserve(self.levels.len());
        for (depth, level) in self.levels.iter().enumerate() {
            let node = leaf >> depth;
            if let Some(&sibling) = level.get(node ^ 1) {
                path.push(sibling, node & 1 == 1);
            }
        }
    }
}

/// The hashes that lead from a leaf to a root.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct MerklePath {
    /// Bit `i` is set if sibling `i` goes on the left.
    pub left_sides: u64,
    /// Nearest to the leaf first.
    pub siblings: Vec<Digest>,
}

impl MerklePath {
    pub(crate) fn push(&mut self, sibling: Digest, is_on_left: bool) {
        self.left_sides |= u64::from(is_on_left) << self.siblings.len();
        self.siblings.push(sibling);
    }

    /// The root that this path leads to from `leaf`, unless it is impossibly long
    /// or gives a side to a sibling that it lacks.
    pub fn root_from(&self, leaf: Digest) -> Option<Digest> {
        if (u64::BITS - self.left_sides.leading_zeros()) as usize > self.siblings.len() {
            return None;
        }
        self.siblings.iter().zip(0..).try_fold(leaf, |node, (sibling, depth)| {
            let on_left = self.left_sides.checked_shr(depth)? & 1 == 1;
            Some(if on_left { join(sibling, &node) } else { join(&node, sibling) })
        })
    }
}
