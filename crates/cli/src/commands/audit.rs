//! `tidewater audit`.

mod one_source;

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, ensure};
use clap::Args;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use serde_json::json;
use tidewater_archive::ArchiveConfig;
use tidewater_audit::{
    self as audit, ArchivedHistory, AuditError, DataFolder, Kept, Source, SourceError, Stretch,
    Summary,
};
use tidewater_client::{BlockPage, ReadError, Validator};
use tidewater_history::{Archive, Lack, Shelf, Table};
use tidewater_node::NodeConfig;
use tidewater_protocol::{
    Batch, BatchDigest, CertifiedHandover, CutNumber, Epoch, Genesis, Height, NetworkId,
    OpeningBalances,
};
use tidewater_storage::disk::Disk;
use tidewater_storage::{Folder, Identity, Options, Store};
use tidewater_upgrade::{OldFolder, OldLog, history_to_audit};
use tokio::runtime::Runtime;

use self::one_source::{OneSource, needing_no_validator};
use crate::connection::{Connection, POLL_INTERVAL};
use crate::files;
use crate::output::{Ending, Output};

const BAR: &str = "{wide_bar} block {human_pos} of {human_len}, {msg} transfers, {eta} left";
const INCOMPLETE: &str = "the audit is incomplete";
/// A validator that is busy, or limits strangers, is waited for this long for each answer.
const RETRIES: usize = 120;
/// About so many cores check signatures for one that executes.
const CORES_PER_PART: usize = 4;
/// By default, the ledgers of all parts but the first take no more memory than this.
const PARTS_BYTES: u64 = 4 << 30;

#[derive(Args)]
#[command(mut_args(needing_no_validator))]
pub struct Audit {
    /// It comes first, since each later field takes its options away.
    #[command(flatten)]
    _one_source: OneSource,
    /// Audit this data folder, whose validator must be stopped.
    #[arg(long, value_name = "FOLDER")]
    data: Option<PathBuf>,
    /// Audit the data folder and the archive of the stopped validator with this configuration.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["data", "opening_balances"])]
    config: Option<PathBuf>,
    /// Audit this archive alone: a folder, or s3://bucket/prefix with the `AWS_` variables.
    #[arg(long, value_name = "LOCATION", conflicts_with_all = ["data", "config"])]
    archive: Option<String>,
    /// Other members' archives, for coded history: each place that holds any. Together they must
    /// have 20 pieces of each coded chunk.
    #[arg(long, value_name = "LOCATION", num_args = 1.., conflicts_with = "data")]
    pieces: Vec<String>,
    /// The opening balances that genesis names. By default, the file beside genesis.
    #[arg(long, value_name = "FILE")]
    opening_balances: Option<PathBuf>,
    /// Start from the archive's last checkpoint before this block, and believe the quorum that sealed it.
    #[arg(long, value_name = "HEIGHT")]
    from: Option<u64>,
    /// Replay so many parts of an archive at once. Each has all accounts and two chunks in memory
    /// [default: one for every four cores, if the accounts are few enough].
    #[arg(long, value_name = "COUNT")]
    parts: Option<NonZeroU64>,
    /// Stop after this block, to compare its digest with another validator's.
    #[arg(long, value_name = "HEIGHT")]
    until: Option<u64>,
    #[command(flatten)]
    connection: Connection,
}

