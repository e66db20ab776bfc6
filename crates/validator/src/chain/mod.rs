//! Committed blocks on their way to the disk and through the ledger.
//!
//! Blocks execute in order, and only once every batch that they name is held
//! (C1, P4). Commits reach the disk in order: a group is written only after the one
//! before it is synced, and is written again if the disk was full.
//!
//! Memory holds only the oldest unexecuted blocks. Later ones are *set aside*: they wait on the disk,
//! and are read back as execution nears them. So no lag of execution holds ordering back (C2).

mod early;
mod tentative;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    BatchDigest, Block, BlockDigest, BlockHeader, Commit, CommitCertificate, Height, Timestamp,
    Uptime, Verified, Vote,
};

pub(crate) use self::early::EarlyCommits;
use self::tentative::TentativeBlocks;
use crate::{Action, Assignment, Restored, Write, Written};

/// The most blocks that are given to the executor at once. That keeps it busy while its answers
/// travel back.
const MAX_EXECUTING: usize = 8;
/// The most [weight](Block::weight) that waits in memory, for the disk or the executor: about 64 MB.
/// Beyond it ordering is held back (C2).
const MAX_BACKLOG: usize = 250_000;
/// How many of the newest blocks' headers are kept. A poll names one of the last few (C9).
const RECENT_HEADERS: usize = 256;
/// How long to wait before a failed write or execution is tried again.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// A write log that has answered for no commit in this time counts as stalled (C11).
const LONGEST_WRITE: Duration = Duration::from_secs(10);

/// How far the chain has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Tip {
    /// The newest block's height.
    pub height: Height,
    /// Its timestamp.
    pub timestamp: Timestamp,
}

impl Tip {
    fn of(block: &Block) -> Self {
        Self { height: block.height(), timestamp: block.timestamp() }
    }
}

#[derive(Debug)]
struct Unexecuted {
    block: Arc<Block>,
    /// Its batches that were not yet seen to be held.
    awaited: Vec<BatchDigest>,
    /// Whether the executor was given it before its commit.
    is_tentative: bool,
}

impl Unexecuted {
    fn new(block: Arc<Block>) -> Self {
        let awaited = block.batches().iter().map(|it| it.digest()).collect();
        Self { block, awaited, is_tentative: false }
    }

    fn is_complete(&mut self, holds: impl Fn(&BatchDigest) -> bool) -> bool {
        while self.awaited.pop_if(|digest| holds(digest)).is_some() {}
        self.awaited.is_empty()
    }
}

#[derive(Debug)]
struct Unwritten {
    write: Write,
    /// Of its newest block.
    height: Height,
    weight: usize,
}

#[derive(Debug)]
pub(crate) struct Chain {
    committed: Tip,
    executed: Tip,
    /// The last executed block, unless the start was not given it.
    executed_block: Option<Arc<Block>>,
    /// The blocks that follow the executed one, up to the first that is set aside.
    unexecuted: VecDeque<Unexecuted>,
    /// Their weight, and that from which on later blocks are set aside.
    unexecuted_weight: usize,
    most_unexecuted_weight: usize,
    /// Up to the newest block.
    recent: VecDeque<(BlockHeader, Vote)>,
    /// How many at the front of `unexecuted` the executor has been given.
    executing: usize,
    tentative: TentativeBlocks,
    unwritten: VecDeque<Unwritten>,
    /// The newest block that is synced, with all before it.
    synced: Height,
    /// How many at the front of `unwritten` the disk has been given.
    writing: usize,
    /// When it was given those.
    writing_since: Uptime,
    /// No later block is written or executed, if this is set (S11).
    held_after: Option<Height>,
    /// Whether the last write of a commit failed.
    is_refused: bool,
    /// After a failure, nothing is started until this time.
    paused_until: Option<Uptime>,
    /// The weight of `unexecuted` and `unwritten` together.
    backlog: usize,
}

fn total_weight(blocks: &[Arc<Block>]) -> usize {
    blocks.iter().map(|block| block.weight()).sum()
}

