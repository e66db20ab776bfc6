//! Losses that no validator can prevent, and what it then says. `docs/spec/promises.md` has the proofs.

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::CutNumber;

use crate::archives::harm;
use crate::history::{BLOCKS, History};
use crate::joining::checkpoint_of;
use crate::rig::Rig;

fn scrub(rig: &Rig) {
    let mut scrubber = rig.replica.keeper.scrubber(1);
    (0..100).for_each(|second| _ = scrubber.step(Duration::from_secs(second)).unwrap());
}

#[test]
fn w15_a_copy_that_has_rotted_is_whole_only_as_of_a_time_before_that() {
    let history = History::new();
    let mut rig = Rig::archiving(&history, Arc::default());
    assert_eq!(rig.reader().read_since(), None);
    rig.run_sealed_to(BLOCKS / 2);
    assert!(rig.stays());
    assert_eq!(rig.reader().read_since(), Some(rig.cuts()[0].last_timestamp));
    scrub(&rig);
    let last_read = rig.reader().head().timestamp;

    rig.run_sealed_to(BLOCKS);
    harm(&rig, &rig.chunk_name(3), false);
    rig.tend();
    assert!(rig.is_whole() && last_read < rig.reader().head().timestamp);
    assert_eq!(rig.reader().read_since(), Some(last_read));
    scrub(&rig);
    assert!(!rig.is_whole(), "the date moves on only by reading it");
    assert_eq!(
        rig.reader().read_since(),
        Some(last_read),
        "no review has read the write log since"
    );
}

#[test]
fn w21_history_whose_last_copy_is_wiped_is_called_lost_once_every_member_has_been_asked() {
    let history = History::new();
    let (last, mut rig) = (Rig::aged(&history), Rig::archiving(&history, Arc::default()));
    rig.fetch(checkpoint_of(&last).1, &last);
    let mut rig = rig.after_power_loss(0);
    let seek = |rig: &mut Rig, hears_all, seconds| {
        rig.replica.keeper.set_hears_all_members(hears_all);
        (0..seconds).for_each(|_| rig.tend());
        assert!(rig.reader().is_refilling() && !rig.is_whole());
        rig.reader().lost_cuts()
    };
    assert_eq!(seek(&mut rig, false, 60), [], "a member that is away may have them");
    assert_eq!(seek(&mut rig, true, 15), []);
    let lost = seek(&mut rig, true, 120);
    assert_eq!(lost, Vec::from_iter((0..rig.cuts().len() as u64).map(CutNumber)));
    assert!(rig.reader().batch(history.blocks[0].batches()[0].digest()).is_none());

    rig.mend(&last);
    assert_eq!(rig.reader().lost_cuts(), []);
}

#[test]
fn w21_a_chunk_that_waits_its_turn_behind_a_slow_peer_is_not_called_lost() {
    let history = History::new();
    let (peer, mut rig) = (Rig::aged(&history), Rig::archiving(&history, Arc::default()));
    rig.fetch(checkpoint_of(&peer).1, &peer);
    let mut rig = rig.after_power_loss(0);
    rig.replica.keeper.set_hears_all_members(true);
    let chunks = rig.reader().history().clone();
    let is_refilled = (0..600).any(|second| {
        rig.tend();
        let wanted = chunks.peers().take_wanted(Duration::ZERO);
        wanted.into_iter().take((second % 3 == 0).into()).for_each(|it| chunks.peers().want(it));
        rig.supply_parts(&[&peer]);
        assert_eq!(rig.reader().lost_cuts(), []);
        !rig.reader().is_refilling() && second > 30
    });
    assert!(is_refilled);
}