impl Audit {
    pub fn run(self, output: Output) -> anyhow::Result<Ending> {
        self.connection.chain.check_exists()?;
        let (genesis, opening_path, mut source) = self.open()?;
        let newest = source.height().map_err(anyhow::Error::from_boxed)?;
        let last = self.until.map_or(newest, Height);
        ensure!(last <= newest, "its history ends at block {newest}");
        let from = Height(self.from.unwrap_or(0));
        ensure!(from <= last, "--from is after the last block to audit, which is {last}");
        let has_archive = self.config.is_some() || self.archive.is_some();
        ensure!(self.from.is_none() || has_archive, "--from needs --archive or --config");
        ensure!(self.pieces.is_empty() || has_archive, "--pieces needs --archive or --config");
        let kept = source.kept().or_else(|error| self.from.map_or(Ok(Vec::new()), |_| Err(error)));
        let kept = kept.map_err(anyhow::Error::from_boxed).context(INCOMPLETE)?;
        let start = kept.iter().rfind(|it| it.cut.last_height < from);
        let audit = match start {
            Some(start) => audit::Audit::from_checkpoint(genesis.committee()?, &mut *source, start),
            None => Ok(audit::Audit::new(genesis.committee()?, &opening(&opening_path, &genesis)?)),
        };

        let after = start.map_or(Height(0), |it| it.cut.last_height);
        let bar =
            if output.json { ProgressBar::hidden() } else { ProgressBar::new(last.0 - after.0) };
        bar.set_style(ProgressStyle::with_template(BAR)?);
        let (trusted, total) = (self.connection.chain.named_hashes(&genesis)?, AtomicU64::new(0));
        let parts = self.parts.map_or_else(|| default_parts(&kept), NonZeroU64::get);
        let outcome = audit.and_then(|audit| {
            audit.trusting(trusted).run_in_parts(&mut *source, last, (&kept, parts), |transfers| {
                bar.set_message(
                    HumanCount(total.fetch_add(transfers, Relaxed) + transfers).to_string(),
                );
                bar.inc(1);
            })
        });
        bar.finish_and_clear();
        let reached = outcome.as_ref().map_or(last, |summary| summary.height);
        ensure!(self.until.is_none() || reached == last, "its history ends at block {reached}");
        let is_complete = outcome.is_ok() && self.until.is_none();
        let archived = is_complete.then(|| self.check_archive(&mut *source, reached)).transpose();
        let archived = archived.with_context(|| {
            format!("{INCOMPLETE}: the history is genuine up to block {reached}, but the archive could not \
                 rebuild its validator")
        })?;
        report(outcome, after, archived.flatten(), output)
    }

    /// A6. Beside a data folder, it returns the last block that the archive alone leads to, up to `last`.
    fn check_archive(
        &self,
        source: &mut dyn Source,
        last: Height,
    ) -> anyhow::Result<Option<Height>> {
        let Some(archive) = source.archive().map(Archive::reopened) else { return Ok(None) };
        if let Some(lack) = archive.first_lack()? {
            anyhow::bail!("it lacks {lack}");
        }
        let Some(path) = &self.config else { return Ok(None) };
        let mut alone = ArchivedHistory::open(archive.reopened())?;
        // Its ending may go on beyond the last block of an epoch whose handover only the folder has.
        let later = source.handovers(alone.epoch()).map_err(anyhow::Error::from_boxed)?;
        let end = later.first().map_or(last, |handover| handover.statement.last.height.min(last));
        let height = alone.height().map_err(anyhow::Error::from_boxed)?.min(end);
        // During an upgrade, the old files are the other copy.
        if let Some(seal) = source.newest_seal()
            && OldFolder::open(&NodeConfig::read(path)?.data)?.is_none()
        {
            // A seal reaches the archive a moment after the folder, and a crash may come in between.
            let newest = archive.seals()?.next().transpose()?.map(|(cut, _)| cut);
            let next = newest.map_or(CutNumber(0), CutNumber::next);
            ensure!(
                next > seal.cut || (next == seal.cut && height < seal.height),
                "it lacks {}",
                Lack::Seal
            );
            ensure!(
                newest.is_some()
                    || !archive.endings()?.is_empty()
                    || !archive.list_chunks(0)?.is_empty(),
                "it holds none of the history, so keep this data folder"
            );
            // A rebuild needs none from before its base, but a wipe would take the last copy.
            if let Some(id) = source.unarchived_chunk(next).map_err(anyhow::Error::from_boxed)? {
                anyhow::bail!("it lacks {}, so keep this data folder", Lack::File(id));
            }
        }
        Ok(Some(height))
    }

    /// Genesis, where its opening balances are, and the history to check against them.
    fn open(&self) -> anyhow::Result<(Genesis, PathBuf, Box<dyn Source>)> {
        if let Some(path) = &self.config {
            let config = NodeConfig::read(path)?;
            let genesis = Genesis::from_json(&files::read(&config.genesis)?)?;
            let named = &self.connection.chain.genesis;
            ensure!(
                !named.is_named() || named.read()?.network() == genesis.network(),
                "{} is of another network than --genesis",
                path.display()
            );
            let folder =
                open_folder(&config.data, &genesis, Some((&config.archive, &self.pieces)))?;
            return Ok((genesis, config.opening_balances, folder));
        }
        let beside_genesis =
            self.connection.chain.genesis.beside(&NodeConfig::default().opening_balances);
        let opening_path = self.opening_balances.clone().unwrap_or(beside_genesis);
        if let Some(folder) = &self.data {
            let genesis = self.connection.chain.genesis.read()?;
            let folder = open_folder(folder, &genesis, None)?;
            return Ok((genesis, opening_path, folder));
        }
        if let Some(location) = &self.archive {
            let genesis = self.connection.chain.genesis.read()?;
            let archive = find_archive(location, genesis.network())?;
            // Endings come first, because a running validator's next seal removes them.
            let endings = archive.endings()?;
            if archive.seals()?.next().is_none() {
                ensure!(
                    !endings.is_empty(),
                    "{INCOMPLETE}: {location} holds no seal and no ending, so it shows no history. \
                     An archive of version 1 is audited together with its data folder, by --config"
                );
                // An accepted loss empties the endings that it has undone.
                let written = endings.iter().filter(|it| archive.items(&it.1).next().is_some());
                let last = written.filter_map(|it| Archive::epoch_of_ending(&it.1)).max();
                for epoch in (1..=last.unwrap_or_default().0).map(Epoch) {
                    let lack = Lack::Handover(epoch);
                    ensure!(
                        archive.handover(epoch)?.is_some(),
                        "{INCOMPLETE}: it has no seal, and lacks {lack}"
                    );
                }
            }
            let history =
                ArchivedHistory::open(with_pieces(archive, &self.pieces, genesis.network())?);
            return Ok((genesis, opening_path, Box::new(history.context(INCOMPLETE)?)));
        }
        let runtime = Runtime::new()?;
        let (genesis, client) = runtime.block_on(self.connection.open())?;
        let validator = client.validators()[0].clone();
        Ok((genesis, opening_path, Box::new(Remote { validator, runtime })))
    }
}

