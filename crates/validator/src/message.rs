//! Everything that validators say to each other.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_dissemination as dissemination;
use tidewater_history::Part;
use tidewater_ordering as ordering;
use tidewater_protocol::{Batch, BatchHeader, Lane, codec};

use crate::{
    CatchUpMessage, ClockMessage, HandoverMessage, HistoryMessage, ReadIndexMessage,
    ResultsMessage, SealMessage, UplinkMessage,
};

/// How the encoding of a push begins: it is the first kind of message of the first group.
const PUSH_TAGS: [u8; 2] = [0, 0];
/// How the messages that carry transfers in bulk begin, and their lanes.
const BULK_TAGS: [([u8; 2], Lane); 3] =
    [(PUSH_TAGS, Lane::Batches), ([0, 5], Lane::Repair), ([0, 6], Lane::Batches)];

/// One message between validators. Its sender is known from the link that it came by.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, derive_more::From)]
pub enum Message {
    /// About batches.
    Dissemination(dissemination::Message),
    /// About blocks that are not final yet.
    Ordering(ordering::Message),
    /// About blocks that are.
    CatchUp(CatchUpMessage),
    /// About what came of executing them.
    Results(ResultsMessage),
    /// About snapshots, chunks and turns at maintenance.
    History(HistoryMessage),
    /// About the end of the epoch.
    Handover(HandoverMessage),
    /// About whether a validator is current.
    ReadIndex(ReadIndexMessage),
    /// About cuts.
    Seal(SealMessage),
    /// About the time.
    Clocks(ClockMessage),
    /// About how full a link is.
    Uplink(UplinkMessage),
    /// About accepted losses.
    Loss(LossMessage),
    /// For the receiver's operator.
    Notice(Notice),
}

/// What a member says of itself. It is only shown, and nothing depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Notice {
    /// I run this release.
    Release(Release),
}

/// A release of the program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Release {
    /// Major, minor and patch.
    pub number: [u16; 3],
    /// The newest version of the protocol in which it votes.
    pub protocol: u32,
}

impl fmt::Display for Release {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { number: [major, minor, patch], protocol } = self;
        write!(out, "{major}.{minor}.{patch}/{protocol}")
    }
}

/// What a validator asks that has started without its signer, and the answer (H12).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LossMessage {
    /// Have you accepted a loss in this epoch?
    Question,
    /// My signer has told me of none. There is no other answer.
    Denial,
}

impl Message {
    /// The connection that it travels by.
    pub fn lane(&self) -> Lane {
        match self {
            Self::Dissemination(message) => message.lane(),
            Self::Ordering(message) => message.lane(),
            Self::CatchUp(CatchUpMessage::Reply(_) | CatchUpMessage::Ancestors(_))
            | Self::History(
                HistoryMessage::Reply(_) | HistoryMessage::Part(..) | HistoryMessage::Slices(..),
            ) => Lane::Repair,
            Self::CatchUp(CatchUpMessage::Request(_) | CatchUpMessage::AncestorsRequest(_))
            | Self::Handover(_)
            | Self::ReadIndex(_)
            | Self::Clocks(_)
            | Self::Uplink(_)
            | Self::Loss(_)
            | Self::Notice(_)
            | Self::Results(_)
            | Self::Seal(_)
            | Self::History(_) => Lane::Control,
        }
    }

    /// Decodes what came by `lane`. A message on the wrong lane would dodge the limits of its own, so
    /// it counts as malformed, and a bulky one is not even read. A push keeps `bytes`, and may end
    /// with [hints](Batch::make_hints).
    pub fn decode(lane: Lane, bytes: &Bytes) -> Option<Self> {
        if BULK_TAGS.iter().any(|(tags, own)| bytes.starts_with(tags) && lane != *own) {
            return None;
        }
        if bytes.starts_with(&PUSH_TAGS) {
            let batch = Batch::read_in_place(&bytes.slice(PUSH_TAGS.len()..))?;
            return Some(Self::Dissemination(dissemination::Message::Push(batch)));
        }
        codec::decode::<Self>(bytes).ok().filter(|message| message.lane() == lane)
    }

    /// What a frame that was `decoded` so counts as towards its sender's rate, beyond its bytes.
    /// A malformed one may have been all hollow blocks up to its last byte.
    pub fn surcharge_bytes(decoded: Option<&Self>, size_bytes: usize) -> usize {
        let blocks = match decoded {
            None => return 2 * size_bytes,
            Some(Self::Ordering(ordering::Message::Proposal(it))) => {
                std::slice::from_ref(&it.block)
            }
            Some(Self::Ordering(ordering::Message::Blocks(blocks))) => blocks,
            Some(_) => return 0,
        };
        blocks.iter().map(|it| it.rated_bytes()).sum::<usize>().saturating_sub(size_bytes)
    }

    /// The most memory that so many bytes from `lane` take once they are decoded. Lists of empty
    /// blocks or batches take the most, and on the batch lane lists of the smallest transfers.
    pub fn most_decoded_bytes(lane: Lane, encoded_bytes: u64) -> u64 {
        match lane {
            Lane::Control | Lane::Repair => encoded_bytes * 5 / 2,
            Lane::Batches => encoded_bytes * 3 / 2,
        }
    }

    /// The batch, if this is a push.
    pub fn pushed_batch(&self) -> Option<&Batch> {
        let Self::Dissemination(dissemination::Message::Push(batch)) = self else { return None };
        Some(batch)
    }

    /// The header of the batch, if these are the first bytes of a push.
    pub fn pushed_header(opening: &[u8]) -> Option<BatchHeader> {
        BatchHeader::deserialize(&mut opening.strip_prefix(&PUSH_TAGS)?).ok()
    }

