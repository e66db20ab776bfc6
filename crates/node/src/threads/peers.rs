//! Between messages and the links: encoding on the way out, decoding on the way in.

use std::net::TcpListener;
use std::sync::Arc;

use tidewater_links::{Config, Delivery, Frame, LaneLimits, Links, Peer, Rate, Receiver};
use tidewater_protocol::{Genesis, Lane, Parameters, Recipients, ValidatorIndex, codec};
use tidewater_validator::Message;

use super::Mailboxes;
use super::inbox::Arrival;
use crate::metrics::Metrics;
use crate::setup::Identity;
use crate::{NodeError, PeersConfig};

const MIB: usize = 1 << 20;

/// Starts the links, delivering to the core.
pub(crate) fn connect(
    identity: &Identity,
    settings: &PeersConfig,
    listener: TcpListener,
    decoder: Decoder,
) -> Result<Links, NodeError> {
    let config = Config {
        network: identity.committee.genesis_hash().0,
        me: identity.signer.index(),
        secret_key: identity.keys.link_secret().to_bytes(),
        peers: peers(&identity.genesis, settings),
        listener,
        limits: Lane::ALL.map(|lane| limits(lane, &identity.genesis.parameters)),
        congestion_control: Some(settings.congestion_control.clone()).filter(|it| !it.is_empty()),
    };
    Ok(Links::start(config, Arc::new(decoder))?)
}

fn peers(genesis: &Genesis, settings: &PeersConfig) -> Vec<Peer> {
    let members = (0..).zip(&genesis.validators);
    let peer = |(index, member): (u16, &tidewater_protocol::Member)| Peer {
        public_key: member.link_key.0,
        address: settings.addresses.get(&index).unwrap_or(&member.peer_address).clone(),
    };
    members.map(peer).collect()
}

fn limits(lane: Lane, parameters: &Parameters) -> LaneLimits {
    let frame_bytes = lane.max_message_bytes();
    let one_second_bytes = parameters.author_rate_bytes_per_s as usize;
    let (outbox_bytes, intake_bytes, intake_rate) = match lane {
        // Far above what a leader sends to one peer, yet a flooder cannot bury the core.
        Lane::Control => (4 * MIB, MIB, Rate { bytes_per_second: 8 << 20, burst_bytes: 8 << 20 }),
        // An author that is further ahead of a peer than this offers its batches again later.
        // On the way in, a batch holds its credit only for its check and its sync.
        Lane::Batches => (
            one_second_bytes.clamp(4 * MIB, 64 * MIB),
            (one_second_bytes / 2).clamp(2 * MIB, 32 * MIB),
            batch_rate(parameters),
        ),
        // We asked for what comes, so there is no reason to slow it down.
        Lane::Repair => (8 * MIB, 8 * MIB, Rate::UNLIMITED),
    };
    LaneLimits { frame_bytes, outbox_bytes, intake_bytes, intake_rate }
}

/// A little above the most that an honest author sends. Dropping a flooder's batches in the core
/// would be too late: they would already have been received, decrypted and hashed.
fn batch_rate(parameters: &Parameters) -> Rate {
    let bytes_per_second = parameters.author_rate_bytes_per_s.saturating_mul(5) / 4;
    let burst_bytes = bytes_per_second.max(parameters.max_batch_bytes.into()).saturating_mul(2);
    Rate { bytes_per_second, burst_bytes }
}

/// Encodes `message` once, and queues it for each recipient.
pub(super) fn send(links: &Links, metrics: &Metrics, to: &Recipients, message: &Message) {
    let frame = Frame::encode(codec::encoded_size(message), |it| codec::encode_into(message, it));
    let lane = message.lane();
    let copies = match to {
        Recipients::All => links.broadcast(lane, &frame),
        Recipients::One(peer) => links.send(*peer, lane, &frame).into(),
        Recipients::Some(peers) => peers.iter().filter(|it| links.send(**it, lane, &frame)).count(),
    };
    metrics.sent.count(message, copies, frame.size_bytes());
}

/// Decodes on the lane's own thread, which for a batch includes hashing it.
pub(crate) struct Decoder {
    pub(crate) mailboxes: Arc<Mailboxes>,
    pub(crate) metrics: Arc<Metrics>,
}

impl Receiver for Decoder {
    fn on_delivery(&self, Delivery { from, lane, bytes, credit }: Delivery) {
        // A message on the wrong lane would dodge the limits of its own.
        match codec::decode::<Message>(&bytes).ok().filter(|message| message.lane() == lane) {
            Some(message) => {
                self.metrics.received.count(&message, 1, bytes.len());
                let arrival = Arrival::Message { from, lane, message, credit };
                self.mailboxes.core.put(|inbox| inbox.push(arrival));
            }
            None => self.metrics.count_malformed(from),
        }
    }

    fn on_connected(&self, peer: ValidatorIndex) {
        self.mailboxes.core.put(|inbox| inbox.push_connected(peer));
    }
}
