//! The root of trust: a checked genesis, the handovers since, and the results already verified.
//!
//! Only the newest known committee is believed (K1 in docs/spec/api.md). The keys of earlier ones are no
//! longer under the fault assumption: with four validators, one retired key and one liar are f+1.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::{Mutex, RwLock, RwLockUpgradableReadGuard};
use tidewater_protocol::{
    CertifiedHandover, CertifiedSeal, Committee, Digest, Epoch, Epochs, Genesis, HandoverError,
    Height, Inclusion, ProvenResults, Receipt, ReceiptError, Timestamp, TransferId, Verified,
};

use crate::outbox::lifetime::DefaultDeadlines;
use crate::reads::statement::MAX_AGE;
use crate::submit::full_id::SentIds;
use crate::submit::ledger_clock::LedgerClock;
use crate::trust::refresh::Refreshes;
use crate::trust::saved_handovers::before;
use crate::trust::saved_handovers::empty_scratch_beside;
use crate::{ConfigError, Forgery, ReadError, SavedHandovers};

const REMEMBERED_BLOCKS: u64 = 512;
/// A committee is asked for this long after the first client has replaced it. Later its keys may be
/// anybody's. It is counted by the wall clock, which runs on while the machine sleeps, and in
/// both directions, since it may be set back.
const OUTGOING_TIME: Duration = Duration::from_secs(60);

/// What a client starts from besides genesis.
#[derive(Clone, Debug, Default)]
pub struct Trust {
    /// A file that keeps the handovers between runs, so that the client never falls back to an
    /// epoch that it has seen end. It is made when there is a first handover.
    pub file: Option<PathBuf>,
    /// The hash of a recent handover, from a source that you trust. Nothing is believed until a
    /// chain that includes it has been fetched, so the keys that retired before it can forge nothing.
    pub handover: Option<Digest>,
}

/// Verifies receipts. A block's signature costs a millisecond and a receipt's
/// path a microsecond, so each block is verified once, for all who share this.
#[derive(Debug)]
pub struct Network {
    pub(crate) trust: Trust,
    pub(crate) takes_unwitnessed: bool,
    known: RwLock<Known>,
    /// By height, modulo the length. Only verified results enter.
    verified: Vec<Mutex<Option<ProvenResults>>>,
    /// The seal that was verified last. Old blocks share one.
    sealed: Mutex<Option<CertifiedSeal>>,
    /// With the moment at which it was seen.
    newest_height: Mutex<(Height, Instant)>,
    forgery: OnceLock<Forgery>,
    seated: Mutex<Seated>,
    pub(crate) refreshes: Refreshes,
    pub(crate) clock: LedgerClock,
    pub(crate) default_deadlines: DefaultDeadlines,
    pub(crate) sent_ids: Arc<SentIds>,
}

/// The committees that clients have seated, each as the handovers up to it.
#[derive(Debug, Default)]
struct Seated {
    newest: Option<Epochs>,
    /// Oldest first, with the time at which the first client replaced it.
    replaced: Vec<(Epochs, SystemTime)>,
}

#[derive(Debug)]
struct Known {
    epochs: Epochs,
    has_trusted_handover: bool,
    is_saved: bool,
}

impl Network {
    /// Checks `genesis`, every validator's key included. The handovers are kept between runs in
    /// `~/.local/state/tidewater`. [`Self::trusting`] keeps them elsewhere.
    pub fn new(genesis: &Genesis) -> Result<Arc<Self>, ConfigError> {
        Self::beside(genesis, None, None)
    }

    /// The same, but they are kept beside the `path` of genesis if that folder can be written.
    /// `handover` is as in [`Trust`].
    pub fn beside(
        genesis: &Genesis,
        path: Option<&Path>,
        handover: Option<Digest>,
    ) -> Result<Arc<Self>, ConfigError> {
        let mut files = SavedHandovers::default_files(genesis.network(), path);
        let file = Some(files.pop().ok_or(ConfigError::NoHome)?);
        Self::reading(genesis.committee()?, &files, Trust { file, handover })
    }

