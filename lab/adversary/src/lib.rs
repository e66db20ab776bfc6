//! Validators that lie. The same ones run in the simulator and in the lab's real processes.
//!
//! An [`Adversary`] wraps an honest [`Machine`](tidewater_validator::Machine), holds its key, and
//! stands between it and the network. Each kind of lie is a *tactic* with a file of its own: it
//! edits what the honest machine hears and says, and signs whatever else it likes. A [`Plot`]
//! switches tactics on and off while the validator runs, and counts what they really did.
//!
//! Liars collude without talking: they know who the others are, sign each other's batches unseen,
//! and pick the same victims. They never forge another validator's signature, which the
//! simulator's stand-in signatures would let them do.

mod adversary;
mod ballast;
mod client_lies;
mod liar;
mod plot;
mod tactics;

pub use adversary::Adversary;
pub use client_lies::ClientLies;
pub use liar::{Half, Kit};
pub use plot::{Deed, Plot};