impl Chain {
    pub fn new(restored: &Restored) -> Self {
        let executed =
            Tip { height: restored.executed_height, timestamp: restored.executed_timestamp };
        let mut chain = Self {
            committed: executed,
            executed,
            executed_block: restored.blocks().find(|it| it.height() == executed.height).cloned(),
            unexecuted: VecDeque::new(),
            unexecuted_weight: 0,
            most_unexecuted_weight: usize::MAX,
            recent: VecDeque::new(),
            executing: 0,
            tentative: TentativeBlocks::default(),
            unwritten: VecDeque::new(),
            synced: executed.height,
            writing: 0,
            writing_since: Uptime(0),
            held_after: None,
            is_refused: false,
            paused_until: None,
            backlog: 0,
        };
        for block in restored.blocks().filter(|block| block.height() > executed.height) {
            chain.push(block);
        }
        chain.synced = chain.committed.height;
        chain
    }

    /// From now on, blocks are set aside while so much weight waits for the executor in memory.
    pub fn set_aside_beyond(&mut self, weight: usize) {
        self.most_unexecuted_weight = weight;
    }

    /// At a start: the disk holds all blocks up to these, and those not in memory are set aside.
    pub fn skip_to(&mut self, newest: &[Arc<Block>]) {
        let Some(last) = newest.last() else { return };
        (self.committed, self.synced) = (Tip::of(last), last.height());
        self.recent.clear();
        newest.iter().for_each(|block| self.remember(block));
    }

    fn remember(&mut self, block: &Block) {
        if self.recent.len() == RECENT_HEADERS {
            self.recent.pop_front();
        }
        self.recent.push_back((*block.header(), block.vote()));
    }

    /// The newest block before the first that is set aside.
    fn last_in_memory(&self) -> Height {
        self.executed.height + self.unexecuted.len() as u64
    }

    /// The first block that is set aside, if it is on the disk and there is room for it.
    pub fn next_to_read_back(&self) -> Option<Height> {
        let has_room = self.unexecuted_weight < self.most_unexecuted_weight;
        Some(self.last_in_memory().next()).filter(|&next| has_room && next <= self.synced)
    }

    /// Takes a block that has been read back, if it is the first that is set aside.
    pub fn take_up(&mut self, block: &Arc<Block>) -> bool {
        let is_next =
            block.height() == self.last_in_memory().next() && block.height() <= self.synced;
        if is_next {
            self.keep(Unexecuted::new(block.clone()));
        }
        is_next
    }

    fn keep(&mut self, next: Unexecuted) {
        self.unexecuted_weight += next.block.weight();
        self.backlog += next.block.weight();
        self.unexecuted.push_back(next);
    }

    pub fn committed(&self) -> Tip {
        self.committed
    }

    pub fn executed(&self) -> Tip {
        self.executed
    }

    /// How far the oldest unexecuted block is behind the newest, by their dates.
    pub fn execution_lag(&self) -> Duration {
        let oldest = self.unexecuted.front().map(|it| it.block.timestamp());
        self.committed.timestamp.since(oldest.unwrap_or(self.executed.timestamp))
    }

    /// Whether the executor waits for a batch.
    pub fn lacks_batch(&self) -> bool {
        let lacks = |oldest: &Unexecuted| !oldest.awaited.is_empty();
        self.paused_until.is_none() && self.unexecuted.front().is_some_and(lacks)
    }

    pub fn synced(&self) -> Height {
        self.synced
    }

    pub fn is_synced(&self) -> bool {
        self.unwritten.is_empty()
    }

    pub fn unsynced_commits(&self) -> Vec<Verified<Commit>> {
        let commits = self.writable().filter_map(|it| match &it.write {
            Write::Commit(commit) => Some(commit.clone()),
            _ => None,
        });
        commits.collect()
    }

    pub fn is_refused(&self) -> bool {
        self.is_refused
    }

    pub fn is_log_stalled(&self, now: Uptime) -> bool {
        self.writing > 0 && self.writing_since + LONGEST_WRITE <= now
    }

    pub fn unexecuted(&self) -> impl Iterator<Item = &Arc<Block>> {
        self.unexecuted.iter().map(|waiting| &waiting.block)
    }

