//! Starting again after a power loss.

use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::{Committee, Height};
use tidewater_replica::{Error, Ledger, Opening, Replica};
use tidewater_validator::{HistoryRequest, Loaded, Read, VotingRecord, Write};

use crate::history::{BLOCKS, History};
use crate::rig::{Rig, open_replica};

#[test]
fn a_power_loss_at_any_height_costs_a_short_replay_and_changes_no_answer() {
    let history = History::new();
    let peer = Rig::at(&history, BLOCKS);
    for height in (1..BLOCKS).step_by(9) {
        let mut rig = Rig::at(&history, height).after_power_loss(height);
        let restored = rig.replica.restored.clone();
        assert!(height - restored.executed_height.0 <= 7, "the last checkpoint is used");

        let blocks: Vec<_> = restored.blocks().cloned().collect();
        assert_eq!(blocks, history.blocks[blocks[0].height().0 as usize - 1..height as usize]);
        let lifetime = history.network.committee.parameters().max_batch_lifetime();
        let reaches_back = blocks[0].timestamp() + lifetime < restored.executed_timestamp;
        assert!(blocks[0].height() == Height(1) || reaches_back);

        let unexecuted = blocks.iter().filter(|block| block.height() > restored.executed_height);
        let batch_count: usize = unexecuted.clone().map(|block| block.batches().len()).sum();
        assert_eq!(restored.unexecuted_batches.len(), batch_count);
        for block in unexecuted {
            assert!(rig.execute_and_certify(block.height()).is_certified);
            rig.keep();
        }

        rig.run_to(BLOCKS);
        assert!(rig.answers_like(&peer) && !rig.supply(&peer));
        assert_eq!(rig.ask(HistoryRequest::Offers), peer.ask(HistoryRequest::Offers), "E13");
        rig.assert_has_cuts_of(&peer);
    }
}

#[test]
fn a_passing_read_error_at_a_start_deletes_no_checkpoint() {
    let history = History::new();
    let rig = Rig::at(&history, 50);
    let checkpoints = rig.store.checkpoints().unwrap();
    let mut fallbacks = 0;
    for read in 0..40 {
        rig.disk.fail_one_read(read);
        let opened = open_replica(&history, &rig.store);
        fallbacks +=
            u32::from(opened.is_ok_and(|it| it.restored.executed_height == rig.older_checkpoint()));
        assert_eq!(rig.store.checkpoints().unwrap(), checkpoints);
    }
    assert!(fallbacks > 0, "no failed read was of a checkpoint");
}

#[test]
fn a_checkpoint_waits_for_its_block_to_be_written() {
    let history = History::new();
    let mut rig = Rig::open(&history, MemoryDisk::new(0));
    for block in &history.blocks[..20] {
        rig.write(history.batches_of(block).into_iter().map(Write::Batch));
        rig.execute_and_certify(block.height());
        rig.keep();
    }
    assert_eq!(rig.store.checkpoints().unwrap(), []);

    rig.write([Write::Commit(history.network.commit(&history.blocks[..20]))]);
    rig.keep();
    let restored = rig.after_power_loss(0).replica.restored;
    assert!(restored.executed_height > Height(0));
    assert!(restored.blocks().eq(&history.blocks[..20]));
}

#[test]
fn w5_a_start_from_a_checkpoint_never_reads_the_opening_balances() {
    struct Unreadable;
    impl Opening for Unreadable {
        fn ledger(&self, _: &Committee) -> Result<Ledger, Error> {
            Err(Error::Stopped)
        }
    }
    let history = History::new();
    for (height, has_checkpoint) in [(6, false), (7, true)] {
        let store = Rig::at(&history, height).store;
        let chunks = tidewater_history::History::beside(&store, None);
        let opened = Replica::open(store, chunks, history.network.committee.clone(), &Unreadable);
        assert_eq!(opened.is_ok(), has_checkpoint);
    }
}

#[test]
fn voting_records_last_until_their_height_is_committed() {
    let history = History::new();
    let mut rig = Rig::at(&history, 10);
    let body = |sequence| vec![sequence as u8; 4_000];
    for sequence in 1..=20 {
        let record = VotingRecord {
            sequence,
            keep_until: Height(sequence),
            body: body(sequence),
            ..VotingRecord::default()
        };
        assert_eq!(rig.replica.votes.persist(vec![record]).unwrap(), Some(sequence));
    }
    let kept = rig.after_power_loss(0).replica.restored.voting_records;
    assert!(kept.ends_with(&Vec::from_iter((11..=20).map(body))) && kept.len() < 20);
}

#[test]
fn a_stretch_of_lost_signatures_is_asked_for_all_at_once() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, 40), Rig::at(&history, 3));
    for height in (4..=20).map(Height) {
        rig.store_block(height);
        rig.execute(height);
        rig.keep();
    }
    rig.run_to(40);
    assert_eq!(rig.whole_log().len(), 3 * 4);
    rig.supply(&peer);
    assert_eq!(rig.whole_log(), peer.whole_log());
}

#[test]
fn w5_a_start_without_a_checkpoint_finds_all_in_a_write_log_that_was_never_trimmed() {
    let history = History::new();
    let rig = Rig::at(&history, BLOCKS);
    rig.store
        .checkpoints()
        .unwrap()
        .iter()
        .for_each(|&it| rig.store.remove_checkpoint(it).unwrap());
    rig.store.save_checkpoint(Height(1), &()).unwrap();
    let rig = rig.after_power_loss(0);
    let restored = &rig.replica.restored;
    assert_eq!(restored.executed_height, Height(0));
    assert_eq!(restored.unexecuted_batches.len(), history.batches.len());

    let Loaded::OwnLog(Some(log)) = rig.reader().read(Read::OwnLog(Height(1))) else { panic!() };
    let named = log.blocks.iter().flat_map(|block| history.batches_of(block));
    assert!(!log.batches.is_empty() && named.map(|batch| batch.digest()).eq(log.batches.clone()));
}
