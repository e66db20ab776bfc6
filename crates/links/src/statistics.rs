//! What the links can tell about a peer.

use std::time::Duration;

/// A reading of the links to one peer.
#[derive(Clone, Debug)]
pub struct PeerStatistics {
    /// How long the last ping took, queues at both ends included. `None` while disconnected.
    pub round_trip: Option<Duration>,
    /// How many connections showed that two processes use its key.
    pub duplicate_connections: u64,
    /// In the order of `Lane::ALL`.
    pub lanes: [LaneStatistics; 3],
}

impl PeerStatistics {
    /// Whether all lanes are up.
    pub fn is_connected(&self) -> bool {
        self.lanes.iter().all(|lane| lane.is_up)
    }
}

/// A reading of one lane to one peer. Counts run from the start of the process, and bytes are
/// counted before encryption.
#[derive(Clone, Debug)]
pub struct LaneStatistics {
    /// Whether a connection stands.
    pub is_up: bool,
    /// How many connections have been made.
    pub connections: u64,
    /// Bytes handed to the kernel.
    pub sent_bytes: u64,
    /// Bytes of whole frames received.
    pub received_bytes: u64,
    /// Frames not queued, because the link was down or its queue full.
    pub dropped_frames: u64,
    /// Bytes waiting to be sent: the peer or the path is slow.
    pub outbox_bytes: u64,
    /// Credit that delivered frames still hold: this validator is slow, or the peer floods.
    pub intake_bytes: u64,
    /// How long reading has been held back for want of credit, or to keep to the rate.
    pub throttled: Duration,
}