    /// The most that an honest answer to it takes on the repair lane, if it is answered there.
    pub fn repair_answer_bytes(&self) -> Option<usize> {
        match self {
            Self::Dissemination(dissemination::Message::Fetch(headers)) => {
                let payload_bytes: usize = headers.iter().map(|it| it.size_bytes as usize).sum();
                Some(payload_bytes + 2 * codec::encoded_size(self))
            }
            Self::CatchUp(CatchUpMessage::Request(_) | CatchUpMessage::AncestorsRequest(_))
            | Self::History(HistoryMessage::Request(_)) => Some(Lane::Repair.max_message_bytes()),
            Self::History(HistoryMessage::PartWanted(_) | HistoryMessage::SlicesWanted(_)) => {
                Some(2 * Part::MAX_BYTES as usize)
            }
            _ => None,
        }
    }

    /// A name for metrics and traces.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Dissemination(message) => message.kind(),
            Self::Ordering(message) => message.kind(),
            Self::CatchUp(CatchUpMessage::Request(_)) => "chain-request",
            Self::CatchUp(CatchUpMessage::Reply(_)) => "chain",
            Self::CatchUp(CatchUpMessage::AncestorsRequest(_)) => "ancestors-request",
            Self::CatchUp(CatchUpMessage::Ancestors(_)) => "ancestors",
            Self::Handover(HandoverMessage::Share(_)) => "handover-share",
            Self::Handover(HandoverMessage::Declaration(_)) => "declaration",
            Self::Handover(HandoverMessage::Statement(_)) => "handover-statement",
            Self::Clocks(ClockMessage::Question(_)) => "clocks-request",
            Self::Clocks(ClockMessage::Answer(_)) => "clocks",
            Self::Uplink(UplinkMessage::Probe(_)) => "probe",
            Self::Uplink(UplinkMessage::Echo(_)) => "echo",
            Self::Loss(LossMessage::Question) => "loss-question",
            Self::Loss(LossMessage::Denial) => "loss-denial",
            Self::Notice(Notice::Release(_)) => "release",
            Self::ReadIndex(ReadIndexMessage::Request(_)) => "read-index-request",
            Self::ReadIndex(ReadIndexMessage::Reply(..)) => "read-index",
            Self::Results(ResultsMessage::Shares(_)) => "result-shares",
            Self::Results(ResultsMessage::Request(_)) => "results-request",
            Self::Results(ResultsMessage::Certificates(_)) => "results",
            Self::Results(ResultsMessage::Progress(_)) => "progress",
            Self::Seal(SealMessage::Share(_)) => "seal-share",
            Self::Seal(SealMessage::Request(_)) => "seal-request",
            Self::Seal(SealMessage::Sealed(_)) => "seal",
            Self::History(HistoryMessage::Request(_)) => "history-request",
            Self::History(HistoryMessage::Whole(_)) => "history-whole",
            Self::History(HistoryMessage::TurnWanted { .. }) => "turn-wanted",
            Self::History(HistoryMessage::Reviewing(_)) => "reviewing",
            Self::History(HistoryMessage::PartWanted(_)) => "part-wanted",
            Self::History(HistoryMessage::Part(..)) => "part",
            Self::History(HistoryMessage::SlicesWanted(_)) => "slices-wanted",
            Self::History(HistoryMessage::Slices(..)) => "slices",
            Self::History(HistoryMessage::Staying(_)) => "staying",
            Self::History(HistoryMessage::Reply(_)) => "snapshot",
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::{START, TestNetwork, largest_buffer_for_a_false_length};

    use super::*;
    use crate::HistoryReply;

    fn bulky_messages(network: &TestNetwork) -> [Message; 3] {
        let transfers = vec![network.transfer(0, 1, 1)];
        let batch = network.batch(1, START, &transfers);
        [
            dissemination::Message::Push(batch.clone()),
            dissemination::Message::Served { batches: vec![batch], lacking: Vec::new() },
            dissemination::Message::HandOff(dissemination::Parcel { number: 0, transfers }),
        ]
        .map(Message::Dissemination)
    }

    #[test]
    fn bulk_is_known_by_its_tags_and_decoded_only_on_its_own_lane() {
        for (message, (tags, own)) in bulky_messages(&TestNetwork::new(4)).iter().zip(BULK_TAGS) {
            let bytes = Bytes::from(codec::encode(message));
            assert!(bytes.starts_with(&tags));
            for lane in Lane::ALL {
                assert_eq!(
                    Message::decode(lane, &bytes).as_ref(),
                    (lane == own).then_some(message)
                );
            }
        }
    }

    #[test]
    fn no_length_in_a_message_is_believed() {
        let network = TestNetwork::new(4);
        let block = network.block(network.committee.root(), START, &[]);
        let chain = CatchUpMessage::Reply(vec![network.commit(&[block]).into_inner()]);
        let history = [HistoryReply::Offers(Vec::new())];
        let history = history.map(|it| HistoryMessage::Reply(it).into());
        for message in bulky_messages(&network).into_iter().chain(history).chain([chain.into()]) {
            assert!(largest_buffer_for_a_false_length(&message) <= 16 << 10, "{}", message.kind());
        }
    }

    #[test]
    fn only_the_opening_of_a_push_gives_a_header() {
        let network = TestNetwork::new(4);
        let batch = network.batch(1, START, &[network.transfer(0, 1, 1)]);
        let (header, encode) = (*batch.header(), |it| codec::encode(&Message::Dissemination(it)));
        let push = encode(dissemination::Message::Push(batch));
        assert_eq!(Message::pushed_header(&push[..100]), Some(header));
        assert_eq!(Message::pushed_header(&push[..50]), None);
        let fetch = encode(dissemination::Message::Fetch(vec![header; 2]));
        assert_eq!(Message::pushed_header(&fetch), None);
    }
}
