//! Reads that take long, as in a distant archive, delay only whoever asked for them.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tidewater_api::{Credential, Limits};
use tidewater_node::Hooks;
use tidewater_protocol::{Height, Now, Uptime, ValidatorIndex};
use tidewater_storage::disk::{Disk, File, WriteMode};
use tidewater_validator::{Action, Input, Loaded, Machine, Read, Status};

use crate::harness::{Testnet, get, payer, request, response_on, wait_until};

/// While it is closed, every read of a file for a client or a peer waits.
#[derive(Default)]
struct Gate {
    is_closed: AtomicBool,
    waiting: AtomicUsize,
    /// Whether syncs of the write log wait too.
    holds_log: bool,
}

/// Opens the gate when a test ends or fails, so that the node can stop.
struct Closed(Arc<Gate>);

impl Gate {
    fn close(self: &Arc<Self>) -> Closed {
        self.is_closed.store(true, Relaxed);
        Closed(self.clone())
    }

    fn hooks(self: &Arc<Self>) -> Hooks {
        let gate = self.clone();
        let disk = Box::new(move |disk, _: &_, _| Arc::new(Gated(disk, gate.clone())) as _);
        Hooks { disk, ..Hooks::default() }
    }

    fn wait_for(&self, reads: usize) {
        wait_until("reads wait for the disk", || self.waiting.load(Relaxed) >= reads);
    }
}

impl Drop for Closed {
    fn drop(&mut self) {
        self.0.is_closed.store(false, Relaxed);
    }
}

struct Gated<T: ?Sized>(Arc<T>, Arc<Gate>);

impl Disk for Gated<dyn Disk> {
    fn create(&self, name: &str, mode: WriteMode) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Gated(self.0.create(name, mode)?, self.1.clone())))
    }
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Gated(self.0.open(name)?, self.1.clone())))
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names()
    }
    fn available_bytes(&self) -> io::Result<u64> {
        if std::thread::current().name() == Some("admin") && self.1.is_closed.load(Relaxed) {
            self.1.waiting.fetch_add(1, Relaxed);
            while self.1.is_closed.load(Relaxed) {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
        self.0.available_bytes()
    }
    fn random_salt(&self) -> u64 {
        self.0.random_salt()
    }
}

impl File for Gated<dyn File> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let Gate { is_closed, waiting, .. } = &*self.1;
        if matches!(std::thread::current().name(), Some("read" | "serve"))
            && is_closed.load(Relaxed)
        {
            waiting.fetch_add(1, Relaxed);
            while is_closed.load(Relaxed) {
                std::thread::sleep(Duration::from_millis(10));
            }
        }
        self.0.read_at(offset, buffer)
    }
    fn size_bytes(&self) -> io::Result<u64> {
        self.0.size_bytes()
    }
    fn alignment_bytes(&self) -> usize {
        self.0.alignment_bytes()
    }
    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.0.append(bytes)
    }
    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.0.truncate(size_bytes)
    }
    fn discard(&self, range: Range<u64>) -> io::Result<()> {
        self.0.discard(range)
    }
    fn sync(&self) -> io::Result<()> {
        let is_held = self.1.holds_log && std::thread::current().name() == Some("log");
        while is_held && self.1.is_closed.load(Relaxed) {
            std::thread::sleep(Duration::from_millis(10));
        }
        self.0.sync()
    }
}

/// A network whose validator 0 has transfers in its chunks, and limits for strangers.
fn with_history(size: usize, strangers: Limits, hooks: Hooks) -> Testnet {
    let mut testnet = Testnet::write_with_small_cuts(size);
    testnet.configs[0].api.anonymous = Some(strangers);
    testnet.configs[0].api.clients.push(Credential::new("bank", "secret", Limits::CREDENTIAL));
    testnet.start(0, hooks);
    testnet.start_the_rest();
    for _ in 0..10 {
        testnet.pay(0, &testnet.transfer()).unwrap();
    }
    let chunk_count = || {
        let names = testnet.configs[0].data.read_dir().unwrap().map(|it| it.unwrap().file_name());
        names.filter(|name| name.to_string_lossy().starts_with("chunk-")).count()
    };
    let enough = chunk_count() + 3;
    wait_until("they have left memory", || chunk_count() >= enough);
    testnet
}

fn ask_for_a_statement(testnet: &Testnet) -> std::net::TcpStream {
    let line = format!("GET /v1/wallets/{}/USD/statement?limit=200", payer().id());
    request(testnet.configs[0].api.listen, &line, "", "")
}

