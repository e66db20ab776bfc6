//! An audit of what a crash or a stop has left ends where the log does, and calls nothing false.

use std::sync::Arc;
use std::time::Duration;

use tidewater_audit::{ArchivedHistory, Audit, AuditError, DataFolder, Source};
use tidewater_history::{Archiver, FileId};
use tidewater_protocol::{CutNumber, Epoch, Height, Verified};
use tidewater_validator::Write;

use crate::archives::{harm, rebuild, stops};
use crate::handovers::{LAST, enter, execute_the_last, history};
use crate::history::{BLOCKS, History};
use crate::rig::Rig;
use crate::taking_up::stop;

fn audit(rig: &Rig, mut source: impl Source) -> Result<Height, AuditError> {
    let (network, last) = (&rig.history.network, source.height().unwrap());
    let audit = Audit::new(network.committee.clone(), &network.opening_balances);
    audit.run(&mut source, last, |_| {}).map(|summary| summary.height)
}

fn audit_archive(rig: &Rig) -> Result<Height, AuditError> {
    audit(rig, ArchivedHistory::open(rig.archive()).unwrap())
}

#[test]
fn blocks_that_were_ordered_beyond_an_epochs_last_are_not_audited() {
    let history = history();
    let mut rig = Rig::archiving(&history, Arc::default());
    rig.run_sealed_to(LAST.0 - 1);
    let (mut rig, handover) = execute_the_last(rig);
    rig.store.sync().unwrap();
    let folder = DataFolder::new(rig.store.clone(), Some(rig.archive()));
    assert_eq!(audit(&rig, folder).unwrap(), LAST);

    rig.keep();
    stop(&rig);
    assert_eq!(rig.archive().endings().unwrap()[0].0, LAST + 2);
    assert_eq!(audit_archive(&rig).unwrap(), LAST, "before the handover");

    enter(&mut rig, &handover);
    let vote = rig.replica.cutter.take_seal().unwrap().vote(Epoch(1));
    let seal = history.network.certify_in(rig.reader().epochs().newest(), vote);
    assert!(rig.write([Write::Seal(Verified::assume(seal))]));
    (0..3).for_each(|_| rig.tend());
    assert_eq!(rig.archive().endings().unwrap().len(), 1);
    assert!(rig.archive().handover(Epoch(1)).unwrap().is_some());
    assert_eq!(audit_archive(&rig).unwrap(), LAST, "after it");
}

#[test]
fn a_stop_at_any_block_audits_as_far_as_it_rebuilds_although_cuts_lack_seals() {
    let history = History::new();
    for last in 10..26 {
        let mut rig = Rig::archiving(&history, Arc::default());
        rig.run_sealed_to(9);
        rig.run_to(last);
        stop(&rig);
        assert_eq!(audit_archive(&rig).unwrap(), Height(last));
        assert_eq!(rebuild(&rig).reader().head().height, Height(last));
    }
}

/// Endings are written at once, while a seal waits for its chunks.
#[test]
fn no_step_of_the_archiver_leaves_an_archive_that_is_called_false() {
    let history = History::new();
    for last in 19..26 {
        let mut rig = Rig::archiving(&history, Arc::default());
        rig.run_to(last);
        rig.seal();
        rig.store.sync().unwrap();
        let rig = rig.after_power_loss(0);
        for second in 0..12 {
            rig.archiver.as_ref().unwrap().step(Duration::from_secs(second)).unwrap();
            let verdict = audit_archive(&rig);
            assert!(!verdict.is_err_and(|it| it.finding.is_proof_of_forgery()));
        }
        assert_eq!(audit_archive(&rig).unwrap(), Height(last));
    }
}

/// A rebuild would not miss it, but a wipe would take its last copy.
#[test]
fn an_old_chunk_that_only_the_data_folder_has_is_found() {
    let history = History::heavy();
    let mut rig = Rig::archiving(&history, Arc::default());
    let chunks = rig.reader().history().clone();
    rig.archiver = Some(Archiver::new(rig.archive().into(), chunks, rig.store.clone(), u64::MAX));
    rig.run_sealed_to(BLOCKS);
    assert!(stops(&rig));
    let folder = DataFolder::new(rig.store.clone(), Some(rig.archive()));
    let unarchived = || folder.unarchived_chunk(CutNumber(rig.cuts().len() as u64)).unwrap();
    assert_eq!(unarchived(), None);
    harm(&rig, &rig.chunk_name(0), true);
    assert_eq!(rig.archive().first_lack().unwrap(), None);
    assert_eq!(unarchived(), Some(FileId::chunk(&rig.cuts()[0])));
}
