//! How far the others have executed, while our own executor lags (C9).
//!
//! Only execution shows which block ends an epoch, and the old committee goes on ordering beyond it.
//! But nobody signs results beyond it (H1). So a final block whose results f+1 members have signed
//! shows that no earlier block ended the epoch.

use std::sync::Arc;

use tidewater_protocol::{Block, BlockDigest, BlockResults, Committee, Height, ValidatorIndex};

use crate::chain::Chain;

#[derive(Clone, Copy, Default)]
struct Member {
    /// The newest final block whose results it has signed.
    signed: Height,
    /// A later one. It may yet be abandoned, with an ancestor that did not end the epoch.
    awaited: Option<(Height, BlockDigest)>,
}

impl Member {
    fn review(&mut self, chain: &Chain) {
        if let Some((height, digest)) = self.awaited.take_if(|it| it.0 <= chain.committed().height)
            && chain.unexecuted_at(height).is_some_and(|it| it.digest() == digest)
        {
            self.signed = height;
        }
    }
}

pub(crate) struct Frontier {
    members: Vec<Member>,
    one_honest: usize,
}

impl Frontier {
    pub fn new(committee: &Committee) -> Self {
        let members = vec![Member::default(); committee.size()];
        Self { members, one_honest: committee.one_honest() }
    }

    pub fn on_share(&mut self, member: ValidatorIndex, results: &BlockResults, chain: &Chain) {
        let member = &mut self.members[member.as_usize()];
        member.review(chain);
        if member.signed < results.height {
            member.awaited.get_or_insert((results.height, results.block));
        }
    }

    /// The newest final block that an honest member has executed, unless we have too.
    pub fn block<'a>(&mut self, chain: &'a Chain) -> Option<&'a Arc<Block>> {
        self.members.iter_mut().for_each(|it| it.review(chain));
        let mut heights = Vec::from_iter(self.members.iter().map(|it| it.signed));
        chain.unexecuted_at(*heights.select_nth_unstable(self.members.len() - self.one_honest).1)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Digest, Position};
    use tidewater_testkit::{START, TestNetwork};

    use super::*;
    use crate::Restored;

    fn results(height: u64, block: BlockDigest) -> BlockResults {
        let (height, first_position, root) = (Height(height), Position(0), Digest([0; 32]));
        let (timestamp, date, entry_count) = (START, None, 1);
        BlockResults { height, block, timestamp, date, first_position, entry_count, root }
    }

    #[test]
    fn c9_a_block_counts_once_it_is_final_and_more_than_f_have_signed_its_results() {
        let network = TestNetwork::new(4);
        let first = network.block(network.committee.root(), START, &[]);
        let second = network.block(first.reference(), START.next(), &[]);
        let abandoned = network.block(first.reference(), START.next().next(), &[]);
        let mut chain = Chain::new(&Restored::default());
        let mut frontier = Frontier::new(&network.committee);
        for (member, block) in [(1, &second), (2, &abandoned), (3, &first)] {
            let results = results(block.height().0, block.digest());
            frontier.on_share(ValidatorIndex(member), &results, &chain);
        }
        assert!(frontier.block(&chain).is_none());
        chain.extend(network.commit(&[first, second.clone()]));
        assert_eq!(frontier.block(&chain).map(|it| it.height()), Some(Height(1)));
        frontier.on_share(ValidatorIndex(2), &results(2, second.digest()), &chain);
        assert_eq!(frontier.block(&chain).map(|it| it.height()), Some(Height(2)));
    }
}
