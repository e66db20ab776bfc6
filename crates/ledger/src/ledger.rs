//! The ledger itself: blocks go in, and questions about the last final block are answered.

use std::time::Duration;

use tidewater_protocol::{
    Block, BlockResults, Committee, Currency, Digest, Height, OpeningBalances, Position, Timestamp,
    TransferId, WalletId,
};

use crate::accounts::{AccountNumber, Accounts, Movement, Standing};
use crate::recent::{RecentBlock, RecentBlocks};
use crate::seen::SeenIds;
use crate::{Bucket, IdRun, Instruction, Line};

/// For how long, in block time, balances can be asked for at an earlier height. A client needs
/// that long to put one question to f+1 validators.
const RECENT_FOR: Duration = Duration::from_secs(5);

/// Accounts are fetched from memory for this many instructions at once, which fit in the cache.
const LOOK_AHEAD: usize = 64;

/// Balances and seen ids, as the committed log leaves them.
#[derive(Clone)]
pub struct Ledger {
    pub(crate) accounts: Accounts,
    pub(crate) seen: SeenIds,
    pub(crate) recent: RecentBlocks,
    /// The last final block.
    pub(crate) head: BlockResults,
    /// The last finished block. Those above the head are tentative.
    pub(crate) tip: BlockResults,
    /// The oldest block whose state can still be read.
    pub(crate) horizon: (Height, Timestamp),
    /// The horizon stays at or below this height while a snapshot is being read.
    pub(crate) pinned: Option<Height>,
}

/// What the ledger knows about an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sighting {
    /// The entry here has the id's fingerprint.
    At(Position),
    /// It is not in the log, but a later block may still put it there.
    NotYet,
    /// It is not in the log, and its deadline has passed.
    Never,
    /// Its bucket has left memory. The bucket's [`IdRun`] knows.
    Archived(Bucket),
}

impl Ledger {
    /// The ledger before the first block.
    pub fn new(committee: &Committee, opening: &OpeningBalances) -> Self {
        let head = BlockResults {
            height: Height(0),
            block: committee.genesis_block().digest,
            timestamp: Timestamp(0),
            first_position: Position(0),
            entry_count: 0,
            root: Digest::default(),
        };
        Self {
            accounts: Accounts::new(committee.currencies(), opening),
            seen: SeenIds::default(),
            recent: RecentBlocks::default(),
            head,
            tip: head,
            horizon: (head.height, head.timestamp),
            pinned: None,
        }
    }

    /// Starts on the next block, on top of any that are tentative.
    ///
    /// # Panics
    /// Unless `block` is the child of the last finished block (E1).
    pub fn begin_block(&mut self, block: &Block) {
        assert_eq!(block.header().parent, self.tip.block, "blocks execute in committed order");
        assert!(block.timestamp() > self.tip.timestamp, "block time never goes back");
        let headers = block.certificates().iter().map(|certificate| &certificate.statement);
        let transfers = headers.map(|header| header.transfer_count as usize).sum();
        self.recent.begin(block.header(), self.tip, self.accounts.table.len(), transfers);
    }

    fn advance_horizon(&mut self) {
        let (cutoff, pinned) = (self.head.timestamp - RECENT_FOR, self.pinned);
        let is_stale = |block: &RecentBlock| {
            block.timestamp < cutoff && pinned.is_none_or(|height| block.height <= height)
        };
        while let Some(block) = self.recent.drop_oldest_if(is_stale) {
            self.horizon = (block.height, block.timestamp);
        }
        self.seen.drop_before(Bucket::at(self.horizon.1));
    }

    /// Executes the begun block's next batch, and says what became of each instruction.
    pub fn apply(&mut self, instructions: &[Instruction]) -> Vec<Line> {
        let mut lines = Vec::with_capacity(instructions.len());
        for group in instructions.chunks(LOOK_AHEAD) {
            self.accounts.warm(group);
            self.seen.warm(group.iter().map(|instruction| &instruction.id));
            lines.extend(group.iter().map(|instruction| self.apply_one(instruction)));
        }
        lines
    }

