//! What coded seeds are checked for, after every event. It goes by the bytes in the archives, and
//! believes nothing that a validator says of them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_checker::Promise;
use tidewater_history::{FileId, pieces};
use tidewater_lab_disk::Written;
use tidewater_protocol::{
    CutNumber, Digest, Epoch, Height, PIECES_NEEDED, PieceSet, ValidatorIndex,
};

use super::{Load, STEP, World};
use crate::event::HostId;
use crate::host::{Host, Process};
use crate::roster::number_of;
use crate::surroundings::Surroundings;

/// How long members may take, once all is calm, to have their pieces and to code what is old enough.
const CODING_LIMIT: Duration = Duration::from_secs(90);

/// For each cut, the root of every sound piece in one archive.
type Stock = BTreeMap<u64, BTreeMap<u8, Digest>>;

#[derive(Default)]
pub(super) struct Inventory {
    /// The coded chunks, each with its root once its pieces have been seen to rebuild it.
    chunks: Vec<(FileId, Option<Digest>)>,
    /// The newest that an honest validator has executed.
    deal: (Epoch, Vec<(ValidatorIndex, PieceSet)>),
    quorum: usize,
    stocks: BTreeMap<ValidatorIndex, Stock>,
    /// Whose archives were ever damaged, and in which life last. What they declared before may still count.
    struck: BTreeMap<ValidatorIndex, Option<u32>>,
    /// Who was invited in place of a stolen validator, and so is one of the f until it is whole.
    rescuers: BTreeSet<ValidatorIndex>,
    /// Who called itself whole a second ago, without its pieces of which cut.
    boasts: BTreeSet<(ValidatorIndex, u64)>,
}

/// The cut of an archived copy or piece, and the piece's number.
fn parse(name: &str) -> Option<(u64, Option<u8>)> {
    let cut = name.rsplit_once("/chunk-")?.1.split_once('-')?.0.parse().ok()?;
    Some((cut, name.split_once("/pieces/").and_then(|(_, rest)| rest[..2].parse().ok())))
}

/// Whether a late cutter has not come to this cut, and the write log has all that it will need for it.
fn is_yet_to_be_cut(process: &Process, cut: u64) -> bool {
    let table = process.reader.history().table();
    let first = table.newest().map_or(1, |it| it.last_height.0 + 1);
    let is_held = |height| matches!(process.store.holds_whole_block(Height(height)), Ok(true));
    cut >= table.count() && (first..=process.reader.head().height.0).all(is_held)
}

impl Inventory {
    /// Looks at what a host has just done.
    pub fn after_task(&mut self, id: HostId, hosts: &[Host], world: &mut Surroundings<'_>) {
        let host = &hosts[id.index()];
        let written = host.archive.written.lock().replace(Vec::new()).unwrap_or_default();
        if !world.watch.is_honest(id.validator) {
            return;
        }
        if self.follow_log(host, world) {
            self.after_fault(hosts, world);
            self.check_quorum(host, world);
        }
        for &Written { ref name, is_removed } in &written {
            let Some((cut, piece)) = parse(name) else { continue };
            let is_coded = cut < self.chunks.len() as u64;
            if is_removed && (piece.is_some() || !is_coded) {
                world.watch.accuse(id.validator, Promise::AckedIsSaved, &format!("deleted {name}"));
            } else if is_coded {
                self.look_at(host, name);
                self.check_chunk(cut, hosts, world);
                let own = host.process.as_ref().map(|it| it.dealt_pieces()).unwrap_or_default();
                if is_removed && !self.pieces(id.validator, cut).covers(own) {
                    let detail = format!("deleted {name} without having its pieces (X4)");
                    world.watch.accuse(id.validator, Promise::AckedIsSaved, &detail);
                }
            }
        }
    }

    /// Looks at everything that a fault may have touched, and at the chunks that are newly coded.
    pub fn after_fault(&mut self, hosts: &[Host], world: &mut Surroundings<'_>) {
        for host in hosts.iter().filter(|it| !it.id.is_twin) {
            let stock = self.stocks.entry(host.id.validator).or_default();
            if host.is_archive_struck.take() {
                stock.clear();
                self.struck.insert(host.id.validator, world.life(host.id));
            }
            let unseen = stock.len() as u64..self.chunks.len() as u64;
            stock.extend(unseen.clone().map(|cut| (cut, BTreeMap::new())));
            let mut names = Vec::new();
            if !unseen.is_empty() {
                let is_unseen =
                    |name: &&String| parse(name).is_some_and(|it| unseen.contains(&it.0));
                names.extend(host.archive.objects.lock().keys().filter(is_unseen).cloned());
            }
            names.iter().for_each(|name| self.look_at(host, name));
        }
        (0..self.chunks.len() as u64).for_each(|cut| self.check_chunk(cut, hosts, world));
    }

