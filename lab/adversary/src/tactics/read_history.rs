//! Keeps asking every peer for old, scattered data, in the hope of holding up honest fetches.
//!
//! Each request is a few bytes and each answer is small, but every item is a read of its own, and
//! once it has been archived, a slow one.

use std::time::Duration;

use rand::RngExt;
use tidewater_dissemination::Message::{Fetch, Push};
use tidewater_protocol::{BatchHeader, Height, ValidatorIndex};
use tidewater_scenario::FaultKind;
use tidewater_validator::{CatchUpMessage, HistoryMessage, Machine, Message, ResultsMessage};

use super::{Heed, Tactic};
use crate::liar::Liar;

const INTERVAL: Duration = Duration::from_millis(250);
const HEIGHTS_PER_REQUEST: usize = 256;
const BATCHES_PER_REQUEST: usize = 16;

#[derive(Default)]
pub struct ReadHistory {
    /// The first batches that it saw, which grow old as the run goes on.
    old_batches: Vec<BatchHeader>,
    /// The last that anybody has asked it for.
    part_request: Option<Message>,
}

impl Tactic for ReadHistory {
    fn hear(&mut self, _: &mut Liar, _: ValidatorIndex, message: &mut Message) -> Heed {
        if let Message::Dissemination(Push(batch)) = message
            && self.old_batches.len() < BATCHES_PER_REQUEST
        {
            self.old_batches.push(*batch.header());
        }
        if let Message::History(HistoryMessage::PartWanted(_)) = message {
            self.part_request = Some(message.clone());
        }
        Heed::Pass
    }

    fn strike(&mut self, liar: &mut Liar, honest: &dyn Machine) -> Option<Duration> {
        let older_half = (honest.status().executed.height.0 / 2).max(1);
        let mut old = || Height(liar.random.random_range(1..=older_half));
        let requests = [
            ResultsMessage::Request((0..HEIGHTS_PER_REQUEST).map(|_| old()).collect()).into(),
            CatchUpMessage::Request(old()).into(),
            Message::Dissemination(Fetch(self.old_batches.clone())),
        ];
        for request in requests.into_iter().chain(self.part_request.clone()) {
            liar.send(liar.everyone(), request);
            liar.count(FaultKind::ReadHistory, "requests for old data");
        }
        Some(INTERVAL)
    }
}
