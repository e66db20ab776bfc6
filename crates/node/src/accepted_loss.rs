//! What `accept-loss` leaves in the data folder, the archive and the signer. It holds for one epoch
//! (S11, H11).

use std::fs;
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use tidewater_history::Archive;
use tidewater_protocol::{Digest, Epochs, Rank, SignerSet, Timestamp};
use tidewater_signer::{Acceptance, LeftOut, Lineage, Reply, Request};
use tidewater_storage::disk::{Caching, Objects, create_folder};

use crate::setup::{Custody, Identity, InFile, Seat, parse_file, write_file};
use crate::{FileError, NodeConfig, NodeError};

const FILE: &str = "accepted-loss";
/// Room for a third of the largest committee.
const MOST_BYTES: u64 = 64 << 10;
/// A signer that runs, and fails to answer so often in a row, never will.
const MOST_FAILURES: u32 = 3;
/// So many earlier acceptances are remembered, since the signer's record must fit a page.
const MOST_ANCESTORS: usize = 16;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct AcceptedLoss {
    /// The hash of the handover that began that epoch, or of genesis.
    handover: Digest,
    /// The members that the network goes on without. They may hold the abandoned blocks.
    pub(crate) left_out: SignerSet,
    /// A random number, if blocks were dropped. A folder that lacks it may still hold them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) drop_id: Option<u32>,
    #[serde(default)]
    acceptance: Option<Acceptance>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    lineage: Option<Lineage>,
}

/// A record in the archive.
pub(crate) enum Archived {
    Own(AcceptedLoss),
    /// It has come with a copy of another member's archive.
    Foreign(AcceptedLoss),
    Damaged,
}

impl AcceptedLoss {
    /// `held` is the rank of the folder's highest certificate, and `earlier` a loss of the same epoch.
    pub(crate) fn new(
        seat: &Seat,
        without: &[String],
        drops: bool,
        held: Rank,
        earlier: Option<&Self>,
    ) -> Result<Self, NodeError> {
        let (committee, refuse) = (&seat.committee, NodeError::CannotGoWithout);
        let find = |name: &String| {
            let mut members = committee.members().zip(&committee.configuration().validators);
            let found = members.find(|&(index, it)| it.name == *name && index != seat.me());
            Ok(found.ok_or_else(|| refuse(format!("no other member is called {name:?}")))?.0)
        };
        let left_out = without.iter().map(find).collect::<Result<SignerSet, NodeError>>()?;
        if committee.size() - left_out.len() < committee.quorum() {
            return Err(refuse(format!("a quorum of {} members must be left", committee.quorum())));
        }
        let held = (held.round, held.height);
        let kept = earlier.and_then(|it| it.acceptance).map_or(held, |it| it.kept.min(held));
        // A folder without the earlier record may be of another branch than those that have it.
        let parent = earlier.filter(|&it| seat.loss.as_ref() == Some(it));
        let ancestors = parent.into_iter().flat_map(|parent| {
            let older = parent.ancestors().map(|it| Acceptance { kept: it.kept.min(held), ..it });
            parent.acceptance.map(|it| Acceptance { kept: held, ..it }).into_iter().chain(older)
        });
        Ok(Self {
            handover: seat.handover_hash(),
            left_out,
            drop_id: drops.then(rand::random).or(earlier.and_then(|it| it.drop_id)),
            acceptance: Some(Acceptance { id: rand::random(), kept }),
            lineage: Some(Lineage {
                accepted_at: SystemTime::now().into(),
                is_first: earlier.is_none() && seat.loss.is_none(),
                ancestors: ancestors.take(MOST_ANCESTORS).collect(),
            }),
        })
    }

    fn ancestors(&self) -> impl Iterator<Item = Acceptance> {
        self.lineage.iter().flat_map(|it| &it.ancestors).copied()
    }