    /// Whether the host is the first to have executed a step or a handover.
    fn follow_log(&mut self, host: &Host, world: &mut Surroundings<'_>) -> bool {
        let Some(reader) = host.process.as_ref().map(|it| &it.reader) else { return false };
        let governance = reader.governance();
        let Some(coding) = governance.coding() else { return false };
        let rescues = governance.pending_key_changes().filter(|it| it.is_stolen_or_lost);
        self.rescuers.extend(rescues.map(|it| number_of(&it.member)));
        let (known, table) = (self.chunks.len(), reader.history().table());
        let cuts = (known as u64..coding.coded()).map_while(|it| table.get(CutNumber(it)).ok()?);
        self.chunks.extend(cuts.map(|cut| (FileId::chunk(&cut), None)));
        world.meter.count("cuts coded", (self.chunks.len() - known) as u64);
        let is_new_epoch = governance.epoch() > self.deal.0 || self.deal.1.is_empty();
        if is_new_epoch {
            let numbers = governance.configuration().validators.iter().map(number_of);
            self.deal = (governance.epoch(), numbers.zip(coding.deal().iter().copied()).collect());
            self.quorum = governance.configuration().quorum();
            world.meter.count("handovers of coded history", (known > 0).into());
        }
        is_new_epoch || self.chunks.len() > known
    }

    fn look_at(&mut self, host: &Host, name: &str) {
        let Some((cut, Some(piece))) = parse(name) else { return };
        let (chunk, objects) = (self.chunks[cut as usize].0, host.archive.objects.lock());
        let stock = self.stocks.entry(host.id.validator).or_default().entry(cut).or_default();
        stock.remove(&piece);
        stock.extend(
            objects.get(name).and_then(|it| Some((piece, pieces::root_of(chunk, piece, it)?))),
        );
    }

    /// Those in a validator's archive that are right.
    fn pieces(&self, validator: ValidatorIndex, cut: u64) -> PieceSet {
        let is_true = |root| self.chunks[cut as usize].1.is_none_or(|it| it == root);
        let sound = self.stocks[&validator][&cut].iter();
        sound.filter(|&(_, &root)| is_true(root)).map(|(&piece, _)| piece).collect()
    }

    /// The pieces of the honest members alone rebuild it. No copy counts, nor any guest or leaver.
    fn check_chunk(&mut self, cut: u64, hosts: &[Host], world: &mut Surroundings<'_>) {
        let honest = self.deal.1.iter().map(|it| it.0).filter(|&it| world.watch.is_honest(it));
        let keepers =
            honest.flat_map(|member| self.pieces(member, cut).iter().map(move |it| (it, member)));
        let keepers: BTreeMap<_, _> = keepers.collect();
        if let (chunk, root @ None) = &mut self.chunks[cut as usize] {
            let read = |(&piece, &member): (&u8, _)| {
                let objects = hosts[HostId::first(member).index()].archive.objects.lock();
                let (_, bytes) =
                    objects.iter().find(|it| parse(it.0) == Some((cut, Some(piece))))?;
                Some((piece, bytes.clone()))
            };
            let some: Vec<_> = keepers.iter().take(PIECES_NEEDED).filter_map(read).collect();
            let some: Vec<_> = some.iter().map(|(piece, bytes)| (*piece, &bytes[..])).collect();
            *root = pieces::rebuild(*chunk, &some)
                .and_then(|_| pieces::root_of(*chunk, some[0].0, some[0].1));
        }
        if keepers.len() < PIECES_NEEDED || self.chunks[cut as usize].1.is_none() {
            let detail = format!(
                "the {} pieces of honest members cannot rebuild chunk {cut}",
                keepers.len()
            );
            world.watch.report(Promise::AckedIsSaved, detail);
        }
    }

    fn lacking(&self, cut_count: usize) -> impl Iterator<Item = ValidatorIndex> {
        let lacks = move |&&(member, dealt): &&_| {
            (0..cut_count as u64).any(|cut| !self.pieces(member, cut).covers(dealt))
        };
        self.deal.1.iter().filter(lacks).map(|it| it.0)
    }

