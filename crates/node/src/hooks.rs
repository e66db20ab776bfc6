//! Where a program that embeds the node can come between its parts.

use std::sync::Arc;
use std::time::SystemTime;

use tidewater_api::Backend;
use tidewater_protocol::{Committee, NEWEST_VERSION, ValidatorIndex};
use tidewater_replica::Ledger;
use tidewater_storage::Disk;
use tidewater_validator::Machine;

use crate::clock::time_since_boot;
use crate::{SteadyClock, WallClock};

/// Gets a part as the node made it, with the validator's committee and index, and returns the part
/// to use instead.
pub type Wrap<Part> = Box<dyn FnOnce(Part, &Arc<Committee>, ValidatorIndex) -> Part + Send>;

/// The same for the state machine, of which there is a new one in each epoch.
pub type WrapMachine =
    Box<dyn FnMut(Box<dyn Machine>, &Arc<Committee>, ValidatorIndex) -> Box<dyn Machine> + Send>;

/// Gets the ledger of genesis, and returns the one to start from.
pub type WrapLedger = Arc<dyn Fn(Ledger) -> Ledger + Send + Sync>;

/// The default changes nothing. The lab uses these to run liars and failing disks in real
/// processes, so that the shipped binary needs no switch for them.
pub struct Hooks {
    /// Wraps the state machine.
    pub machine: WrapMachine,
    /// Wraps the data folder.
    pub disk: Wrap<Arc<dyn Disk>>,
    /// Wraps what the client API talks to.
    pub backend: Wrap<Arc<dyn Backend>>,
    /// Replaces the ledger of a validator that has no checkpoint.
    pub first_ledger: WrapLedger,
    /// Tells the calendar time.
    pub wall_clock: WallClock,
    /// Tells how much time has truly passed.
    pub steady_clock: SteadyClock,
    /// The newest protocol version to declare support for, and to run. See G18 for older ones.
    pub newest_version: u32,
    /// Lets keys that name no signer start, to serve the log of a former protocol. They sign nothing.
    pub may_lack_signer: bool,
}

impl Default for Hooks {
    fn default() -> Self {
        Self {
            machine: Box::new(|machine, _, _| machine),
            disk: Box::new(|disk, _, _| disk),
            backend: Box::new(|backend, _, _| backend),
            first_ledger: Arc::new(|ledger| ledger),
            wall_clock: Arc::new(SystemTime::now),
            steady_clock: Arc::new(time_since_boot),
            newest_version: NEWEST_VERSION,
            may_lack_signer: false,
        }
    }
}
