//! The threads that may wait for the disk. Each function is the main loop of one.

use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_protocol::{Epoch, SignerSet};
use tidewater_replica::{
    Chunker, Cutter, Keeper, LogWriter, Prepared, Repairer, Scrubber, Tally, VoteWriter,
};
use tidewater_scheduler::{Pace, thread_cpu_time};
use tidewater_validator::{Execution, Input};

use super::{Stop, gathering};
use crate::parts::Parts;

const FULL_DISK_RETRY: Duration = Duration::from_millis(200);
const FETCHING_INTERVAL: Duration = Duration::from_millis(10);
/// How long a read waits for a part from peers: enough to ask a second if the first is silent.
const PATIENCE_WITH_PEERS: Duration = Duration::from_secs(2);
/// All validators write a checkpoint at the same moment, so each spreads that work over about a second.
const CUTTERS_REST_FACTOR: u32 = 7;
const UPKEEP_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) fn persist_votes(parts: &Parts, mut writer: VoteWriter) -> Result<(), Stop> {
    let Parts { mailboxes, metrics, .. } = parts;
    let mut epoch = Epoch(0);
    loop {
        let was_waiting = writer.is_waiting();
        let (records, queued) = if was_waiting {
            let record = mailboxes.votes.pop_before(Instant::now() + FULL_DISK_RETRY)?;
            (Vec::from_iter(record), Instant::now())
        } else {
            mailboxes.votes.pop_all()?
        };
        epoch = records.last().map_or(epoch, |newest| newest.epoch);
        let sync = || writer.persist(records);
        if let Some(sequence) = metrics.time_work("sync-votes", queued, sync)? {
            mailboxes.answer_core(epoch, Input::Persisted(sequence), None);
        }
        parts.archiving.strain.on_synced(queued);
        match (was_waiting, writer.is_waiting()) {
            (false, true) => tracing::warn!(
                "the disk has no room or no inode for the voting log, so this validator does not vote"
            ),
            (true, false) => tracing::info!("no vote waits for room on the disk any more"),
            _ => {}
        }
    }
}

/// Everything that arrives during one sync is written together with the next.
pub(crate) fn write_log(parts: &Parts, mut writer: LogWriter) -> Result<(), Stop> {
    let Parts { mailboxes, metrics, .. } = parts;
    let gap = gathering::sync_gap(parts.seat().committee.size());
    loop {
        let (group, queued) = mailboxes.writes.pop_all()?;
        let started = Instant::now();
        let (writes, _holds): (Vec<_>, Vec<_>) = group.into_iter().unzip();
        for written in metrics.time_work("sync-log", queued, || writer.write(writes))? {
            mailboxes.tell_core(Input::Written(written));
        }
        parts.archiving.strain.on_synced(queued);
        mailboxes.rest(gap.saturating_sub(started.elapsed()))?;
    }
}

/// A block on its way from [`prepare`] to [`execute`], and when the core asked for it.
type Ready = (Epoch, Prepared, Instant);

/// Several threads do this, since a backlog's batches must be read and hashed. Each takes its place in
/// the executor's `line` together with its block, so blocks stay in order.
pub(crate) fn prepare(
    parts: &Parts,
    line: &Mutex<SyncSender<Receiver<Ready>>>,
) -> Result<(), Stop> {
    loop {
        let ((ready, place), line) = (sync_channel(1), line.lock());
        line.send(place).map_err(|_| Stop::Asked)?;
        let ((epoch, assignment), queued) = parts.mailboxes.executions.pop()?;
        drop(line);
        let prepared = parts.queries.reader.prepare(assignment);
        ready.send((epoch, prepared, queued)).map_err(|_| Stop::Asked)?;
    }
}

pub(crate) fn execute(parts: &Parts, line: Receiver<Receiver<Ready>>) -> Result<(), Stop> {
    let Parts { mailboxes, metrics, .. } = parts;
    loop {
        let (epoch, block, queued) =
            line.recv().and_then(|place| place.recv()).map_err(|_| Stop::Asked)?;
        let mut executor = parts.executor.lock();
        if epoch == executor.epoch()
            && let Some(execution) =
                metrics.time_work("execute", queued, || executor.execute(block))?
        {
            if let Execution::Done(executed) = &execution {
                metrics.count_executed(executed, parts.clock.now().ledger);
            }
            mailboxes.answer_core(epoch, Input::Execution(execution), None);
        }
    }
}

