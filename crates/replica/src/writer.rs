//! Writing batches, commits and signatures to the main log.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{RwLock, RwLockReadGuard};
use tidewater_protocol::{Batch, CertifiedHandover, Epochs, Height};
use tidewater_storage::Error;
use tidewater_validator::{Write, Written};

use crate::shared::{Shared, unless_fatal};

/// How far the disk has come.
pub(crate) struct Durable {
    epochs: RwLock<Epochs>,
    height: AtomicU64,
}

impl Durable {
    pub fn new(epochs: Epochs) -> Self {
        Self { epochs: epochs.into(), height: AtomicU64::new(0) }
    }

    /// The handovers that are synced.
    pub fn epochs(&self) -> RwLockReadGuard<'_, Epochs> {
        self.epochs.read()
    }

    /// That of the newest synced commit.
    pub fn height(&self) -> Height {
        Height(self.height.load(Ordering::Acquire))
    }

    /// An epoch begins with what the disk holds of it.
    pub fn begin_epoch_at(&self, height: Height) {
        self.height.store(height.0, Ordering::Release);
    }
}

/// Carries out [`Write`]s, as many to one sync as are waiting.
pub struct LogWriter {
    shared: Arc<Shared>,
}

impl LogWriter {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { shared }
    }

    /// Writes a group. Its batches and its commits are answered apart, because a disk that is
    /// nearly full refuses batches and still takes commits.
    pub fn write(&mut self, writes: Vec<Write>) -> Result<Vec<Written>, Error> {
        let store = &self.shared.store;
        let (mut batches, mut commits, mut commits_are_staged) = (Vec::new(), Vec::new(), true);
        let (mut answers, mut handovers) = (Vec::new(), None);
        for write in writes {
            match write {
                Write::Batch(batch) => batches.push(batch),
                Write::Commit(commit) => {
                    commits.push(commit.tip().height);
                    commits_are_staged =
                        commits_are_staged && unless_fatal(store.put_commit(&commit))?.is_some();
                }
                Write::Blocks(blocks) => {
                    commits.extend(blocks.last().map(|newest| newest.height()));
                    commits_are_staged =
                        commits_are_staged && unless_fatal(store.put_blocks(&blocks))?.is_some();
                }
                Write::Handovers(newest) => handovers = Some(newest),
                Write::Results(certified) => {
                    self.shared.fresh.write().certify(&certified);
                    // If these are lost, the first reader to miss them has them signed again.
                    unless_fatal(store.put_results(&certified))?;
                }
                Write::Seal(seal) => _ = unless_fatal(store.put_seal(&seal))?,
                Write::Join(description) => self.shared.checkpoints.order(description),
                Write::Release(digests) => {
                    // A batch that fails to be released only wastes its space.
                    for digest in digests {
                        self.shared.upcoming.take(&digest);
                        unless_fatal(store.release(digest))?;
                    }
                }
            }
        }
        answers.extend(self.write_batches(&batches)?);
        answers.extend(self.sync_commits(commits, commits_are_staged)?);
        if let Some(handovers) = handovers {
            let synced = unless_fatal(self.write_handovers(&handovers))?.is_some();
            answers.push(Written { synced, has_handovers: true, ..Written::default() });
        }
        Ok(answers)
    }

    /// A try that the disk cut short has written the first few.
    fn write_handovers(&self, handovers: &[Arc<CertifiedHandover>]) -> Result<(), Error> {
        let Shared { store, durable: Durable { epochs, .. }, .. } = &*self.shared;
        for handover in handovers.iter().filter(|it| it.statement.epoch > store.epoch()) {
            let mut extended = epochs.read().clone();
            extended.extend((**handover).clone()).expect("the validator has verified it");
            store.put_handover(handover)?;
            *epochs.write() = extended;
        }
        Ok(())
    }

    fn write_batches(&self, batches: &[Batch]) -> Result<Option<Written>, Error> {
        if batches.is_empty() {
            return Ok(None);
        }
        // First, so that their bytes are fetched into this core's cache only once. A batch without ids
        // belongs to the past, which must not hold up the sync of fresh ones (D22).
        batches.iter().filter(|it| it.has_ids()).for_each(|it| self.shared.upcoming.add(it));
        let synced = unless_fatal(self.shared.store.write_batches(batches))?.is_some();
        if !synced {
            batches.iter().for_each(|batch| _ = self.shared.upcoming.take(&batch.digest()));
        }
        let batches = batches.iter().map(Batch::digest).collect();
        Ok(Some(Written { synced, batches, ..Written::default() }))
    }

    /// Costs nothing more if the batches' sync has already taken the commits along.
    fn sync_commits(&self, commits: Vec<Height>, staged: bool) -> Result<Option<Written>, Error> {
        let Some(&newest) = commits.iter().max() else { return Ok(None) };
        let synced = staged && unless_fatal(self.shared.store.sync())?.is_some();
        if synced {
            self.shared.durable.height.fetch_max(newest.0, Ordering::Release);
        }
        Ok(Some(Written { synced, commits, ..Written::default() }))
    }
}
