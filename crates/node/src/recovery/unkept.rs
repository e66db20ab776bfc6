//! The commits that the signer has yet to sync (S15). Each is sent until it has.
//!
//! A signer whose disk is full still votes, so the chain leaves these behind. Those that have to wait
//! therefore go to a file in the data folder, where the next start finds them.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use tidewater_protocol::{Commit, Digest, Epoch, codec};
use tidewater_signer::{MOST_COMMIT_BYTES, MOST_COMMITS};
use tidewater_storage::disk::create_folder;

const FILE: &str = "unkept-commits";
/// A sound signer is done by then.
const SAVE_AFTER: Duration = Duration::from_millis(100);
const WARN_AFTER: Duration = Duration::from_secs(3);
const FIRST_PAUSE: Duration = Duration::from_millis(200);
/// A signer of an earlier release closes the connection at each attempt, which costs votes.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

type Record = (Epoch, Box<Commit>);

pub(crate) struct Unkept {
    data: PathBuf,
    /// It is never held for the disk, since the core takes it.
    backlog: Mutex<Backlog>,
}

#[derive(Default)]
struct Backlog {
    /// Oldest first, each with its size in bytes.
    commits: VecDeque<(Arc<Record>, u64)>,
    is_sent: bool,
    /// When the last attempt failed, and how long to pause for that.
    failed: Option<(Instant, Duration)>,
    /// Since when there have been any.
    since: Option<Instant>,
    has_unsaved: bool,
    has_file: bool,
    has_warned: bool,
}

impl Unkept {
    /// Goes on with those of the last run. Damage costs the commits from there on.
    pub(crate) fn open(data: &Path) -> Self {
        let (unkept, path) =
            (Self { data: data.into(), backlog: Mutex::default() }, data.join(FILE));
        let bytes = fs::read(&path).unwrap_or_default();
        let mut rest = &bytes[..];
        while let Ok((record, sum)) = <(Record, Digest)>::deserialize(&mut rest)
            && sum == Digest::of(FILE, &record)
        {
            unkept.push(record.0, record.1);
        }
        unkept.backlog.lock().has_file = path.exists();
        unkept
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.backlog.lock().commits.is_empty()
    }

    /// Beyond the signer's limits the oldest go, as they would there.
    pub(crate) fn push(&self, epoch: Epoch, commit: Box<Commit>) {
        let size_bytes = codec::encoded_size(&commit) as u64;
        let backlog = &mut *self.backlog.lock();
        backlog.commits.push_back((Arc::new((epoch, commit)), size_bytes));
        backlog.since.get_or_insert_with(Instant::now);
        backlog.has_unsaved = true;
        while backlog.commits.len() > MOST_COMMITS
            || backlog.commits.iter().map(|it| it.1).sum::<u64>() > MOST_COMMIT_BYTES
        {
            backlog.commits.remove(usize::from(backlog.is_sent));
        }
    }

    /// The one to send now. [`Self::on_answer`] must follow.
    pub(crate) fn next(&self) -> Option<Record> {
        let backlog = &mut *self.backlog.lock();
        let is_due = backlog.failed.is_none_or(|(at, pause)| at.elapsed() >= pause);
        let (record, _) = backlog.commits.front().filter(|_| is_due && !backlog.is_sent)?;
        backlog.is_sent = true;
        Some(Record::clone(record))
    }

    pub(crate) fn on_answer(&self, is_kept: bool) {
        let backlog = &mut *self.backlog.lock();
        let pause = backlog.failed.map_or(FIRST_PAUSE, |(_, it)| LONGEST_PAUSE.min(2 * it));
        (backlog.is_sent, backlog.failed) = (false, (!is_kept).then(|| (Instant::now(), pause)));
        backlog.commits.pop_front_if(|_| is_kept);
        backlog.since.take_if(|_| backlog.commits.is_empty());
    }

