//! What an archive holds beside chunks, as whoever can write to it could forge it.
//!
//! The input is given its right hash, so that the parser sees all of it. An item has one encoding,
//! and none passes for the validator's own. It is also read as a file's name, and as each of the
//! records that describe a checkpoint.

use std::sync::Arc;

use tidewater_history::{
    Archive, Checkpoint, Description, FileKind, Item, Manifest, PageWriter, Root,
};
use tidewater_lab_disk::MemoryObjects;
use tidewater_ledger::Layout;
use tidewater_protocol::{CutNumber, Digest, Epoch, Height, codec};
use tidewater_storage::Identity;
use tidewater_storage::disk::Objects;
use tidewater_testkit::START;

use super::checkpoint::SOUND;
use super::proofs::{NETWORK, seal, settled};

const NAME: &str = "seals/000000000/000000000000";

pub fn examples() -> Vec<Vec<u8>> {
    let ((transfer, receipt), committee) = (settled(), &NETWORK.committee);
    let batch = NETWORK.batch(0, START, &[transfer]);
    let block = NETWORK.block(committee.root(), START, std::slice::from_ref(&batch));
    let commit = NETWORK.commit(&[block]).into_inner();
    let (file, _) = PageWriter::default().finish(FileKind::Chunk, CutNumber(7));
    let manifest = Manifest { head: receipt.results.statement.results, files: vec![file] };
    let description = Description { manifest, anchor: Some(commit.clone()) };
    let items = [
        Item::Handover(NETWORK.hand_over(committee, 1, &[1], |_| {}).into()),
        Item::Seal(seal()),
        Item::Cuts(Vec::new()),
        Item::Blocks(commit.blocks, Some(commit.proof)),
        Item::Batch(batch),
        Item::Results(receipt.results.signed().expect("it is fresh")),
        Item::Votes(vec![(Epoch(0), Height(1), vec![7; 9])]),
    ];
    let checkpoint = Checkpoint { description, own_past: None };
    let others = [file.name().into_bytes(), codec::encode(&checkpoint), codec::encode(&SOUND.0)];
    items.into_iter().map(|item| codec::encode(&Some(item))).chain(others).collect()
}

fn archive_with(name: &str, object: Vec<u8>) -> Archive {
    let identity = Identity { network: NETWORK.committee.network(), owner: 0 };
    let (objects, prefix) = (Arc::new(MemoryObjects::default()), Archive::prefix_of(identity));
    let pieces = &mut std::iter::once(Ok(object.into()));
    objects.put(&format!("{prefix}/{name}"), pieces).expect("it is in memory");
    Archive::new(objects, identity, [1; 32])
}

fn read_as_name(input: &[u8]) -> bool {
    let name = format!("chunks/000000000/{}", String::from_utf8_lossy(input));
    !archive_with(&name, vec![0]).list_chunks(0).expect("it is in memory").is_empty()
}

fn read_as_item(input: &[u8]) -> bool {
    let hash =
        Digest::of("archived item", &(Digest::of("archived object", &NAME), Digest::blake3(input)));
    let object = [&codec::encode(&(input.len() as u32, hash, hash)), input].concat();
    let mut items = archive_with(NAME, object).items(NAME);
    let Some(Ok(item)) = items.next() else { return false };
    assert_eq!(codec::encode(&Some(item)), input, "an item has one encoding");
    assert!(!items.is_own(), "a forgery passes for the validator's own");
    assert!(matches!(items.next(), Some(Err(_))), "an object without an end passes for whole");
    true
}

pub fn run(input: &[u8]) -> bool {
    let checkpoint =
        codec::decode(input).map(|it: Checkpoint| it.description.is_anchored(&NETWORK.committee));
    read_as_item(input)
        | checkpoint.is_ok()
        | codec::decode::<Root>(input).is_ok()
        | codec::decode::<Layout<u32>>(input).is_ok()
        | read_as_name(input)
}
