//! One validator's votes: that they never conflict, and never leave before they are synced.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use tidewater_ordering::{Message, Rules, Timeout};
use tidewater_protocol::{BlockDigest, BlockRef, Rank, Round};

#[derive(Default)]
pub struct Ballots {
    votes: BTreeMap<Rank, BlockDigest>,
    commit_votes: BTreeMap<Rank, BlockDigest>,
    /// For each round given up, the lowest rank that it reported.
    timeouts: BTreeMap<Round, Rank>,
    /// The last round in which it voted before its last start.
    voted_before_start: Round,
    written: Memory,
    synced: Memory,
}

/// What a voting record commits its validator to.
#[derive(Clone, Copy, Debug, Default)]
struct Memory {
    voted: Rank,
    certified: Rank,
    given_up: Round,
}

impl Memory {
    fn of(mut record: &[u8]) -> Self {
        // The rest of the record is a block, which is dear to decode and of no interest here.
        let (_, mut rules) = <(u64, Rules)>::deserialize(&mut record).expect("a record has rules");
        Self {
            voted: rules.last_vote().map(|vote| vote.block.rank()).unwrap_or_default(),
            given_up: rules.given_up(),
            certified: rules.time_out(Round(0)).highest,
        }
    }

    fn covers(self, other: Self) -> bool {
        self.voted >= other.voted
            && self.certified >= other.certified
            && self.given_up >= other.given_up
    }
}

impl Ballots {
    pub fn on_record(&mut self, record: &[u8]) {
        self.written = Memory::of(record);
    }

    pub fn on_synced(&mut self) {
        self.synced = self.written;
    }

    pub fn on_start(&mut self, newest_record: Option<&[u8]>) -> Result<(), String> {
        let (before, found) = (self.synced, newest_record.map(Memory::of).unwrap_or_default());
        (self.written, self.synced) = (found, found);
        self.voted_before_start = self.votes.keys().last().map_or(Round(0), |rank| rank.round);
        if found.covers(before) {
            Ok(())
        } else {
            Err(format!("synced {before:?}, found {found:?}"))
        }
    }

    /// Its voting log is gone. Its votes still count.
    pub fn forget(&mut self) {
        self.synced = Memory::default();
    }

    pub fn has_commit_voted(&self, block: BlockDigest) -> bool {
        self.commit_votes.values().rev().any(|voted| *voted == block)
    }

    /// This holds even for a validator that has lost its disk (S7, S8).
    pub fn on_send(&mut self, message: &Message) -> Result<(), String> {
        let needed = match message {
            Message::Vote(vote) => {
                let block = vote.statement.block;
                cast(&mut self.votes, block, "votes")?;
                if block.round <= self.voted_before_start {
                    return Err(format!("voted for {block:?} in a round from before its start"));
                }
                Memory { voted: block.rank(), ..Memory::default() }
            }
            Message::CommitVote(vote) => {
                let block = vote.statement.0;
                cast(&mut self.commit_votes, block, "commit votes")?;
                let mut later = self.timeouts.range(block.round..);
                if let Some(timeout) = later.find(|(_, said)| **said < block.rank()) {
                    return Err(format!("commit-voted for {block:?} despite timeout {timeout:?}"));
                }
                Memory { certified: block.rank(), ..Memory::default() }
            }
            Message::Timeout { timeout, .. } => {
                let Timeout { round, highest } = timeout.statement;
                self.timeouts.entry(round).or_insert(highest);
                let next_round = Rank { round: round.next(), ..Rank::default() };
                let voted = self.commit_votes.range(..next_round).next_back();
                if let Some((rank, _)) = voted.filter(|(rank, _)| **rank > highest) {
                    return Err(format!("hid its commit vote for {rank:?} in timeout {round}"));
                }
                Memory { given_up: round, ..Memory::default() }
            }
            _ => return Ok(()),
        };
        if self.synced.covers(needed) {
            Ok(())
        } else {
            Err(format!("sent a {} before syncing it", message.kind()))
        }
    }
}

fn cast(cast: &mut BTreeMap<Rank, BlockDigest>, block: BlockRef, what: &str) -> Result<(), String> {
    if *cast.entry(block.rank()).or_insert(block.digest) == block.digest {
        Ok(())
    } else {
        Err(format!("signed two {what} for {:?}", block.rank()))
    }
}
