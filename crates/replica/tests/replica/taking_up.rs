//! Rebuilding from an archive that somebody else can write to.

use std::sync::Arc;

use tidewater_history::{Archive, Archiver, Caching, Item};
use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::{CertifiedHandover, Digest, Height, ValidatorIndex, codec};
use tidewater_replica::take_up;
use tidewater_storage::disk::Objects;
use tidewater_storage::{Disk, Identity, Options, Store};
use tidewater_validator::{Description, Loaded, Read};

use crate::history::{BLOCKS, History};
use crate::joining::checkpoint_of;
use crate::rig::Rig;

fn identity(rig: &Rig) -> Identity {
    Identity { network: rig.history.network.committee.network(), owner: 0 }
}

fn archive(rig: &Rig, secret: u8) -> Arc<Archive> {
    Arc::new(Archive::new(rig.objects(), identity(rig), [secret; 32]))
}

pub fn stop(rig: &Rig) {
    let (chunks, store) = (rig.reader().history().clone(), rig.store.clone());
    let archiver = Archiver::for_a_stop(archive(rig, 0), chunks, store);
    while archiver.is_behind() {
        archiver.step(rig.now).unwrap();
    }
}

/// Another member's folder, and the end of its last cut.
pub fn rebuilt(rig: &Rig, trusted: Option<&CertifiedHandover>) -> (Store, Height) {
    let store = Store::open(Arc::new(MemoryDisk::new(0)), identity(rig), Options::tiny()).unwrap();
    trusted.iter().for_each(|handover| store.put_handover(handover).unwrap());
    let chunks = tidewater_history::History::beside(&store, None);
    take_up(&store, chunks.table(), &archive(rig, 1), rig.history.network.committee.clone(), None)
        .unwrap();
    (store, chunks.table().newest().map_or(Height(0), |cut| cut.last_height))
}

/// Writes an object with the right hashes, which takes no secret.
fn forge(rig: &Rig, name: &str, items: impl Iterator<Item = Item>) {
    let (mut hash, mut forged) = (Digest::of("archived object", &name), Vec::new());
    for body in items.map(Some).chain([None]).map(|it| codec::encode(&it)) {
        hash = Digest::of("archived item", &(hash, Digest::blake3(&body)));
        forged.extend([codec::encode(&(body.len() as u32, hash, hash)), body].concat());
    }
    let name = format!("{}/{name}", Archive::prefix_of(identity(rig)));
    rig.objects().put(&name, &mut [Ok(forged.into())].into_iter()).unwrap();
}

pub fn archive_files(rig: &Rig, description: &Description) {
    for &file in &description.manifest.files {
        let name = format!("{}/state/000000000/{}", Archive::prefix_of(identity(rig)), file.name());
        let pages = rig.reader().history().shelf().pages(file, Caching::Allowed);
        rig.objects().put(&name, &mut pages.parts().map(|it| Ok(it.unwrap()))).unwrap();
    }
}

#[test]
fn a3_no_batch_is_taken_for_a_block_without_a_proof() {
    let history = History::new();
    let rig = Rig::aged(&history);
    stop(&rig);
    let (network, last) = (&history.network, history.block(Height(BLOCKS)));
    let batch = network.batch(0, last.timestamp(), &history.late[..1]);
    let block = network.block(last.reference(), last.timestamp(), std::slice::from_ref(&batch));
    let (_, name) = &archive(&rig, 0).endings().unwrap()[0];
    let added = [Item::Blocks(vec![block], None), Item::Batch(batch.clone())];
    forge(&rig, name, archive(&rig, 0).items(name).map(Result::unwrap).chain(added));
    let (store, _) = rebuilt(&rig, None);
    assert_eq!(store.last_commit().unwrap().unwrap().tip(), last.reference());
    assert!(!store.has_batch(batch.digest()).unwrap());
}

#[test]
fn a3_no_checkpoint_is_taken_with_the_commit_of_another_block() {
    let history = History::new();
    let rig = Rig::aged(&history);
    let (height, mut description) = checkpoint_of(&rig);
    let cut = rig.reader().history().table().by_height(height).unwrap().unwrap();
    archive_files(&rig, &description);
    for first in [height, height - 1] {
        description.anchor = Some(history.network.commit(&[history.block(first)]).into_inner());
        let name = format!("checkpoints/000000000/{:012}", cut.number.0);
        forge(&rig, &name, [Item::Record(codec::encode(&description))].into_iter());
        let taken = rebuilt(&rig, None).0.checkpoints().unwrap();
        assert_eq!(taken.contains(&height), first == height);
    }
}

/// A drop keeps only what is proven (S12), and a chunk has no proofs.
#[test]
fn a3_an_older_endings_proofs_are_taken_for_the_blocks_of_an_unsealed_chunk() {
    let history = History::new();
    let mut rig = Rig::archiving(&history, Arc::default());
    rig.run_to(2);
    stop(&rig);
    let older = rig.objects().objects.lock().clone();
    rig.run_sealed_to(crate::archives::HEIGHT);
    stop(&rig);
    rig.objects().objects.lock().retain(|name, _| !name.contains("/seals/"));
    rig.objects().objects.lock().extend(older);
    assert!(rebuilt(&rig, None).0.commit_proof(Height(2)).unwrap().is_some());
}

/// After a crash of all, too few may have its checkpoint for the others to join from.
#[test]
fn a3_blocks_that_are_only_in_chunks_are_served_under_the_first_proof_in_the_log() {
    let history = History::new();
    let rig = Rig::aged(&history).after_power_loss(0);
    assert!(!rig.store.holds_block(Height(1)));
    let read = Read::Chain { peer: ValidatorIndex(1), from: Height(1), budget_bytes: 0 };
    let Loaded::Chain { mut commits, .. } = rig.reader().read(read) else { panic!() };
    let commit = commits.pop().unwrap().verify(&history.network.committee).unwrap();
    assert_eq!(commit.blocks[0], history.block(Height(1)));
}

/// Its chunks are so large that its archive keeps checkpoints. No replay could begin at genesis.
fn with_archived_checkpoints(history: &History) -> Rig<'_> {
    let mut rig = Rig::archiving(history, Arc::default());
    rig.run_sealed_to(history.blocks.len() as u64);
    rig.objects().objects.lock().retain(|name, _| !name.contains(&rig.chunk_name(0)));
    rig
}

#[test]
fn a3_a_rebuild_takes_the_newest_archived_checkpoint_that_is_not_spoiled() {
    let history = History::sparse(18);
    let rig = with_archived_checkpoints(&history);
    let taken = || rebuilt(&rig, None).0.checkpoints().unwrap();
    let [newest] = taken()[..] else { panic!("it takes one") };
    let cut = rig.reader().history().table().by_height(newest).unwrap().unwrap();
    rig.objects().tamper(&format!("state-{:012}", cut.number.0), |bytes| bytes[9] ^= 1);
    assert!(matches!(taken()[..], [older] if older < newest));
}

#[test]
fn w10_a_start_without_any_state_goes_on_from_its_archives_checkpoint() {
    let history = History::sparse(18);
    let rig = with_archived_checkpoints(&history);
    let (cuts, files) = (rig.cuts(), [rig.files("state-"), rig.files("checkpoint-")].concat());
    files.iter().for_each(|name| rig.disk.remove(name).unwrap());
    rig.disk.sync_names().unwrap();
    let mut rig = rig.after_power_loss(0);
    assert!(rig.reader().head().height > cuts[0].last_height);
    rig.run_to(18);
    assert_eq!(rig.cuts(), cuts);
}
