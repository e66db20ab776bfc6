//! Losses that no validator can prevent. Their notes in `journal/bugs` say why.

use std::sync::Arc;

use tidewater_testkit::expect_failure;

use crate::archives::harm;
use crate::history::History;
use crate::joining::checkpoint_of;
use crate::rig::Rig;

#[test]
fn whole_ends_at_the_moment_that_a_copy_rots() {
    let history = History::new();
    let mut rig = Rig::aged(&history);
    harm(&rig, &rig.chunk_name(3), false);
    rig.tend();
    let was_whole = rig.is_whole();
    assert!(!rig.stays(), "the next review finds it");
    expect_failure("known-4", "it was called whole", || assert!(!was_whole, "it was called whole"));
}

#[test]
fn history_outlives_a_wipe_of_the_last_whole_member_and_its_archive() {
    let history = History::new();
    let (last, mut rig) = (Rig::aged(&history), Rig::archiving(&history, Arc::default()));
    rig.fetch(checkpoint_of(&last).1, &last);
    drop(last);
    let mut rig = rig.after_power_loss(0);
    (0..60).for_each(|_| rig.tend());
    assert!(rig.reader().is_refilling() && !rig.is_whole(), "it has warned its operator");
    let first = history.blocks[0].batches()[0].digest();
    expect_failure("known-5", "a batch is lost", || {
        assert!(rig.reader().batch(first).is_some(), "a batch is lost");
    });
}
