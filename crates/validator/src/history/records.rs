//! Fetching execution records that the disk lacks.
//!
//! This has no timer of its own. The replica says again what it lacks for as long as it matters,
//! and each time the peers asked before have had long enough, others are asked.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{
    Committee, Digest, Height, PeerPicker, Recipients, SignerSet, Uptime, ValidatorIndex,
};

use super::{HistoryMessage, HistoryRequest, RecordPiece, RecordsWanted};
use crate::catch_up::REPLY_TIMEOUT;
use crate::{Action, Write};

/// An attempt that is not renewed for this long is forgotten.
const MEMORY: Duration = Duration::from_secs(5);
const MAX_ATTEMPTS: usize = 16;

#[derive(Debug)]
struct Attempt {
    wanted: RecordsWanted,
    asked_at: Uptime,
    /// The verified beginning of the newest record, if that comes in pieces.
    begun: Vec<u8>,
}

#[derive(Debug)]
pub(crate) struct RecordFetcher {
    picker: PeerPicker,
    /// By the hash of the newest record wanted, which is how a reply is recognised.
    attempts: BTreeMap<Digest, Attempt>,
    /// Peers that may each reply once, since a reply costs us a hash.
    asked: SignerSet,
}

impl RecordFetcher {
    pub fn new(committee: &Committee, me: ValidatorIndex) -> Self {
        let picker = PeerPicker::new(committee.size(), me);
        Self { picker, attempts: BTreeMap::new(), asked: SignerSet::default() }
    }

    pub fn on_missing(&mut self, now: Uptime, wanted: RecordsWanted, actions: &mut Vec<Action>) {
        self.attempts.retain(|_, attempt| now < attempt.asked_at + MEMORY);
        match self.attempts.get(&wanted.newest) {
            Some(attempt) if now < attempt.asked_at + REPLY_TIMEOUT => return,
            Some(_) => {}
            None if self.attempts.len() >= MAX_ATTEMPTS => return,
            None => self.picker.narrow(),
        }
        let begun = self.attempts.remove(&wanted.newest).map_or(Vec::new(), |it| it.begun);
        self.ask(now, wanted, begun, actions);
    }

    pub fn on_piece(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        piece: RecordPiece,
        actions: &mut Vec<Action>,
    ) {
        let hash = self.asked.remove(peer).then(|| piece.record_hash()).flatten();
        let is_next = |it: &Attempt| next_piece(&it.begun) == piece.index;
        let hash = hash.filter(|hash| self.attempts.get(hash).is_some_and(is_next));
        let attempt = hash.and_then(|hash| self.attempts.remove(&hash));
        let Some(Attempt { wanted, mut begun, .. }) = attempt else { return };
        self.picker.answered(now, peer);
        begun.extend_from_slice(&piece.bytes);
        if piece.is_last() {
            actions.push(Action::Write(Write::Records(vec![(*wanted.heights.end(), begun)])));
        } else {
            self.picker.narrow();
            self.ask(now, wanted, begun, actions);
        }
    }

    pub fn on_reply(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        records: Vec<Vec<u8>>,
        actions: &mut Vec<Action>,
    ) {
        let first = records.first().filter(|_| self.asked.remove(peer));
        let attempt = first.and_then(|first| self.attempts.remove(&Digest::blake3(first)));
        let Some(Attempt { wanted, .. }) = attempt else { return };
        self.picker.answered(now, peer);

        let mut expected = Some(wanted.newest);
        let heights = (wanted.heights.start().0..=wanted.heights.end().0).rev().map(Height);
        let chained = heights.zip(records).take_while(|(_, record)| {
            let previous = record.first_chunk().copied().map(Digest);
            std::mem::replace(&mut expected, previous) == Some(Digest::blake3(record))
        });
        actions.push(Action::Write(Write::Records(chained.collect())));
    }

    fn ask(
        &mut self,
        now: Uptime,
        wanted: RecordsWanted,
        begun: Vec<u8>,
        actions: &mut Vec<Action>,
    ) {
        let peers = self.picker.next_attempt(now, |_| true);
        self.asked.extend(peers.iter().copied());
        let request = match next_piece(&begun) {
            0 => HistoryRequest::Records(wanted.heights.clone()),
            index => HistoryRequest::RecordPiece(*wanted.heights.end(), index),
        };
        actions.push(Action::send(Recipients::Some(peers), HistoryMessage::Request(request)));
        self.attempts.insert(wanted.newest, Attempt { wanted, asked_at: now, begun });
    }
}

fn next_piece(begun: &[u8]) -> u32 {
    (begun.len() / RecordPiece::BYTES) as u32
}
