//! Keeping a snapshot readable for as long as a peer is downloading it.
//!
//! Only two snapshots stay in the data folder, which is about 20 s at the target rate. A file that
//! is open stays readable after it is removed, so each peer may have one kept open for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{Height, Timestamp, ValidatorIndex};
use tidewater_storage::{Error, SnapshotReader, Store};

/// How long a snapshot is kept for a peer: in block time, from the peer's last request. A joiner
/// renews every few seconds.
const LOAN_PERIOD: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Loans(BTreeMap<ValidatorIndex, Loan>);

struct Loan {
    height: Height,
    file: Arc<SnapshotReader>,
    until: Timestamp,
}

impl Loans {
    /// The snapshot at `height`, which from now on is the one that is kept for `peer`.
    pub fn lend(
        &mut self,
        store: &Store,
        now: Timestamp,
        peer: ValidatorIndex,
        height: Height,
    ) -> Result<Option<Arc<SnapshotReader>>, Error> {
        let file = match self.0.values().find(|loan| loan.height == height) {
            Some(loan) => Some(loan.file.clone()),
            None => store.snapshot(height)?.map(Arc::new),
        };
        let until = now + LOAN_PERIOD;
        Ok(file.inspect(|file| _ = self.0.insert(peer, Loan { height, file: file.clone(), until })))
    }

    /// Ends the loans that were not renewed. Faulty peers can renew for ever, so a disk that is
    /// short of space also gives up the oldest snapshot.
    pub fn expire(&mut self, store: &Store, now: Timestamp) {
        let oldest = self.0.values().map(|loan| loan.height).min();
        let given_up = oldest.filter(|_| store.is_short_of_space());
        self.0.retain(|_, loan| now <= loan.until && Some(loan.height) != given_up);
    }
}