pub(crate) fn chunk(parts: &Parts, mut chunker: Chunker) -> Result<(), Stop> {
    let pace = Pace::new(parts.archiving.strain.clone());
    loop {
        let rest = if chunker.step()? { Duration::ZERO } else { chunker.rest() };
        pace.pay(chunker.take_written_bytes(), || chunker.backlog());
        parts.mailboxes.rest(rest)?;
    }
}

pub(crate) fn cut(parts: &Parts, mut cutter: Cutter) -> Result<(), Stop> {
    loop {
        let before = thread_cpu_time();
        let rest = match cutter.step()? {
            true if cutter.is_late() || !parts.queries.is_caught_up() => Duration::ZERO,
            true => (thread_cpu_time() - before) * CUTTERS_REST_FACTOR,
            false => cutter.rest(),
        };
        if let Some(seal) = cutter.take_seal() {
            parts.mailboxes.tell_core(Input::Cut(seal));
        }
        parts.mailboxes.rest(rest)?;
    }
}

pub(crate) fn keep(parts: &Parts, mut keeper: Keeper) -> Result<(), Stop> {
    let Parts { mailboxes, metrics, evidence, .. } = parts;
    let started = Instant::now();
    loop {
        let began = Instant::now();
        let has_more = keeper.step_beside_writer(began - started)?;
        let voters = parts.queries.progress.borrow().status.voting_peers.clone();
        let links = parts.links.statistics().filter(|(_, link)| link.is_connected());
        let (connected, seat) = (SignerSet::from_iter(links.map(|(peer, _)| peer)), parts.seat());
        keeper.set_voting_peers(voters.iter().filter(|&it| connected.contains(it)).count());
        let is_heard = |member| member == seat.me() || connected.contains(member);
        keeper.set_hears_all_members(seat.committee.members().all(is_heard));
        if parts.queries.is_caught_up() {
            keeper.on_caught_up();
        }
        for missing in keeper.take_missing() {
            metrics.repairs.inc();
            mailboxes.tell_core(Input::Missing(missing));
        }
        evidence.save();
        let rest = parts.archiving.strain.rest_after(began).min(UPKEEP_INTERVAL);
        mailboxes.rest(if has_more { rest } else { UPKEEP_INTERVAL })?;
    }
}

/// Tells the core whether history is whole (W15), and what to fetch. Repair's steps can take too long.
pub(crate) fn tally(parts: &Parts, mut tally: Tally) -> Result<(), Stop> {
    parts.queries.reader.history().peers().set_patience(PATIENCE_WITH_PEERS);
    let started = Instant::now();
    loop {
        tally.watch_repair(started.elapsed());
        for news in tally.take_news(UPKEEP_INTERVAL) {
            parts.metrics.repairs.inc_by(matches!(news, Input::Missing(_)).into());
            parts.mailboxes.tell_core(news);
        }
        parts.mailboxes.rest(Duration::ZERO)?;
    }
}

pub(crate) fn repair(parts: &Parts, mut repairer: Repairer) -> Result<(), Stop> {
    let started = Instant::now();
    loop {
        let began = Instant::now();
        let has_more = repairer.step(began - started)?;
        parts.mailboxes.rest(match (has_more, repairer.is_fetching()) {
            (true, true) => Duration::ZERO,
            (true, false) => parts.archiving.strain.rest_after(began),
            (false, true) => FETCHING_INTERVAL,
            (false, false) => UPKEEP_INTERVAL,
        })?;
    }
}

pub(crate) fn scrub(parts: &Parts, mut scrubber: Scrubber) -> Result<(), Stop> {
    let started = Instant::now();
    loop {
        let began = Instant::now();
        let has_more = scrubber.step(began - started)?;
        let rest = parts.archiving.strain.rest_after(began);
        parts.mailboxes.rest(if has_more { rest } else { UPKEEP_INTERVAL })?;
    }
}
