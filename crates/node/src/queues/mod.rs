//! How the node's threads hand work to one another.
//!
//! Putting never blocks, so no cycle of threads can deadlock. The queues are bounded all the same,
//! where work enters the process, by tokens that travel with the work and are dropped when it is
//! done:
//!
//! - a peer's message carries a `Credit`, and the links stop reading a peer that has none left;
//! - a client's transfers hold room in admission's queue, which refuses them when it is full;
//! - what the validator starts of its own accord, such as executions, it limits itself.

mod fifo;
mod mailbox;

pub(crate) use fifo::Fifo;
pub(crate) use mailbox::{Closed, Mailbox};
pub(crate) use tidewater_scheduler::Turns;