    /// Brings the file and the log up to date. It blocks, and is for one thread only.
    pub(crate) fn tend(&self) {
        let mut backlog = self.backlog.lock();
        let Some(waited) = backlog.since.map(|it| it.elapsed()) else {
            let had_file = std::mem::take(&mut backlog.has_file);
            let had_warned = std::mem::take(&mut backlog.has_warned);
            drop(backlog);
            if had_warned {
                tracing::info!("the signer has kept all commits");
            }
            if had_file {
                // If it stays, they are only sent twice.
                _ = fs::remove_file(self.data.join(FILE));
            }
            return;
        };
        let must_warn = waited >= WARN_AFTER && !std::mem::replace(&mut backlog.has_warned, true);
        let is_late = waited >= SAVE_AFTER || backlog.failed.is_some();
        let must_save = is_late && std::mem::take(&mut backlog.has_unsaved);
        let records = must_save.then(|| Vec::from_iter(backlog.commits.iter().cloned()));
        backlog.has_file |= must_save;
        drop(backlog);
        if must_warn {
            tracing::warn!(
                "the signer has yet to keep a commit, so this validator calls no order expired; \
                 it may be away, short of disk space, or of an earlier release"
            );
        }
        if let Some(Err(error)) = records.map(|it| self.save(&it)) {
            tracing::warn!(%error, "cannot save the commits that the signer lacks");
            self.backlog.lock().has_unsaved = true;
        }
    }

    fn save(&self, records: &[(Arc<Record>, u64)]) -> io::Result<()> {
        let (path, new) = (self.data.join(FILE), self.data.join(FILE).with_extension("new"));
        let write = || {
            let mut file = File::create(&new)?;
            for (record, _) in records {
                file.write_all(&codec::encode(&(&**record, Digest::of(FILE, &**record))))?;
            }
            file.sync_all().and_then(|()| fs::rename(&new, path))
        };
        write().inspect_err(|_| _ = fs::remove_file(&new))?;
        create_folder(&self.data)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{
        Block, BlockDigest, BlockHeader, CommitVote, Height, Round, Timestamp, ValidatorIndex,
    };
    use tidewater_testkit::TestNetwork;

    use super::*;

    /// Has `count` commits, which the epochs from 0 on tell apart. The first is refused.
    fn refused(data: &Path, count: usize) -> Unkept {
        let header = BlockHeader {
            round: Round(1),
            height: Height(1),
            parent: BlockDigest([0; 32]),
            timestamp: Timestamp(1),
            date: None,
            proposer: ValidatorIndex(0),
            successor: None,
            draw: 1,
        };
        let block = Arc::new(Block::new(header, Vec::new()));
        let proof = TestNetwork::new(1).certify(CommitVote(block.reference())).into_inner();
        let (commit, unkept) = (Commit { proof, blocks: vec![block] }, Unkept::open(data));
        (0..count as u32).for_each(|it| unkept.push(Epoch(it), commit.clone().into()));
        unkept.next().unwrap();
        unkept.on_answer(false);
        unkept.tend();
        unkept
    }

    fn sent_by(unkept: &Unkept) -> Vec<u32> {
        let keep = || unkept.next().map(|(epoch, _)| epoch.0).inspect(|_| unkept.on_answer(true));
        std::iter::from_fn(keep).collect()
    }

    #[test]
    fn s15_as_many_commits_outlast_a_restart_as_the_signer_would_keep() {
        let data = tempfile::tempdir().unwrap();
        refused(data.path(), MOST_COMMITS + 2);
        let restarted = Unkept::open(data.path());
        assert_eq!(sent_by(&restarted), Vec::from_iter(2..MOST_COMMITS as u32 + 2));
        restarted.tend();
        assert_eq!(data.path().read_dir().unwrap().count(), 0);
    }

    #[test]
    fn s15_a_damaged_file_gives_only_the_commits_before_the_damage() {
        let data = tempfile::tempdir().unwrap();
        refused(data.path(), 2);
        let sound = fs::read(data.path().join(FILE)).unwrap();
        for place in 0..sound.len() {
            let mut flipped = sound.clone();
            flipped[place] ^= 1;
            for bytes in [&flipped[..], &sound[..place]] {
                fs::write(data.path().join(FILE), bytes).unwrap();
                assert_eq!(sent_by(&Unkept::open(data.path())).len(), 2 * place / sound.len());
            }
        }
    }
}
