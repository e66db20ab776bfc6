//! Coded history: who keeps which pieces of old chunks, and when a full copy may go.
//!
//! A chunk is coded into [`PIECE_COUNT`] pieces, of which any [`PIECES_NEEDED`] rebuild it. The
//! honest members of any quorum are dealt that many. So the log only has to keep one thing true:
//! a quorum of the committee in force has declared its pieces of every coded chunk.
//!
//! [`Duty`] is all that a validator needs to know. The rules are X1 to X6 in `docs/spec/coding.md`.

mod deal;
mod duty;
mod piece_set;
mod state;

pub use duty::{Duty, Keep};
pub use piece_set::PieceSet;
pub use state::{Coding, KeptPieces};

/// The pieces of every chunk, whatever the committee's size. So nothing is ever coded anew.
pub const PIECE_COUNT: usize = 100;
/// So many pieces rebuild a chunk. The honest members of a quorum have 21 at least (X1).
pub const PIECES_NEEDED: usize = 20;
