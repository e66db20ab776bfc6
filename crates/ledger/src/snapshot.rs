//! The ledger at one height, as a list of chunks that is the same on every validator (E13).
//!
//! Taking a snapshot copies nothing up front. It pins the height, and each chunk is then read
//! through the recent undo logs while later blocks execute. Chunks hold only what differs from the
//! opening balances, so restoring starts from those, or from any earlier state of the ledger.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{BlockResults, Position, codec};

use crate::accounts::{AccountNumber, Standing};
use crate::controls::Control;
use crate::recent::RecentBlocks;
use crate::references::{ClaimCursor, Claims, References};
use crate::seen::SeenIds;
use crate::table::RowNumber;
use crate::undo_log::Lengths;
use crate::{Bucket, Fingerprint, Ledger, varint};

/// Keeps a chunk under 1 MB, and the time to read one near a millisecond.
const CHUNK_ROWS: RowNumber = 14_000;
/// The same for controls, whose rows are longer.
const CHUNK_CONTROLS: RowNumber = 2_000;

/// The same in bytes.
const CHUNK_BYTES: usize = 512 << 10;

/// One piece of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunk(Contents);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Contents {
    Accounts {
        /// Those opened since genesis, which are consecutive.
        opened: Vec<(AccountNumber, [u8; 21])>,
        /// Those that have moved since genesis.
        moved: Vec<(AccountNumber, Vec<u8>)>,
    },
    Ids(Bucket, Vec<PackedId>),
    /// Those that have changed since genesis.
    Controls(Vec<(RowNumber, Control)>),
    /// A part of its encoding, which that of the cuts follows. These chunks come first, since they
    /// say who the issuers are.
    Governance {
        part: Vec<u8>,
        is_last: bool,
    },
    Claims(Vec<Claims>),
}

/// Ids are most of a busy ledger's snapshot, so their positions are kept short.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct PackedId {
    fingerprint: Fingerprint,
    /// From the position of the id before it in the chunk, or from 0.
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    gap: u64,
}

/// A chunk names a row that neither genesis nor an earlier chunk opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the snapshot does not continue this ledger")]
pub struct ChunkError;

/// A snapshot that is being read.
#[derive(Clone, Debug)]
pub struct Capture {
    head: BlockResults,
    lengths: Lengths,
    /// What is left of its encoding.
    governance: Vec<u8>,
    next_account: AccountNumber,
    next_control: RowNumber,
    next_id: (Bucket, RowNumber),
    next_claim: ClaimCursor,
}

impl Capture {
    /// The block whose state is captured.
    pub fn head(&self) -> &BlockResults {
        &self.head
    }

    /// The next chunk of the ledger that was pinned, until there are no more.
    pub fn next_chunk(&mut self, ledger: &Ledger) -> Option<Chunk> {
        assert_eq!(ledger.pinned, Some(self.head.height), "the ledger is pinned for this capture");
        self.next_governance()
            .or_else(|| self.next_accounts(ledger))
            .or_else(|| self.next_controls(ledger))
            .or_else(|| self.next_ids(ledger))
            .or_else(|| self.next_claims(ledger))
            .map(Chunk)
    }

    fn next_governance(&mut self) -> Option<Contents> {
        let part: Vec<u8> =
            self.governance.drain(..CHUNK_BYTES.min(self.governance.len())).collect();
        let is_last = self.governance.is_empty();
        (!part.is_empty()).then_some(Contents::Governance { part, is_last })
    }

    fn next_accounts(&mut self, ledger: &Ledger) -> Option<Contents> {
        let (accounts, first) = (&ledger.accounts, self.next_account);
        self.next_account = self.lengths.accounts.min(first.saturating_add(CHUNK_ROWS));
        let opened = (first.max(accounts.opening_count)..self.next_account)
            .map(|number| (number, accounts.key(number)));
        let moved = (first..self.next_account)
            .map(|number| (number, ledger.standing(number, self.head.height)))
            .filter(|(_, standing)| standing.statement_end > Position(0))
            .map(|(number, standing)| {
                let mut bytes = Vec::new();
                standing.write(&mut bytes);
                (number, bytes)
            });
        (first < self.next_account)
            .then(|| Contents::Accounts { opened: opened.collect(), moved: moved.collect() })
    }

    fn next_controls(&mut self, ledger: &Ledger) -> Option<Contents> {
        let rows = (self.next_control..self.lengths.controls)
            .map(|row| (row, ledger.control(row, self.head.height)));
        let changed = rows.filter(|(_, control)| control.changes_end > Position(0));
        let changed: Vec<_> =
            changed.take(CHUNK_CONTROLS as usize).map(|(row, it)| (row, it.clone())).collect();
        self.next_control = changed.last().map_or(self.lengths.controls, |(last, _)| last + 1);
        (!changed.is_empty()).then_some(Contents::Controls(changed))
    }

