//! A validator that restarts is part of a quorum before it has loaded its ledger (W5).

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle, ThreadId};

use parking_lot::Mutex;
use tidewater_node::{Hooks, Node};
use tidewater_storage::disk::{Disk, File, WriteMode};

use crate::harness::{Testnet, wait_until};

/// Holds up the first read of state by any thread but the one that starts, until the test says what
/// comes of it.
struct Gated {
    disk: Arc<dyn Disk>,
    starter: ThreadId,
    outcome: Mutex<Option<Receiver<io::Result<()>>>>,
}

impl Disk for Gated {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        if name.starts_with("state-") && thread::current().id() != self.starter {
            let outcome = self.outcome.lock().take();
            outcome.map_or(Ok(()), |it| it.recv().unwrap_or(Ok(())))?;
        }
        self.disk.open(name)
    }

    fn create(&self, name: &str, mode: WriteMode) -> io::Result<Arc<dyn File>> {
        self.disk.create(name, mode)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.disk.sync_names()
    }

    fn available_bytes(&self) -> io::Result<u64> {
        self.disk.available_bytes()
    }

    fn random_salt(&self) -> u64 {
        self.disk.random_salt()
    }

    fn path(&self) -> Option<&Path> {
        self.disk.path()
    }
}

/// Member 1 is down, so every quorum needs member 0, whose load stands still.
fn needing_one_that_loads() -> (Testnet, SyncSender<io::Result<()>>, JoinHandle<Node>) {
    let mut testnet = Testnet::write_with_small_cuts(4);
    testnet.start_the_rest();
    let config = testnet.configs[0].clone();
    let is_checkpoint = |name: String| name.starts_with("checkpoint-") && !name.contains('.');
    let checkpoints = || {
        let names = std::fs::read_dir(&config.data).unwrap().map(|it| it.unwrap().file_name());
        names.filter(|name| is_checkpoint(name.to_string_lossy().into())).count()
    };
    wait_until("it has made cuts", || {
        testnet.pay(0, &testnet.transfer()).is_ok() && checkpoints() > 1
    });
    [0, 1].into_iter().for_each(|index| testnet.stop(index));

    let (gate, outcome) = sync_channel(1);
    let disk = Box::new(move |disk, _: &_, _| {
        let (starter, outcome) = (thread::current().id(), Some(outcome).into());
        Arc::new(Gated { disk, starter, outcome }) as _
    });
    let start =
        thread::spawn(move || Node::start(&config, Hooks { disk, ..Hooks::default() }).unwrap());
    wait_until("the others pay", || testnet.pay(3, &testnet.transfer()).is_ok());
    assert!(!start.is_finished(), "its ledger cannot have been loaded");
    (testnet, gate, start)
}

fn assert_catches_up(mut testnet: Testnet, start: JoinHandle<Node>) {
    testnet.nodes[0] = Some(start.join().unwrap());
    testnet.wait_for_readiness(0, "ready");
    wait_until("it pays", || testnet.pay(0, &testnet.transfer()).is_ok());
}

#[test]
fn w5_a_needed_member_stores_vouches_and_votes_while_it_loads_its_ledger() {
    let (testnet, gate, start) = needing_one_that_loads();
    gate.send(Ok(())).unwrap();
    assert_catches_up(testnet, start);
}

#[test]
fn w5_a_member_that_has_voted_and_then_cannot_load_its_ledger_starts_again() {
    let (testnet, gate, start) = needing_one_that_loads();
    gate.send(Err(io::ErrorKind::NotFound.into())).unwrap();
    assert_catches_up(testnet, start);
}