    /// Operators wipe the next validator once all are whole. So one that says so has its pieces of
    /// every coded chunk, or a copy to make them from. It gets a second to notice a new deal.
    pub fn check_wholeness(&mut self, hosts: &[Host], world: &mut Surroundings<'_>) {
        let earlier = std::mem::take(&mut self.boasts);
        for host in hosts {
            let member = host.id.validator;
            let process = host.awake().filter(|_| !world.watch.is_forgetful(member));
            let Some(process) = process.filter(|it| it.status().history.is_whole) else { continue };
            let coded = process.reader.governance().coding().map_or(0, |it| it.coded());
            let (dealt, objects) = (process.dealt_pieces(), host.archive.objects.lock());
            for (cut, &(chunk, _)) in (0..coded).zip(&self.chunks) {
                let is_kept = self.pieces(member, cut).covers(dealt)
                    || process.reader.history().shelf().has(chunk)
                    || objects.keys().any(|it| parse(it) == Some((cut, None)))
                    || is_yet_to_be_cut(process, cut);
                if !is_kept && self.boasts.insert((member, cut)) && earlier.contains(&(member, cut))
                {
                    let detail = format!("says that it is whole, and lacks pieces of chunk {cut}");
                    world.watch.accuse(member, Promise::AckedIsSaved, &detail);
                }
            }
        }
    }

    /// W20. Unlike the log, a validator has no excuse if its archive was struck before it started.
    pub fn check_declarations(&self, hosts: &[Host], world: &mut Surroundings<'_>) {
        for host in hosts {
            let member = host.id.validator;
            let can_know = self.struck.get(&member) != Some(&world.life(host.id));
            let process = host.awake().filter(|_| can_know && world.watch.is_honest(member));
            let Some(kept) = process.and_then(|it| it.reader.kept_pieces()) else { continue };
            let mut cuts = 0..kept.cut_count.min(self.chunks.len() as u64);
            if let Some(cut) = cuts.find(|&cut| !self.pieces(member, cut).covers(kept.pieces)) {
                let detail = format!("would declare pieces of chunk {cut} that it lacks (W20)");
                world.watch.accuse(member, Promise::AckedIsSaved, &detail);
            }
        }
    }

    /// X3, X5. In a small committee one member has 20 pieces, so a broken rule seldom loses a chunk.
    fn check_quorum(&self, first: &Host, world: &mut Surroundings<'_>) {
        let watch = &mut world.watch;
        let is_blameless = |&it: &_| watch.is_honest(it) && !self.struck.contains_key(&it);
        let lacking: Vec<_> = self.lacking(self.chunks.len()).filter(is_blameless).collect();
        let governance = first.process.as_ref().expect("it has just executed").reader.governance();
        let is_counted_on =
            |&member: &_| governance.lacking_pieces().all(|it| number_of(it) != member);
        let refilling = governance.refilling().map(number_of);
        let excused = refilling.filter(|it| self.rescuers.contains(it) && lacking.contains(it));
        let excused = excused.count().min(governance.configuration().max_faulty());
        if self.deal.1.len() - lacking.len() + excused < self.quorum
            || lacking.iter().any(is_counted_on)
        {
            let detail = format!("the log went on although {lacking:?} lack their pieces (X3, X5)");
            watch.report(Promise::AckedIsSaved, detail);
        }
    }
}

impl World<'_> {
    /// In the end, what is old enough gets coded, and every sound member has its pieces of it.
    pub(super) fn await_coding(&mut self, load: &mut Load) {
        let (began_at, limit) = (self.around.now(), self.around.now() + CODING_LIMIT);
        let awake = self.honest_hosts().filter_map(Host::awake).map(|it| &it.reader);
        let Some(reader) = awake.max_by_key(|it| it.head().height) else { return };
        let (duty, table) = (reader.governance().duty(&[], began_at), reader.history().table());
        let cuts = (0..).map_while(|it| table.get(CutNumber(it)).ok()?);
        let due = cuts.take_while(|it| duty.of(it) != tidewater_protocol::Keep::Copy).count();
        while self.is_sound() && !load.stability.majority.is_empty() {
            let is_sound = |&it: &_| load.stability.majority.contains(&HostId::first(it));
            let coded = self.inventory.chunks.len();
            let lacking: Vec<_> = self.inventory.lacking(due.min(coded)).filter(is_sound).collect();
            if coded >= due && lacking.is_empty() {
                return;
            }
            if self.around.now() > limit {
                let detail =
                    format!("{coded} of {due} cuts are coded, and {lacking:?} lack pieces");
                self.around.watch.report(Promise::AckedIsSaved, detail);
            }
            self.advance(STEP, Some(load));
        }
    }
}
