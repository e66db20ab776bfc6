//! Checks many inclusions in one block for little more than the hashes of their leaves.
//!
//! A client's transfers lie side by side in a batch. So a path soon meets the one before it, and
//! what lies above that node has been hashed already.

use crate::proof::merkle::join;
use crate::{BlockResults, Digest, Inclusion, MerklePath, ReceiptError};

/// The same as [`Inclusion::check`] for each.
pub fn check_inclusions<'a>(
    all: impl IntoIterator<Item = &'a Inclusion>,
    results: &BlockResults,
) -> Result<(), ReceiptError> {
    // The nodes of the last path, from its leaf up. The root is not among them.
    let mut nodes = Vec::new();
    let mut previous = None;
    for inclusion in all {
        let is_in_range =
            (results.first_position..results.next_position()).contains(&inclusion.entry.position);
        let last = previous.replace(inclusion);
        if !(is_in_range && leads_to(results.root, inclusion, last, &mut nodes)) {
            return Err(ReceiptError::NotIncluded);
        }
    }
    Ok(())
}

fn leads_to(
    root: Digest,
    this: &Inclusion,
    last: Option<&Inclusion>,
    nodes: &mut Vec<Digest>,
) -> bool {
    let (sides, siblings) = (this.path.left_sides, &this.path.siblings);
    if !((u64::BITS - sides.leading_zeros()) as usize..=u64::BITS as usize)
        .contains(&siblings.len())
    {
        return false;
    }
    let last = last.map(|it| &it.path).filter(|it| it.siblings.len() == siblings.len());
    nodes.resize(siblings.len(), Digest::default());
    let mut node = this.entry.leaf();
    for (depth, sibling) in siblings.iter().enumerate() {
        let goes_on_alike = |last: &&MerklePath| {
            last.left_sides >> depth == sides >> depth
                && last.siblings[depth..] == siblings[depth..]
        };
        if std::mem::replace(&mut nodes[depth], node) == node && last.iter().any(goes_on_alike) {
            return true;
        }
        node = if sides >> depth & 1 == 1 { join(sibling, &node) } else { join(&node, sibling) };
    }
    node == root
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        BlockDigest, Height, LogEntry, MerkleTree, Outcome, Position, Timestamp, TransferId,
    };

    #[test]
    fn checking_together_agrees_with_checking_each_alone_whatever_is_changed() {
        let entry = |at: u8| LogEntry {
            id: TransferId([at; 32]),
            position: Position(at.into()),
            outcome: Outcome::Applied,
        };
        let tree = MerkleTree::new((0..11).map(|at| entry(at).leaf()).collect());
        let results = BlockResults {
            height: Height(1),
            block: BlockDigest([1; 32]),
            timestamp: Timestamp(1),
            date: None,
            first_position: Position(0),
            entry_count: 11,
            root: tree.root(),
        };
        let inclusion = |at: u8| Inclusion { entry: entry(at), path: tree.path(at.into()) };
        let truth = [0, 1, 1, 2, 3, 7, 8, 10, 9, 4].map(inclusion);
        assert_eq!(check_inclusions(&truth, &results), Ok(()));
        let changes: [fn(&mut Inclusion, usize); 6] = [
            |it, at| it.entry.id.0[at] ^= 1,
            |it, at| it.entry.position.0 += 1 + 4 * at as u64,
            |it, at| it.path.left_sides ^= 1 << at,
            |it, at| it.path.siblings.iter_mut().skip(at).take(1).for_each(|it| it.0[0] ^= 1),
            |it, at| it.path.siblings.truncate(at),
            |it, at| it.path.siblings.resize(at * 20, Digest::default()),
        ];
        for (index, at) in (0..truth.len()).flat_map(|index| (0..5).map(move |at| (index, at))) {
            for change in changes {
                let mut all = truth.clone();
                change(&mut all[index], at);
                assert_eq!(check_inclusions(&all, &results), all[index].check(&results));
            }
        }
    }
}
