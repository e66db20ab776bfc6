//! `/whole` and `/ready` claim only what the validator knows (W15, W21).

use std::fs;
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use tidewater_node::{Hooks, Node};
use tidewater_protocol::Timestamp;

use crate::harness::{Testnet, get, now, wait_until};
use crate::rebuilding::{in_archive, network, pay, stop_and_wipe_all};

fn pay_until_sealed(testnet: &Testnet, cut: u64) {
    let seal = in_archive(testnet, 0, &format!("seals/000000000/{cut:012}"));
    let is_sealed = || {
        fs::read_dir(seal.parent().unwrap())
            .into_iter()
            .flatten()
            .flatten()
            .any(|it| it.path() >= seal)
    };
    wait_until("it is sealed", || !pay(testnet, 0, 60).is_empty() && is_sealed());
}

#[test]
fn w15_whole_says_since_when_all_was_read_and_a_caller_can_ask_for_less() {
    let began = now();
    let mut testnet = network(1);
    pay_until_sealed(&testnet, 0);
    testnet.stop(0);
    testnet.start_the_rest();
    wait_until("it is whole", || testnet.admin(0, "/whole").0 == 200);
    let answer = testnet.admin(0, "/whole?within=1h").1;
    let date = answer.strip_prefix("whole: all read or written since ").expect(&answer);
    let since = Timestamp::from(humantime::parse_rfc3339(date.trim()).unwrap());
    assert!(began <= since + Duration::from_secs(2) && since <= now(), "{answer}");

    // The scrub rests for a minute after a start.
    std::thread::sleep(Duration::from_secs(3));
    let (code, answer) = testnet.admin(0, "/whole?within=2");
    assert!(code == 503 && answer.starts_with("unread: "), "{answer}");
    let overflowing = "within=18446744073709551615s1000000000ns";
    for wrong in ["within=soon", "within=-1", "within=", "witin=5", overflowing] {
        assert_eq!(testnet.admin(0, &format!("/whole?{wrong}")).0, 400, "{wrong}");
    }
}

/// It codes nothing, and keeps only its newest chunk in the data folder.
fn with_chunks_only_in_archives(size: usize) -> Testnet {
    let mut testnet = network(size);
    pay_until_sealed(&testnet, 4);
    stop_and_wipe_all(&mut testnet);
    testnet
}

fn oldest_chunk(testnet: &Testnet, index: usize) -> std::path::PathBuf {
    let chunks = fs::read_dir(in_archive(testnet, index, "chunks/000000000")).unwrap();
    chunks.map(|it| it.unwrap().path()).min().unwrap()
}

#[test]
fn w21_a_chunk_that_no_member_has_is_called_lost_until_a_backup_turns_up() {
    let mut testnet = network(2);
    wait_until("a checkpoint is archived", || {
        pay(&testnet, 0, 60);
        (0..2).all(|index| in_archive(&testnet, index, "checkpoints").exists())
    });
    pay_until_sealed(&testnet, 2);
    stop_and_wipe_all(&mut testnet);
    let chunks = [0, 1].map(|index| oldest_chunk(&testnet, index));
    let backup = fs::read(&chunks[1]).unwrap();
    chunks.iter().for_each(|it| fs::remove_file(it).unwrap());
    (0..2).for_each(|index| testnet.start(index, Hooks::default()));
    let lost = (503, "lost or out of reach: no member supplies cuts 0\n".into());
    wait_until("it says so", || testnet.admin(0, "/whole") == lost);
    assert_eq!(testnet.metric(0, "tidewater_lost_cuts"), Some(1.0));

    fs::write(&chunks[1], backup).unwrap();
    wait_until("it is whole", || testnet.admin(0, "/whole").0 == 200);
    assert_eq!(testnet.metric(0, "tidewater_lost_cuts"), Some(0.0));
}

#[test]
fn a_start_that_replays_says_how_far_it_has_come_and_is_healthy() {
    let mut testnet = with_chunks_only_in_archives(1);
    _ = fs::remove_dir_all(in_archive(&testnet, 0, "checkpoints"));
    // A named pipe holds the replay up at its first chunk.
    let (chunk, config) = (oldest_chunk(&testnet, 0), testnet.configs[0].clone());
    let aside = testnet.folder.path().join("chunk");
    fs::rename(&chunk, &aside).unwrap();
    assert!(Command::new("mkfifo").arg(&chunk).status().unwrap().success());
    let admin = config.admin.listen;
    let start = std::thread::spawn(move || Node::start(&config, Hooks::default()).unwrap());
    wait_until("it listens", || TcpStream::connect(admin).is_ok());
    for page in ["/ready", "/whole"] {
        let (code, answer) = get(admin, page);
        assert!(code == 503 && answer.starts_with("replaying: block 1 of "), "{answer}");
    }
    assert_eq!(get(admin, "/health").0, 200);

    let pipe = fs::File::options().read(true).write(true).open(&chunk).unwrap();
    fs::remove_file(&chunk).unwrap();
    drop(pipe);
    testnet.nodes[0] = Some(start.join().unwrap());
    wait_until("it says what it waits for", || {
        testnet.admin(0, "/ready").1.ends_with(", whose chunk it fetches\n")
    });
}
