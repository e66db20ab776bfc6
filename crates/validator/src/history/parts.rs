//! Fetching parts of chunks and sheets from many peers at once.
//!
//! Each peer owes one part at a time. So the fast do most of the work, and a silent or lying peer
//! costs one wait. The replica checks each answer, and says again what it still wants.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_history::{Excerpt, Part};
use tidewater_protocol::{Committee, PeerPicker, SignerSet, Uptime, ValidatorIndex};

use super::HistoryMessage;
use crate::{Action, Read};

/// After this a part is asked of another peer. It is also the rest when all have said no.
const TIMEOUT: Duration = Duration::from_millis(1_500);
/// A part is forgotten unless it is wanted again within this time. A peer that has failed is not
/// asked for as long.
const MEMORY: Duration = Duration::from_secs(5);
const MAX_WANTED: usize = 256;

pub(crate) struct PartFetcher {
    picker: PeerPicker,
    wanted: BTreeMap<Part, Want>,
    /// What each peer owes, and when that is overdue.
    owed: BTreeMap<ValidatorIndex, (Part, Uptime)>,
    shunned_until: BTreeMap<ValidatorIndex, Uptime>,
    /// The peers whose answers the replica is checking.
    checking: SignerSet,
}

#[derive(Default)]
struct Want {
    until: Uptime,
    ask_at: Uptime,
    /// Each may answer once, however late.
    asked: SignerSet,
    lacking: SignerSet,
}

impl PartFetcher {
    pub fn new(committee: &Committee, me: ValidatorIndex) -> Self {
        let (wanted, owed, shunned_until, checking) = Default::default();
        Self {
            picker: PeerPicker::new(committee.size(), me),
            wanted,
            owed,
            shunned_until,
            checking,
        }
    }

    pub fn on_missing(&mut self, now: Uptime, part: Part, actions: &mut Vec<Action>) {
        if self.wanted.len() < MAX_WANTED || self.wanted.contains_key(&part) {
            let want = self.wanted.entry(part).or_default();
            want.until = now + MEMORY;
            if want.ask_at + TIMEOUT <= now {
                want.lacking = SignerSet::default();
            }
        }
        self.ask(now, actions);
    }

    pub fn on_answer(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        (part, excerpt): (Part, Option<Excerpt>),
        actions: &mut Vec<Action>,
    ) {
        let was_owed = self.owed.get(&peer).is_some_and(|owed| owed.0 == part);
        if was_owed {
            self.owed.remove(&peer);
        }
        let want = self.wanted.get_mut(&part).filter(|_| !self.checking.contains(peer));
        match (want.and_then(|want| want.asked.remove(peer).then_some(want)), excerpt) {
            (Some(want), Some(excerpt)) => {
                want.ask_at = want.ask_at.max(now + TIMEOUT);
                self.checking.insert(peer);
                actions.push(Action::Read(Read::Delivered { peer, part, excerpt }));
            }
            (Some(want), None) => {
                want.lacking.insert(peer);
                want.ask_at = now;
                self.ask(now, actions);
            }
            (None, _) if was_owed => self.ask(now, actions),
            (None, _) => {}
        }
    }

    pub fn on_checked(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        (part, is_sound): (Part, bool),
        actions: &mut Vec<Action>,
    ) {
        self.checking.remove(peer);
        if is_sound {
            self.wanted.remove(&part);
            self.shunned_until.remove(&peer);
            self.picker.answered(now, peer);
        } else {
            self.wanted.entry(part).and_modify(|want| want.ask_at = now);
            self.shun(now, peer);
        }
        self.ask(now, actions);
    }

    pub fn on_connected(&mut self, peer: ValidatorIndex) {
        self.shunned_until.remove(&peer);
    }

    pub fn tick(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        let overdue = Vec::from_iter(self.owed.extract_if(.., |_, (_, due)| *due <= now));
        overdue.iter().for_each(|&(peer, _)| self.shun(now, peer));
        if !overdue.is_empty() {
            self.ask(now, actions);
        }
    }

    pub fn next_wake(&self) -> Uptime {
        self.owed.values().map(|&(_, due)| due).min().unwrap_or(Uptime::NEVER)
    }

    fn shun(&mut self, now: Uptime, peer: ValidatorIndex) {
        self.picker.failed(now, peer);
        self.shunned_until.insert(peer, now + MEMORY);
    }

    fn ask(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        self.wanted.retain(|_, want| now < want.until);
        self.shunned_until.retain(|_, until| now < *until);
        let mut busy = self.checking.clone();
        busy.extend(self.owed.keys().chain(self.shunned_until.keys()).copied());
        for (&part, want) in self.wanted.iter_mut().filter(|(_, want)| want.ask_at <= now) {
            let is_free =
                |peer| (!busy.contains(peer) && !want.lacking.contains(peer)).then_some(());
            match self.picker.pick(now, is_free) {
                Some(peer) => {
                    busy.insert(peer);
                    want.asked.insert(peer);
                    want.ask_at = now + TIMEOUT;
                    self.owed.insert(peer, (part, want.ask_at));
                    actions.push(Action::send_to(peer, HistoryMessage::PartWanted(part)));
                }
                None if want.lacking.is_empty() => return,
                None => {}
            }
        }
    }
}