    fn apply_one(&mut self, instruction: &Instruction) -> Line {
        let block = self.recent.newest().expect("a block has begun");
        let position = block.next_position();
        let is_late = instruction.id.deadline() < block.timestamp;
        // The id is used up before the funds are looked at, so a rejection is final (E4).
        if is_late || !self.seen.claim(&instruction.id, position) {
            return Line::Skipped;
        }
        let result = self.accounts.transfer(instruction, position);
        block.movements.push(result.ok());
        result.map_or_else(Line::Rejected, |Movement { sender_before, payee_before, .. }| {
            Line::Applied {
                sender_gap: position.0 - sender_before.statement_end.0,
                payee_gap: position.0 - payee_before.statement_end.0,
            }
        })
    }

    /// The runs that `block` seals, once its batches are applied. They must be stored before it
    /// is made final.
    pub fn runs_sealed_by(&self, block: &Block) -> Vec<IdRun> {
        let begun = self.recent.at(block.height()).expect("the block has begun");
        self.seen.runs(Bucket::at(begun.parent.timestamp)..Bucket::at(block.timestamp()))
    }

    /// Ends the begun block. It stays tentative until [`Self::finalize`].
    pub fn finish_block(&mut self, results: BlockResults) {
        let block = self.recent.newest().expect("a block has begun");
        let finished = (block.height, block.next_position());
        assert_eq!((results.height, results.next_position()), finished, "another block's results");
        self.tip = results;
    }

    /// Makes the oldest tentative block final, and lets readers see it (E15).
    ///
    /// # Panics
    /// Unless there is one, and it is finished.
    pub fn finalize(&mut self) {
        assert!(self.tip.height > self.head.height, "a finished block is tentative");
        self.advance_horizon();
        let child = self.recent.at(self.head.height.next().next());
        self.head = child.map_or(self.tip, |child| child.parent);
    }

    /// Undoes every tentative block, and one that is half done (E15).
    pub fn roll_back(&mut self) {
        while let Some(block) = self.recent.pop_above(self.head.height) {
            block.movements.iter().rev().flatten().for_each(|it| self.accounts.undo(it));
            self.accounts.table.pop_while(|number, _| number >= block.accounts_before);
        }
        self.seen.truncate(self.head.next_position());
        self.tip = self.head;
    }

    /// The results of the last finished block, tentative or final. The next builds on it.
    pub fn tip(&self) -> &BlockResults {
        &self.tip
    }

    /// How many accounts the final blocks have left.
    pub(crate) fn final_account_count(&self) -> AccountNumber {
        let tentative = self.recent.at(self.head.height.next());
        tentative.map_or(self.accounts.table.len(), |block| block.accounts_before)
    }

    /// The results of the last final block.
    pub fn head(&self) -> &BlockResults {
        &self.head
    }

    /// Whether the wallet has ever been credited, or issues a currency.
    pub fn has_wallet(&self, wallet: &WalletId) -> bool {
        self.accounts.has_wallet(wallet, self.final_account_count())
    }

    /// What the wallet held after the block at `height`, if that is final and recent (E11).
    pub fn balance(&self, wallet: &WalletId, currency: Currency, height: Height) -> Option<u64> {
        let account = self.accounts.find(wallet, currency);
        let holder = account.filter(|&account| !self.accounts.is_issuer(account));
        (self.horizon.0..=self.head.height)
            .contains(&height)
            .then(|| holder.map_or(0, |account| self.standing(account, height).balance))
    }

    /// The position of the latest transfer that moved the wallet's money in this currency.
    pub fn latest_movement(&self, wallet: &WalletId, currency: Currency) -> Option<Position> {
        let account = self.accounts.find(wallet, currency)?;
        self.standing(account, self.head.height).statement_end.0.checked_sub(1).map(Position)
    }

    pub(crate) fn standing(&self, account: AccountNumber, height: Height) -> Standing {
        self.recent.wind_back(account, self.accounts.table[account].standing, height)
    }

    /// Looks for an id among the final blocks.
    pub fn sight(&self, id: &TransferId) -> Sighting {
        let bucket = Bucket::at(id.deadline());
        if bucket < Bucket::at(self.horizon.1) {
            return Sighting::Archived(bucket);
        }
        match self.seen.find(id) {
            Some(position) if position < self.head.next_position() => Sighting::At(position),
            _ if id.deadline() < self.head.timestamp => Sighting::Never,
            _ => Sighting::NotYet,
        }
    }
}
