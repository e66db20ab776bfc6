//! Everything that validators say to each other.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dissemination as dissemination;
use tidewater_ordering as ordering;
use tidewater_protocol::{Lane, codec};

use crate::{CatchUpMessage, HistoryMessage, HistoryReply, ResultsMessage};

/// One message between validators. Its sender is known from the link that it came by.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// About batches.
    Dissemination(dissemination::Message),
    /// About blocks that are not final yet.
    Ordering(ordering::Message),
    /// About blocks that are.
    CatchUp(CatchUpMessage),
    /// About what came of executing them.
    Results(ResultsMessage),
    /// About snapshots and old execution records.
    History(HistoryMessage),
}

impl Message {
    /// The connection that it travels by.
    pub fn lane(&self) -> Lane {
        match self {
            Self::Dissemination(message) => message.lane(),
            Self::Ordering(message) => message.lane(),
            Self::CatchUp(CatchUpMessage::Reply(_)) | Self::History(HistoryMessage::Reply(_)) => {
                Lane::Repair
            }
            Self::CatchUp(CatchUpMessage::Request(_))
            | Self::Results(_)
            | Self::History(HistoryMessage::Request(_)) => Lane::Control,
        }
    }

    /// The most that an honest answer to it takes on the repair lane, if it is answered there.
    pub fn repair_answer_bytes(&self) -> Option<usize> {
        match self {
            Self::Dissemination(dissemination::Message::Fetch(headers)) => {
                let payload_bytes: usize = headers.iter().map(|it| it.size_bytes as usize).sum();
                Some(payload_bytes + 2 * codec::encoded_size(self))
            }
            Self::CatchUp(CatchUpMessage::Request(_))
            | Self::History(HistoryMessage::Request(_)) => Some(Lane::Repair.max_message_bytes()),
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
            Self::Results(ResultsMessage::Shares(_)) => "result-shares",
            Self::Results(ResultsMessage::Request(_)) => "results-request",
            Self::Results(ResultsMessage::Certificates(_)) => "results",
            Self::History(HistoryMessage::Request(_)) => "history-request",
            Self::History(HistoryMessage::Reply(HistoryReply::Records(_))) => "records",
            Self::History(HistoryMessage::Reply(_)) => "snapshot",
        }
    }
}

impl From<CatchUpMessage> for Message {
    fn from(message: CatchUpMessage) -> Self {
        Self::CatchUp(message)
    }
}

impl From<HistoryMessage> for Message {
    fn from(message: HistoryMessage) -> Self {
        Self::History(message)
    }
}

impl From<ResultsMessage> for Message {
    fn from(message: ResultsMessage) -> Self {
        Self::Results(message)
    }
}
