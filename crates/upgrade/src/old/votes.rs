//! The blocks that only voting logs hold.
//!
//! A client has a receipt as soon as a quorum has sent its commit votes, and all validators may
//! stop before any has stored that commit. But each of those voters has synced the block's quorum
//! certificate, and every higher certificate is for a descendant (S1 to S4).

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::BorshDeserialize;
use tidewater_protocol::{
    Block, BlockDigest, BlockRef, BlockResults, Certified, CommitCertificate, Epoch,
    QuorumCertificate, Rank, Round, Vote, codec,
};

use super::OldFolder;
use super::folder::read_file;
use crate::Error;

#[derive(BorshDeserialize)]
struct VotingRecord {
    _sequence: u64,
    _rules: (Option<Vote>, Rank, Round),
    certified: Option<QuorumCertificate>,
    _timed_out: Option<(Round, Vec<Certified<Timeout>>)>,
    _committed: Option<CommitCertificate>,
    block: Option<Arc<Block>>,
}

type Timeout = (Round, Rank);

/// The blocks of `epoch` that lead from `head` to the highest certified one, oldest first. If the
/// folders are a quorum's, these include every block that has become final.
pub(crate) fn certified_blocks(
    folders: &[OldFolder],
    epoch: Epoch,
    head: &BlockResults,
) -> Result<Vec<Arc<Block>>, Error> {
    let (mut voted, mut highest) = (BTreeMap::<BlockDigest, Arc<Block>>::new(), None::<BlockRef>);
    for folder in folders {
        for number in folder.numbered("votes-")? {
            let name = format!("votes-{number:010}");
            let file = read_file(&folder.path.join(&name))?.unwrap_or_default();
            let records = folder.key.of_file(&name).scan(&file).0.into_iter();
            let bodies = records.filter(|it| it.key.epoch() == epoch).filter_map(|it| it.body);
            for record in bodies.flat_map(codec::decode::<VotingRecord>) {
                highest = highest.max(record.certified.map(|it| it.statement.block));
                let block = record.block.filter(|block| block.height() > head.height);
                voted.extend(block.map(|block| (block.digest(), block)));
            }
        }
    }
    let Some(mut wanted) = highest.filter(|it| it.height > head.height).map(|it| it.digest) else {
        return Ok(Vec::new());
    };
    let mut blocks = Vec::new();
    while wanted != head.block {
        let block = voted.remove(&wanted).ok_or(Error::Lost(head.height.next()))?;
        wanted = block.header().parent;
        blocks.push(block);
    }
    blocks.reverse();
    Ok(blocks)
}