fn opening(path: &Path, genesis: &Genesis) -> anyhow::Result<OpeningBalances> {
    let unreadable = || format!("cannot use the opening balances in {}", path.display());
    let bytes = std::fs::read(path).with_context(unreadable)?;
    OpeningBalances::load(bytes.into(), genesis).with_context(unreadable)
}

fn default_parts(kept: &[Kept]) -> u64 {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let ledger_bytes = kept.last().and_then(|it| it.size_bytes().ok()).unwrap_or(u64::MAX);
    (cores.div_ceil(CORES_PER_PART) as u64).min(1 + PARTS_BYTES / ledger_bytes.max(1))
}

/// `location` is a validator's own folder, or the one above it.
fn find_archives(
    location: &str,
    network: NetworkId,
) -> anyhow::Result<(Vec<String>, Vec<Archive>)> {
    let path = location.trim_end_matches('/');
    let (above, last) = path.rsplit_once('/').unwrap_or((".", path));
    let is_own = last.starts_with(&format!("{network}-"));
    let root = if is_own { format!("{above}/") } else { location.into() };
    let objects = ArchiveConfig { location: root, ..ArchiveConfig::default() }.objects()?;
    let found = Archive::find(&objects, network)?.into_iter().filter(|it| !is_own || it.0 == last);
    let (names, archives): (Vec<_>, Vec<_>) = found.unzip();
    ensure!(!names.is_empty(), "{location} holds no archive of network {network}");
    Ok((names, archives))
}

fn with_pieces(
    archive: Archive,
    locations: &[String],
    network: NetworkId,
) -> anyhow::Result<Archive> {
    let mut others = Vec::new();
    for location in locations {
        others.extend(find_archives(location, network)?.1);
    }
    archive.with_pieces_of(others).context(INCOMPLETE)
}

fn find_archive(location: &str, network: NetworkId) -> anyhow::Result<Archive> {
    let (names, mut archives) = find_archives(location, network)?;
    ensure!(
        names.len() < 2,
        "{location} holds several archives, so add one of: {}",
        names.join(", ")
    );
    Ok(archives.remove(0))
}

fn open_folder(
    path: &Path,
    genesis: &Genesis,
    archive: Option<(&ArchiveConfig, &[String])>,
) -> anyhow::Result<Box<dyn Source>> {
    ensure!(path.is_dir(), "there is no folder {}", path.display());
    let folder = Folder::open_to_read(path)?;
    let Some(old) = OldFolder::open(path)? else {
        let current = open_current(Arc::new(folder), genesis, archive)?;
        return Ok(Box::new(
            current.with_context(|| format!("{} is not a data folder", path.display()))?,
        ));
    };
    let inner = Some(old.converted()).filter(|it| it.is_dir()).map(Folder::open_to_read);
    let open_converted = |folder| {
        // Before its first cut, a conversion may not even have begun its part of the archive.
        let disk: Arc<dyn Disk> = Arc::new(folder);
        let has_cuts = Table::open(Shelf::new(disk.clone(), 0)).count() > 0;
        open_current(disk, genesis, archive.filter(|_| has_cuts))
    };
    let converted = inner.transpose()?.map(open_converted).transpose();
    let converted = converted.with_context(|| format!("cannot use {}", old.converted().display()));

    // The index stays open after its name is gone.
    let (index, founders) = (tempfile::NamedTempFile::new()?, genesis.committee()?);
    let objects = archive.map(|(config, _)| config.objects()).transpose()?;
    let open_old = || OldLog::open(&[(old, objects)], founders, index.path(), &mut drop);
    let Some(converted) = converted.context(INCOMPLETE)?.flatten() else {
        return Ok(Box::new(open_old().context(INCOMPLETE)?));
    };
    history_to_audit(converted, open_old).map_err(anyhow::Error::from_boxed).context(INCOMPLETE)
}

