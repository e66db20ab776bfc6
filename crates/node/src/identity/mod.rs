//! Who this validator is, and on which network.

mod opening;
mod trust;

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ordering::{Acceptance, Ending};
use tidewater_protocol::{
    Committee, Configuration, Digest, Epoch, Epochs, Genesis, LinkKey, SignerSet, ValidatorIndex,
};
use tidewater_replica::Undone;
use tidewater_setup::{Custody, FileError, InFile, Keyring, NodeConfig, ValidatorKeys, parse_file};
use tidewater_signer::Caller;
use tidewater_storage::Store;
use tidewater_storage::disk::Objects;

pub(crate) use self::opening::OpeningFile;
pub(crate) use self::trust::{newest_trusted_handover, store_trusted_handovers};
use crate::NodeError;
use crate::recovery::accepted_loss::{AcceptedLoss, Archived, LateRecall};
use crate::recovery::loss::{highest_rank, newest_date};

/// Genesis and this validator's keys, which last through every epoch.
pub(crate) struct Identity {
    pub(crate) genesis: Genesis,
    pub(crate) founders: Arc<Committee>,
    pub(crate) keyring: Keyring,
    loss: Option<AcceptedLoss>,
    /// What the signer knows of the lost blocks (S14, S15). Only the signer can tell that it has not ended long ago.
    acceptance: Option<Acceptance>,
    /// What ends it. See [`AcceptedLoss::note_of`].
    note: Mutex<String>,
    pub(crate) data: PathBuf,
}

/// What a start has learned of an accepted loss.
pub(crate) struct Recalled {
    /// The signer's record, or else the archive's.
    loss: Option<AcceptedLoss>,
    /// Whether the signer has a record that it cannot read.
    is_damaged: bool,
    /// Whether the signer has none. It drops its record once it has voted as usual in a later epoch.
    is_over: bool,
    /// See [`Identity::acceptance`].
    acceptance: Option<Acceptance>,
}

/// This validator's place in one epoch.
pub(crate) struct Seat {
    /// That epoch is the newest of them.
    pub(crate) epochs: Epochs,
    pub(crate) committee: Arc<Committee>,
    pub(crate) keys: ValidatorKeys,
    /// The first index beyond the committee, if this validator is not a member.
    me: ValidatorIndex,
    pub(crate) caller: Caller,
    /// The loss that its operator has accepted, if that holds in this epoch.
    pub(crate) loss: Option<AcceptedLoss>,
    /// Whom that leaves out.
    left_out: SignerSet,
    /// That loss, while it awaits its loss block (S14).
    pub(crate) acceptance: Option<Acceptance>,
    /// The handover of a later epoch in which it has left members out, as after a restore.
    pub(crate) later_loss: Option<Digest>,
}

impl Identity {
    /// What tells its data folder and its archive from any other.
    pub(crate) fn of_folder(&self) -> tidewater_storage::Identity {
        let (network, owner) = (self.founders.network(), self.keyring.first().owner());
        tidewater_storage::Identity { network, owner }
    }

    /// Reads all the files that `config` names, and changes none.
    pub(crate) fn read(config: &NodeConfig) -> Result<(Self, OpeningFile), FileError> {
        let genesis = parse_file(&config.genesis, Genesis::from_json)?;
        let founders = genesis.committee().in_file(&config.genesis)?;
        let keyring = Keyring::read(&config.keys)?;
        let is_founder = |keys: &ValidatorKeys| {
            keys.is_successor() || keys.place_in(founders.configuration()).is_some()
        };
        let has_run_before = fs::read_dir(&config.data).is_ok_and(|mut it| it.next().is_some());
        if !is_founder(keyring.first()) && config.peers.seeds.is_empty() && !has_run_before {
            let problem = format!(
                "no validator in {} has these keys; a newcomer must set peers.seeds",
                config.genesis.display()
            );
            return Err(FileError::new(&config.keys, problem));
        }

        let opening = OpeningFile::open(config, &genesis, !has_run_before)?;
        let loss = AcceptedLoss::read(&config.data);
        let (note, data) = (AcceptedLoss::read_note(&config.data).into(), config.data.clone());
        Ok((Self { genesis, founders, keyring, loss, acceptance: None, note, data }, opening))
    }

