//! X1: the pieces are dealt evenly, and members keep what they can of the deal before.

use super::{PIECE_COUNT, PieceSet};

/// Shares out a total, so that no two shares differ by more than one.
struct Shares {
    taken: Vec<usize>,
    least: usize,
    /// How many more shares may exceed the least.
    spare: usize,
}

impl Shares {
    fn new(total: usize, count: usize) -> Self {
        Self { taken: vec![0; count], least: total / count, spare: total % count }
    }

    fn has_room(&self, index: usize) -> bool {
        self.taken[index] < self.least + usize::from(self.spare > 0)
    }

    fn take(&mut self, index: usize) {
        self.taken[index] += 1;
        self.spare -= usize::from(self.taken[index] > self.least);
    }
}

/// The pieces of each member, given those that it had. Up to [`PIECE_COUNT`] members, each piece has
/// one keeper. From there on, each member has one piece.
pub(super) fn deal(former: &[PieceSet]) -> Vec<PieceSet> {
    let (size, total) = (former.len(), former.len().max(PIECE_COUNT));
    let (mut by_member, mut by_piece) = (Shares::new(total, size), Shares::new(total, PIECE_COUNT));
    let any = (0..size).map(|member| (member, (0..PIECE_COUNT as u8).collect()));
    let mut dealt = vec![PieceSet::default(); size];
    for (member, offered) in former.iter().copied().enumerate().chain(any) {
        for piece in offered.iter() {
            if by_member.has_room(member) && by_piece.has_room(piece.into()) {
                by_member.take(member);
                by_piece.take(piece.into());
                dealt[member] = dealt[member] | PieceSet::from_iter([piece]);
            }
        }
    }
    dealt
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Committee, PIECES_NEEDED};

    /// The fewest pieces that the honest members of a quorum can have.
    fn fewest_honest_pieces(dealt: &[PieceSet]) -> usize {
        let faulty = (dealt.len() - 1) / 3;
        let honest = (dealt.len() + faulty) / 2 + 1 - faulty;
        let repeats = |pieces: &PieceSet| dealt.iter().filter(|it| *it == pieces).count();
        let mut worst_first = dealt.to_vec();
        worst_first
            .sort_by_cached_key(|it| (it.len(), dealt.len() - repeats(it), it.iter().next()));
        worst_first[..honest].iter().fold(PieceSet::default(), |all, &it| all | it).len()
    }

    #[test]
    fn x1_the_honest_members_of_a_quorum_have_a_piece_to_spare_at_every_size() {
        let fewest = |size| fewest_honest_pieces(&deal(&vec![PieceSet::default(); size]));
        assert_eq!((1..=Committee::MAX_SIZE).map(fewest).min(), Some(PIECES_NEEDED + 1));
        assert_eq!([4, 16, 100].map(fewest), [50, 36, 34]);
    }

    proptest! {
        #[test]
        fn x1_any_change_leaves_an_even_deal(
            changes in prop::collection::vec((any::<u128>(), 1..200usize), 1..5),
        ) {
            let mut dealt = Vec::new();
            for (mut leavers, size) in changes {
                dealt.retain(|_| {
                    leavers = leavers.rotate_left(1);
                    leavers & 3 != 0
                });
                dealt.resize(size, PieceSet::default());
                dealt = deal(&dealt);
                let total = size.max(PIECE_COUNT);
                let is_even = |share: usize, among| (total / among..=total.div_ceil(among)).contains(&share);
                let keepers = |piece| dealt.iter().filter(|it| it.contains(piece)).count();
                prop_assert!(dealt.iter().all(|it| is_even(it.len(), size)));
                prop_assert!((0..PIECE_COUNT as u8).all(|it| is_even(keepers(it), PIECE_COUNT)));
                prop_assert!(fewest_honest_pieces(&dealt) > PIECES_NEEDED);

                // If one member is replaced, no other has anything to fetch.
                let replaced = [&[PieceSet::default()], &dealt[1..]].concat();
                prop_assert_eq!(&deal(&replaced)[1..], &dealt[1..]);
            }
        }
    }
}
