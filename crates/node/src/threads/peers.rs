//! Between messages and the links: encoding on the way out, decoding on the way in.

use std::net::TcpListener;
use std::sync::Arc;

use tidewater_links::{Config, Delivery, Frame, Links, Receiver, Roster};
use tidewater_protocol::{BatchHeader, Epoch, Epochs, Lane, Recipients, ValidatorIndex, codec};
use tidewater_scheduler::Priority;
use tidewater_validator::{Input, Message};

use super::gathering;
use crate::identity::Seat;
use crate::mailboxes::{Arrival, Mailboxes};
use crate::memory::Sizes;
use crate::metrics::Metrics;
use crate::parts::Parts;
use crate::peers::chain_tag::ChainTag;
use crate::{NodeError, PeersConfig};

/// Hints cost the core thread what they save one checker. With fewer checkers than this, an author
/// has so much of the traffic that its core would be the limit.
const LEAST_CHECKERS_FOR_HINTS: usize = 6;

/// Starts the links, delivering to the core.
pub(crate) fn connect(
    roster: Roster,
    settings: &PeersConfig,
    listener: TcpListener,
    sizes: &Sizes,
    decoder: Decoder,
) -> Result<Links, NodeError> {
    *decoder.mailboxes.chain_tag.write() = ChainTag::of(&roster.epochs);
    let committee = roster.epochs.newest().clone();
    let config = Config {
        network: committee.genesis_hash().0,
        roster,
        seeds: settings.seeds.clone(),
        listener,
        congestion_control: Some(settings.congestion_control.clone()).filter(|it| !it.is_empty()),
        poll_gaps: gathering::poll_gaps(&committee),
        batch_threads: sizes.batch_threads,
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
    let tag = ChainTag::of(&seat.epochs);
    let encode = |hints: &[u8]| {
        let size_bytes = codec::encoded_size(message) + hints.len() + tag.bytes().len();
        Frame::encode(seat.committee.epoch(), size_bytes, |bytes| {
            codec::encode_into(message, bytes);
            bytes.extend_from_slice(hints);
            bytes.extend_from_slice(tag.bytes());
        })
    };
    let (lane, frame) = (message.lane(), encode(&[]));
    let hinted = hints_for(seat, to, message).map(|(checkers, hints)| (checkers, encode(&hints)));
    let frame_for = |peer| match &hinted {
        _ if seat.leaves_out(peer) => None,
        Some((checkers, hinted)) if checkers.contains(&peer) => Some(hinted),
        _ => Some(&frame),
    };
    let mut copies = match to {
        Recipients::All => links.multicast(lane, frame_for),
        Recipients::One(peer) if seat.leaves_out(*peer) => 0,
        Recipients::One(peer) => links.send(*peer, lane, &frame).into(),
        Recipients::Some(peers) => {
            links.multicast(lane, |peer| frame_for(peer).filter(|_| peers.contains(&peer)))
        }
    };
    if let Some((checkers, hinted)) = &hinted {
        metrics.sent.count(message, checkers.len().min(copies), hinted.size_bytes());
        copies = copies.saturating_sub(checkers.len());
    }
    metrics.sent.count(message, copies, frame.size_bytes());
}

/// Drops the pushes of a batch that still wait for slow peers (D23).
pub(super) fn withdraw(parts: &Parts, header: &BatchHeader) {
    parts.links.withdraw(Lane::Batches, |opening| Message::pushed_header(opening) == Some(*header));
}

/// Who checks a batch that is being pushed, and their hints.
fn hints_for(
    seat: &Seat,
    to: &Recipients,
    message: &Message,
) -> Option<(Vec<ValidatorIndex>, Vec<u8>)> {
    let batch = message.pushed_batch()?;
    let mut checkers = to.resolve(seat.me(), seat.committee.size());
    checkers.retain(|&peer| !batch.header().excused.contains(peer));
    (checkers.len() >= LEAST_CHECKERS_FOR_HINTS).then(|| (checkers, batch.make_hints()))
}

/// Decodes on the lane's own thread, which for a batch includes hashing it.
pub(crate) struct Decoder {
    pub(crate) mailboxes: Arc<Mailboxes>,
    pub(crate) metrics: Arc<Metrics>,
}

impl Receiver for Decoder {
    fn on_delivery(&self, Delivery { epoch, from, lane, bytes, credit }: Delivery) {
        let Some(bytes) = self.mailboxes.chain_tag.read().strip(bytes) else { return };
        let decoded = Message::decode(lane, &bytes);
        credit.surcharge(Message::surcharge_bytes(decoded.as_ref(), bytes.len()));
        match decoded {
            Some(message) => {
                self.metrics.received.count(&message, 1, bytes.len());
                if let Message::Ordering(message) = &message
                    && let Some(vote) = message.reached()
                {
                    self.metrics.recent.on_reached(from, vote);
                }
                let arrival = Arrival::Message { epoch, from, lane, message, credit };
                // Waking the core costs more than a vote does, so messages share a wake-up.
                self.mailboxes.core.put_quietly(|inbox| {
                    inbox.push(arrival);
                    lane == Lane::Repair || inbox.has_full_turn()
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

    fn on_idle(&self, _: Lane) {
        self.mailboxes.wake_core();
    }

    fn on_connected(&self, peer: ValidatorIndex) {
        self.mailboxes.core.put(|inbox| inbox.push_connected(peer));
    }

    fn on_epochs(&self, epochs: Epochs) {
        self.mailboxes.core.put(|inbox| inbox.push_epochs(epochs));
    }
}
