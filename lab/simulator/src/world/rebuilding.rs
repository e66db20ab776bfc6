//! The drill that ends a seed with archives (A1, A6). Its judge is a real rebuild, and no inventory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedMutRandom, IndexedRandom};
use tidewater_audit::{ArchivedHistory, Audit, AuditError, Source};
use tidewater_checker::Promise;
use tidewater_history::{Archive, Archiver, History};
use tidewater_lab_disk::{MemoryDisk, MemoryObjects};
use tidewater_protocol::{Epoch, Height, Timestamp};
use tidewater_replica::{Error, Replica, take_up};
use tidewater_storage::{Identity, Store};

use super::{Load, STEP, World};
use crate::event::HostId;
use crate::host::Host;
use crate::surroundings::Surroundings;

/// Chunks and pieces are left alone, since only f members may lose those at once.
const KINDS: [&str; 5] = ["/handovers/", "/seals/", "/checkpoints/", "/state/", "/endings/"];
/// For the drill's review. No validator's own ticket is as high.
const TICKET: u64 = u64::MAX;
const MENDING_LIMIT: Duration = Duration::from_secs(90);
/// How long a validator may go on calling itself whole, once it knows of a lack.
const NOTICE_LIMIT: Duration = Duration::from_secs(3);
/// A stop gives up after so many failures.
const MOST_FAILURES: usize = 3;

/// An epoch, and a block up to which all can be executed.
type Reach = (Epoch, Height);

impl World<'_> {
    /// A whole member can be rebuilt up to its seal, unless it has damage that it cannot know of yet (W15).
    /// So it is judged before its archive loses objects, when it is whole again after it has noticed a loss,
    /// and after a review. Then it loses more, and stops with a read that fails. If that stop is clean, it can
    /// be rebuilt up to its last block.
    pub(super) fn drill_rebuilds(&mut self, load: &mut Load) {
        let is_calm = |host: &&Host| {
            load.stability.majority.contains(&host.id)
                && !self.around.is_archive_down(host.id.validator)
                && self.around.archive_flaw(host.id.validator).is_none()
        };
        let whole = self.honest_hosts().filter(is_calm).filter(|it| is_whole(it));
        let mut due: Vec<(HostId, Reach)> =
            whole.filter_map(|it| Some((it.id, archived(it, &self.around)?))).collect();
        for &(id, reach) in &due {
            let (host, world) = (&self.hosts[id.index()], &mut self.around);
            if !host.was_archive_struck {
                check(copy_of(host), (id, reach), "is whole without any loss", world);
            }
            harm(&host.archive, id, world);
        }
        let (limit, mut noticed) = (self.around.now() + MENDING_LIMIT, BTreeMap::new());
        while self.is_sound() && !due.is_empty() {
            due.iter().for_each(|&it| self.check_after_notice(it, &mut noticed));
            // One that restarts forgets the ticket.
            let running = due.iter().filter_map(|it| self.hosts[it.0.index()].awake());
            running.for_each(|it| it.reader.want_review(TICKET));
            for (id, reach) in due.extract_if(.., |it| vouches(&self.hosts[it.0.index()])) {
                let (host, world) = (&self.hosts[id.index()], &mut self.around);
                check(copy_of(host), (id, reach), "is whole", world);
                stop(host, world);
            }
            // One that has left is soon shut out, and so is never up to date again.
            let roster = self.around.watch.newest_roster();
            due.retain(|(id, _)| self.around.now() <= limit || roster.has_member(id.validator));
            if let Some((id, _)) = due.first().filter(|_| self.around.now() > limit) {
                let detail = "does not get whole after its archive has lost objects";
                self.around.watch.accuse(id.validator, Promise::Recovery, detail);
            }
            self.advance(STEP, Some(load));
        }
    }

    /// `noticed` has those who have found a lack, and from when their "whole" must be true again.
    fn check_after_notice(
        &mut self,
        (id, reach): (HostId, Reach),
        noticed: &mut BTreeMap<HostId, Timestamp>,
    ) {
        let (host, now) = (&self.hosts[id.index()], self.around.now());
        if host.awake().is_some_and(|it| it.reader.history().standing().lacks_more_than_copies()) {
            noticed.entry(id).or_insert(now + NOTICE_LIMIT);
        }
        let Some(from) = noticed.get_mut(&id) else { return };
        if !is_whole(host) {
            *from = now;
        } else if *from <= now {
            noticed.remove(&id);
            self.around.meter.count("rebuilds after a noticed loss", 1);
            check(copy_of(host), (id, reach), "is whole again", &mut self.around);
        }
    }
}

fn is_whole(host: &Host) -> bool {
    host.awake().is_some_and(|it| it.status().history.is_whole)
}

/// As it would for a peer's turn.
fn vouches(host: &Host) -> bool {
    is_whole(host) && host.awake().is_some_and(|it| it.reviewed == TICKET)
}

fn identity(id: HostId, world: &Surroundings<'_>) -> Identity {
    Identity { network: world.founders.network(), owner: id.validator.0.into() }
}

fn archive(objects: Arc<MemoryObjects>, id: HostId, world: &Surroundings<'_>) -> Arc<Archive> {
    Archive::new(objects, identity(id, world), world.scenario.storage.secret).into()
}

