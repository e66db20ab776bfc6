//! A checkpoint, with any layout and contents: keys, accounts, settings, holds, books, ids, claims and the window.
//!
//! If they load, the ledger is written and loaded again, and must then be written with the same
//! bytes. Audits compare ledgers in that way.

use std::sync::LazyLock;

use tidewater_ledger::{
    ExecutedBatch, ExecutedBlock, Instruction, Layout, Ledger, Malformed, Progress, Writing,
};
use tidewater_protocol::{Position, Transfer, codec};
use tidewater_testkit::START;

use super::orders::{self, NETWORK, genesis_ledger};

/// The layout names each file by its place in the list.
type Checkpoint = (Layout<u32>, Vec<Vec<u8>>);

/// After a block with orders of every kind.
pub(super) static SOUND: LazyLock<Checkpoint> = LazyLock::new(|| {
    let decode = |it: Vec<u8>| codec::decode::<Vec<Transfer>>(&it).expect("it is sound");
    let transfers = orders::examples().into_iter().rev().flat_map(decode);
    let sound = transfers.filter(|it| it.check_fields(&NETWORK.committee).is_ok());
    let batch = NETWORK.batch(0, START, &Vec::from_iter(sound));
    let (mut ledger, instructions) = (genesis_ledger(), Instruction::all_of(&batch));
    let block = NETWORK.block(NETWORK.committee.root(), START, std::slice::from_ref(&batch));
    ledger.begin_block(&block);
    let lines = ledger.apply(&instructions);
    let executed = ExecutedBatch::new(Position(0), instructions.iter().map(|it| it.id), &lines);
    ledger.finish_block(*ExecutedBlock::new(&block, Position(0), vec![executed]).results());
    ledger.finalize();
    write(ledger)
});

fn write(mut ledger: Ledger) -> Checkpoint {
    let (mut writing, mut files) = (Writing::new(&ledger.pin(), None), Vec::new());
    loop {
        match writing.step(&ledger) {
            Progress::Advanced => {}
            Progress::File(bytes) => {
                writing.name_file(files.len() as u32);
                files.push(bytes);
            }
            Progress::Done => return (writing.layout().clone(), files),
        }
    }
}

fn load(layout: &Layout<u32>, files: &[Vec<u8>]) -> Result<Ledger, Malformed> {
    Ledger::load(layout, |&place| files.get(place as usize).ok_or(Malformed))
}

pub fn examples() -> Vec<Vec<u8>> {
    vec![codec::encode(&*SOUND)]
}

pub fn run(input: &[u8]) -> bool {
    let Ok((layout, files)) = codec::decode::<Checkpoint>(input) else { return false };
    // No input has files of that size, so an auditor would refuse it before loading.
    if layout.least_bytes() > 1 << 16 {
        return false;
    }
    let Ok(ledger) = load(&layout, &files) else { return false };
    let first = write(ledger);
    assert!(first.0.least_bytes() <= first.1.concat().len() as u64, "an auditor would refuse it");
    let again = load(&first.0, &first.1).expect("what a ledger writes can be loaded");
    assert!(write(again) == first, "one ledger has two checkpoints");
    true
}