    /// Whether a log whose newest final block has this date has gone on after this acceptance.
    pub(crate) fn precedes(&self, newest: Timestamp) -> bool {
        self.lineage.as_ref().is_none_or(|it| it.accepted_at < newest)
    }

    /// Whether this validator has accepted no other loss in that epoch.
    pub(crate) fn is_first(&self) -> bool {
        self.lineage.as_ref().is_none_or(|it| it.is_first)
    }

    /// Whether `other`, which is another member's record, shows the same decision, and kept `held`.
    pub(crate) fn is_kept_by(&self, other: &Self, held: Rank) -> bool {
        (self.handover, &self.left_out) == (other.handover, &other.left_out)
            && self.drop_id.is_some() == other.drop_id.is_some()
            && other.acceptance.is_some_and(|it| (held.round, held.height) <= it.kept)
    }

    /// Refuses a folder that has `own` in place of this record, if it may hold what has been undone.
    /// `held` is the rank of its highest certificate.
    pub(crate) fn check_backup(
        &self,
        own: Option<&Self>,
        seat: &Seat,
        held: Rank,
    ) -> Result<(), NodeError> {
        let (is_empty, epochs) = (held == Rank::default(), &seat.epochs);
        let is_further = if self.holds_in(seat) {
            if self.drop_id.is_some() && self.drop_id != own.and_then(|it| it.drop_id) && !is_empty
            {
                return Err(NodeError::HoldsDroppedBlocks);
            }
            let id = own.and_then(|it| it.acceptance).map(|it| it.id);
            let ancestor = self.ancestors().find(|it| Some(it.id) == id);
            ancestor.or(self.acceptance).is_some_and(|it| it.kept < (held.round, held.height))
        } else {
            self.is_reached_by(epochs)
        };
        if is_further { Err(NodeError::HoldsUndoneBlocks) } else { Ok(()) }
    }

    /// Whether a data folder has a record that cannot be read.
    pub(crate) fn is_damaged_in(data: &Path) -> bool {
        data.join(FILE).exists() && Self::read(data).is_none()
    }

    /// A damaged file counts as none, since the signer has a copy for as long as it matters.
    pub(crate) fn read(data: &Path) -> Option<Self> {
        let path = data.join(FILE);
        let read = path.exists().then(|| parse_file(&path, |text| serde_json::from_str(text)))?;
        read.inspect_err(|error| tracing::warn!(%error, "going by the signer's copy")).ok()
    }

    /// The archive gets a copy, so that a wipe does not let in those who are left out.
    pub(crate) fn store(&self, config: &NodeConfig, identity: &Identity) -> Result<(), NodeError> {
        self.put(identity, &*config.archive.objects()?)?;
        Ok(self.write(&config.data)?)
    }

    /// An archive without it would pass for one from before the loss.
    pub(crate) fn keep_archived(&self, identity: &Identity, archive: &dyn Objects) {
        if Self::archived(identity, archive).as_ref() != Some(self)
            && let Err(error) = self.put(identity, archive)
        {
            tracing::debug!(%error, "cannot archive the accepted loss yet");
        }
    }

    fn put(&self, identity: &Identity, archive: &dyn Objects) -> Result<(), FileError> {
        let (name, copy) = (object_name(identity), (self.checksum(identity), self));
        let bytes = serde_json::to_vec(&copy).map(Into::into).map_err(Into::into);
        archive.put(&name, &mut [bytes].into_iter()).in_file(name.as_ref())
    }

    /// The archive's copy. An archive that is down stops no start.
    pub(crate) fn archived(identity: &Identity, archive: &dyn Objects) -> Option<Self> {
        match Self::find_in(identity, archive)? {
            Archived::Own(loss) => Some(loss),
            Archived::Foreign(_) | Archived::Damaged => None,
        }
    }