    /// Gives a folder that is about to be rebuilt the loss that its archive knows of.
    pub(crate) fn take_up_loss(
        &mut self,
        config: &NodeConfig,
        store: &Store,
        archive: &dyn Objects,
    ) -> Result<(), FileError> {
        if self.loss.is_some() || !store.votes().is_ok_and(|it| it.is_empty()) {
            return Ok(());
        }
        self.loss = AcceptedLoss::archived(self, archive);
        self.loss.iter().try_for_each(|it| it.write(&config.data))
    }

    /// Does the same, and asks the signer for its record of an accepted loss. If that does not answer,
    /// the archive's must do for now, and there is a way to ask again.
    pub(crate) fn recall_loss(
        &mut self,
        config: &NodeConfig,
        store: &Store,
        archive: &dyn Objects,
        custody: &Custody,
    ) -> Result<(Recalled, Option<LateRecall>), NodeError> {
        self.take_up_loss(config, store, archive)?;
        let seat = self.seat_of(store);
        let is_damaged = match AcceptedLoss::recall_with_acceptance(custody, &seat) {
            Ok(recalled) => {
                let (is_over, (loss, acceptance)) = (recalled.is_none(), recalled.unzip());
                let acceptance = acceptance.flatten();
                return Ok((Recalled { is_over, loss, is_damaged: false, acceptance }, None));
            }
            Err(error) => matches!(error, NodeError::DamagedLossRecord),
        };
        // From version 6, the others have begun a new epoch within seconds of a loss.
        let is_due =
            !seat.committee.configuration().rules().losses_end_epochs && seat.loss.is_none();
        let archived = is_due.then(|| AcceptedLoss::archived(self, archive)).flatten();
        let archived = archived.filter(|it| it.holds_in(&seat));
        let late = LateRecall::new(seat, archived.clone().or(self.loss.clone()));
        let recalled = Recalled { loss: archived, is_damaged, is_over: false, acceptance: None };
        Ok((recalled, (!is_damaged).then_some(late)))
    }

    /// What must not come back from the archive: by the record that was `recalled`, or else the folder's.
    pub(crate) fn undone(&self, recalled: Option<&Recalled>) -> Option<Undone> {
        let loss = recalled.and_then(|it| it.loss.as_ref()).or(self.loss.as_ref())?;
        // `go_by` judges only a folder that lacks the record.
        let undone = loss.undone(self.loss.as_ref() != Some(loss));
        let is_over = recalled.is_some_and(|it| it.is_over);
        Some(Undone { kept: undone.kept.filter(|_| !is_over), ..undone })
    }

    /// Goes by the loss that was `recalled`, unless the folder may hold what that has undone.
    pub(crate) fn go_by(
        &mut self,
        mut recalled: Recalled,
        config: &NodeConfig,
        store: &Store,
        archive: &dyn Objects,
    ) -> Result<(), NodeError> {
        // The signer has been started from an image.
        if let Some((signers, own)) = recalled.loss.as_ref().zip(self.loss.as_ref())
            && signers.is_older_than(own, &self.seat_of(store).epochs)
        {
            (recalled.loss, recalled.acceptance) = (None, None);
        }
        if let Some(loss) = recalled.loss.filter(|it| self.loss.as_ref() != Some(it)) {
            self.check_folder(&loss, config, store, archive)?;
            loss.write(&config.data)?;
            self.loss = Some(loss);
        }
        self.acceptance = recalled.acceptance.or(recalled.is_damaged.then(Acceptance::default));
        // The records that are left may all be those of an earlier loss.
        if recalled.is_damaged
            && !self.seat_of(store).committee.configuration().rules().losses_end_epochs
        {
            return Err(NodeError::DamagedLossRecord);
        }
        Ok(())
    }

    /// Keeps what ends the acceptance, also for a restart. Nothing replaces an end that has come.
    pub(crate) fn note_ending(&self, ending: Ending) -> Result<(), FileError> {
        let (Some(loss), mut note) = (&self.loss, self.note.lock()) else { return Ok(()) };
        if [ending, Ending::Refutation].iter().any(|&it| loss.note_of(it) == *note) {
            return Ok(());
        }
        *note = loss.note_of(ending);
        AcceptedLoss::write_note(&note, &self.data)
    }

