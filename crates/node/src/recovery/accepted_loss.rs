//! What `accept-loss` leaves in the data folder, the archive and the signer. It holds until a loss
//! block ends an epoch, or before version 6 for one epoch (S11, S14, H11).

use std::path::Path;
use std::time::SystemTime;
use std::{fs, io};

use borsh::BorshSerialize;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_history::Archive;
use tidewater_ordering::{self as ordering, Ending};
use tidewater_protocol::{
    Commit, Configuration, Digest, Epoch, Epochs, Handover, Rank, SignerSet, Timestamp,
};
use tidewater_replica::Undone;
use tidewater_setup::{InFile, parse_file, write_file};
use tidewater_signer::{Acceptance, LeftOut, Lineage, Reply, Request};
use tidewater_storage::disk::{Caching, Objects, create_folder};

use crate::identity::{Identity, Seat};
use crate::{Custody, FileError, NodeConfig, NodeError};

const FILE: &str = "accepted-loss";
/// It has the hash of a record, and of what ends that.
const END_FILE: &str = "accepted-loss-ended";
/// Room for a third of the largest committee.
const MOST_BYTES: u64 = 64 << 10;
/// So many earlier acceptances are remembered, since the signer's record must fit a page.
const MOST_ANCESTORS: usize = 16;

#[derive(Clone, PartialEq, Serialize, Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct AcceptedLoss {
    /// The hash of the handover that began that epoch, or of genesis.
    handover: Digest,
    /// The members that the network goes on without. They may hold the abandoned blocks.
    left_out: SignerSet,
    /// A random number, if blocks were dropped. A folder that lacks it may still hold them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) drop_id: Option<u32>,
    #[serde(default)]
    acceptance: Option<Acceptance>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    lineage: Option<Lineage>,
}

/// How a file holds a record. A changed digit would leave it well formed.
#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "it is no record of a loss")]
enum Stored<T> {
    Checked {
        record: T,
        checksum: Digest,
    },
    /// As 5a038357 wrote it.
    Bare(T),
}

fn encode<T: Serialize + BorshSerialize>(record: T) -> Vec<u8> {
    let checksum = Digest::of(FILE, &record);
    serde_json::to_vec(&Stored::Checked { record, checksum }).expect("a record is plain data")
}

