//! Who checks the client signatures in a batch (D8).
//!
//! So many validators are named that any quorum holds f+1 of them, and so one
//! that is honest. That takes 2f+1 of 3f+1, and spares the rest the work.

use tidewater_protocol::{Batch, Committee, ValidatorIndex};

/// Whether `validator` must check the batch's signatures before it signs.
///
/// The author is named, having checked each transfer when it admitted it. The
/// others follow one another from a place that the digest picks. An author
/// that grinds digests chooses who works, and never whether anyone does.
pub(crate) fn is_checker(committee: &Committee, batch: &Batch, validator: ValidatorIndex) -> bool {
    let size = committee.size();
    let named = size - committee.quorum() + committee.one_honest();
    let after_author = (validator.as_usize() + size - batch.header().author.as_usize()) % size;
    let [low, high, ..] = batch.digest().0;
    let start = usize::from(u16::from_le_bytes([low, high]));
    after_author == 0 || (after_author + start) % (size - 1) < named - 1
}