    /// The network of a committee that is already checked. It keeps the handovers in memory only.
    pub fn of(committee: Arc<Committee>) -> Arc<Self> {
        Arc::new(Self::starting_at(Epochs::new(committee), Trust::default()))
    }

    /// Like [`Self::of`], and verifies the handovers that `trust.file` holds.
    pub fn trusting(committee: Arc<Committee>, trust: Trust) -> Result<Arc<Self>, ConfigError> {
        Self::reading(committee, &[], trust)
    }

    fn reading(
        committee: Arc<Committee>,
        read_only: &[PathBuf],
        trust: Trust,
    ) -> Result<Arc<Self>, ConfigError> {
        let mut epochs = Epochs::new(committee);
        for path in read_only.iter().chain(&trust.file) {
            if Forgery::path_beside(path).exists() {
                return Err(ConfigError::Forgery(Forgery::path_beside(path)));
            }
            let unusable = |why: String| ConfigError::Handovers(path.clone(), why);
            let saved = SavedHandovers::read(path).map_err(|it| unusable(it.to_string()))?;
            saved.add_to(&mut epochs).map_err(|it| unusable(it.to_string()))?;
        }
        Ok(Arc::new(Self::starting_at(epochs, trust)))
    }

    /// A copy for operators who compare handovers while the network stands still. It takes them also from
    /// members without witnesses (H11), so a loss may have undone them. It keeps them only in `file`.
    pub fn unwitnessed(&self, file: Option<PathBuf>) -> Arc<Self> {
        let trust = Trust { file, handover: self.trust.handover };
        Arc::new(Self { takes_unwitnessed: true, ..Self::starting_at(self.epochs(), trust) })
    }

    fn starting_at(epochs: Epochs, trust: Trust) -> Self {
        Self {
            takes_unwitnessed: false,
            known: RwLock::new(Known {
                has_trusted_handover: trust.is_met_by(&epochs),
                epochs,
                is_saved: true,
            }),
            trust,
            verified: (0..REMEMBERED_BLOCKS).map(|_| Mutex::default()).collect(),
            sealed: Mutex::default(),
            newest_height: Mutex::new((Height(0), Instant::now())),
            forgery: OnceLock::new(),
            seated: Mutex::default(),
            sent_ids: Arc::default(),
            refreshes: Refreshes::default(),
            clock: LedgerClock::default(),
            default_deadlines: DefaultDeadlines::default(),
        }
    }

    /// A client checks this at its start. The first handover may come years later.
    pub(crate) fn check_can_save(&self) -> Result<(), ConfigError> {
        let Some(path) = &self.trust.file else { return Ok(()) };
        let failure = |error: io::Error| ConfigError::CannotSave(path.clone(), error.kind());
        empty_scratch_beside(path).map(drop).map_err(failure)
    }

    /// The validators and the rules of the newest epoch that is known.
    pub fn committee(&self) -> Arc<Committee> {
        self.known.read().epochs.newest().clone()
    }

    /// Every handover that is known. They may be the forged ones if there is a
    /// [`Self::forgery`], so ask that first. See also [`SavedHandovers::for_receipt`].
    pub fn epochs(&self) -> Epochs {
        self.known.read().epochs.clone()
    }

    /// Gives every known handover, and those up to the committee that a client must ask as it leaves
    /// its `own` epoch (K6). That is the oldest from there on that was not replaced long ago.
    pub(crate) fn seat_newest(
        &self,
        own: Option<Epoch>,
        now: SystemTime,
    ) -> (Epochs, Option<Epochs>) {
        let epoch_of = |epochs: &Epochs| epochs.newest().epoch();
        let Seated { newest, replaced } = &mut *self.seated.lock();
        let epochs = self.epochs();
        let last = newest.replace(epochs.clone()).unwrap_or_else(|| epochs.clone());
        let own = own.unwrap_or(epoch_of(&last));
        replaced.retain(|(_, at)| now < *at + OUTGOING_TIME && *at < now + OUTGOING_TIME);
        if epoch_of(&last) < epoch_of(&epochs) {
            replaced.push((last, now));
        }
        (epochs, replaced.iter().map(|(it, _)| it).find(|it| epoch_of(it) >= own).cloned())
    }

