//! What the links need to know.

use std::net::TcpListener;
use std::num::NonZeroUsize;
use std::time::Duration;

use tidewater_protocol::{Digest, Epochs, SignerSet, ValidatorIndex};

/// Everything that [`Links::start`](crate::Links::start) needs.
pub struct Config {
    /// Names the network. A peer of another network is refused in the handshake.
    pub network: [u8; 32],
    /// Who takes part, until [`Links::set_roster`](crate::Links::set_roster) says otherwise.
    pub roster: Roster,
    /// More addresses at which to ask for handovers, while no peer is connected.
    pub seeds: Vec<String>,
    /// Where peers dial in. The caller binds it, so that a port in use is found before anything
    /// else is touched.
    pub listener: TcpListener,
    /// The TCP congestion control to ask for, such as `bbr`. A kernel that lacks it keeps its own.
    pub congestion_control: Option<String>,
    /// The time between two looks at a busy lane's sockets, in the order of `Lane::ALL`. A frame may
    /// wait about this long to be read, and in return one wake-up serves many frames.
    pub poll_gaps: [Duration; 3],
    /// Among how many threads the peers' batch lanes are divided.
    pub batch_threads: NonZeroUsize,
}

/// Who is connected in one epoch, and under which index.
#[derive(Clone)]
pub struct Roster {
    /// The handovers that lead to this epoch, which is the newest of them.
    pub epochs: Epochs,
    /// This validator.
    pub me: ValidatorIndex,
    /// The seed of this validator's Ed25519 link key.
    pub secret_key: [u8; 32],
    /// The whole committee in order, and then any guests. This validator is one or the other.
    pub peers: Vec<Peer>,
    /// The members that this epoch goes on without, who may hold a handover that has been undone.
    /// While there are any, handovers are taken only from the other members' addresses (H11).
    pub left_out: SignerSet,
    /// The hash of a handover still to come, whose epoch leaves members out. None is taken beyond it.
    pub halts_at: Option<Digest>,
    /// The bounds of each lane, in the order of `Lane::ALL`. They apply to peers that stay too, apart
    /// from the largest frame.
    pub limits: [LaneLimits; 3],
}

/// One member of the committee, or a guest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    /// The member whose entry it is. That stays when keys and addresses change.
    pub name: String,
    /// Of two peers, the one with the lower number dials. Both must agree on it, even if they are
    /// in different epochs.
    pub seniority: u32,
    /// Its Ed25519 link key.
    pub public_key: [u8; 32],
    /// Its `host:port`, looked up anew for each attempt.
    pub address: String,
    /// Where it may still be listening: a member moves only after its new address is in force.
    pub former_addresses: Vec<String>,
}

/// The bounds of one lane, which apply to each peer separately.
#[derive(Clone, Copy, Debug)]
pub struct LaneLimits {
    /// The largest frame. A peer that announces a larger one is disconnected.
    pub frame_bytes: usize,
    /// Frames are dropped while this much waits to be sent.
    pub outbox_bytes: usize,
    /// Reading stops while this much has been delivered and its [`Credit`](crate::Credit) not yet
    /// dropped. A larger frame takes all of it.
    pub intake_bytes: usize,
    /// How fast a peer is read, however quickly its frames are dealt with.
    pub intake_rate: Rate,
}

/// The settings of a rate limiter.
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    /// The rate in the long run.
    pub bytes_per_second: u64,
    /// How far a peer may run ahead of it.
    pub burst_bytes: u64,
}

impl Rate {
    /// No limit that a network could reach.
    pub const UNLIMITED: Self = Self { bytes_per_second: u64::MAX, burst_bytes: u64::MAX };

    /// How long it takes to earn a burst.
    pub(crate) fn burst(&self) -> Duration {
        self.time_for(self.burst_bytes)
    }

    pub(crate) fn time_for(&self, size_bytes: u64) -> Duration {
        Duration::from_secs_f64(size_bytes as f64 / self.bytes_per_second.max(1) as f64)
    }
}
