//! A full disk refuses work, and neither stops reads nor loses anything.

use tidewater_protocol::Height;
use tidewater_validator::{Execution, VotingRecord, Write};

use crate::history::{BLOCKS, History};
use crate::rig::Rig;

#[test]
fn a_nearly_full_disk_refuses_batches_and_still_takes_commits() {
    let history = History::new();
    let mut rig = Rig::at(&history, 1);
    rig.disk.set_capacity(Some(rig.disk.used_bytes() + (200 << 10)));

    let block = history.block(Height(2));
    let batch = history.batches_of(&block).remove(0);
    let writes = vec![Write::Batch(batch), Write::Commit(history.network.commit(&[block]))];
    let answers = rig.replica.writer.write(writes).unwrap();
    let answers = answers.iter().map(|it| (it.synced, it.batches.len(), it.commits.len()));
    assert_eq!(Vec::from_iter(answers), [(false, 1, 0), (true, 0, 1)]);
}

#[test]
fn without_any_room_reads_go_on_votes_wait_and_execution_stops_at_the_second_cut() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, BLOCKS), Rig::at(&history, 20));
    (21..=60).for_each(|height| assert!(rig.store_block(Height(height))));
    rig.disk.set_capacity(Some(rig.disk.used_bytes()));

    assert!(!rig.store_block(Height(61)));
    let record = VotingRecord {
        sequence: 7,
        keep_until: Height(99),
        body: vec![1; 100],
        ..VotingRecord::default()
    };
    assert_eq!(rig.replica.votes.persist(vec![record]).unwrap(), None);
    assert!(rig.replica.votes.is_waiting());
    let second_cut = peer.cuts()[rig.cuts().len() + 1].last_height;
    for height in (21..second_cut.0).map(Height) {
        rig.execute_and_certify(height);
        rig.keep();
    }
    assert!(matches!(rig.execute(second_cut), Some(Execution::Blocked { .. })));
    let length = rig.reader().head().next_position().0 as usize;
    assert_eq!(rig.whole_log(), peer.whole_log()[..length]);

    rig.disk.set_capacity(None);
    assert_eq!(rig.replica.votes.persist(Vec::new()).unwrap(), Some(7));
    rig.keep();
    rig.run_to(BLOCKS);
    assert!(rig.answers_like(&peer));
    rig.assert_has_cuts_of(&peer);
}
