//! A validator goes by no record of an accepted loss that it could not read soundly (H12).

use std::fs;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use serde_json::Value;
use tidewater_node::{Hooks, Node, NodeError, SignerConfig, accept_loss};

use crate::harness::{Testnet, wait_until};
use crate::losses::{back_up, pay};
use crate::signers::move_signer_out;

fn archived_record(testnet: &Testnet) -> PathBuf {
    let inside = fs::read_dir(&testnet.configs[0].archive.location).unwrap().flatten();
    inside.map(|it| it.path().join("accepted-loss")).find(|it| it.exists()).unwrap()
}

/// Before version 6 a loss does not end its epoch, so only the record keeps undone blocks out.
#[test]
fn h12_a_changed_digit_in_the_archives_record_lets_no_undone_block_in() {
    let mut testnet = Testnet::write(1).in_version(5);
    let config = testnet.configs[0].clone();
    let (home, further) = (config.data.parent().unwrap(), testnet.folder.path().join("further"));
    let genesis = testnet.genesis.hash();
    let mut run_beyond = |former: f64| {
        testnet.start(0, Hooks::default());
        let height = || testnet.metric(0, "tidewater_committed_height").unwrap_or_default();
        wait_until("more blocks", || height() > former + 4.0);
        let reached = height();
        testnet.stop(0);
        reached
    };
    let kept = run_beyond(0.0);
    let restore = back_up(home);
    run_beyond(kept);
    fs::rename(&config.data, &further).unwrap();
    restore();
    accept_loss(&config, genesis).unwrap();
    run_beyond(kept);

    fs::remove_dir_all(&config.data).unwrap();
    fs::rename(further, &config.data).unwrap();
    fs::write(testnet.mark_path(0).with_extension("left-out"), [0; 8192]).unwrap();
    let refusal = || Node::start(&config, Hooks::default()).err();
    let sound = refusal();
    assert!(matches!(sound, Some(NodeError::HoldsUndoneBlocks)), "{sound:?}");
    let path = archived_record(&testnet);
    let sound = fs::read_to_string(&path).unwrap();
    fs::write(path, sound.replace(r#""kept":["#, r#""kept":[9"#)).unwrap();
    assert!(matches!(refusal(), Some(NodeError::DamagedLossRecord)), "it goes by the damage");
    assert!(!config.data.join("accepted-loss").exists(), "it has copied the damage");
}

/// The two files of 5a038357 are those of today without their checksums.
#[test]
fn records_without_a_checksum_are_still_read() {
    let mut testnet = Testnet::running(1);
    testnet.stop(0);
    let config = testnet.configs[0].clone();
    accept_loss(&config, testnet.genesis.hash()).unwrap();
    let paths = [config.data.join("accepted-loss"), archived_record(&testnet)];
    let checked = paths.each_ref().map(|path| fs::read(path).unwrap());
    let strip = |which: usize| {
        let record = &serde_json::from_slice::<Value>(&checked[which]).unwrap()["record"];
        fs::write(&paths[which], record.to_string()).unwrap();
    };
    // The signer is away, so each start has only the one file to go by.
    let at_home = config.signer.clone();
    let _away = move_signer_out(&mut testnet, 0);
    strip(0);
    fs::remove_file(&paths[1]).unwrap();
    testnet.start(0, Hooks::default());
    wait_until("it is archived", || fs::read(&paths[1]).is_ok_and(|it| it == checked[1]));
    testnet.stop(0);

    strip(1);
    fs::remove_dir_all(&config.data).unwrap();
    testnet.start(0, Hooks::default());
    assert_eq!(fs::read(&paths[0]).unwrap(), checked[0]);
    wait_until("it has a checksum", || fs::read(&paths[1]).is_ok_and(|it| it == checked[1]));
    testnet.stop(0);
    testnet.configs[0].signer = at_home;
    accept_loss(&testnet.configs[0], testnet.genesis.hash()).unwrap();
    testnet.start_the_rest();
    pay(&testnet, 0);
}

/// Passes connections on to `target`, and closes any that would be more than `limit` at once.
fn gate(target: SocketAddr, limit: Arc<AtomicUsize>) -> String {
    let port = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = port.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        let places = Arc::new(());
        let has_place = |_: &_| Arc::strong_count(&places) <= limit.load(SeqCst);
        for near in port.incoming().flatten().filter(has_place) {
            let Ok(far) = TcpStream::connect(target) else { continue };
            let (back, place) =
                ((far.try_clone().unwrap(), near.try_clone().unwrap()), places.clone());
            for ((mut from, mut to), place) in [((near, far), Some(place)), (back, None)] {
                std::thread::spawn(move || {
                    let (_until_closed, _) = (place, std::io::copy(&mut from, &mut to));
                    to.shutdown(Shutdown::Both)
                });
            }
        }
    });
    address
}

/// A firewall, or a signer that is out of files, takes the four lasting connections and no more.
#[test]
fn h12_a_signer_that_cannot_be_asked_of_a_loss_is_not_taken_to_know_of_none() {
    let mut testnet = Testnet::write(1);
    let signer = move_signer_out(&mut testnet, 0)();
    let limit = Arc::new(AtomicUsize::new(0));
    testnet.configs[0].signer = Some(SignerConfig::Address(gate(signer.address(), limit.clone())));
    testnet.start(0, Hooks::default());
    limit.store(4, SeqCst);
    wait_until("its four connections are up", || {
        let (code, reason) = testnet.admin(0, "/ready");
        code == 200 || reason.contains("whether a loss was accepted")
    });
    for _ in 0..50 {
        let (code, reason) = testnet.admin(0, "/ready");
        assert!(code == 503 && reason.starts_with("signer: "), "{reason}");
        std::thread::sleep(Duration::from_millis(100));
    }
    limit.store(usize::MAX, SeqCst);
    testnet.wait_for_readiness(0, "ready");
}
