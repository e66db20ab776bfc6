//! This build must read the messages of every release (`docs/compatibility.md`).

use std::collections::BTreeSet;
use std::fs;

use tidewater_protocol::codec;
use tidewater_validator::Message;

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../samples");
/// A kind is told by two tags, its group's and its own. These have a third: history's requests and replies.
const NESTED: [[u8; 2]; 2] = [[4, 0], [4, 1]];

/// The kind and the bytes of every stored message.
fn samples() -> Vec<(String, Vec<u8>)> {
    let mut samples = Vec::new();
    for release in fs::read_dir(SAMPLES).unwrap().flatten().filter(|it| it.file_name() != "old") {
        let text = fs::read_to_string(release.path().join("messages.txt")).unwrap();
        let lines = text.lines().map(|line| line.split_once(' ').unwrap());
        samples.extend(lines.map(|(kind, hex)| (kind.into(), hex::decode(hex).unwrap())));
    }
    samples
}

/// The tags of every kind that begins with `prefix`. The decoder is asked, so no list can go stale.
fn kinds_after(prefix: &[u8]) -> Vec<Vec<u8>> {
    if prefix.len() >= 2 && !NESTED.iter().any(|it| it == prefix) {
        return vec![prefix.to_vec()];
    }
    let is_known = |tags: &Vec<u8>| {
        !codec::decode::<Message>(tags).is_err_and(|it| it.to_string().contains("variant tag"))
    };
    let longer = (0..=u8::MAX).map(|tag| [prefix, &[tag]].concat());
    longer.filter(is_known).flat_map(|tags| kinds_after(&tags)).collect()
}

#[test]
fn every_stored_message_decodes_as_its_kind_and_encodes_to_the_same_bytes() {
    for (kind, bytes) in samples() {
        let message: Message = codec::decode(&bytes).unwrap_or_else(|it| panic!("{kind}: {it}"));
        assert_eq!((message.kind(), codec::encode(&message)), (kind.as_str(), bytes));
    }
}

#[test]
fn every_kind_of_message_has_a_sample() {
    let (samples, kinds) = (samples(), kinds_after(&[]));
    let kind_of = |bytes: &[u8]| kinds.iter().find(|tags| bytes.starts_with(tags)).unwrap();
    let sampled: BTreeSet<_> = samples.iter().map(|(_, bytes)| kind_of(bytes)).collect();
    let lacking: Vec<_> = kinds.iter().filter(|tags| !sampled.contains(tags)).collect();
    assert!(lacking.is_empty(), "add the kinds with these tags to the samples: {lacking:?}");
}
