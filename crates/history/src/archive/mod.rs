//! One validator's archive: what lies where in an object store.
//!
//! With genesis it is enough to audit the history, and to rebuild the validator. A name says what
//! the object holds, so two processes that use one name store the same thing. Nothing is believed
//! because it is here. `docs/spec/archive.md` lists the names.

mod archiver;
mod checking;
mod copying;
mod ending;
mod inventory;
mod items;
mod pieces;
mod pool;
mod prefetch;
mod signpost_list;
mod signposts;
mod standing;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_protocol::{CertifiedHandover, Cut, CutNumber, Epoch, Height, NetworkId, codec};
use tidewater_storage::disk::{Caching, Listed, Objects};
use tidewater_storage::{Error, FORMAT, Identity, Store};

pub use self::archiver::{Archiver, Work};
pub use self::inventory::{Inventory, Lack, named_checkpoints};
pub use self::items::{Item, Items};
use self::pool::Pool;
pub use self::signposts::Signposts;
pub use self::standing::Standing;
use crate::{Description, FileId, FileKind, Pages};

/// How many cuts share a folder, and an object of the table.
pub const GROUP_CUTS: u64 = 1_024;
/// The most doubts, failures or uses to remember. Others are noted by the next reader that meets them.
pub(crate) const MAX_DOUBTS: usize = 1_024;

const CHUNKS: &str = "chunks";
const STATE: &str = "state";
const SEALS: &str = "seals";
const CHECKPOINTS: &str = "checkpoints";
const ENDINGS: &str = "endings";
const HANDOVERS: &str = "handovers";

/// The objects under one prefix.
pub struct Archive {
    objects: Arc<dyn Objects>,
    /// It is empty, or ends with a slash.
    prefix: String,
    secret: [u8; 32],
    /// Chunks that a reader could not read here.
    doubts: Mutex<BTreeSet<FileId>>,
    stored_count: AtomicU64,
    /// The store whose disk it may share.
    neighbour: Option<Store>,
    prefetched: Arc<prefetch::Prefetched>,
    /// Only an auditor's has one.
    pool: Option<Arc<Pool>>,
}

impl Archive {
    /// The name of a validator's own folder. It outlasts wipes and changes of keys. A conversion
    /// fills it while the former release still writes to its own, so it ends in the format.
    pub fn prefix_of(identity: Identity) -> String {
        format!("{}-{:016x}-{FORMAT}", identity.network, identity.owner)
    }

    /// The archive of the validator with this identity and storage secret.
    pub fn new(objects: Arc<dyn Objects>, identity: Identity, secret: [u8; 32]) -> Self {
        Self::under(objects, Self::prefix_of(identity) + "/", secret)
    }

    fn under(objects: Arc<dyn Objects>, prefix: String, secret: [u8; 32]) -> Self {
        let (doubts, stored_count, neighbour, pool) = Default::default();
        let prefetched = prefetch::Prefetched::new(objects.clone());
        Self { objects, prefix, secret, doubts, prefetched, stored_count, neighbour, pool }
    }

    /// Another handle on the same objects.
    pub fn reopened(&self) -> Self {
        self.on(self.objects.clone())
    }

    fn on(&self, objects: Arc<dyn Objects>) -> Self {
        let neighbour = self.neighbour.clone();
        Self { neighbour, ..Self::under(objects, self.prefix.clone(), self.secret) }
    }

    /// The same archive, whose writes leave the reserve of `store` alone, in case they share a disk (W4).
    pub fn beside(self, store: &Store) -> Self {
        Self { neighbour: Some(store.clone()), ..self }
    }

    /// Fails if so many bytes could come out of that reserve. They cannot if either disk has room
    /// for both, so it need not be known whether the two are one.
    fn require_room(&self, size_bytes: u64) -> Result<(), Error> {
        let Some(store) = &self.neighbour else { return Ok(()) };
        let needed_bytes = store.reserved_bytes().saturating_add(size_bytes);
        if store.available_bytes()? >= needed_bytes {
            return Ok(());
        }
        match self.objects.available_bytes().map_err(|error| failed("measure", "", &error))? {
            Some(free_bytes) if free_bytes < needed_bytes => Err(Error::Unavailable(format!(
                "the archive's disk needs {} MiB more of free space",
                (needed_bytes - free_bytes).div_ceil(1 << 20)
            ))),
            _ => Ok(()),
        }
    }

    /// It rises whenever a seal, a checkpoint or another list of items has been stored through this handle.
    pub fn stored_count(&self) -> u64 {
        self.stored_count.load(Ordering::Acquire)
    }