    /// How long a transfer must wait if an amendment has made its deadline too far, and this SDK may
    /// have chosen that deadline before it knew (G14). Any other deadline is the caller's mistake.
    pub(crate) fn wait_for_lower_limit(&self, deadline: Timestamp) -> Option<Duration> {
        let (epochs, now) = (self.epochs(), self.clock.estimate());
        let later = epochs.handovers_after(epochs.first().epoch()).iter();
        let all = later.map(|it| &it.statement.configuration.parameters);
        let highest = all.chain([epochs.first().parameters()]).map(|it| it.max_deadline_ahead());
        let (lifetime, newest) = (highest.max()? / 2, epochs.newest());
        let (limit, skew) =
            (newest.parameters().max_deadline_ahead(), newest.parameters().max_clock_skew());
        let is_too_far = deadline > newest.latest_deadline(now - skew);
        (is_too_far && lifetime + skew > limit && deadline <= now + lifetime)
            .then(|| (deadline + skew).since(now + limit))
    }

    /// Verifies handovers from any source, oldest first, and moves on to the newest epoch.
    pub fn extend(&self, handovers: Vec<CertifiedHandover>) -> Result<(), HandoverError> {
        let (ours, offered) = (self.epochs(), SavedHandovers { handovers });
        // Where they part from ours, they are verified as a chain of their own.
        let mut epochs = match offered.parts_from(&SavedHandovers::of(&ours)) {
            Some(epoch) => before(&ours, epoch),
            None => ours,
        };
        offered.add_to(&mut epochs)?;
        self.adopt(&epochs);
        self.forgery().map_or(Ok(()), |forgery| Err(HandoverError::Rival(forgery.epoch)))
    }

    /// The evidence, if this client has met two valid handovers for one epoch. It then believes nothing.
    pub fn forgery(&self) -> Option<&Forgery> {
        self.forgery.get()
    }

    /// Where the handovers are kept.
    pub fn handovers_file(&self) -> Option<&Path> {
        self.trust.file.as_deref()
    }

    /// Fails while nothing may be believed.
    pub(crate) fn check_sound(&self) -> Result<(), ReadError> {
        self.forgery().map_or(Ok(()), |forgery| Err(ReadError::Forgery(forgery.epoch)))?;
        if !self.known.read().is_saved {
            let known = self.known.upgradable_read();
            self.save(&known.epochs)?;
            RwLockUpgradableReadGuard::upgrade(known).is_saved = true;
        }
        Ok(())
    }

    /// Checks that `receipt` is the final outcome of the transfer `id`, and that the newest
    /// committee has signed it. For one that was saved earlier, see [`Epochs::verify_saved`].
    pub fn verify(
        &self,
        id: TransferId,
        receipt: Receipt,
    ) -> Result<Verified<Receipt>, ReceiptError> {
        if receipt.entry().id != id {
            return Err(ReceiptError::OtherTransfer);
        }
        include(&self.verify_results(receipt.results)?, receipt.inclusion)
    }

    /// Whether the chain includes [`Trust::handover`], or there is none to include.
    pub(crate) fn has_trusted_handover(&self) -> bool {
        self.known.read().has_trusted_handover
    }

    /// Whether an answer that names `epoch` can be judged without fetching handovers.
    pub(crate) fn has_reached(&self, epoch: Epoch) -> bool {
        let known = self.known.read();
        let is_sound = known.has_trusted_handover && known.is_saved && self.forgery().is_none();
        is_sound && known.epochs.newest().epoch() >= epoch
    }

    /// The committee that judges an answer which names `epoch`.
    pub(crate) fn committee_of(&self, epoch: Epoch) -> Result<Arc<Committee>, ReceiptError> {
        if !self.has_reached(epoch) {
            return Err(ReceiptError::UnknownEpoch(epoch));
        }
        Some(self.committee())
            .filter(|it| it.epoch() == epoch)
            .ok_or(ReceiptError::EndedEpoch(epoch))
    }

