//! The ledger itself: blocks go in, and are made final or rolled back.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Block, BlockResults, Committee, Digest, Governance, Height, OpeningBalances, Outcome, Position,
    Timestamp,
};

use crate::accounts::{Accounts, Guess};
use crate::books::Books;
use crate::checkpoint::Changed;
use crate::controls::Controls;
use crate::cuts::Cuts;
use crate::holds::Holds;
use crate::instruction::Body;
use crate::look_ahead::LookAhead;
use crate::recent::{RecentBlock, RecentBlocks};
use crate::references::{References, Term};
use crate::rules::{Posting, Request};
use crate::seen::SeenIds;
use crate::undo_log::{Lengths, UndoLog};
use crate::{Bucket, Instruction, Line, SealedIds};

/// For how long, in block time, balances can be asked for at an earlier height. A client needs
/// that long to put one question to f+1 validators.
pub(crate) const RECENT_FOR: Duration = Duration::from_secs(5);

/// Balances, keys and seen ids, as the committed log leaves them.
#[derive(Clone)]
pub struct Ledger {
    pub(crate) accounts: Accounts,
    pub(crate) controls: Controls,
    pub(crate) holds: Holds,
    pub(crate) books: Books,
    /// As the tip, or the block that is being executed, leaves it.
    pub(crate) governance: Arc<Governance>,
    /// Likewise.
    pub(crate) cuts: Cuts,
    pub(crate) seen: SeenIds,
    pub(crate) references: References,
    pub(crate) recent: RecentBlocks,
    /// The last final block.
    pub(crate) head: BlockResults,
    /// The last finished block. Those above the head are tentative.
    pub(crate) tip: BlockResults,
    /// The oldest block whose state can still be read.
    pub(crate) horizon: (Height, Timestamp),
    /// The horizon stays at or below these heights, whose checkpoints are being written.
    pub(crate) pinned: VecDeque<Height>,
    pub(crate) changed: Changed,
}

impl Ledger {
    /// The ledger before the first block.
    pub fn new(committee: &Committee, opening: &OpeningBalances) -> Self {
        let head = BlockResults {
            height: Height(0),
            block: committee.root().digest,
            timestamp: Timestamp(0),
            date: None,
            first_position: Position(0),
            entry_count: 0,
            root: Digest::default(),
        };
        Self {
            accounts: Accounts::new(committee.currencies(), opening),
            controls: Controls::new(committee.currencies()),
            holds: Holds::default(),
            books: Books::default(),
            governance: Arc::new(Governance::new(committee)),
            cuts: Cuts::default(),
            seen: SeenIds::default(),
            references: References::default(),
            recent: RecentBlocks::default(),
            head,
            tip: head,
            horizon: (head.height, head.timestamp),
            pinned: VecDeque::new(),
            changed: Changed::default(),
        }
    }

    /// Starts on the next block, on top of any that are tentative.
    ///
    /// # Panics
    /// Unless `block` is the child of the last finished block (E1).
    pub fn begin_block(&mut self, block: &Block) {
        assert_eq!(block.header().parent, self.tip.block, "blocks execute in committed order");
        assert!(block.timestamp() > self.tip.timestamp, "block time never goes back");
        let headers = block.batches().iter();
        let transfers = headers.map(|header| header.transfer_count as usize).sum();
        let undo_log = UndoLog::new(self.tip.next_position(), self.lengths(), transfers);
        let (height, timestamp) = (block.height(), block.timestamp());
        let (parent, governance_before) = (self.tip, self.governance.clone());
        let cuts_before = self.cuts.clone();
        self.cuts.begin_block(block, self.governance.configuration());
        let end = timestamp + self.governance.configuration().parameters.claim_lifetime();
        self.books.window.begin_block(Term { start: timestamp, end });
        self.recent.push(RecentBlock {
            height,
            timestamp,
            date: block.date(),
            parent,
            undo_log,
            governance_before,
            cuts_before,
        });
        if self.governance.has_lapsed(timestamp) {
            Arc::make_mut(&mut self.governance).drop_amendment();
        }
        if block.header().marks_loss() {
            Arc::make_mut(&mut self.governance).begin_loss_block();
        }
    }

    fn advance_horizon(&mut self) {
        let (cutoff, pinned) = (self.head.timestamp - RECENT_FOR, self.pinned.front().copied());
        let is_stale = |block: &RecentBlock| {
            block.timestamp < cutoff && pinned.is_none_or(|height| block.height <= height)
        };
        while let Some(block) = self.recent.drop_oldest_if(is_stale) {
            self.horizon = (block.height, block.timestamp);
        }
        self.seen.drop_before(Bucket::at(self.horizon.1));
        self.references.drop_before(self.horizon.1);
        self.books.window.forget_before(self.horizon.1);
    }

