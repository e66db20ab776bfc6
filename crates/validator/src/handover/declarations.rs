//! How a newcomer's declaration that it is ready reaches the log (H7).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{Committee, Transfer, Uptime, ValidatorIndex, Verified};

/// A guest's declaration costs a member one signature check, and room in a batch.
const MIN_GAP: Duration = Duration::from_millis(500);

pub(crate) struct Declarations {
    committee: Arc<Committee>,
    /// When each guest may next be heard.
    open_at: BTreeMap<ValidatorIndex, Uptime>,
}

impl Declarations {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self { committee, open_at: BTreeMap::new() }
    }

    /// Checks a guest's. Anyone may submit any transfer, so only its cost matters here.
    pub fn accept(
        &mut self,
        now: Uptime,
        guest: ValidatorIndex,
        declaration: Transfer,
    ) -> Option<Verified<Transfer>> {
        let open_at = self.open_at.entry(guest).or_default();
        if now < *open_at {
            return None;
        }
        *open_at = now + MIN_GAP;
        if declaration.weight() > 1 {
            return None;
        }
        self.committee.verify_transfers(vec![declaration]).pop()?.ok()
    }
}