    fn seat_of(&self, store: &Store) -> Seat {
        self.seat_in(Epochs::assume(self.founders.clone(), store.handovers()))
    }

    /// See [`AcceptedLoss::check_backup`]. A record that is damaged, or another member's, stands for
    /// `loss` only if it cannot be that of an earlier one.
    fn check_folder(
        &self,
        loss: &AcceptedLoss,
        config: &NodeConfig,
        store: &Store,
        archive: &dyn Objects,
    ) -> Result<(), NodeError> {
        let held = highest_rank(store)?;
        let stands_for_it = || {
            let has_gone_on = newest_date(store).is_some_and(|it| loss.precedes(it));
            if AcceptedLoss::is_damaged_in(&config.data) {
                return has_gone_on || loss.is_first();
            }
            match AcceptedLoss::find_in(self, archive) {
                Some(Archived::Foreign(other)) => {
                    has_gone_on || (loss.is_first() && loss.is_kept_by(&other, held))
                }
                Some(Archived::Damaged) => has_gone_on,
                Some(Archived::Own(_)) | None => false,
            }
        };
        match loss.check_backup(self.loss.as_ref(), &self.seat_of(store), held) {
            Err(_) if self.loss.is_none() && stands_for_it() => Ok(()),
            verdict => verdict,
        }
    }

    /// Under the keys that the newest committee names, or else as a follower with the latest keys.
    pub(crate) fn seat_in(&self, epochs: Epochs) -> Seat {
        let (committee, mut all) = (epochs.newest().clone(), self.keyring.scan());
        let seated =
            |it: &ValidatorKeys| Some((it.place_in(committee.configuration())?, it.clone()));
        let (me, keys) = all.iter().find_map(seated).unwrap_or_else(|| {
            let latest = all.pop().expect("there is always one key file");
            (ValidatorIndex(committee.size() as u16), latest)
        });
        let caller = Custody::caller(committee.network(), &keys);
        let later_loss = self.loss.as_ref().and_then(|it| it.handover_beyond(&epochs));
        let (loss, left_out) = Default::default();
        let is_open = |it: &&AcceptedLoss| {
            it.has_loss_block(&epochs) && !it.has_ended(&self.note.lock(), &epochs)
        };
        let acceptance = (self.acceptance.clone().zip(self.loss.as_ref().filter(is_open)))
            .map(|(own, it)| Acceptance { is_counted: it.is_counted_in(&epochs), ..own });
        let seat =
            Seat { me, caller, epochs, committee, keys, loss, left_out, acceptance, later_loss };
        let holds = |it: &AcceptedLoss| it.holds_in(&seat) || seat.acceptance.is_some();
        let loss = self.loss.clone().filter(holds);
        let left_out = loss.as_ref().map(|it| it.left_out_of(&seat.epochs)).unwrap_or_default();
        Seat { loss, left_out, ..seat }
    }
}

impl Seat {
    pub(crate) fn me(&self) -> ValidatorIndex {
        self.me
    }

    /// Whether a handover has taken this key's seat. No later one gives it back (G6).
    pub(crate) fn has_retired(&self, key: LinkKey) -> bool {
        let names = |it: &Configuration| it.validators.iter().any(|member| member.link_key == key);
        let handovers = self.epochs.handovers_after(Epoch(0));
        let later = handovers.iter().map(|it| &it.statement.configuration);
        !names(self.committee.configuration())
            && later.chain([self.epochs.first().configuration()]).any(names)
    }

    /// The hash of the handover that began its epoch, or of genesis.
    pub(crate) fn handover_hash(&self) -> Digest {
        self.epochs.hashes().last().unwrap_or(self.committee.genesis_hash())
    }

    /// Whether it neither hears this peer nor tells it anything (H11).
    pub(crate) fn leaves_out(&self, peer: ValidatorIndex) -> bool {
        self.left_out.contains(peer)
    }

    /// The peers that must show what they hold before it signs (S11).
    pub(crate) fn roll_call(&self) -> SignerSet {
        let is_called =
            |&peer: &_| self.loss.is_some() && peer != self.me && !self.leaves_out(peer);
        self.committee.members().filter(is_called).collect()
    }

    pub(crate) fn is_member(&self) -> bool {
        self.committee.contains(self.me())
    }
}
