//! A start on a log of which much is unexecuted (C2).

use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::Height;
use tidewater_storage::Options;
use tidewater_validator::{Restored, Write};

use crate::history::{BLOCKS, History};
use crate::rig::Rig;

/// All batches are stored, and the commits of these blocks.
fn restored(history: &History, heights: impl Iterator<Item = u64>) -> Restored {
    let options = Options { restored_weight: 20, ..Options::tiny() };
    let mut rig = Rig::open_with(history, MemoryDisk::new(0), options);
    assert!(rig.write(history.batches.values().cloned().map(Write::Batch)));
    heights.for_each(|height| assert!(rig.store_block(Height(height))));
    rig.after_power_loss(0).replica.restored.clone()
}

/// A batch of a block in between would look uncommitted, and be released.
#[test]
fn c2_a_start_loads_the_oldest_and_the_newest_blocks_and_names_no_batch_from_between() {
    let history = History::new();
    let restored = restored(&history, 1..BLOCKS - 1);
    let newest = restored.newest.as_ref().unwrap();
    let heights = newest.blocks.iter().map(|it| it.height().0);
    assert!(heights.eq(BLOCKS - 63..BLOCKS - 1) && restored.blocks().count() < 10);
    let uncommitted = history.block(Height(BLOCKS - 1));
    let named = restored.blocks().chain([&uncommitted]).flat_map(|it| it.batches());
    let mut expected = Vec::from_iter(named.map(|it| it.digest()));
    let mut found = Vec::from_iter(restored.unexecuted_batches.iter().map(|it| it.digest()));
    expected.sort();
    found.sort();
    assert_eq!(found, expected);
}

#[test]
fn c2_a_start_does_not_skip_a_gap_in_the_log() {
    let history = History::new();
    for gap in [30, 100] {
        let restored = restored(&history, (1..=BLOCKS).filter(|&it| it != gap));
        assert!(restored.newest.is_none() && restored.is_partial);
    }
}
