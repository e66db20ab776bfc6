//! Reads back what a shard's honest validators hold, and has the checker judge it.
//!
//! The order matters: first the validators catch up, then they are asked about transfers and
//! balances, and last their logs are read, so that the logs cover every earlier answer.

mod canvass;
mod witness;

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use indicatif::HumanCount;
use procfs::Current;
use rayon::prelude::*;
use tidewater_checker::{Judge, Outage, Progress, Promise, Record, Submission, Violation};
use tidewater_client::Client;
use tidewater_node::NodeConfig;
use tidewater_protocol::{Committee, Epoch, Genesis, Height, OpeningBalances, Timestamp};
use tokio::sync::mpsc;
use tokio::task::block_in_place;

use self::witness::Witness;
use crate::aged::Aged;
use crate::consequences::{is_excused, is_malicious, outages};
use crate::meter::Meter;
use crate::strike::Effects;
use crate::summary::Traffic;
use crate::{Layout, Shard, Strike, Summary, load, members, network};

/// How many acked transfers each validator is asked for by id, and how many of the others.
const ACKED_LOOKUPS: usize = 200;
const OTHER_LOOKUPS: usize = 100;
const QUEUED_PAGES: usize = 64;

/// Judges this host's record, once the load has ended on every host.
///
/// If it `resolves`, it also asks for the final outcome of every transfer that got no receipt in
/// time, and counts those among the clients' `late_receipts` and `proven_expiries`. A loss block is a
/// violation unless the network `has_accepted_loss`.
pub async fn check(
    layout: &Layout,
    shard: Shard,
    resolves: bool,
    has_accepted_loss: bool,
) -> Result<Summary> {
    let (run, submissions) = load::saved(layout)?;
    let strikes = Strike::published(layout)?;
    let genesis = network::genesis(layout)?;
    let (committee, client) = (genesis.committee()?, network::current_inspector(layout).await?);
    let epochs = client.network().epochs();
    let traffic = run.as_ref().map(|run| Traffic::count(run, &layout.placement, &submissions));
    let start = Timestamp(run.as_ref().map_or(0, |run| run.start_us));
    let (progress, longest_client_gap) = gaps(start, &submissions, &outages(&epochs, &strikes));
    let mut summary = Summary {
        layout: layout.clone(),
        shards: [shard].into(),
        run,
        traffic: traffic.unwrap_or_default(),
        progress,
        longest_client_gap_s: longest_client_gap.as_secs_f64(),
        strikes,
        committees: members::terms(&epochs).into_iter().map(|term| term.members).collect(),
        effects: Effects::default(),
        logs: Vec::new(),
        violations: Vec::new(),
        machines: BTreeMap::from([(machine()?, 1)]),
    };
    let mut record = Record { has_accepted_loss, submissions, ..Record::default() };
    let entries_read = Arc::new(AtomicU64::new(0));
    let expected =
        summary.traffic.acked_length * shard.validators(layout.validators()).len() as u64;
    let work = async {
        let resolved = match resolves {
            true => resolve(&mut summary, &client, &record).await,
            false => Vec::new(),
        };
        let witnesses = question(&mut summary, &client, shard, &mut record).await?;
        record.submissions.extend(resolved);
        let judge = block_in_place(|| judge(layout, &genesis, &committee, &record, shard))?;
        let handovers = epochs.handovers_after(Epoch(0)).iter().map(|it| it.statement.clone());
        let judge = judge.with_handovers(&handovers.collect::<Vec<_>>());
        read_logs(&mut summary, witnesses, judge, &entries_read).await
    };
    tokio::select! {
        outcome = work => outcome?,
        never = show_progress(&entries_read, expected) => match never {},
    }
    summary.effects = Effects::gather(layout)?;
    Ok(summary)
}

/// When receipts came for all clients together, and the longest that any one went without.
fn gaps(start: Timestamp, submissions: &[Submission], outages: &[Outage]) -> (Progress, Duration) {
    let by_client = submissions.par_chunk_by(|a, b| a.home == b.home);
    let each: Vec<_> = by_client.map(|sent| Progress::new(start, sent, outages)).collect();
    let mut all = Progress::default();
    each.iter().for_each(|one| all.merge(one));
    (all, each.iter().map(|one| one.longest_gap().0).max().unwrap_or_default())
}

async fn resolve(summary: &mut Summary, client: &Client, record: &Record) -> Vec<Submission> {
    let resolved = canvass::resolve(client, &record.submissions).await;
    let settled = resolved.iter().filter(|it| it.position().is_some()).count();
    if let Some(run) = &mut summary.run {
        run.clients.insert("late_receipts".into(), settled as u64);
        run.clients.insert("proven_expiries".into(), (resolved.len() - settled) as u64);
    }
    resolved
}

