//! Keeps the proofs of lies that this validator has witnessed.
//!
//! Each is a JSON file in the data folder, which anyone can check against the committee of its
//! epoch. Only the current epoch's are shown, since an index means nothing in another.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_protocol::{Committee, Epoch, ValidatorIndex};
use tidewater_storage::Disk;
use tidewater_storage::disk::WriteMode;
use tidewater_validator::Evidence;

/// One proof of each kind convicts a validator. Keeping more would let it fill our disk.
pub(crate) type Charge = (ValidatorIndex, &'static str);

pub(crate) struct EvidenceLocker {
    disk: Arc<dyn Disk>,
    epoch: Mutex<Epoch>,
    kept: Mutex<BTreeMap<Charge, Evidence>>,
    unsaved: Mutex<Vec<(Epoch, Evidence)>>,
}

impl EvidenceLocker {
    /// Takes up what earlier runs have saved, as far as it is intact.
    pub(crate) fn open(disk: Arc<dyn Disk>, committee: &Committee) -> io::Result<Self> {
        let (mut kept, prefix) = (BTreeMap::new(), file_prefix(committee.epoch()));
        for name in disk.list()?.iter().filter(|name| name.starts_with(&prefix)) {
            match read(&*disk, name).ok().filter(|evidence| evidence.check(committee).is_ok()) {
                Some(evidence) => _ = kept.insert(charge(&evidence), evidence),
                None => tracing::warn!(file = name, "a file of evidence is damaged"),
            }
        }
        let epoch = Mutex::new(committee.epoch());
        Ok(Self { disk, epoch, kept: Mutex::new(kept), unsaved: Mutex::default() })
    }

    pub(crate) fn enter_epoch(&self, epoch: Epoch) {
        *self.epoch.lock() = epoch;
        self.kept.lock().clear();
    }

    /// Keeps `evidence` if it is the first of its kind against its culprit. Does not wait.
    pub(crate) fn add(&self, evidence: Evidence) {
        let (culprit, kind) = charge(&evidence);
        self.kept.lock().entry((culprit, kind)).or_insert_with(|| {
            tracing::error!(%culprit, kind, "a validator was caught lying");
            self.unsaved.lock().push((*self.epoch.lock(), evidence.clone()));
            evidence
        });
    }

    /// Writes what is new. What a full disk refuses is tried again at the next call.
    pub(crate) fn save(&self) {
        let mut unsaved = std::mem::take(&mut *self.unsaved.lock());
        unsaved.retain(|(epoch, evidence)| write(&*self.disk, *epoch, evidence).is_err());
        self.unsaved.lock().extend(unsaved);
    }

    pub(crate) fn all(&self) -> Vec<Evidence> {
        self.kept.lock().values().cloned().collect()
    }

    pub(crate) fn charges(&self) -> Vec<Charge> {
        self.kept.lock().keys().copied().collect()
    }

    pub(crate) fn count_by_culprit(&self) -> BTreeMap<ValidatorIndex, usize> {
        let mut counts = BTreeMap::new();
        self.kept.lock().keys().for_each(|(culprit, _)| *counts.entry(*culprit).or_default() += 1);
        counts
    }
}

fn charge(evidence: &Evidence) -> Charge {
    let kind = match evidence {
        Evidence::DoubleVote(_) => "double-vote",
        Evidence::WrongResults { .. } => "wrong-results",
        Evidence::WrongSeal { .. } => "wrong-seal",
    };
    (evidence.culprit(), kind)
}

fn read(disk: &dyn Disk, name: &str) -> io::Result<Evidence> {
    let file = disk.open(name)?;
    let mut bytes = vec![0; file.size_bytes()? as usize];
    file.read_at(0, &mut bytes)?;
    Ok(serde_json::from_slice(&bytes)?)
}

fn file_prefix(epoch: Epoch) -> String {
    format!("evidence-epoch-{epoch}-")
}

fn write(disk: &dyn Disk, epoch: Epoch, evidence: &Evidence) -> io::Result<()> {
    let (culprit, kind) = charge(evidence);
    let name = format!("{}validator-{culprit}-{kind}.json", file_prefix(epoch));
    let file = disk.create(&name, WriteMode::Buffered)?;
    file.append(&serde_json::to_vec_pretty(evidence)?)?;
    file.sync()?;
    disk.sync_names()
}