    /// Takes a verified chain, if it carries ours further and includes the trusted handover.
    pub(crate) fn adopt(&self, epochs: &Epochs) {
        if !self.trust.is_met_by(epochs) {
            return;
        }
        // This keeps out other writers, and lets readers in.
        let known = self.known.upgradable_read();
        if self.stop_if_rivals(&known.epochs, epochs)
            || epochs.newest().epoch() <= known.epochs.newest().epoch()
        {
            return;
        }
        let is_saved = self.save(epochs).inspect_err(|error| tracing::error!("{error}")).is_ok();
        // Only now: another task's call may return, and end the program, once it sees the new chain.
        *RwLockUpgradableReadGuard::upgrade(known) =
            Known { epochs: epochs.clone(), has_trusted_handover: true, is_saved };
        tracing::info!(epoch = %epochs.newest().epoch(), "following a new epoch");
    }

    fn save(&self, epochs: &Epochs) -> Result<(), ReadError> {
        let Some(path) = &self.trust.file else { return Ok(()) };
        let failure =
            |error: io::Error| ReadError::HandoversNotSaved(path.clone(), error.to_string());
        self.save_in(epochs, path).map_err(failure)
    }

    /// Another process may have saved a longer chain, or a rival one. Neither is replaced.
    fn save_in(&self, epochs: &Epochs, path: &Path) -> io::Result<()> {
        let (ours, saved) = (SavedHandovers::of(epochs), SavedHandovers::read_to_replace(path)?);
        if saved.parts_from(&ours).is_some() {
            let mut rival = Epochs::new(epochs.first().clone());
            saved.add_to(&mut rival).map_err(io::Error::other)?;
            self.stop_if_rivals(&rival, epochs);
            return Err(io::Error::other("it holds another chain"));
        }
        if saved.handovers.len() < ours.handovers.len() { ours.write(path) } else { Ok(()) }
    }

    /// Says whether two verified chains disagree. That is the end, unless the trusted handover shows
    /// which of them is false (K6).
    fn stop_if_rivals(&self, one: &Epochs, other: &Epochs) -> bool {
        let chains = [one, other].map(SavedHandovers::of);
        let Some(epoch) = chains[0].parts_from(&chains[1]) else { return false };
        tracing::error!(%epoch, "two valid handovers begin one epoch, so one of them is forged");
        if self.trust.is_met_by(one) && self.trust.is_met_by(other) {
            let forgery = self.forgery.get_or_init(|| Forgery { epoch, chains });
            if let Some(Err(error)) = self.trust.file.as_ref().map(|it| forgery.save_beside(it)) {
                tracing::error!(%error, "cannot save the evidence");
            }
        }
        true
    }

    /// The greatest height in any receipt that has lately been verified. An answer from before an older
    /// one is refused for its age, and `accept-loss` may have taken the log back below that.
    pub(crate) fn newest_height(&self) -> Height {
        let (height, seen) = *self.newest_height.lock();
        if seen.elapsed() < MAX_AGE { height } else { Height(0) }
    }

    pub(crate) fn keeps_rejections_at(&self, height: Height) -> bool {
        self.known.read().epochs.configuration_at(height).rules().kept_rejections
    }

    /// Whether [`Self::verify_results`] would be quick.
    pub(crate) fn has_verified(&self, results: &ProvenResults) -> bool {
        if results.anchor.is_some() {
            return self.unverified_seal(results).is_none();
        }
        let slot = self.slot_of(results).try_lock();
        slot.is_some_and(|it| it.as_ref().is_some_and(|known| known.statement == results.statement))
    }

    fn unverified_seal(&self, results: &ProvenResults) -> Option<CertifiedSeal> {
        results.sealed().filter(|sealed| self.sealed.lock().as_ref() != Some(sealed))
    }

