//! Pins the bytes on disk. If this fails, raise the format version and update `README.md`.

use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::Height;
use tidewater_storage::{Disk, VotingEntry};

use crate::fixtures::*;

/// Each file's name, and then its bytes in lines of 32. Lines of zeros are left out.
fn dump(disk: &MemoryDisk) -> String {
    let mut text = String::new();
    for name in disk.list().unwrap() {
        let file = disk.open(&name).unwrap();
        let mut bytes = vec![0; file.size_bytes().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        text += &format!("{name}, {} bytes\n", bytes.len());
        for (index, line) in bytes.chunks(32).enumerate() {
            if line.iter().any(|&byte| byte != 0) {
                text += &format!("  {:4} {}\n", index * 32, hex::encode(line));
            }
        }
    }
    text
}

#[test]
fn the_files_are_as_the_document_shows_them() {
    let disk = MemoryDisk::new(0).with_alignment(128);
    let store = open(&disk);
    store.put_blocks(&[block(5, 0, 0)]).unwrap();
    store.save_checkpoint(Height(5), b"wallets").unwrap();
    let (mut votes, _) = open(&disk).open_voting_log().unwrap();
    votes
        .append(vec![VotingEntry {
            epoch: Default::default(),
            keep_until: Height(6),
            body: b"voted".to_vec(),
        }])
        .unwrap();

    let dump = dump(&disk);
    assert!(include_str!("../../README.md").contains(&dump), "they are now:\n{dump}");
}