/// A data folder of this build's format, unless it has never been used.
fn open_current(
    folder: Arc<dyn Disk>,
    genesis: &Genesis,
    archive: Option<(&ArchiveConfig, &[String])>,
) -> anyhow::Result<Option<DataFolder>> {
    let Some(owner) = Identity::of(&*folder)? else { return Ok(None) };
    let identity = Identity { network: genesis.network(), ..owner };
    let store = Store::open(folder, identity, Options { cache_bytes: 0, ..Options::default() })?;
    let archive = archive.map(|(config, pieces)| {
        let own = Archive::new(config.objects()?, identity, Default::default());
        with_pieces(own, pieces, genesis.network())
    });
    Ok(Some(DataFolder::new(store, archive.transpose()?)))
}

fn report(
    outcome: Result<Summary, AuditError>,
    after: Height,
    archived: Option<Height>,
    output: Output,
) -> anyhow::Result<Ending> {
    let error = match outcome {
        Ok(summary) => {
            let (mut value, mut text) = (json!(summary), describe(&summary));
            if after > Height(0) {
                value["after"] = json!(after);
                text += &format!(
                    "\nOnly the blocks after {after} were replayed and counted. A quorum has sealed the state there."
                );
            }
            if let Some(archived) = archived {
                value["archived"] = json!(archived);
                if archived < summary.height {
                    text += &format!(
                        "\nKeep this data folder: its archive ends at block {archived}, as it does without a clean stop."
                    );
                }
            }
            return output.done(&value, text);
        }
        Err(error) => error,
    };
    if !error.finding.is_proof_of_forgery() {
        return Err(anyhow::Error::new(error).context(INCOMPLETE));
    }
    let value =
        json!({ "status": "forged", "height": error.height, "message": error.finding.to_string() });
    output.show(&value, format!("THE HISTORY IS FALSE {error}"))?;
    Ok(Ending::Forged)
}

fn describe(summary: &Summary) -> String {
    let Summary { height, block, batches, transfers, applied, rejected, .. } = summary;
    let Summary { epoch, results_confirmed, results_unsigned, .. } = summary;
    format!(
        "The history is sound up to block {height}, {block}\n\
         handovers  {epoch}, each signed by a quorum and confirmed by replay\n\
         batches    {batches}, each certified by a quorum\n\
         transfers  {transfers}, each signed by its sender: {applied} applied, {rejected} rejected, \
         {} repeated or late\n\
         results    {results_confirmed} signed and confirmed by replay, {results_unsigned} not signed here",
        transfers - applied - rejected,
    )
}

/// A running validator's history, through its client API.
struct Remote {
    validator: Arc<Validator>,
    runtime: Runtime,
}

impl Remote {
    fn with_retries<T>(
        &self,
        call: impl AsyncFn() -> Result<T, ReadError>,
    ) -> Result<T, SourceError> {
        for _ in 0..RETRIES {
            match self.runtime.block_on(call()) {
                Err(error) if error.is_declined_for_now() => {
                    std::thread::sleep(POLL_INTERVAL);
                    // It may have new keys, to which the pass must be bound.
                    _ = self.runtime.block_on(self.validator.status());
                }
                outcome => return Ok(outcome?),
            }
        }
        Ok(self.runtime.block_on(call())?)
    }
}

impl Source for Remote {
    fn height(&mut self) -> Result<Height, SourceError> {
        Ok(self.with_retries(async || self.validator.status().await)?.executed_height)
    }

    fn stretch(&mut self, first: Height) -> Result<Option<Stretch>, SourceError> {
        let BlockPage { blocks, proof, sealed, results } =
            self.with_retries(async || self.validator.blocks(first).await)?;
        Ok(Some(Stretch { blocks, proof, sealed, results }))
    }

    fn handovers(&mut self, after: Epoch) -> Result<Vec<CertifiedHandover>, SourceError> {
        self.with_retries(async || self.validator.handovers(after).await)
    }

    fn batches(&mut self, digests: &[BatchDigest]) -> Result<Vec<Batch>, SourceError> {
        self.with_retries(async || self.validator.batches(digests).await)
    }
}
