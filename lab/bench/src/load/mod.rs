//! Sends one shard of the load through the SDK, and keeps the record of how each transfer ended.
//!
//! ```text
//! payments ─► signing threads ─► a queue for each client ─► SDK ─► record
//!             (2 s or more ahead) (released at the intended time)
//! ```
//!
//! The loop is open: no answer, however late, delays another transfer's intended time.

mod books;
mod client;
mod sign;
mod source;

use std::fs::{self, File};
use std::io::{BufReader, BufWriter, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use tidewater_checker::Submission;
use tidewater_protocol::Timestamp;
use tidewater_scenario::{FaultPlan, Trace, Workload};

use self::books::Heads;
use self::client::Clients;
use self::sign::{Signers, Terms};
use self::source::Fed;
use crate::aged::Aged;
use crate::inject::Injector;
use crate::keys::Keyring;
use crate::leaders::LeaderAgreement;
use crate::meter::Meter;
use crate::operators::Operators;
use crate::process::Launcher;
use crate::summary::Run;
use crate::usage::Watch;
use crate::{Layout, Shard, clock, extras, files, network};

const RUN_FILE: &str = "run.json";
const RECORD_FILE: &str = "record.bin";

/// The traffic of a run, and what goes wrong meanwhile.
#[derive(Clone, Debug)]
pub struct Load {
    /// The traffic of all shards together.
    pub workload: Workload,
    /// Recorded traffic to send in its place.
    pub trace: Option<PathBuf>,
    /// From a transfer's intended send time to its deadline.
    pub lifetime: Duration,
    /// What to inject.
    pub faults: FaultPlan,
    /// What somebody else injects.
    pub outside_faults: FaultPlan,
    /// When to start, in microseconds since the Unix epoch; otherwise as soon as all is ready.
    pub start_us: Option<u64>,
    /// The validators whose clients to play; otherwise the shard's own.
    pub clients: Option<Vec<u16>>,
}

impl Load {
    /// Reads a trace to its end, to find a bad row before anything is started. That takes seconds.
    pub fn check_trace(&self, validators: usize) -> Result<()> {
        let Some(path) = &self.trace else { return Ok(()) };
        Ok(Trace::open(path, validators, self.workload.wallets)?
            .try_for_each(|row| row.map(drop))?)
    }

    /// Refuses what could not be run.
    pub fn check(&self, validators: usize) -> Result<()> {
        source::workload(self)?;
        let hot_spot = self.workload.hot_spot.map(|hot| hot.last());
        let mut named = self.clients.iter().flatten().copied().chain(hot_spot);
        let stranger = named.find(|&validator| usize::from(validator) >= validators);
        ensure!(stranger.is_none(), "a committee of {validators} has no validator {stranger:?}");
        Ok(())
    }
}

/// How many transfers have come how far, for the progress bar.
#[derive(Default)]
struct Tally {
    offered: AtomicU64,
    acked: AtomicU64,
    failed: AtomicU64,
}

/// Returns when every transfer has ended, every fault that ends has too, and every change is in force.
pub async fn load(layout: &Layout, shard: Shard, load: &Load, launcher: &Launcher) -> Result<()> {
    let local = layout.local(shard);
    let homes = load.clients.clone().unwrap_or_else(|| shard.validators(layout.validators()));
    let agreement = LeaderAgreement::start(layout, &local).await?;
    let mut workload = source::workload(load)?;
    let payments = source::payments(load, layout.validators(), homes.clone())?;
    let keyring = Keyring::derive(layout.seed, layout.wallets);
    let genesis = network::genesis(layout)?;
    let reader =
        network::client(layout, network::beside(layout, homes.first().copied().unwrap_or(0)))?;
    // A head names its epoch, which the load's receipts show first.
    let clients = Clients::connect(layout, reader.network(), &homes)?;
    let heads = Arc::new(Heads::open(reader, &keyring, &workload.claiming_wallets(), shard).await?);

    let start_us = load.start_us.unwrap_or_else(|| clock::now_us() + 1_500_000);
    ensure!(
        start_us > clock::now_us(),
        "the start had passed by the time that this host was ready"
    );
    let injector = Injector::new(layout, launcher, &local, start_us);
    injector.check(&load.faults)?;
    let watch = Watch::start(layout, &local, start_us);
    let tally = Arc::new(Tally::default());
    let start = Timestamp(start_us);
    let terms = Terms {
        keyring,
        aged: Aged::of(layout),
        network: genesis.network(),
        start,
        lifetime: load.lifetime,
        heads: heads.clone(),
    };
    let (queues, endings) = clients.run(start, &tally);
    let source = tokio::task::spawn_blocking(move || {
        source::feed(payments, Signers::new(terms), start, queues)
    });

    let readers = extras::read_along(layout, network::inspector(layout)?, &local);
    let operators = Operators::new(layout, launcher, &local)?;
    let faults = injector.run(&load.faults, &load.outside_faults, &agreement);
    let work = async { tokio::try_join!(endings, faults, operators.run(&load.faults, start_us)) };
    let (endings, (), ()) = tokio::select! {
        outcome = work => outcome?,
        Err(failure) = readers => return Err(failure),
        never = heads.keep_fresh() => match never {},
        never = show_progress(&tally, start_us, workload.seconds) => match never {},
    };
    let Fed { offered, rows } = source.await??;
    if load.trace.is_some() {
        workload.rate_per_s = rows as f64 / workload.seconds;
    }
    let ended: usize = endings.submissions.iter().map(Vec::len).sum();
    ensure!(ended == offered, "the SDK took {offered} transfers and reported on {ended}");
    let (clients, generator_lag, by_client) = (endings.counters, endings.lag, endings.by_client);
    let run = Run { start_us, workload, usage: watch.finish(), clients, generator_lag, by_client };
    if layout.moments_folder().exists() {
        note_moments(layout, shard, &run, &endings.submissions)?;
    }
    save(layout, &run, &endings.submissions).context("cannot save the record")
}

async fn show_progress(tally: &Tally, start_us: u64, seconds: f64) -> std::convert::Infallible {
    let mut progress = Meter::new("load", seconds as u64);
    let mut acked_before = 0;
    let mut second = 0;
    loop {
        second += 1;
        tokio::time::sleep(clock::until(start_us + second * 1_000_000)).await;
        let counts = [&tally.acked, &tally.failed, &tally.offered].map(|count| count.load(Relaxed));
        let [acked, failed, offered] = counts;
        let rate = acked - std::mem::replace(&mut acked_before, acked);
        let [rate, waiting, acked, failed] =
            [rate, offered.saturating_sub(acked + failed), acked, failed].map(HumanCount);
        progress
            .show(second, format!("{rate}/s; {acked} acked, {waiting} waiting, {failed} failed"));
    }
}

fn save(layout: &Layout, run: &Run, submissions: &[Vec<Submission>]) -> Result<()> {
    let mut file = BufWriter::new(File::create(layout.folder.join(RECORD_FILE))?);
    borsh::to_writer(&mut file, submissions)?;
    file.flush()?;
    files::write_json(&layout.folder.join(RUN_FILE), run)
}

/// The start of the run, and then a sample of the receipts: when, since when, where, and to whom.
fn note_moments(
    layout: &Layout,
    shard: Shard,
    run: &Run,
    submissions: &[Vec<Submission>],
) -> Result<()> {
    const ONE_IN: usize = 97;
    let mut file = BufWriter::new(File::create(
        layout.moments_folder().join(format!("clients-{}", shard.index)),
    )?);
    writeln!(file, "{} start", run.start_us)?;
    for sent in submissions.iter().flatten().step_by(ONE_IN) {
        if let Some(position) = sent.position() {
            let Submission { ended_at, sent_at, home, .. } = sent;
            writeln!(file, "{} receipt {} {} {home}", ended_at.0, position.0, sent_at.0)?;
        }
    }
    Ok(file.flush()?)
}

/// What [`load`] left on this host, if it ran here.
pub(crate) fn saved(layout: &Layout) -> Result<(Option<Run>, Vec<Submission>)> {
    if !fs::exists(layout.folder.join(RUN_FILE))? {
        return Ok((None, Vec::new()));
    }
    let mut file = BufReader::new(File::open(layout.folder.join(RECORD_FILE))?);
    let pages: Vec<Vec<Submission>> = borsh::from_reader(&mut file)?;
    let mut submissions = Vec::with_capacity(pages.iter().map(Vec::len).sum());
    pages.into_iter().for_each(|page| submissions.extend(page));
    Ok((Some(files::read_json(&layout.folder.join(RUN_FILE))?), submissions))
}
