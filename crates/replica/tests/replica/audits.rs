//! Audits of a replica's archive that start from its kept checkpoints.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidewater_audit::{ArchivedHistory, Audit, AuditError, Finding, Source, Summary};
use tidewater_protocol::Height;

use crate::history::{BLOCKS, History};
use crate::rig::Rig;

/// The verdict, and how many blocks were replayed on the calling thread.
fn audit(rig: &Rig, parts: u64) -> (Result<Summary, AuditError>, u64) {
    let (mut source, network) =
        (ArchivedHistory::open(rig.archive()).unwrap(), &rig.history.network);
    let (kept, own, count) =
        (source.kept().unwrap(), std::thread::current().id(), AtomicU64::new(0));
    let on_block = |_| _ = count.fetch_add((std::thread::current().id() == own).into(), Relaxed);
    let audit = Audit::new(network.committee.clone(), &network.opening_balances);
    (audit.run_in_parts(&mut source, Height(BLOCKS), (&kept, parts), on_block), count.into_inner())
}

#[test]
fn an_audit_has_one_verdict_from_genesis_from_any_checkpoint_and_in_any_number_of_parts() {
    let history = History::heavy();
    let mut rig = Rig::aged(&history);
    rig.now += std::time::Duration::from_secs(600);
    rig.tend();
    let whole = audit(&rig, 1).0.unwrap();
    let mut source = ArchivedHistory::open(rig.archive()).unwrap();
    let (kept, founders) = (source.kept().unwrap(), &history.network.committee);
    assert!(kept.len() >= 3, "{}", kept.len());
    for parts in [2, 3, 100] {
        let (summary, own_blocks) = audit(&rig, parts);
        assert_eq!(summary.unwrap(), whole);
        assert!(own_blocks < BLOCKS && (parts < 100 || own_blocks == kept[0].cut.last_height.0));
    }
    for start in &kept {
        let audit = Audit::from_checkpoint(founders.clone(), &mut source, start).unwrap();
        let rest = audit.run(&mut source, Height(BLOCKS), |_| {}).unwrap();
        assert!(rest.block == whole.block && rest.transfers < whole.transfers);
    }

    let mut unsealed = kept[0].clone();
    unsealed.cut.checkpoint = kept[1].cut.checkpoint;
    unsealed.cut.number = kept[1].cut.number;
    assert!(Audit::from_checkpoint(founders.clone(), &mut source, &unsealed).is_err());

    rig.objects().tamper(&format!("state-{:012}", kept[1].cut.number.0), |it| it[0] ^= 1);
    assert!(Audit::from_checkpoint(founders.clone(), &mut source, &kept[1]).is_err());
    assert_eq!(audit(&rig, 100).0.unwrap(), whole);

    let spoiled = rig.cuts()[kept[0].cut.number.0 as usize + 2];
    rig.objects().tamper(&rig.chunk_name(spoiled.number.0 as usize), |it| it[0] ^= 1);
    let AuditError { height, finding } = audit(&rig, 100).0.unwrap_err();
    assert!(height == spoiled.first_height && matches!(finding, Finding::Unreadable(_)));
}