    /// The header of a block that has lately been committed.
    pub fn recent_header(&self, height: Height) -> Option<BlockHeader> {
        let place = height.0.checked_sub(self.recent.front()?.0.height.0)?;
        self.recent.get(usize::try_from(place).ok()?).map(|it| it.0)
    }

    /// What a quorum has voted for in this block, if it is in memory or has lately been committed.
    pub fn vote_for(&self, digest: BlockDigest) -> Option<Vote> {
        let recent = self.recent.iter().map(|it| it.1).find(|it| it.block.digest == digest);
        recent.or_else(|| self.find(digest).map(|it| it.vote()))
    }

    /// The block with this name, if it is the last executed one or a later one in memory.
    fn find(&self, digest: BlockDigest) -> Option<&Arc<Block>> {
        self.executed_block.iter().chain(self.unexecuted()).find(|it| it.digest() == digest)
    }

    pub fn has_room(&self) -> bool {
        self.backlog < MAX_BACKLOG
    }

    /// Takes the blocks that follow the newest committed one, and returns those that it sets aside.
    pub fn extend(&mut self, commit: Verified<Commit>) -> Vec<Arc<Block>> {
        self.append(&commit.blocks.clone(), Write::Commit(commit))
    }

    /// The same, for blocks of ended epochs.
    pub fn extend_ended(&mut self, blocks: &[Arc<Block>]) -> Vec<Arc<Block>> {
        self.append(blocks, Write::Blocks(blocks.to_vec()))
    }

    fn append(&mut self, blocks: &[Arc<Block>], write: Write) -> Vec<Arc<Block>> {
        let set_aside = blocks.iter().filter(|block| !self.push(block)).cloned().collect();
        let (height, weight) = (self.committed.height, total_weight(blocks));
        self.backlog += weight;
        self.unwritten.push_back(Unwritten { write, height, weight });
        set_aside
    }

    /// Says whether the block stays in memory.
    fn push(&mut self, block: &Arc<Block>) -> bool {
        assert_eq!(block.height(), self.committed.height.next(), "commits must be consecutive");
        let stays = self.last_in_memory() == self.committed.height
            && self.unexecuted_weight < self.most_unexecuted_weight;
        self.committed = Tip::of(block);
        self.remember(block);
        let is_tentative = self.tentative.on_committed(block);
        if stays {
            self.keep(Unexecuted { is_tentative, ..Unexecuted::new(block.clone()) });
        }
        stays
    }

    pub fn on_voted(&mut self, block: Arc<Block>) {
        self.tentative.on_voted(block);
    }

    /// The executor could not execute a block ahead of its commit, nor can it any that follow.
    pub fn on_tentative_failed(&mut self) {
        self.tentative.restart();
    }

    /// Holds back every commit from the first that lacks a batch, and returns the height before it.
    pub fn hold_incomplete(&mut self, holds: impl Fn(&BatchDigest) -> bool) -> Height {
        let count = self.unexecuted.iter_mut().position(|it| !it.is_complete(&holds));
        let complete = count.map_or(self.last_in_memory(), |it| self.executed.height + it as u64);
        let ends = self.unwritten.iter().map(|it| it.height).take_while(|&it| it <= complete);
        let last = ends.last().unwrap_or(self.synced);
        self.held_after = Some(last);
        // What was stored before the loss may be incomplete too.
        last.min(complete)
    }

    /// The block before the first that has not been seen with all its batches, if there is one.
    pub fn last_complete(&self) -> Option<&Arc<Block>> {
        match self.unexecuted.iter().position(|it| !it.awaited.is_empty())? {
            0 => self.executed_block.as_ref(),
            count => Some(&self.unexecuted[count - 1].block),
        }
    }