    /// For an auditor: the archives of `network` in `objects`, each with the name of its folder.
    pub fn find(
        objects: &Arc<dyn Objects>,
        network: NetworkId,
    ) -> Result<Vec<(String, Self)>, Error> {
        let under = |prefix| Self::under(objects.clone(), prefix, [0; 32]);
        let names = under(String::new()).list("")?.into_iter().map(|it| it.name);
        let ours = names.filter(|name| name.starts_with(&format!("{network}-")));
        Ok(ours.filter_map(|name| Some((name.strip_suffix('/')?.into(), under(name)))).collect())
    }

    /// Makes every call that is waiting, and every later one, fail at once.
    pub fn close(&self) {
        self.objects.close();
    }

    /// The chunks of the [`GROUP_CUTS`] cuts from `group` times that on, with the sizes that they
    /// have here.
    pub fn list_chunks(&self, group: u64) -> Result<BTreeSet<FileId>, Error> {
        self.list_files(CHUNKS, group)
    }

    fn list_files(&self, kind: &str, group: u64) -> Result<BTreeSet<FileId>, Error> {
        let parse =
            |it: Listed| Some(FileId { size_bytes: it.size_bytes, ..FileId::parse(&it.name)? });
        Ok(self.list(&group_folder(kind, group))?.into_iter().filter_map(parse).collect())
    }

    /// Makes the file at `path` the marked archive's copy too, if both lie on one file system. Says whether it did.
    fn link(&self, id: FileId, path: &Path) -> bool {
        self.pinned().is_ok_and(|it| it.objects.link(&self.locate(&file_name(id)), path).is_ok())
    }

    /// The archived copy of a chunk, or of a file of state.
    pub fn pages(&self, id: FileId, caching: Caching) -> Pages {
        let pool = self.pool.as_ref().filter(|_| id.kind == FileKind::Chunk);
        if let Some(pooled) = pool.and_then(|it| it.pages(id)) {
            return pooled;
        }
        let (objects, name) = (self.objects.clone(), self.locate(&file_name(id)));
        Pages::new(id, move |range| objects.get(&name, range, caching))
    }