fn copy_of(host: &Host) -> Arc<MemoryObjects> {
    let objects = host.archive.objects.lock().clone().into();
    MemoryObjects { objects, ..MemoryObjects::default() }.into()
}

/// How far its newest seal reaches, if that is archived already.
fn archived(host: &Host, world: &Surroundings<'_>) -> Option<Reach> {
    let sealed = host.awake()?.store.newest_seal()?.statement;
    let (cut, _) = archive(host.archive.clone(), host.id, world).seals().ok()?.next()?.ok()?;
    (cut == sealed.seal.cut).then_some((sealed.epoch, sealed.seal.height))
}

/// Loses or spoils all objects of one kind, or half of them.
fn harm(objects: &MemoryObjects, id: HostId, world: &mut Surroundings<'_>) {
    let random = &mut world.random;
    let kind = KINDS.choose(random).expect("there are kinds");
    let (is_total, is_lost): (bool, bool) = random.random();
    objects.objects.lock().retain(|name, bytes| {
        let is_struck = name.contains(kind) && (is_total || random.random());
        bytes.choose_mut(random).into_iter().for_each(|byte| *byte ^= u8::from(is_struck));
        !(is_struck && is_lost)
    });
    world.note(format_args!("{id} has {kind} struck: all {is_total}, lost {is_lost}"));
}

fn stop(host: &Host, world: &mut Surroundings<'_>) {
    let (Some(process), objects) = (host.awake(), copy_of(host)) else { return };
    let (store, history) = (process.store.clone(), process.reader.history().clone());
    let committed = store.last_commit().ok().flatten().map(|it| it.tip().height);
    let executed = process.reader.head().height.min(committed.unwrap_or_default());
    let signed = (0..=executed.0).map(Height).rfind(|&it| matches!(store.results(it), Ok(Some(_))));
    let reach = (store.epoch(), signed.unwrap_or_default());
    harm(&objects, host.id, world);
    host.disk.fail_one_read(world.random.random_range(0..60));
    let is_clean = archive_for_a_stop(objects.clone(), host.id, (store, history), world);
    host.disk.cancel_read_failure();
    world.meter.count("stops that were not clean", (!is_clean).into());
    if is_clean {
        check(objects, (host.id, reach), "has stopped cleanly", world);
    }
}

/// Says whether the stop is clean.
pub(super) fn archive_for_a_stop(
    objects: Arc<MemoryObjects>,
    id: HostId,
    (store, history): (Store, Arc<History>),
    world: &Surroundings<'_>,
) -> bool {
    let archiver = Archiver::for_a_stop(archive(objects, id, world), history, store);
    let steps = (0..).map(Duration::from_secs).take_while(|_| archiver.is_behind());
    steps.filter(|&now| archiver.step(now).is_err()).take(MOST_FAILURES).for_each(drop);
    !archiver.is_behind()
}

fn check(
    objects: Arc<MemoryObjects>,
    (id, due): (HostId, Reach),
    claim: &str,
    world: &mut Surroundings<'_>,
) {
    world.meter.count("rebuilds from an archive", 1);
    if let Some(error) = false_verdict(objects.clone(), id, world) {
        let detail = format!("{claim}, and an audit calls its archive false {error}");
        world.watch.accuse(id.validator, Promise::AckedIsSaved, &detail);
    }
    let reach = rebuild(objects, id, world);
    if !reach.as_ref().is_ok_and(|it| it.0 >= due.0 && it.1 >= due.1) {
        let detail = format!("{claim} at {due:?}, and a rebuild gives {reach:?} (A6)");
        world.watch.accuse(id.validator, Promise::AckedIsSaved, &detail);
    }
}

/// Damage and coded chunks may leave an audit incomplete, but no crash or fault makes history false.
fn false_verdict(
    objects: Arc<MemoryObjects>,
    id: HostId,
    world: &Surroundings<'_>,
) -> Option<AuditError> {
    let mut source = ArchivedHistory::open(archive(objects, id, world).reopened()).ok()?;
    let (audit, last) =
        (Audit::new(world.founders.clone(), &world.keys.opening_balances), source.height().ok()?);
    audit.run(&mut source, last, |_| {}).err().filter(|it| it.finding.is_proof_of_forgery())
}

fn rebuild(
    objects: Arc<MemoryObjects>,
    id: HostId,
    world: &Surroundings<'_>,
) -> Result<Reach, Error> {
    let mut options = world.scenario.storage.clone();
    options.restored_weight = usize::MAX;
    let store = Store::open(Arc::new(MemoryDisk::new(0)), identity(id, world), options)?;
    let archive = archive(objects, id, world);
    let history = History::beside(&store, Some(archive.clone()));
    take_up(&store, history.table(), &archive, world.founders.clone(), None)?;
    let Replica { restored, .. } = Replica::open(
        store.clone(),
        history,
        world.founders.clone(),
        &world.keys.opening_balances,
    )?;
    let unexecuted = restored.blocks().filter(|it| it.height() > restored.executed_height);
    let complete = unexecuted
        .take_while(|block| block.batches().iter().all(|it| store.holds_batch(it.digest())));
    Ok((store.epoch(), complete.last().map_or(restored.executed_height, |it| it.height())))
}