    fn next_claims(&mut self, ledger: &Ledger) -> Option<Contents> {
        let page = ledger.references.page(&mut self.next_claim, self.head.timestamp, CHUNK_ROWS);
        (!page.is_empty()).then_some(Contents::Claims(page))
    }

    fn next_ids(&mut self, ledger: &Ledger) -> Option<Contents> {
        let (current, next_row) = self.next_id;
        ledger.seen.buckets.range(current..).find_map(|(&bucket, ids)| {
            let first = if bucket == current { next_row } else { 0 };
            let rows = (first..ids.len()).take(CHUNK_ROWS as usize).map(|row| ids[row]);
            let rows = rows.take_while(|&(_, position)| position < self.head.next_position());
            let pack = |previous: &mut u64, (fingerprint, Position(position))| {
                Some(PackedId {
                    fingerprint,
                    gap: position - std::mem::replace(previous, position),
                })
            };
            let entries: Vec<PackedId> = rows.scan(0, pack).collect();
            self.next_id = (bucket, first + entries.len() as RowNumber);
            (!entries.is_empty()).then_some(Contents::Ids(bucket, entries))
        })
    }
}

impl Ledger {
    /// Starts a snapshot of the last final block, unless one is still being read. Until
    /// [`Self::unpin`], the ledger keeps all that it needs to wind back to this block.
    pub fn pin(&mut self) -> Option<Capture> {
        if self.pinned.is_some() {
            return None;
        }
        self.pinned = Some(self.head.height);
        Some(Capture {
            head: self.head,
            lengths: self.final_lengths(),
            governance: codec::encode(&(self.governance(), self.final_cuts())),
            next_control: 0,
            next_account: 0,
            next_id: (Bucket::at(self.head.timestamp), 0),
            next_claim: ClaimCursor::default(),
        })
    }

    /// Ends a snapshot, whether or not it was read to its end.
    pub fn unpin(&mut self, capture: &Capture) {
        self.pinned.take_if(|height| *height == capture.head.height);
    }

    /// Moves the ledger forward to `head`, given every chunk of that block's snapshot in order.
    pub fn restore<E: From<ChunkError>>(
        mut self,
        head: BlockResults,
        chunks: impl IntoIterator<Item = Result<Chunk, E>>,
    ) -> Result<Self, E> {
        assert!(head.height >= self.head.height, "a snapshot cannot undo blocks");
        self.roll_back();
        self.tip = head;
        (self.seen, self.recent) = (SeenIds::default(), RecentBlocks::default());
        self.references = References::default();
        (self.head, self.horizon, self.pinned) = (head, (head.height, head.timestamp), None);
        let mut governance = Vec::new();
        for chunk in chunks {
            self.absorb(chunk?.0, &mut governance)?;
        }
        if governance.is_empty() {
            return Err(ChunkError.into());
        }
        Ok(self)
    }

    fn absorb(&mut self, contents: Contents, governance: &mut Vec<u8>) -> Result<(), ChunkError> {
        match contents {
            Contents::Governance { part, is_last } => {
                governance.extend(part);
                if is_last {
                    let (governance, cuts) = codec::decode(governance).map_err(|_| ChunkError)?;
                    self.set_governance(Arc::new(governance));
                    self.cuts = cuts;
                }
            }
            Contents::Accounts { opened, moved } => {
                for (number, key) in opened {
                    if number == self.accounts.len() {
                        self.accounts.open(bytemuck::cast(key));
                    }
                }
                for (number, standing) in moved {
                    if number >= self.accounts.len() {
                        return Err(ChunkError);
                    }
                    let standing = Standing::read(&mut &standing[..]).ok_or(ChunkError)?;
                    self.accounts.rows.set_standing(number, standing);
                }
            }
            Contents::Controls(changed) => {
                for (number, control) in changed {
                    if self.controls.find_or_add(&control) != number {
                        return Err(ChunkError);
                    }
                    self.controls.replace(number, control);
                }
            }
            Contents::Claims(page) => {
                page.iter().for_each(|(term, claims)| self.references.add(*term, claims));
            }
            Contents::Ids(bucket, entries) => {
                let ids = self.seen.bucket_mut(bucket);
                let mut position = Position(0);
                for PackedId { fingerprint, gap } in entries {
                    position = position + gap;
                    ids.push((fingerprint, position));
                }
            }
        }
        Ok(())
    }
}