fn decode<T: DeserializeOwned + BorshSerialize>(bytes: &[u8]) -> serde_json::Result<T> {
    match serde_json::from_slice(bytes)? {
        Stored::Checked { record, checksum } if checksum != Digest::of(FILE, &record) => {
            Err(serde::de::Error::custom("its checksum is wrong"))
        }
        Stored::Checked { record, .. } | Stored::Bare(record) => Ok(record),
    }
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

    /// An earlier release's record has no date, so any block of its epoch may be undone.
    /// Nor does it say what was kept, so it bounds even a folder that `is_judged` afterwards.
    pub(crate) fn undone(&self, is_judged: bool) -> Undone {
        let until = self.lineage.as_ref().map_or(Timestamp::NEVER, |it| it.accepted_at);
        let kept =
            self.acceptance.map_or(Some(Default::default()), |it| (!is_judged).then_some(it.kept));
        Undone { handover: self.handover, until, kept }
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
            // H10 judges the blocks before a loss block by its handover.
            self.is_reached_by(epochs) && !self.is_counted_in(epochs)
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
        let read = path.exists().then(|| parse_file(&path, |text| decode(text.as_bytes())))?;
        read.inspect_err(|error| tracing::warn!(%error, "going by the signer's copy")).ok()
    }

    /// The archive gets a copy, so that a wipe does not let in those who are left out.
    pub(crate) fn store(&self, config: &NodeConfig, identity: &Identity) -> Result<(), NodeError> {
        self.put(identity, &*config.archive.objects()?)?;
        Ok(self.write(&config.data)?)
    }

    /// An archive without it would pass for one from before the loss.
    pub(crate) fn keep_archived(&self, identity: &Identity, archive: &dyn Objects) {
        if read_object(identity, archive).is_none_or(|it| it != self.to_object(identity))
            && let Err(error) = self.put(identity, archive)
        {
            tracing::debug!(%error, "cannot archive the accepted loss yet");
        }
    }

    fn put(&self, identity: &Identity, archive: &dyn Objects) -> Result<(), FileError> {
        let (name, bytes) = (object_name(identity), self.to_object(identity));
        archive.put(&name, &mut [Ok(bytes.into())].into_iter()).in_file(name.as_ref())
    }

    fn to_object(&self, identity: &Identity) -> Vec<u8> {
        encode((self.owner_tag(identity), self))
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
        Some(match decode::<(Digest, Self)>(&read_object(identity, archive)?) {
            Ok((tag, loss)) if tag == loss.owner_tag(identity) => Archived::Own(loss),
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
            voted_until: None,
        });
        custody.call(seat.committee.network(), &seat.keys, &request)?;
        Ok(())
    }

    /// The signer's copy.
    pub(crate) fn recall(custody: &Custody, seat: &Seat) -> Result<Option<Self>, NodeError> {
        Ok(Self::recall_with_time(custody, seat)?.map(|(loss, _)| loss))
    }

    /// With what the signer knows of the lost blocks, unless an earlier release wrote it.
    pub(crate) fn recall_with_acceptance(
        custody: &Custody,
        seat: &Seat,
    ) -> Result<Option<(Self, Option<ordering::Acceptance>)>, NodeError> {
        let Some((loss, time)) = Self::recall_with_time(custody, seat)? else { return Ok(None) };
        let Some(voted_until) = time else { return Ok(Some((loss, None))) };
        let landmarks = recall_landmarks(custody, seat)?.into();
        Ok(Some((loss, Some(ordering::Acceptance { voted_until, landmarks, is_counted: false }))))
    }

    fn recall_with_time(
        custody: &Custody,
        seat: &Seat,
    ) -> Result<Option<(Self, Option<Timestamp>)>, NodeError> {
        Ok(match custody.call(seat.committee.network(), &seat.keys, &Request::LeftOut)? {
            Reply::LeftOut(Some(LeftOut {
                handover,
                members,
                drop_id,
                acceptance,
                lineage,
                voted_until,
                ..
            })) => Some((
                Self { handover, left_out: members, drop_id, acceptance, lineage },
                voted_until.map(|(_, it)| it),
            )),
            Reply::DamagedLeftOut => return Err(NodeError::DamagedLossRecord),
            _ => None,
        })
    }

    /// Its handover, if it leaves members out and `epochs` have yet to reach that.
    pub(crate) fn handover_beyond(&self, epochs: &Epochs) -> Option<Digest> {
        (!self.left_out.is_empty() && !self.is_reached_by(epochs)).then_some(self.handover)
    }

    fn is_reached_by(&self, epochs: &Epochs) -> bool {
        epochs.epoch_of(self.handover).is_some()
    }

    /// The configuration in which it was accepted, and the handovers since.
    fn place_in<'a>(&self, epochs: &'a Epochs) -> Option<(&'a Configuration, Vec<&'a Handover>)> {
        let epoch = epochs.epoch_of(self.handover)?;
        let all = epochs.handovers_after(Epoch(0)).iter().map(|it| &it.statement);
        let (earlier, later): (Vec<_>, _) = all.partition(|it| it.epoch <= epoch);
        Some((earlier.last().map_or(epochs.first().configuration(), |it| &it.configuration), later))
    }

    /// Whether `other` was accepted in a later epoch of this chain.
    pub(crate) fn is_older_than(&self, other: &Self, epochs: &Epochs) -> bool {
        let [own, other] = [self, other].map(|it| epochs.epoch_of(it.handover));
        own.is_some() && own < other
    }

    /// Whether a loss has been counted since its epoch began, be that this one or an earlier one.
    pub(crate) fn is_counted_in(&self, epochs: &Epochs) -> bool {
        let newest = epochs.newest().configuration().accepted_losses();
        self.place_in(epochs).is_some_and(|(it, _)| it.accepted_losses() < newest)
    }

    /// Whether it was accepted in a version that has loss blocks (S14).
    pub(crate) fn has_loss_block(&self, epochs: &Epochs) -> bool {
        self.place_in(epochs).is_some_and(|(it, _)| it.rules().losses_end_epochs)
    }

    /// What the data folder keeps of an [`Ending`]. It fits no other record.
    pub(crate) fn note_of(&self, ending: Ending) -> String {
        Digest::of(END_FILE, &(self, ending)).to_string()
    }

    /// S16: whether `note` names an ending that has come.
    pub(crate) fn has_ended(&self, note: &str, epochs: &Epochs) -> bool {
        let Some((accepted_in, later)) = self.place_in(epochs) else { return false };
        let before = std::iter::once(accepted_in).chain(later.iter().map(|it| &it.configuration));
        let losses = (later.iter().zip(before))
            .filter(|(next, it)| next.configuration.accepted_losses() > it.accepted_losses())
            .map(|(next, _)| Ending::LossBlockOf(Epoch(next.epoch.0 - 1)));
        losses.chain([Ending::Refutation]).any(|it| self.note_of(it) == note)
    }

    /// The signer learns of an end only with a later vote.
    pub(crate) fn write_note(note: &str, data: &Path) -> Result<(), FileError> {
        let path = data.join(END_FILE);
        write_file(&path, note)?;
        create_folder(data).in_file(&path)
    }

    pub(crate) fn read_note(data: &Path) -> String {
        fs::read_to_string(data.join(END_FILE)).unwrap_or_default()
    }

    /// Those whom it leaves out, by their places in the newest committee. No member changes its name.
    pub(crate) fn left_out_of(&self, epochs: &Epochs) -> SignerSet {
        let Some((accepted_in, _)) = self.place_in(epochs) else { return SignerSet::default() };
        let absent =
            self.left_out.iter().filter_map(|it| accepted_in.validators.get(it.as_usize()));
        let (names, newest) = (Vec::from_iter(absent.map(|it| &it.name)), epochs.newest());
        let members = newest.members().zip(&newest.configuration().validators);
        members.filter(|(_, it)| names.contains(&&it.name)).map(|(index, _)| index).collect()
    }

    /// Tells this member's copy from another's.
    fn owner_tag(&self, identity: &Identity) -> Digest {
        Digest::of(
            FILE,
            &(identity.keyring.first().storage_secret(), self.handover, &self.left_out),
        )
    }

    pub(crate) fn write(&self, data: &Path) -> Result<(), FileError> {
        let (path, new) = (data.join(FILE), data.join(FILE).with_extension("new"));
        write_file(&new, encode(self))?;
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
}

