//! Making cuts: each one's chunk, its checkpoint, and then its row in the table (E13).
//!
//! None is skipped. A full disk or a lost batch makes the cutter wait where it is, and after a
//! restart execution brings the same cut due again. A cut that the table has already is only
//! compared, unless its chunk is lost.

mod chunker;
mod chunking;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_history::{Checkpoint, Description, FileId, FileKind, Manifest, Tail};
use tidewater_ledger::Capture;
use tidewater_protocol::{Block, Cut, CutNumber, Height, Seal};
use tidewater_storage::Error;

use self::chunker::Between;
pub use self::chunker::Chunker;
use crate::checkpoint::{self, Files, Step, Taking};
use crate::shared::{Shared, unless_fatal};
use crate::uncut::DueCut;

/// Writes chunks and checkpoints in short steps.
pub struct Cutter {
    shared: Arc<Shared>,
    /// The table after the last finished cut. The shared table may be further on, after a restart.
    tail: Tail,
    /// The blocks of the last batch lifetime before that cut, and one more.
    recent: Vec<Arc<Block>>,
    /// Until it is [given a thread](Self::take_chunker).
    chunker: Option<Chunker>,
    between: Arc<Mutex<Between>>,
    base: Base,
    taking: Option<Taking>,
    /// The checkpoint that was being fetched when files were last pruned.
    pruned_for: Option<Height>,
    /// Whether the last finished cut has yet to be [taken](Self::take_seal).
    has_new_cut: bool,
    /// Lost files of state that memory cannot give again.
    changed: Vec<FileId>,
}

/// What the next checkpoint builds on.
enum Base {
    /// Its files are written first, so that the first cut takes no longer than any other.
    Genesis(Box<Capture>),
    Files(Box<Files>),
}

impl Base {
    fn files(&self) -> Option<&Files> {
        if let Self::Files(files) = self { Some(files) } else { None }
    }
}

impl Cutter {
    pub(crate) fn new(
        shared: Arc<Shared>,
        tail: Tail,
        recent: Vec<Arc<Block>>,
        files: Option<Files>,
    ) -> Self {
        let genesis = || Base::Genesis(shared.ledger.write().pin().into());
        let base = files.map_or_else(genesis, |files| Base::Files(files.into()));
        let own = shared.checkpoints.at(shared.executed_height());
        let checkpoint_bytes = own.map_or(0, |it| added_bytes(&it.description.manifest));
        let (chunked, taking, pruned_for) = Default::default();
        let between = Arc::new(Mutex::new(Between { chunked, checkpoint_bytes }));
        let chunker = Chunker::new(shared.clone(), CutNumber(tail.count()), between.clone());
        Self {
            shared,
            tail,
            recent,
            chunker: Some(chunker),
            between,
            base,
            taking,
            pruned_for,
            has_new_cut: false,
            changed: Vec::new(),
        }
    }

    pub(crate) fn recent(&self) -> &[Arc<Block>] {
        &self.recent
    }

    /// Leaves the chunks to another thread, so that neither they nor checkpoints wait for the other.
    ///
    /// # Panics
    /// The second time.
    pub fn take_chunker(&mut self) -> Chunker {
        self.chunker.take().expect("there is one chunker")
    }

    /// Does one step. Call it about ten times a second, and again at once while it returns `true`.
    pub fn step(&mut self) -> Result<bool, Error> {
        let is_chunking = self.chunker.as_mut().map_or(Ok(false), Chunker::step)?;
        let stepped = self.step_checkpoint();
        let is_full = matches!(stepped, Err(Error::Full));
        let is_finishing = unless_fatal(stepped)? == Some(true);
        unless_fatal(self.tend_files(is_full))?;
        Ok(is_chunking || is_finishing)
    }

    /// The seal of the cut that the last step has synced, if any. The validator must be told.
    pub fn take_seal(&mut self) -> Option<Seal> {
        std::mem::take(&mut self.has_new_cut).then(|| self.shared.newest_seal())?
    }

    /// How long to rest after a step that had nothing to do. Ask before [`Self::take_seal`]. Around
    /// a cut it is short: a validator that is catching up reaches the next one at once.
    pub fn rest(&self) -> Duration {
        rest(&self.shared, self.has_new_cut || self.is_cut_due() || self.taking.is_some())
    }

    /// Whether it must not rest between steps. Genesis is written whole, and the first cuts wait for that.
    pub fn is_late(&self) -> bool {
        self.base.files().is_none() || self.shared.uncut.read().is_cutter_late()
    }

    /// Whether any cut is due and not finished.
    pub fn is_cut_due(&self) -> bool {
        !self.shared.uncut.read().due.is_empty()
    }

    /// Finishes every due cut without a rest, and says whether it could.
    pub fn finish_due_cuts(&mut self) -> Result<bool, Error> {
        self.shared.uncut.write().is_awaited = true;
        while self.step()? {}
        Ok(!self.is_cut_due())
    }

