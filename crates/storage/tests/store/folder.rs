//! The real disk.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tidewater_protocol::{Batch, Height, NetworkId, TransferOrder};
use tidewater_storage::{Error, Folder, Identity, Options, Store};
use tidewater_testkit::START;

use crate::fixtures::*;
use crate::script::Script;

/// Inside the build folder, which is more often on a real disk than `/tmp` is.
fn folder() -> tempfile::TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

fn open_as(path: &Path, identity: Identity) -> Result<Store, Error> {
    Store::open(
        Arc::new(Folder::open(path)?),
        identity,
        Options { segment_bytes: 65_536, ..options() },
    )
}

#[test]
fn everything_survives_a_restart() {
    let folder = folder();
    let path = folder.path().join("made/on/demand");
    let mut script = Script::new(0);
    for _ in 0..3 {
        script.run(&open_as(&path, IDENTITY).unwrap(), 80).unwrap();
        script.check_survivors(&open_as(&path, IDENTITY).unwrap());
    }
}

#[test]
fn a_folder_that_is_in_use_or_not_ours_is_refused_untouched() {
    let folder = folder();
    let path = folder.path();
    let store = open_as(path, IDENTITY).unwrap();
    let batches = fill(&store, 2);
    assert!(matches!(open_as(path, IDENTITY), Err(Error::Locked { .. })));
    drop(store);

    let listing = || files(&Folder::open(path).unwrap(), "");
    let before = listing();
    let other_network = Identity { network: NetworkId([8; 16]), ..IDENTITY };
    assert!(matches!(open_as(path, other_network), Err(Error::WrongNetwork { .. })));
    let other_validator = Identity { owner: 3, ..IDENTITY };
    assert!(matches!(open_as(path, other_validator), Err(Error::WrongValidator)));

    let identity_file = path.join("identity");
    let mut label = std::fs::read(&identity_file).unwrap();
    std::fs::remove_file(&identity_file).unwrap();
    assert!(matches!(open_as(path, IDENTITY), Err(Error::NoIdentity)));

    let mut open_in_format = |format| {
        label[8] = format;
        let checksum = twox_hash::XxHash3_64::oneshot(&label[..504]);
        label[504..512].copy_from_slice(&checksum.to_le_bytes());
        std::fs::write(&identity_file, &label).unwrap();
        open_as(path, IDENTITY)
    };
    assert!(matches!(open_in_format(7), Err(Error::WrongFormat { found: 7, expected: 6 })));
    assert!(matches!(open_in_format(4), Err(Error::NeedsUpgrade { found: 4 })));
    assert_eq!(listing(), before);

    label[0] = 0;
    std::fs::write(&identity_file, &label).unwrap();
    assert_holds(&open_as(path, IDENTITY).expect("the second copy serves"), &batches);
}

#[test]
#[cfg(target_os = "linux")]
fn the_filesystem_gets_a_released_batch_s_blocks_back() {
    let folder = folder();
    let store = open_as(folder.path(), IDENTITY).unwrap();
    let order = TransferOrder { memo: vec![1; 4000], ..NETWORK.order(1, 1) };
    let large = NETWORK.batch(0, START, &vec![NETWORK.sign(0, &order); 200]);
    store.write_batches(&[batch(0), large.clone(), batch(1)]).unwrap();
    let used_bytes = || folder.path().join("segment-0000000000").metadata().unwrap().blocks() * 512;
    assert!(used_bytes() > 800_000);

    store.release(large.digest()).unwrap();
    settle(&store);
    assert!(used_bytes() < 100_000);
    assert_holds(&store, &[batch(0), batch(1)]);
}

#[test]
fn readers_miss_nothing_while_other_threads_write_and_merge() {
    const COUNT: u64 = 400;
    let folder = folder();
    let store = open_as(folder.path(), IDENTITY).unwrap();
    let batches: Vec<Batch> = (0..COUNT).map(batch).collect();
    let done = AtomicU64::new(0);
    let progress = || Some(done.load(Ordering::Acquire)).filter(|done| *done < COUNT);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while progress().is_some() {
                store.maintain().unwrap();
            }
        });
        scope.spawn(|| {
            while let Some(done) = progress() {
                for number in [done.saturating_sub(1), done / 2].into_iter().filter(|_| done > 0) {
                    assert!(store.block(Height(number)).unwrap().is_some());
                    assert_holds(&store, &batches[number as usize..][..1]);
                }
            }
        });
        for (number, batch) in (0..).zip(batches.chunks(1)) {
            store.write_batches(batch).unwrap();
            store.put_blocks(&[block(number, 0, 0)]).unwrap();
            done.store(number + 1, Ordering::Release);
        }
    });
}

#[test]
fn a_folder_that_is_opened_to_read_is_recovered_in_memory_and_not_changed() {
    let folder = folder();
    let path = folder.path();
    let batches = fill(&open_as(path, IDENTITY).unwrap(), 80);
    let names = || files(&Folder::open(path).unwrap(), "");
    let runs = names().into_iter().filter(|name| name.starts_with("index-"));
    runs.for_each(|run| std::fs::remove_file(path.join(run)).unwrap());
    std::fs::write(path.join("checkpoint-1.draft"), "unfinished").unwrap();
    let newest = path.join(names().iter().rfind(|name| name.starts_with("segment-")).unwrap());
    std::fs::write(&newest, [std::fs::read(&newest).unwrap(), b"torn".into()].concat()).unwrap();

    let contents =
        || Vec::from_iter(names().iter().map(|it| std::fs::read(path.join(it)).unwrap()));
    let before = contents();
    let disk = Arc::new(Folder::open_to_read(path).unwrap());
    let store = Store::open(disk, IDENTITY, options()).unwrap();
    settle(&store);
    assert_eq!(store.recovery().torn_bytes, 4);
    assert_holds(&store, &batches);
    drop(store);
    assert!(contents() == before);
}

#[test]
fn a_group_that_takes_several_writes_reads_back_whole_after_a_restart() {
    let folder = folder();
    let batches = Vec::from_iter((100..120).map(|count| {
        let order = TransferOrder { memo: vec![0xab; 4_001], ..NETWORK.order(1, 1) };
        NETWORK.batch(0, START, &vec![NETWORK.sign(0, &order); count])
    }));
    let store = open_as(folder.path(), IDENTITY).unwrap();
    store.write_batches(&batches).unwrap();
    let has_all = |store: Store| {
        batches.iter().all(|batch| store.batch(batch.digest()).unwrap().as_ref() == Some(batch))
    };
    assert!(has_all(store) && has_all(open_as(folder.path(), IDENTITY).unwrap()));
}
