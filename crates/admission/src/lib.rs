//! Admission control: where clients' transfers enter a validator, and where their answers leave.
//!
//! ```text
//! room ─► queue ─► check signatures ─► screen ─► the validator's verdict ─► wait ─► receipt
//!   │                    │               ├─ seen before ─► first receipt    │    │
//!   └────────────────────┴───────────────┴───────► refused ◄────────────────┘    └─► pending
//! ```
//!
//! [`Admission`] does no I/O and reads no clock. Events and the time go in, and [`Action`]s come
//! out. The server and the simulator both drive this very code.
//!
//! A transfer takes its share of the validator's room before any work is spent on it, and is refused
//! at once if there is none. Nothing that has found room is later refused for being one too many.
//!
//! Each submitted transfer gets exactly one answer. A transfer starts to wait *before* the ledger
//! is asked about it, so a block that is certified in between cannot miss it. It is refused for the
//! ledger's state only once the validator has confirmed that this state is current.

mod action;
mod admission;
mod held;
mod job;
mod queue;
mod shares;
mod waiters;

pub use action::Action;
pub use admission::{Admission, Limits, SWEEP_INTERVAL};
pub use job::{Check, Checked, LookUp, LookedUp, Screen, Screened};