    /// The handover that begins `epoch`, not yet verified.
    pub fn handover(&self, epoch: Epoch) -> Result<Option<CertifiedHandover>, Error> {
        let name = handover_name(epoch);
        let first_byte = self.objects.get(&self.locate(&name), 0..1, Caching::Bypassed);
        if first_byte.is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
            return Ok(None);
        }
        match self.items(&name).next().transpose()? {
            Some(Item::Handover(handover)) if handover.statement.epoch == epoch => {
                Ok(Some(*handover))
            }
            _ => Err(Error::damaged(&name, 0)),
        }
    }

    /// The names of the seals, newest first.
    pub fn seals(&self) -> Result<impl Iterator<Item = Result<(CutNumber, String), Error>>, Error> {
        self.newest_first(SEALS)
    }

    /// The names of the checkpoints, newest first.
    pub fn checkpoints(
        &self,
    ) -> Result<impl Iterator<Item = Result<(CutNumber, String), Error>>, Error> {
        self.newest_first(CHECKPOINTS)
    }

    /// The list of the files of one of those. It is not verified.
    pub fn checkpoint(&self, number: CutNumber) -> Result<Description, Error> {
        let name = numbered(CHECKPOINTS, number);
        match self.items(&name).next().transpose()? {
            Some(Item::Record(bytes)) if let Ok(description) = codec::decode(&bytes) => {
                Ok(description)
            }
            _ => Err(Error::damaged(&name, 0)),
        }
    }

    /// The names of the endings, each with the height of its last block. The furthest comes first. It may
    /// lack batches or votes that a later one in the list has.
    pub fn endings(&self) -> Result<Vec<(Height, String)>, Error> {
        let parse = |it: Listed| {
            Some((
                Height(it.name.split('-').nth(1)?.parse().ok()?),
                format!("{ENDINGS}/{}", it.name),
            ))
        };
        Ok(self.list(ENDINGS)?.into_iter().rev().filter_map(parse).collect())
    }

    /// The same without those of a later epoch, whose handover may have been undone.
    pub fn endings_up_to(&self, epoch: Epoch) -> Result<Vec<(Height, String)>, Error> {
        let is_due = |name: &str| Self::epoch_of_ending(name).is_some_and(|it| it <= epoch);
        Ok(self.endings()?.into_iter().filter(|(_, name)| is_due(name)).collect())
    }

    /// The epoch in which the ending of this name was written.
    pub fn epoch_of_ending(name: &str) -> Option<Epoch> {
        name.strip_prefix(ENDINGS)?.strip_prefix('/')?.split('-').next()?.parse().ok().map(Epoch)
    }

    /// The cuts of a full group. Those of the last group are in each seal and ending.
    pub fn cuts(&self, group: u64) -> Result<Vec<Cut>, Error> {
        let name = table_name(group);
        match self.items(&name).next().transpose()? {
            Some(Item::Cuts(cuts)) => Ok(cuts),
            _ => Err(Error::damaged(&name, 0)),
        }
    }

    fn list_tables(&self) -> Result<BTreeSet<u64>, Error> {
        let is_full = |it: &&Listed| it.size_bytes > GROUP_CUTS * Cut::SIZE_BYTES as u64;
        Ok(self
            .list("table")?
            .iter()
            .filter(is_full)
            .filter_map(|it| it.name.parse().ok())
            .collect())
    }

    /// Reads any object but a chunk, past the cache.
    pub fn items(&self, name: &str) -> Items {
        Items::new(self, name)
    }

    fn locate(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    /// Fails unless this is the place that the operator has marked. Says whether its validator has
    /// ever used it.
    pub fn is_used(&self) -> Result<bool, Error> {
        let root = Self::under(self.pinned()?.objects, String::new(), self.secret);
        Ok(!self.list("")?.is_empty() || root.list("")?.iter().any(|it| it.name == self.prefix))
    }

    /// The archive as it is mounted now. It fails unless this is the place that the operator has marked.
    pub fn pinned(&self) -> Result<Self, Error> {
        let objects = self.objects.clone().pin().map_err(|error| failed("rely on", "", &error))?;
        Ok(self.on(objects))
    }

    fn list(&self, folder: &str) -> Result<Vec<Listed>, Error> {
        let (path, mut all) = (self.locate(folder), Vec::<Listed>::new());
        loop {
            let page =
                self.objects.list(path.trim_end_matches('/'), all.last().map_or("", |it| &it.name));
            match page.map_err(|error| failed("list", folder, &error))? {
                page if page.is_empty() => return Ok(all),
                page => all.extend(page),
            }
        }
    }

    fn newest_first(
        &self,
        kind: &'static str,
    ) -> Result<impl Iterator<Item = Result<(CutNumber, String), Error>>, Error> {
        let numbers_in = |folder: &str| -> Result<Vec<u64>, Error> {
            let names = self.list(folder)?.into_iter().rev();
            Ok(names.filter_map(|it| it.name.trim_end_matches('/').parse().ok()).collect())
        };
        let named = move |number| Ok((CutNumber(number), numbered(kind, CutNumber(number))));
        Ok(numbers_in(kind)?.into_iter().flat_map(move |group| {
            match numbers_in(&group_folder(kind, group)) {
                Ok(numbers) => numbers.into_iter().map(named).collect(),
                Err(error) => vec![Err(error)],
            }
        }))
    }

    /// A part of a file, unchecked. One that is not there is [`io::ErrorKind::NotFound`].
    pub(crate) fn read(
        &self,
        id: FileId,
        range: Range<u64>,
        caching: Caching,
    ) -> io::Result<Bytes> {
        self.objects.get(&self.locate(&file_name(id)), range, caching)
    }

    /// The newest of its checkpoints before cut `end` that has not been spoiled. It is not verified.
    fn checkpoint_before(&self, end: CutNumber) -> Result<Option<(CutNumber, Description)>, Error> {
        for listed in self.checkpoints()? {
            let (number, _) = listed?;
            let read = match (number < end).then(|| self.checkpoint(number)) {
                // If it fails again while listings work, it is as good as spoiled.
                Some(Err(Error::Unavailable(_))) => {
                    self.require_an_answer()?;
                    let again = self.checkpoint(number).ok();
                    self.require_an_answer().map(|()| again)?
                }
                read => read.and_then(Result::ok),
            };
            if let Some(description) = read {
                return Ok(Some((number, description)));
            }
        }
        Ok(None)
    }

    /// Whether this is the place that its operator has marked, and not a bare mount point.
    pub fn is_marked(&self) -> bool {
        self.pinned().is_ok()
    }

    /// Says that a reader could not use its copy of a chunk.
    pub fn doubt(&self, id: FileId) {
        self.prefetched.forget(&self.locate(&file_name(id)));
        let mut doubts = self.doubts.lock();
        if doubts.len() < MAX_DOUBTS {
            doubts.insert(id);
        }
    }
}

fn group_folder(kind: &str, group: u64) -> String {
    format!("{kind}/{group:09}")
}

fn file_name(id: FileId) -> String {
    let folder = if id.kind == FileKind::State { STATE } else { CHUNKS };
    format!("{}/{}", group_folder(folder, id.number.0 / GROUP_CUTS), id.name())
}

fn numbered(kind: &str, cut: CutNumber) -> String {
    format!("{}/{:012}", group_folder(kind, cut.0 / GROUP_CUTS), cut.0)
}

fn handover_name(epoch: Epoch) -> String {
    format!("{HANDOVERS}/{:010}", epoch.0)
}

fn table_name(group: u64) -> String {
    format!("table/{group:09}")
}

/// No failure of the archive stops the validator.
fn failed(operation: &str, name: &str, error: &io::Error) -> Error {
    let place =
        if name.is_empty() { "the archive".into() } else { format!("{name} in the archive") };
    Error::Unavailable(format!("cannot {operation} {place}: {error}"))
}