/// Waits for the shard's honest members to catch up and asks them their questions. Returns
/// those that answer; the first of them has a log that should hold every acked transfer.
async fn question(
    summary: &mut Summary,
    client: &Client,
    shard: Shard,
    record: &mut Record,
) -> Result<Vec<Witness>> {
    let Summary { layout, strikes, .. } = &*summary;
    let (local, members) =
        (layout.local(shard), members::numbers(client.network().committee().configuration()));
    let nearest = layout.placement.nearest_first(local.first().copied().unwrap_or(0));
    let honest: Vec<u16> = nearest
        .into_iter()
        .filter(|one| members.contains(one) && !is_malicious(*one, strikes))
        .collect();
    // Only the longest honest log anywhere is sure to reach past the receipts of every shard.
    let statuses = join_all(honest.iter().map(|&one| network::status(layout, client, one))).await;
    let lengths = statuses.iter().flatten().map(|status| status.log_length.0);
    let length = lengths.fold(summary.traffic.acked_length, u64::max);

    let witness =
        |one| Witness::new(layout, client, one, local.contains(&one), is_excused(one, strikes));
    let mut witnesses = Vec::new();
    for (&one, status) in honest.iter().zip(&statuses) {
        let has_reference = witnesses.iter().any(|witness: &Witness| !witness.is_excused);
        if local.contains(&one) || !has_reference && status.is_some() {
            witnesses.push(witness(one)?);
        }
    }
    witnesses.sort_by_key(|witness| witness.is_excused);
    let sample = sample(&record.submissions);
    let answers = join_all(witnesses.iter().map(|one| one.question(layout, length, &sample))).await;
    let accepted = canvass::canvass(layout, strikes, &sample, record).await?;
    if let Some(run) = &mut summary.run {
        run.clients.insert("confirmed_reads".into(), accepted);
    }
    let mut answering = Vec::new();
    for (witness, answers) in witnesses.into_iter().zip(answers) {
        match answers {
            Ok(answers) => {
                record.lookups.extend(answers.lookups);
                record.settings.extend(answers.settings);
                record.supplies.extend(answers.supplies);
                record.balances.extend(answers.balances);
                record.books.extend(answers.books);
                answering.push(witness);
            }
            Err(error) => summary.violations.extend(unreadable(&witness, &error)),
        }
    }
    let heights = record.balances.iter().map(|(_, balance)| balance.height);
    if let Some(first) = answering.first_mut() {
        first.least_height = heights.max().unwrap_or_default();
    }
    Ok(answering)
}

/// Reads all logs at once, the first of them past the judge.
async fn read_logs(
    summary: &mut Summary,
    witnesses: Vec<Witness>,
    mut judge: Judge<'_>,
    entries_read: &Arc<AtomicU64>,
) -> Result<()> {
    let (to_judge, mut pages) = mpsc::channel(QUEUED_PAGES);
    let mut to_judge = Some(to_judge);
    let mut readers = Vec::new();
    for witness in witnesses {
        let (to_judge, entries_read) = (to_judge.take(), entries_read.clone());
        let layout = summary.layout.clone();
        readers.push(tokio::spawn(async move {
            let outcome = witness.read_log(&layout, to_judge, &entries_read).await;
            (witness, outcome)
        }));
    }
    drop(to_judge);
    // Together, the pages that have gathered are worth the judge's threads.
    let mut gathered = Vec::new();
    while pages.recv_many(&mut gathered, QUEUED_PAGES).await > 0 {
        judge.read(&Vec::from_iter(gathered.drain(..).flatten()));
    }
    let mut judged_height = Height(0);
    for (index, reader) in readers.into_iter().enumerate() {
        match reader.await? {
            (witness, Ok((log, height))) => {
                judged_height = if index == 0 { height } else { judged_height };
                summary.logs.extend(witness.is_local.then_some(log));
            }
            (witness, Err(error)) => summary.violations.extend(unreadable(&witness, &error)),
        }
    }
    if let Some(run) = summary.run.as_mut().filter(|_| judge.ended_holds() > 0) {
        run.clients.insert("ended_holds".into(), judge.ended_holds());
    }
    summary.violations.extend(judge.finish(judged_height));
    Ok(())
}

fn judge<'a>(
    layout: &Layout,
    genesis: &Genesis,
    committee: &'a Committee,
    record: &Record,
    shard: Shard,
) -> Result<Judge<'a>> {
    let bytes = fs::read(layout.folder.join(NodeConfig::default().opening_balances))?;
    let opening = OpeningBalances::load(bytes.into(), genesis)?;
    let judge = Judge::new(committee, &opening, record).with_real_signatures();
    let judge = judge.with_earlier_accounts(Aged::of(layout).for_checker());
    Ok(judge.sharing_signatures(shard.index as u64, shard.count as u64))
}

fn unreadable(witness: &Witness, error: &anyhow::Error) -> Option<Violation> {
    let detail = format!("validator {} cannot be read: {error:#}", witness.index);
    (!witness.is_excused).then(|| Violation::new(Promise::AckedIsSaved, detail))
}

/// Some acked transfers and some others, spread evenly over the record.
fn sample(submissions: &[Submission]) -> Vec<Submission> {
    let spread = |acked: bool, wanted: usize| {
        let all = submissions.iter().filter(move |sent| sent.position().is_some() == acked);
        all.clone().step_by(all.count().div_ceil(wanted).max(1)).copied()
    };
    spread(true, ACKED_LOOKUPS).chain(spread(false, OTHER_LOOKUPS)).collect()
}

async fn show_progress(entries_read: &AtomicU64, expected: u64) -> std::convert::Infallible {
    let mut progress = Meter::new("checking", expected);
    loop {
        let read = entries_read.load(Relaxed);
        progress.show(
            read,
            format!("{} of {} entries read back", HumanCount(read), HumanCount(expected)),
        );
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}

fn machine() -> Result<String> {
    let processors = procfs::CpuInfo::current().context("cannot read /proc/cpuinfo")?;
    let memory_gib = procfs::Meminfo::current()?.mem_total >> 30;
    let model = processors.model_name(0).unwrap_or("unknown processor");
    Ok(format!("{} × {model}, {memory_gib} GiB", processors.num_cores()))
}
