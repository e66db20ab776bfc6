//! How late frames arrive over a long path, beyond its own delay. Linux only.
//!
//! One validator sends eight peers what a leader does at 150,000 transfers a second. Both ends need
//! one clock, so run them in two network namespaces with a delay between them
//! (`journal/stalled-links.md`).
//!
//!     stalls receive SENDER_IP RECEIVER_IP & stalls send SENDER_IP RECEIVER_IP

use std::net::TcpListener;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use tidewater_links::{Config, Delivery, Frame, LaneLimits, Links, Peer, Rate, Receiver, Roster};
use tidewater_protocol::{Epoch, Epochs, Lane, ValidatorIndex};

const SIZE: u8 = 9;
const FIRST_PORT: u16 = 15_500;
const TICK: Duration = Duration::from_millis(80);
const TICKS: u32 = 500;
/// While the windows open, frames do not count.
const WARM_UP_TICKS: u32 = 60;
const TRAFFIC: [(Lane, usize); 2] = [(Lane::Control, 20_000), (Lane::Batches, 60_000)];

#[derive(Default)]
struct Delays(Mutex<Vec<(Lane, u64)>>);

impl Receiver for Delays {
    fn on_delivery(&self, Delivery { lane, bytes, .. }: Delivery) {
        let sent_us = u64::from_le_bytes(*bytes.first_chunk().expect("a frame has its time"));
        self.0.lock().extend((sent_us > 0).then(|| (lane, now_us() - sent_us)));
    }

    fn on_opening(&self, _: Epoch, _: ValidatorIndex, _: Lane, _: &[u8]) {}

    fn on_epochs(&self, _: Epochs) {}

    fn on_idle(&self, _: Lane) {}

    fn on_connected(&self, _: ValidatorIndex) {}
}

fn main() {
    let [_, role, sender, receiver] =
        Vec::from_iter(std::env::args()).try_into().expect("a role and two addresses");
    let (delays, hosts) = (Arc::new(Delays::default()), [sender, receiver]);
    let start = |index| Links::start(config(index, &hosts), delays.clone()).unwrap();
    if role == "send" {
        return send(&start(0));
    }
    let _peers: Vec<_> = (1..SIZE).map(start).collect();
    thread::sleep(TICK * TICKS + Duration::from_secs(12));
    for (lane, _) in TRAFFIC {
        let all = delays.0.lock();
        let mut us: Vec<_> = all.iter().filter(|it| it.0 == lane).map(|it| it.1).collect();
        us.sort_unstable();
        let [p50, p90, p99] = [50, 90, 99].map(|percent| us[us.len() * percent / 100] / 1_000);
        println!("{lane:?}: {} frames, p50 {p50} ms, p90 {p90}, p99 {p99}", us.len());
    }
}

fn send(links: &Links) {
    while !links.statistics().all(|(_, peer)| peer.is_connected()) {
        thread::sleep(TICK);
    }
    let mut due = Instant::now();
    for (tick, peer) in (0..TICKS).flat_map(|tick| (1..SIZE).map(move |peer| (tick, peer))) {
        for (lane, size_bytes) in TRAFFIC {
            let sent_us = if tick < WARM_UP_TICKS { 0 } else { now_us() };
            let frame = Frame::encode(Epoch(0), size_bytes, |bytes| {
                bytes.extend(sent_us.to_le_bytes());
                bytes.resize(size_bytes, 0);
            });
            links.send(ValidatorIndex(peer.into()), lane, &frame);
        }
        due += TICK / u32::from(SIZE - 1);
        thread::sleep(due.saturating_duration_since(Instant::now()));
    }
    thread::sleep(Duration::from_secs(5));
}

fn now_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().expect("it is after 1970").as_micros() as u64
}

/// The peers dial nobody: only their links to validator 0 are made.
fn config(me: u8, hosts: &[String; 2]) -> Config {
    let address = |index: u16| format!("{}:{}", hosts[usize::from(index > 0)], FIRST_PORT + index);
    let peer = |index: u8| Peer {
        seniority: index.into(),
        public_key: ed25519_consensus::SigningKey::from([index; 32]).verification_key().into(),
        address: address(index.into()),
        former_addresses: Vec::new(),
        name: String::new(),
    };
    let limits = LaneLimits {
        frame_bytes: 1 << 20,
        outbox_bytes: 4 << 20,
        intake_bytes: 4 << 20,
        intake_rate: Rate::UNLIMITED,
    };
    Config {
        network: [0; 32],
        roster: Roster {
            left_out: Default::default(),
            halts_at: None,
            epochs: Epochs::new(tidewater_testkit::TestNetwork::new(SIZE.into()).committee),
            me: ValidatorIndex(me.into()),
            secret_key: [me; 32],
            peers: (0..if me == 0 { SIZE } else { me + 1 }).map(peer).collect(),
            limits: [limits; 3],
        },
        seeds: Vec::new(),
        listener: TcpListener::bind(address(me.into())).unwrap(),
        congestion_control: Some("bbr".into()),
        poll_gaps: [Duration::ZERO; 3],
        batch_threads: std::num::NonZeroUsize::MIN,
    }
}