    /// Works on the checkpoint of the oldest due cut, and then finishes that cut.
    fn step_checkpoint(&mut self) -> Result<bool, Error> {
        let (number, due) =
            (CutNumber(self.tail.count()), self.shared.uncut.read().due.front().cloned());
        let mut taking = match (self.taking.take(), &self.base, &due) {
            (Some(taking), ..) => taking,
            (None, Base::Genesis(capture), _) => Taking::begin(number, capture, None, Vec::new()),
            (None, Base::Files(files), Some(due)) => {
                Taking::begin(number, &due.capture, Some(files), self.recent_at(due))
            }
            (None, Base::Files(_), None) => return Ok(false),
        };
        let step = taking.step(&self.shared, self.is_late()).and_then(|step| {
            match (step, &self.base, &due) {
                (Step::Complete(()), Base::Files(_), Some(due)) => self.finish(due, &mut taking),
                (step, ..) => Ok(step),
            }
        });
        if let Ok(Step::Complete(())) = step {
            self.base = Base::Files(taking.files().into());
            self.shared.ledger.write().unpin();
            self.shared.prune_checkpoints(self.base.files(), false)?;
        } else {
            self.taking = Some(taking);
        }
        Ok(!matches!(step?, Step::Waiting))
    }

    fn finish(&mut self, due: &DueCut, taking: &mut Taking) -> Result<Step<()>, Error> {
        let Shared { store, history, checkpoints, findings, .. } = &*self.shared;
        // Execution does not wait for a commit's sync, but a start needs the commit beside the cut.
        let (height, is_known) = (due.last.height, self.tail.count() < history.table().count());
        let is_durable = is_known || height <= self.shared.durable.height();
        let Some(cut) = self.between.lock().chunked.front().copied().filter(|_| is_durable) else {
            return Ok(Step::Waiting);
        };
        // Converted chunks hold no proofs, and this build orders nothing in a former version.
        let is_former = self.shared.durable.epochs().configuration_at(height).is_former();
        let anchor = self.shared.anchor(height).or_else(|why| is_former.then_some(None).ok_or(why));
        if anchor.is_err() && !is_known {
            self.shared.report_damaged_commit(height);
            return Ok(Step::Waiting);
        }
        let Some(manifest) = taking.end(&self.tail, cut) else { return Ok(Step::Advanced) };
        let cut = Cut { checkpoint: manifest.offer().manifest, ..cut };
        self.between.lock().checkpoint_bytes = added_bytes(&manifest);
        // The row comes first, so that no checkpoint names a sheet that was never written.
        history.table().append([cut])?;
        // A block that is replayed from its chunk has no proof, so ordering could not start from it.
        if let Ok(anchor) = anchor {
            let (description, own_past) =
                (Description { manifest, anchor }, findings.read().own_past);
            let checkpoint = Checkpoint { description, own_past };
            checkpoints.save(store, checkpoint.into())?;
        }
        (self.recent, self.has_new_cut) = (self.recent_at(due), true);
        self.tail.push(cut);
        self.between.lock().chunked.pop_front();
        let _forgotten = self.shared.uncut.write().finish_oldest();
        tracing::debug!(number = cut.number.0, height = height.0, "made a cut");
        Ok(Step::Complete(()))
    }

    /// Gives back space on a full disk and during a join, and mends what only memory may have.
    fn tend_files(&mut self, is_full: bool) -> Result<(), Error> {
        let target = self.shared.checkpoints.target().map(|it| it.height());
        if std::mem::replace(&mut self.pruned_for, target) != target || is_full {
            self.shared.prune_checkpoints(self.base.files(), is_full)?;
        }
        let Some(files) = self.base.files().filter(|_| self.taking.is_none()) else {
            return Ok(());
        };
        let lost = self.shared.doubts.lost();
        self.changed.retain(|it| lost.contains(it));
        let is_due = |it: &FileId| it.kind == FileKind::State && !self.changed.contains(it);
        if let Some(file) = lost.into_iter().find(is_due)
            && !checkpoint::remake(&self.shared, files, file)?
        {
            self.changed.push(file);
        }
        Ok(())
    }

    fn recent_at(&self, DueCut { last, lifetime, .. }: &DueCut) -> Vec<Arc<Block>> {
        let uncut = self.shared.uncut.read();
        let newer = uncut.blocks.iter().map(|record| &record.block);
        let all = self.recent.iter().chain(newer.take_while(|it| it.height() <= last.height));
        let mut blocks: Vec<_> = all.cloned().collect();
        let old = blocks.partition_point(|it| it.timestamp() + *lifetime < last.timestamp);
        blocks.split_off(old.saturating_sub(1))
    }
}

fn rest(shared: &Shared, is_busy: bool) -> Duration {
    Duration::from_millis(if is_busy && !shared.store.is_full() { 5 } else { 100 })
}

fn added_bytes(manifest: &Manifest) -> u64 {
    manifest.added_files().map(|file| file.size_bytes).sum()
}
