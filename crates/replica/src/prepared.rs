//! The half of executing a block that needs no ledger: finding its batches' instructions. After a
//! restart, or behind a long backlog, that means reading and hashing them. Other threads can do it
//! for the next blocks while the executor is on this one.

use std::sync::Arc;

use tidewater_ledger::Instruction;
use tidewater_protocol::Block;
use tidewater_validator::Assignment;

use crate::shared::Shared;

/// The most that is prepared of one block, by weight: about 30 MB. The executor reads the rest of a
/// larger block by itself.
const MAX_INSTRUCTIONS: usize = 250_000;
/// The same by memory, which one batch may overstep. An order takes far more than a plain transfer.
const MAX_BYTES: usize = 32 << 20;

/// A block, with the instructions of as many of its first batches as were at hand.
pub struct Prepared {
    pub(crate) assignment: Assignment,
    pub(crate) batches: Vec<Vec<Instruction>>,
}

impl Prepared {
    /// How many blocks may be prepared at a time, with the one that is being executed.
    pub const AT_ONCE: usize = 3;

    pub(crate) fn read(shared: &Shared, assignment: Assignment) -> Self {
        let unread = match &assignment {
            Assignment::Final(block) | Assignment::Tentative(block) => block.batches(),
            Assignment::Confirm(_) => &[],
        };
        let (mut batches, mut count, mut size_bytes) = (Vec::new(), 0, 0);
        for header in unread {
            count += header.weight as usize;
            if count > MAX_INSTRUCTIONS || size_bytes > MAX_BYTES {
                break;
            }
            let Some(instructions) = shared.instructions(header) else { break };
            size_bytes += instructions.iter().map(Instruction::size_bytes).sum::<usize>();
            batches.push(instructions);
        }
        Self { assignment, batches }
    }
}

/// A committed block that the executor has to read all by itself.
impl From<Arc<Block>> for Prepared {
    fn from(block: Arc<Block>) -> Self {
        Self { assignment: Assignment::Final(block), batches: Vec::new() }
    }
}
