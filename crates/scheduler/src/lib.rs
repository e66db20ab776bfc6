//! Which of a validator's work gets the CPU next.
//!
//! Work that the network has already paid for ends first, and nothing starves:
//!
//! | rank | work | runs on | floor |
//! |---|---|---|---|
//! | 1 | checks of votes, blocks and results | the workers, by the [`Schedule`] | a worker of its own |
//! | 2 | execution | its own thread, at [`Priority::Prompt`] | |
//! | 3 | checks of peers' batches | the workers | 1/8 of the cores |
//! | 4 | checks of new transfers | the workers | 1/8 |
//! | 5 | checks of a backlog's commits | the workers | 1/8 |
//! | 6 | clients' reads, and calls that are turned away | the API's threads, by [`Readers`] | 1/16 each |
//!
//! Above its floor, work begins only on a core that nothing of a higher rank wants. Floors are
//! counted in the time for which work holds a core, so they are true on a machine of any speed.

mod lines;
mod pace;
mod priority;
mod readers;
mod schedule;
mod turns;
mod waiting;

use std::time::Duration;

pub use lines::{Party, READ_PARTS};
pub use pace::{Pace, Strain};
pub use priority::{Priority, charge_thread, thread_cpu_time};
pub use readers::{Readers, Turn};
pub use schedule::{Rank, Schedule, Shift};
pub use turns::Turns;
pub use waiting::{SHORT_LINE, Stage};

/// A floor saves up for this long, so that a little work of any rank never waits for a higher one.
const FLOOR_BURST: Duration = Duration::from_millis(100);
