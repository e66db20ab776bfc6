//! Links between validators: opaque frames over mutually authenticated TLS 1.3.
//!
//! Each pair of validators shares one TCP connection per [`Lane`], dialled by the one whose key is
//! older. Each lane has threads of its own, so a vote never waits behind a batch and serving a
//! peer that lags never delays live traffic.
//!
//! # Guarantees
//!
//! - **Authentic.** A [`Delivery`] comes from the holder of the link key that the [`Roster`]
//!   names for its sender, on this network, and was sent in the roster's epoch.
//! - **Ordered but lossy.** Frames of one lane arrive in order and whole, or not at all: they are
//!   dropped while a link is down or its queue is full. Sending never blocks.
//! - **No silent restart.** The receiver hears of a new connection before its first frame.
//! - **Bounded in bytes**, both ways, for each peer and lane. A peer whose frames the receiver has
//!   not finished with, or that exceeds its rate, is not read: TCP pushes back on that peer alone.
//! - **Self-healing.** A silent peer is given up after five seconds and redialled every second.
//! - **One process for each key.** A second one that dials with a peer's key is refused and counted.
//!   One that has no quorum of links gives way to the one at the published address.
//! - **Unbroken by a handover.** A new roster keeps the connections to all peers that stay, also if
//!   they prove a new key on them. A frame of the next epoch waits a little for our own handover.
//!   Whoever is in an older epoch is told the handovers, even if it knows nobody's key.
//! - **Closed to strangers,** who can only exchange handovers. Handshakes are limited in number and time, and run on a thread that
//!   carries no established link.
//!
//! [`Lane`]: tidewater_protocol::Lane

mod config;
mod connection;
mod dialer;
mod frame;
mod greeting;
mod heartbeat;
mod incumbent;
mod intake;
mod link;
mod links;
mod listener;
mod lookups;
mod outbox;
mod private_line;
mod rekeying;
mod renewal;
mod rest;
mod socket;
mod spare;
mod statistics;
mod stray;
mod table;
mod tls;

pub use config::{Config, LaneLimits, Peer, Rate, Roster};
pub use frame::Frame;
pub use intake::{Credit, Delivery, MAX_GUEST_FRAME_BYTES, MAX_OUTSIZE_REPAIRS, Receiver};
pub use links::{Links, StartError};
pub use private_line::{Line, LineEnd};
pub use spare::SPARE_FRAMES_BYTES;
pub use statistics::{LaneStatistics, PeerStatistics};
