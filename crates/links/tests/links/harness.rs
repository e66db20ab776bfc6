//! Links on loopback, and a relay between them that a test can freeze.

use std::collections::HashSet;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_links::{
    Config, Delivery, Frame, LaneLimits, LaneStatistics, Links, Peer, Rate, Receiver, Roster,
};
use tidewater_protocol::{Epoch, Epochs, Lane, ValidatorIndex};
use tidewater_testkit::TestNetwork;

pub const LIMITS: LaneLimits = LaneLimits {
    frame_bytes: 1 << 20,
    outbox_bytes: 4 << 20,
    intake_bytes: 2 << 20,
    intake_rate: Rate::UNLIMITED,
};

/// Keeps every delivery, and so its credit, until a test takes it.
#[derive(Default)]
pub struct Mailbox {
    pub deliveries: Mutex<Vec<Delivery>>,
    /// Each with how many deliveries were waiting when it came.
    pub openings: Mutex<Vec<(usize, Vec<u8>)>>,
    pub connections: Mutex<Vec<ValidatorIndex>>,
    /// The threads that have delivered each lane.
    pub threads: Mutex<[HashSet<ThreadId>; 3]>,
    pub epochs: Mutex<Option<Epochs>>,
}

impl Receiver for Mailbox {
    fn on_delivery(&self, delivery: Delivery) {
        self.threads.lock()[delivery.lane as usize].insert(thread::current().id());
        self.deliveries.lock().push(delivery);
    }

    fn on_opening(&self, _: Epoch, _: ValidatorIndex, _: Lane, opening: &[u8]) {
        self.openings.lock().push((self.deliveries.lock().len(), opening.to_vec()));
    }

    fn on_idle(&self, _: Lane) {}

    fn on_connected(&self, peer: ValidatorIndex) {
        self.connections.lock().push(peer);
    }

    fn on_epochs(&self, epochs: Epochs) {
        *self.epochs.lock() = Some(epochs);
    }
}

pub struct Member {
    pub links: Links,
    pub mailbox: Arc<Mailbox>,
}

impl Member {
    pub fn start(config: Config) -> Self {
        let mailbox = Arc::new(Mailbox::default());
        Self { links: Links::start(config, mailbox.clone()).unwrap(), mailbox }
    }

    pub fn lane(&self, peer: u16, lane: Lane) -> LaneStatistics {
        let (_, peer) = self.links.statistics().find(|(id, _)| id.0 == peer).unwrap();
        peer.lanes[lane as usize].clone()
    }

    pub fn connected_peers(&self) -> usize {
        self.links.statistics().filter(|(_, peer)| peer.is_connected()).count()
    }

    pub fn send(&self, peer: u16, lane: Lane, message: &[u8]) -> bool {
        self.links.send(ValidatorIndex(peer), lane, &frame(message))
    }

    /// Waits for `count` more deliveries, and returns their senders, lanes and messages.
    pub fn receive(&self, count: usize) -> Vec<(u16, Lane, Vec<u8>)> {
        let mut received = Vec::new();
        wait_until("the frames arrive", || {
            let mut deliveries = self.mailbox.deliveries.lock();
            received.extend(deliveries.drain(..).map(|it| (it.from.0, it.lane, it.bytes.to_vec())));
            received.len() >= count
        });
        received
    }
}

pub fn frame(message: &[u8]) -> Frame {
    Frame::encode(Epoch(0), message.len(), |bytes| bytes.extend_from_slice(message))
}

pub fn public_key(secret_key: [u8; 32]) -> [u8; 32] {
    ed25519_consensus::SigningKey::from(secret_key).verification_key().to_bytes()
}

pub fn configs<const N: usize>() -> [Config; N] {
    let listeners = [(); N].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let peers: Vec<_> = (0..N)
        .map(|index| Peer {
            name: format!("member-{index}"),
            seniority: index as u32,
            public_key: public_key([index as u8; 32]),
            address: listeners[index].local_addr().unwrap().to_string(),
            former_addresses: Vec::new(),
        })
        .collect();
    let mut indices = 0..;
    listeners.map(|listener| {
        let index = indices.next().unwrap();
        Config {
            network: [7; 32],
            roster: Roster {
                left_out: Default::default(),
                halts_at: None,
                epochs: Epochs::new(TestNetwork::new(N).committee),
                me: ValidatorIndex(index),
                secret_key: [index as u8; 32],
                peers: peers.clone(),
                limits: [LIMITS; 3],
            },
            seeds: Vec::new(),
            listener,
            congestion_control: None,
            poll_gaps: [Duration::from_micros(200); 3],
            batch_threads: 2.try_into().unwrap(),
        }
    })
}

pub fn connect<const N: usize>(configs: [Config; N]) -> [Member; N] {
    let members = configs.map(Member::start);
    wait_until("all are connected", || members.iter().all(|it| it.connected_peers() == N - 1));
    members
}

pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(2));
    }
}

/// Forwards connections. `cut` silences those that exist without closing them.
pub struct Relay {
    pub address: SocketAddr,
    controls: Arc<Controls>,
}

struct Controls {
    generation: AtomicU64,
    most_bytes: AtomicU64,
}

impl Relay {
    pub fn to(target: SocketAddr) -> Self {
        Self::filtering(target, |_| true)
    }

    /// Closes the connections that `may_pass` refuses.
    pub fn filtering(
        target: SocketAddr,
        may_pass: impl FnMut(&TcpStream) -> bool + Send + 'static,
    ) -> Self {
        Self::meddling(target, may_pass, || ())
    }

    /// Also runs `meanwhile` once it has reached the target, and before any byte passes.
    pub fn meddling(
        target: SocketAddr,
        may_pass: impl FnMut(&TcpStream) -> bool + Send + 'static,
        mut meanwhile: impl FnMut() + Send + 'static,
    ) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let controls = Arc::new(Controls { generation: 0.into(), most_bytes: u64::MAX.into() });
        let relay = Self { address: listener.local_addr().unwrap(), controls: controls.clone() };
        thread::spawn(move || {
            for near in listener.incoming().flatten().filter(may_pass) {
                let Ok(far) = TcpStream::connect(target) else { return };
                meanwhile();
                forward(near.try_clone().unwrap(), far.try_clone().unwrap(), controls.clone());
                forward(far, near, controls.clone());
            }
        });
        relay
    }

    pub fn cut(&self) {
        self.controls.generation.fetch_add(1, SeqCst);
    }

    /// Holds back what each connection carries beyond so many bytes, until more are allowed.
    pub fn allow(&self, most_bytes: u64) {
        self.controls.most_bytes.store(most_bytes, SeqCst);
    }
}

fn forward(mut from: TcpStream, mut to: TcpStream, controls: Arc<Controls>) {
    let born = controls.generation.load(SeqCst);
    thread::spawn(move || {
        let (mut buffer, mut carried_bytes) = ([0; 4096], 0);
        while let Ok(size_bytes @ 1..) = from.read(&mut buffer) {
            carried_bytes += size_bytes as u64;
            wait_until("more is allowed", || carried_bytes <= controls.most_bytes.load(SeqCst));
            if controls.generation.load(SeqCst) == born
                && to.write_all(&buffer[..size_bytes]).is_err()
            {
                return;
            }
        }
        if controls.generation.load(SeqCst) == born {
            let _ = to.shutdown(Shutdown::Both);
        }
    });
}