impl LateRecall {
    pub(crate) fn new(seat: Seat, assumed: Option<AcceptedLoss>) -> Self {
        Self { seat, assumed }
    }

    /// Whether the start was right. Call it whenever the signer has shown its mark, until it can tell.
    pub(crate) fn confirms(&self, custody: &Custody) -> io::Result<bool> {
        match AcceptedLoss::recall(custody, &self.seat) {
            // Only a start that has heard the signer can date a loss block, or carry on to a later epoch.
            Ok(Some(recalled)) if recalled.has_loss_block(&self.seat.epochs) => Ok(false),
            Ok(recalled) => Ok(recalled.is_none() || recalled == self.assumed),
            // The next start decides whether it can do without the record.
            Err(NodeError::DamagedLossRecord) => Ok(false),
            Err(error) => Err(io::Error::other(format!(
                "it has not said whether a loss was accepted, which one of an earlier release cannot: {error}"
            ))),
        }
    }
}

/// The commits that the signer has kept since the folder's epoch began (S15).
fn recall_landmarks(custody: &Custody, seat: &Seat) -> Result<Vec<(Epoch, Commit)>, NodeError> {
    let (mut all, mut first) = (Vec::new(), 0);
    let ask = |first| {
        let request = Request::Kept(seat.committee.epoch(), first);
        custody.call(seat.committee.network(), &seat.keys, &request)
    };
    while let Reply::Kept(page) = ask(first)?
        && let Some(&(last, ..)) = page.last()
    {
        first = last.saturating_add(1);
        all.extend(page.into_iter().map(|(_, epoch, commit)| (epoch, commit)));
    }
    Ok(all)
}

fn read_object(identity: &Identity, archive: &dyn Objects) -> Option<Bytes> {
    archive.get(&object_name(identity), 0..MOST_BYTES, Caching::Bypassed).ok()
}

fn object_name(identity: &Identity) -> String {
    format!("{}/{FILE}", Archive::prefix_of(identity.of_folder()))
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Height, Round, ValidatorIndex};

    use super::*;

    #[test]
    fn h12_no_flipped_bit_gives_another_record() {
        let acceptance = Acceptance { id: 41, kept: (Round(12), Height(345)) };
        let (accepted_at, ancestors) = (Timestamp(6_789), vec![acceptance]);
        let loss = AcceptedLoss {
            handover: Digest([0xab; 32]),
            left_out: SignerSet::from_iter([ValidatorIndex(2)]),
            drop_id: Some(77),
            acceptance: Some(acceptance),
            lineage: Some(Lineage { accepted_at, is_first: false, ancestors }),
        };
        let sound = encode(&loss);
        assert!(decode::<AcceptedLoss>(&sound).unwrap() == loss);
        for bit in 0..8 * sound.len() {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(decode::<AcceptedLoss>(&bytes).ok().is_none_or(|it| it == loss), "{bit}");
        }
    }
}
