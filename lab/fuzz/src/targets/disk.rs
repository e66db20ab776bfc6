//! A validator's data folder, damaged at will and then started from.
//!
//! An input is a list of corruptions. The start may be refused only if the folder's identity is
//! gone. After it, every entry of the log reads as it was written, or not at all.

use std::sync::LazyLock;

use borsh::BorshDeserialize;
use tidewater_lab_disk::{Image, MemoryDisk};
use tidewater_protocol::{Position, ValidatorIndex};
use tidewater_replica::{Error, ProvenTransfer, Reader};
use tidewater_storage::Disk;
use tidewater_testkit::START;

use crate::cluster::{Cluster, LOG_LENGTH, open_replica, start_validator};

const OWNER: ValidatorIndex = ValidatorIndex(1);
const MOST_INJURIES: usize = 32;

/// The folder at the end of the story, and its log.
static SOUND: LazyLock<(Image, Vec<ProvenTransfer>)> = LazyLock::new(|| {
    let cluster = Cluster::run(&mut |_, _| None);
    let member = &cluster.members[OWNER.as_usize()];
    member.store.sync().expect("the disk is sound");
    let log = member
        .replica
        .reader
        .log(Position(0), usize::MAX, Reader::proven)
        .expect("the log is whole");
    assert_eq!(log.len() as u64, LOG_LENGTH.0);
    (member.disk.image(), log)
});

#[derive(BorshDeserialize)]
struct Injury {
    file: u8,
    kind: u8,
    offset: u16,
    amount: u8,
}

impl Injury {
    fn inflict(&self, disk: &MemoryDisk) -> std::io::Result<()> {
        let names = disk.list()?;
        let name = |number: u8| &names[usize::from(number) % names.len()];
        match self.kind % 8 {
            0 if names.len() > 1 => disk.remove(name(self.file)),
            1 => disk.rename(name(self.file), name(self.amount)),
            _ => disk.tamper(name(self.file), |bytes| self.change(bytes)),
        }
    }

    fn change(&self, bytes: &mut Vec<u8>) {
        let start = usize::from(self.offset) % (bytes.len() + 1);
        let range = start..bytes.len().min(start + 4 * usize::from(self.amount));
        match self.kind % 8 {
            2 => bytes.truncate(start),
            3 => bytes[range].fill(0),
            4 => bytes.extend_from_within(range),
            5 => drop(bytes.drain(range)),
            _ => bytes[start..].iter_mut().take(1).for_each(|byte| *byte ^= self.amount),
        }
    }
}

pub fn examples() -> Vec<Vec<u8>> {
    (0..64_u8)
        .map(|step| (0..15).map(|place| step.wrapping_mul(37 + place) ^ place).collect())
        .collect()
}

pub fn run(mut input: &[u8]) -> bool {
    let (image, log) = &*SOUND;
    let disk = MemoryDisk::new(0);
    disk.restore(image);
    let injuries = std::iter::from_fn(|| Injury::deserialize(&mut input).ok());
    injuries.take(MOST_INJURIES).for_each(|injury| injury.inflict(&disk).expect("the file exists"));

    let mut replica = match open_replica(&disk, OWNER) {
        Err(Error::NoIdentity) => return false,
        outcome => outcome.expect("damage does not keep a validator from starting").1,
    };
    start_validator(&replica, OWNER, START);
    for block in replica.restored.blocks() {
        replica.executor.execute(block.clone()).expect("damage is not fatal");
    }
    replica.cutter.finish_due_cuts().expect("damage is not fatal");
    while replica.keeper.step().expect("damage is not fatal") {}
    for written in log {
        let entry = replica.reader.entry(written.receipt.entry().position);
        assert!(entry.is_err() || entry.as_ref() == Ok(written), "an entry reads back changed");
    }
    true
}