    fn slot_of(&self, results: &ProvenResults) -> &Mutex<Option<ProvenResults>> {
        &self.verified[(results.statement.height.0 % REMEMBERED_BLOCKS) as usize]
    }

    /// Gives back the signature that was really checked, which need not be the
    /// one handed in: a true statement may come with a forged signature, and
    /// the receipt must convince whoever sees it next.
    pub(crate) fn verify_results(
        &self,
        results: ProvenResults,
    ) -> Result<Verified<ProvenResults>, ReceiptError> {
        let committee = self.committee_of(results.statement.epoch)?;
        if results.anchor.is_some() {
            results.check_path(&committee)?;
            if let Some(sealed) = self.unverified_seal(&results) {
                sealed.check(&committee)?;
                *self.sealed.lock() = Some(sealed);
            }
        } else {
            // Held while verifying, so that others with the same block wait for the answer.
            let mut slot = self.slot_of(&results).lock();
            if let Some(known) = slot.as_ref().filter(|it| it.statement == results.statement) {
                return Ok(Verified::assume(known.clone()));
            }
            results.check(&committee)?;
            *slot = Some(results.clone());
        }
        let mut newest = self.newest_height.lock();
        if results.statement.height > newest.0 || newest.1.elapsed() >= MAX_AGE {
            *newest = (results.statement.height, Instant::now());
        }
        Ok(Verified::assume(results))
    }
}

impl Trust {
    /// Whether `epochs` includes the trusted handover, or there is none.
    pub fn is_met_by(&self, epochs: &Epochs) -> bool {
        self.handover.is_none_or(|hash| epochs.includes(hash))
    }
}

/// The receipt that `inclusion` makes with `results`, if it leads to them.
pub(crate) fn include(
    results: &Verified<ProvenResults>,
    inclusion: Inclusion,
) -> Result<Verified<Receipt>, ReceiptError> {
    inclusion.check(&results.statement)?;
    Ok(Verified::assume(Receipt { inclusion, results: ProvenResults::clone(results) }))
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::TestNetwork;

    use super::*;

    /// Chains are fetched from several validators at once, and may arrive in any order.
    #[test]
    fn neither_a_shorter_chain_nor_another_one_replaces_ours() {
        let keys = TestNetwork::new(4);
        let chain = |newcomers: &[u16]| {
            let mut epochs = Epochs::new(keys.committee.clone());
            for (height, &newcomer) in (1..).zip(newcomers) {
                let members = [0, 1, 2, newcomer];
                epochs.extend(keys.hand_over(epochs.newest(), height, &members, |_| {})).unwrap();
            }
            epochs
        };
        let network = Network::of(keys.committee.clone());
        for (offered, epoch) in [(&[4, 5][..], 2), (&[4], 2), (&[4, 6, 7], 2), (&[4, 5, 6], 3)] {
            network.adopt(&chain(offered));
            assert_eq!(network.committee().epoch(), Epoch(epoch), "after {offered:?}");
        }
    }

    /// Saving begins by reading the file. A named pipe in its place holds the saver there.
    #[test]
    fn a_handover_is_saved_before_other_threads_see_it() {
        let (keys, folder) = (TestNetwork::new(4), tempfile::tempdir().unwrap());
        let file = folder.path().join("handovers.json");
        let trust = Trust { file: Some(file.clone()), handover: None };
        let open = || Network::trusting(keys.committee.clone(), trust.clone()).unwrap();
        let (network, handover) =
            (open(), keys.hand_over(&keys.committee, 1, &[0, 1, 2, 4], |_| {}));
        assert!(std::process::Command::new("mkfifo").arg(&file).status().unwrap().success());
        std::thread::scope(|scope| {
            scope.spawn(|| network.extend(vec![handover]).unwrap());
            let _pipe = std::fs::File::options().write(true).open(&file).unwrap();
            assert_eq!(network.committee().epoch(), Epoch(0));
        });
        assert_eq!([network, open()].map(|it| it.committee().epoch()), [Epoch(1); 2]);
    }
}
