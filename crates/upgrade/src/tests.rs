//! Faults during the conversion of a folder that the real old build wrote.

use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use tempfile::TempDir;
use tidewater_lab_disk::MemoryDisk;
use tidewater_node::NodeConfig;
use tidewater_protocol::{Block, BlockHeader, Certified, Commit, CommitVote, Epoch, Seal};
use tidewater_storage::Options;

use crate::member::Member;
use crate::replay::Replay;
use crate::{Error, OldLog};

fn unpack() -> (TempDir, NodeConfig) {
    let sample =
        &format!("{}/../../samples/old/0ee91255-halted.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let (folder, mut tar) = (tempfile::tempdir().unwrap(), Command::new("tar"));
    assert!(
        tar.args(["--no-same-owner", "-xf", sample])
            .current_dir(&folder)
            .status()
            .unwrap()
            .success()
    );
    let settings = folder.path().join("localnet/validator-0/node.toml");
    (folder, NodeConfig::read(&settings).unwrap())
}

/// Converts onto each disk that it is given, and says which seal a start from that disk would sign.
fn converter(config: &NodeConfig) -> impl FnMut(&MemoryDisk) -> Result<Option<Seal>, Error> {
    let member = Member::open(config).unwrap().unwrap();
    let (files, founders) = ([member.old_files().unwrap()], member.node.founders().clone());
    let mut log = OldLog::open(&files, founders, &config.data.join("index"), &mut drop).unwrap();
    move |disk| {
        let open = || member.node.open_replica(Arc::new(disk.clone()));
        Replay::new(open()?.0, None, &mut log, &mut drop)?.run()?;
        Ok(open()?.0.restored.newest_cut)
    }
}

#[test]
fn after_a_power_loss_at_any_write_the_next_run_ends_with_the_same_seal() {
    let (_folder, config) = unpack();
    let mut convert = converter(&config);
    let seal = convert(&MemoryDisk::new(0)).unwrap().expect("the last block ends a cut");
    for operations in 0.. {
        let disk = MemoryDisk::new(operations);
        disk.fail_after(Some(operations));
        let has_finished = convert(&disk).is_ok();
        disk.power_loss(operations);
        assert_eq!(convert(&disk).unwrap(), Some(seal), "after {operations} operations");
        if has_finished {
            return assert!(operations > 20);
        }
    }
}

#[test]
fn a_full_disk_is_reported_and_the_next_run_ends_with_the_same_seal() {
    let (_folder, config) = unpack();
    let (mut convert, roomy) = (converter(&config), MemoryDisk::new(0));
    let (seal, mut refusals) = (convert(&roomy).unwrap(), 0);
    for part in 0..=40 {
        let disk = MemoryDisk::new(part);
        disk.set_capacity(Some(
            Options::default().reserve_bytes + roomy.written_bytes() * part / 40,
        ));
        match convert(&disk) {
            Err(Error::Full) => refusals += 1,
            converted => assert_eq!(converted.unwrap(), seal),
        }
        disk.set_capacity(None);
        assert_eq!(convert(&disk).unwrap(), seal);
    }
    assert!(refusals > 10);
}

#[test]
fn an_index_whose_header_was_never_written_is_made_anew() {
    let (_folder, config) = unpack();
    fs::write(config.data.join("upgrade-index"), vec![0; 1 << 20]).unwrap();
    assert!(crate::convert(&config, &mut drop).unwrap().unwrap().is_finished());
}

#[test]
fn h1_a_block_that_was_committed_beyond_the_last_is_ignored_wherever_the_handover_is() {
    let (folder, config) = unpack();
    let member = Member::open(&config).unwrap().unwrap();
    let open = || {
        let (files, index) = ([member.old_files().unwrap()], folder.path().join("index"));
        OldLog::open(&files, member.node.founders().clone(), &index, &mut drop).unwrap()
    };
    let last = open().epochs().newest().root().height;
    let (handover, away) = (config.data.join("handover-0000000002"), folder.path().join("away"));
    fs::rename(&handover, &away).unwrap();

    let (blocks, proof) = open().final_blocks(last).unwrap().unwrap();
    let header = BlockHeader {
        height: last.next(),
        parent: blocks[0].digest(),
        timestamp: blocks[0].timestamp() + Duration::from_millis(1),
        ..*blocks[0].header()
    };
    let beyond = Arc::new(Block::new(header, Vec::new()));
    let proof = Certified { statement: CommitVote(beyond.reference()), ..proof.unwrap() };
    member.folder.add_commit(&Commit { blocks: vec![beyond], proof }, Epoch(1));
    assert!(open().final_blocks(last.next()).unwrap().is_some());

    let converted = || crate::convert(&config, &mut drop).unwrap().unwrap().height;
    assert_eq!(converted(), last, "nowhere");
    fs::rename(&away, &handover).unwrap();
    assert_eq!(converted(), last, "in the old folder");
    fs::remove_file(&handover).unwrap();
    assert_eq!(converted(), last, "only in the new folder, as if peers had sent it");
}
