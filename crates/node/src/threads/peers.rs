//! Between messages and the links: encoding on the way out, decoding on the way in.

use std::net::TcpListener;
use std::sync::Arc;

use tidewater_links::{Config, Delivery, Frame, Links, Receiver, Roster};
use tidewater_protocol::{Epoch, Epochs, Lane, Recipients, ValidatorIndex, codec};
use tidewater_scheduler::Priority;
use tidewater_validator::{Input, Message};

use super::gathering;
use crate::mailboxes::{Arrival, Mailboxes};
use crate::metrics::Metrics;
use crate::parts::Parts;
use crate::setup::Seat;
use crate::{NodeError, PeersConfig};

/// Starts the links, delivering to the core.
pub(crate) fn connect(
    roster: Roster,
    settings: &PeersConfig,
    listener: TcpListener,
    decoder: Decoder,
) -> Result<Links, NodeError> {
    let committee = roster.epochs.newest().clone();
    let config = Config {
        network: committee.genesis_hash().0,
        roster,
        seeds: settings.seeds.clone(),
        listener,
        congestion_control: Some(settings.congestion_control.clone()).filter(|it| !it.is_empty()),
        poll_gap: gathering::poll_gap(&committee),
    };
    Ok(Links::start(config, Arc::new(decoder))?)
}

/// Encodes `message` once, and queues it for each recipient.
pub(super) fn send(parts: &Parts, seat: &Seat, to: &Recipients, message: &Message) {
    let Parts { links, metrics, .. } = parts;
    if let Some(answer_bytes) = message.repair_answer_bytes() {
        for peer in to.resolve(seat.me(), seat.committee.size()) {
            links.invite(peer, Lane::Repair, answer_bytes);
        }
    }
    let (epoch, size_bytes) = (seat.committee.epoch(), codec::encoded_size(message));
    let frame = Frame::encode(epoch, size_bytes, |it| codec::encode_into(message, it));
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
    fn on_delivery(&self, Delivery { epoch, from, lane, bytes, credit }: Delivery) {
        match Message::decode(lane, &bytes) {
            Some(message) => {
                self.metrics.received.count(&message, 1, bytes.len());
                if let Message::Ordering(message) = &message
                    && let Some(vote) = message.reached()
                {
                    self.metrics.recent.on_reached(from, vote);
                }
                let arrival = Arrival::Message { epoch, from, lane, message, credit };
                // Waking the core costs more than a vote does, so small messages share a wake-up.
                self.mailboxes.core.put_quietly(|inbox| {
                    inbox.push(arrival);
                    lane != Lane::Control || inbox.has_full_turn()
                });
            }
            None => self.metrics.count_malformed(from),
        }
    }

    fn on_opening(&self, epoch: Epoch, from: ValidatorIndex, _: Lane, opening: &[u8]) {
        if let Some(header) = Message::pushed_header(opening) {
            self.mailboxes.answer_core(epoch, Input::Arriving { from, header }, None);
        }
    }

    fn on_thread_start(&self, lane: Lane) {
        if lane == Lane::Batches {
            Priority::Bulk.assume();
        }
    }

    fn on_idle(&self, lane: Lane) {
        if lane == Lane::Control {
            self.mailboxes.core.put_quietly(|inbox| inbox.has_unseen());
        }
    }

    fn on_connected(&self, peer: ValidatorIndex) {
        self.mailboxes.core.put(|inbox| inbox.push_connected(peer));
    }

    fn on_epochs(&self, epochs: Epochs) {
        self.mailboxes.core.put(|inbox| inbox.push_epochs(epochs));
    }
}