    /// Lets a commit end with that block (S12). It cannot while the disk is writing the block.
    pub fn prove_complete(
        &mut self,
        proof: &Verified<CommitCertificate>,
        actions: &mut Vec<Action>,
    ) -> bool {
        let last = proof.statement.0;
        let Some(block) = self.last_complete().filter(|it| it.reference() == last) else {
            return false;
        };
        let proof = CommitCertificate::clone(proof);
        let write = |blocks| Write::Commit(Verified::assume(Commit { blocks, proof }));
        if last.height <= self.synced {
            actions.push(Action::Write(write(vec![block.clone()])));
            return true;
        }
        let place = self.unwritten.partition_point(|it| it.height <= last.height);
        let Some(Unwritten { write: Write::Commit(commit), weight, .. }) =
            self.unwritten.get_mut(place).filter(|_| place >= self.writing)
        else {
            return false;
        };
        let mut rest = Commit::clone(commit);
        let first = Vec::from_iter(rest.blocks.extract_if(.., |it| it.height() <= last.height));
        (*weight, *commit) = (total_weight(&rest.blocks), Verified::assume(rest));
        if !first.is_empty() {
            let (height, weight) = (last.height, total_weight(&first));
            self.unwritten.insert(place, Unwritten { write: write(first), height, weight });
        }
        true
    }

    pub fn release(&mut self) {
        self.held_after = None;
    }

    fn writable(&self) -> impl Iterator<Item = &Unwritten> {
        self.unwritten.iter().take_while(|it| self.held_after.is_none_or(|last| it.height <= last))
    }

    /// Starts whatever writes can start, and the execution of blocks that are dated `until` at most.
    pub fn advance(
        &mut self,
        now: Uptime,
        until: Timestamp,
        holds: impl Fn(&BatchDigest) -> bool,
        actions: &mut Vec<Action>,
    ) {
        self.write(now, actions);
        if self.paused_until.is_some() {
            return;
        }
        for next in self.unexecuted.iter_mut().take(MAX_EXECUTING).skip(self.executing) {
            if self.held_after.is_some_and(|it| it < next.block.height())
                || !next.is_complete(&holds)
                || until < next.block.timestamp()
            {
                break;
            }
            let assign = if next.is_tentative { Assignment::Confirm } else { Assignment::Final };
            actions.push(Action::Execute(assign(next.block.clone())));
            self.executing += 1;
        }
        if self.executed.height + self.executing as u64 == self.committed.height {
            self.tentative.advance((self.committed.height, until), holds, actions);
        }
    }

    /// Starts the writes alone.
    pub fn write(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        self.paused_until.take_if(|end| *end <= now);
        if self.paused_until.is_none() && self.writing == 0 {
            (self.writing, self.writing_since) = (self.writable().count(), now);
            actions.extend(self.writable().map(|it| Action::Write(it.write.clone())));
        }
    }

    pub fn on_written(&mut self, now: Uptime, written: &Written) {
        for &height in &written.commits {
            let oldest = self.unwritten.front().filter(|_| self.writing > 0);
            if oldest.is_none_or(|oldest| oldest.height != height) {
                continue; // A repair of an older commit, or one that followed a failure.
            }
            self.is_refused = !written.synced;
            if written.synced {
                self.backlog -= self.unwritten.pop_front().expect("it was just looked at").weight;
                self.synced = height;
                self.writing -= 1;
            } else {
                self.writing = 0;
                self.paused_until = Some(now + RETRY_PAUSE);
            }
        }
    }

    /// Takes out the block that the executor has just finished.
    pub fn on_executed(&mut self, height: Height) -> Arc<Block> {
        let block = self.unexecuted.pop_front().expect("only what we sent is executed").block;
        assert_eq!(block.height(), height, "blocks must execute in order");
        self.executing = self.executing.saturating_sub(1);
        self.executed = Tip::of(&block);
        self.executed_block = Some(block.clone());
        self.unexecuted_weight -= block.weight();
        self.backlog -= block.weight();
        block
    }

    /// The executor could not execute the oldest block, and dropped the rest.
    pub fn on_blocked(&mut self, now: Uptime) {
        self.executing = 0;
        self.paused_until = Some(now + RETRY_PAUSE);
        if let Some(oldest) = self.unexecuted.front_mut() {
            *oldest = Unexecuted::new(oldest.block.clone());
        }
    }

    /// Execution may have been waiting for this cut.
    pub fn on_cut(&mut self) {
        self.paused_until = None;
    }

    pub fn next_wake(&self) -> Uptime {
        self.paused_until.unwrap_or(Uptime::NEVER)
    }
}

#[cfg(test)]
mod tests;
