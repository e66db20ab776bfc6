//! With coded history, the archive must stay able to rebuild, and must leave room for payments (A6, W4, W18).

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_history::{Archive, Archiver, FileId, pieces};
use tidewater_lab_disk::{MemoryDisk, MemoryObjects};
use tidewater_replica::Replica;
use tidewater_storage::disk::{Caching, Listed, Objects, Pieces};
use tidewater_storage::{Disk, Identity};

use crate::archives::{harm, rebuild, rebuilds, stops};
use crate::coding::{CODED, Member, declarations, history};
use crate::history::BLOCKS;

#[test]
fn a6_whichever_object_is_lost_a_coded_member_gets_whole_with_an_archive_that_rebuilds() {
    let history = history();
    let peer = Member::coded(&history, 1);
    let (archive, sealed) = (peer.rig.archive(), peer.rig.store.newest_seal().unwrap());
    let (number, list) = archive.checkpoints().unwrap().next().unwrap().unwrap();
    let files = archive.checkpoint(number).unwrap().manifest.files;
    let others = [list, "/checkpoints/".into(), "/seals/".into(), "/state/".into()];
    for (index, name) in files.iter().map(FileId::name).chain(others).enumerate() {
        let mut member = Member::coded(&history, 0);
        harm(&member.rig, &name, index % 2 == 0);
        member.rig.stays();
        member.work(30, Some(&peer));
        assert!(member.rig.is_whole(), "{name}");
        assert!(
            rebuild(&member.rig).reader().head().height >= sealed.statement.seal.height,
            "{name}"
        );
    }
}

#[test]
fn a6_a_stop_replaces_a_base_that_no_review_has_found_broken() {
    let history = history();
    for (name, is_lost) in [("/state/", true), ("/state/", false), ("/checkpoints/", true)] {
        let member = Member::coded(&history, 0);
        harm(&member.rig, name, is_lost);
        assert!(stops(&member.rig) && rebuilds(&member.rig), "{name}");
    }
}

#[test]
fn w18_no_copy_goes_while_the_archive_could_not_rebuild() {
    let history = history();
    let model = Member::coded(&history, 0);
    let mut member = Member::about_to_drop(&history, &model);
    let archiver = member.rig.archiver.take();
    harm(&member.rig, "/seals/", false);
    member.work(30, None);
    assert!(member.dropped().is_empty() && !member.rig.is_whole());
    member.rig.archiver = archiver;
    member.work(30, None);
    assert!(member.dropped().len() as u64 == CODED && member.rig.is_whole());
}

#[test]
fn w18_no_copy_goes_for_sound_pieces_of_other_bytes() {
    let history = history();
    let model = Member::coded(&history, 0);
    let chunk = FileId::chunk(&model.rig.cuts()[3]);
    let others = pieces::code(chunk, &vec![7; chunk.size_bytes as usize]);
    let mut member = Member::about_to_drop(&history, &model);
    let (archive, own) = (member.rig.archive(), member.rig.reader().duty().pieces);
    let root = archive.check_piece(chunk, own.iter().next().unwrap()).unwrap();
    for piece in own.iter() {
        let other = &others[usize::from(piece)];
        member.objects().tamper(&pieces::name(chunk, piece), |it| it.clone_from(other));
        assert_ne!(archive.check_piece(chunk, piece).unwrap(), root);
    }
    member.work(30, None);
    assert_eq!(member.dropped(), Vec::from_iter(0..CODED));
    assert!(own.iter().all(|piece| archive.check_piece(chunk, piece).unwrap() == root));
}

/// An archive on the data folder's disk.
struct Beside(Arc<MemoryObjects>, MemoryDisk);

impl Objects for Beside {
    fn put(&self, name: &str, source: Pieces) -> io::Result<()> {
        self.0.put(name, source)?;
        let left_bytes =
            self.1.available_bytes()?.saturating_sub(self.0.objects.lock()[name].len() as u64);
        self.1.set_capacity(self.1.used_bytes().checked_add(left_bytes));
        Ok(())
    }

    fn get(&self, name: &str, range: Range<u64>, caching: Caching) -> io::Result<Bytes> {
        self.0.get(name, range, caching)
    }

