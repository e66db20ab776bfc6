//! Coded history: a chunk as 100 pieces, of which any 20 rebuild it.
//!
//! A chunk's pages are taken 20 at a time, and each such *row* is extended to 100 pages with a
//! Reed-Solomon code. A piece has one page of every row. So one page of the chunk lies unchanged in one
//! piece, and a long read costs its own length whichever pieces answer.
//!
//! One hash tree covers every page of every piece. Its *root* tells which pages belong together, so
//! a liar cannot spoil a decoding of honest pieces. No root is trusted: what has been decoded is
//! checked against the chunk's own hash, like bytes from any other source.

mod code;
mod gatherer;
mod holders;
mod object;
mod stripe;
mod want;

pub(crate) use self::code::{Coded, decode};
pub use self::code::{code, rebuild};
pub use self::gatherer::{Gatherer, Reach};
pub(crate) use self::object::Object;
pub use self::object::{name, root_of};
pub use self::stripe::{Slice, SliceRequest, Stripe};

use crate::pages::PAGE;

/// The chunk's bytes in one row.
const ROW_BYTES: u64 = (tidewater_protocol::PIECES_NEEDED * PAGE) as u64;