    /// Whatever record the archive has.
    pub(crate) fn find_in(identity: &Identity, archive: &dyn Objects) -> Option<Archived> {
        let read = archive.get(&object_name(identity), 0..MOST_BYTES, Caching::Bypassed).ok()?;
        Some(match serde_json::from_slice::<(Digest, Self)>(&read) {
            Ok((checksum, loss)) if checksum == loss.checksum(identity) => Archived::Own(loss),
            Ok((_, loss)) => Archived::Foreign(loss),
            Err(_) => Archived::Damaged,
        })
    }

    /// The validator may be restored from before the loss. Its signer never is.
    pub(crate) fn entrust(&self, custody: &Custody, seat: &Seat) -> Result<(), NodeError> {
        let (epoch, members) = (seat.committee.epoch(), self.left_out.clone());
        let request = Request::LeaveOut(LeftOut {
            epoch,
            handover: self.handover,
            members,
            drop_id: self.drop_id,
            acceptance: self.acceptance,
            lineage: self.lineage.clone(),
        });
        custody.call(seat.committee.network(), &seat.keys, &request).map(drop)
    }

    /// The signer's copy.
    pub(crate) fn recall(custody: &Custody, seat: &Seat) -> Result<Option<Self>, NodeError> {
        Ok(match custody.call(seat.committee.network(), &seat.keys, &Request::LeftOut)? {
            Reply::LeftOut(Some(LeftOut {
                handover,
                members,
                drop_id,
                acceptance,
                lineage,
                ..
            })) => Some(Self { handover, left_out: members, drop_id, acceptance, lineage }),
            Reply::DamagedLeftOut => return Err(NodeError::DamagedLossRecord),
            _ => None,
        })
    }

    /// Its handover, if it leaves members out and `epochs` have yet to reach that.
    pub(crate) fn handover_beyond(&self, epochs: &Epochs) -> Option<Digest> {
        (!self.left_out.is_empty() && !self.is_reached_by(epochs)).then_some(self.handover)
    }

    fn is_reached_by(&self, epochs: &Epochs) -> bool {
        epochs.includes(self.handover) || self.handover == epochs.first().genesis_hash()
    }

    fn checksum(&self, identity: &Identity) -> Digest {
        Digest::of(
            FILE,
            &(identity.keyring.first().storage_secret(), self.handover, &self.left_out),
        )
    }

    pub(crate) fn write(&self, data: &Path) -> Result<(), FileError> {
        let (path, new) = (data.join(FILE), data.join(FILE).with_extension("new"));
        write_file(&new, serde_json::to_string(self).in_file(&path)?)?;
        fs::rename(new, &path).and_then(|()| create_folder(data)).in_file(&path)
    }

    pub(crate) fn holds_in(&self, seat: &Seat) -> bool {
        self.handover == seat.handover_hash()
    }
}

/// Asks a signer that did not answer the start (H12).
pub(crate) struct LateRecall {
    seat: Seat,
    /// What the start went by.
    assumed: Option<AcceptedLoss>,
    /// How often it has failed to answer, while its own connection stayed up.
    pub(crate) failures: u32,
}

impl LateRecall {
    pub(crate) fn new(seat: Seat, assumed: Option<AcceptedLoss>) -> Self {
        Self { seat, assumed, failures: 0 }
    }

    /// Whether the start was right, if that can be told. Call it whenever the signer has shown its mark.
    pub(crate) fn confirms(&mut self, custody: &Custody) -> Option<bool> {
        // It is of an earlier release, which does not know the question, and accepts no such loss.
        if self.failures >= MOST_FAILURES {
            return Some(true);
        }
        match AcceptedLoss::recall(custody, &self.seat) {
            Ok(recalled) => Some(recalled.is_none() || recalled == self.assumed),
            // The next start decides whether it can do without the record.
            Err(NodeError::DamagedLossRecord) => Some(false),
            Err(_) => {
                self.failures += 1;
                None
            }
        }
    }
}

fn object_name(identity: &Identity) -> String {
    format!("{}/{FILE}", Archive::prefix_of(identity.of_folder()))
}
