//! Ends a former version without the old program, for one who holds the keys of a quorum.
//!
//! It adds to the log what the old validators would have added: the blocks that were under way, an
//! amendment, the declarations of readiness, and the handover. So the history passes any audit.

use std::sync::Arc;

use tidewater_node::ValidatorKeys;
use tidewater_protocol::{
    Approved, Batch, Block, BlockHeader, Certified, Change, Commit, CommitVote, Committee,
    Document, GovernanceEntry, NEWEST_VERSION, Ready, Round, Statement, Tally, Timestamp, Transfer,
    ValidatorIndex, WalletKey,
};

use crate::member::has_ended;
use crate::old::certified_blocks;
use crate::replay::{Gap, Replay};
use crate::{Error, OldFolder};

/// The secret keys of a network's members, of any epoch.
pub(crate) struct Keys<'a> {
    pub validators: Vec<ValidatorKeys>,
    pub governance: &'a [WalletKey],
}

impl Keys<'_> {
    /// Carries on from the last stored commit. What it adds depends only on the old files, so it is
    /// the same for every member.
    pub fn end_log(
        &self,
        replay: &mut Replay<'_>,
        folders: &[OldFolder],
        now: Timestamp,
    ) -> Result<(), Error> {
        let committee = replay.epochs().newest().clone();
        if replay.unsigned_handover().is_none() {
            self.check_voting_logs(&committee, folders)?;
            let blocks = certified_blocks(folders, committee.epoch(), &replay.head())?;
            self.commit(replay, blocks, None)?;
        }
        if let Some(Gap(height)) = replay.gap() {
            return Err(Error::Lost(height));
        }
        while !has_ended(&replay.epochs()) {
            if replay.unsigned_handover().is_none() {
                self.amend(replay, now)?;
            }
            let (handover, mut epochs) = (replay.unsigned_handover().cloned(), replay.epochs());
            epochs.extend(self.certify(epochs.newest(), handover.ok_or(Error::NotAmended)?)?)?;
            replay.enter(&epochs)?;
        }
        Ok(())
    }

    /// Every quorum that may have committed a block must have a member among the folders.
    fn check_voting_logs(&self, committee: &Committee, folders: &[OldFolder]) -> Result<(), Error> {
        let has_folder = |keys: &ValidatorKeys| folders.iter().any(|it| it.owner == keys.owner());
        let found = self.members(committee).filter(|(_, keys)| has_folder(keys)).count();
        let needed = committee.size() - committee.quorum() + 1;
        if found < needed { Err(Error::TooFew("data folders", needed)) } else { Ok(()) }
    }

    /// Adds a block that raises the version, and in which everybody is ready for that.
    fn amend(&self, replay: &mut Replay<'_>, now: Timestamp) -> Result<(), Error> {
        let (committee, head) = (replay.epochs().newest().clone(), replay.head());
        let governance = replay.governance();
        // G14. A block that is dated ahead of the clocks would let new transfers expire.
        let wait = governance.lasts_until().since(now.max(head.timestamp));
        if !wait.is_zero() {
            return Err(Error::TooSoon(wait.as_secs() + 1));
        }
        let timestamp = head.timestamp.next().max(governance.lasts_until());
        let amendment = governance.draft(vec![Change::RaiseVersion(NEWEST_VERSION)], timestamp);
        let (network, configuration) = (committee.network(), committee.configuration());
        let ready = Ready { subject: amendment.hash(network), is_history_whole: true };
        let mut approved = Approved::new(amendment);
        for key in self.governance.iter().filter(|key| configuration.member(key.id()).is_some()) {
            approved.add(approved.document.approve(network, key));
        }
        let link_keys: Vec<_> =
            self.members(&committee).map(|(_, it)| it.declaring_key()).collect();
        if approved.approvals.len() < committee.quorum() {
            return Err(Error::TooFew("governance keys", committee.quorum()));
        } else if link_keys.len() < committee.size() {
            return Err(Error::TooFew("validator keys", committee.size()));
        }

        let sign = |entry, key| sign(entry, key, &committee, timestamp);
        let mut entries = vec![sign(GovernanceEntry::Amend(approved), &link_keys[0])];
        entries.extend(link_keys.iter().map(|key| sign(GovernanceEntry::Ready(ready), key)));
        let author = ValidatorIndex(0);
        let batch = Batch::seal(author, timestamp, timestamp, &entries).in_epoch(committee.epoch());
        let header = BlockHeader {
            // Above every round in which the validators have voted.
            round: Round(u32::MAX.into()),
            height: head.height.next(),
            parent: head.block,
            timestamp,
            date: None,
            proposer: author,
            successor: None,
            draw: 0,
        };
        let block = Block::new(header, vec![self.certify(&committee, *batch.header())?]);
        self.commit(replay, vec![block.into()], Some(batch))
    }

    fn commit(
        &self,
        replay: &mut Replay<'_>,
        blocks: Vec<Arc<Block>>,
        batch: Option<Batch>,
    ) -> Result<(), Error> {
        let Some(last) = blocks.last() else { return Ok(()) };
        let proof = self.certify(replay.epochs().newest(), CommitVote(last.reference()))?;
        replay.extend(Commit { blocks, proof }, batch)
    }

    fn certify<S: Statement + Clone>(
        &self,
        committee: &Committee,
        statement: S,
    ) -> Result<Certified<S>, Error> {
        let mut tally = Tally::new(statement);
        for (index, keys) in self.members(committee) {
            let Some(key) = keys.voting_key() else { continue };
            tally.add(key.into_signer(index).share(committee, tally.statement()));
        }
        let certified = tally.sum(committee).filter(|_| tally.is_full(committee));
        certified.ok_or(Error::TooFew("validator keys", committee.quorum()))
    }

    fn members(
        &self,
        committee: &Committee,
    ) -> impl Iterator<Item = (ValidatorIndex, &ValidatorKeys)> {
        let seated = |keys| Some((ValidatorKeys::place_in(keys, committee.configuration())?, keys));
        std::collections::BTreeMap::from_iter(self.validators.iter().filter_map(seated)).into_iter()
    }
}

fn sign(entry: GovernanceEntry, key: &WalletKey, committee: &Committee, at: Timestamp) -> Transfer {
    let unsigned = entry.order(committee.network(), key.id(), at).unsigned();
    unsigned.and_then(|it| key.cosign(&it)).expect("the entry is well formed")
}