    fn list(&self, folder: &str, after: &str) -> io::Result<Vec<Listed>> {
        self.0.list(folder, after)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn available_bytes(&self) -> io::Result<Option<u64>> {
        self.1.available_bytes().map(Some)
    }

    fn pin(self: Arc<Self>) -> io::Result<Arc<dyn Objects>> {
        Ok(self)
    }

    fn close(&self) {}
}

#[test]
fn w4_an_archive_on_the_data_disk_leaves_its_reserve_and_begins_no_step_that_does_not_fit() {
    // The first cut is coded, and the next step has several.
    let mut history = history();
    history.blocks.truncate(BLOCKS as usize - 2);
    let (network, parent) = (&history.network, history.blocks.last().unwrap());
    let now = parent.timestamp() + Duration::from_secs(1);
    let batch = declarations(network, 1, now);
    let agreed = network.block(parent.reference(), now, std::slice::from_ref(&batch));
    let last = network.block(agreed.reference(), now + Duration::from_secs(10), &[]);
    history.blocks.extend([agreed, last]);
    history.batches.insert(batch.digest(), batch);

    let mut rig = Member::new(&history, 0, 1).rig;
    let store = rig.store.clone();
    let identity = Identity { network: network.committee.network(), owner: 0 };
    let objects = Arc::new(Beside(rig.objects(), rig.disk.clone()));
    let archive = Arc::new(Archive::new(objects, identity, [0; 32]).beside(&store));
    let chunks = tidewater_history::History::beside(&store, Some(archive.clone()));
    let (founders, opening) = (network.committee.clone(), &network.opening_balances);
    rig.replica = Replica::open(store.clone(), chunks.clone(), founders, opening).unwrap();
    (rig.repairer, rig.archiver) = (rig.replica.keeper.repairer(), None);
    rig.run_to(BLOCKS);
    let mut member = Member::of(rig, 0);
    let (disk, before) = (member.rig.disk.clone(), member.objects().objects.lock().len());
    let leave = |bytes| disk.set_capacity(Some(disk.used_bytes() + store.reserved_bytes() + bytes));

    leave(100);
    let stop = Archiver::for_a_stop(archive, chunks, store.clone());
    (0..99).for_each(|second| _ = stop.step(Duration::from_secs(second)));
    assert!(stop.is_behind() && !store.is_full());

    // The pieces of the first chunk would fit.
    leave(store.options().reserve_bytes + 150_000);
    (0..99).for_each(|second| _ = member.coder.step(Duration::from_secs(second)));
    assert!(member.objects().objects.lock().len() == before && !store.is_full());

    disk.set_capacity(None);
    member.work(5, None);
    assert!(member.declared() > Some(0));
}

/// No system can mend that: nineteen pieces hold 95% of the chunk.
#[test]
fn w21_a_chunk_with_nineteen_pieces_is_called_lost_until_there_are_twenty() {
    let history = history();
    let mut member = Member::coded(&history, 0).after_power_loss();
    let chunk = FileId::chunk(&member.rig.cuts()[0]);
    let own = member.rig.reader().duty().pieces;
    let sound = member.objects().objects.lock().clone();
    own.iter().skip(19).for_each(|piece| harm(&member.rig, &pieces::name(chunk, piece), true));
    member.rig.replica.keeper.set_hears_all_members(true);
    member.work(60, None);
    assert!(!member.rig.is_whole());
    assert_eq!(member.rig.reader().lost_cuts(), [chunk.number]);

    let twentieth = pieces::name(chunk, own.iter().nth(19).unwrap());
    member
        .objects()
        .objects
        .lock()
        .extend(sound.into_iter().filter(|it| it.0.contains(&twentieth)));
    member.work(60, None);
    assert!(member.rig.is_whole() && member.rig.reader().lost_cuts().is_empty());
}

#[test]
fn a1_a_stop_archives_a_local_copy_that_has_yet_to_be_dropped() {
    let history = history();
    let member = Member::coded(&history, 0);
    let (whole, chunk) = (Member::new(&history, 0, 1).rig, FileId::chunk(&member.rig.cuts()[0]));
    let copy = whole.archive().pages(chunk, Caching::Bypassed);
    member.rig.reader().history().shelf().copy_from(&copy).unwrap();
    harm(&member.rig, "/pieces/", true);
    assert!(stops(&member.rig) && member.rig.archive().gives_back(chunk).unwrap());
}

#[test]
fn a6_a_damaged_copy_that_has_become_spare_holds_up_no_seal() {
    let history = history();
    let mut member = Member::coded(&history, 0);
    let (whole, chunk) = (Member::new(&history, 0, 1).rig, FileId::chunk(&member.rig.cuts()[0]));
    let chunks = member.rig.reader().history().clone();
    chunks.shelf().copy_from(&whole.archive().pages(chunk, Caching::Bypassed)).unwrap();
    member.rig.disk.tamper(&chunk.name(), |bytes| bytes[9] ^= 1).unwrap();
    // The archiver plans to copy it just before it is coded.
    chunks.set_duty(member.rig.reader().duty(), 0);
    member.objects().faults.lock().is_unreachable = true;
    let archiver = Archiver::new(member.rig.archive().into(), chunks, member.rig.store.clone(), 0);
    member.rig.archiver.insert(archiver).step(member.rig.now).unwrap_err();
    member.objects().faults.lock().is_unreachable = false;
    let (_, newest) = member.rig.archive().seals().unwrap().next().unwrap().unwrap();
    harm(&member.rig, &newest, true);
    member.rig.stays();
    member.work(60, None);
    assert!(member.rig.is_whole());
}