#[test]
fn strangers_whose_reads_hang_do_not_delay_a_client_with_a_credential() {
    let gate = Arc::<Gate>::default();
    let testnet = with_history(1, Limits::LOCAL, gate.hooks());
    let _closed = gate.close();
    let _strangers: Vec<_> = (0..32).map(|_| ask_for_a_statement(&testnet)).collect();
    gate.wait_for(2);

    let line = format!("GET /v1/wallets/{}/USD/balance", payer().id());
    let token = "Authorization: Bearer secret\r\n";
    wait_until("the client has its balance", || {
        response_on(request(testnet.configs[0].api.listen, &line, token, "")).0 == 200
    });
}

#[test]
fn a_stranger_who_hangs_up_has_paid_for_the_read() {
    let gate = Arc::<Gate>::default();
    let testnet = with_history(1, Limits { reads_per_s: 1, ..Limits::STRANGER }, gate.hooks());
    let _closed = gate.close();
    let stranger = ask_for_a_statement(&testnet);
    gate.wait_for(1);
    drop(stranger);
    assert_eq!(get(testnet.configs[0].api.listen, "/v1/status").0, 429);
}

/// Stands for peers 1 and 2, who ask for old blocks, and for peer 3, who then fetches.
struct Asking {
    honest: Box<dyn Machine>,
    gate: Arc<Gate>,
    has_asked: [bool; 2],
    is_fetch_served: Arc<AtomicBool>,
}

impl Machine for Asking {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        match input {
            Input::Loaded(Loaded::Batches { digests, .. }) if digests.is_empty() => {
                self.is_fetch_served.store(true, Relaxed);
            }
            input => self.honest.handle(now, input, actions),
        }
        let mut is_first = |step: usize| !std::mem::replace(&mut self.has_asked[step], true);
        if self.gate.is_closed.load(Relaxed) && is_first(0) {
            let old = |peer| Read::Chain { peer, from: Height(1), budget_bytes: 1 << 20 };
            actions.extend([1, 2].map(ValidatorIndex).map(old).map(Action::Read));
        }
        if self.gate.waiting.load(Relaxed) >= 2 && is_first(1) {
            let (peer, digests) = (ValidatorIndex(3), Vec::new());
            actions.push(Action::Read(Read::Batches { peer, digests, budget_bytes: 0 }));
        }
    }

    fn next_wake(&self) -> Uptime {
        self.honest.next_wake()
    }

    fn status(&self) -> Status {
        self.honest.status()
    }
}

#[test]
fn peers_whose_reads_hang_do_not_delay_the_fetch_of_another() {
    let (gate, is_fetch_served) = <(Arc<Gate>, Arc<AtomicBool>)>::default();
    let shared = (gate.clone(), is_fetch_served.clone());
    let machine = Box::new(move |honest, _: &_, _| {
        let (gate, is_fetch_served) = shared.clone();
        Box::new(Asking { honest, gate, has_asked: [false; 2], is_fetch_served }) as _
    });
    let _testnet = with_history(4, Limits::LOCAL, Hooks { machine, ..gate.hooks() });
    let _closed = gate.close();
    wait_until("the fetch is served", || is_fetch_served.load(Relaxed));
}

#[test]
fn readiness_is_answered_while_the_metrics_wait_for_the_disk() {
    let (mut testnet, gate) = (Testnet::write(1), Arc::<Gate>::default());
    testnet.start(0, gate.hooks());
    testnet.start_the_rest();
    let closed = gate.close();
    let metrics = request(testnet.configs[0].admin.listen, "GET /metrics", "", "");
    gate.wait_for(1);
    for path in ["/ready", "/health", "/console/overview"] {
        wait_until(path, || testnet.admin(0, path).0 == 200);
    }
    drop(closed);
    assert_eq!(response_on(metrics).0, 200);
}

#[test]
fn c11_a_validator_whose_write_log_hangs_is_neither_ready_nor_whole_nor_counted_on() {
    let (mut testnet, gate) =
        (Testnet::write(4), Arc::new(Gate { holds_log: true, ..Gate::default() }));
    testnet.start(3, gate.hooks());
    testnet.start_the_rest();
    wait_until("all are whole", || testnet.ask_for_turn(0).0 == 200);
    let closed = gate.close();
    wait_until("it says so", || ["/ready", "/whole"].map(|it| testnet.admin(3, it).0) == [503; 2]);
    wait_until("nobody counts on it", || testnet.ask_for_turn(0).0 == 503);
    assert!(testnet.pay(3, &testnet.transfer()).is_err());
    drop(closed);
    testnet.wait_for_readiness(3, "ready");
    wait_until("it counts again", || testnet.ask_for_turn(0).0 == 200);
}
