//! Between messages and the links: encoding on the way out, decoding on the way in.

use std::net::TcpListener;
use std::sync::Arc;

use tidewater_links::{Config, Delivery, Frame, LaneLimits, Links, Peer, Rate, Receiver};
use tidewater_protocol::{Genesis, Lane, Parameters, Recipients, ValidatorIndex, codec};
use tidewater_validator::{Input, Message};

use super::gathering;
use crate::mailboxes::{Arrival, Mailboxes};
use crate::memory::{LaneSizes, Sizes};
use crate::metrics::Metrics;
use crate::parts::Parts;
use crate::setup::Identity;
use crate::{NodeError, PeersConfig};

const MIB: usize = 1 << 20;
/// Each question invites its answer past this limit of the repair lane. What is left is for answers
/// to a previous run's questions, and is too little for liars to crowd the real answers out.
const UNINVITED_RATE: Rate = Rate { bytes_per_second: 1 << 20, burst_bytes: 32 << 20 };

/// Starts the links, delivering to the core.
pub(crate) fn connect(
    identity: &Identity,
    settings: &PeersConfig,
    sizes: &Sizes,
    listener: TcpListener,
    decoder: Decoder,
) -> Result<Links, NodeError> {
    let config = Config {
        network: identity.committee.genesis_hash().0,
        me: identity.signer.index(),
        secret_key: identity.keys.link_secret().to_bytes(),
        peers: peers(&identity.genesis, settings),
        listener,
        limits: Lane::ALL.map(|lane| limits(lane, &identity.genesis, sizes)),
        congestion_control: Some(settings.congestion_control.clone()).filter(|it| !it.is_empty()),
        poll_gap: gathering::poll_gap(&identity.committee),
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

fn limits(lane: Lane, genesis: &Genesis, sizes: &Sizes) -> LaneLimits {
    let LaneSizes { outbox_bytes, intake_bytes } = sizes.lanes[lane as usize];
    let intake_rate = match lane {
        Lane::Control => control_rate(genesis.validators.len()),
        Lane::Batches => batch_rate(&genesis.parameters),
        Lane::Repair => UNINVITED_RATE,
    };
    LaneLimits { frame_bytes: lane.max_message_bytes(), outbox_bytes, intake_bytes, intake_rate }
}

/// Several times what a leader sends to one peer, yet f flooders cannot bury the core.
fn control_rate(committee_size: usize) -> Rate {
    let bytes_per_second = (64 * MIB / committee_size).max(2 * MIB) as u64;
    Rate { bytes_per_second, burst_bytes: 2 * bytes_per_second }
}

/// A little above the most that an honest author sends. Dropping a flooder's batches in the core
/// would be too late: they would already have been received, decrypted and hashed.
fn batch_rate(parameters: &Parameters) -> Rate {
    let bytes_per_second = parameters.author_rate_bytes_per_s.saturating_mul(5) / 4;
    let burst_bytes = bytes_per_second.max(parameters.max_batch_bytes.into()).saturating_mul(2);
    Rate { bytes_per_second, burst_bytes }
}

/// Encodes `message` once, and queues it for each recipient.
pub(super) fn send(parts: &Parts, to: &Recipients, message: &Message) {
    let Parts { identity, links, metrics, .. } = parts;
    if let Some(answer_bytes) = message.repair_answer_bytes() {
        for peer in to.resolve(identity.signer.index(), identity.committee.size()) {
            links.invite(peer, Lane::Repair, answer_bytes);
        }
    }
    let frame = Frame::encode(codec::encoded_size(message), |it| codec::encode_into(message, it));
    let lane = message.lane();
    let copies = match to {
        Recipients::All => links.broadcast(lane, &frame),
        Recipients::One(peer) => links.send(*peer, lane, &frame).into(),
        Recipients::Some(peers) => links.multicast(lane, &frame, |peer| peers.contains(&peer)),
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
                if let Message::Ordering(message) = &message
                    && let Some(vote) = message.reached()
                {
                    self.metrics.recent.on_reached(from, vote);
                }
                let arrival = Arrival::Message { from, lane, message, credit };
                // Waking the core costs more than a vote does, so small messages share a wake-up.
                self.mailboxes.core.put_quietly(|inbox| {
                    inbox.push(arrival);
                    lane != Lane::Control || inbox.has_full_turn()
                });
            }
            None => self.metrics.count_malformed(from),
        }
    }

    fn on_opening(&self, from: ValidatorIndex, _: Lane, opening: &[u8]) {
        if let Some(header) = Message::pushed_header(opening) {
            let arrival = Arrival::Local(Input::Arriving { from, header }, None);
            self.mailboxes.core.put(|inbox| inbox.push(arrival));
        }
    }

    fn on_lull(&self, lane: Lane) {
        if lane == Lane::Control {
            self.mailboxes.core.put_quietly(|inbox| inbox.has_unseen());
        }
    }

    fn on_connected(&self, peer: ValidatorIndex) {
        self.mailboxes.core.put(|inbox| inbox.push_connected(peer));
    }
}