    /// Executes the begun block's next batch, and says what became of each instruction.
    pub fn apply(&mut self, instructions: &[Instruction]) -> Vec<Line> {
        let RecentBlock { timestamp, ref undo_log, .. } =
            *self.recent.newest().expect("a block has begun");
        // An id is used up before the rules are looked at, so a rejection is final (E4).
        let mut ids = Vec::with_capacity(instructions.len());
        ids.extend(instructions.iter().filter(|it| it.is_live_at(timestamp)).map(|it| &it.id));
        let are_new = self.seen.claim_all(&ids, undo_log.next_position());
        let mut claims = ids.into_iter().zip(are_new).peekable();
        let mut ahead = LookAhead::new(instructions, self.governance.root_timestamp());
        let apply = |(index, instruction): (usize, &Instruction)| {
            let guesses = ahead.guesses(index, &self.accounts, &self.controls, &self.books);
            match claims.next_if(|&(id, _)| std::ptr::eq(id, &instruction.id)) {
                Some((_, true)) => self.apply_one(instruction, guesses),
                _ => Line::Skipped,
            }
        };
        let lines = instructions.iter().enumerate().map(apply).collect();
        self.books.hash_heads();
        lines
    }

    /// Gives the next position to an instruction whose id has just been claimed for it.
    #[inline]
    fn apply_one(&mut self, instruction: &Instruction, guesses: &[Guess]) -> Line {
        let RecentBlock { timestamp, date, undo_log, .. } =
            self.recent.newest().expect("a block has begun");
        let body = instruction.body.decoded();
        undo_log.begin_entry();
        let mut entry = Posting {
            accounts: &mut self.accounts,
            controls: &mut self.controls,
            holds: &mut self.holds,
            books: &mut self.books,
            references: &mut self.references,
            governance: &mut self.governance,
            undo_log,
            timestamp: *timestamp,
            date: *date,
            parties: instruction.parties.as_chunks().0,
            guesses: guesses.as_chunks().0,
        };
        let &Instruction { id, reference, .. } = instruction;
        let outcome = match &*body {
            Body::Plain(leg, head) => {
                entry.pay_plainly(&instruction.id, leg, &instruction.reference, head)
            }
            &Body::Order { ref signers, ref action, claims, ref in_books, memo } => {
                let in_books = in_books.as_deref();
                entry.perform(&Request { id, signers, reference, claims, in_books, memo }, action)
            }
            Body::Govern { .. } | Body::Unreadable => unreachable!("it was decoded, or skipped"),
        };
        match outcome {
            Outcome::Applied => undo_log.settle(&mut self.accounts),
            Outcome::Rejected { reason, leg } => {
                undo_log.settle_rejection(&mut self.accounts, reason, leg)
            }
        }
    }

    /// The buckets that `block` seals, once its batches are applied. The ledger forgets them soon
    /// after it is made final, so they must be stored or kept.
    pub fn sealed_by(&self, block: &Block) -> Vec<SealedIds> {
        let begun = self.recent.at(block.height()).expect("the block has begun");
        self.seen.sealed(Bucket::at(begun.parent.timestamp)..Bucket::at(block.timestamp()))
    }

    /// Ends the begun block. It stays tentative until [`Self::finalize`].
    pub fn finish_block(&mut self, results: BlockResults) {
        let block = self.recent.newest().expect("a block has begun");
        let finished = (block.height, block.undo_log.next_position());
        assert_eq!((results.height, results.next_position()), finished, "another block's results");
        self.tip = results;
        let ends_epoch = self.governance.is_handover_due(results.timestamp);
        self.cuts.finish_block(&results, ends_epoch);
        if ends_epoch {
            self.hand_over();
        }
    }

    /// Makes the oldest tentative block final, and lets readers see it (E15).
    ///
    /// # Panics
    /// Unless there is one, and it is finished.
    pub fn finalize(&mut self) {
        assert!(self.tip.height > self.head.height, "a finished block is tentative");
        self.advance_horizon();
        self.changed
            .add(&self.recent.at(self.head.height.next()).expect("it is tentative").undo_log);
        let child = self.recent.at(self.head.height.next().next());
        self.head = child.map_or(self.tip, |child| child.parent);
    }

    /// Undoes every tentative block, and one that is half done (E15).
    pub fn roll_back(&mut self) {
        while let Some(block) = self.recent.pop_above(self.head.height) {
            block.undo_log.undo(
                &mut self.accounts,
                &mut self.controls,
                &mut self.holds,
                &mut self.books,
            );
            self.set_governance(block.governance_before);
            self.cuts = block.cuts_before;
        }
        self.seen.truncate(self.head.next_position());
        self.references.undo_after(self.head.timestamp);
        self.books.window.undo_after(self.head.timestamp);
        self.tip = self.head;
    }

    /// The results of the last finished block, tentative or final. The next builds on it.
    pub fn tip(&self) -> &BlockResults {
        &self.tip
    }

    /// The results of the last final block.
    pub fn head(&self) -> &BlockResults {
        &self.head
    }

    /// Whether the last finished block is the last of its cut (Z1).
    pub fn tip_ends_cut(&self) -> bool {
        self.cuts.is_at_end
    }

    /// As the last final block leaves them.
    pub(crate) fn final_cuts(&self) -> &Cuts {
        self.recent.at(self.head.height.next()).map_or(&self.cuts, |block| &block.cuts_before)
    }

    fn lengths(&self) -> Lengths {
        Lengths {
            accounts: self.accounts.len(),
            controls: self.controls.table.len(),
            holds: self.holds.table.len(),
            books: self.books.table.len(),
        }
    }

    /// How many rows the final blocks have left.
    pub(crate) fn final_lengths(&self) -> Lengths {
        let tentative = self.recent.at(self.head.height.next());
        tentative.map_or(self.lengths(), |block| block.undo_log.lengths_before)
    }
}
