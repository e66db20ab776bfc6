//! Fetching a snapshot's pieces from many peers at once, and writing them in order.
//!
//! Each peer is asked for one piece at a time, and for another only once it has delivered. So
//! the fast do most of the work, and a silent or lying peer costs one wait.
//!
//! Peers keep the snapshot for as long as they hear from us, so a download may take any time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_protocol::{Digest, Height, PeerPicker, SignerSet, Uptime, ValidatorIndex};

use super::{Description, HistoryMessage, HistoryRequest, Offer, SnapshotWrite};
use crate::{Action, Write};

/// The most pieces that are asked for, held or with the disk: about 40 MB.
const WINDOW: u32 = 16;
/// After this a piece is asked of another peer too.
const PIECE_TIMEOUT: Duration = Duration::from_millis(1_500);
/// How often every source is reminded to keep the snapshot. It does so for 30 s.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// After this long without a piece, the sources have probably lost the snapshot.
const GIVE_UP_AFTER: Duration = Duration::from_secs(6);

pub(super) struct Download {
    description: Box<Description>,
    offer: Offer,
    sources: SignerSet,
    /// Sources with nothing asked of them, those that have delivered first.
    idle: VecDeque<ValidatorIndex>,
    /// What each of the others owes, and when it is overdue: `NEVER` once it is.
    asked: BTreeMap<ValidatorIndex, (u32, Uptime)>,
    /// Pieces that came ahead of their turn.
    held: BTreeMap<u32, Vec<u8>>,
    /// How many steps the disk has been given, and how many it has finished.
    given: u32,
    written: u32,
    /// How many peers are asked at once for the piece that the disk needs next.
    width: usize,
    renew_at: Uptime,
    give_up_at: Uptime,
}

impl Download {
    pub fn new(now: Uptime, description: Box<Description>) -> Self {
        Self {
            offer: description.manifest.offer(),
            description,
            sources: SignerSet::default(),
            idle: VecDeque::new(),
            asked: BTreeMap::new(),
            held: BTreeMap::new(),
            given: 0,
            written: 0,
            width: 1,
            renew_at: now + PIECE_TIMEOUT,
            give_up_at: now + GIVE_UP_AFTER,
        }
    }

    pub fn offer(&self) -> Offer {
        self.offer
    }

    pub fn height(&self) -> Height {
        self.offer.height
    }

    fn piece_count(&self) -> u32 {
        self.description.manifest.pieces.len() as u32
    }

    pub fn add_sources(
        &mut self,
        now: Uptime,
        peers: impl Iterator<Item = ValidatorIndex>,
        actions: &mut Vec<Action>,
    ) {
        self.idle.extend(peers.filter(|&peer| self.sources.insert(peer)));
        self.ask(now, actions);
    }

    fn ask(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        for index in self.given..self.piece_count().min(self.written + WINDOW) {
            let is_coming = |&(owed, due): &(u32, Uptime)| owed == index && due < Uptime::NEVER;
            if self.held.contains_key(&index) {
                continue;
            }
            // Nothing moves without the first, so no run of silent peers may hold that one up.
            let width = if index == self.given { self.width } else { 1 };
            for _ in self.asked.values().filter(|owed| is_coming(owed)).count()..width {
                let Some(peer) = self.idle.pop_front() else { return };
                self.asked.insert(peer, (index, now + PIECE_TIMEOUT));
                let request = HistoryRequest::Piece(self.height(), index);
                actions.push(Action::send_to(peer, HistoryMessage::Request(request)));
            }
        }
    }

    pub fn on_piece(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        (index, bytes): (u32, Vec<u8>),
        actions: &mut Vec<Action>,
    ) {
        // Any other piece may be a second answer to a request that was repeated.
        let Some(&(_, due)) = self.asked.get(&peer).filter(|owed| owed.0 == index) else { return };
        self.asked.remove(&peer);
        if Digest::blake3(&bytes) == self.description.manifest.pieces[index as usize] {
            if due == Uptime::NEVER {
                self.idle.push_back(peer);
            } else {
                self.idle.push_front(peer);
            }
            if index >= self.given {
                self.held.insert(index, bytes);
                self.give_up_at = now + GIVE_UP_AFTER;
                self.write_in_order(actions);
            }
        }
        self.ask(now, actions);
    }

    fn write_in_order(&mut self, actions: &mut Vec<Action>) {
        let mut write = |step| actions.push(Action::Write(Write::Snapshot(step)));
        while let Some(bytes) = self.held.remove(&self.given) {
            write(SnapshotWrite::Piece(self.height(), self.given, bytes));
            (self.given, self.width) = (self.given + 1, 1);
        }
        if self.given == self.piece_count() {
            write(SnapshotWrite::End(self.description.clone()));
            self.given += 1;
            // From here only the disk's answer can end the attempt.
            self.give_up_at = Uptime::NEVER;
        }
    }

    pub fn on_written(&mut self, now: Uptime, step: u32, actions: &mut Vec<Action>) {
        // Anything else answers an earlier attempt at the same snapshot.
        if step == self.written && step < self.given {
            self.written += 1;
            actions.extend((step == self.piece_count()).then_some(Action::Restart));
            self.ask(now, actions);
        }
    }

    /// Asks again for what is overdue, and says whether the download can still succeed.
    pub fn tick(&mut self, now: Uptime, actions: &mut Vec<Action>) -> bool {
        let mut is_first_overdue = false;
        for (owed, due) in self.asked.values_mut().filter(|(_, due)| *due <= now) {
            *due = Uptime::NEVER;
            is_first_overdue |= *owed == self.given;
        }
        if is_first_overdue {
            self.width = (self.width * PeerPicker::WIDENING).min(self.sources.len());
        }
        self.ask(now, actions);
        if self.renew_at <= now {
            self.renew_at = now + RENEWAL_INTERVAL;
            self.renew(actions);
        }
        now < self.give_up_at
    }

    /// An overdue request is sent again. It or its answer may have been lost, and a long download
    /// would otherwise run out of sources.
    fn renew(&self, actions: &mut Vec<Action>) {
        let height = self.height();
        let idle = self.idle.iter().map(|&peer| (peer, HistoryRequest::Hold(height)));
        let overdue = self.asked.iter().filter(|(_, (_, due))| *due == Uptime::NEVER);
        let again = overdue.map(|(&peer, &(owed, _))| (peer, HistoryRequest::Piece(height, owed)));
        for (peer, request) in idle.chain(again) {
            actions.push(Action::send_to(peer, HistoryMessage::Request(request)));
        }
    }

    pub fn next_wake(&self) -> Uptime {
        self.asked
            .values()
            .map(|&(_, due)| due)
            .fold(self.give_up_at.min(self.renew_at), Uptime::min)
    }
}
